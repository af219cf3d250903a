mod bodies;
mod bundles;
mod endorser_blocks;
mod network;

use super::{ChunkMessage, DiffusionMessage};

/// A message filter for a node that makes offers but sends no data.
fn withhold_data(message: DiffusionMessage) -> Option<DiffusionMessage> {
    let is_data = matches!(
        message,
        DiffusionMessage::Bundle(_) | DiffusionMessage::Chunks(_, ChunkMessage::Data { .. })
    );
    (!is_data).then_some(message)
}
