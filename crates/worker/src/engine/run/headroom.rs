//! Keeps a save's copies and the halos together within a worker's documented memory.
//!
//! A field that changes while it is being saved is copied, so a save can double the state. The bound
//! leaves a fifth of the state for halos. If they need more, the run pauses after a checkpoint until
//! that much has been sent, and those fields are then never copied (`journal/bugs/memory-for-halos.md`).

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use stencil_model::{Buffer, FieldId, PartitionId, Schema};

use super::Clock;
use crate::engine::ShardData;

/// Halos may take the state's size divided by this, and this many bytes more.
const STATE_PER_HALO_BYTE: usize = 5;
const FREE_BYTES: usize = 4 << 20;
/// Halos beyond that have been measured to take this many times their size.
const WIDE_HALO_COPIES: usize = 2;
/// The longest pause, and the longest while its save sends nothing. Progress then outranks the bound.
const PAUSE_MAX: Duration = Duration::from_secs(10);
const STALL_MAX: Duration = Duration::from_secs(5);
/// No pause begins for this long after one that was in vain, so a bad store costs a job 3% at most.
const REST: Duration = Duration::from_secs(330);

pub struct Headroom {
    clock: Clock,
    /// The fields that have had halos.
    pub exchanged: BTreeSet<FieldId>,
    pause: Option<Pause>,
    rests_until: Duration,
}

enum Pause {
    /// A checkpoint is on the tape, of which this many bytes must not be copied.
    Gathering(usize),
    /// The save still holds these buffers, of these sizes, and must release `excess` more bytes. It
    /// `began` at one time, and last `sent` one at another.
    Sending { held: Vec<(Weak<Buffer>, usize)>, excess: usize, began: Duration, sent: Duration },
}

impl Headroom {
    pub fn new(clock: Clock) -> Self {
        Self { clock, exchanged: BTreeSet::new(), pause: None, rests_until: Duration::ZERO }
    }

    /// By how many bytes the halos of `partitions` exceed their allowance. Margins show their size.
    pub fn excess(&self, schema: &Schema, partitions: &BTreeSet<PartitionId>) -> usize {
        let margins = |field, id| match schema.tile(field, id) {
            Some(tile) => Some(tile.stored_bytes().saturating_sub(tile.interior_bytes())),
            None => schema.mesh_piece(field, id).map(|it| it.stored_bytes() - it.state_bytes()),
        };
        let each = |field| partitions.iter().map(move |&id| (field, id));
        let halos = self.exchanged.iter().copied().flat_map(each);
        let halos: usize = halos.filter_map(|(field, id)| margins(field, id)).sum();
        let Some(halos) = halos.checked_sub(FREE_BYTES) else { return 0 };
        let state = (0..schema.fields.len() as u32).map(FieldId).flat_map(each);
        let state: usize = state.filter_map(|(field, id)| schema.stored_bytes(field, id)).sum();
        let allowance = state / STATE_PER_HALO_BYTE;
        if halos > allowance { WIDE_HALO_COPIES * halos - allowance } else { 0 }
    }

    /// A checkpoint has been put on the tape, while the halos have this [excess](Self::excess).
    pub fn on_checkpoint(&mut self, excess: usize) {
        let is_due = excess > 0 && (self.clock)() >= self.rests_until;
        self.pause = is_due.then_some(Pause::Gathering(excess));
    }

    /// That checkpoint is about to be sent, in any order.
    pub fn on_save(&mut self, data: &ShardData) {
        let Some(Pause::Gathering(excess)) = self.pause else { return };
        let buffers = data.iter().flat_map(|(_, pieces)| pieces);
        let (held, now) = (buffers.map(|(_, it)| (Arc::downgrade(it), it.len())), (self.clock)());
        self.pause = Some(Pause::Sending { held: held.collect(), excess, began: now, sent: now });
    }

    /// Ends a pause that has served its purpose, or whose save is too slow.
    pub fn review(&mut self) {
        let Some(Pause::Sending { held, excess, began, sent }) = &mut self.pause else { return };
        let now = (self.clock)();
        let is_in_vain = now >= *began + PAUSE_MAX || now >= *sent + STALL_MAX;
        for (_, bytes) in held.extract_if(.., |it| it.0.strong_count() <= 1) {
            (*excess, *sent) = (excess.saturating_sub(bytes), now);
        }
        if is_in_vain {
            self.rests_until = now + REST;
        }
        if held.is_empty() || *excess == 0 || is_in_vain {
            self.pause = None;
        }
    }

    /// Whether a pause will end with no message from another worker.
    pub fn is_sending(&self) -> bool {
        matches!(self.pause, Some(Pause::Sending { .. }))
    }

    /// Whether further orders must wait.
    pub fn is_paused(&self) -> bool {
        self.pause.is_some()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use super::*;

    /// A pause for four of five buffers, with the seconds that its clock shows.
    fn paused() -> (Headroom, ShardData, [Arc<Buffer>; 5], Arc<AtomicU64>) {
        let seconds = Arc::new(AtomicU64::new(0));
        let shown = seconds.clone();
        let mut headroom =
            Headroom::new(Arc::new(move || Duration::from_secs(shown.load(Relaxed))));
        let own = [(); 5].map(|()| Arc::new(Buffer::zeroed(100)));
        let data = vec![(FieldId(0), (0..).map(PartitionId).zip(own.clone()).collect())];
        headroom.on_checkpoint(350);
        headroom.on_save(&data);
        (headroom, data, own, seconds)
    }

    /// How many buffers a pause waits for if each takes this long, and whether the next checkpoint
    /// has a pause too.
    fn send(seconds_each: u64) -> (usize, bool) {
        let (mut headroom, mut data, _own, seconds) = paused();
        while headroom.is_paused() {
            seconds.fetch_add(seconds_each, Relaxed);
            data[0].1.remove(0);
            headroom.review();
        }
        headroom.on_checkpoint(350);
        (5 - data[0].1.len(), headroom.is_paused())
    }

    #[test]
    fn a_pause_lasts_until_the_excess_is_sent() {
        assert_eq!(send(2), (4, true));
    }

    #[test]
    fn any_buffers_count_towards_the_excess() {
        let (mut headroom, mut data, _own, _) = paused();
        data[0].1.truncate(1);
        headroom.review();
        assert!(!headroom.is_paused());
    }

    #[test]
    fn a_save_that_trickles_ends_the_pause_and_the_next_has_none() {
        assert_eq!(send(4), (3, false));
    }

    #[test]
    fn a_save_that_stalls_ends_the_pause_and_none_begins_for_some_minutes() {
        let (mut headroom, data, _own, seconds) = paused();
        seconds.store(5, Relaxed);
        headroom.review();
        assert!(!headroom.is_paused());
        drop(data);
        for (now, pauses) in [(300, false), (400, true)] {
            seconds.store(now, Relaxed);
            headroom.on_checkpoint(350);
            assert_eq!(headroom.is_paused(), pauses);
        }
    }
}
