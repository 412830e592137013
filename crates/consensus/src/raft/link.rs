//! A connection to one member, made when needed and dropped at any doubt.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use stencil_net::{Access, Connection, Service};

use crate::Address;
use crate::raft::messages::Request;

/// How long a member may take over a small request. Generous, because elections, not this,
/// detect failures; it only clears away connections that will never answer.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(2);
/// A member that has just shaken hands is alive, so its first reply, which may have to wait for a
/// slow disk, gets longer. Votes and reports are always first replies.
pub(crate) const DISK_TIMEOUT: Duration = Duration::from_secs(15);
/// Large requests are given time to cross a link or a disk as slow as this.
const SLOWEST_BYTES_PER_S: f64 = 2e6;
const CHUNK_BYTES: usize = 1 << 20;

/// How long a test holds back each request to an address, and each reply from it.
#[cfg(test)]
type Delay = (Address, [Duration; 2]);

#[derive(Clone)]
pub(crate) struct Dialer {
    access: Access,
    /// The addresses to which a test has cut the network.
    #[cfg(test)]
    pub cut: std::sync::Arc<parking_lot::Mutex<Vec<Address>>>,
    #[cfg(test)]
    pub delays: std::sync::Arc<parking_lot::Mutex<Vec<Delay>>>,
}

impl Dialer {
    pub fn new(access: Access) -> Self {
        Self {
            access,
            #[cfg(test)]
            cut: Default::default(),
            #[cfg(test)]
            delays: Default::default(),
        }
    }

    pub fn link(&self, address: &str) -> Link {
        Link { dialer: self.clone(), address: address.into(), idle: None }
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
        within(TIMEOUT, self.uncut()).await?;
        let mut connection = match self.idle.take() {
            Some(connection) => connection,
            None => {
                #[cfg(test)]
                within(TIMEOUT, self.delay(|[there, back]| 3 * (there + back))).await?;
                let access = &self.dialer.access;
                within(TIMEOUT, stencil_net::connect(&self.address, access, Service::Raft)).await?
            }
        };
        #[cfg(test)]
        self.delay(|[there, _]| there).await?;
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
        within(timeout, self.delay(|[_, back]| back)).await?;
        #[cfg(test)]
        within(TIMEOUT, self.uncut()).await?;
        self.idle = Some(connection);
        Ok(reply)
    }

    #[cfg(test)]
    async fn delay(&mut self, share: fn([Duration; 2]) -> Duration) -> io::Result<()> {
        let found = self.dialer.delays.lock().iter().find(|it| it.0 == self.address).cloned();
        if let Some((_, delays)) = found {
            tokio::time::sleep(share(delays)).await;
        }
        Ok(())
    }

    #[cfg(test)]
    async fn uncut(&mut self) -> io::Result<()> {
        while self.dialer.cut.lock().contains(&self.address) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        Ok(())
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
