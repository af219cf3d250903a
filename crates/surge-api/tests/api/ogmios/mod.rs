//! Ogmios over a WebSocket and over HTTP.

mod chain_sync;
mod connection;
mod queries;
mod submission;

use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio_tungstenite::tungstenite::{self, ClientRequestBuilder, Message};
use tokio_tungstenite::{WebSocketStream, client_async};

use super::*;

const RESPONSE_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Socket(WebSocketStream<TcpStream>);

fn create_request(method: &str, parameters: Value) -> Value {
    json!({"jsonrpc": "2.0", "method": method, "params": parameters})
}

fn describe_point(block: &AppliedBlock) -> Value {
    json!({"slot": block.slot, "id": block.hash})
}

fn describe_cbor(bytes: &[u8]) -> Value {
    json!({"transaction": {"cbor": hex::encode(bytes)}})
}

impl Socket {
    pub async fn try_connect(fixture: &Fixture, path: &str) -> Result<Self, tungstenite::Error> {
        Self::try_connect_with_headers(fixture, path, &[]).await
    }

    pub async fn try_connect_with_headers(
        fixture: &Fixture,
        path: &str,
        headers: &[(&str, &str)],
    ) -> Result<Self, tungstenite::Error> {
        let address = fixture.url.trim_start_matches("http://");
        let request = ClientRequestBuilder::new(format!("ws://{address}{path}").parse().unwrap());
        let request = (headers.iter()).fold(request, |request, (name, value)| {
            request.with_header(*name, *value)
        });
        let socket = TcpSocket::new_v4().unwrap();
        // A fixed buffer makes the node, and not the kernel, hold what the client does not read.
        socket.set_recv_buffer_size(64 << 10).unwrap();
        let stream = socket.connect(address.parse().unwrap()).await.unwrap();
        let (socket, _) = client_async(request, stream).await?;
        Ok(Self(socket))
    }

    async fn connect(fixture: &Fixture) -> Self {
        Self::try_connect(fixture, "/").await.unwrap()
    }

    pub async fn send_text(&mut self, text: impl ToString) {
        self.0.send(Message::text(text.to_string())).await.unwrap();
    }

    async fn send_request(&mut self, method: &str, parameters: Value) {
        self.send_text(create_request(method, parameters)).await;
    }

    async fn read_message(&mut self) -> Message {
        let deadline = tokio::time::Instant::now() + RESPONSE_TIMEOUT;
        loop {
            let message = tokio::time::timeout_at(deadline, self.0.next()).await;
            match message.unwrap().unwrap().unwrap() {
                Message::Ping(_) => {}
                message => return message,
            }
        }
    }

    pub async fn read_response(&mut self) -> Value {
        let text = self.read_message().await.into_text().unwrap();
        println!("{text:.20000}");
        serde_json::from_str(&text).unwrap()
    }

    pub async fn read_close_code(&mut self) -> u16 {
        match self.read_message().await {
            Message::Close(Some(frame)) => frame.code.into(),
            message => panic!("expected a close frame, received {message}"),
        }
    }

    async fn call_method(&mut self, method: &str, parameters: Value) -> Value {
        self.send_request(method, parameters).await;
        self.read_response().await
    }

    async fn get_result(&mut self, method: &str, parameters: Value) -> Value {
        let mut response = self.call_method(method, parameters).await;
        assert_eq!(response["method"], method, "{response}");
        response.get_mut("result").expect(method).take()
    }

    async fn get_error(&mut self, method: &str, parameters: Value) -> Value {
        self.call_method(method, parameters).await["error"].take()
    }
}
