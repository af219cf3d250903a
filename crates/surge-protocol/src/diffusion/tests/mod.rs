mod bodies;
mod bundles;
mod catch_up;
mod endorser_blocks;
mod manifests;
mod network;
mod outlines;
mod repair;
mod sharing;
mod subscriptions;
mod timeouts;
mod urgent;
mod waste;

use super::{ChunkMessage, DiffusionMessage};

/// A message filter for a node that makes offers but sends no data.
fn withhold_data(message: DiffusionMessage) -> Option<DiffusionMessage> {
    (!is_data(&message)).then_some(message)
}

fn is_data(message: &DiffusionMessage) -> bool {
    matches!(
        message,
        DiffusionMessage::Bundle(_) | DiffusionMessage::Chunks(_, ChunkMessage::Data { .. })
    )
}
