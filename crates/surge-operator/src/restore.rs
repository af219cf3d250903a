//! `surge restore`.

use std::{fs::File, io::BufReader, path::PathBuf};

use anyhow::{Context, Result};
use surge_consensus::Genesis;
use surge_node::{NodeConfig, read_json};
use surge_storage::restore_backup;

#[derive(clap::Args)]
pub struct RestoreCommand {
    /// The node's TOML configuration. Its data directory must be absent or empty.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// A download of /v1/admin/backup.
    backup_file: PathBuf,
}

impl RestoreCommand {
    pub fn run(self) -> Result<()> {
        let config = NodeConfig::load(&self.config)?;
        let chain = read_json::<Genesis>(&config.genesis_file)?.build_config()?;
        let file = File::open(&self.backup_file)
            .with_context(|| format!("cannot open {}", self.backup_file.display()))?;
        let restored = restore_backup(BufReader::new(file), &config.data_directory, &chain)?;
        println!(
            "Restored {} at confirmed height {}.",
            config.data_directory.display(),
            restored.confirmed_height
        );
        let heights = restored.incomplete_heights;
        if !heights.is_empty() {
            eprintln!(
                "warning: the backup lacks the transactions of heights {} to {}; the node must fetch them from a peer",
                heights.start,
                heights.end - 1
            );
        }
        if !restored.damaged_heights.is_empty() {
            eprintln!(
                "warning: the backup lacks the damaged blocks at heights {:?}; the node must fetch them from a peer",
                restored.damaged_heights
            );
        }
        Ok(())
    }
}
