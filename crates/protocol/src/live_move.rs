//! Moving partitions without stopping them (`journal/live-moves.md`).
//!
//! The source sends a snapshot of the partition, and then the inputs of each of its tasks. The
//! destination runs those tasks again on a *shadow*, until that has caught up. A patch then moves
//! the partition as usual, except that its data is there already.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use stencil_model::{FieldId, PartitionId};

use crate::{MemberId, Position};

/// The constants of live moves. `journal/live-moves.md` has the reasons for each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MoveTuning {
    /// The default of [`JobSpec::live_move_bytes_min`](crate::client::JobSpec::live_move_bytes_min).
    pub live_bytes_min: u64,
    /// Partitions also move at once if it takes more than this many to reach that size.
    pub small_partitions: u64,
    /// In one wave, a rank sends at most one in this many of its partitions.
    pub sends_one_in: usize,
    /// In one wave, a rank's shadows exceed its final share by at most one partition in this many.
    pub excess_one_in: usize,
    /// A snapshot gives way to halos, but is sent at no less than this many bytes a second.
    pub rate_min: u64,
    /// A wave is switched after this long, on top of the time that its snapshots take at that rate.
    pub wave_patience_ms: u64,
    /// A shadow is given up if its waiting inputs exceed both this size,
    pub backlog_bytes: u64,
    /// and its own size divided by this.
    pub backlog_one_in: u64,
    /// A shadow is given up if it has not caught up after this many times the tasks that it missed
    /// while its snapshot was sent.
    pub catch_up_factor: u64,
    /// A shadow is given up if the inputs of one task exceed this size.
    pub input_bytes_max: usize,

    /// The bytes a second at which a worker's partitions are expected to move.
    pub rate_typical: u64,
    /// Stolen CPU time is averaged over windows of this length.
    pub swap_window_ms: u64,
    /// A worker is swapped for a spare if it loses this many points more than the median worker,
    pub swap_excess_percent: u64,
    /// in every window for this long, or for as long as its partitions take to move.
    pub swap_proof_ms: u64,
    /// A machine that was swapped out is not swapped in for this long.
    pub swap_memory_ms: u64,
}

impl MoveTuning {
    /// The values in use.
    pub const DEFAULT: Self = Self {
        live_bytes_min: 8 << 20,
        small_partitions: 8,
        sends_one_in: 5,
        excess_one_in: 10,
        rate_min: 20_000_000,
        wave_patience_ms: 30_000,
        backlog_bytes: 8 << 20,
        backlog_one_in: 5,
        catch_up_factor: 16,
        input_bytes_max: 256 << 20,
        rate_typical: 100_000_000,
        swap_window_ms: 2_000,
        swap_excess_percent: 15,
        swap_proof_ms: 6_000,
        swap_memory_ms: 60_000,
    };
}

/// A rank's part in one wave of live moves.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wave {
    /// The partitions that it copies, each with its destination.
    pub outgoing: Vec<(PartitionId, MemberId)>,
    /// The partitions that it shadows, each with its source.
    pub incoming: Vec<(PartitionId, MemberId)>,
    /// Where those ranks can be reached.
    pub addresses: Vec<(MemberId, SocketAddr)>,
}

/// Names one shadow in an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ShadowId {
    /// The position of the order that began its wave.
    pub wave: Position,
    /// The partition that it copies.
    pub partition: PartitionId,
}

/// From a partition's source to its shadow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToShadow {
    /// Part of the snapshot follows, as for [`Content::Piece`](crate::peer::Content::Piece).
    Piece {
        /// The field.
        field: FieldId,
        /// Where in the field the bytes go.
        offset: u64,
    },
    /// The end of the snapshot follows.
    SnapshotEnd,
    /// An input follows.
    Input {
        /// How many came before it.
        number: u64,
    },
    /// The shadow will not be used. This is answered with [`FromShadow::Dropped`].
    Cancel,
}

/// From a shadow to its partition's source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromShadow {
    /// The snapshot has arrived, so the next can be sent.
    Loaded,
    /// It has run every input that it has been sent.
    CaughtUp,
    /// It was the same as the partition at the patch, and has taken its place.
    Adopted,
    /// It is gone, so the partition must be sent whole.
    Dropped(DropReason),
}

/// Why a shadow was given up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DropReason {
    /// Its source asked for that.
    Cancelled,
    /// It did not catch up, or its waiting inputs took too much memory.
    TooSlow,
    /// A task failed on it, or a frame could not be decoded.
    Failed,
    /// At the patch it differed from its partition, so a kernel is not deterministic.
    Differs,
}
