//! The memory that a worker shares with its ranks.
//!
//! It has a [`Slot`] for each rank of the job, and a [`Ring`] for each ordered pair of ranks. Only
//! the pages that are used take memory. A rank writes straight to the ring of a reader on the same
//! worker. All else goes into its *outbox*, from which the worker's relay takes it. The relay also
//! writes to the rings whose senders are on other workers.

mod bell;
mod ring;

use std::io;
use std::os::fd::RawFd;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU32, AtomicU64, Ordering};

use bytemuck::{Pod, Zeroable};

pub use self::bell::Bell;
pub(crate) use self::bell::now;
use self::ring::Positions;
pub use self::ring::Ring;

/// Changes with the layout or its meaning, since a model may have been linked by another build.
pub const VERSION: u32 = 3;
/// Says that the worker keeps the records of clocks. Earlier builds of the library overlook this word,
/// so their programs still run, and their exports can be resumed.
pub const KEEPS_CLOCKS: &str = "clocks";
/// The variable that holds `VERSION RANK SIZE KEEPS_CLOCKS` in a rank's environment.
pub const VARIABLE: &str = "STENCIL_MPI_RANK";
/// A rank's descriptor of the shared memory.
pub const SEGMENT_FD: RawFd = 900;
/// Its descriptor of the file in memory through which images pass. It is empty for a fresh start.
/// While the rank runs, it holds the record of its clocks.
pub const IMAGE_FD: RawFd = 901;

/// A stretch of the job that ends when every rank has stopped: an iteration, and a count within it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(transparent)]
pub struct Round(u64);

impl Round {
    const COUNT_BITS: u32 = 24;

    /// The first round of an iteration.
    pub fn first(iteration: u64) -> Self {
        Self(iteration << Self::COUNT_BITS | 1)
    }

    /// The next in the same iteration.
    pub fn next(self) -> Self {
        let next = Self(self.0 + 1);
        assert_eq!(next.iteration(), self.iteration(), "the budget bounds an iteration's rounds");
        next
    }

    /// Its iteration.
    pub fn iteration(self) -> u64 {
        self.0 >> Self::COUNT_BITS
    }
}

/// The start of a packet, in a ring and on the mesh.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub struct Header {
    /// When it was sent.
    pub round: Round,
    /// The sender's logical time in that iteration.
    pub clock: u32,
    /// The sender.
    pub from: u32,
    /// The reader, or else the code of a [`Report`].
    pub to: u32,
    /// How many bytes follow.
    pub len: u32,
}

impl Header {
    /// Its encoded size.
    pub const BYTES: usize = size_of::<Self>();

    /// The packets that `bytes` begins with, each whole and with its header decoded.
    pub fn packets(mut bytes: &[u8]) -> impl Iterator<Item = (Self, &[u8])> {
        std::iter::from_fn(move || {
            let header: Self = bytemuck::pod_read_unaligned(bytes.get(..Self::BYTES)?);
            Some((header, bytes.split_off(..Self::BYTES + header.len as usize)?))
        })
    }
}

/// What a rank tells the relay. It travels behind the rank's messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u32)]
pub enum Report {
    /// It has stopped, because its logical time has reached the iteration's budget.
    Spent = 1 << 31,
    /// It has stopped, because it waits for a standstill or for a rank that has stopped.
    Blocked,
    /// The same, and it has got no further since the last standstill.
    StillBlocked,
    /// Its process has exited as it should. The relay says this for it.
    Ended,
    /// It has started, or has obeyed an order that begins no round.
    Ready,
    /// The job must fail, for the reason that follows.
    Failed,
    /// Its image cannot be restored on this machine, for the reason that follows.
    Unlike,
}

impl Report {
    /// The report that a packet is, if it is no message.
    pub fn of(header: &Header) -> Option<Self> {
        use Report::*;
        let all = [Spent, Blocked, StillBlocked, Ended, Ready, Failed, Unlike];
        all.get(header.to.checked_sub(Spent as u32)? as usize).copied()
    }
}

/// What a stopped rank is to do next.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub struct Order {
    /// One of this type's constants.
    pub action: u64,
    /// The round to run.
    pub round: Round,
    /// The logical time at which its iteration ends.
    pub budget: u64,
    /// The job whose store keeps what the ranks do to files.
    pub job: u64,
    /// That store's number for the attempt, or [`Self::REFERENCE`].
    pub attempt: u64,
}

impl Order {
    /// Run the first round of an iteration.
    pub const RUN: u64 = 0;
    /// Run a round that follows a standstill.
    pub const RUN_SETTLED: u64 = 1;
    /// Write an image.
    pub const SAVE: u64 = 2;
    /// Begin to use files, or open them again after a restore.
    pub const OPEN: u64 = 3;
    /// The attempt of a run that has no cluster, and so is never rolled back.
    pub const REFERENCE: u64 = u64::MAX;
    const WORDS: usize = size_of::<Self>() / 8;
}

/// What the ranks on one worker, and its relay, know of one rank.
#[repr(C, align(128))]
pub struct Slot {
    /// Wakes the rank.
    pub bell: Bell,
    /// Whether it is on this worker.
    pub is_local: AtomicBool,
    /// Whether it has exited, so that nothing empties its rings.
    pub has_ended: AtomicBool,
    /// Whether a sender waits for room in one of its rings.
    pub is_pressed: AtomicBool,
    /// Whether it has called `MPI_Finalize`.
    pub is_finalized: AtomicBool,
    /// The last round of which it will add nothing more to any ring on this worker.
    stopped_in: AtomicU64,
    orders_given: AtomicU32,
    order: [AtomicU64; Order::WORDS],
    /// A hash of all that it has sent.
    pub hash: AtomicU64,
    /// For how long it has computed, or waited for a CPU, since the worker last took this figure.
    pub busy_ns: AtomicU64,
    /// The last signal that it has sent itself, of those that would pass for a kill from outside.
    pub own_signal: AtomicI32,
}

const _: () = assert!(size_of::<Slot>() == 128, "another size needs another VERSION");

impl Slot {
    /// Whether all that it sends in `round` is in the rings.
    pub fn has_stopped_in(&self, round: Round) -> bool {
        self.stopped_in.load(Ordering::Acquire) >= round.0
    }

    /// Notes that this is so.
    pub fn set_stopped_in(&self, round: Round) {
        self.stopped_in.store(round.0, Ordering::Release);
    }

    /// Gives an order to a rank that waits for one.
    pub fn give(&self, order: Order) {
        let words: [u64; Order::WORDS] = bytemuck::cast(order);
        self.order.iter().zip(words).for_each(|(cell, word)| cell.store(word, Ordering::Relaxed));
        self.orders_given.fetch_add(1, Ordering::Release);
        self.bell.ring();
    }

    pub(crate) fn orders_given(&self) -> u32 {
        self.orders_given.load(Ordering::Acquire)
    }

    pub(crate) fn order(&self) -> Order {
        bytemuck::cast(self.order.each_ref().map(|cell| cell.load(Ordering::Relaxed)))
    }

    /// Asks the rank to empty its rings.
    pub fn press(&self) {
        if !self.is_pressed.swap(true, Ordering::SeqCst) {
            self.bell.ring();
        }
    }
}

/// What concerns all the ranks on one worker.
#[repr(C, align(128))]
pub struct Common {
    /// Wakes the relay.
    pub relay: Bell,
    /// Whether there are too few CPUs for a rank that waits to keep one.
    pub is_crowded: AtomicBool,
}

/// A view of the shared memory. It starts as zeros.
#[derive(Clone, Copy)]
pub struct Segment<'a> {
    /// The part that is no rank's own.
    pub common: &'a Common,
    slots: &'a [Slot],
    positions: &'a [Positions],
    data: *mut u8,
}

impl<'a> Segment<'a> {
    /// The size of the memory for a job of `size` ranks.
    pub fn bytes(size: u32) -> usize {
        Self::offsets(size)[3]
    }

    /// Where the slots, the positions and the rings' data begin, and where those end.
    fn offsets(size: u32) -> [usize; 4] {
        let (slots, pairs) = (size_of::<Common>(), (size as usize).pow(2));
        let positions = slots + size as usize * size_of::<Slot>();
        let data = (positions + pairs * size_of::<Positions>()).next_multiple_of(4096);
        [slots, positions, data, data + pairs * Self::ring_bytes(size)]
    }

    /// Rings are smaller in a large job, where an all-to-all would otherwise take too much memory.
    fn ring_bytes(size: u32) -> usize {
        ((16 << 20) >> size.ilog2()).clamp(32 << 10, 256 << 10)
    }

    /// Views the memory at `base`.
    ///
    /// # Safety
    /// It must be a mapping of [`Self::bytes`] that lasts for `'a`, and is used only through views.
    pub unsafe fn at(base: *mut u8, size: u32) -> Self {
        let ([slots, positions, data, _], count) = (Self::offsets(size), size as usize);
        // SAFETY: the parts are aligned and lie in the mapping. They hold only atomics, for which
        // zero is a value.
        unsafe {
            Self {
                common: &*base.cast(),
                slots: std::slice::from_raw_parts(base.add(slots).cast(), count),
                positions: std::slice::from_raw_parts(base.add(positions).cast(), count * count),
                data: base.add(data),
            }
        }
    }

    /// Maps a rank's [`SEGMENT_FD`] for good, at the address that images leave alone.
    pub(crate) fn attach(size: u32) -> io::Result<Segment<'static>> {
        let address = stencil_mpi_image::RESERVED.start as *mut libc::c_void;
        let access = libc::PROT_READ | libc::PROT_WRITE;
        let flags = libc::MAP_SHARED | libc::MAP_FIXED_NOREPLACE | libc::MAP_NORESERVE;
        // SAFETY: the mapping replaces no other, and is never removed.
        unsafe {
            if libc::mmap(address, Self::bytes(size), access, flags, SEGMENT_FD, 0) != address {
                return Err(io::Error::last_os_error());
            }
            libc::madvise(address, Self::bytes(size), libc::MADV_DONTDUMP);
            Ok(Segment::at(address.cast(), size))
        }
    }

    /// The number of ranks in the job.
    pub fn size(&self) -> u32 {
        self.slots.len() as u32
    }

    /// A rank's slot.
    pub fn slot(&self, rank: u32) -> &'a Slot {
        &self.slots[rank as usize]
    }

    /// The ring from one rank to another that is on this worker.
    pub fn ring(&self, from: u32, to: u32) -> Ring<'a> {
        assert!(from < self.size(), "there is no rank {from}");
        let (index, bytes) = (to as usize * self.slots.len() + from as usize, self.ring_len());
        let positions = &self.positions[index];
        // SAFETY: each index that has positions has its own `bytes` of the data.
        unsafe { Ring::new(positions, self.data.add(index * bytes), bytes) }
    }

    /// The ring from a rank to the relay. A rank needs none to itself, so this takes that place.
    pub fn outbox(&self, rank: u32) -> Ring<'a> {
        self.ring(rank, rank)
    }

    /// The most bytes that follow one header.
    pub fn packet_bytes_max(&self) -> usize {
        self.ring_len() / 4
    }

    fn ring_len(&self) -> usize {
        Self::ring_bytes(self.size())
    }
}
