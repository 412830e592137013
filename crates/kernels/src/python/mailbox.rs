//! One message at a time, back and forth between two processes.
#![allow(unsafe_code)]

use std::io;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use rustix::thread::futex::{self, Flags, Timespec};
use serde::{Deserialize, Serialize};

use super::mapping::Mapping;

/// The most that a task can send as messages and replaced lists.
const MAILBOX_BYTES: usize = 1 << 36;
const HEADER_BYTES: usize = 64;
/// The pages beyond this many bytes are given back once their message has been read.
const KEPT_BYTES: usize = 1 << 20;
/// Waking a sleeping process costs more than a small task, so a side first spins for this long.
const SPIN: Duration = Duration::from_micros(100);
/// How often a sleeping side wakes, so that its caller can check that the other process is alive.
const NAP: Timespec = Timespec { tv_sec: 0, tv_nsec: 200_000_000 };

#[repr(C)]
struct Header {
    /// How many messages have been posted. Requests make it odd, and replies even.
    posted: AtomicU32,
    /// What `posted` was when a message was last opened.
    opened: AtomicU32,
    /// Whether the side that waits for an even, or an odd, count is asleep.
    sleeping: [AtomicU32; 2],
    /// Where the latest message ends, counted from the start of the header.
    end: AtomicUsize,
}

/// One side's end. The sides take turns: each may touch the message only between a
/// [`wait`](Self::wait) that returned true and its next [`post`](Self::post).
pub struct Mailbox {
    mapping: Mapping,
    /// The count of messages at which it is this side's turn.
    turn: u32,
}

impl Mailbox {
    /// The worker's end, which has the first turn.
    pub(super) fn create() -> io::Result<Self> {
        Ok(Self { mapping: Mapping::create("stencil-mailbox", MAILBOX_BYTES)?, turn: 0 })
    }

    /// The host's end.
    pub fn open(path: &str) -> io::Result<Self> {
        Ok(Self { mapping: Mapping::open(path)?, turn: 1 })
    }

    pub(super) fn path(&self) -> String {
        self.mapping.path()
    }

    /// Leaves `message`, and passes the turn. It fails if the message is too large.
    pub fn post(&mut self, message: &impl Serialize) -> postcard::Result<()> {
        self.discard();
        let len = postcard::to_slice(message, self.body())?.len();
        let (header, posted) = (self.header(), self.turn.wrapping_add(1));
        header.end.store(HEADER_BYTES + len, SeqCst);
        header.posted.store(posted, SeqCst);
        if header.sleeping[posted as usize % 2].load(SeqCst) != 0 {
            _ = futex::wake(&header.posted, Flags::empty(), 1);
        }
        self.turn = posted.wrapping_add(1);
        Ok(())
    }

    /// Waits a fraction of a second for this side's turn, and says whether it came.
    pub fn wait(&self) -> bool {
        let (header, start) = (self.header(), Instant::now());
        while start.elapsed() < SPIN {
            if self.is_my_turn() {
                return true;
            }
            // The other side may be waiting for this very core.
            std::thread::yield_now();
        }
        let sleeping = &header.sleeping[self.turn as usize % 2];
        sleeping.store(1, SeqCst);
        // The wait may be woken, time out or fail. In each case the count is checked again below.
        _ = futex::wait(&header.posted, Flags::empty(), self.turn.wrapping_sub(1), Some(&NAP));
        sleeping.store(0, SeqCst);
        self.is_my_turn()
    }

    /// The message that the other side left.
    pub fn read<'a, T: Deserialize<'a>>(&'a mut self) -> postcard::Result<T> {
        self.header().opened.store(self.turn, SeqCst);
        postcard::from_bytes(self.body())
    }

    /// Frees most of the memory of the message that the other side left, if it was large.
    pub(super) fn discard(&mut self) {
        assert!(self.is_my_turn(), "a mailbox was used out of turn");
        let len = self.header().end.swap(0, SeqCst).saturating_sub(KEPT_BYTES);
        if len > 0 {
            let start = self.mapping.memory.as_mut_ptr().wrapping_add(KEPT_BYTES);
            // SAFETY: the range is in the body, which nothing borrows, and it is this side's turn.
            unsafe { libc::madvise(start.cast(), len, libc::MADV_REMOVE) };
        }
    }

    /// For a host whose last reply was posted by another process. The next request may have come.
    pub fn skip_to_next_request(&mut self) {
        self.turn = self.header().posted.load(SeqCst) | 1;
    }

    /// Whether the other side has read the last message posted from here.
    pub(super) fn was_read(&self) -> bool {
        self.header().opened.load(SeqCst) == self.turn.wrapping_sub(1)
    }

    pub(super) fn is_my_turn(&self) -> bool {
        self.header().posted.load(SeqCst) == self.turn
    }

    fn header(&self) -> &Header {
        // SAFETY: the mapping starts with a header, all of whose fields are atomic.
        unsafe { &*self.mapping.memory.as_mut_ptr().cast() }
    }

    fn body(&mut self) -> &mut [u8] {
        assert!(self.is_my_turn(), "a mailbox was used out of turn");
        let (base, len) = (self.mapping.memory.as_mut_ptr(), self.mapping.memory.len());
        // SAFETY: it is this side's turn, so the other side leaves the body alone.
        unsafe { std::slice::from_raw_parts_mut(base.add(HEADER_BYTES), len - HEADER_BYTES) }
    }
}
