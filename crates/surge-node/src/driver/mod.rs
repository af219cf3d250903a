//! Runs the state machine on real sockets, clocks and disks.
//!
//! | Thread | Work |
//! |---|---|
//! | the caller's | [`event_loop`]: the state machine, encoding of messages, and decoding of urgent ones |
//! | `decoder` | [`decoder`]: decoding of bulk messages |
//! | `network` | QUIC |
//! | `*-worker` | [`workers`]: jobs |
//! | `disk` | [`disk`]: writes |
//! | `signature-log` | [`signature_log`]: writes of signed messages |
//! | `api` | HTTP, and [`tasks`] |
//! | `gateway-pool`, `pool-log` | [`gateway_pool`], if the node is in one |

mod decoder;
mod disk;
mod event_loop;
mod gateway_pool;
mod pending_writes;
mod quota_pacer;
mod reload;
mod settings;
mod signature_log;
mod tasks;
mod workers;

use std::{
    io,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use surge_api::{ApiConfig, ApiState};
use surge_consensus::{ChainConfig, Genesis, NodeKeys};
use surge_core::ProtocolLimits;
use surge_protocol::{Event, Node, StateMachine, votes::VoteCache};
use surge_storage::{Database, StorageError};
use tokio::{
    net::TcpListener,
    runtime::Runtime,
    signal::unix::{SignalKind, signal},
    sync::watch,
};

use self::{
    decoder::EncodedMessage,
    disk::DiskWriter,
    event_loop::{EventLoop, Input},
    gateway_pool::{PoolReplies, PoolThread},
    reload::RunningSettings,
    signature_log::SignatureLog,
};
use crate::{
    NodeConfig, NodeError, SigningRecordFile,
    clock::MonotonicClock,
    files,
    metrics::Metrics,
    network::{IngressPermit, Network, NetworkEvent, PeerSocket, Transport},
};

/// Time for which a stopping node waits for the queries in progress.
const API_SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);

/// Turns a new [`Node`] into the state machine that the driver runs.
pub type NodeWrapper =
    dyn Fn(Node, &Arc<ChainConfig>, &NodeKeys) -> Box<dyn StateMachine> + Send + Sync;

/// Lets a program tune its process, and a test network wrap the node in a faulty behaviour.
/// The default runs it unchanged.
#[derive(Clone)]
pub struct DriverHooks {
    pub wrap_node: Arc<NodeWrapper>,
    /// Runs once for each `fsync` for which the state machine waits.
    pub before_sync: Arc<dyn Fn(&ChainConfig) + Send + Sync>,
    /// Runs at each change of the chain with `budget_rate_bytes_s` of its tip.
    pub observe_budget_rate: fn(u64),
}

impl Default for DriverHooks {
    fn default() -> Self {
        Self {
            wrap_node: Arc::new(|node, _, _| Box::new(node)),
            before_sync: Arc::new(|_| {}),
            observe_budget_rate: drop,
        }
    }
}

/// Runs a node until SIGINT or SIGTERM. It starts again if its store turns out to be corrupt, or
/// its clock was far ahead.
pub fn run_node(config_file: &Path, hooks: DriverHooks) -> Result<(), NodeError> {
    let running = Arc::new(Mutex::new(RunningSettings {
        config: NodeConfig::load(config_file)?,
        problems: Vec::new(),
        voting_keys: Default::default(),
    }));
    let mut is_restart = false;
    loop {
        let config = running.lock().config.clone();
        let runtime = surge_api::build_runtime()?;
        let result = Instance::start(config_file, &config, &running, &hooks, &runtime)
            .map(|instance| instance.run(&config));
        runtime.shutdown_timeout(API_SHUTDOWN_TIMEOUT);
        let exit = match result {
            // The settings in effect may name a file that has moved.
            Err(error) if is_restart => {
                tracing::error!(%error, "cannot restart with the settings in effect; starting from the configuration file");
                let mut running = running.lock();
                (running.config, running.problems) = (NodeConfig::load(config_file)?, Vec::new());
                is_restart = false;
                continue;
            }
            result => result??,
        };
        is_restart = true;
        match exit {
            Exit::Stopped => return Ok(()),
            Exit::ClockCorrected => tracing::warn!("the wall clock has stepped back; restarting"),
            Exit::StoreCorrupt(reason) => {
                tracing::error!(reason, "the store is corrupt; restarting to recover")
            }
        }
    }
}

/// Checks what a node checks at its start, apart from its keys, sockets and store.
pub fn check_setup(
    config_file: &Path,
    config: &NodeConfig,
    chain: &ChainConfig,
) -> Result<(), NodeError> {
    config.check_values(config_file)?;
    let settings = settings::build_settings(config, Default::default());
    Ok(ProtocolLimits::from_genesis(chain, &settings).check_consistency()?)
}

enum Exit {
    Stopped,
    ClockCorrected,
    StoreCorrupt(String),
}

/// What the driver's threads share.
struct Shared {
    inputs: mpsc::Sender<Input>,
    database: Arc<Database>,
    signing_record_file: SigningRecordFile,
    before_sync: Box<dyn Fn() + Send + Sync>,
    observe_budget_rate: fn(u64),
    metrics: Arc<Metrics>,
    vote_cache: VoteCache,
    pool_replies: PoolReplies,
    confirmed_slot: AtomicU64,
    is_stopping: AtomicBool,
}

impl Shared {
    fn send_input(&self, input: Input) {
        // This fails only after the event loop has ended.
        let _ = self.inputs.send(input);
    }

    fn send_event(&self, event: Event) {
        self.send_input(Input::Events(vec![event]));
    }

    /// Sends the bulk messages among `events` through `decoder`, and the rest to the event loop.
    fn route_network_events(
        &self,
        events: Vec<NetworkEvent>,
        decoder: &mpsc::Sender<Vec<EncodedMessage<IngressPermit>>>,
    ) {
        let (mut bulk_messages, mut others) = (Vec::new(), Vec::new());
        for event in events {
            match event {
                NetworkEvent::Message {
                    peer,
                    message: bytes,
                    priority,
                    permit,
                } if priority.is_bulk() => bulk_messages.push(EncodedMessage {
                    peer,
                    priority,
                    bytes,
                    _permit: permit,
                }),
                event => others.push(event),
            }
        }
        // In this order, so that a connection precedes its messages.
        if !others.is_empty() {
            self.send_input(Input::Network(others));
        }
        if !bulk_messages.is_empty() {
            // The decoder ends early only when the node stops.
            let _ = decoder.send(bulk_messages);
        }
    }

    fn run_disk_writer(
        &self,
        requests: &mpsc::Receiver<Vec<disk::WriteRequest>>,
    ) -> Result<Exit, NodeError> {
        let deliver_event = |event| self.send_event(event);
        let result = DiskWriter::new(
            &self.database,
            &self.signing_record_file,
            &self.metrics,
            &self.is_stopping,
            &deliver_event,
            &self.before_sync,
        )
        .run(requests);
        let is_stopping = self.is_stopping.load(Ordering::Relaxed);
        self.send_input(Input::Stop);
        match result {
            Ok(()) => Ok(Exit::Stopped),
            Err(StorageError::Corrupt(reason)) if !is_stopping => Ok(Exit::StoreCorrupt(reason)),
            Err(error) => Err(error.into()),
        }
    }
}

fn name_thread(name: &str) -> thread::Builder {
    thread::Builder::new().name(name.into())
}

/// A node whose store is open, whose sockets are bound and whose API answers.
struct Instance {
    shared: Arc<Shared>,
    inputs: mpsc::Receiver<Input>,
    machine: Box<dyn StateMachine>,
    clock: MonotonicClock,
    api: Arc<ApiState>,
    signature_log: SignatureLog,
    socket: PeerSocket,
    transport: Transport,
    core_count: usize,
    gateway_pool: Option<PoolThread>,
}

impl Instance {
    fn start(
        config_file: &Path,
        config: &NodeConfig,
        running: &Arc<Mutex<RunningSettings>>,
        hooks: &DriverHooks,
        runtime: &Runtime,
    ) -> Result<Self, NodeError> {
        let _context = runtime.enter();
        let hangups = signal(SignalKind::hangup())?;
        let keys = files::load_keys(&config.keys_file, &mut running.lock().voting_keys)?;
        let (socket, listener) = bind_sockets(config, runtime)?;
        let local_address = socket.local_address;
        let mut resolver = settings::Resolver::default();
        let addresses = resolver.resolve_new_config(&config.peers, local_address)?;
        let settings = settings::build_settings(config, addresses);
        let genesis: Genesis = files::read_json(&config.genesis_file)?;
        let chain = genesis
            .build_config()
            .map_err(|error| NodeError::in_file(&config.genesis_file, error))?;
        ProtocolLimits::from_genesis(&chain, &settings).check_consistency()?;
        let signing_record_file = SigningRecordFile::new(config, &chain);
        let (database, mut recovered) = Database::open(&config.data_directory, &chain, &genesis)
            .map_err(|error| match error {
                StorageError::InvalidGenesis(error) => {
                    NodeError::in_file(&config.genesis_file, error)
                }
                error => error.into(),
            })?;
        // The lock of the data directory guards the record too.
        let signing_record =
            signing_record_file.open_record(&config.keys_file, chain.start_time)?;
        let chain = (chain.with_restarts(signing_record.restarts()))
            .map_err(|error| NodeError::in_file(&signing_record_file.path, error))?;
        crate::signing_record::enter_era(config, &chain, &database, &mut recovered)?;
        crate::signing_record::check_stored_chain(config, &signing_record, &database)?;
        let signature_log = SignatureLog::open(&config.data_directory)
            .map_err(|error| NodeError::in_file(&config.data_directory, error))?;
        recovered.last_signed_slot = recovered.last_signed_slot.max(signature_log.last_slot);
        tracing::info!(genesis_hash = %chain.genesis_hash, era_id = %chain.get_era_id(), confirmed_height = recovered.confirmed.height, peer_address = %local_address, api_address = %listener.local_addr()?, "starting");

        let (input_sender, inputs) = mpsc::channel();
        let shared = Arc::new(Shared {
            inputs: input_sender,
            database: Arc::new(database),
            signing_record_file,
            before_sync: {
                let (before_sync, chain) = (hooks.before_sync.clone(), chain.clone());
                Box::new(move || before_sync(&chain))
            },
            observe_budget_rate: hooks.observe_budget_rate,
            metrics: Arc::default(),
            vote_cache: VoteCache::default(),
            pool_replies: PoolReplies::default(),
            confirmed_slot: AtomicU64::default(),
            is_stopping: AtomicBool::default(),
        });
        reload::publish_kes_expiry(&shared.metrics, &chain, &keys);
        let (submission_sender, submissions) =
            tokio::sync::mpsc::channel(tasks::MAX_OUTSTANDING_SUBMISSION_COUNT);
        let api = ApiState::new(
            chain.clone(),
            &genesis,
            shared.database.clone(),
            recovered.confirmed.clone(),
            submission_sender,
            shared.metrics.clone(),
        );
        let gateway_pool = match &config.gateway_pool {
            Some(pool) => {
                let identity = (&chain.genesis_hash.0[..], &keys.node_key);
                Some(PoolThread::start(
                    (config, pool),
                    identity,
                    &shared,
                    &api,
                    submissions,
                )?)
            }
            None => {
                tokio::spawn(tasks::forward_submissions(shared.clone(), submissions));
                None
            }
        };
        let (api_config, api_config_receiver) = watch::channel(config.api.clone());
        let reloader = reload::Reloader {
            running: running.clone(),
            config_file: config_file.into(),
            config: config.clone(),
            chain: chain.clone(),
            node_key: keys.node_key.public_key(),
            local_address,
            resolver,
            api_config,
        };
        tokio::spawn(reloader.run(shared.clone(), hangups));
        spawn_api(api_config_receiver, listener, api.clone(), shared.clone())?;
        tokio::spawn(tasks::forward_damaged_heights(
            shared.clone(),
            api.watch_damaged_heights(),
        ));
        tokio::spawn(tasks::repair_damaged_blocks(shared.clone()));
        if let Some(count) = config.retained_block_count {
            tokio::spawn(tasks::prune_history(shared.clone(), count));
        }
        tokio::spawn(tasks::run_maintenance(
            shared.clone(),
            chain.clone(),
            config.keys_file.clone(),
        ));

        let transport = Transport::new(
            &keys.node_key,
            &chain.get_era_id(),
            settings.link_bytes_per_s,
            local_address.is_ipv4(),
            Instant::now(),
        );
        let (clock, core_count) = (MonotonicClock::start(), settings.core_count);
        let node = Node::new(
            chain.clone(),
            settings,
            keys.clone(),
            recovered,
            signing_record,
            clock.get_time(),
        );
        let machine = (hooks.wrap_node)(node, &chain, &keys);
        Ok(Self {
            shared,
            inputs,
            machine,
            clock,
            api,
            signature_log,
            socket,
            transport,
            core_count,
            gateway_pool,
        })
    }

    fn run(self, config: &NodeConfig) -> Result<Exit, NodeError> {
        let shared = &*self.shared;
        let result = thread::scope(|scope| {
            let run_event_loop = || -> io::Result<_> {
                let workers = workers::spawn_workers(shared, scope, self.core_count)?;
                let (disk, requests) = mpsc::channel();
                let disk_thread = name_thread("disk")
                    .spawn_scoped(scope, move || shared.run_disk_writer(&requests))?;
                let (signatures, messages) = mpsc::channel();
                name_thread("signature-log")
                    .spawn_scoped(scope, move || self.signature_log.run(shared, &messages))?;
                let (decoder, messages) = mpsc::channel();
                name_thread("decoder").spawn_scoped(scope, move || {
                    let deliver_batch = |batch| shared.send_input(Input::Decoded(batch));
                    decoder::decode_messages(&messages, &shared.is_stopping, deliver_batch)
                })?;
                let deliver_events = move |events| shared.route_network_events(events, &decoder);
                let network = Network::spawn(
                    scope,
                    self.socket,
                    self.transport,
                    config.link_emulation.as_ref(),
                    &shared.metrics,
                    deliver_events,
                )?;
                let event_loop = EventLoop::new(
                    self.machine,
                    self.clock,
                    shared,
                    &self.api,
                    network,
                    (disk, signatures),
                    workers,
                );
                Ok((event_loop.run(&self.inputs), disk_thread))
            };
            let outcome = run_event_loop();
            shared.is_stopping.store(true, Ordering::Relaxed);
            let (needs_restart, disk_thread) = outcome?;
            let exit = disk_thread
                .join()
                .unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
            Ok(if needs_restart {
                Exit::ClockCorrected
            } else {
                exit
            })
        });
        let pool_result = self
            .gateway_pool
            .map_or(Ok(()), |mut pool| pool.stop_member());
        shared.database.close();
        pool_result.and(result)
    }
}

fn bind_sockets(
    config: &NodeConfig,
    runtime: &Runtime,
) -> Result<(PeerSocket, TcpListener), NodeError> {
    let address = config.peers.listen_address;
    let socket = PeerSocket::bind(address).map_err(|cause| NodeError::Bind {
        key: "peers.listen_address",
        address,
        cause,
    })?;
    let address = config.api.listen_address;
    let listener = runtime
        .block_on(TcpListener::bind(address))
        .map_err(|cause| NodeError::Bind {
            key: "api.listen_address",
            address,
            cause,
        })?;
    Ok((socket, listener))
}

/// Serves the API until a signal arrives. The state machine stops only after the API, so that the
/// submissions in progress get their answers.
fn spawn_api(
    config: watch::Receiver<ApiConfig>,
    listener: TcpListener,
    api: Arc<ApiState>,
    shared: Arc<Shared>,
) -> io::Result<()> {
    let server = surge_api::serve(listener, config, api, tasks::listen_for_signals()?);
    tokio::spawn(async move {
        if let Err(error) = server.await {
            tracing::error!(%error, "the API failed");
        }
        shared.send_input(Input::Stop);
    });
    Ok(())
}
