//! `surge reset-signing-record`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use surge_consensus::Genesis;
use surge_node::{NodeConfig, SigningRecordFile, get_time, read_json};
use surge_storage::lock_directory;

#[derive(clap::Args)]
pub struct ResetSigningRecordCommand {
    /// The TOML configuration of a stopped node.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Accepts that confirmed transactions are undone once 75% of stake is reset.
    #[arg(long)]
    accept_history_loss: bool,
}

impl ResetSigningRecordCommand {
    pub fn run(self) -> Result<()> {
        let config = NodeConfig::load(&self.config)?;
        let chain = read_json::<Genesis>(&config.genesis_file)?.build_config()?;
        let file = SigningRecordFile::new(&config, &chain);
        let path = file.path.display();
        let directory = &config.data_directory;
        let lock = directory.try_exists()?.then(|| lock_directory(directory));
        let _lock = lock
            .transpose()
            .context("cannot lock data_directory; stop the node first")?;
        let mut record = file.read_intact_record()?.unwrap_or_default();
        if let Some(finalized) = record.find_finalized() {
            ensure!(
                self.accept_history_loss,
                "{path} records block {} at height {} as final. The node resumes by itself once a peer or a backup has that block. If none has it, add --accept-history-loss",
                finalized.block,
                finalized.height
            );
        }
        record.reset_history(
            self.accept_history_loss
                .then(|| chain.get_round(get_time())),
        );
        file.install_record(&config, &record)?;
        println!(
            "Deleted the checkpoints in {path}. After its next start, the node signs on the chain that its peers have."
        );
        Ok(())
    }
}
