//! Commands for pool operators and wallet users. `docs/pools.md` describes the procedures.

mod built_files;
mod connection;
mod effects;
mod funding;
mod kes;
mod key;
mod listing;
mod pool;
mod pool_files;
mod query;
mod schedule;
mod setup;
mod stake;
mod transaction;
mod verify;
mod wallet;

pub(super) use pool_files::create_json;

use std::fmt::Display;
use std::str::FromStr;

use anyhow::{Context, Result, anyhow};

use super::block_on;

#[derive(clap::Subcommand)]
pub enum OperatorCommand {
    /// Creates wallet keys and prints their addresses.
    #[command(subcommand)]
    Key(key::KeyCommand),
    /// Assembles a genesis file from the pools' public keys.
    Genesis(setup::GenesisCommand),
    /// Writes the configuration of a pool's node or of a relay.
    Config(setup::ConfigCommand),
    /// Creates, registers, maintains and retires a pool.
    #[command(subcommand)]
    Pool(pool::PoolCommand),
    /// Signs a pool's transaction offline, or submits it.
    #[command(subcommand)]
    Transaction(transaction::TransactionCommand),
    /// Delegates stake and withdraws rewards.
    #[command(subcommand)]
    Stake(stake::StakeCommand),
    /// Prints the state of a node or of the chain, as JSON.
    Query(query::QueryCommand),
    /// Sends lovelace and native assets, and prints the transaction id.
    Pay(wallet::PayCommand),
    /// Waits until a transaction is confirmed, and prints its status.
    Wait(query::WaitCommand),
    /// Checks offline, from a trust anchor, the proof that a transaction is confirmed.
    Verify(verify::VerifyCommand),
}

impl OperatorCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Key(command) => command.run(),
            Self::Genesis(command) => command.run(),
            Self::Config(command) => command.run(),
            Self::Pool(command) => block_on(command.run()),
            Self::Transaction(command) => block_on(command.run()),
            Self::Stake(command) => block_on(command.run()),
            Self::Query(command) => block_on(command.run()),
            Self::Pay(command) => block_on(command.run()),
            Self::Wait(command) => block_on(command.run()),
            Self::Verify(command) => command.run(),
        }
    }
}

/// Parses an argument of the form `KEY=INTEGER`.
fn parse_assignment<K: FromStr<Err: Display>>(text: &str) -> Result<(K, u64)> {
    let (key, value) = text
        .rsplit_once('=')
        .context("expected `=` followed by an integer")?;
    Ok((
        key.parse().map_err(|error| anyhow!("{error}"))?,
        value.parse()?,
    ))
}
