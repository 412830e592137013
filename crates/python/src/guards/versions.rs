//! A number that changes whenever a dictionary does, so that a guard need not read its entries.
//!
//! Before Python 3.14 each dictionary has such a number. Later releases call a watcher instead, and
//! all watched dictionaries share one count of its calls.

use std::ffi::{c_int, c_void};
use std::mem::transmute;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use pyo3::ffi::{Py_Version, PyErr_Clear, PyObject};
use pyo3::prelude::*;
use pyo3::types::PyDict;

type Watcher = extern "C" fn(c_int, *mut PyObject, *mut PyObject, *mut PyObject) -> c_int;
type AddWatcher = unsafe extern "C" fn(Watcher) -> c_int;
type Watch = unsafe extern "C" fn(c_int, *mut PyObject) -> c_int;

/// How a dictionary begins in Python 3.11 to 3.13.
#[repr(C)]
struct Versioned {
    header: PyObject,
    len: isize,
    version: u64,
}

static CHANGES: AtomicU64 = AtomicU64::new(0);

/// The version at which a dictionary last passed a guard's test, if its versions can be trusted.
pub struct Verified(Option<AtomicU64>);

impl Verified {
    /// From Python 3.13, an instance's dictionary can change without getting a new version.
    pub fn for_any_dict() -> Self {
        // SAFETY: it is a constant.
        Self::untested(unsafe { Py_Version < 0x030D_0000 })
    }

    /// For a dictionary that is not an instance's.
    pub fn for_namespace(dict: &Bound<'_, PyDict>) -> Self {
        Self::untested(watch(dict))
    }

    fn untested(has_versions: bool) -> Self {
        Self(has_versions.then(|| u64::MAX.into()))
    }

    /// Whether `dict` passes `test`, which is skipped if it has not changed since it last did.
    pub fn test(
        &self,
        dict: &Bound<'_, PyDict>,
        test: impl FnOnce(&Bound<'_, PyDict>) -> PyResult<bool>,
    ) -> PyResult<bool> {
        let Some(verified) = &self.0 else { return test(dict) };
        let now = of(dict);
        if now != verified.load(Relaxed) && test(dict)? {
            verified.store(now, Relaxed);
        }
        Ok(now == verified.load(Relaxed))
    }
}

/// Prepares for `of`, and says whether that will follow this dictionary.
fn watch(dict: &Bound<'_, PyDict>) -> bool {
    static WATCHER: OnceLock<Option<(c_int, Watch)>> = OnceLock::new();
    // SAFETY: the interpreter's lock is held, and `id` is that of a watcher.
    let start = |(id, watch): (c_int, Watch)| unsafe { watch(id, dict.as_ptr()) == 0 };
    has_own_versions() || WATCHER.get_or_init(|| add_watcher(dict.py())).is_some_and(start)
}

/// The version of a watched dictionary.
fn of(dict: &Bound<'_, PyDict>) -> u64 {
    if !has_own_versions() {
        return CHANGES.load(Relaxed);
    }
    // SAFETY: the dictionary is alive and has this layout, and the interpreter's lock is held.
    unsafe { (*dict.as_ptr().cast::<Versioned>()).version }
}

fn has_own_versions() -> bool {
    // SAFETY: it is a constant.
    unsafe { Py_Version < 0x030E_0000 }
}

/// The functions are looked up by name, since the stable ABI lacks them.
fn add_watcher(_: Python<'_>) -> Option<(c_int, Watch)> {
    // SAFETY: they have these signatures from Python 3.12, and the interpreter's lock is held.
    unsafe {
        let add = libc::dlsym(libc::RTLD_DEFAULT, c"PyDict_AddWatcher".as_ptr());
        let watch = libc::dlsym(libc::RTLD_DEFAULT, c"PyDict_Watch".as_ptr());
        let watch = transmute::<*mut c_void, Option<Watch>>(watch)?;
        let id = transmute::<*mut c_void, Option<AddWatcher>>(add)?(count);
        if id < 0 {
            PyErr_Clear();
        }
        (id >= 0).then_some((id, watch))
    }
}

extern "C" fn count(_: c_int, _: *mut PyObject, _: *mut PyObject, _: *mut PyObject) -> c_int {
    CHANGES.fetch_add(1, Relaxed);
    0
}
