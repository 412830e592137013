//! Kernels in a shared library.
//!
//! Each running task has an [instance](instance) of the library to itself, so static variables can
//! be used as scratch space. [Audits](audit) find kernels that use them for anything more.

mod allocations;
mod apart;
mod audit;
mod bundle;
mod calls;
mod canaries;
mod clashes;
mod context;
pub(crate) mod elf;
mod first_reads;
mod fortran_options;
mod generators;
mod guard;
mod instance;
mod last_words;
mod leftovers;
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
mod sealed;
mod search;
mod setup;
mod shim;
mod sibling;
mod statics;
mod stops;
mod trial;
mod turns;
mod twin;
mod units;
mod watched;

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Once};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stencil_model::{
    Buffer, CodeHash, FieldId, Kernel, KernelError, KernelSpec, Schema, Task, run_and_flood,
};

use self::apart::Apart;
pub use self::bundle::Bundle;
pub use self::context::DriverContext;
use self::context::Environment;
use self::guard::Guard;
use self::instance::{Function, Instance};
pub use self::level::instruction_levels;
use self::library::Library;
pub use self::setup::SetupCall;
use self::setup::Setups;
use self::sibling::Sibling;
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

/// A library's code, and the others that are loaded with it.
type CodeKey = (CodeHash, Vec<Sibling>);

/// The libraries of one job. They are unloaded when this and their kernels have been dropped.
#[derive(Clone, Default)]
pub(crate) struct Libraries(Arc<Mutex<BTreeMap<CodeKey, Arc<Library>>>>);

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
        let earlier = config.setups.iter_mut().filter_map(|call| call.context.as_mut());
        earlier.chain([&mut config.context]).try_for_each(DriverContext::reveal_secrets)?;
        let shipped = |hash| {
            let mut first = DriverContext::first_for(hash, schema);
            first.iter_mut().try_for_each(DriverContext::reveal_secrets)?;
            let code = schema.code.get(&hash).ok_or("its code was not shipped")?;
            let first = first.unwrap_or_else(|| config.context.clone());
            Ok::<_, KernelError>((code, Environment::new(first, role)))
        };
        let mut siblings = Vec::<(Sibling, _, _)>::new();
        for sibling in config.setups.iter().filter_map(SetupCall::sibling) {
            if siblings.iter().all(|(known, ..)| *known != sibling) {
                let (code, first) = shipped(sibling.code)?;
                siblings.push((sibling, &code[..], first));
            }
        }
        let (code, first) = shipped(hash)?;
        let environment = Environment::new(config.context.clone(), role);
        // With more, it would lose the calls of a library that has no part in the conflict.
        let apart = (siblings.len() == 1).then(|| {
            let (all, code, name, mut own) =
                (self.clone(), code.clone(), spec.name.clone(), config.clone());
            own.setups.retain(|call| call.sibling().is_none());
            Apart::new(move || {
                let library = all.library((hash, &code, first), &[], role)?;
                Ok((library.clone(), library.find(&name, own.clone(), environment)?))
            })
        });
        let (library, callable) = match (self.library((hash, code, first), &siblings, role), &apart)
        {
            (Err(why), Some(apart)) if apart::is_conflict(&why) => apart.load()?,
            (library, _) => {
                let library = library?;
                (library.clone(), library.find(&spec.name, config, environment)?)
            }
        };
        let name = spec.name.clone();
        let guard = Guard::new(role == Role::Worker);
        Ok(NativeKernel { name, library, callable, apart, guard, role })
    }

    fn library(
        &self,
        (hash, code, first): (CodeHash, &[u8], Environment),
        siblings: &[(Sibling, &[u8], Environment)],
        role: Role,
    ) -> Result<Arc<Library>, KernelError> {
        let key = (hash, Vec::from_iter(siblings.iter().map(|it| it.0.clone())));
        let mut loaded = self.0.lock();
        let library = match loaded.get(&key) {
            Some(library) => library.clone(),
            None => Arc::new(Library::load(code, first, siblings, role)?),
        };
        loaded.insert(key, library.clone());
        Ok(library)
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
    apart: Option<Apart>,
    guard: Guard,
    role: Role,
}

impl NativeKernel {
    fn run_checked(&self, task: &mut Task<'_>) -> Result<(), KernelError> {
        let together = |task: &mut Task<'_>| self.library.run(&self.callable, task);
        self.guard.run(task, |task| match &self.apart {
            Some(apart) => apart.run(task, together),
            None => together(task),
        })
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
