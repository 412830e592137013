//! Prepares a system call of a process that a rank's [shell command](crate::shell) has started.
//!
//! The rank itself makes each call that takes a path, so that is kept and fenced as its own are.
//! Through a descriptor the process writes for itself, once the rank has kept the file's old bytes.
#![allow(unsafe_code)]

use std::ffi::{CStr, CString, OsStr, c_int};
use std::fs::{self, File};
use std::os::fd::{FromRawFd, OwnedFd, RawFd};
use std::os::unix::{ffi::OsStrExt, fs::FileExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result};
use libc::{O_CLOEXEC, O_CREAT, O_DIRECTORY, O_EXCL, O_PATH, S_IFMT, S_IFREG};
use rustix::fs::{Mode, fchmod, fcntl_getfl, fstat, stat};
use rustix::process::umask;

use crate::calls::{self, Bytes, Effect, Effect::*, PathAt, PathAt::*, WATCHED};
use crate::descriptors::{identity, is_lasting, is_stream};
use crate::system_call::Call;
use crate::{KILLS, ON_OWN_KILL, Recorder, SEES_STATUS_CALLS};

/// A function may use 128 bytes below its stack pointer. A path is put below those.
const BELOW_STACK: u64 = 128 + 64;
/// The names in `/dev` of a process's descriptors 0, 1 and 2.
const STREAMS: [&str; 3] = ["/dev/stdin", "/dev/stdout", "/dev/stderr"];

/// A call before which a process is stopped.
pub struct GuestCall {
    pid: libc::pid_t,
    /// Where its stack has room for a path.
    spare: u64,
    /// What the process is to make.
    pub call: Call,
    /// What it is to see in the place of that call's own result.
    result: Option<isize>,
    /// A file that the rank holds for it to open, and the mode which that must get afterwards.
    lent: Option<(OwnedFd, Option<Mode>)>,
}

impl GuestCall {
    pub fn new(pid: libc::pid_t, call: Call, stack: u64) -> Self {
        Self { pid, spare: stack.wrapping_sub(BELOW_STACK), call, result: None, lent: None }
    }

    /// Returns whether the call needs the pass.
    pub fn prepare(&mut self, recorder: &mut Option<Recorder>) -> Result<bool> {
        let Call { number, arguments: [first, second, _, fourth, ..] } = self.call;
        let Some(&(_, _, effect)) = WATCHED.iter().find(|it| it.0 == number) else {
            return Ok(false);
        };
        match (number, effect) {
            (_, Map) if fourth as c_int & libc::MAP_SHARED == 0 => return Ok(false),
            // These have no room for the pass, or cannot be undone. Programs do without them, since
            // some kernels and file systems lack them too.
            (_, Map) => self.skip(-libc::ENODEV as _),
            (_, Write(_, Bytes::Any)) => self.skip(-libc::ENOSYS as _),
            (libc::SYS_fsetxattr | libc::SYS_fremovexattr, _) => self.skip(-libc::EOPNOTSUPP as _),
            // A rollback gives a file that was written its old time.
            (libc::SYS_utimensat, _) if second == 0 => self.write(Bytes::Nothing, recorder)?,
            (libc::SYS_fchown, _) if self.keeps_owner()? => self.skip(0),
            (_, Write(_, Bytes::Cloned)) if !Bytes::is_clone(second) => {}
            (_, Write(_, bytes)) => self.write(bytes, recorder)?,
            (_, Open(at, Some(flags))) => {
                self.call = Call::new(libc::SYS_open, [first, flags as _, second]);
                self.open(at, recorder)?
            }
            (_, Open(at, None)) => self.open(at, recorder)?,
            (_, Status(Some(at), _) | Look(at)) if SEES_STATUS_CALLS.load(Relaxed) => {
                // This fails if it needs an archived output.
                let path = self.path(at)?;
                self.make(Call::new(libc::SYS_access, [path.as_ptr() as _]), recorder)?;
            }
            (_, Signals) if first as u32 == std::process::id() => {
                self.sent_kill().zip(ON_OWN_KILL.get()).inspect(|(signal, tell)| tell(*signal));
            }
            (_, Start(_) | Status(..) | Look(_) | Close(_) | Exit | Signals) => {}
            _ => self.skip(self.make_instead(effect, recorder)?),
        }
        Ok(true)
    }

    /// Once the process has left the call, gives the result that it is to see, unless it has its own.
    pub fn finish(self) -> Option<isize> {
        if let Some((file, Some(mode))) = self.lent {
            _ = fchmod(file, mode);
        }
        self.result
    }

    /// The signal that the call sends, if it could pass for a kill from outside.
    pub fn sent_kill(&self) -> Option<c_int> {
        self.call.signal().filter(|it| KILLS.contains(it))
    }

    /// The process makes a harmless call instead.
    fn skip(&mut self, result: isize) {
        (self.call.number, self.result) = (libc::SYS_getpid, Some(result));
    }

    fn own(&self, name: &str) -> PathBuf {
        format!("/proc/{}/{name}", self.pid).into()
    }

    fn descriptor(&self, index: usize) -> PathBuf {
        self.own(&format!("fd/{}", self.call.arguments[index] as RawFd))
    }

    /// An octal number that follows `label` in one of the process's files in `/proc`.
    fn number(&self, name: &str, label: &str) -> Result<u32> {
        let text = String::from_utf8_lossy(&fs::read(self.own(name))?).into_owned();
        let digits = text.lines().find_map(|it| it.strip_prefix(label));
        Ok(u32::from_str_radix(digits.context("the kernel is too old")?.trim(), 8)?)
    }

    fn keeps_owner(&self) -> Result<bool> {
        let status = stat(self.descriptor(0))?;
        let mut pairs = self.call.arguments[1..].iter().zip([status.st_uid, status.st_gid]);
        Ok(pairs.all(|(&new, old)| [u32::MAX, old].contains(&(new as u32))))
    }

    /// An argument that is a string. It is empty if it cannot be read, so that the call fails.
    fn text(&self, index: usize) -> Result<CString> {
        let mut bytes = [0; libc::PATH_MAX as usize];
        _ = File::open(self.own("mem"))?.read_at(&mut bytes, self.call.arguments[index] as u64);
        Ok(CStr::from_bytes_until_nul(&bytes).unwrap_or_default().into())
    }

    /// An argument that is a path, as the rank must spell it to reach the same file.
    fn path(&self, at: PathAt) -> Result<CString> {
        let (text, index) = (self.text(at.index())?, at.index());
        let path = Path::new(OsStr::from_bytes(text.to_bytes()));
        let has_fd =
            matches!(at, Relative(_)) && self.call.arguments[index - 1] as RawFd != libc::AT_FDCWD;
        let start = if has_fd { self.descriptor(index - 1) } else { self.own("cwd") };
        let whole = match STREAMS.iter().position(|it| path == Path::new(it)) {
            Some(fd) => self.own(&format!("fd/{fd}")),
            None if text.is_empty() => PathBuf::new(),
            None if let Ok(rest) = path.strip_prefix("/dev/fd") => self.own("fd").join(rest),
            None if let Ok(rest) = path.strip_prefix("/proc/self") => self.own("").join(rest),
            None => start.read_link().unwrap_or(start).join(path),
        };
        Ok(CString::new(whole.as_os_str().as_bytes())?)
    }

    fn make(&self, call: Call, recorder: &mut Option<Recorder>) -> Result<isize> {
        let own_mask = umask(Mode::from_raw_mode(self.number("status", "Umask:")?));
        // SAFETY: the call's strings have been copied to this process. One with other pointers is refused.
        unsafe { calls::make(call, recorder.as_mut()) }.inspect(|_| _ = umask(own_mask))
    }

    /// Has the rank make the process's call.
    fn make_instead(&self, effect: Effect, recorder: &mut Option<Recorder>) -> Result<isize> {
        let paths = effect.paths().into_iter().flatten().map(|at| Ok((at.index(), self.path(at)?)));
        let target = matches!(effect, MakeLink(_)).then(|| Ok((0, self.text(0)?)));
        let (mut call, texts) = (self.call, paths.chain(target).collect::<Result<Vec<_>>>()?);
        texts.iter().for_each(|(index, text)| call.arguments[*index] = text.as_ptr() as usize);
        self.make(call, recorder)
    }

    /// The rank opens a plain file. The process then opens the rank's descriptor, which changes nothing.
    fn open(&mut self, at: PathAt, recorder: &mut Option<Recorder>) -> Result<()> {
        let flags = self.call.arguments[at.index() + 1] as c_int;
        let is_special = stat(self.path(at)?).is_ok_and(|it| it.st_mode & S_IFMT != S_IFREG);
        if is_special && flags & O_EXCL == 0 || flags & (O_PATH | O_DIRECTORY) != 0 {
            return Ok(());
        }
        let fd = self.make_instead(Open(at, None), recorder)?;
        if fd < 0 {
            self.skip(fd);
            return Ok(());
        }
        // SAFETY: the call has just given this descriptor.
        let file = unsafe { OwnedFd::from_raw_fd(fd as RawFd) };
        let path = format!("/proc/{}/fd/{fd}\0", std::process::id());
        let memory = File::options().write(true).open(self.own("mem"))?;
        memory.write_all_at(path.as_bytes(), self.spare)?;
        let harmless = fcntl_getfl(&file)?.bits() as c_int & !libc::O_NOFOLLOW | flags & O_CLOEXEC;
        self.call = Call::new(libc::SYS_open, [self.spare as _, harmless as _]);
        // Whoever makes a file can write to it whatever its mode, so that right is lent meanwhile.
        let mode = Mode::from_raw_mode(fstat(&file)?.st_mode);
        let is_strict =
            flags & O_CREAT != 0 && flags & libc::O_ACCMODE != 0 && !mode.contains(Mode::WUSR);
        let mode = (is_strict && fchmod(&file, mode | Mode::WUSR).is_ok()).then_some(mode);
        self.lent = Some((file, mode));
        Ok(())
    }

    /// Keeps all of the file, unless the call can only append to it. Commands seldom write in place.
    fn write(&mut self, bytes: Bytes, recorder: &mut Option<Recorder>) -> Result<()> {
        let (handle, fd) = (self.descriptor(0), self.call.arguments[0] as RawFd);
        match (stat(&handle), recorder) {
            (Ok(status), _) if is_stream(&status) && matches!(bytes, Bytes::Tail) => self.skip(0),
            (Ok(status), Some(recorder)) if is_lasting(&status) => {
                let flags = self.number(&format!("fdinfo/{fd}"), "flags:")? as c_int;
                let end = match bytes {
                    Bytes::Buffer { .. } | Bytes::Vector { .. } if flags & libc::O_APPEND != 0 => 0,
                    Bytes::Nothing => 0,
                    _ => u64::MAX,
                };
                recorder.keep_bytes(|| handle.clone(), identity(&status), 0..end)?;
                recorder.note_other_writer(identity(&status), self.pid as u32)?;
            }
            (Ok(_), Some(recorder)) if handle.is_dir() => recorder.keep_folder(&handle)?,
            _ => {}
        }
        Ok(())
    }
}
