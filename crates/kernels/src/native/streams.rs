//! Flushes the C++ file streams among a library's static variables.
//!
//! C++ keeps no list of its streams. But the first word of a stream's buffer points to its class's
//! table of methods, from its construction until its destruction.
#![allow(unsafe_code)]

use std::ffi::c_int;
use std::ops::{Range, RangeInclusive};

use libloading::os::unix::Library;

const TABLE: &str = "_ZTVSt13basic_filebufIcSt11char_traitsIcEE";
const SYNC: &str = "_ZNSt13basic_filebufIcSt11char_traitsIcEE4syncEv";
const WORD: usize = size_of::<usize>();
/// A variable of this size may be a stream, or a few, or an object that holds some.
const HOLDER_BYTES: RangeInclusive<usize> = 200..=4096;

/// The places in one instance where streams may be.
pub struct Streams {
    first_word: usize,
    sync: unsafe extern "C" fn(usize) -> c_int,
    holders: Vec<Range<usize>>,
}

impl Streams {
    /// `None` unless `library` links to GNU's C++ library.
    pub fn new(library: &Library, variables: &[(String, Range<usize>)]) -> Option<Self> {
        // SAFETY: only the table's address is taken, and the method takes only its object.
        let (table, sync) =
            unsafe { (*library.get::<usize>(TABLE).ok()?, *library.get(SYNC).ok()?) };
        let may_hold =
            |at: &Range<usize>| HOLDER_BYTES.contains(&at.len()) && at.start.is_multiple_of(WORD);
        let holders = variables.iter().map(|(_, at)| at.clone()).filter(may_hold).collect();
        Some(Self { first_word: table + 2 * WORD, sync, holders })
    }

    /// The instance must be loaded, and must not be running.
    pub unsafe fn flush(&self) {
        for holder in &self.holders {
            for at in (holder.start..=holder.end - HOLDER_BYTES.start()).step_by(WORD) {
                // SAFETY: the word lies in a variable, and only a buffer begins with that one.
                unsafe {
                    if (at as *const usize).read_volatile() == self.first_word {
                        (self.sync)(at);
                    }
                }
            }
        }
    }
}
