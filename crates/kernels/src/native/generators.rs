//! The random generators of C and Fortran, whose state belongs to a process or a thread.
//!
//! C's are replaced by ones that belong to the running task. Code that sets an instance up keeps
//! both kinds from one call to the next, on whichever thread those run.
#![allow(unsafe_code)]

use std::cell::{Cell, RefCell};
use std::ffi::{c_char, c_int, c_long, c_uint};
use std::ptr::{null, null_mut};

/// The multiplier and the addend of `drand48`, as `lcong48` takes them.
const STANDARD_RULE: [u16; 4] = [0xE66D, 0xDEEC, 5, 0xB];

unsafe extern "C" {
    fn initstate_r(seed: c_uint, table: usize, bytes: usize, data: *mut u64) -> c_int;
    fn setstate_r(table: usize, data: *mut u64) -> c_int;
    fn srandom_r(seed: c_uint, data: *mut u64) -> c_int;
    fn random_r(data: *mut u64, result: &mut i32) -> c_int;
}

/// The state of `random`, which `rand` shares.
#[derive(Clone, Copy, Default, PartialEq)]
struct Random {
    /// Room for `struct random_data`, which points into the table in use.
    data: [u64; 8],
    own_table: [u32; 32],
    /// The address of the table in use, which may be the caller's. It is zero until the first use.
    table: usize,
}

/// The generators of the C library.
#[derive(Default)]
pub struct Generators {
    /// It is boxed, since it points into itself.
    random: Option<Box<Random>>,
    /// The seed and the rule, as `lcong48` takes them.
    rand48: Option<[u16; 7]>,
}

thread_local! {
    static CURRENT: RefCell<Generators> =
        const { RefCell::new(Generators { random: None, rand48: None }) };
    static DREW_UNSEEDED: Cell<bool> = const { Cell::new(false) };
    static LAST_SEED: Cell<[u16; 3]> = const { Cell::new([0; 3]) };
}

/// Runs user code with unseeded generators. Also returns whether it drew before it seeded one.
pub fn unseeded<T>(action: impl FnOnce() -> T) -> (T, bool) {
    CURRENT.take();
    DREW_UNSEEDED.set(false);
    (action(), DREW_UNSEEDED.get())
}

impl Generators {
    /// Has `action` draw from these. Call it inside [`unseeded`].
    pub fn during<T>(&mut self, action: impl FnOnce() -> T) -> T {
        CURRENT.set(std::mem::take(self));
        let result = action();
        *self = CURRENT.take();
        result
    }
}

/// The address of the replacement for the function called `name`, if it has one.
pub fn address_of(name: &str) -> Option<usize> {
    let function = match name {
        "srand" | "srandom" => srandom as *const (),
        "initstate" => initstate as _,
        "setstate" => setstate as _,
        "rand" | "random" => random as _,
        "srand48" => srand48 as _,
        "seed48" => seed48 as _,
        "lcong48" => lcong48 as _,
        "drand48" => drand48 as _,
        "lrand48" => lrand48 as _,
        "mrand48" => mrand48 as _,
        "erand48" => erand48 as _,
        "nrand48" => nrand48 as _,
        "jrand48" => jrand48 as _,
        _ => return None,
    };
    Some(function as usize)
}

fn with_random<T>(is_draw: bool, action: impl FnOnce(&mut Random) -> T) -> T {
    CURRENT.with_borrow_mut(|current| {
        let random = &mut **current.random.get_or_insert_default();
        if random.table == 0 {
            DREW_UNSEEDED.set(DREW_UNSEEDED.get() || is_draw);
            random.table = random.own_table.as_mut_ptr() as usize;
            let bytes = size_of_val(&random.own_table);
            // SAFETY: `data` is zeroed as this requires, and the box keeps both parts in place.
            unsafe { initstate_r(1, random.table, bytes, random.data.as_mut_ptr()) };
        }
        action(random)
    })
}

extern "C" fn srandom(seed: c_uint) {
    // SAFETY: `initstate_r` has prepared it.
    with_random(false, |it| unsafe { srandom_r(seed, it.data.as_mut_ptr()) });
}

/// Returns the table that was in use before, or null if `switch` fails.
fn use_table(table: usize, switch: impl FnOnce(*mut u64) -> c_int) -> *mut c_char {
    with_random(false, |it| match switch(it.data.as_mut_ptr()) {
        0 => std::mem::replace(&mut it.table, table) as _,
        _ => null_mut(),
    })
}

unsafe extern "C" fn initstate(seed: c_uint, table: usize, bytes: usize) -> *mut c_char {
    // SAFETY: the arguments are passed on.
    use_table(table, |data| unsafe { initstate_r(seed, table, bytes, data) })
}

unsafe extern "C" fn setstate(table: usize) -> *mut c_char {
    // SAFETY: the argument is passed on.
    use_table(table, |data| unsafe { setstate_r(table, data) })
}

extern "C" fn random() -> c_long {
    let mut result = 0;
    // SAFETY: `initstate_r` has prepared it.
    with_random(true, |it| unsafe { random_r(it.data.as_mut_ptr(), &mut result) });
    result.into()
}

extern "C" fn srand48(seed: c_long) {
    seed48(&[0x330E, seed as u16, (seed >> 16) as u16]);
}

extern "C" fn seed48(&[x, y, z]: &[u16; 3]) -> *mut u16 {
    let [a, b, c, addend] = STANDARD_RULE;
    let last = CURRENT.with_borrow_mut(|it| it.rand48.replace([x, y, z, a, b, c, addend]));
    let [x, y, z, ..] = last.unwrap_or_default();
    LAST_SEED.set([x, y, z]);
    LAST_SEED.with(|it| it.as_ptr().cast())
}

extern "C" fn lcong48(seed_and_rule: &[u16; 7]) {
    CURRENT.with_borrow_mut(|it| it.rand48 = Some(*seed_and_rule));
}

fn rule48() -> [u16; 4] {
    CURRENT.with_borrow(|it| it.rand48).map_or(STANDARD_RULE, |[_, _, _, rule @ ..]| rule)
}

/// Advances `seed` as POSIX defines, and returns its 48 bits.
fn advance(seed: &mut [u16; 3]) -> u64 {
    let joined = |words: [u16; 3]| words.iter().rfold(0, |all, &it| all << 16 | u64::from(it));
    let [multiplier @ .., addend] = rule48();
    let next = joined(*seed).wrapping_mul(joined(multiplier)).wrapping_add(addend.into());
    *seed = [0, 16, 32].map(|shift| (next >> shift) as u16);
    joined(*seed)
}

extern "C" fn erand48(seed: &mut [u16; 3]) -> f64 {
    advance(seed) as f64 / (1_u64 << 48) as f64
}

extern "C" fn nrand48(seed: &mut [u16; 3]) -> c_long {
    (advance(seed) >> 17) as c_long
}

extern "C" fn jrand48(seed: &mut [u16; 3]) -> c_long {
    ((advance(seed) >> 16) as i32).into()
}

fn draw48<T>(draw: extern "C" fn(&mut [u16; 3]) -> T) -> T {
    let mut state = CURRENT.with_borrow(|it| it.rand48).unwrap_or_else(|| {
        DREW_UNSEEDED.set(true);
        let [a, b, c, addend] = STANDARD_RULE;
        [0, 0, 0, a, b, c, addend]
    });
    let [seed @ .., _, _, _, _] = &mut state;
    let result = draw(seed);
    lcong48(&state);
    result
}

extern "C" fn drand48() -> f64 {
    draw48(erand48)
}

extern "C" fn lrand48() -> c_long {
    draw48(nrand48)
}

extern "C" fn mrand48() -> c_long {
    draw48(jrand48)
}

/// How gfortran describes an array of one axis.
#[repr(C)]
pub struct Descriptor {
    items: *mut i32,
    offset: isize,
    item_bytes: usize,
    version: c_int,
    rank: u8,
    kind: u8,
    attribute: u16,
    span: usize,
    stride_and_bounds: [usize; 3],
}

/// The whole state of Fortran's `random_number`, with room to spare.
pub type FortranSeed = [i32; 64];

/// Fortran's `random_seed(size, put, get)`, in one instance's run-time library.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct RandomSeed(unsafe extern "C" fn(*mut i32, *const Descriptor, *const Descriptor));

impl RandomSeed {
    pub const SYMBOL: &str = "_gfortran_random_seed_i4";

    pub fn get(self) -> FortranSeed {
        let mut seed = [0; _];
        // SAFETY: it takes any array that is long enough.
        unsafe { self.0(null_mut(), null(), &describe(&mut seed)) };
        seed
    }

    pub fn put(self, mut seed: FortranSeed) {
        // SAFETY: as above.
        unsafe { self.0(null_mut(), &describe(&mut seed), null()) };
    }
}

fn describe(seed: &mut FortranSeed) -> Descriptor {
    const INTEGER: u8 = 1;
    Descriptor {
        items: seed.as_mut_ptr(),
        offset: -1,
        item_bytes: 4,
        version: 0,
        rank: 1,
        kind: INTEGER,
        attribute: 0,
        span: 4,
        stride_and_bounds: [1, 1, seed.len()],
    }
}
