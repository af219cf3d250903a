//! `surge reset-signing-record`.

use std::{fs, path::PathBuf};

use anyhow::{Context, Result, ensure};
use surge_consensus::Genesis;
use surge_node::{NodeConfig, SigningRecordFile, read_json};

#[derive(clap::Args)]
pub struct ResetSigningRecordCommand {
    /// The TOML configuration of a stopped node.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Accepts that confirmed transactions are undone if 75% of stake resumes without them.
    #[arg(long)]
    accept_history_loss: bool,
}

impl ResetSigningRecordCommand {
    pub fn run(self) -> Result<()> {
        let config = NodeConfig::load(&self.config)?;
        let chain = read_json::<Genesis>(&config.genesis_file)?.build_config()?;
        let file = SigningRecordFile::new(&config, &chain);
        let path = file.path.display();
        if let Some(finalized) = file
            .read_record()
            .ok()
            .and_then(|record| record.find_finalized())
        {
            ensure!(
                self.accept_history_loss,
                "{path} records block {} at height {} as final. The node resumes by itself once a peer or a backup has that block. If none has it, add --accept-history-loss",
                finalized.block,
                finalized.height
            );
        }
        fs::remove_file(&file.path).with_context(|| format!("cannot delete {path}"))?;
        println!(
            "Deleted {path}. After its next start, the node signs on the chain that its peers have."
        );
        Ok(())
    }
}
