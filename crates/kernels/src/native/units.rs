//! Asks an instance's copy of Fortran's run-time library which units are open.
#![allow(unsafe_code)]

use std::ffi::c_int;
use std::mem::transmute;
use std::ops::Range;

use super::bundle::FORTRAN_RUNTIME;

/// The units that are asked: those of `newunit`, and numbers that are not preconnected.
const NUMBERS: [Range<c_int>; 3] = [-200..-9, 1..5, 7..10_000];

/// The arguments of `inquire(unit, share=, iostat=)`, as gfortran has laid them out since version 8.
#[repr(C)]
struct Inquiry {
    flags: u32,
    unit: c_int,
    _place_and_message: [usize; 4],
    status: *mut c_int,
    _others: [usize; 41],
    more_flags: u32,
    _more_others: [usize; 15],
    share_bytes: usize,
    share: *mut u8,
    _last: [usize; 4],
}

const HAS_STATUS_AND_MORE_FLAGS: u32 = 1 << 5 | 1 << 31;
const HAS_SHARE: u32 = 1 << 9;

/// Whether the file of this name is a run-time library that takes an [`Inquiry`].
pub fn takes_inquiries(file: &str) -> bool {
    file.starts_with(FORTRAN_RUNTIME) && file.contains(".so.5")
}

/// The units of one copy.
pub struct Units {
    descriptor: unsafe extern "C" fn(&c_int) -> c_int,
    tell: unsafe extern "C" fn(&c_int, &mut i64),
    inquire: Option<unsafe extern "C" fn(&mut Inquiry)>,
}

impl Units {
    /// Unless the copy [`takes_inquiries`], units that came from `newunit` are not seen.
    ///
    /// # Safety
    /// `find` must give the addresses of the copy's functions, which must outlive the result.
    pub unsafe fn of(find: impl Fn(&str) -> Option<usize>, takes_inquiries: bool) -> Option<Self> {
        let inquire = find("_gfortran_st_inquire").filter(|_| takes_inquiries);
        // SAFETY: those functions have these types.
        #[allow(clippy::missing_transmute_annotations)]
        unsafe {
            Some(Self {
                descriptor: transmute(find("_gfortran_fnum_i4")?),
                tell: transmute(find("_gfortran_ftell_i8_sub")?),
                inquire: inquire.map(|it| transmute(it)),
            })
        }
    }

    /// The numbers of those that are open.
    fn open(&self) -> impl Iterator<Item = c_int> {
        NUMBERS.into_iter().flatten().filter(|&unit| self.is_open(unit))
    }

    /// Their numbers and their positions.
    pub fn positions(&self) -> Vec<(c_int, i64)> {
        let position = |unit| {
            let mut position = -1;
            // SAFETY: the unit is open.
            unsafe { (self.tell)(&unit, &mut position) };
            (position >= 0).then_some((unit, position))
        };
        self.open().filter_map(position).collect()
    }

    /// A read or a write of a string leaves a unit with a negative number and no file, at least in
    /// gfortran 12. Most questions about it are a fault. Only its `share` tells it from a file's.
    fn is_open(&self, unit: c_int) -> bool {
        if unit >= 0 {
            // SAFETY: it takes any such number, and gives -1 for a unit that is not open.
            return unsafe { (self.descriptor)(&unit) } >= 0;
        }
        let (mut share, mut status) = ([0; 6], 0);
        let mut inquiry = Inquiry {
            flags: HAS_STATUS_AND_MORE_FLAGS,
            unit,
            status: &raw mut status,
            more_flags: HAS_SHARE,
            share_bytes: share.len(),
            share: share.as_mut_ptr(),
            // SAFETY: all its fields are numbers or raw pointers.
            ..unsafe { std::mem::zeroed() }
        };
        // SAFETY: it uses only the arguments that the flags name.
        self.inquire.inspect(|inquire| unsafe { inquire(&mut inquiry) });
        matches!(&share, b"NODENY" | b"DENYNO")
    }
}
