//! Prometheus metrics: the driver's own, the process's, and a snapshot of the protocol's.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use prometheus::{
    Gauge, HistogramOpts, HistogramVec, IntCounter, IntCounterVec, IntGauge, Opts, Registry,
    TextEncoder, core::Collector,
};
use surge_core::{Metric, PeerId, PeerInfo};

/// Upper bounds of the buckets of every duration histogram, in seconds.
const DURATION_BUCKETS: [f64; 8] = [0.001, 0.005, 0.02, 0.05, 0.1, 0.25, 1.0, 5.0];

/// The metrics of one node. Every thread updates them, and the API reads them.
pub struct Metrics {
    registry: Registry,
    protocol: Mutex<Vec<Metric>>,
    peers: Mutex<BTreeMap<PeerId, PeerInfo>>,
    pub ip_bytes: IntCounterVec,
    pub datagrams: IntCounterVec,
    pub lost_packets: IntCounter,
    pub message_bytes: IntCounterVec,
    pub messages: IntCounterVec,
    pub uplink_queue_bytes: IntGauge,
    pub event_seconds: HistogramVec,
    pub job_seconds: HistogramVec,
    pub job_wait_seconds: HistogramVec,
    pub disk_seconds: HistogramVec,
    pub disk_errors: IntCounter,
    pub disk_free_bytes: IntGauge,
    pub clock_offset_seconds: Gauge,
    pub kes_expiry_timestamp_seconds: IntGauge,
}

impl Default for Metrics {
    fn default() -> Self {
        Self::build().expect("metric names are valid and distinct constants")
    }
}

impl Metrics {
    fn build() -> prometheus::Result<Self> {
        let registry = Registry::new();
        #[cfg(target_os = "linux")]
        registry.register(Box::new(
            prometheus::process_collector::ProcessCollector::for_self(),
        ))?;
        #[cfg(target_os = "linux")]
        registry.register(Box::new(crate::scheduling::SchedulingCollector::new()?))?;
        let add_counter = |name, help| register(&registry, IntCounter::new(name, help)?);
        let add_gauge = |name, help| register(&registry, IntGauge::new(name, help)?);
        let add_counters = |name, help, labels: &[&str]| {
            register(
                &registry,
                IntCounterVec::new(Opts::new(name, help), labels)?,
            )
        };
        let add_histograms = |name, help, label| register_durations(&registry, name, help, label);
        Ok(Self {
            ip_bytes: add_counters(
                "surge_ip_bytes_total",
                "Peer traffic with IP and UDP headers",
                &["direction"],
            )?,
            datagrams: add_counters("surge_datagrams_total", "UDP datagrams", &["direction"])?,
            lost_packets: add_counter(
                "surge_lost_packets_total",
                "Sent packets that QUIC declared lost",
            )?,
            message_bytes: add_counters(
                "surge_message_bytes_total",
                "Encoded peer messages",
                &["direction", "kind"],
            )?,
            messages: add_counters(
                "surge_messages_total",
                "Peer messages",
                &["direction", "kind"],
            )?,
            uplink_queue_bytes: add_gauge(
                "surge_uplink_queue_bytes",
                "Messages that wait for the uplink",
            )?,
            event_seconds: add_histograms(
                "surge_event_seconds",
                "Time that the state machine spent on an event",
                "event",
            )?,
            job_seconds: add_histograms("surge_job_seconds", "Run time of a job", "job")?,
            job_wait_seconds: add_histograms(
                "surge_job_wait_seconds",
                "Time that a job waited for a worker",
                "class",
            )?,
            disk_seconds: add_histograms(
                "surge_disk_seconds",
                "Duration of a disk operation",
                "operation",
            )?,
            disk_errors: add_counter("surge_disk_errors_total", "Failed disk operations")?,
            disk_free_bytes: add_gauge(
                "surge_disk_free_bytes",
                "Free space for the data directory",
            )?,
            clock_offset_seconds: register(
                &registry,
                Gauge::new(
                    "surge_clock_offset_seconds",
                    "The local clock minus the median clock of the peers",
                )?,
            )?,
            kes_expiry_timestamp_seconds: add_gauge(
                "surge_kes_expiry_timestamp_seconds",
                "Unix time from which the pool cannot forge with its KES key; 0 for a relay",
            )?,
            protocol: Mutex::default(),
            peers: Mutex::default(),
            registry,
        })
    }

    /// Adds a metric that another crate owns.
    pub fn register<C: Collector + Clone + 'static>(&self, collector: C) -> prometheus::Result<C> {
        register(&self.registry, collector)
    }

    /// Like [`Self::register`], for a histogram of seconds by `label`.
    pub fn register_durations(
        &self,
        name: &str,
        help: &str,
        label: &str,
    ) -> prometheus::Result<HistogramVec> {
        register_durations(&self.registry, name, help, label)
    }

    /// Returns all metrics in the Prometheus text format.
    pub fn encode(&self) -> String {
        let snapshot = Registry::new();
        let mut samples = self.protocol.lock().clone();
        samples.push(Metric::new(
            "dropped_log_lines_total",
            "Log lines that standard error did not take",
            crate::log_queue::count_dropped_lines(),
        ));
        for sample in &samples {
            if let Err(error) = register_sample(&snapshot, sample) {
                tracing::error!(name = sample.name, %error, "invalid protocol metric");
            }
        }
        let families = [self.registry.gather(), snapshot.gather()].concat();
        TextEncoder::new()
            .encode_to_string(&families)
            .expect("a registry gathers only named, non-empty families")
    }

    /// Returns the sum over all labels of the protocol metric `name`, given without `surge_`.
    pub fn get_protocol_metric(&self, name: &str) -> Option<u64> {
        let samples = self.protocol.lock();
        let matching = samples.iter().filter(|sample| sample.name == name);
        matching
            .map(|sample| sample.value)
            .reduce(u64::saturating_add)
    }

    /// Returns every authenticated connection.
    pub fn get_peers(&self) -> Vec<PeerInfo> {
        self.peers.lock().values().cloned().collect()
    }

    pub fn set_protocol_metrics(&self, samples: Vec<Metric>) {
        *self.protocol.lock() = samples;
    }

    /// Replaces the samples of the state machine's readiness, which are stale while it is stalled.
    pub fn set_readiness(&self, readiness: &surge_core::Readiness) {
        let mut samples = self.protocol.lock();
        samples.retain(|sample| !matches!(sample.name, "synced" | "problem"));
        samples.extend(readiness.list_metrics());
    }

    pub fn add_peer(&self, peer: PeerId, info: PeerInfo) {
        self.peers.lock().insert(peer, info);
    }

    pub fn remove_peer(&self, peer: PeerId) {
        self.peers.lock().remove(&peer);
    }
}

fn register<C: Collector + Clone + 'static>(
    registry: &Registry,
    collector: C,
) -> prometheus::Result<C> {
    registry.register(Box::new(collector.clone()))?;
    Ok(collector)
}

fn register_durations(
    registry: &Registry,
    name: &str,
    help: &str,
    label: &str,
) -> prometheus::Result<HistogramVec> {
    let options = HistogramOpts::new(name, help).buckets(DURATION_BUCKETS.into());
    register(registry, HistogramVec::new(options, &[label])?)
}

fn register_sample(registry: &Registry, sample: &Metric) -> prometheus::Result<()> {
    let mut options = Opts::new(sample.name, sample.help).namespace("surge");
    if let Some((key, value)) = &sample.label {
        options = options.const_label(*key, value);
    }
    if sample.name.ends_with("_total") {
        register(registry, IntCounter::with_opts(options)?)?.inc_by(sample.value);
    } else {
        register(registry, Gauge::with_opts(options)?)?.set(sample.value as f64);
    }
    Ok(())
}
