//! The links that one seat sends on.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use stencil_net::{Link, Mesh};

/// A broken link stays broken until the seat is given up, since frames on it may have been lost.
/// The next seat dials afresh, so it inherits no link that is about to time out.
#[derive(Default)]
pub struct Links(BTreeMap<SocketAddr, Arc<Link>>);

impl Links {
    pub fn get(&mut self, mesh: &Mesh, address: SocketAddr) -> &Arc<Link> {
        self.0.entry(address).or_insert_with(|| mesh.link(address))
    }

    pub fn backlogged(&self) -> Vec<Arc<Link>> {
        self.0.values().filter(|link| link.backlog() > 0).cloned().collect()
    }

    pub fn close_all(&mut self, mesh: &Mesh) {
        std::mem::take(&mut self.0).values().for_each(|link| mesh.close(link));
    }
}

/// Links that one thread has pushed frames to, and must flush.
#[derive(Default)]
pub struct Unflushed(Vec<Arc<Link>>);

impl Unflushed {
    pub fn push(&mut self, link: &Arc<Link>, parts: &[&[u8]]) {
        link.push(parts);
        if !self.0.iter().any(|other| Arc::ptr_eq(other, link)) {
            self.0.push(link.clone());
        }
    }

    pub fn hand_over(
        &mut self,
        held: &mut Vec<(Arc<Link>, std::time::Instant)>,
        due: std::time::Instant,
        now: std::time::Instant,
    ) {
        for link in self.0.drain(..) {
            match held.iter_mut().find(|(other, _)| Arc::ptr_eq(other, &link)) {
                Some((_, earlier)) => *earlier = due.min(*earlier),
                None => held.push((link, due)),
            }
        }
        self.0.extend(held.extract_if(.., |(_, due)| *due <= now).map(|(link, _)| link));
    }

    pub fn take_all(&mut self, held: &mut Vec<(Arc<Link>, std::time::Instant)>) {
        self.0.extend(held.drain(..).map(|(link, _)| link));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn flush(&mut self) {
        self.0.drain(..).for_each(|link| link.flush());
    }
}
