//! WebSockets under the API's limits: they stay in the connection table, their buffers count
//! against their client's quota, and they end with their client's access.

use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::body::Body;
use axum::extract::Request;
use axum::http::header;
use axum::response::Response;
use bytes::Bytes;
use futures_util::stream::{FuturesUnordered, SplitSink, SplitStream};
use futures_util::{FutureExt, SinkExt, Stream, StreamExt, TryStreamExt};
use hyper_util::rt::TokioIo;
use parking_lot::RwLock;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep_until, timeout};
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::handshake::server::create_response_with_body;
use tokio_tungstenite::tungstenite::protocol::frame::Frame;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{CloseCode, Data, OpCode};
use tokio_tungstenite::tungstenite::protocol::{CloseFrame, Role, WebSocketConfig};
use tokio_tungstenite::tungstenite::{Error, Message};

use super::ApiState;
use super::access::{AccessControl, Client, wait_for_revocation};
use super::connections::Connection;
use super::error::{ApiError, ApiResult};
use super::limits::MAX_REQUEST_BYTES;
use super::quota::{BodyKind, ClientQuota, Reservation};

/// The header and the mask of a client's control frame.
const CONTROL_HEADER_BYTES: usize = 6;
/// A ping follows this much silence, which is less than the idle timeouts of common proxies. Like
/// any unacknowledged message, it also detects a dead client.
const PING_INTERVAL: Duration = Duration::from_secs(25);
/// Time for which a close frame waits for a client that does not read.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
/// The same for a client that is behind, and must read its backlog to get the reason.
const BACKLOG_CLOSE_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_CLOSE_REASON_BYTES: usize = 123;

type Socket = WebSocketStream<MeteredStream>;

/// What distinguishes one kind of WebSocket.
#[derive(Clone, Copy)]
pub struct SocketProfile {
    /// The label of its metrics.
    pub route: &'static str,
    pub read_buffer_bytes: usize,
    /// A message up to this size needs no quota.
    pub unmetered_message_bytes: usize,
    /// Bounds what the kernel buffers for a client that does not read. 0 is the system's default.
    pub max_unsent_bytes: u32,
}

/// Why a WebSocket ends.
pub struct Closure {
    frame: CloseFrame,
    has_backlog: bool,
}

impl Closure {
    fn new(code: CloseCode, reason: &str) -> Self {
        let reason = reason[..reason.floor_char_boundary(MAX_CLOSE_REASON_BYTES)].into();
        Self {
            frame: CloseFrame { code, reason },
            has_backlog: false,
        }
    }

    pub fn from_unavailability(reason: &str) -> Self {
        Self::new(CloseCode::Again, reason)
    }

    pub fn from_backlog(reason: &str) -> Self {
        Self {
            has_backlog: true,
            ..Self::from_unavailability(reason)
        }
    }

    pub fn from_failure(reason: &str) -> Self {
        Self::new(CloseCode::Error, reason)
    }
}

impl From<Error> for Closure {
    fn from(error: Error) -> Self {
        let code = match &error {
            Error::Capacity(_) => CloseCode::Size,
            Error::Utf8(_) => CloseCode::Invalid,
            Error::Io(_) => CloseCode::Again,
            _ => CloseCode::Protocol,
        };
        Self::new(code, &error.to_string())
    }
}

/// What a WebSocket shares with the server.
pub struct WebSocketContext {
    pub profile: SocketProfile,
    pub connection: Arc<Connection>,
    pub state: Arc<ApiState>,
    pub access: Arc<RwLock<AccessControl>>,
    pub client: Client,
    pub quota: ClientQuota,
    pub is_stopping: watch::Receiver<bool>,
}

/// Polls `future` only after its own wakeups. A socket's task otherwise polls each rare branch of
/// a `select!` for every message, which costs a cache miss or a shared lock each.
pub fn isolate_wakeups<F: Future>(future: F) -> impl Future<Output = F::Output> {
    (FuturesUnordered::from_iter([future]).into_future())
        .map(|(output, _)| output.expect("the set has one future"))
}

pub fn is_upgrade(request: &Request) -> bool {
    (request.headers().get(header::UPGRADE))
        .is_some_and(|protocol| protocol.as_bytes().eq_ignore_ascii_case(b"websocket"))
}

/// Answers the handshake `request`, and runs `serve_socket` in a task of `runtime`.
pub fn accept_websocket<F: Future<Output = Closure> + Send>(
    request: Request,
    runtime: &Handle,
    context: WebSocketContext,
    serve_socket: impl FnOnce(MessageReader, MessageWriter) -> F + Send + 'static,
) -> ApiResult<Response> {
    let response = create_response_with_body(&request, Body::empty)
        .map_err(|error| ApiError::bad_request(format!("invalid WebSocket handshake: {error}")))?;
    let upgrade = hyper::upgrade::on(request);
    runtime.spawn(async move {
        if let Ok(stream) = upgrade.await {
            let parts = (stream.downcast::<TokioIo<TcpStream>>()).expect("the server has no TLS");
            let stream = (parts.io.into_inner(), parts.read_buf.to_vec());
            drop(parts.read_buf);
            run_socket(stream, context, serve_socket).await;
        }
    });
    Ok(response)
}

async fn run_socket<F: Future<Output = Closure>>(
    (stream, received_bytes): (TcpStream, Vec<u8>),
    mut context: WebSocketContext,
    serve_socket: impl FnOnce(MessageReader, MessageWriter) -> F,
) {
    let (metrics, connection) = (&context.state.api_metrics, context.connection);
    let _guards = [
        metrics.count_connection(),
        metrics.count_stream(context.profile.route),
    ];
    if let Err(error) =
        SockRef::from(&stream).set_tcp_notsent_lowat(context.profile.max_unsent_bytes)
    {
        return tracing::debug!(%error, "cannot limit the unsent bytes of a WebSocket");
    }
    let buffered_bytes = Arc::new(AtomicUsize::new(received_bytes.len()));
    let stream = MeteredStream {
        stream,
        quota: context.quota,
        buffered_bytes: buffered_bytes.clone(),
        unit_bytes: context.profile.unmetered_message_bytes,
        reservations: Vec::new(),
    };
    let config = WebSocketConfig::default()
        .read_buffer_size(context.profile.read_buffer_bytes)
        .write_buffer_size(0)
        .max_frame_size(Some(MAX_REQUEST_BYTES))
        .max_message_size(Some(MAX_REQUEST_BYTES));
    let (sink, messages) =
        Socket::from_partially_read(stream, received_bytes, Role::Server, Some(config))
            .await
            .split();
    let writer = MessageWriter(Arc::new(Mutex::new(Sink {
        frames: sink,
        sent_at: Instant::now(),
    })));
    let (messages, expects_pong) = (Arc::new(Mutex::new(messages)), Arc::default());
    let reader = MessageReader {
        messages: messages.clone(),
        expects_pong: Arc::clone(&expects_pong),
        buffered_bytes,
        connection: connection.clone(),
        access: context.access.clone(),
        client: context.client.clone(),
    };
    let wait_for_interruption = async {
        tokio::select! {
            closure = writer.send_pings(&expects_pong) => closure,
            () = connection.wait_for_eviction() => {
                metrics.evicted_connections.inc();
                Closure::new(CloseCode::Again, "evicted from the full connection table")
            }
            () = wait_for_revocation(context.access, context.client) => {
                Closure::new(CloseCode::Policy, "a reload has revoked the client's access")
            }
            () = context.is_stopping.wait_for(|is_stopping| *is_stopping).map(drop) => {
                Closure::new(CloseCode::Away, "the node is stopping")
            }
        }
    };
    let closure = tokio::select! {
        closure = serve_socket(reader, writer.clone()) => closure,
        closure = isolate_wakeups(wait_for_interruption) => closure,
    };
    let sink = &mut writer.0.lock().await.frames;
    let close_socket = async {
        // After the client's close frame, this fails, and the flush sends the reply.
        drop(sink.send(Message::Close(Some(closure.frame))).await);
        sink.flush().await
    };
    if !closure.has_backlog {
        return drop(timeout(CLOSE_TIMEOUT, close_socket).await);
    }
    // A pong to a closed socket would reset the connection before the client has read the reason.
    let wait_for_reply = async {
        drop(close_socket.await);
        while let Some(Ok(_)) = messages.lock().await.next().await {}
    };
    tokio::select! {
        _ = Box::pin(timeout(BACKLOG_CLOSE_TIMEOUT, wait_for_reply)) => {}
        () = connection.wait_for_eviction() => {}
        _ = context.is_stopping.wait_for(|is_stopping| *is_stopping).map(drop) => {}
    }
}

pub struct MessageReader {
    messages: Arc<Mutex<SplitStream<Socket>>>,
    expects_pong: Arc<AtomicBool>,
    buffered_bytes: Arc<AtomicUsize>,
    connection: Arc<Connection>,
    access: Arc<RwLock<AccessControl>>,
    client: Client,
}

impl MessageReader {
    /// Returns the client, with its rate limit at the last message.
    pub fn get_client(&self) -> Client {
        self.client.clone()
    }

    /// Returns the next text or binary message. Each counts as a request, and waits for the
    /// client's rate limit: clients pipeline their requests, and rarely repeat a refused one.
    pub async fn read_message(&mut self) -> Result<Bytes, Closure> {
        loop {
            let message = match self.messages.lock().await.try_next().await? {
                None | Some(Message::Close(_)) => return Err(Closure::new(CloseCode::Normal, "")),
                Some(message) => message,
            };
            self.connection.record_request(self.client.id);
            self.access.read().refresh_client(&mut self.client);
            // The idle sockets of one token would otherwise use up its rate limit.
            if !(message.is_pong() && self.expects_pong.swap(false, Ordering::Relaxed)) {
                self.client.wait_for_rate_limit().await;
            }
            if message.is_text() || message.is_binary() {
                self.buffered_bytes.store(0, Ordering::Relaxed);
                return Ok(message.into_data());
            }
            // A control frame can lie between the fragments of a message.
            let byte_count = (self.buffered_bytes.load(Ordering::Relaxed))
                .saturating_sub(CONTROL_HEADER_BYTES + message.len());
            self.buffered_bytes.store(byte_count, Ordering::Relaxed);
        }
    }
}

struct Sink {
    frames: SplitSink<Socket, Message>,
    sent_at: Instant,
}

impl Sink {
    async fn send_message(&mut self, message: Message) -> Result<(), Error> {
        self.sent_at = Instant::now();
        self.frames.send(message).await
    }
}

#[derive(Clone)]
pub struct MessageWriter(Arc<Mutex<Sink>>);

impl MessageWriter {
    /// Sends one text message with a frame for each of `fragments`, as fast as the client reads.
    pub async fn send_text(
        &self,
        fragments: impl Stream<Item = Result<Bytes, axum::Error>>,
    ) -> Result<(), Closure> {
        let mut fragments =
            pin!(fragments.map_err(|error| Closure::from_failure(&error.to_string())));
        let mut sink = self.0.lock().await;
        let (mut kind, mut next) = (Data::Text, fragments.try_next().await?);
        while let Some(fragment) = next {
            next = fragments.try_next().await?;
            let frame = Frame::message(fragment, OpCode::Data(kind), next.is_none());
            sink.send_message(Message::Frame(frame)).await?;
            kind = Data::Continue;
        }
        Ok(())
    }

    async fn send_pings(&self, expects_pong: &AtomicBool) -> Closure {
        loop {
            let mut sink = self.0.lock().await;
            let ping_time = sink.sent_at + PING_INTERVAL;
            if Instant::now() < ping_time {
                drop(sink);
                sleep_until(ping_time).await;
                continue;
            }
            expects_pong.store(true, Ordering::Relaxed);
            if let Err(error) = sink.send_message(Message::Ping(Bytes::new())).await {
                return error.into();
            }
        }
    }
}

/// Holds quota for the largest message so far, because the socket's buffer never shrinks.
struct MeteredStream {
    stream: TcpStream,
    quota: ClientQuota,
    /// The bytes that have been read since the last whole message.
    buffered_bytes: Arc<AtomicUsize>,
    /// The size that needs no quota, and that of each reservation.
    unit_bytes: usize,
    reservations: Vec<Reservation>,
}

impl AsyncRead for MeteredStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let previous_length = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        let read_bytes = buffer.filled().len() - previous_length;
        let byte_count = self.buffered_bytes.fetch_add(read_bytes, Ordering::Relaxed) + read_bytes;
        while self.reservations.len() < byte_count / self.unit_bytes {
            let reservation = (self.quota)
                .try_reserve(BodyKind::Request, self.unit_bytes)
                .ok_or_else(|| io::Error::other("too many large messages are in progress"))?;
            self.reservations.push(reservation);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for MeteredStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
