//! Valid transactions that no other node has seen, and the genesis outputs that pay for them.

use std::sync::Arc;

use surge_consensus::{Bundle, EbData, EbProposal, ManifestEntry, VerifiedBundle};
use surge_crypto::{Hash32, ed25519};
use surge_ledger::{
    Address, Coin, GenesisOutput, Lane, Slot, TEST_NETWORK_ID, TransactionBuilder, Value,
    VerifiedTransaction, Work, verify_transaction,
};

use super::Context;

const MAX_TRANSACTION_BYTES: u64 = 15_000;
/// A smaller remainder of a block stays unused.
const MIN_TRANSACTION_BYTES: u64 = 500;
/// Covers a transaction's rounding, its bundle's header and its manifest entry.
const OVERHEAD_BYTES: u64 = 250;
/// Pays the fees of the largest endorser block.
const OUTPUT_COIN: Coin = 100_000_000_000;

/// What a genesis output pays for. Each use has one output per slot, so no two of one chain conflict.
#[derive(Clone, Copy, strum::EnumCount)]
pub(super) enum Fund {
    Body,
    FirstAnnouncement,
    FollowUp,
}

fn derive_key() -> ed25519::SecretKey {
    ed25519::SecretKey::from_seed(&Hash32::digest(b"surge/testbed/unseen").0)
}

fn create_genesis_output(count: u16) -> GenesisOutput {
    let address = Address::from_key(TEST_NETWORK_ID, &derive_key().public_key());
    GenesisOutput::new(address, Value::from_coin(OUTPUT_COIN), count)
}

/// Returns the first outputs of a genesis, for faults that end within `slot_count` slots.
pub fn list_genesis_outputs(slot_count: u16) -> Vec<GenesisOutput> {
    vec![create_genesis_output(slot_count); <Fund as strum::EnumCount>::COUNT]
}

/// Builds a chain of transactions within `max_bytes` and `max_work`, and returns it with its work.
pub(super) fn build_transactions(
    context: &Context,
    fund: Fund,
    slot: Slot,
    (mut max_bytes, max_work): (u64, Work),
) -> Option<(Vec<Arc<VerifiedTransaction>>, Work)> {
    let (config, tip, key) = (&context.config, context.view.as_ref()?.tip(), derive_key());
    let parameters = tip.praos.get_parameters(config, slot);
    let batch_context =
        config.create_batch_context(parameters, slot, config.get_epoch(slot), Lane::Endorser);
    let mut batch = tip.ledger.begin_batch(&parameters.ledger, batch_context);
    batch.set_work_limit(max_work);
    let funds = create_genesis_output(u16::MAX);
    let mut input = funds.iter_outputs(fund as usize).nth(slot as usize)?;
    let mut transactions = Vec::new();
    while max_bytes >= MIN_TRANSACTION_BYTES + OVERHEAD_BYTES {
        let size = (max_bytes - OVERHEAD_BYTES).min(MAX_TRANSACTION_BYTES);
        let builder = TransactionBuilder::new()
            .add_input(input.0, &input.1)
            .pad_to(size as usize);
        let unsigned = builder
            .balance(&parameters.ledger, &funds.address, 1)
            .ok()?;
        input = unsigned.get_outputs().pop()?;
        let transaction = verify_transaction(&unsigned.sign(&[&key]).bytes).ok()?;
        if batch.apply(&transaction).is_err() {
            break;
        }
        max_bytes -= size + OVERHEAD_BYTES;
        transactions.push(transaction);
    }
    (!transactions.is_empty()).then(|| (transactions, batch.applied_work()))
}

/// Appends up to `max_bytes` of unseen bundles to an EB, as far as its budgets allow.
pub(super) fn extend_endorser_block(
    context: &Context,
    fund: Fund,
    slot: Slot,
    max_bytes: u64,
    proposal: &mut EbProposal,
    data: &mut Arc<EbData>,
) -> Option<()> {
    let config = &context.config;
    let parameters = context
        .view
        .as_ref()?
        .tip()
        .praos
        .get_parameters(config, slot);
    let spare_bytes = parameters.max_eb_bytes.saturating_sub(
        proposal
            .eb
            .referenced_bytes()
            .max(proposal.eb.transaction_bytes.into()),
    );
    // The other half is for the transactions that the EB already has.
    let max_work =
        (parameters.get_work_limits().max_eb_ns / 2).min(proposal.work_level.unwrap_or(Work::MAX));
    let max_bytes = max_bytes.min(spare_bytes).min(proposal.budget_level);
    let (transactions, work) = build_transactions(context, fund, slot, (max_bytes, max_work))?;
    let (mut entries, mut bundles) = (data.manifest.entries().to_vec(), data.bundles.to_vec());
    for transaction in transactions {
        let encodings = vec![transaction.bytes().clone()];
        let bundle = Bundle::sign(config, &context.keys.node_key, slot, false, encodings);
        entries.push(ManifestEntry::new(&bundle, [0]));
        bundles.push(Arc::new(VerifiedBundle {
            bundle,
            transactions: vec![transaction],
        }));
    }
    *data = Arc::new(EbData::new(entries, bundles));
    let previous = std::mem::replace(&mut proposal.eb, data.get_reference());
    proposal.budget_level -= proposal.eb.referenced_bytes() - previous.referenced_bytes();
    proposal.work_level = proposal.work_level.map(|level| level - work);
    Some(())
}
