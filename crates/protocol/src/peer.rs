//! Between two workers of one job. A link that cannot reconnect is broken, and means a rollback.

use serde::{Deserialize, Serialize};
use stencil_model::{Accumulator, FieldId, PartitionId, Scalar, Side};

use crate::*;

/// The start of a frame. Bulk bytes follow it unencoded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Header {
    /// The receiver. A worker in any other assignment never acts on it.
    pub to: Assignment,
    /// The step that it belongs to.
    pub tick: Tick,
    /// The sender's epoch at that step, which must be the receiver's too.
    pub epoch: Epoch,
    /// What it is.
    pub content: Content,
}

/// What a frame carries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Content {
    /// A halo, whose bytes follow.
    Halo {
        /// The reader.
        to: PartitionId,
        /// The partition that it was cut from.
        from: PartitionId,
        /// Where that lies, as the reader sees it.
        side: Side,
    },
    /// The reductions of one launch over a child and everything below it.
    Partials(RankId, Vec<Accumulator>),
    /// Their results, from the parent.
    Totals(Vec<Scalar>),
    /// The bytes from this offset on, which follow, of one buffer of a moving partition.
    /// An empty piece may come first, whose offset is the length.
    Piece {
        /// The partition.
        partition: PartitionId,
        /// The buffer.
        of: MovingBuffer,
        /// Where in the buffer the bytes belong.
        offset: u64,
    },
    /// The rest of a moving partition, which follows. It comes after all the pieces.
    PartitionTransfer(PartitionId),
}

/// One of the buffers that a moving partition sends in pieces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum MovingBuffer {
    /// A field.
    Field(FieldId),
    /// A halo that it holds, by its place among those of all channels.
    Halo(u64),
}
