use super::*;

fn drain_queue(mut queue: InputQueue<&str>) -> Vec<&str> {
    std::iter::from_fn(|| queue.pop_input()).collect()
}

#[test]
fn votes_overtake_bulk_data_without_starving_it() {
    let mut queue = InputQueue::default();
    for _ in 0..2 {
        queue.push_submission("submission");
        queue.push_message(PeerId(1), Priority::Committed, "bundle");
    }
    for _ in 0..=URGENT_MESSAGES_PER_ROUND {
        queue.push_message(PeerId(2), Priority::Vote, "vote");
    }
    queue.push_result("result");
    let last_inputs = ["bundle", "submission", "vote", "bundle", "submission"];
    let expected = [
        &["result"][..],
        &["vote"; URGENT_MESSAGES_PER_ROUND],
        &last_inputs,
    ];
    assert_eq!(drain_queue(queue), expected.concat());
}

#[test]
fn messages_stay_between_the_start_and_end_of_their_connection() {
    let mut queue = InputQueue::default();
    queue.push_message(PeerId(1), Priority::History, "other");
    queue.push_message(PeerId(2), Priority::History, "old");
    queue.push_disconnection(PeerId(2), "disconnection");
    queue.push_connection("connection");
    queue.push_message(PeerId(3), Priority::History, "new");
    assert_eq!(
        drain_queue(queue),
        ["old", "disconnection", "connection", "other", "new"]
    );
}

#[test]
fn headers_overtake_only_a_backlog_of_votes_without_starving_it() {
    for (vote_count, expected) in [
        (8, ["vote"; 5]),
        (
            2 * MAX_FIFO_MESSAGE_COUNT,
            ["vote", "header", "header", "header", "vote"],
        ),
    ] {
        let mut queue = InputQueue::default();
        for _ in 0..vote_count {
            queue.push_message(PeerId(1), Priority::Vote, "vote");
        }
        for _ in 0..8 {
            queue.push_message(PeerId(2), Priority::Control, "header");
        }
        queue.push_disconnection(PeerId(1), "disconnection");
        let inputs = drain_queue(queue);
        assert_eq!(inputs[..5], expected);
        assert_eq!(inputs.last(), Some(&"disconnection"));
    }
}
