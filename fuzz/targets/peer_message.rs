//! Decodes a sequence of peer messages, and delivers it to a synced node with one pending EB.
//!
//! The test `wire_format` writes every message variant into `MESSAGE_CORPUS_DIRECTORY`. Set that to
//! the absolute path of `fuzz/corpus/peer_message` to seed this target. The other targets seed
//! themselves.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/surge-protocol/tests/node/harness.rs"]
mod harness;

use std::cell::RefCell;

use harness::Harness;
use surge_consensus::ChainRule;
use surge_crypto::codec;
use surge_protocol::Message;

thread_local! {
    /// Creating a node costs far more than a message, so inputs share one until it bans the peer.
    static HARNESS: RefCell<(Harness, u32)> = RefCell::new((create_harness(), 0));
}

/// Inputs after which the node is replaced. At one tick each, its EB is then past the vote deadline.
const MAX_INPUT_COUNT: u32 = 600;

fn create_harness() -> Harness {
    let mut harness = Harness::with_genesis(ChainRule::Pipelined, |genesis| {
        genesis.ledger.outputs[0].count = 8
    });
    let block = harness.forge_announcement(&harness.create_endorser_block(0..2), None);
    harness.send_block(&block);
    harness
}

fn check_messages(input: &[u8], (harness, input_count): &mut (Harness, u32)) {
    let mut decoder = minicbor::Decoder::new(input);
    let messages: Vec<Message> = std::iter::from_fn(|| decoder.decode().ok()).collect();
    if messages.is_empty() {
        return;
    }
    for message in messages {
        let expected = codec::encode(&message);
        assert_eq!(minicbor::len(&message), expected.len());
        assert_eq!(
            codec::encode(&codec::decode::<Message>(&expected).unwrap()),
            expected
        );
        harness.send_message(message);
    }
    harness.run_for_ms(1);
    *input_count += 1;
    if *input_count == MAX_INPUT_COUNT || harness.get_metric("peer_bans_total", None) > 0 {
        (*harness, *input_count) = (create_harness(), 0);
    }
}

libfuzzer_sys::fuzz_target!(
    |input: &[u8]| HARNESS.with_borrow_mut(|state| check_messages(input, state))
);
