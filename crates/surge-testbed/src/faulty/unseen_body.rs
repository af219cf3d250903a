//! Fills each ranking block with transactions that no other node has, so that the whole body must
//! cross every link.

use itertools::Itertools;
use surge_consensus::BlockBody;
use surge_ledger::compute_transaction_id;
use surge_protocol::{Event, production::Draft};

use super::{
    Behavior, Context, get_draft,
    unseen::{self, Content, Fund},
};

pub struct UnseenBodies {
    /// Whether the body ends in a missing input, which makes it void after all its work is done.
    pub is_void: bool,
    pub content: Content,
}

impl Behavior for UnseenBodies {
    fn filter_event(&mut self, context: &mut Context, mut event: Event) -> Option<Event> {
        if get_draft(&mut event)
            .and_then(|draft| self.replace_transactions(context, draft))
            .is_some()
        {
            context.count_action(if self.is_void {
                "void_body"
            } else {
                "unseen_body"
            });
        }
        Some(event)
    }
}

impl UnseenBodies {
    fn replace_transactions(&self, context: &Context, draft: &mut Draft) -> Option<()> {
        let Draft::Block {
            header, body, data, ..
        } = draft
        else {
            return None;
        };
        let parameters = context
            .view
            .as_ref()?
            .tip()
            .praos
            .get_parameters(&context.config, header.slot);
        if self.is_void && !context.config.is_execution_deferred(parameters) {
            return None;
        }
        if context.config.chain_rule == surge_consensus::ChainRule::Cip164
            && !body.commits().is_empty()
        {
            return None;
        }
        let max_bytes =
            BlockBody::compute_transaction_capacity(body.commits(), parameters.max_body_bytes);
        let limits = (max_bytes, parameters.get_work_limits().max_body_ns);
        let (mut transactions, _) =
            unseen::build_transactions(context, &self.content, Fund::Body, header.slot, limits)?;
        if self.is_void {
            // The last transaction then precedes the one that creates its input.
            transactions.last_chunk_mut::<2>()?.reverse();
        }
        let dropped_ids = body
            .transactions()
            .iter()
            .flat_map(|bytes| compute_transaction_id(bytes))
            .collect_vec();
        let mut endorsed = data
            .iter()
            .flat_map(|data| data.bundles.iter())
            .flat_map(|bundle| &bundle.transactions);
        if endorsed.any(|transaction| {
            transaction
                .iter_dependencies()
                .any(|input| dropped_ids.contains(&input.transaction_id))
        }) {
            (header.proposal, *data) = (None, None);
        }
        let encodings = transactions
            .iter()
            .map(|transaction| transaction.bytes().clone());
        *body = BlockBody::new(body.commits().to_vec(), encodings.collect());
        Some(())
    }
}
