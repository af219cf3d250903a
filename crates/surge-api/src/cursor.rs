//! A client's position on the chain, from which its next events are computed.
//!
//! There is no event log. A client can therefore resume after any delay, across restarts and on
//! another node, and a slow client costs no memory. The simulator's clients use the same code.

use std::{fmt, str::FromStr};

use surge_consensus::{BlockHash, ChainConfig, Height};
use surge_protocol::ChainView;

use super::types::BlockPoint;

/// One state of a node's chain.
pub trait CursorSource {
    type Error;

    fn view(&self) -> &ChainView;

    /// Returns the block at `height`, which is below the view's confirmed block.
    fn get_stored_point(&self, height: Height) -> Result<BlockPoint, Self::Error>;

    /// Returns the parent of a block that the node has adopted, even if it was rolled back since.
    fn find_parent_hash(&self, hash: &BlockHash) -> Option<BlockHash>;

    fn get_point(&self, height: Height) -> Result<BlockPoint, Self::Error> {
        match self.view().get_block(height) {
            Some(block) => Ok(block.as_ref().into()),
            None => self.get_stored_point(height),
        }
    }

    fn contains_block(&self, height: Height, hash: BlockHash) -> Result<bool, Self::Error> {
        Ok(height <= self.view().tip().height && self.get_point(height)?.hash == hash)
    }
}

/// One change of a client's position.
#[derive(Clone, Copy, Debug)]
pub enum CursorStep {
    Block {
        point: BlockPoint,
        parent_hash: BlockHash,
    },
    Rollback(BlockPoint),
    Confirmation(BlockPoint),
}

/// The tip and the confirmed height that a client knows. Its text form is the id of an event.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Cursor {
    confirmed_height: Height,
    height: Height,
    hash: BlockHash,
    /// The client has requested no event about a lower block.
    min_height: Height,
    /// The number of restart statements that the chain had for the client.
    era_index: usize,
}

impl Cursor {
    /// Starts after the block `confirmed`, and omits the blocks below `min_height`.
    pub fn new(confirmed: BlockPoint, min_height: Height) -> Self {
        Self {
            confirmed_height: confirmed.height,
            height: confirmed.height,
            hash: confirmed.hash,
            min_height,
            era_index: 0,
        }
    }

    /// Marks a new cursor as one of the current era of `config`.
    pub fn with_era(self, config: &ChainConfig) -> Self {
        Self {
            era_index: config.restarts().len(),
            ..self
        }
    }

    /// Moves a client's cursor to the current era. Fails if a restart has undone a block that the
    /// client knows as confirmed, because no event can express that.
    pub fn enter_era(self, config: &ChainConfig) -> Result<Self, String> {
        match config.find_last_shared_block(self.era_index) {
            _ if self.era_index > config.restarts().len() => {
                Err("Last-Event-ID is from after a restart that this node has not installed".into())
            }
            Some(shared) if self.confirmed_height > shared.height => Err(format!(
                "a restart of the chain has undone the confirmed blocks above height {}; discard them, and subscribe with from_height={} and without Last-Event-ID",
                shared.height,
                shared.height + 1
            )),
            _ => Ok(self.with_era(config)),
        }
    }

    /// Starts after `block` of a chain that is confirmed up to `confirmed_height`.
    pub fn resume(block: BlockPoint, confirmed_height: Height) -> Self {
        Self {
            confirmed_height: confirmed_height.min(block.height),
            ..Self::new(block, 0)
        }
    }

    /// The lowest height that a later block or confirmation step can have.
    pub fn next_height(&self) -> Height {
        self.confirmed_height.saturating_add(1).max(self.min_height)
    }

    /// The lowest height that a later block step can have while `chain` does not roll back.
    pub fn find_next_block_height<S: CursorSource>(&self, chain: &S) -> Result<Height, S::Error> {
        let mut cursor = *self;
        Ok(match cursor.roll_back(chain)? {
            Some(shared) => (shared.height + 1).max(self.min_height),
            None => self.next_height(),
        })
    }

    /// Moves toward the state of `chain` until the next step that the client has requested.
    pub fn advance<S: CursorSource>(
        &mut self,
        chain: &S,
        is_synced: bool,
    ) -> Result<Option<CursorStep>, S::Error> {
        let last_omitted = self
            .min_height
            .saturating_sub(1)
            .min(chain.view().confirmed.height);
        if self.height < last_omitted {
            *self = Self {
                era_index: self.era_index,
                ..Self::new(chain.get_point(last_omitted)?, self.min_height)
            };
        }
        loop {
            let previous_height = self.height;
            let step = self.take_step(chain, is_synced)?;
            let affected_height = match step {
                None => return Ok(None),
                Some(CursorStep::Rollback(_)) => previous_height,
                Some(CursorStep::Block { point, .. } | CursorStep::Confirmation(point)) => {
                    point.height
                }
            };
            if affected_height >= self.min_height {
                return Ok(step);
            }
        }
    }

    fn take_step<S: CursorSource>(
        &mut self,
        chain: &S,
        is_synced: bool,
    ) -> Result<Option<CursorStep>, S::Error> {
        let tip_height = chain.view().tip().height;
        if tip_height < self.confirmed_height || (tip_height < self.height && !is_synced) {
            // The client is ahead of this node, which is no evidence of a rollback.
            return Ok(None);
        }
        if !chain.contains_block(self.height, self.hash)? {
            return Ok(self.roll_back(chain)?.map(CursorStep::Rollback));
        }
        if self.confirmed_height < self.height.min(chain.view().confirmed.height) {
            let point = chain.get_point(self.confirmed_height + 1)?;
            self.confirmed_height = point.height;
            return Ok(Some(CursorStep::Confirmation(point)));
        }
        if self.height == tip_height {
            return Ok(None);
        }
        let (point, parent_hash) = (chain.get_point(self.height + 1)?, self.hash);
        (self.height, self.hash) = (point.height, point.hash);
        Ok(Some(CursorStep::Block { point, parent_hash }))
    }

    /// Moves to the fork point if this node has seen the client's fork, and otherwise to the
    /// client's confirmed block, once this node has confirmed it too.
    fn roll_back<S: CursorSource>(&mut self, chain: &S) -> Result<Option<BlockPoint>, S::Error> {
        let (mut height, mut hash) = (self.height, self.hash);
        while !chain.contains_block(height, hash)? {
            match chain
                .find_parent_hash(&hash)
                .filter(|_| height > self.confirmed_height)
            {
                Some(parent_hash) => (height, hash) = (height - 1, parent_hash),
                None if chain.view().confirmed.height < self.confirmed_height => return Ok(None),
                None => {
                    height = self.confirmed_height;
                    break;
                }
            }
        }
        let point = chain.get_point(height)?;
        (self.height, self.hash) = (point.height, point.hash);
        Ok(Some(point))
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{}-{}-{}",
            self.confirmed_height, self.height, self.hash
        )?;
        if self.min_height.saturating_sub(1) > self.confirmed_height {
            write!(formatter, "-{}", self.min_height)?;
        }
        if self.era_index > 0 {
            write!(formatter, "@{}", self.era_index)?;
        }
        Ok(())
    }
}

impl FromStr for Cursor {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (position, era_index) = text.split_once('@').unwrap_or((text, "0"));
        let parse_parts = |mut parts: std::str::SplitN<'_, char>| {
            let cursor = Self {
                confirmed_height: parts.next()?.parse().ok()?,
                height: parts.next()?.parse().ok()?,
                hash: parts.next()?.parse().ok()?,
                min_height: parts.next().unwrap_or("0").parse().ok()?,
                era_index: era_index.parse().ok()?,
            };
            (cursor.confirmed_height <= cursor.height).then_some(cursor)
        };
        parse_parts(position.splitn(4, '-'))
            .ok_or_else(|| format!("Last-Event-ID `{text}` is not the id of an event"))
    }
}
