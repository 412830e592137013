//! Loads kernels written in C, Fortran and Python.
//!
//! A shared library is loaded into the worker, and calls back through `stencil.h`. A Python
//! function runs in a *host* process, one for each thread that runs tasks, on memory that it shares
//! with the worker. Either kind takes the positional arguments that its [`Signature`] lists.

mod arena;
pub mod checksum;
pub mod debug;
mod files;
pub mod float_modes;
mod mesh_parts;
mod native;
mod platform;
pub mod python;
mod signature;
mod time_zone;
mod view;
pub mod written_pages;

use std::sync::Arc;

use stencil_model::files::Umask;
use stencil_model::{
    CHECKSUM_KERNEL, Kernel, KernelError, KernelLoader, KernelSource, KernelSpec, Registry, Schema,
};

#[cfg(fuzzing)]
pub use files::fuzzing;
pub use files::{
    AttemptCheck, FileRequest, IS_READ_BY_SCRIPT, KeptFiles, check_attempts_with, delete_copies,
    is_current, is_over, list_copies_in, mark_copies_as_of, mark_store, store_of_marks,
};
pub use native::{Bundle, DriverContext, NativeConfig, SetupCall, instruction_levels};
pub use platform::Platform;
pub use signature::{Argument, Signature};

/// The kind of process that runs the kernels, which decides how they are checked and how failures
/// are handled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Role {
    /// A worker. Its node supervises it, so ending the process rolls the job back. Checks are
    /// sampled, for speed.
    Worker,
    /// The driver's own process, in the reference run. Every task is checked.
    Reference,
    /// As `Reference`, but all tasks share the driver's own objects and one copy of each library.
    Serial,
    /// As `Reference`, but no task shares a Python process or a used copy of a library with another.
    Isolated,
}

impl Role {
    /// Whether the files of Python kernels are noted. In the other roles, tasks run in the driver or
    /// in forked children of a host.
    fn observes_python(self) -> bool {
        matches!(self, Self::Worker | Self::Reference)
    }
}

/// The environment variable that holds a worker's name, in it and in its programs.
const WORKER: &str = "STENCIL_WORKER";

/// Loads built-in, native and Python kernels.
pub struct Loader {
    builtins: Registry,
    libraries: native::Libraries,
    role: Role,
    hosts: Arc<python::Hosts>,
    files: Arc<files::JobFiles>,
}

impl Loader {
    /// For a worker. If a Python host is killed in the middle of a task, the whole process ends.
    pub fn for_worker(builtins: Registry) -> Self {
        Self::new(builtins, Role::Worker)
    }

    /// For the reference run. It checks that no native task changes its inputs, and names the place
    /// if one crashes the process.
    pub fn for_reference(builtins: Registry) -> Self {
        Self::new(builtins, Role::Reference)
    }

    /// For the runs of `stencil run --check` whose tasks share the driver's process. `serve` runs
    /// the Python kernels that have no code, and any others that it chooses.
    pub fn for_serial_run(builtins: Registry, serve: python::Serve) -> Self {
        Self {
            hosts: python::Hosts::with_driver(serve).into(),
            ..Self::new(builtins, Role::Serial)
        }
    }

    /// For the isolated run of `stencil run --check`.
    pub fn for_isolated_run(builtins: Registry) -> Self {
        Self::new(builtins, Role::Isolated)
    }

    /// The static variables that kernels have changed, as a message should name them.
    pub fn changed_variables(&self) -> Vec<String> {
        self.libraries.changed_variables()
    }

    fn new(mut builtins: Registry, role: Role) -> Self {
        builtins.add(CHECKSUM_KERNEL, checksum::run);
        Self {
            builtins,
            libraries: Default::default(),
            role,
            hosts: Arc::default(),
            files: Arc::default(),
        }
    }

    fn load_unobserved(
        &self,
        spec: &KernelSpec,
        schema: &Schema,
    ) -> Result<Arc<dyn Kernel>, KernelError> {
        let code = |hash| schema.code.get(hash).ok_or("its code was not shipped");
        Ok(match &spec.source {
            KernelSource::Builtin => self.builtins.load(spec, schema)?,
            KernelSource::Native(hash) => {
                Arc::new(self.libraries.kernel(spec, *hash, schema, self.role)?)
            }
            KernelSource::Python(hash) => {
                let hash = (!code(hash)?.is_empty()).then_some(*hash);
                Arc::new(python::PythonKernel::new(spec, hash, self.role, self.hosts.clone())?)
            }
        })
    }
}

impl KernelLoader for Loader {
    fn load(&self, spec: &KernelSpec, schema: &Schema) -> Result<Arc<dyn Kernel>, KernelError> {
        let load = || self.load_unobserved(spec, schema);
        match (&spec.source, self.role) {
            (KernelSource::Builtin, _) | (_, Role::Serial) => load(),
            (KernelSource::Python(_), role) if !role.observes_python() => load(),
            (_, role) => {
                let kernel = Arc::new(files::Observed::load(self.files.clone(), schema, load)?);
                Ok(match role {
                    Role::Isolated => kernel,
                    _ => Arc::new(mesh_parts::Tested::new(kernel)),
                })
            }
        }
    }

    fn for_job(&self) -> Option<Arc<dyn KernelLoader>> {
        Some(Arc::new(Self::new(self.builtins.clone(), self.role)))
    }

    fn close(&self) {
        self.hosts.close();
        self.libraries.close();
    }

    fn survives_rollback(&self, _: u32) -> bool {
        !self.files.has_drafts.load(std::sync::atomic::Ordering::Relaxed)
    }

    fn begin_attempt(&self, _: u32, published_until: u64, umask: Option<&Umask>) {
        // A worker has one job at a time, whose hosts and programs inherit this.
        stencil_paths::umask::adopt(umask);
        self.files.begin_attempt(published_until);
    }

    fn protect_from_set_up(&self, results: &stencil_model::results::ExportedResults) {
        self.files.exported_results.lock().clone_from(results);
    }

    fn forget(&self, job: u64) {
        files::forget_copies(job);
    }

    fn builtins(&self) -> Vec<String> {
        self.builtins.builtins()
    }
}
