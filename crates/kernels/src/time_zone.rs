//! Describes the time zone in which the C library converts times.
#![allow(unsafe_code)]

use std::ffi::CStr;
use std::mem::MaybeUninit;

use xxhash_rust::xxh3::{Xxh3, xxh3_64};

/// How the names of the symbols that depend on the zone begin, in C and in Fortran.
const USERS: &str = "localtime mktime timelocal ctime ltime strftime wcsftime strptime getdate \
    tzset tzname timezone daylight";
const DAY: usize = 86_400;
/// From before the first zones, until long after their rules begin to repeat: 1811 to 2128.
const SECONDS: std::ops::Range<i64> = -5_000_000_000..5_000_000_000;

unsafe extern "C" {
    safe fn tzset();
}

/// Whether code that imports this symbol may depend on the zone.
pub fn matters_to(symbol: &str) -> bool {
    let name = symbol.trim_start_matches("_gfortran_").trim_start_matches('_');
    USERS.split_whitespace().any(|start| name.starts_with(start)) || name.contains("put_time")
}

/// A hash of this process's zone, by what it does. Two names of one zone give the same.
pub fn sample() -> u64 {
    tzset();
    let (mut hash, mut rule) = (Xxh3::new(), None);
    for mut after in SECONDS.step_by(3 * DAY) {
        let (mut before, found) = (after - 3 * DAY as i64, rule_at(after));
        if found == rule {
            continue;
        }
        while after - before > 1 {
            let middle = before.midpoint(after);
            *(if rule_at(middle) == rule { &mut before } else { &mut after }) = middle;
        }
        rule = found;
        hash.update(format!("{after} {rule:?}").as_bytes());
    }
    hash.digest()
}

/// The offset from UTC, whether that is summer time, and a hash of its abbreviation.
fn rule_at(second: i64) -> Option<(i64, i32, u64)> {
    let mut parts = MaybeUninit::uninit();
    // SAFETY: unless this returns null it has filled `parts`, whose zone is a lasting C string.
    unsafe {
        let parts = libc::localtime_r(&second, parts.as_mut_ptr()).as_ref()?;
        Some((parts.tm_gmtoff, parts.tm_isdst, xxh3_64(CStr::from_ptr(parts.tm_zone).to_bytes())))
    }
}
