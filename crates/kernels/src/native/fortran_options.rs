//! Gives each library its own options, in a copy of Fortran's run-time library that several share.
//!
//! `stencil.build` adds a function that sets those which its flags ask for.
#![allow(unsafe_code)]

use std::ffi::c_int;

/// That function's name.
pub const SETTER: &str = "stencil_fortran_options";

/// The default of each option that is one number, by the function that sets it.
const DEFAULTS: [(&str, c_int); 3] = [
    ("_gfortran_set_convert", 0),
    ("_gfortran_set_record_marker", 4),
    ("_gfortran_set_max_subrecord_length", 2_147_483_639),
];
/// No warnings, every standard, not pedantic, no backtrace, and signed zeros.
const OTHER_DEFAULTS: [c_int; 5] = [0, -1, 0, 0, 1];

/// Sets the defaults, and then calls a library's `setter`.
///
/// # Safety
/// `find` must give the addresses of the run-time library's functions, and `setter` that of a [`SETTER`].
pub unsafe fn select(find: impl Fn(&str) -> Option<usize>, setter: Option<usize>) {
    use std::mem::transmute;
    // SAFETY: those functions have these types.
    unsafe {
        for (name, value) in DEFAULTS {
            find(name).inspect(|&it| transmute::<usize, extern "C" fn(c_int)>(it)(value));
        }
        if let Some(set) = find("_gfortran_set_options") {
            transmute::<usize, extern "C" fn(c_int, &[c_int; 5])>(set)(5, &OTHER_DEFAULTS);
        }
        setter.inspect(|&it| transmute::<usize, extern "C" fn()>(it)());
    }
}
