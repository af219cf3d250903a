//! Fills the work limits of each ranking block and endorser block with unseen scripts.

use surge_protocol::Event;

use super::{
    Behavior, Context, get_draft,
    unseen::{self, Content},
    unseen_body::UnseenBodies,
};
use crate::workload::COSTLY_SCRIPT;

pub struct CostlyBlocks(UnseenBodies);

impl CostlyBlocks {
    pub fn new() -> Self {
        Self(UnseenBodies {
            is_void: false,
            content: Content::Script(COSTLY_SCRIPT.clone()),
        })
    }
}

impl Behavior for CostlyBlocks {
    fn filter_event(&mut self, context: &mut Context, event: Event) -> Option<Event> {
        let mut event = self.0.filter_event(context, event)?;
        if let Some(draft) = get_draft(&mut event)
            && unseen::extend_endorser_block(context, &self.0.content, draft, u64::MAX).is_some()
        {
            context.count_action("costly_eb");
        }
        Some(event)
    }
}
