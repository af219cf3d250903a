//! Runs the node's member of a gateway pool, on a thread of its own.

mod host;
mod link;
mod metrics;

use std::{io, net::TcpListener, sync::Arc, thread, time::Duration};

use futures_util::{FutureExt, future::BoxFuture};
use surge_api::{ApiState, GatewayPool, Submission};
use surge_crypto::{Hash32, ed25519};
use surge_gateway_pool::{LogFiles, Member, MemberConfig};
use surge_mempool::GatewayPoolEvent;
use surge_protocol::Event;
use tokio::{
    runtime::{Builder, Handle},
    sync::{mpsc, oneshot},
};

pub use self::host::PoolReplies;
use self::{host::NodeHost, link::Links, metrics::PoolMetrics};
use super::{Input, Shared, name_thread};
use crate::{GatewayPoolConfig, NodeConfig, NodeError};

const LOG_DIRECTORY: &str = "gateway-pool";
/// About a minute of the surge. A member that misses more receives a snapshot.
const MAX_LOG_BYTES: u64 = 96 << 20;
const SYNCHRONIZATION_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Stops the member when it is dropped.
pub struct PoolThread {
    stop: Option<oneshot::Sender<()>>,
    thread: Option<thread::JoinHandle<Result<(), io::Error>>>,
}

impl PoolThread {
    /// Makes the node a member, which serves `submissions` and synchronizes the queries of `api`.
    pub fn start(
        (config, pool): (&NodeConfig, &GatewayPoolConfig),
        (genesis_hash, node_key): (&[u8], &ed25519::SecretKey),
        shared: &Arc<Shared>,
        api: &ApiState,
        submissions: mpsc::Receiver<Submission>,
    ) -> Result<Self, NodeError> {
        let mut members = pool.members.clone();
        members.sort_by_key(|member| member.node_key);
        let own_key = node_key.public_key();
        let id = (members.iter().position(|member| member.node_key == own_key))
            .ok_or(NodeError::NotInGatewayPool(own_key))?;
        let keys = Vec::from_iter(members.iter().flat_map(|member| member.node_key.0));
        let pool_id = Hash32::digest_parts("surge/gateway-pool/1", &[genesis_hash, &keys]);

        let listener = TcpListener::bind(pool.listen_address).map_err(|cause| NodeError::Bind {
            key: "gateway_pool.listen_address",
            address: pool.listen_address,
            cause,
        })?;
        listener.set_nonblocking(true)?;
        let directory = config.data_directory.join(LOG_DIRECTORY);
        let marker_file = (config
            .signing_record_file
            .as_ref()
            .unwrap_or(&config.keys_file))
        .with_added_extension(LOG_DIRECTORY);
        let (disk, records) =
            LogFiles::open(&directory, &marker_file, host::shorten_hash(&pool_id)).map_err(
                |cause| NodeError::GatewayPoolLog {
                    directory,
                    marker_file,
                    cause,
                },
            )?;

        let runtime = Builder::new_current_thread()
            .enable_all()
            .thread_name("pool-reader")
            .build()?;
        let _context = runtime.enter();
        let listener = tokio::net::TcpListener::from_std(listener)?;
        let member_config = MemberConfig {
            id: id as u64,
            member_count: members.len() as u64,
            max_log_bytes: MAX_LOG_BYTES,
        };
        let partition_file =
            (config.link_emulation.as_ref()).and_then(|link| link.partition_file.clone());
        let links =
            Links::start(members, node_key, &pool_id, partition_file).map_err(io::Error::other)?;
        let host = NodeHost::start(shared.clone(), api.watch_view());
        let (member, run_member) = Member::new(
            member_config,
            host.clone(),
            links.clone(),
            (Arc::new(disk), records),
        );
        let is_new = member.is_new();
        shared.send_event(Event::GatewayPool(GatewayPoolEvent::Join { is_new }));
        tokio::spawn(report_synchronization(member.clone(), shared.clone()));

        let metrics = Arc::new(PoolMetrics::register(&shared.metrics).map_err(io::Error::other)?);
        tokio::spawn(links.accept_members(listener, member.clone()));
        tokio::spawn(metrics.clone().publish_reports(member.clone()));
        tokio::spawn(host.serve_submissions(member.clone(), submissions, metrics.clone()));
        api.join_gateway_pool(Box::new(QuerySynchronizer {
            member: Arc::downgrade(&member),
            runtime: runtime.handle().clone(),
            metrics,
        }));
        drop(_context);

        let (stop, stopped) = oneshot::channel();
        let shared = shared.clone();
        let thread = name_thread("gateway-pool").spawn(move || {
            runtime.block_on(async {
                tokio::select! {
                    error = run_member => {
                        shared.send_input(Input::Stop);
                        Err(error)
                    }
                    _ = stopped => Ok(()),
                }
            })
        })?;
        Ok(Self {
            stop: Some(stop),
            thread: Some(thread),
        })
    }

    /// Fails if the member has stopped by itself.
    pub fn stop_member(&mut self) -> Result<(), NodeError> {
        self.stop = None;
        let result = self.thread.take().map(thread::JoinHandle::join).transpose();
        let result = result.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        result.unwrap_or(Ok(())).map_err(NodeError::GatewayPool)
    }
}

impl Drop for PoolThread {
    fn drop(&mut self) {
        drop(self.stop_member());
    }
}

async fn report_synchronization(member: Arc<Member>, shared: Arc<Shared>) {
    while !member.is_available() {
        tokio::time::sleep(SYNCHRONIZATION_POLL_INTERVAL).await;
    }
    shared.send_event(Event::GatewayPool(GatewayPoolEvent::Synchronized));
}

struct QuerySynchronizer {
    /// The API must not keep the log's files open, because the node may start again in this process.
    member: std::sync::Weak<Member>,
    runtime: Handle,
    metrics: Arc<PoolMetrics>,
}

impl GatewayPool for QuerySynchronizer {
    fn is_available(&self) -> bool {
        self.member
            .upgrade()
            .is_some_and(|member| member.is_available())
    }

    /// It runs on the pool's thread, because each wakeup of a busy API takes milliseconds.
    fn synchronize_node(&self) -> BoxFuture<'static, bool> {
        let (member, timer) = (
            self.member.upgrade(),
            self.metrics.read_seconds.start_timer(),
        );
        let task = self.runtime.spawn(async move {
            let _timer = timer;
            Some(member?.synchronize_host().await)
        });
        task.map(|result| matches!(result, Ok(Some(true)))).boxed()
    }
}
