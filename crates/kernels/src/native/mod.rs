//! Kernels in a shared library.
//!
//! Each running task has an [instance](instance) of the library to itself, so static variables can
//! be used as scratch space. [Audits](audit) find kernels that use them for anything more.

mod allocations;
mod audit;
mod bundle;
mod calls;
mod canaries;
mod clashes;
mod context;
pub(crate) mod elf;
mod first_reads;
mod generators;
mod guard;
mod instance;
mod last_words;
mod level;
mod library;
mod linker;
mod memory;
mod openmp;
mod plugins;
mod printing;
mod reads;
mod redirect;
mod restorable;
mod search;
mod setup;
mod shim;
mod statics;
mod stops;
mod trial;
mod turns;
mod twin;
mod units;

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Once};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stencil_model::{
    Buffer, CodeHash, FieldId, Kernel, KernelError, KernelSpec, Schema, Task, run_and_flood,
};

pub use self::bundle::Bundle;
pub use self::context::DriverContext;
use self::context::Environment;
use self::guard::Guard;
use self::instance::{Function, Instance};
pub use self::level::instruction_levels;
use self::library::Library;
pub use self::setup::SetupCall;
use self::setup::Setups;
use crate::{Role, Signature, arena};

/// Encoded, it is the [`KernelSpec::config`] of a native kernel.
#[derive(Clone, Serialize, Deserialize)]
pub struct NativeConfig {
    /// Its arguments.
    pub signature: Signature,
    /// What it sees of the driver's process.
    pub context: DriverContext,
    /// The set-up calls that the job has made to its library so far.
    pub setups: Vec<SetupCall>,
    /// Whether it is itself the last of those.
    pub is_setup: bool,
}

impl NativeConfig {
    /// The bytes for [`KernelSpec::config`].
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a config always encodes")
    }
}

/// The libraries of one job. They are unloaded when this and their kernels have been dropped.
#[derive(Default)]
pub(crate) struct Libraries(Arc<Mutex<BTreeMap<CodeHash, Arc<Library>>>>);

impl Libraries {
    pub fn changed_variables(&self) -> Vec<String> {
        self.0.lock().values().flat_map(|library| library.changed_variables()).collect()
    }

    /// Lets them close their files, in the background, since that runs the user's code.
    pub fn close(&self) {
        let all = self.0.clone();
        let close = move || {
            let libraries = Vec::from_iter(all.lock().values().cloned());
            libraries.iter().for_each(|library| library.close_files());
        };
        _ = std::thread::Builder::new().spawn(close);
    }

    pub fn kernel(
        &self,
        spec: &KernelSpec,
        hash: CodeHash,
        schema: &Schema,
        role: Role,
    ) -> Result<NativeKernel, KernelError> {
        let mut config: NativeConfig =
            postcard::from_bytes(&spec.config).map_err(|_| "its config is damaged")?;
        let mut first =
            DriverContext::first_for(hash, schema).unwrap_or_else(|| config.context.clone());
        let earlier = config.setups.iter_mut().filter_map(|call| call.context.as_mut());
        earlier
            .chain([&mut first, &mut config.context])
            .try_for_each(DriverContext::reveal_secrets)?;
        let first = Environment::new(first, role);
        let (environment, mut loaded) =
            (Environment::new(config.context.clone(), role), self.0.lock());
        let library = match loaded.get(&hash) {
            Some(library) => library.clone(),
            None => {
                let code = schema.code.get(&hash).ok_or("its code was not shipped")?;
                Arc::new(Library::load(code, first, role)?)
            }
        };
        loaded.insert(hash, library.clone());
        let callable = library.find(&spec.name, config, environment)?;
        let name = spec.name.clone();
        let (image, shows_refusals) = (&library.image, library.image.shows_refusals());
        let wants_view = role == Role::Worker && (shows_refusals || !image.links_to_installed());
        let guard = Guard::new(wants_view, shows_refusals && image.can_be_restored());
        Ok(NativeKernel { name, library, callable, guard, role })
    }
}

/// A kernel, and what its tasks have in common.
struct Callable {
    function: Function,
    signature: Signature,
    environment: Environment,
    setups: Setups,
    is_setup: bool,
    /// The greatest n for which some instance's nth task of this kernel has been audited. Only the
    /// first instance to reach each n is audited, so a worker's cores do not queue for the auditor.
    audited: AtomicU64,
    first_task: Once,
}

impl Callable {
    fn run(&self, instance: &mut Instance, task: &mut Task<'_>) -> Result<(), KernelError> {
        instance.run(self.function, &self.signature, self.environment, task)
    }
}

pub(crate) struct NativeKernel {
    name: String,
    library: Arc<Library>,
    callable: Callable,
    guard: Guard,
    role: Role,
}

impl NativeKernel {
    fn run_checked(&self, task: &mut Task<'_>) -> Result<(), KernelError> {
        self.guard.run(task, |task| self.library.run(&self.callable, task))
    }
}

impl Kernel for NativeKernel {
    /// Half of a typical core's own cache (`journal/cache-scheduling.md`).
    fn band_bytes(&self) -> Option<usize> {
        Some(512 << 10)
    }

    fn is_bound_to_threads(&self) -> bool {
        self.library.is_bound_to_threads
    }

    fn sharer(&self) -> Option<fn(&mut Buffer, FieldId)> {
        Some(arena::adopt)
    }

    fn run(&self, task: &mut Task<'_>) -> Result<(), KernelError> {
        if self.role != Role::Worker {
            let run = |task: &mut Task<'_>| {
                last_words::reporting(&self.name, task, |task| self.run_checked(task))
            };
            return if self.role == Role::Isolated { run_and_flood(task, &run) } else { run(task) };
        }
        self.run_checked(task)
    }
}
