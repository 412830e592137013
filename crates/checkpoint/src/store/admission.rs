//! Whether a store takes a piece that it is offered.

use serde::{Deserialize, Serialize};
use stencil_protocol::PackId;

use super::Store;
use super::writer::reserve_bytes;
use crate::Disk;

/// A piece that a store is asked to keep.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    /// Its packs, which are of one checkpoint.
    pub packs: Vec<PackId>,
    /// About their size.
    pub bytes: u64,
    /// How much it is needed here.
    pub claim: Claim,
}

/// How much a worker needs a store to take a piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// The store refuses if its own machine has more bytes than this left to send.
    pub backlog_max: u64,
    /// It also refuses if it has less room than this for the job.
    pub room_min: u64,
    /// Whether no store with more room would do.
    pub is_last_resort: bool,
}

/// What came of an [`Offer`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Delivery {
    /// The copy is synced.
    Stored,
    /// The store has too much else to do.
    Busy,
    /// The store has no room for more than an even share, or would have none for two checkpoints.
    Crowded,
    /// The store that was to pass it on has too much to send itself.
    SourceBusy,
    /// It failed, for this reason.
    Failed(String),
}

/// A store's answer to an [`Offer`]. An error is its refusal.
pub type Admission = Result<(), Delivery>;

impl<D: Disk> Store<D> {
    /// Answers an offer, on a machine that has `backlog` bytes of its own left to send, and `arriving`
    /// bytes on their way in. It costs O(packs).
    pub fn admit(&self, offer: &Offer, backlog: u64, arriving: u64) -> Admission {
        if backlog > offer.claim.backlog_max {
            return Err(Delivery::Busy);
        }
        let first = offer.packs.first().filter(|_| !offer.claim.is_last_resort);
        let Some((first, (free, total))) = first.and_then(|it| Some((it, self.disk.space()?)))
        else {
            return Ok(());
        };
        // The job's other packs make room for the next checkpoint, which is taken to be as large.
        let (mut room, mut share) = (free, arriving.saturating_add(offer.bytes));
        for (pack, bytes) in self.packs().into_iter().filter(|it| it.0.job == first.job) {
            room += bytes;
            share =
                share.saturating_add(if pack.checkpoint == first.checkpoint { bytes } else { 0 });
        }
        let fits = |bytes: u64, room: u64| bytes <= room.saturating_sub(reserve_bytes(total));
        let has_room =
            fits(arriving.saturating_add(offer.bytes), free) && fits(share.saturating_mul(2), room);
        (has_room && fits(offer.claim.room_min, room)).then_some(()).ok_or(Delivery::Crowded)
    }
}
