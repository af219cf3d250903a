//! The timing in force.

use axum::{Json, extract::State};

use crate::{error::ApiResult, routes::SharedState, types::TimingReport};

/// Returns the block rate, the delay bounds and the deadlines of the current and the next epoch.
#[utoipa::path(get, path = "/v1/timing", responses((status = 200, body = TimingReport)))]
pub async fn get_timing(State(state): SharedState) -> ApiResult<Json<TimingReport>> {
    let (config, chain) = (&state.config, state.get_synced_view()?.chain);
    let (praos, slot) = (&chain.tip().praos, state.get_current_slot());
    let get_timing = |slot| config.get_timing(praos.get_parameters(config, slot));
    let is_next_known = praos.context().epoch == config.get_epoch(slot);
    Ok(Json(TimingReport {
        current: get_timing(slot),
        next: is_next_known.then(|| get_timing(slot + config.consensus.epoch_length_slots)),
        constraints: config.get_timing_constraints(),
    }))
}
