//! What each system call does to files, and so what must be kept before it is made.
#![allow(unsafe_code)]

use std::ffi::{CStr, OsStr};
use std::io;
use std::ops::Range;
use std::os::fd::{BorrowedFd, IntoRawFd, RawFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use libc::{c_int, c_long};
use rustix::fs::{FileType, Mode, OFlags, RenameFlags, Stat, fcntl_getfl, stat, tell};

use self::Effect::*;
use self::PathAt::{Plain, Relative};
use crate::descriptors::{identity, is_lasting, is_stream, link_to, status_of};
use crate::recorder::is_stored;
use crate::system_call::Call;
use crate::{Recorder, identities, names};

/// Which argument is a path.
#[derive(Clone, Copy)]
pub enum PathAt {
    Plain(usize),
    /// It starts at the descriptor in the argument before.
    Relative(usize),
}

impl PathAt {
    pub fn index(self) -> usize {
        let (Plain(index) | Relative(index)) = self;
        index
    }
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

impl Bytes {
    pub fn is_clone(request: usize) -> bool {
        [libc::FICLONE, libc::FICLONERANGE].contains(&(request as u32).into())
    }
}

/// Numbers are places among the call's arguments.
#[derive(Clone, Copy)]
pub enum Effect {
    /// The flags follow the path, unless they are given here.
    Open(PathAt, Option<c_int>),
    Write(usize, Bytes),
    Truncate,
    MakeFolder(PathAt),
    MakeLink(PathAt),
    /// The flags follow the path, unless they are given here.
    Remove(PathAt, Option<c_int>),
    Rename(PathAt, PathAt),
    SetMode(PathAt),
    /// It describes a file, at the address in this argument.
    Status(Option<PathAt>, usize),
    /// It tells in another way whether there is one.
    Look(PathAt),
    /// It closes or replaces this descriptor, and is trapped only if that is the library's.
    Close(usize),
    Map,
    Exit,
    Signals,
    /// It starts a thread or a program, which only a [shell command](crate::shell) may.
    Start(&'static str),
    /// It cannot be undone. This says what it does.
    Refused(&'static str),
}

impl Effect {
    pub fn paths(self) -> [Option<PathAt>; 2] {
        match self {
            Open(at, _) | MakeFolder(at) | MakeLink(at) | Remove(at, _) => [Some(at), None],
            SetMode(at) | Look(at) | Status(Some(at), _) => [Some(at), None],
            Rename(old, new) => [Some(old), Some(new)],
            Truncate => [Some(Plain(0)), None],
            _ => [None; 2],
        }
    }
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
    SYS_mkdir => MakeFolder(Plain(0)),
    SYS_mkdirat => MakeFolder(Relative(1)),
    SYS_symlink => MakeLink(Plain(1)),
    SYS_symlinkat => MakeLink(Relative(2)),
    SYS_unlink => Remove(Plain(0), Some(0)),
    SYS_rmdir => Remove(Plain(0), Some(libc::AT_REMOVEDIR)),
    SYS_unlinkat => Remove(Relative(1), None),
    SYS_rename => Rename(Plain(0), Plain(1)),
    SYS_renameat SYS_renameat2 => Rename(Relative(1), Relative(3)),
    SYS_chmod => SetMode(Plain(0)),
    SYS_fchmodat SYS_fchmodat2 => SetMode(Relative(1)),
    SYS_fstat => Status(None, 1),
    SYS_stat SYS_lstat => Status(Some(Plain(0)), 1),
    SYS_newfstatat => Status(Some(Relative(1)), 2),
    SYS_statx => Status(Some(Relative(1)), 4),
    SYS_access SYS_readlink SYS_chdir => Look(Plain(0)),
    SYS_faccessat SYS_faccessat2 SYS_readlinkat => Look(Relative(1)),
    SYS_close => Close(0),
    SYS_dup2 SYS_dup3 => Close(1),
    SYS_exit SYS_exit_group => Exit,
    SYS_rt_sigaction SYS_rt_sigprocmask SYS_kill SYS_tkill SYS_tgkill => Signals,
    SYS_clone SYS_clone3 SYS_fork SYS_vfork SYS_execve SYS_execveat
        => Start("start a thread, or another program except by `system`"),
    SYS_link SYS_linkat => Refused("make a hard link"),
    SYS_mknod SYS_mknodat => Refused("make a special file"),
    SYS_chown SYS_lchown SYS_fchown SYS_fchownat => Refused("change a file's owner"),
    SYS_utime SYS_utimes SYS_futimesat SYS_utimensat => Refused("set a file's times"),
    SYS_setxattr SYS_lsetxattr SYS_fsetxattr SYS_removexattr SYS_lremovexattr SYS_fremovexattr
        => Refused("change a file's extended attributes"),
    SYS_io_setup SYS_io_uring_setup SYS_openat2 => Refused("use files in this way"),
};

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
    let pending = Pending { call };
    if let Some(result) = pending.on_stream(effect)? {
        return Ok(result);
    }
    if let Some(it) = recorder.as_ref().filter(|it| it.archived.iter().next().is_some()) {
        for at in effect.paths().into_iter().flatten() {
            let mut ways = pending.path(at)?.into_iter().flat_map(|it| names::links_from(&it));
            ways.try_for_each(|way| it.archived.check_unused(&way, matches!(effect, Open(..))))?;
        }
    }
    match (effect, recorder) {
        (Refused(what) | Start(what), _) => {
            bail!("an MPI rank cannot {what} (it called `{}`)", &name[4..])
        }
        (Close(0), _) => return Ok(-libc::EBADF as isize),
        (Close(fd), _) => bail!("an MPI rank cannot use the descriptor {}", arguments[fd] as RawFd),
        (Status(_, index), _) => {
            let result = pending.finish();
            if result == 0 {
                // SAFETY: the call has succeeded.
                unsafe { identities::translate(arguments[index], call.number == libc::SYS_statx) };
            }
            return Ok(result);
        }
        (Map, _) => {
            let is_file = arguments[3] as c_int & libc::MAP_ANONYMOUS == 0;
            if let Some((fd, status)) = status_of(arguments[4]).filter(|_| is_file)
                && is_lasting(&status)
                && fcntl_getfl(fd)?.contains(OFlags::RDWR)
            {
                let path = link_to(arguments[4] as RawFd).read_link()?;
                bail!("an MPI rank cannot make a shared, writable mapping of `{}`", path.display());
            }
        }
        (Exit, Some(recorder)) if arguments[0] as u8 == 0 => recorder.end_period(None)?,
        (Write(index, bytes), Some(recorder)) => {
            let handle = || link_to(arguments[index] as RawFd);
            if let Some((fd, status)) = status_of(arguments[index]).filter(|it| is_lasting(&it.1))
                && let Some(range) = pending.range(bytes, fd)?
            {
                let kept = recorder.keep_bytes(handle, identity(&status), range);
                kept.with_context(|| cannot_undo(&handle()))?;
            } else if matches!(bytes, Bytes::Nothing) && handle().is_dir() {
                recorder.keep_folder(&handle()).with_context(|| cannot_undo(&handle()))?;
            }
        }
        (Look(_), _) => {}
        (_, Some(recorder)) if let [Some(at), _] = effect.paths() => {
            return pending.make_with_path(effect, at, recorder);
        }
        _ => {}
    }
    Ok(pending.finish())
}

/// A call of the model's, whose pointers are therefore valid.
struct Pending {
    call: Call,
}

impl Pending {
    fn finish(&self) -> isize {
        // SAFETY: it is the model's call.
        unsafe { self.call.make() }
    }

    /// A standard stream is a file, which the worker empties. So any call may only add to it. This
    /// makes the calls that would do more.
    fn on_stream(&self, effect: Effect) -> Result<Option<isize>> {
        let is_output = |it: &Stat| is_stream(it) && FileType::from_raw_mode(it.st_mode).is_file();
        match effect {
            Write(fd, Bytes::Tail) => {
                Ok(status_of(self.call.arguments[fd]).filter(|it| is_output(&it.1)).map(|_| 0))
            }
            Open(at @ (Plain(index) | Relative(index)), given) => {
                let flags = given.unwrap_or(self.call.arguments[index + 1] as c_int);
                let flags = OFlags::from_bits_retain(flags as u32);
                if !flags.intersects(OFlags::WRONLY | OFlags::RDWR) || flags.contains(OFlags::EXCL)
                {
                    return Ok(None);
                }
                let path = self.path(at)?.filter(|it| stat(it).is_ok_and(|it| is_output(&it)));
                let flags = (flags | OFlags::APPEND) - OFlags::TRUNC - OFlags::CREATE;
                Ok(path.map(|it| match rustix::fs::open(it, flags, Mode::empty()) {
                    Ok(fd) => fd.into_raw_fd() as isize,
                    Err(error) => -error.raw_os_error() as isize,
                }))
            }
            _ => Ok(None),
        }
    }

    /// The bytes that it may overwrite or cut off, or nothing if it cannot change the file.
    fn range(&self, bytes: Bytes, fd: BorrowedFd) -> Result<Option<Range<u64>>> {
        let [_, second, count, offset, ..] = self.call.arguments;
        let flags = fcntl_getfl(fd)?;
        let (len, has_offset) = match bytes {
            Bytes::Nothing => return Ok(Some(0..0)),
            _ if !flags.intersects(OFlags::WRONLY | OFlags::RDWR) => return Ok(None),
            Bytes::Cloned if !Bytes::is_clone(second) => return Ok(None),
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

    /// An argument that is a string, unless that is missing or empty.
    fn text(&self, index: usize) -> Option<&Path> {
        let address = self.call.arguments[index];
        // SAFETY: the call takes a C string there.
        let text = (address != 0).then(|| unsafe { CStr::from_ptr(address as _) })?;
        (!text.is_empty()).then(|| Path::new(OsStr::from_bytes(text.to_bytes())))
    }

    /// One of its paths, made absolute, or nothing if the call is bound to fail for that path.
    fn path(&self, at: PathAt) -> Result<Option<PathBuf>> {
        let (Plain(index) | Relative(index), arguments) = (at, self.call.arguments);
        let Some(path) = self.text(index) else { return Ok(None) };
        let start = match at {
            _ if path.is_absolute() => return Ok(Some(path.into())),
            Relative(_) if arguments[index - 1] as RawFd != libc::AT_FDCWD => {
                link_to(arguments[index - 1] as RawFd)
            }
            _ => "/proc/self/cwd".into(),
        };
        Ok(crate::store::if_there(start.read_link())?.map(|it| it.join(path)))
    }

    fn make_with_path(&self, effect: Effect, at: PathAt, recorder: &mut Recorder) -> Result<isize> {
        let Some(path) = self.path(at)? else { return Ok(self.finish()) };
        match self.imitate(effect, at, &path, recorder).with_context(|| cannot_undo(&path))? {
            None => Ok(self.finish()),
            Some(Ok(result)) => Ok(result),
            Some(Err(error)) => {
                recorder.store().check_gate()?;
                Ok(-error.raw_os_error().ok_or(error)? as isize)
            }
        }
    }

    /// Does what the call would, in fenced steps. Returns nothing if the call itself is harmless.
    fn imitate(
        &self,
        effect: Effect,
        at: PathAt,
        path: &Path,
        recorder: &mut Recorder,
    ) -> Result<Option<io::Result<isize>>> {
        let (Plain(index) | Relative(index), arguments) = (at, self.call.arguments);
        let next = arguments[index + 1];
        let mode = |word: usize| Mode::from_bits_truncate(word as u32 & 0o7777);
        let outcome = match effect {
            Open(_, given) => {
                let mode = mode(arguments[index + 1 + usize::from(given.is_none())]);
                let flags = OFlags::from_bits_retain(given.unwrap_or(next as c_int) as u32);
                let opened = names::open(path, flags, mode, recorder)?;
                return Ok(opened.map(|it| it.map(|fd| fd.into_raw_fd() as isize)));
            }
            Truncate => names::truncate(path, next as u64, recorder)?,
            SetMode(_) => names::set_mode(path, mode(next), recorder)?,
            Rename(_, at) => {
                let Some(new) = self.path(at)? else { return Ok(None) };
                let flags = if self.call.number == libc::SYS_renameat2 { arguments[4] } else { 0 };
                names::rename(path, &new, RenameFlags::from_bits_retain(flags as u32), recorder)?
            }
            _ if !is_stored(path) => return Ok(None),
            Remove(_, flags) => {
                let is_folder = flags.unwrap_or(next as c_int) & libc::AT_REMOVEDIR != 0;
                names::remove(path, is_folder, recorder)?
            }
            MakeLink(_) => {
                let Some(target) = self.text(0) else { return Ok(None) };
                names::create(path, recorder, |it| std::os::unix::fs::symlink(target, it))?
            }
            _ => names::create(path, recorder, |it| Ok(rustix::fs::mkdir(it, mode(next))?))?,
        };
        Ok(Some(outcome.map(|()| 0)))
    }
}
