//! Asks Linux which pages of this process have been written.
//!
//! It uses userfaultfd's asynchronous write protection and `PAGEMAP_SCAN`, from Linux 6.7. The
//! kernel resolves each fault by itself, so writers notice nothing, and writes made by system calls
//! count too. Where that is not available, nothing is tracked and callers compare every byte.
#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::os::fd::{AsRawFd, FromRawFd};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{LazyLock, Mutex};

const UFFD_USER_MODE_ONLY: i32 = 1;
const UFFD_API: u64 = 0xaa;
const UFFD_FEATURE_WP_UNPOPULATED: u64 = 1 << 13;
const UFFD_FEATURE_WP_ASYNC: u64 = 1 << 15;
const UFFDIO_API: u32 = 0xc018_aa3f;
const UFFDIO_REGISTER: u32 = 0xc020_aa00;
const UFFDIO_UNREGISTER: u32 = 0x8010_aa01;
const UFFDIO_WRITEPROTECT: u32 = 0xc018_aa06;
const UFFDIO_REGISTER_MODE_WP: u64 = 2;
const UFFDIO_WRITEPROTECT_MODE_WP: u64 = 1;
const PAGEMAP_SCAN: u32 = 0xc060_6610;
const PM_SCAN_WP_MATCHING: u64 = 1;
const PM_SCAN_CHECK_WPASYNC: u64 = 2;
const PAGE_IS_WRITTEN: u64 = 2;
const RUNS_PER_SCAN: usize = 32;

static TRACKER: LazyLock<Option<Tracker>> = LazyLock::new(Tracker::open);

struct Tracker {
    faults: File,
    pagemap: File,
    /// The files describe this process, and not a child that it forks.
    pid: u32,
    page_bytes: usize,
    /// The end of each tracked range, by its start. A scan clears the marks that it reports, so
    /// no page may be tracked twice.
    ranges: Mutex<BTreeMap<usize, usize>>,
}

/// The whole pages within a run of bytes, whose writes are being tracked.
pub struct TrackedPages {
    tracker: &'static Tracker,
    bytes: Range<usize>,
    pages: Range<usize>,
    is_stopped: AtomicBool,
}

impl Tracker {
    fn open() -> Option<Self> {
        // SAFETY: these calls take no pointers.
        let (descriptor, page_bytes) = unsafe {
            let flags = libc::O_CLOEXEC | UFFD_USER_MODE_ONLY;
            (libc::syscall(libc::SYS_userfaultfd, flags), libc::sysconf(libc::_SC_PAGESIZE))
        };
        // SAFETY: the descriptor is new, so nothing else owns it.
        let faults = (descriptor >= 0).then(|| unsafe { File::from_raw_fd(descriptor as i32) })?;
        let features = UFFD_FEATURE_WP_ASYNC | UFFD_FEATURE_WP_UNPOPULATED;
        ioctl(&faults, UFFDIO_API, &mut [UFFD_API, features, 0])?;
        let pagemap = File::open("/proc/self/pagemap").ok()?;
        let (pid, page_bytes) = (std::process::id(), page_bytes as usize);
        Some(Self { faults, pagemap, pid, page_bytes, ranges: Mutex::default() })
    }

    fn is_ours(&self) -> bool {
        self.pid == std::process::id()
    }
}

impl TrackedPages {
    /// Starts tracking, unless the system cannot or some of the pages are tracked already.
    pub fn within(bytes: &[u8]) -> Option<Self> {
        let tracker = TRACKER.as_ref().filter(|tracker| tracker.is_ours())?;
        let bytes = bytes.as_ptr().addr()..bytes.as_ptr().addr() + bytes.len();
        let page = tracker.page_bytes;
        let pages = bytes.start.next_multiple_of(page)..bytes.end / page * page;
        {
            let mut ranges = tracker.ranges.lock().ok()?;
            let before = ranges.range(..pages.end).next_back();
            if pages.is_empty() || before.is_some_and(|(_, &end)| end > pages.start) {
                return None;
            }
            ranges.insert(pages.start, pages.end);
        }
        let (start, len) = (pages.start as u64, pages.len() as u64);
        let tracked = Self { tracker, bytes, pages, is_stopped: AtomicBool::new(false) };
        ioctl(&tracker.faults, UFFDIO_REGISTER, &mut [start, len, UFFDIO_REGISTER_MODE_WP, 0])?;
        ioctl(
            &tracker.faults,
            UFFDIO_WRITEPROTECT,
            &mut [start, len, UFFDIO_WRITEPROTECT_MODE_WP],
        )?;
        Some(tracked)
    }

    /// The offsets of the bytes that may have been written since the last call: those in written
    /// pages, and those at either end that fill no page. `None` if that cannot be known.
    pub fn take_suspects(&self) -> Option<Vec<Range<usize>>> {
        self.scan(PM_SCAN_WP_MATCHING)
    }

    /// The same, but they stay suspects, so that writing them again costs nothing.
    pub fn all_suspects(&self) -> Option<Vec<Range<usize>>> {
        self.scan(0)
    }

    fn scan(&self, flags: u64) -> Option<Vec<Range<usize>>> {
        if self.is_stopped.load(Relaxed) || !self.tracker.is_ours() {
            return None;
        }
        let (bytes, pages) = (&self.bytes, &self.pages);
        let mut suspects = vec![bytes.start..pages.start, pages.end..bytes.end];
        let mut start = pages.start as u64;
        while start < pages.end as u64 {
            let mut runs = [[0_u64; 3]; RUNS_PER_SCAN];
            // The fields of `struct pm_scan_arg`.
            let mut scan = [0_u64; 12];
            scan[0] = size_of_val(&scan) as u64;
            scan[1] = flags | PM_SCAN_CHECK_WPASYNC;
            (scan[2], scan[3]) = (start, pages.end as u64);
            (scan[5], scan[6]) = (runs.as_mut_ptr().expose_provenance() as u64, runs.len() as u64);
            (scan[9], scan[11]) = (PAGE_IS_WRITTEN, PAGE_IS_WRITTEN);
            let found = ioctl(&self.tracker.pagemap, PAGEMAP_SCAN, &mut scan)?;
            suspects.extend(runs[..found].iter().map(|run| run[0] as usize..run[1] as usize));
            start = scan[4];
        }
        Some(suspects.into_iter().map(|s| s.start - bytes.start..s.end - bytes.start).collect())
    }

    /// Stops tracking, so that the pages can be tracked anew.
    pub fn stop(&self) {
        if !self.is_stopped.swap(true, Relaxed) && self.tracker.is_ours() {
            let mut range = [self.pages.start as u64, self.pages.len() as u64];
            ioctl(&self.tracker.faults, UFFDIO_UNREGISTER, &mut range);
            _ = self.tracker.ranges.lock().map(|mut ranges| ranges.remove(&self.pages.start));
        }
    }
}

impl Drop for TrackedPages {
    fn drop(&mut self) {
        self.stop();
    }
}

/// Makes a request whose argument is a struct of 64-bit fields.
fn ioctl(file: &File, request: u32, fields: &mut [u64]) -> Option<usize> {
    assert_eq!((request >> 16 & 0x3fff) as usize, size_of_val(fields), "the struct's size");
    // SAFETY: the argument has the size that the request names.
    usize::try_from(unsafe { libc::ioctl(file.as_raw_fd(), request as _, fields.as_mut_ptr()) })
        .ok()
}
