//! Gives every task the default floating-point modes: round to nearest, and keep subnormal numbers.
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

/// Starts `action` in the default modes, and afterwards puts back those that the thread had.
pub(crate) fn isolated<T>(action: impl FnOnce() -> T) -> T {
    let mut before = Modes::default();
    // SAFETY: there is room, and it is aligned.
    unsafe { fegetenv(&mut before) };
    reset();
    let result = action();
    // SAFETY: `fegetenv` filled it.
    unsafe { fesetenv(&before) };
    result
}
