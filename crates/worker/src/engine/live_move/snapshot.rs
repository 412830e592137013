//! The fields from which a shadow starts.

use std::net::SocketAddr;

use stencil_protocol::live_move::{ShadowId, ToShadow};
use stencil_protocol::peer::{Content, Header};
use stencil_protocol::{Epoch, Seat, Tick};

use crate::engine::partition::Partition;
use crate::engine::{frame, handover};

/// A partition's fields as they were at one moment, to be sent in the background.
pub struct Snapshot {
    id: ShadowId,
    to: Seat,
    address: SocketAddr,
    /// It shares its buffers with the partition, until a task writes them.
    copy: Partition,
}

impl Snapshot {
    pub(in crate::engine) fn new(
        id: ShadowId,
        partition: &Partition,
        to: Seat,
        address: SocketAddr,
    ) -> Self {
        let mut copy = Partition::new(partition.id, partition.cursor);
        copy.fields.clone_from(&partition.fields);
        Self { id, to, address, copy }
    }

    /// The worker that it is for.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// The size of its fields.
    pub fn bytes(&self) -> u64 {
        self.copy.load().state_bytes
    }

    /// Passes its frames to `send` in order, each in two parts that are to be joined.
    pub fn send(self, mut send: impl FnMut(&[u8], &[u8])) {
        let Self { id, to, copy, .. } = self;
        let (tick, mut header) = (Tick { position: id.wave, step: 0 }, Vec::new());
        handover::send(copy, |content, payload| {
            let message = match content {
                Content::Piece(_, field, offset) => ToShadow::Piece { field, offset },
                _ => ToShadow::SnapshotEnd,
            };
            let content = Content::ToShadow { id, message };
            frame::encode(&Header { to, tick, epoch: Epoch::default(), content }, &mut header);
            send(&header, payload);
        });
    }
}

impl std::fmt::Debug for Snapshot {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Snapshot({:?} for {})", self.id, self.address)
    }
}
