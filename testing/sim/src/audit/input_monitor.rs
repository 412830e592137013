//! Checks every task's inputs against those that the reference run gave.

use std::collections::HashSet;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use parking_lot::Mutex;
use stencil_model::{Kernel, KernelError, KernelLoader, KernelSpec, Registry, Schema, Task};
use xxhash_rust::xxh3::Xxh3Default;

/// Stands between each kernel and its tasks. Clones are the same input monitor.
#[derive(Clone)]
pub(crate) struct InputMonitor {
    kernels: Arc<Registry>,
    memory: Arc<Mutex<Memory>>,
    is_learning: bool,
}

#[derive(Default)]
struct Memory {
    /// A hash of everything that each of the reference's tasks could see.
    right: HashSet<u64>,
    learned: u64,
    wrong: Vec<String>,
}

impl InputMonitor {
    pub fn new(kernels: Registry) -> Self {
        Self { kernels: Arc::new(kernels), memory: Arc::default(), is_learning: false }
    }

    /// For the reference run.
    pub fn learning_loader(&self) -> Arc<dyn KernelLoader> {
        Arc::new(Self { is_learning: true, ..self.clone() })
    }

    /// For a worker.
    pub fn checking_loader(&self) -> Arc<dyn KernelLoader> {
        Arc::new(self.clone())
    }

    /// How many tasks the reference has run.
    pub fn learned(&self) -> u64 {
        self.memory.lock().learned
    }

    /// The tasks since the last call whose inputs no task of the reference had.
    pub fn take_wrong(&self) -> Vec<String> {
        std::mem::take(&mut self.memory.lock().wrong)
    }

    fn see(&self, task: &Task<'_>) {
        // A part has copies of its tile's inputs, which the task over the whole tile shows too.
        // A wrong input to a fused band shows in a later task over the whole tile.
        if task.part.is_some() {
            return;
        }
        let (inputs, mut memory) = (hash_inputs(task), self.memory.lock());
        if self.is_learning {
            memory.right.insert(inputs);
            memory.learned += 1;
        } else if !memory.right.contains(&inputs) {
            memory
                .wrong
                .push(format!("partition {} in iteration {}", task.partition, task.iteration));
        }
    }
}

impl KernelLoader for InputMonitor {
    fn load(&self, spec: &KernelSpec, schema: &Schema) -> Result<Arc<dyn Kernel>, KernelError> {
        Ok(Arc::new(Monitored { kernel: self.kernels.load(spec, schema)?, monitor: self.clone() }))
    }

    fn builtins(&self) -> Vec<String> {
        self.kernels.builtins()
    }
}

struct Monitored {
    kernel: Arc<dyn Kernel>,
    monitor: InputMonitor,
}

impl Kernel for Monitored {
    fn run(&self, task: &mut Task<'_>) -> Result<(), KernelError> {
        self.monitor.see(task);
        self.kernel.run(task)
    }

    fn band_bytes(&self) -> Option<usize> {
        self.kernel.band_bytes()
    }
}

/// Margins are left out, since only those filled from the halos mean anything.
fn hash_inputs(task: &Task<'_>) -> u64 {
    let Task { partition, iteration, launch, params, schema, .. } = task;
    let mut hasher = Xxh3Default::new();
    (partition, iteration, launch, params).hash(&mut hasher);
    let buffers = task.reads.iter().map(|buffer| &**buffer).chain(task.writes.iter());
    for (&field, buffer) in launch.reads.iter().chain(&launch.writes).zip(buffers) {
        schema.piece(field, *partition, buffer).hash(&mut hasher);
    }
    for halo in task.halos.iter().flatten() {
        (halo.key(), &halo.data[..]).hash(&mut hasher);
    }
    hasher.finish()
}
