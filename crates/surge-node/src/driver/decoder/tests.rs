use std::cell::RefCell;

use super::*;

/// Returns the indexes of the delivered messages, if a stopping event loop `drops_messages` or keeps them.
fn list_delivered_indexes(message_count: usize, drops_messages: bool) -> Vec<usize> {
    let create_message = |index| EncodedMessage {
        peer: PeerId(index as u64),
        priority: Priority::Unreferenced,
        bytes: Bytes::from_static(b"undecodable"),
        _permit: (),
    };
    let (sender, messages) = mpsc::channel();
    (0..message_count).for_each(|index| sender.send(vec![create_message(index)]).unwrap());
    drop(sender);
    let (indexes, kept) = (RefCell::new(Vec::new()), RefCell::new(Vec::new()));
    decode_messages(&messages, &AtomicBool::new(true), |batch| {
        assert!(batch.iter().all(|message| message.result.is_err()));
        (indexes.borrow_mut()).extend(batch.iter().map(|message| message.source.peer.0 as usize));
        kept.borrow_mut().extend((!drops_messages).then_some(batch));
    });
    indexes.into_inner()
}

#[test]
fn messages_keep_their_order_and_few_wait_decoded() {
    let max_count = MAX_UNHANDLED_BATCH_COUNT * MAX_BATCH_LENGTH;
    for (drops_messages, expected_count) in [(true, 3 * max_count), (false, max_count)] {
        let indexes = list_delivered_indexes(3 * max_count, drops_messages);
        assert_eq!(indexes, Vec::from_iter(0..expected_count));
    }
}
