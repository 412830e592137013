//! Tells whether an array still holds the bytes that it held.
#![allow(unsafe_code)]

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use pyo3::buffer::PyBuffer;
use pyo3::exceptions::PyValueError;
use pyo3::gc::{PyTraverseError, PyVisit};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::PyBytes;

use stencil_kernels::written_pages::TrackedPages;

/// Comparing fewer bytes than this is quicker than asking the system which pages were written.
const TRACKED_BYTES_MIN: usize = 128 << 10;

/// A run of bytes in an array, and a copy of them.
#[pyclass(frozen, weakref)]
pub struct Memory {
    /// Declared first, so that tracking ends before the array can be freed.
    pages: Option<TrackedPages>,
    live: PyBuffer<u8>,
    /// The object that lends `live`.
    lender: Py<PyAny>,
    /// The array that owns the bytes, and its extent. Resizing it frees them, despite `live`.
    owner: Option<(Py<PyAny>, Extent)>,
    /// The bytes as they were.
    #[pyo3(get)]
    copy: Py<PyBytes>,
    has_changed: AtomicBool,
}

#[pymethods]
impl Memory {
    /// `owner` is the NumPy array that allocated the bytes, which no other process then writes to.
    #[new]
    fn new(lender: Bound<'_, PyAny>, owner: Option<Bound<'_, PyAny>>) -> PyResult<Self> {
        let (py, live) = (lender.py(), PyBuffer::<u8>::get(&lender)?);
        let lender = live.obj(py).map_or_else(|| py.None(), |it| it.clone().unbind());
        let bytes = bytes_of(&live)?;
        if let Some(owner) = &owner
            && !owner.get_type().is_subclass(&py.import("numpy")?.getattr("ndarray")?)?
        {
            return Err(PyValueError::new_err("the owner is not a NumPy array"));
        }
        let owner = owner.map(|it| (it.clone().unbind(), extent(&it)));
        let is_tracked = owner.is_some() && bytes.len() >= TRACKED_BYTES_MIN;
        let pages = is_tracked.then(|| TrackedPages::within(bytes)).flatten();
        let copy = PyBytes::new(py, bytes).unbind();
        Ok(Self { pages, live, lender, owner, copy, has_changed: AtomicBool::new(false) })
    }

    /// Shows each reference, so that a restart point can account for all those to an array.
    fn __traverse__(&self, visit: PyVisit<'_>) -> Result<(), PyTraverseError> {
        // `live` has a reference of its own to the lender.
        let held = [Some(&self.lender), Some(&self.lender), self.owner.as_ref().map(|it| &it.0)];
        held.into_iter().try_for_each(|it| visit.call(it))
    }

    /// Whether Linux reports the pages that are written, so that only those are compared.
    #[getter]
    fn is_tracked(&self) -> bool {
        self.pages.is_some()
    }

    /// Whether the bytes equal the copy. Once they have differed, this stays false.
    pub fn is_unchanged(&self, py: Python<'_>) -> bool {
        if self.has_changed.load(Relaxed) {
            return false;
        }
        let is_in_place = self.owner.as_ref().is_none_or(|(it, was)| extent(it.bind(py)) == *was);
        let is_equal = is_in_place && self.equals_copy(py);
        if !is_equal {
            self.has_changed.store(true, Relaxed);
            self.pages.iter().for_each(TrackedPages::stop);
        }
        is_equal
    }
}

impl Memory {
    fn equals_copy(&self, py: Python<'_>) -> bool {
        let (live, copy) = (bytes_of(&self.live).unwrap_or_default(), self.copy.as_bytes(py));
        match self.pages.as_ref().and_then(TrackedPages::take_suspects) {
            Some(suspects) => suspects.into_iter().all(|span| live[span.clone()] == copy[span]),
            None => live == copy,
        }
    }
}

/// The address of an array's items, and how many bytes they take.
type Extent = (usize, Option<usize>);

fn extent(array: &Bound<'_, PyAny>) -> Extent {
    let size = array.getattr(intern!(array.py(), "nbytes")).and_then(|it| it.extract()).ok();
    // SAFETY: it is a NumPy array, whose stable layout has this pointer right after the header.
    (unsafe { array.as_ptr().add(1).cast::<usize>().read() }, size)
}

/// The contents of an array or a `bytes`, without a copy.
pub fn bytes_of(buffer: &PyBuffer<u8>) -> PyResult<&[u8]> {
    if !buffer.is_c_contiguous() {
        return Err(PyValueError::new_err("the bytes are not contiguous"));
    }
    // SAFETY: the buffer is contiguous, and keeps its memory alive.
    Ok(unsafe { std::slice::from_raw_parts(buffer.buf_ptr().cast(), buffer.len_bytes()) })
}
