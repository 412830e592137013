//! The types of the calls' parameters, and how C and Fortran pass each.
//!
//! The pointer types can only be made through [`Argument`], whose caller vouches for them.
#![allow(unsafe_code)]

use std::ffi::CStr;

use crate::Result;
use crate::constants::{ANY_SOURCE, ANY_TAG, STATUS_SIZE, UNDEFINED};
use crate::handles::Handle;

/// Storage whose addresses stand for `MPI_BOTTOM`, `MPI_IN_PLACE`, `MPI_UNWEIGHTED`,
/// `MPI_STATUS_IGNORE`, `MPI_STATUSES_IGNORE` and `MPI_WEIGHTS_EMPTY`, in that order.
/// Fortran sees a common block.
#[repr(C, align(64))]
struct Markers([i32; 16]);

#[cfg_attr(mpi_library, unsafe(export_name = "stencil_mpi_markers_"))]
static mut MARKERS: Markers = Markers([0; 16]);

/// Which word of the markers an address is, if any.
fn marker<T>(address: *mut T) -> Option<usize> {
    let offset = address.addr().wrapping_sub((&raw const MARKERS).addr());
    (offset < size_of::<Markers>()).then_some(offset / 4)
}

/// A parameter of an MPI call.
pub trait Argument {
    /// What C passes.
    type C;
    /// # Safety
    /// The argument must be valid for the call as the MPI standard defines it.
    unsafe fn from_c(value: Self::C) -> Self;
    /// Fortran passes an address, and a hidden `length` for a string.
    ///
    /// # Safety
    /// As for [`Argument::from_c`].
    unsafe fn from_fortran(address: *mut u8, length: usize) -> Self;
}

macro_rules! argument {
    ([$($generic:tt)*] $type:ty, |$value:tt: $c:ty| $from_c:expr, |$address:tt, $length:tt| $from_fortran:expr) => {
        impl<$($generic)*> Argument for $type {
            type C = $c;
            unsafe fn from_c($value: $c) -> Self {
                $from_c
            }
            unsafe fn from_fortran($address: *mut u8, $length: usize) -> Self {
                $from_fortran
            }
        }
    };
}

argument!([T: Value] T, |it: T| it, |at, _| Out(at.cast::<T>()).get());
argument!([T] Out<T>, |it: *mut T| Self(it), |at, _| Self(at.cast()));
argument!([T] Array<T>, |it: *mut T| Self(it), |at, _| Self(at.cast()));
argument!([] Choice, |it: *mut u8| Self(it, false), |at, _| Self(at, false));
argument!([] Text, |it: *mut u8| Self(it, None), |at, length| Self(at, Some(length)));
argument!([] OutIndex, |it: *mut i32| Self(Out(it), 0), |at, _| Self(Out(at.cast()), 1));
argument!([] OldAint, |it: Aint| Self(it), |at, _| Self(Out(at.cast::<i32>()).get() as Aint));
argument!([] UserFunction, |it: *mut u8| Self(it), |at, _| Self(at));
argument!([] ErrorFunction, |it: *mut u8| Self(it), |at, _| Self(at));
argument!([] OnlyInC, |_: *mut u8| Self, |_, _| Self);

/// What C passes by value.
pub trait Value: Copy {}
impl<H: Handle> Value for H {}
impl Value for i32 {}
impl Value for Aint {}
impl Value for Offset {}

/// `MPI_Aint`: an address, or a distance in bytes.
pub type Aint = isize;
/// `MPI_Offset`: a position in a file.
pub type Offset = i64;
/// An `int` in C and a `logical` in Fortran.
pub type Flag = i32;
/// An [`Array`] that the call writes.
pub type OutArray<T> = Array<T>;
/// A [`Choice`] that the call writes.
pub type OutChoice = Choice;
/// A [`Text`] that the call writes.
pub type OutText = Text;
/// An array of [`OutIndex`].
pub type OutIndexes = OutIndex;
/// The first rank, the last rank and the stride of each of several ranges.
pub type Ranges = Array<[i32; 3]>;

/// A distance in a call of MPI 1, where Fortran passes a plain `integer`.
pub struct OldAint(pub(crate) Aint);

/// A pointer that Fortran does not pass, and that the call ignores.
pub struct OnlyInC;

/// `MPI_Status`.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct Status {
    source: i32,
    tag: i32,
    error: i32,
    bytes: [u32; 2],
}

const _: () = assert!(size_of::<Status>() == 4 * STATUS_SIZE as usize);

impl Status {
    pub(crate) const EMPTY: Self = Self::new(ANY_SOURCE, ANY_TAG, 0);

    pub(crate) const fn new(source: i32, tag: i32, bytes: usize) -> Self {
        Self { source, tag, error: 0, bytes: [bytes as u32, (bytes >> 32) as u32] }
    }

    pub(crate) fn bytes(self) -> usize {
        self.bytes[0] as usize | (self.bytes[1] as usize) << 32
    }
}

/// The address of one value, which the call may read and write.
#[derive(Clone, Copy)]
pub struct Out<T>(*mut T);

/// An [`Out`] that the call only reads.
pub type In<T> = Out<T>;

impl<T: Copy> Out<T> {
    pub(crate) fn get(self) -> T {
        assert!(!self.0.is_null(), "an argument of an MPI call is a null pointer");
        // SAFETY: whoever made this vouched for the address.
        unsafe { self.0.read_unaligned() }
    }

    /// Does nothing if the program passed a marker such as `MPI_STATUS_IGNORE`.
    pub(crate) fn set(self, value: T) {
        if !self.is_ignored() {
            // SAFETY: whoever made this vouched for the address.
            unsafe { self.0.write_unaligned(value) }
        }
    }

    pub(crate) fn replace(self, value: T) -> T {
        let old = self.get();
        self.set(value);
        old
    }

    fn is_ignored(self) -> bool {
        self.0.is_null() || marker(self.0).is_some()
    }
}

/// The address of an array, whose length follows from the other arguments.
#[derive(Clone, Copy)]
pub struct Array<T>(*mut T);

impl<T: Copy> Array<T> {
    pub(crate) fn at(self, index: usize) -> Out<T> {
        Out(if Out(self.0).is_ignored() { self.0 } else { self.0.wrapping_add(index) })
    }

    pub(crate) fn get(self, index: usize) -> T {
        self.at(index).get()
    }

    pub(crate) fn read(self, count: i32) -> Result<Vec<T>> {
        Ok((0..natural(count)?).map(|index| self.get(index)).collect())
    }

    pub(crate) fn write(self, values: impl IntoIterator<Item = T>) {
        values.into_iter().enumerate().for_each(|(index, value)| self.at(index).set(value));
    }
}

/// Where to put an index into an array, which counts from 0 in C and from 1 in Fortran.
pub struct OutIndex(Out<i32>, i32);

impl OutIndex {
    pub(crate) fn at(&self, place: usize) -> Self {
        Self(Array(self.0.0).at(place), self.1)
    }

    pub(crate) fn set(self, index: Option<usize>) {
        self.0.set(index.map_or(UNDEFINED, |it| it as i32 + self.1));
    }
}

/// The address of data of any type, and whether that may move before the call is done with it.
#[derive(Clone, Copy)]
pub struct Choice(*mut u8, bool);

impl Choice {
    /// For a buffer that Fortran gives to a nonblocking call. It may be a section's brief copy.
    pub fn used_later(self) -> Self {
        Self(self.0, true)
    }

    pub(crate) fn may_move(self) -> bool {
        self.1
    }

    pub(crate) fn is_in_place(self) -> bool {
        marker(self.0) == Some(1)
    }

    pub(crate) fn address(self) -> Result<*mut u8> {
        match marker(self.0) {
            None => Ok(self.0),
            Some(0) => Ok(std::ptr::null_mut()),
            Some(_) => Err("this buffer cannot be MPI_IN_PLACE".into()),
        }
    }
}

/// A string. C ends it with a zero, and Fortran pads it with blanks to its length.
pub struct Text(*mut u8, Option<usize>);

impl Text {
    pub(crate) fn get(&self) -> &[u8] {
        // SAFETY: whoever made this vouched for the address and the length.
        unsafe {
            match self.1 {
                None => CStr::from_ptr(self.0.cast()).to_bytes(),
                Some(length) => std::slice::from_raw_parts(self.0, length).trim_ascii(),
            }
        }
    }

    /// Returns the length of the text.
    pub(crate) fn set(self, text: &str) -> i32 {
        let (padding, room) = self.1.map_or((0, text.len() + 1), |length| (b' ', length));
        Array(self.0).write(text.bytes().chain(std::iter::repeat(padding)).take(room));
        text.len().min(room) as i32
    }
}

/// `MPI_User_function`.
#[derive(Clone, Copy)]
pub struct UserFunction(*mut u8);

impl UserFunction {
    /// Both addresses must hold `count` items of the datatype `kind`.
    pub(crate) unsafe fn call(self, [left, right]: [*mut u8; 2], mut count: i32, mut kind: i32) {
        type Function = unsafe extern "C" fn(*mut u8, *mut u8, *mut i32, *mut i32);
        // SAFETY: the standard gives the function this signature in C and in Fortran.
        unsafe {
            std::mem::transmute::<*mut u8, Function>(self.0)(left, right, &mut count, &mut kind)
        }
    }
}

/// `MPI_Comm_errhandler_function`.
#[derive(Clone, Copy)]
pub struct ErrorFunction(*mut u8);

impl ErrorFunction {
    pub(crate) fn call(self, mut comm: i32, mut code: i32) {
        type Function = unsafe extern "C" fn(*mut i32, *mut i32, ...);
        // SAFETY: the standard gives the function this signature, and Fortran's takes the same.
        unsafe { std::mem::transmute::<*mut u8, Function>(self.0)(&mut comm, &mut code) }
    }
}

/// Checks a count or a length.
pub(crate) fn natural(count: i32) -> Result<usize> {
    usize::try_from(count).map_err(|_| format!("the count {count} is negative"))
}
