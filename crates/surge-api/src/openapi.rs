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

#[derive(utoipa::OpenApi)]
#[openapi(
    info(title = "surge", description = "The HTTP API of a surge node."),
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
