//! Operator commands against a scripted HTTP server.

use std::{
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    thread,
};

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
