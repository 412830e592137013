//! Replacements for the C library's functions whose state belongs to the whole process.
//!
//! `getenv` answers from the driver's environment. Each task has its own [generators], and `strtok`
//! and `localtime` have storage for each thread, so tasks on other cores cannot disturb them.
#![allow(unsafe_code)]

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ffi::{CStr, c_char, c_int};
use std::mem::MaybeUninit;

use super::context::Environment;
use super::{generators, stops, turns};

/// The environment variables that one instance has set or unset itself. Values are never freed.
#[derive(Default)]
pub struct OwnVariables(BTreeMap<Vec<u8>, Option<&'static CStr>>);

thread_local! {
    static ENVIRONMENT: Cell<Option<Environment>> = const { Cell::new(None) };
    static OWN_VARIABLES: RefCell<OwnVariables> = const { RefCell::new(OwnVariables(BTreeMap::new())) };
    static TOKENS_LEFT: Cell<*mut c_char> = const { Cell::new(std::ptr::null_mut()) };
    static TIME: Cell<MaybeUninit<libc::tm>> = const { Cell::new(MaybeUninit::zeroed()) };
}

/// Runs user code in `environment`, with unseeded generators. Also returns whether it drew a random
/// number before seeding one.
pub fn with<T>(
    environment: Environment,
    own: &mut OwnVariables,
    action: impl FnOnce() -> T,
) -> (T, bool) {
    ENVIRONMENT.set(Some(environment));
    OWN_VARIABLES.set(std::mem::take(own));
    let result = generators::unseeded(|| environment.in_folder(|| turns::during(action)));
    *own = OWN_VARIABLES.take();
    result
}

/// The address of the replacement for the function called `name`, if it has one.
pub fn address_of(name: &str) -> Option<usize> {
    let function = match name {
        "getenv" | "secure_getenv" => getenv as *const (),
        "setenv" => setenv as _,
        "unsetenv" => unsetenv as _,
        "putenv" => putenv as _,
        "strtok" => strtok as _,
        "gmtime" => gmtime as _,
        "localtime" => localtime as _,
        "exit" => stops::exit as _,
        _ => return generators::address_of(name),
    };
    Some(function as usize)
}

unsafe extern "C" fn getenv(name: *const c_char) -> *const c_char {
    // SAFETY: `getenv` takes a C string.
    let name = unsafe { CStr::from_ptr(name) }.to_bytes();
    let drivers = || Some(&**ENVIRONMENT.get().or_else(Environment::newest)?.variable(name)?);
    let own = OWN_VARIABLES.with_borrow(|own| own.0.get(name).copied());
    own.unwrap_or_else(drivers).map_or(std::ptr::null(), CStr::as_ptr)
}

fn set_own(name: &[u8], value: Option<&CStr>) {
    let value = value.map(|value| &*Box::leak(Box::<CStr>::from(value)));
    OWN_VARIABLES.with_borrow_mut(|own| own.0.insert(name.to_vec(), value));
}

/// The process's own variable is set too, for the system's libraries.
unsafe extern "C" fn setenv(name: *const c_char, value: *const c_char, replaces: c_int) -> c_int {
    // SAFETY: `setenv` takes two C strings.
    unsafe {
        if replaces != 0 || getenv(name).is_null() {
            set_own(CStr::from_ptr(name).to_bytes(), Some(CStr::from_ptr(value)));
        }
        libc::setenv(name, value, replaces)
    }
}

unsafe extern "C" fn unsetenv(name: *const c_char) -> c_int {
    // SAFETY: `unsetenv` takes a C string.
    set_own(unsafe { CStr::from_ptr(name) }.to_bytes(), None);
    0
}

unsafe extern "C" fn putenv(assignment: *const c_char) -> c_int {
    // SAFETY: `putenv` takes a C string, and any tail of that is one too.
    unsafe {
        let text = CStr::from_ptr(assignment).to_bytes();
        let Some(at) = text.iter().position(|&byte| byte == b'=') else {
            return unsetenv(assignment);
        };
        let name = [&text[..at], &[0]].concat();
        setenv(name.as_ptr().cast(), assignment.add(at + 1), 1)
    }
}

unsafe extern "C" fn strtok(text: *mut c_char, separators: *const c_char) -> *mut c_char {
    // SAFETY: this is the same function, with storage of the thread's own.
    TOKENS_LEFT.with(|left| unsafe { libc::strtok_r(text, separators, left.as_ptr()) })
}

unsafe extern "C" fn gmtime(time: *const libc::time_t) -> *mut libc::tm {
    // SAFETY: as for `strtok`.
    TIME.with(|parts| unsafe { libc::gmtime_r(time, parts.as_ptr().cast()) })
}

unsafe extern "C" fn localtime(time: *const libc::time_t) -> *mut libc::tm {
    // SAFETY: as for `strtok`.
    TIME.with(|parts| unsafe { libc::localtime_r(time, parts.as_ptr().cast()) })
}
