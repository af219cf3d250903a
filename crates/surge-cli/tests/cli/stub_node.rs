//! A scripted HTTP server that stands for a node.

use std::{
    io::{BufRead, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    sync::Arc,
    thread,
};

use serde_json::{Value, json};
use surge_consensus::{ChainRule, Genesis};
use surge_ledger::{LedgerGenesis, Output};

pub const SUBMIT_PATH: &str = "/api/v0/tx/submit";

pub struct Request {
    /// With the query string.
    pub path: String,
    pub body: Vec<u8>,
}

pub enum Response {
    Json(Value),
    /// The status line after the version, with any headers, and the body.
    Status(String, Value),
    /// Closes the connection without a response.
    Disconnect,
    /// The response of an idle node at slot 0.
    Default,
}

/// Calls `handle_request` on a new thread for each request, and returns the server's URL.
pub fn start_stub_node(
    handle_request: impl Fn(&Request) -> Response + Send + Sync + 'static,
) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let handle_request = Arc::new(handle_request);
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let handle_request = handle_request.clone();
            thread::spawn(move || {
                let request = read_request(&stream)?;
                let (status, body) = match handle_request(&request) {
                    Response::Json(body) => ("200 OK".into(), body),
                    Response::Status(status, body) => (status, body),
                    Response::Disconnect => return None,
                    Response::Default => create_default_response(&request.path),
                };
                let response = format!("HTTP/1.1 {status}\r\nConnection: close\r\n\r\n{body}");
                stream.write_all(response.as_bytes()).ok()
            });
        }
    });
    url
}

fn read_request(stream: &TcpStream) -> Option<Request> {
    let mut reader = BufReader::new(stream);
    let lines = (&mut reader).lines().map_while(Result::ok);
    let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
    let length = (head.iter()).find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let mut body = vec![0; length.unwrap_or(0)];
    reader.read_exact(&mut body).ok()?;
    let path = head.first()?.split(' ').nth(1)?.into();
    Some(Request { path, body })
}

fn create_default_response(path: &str) -> (String, Value) {
    let body = if path == "/v1/status" {
        create_status(json!([]))
    } else if path.starts_with("/v1/parameters") {
        json!(Genesis::new(ChainRule::Pipelined, 0, LedgerGenesis::default()).parameters)
    } else if let Some(id) = path.strip_prefix("/v1/transactions/") {
        json!({"id": id, "status": "confirmed", "block_height": 1, "block_hash": id, "index": 0, "depth": 1})
    } else if path == SUBMIT_PATH {
        json!("")
    } else {
        return ("404 Not Found".into(), json!({}));
    };
    ("200 OK".into(), body)
}

pub fn create_status(problems: Value) -> Value {
    let hash = "00".repeat(32);
    let point = json!({"height": 0, "slot": 0, "hash": hash, "state_hash": hash});
    json!({
        "synced": true, "lane_active": false, "pending_count": 0, "backfill_block_count": 0,
        "tip": point, "confirmed": point, "current_slot": 0, "epoch": 0, "genesis_hash": hash,
        "chain_rule": "pipelined", "start_time_ms": 0, "slot_length_ms": 1, "confirmation_depth": 1,
        "problems": problems,
    })
}

/// Returns an element of `/v1/addresses/{address}/utxos`.
pub fn describe_output(index: usize, output: &Output) -> Value {
    json!({
        "transaction_id": "00".repeat(32), "index": index, "address": output.address().to_string(),
        "lovelace": output.coin(), "assets": {}, "cbor": hex::encode(output.bytes()), "pending": false,
    })
}
