//! Remembers whether a transaction's scripts succeed, so that a process runs them once although it
//! decodes the transaction from a submission, a bundle and a block. It changes no result.

use std::mem;
use std::sync::LazyLock;

use foldhash::HashMap;
use parking_lot::Mutex;
use surge_crypto::Hash32;

/// A result survives at least this many later ones: about two minutes at 2,000 per second.
const GENERATION_CAPACITY: usize = 225_000;

/// The current generation and the previous one.
static GENERATIONS: LazyLock<Mutex<[HashMap<Hash32, bool>; 2]>> = LazyLock::new(Mutex::default);

pub(super) fn get_result(key: &Hash32) -> Option<bool> {
    GENERATIONS
        .lock()
        .iter()
        .find_map(|results| results.get(key).copied())
}

pub(super) fn insert_result(key: Hash32, is_success: bool) {
    let [current, previous] = &mut *GENERATIONS.lock();
    if current.len() >= GENERATION_CAPACITY {
        *previous = mem::take(current);
    }
    current.insert(key, is_success);
}
