//! What one thread has read from the network, kept until it next holds the engine's lock.

use std::net::SocketAddr;

use stencil_net::Event;

use crate::Engine;

/// Memory beyond this is freed after use.
const KEPT_BYTES_MAX: usize = 4 << 20;

/// Copying a frame once more costs less than taking the lock for it.
#[derive(Default)]
pub struct Mail {
    bytes: Vec<u8>,
    lengths: Vec<usize>,
    broken: Vec<SocketAddr>,
}

impl Mail {
    pub fn is_empty(&self) -> bool {
        self.lengths.is_empty() && self.broken.is_empty()
    }

    pub fn add(&mut self, event: Event<'_>) {
        match event {
            Event::Frame(frame) => {
                self.bytes.extend_from_slice(frame);
                self.lengths.push(frame.len());
            }
            Event::Broken(address) => self.broken.push(address),
        }
    }

    pub fn deliver(&mut self, engine: &mut Engine) {
        let mut rest = &self.bytes[..];
        for length in self.lengths.drain(..) {
            let frame;
            (frame, rest) = rest.split_at(length);
            engine.on_peer(frame);
        }
        self.broken.drain(..).for_each(|address| engine.on_link_broken(address));
        self.bytes.clear();
        self.bytes.shrink_to(KEPT_BYTES_MAX);
    }
}
