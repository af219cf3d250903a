//! Serves a plain submission without the router, whose boxed layers cost more than a refusal itself.

use std::sync::Arc;

use axum::Json;
use axum::extract::Request;
use axum::http::{Method, header};
use axum::response::{IntoResponse, Response};
use parking_lot::RwLock;

use super::Submitter;
use crate::access::{AccessControl, Client, run_authorized};
use crate::error::is_sent_by_lucid;
use crate::limits::read_body;
use crate::quota::ClientQuotas;

pub struct SubmissionFastPath {
    pub submitter: Submitter,
    pub access: Arc<RwLock<AccessControl>>,
    pub quotas: Arc<ClientQuotas>,
}

impl SubmissionFastPath {
    pub const ROUTE: &str = "/api/v0/tx/submit";

    /// Returns whether `request` submits one transaction, and needs none of the router's layers.
    pub fn accepts_request(request: &Request) -> bool {
        request.method() == Method::POST
            && request.uri() == Self::ROUTE
            && !request.headers().contains_key(header::ORIGIN)
            && !is_sent_by_lucid(request.headers())
    }

    pub async fn handle_request(&self, request: Request) -> Response {
        let submit_body = async |client: Client, request: Request| {
            let quota = self.quotas.get_quota(client.id);
            let body = read_body(request.into_body(), &quota);
            let result = async {
                self.submitter
                    .submit_transaction(client.id, &body.await?)
                    .await
            };
            result.await.map(Json).into_response()
        };
        run_authorized(&self.access, request, submit_body).await
    }
}
