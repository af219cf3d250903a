//! Block production: leader election, drafting, signing, and release once the signature is on disk.

mod draft;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bytes::Bytes;
use surge_consensus::{
    BlockBody, ChainConfig, ChainRule, EbData, EpochContext, FollowUp, Header, PoolKeys, Timestamp,
    evaluate_leadership,
};
use surge_crypto::codec;
use surge_ledger::Slot;

pub use self::draft::Draft;
use self::draft::Drafter;
use crate::{
    ChainView, Effects, Job, JobClass, Metric, Record, SignedKind, WriteTicket, cost, lane::Lane,
    mempool::Mempool,
};

/// A draft starts this long before its slot, which takes selection out of the block's diffusion time.
const DRAFT_LEAD: Duration = Duration::from_millis(500);

/// A draft for a slot, or `None` if a follow-up would be empty.
#[derive(Clone, Debug)]
pub struct ProductionJobResult {
    slot: Slot,
    pub draft: Option<Box<Draft>>,
}

/// A signed message that is on disk and may be sent.
#[derive(Debug)]
pub(crate) enum Product {
    Block {
        header: Header,
        body: BlockBody,
        data: Option<Arc<EbData>>,
    },
    FollowUp {
        follow_up: FollowUp,
        slot: Slot,
        data: Arc<EbData>,
    },
}

/// The components that a draft reads.
#[derive(Clone, Copy)]
pub(crate) struct Sources<'a> {
    pub view: &'a ChainView,
    pub lane: &'a Lane,
    pub mempool: &'a Mempool,
}

#[derive(Debug)]
pub(crate) struct Producer {
    config: Arc<ChainConfig>,
    /// Every slot up to this one has been considered, or began before the node started.
    checked_slot: Slot,
    /// When the running draft job was spawned.
    draft_start_time: Option<Timestamp>,
    /// A finished draft that waits for its slot to begin.
    ready: Option<(Slot, Box<Draft>)>,
    unwritten: VecDeque<(WriteTicket, Product)>,
    forged_count: u64,
    max_draft_duration: Duration,
}

impl Producer {
    /// Creates a producer that signs for no slot that began at or before `signing_floor`.
    pub fn new(config: Arc<ChainConfig>, signing_floor: Timestamp) -> Self {
        Self {
            checked_slot: config.get_slot(signing_floor),
            config,
            draft_start_time: None,
            ready: None,
            unwritten: VecDeque::new(),
            forged_count: 0,
            max_draft_duration: Duration::ZERO,
        }
    }

    /// Signs a draft whose slot has begun, and starts one if the pool leads an upcoming slot or a
    /// follow-up of its block is due.
    pub fn handle_tick(&mut self, effects: &mut Effects, sources: Sources, keys: &mut PoolKeys) {
        self.release_draft(effects, sources, keys);
        let current_slot = self.config.get_slot(effects.now);
        // A block that is later than Δ would only cause a fork.
        self.checked_slot = self
            .checked_slot
            .max(current_slot.saturating_sub(self.config.consensus.delta_slots));
        while self.checked_slot < self.config.get_slot(effects.now + DRAFT_LEAD)
            && self.ready.is_none()
            && self.draft_start_time.is_none()
            && self.unwritten.is_empty()
        {
            self.checked_slot += 1;
            let slot = self.checked_slot;
            if self.start_block(effects, sources, keys, slot).is_none() {
                self.start_follow_up(effects, sources, keys, slot);
            }
        }
    }

    /// Takes a finished draft. `keys` is `None` while the node must not sign.
    pub fn handle_job_result(
        &mut self,
        effects: &mut Effects,
        sources: Sources,
        keys: Option<&mut PoolKeys>,
        ProductionJobResult { slot, draft }: ProductionJobResult,
    ) {
        let start_time = self.draft_start_time.take().unwrap_or(effects.now);
        self.max_draft_duration = self
            .max_draft_duration
            .max(effects.now.duration_since(start_time));
        self.ready = draft.map(|draft| (slot, draft));
        if let Some(keys) = keys {
            self.release_draft(effects, sources, keys);
        }
    }

    /// Signs the finished draft once its slot has begun. A new tip or EB discards or restarts it.
    fn release_draft(&mut self, effects: &mut Effects, sources: Sources, keys: &mut PoolKeys) {
        let Some((slot, draft)) = self.ready.take() else {
            return;
        };
        let (tip, current_slot) = (sources.view.tip(), self.config.get_slot(effects.now));
        match &*draft {
            _ if slot + 2 * self.config.consensus.delta_slots < current_slot => {}
            Draft::FollowUp { anchor, .. } if anchor.hash() != tip.hash => {}
            Draft::Block { header, .. } if header.parent_hash != tip.hash && tip.slot < slot => {
                self.start_block(effects, sources, keys, slot);
            }
            // An EB was announced after the draft began.
            Draft::Block { header, .. }
                if current_slot <= slot
                    && (sources.lane.find_awaited_tip(effects.now, slot))
                        .is_some_and(|id| header.eb_tip != Some(id))
                    && self.start_block(effects, sources, keys, slot).is_some() => {}
            _ if current_slot < slot => self.ready = Some((slot, draft)),
            _ => self.sign_draft(effects, keys, slot, *draft),
        }
    }

    fn sign_draft(&mut self, effects: &mut Effects, keys: &mut PoolKeys, slot: Slot, draft: Draft) {
        let signed = match draft {
            Draft::Block {
                header,
                body,
                leader_proof,
                data,
            } => Header::sign(&self.config, header, &body, leader_proof, keys)
                .map(|header| {
                    (
                        SignedKind::Header,
                        header.bytes().clone(),
                        Product::Block { header, body, data },
                    )
                })
                .map_err(|error| error.to_string()),
            Draft::FollowUp {
                announcement,
                anchor,
                data,
            } => FollowUp::sign(&self.config, announcement, &anchor, keys)
                .map(|follow_up| {
                    let bytes = Bytes::from(codec::encode(&follow_up));
                    (
                        SignedKind::FollowUp,
                        bytes,
                        Product::FollowUp {
                            follow_up,
                            slot,
                            data,
                        },
                    )
                })
                .map_err(|error| error.to_string()),
        };
        match signed {
            Ok((kind, bytes, product)) => {
                self.forged_count += u64::from(kind == SignedKind::Header);
                let ticket = effects.write_urgently(vec![Record::Signed { kind, slot, bytes }]);
                self.unwritten.push_back((ticket, product));
            }
            Err(error) => tracing::error!(slot, error, "cannot sign with the KES key"),
        }
    }

    pub fn poll_product(&mut self, effects: &Effects) -> Option<Product> {
        let (_, product) = self
            .unwritten
            .pop_front_if(|(ticket, _)| *ticket <= effects.written_ticket)?;
        Some(product)
    }

    pub fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        let duration_us = self.max_draft_duration.as_micros() as u64;
        metrics.extend([
            Metric::new(
                "forged_blocks_total",
                "Ranking blocks that this pool signed",
                self.forged_count,
            ),
            Metric::new(
                "max_forge_microseconds",
                "Longest selection of a block or follow-up",
                duration_us,
            ),
        ]);
    }

    /// Returns `None` if the pool does not lead `slot` on the selected chain.
    fn start_block(
        &mut self,
        effects: &mut Effects,
        sources: Sources,
        keys: &PoolKeys,
        slot: Slot,
    ) -> Option<()> {
        let tip = Some(sources.view.tip()).filter(|tip| tip.slot < slot)?;
        let context = tip.praos.get_epoch_context(&self.config, slot)?;
        let leader_proof =
            evaluate_leadership(&self.config, &context, &keys.pool_id, &keys.vrf, slot)?;
        let plan = sources
            .lane
            .plan_block(effects.now, &context.parameters, slot);
        self.spawn_draft(effects, sources, context, slot, |drafter| {
            Some(drafter.draft_block(plan, leader_proof))
        });
        Some(())
    }

    /// Returns `None` if no follow-up is due at `slot`.
    fn start_follow_up(
        &mut self,
        effects: &mut Effects,
        sources: Sources,
        keys: &PoolKeys,
        slot: Slot,
    ) -> Option<()> {
        let tip = sources.view.tip();
        if self.config.chain_rule != ChainRule::Pipelined
            || tip.header.as_ref()?.issuer() != keys.pool_id
        {
            return None;
        }
        let interval_slots = self
            .config
            .count_slots(self.config.lane.follow_up_interval_ms);
        let index = u16::try_from(slot.checked_sub(tip.slot)? / interval_slots).ok()?;
        if index == 0 || self.config.get_announcement_slot(tip.slot, index) != slot {
            return None;
        }
        let context = tip.praos.context().clone();
        let plan = sources
            .lane
            .plan_follow_up(effects.now, &context.parameters, slot, index)?;
        self.spawn_draft(effects, sources, context, slot, move |drafter| {
            drafter.draft_follow_up(plan, index)
        });
        Some(())
    }

    fn spawn_draft(
        &mut self,
        effects: &mut Effects,
        sources: Sources,
        context: Arc<EpochContext>,
        slot: Slot,
        create_draft: impl FnOnce(&Drafter) -> Option<Draft> + Send + 'static,
    ) {
        let mempool = sources.mempool.get_snapshot();
        let cost =
            cost::SELECT_TRANSACTION * mempool.estimate_transaction_count(&self.config) as u32;
        let drafter = Drafter {
            config: self.config.clone(),
            context,
            tip: sources.view.tip().clone(),
            slot,
            mempool,
        };
        self.draft_start_time = Some(effects.now);
        effects.spawn(Job::new("draft", JobClass::Block, cost, move |_| {
            ProductionJobResult {
                slot,
                draft: create_draft(&drafter).map(Box::new),
            }
        }));
    }
}
