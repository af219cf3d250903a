//! `surge key`, and the keys of a wallet.

use std::fs::{File, TryLockError};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::fs::{Mode, OFlags};
use surge_client::key_file::{KeyRole, read_signing_key, write_signing_key};
use surge_crypto::ed25519;
use surge_ledger::{Address, Credential, RewardAddress, TEST_NETWORK_ID};

const LOCK_TIMEOUT: Duration = Duration::from_secs(30);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(clap::Subcommand)]
pub enum KeyCommand {
    /// Creates a payment key, and optionally a stake key, and prints their address.
    Create(AddressOptions),
    /// Prints the address that receives payments. With a stake key, its funds count as stake.
    Address(AddressOptions),
    /// Prints a node's public key, by which the other members of a gateway pool know it.
    Node {
        /// The node's `keys_file`.
        #[arg(long, value_name = "FILE")]
        keys_file: PathBuf,
    },
    /// Prints the address of a stake key's account.
    StakeAddress {
        /// A stake signing key.
        #[arg(long, value_name = "FILE")]
        stake_key: PathBuf,
        #[command(flatten)]
        network: NetworkOption,
    },
}

#[derive(clap::Args)]
pub struct AddressOptions {
    #[command(flatten)]
    files: WalletFiles,
    #[command(flatten)]
    network: NetworkOption,
}

#[derive(clap::Args)]
pub struct NetworkOption {
    /// 0 for `addr_test` addresses, 1 for `addr`.
    #[arg(long, value_name = "ID", default_value_t = TEST_NETWORK_ID, value_parser = clap::value_parser!(u8).range(0..=1))]
    pub network_id: u8,
}

impl KeyCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Create(options) => {
                options.files.create_keys()?;
                return Self::Address(options).run();
            }
            Self::Address(AddressOptions { files, network }) => {
                println!("{}", files.read_keys()?.get_address(network.network_id))
            }
            Self::Node { keys_file } => {
                println!(
                    "{}",
                    surge_node::read_keys(&keys_file)?.node_key.public_key()
                )
            }
            Self::StakeAddress { stake_key, network } => {
                println!(
                    "{}",
                    get_reward_address(
                        network.network_id,
                        &read_signing_key(&stake_key, KeyRole::Stake)?
                    )
                );
            }
        }
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct WalletFiles {
    /// The wallet's payment signing key, a cardano-cli text envelope.
    #[arg(long, value_name = "FILE")]
    payment_key: PathBuf,
    /// The wallet's stake signing key.
    #[arg(long, value_name = "FILE")]
    stake_key: Option<PathBuf>,
}

impl WalletFiles {
    pub fn read_keys(&self) -> Result<WalletKeys> {
        Ok(WalletKeys {
            payment: read_signing_key(&self.payment_key, KeyRole::Payment)?,
            stake: self
                .stake_key
                .as_ref()
                .map(|path| read_signing_key(path, KeyRole::Stake))
                .transpose()?,
        })
    }

    /// Waits up to [`LOCK_TIMEOUT`] until no other process holds the lock. Dropping the result releases it.
    pub async fn lock_payment_key(&self) -> Result<File> {
        let context = || format!("cannot lock {}", self.payment_key.display());
        // A named pipe has no writer once the key has been read.
        let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let file = File::from(
            rustix::fs::open(&self.payment_key, flags, Mode::empty()).with_context(context)?,
        );
        let deadline = Instant::now() + LOCK_TIMEOUT;
        loop {
            match file.try_lock() {
                Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                    tokio::time::sleep(LOCK_POLL_INTERVAL).await
                }
                result => return result.map(|()| file).with_context(context),
            }
        }
    }

    fn create_keys(&self) -> Result<()> {
        let create_key = |path: &PathBuf, role| {
            write_signing_key(path, role, &ed25519::SecretKey::from_seed(&rand::random()))
        };
        create_key(&self.payment_key, KeyRole::Payment)?;
        self.stake_key
            .iter()
            .try_for_each(|path| create_key(path, KeyRole::Stake))
    }
}

pub struct WalletKeys {
    pub payment: ed25519::SecretKey,
    pub stake: Option<ed25519::SecretKey>,
}

impl WalletKeys {
    /// Returns the base address, or the enterprise address of a wallet without a stake key.
    pub fn get_address(&self, network_id: u8) -> Address {
        Address::new(
            network_id,
            get_credential(&self.payment),
            self.stake.as_ref().map(get_credential),
        )
    }
}

pub fn get_reward_address(network_id: u8, stake_key: &ed25519::SecretKey) -> RewardAddress {
    RewardAddress {
        network_id,
        credential: get_credential(stake_key),
    }
}

fn get_credential(key: &ed25519::SecretKey) -> Credential {
    Credential::Key(key.public_key().hash())
}
