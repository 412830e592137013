//! Zarr's metadata and codecs, for output. Descriptions and metadata are JSON.

use pyo3::buffer::PyBuffer;
use pyo3::prelude::*;

use crate::convert::BadInput;
use crate::memory::bytes_of;

#[pyclass(frozen)]
pub struct ZarrArray(stencil_zarr::Array);

#[pymethods]
impl ZarrArray {
    #[new]
    fn new(description: &str) -> PyResult<Self> {
        let description = serde_json::from_str(description).map_err(refusal)?;
        stencil_zarr::Array::new(description).map(Self).map_err(refusal)
    }

    fn metadata(&self, dims: Vec<String>, attributes: &str) -> PyResult<String> {
        Ok(self.0.metadata(&dims, serde_json::from_str(attributes).map_err(refusal)?).to_string())
    }

    fn key(&self, chunk: Vec<u64>) -> String {
        self.0.key(&chunk)
    }

    fn encode(&self, py: Python<'_>, items: PyBuffer<u8>) -> PyResult<Vec<u8>> {
        py.detach(|| self.0.encode(bytes_of(&items)?).map_err(refusal))
    }

    fn decode(&self, file: Vec<u8>) -> PyResult<Vec<u8>> {
        self.0.decode(file).map_err(refusal)
    }
}

#[pyfunction]
pub fn zarr_group(attributes: &str, arrays: &str) -> PyResult<String> {
    let attributes = serde_json::from_str(attributes).map_err(refusal)?;
    Ok(stencil_zarr::group(attributes, serde_json::from_str(arrays).map_err(refusal)?).to_string())
}

fn refusal(why: impl std::fmt::Display) -> PyErr {
    BadInput::new_err(format!("the output's Zarr store cannot be written: {why}"))
}
