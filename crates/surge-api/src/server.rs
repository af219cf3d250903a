//! Accepts connections and runs the API's background tasks.

use std::{
    convert::Infallible,
    io,
    pin::pin,
    sync::Arc,
    time::{Duration, Instant},
};

use axum::response::{IntoResponse, Response};
use axum::{
    Router,
    body::Body,
    extract::{Query, Request},
};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use parking_lot::RwLock;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::access::{AccessControl, Client, run_authorized};
use super::base_url::{BaseUrlOptions, extract_options};
use super::connections::{Connection, ConnectionTable, MAX_CLOSING_COUNT};
use super::error::{ApiError, ApiResult};
use super::ogmios::{self, Caller};
use super::quota::ClientQuotas;
use super::submit::{SubmissionFastPath, Submitter};
use super::websocket::{SocketProfile, WebSocketContext, accept_websocket, is_upgrade};
use super::{ApiConfig, ApiState, history, outputs, pending, pending_feed, routes, subscriptions};

/// Most open connections. One with an unanswered request takes 27 kB.
const MAX_CONNECTION_COUNT: u64 = 4_096;
/// Most WebSockets of subscriptions. They have a table of their own, so no burst of requests evicts them.
const MAX_SUBSCRIPTION_COUNT: u64 = 65_536;
/// File descriptors that clients must leave to the store, the peer transport and closing connections.
const RESERVED_DESCRIPTOR_COUNT: u64 = 512 + 2 * MAX_CLOSING_COUNT as u64;
/// Closes a connection that is idle or sends its headers too slowly.
const HEADER_TIMEOUT: Duration = Duration::from_secs(120);
/// Closes a connection whose client reads nothing of a response.
const WRITE_TIMEOUT_MS: u32 = 120_000;
/// Bounds a connection's buffers, and with them the size of the request headers.
const MAX_BUFFER_BYTES: usize = 32 << 10;
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(10);
const EVICTION_LOG_INTERVAL: Duration = Duration::from_secs(10);
const IDLE_CLIENT_INTERVAL: Duration = Duration::from_secs(10);

/// Serves the API until `shutdown` completes, then lets running requests finish. A change of
/// `config` applies its tokens and rate limits to later requests, and ends the streams of the
/// clients that it no longer admits.
pub async fn serve(
    listener: TcpListener,
    mut config: watch::Receiver<ApiConfig>,
    state: Arc<ApiState>,
    shutdown: impl Future<Output = ()>,
) -> io::Result<()> {
    let descriptor_limit = rlimit::increase_nofile_limit(
        MAX_CONNECTION_COUNT + MAX_SUBSCRIPTION_COUNT + RESERVED_DESCRIPTOR_COUNT,
    )?;
    let available_count = descriptor_limit.saturating_sub(RESERVED_DESCRIPTOR_COUNT);
    let connection_limit = (available_count - available_count / 8).clamp(16, MAX_CONNECTION_COUNT);
    let subscription_limit =
        (available_count.saturating_sub(connection_limit)).clamp(16, MAX_SUBSCRIPTION_COUNT);
    let subscription_route = subscriptions::SOCKET_PROFILE.route;
    (state.api_metrics).set_stream_limit(subscription_route, subscription_limit as usize);
    let access = Arc::new(RwLock::new(AccessControl::new(&config.borrow_and_update())));
    // A burst of connections must not overflow the accept queue: a dropped SYN costs a second.
    rustix::net::listen(&listener, MAX_CONNECTION_COUNT as i32)?;
    let quotas = Arc::new(ClientQuotas::new());
    let (submitter, verifier) = Submitter::new(state.clone());
    let handler = Arc::new(RequestHandler {
        router: TowerToHyperService::new(routes::create_router(
            state.clone(),
            submitter.clone(),
            access.clone(),
            quotas.clone(),
        )),
        state: state.clone(),
        subscription_table: ConnectionTable::new(subscription_limit as usize),
        is_stopping: watch::Sender::default(),
        fast_path: SubmissionFastPath {
            submitter,
            access: access.clone(),
            quotas: quotas.clone(),
        },
    });
    let mut tasks = JoinSet::new();
    tasks.spawn(verifier);
    tasks.spawn(history::maintain_history(state.clone()));
    tasks.spawn(outputs::maintain_indexes(state.clone()));
    tasks.spawn(pending::refresh_view(state.clone()));
    tasks.spawn(pending_feed::serve_subscribers(state.clone()));
    tasks.spawn(log_evictions(
        state.clone(),
        connection_limit,
        subscription_limit,
    ));
    tasks.spawn(async move {
        loop {
            tokio::select! {
                Ok(()) = config.changed() => *access.write() = AccessControl::new(&config.borrow()),
                () = sleep(IDLE_CLIENT_INTERVAL) => {}
            }
            access.read().remove_idle_clients();
            quotas.remove_idle_clients();
        }
    });

    tokio::select! {
        () = accept_connections(listener, &handler, connection_limit as usize) => {}
        () = pin!(shutdown) => {}
    }
    state.view.send_modify(|view| view.is_stopping = true);
    handler.is_stopping.send_replace(true);
    if timeout(SHUTDOWN_TIMEOUT, handler.is_stopping.closed())
        .await
        .is_err()
    {
        tracing::warn!("closing API connections that are still busy after {SHUTDOWN_TIMEOUT:?}");
    }
    Ok(())
}

async fn log_evictions(state: Arc<ApiState>, connection_limit: u64, subscription_limit: u64) {
    let counter = &state.api_metrics.evicted_connections;
    loop {
        let previous_count = counter.get();
        sleep(EVICTION_LOG_INTERVAL).await;
        let count = counter.get() - previous_count;
        if count > 0 {
            tracing::warn!(
                count,
                connection_limit,
                subscription_limit,
                "closed API connections to admit new ones"
            );
        }
    }
}

struct RequestHandler {
    router: TowerToHyperService<Router>,
    fast_path: SubmissionFastPath,
    state: Arc<ApiState>,
    subscription_table: Arc<ConnectionTable>,
    /// Each connection has a receiver until it ends.
    is_stopping: watch::Sender<bool>,
}

impl RequestHandler {
    async fn handle_request(&self, request: Request) -> Result<Response, Infallible> {
        let start = Instant::now();
        let (route, response) = if SubmissionFastPath::accepts_request(&request) {
            (
                SubmissionFastPath::ROUTE,
                self.fast_path.handle_request(request).await,
            )
        } else if request.uri().path() == "/" && is_upgrade(&request) {
            let accept_socket =
                async |client, request| self.accept_ogmios_socket(client, request).into_response();
            (
                ogmios::SOCKET_PROFILE.route,
                run_authorized(&self.fast_path.access, request, accept_socket).await,
            )
        } else if request.uri().path() == subscriptions::SOCKET_PROFILE.route
            && is_upgrade(&request)
        {
            let accept_socket = async |client, request| {
                (self.accept_subscription_socket(client, request).await).into_response()
            };
            (
                subscriptions::SOCKET_PROFILE.route,
                run_authorized(&self.fast_path.access, request, accept_socket).await,
            )
        } else {
            return self.router.call(request).await;
        };
        (self.state.api_metrics).record_request(route, response.status(), Some(start));
        Ok(response)
    }

    fn accept_ogmios_socket(&self, client: Client, request: Request) -> ApiResult<Response> {
        let Query(options) = Query::try_from_uri(request.uri())
            .map_err(|error| ApiError::bad_request(error.body_text()))?;
        let caller = Caller {
            options,
            max_fee_per_byte: (request.extensions().get::<BaseUrlOptions>())
                .map_or(0, |options| options.max_fee_per_byte),
            state: self.state.clone(),
            submitter: self.fast_path.submitter.clone(),
            quota: self.fast_path.quotas.get_quota(client.id),
            client: client.clone(),
        };
        let connection = get_connection(&request).clone();
        let context = self.create_socket_context(ogmios::SOCKET_PROFILE, connection, client);
        let serve_socket = |reader, writer| ogmios::serve_socket(caller, reader, writer);
        accept_websocket(request, &Handle::current(), context, serve_socket)
    }

    async fn accept_subscription_socket(
        &self,
        client: Client,
        request: Request,
    ) -> ApiResult<Response> {
        if let Some(query) = request.uri().query().filter(|query| !query.is_empty()) {
            return Err(ApiError::bad_request(format!(
                "unknown query `{query}`; send the addresses in a `subscribe` message"
            )));
        }
        // A load balancer can then try another node.
        pending_feed::check_availability(&self.state)?;
        let address = get_connection(&request).address;
        let connection = self.subscription_table.insert(address).await;
        connection.record_request(client.id);
        let context =
            self.create_socket_context(subscriptions::SOCKET_PROFILE, connection, client.clone());
        let (state, quota) = (self.state.clone(), context.quota.clone());
        let serve_socket =
            |reader, writer| subscriptions::serve_socket(state, client, quota, reader, writer);
        let runtime = subscriptions::get_runtime()?;
        accept_websocket(request, runtime.handle(), context, serve_socket)
    }

    fn create_socket_context(
        &self,
        profile: SocketProfile,
        connection: Arc<Connection>,
        client: Client,
    ) -> WebSocketContext {
        WebSocketContext {
            profile,
            connection,
            access: self.fast_path.access.clone(),
            quota: self.fast_path.quotas.get_quota(client.id),
            client,
            state: self.state.clone(),
            is_stopping: self.is_stopping.subscribe(),
        }
    }
}

fn get_connection(request: &Request) -> &Arc<Connection> {
    (request.extensions().get()).expect("the server attaches the connection to every request")
}

async fn accept_connections(
    listener: TcpListener,
    handler: &Arc<RequestHandler>,
    connection_limit: usize,
) {
    let table = ConnectionTable::new(connection_limit);
    loop {
        match listener.accept().await {
            Ok((stream, address)) => {
                let connection = table.insert(address.ip()).await;
                let (handler, is_stopping) = (handler.clone(), handler.is_stopping.subscribe());
                tokio::spawn(async move {
                    if let Err(error) =
                        serve_connection(stream, connection, &handler, is_stopping).await
                    {
                        tracing::debug!(%address, %error, "API connection failed");
                    }
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept an API connection");
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

async fn serve_connection(
    stream: TcpStream,
    connection: Arc<Connection>,
    handler: &RequestHandler,
    mut is_stopping: watch::Receiver<bool>,
) -> io::Result<()> {
    let metrics = &handler.state.api_metrics;
    let _guard = metrics.count_connection();
    stream.set_nodelay(true)?;
    rustix::net::sockopt::set_tcp_user_timeout(&stream, WRITE_TIMEOUT_MS)?;
    let service = service_fn(|mut request: hyper::Request<hyper::body::Incoming>| {
        request.extensions_mut().insert(connection.clone());
        handler.handle_request(extract_options(request.map(Body::new)))
    });
    let requests = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_buf_size(MAX_BUFFER_BYTES)
        .serve_connection(TokioIo::new(stream), service)
        .with_upgrades();
    let serve_until_stopped = async {
        let mut requests = pin!(requests);
        tokio::select! {
            result = &mut requests => return result,
            _ = is_stopping.wait_for(|is_stopping| *is_stopping) => {}
        }
        requests.as_mut().graceful_shutdown();
        requests.await
    };
    tokio::select! {
        result = serve_until_stopped => result.map_err(io::Error::other),
        () = connection.wait_for_eviction() => {
            metrics.evicted_connections.inc();
            Err(io::Error::other("evicted from the full connection table"))
        }
    }
}
