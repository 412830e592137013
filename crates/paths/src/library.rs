//! Loads the library that is written in C, and calls it.
#![allow(unsafe_code)]

use std::ffi::{CStr, CString, OsString, c_char, c_int};
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::process::Command;
use std::sync::{LazyLock, OnceLock};

use libloading::os::unix::{Library, RTLD_LOCAL, RTLD_NOW};
use rustix::fs::{MemfdFlags, memfd_create};

const CODE: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/libstencil_paths.so"));

/// The library's own functions, as opposed to its replacements.
pub(crate) struct Functions {
    _library: Library,
    wake: unsafe extern "C" fn(*const c_char),
    observe_process: unsafe extern "C" fn(*const c_char),
    observe_thread: unsafe extern "C" fn(*const c_char, u64) -> bool,
    /// Ends the observation of this thread, and takes what `observe_thread` returned.
    pub leave_thread: extern "C" fn(bool),
    send: unsafe extern "C" fn(*const u8, usize) -> c_int,
    set_paused: extern "C" fn(bool) -> bool,
    report_open_files: extern "C" fn() -> u64,
    newest_log: extern "C" fn() -> u64,
    take_refusal: extern "C" fn() -> bool,
    attach: extern "C" fn(),
}

static PRELOADED: LazyLock<Option<Functions>> =
    LazyLock::new(|| Functions::find(Library::this()).ok());
static LOADED_LATE: OnceLock<Result<Functions, String>> = OnceLock::new();

impl Functions {
    fn find(library: Library) -> Result<Self, libloading::Error> {
        // SAFETY: the sources in `library` give them these types.
        unsafe {
            Ok(Self {
                wake: *library.get("stencil_paths_wake")?,
                observe_process: *library.get("stencil_paths_observe_process")?,
                observe_thread: *library.get("stencil_paths_observe_thread")?,
                leave_thread: *library.get("stencil_paths_leave_thread")?,
                send: *library.get("stencil_paths_send")?,
                set_paused: *library.get("stencil_paths_set_paused")?,
                report_open_files: *library.get("stencil_paths_report_open_files")?,
                take_refusal: *library.get("stencil_paths_take_refusal")?,
                newest_log: *library.get("stencil_paths_newest_log")?,
                attach: *library.get("stencil_paths_attach")?,
                _library: library,
            })
        }
    }

    fn loaded() -> Option<&'static Self> {
        PRELOADED.as_ref().or_else(|| LOADED_LATE.get()?.as_ref().ok())
    }

    /// Loads the library, unless the process has it.
    pub fn load() -> io::Result<&'static Self> {
        let open = || {
            let path = path().map_err(|error| error.to_string())?;
            // SAFETY: this is the crate's own library.
            let library = unsafe { Library::open(Some(path), RTLD_NOW | RTLD_LOCAL) };
            library.and_then(Self::find).map_err(|error| format!("{error:?}"))
        };
        let found = PRELOADED.as_ref().map_or_else(|| LOADED_LATE.get_or_init(open).as_ref(), Ok);
        let functions = found.map_err(|error| io::Error::other(error.clone()))?;
        functions.wake()?;
        Ok(functions)
    }

    /// From now on, only observed programs get the library, and they get this process's copy.
    fn wake(&self) -> io::Result<()> {
        let path = CString::new(path()?)?;
        // SAFETY: it copies the C string.
        unsafe { (self.wake)(path.as_ptr()) };
        Ok(())
    }

    /// Also shows this thread's calls, and returns whether they were hidden.
    pub fn observe_thread(&self, address: &CStr, owner: u64) -> bool {
        // SAFETY: it copies the C string.
        unsafe { (self.observe_thread)(address.as_ptr(), owner) }
    }
}

/// The path of a copy of the library in this process's memory, which needs no folder that allows
/// programs. It stays open across `exec`, since a process may replace itself by one that loads it.
fn path() -> io::Result<String> {
    static COPY: OnceLock<File> = OnceLock::new();
    let copy = match COPY.get() {
        Some(copy) => copy,
        None => {
            let mut copy = File::from(memfd_create("stencil-paths", MemfdFlags::empty())?);
            copy.write_all(CODE)?;
            COPY.get_or_init(|| copy)
        }
    };
    Ok(format!("/proc/{}/fd/{}", std::process::id(), copy.as_raw_fd()))
}

/// Has `command` load the library. Call this once its environment is otherwise complete.
///
/// The library removes its variables as it starts. If the command is only a wrapper, the library is
/// passed on to the programs that the wrapper starts.
pub fn preload(command: &mut Command) -> io::Result<()> {
    const VARIABLE: &str = "LD_PRELOAD";
    let given = command.get_envs().find(|(name, _)| *name == VARIABLE);
    let others = given.map_or_else(|| std::env::var_os(VARIABLE), |it| it.1.map(OsString::from));
    let mut all = OsString::from(path()?);
    all.extend(others.iter().flat_map(|others| [":".as_ref(), &**others]));
    command.env(VARIABLE, all).env("STENCIL_PATHS", "");
    Ok(())
}

/// Makes the libraries that this process has loaded so far call the replacements, if the process
/// did not preload them. That takes some milliseconds.
pub fn attach() -> io::Result<()> {
    if PRELOADED.is_none() {
        (Functions::load()?.attach)();
    }
    Ok(())
}

/// Has every thread of this process report to the observer at `address`, which may be in another
/// process. Returns false if the library was not preloaded.
pub fn report_to(address: &str) -> bool {
    let (Some(functions), Ok(address)) = (&*PRELOADED, CString::new(address)) else { return false };
    // SAFETY: it copies the C string.
    functions.wake().map(|()| unsafe { (functions.observe_process)(address.as_ptr()) }).is_ok()
}

/// The same for a process that has loaded the library itself.
pub(crate) fn report_late_to(address: &CStr) {
    if let Some(Ok(functions)) = LOADED_LATE.get() {
        // SAFETY: it copies the C string.
        unsafe { (functions.observe_process)(address.as_ptr()) };
    }
}

/// Has this process, and the programs that it starts from now on, report to no observer.
pub fn stop_reporting() {
    report_to("");
}

/// Hides or shows this thread's calls, and returns whether they were hidden. A program that is
/// started meanwhile is never observed.
pub fn set_paused(is_paused: bool) -> bool {
    Functions::loaded().is_some_and(|it| (it.set_paused)(is_paused))
}

/// Hides this thread's calls during `action`.
pub fn unobserved<T>(action: impl FnOnce() -> T) -> T {
    let (was_paused, result) = (set_paused(true), action());
    set_paused(was_paused);
    result
}

/// Sends this thread's observer a [`Notice::Message`](crate::Notice::Message), even if the thread
/// is paused. Returns whether there is one, and it has answered yes.
pub fn send(message: &[u8]) -> bool {
    // SAFETY: it reads so many bytes.
    Functions::loaded().is_some_and(|it| unsafe { (it.send)(message.as_ptr(), message.len()) } == 0)
}

/// Flushes the logs of C and Fortran, and tells the observer of the files that are still open for
/// writing. Under [`observe_thread`](crate::Observer::observe_thread), only the owner's count.
/// Returns the [number](newest_log) of the newest log among them.
pub fn report_open_files() -> u64 {
    Functions::loaded().map_or(0, |it| (it.report_open_files)())
}

/// Whether Linux has refused to read into this thread's memory since it last asked.
pub fn take_refusal() -> bool {
    Functions::loaded().is_some_and(|it| (it.take_refusal)())
}

/// A number that is greater for each log that the process opens, or 0 if it has none open.
pub fn newest_log() -> u64 {
    Functions::loaded().map_or(0, |it| (it.newest_log)())
}
