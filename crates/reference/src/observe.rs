//! What `stencil run --check` needs of a reference run: to see every output, and to stop and resume.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stencil_model::*;

use crate::{Partition, Reference};

/// How the tasks of a launch are run. No result of a kernel that keeps its contract depends on it.
/// The last three schedules use only the calling thread.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Schedule {
    /// As on a cluster, some tasks on automatic tiles are also run in parts.
    #[default]
    Sampled,
    /// Like `Sampled`, but even a few tasks are spread over all threads. This suits tasks that are
    /// slow to start.
    Concurrent,
    /// Each task runs once, in the order of the partitions.
    InOrder,
    /// Each task runs twice in a row, and the results of its second run count.
    Repeated,
    /// Each task runs once, in an order that differs from launch to launch.
    Shuffled,
}

/// Sees what a job computes, as it does so. An error fails the job.
pub trait Observer: Send + Sync {
    /// `launch` has run. `terms` are what its tasks gave to the reductions, whose results are `totals`.
    fn on_launch(
        &self,
        job: &Reference,
        launch: &Launch,
        terms: &[(PartitionId, Vec<Accumulator>)],
        totals: &[Accumulator],
    ) -> Result<(), Failure>;

    /// `statement` has run.
    fn on_statement(&self, job: &Reference, statement: &Statement) -> Result<(), Failure>;
}

/// A job's whole state, without its loaded kernels.
#[derive(Serialize, Deserialize)]
pub struct Saved {
    /// What had been declared.
    pub structure: Structure,
    /// Every value that had been made.
    pub values: Vec<Scalar>,
    /// How many iterations had ended.
    pub iteration: Iteration,
    /// The stored bytes, by partition and field.
    fields: Vec<(PartitionId, Vec<Vec<u8>>)>,
}

impl Reference {
    /// A job that reports to `observer`.
    pub fn observed(
        loader: Arc<dyn KernelLoader>,
        schedule: Schedule,
        observer: Box<dyn Observer>,
    ) -> Self {
        Self { schedule, observer: Some(observer), ..Self::new(loader) }
    }

    /// A copy of its state.
    pub fn save(&self) -> Saved {
        let bytes = |it: &Partition| it.fields.iter().map(|field| field.to_vec()).collect();
        let fields = self.partitions.iter().map(|(&id, it)| (id, bytes(it))).collect();
        let (structure, values) = (self.structure.clone(), self.values.clone());
        Saved { structure, values, iteration: self.iteration, fields }
    }

    /// Skips ahead to `saved`. As on a cluster, it keeps the kernels and subsets that its own driver
    /// has declared, and that driver declares the later ones again.
    pub fn restore(&mut self, Saved { mut structure, values, iteration, fields }: Saved) {
        structure.adopt_on_demand(&self.structure);
        let partition = |(id, fields): (PartitionId, Vec<Vec<u8>>)| {
            let fields = fields.iter().map(|bytes| Arc::new(bytes[..].into())).collect();
            let links = structure.topologies().map(|it| structure.links(id, it)).collect();
            (id, Partition { fields, links, ..Partition::default() })
        };
        self.partitions = fields.into_iter().map(partition).collect();
        (self.structure, self.values, self.iteration) = (structure, values, iteration);
    }
}
