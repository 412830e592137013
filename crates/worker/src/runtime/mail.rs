//! What one thread has read from the network, kept until it next holds the engine's lock.

use std::net::SocketAddr;

use stencil_model::Buffer;
use stencil_net::Event;

use crate::Engine;

/// Memory beyond this is freed after use.
const KEPT_BYTES_MAX: usize = 4 << 20;
const SPARES_MAX: usize = 64;

/// Headers and small payloads are copied here, which costs less than taking the lock for each.
/// Large payloads keep their own buffers.
#[derive(Default)]
pub struct Mail {
    bytes: Vec<u8>,
    /// Each frame's length in `bytes`, and its attachment.
    frames: Vec<(usize, Option<Buffer>)>,
    /// What the engine gave for earlier attachments, and the mesh gets for later ones.
    spares: Vec<Buffer>,
    broken: Vec<SocketAddr>,
}

impl Mail {
    pub fn is_empty(&self) -> bool {
        self.frames.is_empty() && self.broken.is_empty()
    }

    pub fn add(&mut self, event: Event<'_>) {
        match event {
            Event::Frame { bytes, attachment } => {
                self.bytes.extend_from_slice(bytes);
                let swap =
                    |buffer| std::mem::replace(buffer, self.spares.pop().unwrap_or_default());
                self.frames.push((bytes.len(), attachment.map(swap)));
            }
            Event::Broken(address) => self.broken.push(address),
        }
    }

    pub fn deliver(&mut self, engine: &mut Engine) {
        let mut rest = &self.bytes[..];
        for (length, mut attachment) in self.frames.drain(..) {
            let frame;
            (frame, rest) = rest.split_at(length);
            engine.on_peer(frame, attachment.as_mut());
            self.spares.extend(attachment.filter(|_| self.spares.len() < SPARES_MAX));
        }
        self.broken.drain(..).for_each(|address| engine.on_link_broken(address));
        self.bytes.clear();
        self.bytes.shrink_to(KEPT_BYTES_MAX);
    }
}
