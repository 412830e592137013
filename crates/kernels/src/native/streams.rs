//! Flushes the C++ file streams among a library's static variables, and gives those that a set-up
//! call reads their files [as it first found them](super::kept).
//!
//! C++ keeps no list of its streams. But the first word of a stream's buffer points to its class's
//! table of methods, from its construction until its destruction.
#![allow(unsafe_code)]

use std::ffi::{c_char, c_int};
use std::ops::{Range, RangeInclusive};
use std::sync::LazyLock;

use libloading::os::unix::{Library, RTLD_LAZY};

use super::files;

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

/// The methods that open a file, as far as their names go before the arguments.
const OPENERS: [&str; 5] = [
    "_ZNSt13basic_filebufIcSt11char_traitsIcEE4openE",
    "_ZNSt14basic_ifstreamIcSt11char_traitsIcEE4openE",
    "_ZNSt14basic_ifstreamIcSt11char_traitsIcEEC1E",
    "_ZNSt13basic_fstreamIcSt11char_traitsIcEE4openE",
    "_ZNSt13basic_fstreamIcSt11char_traitsIcEEC1E",
];
const TAKES_TEXT: &str = "PKcSt13_Ios_Openmode";
const TAKES_STRING: &str = "RKNSt7__cxx1112basic_stringIcS1_SaIcEEESt13_Ios_Openmode";
/// `ios::out | ios::app`.
const WRITES: c_int = 16 | 1;

/// It may throw. Only some return a value.
type Opener = unsafe extern "C-unwind" fn(usize, *const c_char, c_int) -> usize;

/// The machine's own `OPENERS`, whose library then stays loaded.
static ORIGINALS: LazyLock<Option<Vec<Opener>>> = LazyLock::new(|| {
    // SAFETY: the library that asks for these is about to load this one, and they have that type.
    unsafe {
        let library =
            Library::open(Some("libstdc++.so.6"), RTLD_LAZY | libc::RTLD_NODELETE).ok()?;
        let find = |name| Some(*library.get(&format!("{name}{TAKES_TEXT}")[..]).ok()?);
        OPENERS.iter().map(find).collect()
    }
});

/// The address of the replacement for the symbol called `name`, if it has one.
pub fn address_of(name: &str) -> Option<usize> {
    let at = OPENERS.iter().position(|start| name.starts_with(start))?;
    let opens: [Opener; 5] = match &name[OPENERS[at].len()..] {
        TAKES_TEXT => [open::<0>, open::<1>, open::<2>, open::<3>, open::<4>],
        TAKES_STRING => {
            [by_string::<0>, by_string::<1>, by_string::<2>, by_string::<3>, by_string::<4>]
        }
        _ => return None,
    };
    ORIGINALS.as_ref().map(|_| opens[at] as usize)
}

unsafe extern "C-unwind" fn open<const AT: usize>(
    stream: usize,
    path: *const c_char,
    mode: c_int,
) -> usize {
    let original = ORIGINALS.as_ref().expect("nothing is replaced without them")[AT];
    // SAFETY: these are the caller's arguments to the same function.
    unsafe {
        let open = |path| original(stream, path, mode);
        if mode & WRITES == 0 { files::as_first_found(path, true, open).0 } else { open(path) }
    }
}

unsafe extern "C-unwind" fn by_string<const AT: usize>(
    stream: usize,
    string: *const c_char,
    mode: c_int,
) -> usize {
    // SAFETY: the first word of a `std::string` points to its text.
    unsafe { open::<AT>(stream, *string.cast(), mode) }
}
