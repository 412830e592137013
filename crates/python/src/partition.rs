//! Divides a mesh's faces into parts with METIS.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::{c_int, c_uint};

use pyo3::prelude::*;
use pyo3::types::PyBytes;

use crate::convert::BadInput;

thread_local! {
    /// The seed of [`rand`] in the high half, and the count of its draws in the low one.
    static DRAWS: Cell<u64> = const { Cell::new(0) };
}

// METIS calls `srand` and `rand`. The C library's are shared with the script's other threads, whose
// draws would change the parts. So this module has its own, which no other library can see.
std::arch::global_asm!(".hidden srand", ".hidden rand");

// SAFETY: it has the signature of the function that it replaces.
#[unsafe(no_mangle)]
extern "C" fn srand(seed: c_uint) {
    DRAWS.set(u64::from(seed) << 32);
}

// SAFETY: as above.
#[unsafe(no_mangle)]
extern "C" fn rand() -> c_int {
    DRAWS.set(DRAWS.get().wrapping_add(1));
    (xxhash_rust::xxh3::xxh3_64(&DRAWS.get().to_le_bytes()) >> 33) as c_int
}

/// The part of each vertex of a symmetric graph in compressed rows. All arrays hold `i32`s.
#[pyfunction]
pub fn partition_graph<'py>(
    py: Python<'py>,
    count: i32,
    starts: &[u8],
    neighbours: &[u8],
    weights: &[u8],
) -> PyResult<Bound<'py, PyBytes>> {
    let [starts, neighbours, weights] = [starts, neighbours, weights]
        .map(|bytes| Vec::from_iter(bytes.as_chunks().0.iter().map(|&it| i32::from_ne_bytes(it))));
    let failed = |why: String| BadInput::new_err(format!("METIS cannot divide the mesh: {why}"));
    let graph = metis::Graph::new(1, count, &starts, &neighbours);
    let graph = graph.map_err(|why| failed(why.to_string()))?.set_vwgt(&weights);
    let mut parts = vec![0; weights.len()];
    // Parts may be 1% larger than the mean.
    let graph = graph.set_option(metis::option::Seed(0)).set_option(metis::option::UFactor(10));
    graph.part_kway(&mut parts).map_err(|why| failed(why.to_string()))?;
    Ok(PyBytes::new(py, &Vec::from_iter(parts.iter().flat_map(|part| part.to_ne_bytes()))))
}
