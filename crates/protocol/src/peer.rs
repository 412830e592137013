//! Between two workers of one job. A link that cannot reconnect is broken, and means a rollback.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stencil_model::{Accumulator, FieldId, PartitionId, Scalar, Side};

use crate::worker::{Grant, Report};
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
    /// A step in the move of this partition. The header names the patch that moves it.
    Transfer(PartitionId, Transfer),
    /// A child and everything below it are ready for a leased block, and whether all are in time.
    Vote(RankId, bool),
    /// Whether that block may begin, from the parent.
    Verdict(bool),
    /// Bytes that follow, for the job's [resident kernel](stencil_model::resident).
    ForKernel,
    /// A grant for every rank, from the parent.
    Grant(Box<Grant>),
    /// A child and everything below it have finished the grant that ends here. These are the reports
    /// of those that have not told the leader directly.
    Reports(RankId, Position, Vec<Report>),
    /// For the job's resident kernel, once in each epoch, from the worker of partition 0.
    Directory(Box<Directory>),
}

/// Where all of a job's partitions are.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Directory {
    /// By partition, its worker.
    pub owners: Vec<RankId>,
    /// The addresses of those workers, but perhaps not the sender's, which every receiver has.
    pub addresses: BTreeMap<RankId, std::net::SocketAddr>,
}

/// A moving partition travels as one stream of bytes, at the pace that its receiver sets.
/// Counts run from the start of the stream, so a repeat changes nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Transfer {
    /// From the sender: the partition has stopped, and can be sent.
    Offer(StreamSize),
    /// From the receiver: there is room for more of it.
    Credit {
        /// The bytes before this may be sent.
        until: u64,
    },
    /// From the sender: some of its bytes, which follow.
    Piece {
        /// Where in the stream they belong.
        offset: u64,
    },
    /// From the receiver: a piece has arrived.
    Receipt {
        /// So have all the bytes before this.
        until: u64,
    },
    /// From the sender, before its offer: the partition has stopped, and stores may have some of it.
    Unchanged(Unchanged),
    /// The answer: these fields have been read from stores, so the stream is to leave them out.
    Loaded(Vec<FieldId>),
}

/// For each field that no step has written since, the checkpoint that it was given to.
pub type Unchanged = BTreeMap<FieldId, CheckpointId>;

/// The length of a moving partition's stream, in bytes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StreamSize {
    /// That of its first part, which gives the lengths of the other parts.
    pub description: u64,
    /// That of all parts together.
    pub total: u64,
}
