//! What a native kernel sees of its driver's process: environment variables and a working directory.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{CString, OsStr};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stencil_model::{CodeHash, KernelError, Schema, secrets};

use crate::{Role, WORKER, files};

/// These make Fortran's run-time library print at once, so that an error can quote a task's output,
/// and leave out its own backtrace, which would list Stencil's frames.
const FORTRAN_SETTINGS: [(&str, &str); 2] =
    [("GFORTRAN_UNBUFFERED_PRECONNECTED", "y"), ("GFORTRAN_ERROR_BACKTRACE", "0")];

/// The driver's process, as of one launch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DriverContext {
    /// The names and values of the environment variables that the kernel sees.
    pub variables: Vec<(Vec<u8>, Vec<u8>)>,
    /// Where relative paths start, unless the library opens no files.
    pub folder: Option<PathBuf>,
}

impl DriverContext {
    /// That of the job's first launch from this `library`. Every copy of it is loaded in that.
    pub fn first_for(library: CodeHash, schema: &Schema) -> Option<Self> {
        let tag = tag_for(library);
        let piece = schema.code.values().find_map(|it| it.strip_suffix(&tag[..]))?;
        postcard::from_bytes(piece.splitn(2, |&byte| byte == 0).nth(1)?).ok()
    }

    /// The piece of code that makes it so. It begins with the text `heading`.
    pub fn as_first_for(&self, library: CodeHash, heading: &[u8]) -> Vec<u8> {
        let encoded = postcard::to_stdvec(self).expect("a context always encodes");
        [heading, &[0], &encoded, &tag_for(library)].concat()
    }

    /// Replaces the digest of each secret by this process's own value, if that is the driver's.
    pub(super) fn reveal_secrets(&mut self) -> Result<(), KernelError> {
        for (name, value) in &mut self.variables {
            let own = std::env::var_os(OsStr::from_bytes(name));
            let revealed = secrets::reveal(name, value, own.as_deref().map(OsStr::as_bytes));
            *value = revealed
                .ok_or_else(|| KernelError::unlike_machine(secrets::difference(name)))?
                .to_vec();
        }
        Ok(())
    }
}

fn tag_for(library: CodeHash) -> Vec<u8> {
    [&b"\0at its first launch from\0"[..], &library.0].concat()
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Interned {
    variables: BTreeMap<Vec<u8>, CString>,
    folder: Option<PathBuf>,
    /// Whether the threads that run tasks are the driver's own, and must return to their folder.
    is_in_driver: bool,
}

/// A [`DriverContext`] that is never freed, because a kernel may keep what `getenv` returned.
#[derive(Clone, Copy)]
pub struct Environment(&'static Interned);

static INTERNED: Mutex<BTreeSet<&'static Interned>> = Mutex::new(BTreeSet::new());
static NEWEST: Mutex<Option<Environment>> = Mutex::new(None);

thread_local! {
    /// The folder that this thread of a worker was last moved to.
    static FOLDER: Cell<Option<&'static Path>> = const { Cell::new(None) };
}

impl Environment {
    pub(crate) fn new(DriverContext { variables, folder }: DriverContext, role: Role) -> Self {
        let in_c = |(name, value)| Some((name, CString::new(value).ok()?));
        // `STENCIL_WORKER` is the only variable that comes from the worker, and not from the
        // driver.
        let worker = std::env::var(WORKER).map(|name| (WORKER.into(), name.into_bytes()));
        let fortran = FORTRAN_SETTINGS.map(|(name, value)| (name.into(), value.into()));
        let variables =
            variables.into_iter().chain(worker).chain(fortran).filter_map(in_c).collect();
        let new = Interned { variables, folder, is_in_driver: role != Role::Worker };
        let mut interned = INTERNED.lock();
        let known = interned.get(&new).copied().unwrap_or_else(|| Box::leak(Box::new(new)));
        interned.insert(known);
        *NEWEST.lock().insert(Self(known))
    }

    /// The environment that was made last. Threads that a kernel has started use it, since they
    /// have no task.
    pub fn newest() -> Option<Self> {
        *NEWEST.lock()
    }

    pub fn variable(self, name: &[u8]) -> Option<&'static CString> {
        self.0.variables.get(name)
    }

    /// Runs `action` in the driver's working directory, or in an empty one if this machine lacks it.
    pub fn in_folder<T>(self, action: impl FnOnce() -> T) -> T {
        let Some(folder) = self.0.folder.as_deref() else { return action() };
        let enter = || std::env::set_current_dir(folder);
        if self.0.is_in_driver {
            let before = std::env::current_dir().ok().filter(|it| it != folder && enter().is_ok());
            let result = action();
            _ = before.map(std::env::set_current_dir);
            return result;
        }
        if FOLDER.replace(Some(folder)) != Some(folder) {
            // SAFETY: this gives the thread a working directory of its own. Where it is forbidden, the
            // whole worker moves, and that is restarted after the job.
            unsafe { libc::unshare(libc::CLONE_FS) };
            if enter().is_err() {
                files::thread::lack_folder(folder);
                _ = std::env::set_current_dir("/proc/self/ns");
            }
        }
        action()
    }
}
