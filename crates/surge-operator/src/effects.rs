//! Describes a transaction to the person who signs it.

use surge_ledger::{
    Coin, Credential, Output, PoolUpdate, RewardAddress, StakeAction, VerifiedTransaction,
};

const LOVELACE_PER_ADA: u128 = 1_000_000;

fn format_coin(lovelace: impl Into<u128>) -> String {
    let lovelace = lovelace.into();
    let ada = format!(
        "{}.{:06}",
        lovelace / LOVELACE_PER_ADA,
        lovelace % LOVELACE_PER_ADA
    );
    format!(
        "{lovelace} lovelace ({} ada)",
        ada.trim_end_matches('0').trim_end_matches('.')
    )
}

/// Prints one line per effect. `input_lovelace` is the only value that the signature does not cover.
pub fn print_effects(transaction: &VerifiedTransaction, input_lovelace: Option<Coin>) {
    println!("Transaction: {}", transaction.id());
    if let Some(ttl) = transaction.ttl() {
        println!("Valid before slot: {ttl}");
    }
    for input in transaction.inputs() {
        println!("Input: {input}");
    }
    let outputs = transaction.decode_outputs();
    for output in &outputs {
        println!(
            "Output: {} to {}",
            format_coin(output.coin()),
            output.address()
        );
        for (asset, quantity) in output.value().assets {
            println!("  with {quantity} of asset {asset}");
        }
    }
    for (asset, quantity) in transaction.decode_contents().mints {
        println!("Mint: {quantity} of asset {asset}");
    }
    println!("Fee: {}", format_coin(transaction.fee()));
    if let Some(deposit) = input_lovelace.map(|sum| compute_net_deposit(transaction, sum)) {
        let label = if deposit < 0 {
            "Refunded deposits"
        } else {
            "Deposits"
        };
        println!(
            "{label}: {}, by the builder's sum of the inputs",
            format_coin(deposit.unsigned_abs())
        );
    }
    let network_id = outputs
        .first()
        .map_or(0, |output| output.address().network_id());
    for action in transaction.stake_actions() {
        println!("Action: {}", describe_action(action, network_id));
    }
}

fn compute_net_deposit(transaction: &VerifiedTransaction, input_lovelace: Coin) -> i128 {
    let withdrawals = transaction
        .stake_actions()
        .iter()
        .map(|action| match action {
            StakeAction::Withdraw { amount, .. } => *amount,
            _ => 0,
        });
    let consumed: i128 = withdrawals.chain([input_lovelace]).map(i128::from).sum();
    let produced: i128 = transaction
        .decode_outputs()
        .iter()
        .map(Output::coin)
        .chain([transaction.fee()])
        .map(i128::from)
        .sum();
    consumed - produced
}

fn describe_action(action: &StakeAction, network_id: u8) -> String {
    let get_account = |&credential: &Credential| RewardAddress {
        network_id,
        credential,
    };
    let format_detail = |name, amount: &Option<Coin>| {
        amount
            .map(|amount| format!("{name}: {}", format_coin(amount)))
            .into_iter()
            .collect()
    };
    let (summary, details): (String, Vec<String>) = match action {
        StakeAction::Withdraw { address, amount } => (
            format!("withdraw {} from {address}", format_coin(*amount)),
            vec![],
        ),
        StakeAction::Register {
            credential,
            deposit,
        } => (
            format!("open account {}", get_account(credential)),
            format_detail("deposit", deposit),
        ),
        StakeAction::Deregister { credential, refund } => (
            format!("close account {}", get_account(credential)),
            format_detail("refund", refund),
        ),
        StakeAction::Delegate {
            credential,
            pool_id,
        } => (
            format!("delegate {} to pool {pool_id}", get_account(credential)),
            vec![],
        ),
        StakeAction::RegisterPool {
            pool_id,
            parameters,
        } => {
            let margin = parameters.margin;
            let mut details = vec![
                format!("pledge: {}", format_coin(parameters.pledge)),
                format!("cost: {}", format_coin(parameters.cost)),
                format!(
                    "margin: {}%",
                    100.0 * margin.numerator as f64 / margin.denominator as f64
                ),
                format!("VRF key hash: {}", parameters.vrf_key_hash),
                format!("rewards to: {}", parameters.reward_address),
            ];
            details.extend(
                parameters
                    .owners
                    .iter()
                    .map(|&hash| format!("owner: {}", get_account(&Credential::Key(hash)))),
            );
            (format!("register or update pool {pool_id}"), details)
        }
        StakeAction::RetirePool { pool_id, epoch } => (
            format!("retire pool {pool_id} at the start of epoch {epoch}"),
            vec![],
        ),
        StakeAction::UpdatePool {
            pool_id,
            update: PoolUpdate::Keys(keys),
        } => (
            format!("set the keys of pool {pool_id}"),
            vec![
                format!("voting key: {}", keys.voting_key),
                format!("node key: {}", keys.node_key),
            ],
        ),
        StakeAction::UpdatePool {
            pool_id,
            update: PoolUpdate::Endorsement(proposal),
        } => (
            format!(
                "endorse, as pool {pool_id}, these values from epoch {}",
                proposal.epoch
            ),
            // Escaping keeps control characters in a name from rewriting the terminal.
            proposal
                .changes
                .iter()
                .map(|(name, value)| format!("{}: {value}", name.escape_default()))
                .collect(),
        ),
    };
    [vec![summary], details].concat().join("\n  ")
}
