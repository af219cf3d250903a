//! Decodes the values that the store holds. The first byte of an input selects the type.
#![no_main]

use minicbor::{Decode, Encode};
use surge_consensus::{AppliedBlock, ChainSummary, CheckpointCertificate};
use surge_core::{Admission, AdmissionStatus, TransactionLocation};
use surge_crypto::codec;
use surge_fuzz::{FIXTURE, read_output, write_corpus};
use surge_ledger::{Output, OutputReference};
use surge_storage::BlockRecord;

/// Decodes `input`, and checks that the encoding of the result is stable.
fn decode_record<T: Encode<()> + for<'b> Decode<'b, ()>>(input: &[u8]) -> Option<T> {
    let record = codec::decode(input).ok()?;
    let expected = codec::encode(&record);
    assert_eq!(
        codec::encode(&codec::decode::<T>(&expected).unwrap()),
        expected
    );
    Some(record)
}

fn check_record(input: &[u8]) -> Option<()> {
    let (kind, input) = input.split_first()?;
    match kind {
        0 => {
            let (summary, block) = (decode_record::<ChainSummary>(input)?, &FIXTURE.blocks[1]);
            let restored = AppliedBlock::restore(&FIXTURE.network.config, summary, &block.ledger);
            assert_eq!(restored.ok()?.state_hash, block.state_hash);
        }
        1 => decode_record::<Vec<(OutputReference, Output)>>(input)?
            .iter()
            .for_each(|(_, output)| read_output(output)),
        2 => _ = decode_record::<Admission>(input),
        3 => _ = decode_record::<BlockRecord>(input),
        4 => _ = decode_record::<CheckpointCertificate>(input),
        _ => _ = decode_record::<TransactionLocation>(input),
    }
    Some(())
}

fn write_seeds() {
    let (block, transaction) = (&FIXTURE.blocks[1], &FIXTURE.transactions[0]);
    let records = [
        codec::encode(&block.get_summary()),
        codec::encode(&Vec::from_iter(block.ledger.iter_outputs())),
        codec::encode(&Admission {
            id: transaction.id(),
            admitted_slot: 1,
            status: AdmissionStatus::Pending,
            bytes: transaction.bytes().clone(),
            conditions: None,
            is_replicated: None,
        }),
        codec::encode(&BlockRecord::from(&**block)),
    ];
    write_corpus(
        "stored_record",
        (0..)
            .zip(records)
            .map(|(kind, record)| [vec![kind], record].concat()),
    );
}

libfuzzer_sys::fuzz_target!(init: write_seeds(), |input: &[u8]| {
    check_record(input);
});
