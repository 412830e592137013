//! What the leader and the workers say during a local recovery (`journal/local-recovery.md`).
//!
//! An *heir* takes a lost member's seat. *Guests*, which members *host* on their idle cores, replay
//! the lost partitions from the saved checkpoint to the committed position, and hand them to it.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use stencil_model::PartitionId;

use crate::worker::Join;
use crate::{MemberId, Position};

/// Where a guest's routes lead, other than to guests. The survivors have had all that it would send.
pub const NOBODY: MemberId = MemberId(u32::MAX);

/// From the leader, to a member of a job that recovers locally.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecoveryStep {
    /// No replay will begin before this position.
    Forget(Position),
    /// Turn to the heirs, and send again what the lost members were sent.
    Replay(Box<Replay>),
    /// Run this guest beside your own seat, until it has finished the orders before this position.
    /// Its grants follow.
    Host(Box<Join>, Position),
    /// Answer with [`RecoveryAnswer::Ready`].
    Confirm,
}

/// Who replays what.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replay {
    /// Where the guests begin.
    pub from: Position,
    /// Where they end, and the heirs begin.
    pub until: Position,
    /// The seats that have changed hands, and where they are now.
    pub heirs: BTreeMap<MemberId, SocketAddr>,
    /// Each guest's host, and where that is.
    pub guests: BTreeMap<MemberId, (MemberId, SocketAddr)>,
    /// The guest that replays each lost partition.
    pub partitions: BTreeMap<PartitionId, MemberId>,
    /// The member that tells the guests the totals of their reductions.
    pub witness: MemberId,
    /// What survivors tell the first guest, so that it can work those totals out again. A kernel
    /// that is not deterministic then shows, as it would after a rollback.
    pub parts: BTreeMap<MemberId, Part>,
}

/// A survivor's part in each reduction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Part {
    /// That of its own partitions, since a lost member is below it in the tree.
    Own,
    /// All that it passed up.
    Subtree,
}

/// A member's answer to [`RecoveryStep::Confirm`], or its refusal of [`RecoveryStep::Replay`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecoveryAnswer {
    /// It has acted on all that it was told.
    Ready,
    /// Its log no longer reaches back far enough.
    Overflowed,
}
