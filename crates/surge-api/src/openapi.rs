//! The OpenAPI document, and the check of query parameters against it.

use std::collections::HashMap;
use std::sync::Arc;

use axum::extract::{MatchedPath, Query, Request, State};
use axum::middleware::Next;
use axum::response::Response;
use utoipa::openapi::path::ParameterIn;
use utoipa::openapi::{Content, OpenApi, Ref, RefOr, ResponseBuilder};

use super::error::{ApiError, ApiResult};
use super::types::ErrorBody;

/// What holds for every route. A route's own rules are in the doc comment of its handler.
const DESCRIPTION: &str = "\
The HTTP API of a surge node.

Every error is an `ErrorBody`. 404 always means that an object does not exist; a route that the node
lacks answers 501. An unknown query parameter, and an address with a wrong prefix or of another
network, get 400. Under `/api/v0`, an amount is always a string, and an unused address or account is
empty instead of 404.

## Prefixes of the base URL

They combine in this order.

| Prefix | Effect |
|---|---|
| `/token/TOKEN` | Authenticates the request. A proxy may log the path |
| `/fee-limit/N` | `min_fee_a` and `price_step` in Blockfrost's and Ogmios's parameters include `recommended_surplus_per_byte`, up to a `min_fee_a` of N |
| `/by-reference` | Sorts outputs by transaction id and index, with pending ones last. Without `?block=`, a new output shifts the later pages, so an output can appear twice |
| `/pending`, before `/api/v0` | The `utxos` of addresses, accounts and transactions reflect pending transactions, whose outputs have an empty `block`. `/txs/{id}` still waits for a block, and the `utxos` of a suspended transaction answer 404 |

## Absences

A node that is catching up answers 503 to every query about the chain. `/v1/status` and `/v1/events`
still answer, and say that it is not synced. Without recent votes of a majority of stake for its
chain, `/ready` fails, `synced` is false, and this holds:

| Answers 503 | Still answers |
|---|---|
| Every 404; an expiry that is not final | Blocks and transactions that it has, and their status |
| The block `latest`; outputs, balances, accounts, pools and assets at the tip | Outputs with `?block=` and a hash or the confirmed height |
| A history up to the tip | A history whose `to` is a confirmed height; events and the feed |
| A submission with a missing input or a passed TTL | A submission that is valid on its chain |

While `backfill_block_count` of `/v1/status` is above 0, `/api/v0/txs/...` and the routes `raw`,
`objects` and `diagnostic` may answer 503. If the node has skipped blocks with a snapshot, this holds
until it has fetched them:

- The routes of those blocks, and those that need the history index, answer 503. The feed waits.
- A transaction has a status only if it is in another block, has expired finally, or was admitted
  since and is pending.
- A submission with a missing input or a passed TTL gets 503 instead of 400. So does the child of
  another node's pending transaction, until an endorser block has that.
- Lists of outputs are complete and in chain order. Only if an earlier release took the snapshot, a
  page that starts or ends among the skipped outputs gets 503 with the header `Surge-Unknown-Order`.
  Use another node, or `/by-reference`.
- After a start from a checkpoint, the node may also lack the headers. Their outputs then have an
  empty `block`, and an unknown block hash gets 503.

## Access

Once a token is configured, a request without one gets 401, unless `api.anonymous_rate_limit` admits
it. `/health`, `/ready`, `/ready/wallets` and the static files need none. An unknown token counts as
none, and the response then has the header `Surge-Token: unknown`. A reload that removes a token ends
its streams.

A request without a token is restricted, so that a web page cannot see or change the node itself.
The node's own routes are `/metrics`, `/v1/peers`, `/v1/activity` and `/v1/admin`.

| Request | Restriction |
|---|---|
| From a page that is served neither by the node nor from `localhost` | It does not create the history index, and gets 403 where that is missing, unless `api.anonymous_rate_limit` is set. `/v1/status` lists only the problems that prevent readiness. The node's own routes send no CORS headers |
| With a public DNS name as `Host` that `api.allowed_hosts` lacks | The same, and the node's own routes answer 403 |
| With `X-Forwarded-For`, `Forwarded` or `X-Real-IP`, and a `Host` that `api.allowed_hosts` lacks | The node's own routes answer 403, and `/v1/status` lists only the problems that prevent readiness |

## Limits

A client is a token, or else an IPv4 address or an IPv6 /64. A batch counts as one request per
transaction, or per 100 ids, and gets 400 above `burst`. The `Retry-After` of a 429 covers the whole
batch, and up to 30 s of the client's earlier refused requests. So the first retry succeeds, unless
the client's new requests use that allowance.

| Limit | Value | Beyond it |
|---|---|---|
| Connections | 4,096 | The client with the most loses its least recently used one. Anonymous clients come first, down to a quarter of all connections |
| Sockets of subscriptions | 65,536 more, as far as the limit on file descriptors exceeds 5,120 | The same |
| Idle connection, unread response | 120 s | Closed |
| Request body | 4 MiB, within 10 s plus 1 s per 100 kB | 413, 408 |
| Quota for bodies above 16 KiB in transit | 32 MiB per client, 128 MiB for all anonymous clients | 429 after 5 s; `/v1/events` and `/v1/feed` wait. A client below its quota gets a response or an event of any size |
| Running queries of one class (lookups, addresses, bulk data, histories, evaluations, events, feeds) | 2 per client, 8 for all anonymous clients, 8 for all tokens | They wait, and clients alternate. Submissions and health checks do not wait |
| Batch | 1,000 transactions, or 10,000 ids | 400 |
| Page | 100 items under `/api/v0`, 1,000 under `/v1` | 400 |

A page costs about its own size. The first request for a long list of outputs, holders or history
rows can scan it. Pending outputs and `/mempool` pass the rows before the page on every request.
";

#[derive(utoipa::OpenApi)]
#[openapi(
    info(title = "surge", description = DESCRIPTION),
    components(schemas(ErrorBody))
)]
pub struct Document;

pub fn add_error_responses(document: &mut OpenApi) {
    let content = Content::new(Some(Ref::from_schema_name("ErrorBody")));
    let response = ResponseBuilder::new()
        .description("An error")
        .content("application/json", content)
        .build();
    for path in document.paths.paths.values_mut() {
        for operation in path.get.iter_mut().chain(&mut path.post) {
            let responses = &mut operation.responses.responses;
            responses.insert("default".into(), response.clone().into());
        }
    }
}

/// The names of the documented query parameters, by route.
pub struct QueryParameters(HashMap<String, Vec<String>>);

impl QueryParameters {
    pub fn new(document: &OpenApi) -> Self {
        let routes = document.paths.paths.iter().map(|(route, item)| {
            let operations = item.get.iter().chain(&item.post);
            let names = operations
                .flat_map(|operation| operation.parameters.iter().flatten())
                .filter_map(|parameter| match parameter {
                    RefOr::T(parameter) if parameter.parameter_in == ParameterIn::Query => {
                        Some(parameter.name.clone())
                    }
                    _ => None,
                });
            (route.clone(), names.collect())
        });
        Self(routes.collect())
    }
}

/// Refuses a query parameter that the route lacks: ignoring it would answer a different question.
pub async fn check_query_parameters(
    State(parameters): State<Arc<QueryParameters>>,
    route: MatchedPath,
    Query(pairs): Query<Vec<(String, String)>>,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let route = route.as_str();
    let known_names = parameters.0.get(route).map_or(&[][..], Vec::as_slice);
    match pairs.iter().find(|(name, _)| !known_names.contains(name)) {
        Some((name, _)) => Err(ApiError::bad_request(format!(
            "unknown query parameter `{name}`; {route} accepts [{}]",
            known_names.join(", ")
        ))),
        None => Ok(next.run(request).await),
    }
}
