//! `surge restart`.

mod files;
mod stopped_node;

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use surge_consensus::{Certificate, ChainConfig, RestartStatement, SignedRestart, Timestamp, Vote};
use surge_core::EraError;
use surge_crypto::bls;
use surge_node::{PUBLIC_FILE_MODE, get_time, read_json, read_keys};

use crate::pool_files::create_json;
use files::{RestartFile, SignatureFile};
use stopped_node::StoppedNode;

/// Catches a start time in milliseconds, which would stop the chain until a second restart.
const MAX_START_DELAY_DAYS: u64 = 30;

#[derive(clap::Subcommand)]
pub enum RestartCommand {
    /// Writes a statement that continues the chain from a block in this node's store.
    Create(CreateCommand),
    /// Signs a statement whose block this pool's store has executed. It needs no network.
    ///
    /// A signature changes nothing until an operator installs the result. --accept-history-loss is
    /// also needed if a justified block is lost, because another node may have confirmed it.
    Sign(SignCommand),
    /// Combines the signatures of 75% of stake into the file that every operator installs.
    Combine(CombineCommand),
    /// Moves this node to the chain of a combined statement.
    ///
    /// The newest file contains all earlier statements. A pool that did not sign, or that installs
    /// it after its start time, catches up from its peers.
    ///
    /// If the store has confirmed blocks above the statement's, this renames `store`, `replica` and
    /// `history` to `*.discarded`, and keeps the pending transactions. The node then fetches the
    /// chain from its peers, so some other node must have restored it. Delete those directories
    /// once the chain confirms.
    ///
    /// If the node then reports `history_conflict`, its store has confirmed another fork below that
    /// block: move the data directory away. Remove a `trusted_checkpoint` that names a lost block.
    ///
    /// If operators have installed different statements, and none has 75% of stake, those who
    /// change must first delete the signing record and move the data directory away. Unless they
    /// start before the start time, they then cast no vote, so restart that chain again at its tip.
    Install(InstallCommand),
}

impl RestartCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Create(command) => command.run(),
            Self::Sign(command) => command.run(),
            Self::Combine(command) => command.run(),
            Self::Install(command) => command.run(),
        }
    }
}

#[derive(clap::Args)]
pub struct CreateCommand {
    /// The TOML configuration of a stopped node.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The time at which the chain continues, in Unix seconds. Pools must sign before it.
    #[arg(long, value_name = "SECONDS")]
    start_time_s: u64,
    /// The height of the block [default: the last one whose whole data is in the store].
    #[arg(long)]
    height: Option<u64>,
    /// The file to create.
    #[arg(long, value_name = "FILE", default_value = "statement.json")]
    output: PathBuf,
}

impl CreateCommand {
    fn run(self) -> Result<()> {
        let mut node = StoppedNode::open(&self.config)?;
        let mut statements = node.record.restarts().to_vec();
        node.execute_blocks(&statements)?;
        let chain = node.chain.with_restarts(&statements)?;
        let first_slot = chain.get_slot(Timestamp::from_secs(self.start_time_s));
        let block = node.select_block(self.height)?;
        let statement = RestartStatement::new(chain.get_era_id(), block, first_slot);
        check_first_slot(&chain, &statement).context("choose another --start-time-s")?;
        statements.push(statement);
        check_block_era(&node, &statements, &statement)?;
        let loss = node.describe_loss(&statements)?;
        create_json(
            &self.output,
            &RestartFile::new(statements),
            PUBLIC_FILE_MODE,
        )?;
        print_statement(&chain, &statement);
        if let Some(loss) = loss {
            eprintln!("warning: {loss}");
        }
        let recovered = &node.recovered;
        if !recovered.history_gap.is_empty() || !recovered.backfill_heights.is_empty() {
            eprintln!(
                "warning: the store lacks the transactions of some earlier blocks; unless another node has them, no new node can replay the chain"
            );
        }
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct SignCommand {
    /// The TOML configuration of a stopped pool.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Signs although confirmed transactions are undone.
    #[arg(long)]
    accept_history_loss: bool,
    /// The signature file to create.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// The output of `surge restart create`.
    statement_file: PathBuf,
}

impl SignCommand {
    fn run(self) -> Result<()> {
        let mut node = StoppedNode::open(&self.config)?;
        let (RestartFile { statements, .. }, statement) =
            RestartFile::read(&self.statement_file, &node.chain)?;
        check_installed_restarts(&node, &statements[..statements.len() - 1])?;
        node.execute_blocks(&statements)?;
        let committee = node.require_block(&statement)?;
        check_block_era(&node, &statements, &statement)?;
        check_first_slot(&node.chain, &statement).context("create a new statement")?;
        let keys = (read_keys(&node.config.keys_file)?.pool)
            .context("keys_file holds the key of a relay, which only installs a statement")?;
        let (_, voting_key) = committee.find_voter(&keys).with_context(|| {
            format!(
                "pool {} has no seat in the block's committee, or keys_file lacks that seat's voting key",
                keys.pool_id
            )
        })?;
        print_statement(&node.chain, &statement);
        let unknown_loss = node.record.has_unknown_votes.then(|| {
            "the signing record is missing or incomplete, so the restart may discard confirmed blocks; ask the other operators".to_owned()
        });
        let loss = node.describe_loss(&statements)?.or(unknown_loss);
        check_loss(loss, self.accept_history_loss)?;

        let era_id = statement.compute_era_id();
        node.record.signed_era_id = Some(era_id);
        node.write_record()?;
        let signature_file = SignatureFile {
            era_id,
            pool_id: keys.pool_id,
            signature: statement.sign(voting_key),
        };
        create_json(&self.output, &signature_file, PUBLIC_FILE_MODE)?;
        println!("Wrote the signature to {}.", self.output.display());
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct CombineCommand {
    /// The TOML configuration of a stopped node whose store has executed the statement's block.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The file to create.
    #[arg(long, value_name = "FILE", default_value = "restart.json")]
    output: PathBuf,
    /// The output of `surge restart create`.
    statement_file: PathBuf,
    /// The outputs of `surge restart sign`.
    #[arg(required = true)]
    signature_files: Vec<PathBuf>,
}

impl CombineCommand {
    fn run(self) -> Result<()> {
        let mut node = StoppedNode::open(&self.config)?;
        let (RestartFile { statements, .. }, statement) =
            RestartFile::read(&self.statement_file, &node.chain)?;
        node.execute_blocks(&statements)?;
        let committee = node.require_block(&statement)?;
        let verify_signature = |file: SignatureFile| {
            let (actual, expected) = (file.era_id, statement.compute_era_id());
            ensure!(
                actual == expected,
                "it signs the statement of era {actual}; expected {expected}"
            );
            let seat = (committee.find_seat(&file.pool_id))
                .with_context(|| format!("pool {} has no seat", file.pool_id))?;
            let (digest, signature) = (statement.compute_signing_digest(), file.signature);
            let key = committee.get_voting_key(seat.into());
            ensure!(
                bls::verify_aggregate(key, digest.as_ref(), &signature).is_ok(),
                "the signature is not that of pool {}",
                file.pool_id
            );
            Ok(Vote { seat, signature })
        };
        let votes = (self.signature_files.iter())
            .map(|path| verify_signature(read_json(path)?).context(path.display().to_string()))
            .collect::<Result<Vec<_>>>()?;
        let restart = SignedRestart {
            statements,
            certificate: Certificate::aggregate(&committee, &votes)?,
        };
        let stake = restart.verify_certificate(&committee)?;
        create_json(
            &self.output,
            &RestartFile::from_signed(restart),
            PUBLIC_FILE_MODE,
        )?;
        print_statement(&node.chain, &statement);
        println!(
            "The signers hold {stake} of {} stake. Give {} to every operator.",
            committee.total_stake(),
            self.output.display()
        );
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct InstallCommand {
    /// The TOML configuration of a stopped node.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Installs it although confirmed transactions are undone.
    #[arg(long)]
    accept_history_loss: bool,
    /// The output of `surge restart combine`.
    restart_file: PathBuf,
}

impl InstallCommand {
    fn run(self) -> Result<()> {
        let mut node = StoppedNode::open(&self.config)?;
        let (file, statement) = RestartFile::read(&self.restart_file, &node.chain)?;
        let file_name = self.restart_file.display().to_string();
        let restart = file.into_signed().context(file_name.clone())?;
        check_installed_restarts(&node, &restart.statements)?;
        node.execute_blocks(&restart.statements)?;
        let chain = node.chain.with_restarts(&restart.statements)?;
        // A store that has left the restarted chain has other committees from the second epoch on.
        let shared = chain.find_last_shared_block(node.find_store_era(&chain)?);
        let is_shared = shared.is_none_or(|shared| {
            statement.snapshot_index.saturating_sub(1) <= shared.snapshot_index
        });
        let committee = match node.check_block(&statement).context(file_name.clone())? {
            None if is_shared => node.find_committee(statement.snapshot_index)?,
            committee => committee,
        };
        let is_store_discarded = matches!(
            node.recovered.check_era(&chain),
            Err(EraError::DiscardedBlocks(_))
        );
        match &committee {
            Some(committee) => _ = restart.verify_certificate(committee).context(file_name)?,
            None => ensure!(
                !is_store_discarded,
                "the statement discards the store, which lacks the committee to verify it; if you trust {file_name}, set data_directory aside and install it again"
            ),
        }
        print_statement(&chain, &statement);
        let loss = node.describe_loss(&restart.statements)?;
        check_loss(loss, self.accept_history_loss)?;

        ensure!(node.record.install_restart(restart));
        node.write_record()?;
        if let Some(database) = node.database.take_if(|_| is_store_discarded) {
            let path = database.discard_chain()?;
            println!(
                "Moved the store to {}. The node fetches the chain from its peers.",
                path.display()
            );
        }
        if committee.is_none() {
            println!(
                "The store lacks the statement's committee. The node verifies the signatures before it signs or answers."
            );
        }
        if (node.config.trusted_checkpoint)
            .is_some_and(|point| point.height.get() > statement.height)
        {
            eprintln!(
                "warning: trusted_checkpoint is above the statement's block; remove it unless it is from after this restart"
            );
        }
        println!("Installed the statement. Start the node.");
        Ok(())
    }
}

fn print_statement(chain: &ChainConfig, statement: &RestartStatement) {
    println!(
        "Era {} continues from block {} at height {}, with state hash {}, in slot {} (Unix time {}).",
        statement.compute_era_id(),
        statement.block,
        statement.height,
        statement.state_hash,
        statement.first_slot,
        chain.get_slot_start(statement.first_slot).0 / 1_000_000
    );
}

fn check_loss(loss: Option<String>, is_accepted: bool) -> Result<()> {
    match loss {
        Some(loss) if is_accepted => eprintln!("warning: {loss}"),
        Some(loss) => bail!("{loss}. To proceed, add --accept-history-loss"),
        None => println!("It discards no block that this node has confirmed."),
    }
    Ok(())
}

/// Once an era has begun, a pool without a signing record may have voted in it.
fn check_first_slot(chain: &ChainConfig, statement: &RestartStatement) -> Result<()> {
    let (first_slot, current_slot) = (statement.first_slot, chain.get_slot(get_time()));
    ensure!(
        first_slot > current_slot,
        "first_slot is {first_slot}, but the current slot is {current_slot}"
    );
    let max_time = get_time() + Duration::from_hours(24 * MAX_START_DELAY_DAYS);
    ensure!(
        first_slot <= chain.get_slot(max_time),
        "first_slot is {first_slot}, which is over {MAX_START_DELAY_DAYS} days from now"
    );
    Ok(())
}

fn check_installed_restarts(node: &StoppedNode, statements: &[RestartStatement]) -> Result<()> {
    let installed = node.record.restarts();
    if let Some(last) = installed.last() {
        ensure!(
            statements.starts_with(installed),
            "the statement does not follow the installed one, of era {}; create it on a node that has installed that",
            last.compute_era_id()
        );
    }
    Ok(())
}

/// Refuses a block that the store's era produced after its end. No node could verify its signature.
fn check_block_era(
    node: &StoppedNode,
    statements: &[RestartStatement],
    statement: &RestartStatement,
) -> Result<()> {
    let chain = node.chain.with_restarts(statements)?;
    let later = &statements[node.find_store_era(&chain)?..];
    ensure!(
        later.iter().all(|later| statement.slot < later.first_slot),
        "the block at height {} was forged in an era that an earlier statement had ended; choose a lower --height",
        statement.height
    );
    Ok(())
}
