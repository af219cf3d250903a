//! A client's position on the chain, from which its next events are computed.
//!
//! There is no event log. A client can therefore resume after any delay, across restarts and on
//! another node, and a slow client costs no memory. The simulator's clients use the same code.

use std::{fmt, str::FromStr};

use surge_consensus::{BlockHash, ChainConfig, Height, RestartStatement};
use surge_core::ChainView;
use surge_crypto::Hash32;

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
    /// The era in which the client got its last event. `None` stands for era 0.
    era_id: Option<Hash32>,
}

impl Cursor {
    /// Starts after the block `confirmed`, and omits the blocks below `min_height`.
    pub fn new(confirmed: BlockPoint, min_height: Height) -> Self {
        Self {
            confirmed_height: confirmed.height,
            height: confirmed.height,
            hash: confirmed.hash,
            min_height,
            era_id: None,
        }
    }

    /// Marks a new cursor as one of the current era of `config`.
    pub fn with_era(self, config: &ChainConfig) -> Self {
        Self {
            era_id: (config.restarts().last()).map(RestartStatement::compute_era_id),
            ..self
        }
    }

    /// Parses the id of an event, and moves it to the current era.
    pub fn parse_resumed(text: &str, config: &ChainConfig) -> Result<Self, String> {
        text.parse::<Self>()?.enter_era(config)
    }

    /// Returns whether `other` has the same tip and confirmed height.
    pub fn has_position_of(&self, other: &Self) -> bool {
        (self.confirmed_height, self.hash) == (other.confirmed_height, other.hash)
    }

    /// Moves a client's cursor to the current era. Fails if a restart has undone a block that the
    /// client knows as confirmed, because no event can express that.
    pub fn enter_era(self, config: &ChainConfig) -> Result<Self, String> {
        let era_index = (config.find_era_index(self.era_id.unwrap_or(config.genesis_hash)))
            .ok_or("the position or Last-Event-ID is from after a restart that this node has not installed")?;
        let shared_height = config.find_last_shared_block(era_index).map(|shared| {
            // A block that precedes the client's era is not on its chain above that era's own restart block.
            let restarts = config.restarts().iter().take(era_index);
            let undone = restarts.filter(|restart| shared.slot < restart.first_slot);
            undone.fold(shared.height, |height, restart| height.min(restart.height))
        });
        match shared_height {
            Some(height) if self.confirmed_height > height => Err(format!(
                "a restart of the chain has undone the confirmed blocks above height {height}; discard them, and subscribe with from_height={} and without Last-Event-ID",
                height + 1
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
                era_id: self.era_id,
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
        if let Some(era_id) = self.era_id {
            write!(formatter, "@{era_id}")?;
        }
        Ok(())
    }
}

impl FromStr for Cursor {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (position, era_id) = text.split_once('@').unzip();
        let parse_parts = |mut parts: std::str::SplitN<'_, char>| {
            let cursor = Self {
                confirmed_height: parts.next()?.parse().ok()?,
                height: parts.next()?.parse().ok()?,
                hash: parts.next()?.parse().ok()?,
                min_height: parts.next().unwrap_or("0").parse().ok()?,
                era_id: era_id.map(str::parse).transpose().ok()?,
            };
            (cursor.confirmed_height <= cursor.height).then_some(cursor)
        };
        parse_parts(position.unwrap_or(text).splitn(4, '-')).ok_or_else(|| {
            format!("the position or Last-Event-ID `{text}` is not that of an event")
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use surge_consensus::{ChainRule, testing::TestNetwork};

    use super::*;

    /// Each restart is the height and the slot of its block, and its first slot.
    fn create_config(restarts: &[(Height, u64, u64)]) -> Arc<ChainConfig> {
        let network = TestNetwork::new(ChainRule::Pipelined, &[1_000_000_000]);
        let create_next = |config: Arc<ChainConfig>, &(height, slot, first_slot)| {
            let statement = RestartStatement {
                height,
                slot,
                ..RestartStatement::new(config.get_era_id(), &network.genesis_block, first_slot)
            };
            let statements = [config.restarts(), &[statement]].concat();
            config.with_restarts(&statements).unwrap()
        };
        restarts.iter().fold(network.config.clone(), create_next)
    }

    /// Resumes the event id of a client that has confirmed `height` in the era of `client`.
    fn resume_stream(client: &ChainConfig, height: Height, node: &ChainConfig) -> Option<String> {
        let cursor: Cursor = (format!("{height}-{height}-{}", "00".repeat(32)).parse()).unwrap();
        let cursor: Cursor = cursor.with_era(client).to_string().parse().unwrap();
        cursor.enter_era(node).err()
    }

    #[test]
    fn cursor_of_a_competing_restart_is_refused() {
        let [client, node] = [7, 5].map(|height| create_config(&[(height, 70, 200)]));
        assert_eq!(resume_stream(&client, 7, &client), None);
        let error = resume_stream(&client, 7, &node).unwrap();
        assert!(error.contains("has not installed"), "{error}");
    }

    #[test]
    fn restart_that_returns_to_a_lost_block_undoes_the_era_in_between() {
        let first = (5, 50, 200);
        let client = create_config(&[first]);
        let node = create_config(&[first, (13, 130, 400)]);
        assert_eq!(resume_stream(&client, 5, &node), None);
        let error = resume_stream(&client, 10, &node).unwrap();
        assert!(error.contains("above height 5"), "{error}");
        let later_node = create_config(&[first, (13, 330, 400)]);
        assert_eq!(resume_stream(&client, 10, &later_node), None);
    }
}
