//! Lets one process sleep until another has something for it.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering, fence};
use std::time::Duration;

const AWAKE: u32 = 0;
const AWAITS_NO_RANK: u32 = u32::MAX;

/// A futex, which holds what its owner sleeps for: one more than a rank's number, or no rank.
#[repr(C)]
pub struct Bell {
    word: AtomicU32,
    woken_at_ns: AtomicU64,
}

/// The time by a clock that all processes of a machine share.
pub fn now() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the call only writes `time`.
    unsafe { libc::clock_gettime(libc::CLOCK_MONOTONIC, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

impl Bell {
    /// Sleeps unless `is_ready`, which is tested when a ring can no longer be missed. It may return
    /// early. [`Self::ring_for`] wakes it only for the rank that is `awaited`.
    pub fn sleep(&self, awaited: Option<u32>, most: Duration, is_ready: impl FnOnce() -> bool) {
        let word = awaited.map_or(AWAITS_NO_RANK, |rank| rank + 1);
        self.word.store(word, Ordering::Relaxed);
        fence(Ordering::SeqCst);
        if !is_ready() {
            let (tv_sec, tv_nsec) = (most.as_secs() as _, most.subsec_nanos().into());
            self.futex(libc::FUTEX_WAIT, word, &libc::timespec { tv_sec, tv_nsec });
        }
        self.word.store(AWAKE, Ordering::Relaxed);
    }

    /// Whether the owner runs, or has been woken.
    pub fn is_awake(&self) -> bool {
        self.word.load(Ordering::Relaxed) == AWAKE
    }

    /// When the owner was last woken, which may be long before it got a CPU.
    pub fn woken_at(&self) -> Duration {
        Duration::from_nanos(self.woken_at_ns.load(Ordering::Relaxed))
    }

    /// Wakes the owner, whatever it sleeps for.
    pub fn ring(&self) {
        self.ring_if(|word| word != AWAKE);
    }

    /// Wakes the owner if it waits for this rank.
    pub fn ring_for(&self, rank: u32) {
        self.ring_if(|word| word == rank + 1);
    }

    fn ring_if(&self, is_wanted: impl FnOnce(u32) -> bool) {
        fence(Ordering::SeqCst);
        if is_wanted(self.word.load(Ordering::Relaxed)) {
            self.woken_at_ns.store(now().as_nanos() as u64, Ordering::Relaxed);
            self.word.store(AWAKE, Ordering::SeqCst);
            self.futex(libc::FUTEX_WAKE, 1, std::ptr::null());
        }
    }

    fn futex(&self, operation: i32, value: u32, timeout: *const libc::timespec) {
        // SAFETY: the call only reads the word and the timeout, which is valid or null.
        unsafe { libc::syscall(libc::SYS_futex, self.word.as_ptr(), operation, value, timeout) };
    }
}
