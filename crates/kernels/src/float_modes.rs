//! Gives every task the default floating-point modes, which round to nearest and keep subnormal
//! numbers, unless its library's set-up has asked for others.
//!
//! The modes belong to a thread. A kernel can change them, and so can merely loading a library that
//! was linked with `-ffast-math`. Later tasks would then depend on which thread ran them.
#![allow(unsafe_code)]

use std::ffi::c_int;

/// Room for `fenv_t`, which takes 32 bytes on x86-64 and less elsewhere.
type Modes = [u64; 16];

/// `FE_DFL_ENV`.
const DEFAULT: *const Modes = std::ptr::without_provenance(usize::MAX);

unsafe extern "C" {
    fn fegetenv(to: &mut Modes) -> c_int;
    fn fesetenv(from: *const Modes) -> c_int;
}

/// Puts the calling thread in the default modes.
pub fn reset() {
    // SAFETY: the C library knows this address, and Rust's own code assumes these modes.
    unsafe { fesetenv(DEFAULT) };
}

/// The modes in which a library's code starts: the default ones, or those that its set-up left.
#[derive(Clone, Copy, Default)]
pub(crate) struct StartingModes(Option<Modes>);

impl StartingModes {
    /// Starts `action` in these modes, and afterwards puts back those that the thread had.
    pub fn isolated<T>(&self, action: impl FnOnce() -> T) -> T {
        let before = current();
        // SAFETY: `fegetenv` filled them, or they are the default.
        unsafe { fesetenv(self.0.as_ref().map_or(DEFAULT, std::ptr::from_ref)) };
        let result = action();
        // SAFETY: `fegetenv` filled it.
        unsafe { fesetenv(&before) };
        result
    }

    /// Those that the calling thread is in.
    pub fn of_this_thread() -> Self {
        Self(Some(current()))
    }
}

fn current() -> Modes {
    let mut modes = Modes::default();
    // SAFETY: there is room, and it is aligned.
    unsafe { fegetenv(&mut modes) };
    modes
}
