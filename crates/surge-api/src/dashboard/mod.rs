//! The dashboard: static files that read the public routes. They load nothing from elsewhere.

use axum::http::header;
use axum::{Router, routing::get};

use super::routes::RouterState;

/// Blocks inline scripts, so text from the chain cannot run even if it reaches the page as markup.
const CONTENT_POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";
const JAVASCRIPT: &str = "text/javascript; charset=utf-8";
/// The path, the content type and the content of each file.
const FILES: [(&str, &str, &str); 7] = [
    ("/", "text/html; charset=utf-8", include_str!("index.html")),
    ("/dashboard.css", "text/css", include_str!("dashboard.css")),
    ("/api.js", JAVASCRIPT, include_str!("api.js")),
    ("/chart.js", JAVASCRIPT, include_str!("chart.js")),
    ("/dashboard.js", JAVASCRIPT, include_str!("dashboard.js")),
    ("/elements.js", JAVASCRIPT, include_str!("elements.js")),
    ("/lookup.js", JAVASCRIPT, include_str!("lookup.js")),
];

pub fn create_router() -> Router<RouterState> {
    FILES
        .into_iter()
        .fold(Router::new(), |router, (path, content_type, content)| {
            let headers = [
                (header::CONTENT_TYPE, content_type),
                (header::CONTENT_SECURITY_POLICY, CONTENT_POLICY),
            ];
            router.route(path, get((headers, content)))
        })
}
