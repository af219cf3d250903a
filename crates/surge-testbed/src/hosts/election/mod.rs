//! Decides which member of each sender group sends the group's rows.
//!
//! The sender is the first live member whose node is ready, or else the first live member. The
//! members need not agree: two senders submit the same transactions, which land once.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::shard::{Member, ShardMap};
use crate::record::RunTime;

/// A member counts as down after three lost heartbeats.
const HEARTBEAT_TIMEOUT_MS: RunTime = 3_500;
/// A node is ready once it has served for this long. In that time its host learns which rows have
/// landed, and need not be sent again.
const READINESS_DELAY_MS: RunTime = 5_000;

/// Says that the load process on the host of `node` is running.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Heartbeat {
    node: usize,
    is_ready: bool,
}

/// One host's view of its sender groups.
pub(super) struct Election {
    map: ShardMap,
    host: usize,
    /// By node: the time of its last heartbeat, and whether it was ready.
    heartbeats: BTreeMap<usize, (RunTime, bool)>,
    /// By local node.
    serving_since_ms: BTreeMap<usize, RunTime>,
    last_tick_ms: Option<RunTime>,
}

impl Election {
    pub fn new(map: ShardMap, host: usize) -> Self {
        Self {
            map,
            host,
            heartbeats: BTreeMap::new(),
            serving_since_ms: BTreeMap::new(),
            last_tick_ms: None,
        }
    }

    /// Ignores the heartbeat of a node outside this host's groups.
    pub fn handle_heartbeat(&mut self, now: RunTime, heartbeat: Heartbeat) {
        if let Some(entry) = self.heartbeats.get_mut(&heartbeat.node) {
            *entry = (now, heartbeat.is_ready);
        }
    }

    /// Returns the heartbeats to send, each with its destination host. Call it every second.
    pub fn handle_tick(
        &mut self,
        now: RunTime,
        is_serving: impl Fn(usize) -> bool,
    ) -> BTreeSet<(usize, Heartbeat)> {
        let last_tick_ms = self.last_tick_ms.replace(now);
        if last_tick_ms.is_none_or(|time_ms| now > time_ms + HEARTBEAT_TIMEOUT_MS) {
            // This process was not running, so it presumes that the others have taken over.
            let members = self.map.iter_groups(self.host).flat_map(|(group, _)| group);
            self.heartbeats = members.map(|member| (member.node, (now, true))).collect();
            self.serving_since_ms.clear();
        }
        let mut outgoing = BTreeSet::new();
        for (group, Member { node, .. }) in self.map.iter_groups(self.host) {
            let since_ms = self.serving_since_ms.entry(node).or_insert(now);
            if !is_serving(node) {
                *since_ms = now;
            }
            let is_ready = now >= *since_ms + READINESS_DELAY_MS;
            self.heartbeats.insert(node, (now, is_ready));
            let others = group.iter().filter(|member| member.host != self.host);
            outgoing.extend(others.map(|member| (member.host, Heartbeat { node, is_ready })));
        }
        outgoing
    }

    /// Returns the entry node of each group, and whether this host is its sender.
    pub fn iter_roles(&self, now: RunTime) -> impl Iterator<Item = (usize, bool)> {
        self.map.iter_groups(self.host).map(move |(group, own)| {
            let live_members = group.iter().filter_map(|&member| {
                let &(time_ms, is_ready) = self.heartbeats.get(&member.node)?;
                (now <= time_ms + HEARTBEAT_TIMEOUT_MS).then_some((member, is_ready))
            });
            let sender = live_members.min_by_key(|&(_, is_ready)| !is_ready);
            (
                group[0].node,
                sender.is_some_and(|(member, _)| member == own),
            )
        })
    }
}
