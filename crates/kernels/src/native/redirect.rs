//! Replacements for the C library's functions whose state belongs to the whole process.
//!
//! `getenv` answers from the driver's environment. `rand` and its relatives have a generator for
//! each task, and `strtok` and `localtime` have storage for each thread, so tasks on other cores
//! cannot disturb them.
#![allow(unsafe_code)]

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ffi::{CStr, c_char, c_int, c_long, c_uint};
use std::mem::MaybeUninit;

use super::context::Environment;
use super::stops;

/// The environment variables that one instance has set or unset itself. Values are never freed.
#[derive(Default)]
pub struct OwnVariables(BTreeMap<Vec<u8>, Option<&'static CStr>>);

/// The state of `random`, which `rand` shares.
struct Generator {
    /// Room for `struct random_data`, which points into `table`.
    data: [u64; 8],
    table: [u32; 32],
}

unsafe extern "C" {
    fn initstate_r(seed: c_uint, table: *mut u32, bytes: usize, data: *mut u64) -> c_int;
    fn random_r(data: *mut u64, result: &mut i32) -> c_int;
}

thread_local! {
    static ENVIRONMENT: Cell<Option<Environment>> = const { Cell::new(None) };
    static RANDOM: RefCell<Option<Box<Generator>>> = const { RefCell::new(None) };
    static RAND48: Cell<Option<[u16; 3]>> = const { Cell::new(None) };
    static DREW_UNSEEDED: Cell<bool> = const { Cell::new(false) };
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
    RANDOM.set(None);
    RAND48.set(None);
    DREW_UNSEEDED.set(false);
    OWN_VARIABLES.set(std::mem::take(own));
    let result = environment.in_folder(action);
    *own = OWN_VARIABLES.take();
    (result, DREW_UNSEEDED.get())
}

/// The generators that an instance's constructors, `stencil_init` and set-up calls share. Every
/// instance runs those in the same order, so each may go on from the last, as in a plain program.
#[derive(Default)]
pub struct SetupGenerators {
    random: Option<Box<Generator>>,
    rand48: Option<[u16; 3]>,
}

impl SetupGenerators {
    /// Has `action` draw from these. Call it inside [`with`].
    pub fn during<T>(&mut self, action: impl FnOnce() -> T) -> T {
        RANDOM.set(self.random.take());
        RAND48.set(self.rand48);
        let result = action();
        *self = Self { random: RANDOM.take(), rand48: RAND48.take() };
        result
    }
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
        "srand" | "srandom" => srandom as _,
        "rand" | "random" => random as _,
        "srand48" => srand48 as _,
        "drand48" => drand48 as _,
        "lrand48" => lrand48 as _,
        "mrand48" => mrand48 as _,
        "exit" => stops::exit as _,
        _ => return None,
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

fn seeded(seed: c_uint) -> Box<Generator> {
    let mut generator = Box::new(Generator { data: [0; 8], table: [0; 32] });
    let Generator { data, table } = &mut *generator;
    // SAFETY: `data` is zeroed as this requires, and the box keeps both parts in place.
    unsafe { initstate_r(seed, table.as_mut_ptr(), size_of_val(table), data.as_mut_ptr()) };
    generator
}

extern "C" fn srandom(seed: c_uint) {
    RANDOM.set(Some(seeded(seed)));
}

extern "C" fn random() -> c_long {
    let mut result = 0;
    RANDOM.with_borrow_mut(|generator| {
        let generator = generator.get_or_insert_with(|| {
            DREW_UNSEEDED.set(true);
            seeded(1)
        });
        // SAFETY: `initstate_r` has prepared it.
        unsafe { random_r(generator.data.as_mut_ptr(), &mut result) };
    });
    result.into()
}

extern "C" fn srand48(seed: c_long) {
    RAND48.set(Some([0x330E, seed as u16, (seed >> 16) as u16]));
}

fn draw48<T>(draw: unsafe extern "C" fn(*mut u16) -> T) -> T {
    let mut state = RAND48.get().unwrap_or_else(|| {
        DREW_UNSEEDED.set(true);
        [0; 3]
    });
    // SAFETY: each of these functions takes three 16-bit words.
    let result = unsafe { draw(state.as_mut_ptr()) };
    RAND48.set(Some(state));
    result
}

extern "C" fn drand48() -> f64 {
    draw48(libc::erand48)
}

extern "C" fn lrand48() -> c_long {
    draw48(libc::nrand48)
}

extern "C" fn mrand48() -> c_long {
    draw48(libc::jrand48)
}
