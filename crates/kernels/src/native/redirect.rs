//! Replacements for the C library's functions whose state belongs to the whole process.
//!
//! `getenv` answers from the driver's environment. `rand` and its relatives have a generator for
//! each task, so tasks on other cores cannot draw from it.
#![allow(unsafe_code)]

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{CStr, CString, c_char, c_int, c_long, c_uint};

use parking_lot::Mutex;

/// Environment variables, by name. Values end in a zero byte.
type Variables = BTreeMap<Vec<u8>, CString>;

/// The driver's environment variables, as of one launch. They are never freed, because a kernel
/// may keep what `getenv` returned.
#[derive(Clone, Copy)]
pub struct Environment(&'static Variables);

static INTERNED: Mutex<BTreeSet<&'static Variables>> = Mutex::new(BTreeSet::new());
/// For threads that a kernel has started.
static NEWEST: Mutex<Option<Environment>> = Mutex::new(None);

impl Environment {
    pub fn new(variables: Vec<(Vec<u8>, Vec<u8>)>) -> Self {
        let variables = variables.into_iter();
        let variables =
            variables.filter_map(|(name, value)| Some((name, CString::new(value).ok()?)));
        let (variables, mut interned): (Variables, _) = (variables.collect(), INTERNED.lock());
        let known = interned.get(&variables).copied();
        let variables = known.unwrap_or_else(|| Box::leak(Box::new(variables)));
        interned.insert(variables);
        *NEWEST.lock().insert(Self(variables))
    }
}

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
}

/// Runs user code in `environment`, with unseeded generators. Also returns whether it drew a random
/// number before seeding one.
pub fn with<T>(environment: Environment, action: impl FnOnce() -> T) -> (T, bool) {
    ENVIRONMENT.set(Some(environment));
    RANDOM.set(None);
    RAND48.set(None);
    DREW_UNSEEDED.set(false);
    (action(), DREW_UNSEEDED.get())
}

/// The address of the replacement for the function called `name`, if it has one.
pub fn address_of(name: &str) -> Option<usize> {
    let function = match name {
        "getenv" | "secure_getenv" => getenv as *const (),
        "srand" | "srandom" => srandom as _,
        "rand" | "random" => random as _,
        "srand48" => srand48 as _,
        "drand48" => drand48 as _,
        "lrand48" => lrand48 as _,
        "mrand48" => mrand48 as _,
        _ => return None,
    };
    Some(function as usize)
}

unsafe extern "C" fn getenv(name: *const c_char) -> *const c_char {
    // SAFETY: `getenv` takes a C string.
    let name = unsafe { CStr::from_ptr(name) }.to_bytes();
    let environment = ENVIRONMENT.get().or_else(|| *NEWEST.lock());
    environment.and_then(|variables| variables.0.get(name)).map_or(std::ptr::null(), |v| v.as_ptr())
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
