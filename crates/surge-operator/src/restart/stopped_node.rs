//! The signing record and the blocks of a node that is not running.

use std::{
    cmp::{Ordering, Reverse},
    collections::BTreeMap,
    fs::{self, File},
    iter,
    os::unix::fs::MetadataExt,
    path::Path,
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use surge_consensus::{
    AppliedBlock, BlockHash, ChainConfig, Checkpoint, Committee, Genesis, Height, RestartError,
    RestartStatement,
};
use surge_core::{ChainPoint, EraError, RecoveredState, Store};
use surge_node::{NodeConfig, SigningRecordFile, read_json};
use surge_protocol::finality::SigningRecord;
use surge_storage::{Database, StorageError, lock_directory};

pub struct StoppedNode {
    pub config: NodeConfig,
    /// Has no restarts.
    pub chain: Arc<ChainConfig>,
    pub record: SigningRecord,
    pub recovered: RecoveredState,
    /// `None` if the data directory has no store. Creating one would prevent `surge restore`.
    pub database: Option<Database>,
    /// The result of [`RecoveredState::execute_stored_blocks`].
    blocks: BTreeMap<BlockHash, Arc<AppliedBlock>>,
    /// The lock of a data directory without a store.
    _lock: Option<File>,
}

impl StoppedNode {
    /// Reads the record, and locks and opens the store.
    pub fn open(config_file: &Path) -> Result<Self> {
        let config = NodeConfig::load(config_file)?;
        let genesis: Genesis = read_json(&config.genesis_file)?;
        let (chain, directory) = (genesis.build_config()?, &config.data_directory);
        let explain_error = |error| match error {
            StorageError::Locked(_) => anyhow::Error::new(error).context("stop the node first"),
            error => error.into(),
        };
        let (mut database, mut lock) = (None, None);
        let recovered = if directory.join("store").try_exists()? {
            // Opening a store creates files, which the node could not write afterwards.
            ensure!(
                fs::metadata(directory.join("store"))?.uid() == rustix::process::geteuid().as_raw(),
                "{} belongs to another user; run this command as the node's user",
                directory.display()
            );
            let opened = Database::open(directory, &chain, &genesis).map_err(explain_error)?;
            database = Some(opened.0);
            opened.1
        } else {
            if directory.try_exists()? {
                lock = Some(lock_directory(directory).map_err(explain_error)?);
            }
            RecoveredState::from_genesis(genesis.build_block(&chain)?)
        };
        Ok(Self {
            record: SigningRecordFile::new(&config, &chain).read_record()?,
            blocks: BTreeMap::from([(recovered.confirmed.hash, recovered.confirmed.clone())]),
            config,
            chain,
            recovered,
            database,
            _lock: lock,
        })
    }

    /// Executes the store's unconfirmed blocks. `statements` must include the store's era.
    pub fn execute_blocks(&mut self, statements: &[RestartStatement]) -> Result<()> {
        let era_index = self.find_store_era(&*self.chain.with_restarts(statements)?)?;
        if let Some(database) = &self.database {
            let chain = self.chain.with_restarts(&statements[..era_index])?;
            self.blocks = self.recovered.execute_stored_blocks(&chain, database)?;
        }
        Ok(())
    }

    pub fn write_record(&self) -> Result<()> {
        let file = SigningRecordFile::new(&self.config, &self.chain);
        Ok(file.install_record(&self.config, &self.record)?)
    }

    /// Returns the block at `height`, or else the last one, of the best executed chain. That chain has
    /// the most checkpoints of the store and the record, and then the most blocks.
    pub fn select_block(&self, height: Option<Height>) -> Result<&AppliedBlock> {
        let certificates = (self.record.certificates.iter())
            .chain(&self.recovered.finalized)
            .chain(&self.recovered.justified);
        let checkpoints = certificates.flat_map(|proof| [proof.link.source, proof.link.target]);
        let hashes = Vec::from_iter(checkpoints.map(|checkpoint| checkpoint.block));
        let confirmed = &self.recovered.confirmed;
        let tip = self.blocks.values().max_by_key(|block| {
            let ancestry = self.iter_ancestry(block.hash);
            let checkpoint_count = ancestry.filter(|block| hashes.contains(&block.hash));
            (checkpoint_count.count(), block.height)
        });
        let tip = tip.unwrap_or(confirmed);
        let height = height.unwrap_or(tip.height);
        let block = (self.iter_ancestry(tip.hash)).find(|block| block.height == height);
        block.with_context(|| {
            format!(
                "--height is {height}, but the store has the state of heights {} to {}; for a lower one, restore an older backup",
                confirmed.height, tip.height
            )
        })
    }

    /// Returns the committee of the block of `statement`, if the store has executed that block. Fails if
    /// the statement describes it incorrectly.
    pub fn check_block(&self, statement: &RestartStatement) -> Result<Option<Arc<Committee>>> {
        let (previous_era_id, first_slot) = (statement.previous_era_id, statement.first_slot);
        let confirmed = &self.recovered.confirmed;
        let actual = if let Some(block) = self.blocks.get(&statement.block) {
            RestartStatement::new(previous_era_id, block, first_slot)
        } else if self.find_hash(confirmed.hash, statement.height)? == Some(statement.block) {
            let mut actual = RestartStatement::new(previous_era_id, confirmed, first_slot);
            while actual.height > statement.height {
                self.move_to_parent(&mut actual)?;
            }
            actual
        } else {
            return Ok(None);
        };
        if actual != *statement {
            bail!(RestartError::BlockMismatch(Box::new(actual)));
        }
        let committee = match self.blocks.get(&statement.block) {
            Some(block) => Some(block.praos.context().committee.clone()),
            None => self.find_committee(statement.snapshot_index)?,
        };
        let index = statement.snapshot_index;
        (committee.map(Some)).with_context(|| format!("the store lacks stake snapshot {index}"))
    }

    /// Like [`Self::check_block`], but also fails if the store has not executed the block.
    pub fn require_block(&self, statement: &RestartStatement) -> Result<Arc<Committee>> {
        self.check_block(statement)?.with_context(|| {
            format!(
                "the store has not executed block {} at height {}; restore a backup that has it, or create a statement with a lower --height",
                statement.block, statement.height
            )
        })
    }

    /// Returns a committee that the confirmed chain determines.
    pub fn find_committee(&self, snapshot_index: u64) -> Result<Option<Arc<Committee>>> {
        let committee = self.recovered.confirmed.praos.get_committee(snapshot_index);
        let (None, Some(database)) = (&committee, &self.database) else {
            return Ok(committee);
        };
        let committee = database
            .read()?
            .get_committee(&self.chain, snapshot_index)?;
        Ok(committee.map(Arc::new))
    }

    /// Describes the confirmed blocks that the restarts of `statements` discard or may discard.
    pub fn describe_loss(&self, statements: &[RestartStatement]) -> Result<Option<String>> {
        let chain = self.chain.with_restarts(statements)?;
        Ok((self.describe_confirmed_loss(&chain)?).or(self.describe_justified_loss(&chain)?))
    }

    /// A block that any node has confirmed precedes the justified block of 75% of stake, but the
    /// certificate that finalizes it may have reached none of those pools.
    fn describe_justified_loss(&self, chain: &ChainConfig) -> Result<Option<String>> {
        let targets = (self.record.certificates.iter()).map(|proof| proof.link.target);
        let justified = targets.max_by_key(Checkpoint::get_position);
        let shared = chain.find_last_shared_block(self.record.restarts().len());
        let Some((Checkpoint { block, height, .. }, shared)) = justified.zip(shared) else {
            return Ok(None);
        };
        let is_kept = height == 0 || self.find_kept_hash(shared, height)? == Some(block);
        Ok((!is_kept).then(|| {
            format!(
                "the restart may discard block {block} at height {height}, which is justified, so another node may have confirmed it"
            )
        }))
    }

    /// Returns the hash at `height` of the chain that ends in the block of `shared`, if it is known.
    fn find_kept_hash(
        &self,
        shared: &RestartStatement,
        height: Height,
    ) -> Result<Option<BlockHash>> {
        match height.cmp(&shared.height) {
            Ordering::Less => self.find_hash(shared.block, height),
            Ordering::Equal => Ok(Some(shared.block)),
            Ordering::Greater => Ok(None),
        }
    }

    fn describe_confirmed_loss(&self, chain: &ChainConfig) -> Result<Option<String>> {
        let installed = self.record.restarts();
        let recorded = (self.record.find_finalized())
            .or(installed.last().map(RestartStatement::to_checkpoint))
            .map(|checkpoint| ChainPoint {
                height: checkpoint.height,
                hash: checkpoint.block,
            });
        let stored = ChainPoint::from(&*self.recovered.confirmed);
        let mut points = vec![(stored, self.find_store_era(chain)?)];
        points.extend(recorded.map(|point| (point, installed.len())));
        points.sort_by_key(|(point, _)| Reverse(point.height));
        for (ChainPoint { height, hash }, era_index) in points {
            let Some(shared) = chain.find_last_shared_block(era_index) else {
                continue;
            };
            if height > shared.height {
                return Ok(Some(format!(
                    "the restart discards the confirmed blocks from height {} to {height} ({} in all)",
                    shared.height + 1,
                    height - shared.height
                )));
            }
            let ancestor = self.find_kept_hash(shared, height)?;
            let verb = match ancestor {
                _ if height == 0 || ancestor == Some(hash) => continue,
                Some(_) => "discards",
                None => "names a block that the store lacks, so it may discard",
            };
            return Ok(Some(format!(
                "the restart {verb} the confirmed block {hash} at height {height}"
            )));
        }
        Ok(None)
    }

    pub fn find_store_era(&self, chain: &ChainConfig) -> Result<usize> {
        let era_id = self.recovered.era_id.unwrap_or(chain.genesis_hash);
        Ok((chain.find_era_index(era_id)).ok_or(EraError::UnknownEra(era_id))?)
    }

    /// Iterates from an executed block down to the confirmed one.
    fn iter_ancestry(&self, hash: BlockHash) -> impl Iterator<Item = &AppliedBlock> {
        let blocks = iter::successors(self.blocks.get(&hash), |block| {
            self.blocks.get(&block.header.as_ref()?.parent_hash)
        });
        blocks.map(Arc::as_ref)
    }

    /// Returns the hash at `height` of the chain that ends in `tip`, if the store has that chain.
    fn find_hash(&self, tip: BlockHash, height: Height) -> Result<Option<BlockHash>> {
        if let Some(block) = self.iter_ancestry(tip).find(|block| block.height == height) {
            return Ok(Some(block.hash));
        }
        let Some(database) = &self.database else {
            return Ok(None);
        };
        let is_known =
            self.blocks.contains_key(&tip) || database.read()?.get_block_height(&tip)?.is_some();
        let block = database.get_confirmed_block(height)?;
        Ok(block.filter(|_| is_known).map(|block| block.hash))
    }

    /// Replaces the confirmed block of `statement` with its parent.
    fn move_to_parent(&self, statement: &mut RestartStatement) -> Result<()> {
        let height = statement.height - 1;
        let reader = self
            .database
            .as_ref()
            .context("there is no store")?
            .read()?;
        let parent = (reader.get_block(height)?)
            .with_context(|| format!("the store lacks the block at height {height}"))?;
        let is_new_epoch =
            self.chain.get_epoch(parent.slot()) < self.chain.get_epoch(statement.slot);
        *statement = RestartStatement {
            block: parent.block.hash,
            height,
            slot: parent.slot(),
            snapshot_index: statement.snapshot_index - u64::from(is_new_epoch),
            state_hash: parent.block.state_hash,
            ..*statement
        };
        Ok(())
    }
}
