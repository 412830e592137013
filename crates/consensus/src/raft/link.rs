//! A connection to one member, made when needed and dropped at any doubt.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use stencil_net::{Access, Connection, Service};
use tokio::sync::oneshot;

use crate::Address;
use crate::raft::messages::Request;

/// How long a member may take over a small request. Generous, because elections, not this,
/// detect failures; it only clears away connections that will never answer.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(2);
/// A member that has just shaken hands is alive, so its first reply, which may have to wait for a
/// slow disk, gets longer. Votes and reports are always first replies.
pub(crate) const DISK_TIMEOUT: Duration = Duration::from_secs(15);
/// A dial takes three round trips. One that outlasts its call goes on, for this long in all.
const DIAL_TIMEOUT: Duration = Duration::from_secs(10);
/// For how long the connection that it then makes is kept for another call.
const LATE_CONNECTION_LIFE: Duration = Duration::from_secs(4);
/// Large requests are given time to cross a link or a disk as slow as this.
const SLOWEST_BYTES_PER_S: f64 = 2e6;
const CHUNK_BYTES: usize = 1 << 20;

#[derive(Clone)]
pub(crate) struct Dialer {
    access: Access,
    /// The connections that were made too late for their calls, and when, oldest first.
    late: Arc<Mutex<Vec<(Address, Instant, Connection)>>>,
    #[cfg(test)]
    pub faults: Arc<crate::tests::LinkFaults>,
}

impl Dialer {
    pub fn new(access: Access) -> Self {
        Self {
            access,
            late: Default::default(),
            #[cfg(test)]
            faults: Default::default(),
        }
    }

    pub fn link(&self, address: &str) -> Link {
        Link { dialer: self.clone(), address: address.into(), idle: None }
    }

    /// Gives up after [`TIMEOUT`], so that a dead member is noticed soon. A distant one is reached by
    /// a later call, which takes the connection that this one began.
    async fn connect(&self, address: &Address) -> io::Result<Connection> {
        if let Some(connection) = self.take_late(address) {
            return Ok(connection);
        }
        let (dialer, to, began) = (self.clone(), address.clone(), Instant::now());
        let (sender, dialed) = oneshot::channel();
        tokio::spawn(async move {
            if let Err(Ok(connection)) = sender.send(within(DIAL_TIMEOUT, dialer.dial(&to)).await)
                && began.elapsed() >= TIMEOUT
            {
                dialer.late.lock().push((to, Instant::now(), connection));
            }
        });
        within(TIMEOUT, dialed)
            .await
            .or_else(|error| self.take_late(address).map(Ok).ok_or(error))?
    }

    async fn dial(&self, address: &Address) -> Result<Connection, stencil_net::Error> {
        #[cfg(test)]
        let _ = self.faults.delay(address, |[there, back]| 3 * (there + back)).await;
        stencil_net::connect(address, &self.access, Service::Raft).await
    }

    fn take_late(&self, address: &Address) -> Option<Connection> {
        let mut late = self.late.lock();
        late.retain(|(_, made, _)| made.elapsed() < LATE_CONNECTION_LIFE);
        let newest = late.iter().rposition(|(to, ..)| to == address)?;
        Some(late.remove(newest).2)
    }
}

pub(crate) struct Link {
    dialer: Dialer,
    address: Address,
    /// Taken out during a call, so one that fails or is cancelled leaves no half-read reply.
    idle: Option<Connection>,
}

impl Link {
    pub async fn call<R: DeserializeOwned>(&mut self, request: &Request) -> io::Result<R> {
        self.call_sized(request, 0).await
    }

    /// Sends a request that carries about `bytes`.
    pub async fn call_sized<R: DeserializeOwned>(
        &mut self,
        request: &Request,
        bytes: usize,
    ) -> io::Result<R> {
        let timeout = if self.idle.is_some() { TIMEOUT } else { DISK_TIMEOUT };
        let connection = self.send(request, bytes).await?;
        self.finish(connection, timeout + transfer_time(bytes)).await
    }

    /// Sends a request and then `body`, in chunks.
    pub async fn upload<R: DeserializeOwned>(
        &mut self,
        request: &Request,
        body: &Bytes,
    ) -> io::Result<R> {
        let mut connection = self.send(request, 0).await?;
        let chunks = body.chunks(CHUNK_BYTES).map(|chunk| body.slice_ref(chunk));
        for chunk in chunks.chain([Bytes::new()]) {
            within(TIMEOUT + transfer_time(CHUNK_BYTES), connection.send(&chunk)).await?;
        }
        self.finish(connection, DISK_TIMEOUT + transfer_time(body.len())).await
    }

    async fn send(&mut self, request: &Request, bytes: usize) -> io::Result<Connection> {
        #[cfg(test)]
        within(TIMEOUT, self.dialer.faults.uncut(&self.address)).await?;
        let mut connection = match self.idle.take() {
            Some(connection) => connection,
            None => self.dialer.connect(&self.address).await?,
        };
        #[cfg(test)]
        self.dialer.faults.delay(&self.address, |[there, _]| there).await?;
        within(TIMEOUT + transfer_time(bytes), connection.send(request)).await?;
        Ok(connection)
    }

    async fn finish<R: DeserializeOwned>(
        &mut self,
        mut connection: Connection,
        timeout: Duration,
    ) -> io::Result<R> {
        let reply = within(timeout, connection.recv()).await?;
        #[cfg(test)]
        within(timeout, self.dialer.faults.delay(&self.address, |[_, back]| back)).await?;
        #[cfg(test)]
        within(TIMEOUT, self.dialer.faults.uncut(&self.address)).await?;
        self.idle = Some(connection);
        Ok(reply)
    }
}

fn transfer_time(bytes: usize) -> Duration {
    Duration::from_secs_f64(bytes as f64 / SLOWEST_BYTES_PER_S)
}

async fn within<T, E>(limit: Duration, step: impl Future<Output = Result<T, E>>) -> io::Result<T>
where
    E: std::error::Error + Send + Sync + 'static,
{
    tokio::time::timeout(limit, step).await?.map_err(io::Error::other)
}
