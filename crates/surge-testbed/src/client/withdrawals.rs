//! Finds the rows that a node reported as included, and after a rollback as pending again.

use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use surge_consensus::BlockHash;

use super::{Client, NodeView};
use crate::record::{Answer, NodeEventKind};

impl Client {
    /// Returns their indexes in ascending order. A row that the replacing blocks include in the same
    /// change of the chain was never pending again.
    pub(super) fn list_withdrawn_rows(&self) -> Vec<u32> {
        let iter_rows = |hashes: &[BlockHash]| {
            let blocks = Vec::from_iter(hashes.iter().filter_map(|hash| self.blocks.get(hash)));
            blocks.into_iter().flat_map(|block| block.iter_rows())
        };
        let mut withdrawn_rows = Vec::new();
        for (change, nodes) in self.group_nodes_by_chain_change() {
            let kept_rows: HashSet<_> = iter_rows(&change.added).collect();
            withdrawn_rows.extend(iter_rows(&change.removed).filter(|row| {
                !kept_rows.contains(row)
                    && self.rows[*row].iter_attempts().any(|attempt| {
                        attempt.answer == Answer::Admitted && nodes.contains(&attempt.node)
                    })
            }));
        }
        let indexes = withdrawn_rows.into_iter().map(|row| row as u32);
        indexes.sorted_unstable().dedup().collect()
    }

    fn group_nodes_by_chain_change(&self) -> HashMap<ChainChange, HashSet<u16>> {
        let mut groups = HashMap::<_, HashSet<_>>::default();
        for (node, observed) in (0..).zip(&self.nodes) {
            let (mut view, events) = (NodeView::default(), &observed.record.events);
            for (index, event) in events.iter().enumerate() {
                if let NodeEventKind::Rollback(point) = event.kind {
                    let removed = view.chain.iter().skip(point.height as usize);
                    // A block's time is that of its execution, and a rollback's that of its event.
                    let added = events[index + 1..]
                        .iter()
                        .map_while(|next| match next.kind {
                            NodeEventKind::Block { point, .. } if next.at_ms <= event.at_ms => {
                                Some(point.hash)
                            }
                            _ => None,
                        });
                    let change = ChainChange {
                        removed: removed.map(|point| point.hash).collect(),
                        added: added.collect(),
                    };
                    groups.entry(change).or_default().insert(node);
                }
                view.apply_event(&event.kind);
            }
        }
        groups
    }
}

/// The blocks that left and joined a node's executed chain at one instant.
#[derive(PartialEq, Eq, Hash)]
struct ChainChange {
    removed: Vec<BlockHash>,
    added: Vec<BlockHash>,
}
