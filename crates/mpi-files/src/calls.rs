//! What each system call does to files, and so what must be kept before it is made.
#![allow(unsafe_code)]

use std::ffi::{CStr, CString, OsStr};
use std::ops::Range;
use std::os::fd::{BorrowedFd, RawFd};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use anyhow::{Context, Result, bail, ensure};
use libc::{c_int, c_long};
use rustix::fs::{FileType, OFlags, Stat, fcntl_getfl, fstat, stat, tell};
use stencil_paths::resolve;

use self::Effect::*;
use self::PathAt::{Plain, Relative};
use crate::Recorder;
use crate::recorder::is_stored;
use crate::system_call::Call;

/// Which argument is a path.
#[derive(Clone, Copy)]
pub enum PathAt {
    Plain(usize),
    /// It starts at the descriptor in the argument before.
    Relative(usize),
}

/// Which bytes of a file a call may change.
#[derive(Clone, Copy)]
pub enum Bytes {
    Buffer {
        has_offset: bool,
    },
    Vector {
        has_offset: bool,
    },
    /// Those beyond the length in the second argument.
    Tail,
    /// Any, unless the second argument is 0.
    Allocated,
    /// Any, if the second argument asks for a clone.
    Cloned,
    Any,
    Nothing,
}

/// Numbers are places among the call's arguments.
#[derive(Clone, Copy)]
pub enum Effect {
    /// The flags follow the path, unless they are given here.
    Open(PathAt, Option<c_int>),
    Write(usize, Bytes),
    Truncate,
    Make(PathAt),
    Remove(PathAt),
    Rename(PathAt, PathAt),
    SetMode(PathAt),
    Map,
    Exit,
    Signals,
    /// It cannot be undone. This says what it does.
    Refused(&'static str),
}

macro_rules! table {
    ($($($name:ident)+ => $effect:expr,)*) => { &[$($((libc::$name, stringify!($name), $effect),)+)*] };
}

pub const WATCHED: &[(c_long, &str, Effect)] = table! {
    SYS_write => Write(0, Bytes::Buffer { has_offset: false }),
    SYS_pwrite64 => Write(0, Bytes::Buffer { has_offset: true }),
    SYS_writev => Write(0, Bytes::Vector { has_offset: false }),
    SYS_pwritev => Write(0, Bytes::Vector { has_offset: true }),
    SYS_mmap => Map,
    SYS_ftruncate => Write(0, Bytes::Tail),
    SYS_fallocate => Write(0, Bytes::Allocated),
    SYS_ioctl => Write(0, Bytes::Cloned),
    SYS_pwritev2 SYS_sendfile => Write(0, Bytes::Any),
    SYS_copy_file_range SYS_splice => Write(2, Bytes::Any),
    SYS_fchmod => Write(0, Bytes::Nothing),
    SYS_open => Open(Plain(0), None),
    SYS_openat => Open(Relative(1), None),
    SYS_creat => Open(Plain(0), Some(libc::O_WRONLY | libc::O_CREAT | libc::O_TRUNC)),
    SYS_truncate => Truncate,
    SYS_mkdir => Make(Plain(0)),
    SYS_mkdirat => Make(Relative(1)),
    SYS_symlink => Make(Plain(1)),
    SYS_symlinkat => Make(Relative(2)),
    SYS_unlink SYS_rmdir => Remove(Plain(0)),
    SYS_unlinkat => Remove(Relative(1)),
    SYS_rename => Rename(Plain(0), Plain(1)),
    SYS_renameat SYS_renameat2 => Rename(Relative(1), Relative(3)),
    SYS_chmod => SetMode(Plain(0)),
    SYS_fchmodat SYS_fchmodat2 => SetMode(Relative(1)),
    SYS_exit SYS_exit_group => Exit,
    SYS_rt_sigaction SYS_rt_sigprocmask => Signals,
    SYS_clone SYS_clone3 SYS_fork SYS_vfork SYS_execve SYS_execveat
        => Refused("start a thread or another program"),
    SYS_link SYS_linkat => Refused("make a hard link"),
    SYS_mknod SYS_mknodat => Refused("make a special file"),
    SYS_chown SYS_lchown SYS_fchown SYS_fchownat => Refused("change a file's owner"),
    SYS_utime SYS_utimes SYS_futimesat SYS_utimensat => Refused("set a file's times"),
    SYS_setxattr SYS_lsetxattr SYS_fsetxattr SYS_removexattr SYS_lremovexattr SYS_fremovexattr
        => Refused("change a file's extended attributes"),
    SYS_io_setup SYS_io_uring_setup SYS_openat2 => Refused("use files in this way"),
};

/// The device and inode of each standard stream that the process was given.
static STREAMS: Mutex<[Option<(u64, u64)>; 3]> = Mutex::new([None; 3]);

pub fn note_standard_streams() {
    let streams = [0, 1, 2].map(|fd| status_of(fd).map(|it| identity(&it.1)));
    *STREAMS.lock().expect("a panic ends a rank") = streams;
}

fn status_of(fd: usize) -> Option<(BorrowedFd<'static>, Stat)> {
    // SAFETY: it is used only during the rank's own call, and a closed one just gives errors.
    let fd = (fd as RawFd >= 0).then(|| unsafe { BorrowedFd::borrow_raw(fd as RawFd) })?;
    Some((fd, fstat(fd).ok()?))
}

fn identity(status: &Stat) -> (u64, u64) {
    (status.st_dev, status.st_ino)
}

fn is_stream(status: &Stat) -> bool {
    STREAMS.lock().is_ok_and(|it| it.contains(&Some(identity(status))))
}

/// Whether it is a plain file that outlives the process, and no standard stream.
fn is_lasting(status: &Stat) -> bool {
    FileType::from_raw_mode(status.st_mode).is_file() && status.st_nlink > 0 && !is_stream(status)
}

fn link_to(fd: usize) -> PathBuf {
    format!("/proc/self/fd/{}", fd as RawFd).into()
}

fn cannot_undo(path: &Path) -> String {
    let path = path.read_link().ok().filter(|_| !is_stored(path)).unwrap_or_else(|| path.into());
    format!("the rank's use of `{}` could not be undone or repeated", path.display())
}

/// Makes one of the model's calls, once its effect can be undone.
///
/// # Safety
/// The model must have been about to make it.
pub unsafe fn make(call: Call, recorder: Option<&mut Recorder>) -> Result<isize> {
    let found = WATCHED.iter().find(|it| it.0 == call.number);
    let (&(_, name, effect), arguments) = (found.expect("only these are trapped"), call.arguments);
    let mut pending = Pending { call, paths: Vec::new() };
    match (effect, recorder) {
        (Refused(what), _) => bail!("an MPI rank cannot {what} (it called `{}`)", &name[4..]),
        (Map, _) => {
            let is_file = arguments[3] as c_int & libc::MAP_ANONYMOUS == 0;
            if let Some((fd, status)) = status_of(arguments[4]).filter(|_| is_file)
                && is_lasting(&status)
                && fcntl_getfl(fd)?.contains(OFlags::RDWR)
            {
                let path = link_to(arguments[4]).read_link()?;
                bail!("an MPI rank cannot make a shared, writable mapping of `{}`", path.display());
            }
        }
        (Exit, Some(recorder)) if arguments[0] as u8 == 0 => recorder.end_period(&[])?,
        (Write(index, bytes), Some(recorder)) => {
            let handle = || link_to(arguments[index]);
            if let Some((fd, status)) = status_of(arguments[index]).filter(|it| is_lasting(&it.1))
                && let Some(range) = pending.range(bytes, fd)?
            {
                let kept = recorder.keep_bytes(handle, identity(&status), range);
                kept.with_context(|| cannot_undo(&handle()))?;
            }
        }
        (Open(at, _) | Make(at) | Remove(at) | Rename(at, _) | SetMode(at), Some(recorder)) => {
            return pending.make_with_path(effect, at, recorder);
        }
        (Truncate, Some(recorder)) => return pending.make_with_path(effect, Plain(0), recorder),
        _ => {}
    }
    Ok(pending.finish())
}

/// A call of the model's, whose pointers are therefore valid.
struct Pending {
    call: Call,
    /// Those that have replaced its own.
    paths: Vec<CString>,
}

impl Pending {
    fn finish(&self) -> isize {
        // SAFETY: it is the model's call, but for paths that lead to the same places.
        unsafe { self.call.make() }
    }

    /// The bytes that it may overwrite or cut off, or nothing if it cannot change the file.
    fn range(&self, bytes: Bytes, fd: BorrowedFd) -> Result<Option<Range<u64>>> {
        let [_, second, count, offset, ..] = self.call.arguments;
        let (flags, clones) = (fcntl_getfl(fd)?, [libc::FICLONE, libc::FICLONERANGE]);
        let (len, has_offset) = match bytes {
            Bytes::Nothing => return Ok(Some(0..0)),
            _ if !flags.intersects(OFlags::WRONLY | OFlags::RDWR) => return Ok(None),
            Bytes::Cloned if !clones.contains(&(second as u32).into()) => return Ok(None),
            Bytes::Allocated if second as c_int == 0 => return Ok(Some(0..0)),
            Bytes::Any | Bytes::Allocated | Bytes::Cloned => return Ok(Some(0..u64::MAX)),
            Bytes::Tail => return Ok(Some(second as u64..u64::MAX)),
            _ if flags.contains(OFlags::APPEND) || count == 0 => return Ok(Some(0..0)),
            Bytes::Buffer { has_offset } => (count, has_offset),
            Bytes::Vector { has_offset } => {
                let count = (count as c_int).clamp(0, libc::UIO_MAXIOV) as usize;
                // SAFETY: the call takes so many parts.
                let parts =
                    unsafe { std::slice::from_raw_parts(second as *const libc::iovec, count) };
                (parts.iter().fold(0, |sum, it| it.iov_len.saturating_add(sum)), has_offset)
            }
        };
        let start = if has_offset { offset as u64 } else { tell(fd)? };
        Ok(Some(start..start.saturating_add(len as u64)))
    }

    /// One of its paths, made absolute, or nothing if the call is bound to fail for that path.
    fn path(&self, at: PathAt) -> Result<Option<PathBuf>> {
        let (Plain(index) | Relative(index), arguments) = (at, self.call.arguments);
        // SAFETY: the call takes a C string there.
        let text =
            (arguments[index] != 0).then(|| unsafe { CStr::from_ptr(arguments[index] as _) });
        let Some(text) = text.filter(|it| !it.is_empty()) else { return Ok(None) };
        let path = Path::new(OsStr::from_bytes(text.to_bytes()));
        let start = match at {
            _ if path.is_absolute() => return Ok(Some(path.into())),
            Relative(_) if arguments[index - 1] as RawFd != libc::AT_FDCWD => {
                link_to(arguments[index - 1])
            }
            _ => "/proc/self/cwd".into(),
        };
        Ok(crate::store::if_there(start.read_link())?.map(|it| it.join(path)))
    }

    fn pass_through_gate(&mut self, at: PathAt, path: &Path, recorder: &Recorder) -> Result<()> {
        recorder.store().check_gate()?;
        let (Plain(index) | Relative(index)) = at;
        let gated = CString::new(recorder.store().gated(path).into_os_string().into_vec())?;
        self.call.arguments[index] = gated.as_ptr() as usize;
        self.paths.push(gated);
        Ok(())
    }

    fn make_with_path(
        &mut self,
        effect: Effect,
        at: PathAt,
        recorder: &mut Recorder,
    ) -> Result<isize> {
        if let Some(path) = self.path(at)? {
            let prepared =
                self.keep(effect, &path, recorder).and_then(|may_change| match may_change {
                    true => self.pass_through_gate(at, &path, recorder),
                    false => Ok(()),
                });
            prepared.with_context(|| cannot_undo(&path))?;
        }
        let result = self.finish();
        if result < 0 && !self.paths.is_empty() {
            recorder.store().check_gate()?;
        }
        Ok(result)
    }

    /// Keeps what it is about to change at `path`. Returns whether it must pass the gate.
    fn keep(&mut self, effect: Effect, path: &Path, recorder: &mut Recorder) -> Result<bool> {
        match effect {
            Open(Plain(index) | Relative(index), flags) => {
                let flags = flags.unwrap_or(self.call.arguments[index + 1] as c_int);
                return keep_opened(path, OFlags::from_bits_retain(flags as u32), 0, recorder);
            }
            Truncate => {
                let len = self.call.arguments[1] as u64;
                return keep_opened(path, OFlags::WRONLY | OFlags::TRUNC, len, recorder);
            }
            Make(_) if !is_free(path) => {}
            SetMode(_) if !path.exists() => {}
            Remove(_) | Rename(..) if path.symlink_metadata().is_err() => {}
            Rename(_, at) => {
                let Some(new) = self.path(at)? else { return Ok(true) };
                for name in [resolve(path), resolve(&new)] {
                    let is_folder = name.symlink_metadata().is_ok_and(|it| it.is_dir());
                    ensure!(!is_folder, "an MPI rank cannot rename a folder");
                    recorder.keep_name(&name)?;
                }
                recorder.check_is_not_newer(path)?;
                self.pass_through_gate(at, &new, recorder)?;
            }
            SetMode(_) => _ = recorder.keep_name(&follow_links(path))?,
            _ if !is_stored(path) => {}
            _ => _ = recorder.keep_name(&resolve(path))?,
        }
        Ok(true)
    }
}

/// The same for a file that is about to be opened, and perhaps cut to `len` bytes.
fn keep_opened(path: &Path, flags: OFlags, len: u64, recorder: &mut Recorder) -> Result<bool> {
    if flags.intersects(OFlags::PATH | OFlags::DIRECTORY) {
        return Ok(false);
    }
    let (target, is_writable) =
        (follow_links(path), flags.intersects(OFlags::WRONLY | OFlags::RDWR));
    match stat(path) {
        _ if !is_stored(&target) => return Ok(false),
        Ok(status) if !is_lasting(&status) => {
            let is_pipe = FileType::from_raw_mode(status.st_mode).is_fifo() && !is_stream(&status);
            ensure!(!is_pipe, "it is a named pipe");
        }
        Ok(status) if flags.contains(OFlags::TRUNC) => {
            if rustix::fs::access(path, rustix::fs::Access::WRITE_OK).is_ok() {
                recorder.keep_bytes(|| target.clone(), identity(&status), len..u64::MAX)?;
            }
        }
        Ok(_) => recorder.note_input(&target, is_writable)?,
        Err(_) if flags.contains(OFlags::CREATE) && is_free(&target) => {
            _ = recorder.keep_name(&target)?
        }
        Err(_) => {}
    }
    Ok(is_writable || flags.intersects(OFlags::CREATE | OFlags::TRUNC))
}

/// Whether something could be made there.
fn is_free(path: &Path) -> bool {
    path.symlink_metadata().is_err_and(|it| it.kind() == std::io::ErrorKind::NotFound)
}

/// Where a path leads, even if nothing is there yet.
fn follow_links(path: &Path) -> PathBuf {
    const LINKS_MAX: usize = 40;
    let next = |it: &PathBuf| Some(resolve(&it.with_file_name(it.read_link().ok()?)));
    std::iter::successors(Some(resolve(path)), next).take(LINKS_MAX + 1).last().unwrap_or_default()
}
