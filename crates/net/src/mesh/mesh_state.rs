//! What the polling thread shares with the threads that dial and send.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use mio::{Registry, Token, Waker};
use parking_lot::Mutex;

use super::Link;
use super::notices::{Notice, Notices};
use super::opening::MeshId;
use crate::Access;

pub(super) const WAKER: Token = Token(0);
pub(super) const LISTENER: Token = Token(1);

pub(super) struct MeshState {
    pub access: Access,
    pub registry: Arc<Registry>,
    pub id: MeshId,
    pub notices: Arc<Notices>,
    /// Tokens are never reused, so a late event for a closed socket finds nothing.
    next_token: AtomicUsize,
    links: Mutex<Links>,
}

#[derive(Default)]
struct Links {
    /// Every link that has been neither closed nor reported broken.
    by_token: BTreeMap<Token, Arc<Link>>,
    /// The newest of those for each address.
    by_addr: BTreeMap<SocketAddr, Arc<Link>>,
}

impl MeshState {
    pub fn new(registry: &Registry, access: Access) -> io::Result<Self> {
        Ok(Self {
            access,
            registry: Arc::new(registry.try_clone()?),
            id: MeshId::random()?,
            notices: Arc::new(Notices::new(Waker::new(registry, WAKER)?)),
            next_token: AtomicUsize::new(LISTENER.0 + 1),
            links: Mutex::default(),
        })
    }

    pub fn new_token(&self) -> Token {
        Token(self.next_token.fetch_add(1, Relaxed))
    }

    pub fn link(&self, addr: SocketAddr) -> Arc<Link> {
        let mut links = self.links.lock();
        if let Some(link) = links.by_addr.get(&addr).filter(|link| !link.is_broken()) {
            return link.clone();
        }
        let link = Arc::new(Link::new(self.new_token(), addr, self.notices.clone()));
        links.by_token.insert(link.token, link.clone());
        links.by_addr.insert(addr, link.clone());
        self.notices.post(Notice::Made(link.token));
        link
    }

    pub fn find(&self, token: Token) -> Option<Arc<Link>> {
        self.links.lock().by_token.get(&token).cloned()
    }

    pub fn forget(&self, token: Token) -> Option<Arc<Link>> {
        let mut links = self.links.lock();
        let link = links.by_token.remove(&token)?;
        if links.by_addr.get(&link.addr()).is_some_and(|newest| newest.token == token) {
            links.by_addr.remove(&link.addr());
        }
        Some(link)
    }

    pub fn forget_all(&self) -> impl Iterator<Item = Arc<Link>> {
        std::mem::take(&mut *self.links.lock()).by_token.into_values()
    }
}
