//! Work that leaves the state machine: validation, selection and disk reads.

#[cfg(test)]
mod tests;

use std::{fmt, sync::Arc, time::Duration};

use surge_consensus::{Bundle, ChainConfig, verify_bundles};
use surge_crypto::Hash32;

use crate::{Store, chain, diffusion, endorsement, finality, mempool, production, sync, votes};

/// CPU time of unit operations on one core. The simulator charges these for each job.
/// `journal/node-performance.md` has the measured job times.
pub mod cost {
    use std::time::Duration;

    /// Decoding a transaction and batch-verifying its signatures.
    pub const VERIFY_TRANSACTION: Duration = Duration::from_micros(50);
    /// Decoding the transactions of a stored bundle.
    pub const RESTORE_BUNDLE: Duration = Duration::from_micros(100);
    /// Applying a transaction to a ledger batch without hashing.
    pub const SELECT_TRANSACTION: Duration = Duration::from_micros(7);
    /// Applying a transaction and updating the state hash.
    pub const APPLY_TRANSACTION: Duration = Duration::from_micros(10);
    /// Committing a validated transaction. Its inputs are rarely looked up again.
    pub const COMMIT_TRANSACTION: Duration = Duration::from_nanos(300);
    /// Expanding, hashing and applying one transaction of a write set.
    pub const APPLY_WRITES: Duration = Duration::from_micros(15);
    /// Computing a write set segment from stored bundles.
    pub const ENCODE_SEGMENT: Duration = Duration::from_millis(3);
    /// Flattening a UTxO set of half a million outputs, and hashing its chunks.
    pub const CREATE_SNAPSHOT: Duration = Duration::from_millis(600);
    /// Encoding or decoding one chunk of a snapshot, or adding it to the state hash.
    pub const PROCESS_CHUNK: Duration = Duration::from_millis(1);
    pub const VERIFY_CERTIFICATE: Duration = Duration::from_millis(4);
    /// One vote in a batch. A batch also costs [`VERIFY_CERTIFICATE`].
    pub const VERIFY_VOTE: Duration = Duration::from_micros(150);
    pub const READ_RECORD: Duration = Duration::from_micros(100);
}

/// Scheduling class of a job. A free worker takes the oldest job of the first non-empty class.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum JobClass {
    /// Forging and adopting ranking blocks. It has its own worker, so it never waits for another class.
    Block,
    /// Selecting an EB, and executing committed ones. It has its own worker, because it is urgent
    /// but too long to precede adoption.
    Ledger,
    /// Bundles, EBs, votes and admission.
    Lane,
    /// Serving history and housekeeping.
    Background,
}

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
    Mempool(mempool::MempoolJobResult),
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

/// A verification job of this size has about a hundred signatures. A larger batch saves little more.
const FULL_VERIFICATION_BYTES: u32 = 48 << 10;

enum Operation {
    Call(Box<dyn FnOnce(&JobContext) -> JobResult + Send>),
    VerifyBundles(Arc<ChainConfig>, Vec<Bundle>),
}

/// A function that the driver runs outside the state machine. Jobs may finish in any order.
pub struct Job {
    /// Label for metrics and logs.
    pub name: &'static str,
    pub class: JobClass,
    /// Estimated CPU time, from [`cost`].
    pub cost: Duration,
    /// Jobs with equal keys have equal results on every node, so the simulator runs one of them.
    pub key: Option<Hash32>,
    operation: Operation,
}

impl Job {
    pub fn new<R: Into<JobResult>>(
        name: &'static str,
        class: JobClass,
        cost: Duration,
        function: impl FnOnce(&JobContext) -> R + Send + 'static,
    ) -> Self {
        let function = Box::new(move |context: &JobContext| function(context).into());
        Self {
            name,
            class,
            cost,
            key: None,
            operation: Operation::Call(function),
        }
    }

    /// Creates the job that verifies `bundle`. It has only one, so that its key is the same on every node.
    pub fn verify_bundle(config: Arc<ChainConfig>, bundle: Bundle) -> Self {
        let hash = bundle.hash();
        let job = Self {
            name: "verify_bundle",
            class: JobClass::Lane,
            cost: cost::VERIFY_TRANSACTION * (bundle.transactions().len() as u32 + 1),
            key: None,
            operation: Operation::VerifyBundles(config, vec![bundle]),
        };
        job.with_key(&[hash.as_ref()])
    }

    /// Returns whether the job costs less after [`Self::merge`]. The driver may delay it by one tick.
    pub fn is_mergeable(&self) -> bool {
        matches!(&self.operation, Operation::VerifyBundles(_, bundles)
            if bundles.iter().map(Bundle::size).sum::<u32>() < FULL_VERIFICATION_BYTES)
    }

    /// Returns a job with the results of both. Panics if either is a function call.
    pub fn merge(mut self, later: Self) -> Self {
        match (&mut self.operation, later.operation) {
            (Operation::VerifyBundles(_, bundles), Operation::VerifyBundles(_, added)) => {
                bundles.extend(added)
            }
            _ => panic!("cannot merge the jobs {} and {}", self.name, later.name),
        }
        Self {
            cost: self.cost + later.cost,
            key: None,
            ..self
        }
    }

    /// Declares that the job's name and `inputs` determine its result. Such a job must not read
    /// the store, and its result must hold nothing local to the node, such as a peer id.
    pub fn with_key(mut self, inputs: &[&[u8]]) -> Self {
        self.key = Some(Hash32::digest_parts(self.name, inputs));
        self
    }

    pub fn run(self, context: &JobContext) -> JobResult {
        match self.operation {
            Operation::Call(function) => function(context),
            Operation::VerifyBundles(config, bundles) => {
                let results = bundles
                    .iter()
                    .map(Bundle::hash)
                    .zip(verify_bundles(&config, &bundles));
                diffusion::DiffusionJobResult::BundlesVerified(results.collect()).into()
            }
        }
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
