//! Moving packs between workers and stores.
//!
//! A connection carries one [`Request`], and the key of the bulk frames in which packs then travel.
//! No frame spans two packs, and a pack ends where its header says.

mod read;
mod server;
mod session;
#[cfg(test)]
mod tests;
mod throttle;
mod write;

use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stencil_model::PartitionId;
use stencil_net::{Access, BulkKey, Connection, Error, Service, connect_within};
use stencil_protocol::PackId;

pub use self::read::read_packs;
pub use self::server::StoreServer;
pub use self::throttle::lift_throttles;
pub use self::write::{WriteError, part_of, write_shard};
use crate::StoreError;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    /// The store gives its [`Admission`]. If it is ready, these packs follow, and it gives its
    /// [`WriteOutcome`] once they are synced.
    Put(Vec<PackId>),
    /// The store gives its [`WriteOutcome`] in a bulk frame, and then a pack of these partitions, or
    /// else of all. It hangs up if the copy turns out to be corrupt. A job waits for the partitions that it asks
    /// for, so they are sent at once. A whole pack is for a repair, and is paced.
    Get(PackId, Option<Vec<PartitionId>>),
}

/// Whether a store has room for another write. If not, it hangs up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Admission {
    Ready,
    /// It has as many as it takes at once, and they are moving.
    Busy,
    /// It has as many, and none has moved for a long time.
    Stuck,
}

type WriteOutcome = Result<(), String>;

async fn ask(
    access: &Access,
    store: SocketAddr,
    request: &Request,
    key: &BulkKey,
    timeout: Duration,
) -> Result<Connection, StoreError> {
    let mut connection =
        connect_within(&store.to_string(), access, Service::Store, timeout).await?;
    within(timeout, connection.send(&(request, key))).await?;
    Ok(connection)
}

async fn within<T>(
    timeout: Duration,
    step: impl Future<Output = Result<T, Error>>,
) -> Result<T, StoreError> {
    Ok(tokio::time::timeout(timeout, step).await.map_err(|_| silent_for(timeout))??)
}

fn silent_for(time: Duration) -> StoreError {
    Error::Io(std::io::Error::other(format!("silent for {time:?}"))).into()
}
