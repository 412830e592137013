//! Clusters, running or temporary.

use std::ffi::OsString;
use std::path::PathBuf;

use pyo3::prelude::*;
use stencil_cli::{Shape, TemporaryCluster};
use stencil_client::{self as client, Key, job_spec};
use stencil_model::Iteration;

use crate::command::program;
use crate::convert::{blocking, exception, on_signal};
use crate::job::Job;

/// What a job asks for, as attributes.
#[derive(FromPyObject)]
pub struct Spec {
    name: String,
    workers: Option<u32>,
    spares: u32,
    iterations: Option<u64>,
    checkpoint_every_ms: Option<u64>,
    work_lost_max_ms: Option<u64>,
    driver_grace_ms: Option<u64>,
    balance: bool,
    placement: String,
}

#[pyclass]
pub struct Cluster {
    cluster: client::Cluster,
    temporary: Option<TemporaryCluster>,
}

#[pymethods]
impl Cluster {
    #[new]
    fn connect(py: Python<'_>, folder: PathBuf) -> PyResult<Self> {
        let cluster = blocking(py, || client::Cluster::connect(folder))?;
        Ok(Self { cluster: cluster.with_interrupt(on_signal()), temporary: None })
    }

    /// Starts a cluster on this host, which lasts until `close`.
    #[staticmethod]
    fn temporary(py: Python<'_>, python: OsString, shape: [Option<u32>; 4]) -> PyResult<Self> {
        let [controllers, machines, workers, cores] = shape;
        let shape = Shape { controllers, machines, workers, cores };
        let started = py.detach(|| TemporaryCluster::start(&program(python), &shape));
        let temporary = started.map_err(|error| exception(error.exit, error.message))?;
        let folder = temporary.folder().into();
        Ok(Self { temporary: Some(temporary), ..Self::connect(py, folder)? })
    }

    fn temporary_folder(&self) -> Option<PathBuf> {
        self.temporary.as_ref().map(|cluster| cluster.folder().into())
    }

    fn id(&self) -> &str {
        self.cluster.id()
    }

    fn open(&self, py: Python<'_>, asked: Spec) -> PyResult<Job> {
        let mut spec = job_spec(&asked.name);
        (spec.workers, spec.spares) = (asked.workers, asked.spares);
        spec.iterations = asked.iterations.map(Iteration);
        spec.checkpoint_every_ms = asked.checkpoint_every_ms;
        spec.work_lost_max_ms = asked.work_lost_max_ms;
        spec.driver_grace_ms = asked.driver_grace_ms;
        spec.balance = asked.balance;
        spec.placement =
            asked.placement.parse().map_err(pyo3::exceptions::PyValueError::new_err)?;
        Ok(Job::new(&asked.name, blocking(py, || self.cluster.open(spec))?))
    }

    fn cancel(&self, py: Python<'_>, name: &str) -> PyResult<()> {
        blocking(py, || self.cluster.cancel(name, Key::Fresh))
    }

    fn close(&mut self, py: Python<'_>) {
        py.detach(|| self.temporary = None);
    }
}
