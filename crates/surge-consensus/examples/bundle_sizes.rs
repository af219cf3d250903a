//! Measures the size and the time of bundles on a corpus of transactions.
//!
//! Usage: `bundle_sizes CORPUS [TRANSACTIONS_PER_BUNDLE]`. `docs/benchmarks.md` describes the file.

use std::time::{Duration, Instant};
use std::{env, error::Error, fs};

use bytes::{Buf, Bytes};
use surge_codec::{Dictionary, Retention, StringKind, Update, visit_reusable_strings};
use surge_consensus::{
    AbridgedBundle, BUNDLE_OVERHEAD_BYTES, Bundle, ChainRule, MAX_BUNDLE_BYTES,
    TRANSACTION_FRAMING_BYTES, testing::TestNetwork,
};
use surge_crypto::codec;
use surge_ledger::{ProtocolVersion, TransactionId};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

fn split_bytes(input: &mut Bytes) -> Result<Bytes> {
    let length = input.try_get_u32_le()? as usize;
    match length <= input.len() {
        true => Ok(input.split_to(length)),
        false => Err(format!("a record of {length} bytes is truncated").into()),
    }
}

/// Returns the transactions of each block.
fn parse_corpus(mut input: Bytes) -> Result<Vec<Vec<Bytes>>> {
    for _ in 0..input.try_get_u32_le()? {
        split_bytes(&mut input)?;
    }
    let mut records = Vec::new();
    while !input.is_empty() {
        records.push((input.try_get_u64_le()?, split_bytes(&mut input)?));
    }
    let blocks = records.chunk_by(|left, right| left.0 == right.0);
    Ok(Vec::from_iter(blocks.map(|block| {
        block.iter().map(|(_, bytes)| bytes.clone()).collect()
    })))
}

fn compute_id(transaction: &[u8]) -> Result<TransactionId> {
    let mut decoder = minicbor::Decoder::new(transaction);
    decoder.array()?;
    let start = decoder.position();
    decoder.skip()?;
    let body = &transaction[start..decoder.position()];
    Ok(TransactionId(surge_crypto::Hash32::digest(body)))
}

/// Returns the strings of every block but that at `index`. With `has_parents`, it also has the parents
/// of that block's inputs, unless they are in the block itself.
fn create_dictionary(blocks: &[Vec<Bytes>], index: usize, has_parents: bool) -> Result<Dictionary> {
    let others = Vec::from_iter(blocks[..index].iter().chain(&blocks[index + 1..]).flatten());
    let other_ids: Vec<_> = others
        .iter()
        .map(|bytes| compute_id(bytes))
        .collect::<Result<_>>()?;
    let own_ids: Vec<_> = blocks[index]
        .iter()
        .map(|bytes| compute_id(bytes))
        .collect::<Result<_>>()?;
    let mut update = Update::default();
    let [ids, strings] = &mut update.strings;
    ids.extend(other_ids.iter().map(AsRef::as_ref));
    for transaction in others {
        visit_reusable_strings(transaction, |string| strings.push(string));
    }
    if has_parents {
        let transactions = blocks[index].iter().map(AsRef::as_ref);
        let encoded = surge_codec::encode_transactions(transactions, |kind, string| {
            Some(surge_codec::Reference::new(kind, string, false))
        });
        let shared_strings = encoded.ok_or("a transaction is malformed")?.shared_strings;
        let parents = shared_strings[StringKind::TransactionId as usize].iter();
        ids.extend(
            parents
                .map(|(id, _)| *id)
                .filter(|id| own_ids.iter().all(|own| own.as_ref() != *id)),
        );
    }
    let retention = [Retention {
        lifetime_s: 600,
        capacity_bytes: 32_000_000,
    }; 2];
    let dictionary = Dictionary::default().apply_update(&update, retention);
    Ok(dictionary.apply_update(&Update::default(), retention))
}

fn split_bundle<'a>(transactions: &mut &'a [Bytes], max_count: usize) -> Option<&'a [Bytes]> {
    let sizes = transactions
        .iter()
        .scan(BUNDLE_OVERHEAD_BYTES, |size, bytes| {
            *size += bytes.len() + TRANSACTION_FRAMING_BYTES;
            (*size <= MAX_BUNDLE_BYTES).then_some(())
        });
    transactions.split_off(..sizes.take(max_count).count().max(1))
}

fn main() -> Result<()> {
    let path = env::args()
        .nth(1)
        .ok_or("usage: bundle_sizes CORPUS [TRANSACTIONS_PER_BUNDLE]")?;
    let max_count = env::args().nth(2).map_or(Ok(10), |text| text.parse())?;
    let blocks = parse_corpus(
        fs::read(&path)
            .map_err(|error| format!("{path}: {error}"))?
            .into(),
    )?;
    let network = TestNetwork::new(ChainRule::Pipelined, &[1]);
    let transaction_count = blocks.iter().map(Vec::len).sum::<usize>() as f64;
    println!(
        "Per transaction: payload, charged size with the bundle's header, encoding and decoding"
    );
    for (name, version, has_strings, has_parents) in [
        ("packed", ProtocolVersion::V4, false, false),
        ("coded, no dictionary", ProtocolVersion::V5, false, false),
        ("coded, other blocks", ProtocolVersion::V5, true, false),
        (
            "coded, other blocks and all parents",
            ProtocolVersion::V5,
            true,
            true,
        ),
    ] {
        let (mut payload_bytes, mut charged_bytes, mut times) = (0, 0, [Duration::ZERO; 2]);
        for (index, block) in blocks.iter().enumerate() {
            let dictionary = match has_strings {
                true => create_dictionary(&blocks, index, has_parents)?,
                false => Dictionary::default(),
            };
            let (config, key, mut rest) = (&network.config, &network.wallet_key, &block[..]);
            while let Some(transactions) = split_bundle(&mut rest, max_count) {
                let start = Instant::now();
                let bundle = Bundle::sign_with_dictionary(
                    config,
                    version,
                    key,
                    0,
                    false.into(),
                    transactions.to_vec(),
                    &dictionary,
                );
                let abridged = bundle.abridge().as_ref().map(codec::encode);
                let (bytes, middle) = (bundle.to_bytes(), Instant::now());
                let decoded = match &abridged {
                    Some(bytes) => {
                        codec::decode::<AbridgedBundle>(bytes)?.restore_from(&dictionary)
                    }
                    None => Bundle::from_bytes(bytes.clone()).ok(),
                };
                times = [times[0] + (middle - start), times[1] + middle.elapsed()];
                assert_eq!(
                    decoded.as_ref().map(Bundle::transactions),
                    Some(transactions)
                );
                // The origin, the slot, the flag and the signature take 104 bytes in every format.
                payload_bytes += abridged.map_or(bytes.len(), |bytes| bytes.len()) - 104;
                charged_bytes += bundle.size() as usize;
            }
        }
        let [payload, charged] =
            [payload_bytes, charged_bytes].map(|bytes| bytes as f64 / transaction_count);
        let [encoding, decoding] = times.map(|time| time.as_secs_f64() * 1e6 / transaction_count);
        println!("{name:36} {payload:6.1} B {charged:6.1} B {encoding:5.1} µs {decoding:5.1} µs");
    }
    Ok(())
}
