//! `surge check`.

use std::{path::PathBuf, process::ExitCode};

use anyhow::Result;
use surge_client::NodeApi;
use surge_testbed::checker::check_live_chain;

#[derive(clap::Args)]
pub struct CheckCommand {
    /// The genesis of the nodes' chain.
    #[arg(long, value_name = "FILE")]
    genesis_file: PathBuf,
    /// The API of each node to read from, such as http://127.0.0.1:8100.
    #[arg(required = true, value_name = "URL")]
    api_urls: Vec<String>,
}

impl CheckCommand {
    pub fn run(self) -> Result<ExitCode> {
        let genesis = surge_node::read_json(&self.genesis_file)?;
        let apis = NodeApi::connect_all(self.api_urls)?;
        let summary = surge_client::block_on(check_live_chain(&genesis, &apis, None))?;
        println!("{summary}");
        Ok(ExitCode::from(u8::from(!summary.violations.is_empty())))
    }
}
