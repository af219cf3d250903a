//! Turns transactions into symbols, literals and shared strings.

use foldhash::HashMap;
use surge_crypto::Hash32;

use crate::implied_hashes::{ImpliedHash, TransactionParts};
use crate::syntax::{self, BREAK};
use crate::tokens::{Content, Token, visit_tokens};
use crate::{Reference, Streams, StringKind};

/// The result of [`encode_transactions`].
#[derive(Debug, Default)]
pub struct EncodedTransactions<'a> {
    pub streams: Streams<Vec<u8>>,
    /// By [`StringKind`], in order of first use.
    pub shared_strings: [Vec<(&'a [u8], Reference)>; 2],
}

/// Encodes `transactions`, and shares each string for which `select_reference` returns one. Returns `None` unless
/// each is one CBOR container of at least four items. The result for an invalid transaction may not decode.
pub fn encode_transactions<'a>(
    transactions: impl IntoIterator<Item = &'a [u8]>,
    select_reference: impl Fn(StringKind, &[u8]) -> Option<Reference>,
) -> Option<EncodedTransactions<'a>> {
    let mut encoder = Encoder {
        output: EncodedTransactions::default(),
        select_reference,
        string_indexes: HashMap::default(),
        string_count: 0,
        earlier_ids: Vec::new(),
        implied_hashes: Vec::new(),
    };
    for transaction in transactions {
        let parts = TransactionParts::parse(transaction)?;
        encoder.implied_hashes.clear();
        (encoder.implied_hashes).extend(parts.iter_key_hashes().chain(parts.iter_body_hashes()));
        visit_tokens(transaction, |token| encoder.encode_token(token))?;
        encoder.earlier_ids.push(Hash32::digest(parts.body));
    }
    encoder.output.streams.symbols.push(BREAK);
    Some(encoder.output)
}

struct Encoder<'a, F> {
    output: EncodedTransactions<'a>,
    select_reference: F,
    /// The index of each earlier literal and shared string.
    string_indexes: HashMap<&'a [u8], u16>,
    string_count: usize,
    earlier_ids: Vec<Hash32>,
    /// Those of the current transaction.
    implied_hashes: Vec<ImpliedHash>,
}

impl<'a, F: Fn(StringKind, &[u8]) -> Option<Reference>> Encoder<'a, F> {
    fn encode_token(&mut self, token: Token<'a>) {
        let symbols = &mut self.output.streams.symbols;
        symbols.extend(token.head);
        match token.content {
            Content::Short(string) => symbols.extend(string),
            Content::EmbeddedItem => symbols.push(syntax::EMBEDDED_ITEM),
            Content::Address(header, credentials) => {
                symbols.extend([syntax::ADDRESS, header]);
                for credential in credentials {
                    self.encode_string(credential, Some(StringKind::Reusable), token.is_in_body);
                }
            }
            Content::Long(string, kind) => self.encode_string(string, kind, token.is_in_body),
        }
    }

    fn encode_string(&mut self, string: &'a [u8], kind: Option<StringKind>, is_in_body: bool) {
        let streams = &mut self.output.streams;
        let is_implied = |hash: &&ImpliedHash| {
            hash.as_bytes() == string && (is_in_body || hash.marker == syntax::KEY_HASH)
        };
        if let Some(hash) = self.implied_hashes.iter().find(is_implied) {
            let operand = (syntax::count_operands(hash.marker) > 0).then_some(hash.index);
            streams.symbols.push(hash.marker);
            return streams.symbols.extend(operand);
        }
        if let Some(index) = self.string_indexes.get(string) {
            streams.symbols.push(syntax::REPEATED_STRING);
            return streams.symbols.extend(index.to_be_bytes());
        }
        let mut earlier_ids = (0..=u8::MAX).zip(self.earlier_ids.iter().rev());
        if kind == Some(StringKind::TransactionId)
            && let Some((distance, _)) = earlier_ids.find(|(_, id)| id.0 == string)
        {
            return (streams.symbols).extend([syntax::EARLIER_TRANSACTION_ID, distance]);
        }
        if let Ok(index) = self.string_count.try_into() {
            self.string_indexes.insert(string, index);
        }
        self.string_count += 1;
        if let Some(kind) = kind
            && let Some(reference) = (self.select_reference)(kind, string)
        {
            streams.symbols.push(match kind {
                StringKind::TransactionId => syntax::SHARED_ID,
                StringKind::Reusable => syntax::SHARED_STRING,
            });
            return self.output.shared_strings[kind as usize].push((string, reference));
        }
        streams.symbols.push(syntax::LITERAL);
        match syntax::is_random_length(string.len()) {
            true => streams.random_literals.extend(string),
            false => streams.other_literals.extend(string),
        }
    }
}
