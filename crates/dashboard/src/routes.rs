//! The addresses that are served. All are read with GET, and none changes anything.

use std::sync::Arc;

use axum::extract::{Query, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router, middleware};
use serde_json::json;

use crate::feed::Feed;
use crate::gate::{self, Gate};
use crate::{Config, metrics, view};

const SCRIPT: &str = "text/javascript; charset=utf-8";
const METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const ASSETS: [(&str, &str, &str); 8] = [
    ("/", "text/html; charset=utf-8", include_str!("../assets/index.html")),
    ("/style.css", "text/css; charset=utf-8", include_str!("../assets/style.css")),
    ("/main.js", SCRIPT, include_str!("../assets/main.js")),
    ("/tools.js", SCRIPT, include_str!("../assets/tools.js")),
    ("/panels.js", SCRIPT, include_str!("../assets/panels.js")),
    ("/maps.js", SCRIPT, include_str!("../assets/maps.js")),
    ("/machines.js", SCRIPT, include_str!("../assets/machines.js")),
    ("/charts.js", SCRIPT, include_str!("../assets/charts.js")),
];

#[derive(serde::Deserialize)]
struct Job {
    name: String,
}

pub(crate) fn router(Config { cluster, token, is_local }: Config, port: u16) -> Router {
    let cluster_route =
        |State(feed)| answer(feed, |feed| Some(Json(feed.with_status(view::cluster))));
    let job = move |State(feed), Query(Job { name })| {
        answer(feed, move |feed| feed.with_job(&name, |job| Json(view::job(job))))
    };
    let map = |State(feed), Query(Job { name })| {
        answer(feed, move |feed| feed.with_job(&name, view::map).map(Json))
    };
    let why = |State(feed), Query(Job { name })| {
        answer(feed, move |feed| Some(Json(json!({ "why": feed.why(&name)? }))))
    };
    let assets = ASSETS.into_iter().fold(Router::new(), |router, (path, kind, body)| {
        router.route(path, get(([(header::CONTENT_TYPE, kind)], body)))
    });
    let gate = Arc::new(Gate::new(&token, is_local, port));
    assets
        .route("/api/cluster", get(cluster_route))
        .route("/api/job", get(job))
        .route("/api/map", get(map))
        .route("/api/why", get(why))
        .route("/metrics", get(|State(feed)| answer(feed, scrape)))
        .layer(middleware::from_fn_with_state(gate, gate::guard))
        .with_state(Arc::new(Feed::new(cluster)))
}

fn scrape(feed: &Feed) -> Option<Response> {
    let status = feed.with_status(|status| status.value.clone().filter(|_| status.error.is_none()));
    let text = metrics::render(status.unwrap_or_default()).ok()?;
    Some(([(header::CONTENT_TYPE, METRICS)], text).into_response())
}

/// Runs `look` on another thread, because the feed blocks. A connection occupies at most one such
/// thread.
async fn answer<R: IntoResponse>(
    feed: Arc<Feed>,
    look: impl FnOnce(&Feed) -> Option<R> + Send + 'static,
) -> Response {
    match tokio::task::spawn_blocking(move || look(&feed).map(R::into_response)).await {
        Ok(Some(response)) => response,
        Ok(None) => (StatusCode::NOT_FOUND, "There is no such job.\n").into_response(),
        Err(_) => StatusCode::INTERNAL_SERVER_ERROR.into_response(),
    }
}
