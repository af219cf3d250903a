//! The stream of the transactions that touch given addresses, credentials or assets.

use std::sync::Arc;

use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::Response;
use axum::{Extension, Json};
use serde::{Deserialize, Serialize};
use serde_json::json;
use surge_consensus::BlockHash;
use surge_ledger::{Output, OutputReference, TransactionId, VerifiedTransaction};
use utoipa::{IntoParams, ToSchema};

use crate::access::Client;
use crate::chain::Chain;
use crate::chunked_text::LazyArray;
use crate::cursor::{Cursor, CursorStep};
use crate::error::ApiResult;
use crate::events::{EventData, EventFormat, stream_events};
use crate::feed_filter::{FeedFilter, FeedOutput, Filter, FilterQuery};
use crate::history::enable_history;
use crate::routes::SharedState;
use crate::state::{ApiState, QueryClass};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct FeedQuery {
    /// The first block of the feed. By default, the oldest unconfirmed block.
    from_height: Option<u64>,
    /// Sends transactions only once they are final, in `confirmation` events, and no rollback.
    #[serde(default)]
    confirmed: bool,
}

/// A `block`, `confirmation` or `rollback`. The feed omits the blocks without a matching transaction.
#[derive(Serialize, ToSchema)]
struct FeedEvent {
    r#type: &'static str,
    height: u64,
    #[schema(value_type = String)]
    hash: BlockHash,
    /// In ledger order. Present in the first event about a block.
    // It only describes the schema: `EventData` has the transactions.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    transactions: Vec<FeedTransaction>,
}

#[derive(Serialize, ToSchema)]
struct FeedTransaction {
    #[schema(value_type = String)]
    id: TransactionId,
    /// `included` in a `block` event and `confirmed` in a `confirmation`, or `failed` in either.
    /// A failed transaction spends only its collateral, and creates only its collateral return.
    status: &'static str,
    /// All outputs that it spends, as `id#index`.
    inputs: Vec<String>,
    /// The outputs that match the filter.
    outputs: Vec<FeedOutput>,
    #[serde(skip_serializing_if = "Option::is_none")]
    cbor: Option<String>,
}

/// Streams the transactions that match any element of the filter, as server-sent events.
///
/// The events are those of `/v1/events`. An address matches the transactions that spend from or pay
/// to it, and an asset those that move, mint or burn it. Every `rollback` is sent.
///
/// After blocks without a match, the feed sends a message with only a comment and an `id`, which
/// the client should store. Up to its first `-`, an id is the height through which the stream has
/// sent all confirmations. A pruned node resumes from any position that its history index covers,
/// and answers 410 only if it has pruned a matching transaction after that position.
#[utoipa::path(
    get,
    path = "/v1/feed",
    params(FilterQuery, FeedQuery, ("Last-Event-ID" = Option<String>, Header, description = "Resumes after this event of any node")),
    responses((status = 200, body = FeedEvent, content_type = "text/event-stream"))
)]
pub async fn get_feed(
    state: SharedState,
    client: Extension<Client>,
    filter_query: Query<FilterQuery>,
    query: Query<FeedQuery>,
    headers: HeaderMap,
) -> ApiResult<Response> {
    post_feed(
        state,
        client,
        filter_query,
        query,
        headers,
        Json(FeedFilter::default()),
    )
    .await
}

/// Streams the feed of a filter that is too long for a URL.
#[utoipa::path(
    post,
    path = "/v1/feed",
    params(FilterQuery, FeedQuery),
    request_body = FeedFilter,
    responses((status = 200, body = FeedEvent, content_type = "text/event-stream"))
)]
pub async fn post_feed(
    State(state): SharedState,
    Extension(client): Extension<Client>,
    Query(filter_query): Query<FilterQuery>,
    Query(query): Query<FeedQuery>,
    headers: HeaderMap,
    Json(body): Json<FeedFilter>,
) -> ApiResult<Response> {
    let from_height = query.from_height;
    let create_feed = move |state: &ApiState| {
        let feed = Feed {
            filter: Filter::parse(state, &filter_query, &body)?,
            is_confirmed_only: query.confirmed,
            includes_cbor: filter_query.cbor,
        };
        enable_history(state, &client).map(|()| feed)
    };
    let feed = state
        .clone()
        .run_blocking(QueryClass::Feed, create_feed)
        .await?;
    stream_events(state, &headers, from_height, feed).await
}

struct Feed {
    filter: Filter,
    is_confirmed_only: bool,
    includes_cbor: bool,
}

/// The compact form of a [`FeedTransaction`], which an event holds until its client has read it.
struct MatchedTransaction {
    id: TransactionId,
    status: &'static str,
    inputs: Vec<OutputReference>,
    outputs: Vec<(u16, Output)>,
    bytes: Option<Vec<u8>>,
}

impl MatchedTransaction {
    fn count_heap_bytes(&self) -> usize {
        let output_bytes = self.outputs.iter().map(|(_, output)| output.bytes().len());
        size_of_val(&self.inputs[..])
            + size_of_val(&self.outputs[..])
            + output_bytes.sum::<usize>()
            + self.bytes.as_ref().map_or(0, Vec::len)
    }

    fn describe_transaction(&self) -> FeedTransaction {
        let outputs = self
            .outputs
            .iter()
            .map(|(index, output)| FeedOutput::new(*index, output));
        FeedTransaction {
            id: self.id,
            status: self.status,
            inputs: self.inputs.iter().map(ToString::to_string).collect(),
            outputs: outputs.collect(),
            cbor: self.bytes.as_ref().map(hex::encode),
        }
    }
}

impl Feed {
    fn match_transaction(&self, transaction: Arc<VerifiedTransaction>) -> MatchedTransaction {
        let outputs = transaction
            .iter_outputs()
            .map(|(reference, output)| (reference.index, output.to_output()))
            .filter(|(_, output)| self.filter.matches_output(output));
        MatchedTransaction {
            id: transaction.id(),
            status: match (transaction.is_valid(), self.is_confirmed_only) {
                (false, _) => "failed",
                (true, false) => "included",
                (true, true) => "confirmed",
            },
            inputs: transaction.inputs().to_vec(),
            outputs: outputs.collect(),
            bytes: self.includes_cbor.then(|| transaction.bytes().to_vec()),
        }
    }
}

impl EventFormat for Feed {
    const QUERY_CLASS: QueryClass = QueryClass::Feed;

    fn check_start(&self, chain: &Chain, cursor: Cursor) -> ApiResult<()> {
        match chain.read_history() {
            Ok(history) => {
                history.require_height(cursor.next_height())?;
                // Only the events that carry transactions need their bytes.
                let height = match self.is_confirmed_only {
                    true => cursor.next_height(),
                    false => cursor.find_next_block_height(chain)?,
                };
                history.require_unpruned_matches(self.filter.terms(), height)
            }
            // While the index is being built, the stream waits for it.
            Err(error) if error.status == StatusCode::SERVICE_UNAVAILABLE => Ok(()),
            Err(error) => Err(error),
        }
    }

    fn describe_step(&self, chain: &Chain, step: CursorStep) -> ApiResult<Option<EventData>> {
        let (r#type, point, has_transactions) = match step {
            CursorStep::Confirmation(point) => ("confirmation", point, self.is_confirmed_only),
            _ if self.is_confirmed_only => return Ok(None),
            CursorStep::Block { point, .. } => ("block", point, true),
            CursorStep::Rollback(point) => ("rollback", point, false),
        };
        let mut transactions = None;
        let event = FeedEvent {
            r#type,
            height: point.height,
            hash: point.hash,
            transactions: Vec::new(),
        };
        if !matches!(step, CursorStep::Rollback(_)) {
            let history = chain.read_history()?;
            history.require_height(point.height)?;
            let indexes = history.search_block(point, self.filter.terms())?;
            if indexes.is_empty() {
                return Ok(None);
            }
            if has_transactions {
                let selected =
                    chain.select_transactions(&chain.get_block(point.height)?, &indexes)?;
                let matches = selected
                    .into_iter()
                    .map(|transaction| self.match_transaction(transaction));
                transactions = Some(LazyArray::new(
                    matches.collect(),
                    MatchedTransaction::count_heap_bytes,
                    MatchedTransaction::describe_transaction,
                ));
            }
        }
        Ok(Some(EventData {
            fields: json!(event),
            transactions,
        }))
    }
}
