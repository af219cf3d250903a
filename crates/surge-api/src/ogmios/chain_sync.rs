//! Chain synchronization. A follower is a [`Cursor`], so it costs no memory while it lags.

use std::time::Duration;

use axum::http::StatusCode;
use serde::Deserialize;
use serde_json::{Value, json};
use surge_consensus::Height;
use tokio::time::timeout;

use super::format::{Point, describe_tip};
use super::rpc::{Parameters, RpcError, RpcResult};
use super::session::Caller;
use super::transaction::EncodedTransaction;
use crate::chain::{BlockSelector, Chain};
use crate::chunked_text::{ChunkedText, LazyArray};
use crate::cursor::{Cursor, CursorSource, CursorStep};
use crate::error::{ApiError, ApiResult, check_count};
use crate::state::QueryClass;
use crate::types::BlockPoint;

const INTERSECTION_NOT_FOUND_CODE: i32 = 1000;
const MAX_POINT_COUNT: usize = 10_000;
/// A follower waits this long for a change of the node, which a repaired object does not cause.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default)]
pub enum Follower {
    /// It has found no intersection, and starts at the origin.
    #[default]
    New,
    /// Its first step is a rollback to the intersection.
    Intersected(BlockPoint, Cursor),
    Following(Cursor),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct IntersectionRequest {
    #[serde(default)]
    points: Vec<Point>,
}

/// Returns a follower at the first of the requested points that is on the chain.
pub async fn find_intersection(
    caller: &Caller,
    parameters: &Parameters,
) -> RpcResult<(Follower, ChunkedText)> {
    let parameters = parameters.clone();
    let search = move |chain: &Chain| {
        let IntersectionRequest { points } = parameters.decode()?;
        check_count("the number of points", points.len(), MAX_POINT_COUNT)?;
        let tip = describe_tip(chain.view.tip());
        for point in points {
            if let Some(block) = point.find_block(chain)? {
                let text = ChunkedText::from_json(&json!({"intersection": point, "tip": tip}));
                return Ok(Ok((Follower::start_at(chain, block), text)));
            }
            // Otherwise a node that lags would roll a client back over confirmed blocks.
            chain.require_evidence()?;
        }
        let message = "none of the points is on the chain";
        Ok(Err(RpcError::new(
            INTERSECTION_NOT_FOUND_CODE,
            message,
            json!({"tip": tip}),
        )))
    };
    caller.query_chain(QueryClass::Bulk, search).await?
}

impl Follower {
    fn start_at(chain: &Chain, block: BlockPoint) -> Self {
        Self::Intersected(block, Cursor::resume(block, chain.view.confirmed.height))
    }

    /// Waits until the node can describe the next block or rollback.
    pub async fn wait_for_step(&mut self, caller: &Caller) -> RpcResult {
        let (mut receiver, includes_cbor) = (caller.state.view.subscribe(), caller.options.cbor);
        loop {
            receiver.mark_unchanged();
            let (state, mut follower) = (caller.state.clone(), *self);
            let take_step = move || {
                let chain = Chain::new(&state, state.get_view())?;
                ApiResult::Ok((follower.take_step(&chain, includes_cbor)?, follower))
            };
            match caller
                .quota
                .run_blocking(QueryClass::Feed, take_step)
                .await?
            {
                Ok((step, follower)) => {
                    *self = follower;
                    if let Some(text) = step {
                        return Ok(text);
                    }
                }
                Err(error) if error.status == StatusCode::SERVICE_UNAVAILABLE => {}
                Err(error) => return Err(error.into()),
            }
            drop(timeout(RETRY_INTERVAL, receiver.changed()).await);
        }
    }

    fn take_step(&mut self, chain: &Chain, includes_cbor: bool) -> ApiResult<Option<ChunkedText>> {
        let describe_rollback = |point: BlockPoint| {
            let (point, tip) = (Point::from(point), describe_tip(chain.view.tip()));
            ChunkedText::from_json(&json!({"direction": "backward", "point": point, "tip": tip}))
        };
        match self {
            Self::New => {
                *self = Self::start_at(chain, chain.get_point(0)?);
                self.take_step(chain, includes_cbor)
            }
            &mut Self::Intersected(point, cursor) => {
                *self = Self::Following(cursor);
                Ok(Some(describe_rollback(point)))
            }
            Self::Following(cursor) => loop {
                break match cursor.advance(chain, chain.readiness.may_report_chain())? {
                    Some(CursorStep::Confirmation(_)) => continue,
                    Some(CursorStep::Rollback(point)) => Ok(Some(describe_rollback(point))),
                    Some(CursorStep::Block { point, .. }) => {
                        describe_forward_step(chain, point.height, includes_cbor).map(Some)
                    }
                    None => Ok(None),
                };
            },
        }
    }
}

/// Describes the block at `height`, with the transactions of the endorser blocks that it commits.
fn describe_forward_step(
    chain: &Chain,
    height: Height,
    includes_cbor: bool,
) -> ApiResult<ChunkedText> {
    let record = chain.select_block(BlockSelector::Height(height))?;
    let transactions = chain.get_block_transactions(&record)?;
    let header = (record.block.header.as_ref())
        .ok_or_else(|| ApiError::unavailable(format!("block {height} has no header")))?;
    let (certificate, proof) = (&header.operational_certificate, &header.leader_proof);
    let ancestor = match height {
        1 => Value::from("genesis"),
        _ => json!(header.parent_hash),
    };
    let version = chain
        .view
        .tip()
        .praos
        .context()
        .parameters
        .ledger
        .protocol_version;
    let mut fields = json!({
        "type": "praos",
        "era": "conway",
        "id": record.block.hash,
        "ancestor": ancestor,
        "height": height,
        "slot": header.slot,
        "size": {"bytes": transactions.iter().map(|bytes| bytes.len()).sum::<usize>()},
        "protocol": {"version": {"major": version, "minor": 0}},
        "issuer": {
            "verificationKey": certificate.cold_key,
            "vrfVerificationKey": proof.vrf_key,
            "leaderValue": {"proof": proof.proof},
            "operationalCertificate": {
                "count": certificate.counter,
                "kes": {"period": certificate.start_period, "verificationKey": certificate.kes_key},
            },
        },
    })
    .to_string();
    // The closing brace follows the transactions.
    fields.pop();
    let tip = describe_tip(chain.view.tip());
    let mut text = ChunkedText::default();
    text.append_text(&format!(
        r#"{{"direction":"forward","tip":{tip},"block":{fields},"transactions":"#
    ));
    text.append_array(LazyArray::new(
        transactions,
        |bytes| bytes.len(),
        move |bytes| EncodedTransaction {
            bytes: bytes.clone(),
            includes_cbor,
        },
    ));
    text.append_text("}}");
    Ok(text)
}
