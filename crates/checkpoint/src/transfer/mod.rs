//! Moving packs between workers and stores.
//!
//! A connection carries one [`Ask`], and the key of the bulk frames in which packs then travel.
//! No frame spans two packs, and a pack ends where its header says.

mod compression;
mod pieces;
mod read;
mod router;
mod server;
mod session;
#[cfg(test)]
mod tests;
mod upload;
mod write;

use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stencil_model::PartitionId;
use stencil_net::{Access, BulkKey, Connection, Error, Service, connect_within};
use stencil_protocol::PackId;

pub use self::pieces::Piece;
pub use self::read::read_packs;
pub use self::router::{Router, Transfer};
pub use self::server::StoreServer;
pub use self::write::{WriteError, write_shard};
use crate::{Admission, Delivery, Offer, StoreError};

/// How long a repair, or a save beside its job, may keep halos waiting in the queues of links.
pub const QUEUEING_MS: u32 = 1;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Ask {
    /// The store gives its [`Admission`]. If it agrees, the packs follow, and it gives its
    /// [`Verdict`] once they are synced. The flag says whether they travel compressed.
    Put(Offer, bool),
    /// The store offers these packs of its own to another, and gives the [`Delivery`]. It declines unless
    /// its machine has less left to send than the worker's `backlog`, and stops if the worker hangs up.
    PassOn { offer: Offer, to: SocketAddr, backlog: u64, queueing_ms: u32, is_compressed: bool },
    /// A worker of the store's machine says how many bytes it has left to send, whenever that changes.
    Backlog,
    /// The store gives its [`Verdict`] in a bulk frame, and then a pack of these partitions, or
    /// else of all. It hangs up if the copy turns out to be corrupt. A job waits for the partitions that it asks
    /// for, so they are sent at once. A whole pack is for a repair, and makes way for halos.
    Get(PackId, Option<Vec<PartitionId>>),
}

type Verdict = Result<(), String>;

async fn ask(
    access: &Access,
    store: SocketAddr,
    request: &Ask,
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
