//! `surge stake`.

use anyhow::{Context, Result, ensure};
use surge_api::types::Account;
use surge_crypto::ed25519;
use surge_ledger::{PoolId, RewardAddress, StakeAction, TransactionBuilder};

use super::key::get_reward_address;
use super::wallet::{Wallet, WalletOptions};

#[derive(clap::Subcommand)]
pub enum StakeCommand {
    /// Delegates the wallet's stake to a pool. The first time, it also registers the account.
    Delegate {
        /// The pool's id, in hexadecimal or bech32.
        #[arg(long, value_name = "ID", value_parser = PoolId::parse_text)]
        pool: PoolId,
        #[command(flatten)]
        wallet: WalletOptions,
    },
    /// Moves the account's rewards to the wallet.
    Withdraw(WalletOptions),
    /// Withdraws the rewards, closes the account and recovers its deposit.
    Deregister(WalletOptions),
}

impl StakeCommand {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Delegate { pool, wallet } => {
                let wallet = wallet.open().await?;
                let (key, address) = require_stake_key(&wallet)?;
                let builder =
                    add_delegation(&wallet, TransactionBuilder::new(), address, pool).await?;
                wallet.send_transaction(builder, &[key]).await
            }
            Self::Withdraw(wallet) => withdraw_rewards(&wallet.open().await?, false).await,
            Self::Deregister(wallet) => withdraw_rewards(&wallet.open().await?, true).await,
        }
    }
}

/// Adds the certificates that delegate the account at `address`, registering it if necessary.
pub async fn add_delegation(
    wallet: &Wallet,
    mut builder: TransactionBuilder,
    address: RewardAddress,
    pool_id: PoolId,
) -> Result<TransactionBuilder> {
    let credential = address.credential;
    if find_account(wallet, address).await?.is_none() {
        let deposit = Some(wallet.parameters.ledger.key_deposit);
        builder = builder.add_stake_action(StakeAction::Register {
            credential,
            deposit,
        });
    }
    Ok(builder.add_stake_action(StakeAction::Delegate {
        credential,
        pool_id,
    }))
}

async fn withdraw_rewards(wallet: &Wallet, closes_account: bool) -> Result<()> {
    let (key, address) = require_stake_key(wallet)?;
    let builder = create_withdrawal(wallet, address, closes_account).await?;
    wallet.send_transaction(builder, &[key]).await
}

/// Starts a transaction that withdraws the whole balance of the account at `address`.
pub async fn create_withdrawal(
    wallet: &Wallet,
    address: RewardAddress,
    closes_account: bool,
) -> Result<TransactionBuilder> {
    let account = find_account(wallet, address)
        .await?
        .with_context(|| format!("account {address} is not registered"))?;
    ensure!(
        account.rewards > 0 || closes_account,
        "account {address} has no rewards to withdraw"
    );
    let mut builder = TransactionBuilder::new().add_stake_action(StakeAction::Withdraw {
        address,
        amount: account.rewards,
    });
    if closes_account {
        builder = builder.add_stake_action(StakeAction::Deregister {
            credential: address.credential,
            refund: Some(account.deposit),
        });
    }
    Ok(builder)
}

fn require_stake_key(wallet: &Wallet) -> Result<(&ed25519::SecretKey, RewardAddress)> {
    let key = wallet
        .keys
        .stake
        .as_ref()
        .context("this command requires --stake-key")?;
    Ok((key, get_reward_address(wallet.network_id(), key)))
}

async fn find_account(wallet: &Wallet, address: RewardAddress) -> Result<Option<Account>> {
    wallet
        .api
        .find_json(&format!("/v1/accounts/{address}"))
        .await
}
