//! Replacements for the functions with which C and Fortran open files and print. They have five duties.
//!
//! - A task that uses a relative path fails if its machine lacks the driver's working directory.
//!   Merely not finding the file would not do, since models often fall back on a default.
//! - The second run of an [audited](super::audit) task is muted: it prints nothing, and changes
//!   only private copies of files.
//! - A set-up call that is made again reads files [as it first found them](super::kept).
//! - A file that is opened for writing is noted, so that it can be flushed after each task.
//! - What Fortran prints is noted, so that the error for a [`STOP`](super::stops) can quote it.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::{CStr, OsStr, c_char, c_int, c_uint};
use std::fs::File;
use std::io::Seek;
use std::os::fd::IntoRawFd;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::LazyLock;

use rustix::fs::{MemfdFlags, memfd_create};
use stencil_model::KernelError;

use super::calls::items;
use super::large_files::{self, fdopen};
use super::{kept, stops};

/// A muted task gets no copy of a larger file. It can only read that, and its writes are discarded.
const COPIED_BYTES_MAX: u64 = 16 << 20;

thread_local! {
    /// The driver's working directory, if this thread could not enter it.
    pub(super) static MISSING_FOLDER: Cell<Option<&'static Path>> = const { Cell::new(None) };
    static HAS_OPENED_OUTPUT: Cell<bool> = const { Cell::new(false) };
    static FAILURE: Cell<Option<String>> = const { Cell::new(None) };
}

/// The address of a C stream that discards what it is given.
static NOWHERE: LazyLock<usize> =
    // SAFETY: both are C strings.
    LazyLock::new(|| unsafe { libc::fopen(c"/dev/null".as_ptr(), c"we".as_ptr()) } as usize);

/// Fails if this thread has used a path in the missing folder since it last asked.
pub fn check() -> Result<(), KernelError> {
    FAILURE.take().map_or(Ok(()), |why| Err(why.into()))
}

/// Whether this thread has opened a file for writing since it last asked.
pub fn has_opened_output() -> bool {
    HAS_OPENED_OUTPUT.take()
}

/// The address of the replacement for the symbol called `name`, if it has one.
pub fn address_of<const IS_MUTED: bool>(name: &str) -> Option<usize> {
    let address = match name {
        "open" | "open64" => open::<IS_MUTED> as *const (),
        "fopen" | "fopen64" => fopen::<IS_MUTED> as _,
        "access" => access as _,
        "stat" | "stat64" => stat as _,
        "read" => read as _,
        "write" => write::<IS_MUTED> as _,
        "writev" => writev::<IS_MUTED> as _,
        _ if !IS_MUTED => return None,
        "printf" | "vprintf" | "__printf_chk" | "__vprintf_chk" | "puts" | "putchar" => print as _,
        "fdopen" => large_files::fdopen as _,
        "pwrite" | "pwrite64" => large_files::pwrite as _,
        "ftruncate" | "ftruncate64" => large_files::ftruncate as _,
        "mmap" | "mmap64" => large_files::mmap as _,
        "stdout" | "stderr" if *NOWHERE != 0 => std::ptr::from_ref(&*NOWHERE).cast(),
        _ => return None,
    };
    Some(address as usize)
}

/// Notes a use of `path`, which must be null or a C string, and returns it.
unsafe fn noted(path: *const c_char) -> *const c_char {
    if let Some(folder) = MISSING_FOLDER.get().filter(|_| !path.is_null())
        // SAFETY: the caller gives a C string.
        && let name = unsafe { CStr::from_ptr(path) }.to_string_lossy()
        && !name.starts_with('/')
    {
        FAILURE.set(Some(format!(
            "it uses the relative path `{name}`, but its machine lacks the driver's working \
             directory, {}; run the script from a folder that every machine has, or give a full path",
            folder.display()
        )));
    }
    path
}

/// `path` must be null or a C string, and must outlive the result.
unsafe fn as_path<'a>(path: *const c_char) -> &'a Path {
    // SAFETY: the caller sees to that.
    let text = if path.is_null() { c"" } else { unsafe { CStr::from_ptr(path) } };
    OsStr::from_bytes(text.to_bytes()).as_ref()
}

/// Calls `action` with `path`, or with what [stands in](kept::stand_in) for it, and says which.
pub(super) unsafe fn as_first_found<T>(
    path: *const c_char,
    is_read: bool,
    action: impl FnOnce(*const c_char) -> T,
) -> (T, bool) {
    // SAFETY: the caller gives a C string, or null.
    match kept::stand_in(unsafe { as_path(path) }, is_read) {
        Some(other) => (action(other.as_ptr()), true),
        // SAFETY: as above.
        None => (action(unsafe { noted(path) }), false),
    }
}

/// A file in memory to stand for the one at `path`, if that exists, or else a read-only descriptor if
/// it is large. The first run of the task has already written it.
unsafe fn private_copy(path: *const c_char, is_emptied: bool) -> Option<c_int> {
    // SAFETY: the caller gives a C string.
    let path = unsafe { as_path(path) };
    let len = std::fs::metadata(path).ok().filter(|it| it.is_file())?.len();
    if len > COPIED_BYTES_MAX && !is_emptied {
        return Some(File::open(path).ok()?.into_raw_fd());
    }
    let mut copy = File::from(memfd_create("stencil-audit", MemfdFlags::CLOEXEC).ok()?);
    if !is_emptied {
        std::io::copy(&mut File::open(path).ok()?, &mut copy).ok()?;
        copy.rewind().ok()?;
    }
    Some(copy.into_raw_fd())
}

/// Fortran's run-time library opens files with this.
unsafe extern "C" fn open<const IS_MUTED: bool>(
    path: *const c_char,
    flags: c_int,
    mode: c_uint,
) -> c_int {
    let is_emptied = flags & (libc::O_TRUNC | libc::O_EXCL) != 0
        || flags & (libc::O_APPEND | libc::O_ACCMODE) == libc::O_APPEND | libc::O_WRONLY;
    let writes = flags & libc::O_ACCMODE != libc::O_RDONLY;
    HAS_OPENED_OUTPUT.set(HAS_OPENED_OUTPUT.get() || (writes && !IS_MUTED));
    // SAFETY: these are the caller's arguments to the same function.
    unsafe {
        let copy = (IS_MUTED && writes).then(|| private_copy(path, is_emptied)).flatten();
        let open = |path| copy.unwrap_or_else(|| libc::open(path, flags, mode));
        let (mut file, mut is_stand_in) = match writes {
            true => (open(noted(path)), false),
            false => as_first_found(path, true, open),
        };
        if file < 0 && writes && !is_emptied {
            // An input may have been removed.
            (file, is_stand_in) = as_first_found(path, false, open);
        }
        if file >= 0 {
            kept::note_opened(file, as_path(path), flags, is_stand_in);
        }
        file
    }
}

unsafe extern "C" fn fopen<const IS_MUTED: bool>(
    path: *const c_char,
    mode: *const c_char,
) -> *mut libc::FILE {
    // SAFETY: `fopen` takes two C strings.
    unsafe {
        let letters = CStr::from_ptr(mode).to_bytes();
        let (updates, first) = (letters.contains(&b'+'), letters.first());
        let (writes, is_emptied) =
            (updates || first != Some(&b'r'), !updates || first == Some(&b'w'));
        HAS_OPENED_OUTPUT.set(HAS_OPENED_OUTPUT.get() || (writes && !IS_MUTED));
        let copy = (IS_MUTED && writes).then(|| private_copy(path, is_emptied)).flatten();
        let open = |path| copy.map_or_else(|| libc::fopen(path, mode), |it| fdopen(it, mode));
        let (stream, is_stand_in) =
            if writes { (open(noted(path)), false) } else { as_first_found(path, true, open) };
        if !stream.is_null() && (is_stand_in || first == Some(&b'w')) {
            let flags = if is_stand_in { libc::O_RDONLY } else { libc::O_TRUNC };
            kept::note_opened(libc::fileno(stream), as_path(path), flags, is_stand_in);
        }
        stream
    }
}

unsafe extern "C" fn access(path: *const c_char, mode: c_int) -> c_int {
    // SAFETY: these are the caller's arguments to the same function.
    unsafe { as_first_found(path, false, |path| libc::access(path, mode)).0 }
}

unsafe extern "C" fn stat(path: *const c_char, status: *mut libc::stat) -> c_int {
    // SAFETY: as above.
    unsafe { as_first_found(path, false, |path| libc::stat(path, status)).0 }
}

unsafe extern "C" fn read(file: c_int, data: *mut libc::c_void, len: usize) -> isize {
    kept::before_read(file);
    // SAFETY: as above.
    unsafe { libc::read(file, data, len) }
}

extern "C" fn print() -> c_int {
    1
}

/// Fortran's run-time library prints with this and with [`writev`].
unsafe extern "C" fn write<const IS_MUTED: bool>(
    file: c_int,
    data: *mut libc::c_void,
    len: usize,
) -> isize {
    // SAFETY: the caller's bytes are the one part.
    unsafe { writev::<IS_MUTED>(file, &libc::iovec { iov_base: data, iov_len: len }, 1) }
}

unsafe extern "C" fn writev<const IS_MUTED: bool>(
    file: c_int,
    parts: *const libc::iovec,
    count: c_int,
) -> isize {
    if matches!(file, libc::STDOUT_FILENO | libc::STDERR_FILENO) {
        // SAFETY: the caller gives so many parts, and each is so many bytes.
        let bytes =
            |part: &libc::iovec| unsafe { items(part.iov_base.cast(), part.iov_len as i64) };
        // SAFETY: as above.
        let text: Vec<u8> =
            unsafe { items(parts, count.into()) }.iter().flat_map(bytes).copied().collect();
        stops::note_output(&text);
        if IS_MUTED {
            return text.len() as isize;
        }
    } else if IS_MUTED && large_files::is_read_only(file) {
        // SAFETY: the caller gives so many parts.
        let parts = unsafe { items(parts, count.into()) };
        return large_files::pass_over(file, parts.iter().map(|part| part.iov_len).sum());
    }
    // SAFETY: these are the caller's arguments to the same function.
    unsafe { libc::writev(file, parts, count) }
}
