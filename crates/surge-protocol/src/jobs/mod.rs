//! Work that leaves the state machine: validation, selection and disk reads.

mod scheduler;

use std::{fmt, mem, sync::Arc, time::Duration};

use surge_consensus::{Bundle, ChainConfig, Timestamp, verify_bundles};
use surge_crypto::Hash32;

pub use self::scheduler::JobScheduler;
use surge_core::{JobPriority, Store, cost};

use crate::{chain, diffusion, endorsement, finality, production, sync, votes};

/// What a job may use besides the values that it captured.
pub struct JobContext<'a> {
    pub store: &'a dyn Store,
    /// One per process; the simulator shares it among its nodes.
    pub vote_cache: &'a votes::VoteCache,
}

/// The result of a job, addressed to the component that spawned it.
#[derive(Clone, Debug, derive_more::From)]
pub enum JobResult {
    Chain(chain::ChainJobResult),
    Endorsement(endorsement::EndorsementJobResult),
    Production(production::ProductionJobResult),
    Diffusion(diffusion::DiffusionJobResult),
    Mempool(surge_mempool::MempoolJobResult),
    Votes(votes::VoteJobResult),
    Finality(finality::FinalityJobResult),
    Sync(sync::SyncJobResult),
    /// The job has no result.
    Done(()),
}

impl JobResult {
    /// Returns the ledger work that the job turned out to have. The simulator charges it if it
    /// exceeds the job's estimate, which is made before transactions are decoded and resolved.
    pub fn get_known_work(&self) -> Duration {
        Duration::from_nanos(match self {
            Self::Diffusion(diffusion::DiffusionJobResult::BundlesVerified(results)) => results
                .iter()
                .flat_map(|(_, result)| result)
                .flat_map(|bundle| &bundle.transactions)
                .map(|transaction| transaction.get_verification_work())
                .sum(),
            Self::Diffusion(diffusion::DiffusionJobResult::BundlesRead(_, bundles, _)) => {
                return (cost::READ_RECORD + cost::RESTORE_BUNDLE) * bundles.len() as u32;
            }
            Self::Endorsement(endorsement::EndorsementJobResult::Validated {
                result: Ok(eb),
                ..
            }) => eb.diff.consumed_work(),
            Self::Chain(chain::ChainJobResult::BlockApplied {
                result: Ok(block), ..
            }) => block.body_diff.work().unwrap_or(0),
            _ => 0,
        })
    }
}

enum Operation {
    Call(Box<dyn FnOnce(&JobContext) -> JobResult + Send>),
    VerifyBundle(Arc<ChainConfig>, Bundle),
}

/// A function that the driver runs outside the state machine. Jobs may finish in any order.
pub struct Job {
    /// Label for metrics and logs.
    pub name: &'static str,
    pub priority: JobPriority,
    /// Estimated CPU time, from [`cost`].
    pub cost: Duration,
    /// Jobs with equal keys have equal results on every node, so the simulator runs one of them.
    pub key: Option<Hash32>,
    /// Once the job has started: its index in [`surge_core::WorkerPool::list_workers`], and its time in the queue.
    pub worker: usize,
    pub wait: Duration,
    /// Whether its worker should pause between such jobs, because they would exhaust a CPU quota.
    pub is_paced: bool,
    spawn_time: Timestamp,
    operation: Operation,
    /// Later jobs that share this one's wake-up of a worker.
    merged: Vec<Job>,
}

impl Job {
    pub fn new<R: Into<JobResult>>(
        name: &'static str,
        priority: JobPriority,
        cost: Duration,
        function: impl FnOnce(&JobContext) -> R + Send + 'static,
    ) -> Self {
        let function = Box::new(move |context: &JobContext| function(context).into());
        Self::from_operation(name, priority, cost, Operation::Call(function))
    }

    /// Creates the job that verifies `bundle`. It may wait one tick to share a signature batch.
    pub fn verify_bundle(config: Arc<ChainConfig>, bundle: Bundle, priority: JobPriority) -> Self {
        let (hash, count) = (bundle.hash(), bundle.transactions().len() as u32 + 1);
        let operation = Operation::VerifyBundle(config, bundle);
        Self::from_operation(
            "verify_bundle",
            priority,
            cost::VERIFY_TRANSACTION * count,
            operation,
        )
        .with_key(&[hash.as_ref()])
    }

    fn from_operation(
        name: &'static str,
        priority: JobPriority,
        cost: Duration,
        operation: Operation,
    ) -> Self {
        Self {
            name,
            priority,
            cost,
            key: None,
            worker: 0,
            wait: Duration::ZERO,
            is_paced: false,
            spawn_time: Timestamp::default(),
            operation,
            merged: Vec::new(),
        }
    }

    /// Declares that the job's name and `inputs` determine its result. Such a job must not read
    /// the store, and its result must hold nothing local to the node, such as a peer id.
    pub fn with_key(mut self, inputs: &[&[u8]]) -> Self {
        self.key = Some(Hash32::digest_parts(self.name, inputs));
        self
    }

    /// Returns the jobs as they were spawned, each with its key.
    pub fn split(mut self) -> impl Iterator<Item = Self> {
        let merged = mem::take(&mut self.merged);
        self.cost -= merged.iter().map(|job| job.cost).sum();
        [self].into_iter().chain(merged)
    }

    /// Runs the job and those merged with it. All bundles have one result together.
    pub fn run(self, context: &JobContext) -> Vec<JobResult> {
        let (mut results, mut bundles, mut chain_config) = (Vec::new(), Vec::new(), None);
        for job in self.split() {
            match job.operation {
                Operation::Call(function) => results.push(function(context)),
                Operation::VerifyBundle(config, bundle) => {
                    chain_config = Some(config);
                    bundles.push(bundle);
                }
            }
        }
        if let Some(config) = chain_config {
            let hashes = bundles.iter().map(Bundle::hash);
            let verdicts = hashes.zip(verify_bundles(&config, &bundles)).collect();
            results.push(diffusion::DiffusionJobResult::BundlesVerified(verdicts).into());
        }
        results
    }

    fn is_verification(&self) -> bool {
        matches!(self.operation, Operation::VerifyBundle(..))
    }

    fn merge(mut self, later: Self) -> Self {
        self.cost += later.cost;
        self.merged.push(later);
        self
    }
}

impl fmt::Debug for Job {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Job")
            .field("name", &self.name)
            .finish_non_exhaustive()
    }
}
