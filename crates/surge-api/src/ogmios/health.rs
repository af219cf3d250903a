//! The fields of `/health` that Ogmios's clients read.

use serde_json::{Value, json};

use super::format::{describe_tip, format_time, get_network_name};
use crate::ApiState;
use crate::state::to_unix_ms;

/// The release of Ogmios whose schema the messages follow.
const OGMIOS_VERSION: &str = "v6.14.0";
/// The highest `networkSynchronization` of a node that is not synced.
const MAX_UNSYNCED_FRACTION: f64 = 0.99;

/// Clients connect only if `lastTipUpdate` is not null, which it is while the node catches up.
pub fn describe_health(state: &ApiState) -> Value {
    let (view, config, slot) = (state.get_view(), &state.config, state.get_current_slot());
    let tip = view.chain.tip();
    let synchronization = match view.readiness.is_synced() {
        true => 1.0,
        false => (tip.slot as f64 / slot.max(1) as f64).min(MAX_UNSYNCED_FRACTION),
    };
    let tip_time = format_time(to_unix_ms(config.get_slot_start(tip.slot)));
    json!({
        "connectionStatus": "connected",
        "networkSynchronization": synchronization,
        "startTime": format_time(to_unix_ms(state.start_time)),
        "lastKnownTip": describe_tip(tip),
        "lastTipUpdate": tip_time.filter(|_| view.readiness.may_report_chain()),
        "currentEra": "conway",
        "currentEpoch": config.get_epoch(slot),
        "slotInEpoch": slot % config.consensus.epoch_length_slots,
        "network": get_network_name(state.get_network_id()),
        "version": OGMIOS_VERSION,
    })
}
