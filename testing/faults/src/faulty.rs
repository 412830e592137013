//! A kernel that goes wrong on request.

use stencil_client::model::{Iteration, PartitionId, Reduce, Registry, Task};
use stencil_client::{Job, Launch, Result};

/// How a task goes wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// It returns an error.
    Error,
    /// It panics.
    Panic,
    /// It contributes NaN to a sum.
    NotANumber,
    /// It aborts its process.
    Crash,
}

impl Fault {
    /// The name of the kernel.
    pub const KERNEL: &str = "faulty";
    const ALL: [Self; 4] = [Self::Error, Self::Panic, Self::NotANumber, Self::Crash];

    /// Declares the kernel, and returns a launch that goes wrong in this one place.
    pub fn at(self, job: &mut Job, partition: PartitionId, iteration: Iteration) -> Result<Launch> {
        let launch = Launch::new(job.builtin(Self::KERNEL)?).reduce(Reduce::Sum);
        Ok(launch.param(self as u64).param(u64::from(partition.0)).param(iteration.0))
    }
}

/// Adds the kernel.
pub fn register(registry: &mut Registry) {
    registry.add(Fault::KERNEL, |task: &mut Task<'_>| {
        let [fault, partition, iteration] = [0, 1, 2].map(|index| task.params[index].u64());
        if (partition, iteration) == (task.partition.0.into(), task.iteration.0) {
            match Fault::ALL[fault as usize] {
                Fault::Error => return Err("it was asked to fail".into()),
                Fault::Panic => panic!("it was asked to panic"),
                Fault::NotANumber => task.reductions[0].add(f64::NAN),
                Fault::Crash => std::process::abort(),
            }
        }
        Ok(())
    });
}
