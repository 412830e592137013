//! The read-only web dashboard and the Prometheus metrics.
//!
//! It is an ordinary client of the cluster, so it follows a failover and holds no privilege. It
//! asks only when it is asked, and about once a second at most, however many people look.

mod feed;
mod gate;
mod metrics;
mod routes;
mod view;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use stencil_client::Cluster;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;

const CONNECTIONS_MAX: usize = 256;
/// A connection that sends no request for this long is closed.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// A connection is closed at this age, in case its client never reads. A browser then opens
/// another.
const CONNECTION_AGE_MAX: Duration = Duration::from_secs(120);
const REQUEST_BYTES_MAX: usize = 32 << 10;

/// What to show, and to whom.
pub struct Config {
    /// The cluster.
    pub cluster: Cluster,
    /// What a visitor must present.
    pub token: String,
    /// Whether only requests that are addressed to the loopback are served.
    pub is_local: bool,
}

/// Serves on `listener` for as long as the process lives.
pub fn serve(listener: std::net::TcpListener, config: Config) -> io::Result<()> {
    listener.set_nonblocking(true)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let router = routes::router(config, listener.local_addr()?.port());
    runtime.block_on(async {
        let listener = TcpListener::from_std(listener)?;
        let places = Arc::new(Semaphore::new(CONNECTIONS_MAX));
        while let Ok(place) = places.clone().acquire_owned().await {
            let Ok((socket, _)) = listener.accept().await else {
                tokio::time::sleep(Duration::from_millis(50)).await;
                continue;
            };
            let connection = http1::Builder::new()
                .timer(TokioTimer::new())
                .header_read_timeout(REQUEST_TIMEOUT)
                .max_buf_size(REQUEST_BYTES_MAX)
                .serve_connection(TokioIo::new(socket), TowerToHyperService::new(router.clone()));
            tokio::spawn(async move {
                tokio::time::timeout(CONNECTION_AGE_MAX, connection).await.ok();
                drop(place);
            });
        }
        Ok(())
    })
}
