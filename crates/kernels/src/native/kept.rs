//! Files as a library's set-up found them, for the copies that are set up after they have changed.
//!
//! Before its input files may change, the driver ships a list of them, and the contents of the small
//! ones. Those are pieces of the job's code, so they outlive the driver and are in no fingerprint.
#![allow(unsafe_code)]

use std::cell::{Cell, RefCell};
use std::ffi::{CString, c_int};
use std::fs::File;
use std::io::{Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::fs::{MemfdFlags, memfd_create};
use serde::{Deserialize, Serialize};
use stencil_model::{CodeHash, KernelError, Schema};
use xxhash_rust::xxh3::Xxh3Default;

const TAG: &[u8] = b"\0files of a set-up\0";
/// A checksum covers so many pages of a file.
const PAGES: u64 = 64;
const PAGE_BYTES: u64 = 4096;
/// So much of a file that has only grown is copied to stand for it.
const START_BYTES_MAX: u64 = 256 << 20;

/// The files that a library's `stencil_init` and its first set-up calls may have read.
#[derive(Serialize, Deserialize)]
pub struct KeptFiles {
    library: CodeHash,
    calls: usize,
    files: Vec<Kept>,
}

#[derive(Serialize, Deserialize)]
struct Kept {
    path: PathBuf,
    len: u64,
    checksum: u64,
    /// The piece that holds its contents, if one does.
    contents: Option<CodeHash>,
}

impl KeptFiles {
    /// The piece to ship for `files` as they are now. Each has its contents' hash, if those are shipped.
    pub fn encode(
        library: &[u8],
        calls: usize,
        files: Vec<(PathBuf, Option<CodeHash>)>,
    ) -> Vec<u8> {
        let kept = |(path, contents): (PathBuf, _)| {
            path.to_str()?;
            let len = len_of(&path)?;
            Some(Kept { len, checksum: checksum(&path, len)?, path, contents })
        };
        let files = files.into_iter().filter_map(kept).collect();
        let all = Self { library: CodeHash::of(library), calls, files };
        postcard::to_extend(&all, TAG.to_vec()).expect("paths in Unicode always encode")
    }

    /// The pieces of `schema` that list kept files, or hold their contents.
    pub fn pieces(schema: &Schema) -> impl Iterator<Item = CodeHash> {
        let lists = schema.code.iter().filter_map(|(&hash, it)| Some((hash, Self::decode(it)?)));
        lists.flat_map(|(hash, it)| it.files.into_iter().filter_map(|it| it.contents).chain([hash]))
    }

    fn decode(piece: &[u8]) -> Option<Self> {
        postcard::from_bytes(piece.strip_prefix(TAG)?).ok()
    }
}

fn len_of(path: &Path) -> Option<u64> {
    Some(std::fs::metadata(path).ok().filter(|it| it.is_file())?.len())
}

/// That of a file's first `len` bytes.
fn checksum(path: &Path, len: u64) -> Option<u64> {
    let (file, mut hasher) = (File::open(path).ok()?, Xxh3Default::new());
    hasher.update(&len.to_le_bytes());
    let mut page = [0; PAGE_BYTES as usize];
    let last = len.saturating_sub(PAGE_BYTES);
    let starts = (0..last).step_by((len / PAGES).max(PAGE_BYTES) as usize);
    for start in starts.chain([last]) {
        let read = file.read_at(&mut page[..len.min(PAGE_BYTES) as usize], start).ok()?;
        hasher.update(&page[..read]);
    }
    Some(hasher.digest())
}

/// One call of `stencil_init` or of a set-up function.
#[derive(Default)]
struct Call {
    /// 0 stands for `stencil_init`.
    number: usize,
    /// Whether the same function is called again later, and so presumably replaces what this reads.
    is_superseded: bool,
    /// The files that it has made itself.
    emptied: Vec<PathBuf>,
    opened: Vec<Opened>,
    stand_ins: Vec<File>,
}

struct Opened {
    file: c_int,
    path: PathBuf,
    flags: c_int,
    /// What the descriptor led to when it was last seen.
    identity: Option<(u64, u64)>,
    is_stand_in: bool,
}

thread_local! {
    static JOB: Cell<Option<(*const Schema, CodeHash)>> = const { Cell::new(None) };
    static CALL: RefCell<Option<Call>> = const { RefCell::new(None) };
    static CHANGED: Cell<Option<PathBuf>> = const { Cell::new(None) };
}

/// Runs `action`, which may set up copies of `library`, with the files that `schema` keeps.
pub fn within<T>(schema: &Schema, library: CodeHash, action: impl FnOnce() -> T) -> T {
    struct Scope;
    impl Drop for Scope {
        fn drop(&mut self) {
            JOB.set(None);
        }
    }
    JOB.set(Some((schema, library)));
    let _scope = Scope;
    action()
}

/// Runs `action`, which makes set-up call `number`. Files that it leaves open are then the real ones.
pub fn setting_up<T>(number: usize, is_superseded: bool, action: impl FnOnce() -> T) -> T {
    CALL.set(Some(Call { number, is_superseded, ..Call::default() }));
    let result = action();
    let call = CALL.take().unwrap_or_default();
    for opened in call.opened.iter().filter(|it| it.is_stand_in && it.is_open()) {
        opened.lead_to(&opened.path);
    }
    result
}

/// Fails if, since this thread last asked, a set-up call has read a changed file that was not kept.
pub fn check() -> Result<(), KernelError> {
    let Some(path) = CHANGED.take() else { return Ok(()) };
    Err(format!(
        "`{}` has changed since its library's set-up read it, and another copy of the library must \
         now be set up; restore that file, and give each version a name of its own",
        path.display()
    )
    .into())
}

/// The path that leads to what a set-up call first found at `path`, if that has changed. `is_read`
/// says whether the call needs the contents.
pub fn stand_in(path: &Path, is_read: bool) -> Option<CString> {
    in_call(|call| c_path(&call.stand_in(&std::path::absolute(path).ok()?, is_read)?))
}

/// Notes that a set-up call has opened `path` with `flags`, or its stand-in.
pub fn note_opened(file: c_int, path: &Path, flags: c_int, is_stand_in: bool) {
    in_call(|call| {
        let path = std::path::absolute(path).ok()?;
        if flags & libc::O_TRUNC != 0 {
            call.emptied.push(path);
        } else if is_stand_in || flags & libc::O_ACCMODE == libc::O_RDWR {
            call.opened.retain(|it| it.file != file);
            call.opened.push(Opened { file, path, flags, identity: identity(file), is_stand_in });
        }
        Some(())
    });
}

/// Fortran opens inputs and logs alike for both uses, so only a read shows that a file is an input.
pub fn before_read(file: c_int) {
    in_call(|call| {
        let at = call.opened.iter().position(|it| it.file == file && !it.is_stand_in)?;
        let opened = Some(call.opened.swap_remove(at)).filter(Opened::is_open)?;
        opened.lead_to(&call.stand_in(&opened.path, true)?);
        call.opened.push(Opened { identity: identity(file), is_stand_in: true, ..opened });
        Some(())
    });
}

fn in_call<T>(action: impl FnOnce(&mut Call) -> Option<T>) -> Option<T> {
    // A library's destructors may run after this thread's own.
    CALL.try_with(|call| action(call.borrow_mut().as_mut()?)).ok()?
}

impl Call {
    fn stand_in(&mut self, path: &Path, is_read: bool) -> Option<PathBuf> {
        let (schema, library) = JOB.get().filter(|_| !self.emptied.iter().any(|it| it == path))?;
        // SAFETY: `within` borrows it for as long as it is set.
        let code = &unsafe { &*schema }.code;
        let lists = code.values().filter_map(|piece| KeptFiles::decode(piece));
        let later = lists.filter(|it: &KeptFiles| it.library == library && it.calls >= self.number);
        let folder = |path: &Path| path.parent()?.canonicalize().ok();
        let is_it =
            |it: &Kept| it.path.file_name() == path.file_name() && folder(&it.path) == folder(path);
        let kept = later.min_by_key(|it| it.calls)?.files.into_iter().find(is_it)?;
        let len = len_of(path);
        let begins_alike = len.is_some() && checksum(path, kept.len) == Some(kept.checksum);
        let is_alike = begins_alike && len == Some(kept.len);
        let create = || memfd_create("stencil-input", MemfdFlags::CLOEXEC).ok().map(File::from);
        let mut file;
        if let Some(contents) = kept.contents.and_then(|hash| code.get(&hash)) {
            if is_alike && std::fs::read(path).is_ok_and(|now| now == *contents) {
                return None;
            }
            file = create()?;
            file.write_all(contents).ok()?;
        } else if is_alike || !is_read || self.is_superseded {
            return None;
        } else if begins_alike && kept.len <= START_BYTES_MAX {
            file = create()?;
            std::io::copy(&mut File::open(path).ok()?.take(kept.len), &mut file).ok()?;
        } else {
            CHANGED.set(Some(path.into()));
            return None;
        }
        let path = path_of(file.as_raw_fd());
        self.stand_ins.push(file);
        Some(path)
    }
}

impl Opened {
    fn is_open(&self) -> bool {
        self.identity.is_some() && identity(self.file) == self.identity
    }

    /// Makes the descriptor lead to the same place in another file.
    fn lead_to(&self, path: &Path) {
        let writes = self.flags & libc::O_ACCMODE != libc::O_RDONLY;
        let appends = self.flags & libc::O_APPEND != 0;
        if let Ok(other) = File::options().read(true).write(writes).append(appends).open(path) {
            // SAFETY: both descriptors are open, and the library's stays so.
            unsafe {
                let offset = libc::lseek(self.file, 0, libc::SEEK_CUR);
                libc::lseek(other.as_raw_fd(), offset, libc::SEEK_SET);
                libc::dup3(other.as_raw_fd(), self.file, self.flags & libc::O_CLOEXEC);
            }
        }
    }
}

fn path_of(file: c_int) -> PathBuf {
    format!("/proc/self/fd/{file}").into()
}

fn identity(file: c_int) -> Option<(u64, u64)> {
    std::fs::metadata(path_of(file)).ok().map(|it| (it.dev(), it.ino()))
}

fn c_path(path: &Path) -> Option<CString> {
    CString::new(path.as_os_str().as_encoded_bytes()).ok()
}
