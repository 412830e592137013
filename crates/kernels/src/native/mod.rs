//! Kernels in a shared library.

mod calls;
mod last_words;
mod library;

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use stencil_model::{CodeHash, Kernel, KernelError, KernelSpec, Task};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Role, Signature};

/// Nothing stops C from writing to an input, and hashing inputs costs as much as a small kernel.
/// So a worker checks only this many of a kernel's first tasks.
const CHECKED_TASKS: u32 = 16;

pub struct NativeKernel {
    name: String,
    entry: calls::Entry,
    signature: Signature,
    role: Role,
    checked: AtomicU32,
}

impl NativeKernel {
    pub(crate) fn load(
        spec: &KernelSpec,
        hash: CodeHash,
        code: &[u8],
        role: Role,
    ) -> Result<Self, KernelError> {
        let (entry, signature) = (library::find(hash, code, &spec.name)?, Signature::of(spec)?);
        Ok(Self { name: spec.name.clone(), entry, signature, role, checked: AtomicU32::new(0) })
    }

    fn run_checked(&self, task: &mut Task<'_>) -> Result<(), KernelError> {
        let before: Vec<u64> = task.reads.iter().map(|input| xxh3_64(input)).collect();
        calls::call(self.entry, &self.signature, task)?;
        let changed = task.reads.iter().zip(before).position(|(input, old)| xxh3_64(input) != old);
        let Some(index) = changed else { return Ok(()) };
        let name = &task.schema.field(task.launch.reads[index]).name;
        Err(format!("it wrote to `{name}`, which is read-only; launch it with write({name})")
            .into())
    }
}

impl Kernel for NativeKernel {
    fn run(&self, task: &mut Task<'_>) -> Result<(), KernelError> {
        self.signature.clear_outboxes(task);
        if self.role == Role::Reference {
            let _running = last_words::Running::begin(&self.name, task);
            return self.run_checked(task);
        }
        if self.checked.load(Relaxed) < CHECKED_TASKS {
            self.checked.fetch_add(1, Relaxed);
            return self.run_checked(task);
        }
        calls::call(self.entry, &self.signature, task)
    }
}
