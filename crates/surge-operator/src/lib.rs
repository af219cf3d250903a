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
mod restart;
mod restore;
mod schedule;
mod setup;
mod stake;
mod transaction;
mod verify;
mod wallet;

use std::fmt::Display;
use std::str::FromStr;

use anyhow::{Context, Result, anyhow};
use surge_client::block_on;

pub use self::{restart::RestartCommand, restore::RestoreCommand};

#[derive(clap::Subcommand)]
pub enum OperatorCommand {
    /// Creates wallet keys and prints their addresses.
    #[command(subcommand)]
    Key(key::KeyCommand),
    /// Assembles a genesis file from the pools' public keys.
    ///
    /// It verifies every proof of possession. Genesis stake is backed by no output, and lasts until
    /// its pool retires. Start the pools before --start-time-s: from two checkpoint rounds later, a
    /// pool without a signing record waits for the others to justify its block.
    Genesis(setup::GenesisCommand),
    /// Writes the configuration of a pool's node or of a relay.
    ///
    /// If the pool was created without --genesis, this renews its KES key with the cold key.
    /// Without the cold key, it refuses a KES key that has expired.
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
    ///
    /// A pool id is hexadecimal or bech32, and a transaction id may end in `#INDEX`.
    Query(query::QueryCommand),
    /// Sends lovelace and native assets, and prints the transaction id.
    ///
    /// The wallet spends any output of its payment key. It prefers those with few assets, and
    /// splits change that does not fit one output. Only if the others do not suffice does it spend
    /// these, in this order and with a note: outputs at an address with another stake key, outputs
    /// with a datum or a reference script, and the inputs of a file of --build in the working
    /// directory.
    ///
    /// Each command sends a distinct transaction, with eight random bytes at metadata label 78745.
    /// It pays the higher fee if a change is scheduled, and retries for 30 s while the node is
    /// catching up or overloaded. Commands with one key file run one at a time until the node has
    /// admitted their transaction. Those at different nodes, or that have waited 30 s, can choose
    /// the same input; then all but one exit with 2.
    ///
    /// The exit status is 0 once the transaction has the status of --until, 2 if it was not sent,
    /// was refused, has finally expired or has failed, and 3 if its outcome is unknown. After 3 or
    /// a signal, run `surge wait` instead of paying again. All of this holds for every command that
    /// sends a transaction.
    Pay(wallet::PayCommand),
    /// Waits until a transaction is confirmed, and prints its status.
    ///
    /// The exit status is 0 if it has succeeded, 2 if it has failed or finally expired, and 3 if
    /// its outcome is unknown. With --anchor or --genesis, an invalid proof exits with 3. So does
    /// an expiry, which has no proof and ends as a timeout.
    Wait(query::WaitCommand),
    /// Checks offline, from a trust anchor, the proof that a transaction is confirmed.
    ///
    /// The exit status is 0 if the transaction is confirmed and has succeeded, 2 if it has failed
    /// or the proof or an argument is invalid, and 3 if the result could not be printed or saved.
    /// --genesis builds the whole genesis state, so save an anchor if that is large.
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
