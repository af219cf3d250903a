//! Decodes a transaction and applies it. Signatures are skipped, so that mutations reach the rules.
#![no_main]

use bytes::Bytes;
use surge_fuzz::{FIXTURE, read_output, write_corpus};
use surge_ledger::{
    BatchContext, Lane, ProtocolVersion, compute_transaction_id, restore_transaction,
};

fn check_transaction(input: &[u8]) {
    let Ok(transaction) = restore_transaction(&Bytes::copy_from_slice(input)) else {
        return;
    };
    assert_eq!(transaction.bytes(), input);
    assert_eq!(compute_transaction_id(input).unwrap(), transaction.id());
    transaction.decode_outputs().iter().for_each(read_output);
    let network = &FIXTURE.network;
    let context = BatchContext {
        protocol_version: ProtocolVersion::LATEST,
        slot: 1,
        epoch: 0,
        lane: Lane::Ranking,
        slot_schedule: Default::default(),
    };
    let mut batch = network
        .genesis_block
        .ledger
        .begin_batch(&network.genesis.parameters.ledger, context);
    if batch.apply(&transaction).is_ok() {
        assert!(batch.apply(&transaction).is_err());
        let _ = batch.finish().0.begin_epoch(1).state_hash();
    }
}

libfuzzer_sys::fuzz_target!(
    init: write_corpus("transaction", FIXTURE.transactions.iter().map(|seed| seed.bytes())),
    |input: &[u8]| check_transaction(input)
);
