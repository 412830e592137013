//! All that a worker's cores tell each other without a lock. `tests/orderings.rs` checks it with loom.

use crossbeam_utils::CachePadded;

use super::atomic::Ordering::{AcqRel, Acquire, Relaxed, SeqCst};
use super::atomic::{AtomicU32, AtomicU64, fence};

/// Counts the partitions that have still to pass a step, and sums what they report there.
#[derive(Default)]
#[repr(align(64))]
pub struct Tally {
    remaining: AtomicU32,
    sums: [AtomicU64; 3],
}

impl Tally {
    /// Begins a count. No core may know of the step yet.
    pub fn reset(&self, partitions: u32) {
        self.remaining.store(partitions, Relaxed);
        self.sums.iter().for_each(|sum| sum.store(0, Relaxed));
    }

    /// Counts one partition, and says whether it is the last. The sums wrap around.
    pub fn pass(&self, terms: [u64; 3]) -> bool {
        for (sum, term) in self.sums.iter().zip(terms).filter(|&(_, term)| term != 0) {
            sum.fetch_add(term, Relaxed);
        }
        self.remaining.fetch_sub(1, AcqRel) == 1
    }

    /// The sums, once every partition has passed.
    pub fn sums(&self) -> Option<[u64; 3]> {
        (self.remaining.load(Acquire) == 0).then(|| self.sums_so_far())
    }

    /// The sums of those that have passed. They are exact only while no core is passing.
    pub fn sums_so_far(&self) -> [u64; 3] {
        self.sums.each_ref().map(|it| it.load(Relaxed))
    }
}

/// What a core's thread is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    Busy,
    /// It is awake and between tasks, and watches the queues and the network.
    Spinning,
    Asleep,
    /// It is asleep on the network.
    Listening,
}

#[derive(Default)]
struct QueueHead {
    len: AtomicU32,
    urgency: AtomicU64,
}

/// What waits in each core's queue, and which cores are awake.
///
/// No wake-up is lost. A thread that adds to a queue or stops spinning then calls [`Self::wake_needed`],
/// and a thread sleeps only if [`Self::try_sleep`] lets it. Each writes, passes a fence and then reads
/// what the other writes, so at least one of them sees the other.
pub struct Signals {
    heads: Vec<CachePadded<QueueHead>>,
    statuses: Vec<CachePadded<AtomicU32>>,
    sleepers: CachePadded<AtomicU32>,
    /// Rises whenever the shared copy of the tape changes. The locks of the queues order it.
    version: CachePadded<AtomicU64>,
}

impl Signals {
    pub fn new(cores: usize) -> Self {
        Self {
            heads: (0..cores).map(|_| CachePadded::default()).collect(),
            statuses: (0..cores).map(|_| CachePadded::default()).collect(),
            sleepers: CachePadded::default(),
            version: CachePadded::default(),
        }
    }

    pub fn version(&self) -> u64 {
        self.version.load(Relaxed)
    }

    pub fn next_version(&self) -> u64 {
        self.version.fetch_add(1, Relaxed) + 1
    }

    /// Shows the length of a core's queue, and the urgency of its first entry. Hold the queue's lock.
    pub fn show(&self, core: usize, len: usize, urgency: u64) {
        self.heads[core].urgency.store(urgency, Relaxed);
        self.heads[core].len.store(len as u32, Relaxed);
    }

    pub fn queued(&self, core: usize) -> usize {
        self.heads[core].len.load(Relaxed) as usize
    }

    pub fn queued_in_all(&self) -> usize {
        (0..self.heads.len()).map(|core| self.queued(core)).sum()
    }

    pub fn urgency(&self, core: usize) -> u64 {
        self.heads[core].urgency.load(Relaxed)
    }

    pub fn status(&self, core: usize) -> Status {
        let all = [Status::Busy, Status::Spinning, Status::Asleep, Status::Listening];
        all[self.statuses[core].load(Relaxed) as usize]
    }

    /// Only the core's own thread calls this, while it is awake.
    pub fn set_spinning(&self, core: usize, is_spinning: bool) {
        let status = if is_spinning { Status::Spinning } else { Status::Busy };
        self.statuses[core].store(status as u32, Relaxed);
    }

    /// Marks a spinning core as asleep, or as listening, unless a queue has work or the network
    /// would be left unwatched. It then sleeps until its status changes.
    pub fn try_sleep(&self, core: usize, listens: bool) -> bool {
        self.sleepers.fetch_add(1, Relaxed);
        let status = if listens { Status::Listening } else { Status::Asleep };
        self.statuses[core].swap(status as u32, AcqRel);
        fence(SeqCst);
        let watches = |other| matches!(self.status(other), Status::Spinning | Status::Listening);
        let may_sleep = self.queued_in_all() == 0 && (0..self.heads.len()).any(watches);
        if !may_sleep {
            self.rouse(core);
        }
        may_sleep
    }

    /// Marks a sleeping core as spinning, and returns how it slept.
    pub fn rouse(&self, core: usize) -> Option<Status> {
        let (status, spinning) = (self.status(core), Status::Spinning as u32);
        let is_roused = matches!(status, Status::Asleep | Status::Listening)
            && self.statuses[core]
                .compare_exchange(status as u32, spinning, AcqRel, Relaxed)
                .is_ok();
        is_roused.then(|| self.sleepers.fetch_sub(1, Relaxed)).map(|_| status)
    }

    /// Rouses each core whose queue has work, and gives it to `wake`. It rouses one more if the work
    /// exceeds the spinning cores, or if no core watches the network. That one rouses the next.
    pub fn wake_needed(&self, mut wake: impl FnMut(usize, Status)) {
        fence(SeqCst);
        if self.sleepers.load(Relaxed) == 0 {
            return;
        }
        let mut rouse = |core| self.rouse(core).map(|status| wake(core, status)).is_some();
        let (mut queued, mut spinning, mut listener) = (0, 0, None);
        for core in 0..self.heads.len() {
            let len = self.queued(core);
            queued += len;
            match self.status(core) {
                Status::Spinning => spinning += 1,
                Status::Asleep | Status::Listening if len > 0 => {
                    spinning += usize::from(rouse(core))
                }
                Status::Listening => listener = Some(core),
                Status::Asleep | Status::Busy => {}
            }
        }
        if queued > spinning || (spinning == 0 && listener.is_none()) {
            let others = (0..self.heads.len()).filter(|&core| Some(core) != listener);
            others.chain(listener).any(rouse);
        }
    }
}
