//! Verifies the installed restart.

use surge_consensus::{Anchor, RestartError, SignedRestart};
use surge_core::{ChainView, Problem};

/// The installed restart. A node with an empty disk learns its committee only from the chain.
#[derive(Debug)]
pub(super) struct InstalledRestart {
    pub restart: SignedRestart,
    /// `None` until a check has failed, or the view has contained the restart block.
    verdict: Option<Result<(), RestartError>>,
}

impl InstalledRestart {
    pub fn new(restart: SignedRestart) -> Self {
        Self {
            restart,
            verdict: None,
        }
    }

    /// Returns false if `anchor` is the restart block, and no quorum of its committee has signed the
    /// statement. The node then neither executes that block nor trusts a snapshot of it, whose state
    /// could name another committee.
    pub fn check_header(&mut self, anchor: &Anchor) -> bool {
        let statement = self.restart.statements.last();
        if statement.is_some_and(|statement| statement.block == anchor.header.hash())
            && let Err(error) = self.restart.verify_certificate(&anchor.context.committee)
        {
            self.verdict = Some(Err(error));
            return false;
        }
        true
    }

    /// Verifies the restart once `view` contains its block.
    ///
    /// The node signs and answers nothing before it has executed that block. It confirms a later one
    /// only with a certificate of the era, whose honest signers have passed this check.
    pub fn check_block(&mut self, view: &ChainView) -> Option<Problem> {
        let statement = self.restart.statements.last()?;
        if self.verdict.is_none()
            && let Some(block) = view.get_block(statement.height)
            && block.hash == statement.block
        {
            self.verdict = Some(self.restart.verify(block).map(drop));
        }
        let error = self.verdict.as_ref()?.as_ref().err()?;
        Some(Problem::RestartStatementInvalid(error.clone()))
    }
}
