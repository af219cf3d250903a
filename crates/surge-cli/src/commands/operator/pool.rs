//! `surge pool`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use surge_consensus::NodeKeys;
use surge_crypto::{codec, ed25519};
use surge_ledger::{
    Coin, Credential, Epoch, JOINT_ENDORSEMENT_LABEL, Margin, ParameterProposal, PoolParameters,
    PoolUpdate, ProtocolVersion, RewardAddress, StakeAction, TransactionBuilder,
};
use surge_node::api::types::Pool;
use surge_node::read_json;
use surge_testbed::key_file::KeyRole;
use surge_testbed::process::write_json;

use super::parse_assignment;
use super::pool_files::{NODE_KEYS_FILE, PoolDirectory, PoolSecrets, check_absent};
use super::schedule::ScheduleCommand;
use super::stake::add_delegation;
use super::transaction::TransactionFile;
use super::wallet::{Wallet, WalletOptions};

const BASIS_POINTS_PER_UNIT: u64 = 10_000;
const OFFLINE_VALIDITY_MS: u64 = 24 * 3_600_000;

#[derive(clap::Subcommand)]
pub enum PoolCommand {
    /// Generates a pool's keys and prints its id.
    Create(PoolDirectory),
    /// Registers the pool and its keys. For a registered pool, it changes the terms from the next
    /// epoch and cancels a retirement.
    #[command(visible_alias = "update")]
    Register {
        #[command(flatten)]
        terms: PoolTerms,
        #[command(flatten)]
        signers: Signers,
    },
    /// Schedules the pool's retirement, which returns the deposit to its account.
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
        pool: PoolDirectory,
        /// The chain's genesis file.
        #[arg(long, value_name = "FILE")]
        genesis: PathBuf,
    },
    /// Generates new keys for a directory that has only `cold.skey`. Run `update` afterwards.
    Recover {
        #[command(flatten)]
        pool: PoolDirectory,
        /// The chain's genesis file.
        #[arg(long, value_name = "FILE")]
        genesis: PathBuf,
    },
    /// Prints the upcoming slots that the pool leads.
    Schedule(ScheduleCommand),
    /// Generates and registers a voting key, which the committee expects two epochs later.
    RotateVotingKey(Signers),
    /// Endorses a parameter change, which takes effect if 75% of stake endorses the same one.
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
    /// Endorses a protocol version without cold keys, for pools that together have 75% of stake.
    EndorseVersion {
        #[arg(long, value_parser = clap::value_parser!(u16).range(2..=3))]
        version: u16,
        /// The first epoch with the new version: at least two after the current one.
        #[arg(long)]
        epoch: Epoch,
        /// The key file of each pool's node.
        #[arg(required = true, value_name = "KEYS_FILE")]
        key_files: Vec<PathBuf>,
        #[command(flatten)]
        wallet: WalletOptions,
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
            Self::Create(pool) => println!("{}", pool.create_keys()?),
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
            Self::RotateKes { pool, genesis } => {
                pool.replace_kes_key(&read_json(&genesis)?)?;
                eprintln!("Reload the node with the new {NODE_KEYS_FILE}.");
            }
            Self::Recover { pool, genesis } => {
                println!("{}", pool.recover_keys(&read_json(&genesis)?)?)
            }
            Self::Schedule(command) => command.run().await?,
            Self::RotateVotingKey(signers) => {
                let (authority, mut secrets, wallet) = signers.open().await?;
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
            Self::EndorseVersion {
                version,
                epoch,
                key_files,
                wallet,
            } => {
                endorse_jointly(version, epoch, &key_files, &wallet.open().await?).await?;
            }
            Self::Endorse {
                epoch,
                changes,
                signers,
            } => {
                endorse_proposal(
                    ParameterProposal {
                        epoch,
                        changes: changes.into_iter().collect(),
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
        let wallet = match &self.authority.build {
            Some(path) => {
                check_absent(path)?;
                self.wallet.open_with_validity(OFFLINE_VALIDITY_MS).await?
            }
            None => self.wallet.open().await?,
        };
        Ok((self.authority, secrets, wallet))
    }
}

impl Authority {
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
        let unsigned = wallet
            .balance_transaction(builder, 1 + missing_signers.len())
            .await?;
        let cbor = unsigned.sign(&[&wallet.keys.payment]).bytes.into();
        let mut file = TransactionFile {
            cbor,
            missing_signers,
        };
        if let Some(path) = &self.build {
            return write_json(path, &file);
        }
        file.sign(&self.pool)?;
        wallet.submit_transaction(file.cbor).await
    }
}

/// Registers the pool, its keys and its owner's delegation in one transaction.
async fn register_pool(terms: PoolTerms, signers: Signers) -> Result<()> {
    let (authority, secrets, wallet) = signers.open().await?;
    let pool_id = secrets.keys.pool_id;
    let reward_address = RewardAddress {
        network_id: wallet.network_id(),
        credential: Credential::Key(authority.pool.read_owner()?),
    };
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
    let mut builder = TransactionBuilder::new()
        .add_stake_action(StakeAction::RegisterPool {
            pool_id,
            parameters,
        })
        .add_stake_action(secrets.create_key_registration()?);
    if wallet
        .api
        .find_json::<Pool>(&format!("/v1/pools/{pool_id}"))
        .await?
        .is_none()
    {
        builder = builder.add_deposit(wallet.parameters.ledger.pool_deposit);
    }
    let builder = add_delegation(&wallet, builder, reward_address, pool_id).await?;
    authority
        .send_transaction(&wallet, builder, vec![KeyRole::Cold, KeyRole::Stake])
        .await
}

async fn endorse_proposal(proposal: ParameterProposal, signers: Signers) -> Result<()> {
    let (authority, secrets, wallet) = signers.open().await?;
    check_proposal_epoch(proposal.epoch, &wallet)?;
    wallet.parameters.apply_changes(&proposal.changes)?;
    let action = StakeAction::UpdatePool {
        pool_id: secrets.keys.pool_id,
        update: PoolUpdate::Endorsement(proposal),
    };
    authority.send_action(&wallet, action).await
}

async fn endorse_jointly(
    version: u16,
    epoch: Epoch,
    key_files: &[PathBuf],
    wallet: &Wallet,
) -> Result<()> {
    let active_version = wallet.parameters.protocol_version;
    ensure!(
        active_version < ProtocolVersion(version),
        "the chain is already at protocol version {active_version}"
    );
    check_proposal_epoch(epoch, wallet)?;
    let nodes: Vec<NodeKeys> = key_files
        .iter()
        .map(|path| read_json(path))
        .collect::<Result<_, _>>()?;
    check_quorum(&nodes, wallet).await?;
    // The metadatum takes effect only beside a stake action. These two cancel out.
    let stake_key = ed25519::SecretKey::from_seed(&rand::random());
    let credential = Credential::Key(stake_key.public_key().hash());
    let builder = TransactionBuilder::new()
        .add_stake_action(StakeAction::Register {
            credential,
            deposit: None,
        })
        .add_stake_action(StakeAction::Deregister {
            credential,
            refund: None,
        })
        .set_metadata(
            JOINT_ENDORSEMENT_LABEL,
            &codec::decode(&codec::encode(&(version, epoch)))?,
        );
    let keys = nodes.iter().map(|node| &node.node_key).chain([&stake_key]);
    wallet
        .send_transaction(builder, &Vec::from_iter(keys))
        .await
}

/// The ledger ignores a joint endorsement without a quorum, so this reports it beforehand.
async fn check_quorum(nodes: &[NodeKeys], wallet: &Wallet) -> Result<()> {
    let committee: surge_node::api::types::CommitteeReport =
        wallet.api.get_json("/v1/committee").await?;
    let pool_ids = Vec::from_iter(
        nodes
            .iter()
            .flat_map(|node| &node.pool)
            .map(|keys| keys.pool_id),
    );
    let seats = committee
        .seats
        .iter()
        .filter(|seat| pool_ids.contains(&seat.pool_id));
    let signer_stake: u128 = seats.map(|seat| u128::from(seat.stake)).sum();
    let total_stake = u128::from(committee.total_stake);
    ensure!(
        4 * signer_stake >= 3 * total_stake,
        "the pools of the key files have {signer_stake} of {total_stake} lovelace of stake; 75% is required"
    );
    Ok(())
}

fn check_proposal_epoch(epoch: Epoch, wallet: &Wallet) -> Result<()> {
    let min_epoch = wallet.status.epoch + 2;
    ensure!(
        epoch >= min_epoch,
        "--epoch is {epoch}; the earliest epoch whose parameters can still change is {min_epoch}"
    );
    Ok(())
}
