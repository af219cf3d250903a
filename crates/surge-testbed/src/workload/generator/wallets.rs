//! What a trader's wallet puts into a transaction: its addresses, its keys and its payments.
//!
//! With padding, a wallet has one key and pays one amount. Without it, the content decides how well a
//! transaction packs, so it varies as that of real wallets does.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use surge_crypto::{Hash32, ed25519};
use surge_ledger::{Address, Credential, Output, TEST_NETWORK_ID, Value};

use super::{LoadGenerator, holdings::ExpectedOutput};
use crate::workload::{
    Workload,
    funds::{Account, MAX_STABLECOIN_PAYMENT, MIN_OUTPUT_COIN},
    row::{Row, RowKind},
};

/// Without padding, one in this many traders uses a new key for each output.
const ROTATING_TRADER_STRIDE: u32 = 5;
/// Without padding, this share of the payments includes stablecoins.
const STABLECOIN_PAYMENT_FRACTION: f64 = 1.0 / 3.0;

/// The keys that sign one transaction.
pub(super) struct Signers {
    /// Whether the keys that its row implies are among them.
    has_account_keys: bool,
    single_use_keys: Vec<ed25519::SecretKey>,
}

impl Signers {
    pub fn list_keys<'a>(
        &'a self,
        workload: &'a Workload,
        row: &Row,
    ) -> Vec<&'a ed25519::SecretKey> {
        let account_keys = self
            .has_account_keys
            .then(|| workload.list_signing_keys(row));
        account_keys
            .into_iter()
            .flatten()
            .chain(&self.single_use_keys)
            .collect()
    }
}

/// Returns the key of the outputs that `account` receives from the row at `row_index`.
fn derive_single_use_key(account: &Account, row_index: u32) -> ed25519::SecretKey {
    let parts = [&account.key_hash.0[..], &row_index.to_le_bytes()];
    ed25519::SecretKey::from_seed(&Hash32::digest_parts("surge/load/single-use-key", &parts).0)
}

/// Returns an amount whose logarithm is uniform. Half of them have two significant digits, like typed ones.
fn draw_amount(rng: &mut ChaCha8Rng, min: u64, max: u64) -> u64 {
    let amount = (min as f64 * libm::pow(max as f64 / min as f64, rng.random())) as u64;
    let step = match rng.random() {
        true => 10_u64.pow(amount.ilog10().saturating_sub(1)),
        false => 1,
    };
    (amount - amount % step).clamp(min, max)
}

impl LoadGenerator<'_> {
    /// Returns the address at which `trader` receives an output of the current row.
    fn create_trader_address(&self, trader: u32) -> Address {
        let account = &self.workload.funds.traders[&trader];
        if self.workload.has_padding
            || trader % ROTATING_TRADER_STRIDE != ROTATING_TRADER_STRIDE / 2
        {
            return account.address.clone();
        }
        let key_hash = derive_single_use_key(account, self.row_index as u32)
            .public_key()
            .hash();
        Address::new(
            TEST_NETWORK_ID,
            Credential::Key(key_hash),
            account.address.stake_credential(),
        )
    }

    pub(super) fn create_change_address(&self, row: &Row) -> Address {
        match row.kind.is_signed_by_trader() {
            true => self.create_trader_address(row.trader),
            false => self.workload.funds.get_signer(row).address.clone(),
        }
    }

    /// Returns the output with which the current row, a transfer, pays `recipient`.
    pub(super) fn create_transfer_output(&self, recipient: u32) -> Output {
        let funds = &self.workload.funds;
        let mut value = Value::from_coin(funds.unit_coin);
        if !self.workload.has_padding {
            let mut rng = ChaCha8Rng::seed_from_u64(self.row_index as u64);
            value.coin = draw_amount(&mut rng, MIN_OUTPUT_COIN / 2, funds.unit_coin);
            if rng.random_bool(STABLECOIN_PAYMENT_FRACTION) {
                let quantity = draw_amount(
                    &mut rng,
                    MAX_STABLECOIN_PAYMENT / 5_000,
                    MAX_STABLECOIN_PAYMENT,
                );
                value = value.with_asset(funds.stablecoin.clone(), quantity);
            }
        }
        Output::new(&self.create_trader_address(recipient), &value)
    }

    pub(super) fn select_signers(&self, row: &Row, inputs: &[ExpectedOutput]) -> Signers {
        let account = self.workload.funds.get_signer(row);
        let is_single_use = |input: &&ExpectedOutput| matches!(input.output.payment_credential(), Credential::Key(hash) if hash != account.key_hash);
        let mut creating_rows = Vec::from_iter(
            inputs
                .iter()
                .filter(is_single_use)
                .filter_map(|input| input.row_index),
        );
        let has_account_keys =
            creating_rows.len() < inputs.len() || row.kind == RowKind::Endorsement;
        // A trader that pays itself has two outputs with one key.
        creating_rows.sort_unstable();
        creating_rows.dedup();
        Signers {
            has_account_keys,
            single_use_keys: creating_rows
                .into_iter()
                .map(|index| derive_single_use_key(account, index))
                .collect(),
        }
    }
}
