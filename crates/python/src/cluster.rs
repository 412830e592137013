//! Clusters, running or temporary.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Command;

use pyo3::prelude::*;
use stencil_cli::{Shape, TemporaryCluster};
use stencil_client::protocol::client::JobSpec;
use stencil_client::protocol::status::JobState;
use stencil_client::protocol::status::Role;
use stencil_client::{self as client, job_spec};
use stencil_model::{Failure, Iteration};

use crate::command::program;
use crate::convert::{blocking, exception, on_signal};
use crate::job::Job;

/// The last change to an output: its driver's folder of drafts, and the renames that use that.
#[derive(FromPyObject)]
struct Ending(PathBuf, Vec<(PathBuf, PathBuf)>);

impl Ending {
    fn apply(&self) -> client::Result<()> {
        let Self(drafts, renames) = self;
        for (from, to) in renames {
            let sync = |()| File::open(to.parent().unwrap_or(to))?.sync_all();
            fs::rename(from, to).and_then(sync).map_err(|error| {
                Failure::Driver(format!("cannot replace the output's {}: {error}", to.display()))
            })?;
        }
        drop(fs::remove_dir_all(drafts));
        Ok(())
    }
}

#[pyclass]
pub struct Cluster {
    cluster: client::Cluster,
    temporary: Option<TemporaryCluster>,
}

#[pymethods]
impl Cluster {
    #[new]
    fn connect(folder: PathBuf) -> PyResult<Self> {
        let cluster = blocking(|| client::Cluster::connect(folder))?;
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
        Ok(Self { temporary: Some(temporary), ..Self::connect(folder)? })
    }

    fn temporary_folder(&self) -> Option<PathBuf> {
        self.temporary.as_ref().map(|cluster| cluster.folder().into())
    }

    /// Whether the job of this name has ended.
    fn has_ended(&self, name: &str) -> PyResult<bool> {
        let jobs = blocking(|| match self.cluster.status_with_leader()? {
            status if status.leader.is_some() => Ok(status.jobs),
            _ => Err(client::Error::Unreachable("none of them leads".into())),
        })?;
        let newest = jobs.into_iter().filter(|it| it.name == name).max_by_key(|it| it.id);
        Ok(newest.is_some_and(|it| matches!(it.state, JobState::Ended(_))))
    }

    /// The accounts of its nodes. While none is up, the controllers' stand for them.
    fn accounts(&self) -> PyResult<BTreeSet<u32>> {
        let mut processes = blocking(|| self.cluster.status())?.processes;
        if processes.iter().any(|it| it.role == Role::Node) {
            processes.retain(|it| it.role == Role::Node);
        }
        Ok(processes.iter().filter_map(|it| it.account).collect())
    }

    fn id(&self) -> &str {
        self.cluster.id()
    }

    fn open(
        &self,
        name_and_place: (String, Option<u32>, Option<String>, bool),
        workers_spares_and_priority: (Option<u32>, u32, i32),
        iterations: Option<u64>,
        seconds: [Option<f64>; 3],
        balance_and_placement: (bool, String),
        is_rerun: bool,
    ) -> PyResult<Job> {
        let (name, number, asked, is_first) = name_and_place;
        let (balance, placement) = balance_and_placement;
        let mut spec =
            JobSpec { iterations: iterations.map(Iteration), balance, ..job_spec(&name) };
        (spec.number_in_script, spec.name_in_script) = (number, asked);
        (spec.is_named_as_first, spec.is_rerun) = (is_first, is_rerun);
        (spec.workers, spec.spares, spec.priority) = workers_spares_and_priority;
        [spec.checkpoint_every_ms, spec.work_lost_max_ms, spec.driver_grace_ms] =
            seconds.map(|seconds| Some((seconds? * 1e3).round() as u64));
        spec.placement = placement.parse().map_err(pyo3::exceptions::PyValueError::new_err)?;
        Ok(Job::new(&name, blocking(|| self.cluster.open(spec))?))
    }

    fn cancel_own(&self, job: &Job) -> PyResult<()> {
        job.claim().map_or(Ok(()), |claim| blocking(|| self.cluster.cancel_own(claim)))
    }

    /// Ends `job` by this process's exit code, and then closes. Only a job that finishes makes the
    /// changes to its `outputs`. `if_failed` is a command, or is empty.
    fn close_at_exit(
        &mut self,
        job: &Job,
        outputs: Vec<Ending>,
        if_failed: Vec<OsString>,
    ) -> PyResult<()> {
        let temporary = self.temporary.take();
        let end_outputs = move || outputs.iter().try_for_each(Ending::apply);
        job.end_at_exit(end_outputs, move |has_finished| {
            if let Some((program, words)) = if_failed.split_first().filter(|_| !has_finished) {
                drop(Command::new(program).args(words).status());
            }
            drop(temporary);
        })
    }

    fn close(&mut self, py: Python<'_>) {
        py.detach(|| self.temporary = None);
    }
}
