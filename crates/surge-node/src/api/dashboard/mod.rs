//! The dashboard: static files that read the public routes. They load nothing from elsewhere.

use axum::http::header;
use axum::{Router, routing::get};

use super::routes::RouterState;

/// Blocks inline scripts, so text from the chain cannot run even if it reaches the page as markup.
const CONTENT_POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";

pub fn create_router() -> Router<RouterState> {
    let serve_file = |content_type, content: &'static str| {
        get((
            [
                (header::CONTENT_TYPE, content_type),
                (header::CONTENT_SECURITY_POLICY, CONTENT_POLICY),
            ],
            content,
        ))
    };
    Router::new()
        .route(
            "/",
            serve_file("text/html; charset=utf-8", include_str!("index.html")),
        )
        .route(
            "/dashboard.css",
            serve_file("text/css", include_str!("dashboard.css")),
        )
        .route(
            "/dashboard.js",
            serve_file(
                "text/javascript; charset=utf-8",
                include_str!("dashboard.js"),
            ),
        )
}
