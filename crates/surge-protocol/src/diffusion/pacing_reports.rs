//! Tells a pool that its peers pace it, so that it forwards its transactions instead of sealing
//! bundles that would reach only some nodes.
//!
//! Its own account does not suffice: a restart clears it, and it lacks what another process has signed
//! with the pool's key.

use super::{DiffusionMessage, OriginHint, origins::Origins};
use crate::{Effects, requests::Mesh};

/// Informs each peer whose state as an origin has changed.
pub(super) fn send_pacing_reports(effects: &mut Effects, mesh: &mut Mesh, origins: &Origins) {
    for index in mesh.members().iter() {
        let peer = &mut mesh[index];
        let origin = OriginHint::new(&peer.identity, origins.salt());
        let is_paced = peer.has_stake && origins.is_paced(origin);
        if std::mem::replace(&mut peer.is_pacing_announced, is_paced) != is_paced {
            mesh.send_control(effects, index, DiffusionMessage::Paced(is_paced));
        }
    }
}

/// Returns whether most of the pools that this node has dialed pace it. Inbound peers do not count,
/// because many small pools can take those slots.
pub(super) fn is_paced_by_peers(mesh: &Mesh) -> bool {
    let peers = mesh.members().iter().map(|index| &mesh[index]);
    let pools = peers.filter(|peer| peer.has_stake && peer.is_outbound);
    pools
        .map(|peer| if peer.is_pacing { 1 } else { -1 })
        .sum::<i32>()
        > 0
}
