//! Operator commands against a scripted HTTP server.

use std::{
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    thread,
};

use serde_json::json;

use crate::stub_node::{Response, create_status, start_stub_node};
use crate::support::Workspace;

/// Answers one request with each of `statuses`, and returns the server's URL.
fn start_server(statuses: [&'static str; 2]) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for status in statuses {
            let (mut stream, _) = listener.accept().unwrap();
            BufReader::new(&stream)
                .lines()
                .find(|line| line.as_ref().unwrap().is_empty());
            write!(stream, "HTTP/1.1 {status}\r\nConnection: close\r\n\r\n{{}}").unwrap();
        }
    });
    url
}

#[test]
fn command_repeats_only_a_request_that_was_answered_with_retry_after() {
    for (status, expected_code) in [
        ("503 Service Unavailable\r\nRetry-After: 1", 0),
        ("400 Bad Request", 2),
    ] {
        let url = start_server([status, "200 OK"]);
        Workspace::new().run(&format!("query fees --api-url {url}"), expected_code);
    }
}

/// Answers `/v1/status` with one problem, and every other path with `answer`.
fn start_node_stub(answer: serde_json::Value) -> String {
    start_stub_node(move |request| match request.path.as_str() {
        "/v1/status" => Response::Json(create_status(
            json!([{"cause": "future_cause", "message": "its explanation"}]),
        )),
        _ => Response::Json(answer.clone()),
    })
}

#[test]
fn wait_never_succeeds_for_a_failed_transaction_and_names_the_problems_of_the_node() {
    let id = "ab".repeat(32);
    for (is_final, target, expected_message) in [
        (
            true,
            "confirmed",
            "made none of its payments; this is final",
        ),
        (false, "included", "a rollback can still undo this"),
        (false, "pending", "a rollback can still undo this"),
        (
            false,
            "confirmed",
            "the node reports future_cause: its explanation",
        ),
    ] {
        let url = start_node_stub(json!({
            "id": id, "status": "failed", "final": is_final,
            "block_height": 7, "block_hash": id, "index": 0, "depth": 0,
        }));
        let output = Workspace::new().run(
            &format!("wait {id} --until {target} --timeout-s 0 --api-url {url}"),
            // A timeout leaves the outcome unknown.
            if !is_final && target == "confirmed" {
                3
            } else {
                2
            },
        );
        assert!(output.contains(expected_message), "{output}");
    }
}
