//! `surge pool`.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use surge_api::types::{Pool, TimingReport};
use surge_client::key_file::KeyRole;
use surge_consensus::{Parameters, TIMING_PREFIX};
use surge_ledger::{
    Coin, Credential, Epoch, Margin, ParameterProposal, PoolParameters, PoolUpdate,
    ProtocolVersion, RewardAddress, Slot, StakeAction, TransactionBuilder,
};
use surge_node::PUBLIC_FILE_MODE;

use super::kes::{KesOptions, get_current_period};
use super::parse_assignment;
use super::pool_files::{NODE_KEYS_FILE, PoolDirectory, PoolSecrets, create_json};
use super::schedule::ScheduleCommand;
use super::stake::{add_delegation, create_withdrawal};
use super::transaction::TransactionFile;
use super::wallet::{Wallet, WalletOptions};

const BASIS_POINTS_PER_UNIT: u64 = 10_000;

#[derive(clap::Subcommand)]
pub enum PoolCommand {
    /// Generates a pool's keys and prints its id.
    Create {
        #[command(flatten)]
        pool: PoolDirectory,
        /// The genesis file of a running chain. Without it, the KES key starts at the genesis.
        #[arg(long, value_name = "FILE")]
        genesis: Option<PathBuf>,
    },
    /// Registers the pool and its keys. For a registered pool, it changes the terms from the next
    /// epoch and cancels a retirement.
    ///
    /// It registers the account of `stake.skey`, and delegates it to the pool. Hold the pledge at
    /// an address with that stake key.
    ///
    /// It changes the registered keys only if `pool.json` marks the new ones as recovered. The
    /// first such command records there which keys they replace, so that it cannot undo a later
    /// recovery. The same holds for `rotate-voting-key`.
    #[command(visible_alias = "update")]
    Register {
        #[command(flatten)]
        terms: PoolTerms,
        #[command(flatten)]
        signers: Signers,
    },
    /// Schedules the pool's retirement, which returns the deposit to its account.
    ///
    /// --epoch is from 1 to 18 after the current one. If no other pool has stake by then, the last
    /// active pools stay active until one has.
    Retire {
        /// The epoch at whose start the pool retires. It still forges and votes during that epoch.
        #[arg(long)]
        epoch: Epoch,
        #[command(flatten)]
        signers: Signers,
    },
    /// Replaces the KES key and its operational certificate. It needs no node.
    RotateKes {
        #[command(flatten)]
        options: KesOptions,
        /// Writes the new key to this file, for `install-kes`. Then only `cold.skey` is needed.
        #[arg(long, value_name = "FILE")]
        output: Option<PathBuf>,
    },
    /// Moves the key of `rotate-kes --output FILE` into `keys.json`, and deletes FILE.
    InstallKes {
        #[command(flatten)]
        options: KesOptions,
        file: PathBuf,
    },
    /// Generates new keys for a directory that has only `cold.skey`. Run `update` afterwards.
    ///
    /// If `stake.skey` is lost too, a new account receives the future rewards, and the balance of
    /// the old one is lost. If only a voting key is lost, run `rotate-voting-key` instead.
    Recover(KesOptions),
    /// Moves the rewards of the pool's account to the wallet.
    ///
    /// Submit a file of --build in the epoch of its build. Use --deregister only after the pool has
    /// retired, or its rewards and its deposit go to the fee pot.
    Withdraw {
        /// Also closes the account and recovers its deposit.
        #[arg(long)]
        deregister: bool,
        #[command(flatten)]
        signers: Signers,
    },
    /// Prints the upcoming slots that the pool leads.
    ///
    /// Keep them secret. Under a minimum gap, only about a third of them yield a block. It fails if
    /// the epoch does not use the VRF key of `keys.json`.
    Schedule(ScheduleCommand),
    /// Generates and registers a voting key, which the committee expects two epochs later.
    ///
    /// The node votes with the key that each committee lists, from `keys.json` or `voting-keys/`,
    /// so installing an older copy of `keys.json` loses none.
    RotateVotingKey(Signers),
    /// Endorses a parameter change, which takes effect if 75% of stake endorses the same one.
    ///
    /// Endorsements are counted when the epoch before --epoch starts, so the transaction expires
    /// then, even in a file of --build. The values must pass the limits of a genesis. A new
    /// `protocol_version` cannot be combined with other changes, and the timing can change only
    /// from version 5. GET /v1/parameters?slot=SLOT shows a scheduled change.
    Endorse {
        /// The first epoch with the new values: at least two after the current one.
        #[arg(long)]
        epoch: Epoch,
        /// A path in the output of `surge query parameters`, such as `ledger.fee_per_byte`.
        #[arg(required = true, value_name = "NAME=VALUE", value_parser = parse_assignment::<String>)]
        changes: Vec<(String, u64)>,
        #[command(flatten)]
        signers: Signers,
    },
}

/// The pool that authorizes a transaction and the wallet that pays for it.
#[derive(clap::Args)]
pub struct Signers {
    #[command(flatten)]
    authority: Authority,
    #[command(flatten)]
    wallet: WalletOptions,
}

/// Where the signatures of a pool's offline keys come from.
#[derive(clap::Args)]
struct Authority {
    #[command(flatten)]
    pool: PoolDirectory,
    /// Only builds the transaction, without the cold key, for `surge transaction sign`. It is valid for a day.
    ///
    /// A build never spends an input of another such file in the same directory or in the working
    /// directory. If the wallet has no other funds, it spends that file's change, and a note says
    /// which to submit first.
    #[arg(long, value_name = "FILE")]
    build: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct PoolTerms {
    /// The stake that the pool's own account must hold for the pool to earn rewards.
    #[arg(long, value_name = "LOVELACE")]
    pledge: Coin,
    /// The operator's fixed part of each epoch's reward; at least `ledger.min_pool_cost`.
    #[arg(long, value_name = "LOVELACE")]
    cost: Coin,
    /// The operator's share of the remaining reward, in hundredths of a percent.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(0..=BASIS_POINTS_PER_UNIT))]
    margin_basis_points: u64,
}

impl PoolCommand {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Create { pool, genesis } => {
                let period = genesis.as_deref().map(get_current_period).transpose()?;
                println!("{}", pool.create_keys(period.unwrap_or(0))?)
            }
            Self::Register { terms, signers } => register_pool(terms, signers).await?,
            Self::Retire { epoch, signers } => {
                let (authority, secrets, wallet) = signers.open().await?;
                authority
                    .send_action(
                        &wallet,
                        StakeAction::RetirePool {
                            pool_id: secrets.keys.pool_id,
                            epoch,
                        },
                    )
                    .await?;
            }
            Self::RotateKes {
                options,
                output: None,
            } => options.rotate_key()?,
            Self::RotateKes {
                options,
                output: Some(path),
            } => options.export_key(&path)?,
            Self::InstallKes { options, file } => options.install_key(&file)?,
            Self::Recover(options) => {
                println!("{}", options.pool.recover_keys(options.issue_key(0)?)?)
            }
            Self::Withdraw {
                deregister,
                signers,
            } => {
                let (authority, wallet) = signers.open_wallet().await?;
                let builder =
                    create_withdrawal(&wallet, authority.get_reward_address(&wallet)?, deregister)
                        .await?;
                authority
                    .send_transaction(&wallet, builder, vec![KeyRole::Stake])
                    .await?;
            }
            Self::Schedule(command) => command.run().await?,
            Self::RotateVotingKey(signers) => {
                let (authority, mut secrets, wallet) = signers.open().await?;
                find_pool(&wallet, &secrets).await?;
                // The key is on disk before the chain can expect it.
                secrets.add_voting_key()?;
                authority
                    .send_action(&wallet, secrets.create_key_registration()?)
                    .await?;
                eprintln!(
                    "Reload the node with the new {NODE_KEYS_FILE} before epoch {}.",
                    wallet.status.epoch + 2
                );
            }
            Self::Endorse {
                epoch,
                changes,
                signers,
            } => {
                endorse_proposal(
                    ParameterProposal {
                        epoch,
                        changes: collect_changes(changes)?,
                    },
                    signers,
                )
                .await?;
            }
        }
        Ok(())
    }
}

impl Signers {
    async fn open(self) -> Result<(Authority, PoolSecrets, Wallet)> {
        let secrets = self.authority.pool.read_secrets()?;
        let (authority, wallet) = self.open_wallet().await?;
        Ok((authority, secrets, wallet))
    }

    async fn open_wallet(self) -> Result<(Authority, Wallet)> {
        let wallet = self
            .wallet
            .open_for_file(self.authority.build.clone())
            .await?;
        Ok((self.authority, wallet))
    }
}

impl Authority {
    fn get_reward_address(&self, wallet: &Wallet) -> Result<RewardAddress> {
        Ok(RewardAddress {
            network_id: wallet.network_id(),
            credential: Credential::Key(self.pool.read_owner()?),
        })
    }

    async fn send_action(&self, wallet: &Wallet, action: StakeAction) -> Result<()> {
        let builder = TransactionBuilder::new().add_stake_action(action);
        self.send_transaction(wallet, builder, vec![KeyRole::Cold])
            .await
    }

    async fn send_transaction(
        &self,
        wallet: &Wallet,
        builder: TransactionBuilder,
        missing_signers: Vec<KeyRole>,
    ) -> Result<()> {
        let funded = wallet
            .balance_transaction(builder, 1 + missing_signers.len())
            .await?;
        let mut file = TransactionFile {
            cbor: funded
                .transaction
                .sign(&[&wallet.keys.payment])
                .bytes
                .into(),
            missing_signers,
            input_lovelace: Some(funded.inputs.iter().map(|input| input.output.coin()).sum()),
        };
        if let Some(path) = &self.build {
            return create_json(path, &file, PUBLIC_FILE_MODE);
        }
        file.sign(&self.pool)?;
        wallet.submit_transaction(file.cbor).await
    }
}

/// Returns the registration of the pool of `secrets`, and fails if it has replaced those keys.
async fn find_pool(wallet: &Wallet, secrets: &PoolSecrets) -> Result<Option<Pool>> {
    let pool = wallet
        .api
        .find_json(&format!("/v1/pools/{}", secrets.keys.pool_id))
        .await?;
    secrets.check_not_replaced(pool.as_ref())?;
    Ok(pool)
}

/// Registers the pool, its keys and its owner's delegation in one transaction.
async fn register_pool(terms: PoolTerms, signers: Signers) -> Result<()> {
    let (authority, secrets, wallet) = signers.open().await?;
    let pool_id = secrets.keys.pool_id;
    let reward_address = authority.get_reward_address(&wallet)?;
    let parameters = PoolParameters {
        vrf_key_hash: secrets.keys.vrf.public_key().hash(),
        pledge: terms.pledge,
        cost: terms.cost,
        margin: Margin {
            numerator: terms.margin_basis_points,
            denominator: BASIS_POINTS_PER_UNIT,
        },
        reward_address,
        owners: vec![reward_address.credential.hash()],
    };
    let mut builder = TransactionBuilder::new().add_stake_action(StakeAction::RegisterPool {
        pool_id,
        parameters,
    });
    let key_registration = match find_pool(&wallet, &secrets).await? {
        Some(pool) => secrets.find_key_registration(&pool)?,
        None => {
            builder = builder.add_deposit(wallet.parameters.ledger.pool_deposit);
            Some(secrets.create_key_registration()?)
        }
    };
    if let Some(action) = key_registration {
        builder = builder.add_stake_action(action);
    }
    let builder = add_delegation(&wallet, builder, reward_address, pool_id).await?;
    authority
        .send_transaction(&wallet, builder, vec![KeyRole::Cold, KeyRole::Stake])
        .await
}

async fn endorse_proposal(proposal: ParameterProposal, signers: Signers) -> Result<()> {
    let (authority, secrets, mut wallet) = signers.open().await?;
    let deadline = set_endorsement_deadline(proposal.epoch, &mut wallet).await?;
    // The changes apply on top of any that are already scheduled.
    let path = format!("/v1/parameters?slot={deadline}");
    let parameters: Parameters = wallet.api.get_json(&path).await?;
    // Only a node that can change the timing has this route.
    let changed = match (proposal.changes.keys()).any(|name| name.starts_with(TIMING_PREFIX)) {
        true => {
            let report: TimingReport = wallet.api.get_json("/v1/timing").await?;
            parameters.apply_proposal(&report.constraints, &proposal.changes)?
        }
        false => parameters.apply_changes(&proposal.changes)?,
    };
    let version = changed.protocol_version;
    ensure!(
        version.is_supported(),
        "protocol_version={version} would stop every node of this release, which implements versions up to {}; Cardano's version is ledger.protocol_version",
        ProtocolVersion::LATEST
    );
    ensure!(
        version == parameters.protocol_version || proposal.changes.len() == 1,
        "endorse protocol_version={version} without other changes, which a release without that version ignores; endorse those once it is active, because a new endorsement replaces the previous one"
    );
    let action = StakeAction::UpdatePool {
        pool_id: secrets.keys.pool_id,
        update: PoolUpdate::Endorsement(proposal),
    };
    authority.send_action(&wallet, action).await
}

fn collect_changes(assignments: Vec<(String, u64)>) -> Result<BTreeMap<String, u64>> {
    let mut changes = BTreeMap::new();
    for (name, value) in assignments {
        ensure!(
            !changes.contains_key(&name),
            "{name} is given more than once"
        );
        changes.insert(name, value);
    }
    Ok(changes)
}

/// Makes the wallet's transactions expire when the endorsements for `epoch` are counted, and returns
/// that slot.
async fn set_endorsement_deadline(epoch: Epoch, wallet: &mut Wallet) -> Result<Slot> {
    let min_epoch = wallet.status.epoch + 2;
    ensure!(
        epoch >= min_epoch,
        "--epoch is {epoch}; the earliest epoch whose parameters can still change is {min_epoch}"
    );
    let constants: serde_json::Value = wallet.api.get_json("/api/v0/genesis").await?;
    let epoch_length_slots = constants["epoch_length"]
        .as_u64()
        .context("/api/v0/genesis has no epoch_length")?;
    let counting_epoch = epoch - 1;
    let deadline = counting_epoch.saturating_mul(epoch_length_slots);
    if deadline < wallet.ttl {
        wallet.ttl = deadline;
        eprintln!(
            "note: this transaction expires at slot {deadline}, when epoch {counting_epoch} starts and endorsements are counted"
        );
    }
    Ok(deadline)
}
