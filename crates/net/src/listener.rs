//! Accepting connections without letting one dialer hold up the others.

use std::collections::VecDeque;
use std::fmt::Display;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream, ToSocketAddrs};
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, JoinSet};

use crate::{Access, CONNECT_TIMEOUT, Connection, Error, Role, handshake, socket};

const ADMITTED_MAX: usize = 1024;
const BIND_RETRIES: usize = 100;
/// The pause after a failed bind or accept. The latter usually means that the process is out of
/// files.
const RETRY_DELAY: Duration = Duration::from_millis(5);

/// A port on which any [`Service`](crate::Service) can be opened. Dropping it stops listening.
#[derive(Debug)]
pub struct Listener {
    local_addr: SocketAddr,
    admitted: mpsc::Receiver<Connection>,
}

impl Listener {
    /// Listens on `addr`, a `SocketAddr` or `host:port`. Needs [`Role::Cluster`].
    pub async fn bind(addr: impl ToSocketAddrs + Display, access: &Access) -> Result<Self, Error> {
        if access.role() != Role::Cluster {
            return Err(Error::Forbidden);
        }
        let name = addr.to_string();
        let listener = open(addr).await.map_err(|cause| Error::Bind { addr: name, cause })?;
        let local_addr = listener.local_addr()?;
        let (queue, admitted) = mpsc::channel(ADMITTED_MAX);
        tokio::spawn(serve(listener, access.clone(), queue));
        Ok(Self { local_addr, admitted })
    }

    /// The address listened on, with the port that the system chose if it was 0.
    pub fn local_addr(&self) -> SocketAddr {
        self.local_addr
    }

    /// Waits for a dialer that has authenticated and may use the service it named. All others are
    /// logged and dropped. Cancel-safe.
    pub async fn accept(&mut self) -> Connection {
        match self.admitted.recv().await {
            Some(connection) => connection,
            // The runtime is shutting down, and will drop the caller too.
            None => std::future::pending().await,
        }
    }

    /// Like [`accept`](Self::accept), but only if a dialer is waiting already.
    pub fn try_accept(&mut self) -> Option<Connection> {
        self.admitted.try_recv().ok()
    }
}

async fn open(addr: impl ToSocketAddrs) -> io::Result<TcpListener> {
    let mut failure = io::ErrorKind::AddrNotAvailable.into();
    for addr in tokio::net::lookup_host(addr).await? {
        match listen_when_free(addr).await {
            Ok(listener) => return TcpListener::from_std(listener),
            Err(error) => failure = error,
        }
    }
    Err(failure)
}

/// A listener that was just dropped, or whose process was just killed, holds its port a moment more.
async fn listen_when_free(addr: SocketAddr) -> io::Result<std::net::TcpListener> {
    for _ in 0..BIND_RETRIES {
        match socket::listen(addr) {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
            outcome => return outcome,
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
    socket::listen(addr)
}

async fn serve(listener: TcpListener, access: Access, queue: mpsc::Sender<Connection>) {
    // The set ends the handshakes when the listener goes. The queue has them oldest first.
    let (mut handshakes, mut by_age) = (JoinSet::new(), VecDeque::<AbortHandle>::new());
    let mut is_failing = false;
    loop {
        let accepted = tokio::select! {
            () = queue.closed() => return,
            Some(_) = handshakes.join_next() => continue,
            accepted = listener.accept() => accepted,
        };
        let accepted = accepted.and_then(|it| socket::check_file_reserve(&it.0).map(|()| it));
        while by_age.pop_front_if(|oldest| oldest.is_finished()).is_some() {}
        if accepted.is_err() || by_age.len() >= socket::handshakes_max() {
            tracing::debug!("dropping the oldest unfinished handshake to make room");
            by_age.pop_front().inspect(AbortHandle::abort);
        }
        let was_failing = std::mem::replace(&mut is_failing, accepted.is_err());
        match accepted {
            Ok((socket, peer)) => {
                by_age.push_back(handshakes.spawn(admit(
                    socket,
                    peer,
                    access.clone(),
                    queue.clone(),
                )));
            }
            Err(error) => {
                if !was_failing {
                    tracing::warn!(%error, "cannot accept connections; raise `ulimit -Hn`");
                }
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
    }
}

async fn admit(
    socket: TcpStream,
    peer: SocketAddr,
    access: Access,
    queue: mpsc::Sender<Connection>,
) {
    let outcome = tokio::time::timeout(CONNECT_TIMEOUT, handshake::admit(socket, &access)).await;
    match outcome.unwrap_or(Err(Error::TimedOut(CONNECT_TIMEOUT))) {
        Ok(connection) => drop(queue.send(connection).await),
        Err(error) => error.log_refusal(peer),
    }
}
