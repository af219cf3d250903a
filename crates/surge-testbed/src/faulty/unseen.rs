//! Valid transactions that no other node has seen, and the genesis outputs that pay for them.

use std::sync::Arc;

use surge_consensus::{
    Bundle, CommittedEb, EbCommit, EbData, EbProposal, ManifestEntry, VerifiedBundle, budget,
};
use surge_crypto::{Hash32, ed25519};
use surge_ledger::{
    Address, Coin, GenesisOutput, Slot, TEST_NETWORK_ID, TransactionBuilder, Value,
    VerifiedTransaction, Work, costly::CostlyScript, verify_transaction,
};

use surge_protocol::production::Draft;

use super::Context;

const MAX_TRANSACTION_BYTES: u64 = 15_000;
/// A smaller remainder of a block stays unused.
const MIN_TRANSACTION_BYTES: u64 = 500;
/// Covers a transaction's rounding, its bundle's header and its manifest entry.
const OVERHEAD_BYTES: u64 = 250;
/// Exceeds the work of reading and spending one input.
const INPUT_WORK: Work = 100_000;
/// Pays the fees of the largest endorser block.
const OUTPUT_COIN: Coin = 100_000_000_000;

/// What a genesis output pays for. Each use has one output per slot, so no two of one chain conflict.
#[derive(Clone, Copy, strum::EnumCount)]
pub(super) enum Fund {
    Body,
    EndorserBlock,
}

/// What makes the transactions a burden.
pub(super) enum Content {
    Padding,
    Script(CostlyScript),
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
    content: &Content,
    fund: Fund,
    slot: Slot,
    (mut max_bytes, max_work): (u64, Work),
) -> Option<(Vec<Arc<VerifiedTransaction>>, Work)> {
    let (config, tip, key) = (&context.config, context.view.as_ref()?.tip(), derive_key());
    let parameters = tip.praos.get_parameters(config, slot);

    let funds = create_genesis_output(u16::MAX);
    let mut input = funds.iter_outputs(fund as usize).nth(slot as usize)?;
    // A draft may be for a slot after the end of the fault, which has no output.
    tip.ledger.get_output(&input.0)?;
    // No block has slot 0, so this output stays unspent.
    let (collateral, _) = funds.iter_outputs(fund as usize).next()?;
    let (mut transactions, mut total_work) = (Vec::new(), 0);
    while max_bytes >= MIN_TRANSACTION_BYTES + OVERHEAD_BYTES {
        let builder = TransactionBuilder::new().add_input(input.0, &input.1);
        let (builder, size) = match content {
            Content::Padding => {
                let size = (max_bytes - OVERHEAD_BYTES).min(MAX_TRANSACTION_BYTES);
                (builder.pad_to(size as usize), size)
            }
            Content::Script(script) => (script.add_to(builder, collateral), MIN_TRANSACTION_BYTES),
        };
        let unsigned = builder
            .balance(&parameters.ledger, &funds.address, 1)
            .ok()?;
        input = unsigned.get_outputs().pop()?;
        let transaction = verify_transaction(&unsigned.sign(&[&key]).bytes).ok()?;
        let work = transaction.get_stateless_work() + INPUT_WORK;
        if work > max_work - total_work {
            break;
        }
        total_work += work;
        max_bytes -= size + OVERHEAD_BYTES;
        transactions.push(transaction);
    }
    (!transactions.is_empty()).then_some((transactions, total_work))
}

/// Returns the bundles of up to `max_bytes` of unseen transactions, with their work. They are the
/// same for everyone who has `origin_key`, and a lower limit gives a prefix of them.
pub(super) fn build_bundles(
    context: &Context,
    content: &Content,
    origin_key: &ed25519::SecretKey,
    slot: Slot,
    (max_bytes, max_work): (u64, Work),
) -> Option<(Vec<Arc<VerifiedBundle>>, Work)> {
    let max_bytes = max_bytes - max_bytes % (MAX_TRANSACTION_BYTES + OVERHEAD_BYTES);
    let (transactions, work) = build_transactions(
        context,
        content,
        Fund::EndorserBlock,
        slot,
        (max_bytes, max_work),
    )?;
    let version = context
        .view
        .as_ref()?
        .tip()
        .praos
        .context()
        .parameters
        .protocol_version;
    let bundles = transactions.into_iter().map(|transaction| {
        let bundle = Bundle::sign_for_version(
            &context.config,
            version,
            origin_key,
            slot,
            false,
            vec![transaction.bytes().clone()],
        );
        Arc::new(VerifiedBundle {
            bundle,
            transactions: vec![transaction],
        })
    });
    Some((bundles.collect(), work))
}

/// Gives a block `draft` without an announcement an empty EB, whose parent is the last committed one.
pub(super) fn insert_empty_endorser_block(context: &Context, draft: &mut Draft) -> Option<()> {
    let Draft::Block {
        header,
        body,
        data: data @ None,
        ..
    } = draft
    else {
        return None;
    };
    let (config, tip) = (&context.config, context.view.as_ref()?.tip());
    let parent = match body.commits().last() {
        Some(EbCommit { announcement, .. }) => {
            let anchor = tip.get_anchor(&announcement.anchor)?;
            Some(CommittedEb::new(config, anchor, announcement))
        }
        None => tip.last_committed_eb,
    };
    let (slot, parameters) = (header.slot, tip.praos.get_parameters(config, header.slot));
    let byte_state = parent.map(|eb| (eb.slot, eb.budget_level));
    let work_state = parent.and_then(|eb| Some((eb.slot, eb.work_level?)));
    let empty_data = EbData::new(Vec::new(), Vec::new());
    let eb = empty_data.get_reference();
    header.proposal = Some(EbProposal {
        eb,
        budget_level: budget::get_available_bytes(config, parameters, byte_state, slot)
            .checked_sub(eb.referenced_bytes())?,
        work_level: budget::get_available_work(config, parameters, work_state, slot),
        replaces: None,
        valid_until: None,
    });
    (header.eb_tip, *data) = (parent.map(|eb| eb.id), Some(Arc::new(empty_data)));
    Some(())
}

/// Appends up to `max_bytes` of unseen bundles to the EB of `draft`, as far as its budgets allow.
pub(super) fn extend_endorser_block(
    context: &Context,
    content: &Content,
    draft: &mut Draft,
    max_bytes: u64,
) -> Option<()> {
    let config = &context.config;
    let (slot, proposal, data) = match draft {
        Draft::Block { header, data, .. } => {
            (header.slot, header.proposal.as_mut()?, data.as_mut()?)
        }
        Draft::FollowUp {
            announcement,
            anchor,
            data,
        } => (
            anchor.get_announcement_slot(config, announcement.index),
            &mut announcement.proposal,
            data,
        ),
    };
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
    let transactions = data.bundles.iter().flat_map(|bundle| &bundle.transactions);
    let used_work = transactions
        .map(|transaction| transaction.get_stateless_work() + INPUT_WORK)
        .sum();
    let max_work = parameters
        .get_work_limits()
        .max_eb_ns
        .saturating_sub(used_work)
        .min(proposal.work_level.unwrap_or(Work::MAX));
    let max_bytes = max_bytes.min(spare_bytes).min(proposal.budget_level);
    let (added, work) = build_bundles(
        context,
        content,
        &context.keys.node_key,
        slot,
        (max_bytes, max_work),
    )?;
    // Another fault of this node may have added them.
    let added_hash = added[0].bundle.hash();
    if data
        .bundles
        .iter()
        .any(|verified| verified.bundle.hash() == added_hash)
    {
        return None;
    }
    let (mut entries, mut bundles) = (data.manifest.entries().to_vec(), data.bundles.to_vec());
    entries.extend(
        added
            .iter()
            .map(|verified| ManifestEntry::new(&verified.bundle, [0])),
    );
    bundles.extend(added);
    *data = Arc::new(EbData::new(entries, bundles));
    let previous = std::mem::replace(&mut proposal.eb, data.get_reference());
    proposal.budget_level -= proposal.eb.referenced_bytes() - previous.referenced_bytes();
    proposal.work_level = proposal.work_level.map(|level| level - work);
    Some(())
}
