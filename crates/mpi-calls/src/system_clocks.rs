//! Replaces the C library's clocks by [repeatable] ones, for the program and its shared libraries.
//!
//! They count whole microseconds, so a loop that only reads one adds few entries to the record. The
//! symbols are weak, since a program may use names such as `time` for its own things.
#![allow(unsafe_code)]

use std::ffi::c_int;
use std::sync::LazyLock;

use libc::{clockid_t, timespec, timeval};
use stencil_mpi_rank::{CLOCKS, repeatable};

const MILLION: i64 = 1_000_000;

// The numbers of the recorded clocks. `MPI_Wtime` has 0, and those of `clock_gettime` come last.
const TIME_OF_DAY: usize = 1;
const SECONDS: usize = 2;
const PROCESSOR: usize = 3;
/// The two times of `getrusage` have this and the next.
const USAGE: usize = 4;
const BY_ID: usize = 6;

/// The build has this library's own calls of `clock_gettime` lead here, so they are not recorded.
#[unsafe(no_mangle)]
unsafe extern "C" fn stencil_mpi_clock_gettime(id: clockid_t, time: *mut timespec) -> c_int {
    type Function = unsafe extern "C" fn(clockid_t, *mut timespec) -> c_int;
    // SAFETY: the C library's function has this type.
    static PLAIN: LazyLock<Function> = LazyLock::new(|| unsafe {
        std::mem::transmute(libc::dlsym(libc::RTLD_NEXT, c"clock_gettime".as_ptr()))
    });
    // SAFETY: the caller gives room for a time.
    unsafe { PLAIN(id, time) }
}

/// The true reading in microseconds, if there is such a clock.
fn read(id: clockid_t) -> Option<i64> {
    let mut time = timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the call only writes `time`.
    let is_read = unsafe { stencil_mpi_clock_gettime(id, &mut time) } == 0;
    is_read.then(|| time.tv_sec * MILLION + time.tv_nsec / 1000)
}

fn recorded(clock: usize, microseconds: i64) -> timeval {
    let microseconds = repeatable(clock, microseconds);
    timeval { tv_sec: microseconds / MILLION, tv_usec: microseconds % MILLION }
}

/// The build names this `clock_gettime`.
#[unsafe(no_mangle)]
extern "C" fn stencil_mpi_plain_clock_gettime(id: clockid_t, time: &mut timespec) -> c_int {
    let Some(now) = read(id) else { return -1 };
    let now = repeatable((BY_ID + id as u32 as usize).min(CLOCKS - 1), now);
    *time = timespec { tv_sec: now / MILLION, tv_nsec: now % MILLION * 1000 };
    0
}

/// The zone is obsolete, and the C library gives zeros for it too.
#[unsafe(no_mangle)]
extern "C" fn gettimeofday(time: Option<&mut timeval>, zone: Option<&mut [c_int; 2]>) -> c_int {
    let now = recorded(TIME_OF_DAY, read(libc::CLOCK_REALTIME).unwrap_or(0));
    time.into_iter().for_each(|it| *it = now);
    zone.into_iter().for_each(|it| *it = [0; 2]);
    0
}

#[unsafe(no_mangle)]
extern "C" fn time(place: Option<&mut libc::time_t>) -> libc::time_t {
    let now = repeatable(SECONDS, read(libc::CLOCK_REALTIME).unwrap_or(0) / MILLION);
    place.into_iter().for_each(|it| *it = now);
    now
}

#[unsafe(no_mangle)]
extern "C" fn clock() -> libc::clock_t {
    repeatable(PROCESSOR, read(libc::CLOCK_PROCESS_CPUTIME_ID).unwrap_or(-1))
}

#[unsafe(no_mangle)]
extern "C" fn getrusage(who: c_int, usage: &mut libc::rusage) -> c_int {
    // SAFETY: the call only writes `usage`.
    let result = unsafe { libc::syscall(libc::SYS_getrusage, who, &raw mut *usage) } as c_int;
    for (clock, time) in (USAGE..).zip([&mut usage.ru_utime, &mut usage.ru_stime]) {
        *time = recorded(clock, time.tv_sec.wrapping_mul(MILLION).wrapping_add(time.tv_usec));
    }
    result
}
