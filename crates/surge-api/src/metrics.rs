//! The metrics of the API itself. A `route` is a path's template or an Ogmios method, so a client
//! cannot create labels.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::Body;
use axum::extract::{MatchedPath, Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;
use futures_util::StreamExt;
use prometheus::{HistogramVec, IntCounter, IntCounterVec, IntGauge, IntGaugeVec, Opts};
use surge_runtime::metrics::Metrics;

use super::ApiState;
use super::subscriptions::CloseCause;

/// The label of a request that matches no route.
pub const UNKNOWN_ROUTE: &str = "unknown";

pub struct ApiMetrics {
    requests: IntCounterVec,
    request_seconds: HistogramVec,
    streams: IntGaugeVec,
    connections: IntGauge,
    pub evicted_connections: IntCounter,
    stream_limits: IntGaugeVec,
    pub subscribed_terms: IntGauge,
    subscription_delay_seconds: HistogramVec,
    subscription_closures: IntCounterVec,
    /// Has no sample until the node has a history index.
    history_index_height: IntGaugeVec,
}

/// Counts toward a gauge until it is dropped.
pub struct GaugeGuard(IntGauge);

impl GaugeGuard {
    fn new(gauge: IntGauge) -> Self {
        gauge.inc();
        Self(gauge)
    }
}

impl Drop for GaugeGuard {
    fn drop(&mut self) {
        self.0.dec();
    }
}

impl ApiMetrics {
    pub fn new(metrics: &Metrics) -> Self {
        let own = Self::register(metrics).expect("metric names are valid and distinct constants");
        // Without a sample of 0, an alert would miss the first increase.
        for cause in CloseCause::ALL {
            (own.subscription_closures).with_label_values(&[<&str>::from(cause)]);
        }
        own
    }

    fn register(metrics: &Metrics) -> prometheus::Result<Self> {
        let add_gauges = |name, help, labels: &[&str]| {
            metrics.register(IntGaugeVec::new(Opts::new(name, help), labels)?)
        };
        Ok(Self {
            requests: metrics.register(IntCounterVec::new(
                Opts::new("surge_api_requests_total", "Answered requests"),
                &["route", "status"],
            )?)?,
            request_seconds: metrics.register_durations(
                "surge_api_request_seconds",
                "Time until a response starts. It omits the Ogmios methods that wait for an event",
                "route",
            )?,
            streams: add_gauges(
                "surge_api_streams",
                "Open event streams and WebSockets",
                &["route"],
            )?,
            connections: metrics
                .register(IntGauge::new("surge_api_connections", "Open connections")?)?,
            evicted_connections: metrics.register(IntCounter::new(
                "surge_api_evicted_connections_total",
                "Connections that the node closed because it had too many",
            )?)?,
            stream_limits: add_gauges(
                "surge_api_stream_limit",
                "Most open WebSockets that the limit on file descriptors allows",
                &["route"],
            )?,
            subscribed_terms: metrics.register(IntGauge::new(
                "surge_api_subscribed_addresses",
                "Distinct addresses, assets and policies of all subscriptions",
            )?)?,
            subscription_delay_seconds: metrics.register_durations(
                "surge_api_subscription_delay_seconds",
                "Time from the routing of a subscription's message until its socket has accepted it",
                "type",
            )?,
            subscription_closures: metrics.register(IntCounterVec::new(
                Opts::new(
                    "surge_api_subscription_closures_total",
                    "Subscriptions that the node closed because it could not deliver their events",
                ),
                &["cause"],
            )?)?,
            history_index_height: add_gauges(
                "surge_history_index_height",
                "The newest confirmed block in the history index",
                &[],
            )?,
        })
    }

    /// `start` is `None` if the request's duration is not the node's delay.
    pub fn record_request(&self, route: &str, status: StatusCode, start: Option<Instant>) {
        self.requests
            .with_label_values(&[route, status.as_str()])
            .inc();
        if let Some(start) = start {
            let durations = self.request_seconds.with_label_values(&[route]);
            durations.observe(start.elapsed().as_secs_f64());
        }
    }

    pub fn record_subscription_event(&self, kind: &str, delay: Duration) {
        (self.subscription_delay_seconds.with_label_values(&[kind])).observe(delay.as_secs_f64());
    }

    pub fn record_subscription_closure(&self, cause: &str) {
        self.subscription_closures.with_label_values(&[cause]).inc();
    }

    pub fn set_stream_limit(&self, route: &str, limit: usize) {
        (self.stream_limits.with_label_values(&[route])).set(limit as i64);
    }

    pub fn count_connection(&self) -> GaugeGuard {
        GaugeGuard::new(self.connections.clone())
    }

    pub fn count_stream(&self, route: &str) -> GaugeGuard {
        GaugeGuard::new(self.streams.with_label_values(&[route]))
    }

    pub fn set_history_index_height(&self, height: u64) {
        (self.history_index_height.with_label_values::<&str>(&[])).set(height as i64);
    }
}

/// Records each request that passes the router.
pub async fn record_route(
    State(state): State<Arc<ApiState>>,
    request: Request,
    next: Next,
) -> Response {
    let (start, path) = (
        Instant::now(),
        request.extensions().get::<MatchedPath>().cloned(),
    );
    let route = path.as_ref().map_or(UNKNOWN_ROUTE, MatchedPath::as_str);
    let response = next.run(request).await;
    state
        .api_metrics
        .record_request(route, response.status(), Some(start));
    if (response.headers().get(header::CONTENT_TYPE)).is_none_or(|kind| kind != "text/event-stream")
    {
        return response;
    }
    let guard = state.api_metrics.count_stream(route);
    response.map(|body| {
        Body::from_stream(body.into_data_stream().inspect(move |_| {
            let _retained = &guard;
        }))
    })
}
