//! The second stage: an adaptive model and a range coder for the symbols.
//!
//! A bundle has few transactions, so each starts from a model that has already seen some templates.

mod contexts;
mod model;
mod range_coder;
mod templates;

use std::sync::LazyLock;

use self::contexts::ContextTracker;
use self::model::Model;
use self::range_coder::{BitCoder, NullCoder, RangeDecoder, RangeEncoder};

static INITIAL_MODEL: LazyLock<Model> = LazyLock::new(|| {
    let mut model = Model::new();
    code_symbols(&mut model, &mut NullCoder, templates::iter_symbols());
    model
});

/// Returns whether the last symbol, and no other, ends the sequence.
fn code_symbols(
    model: &mut Model,
    coder: &mut impl BitCoder,
    symbols: impl Iterator<Item = u8>,
) -> bool {
    let mut tracker = ContextTracker::default();
    for symbol in symbols {
        if tracker.is_finished {
            return false;
        }
        model.code_symbol(coder, &tracker, symbol);
        tracker.advance(symbol);
    }
    tracker.is_finished
}

/// Compresses the symbols of [`crate::encode_transactions`]. Returns `None` if they are malformed.
pub fn compress_symbols(symbols: &[u8]) -> Option<Vec<u8>> {
    let (mut model, mut encoder) = (INITIAL_MODEL.clone(), RangeEncoder::new());
    code_symbols(&mut model, &mut encoder, symbols.iter().copied()).then(|| encoder.finish())
}

/// Inverts [`compress_symbols`]. Returns `None` if there are more than `max_count` symbols.
pub fn decompress_symbols(input: &[u8], max_count: usize) -> Option<Vec<u8>> {
    let (mut model, mut decoder) = (INITIAL_MODEL.clone(), RangeDecoder::new(input));
    let (mut tracker, mut symbols) = (ContextTracker::default(), Vec::new());
    while symbols.len() < max_count && !tracker.is_finished {
        let symbol = model.code_symbol(&mut decoder, &tracker, 0);
        tracker.advance(symbol);
        symbols.push(symbol);
    }
    tracker.is_finished.then_some(symbols)
}
