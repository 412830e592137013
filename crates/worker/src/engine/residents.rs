//! What the engine does for a [`ResidentKernel`]: it keeps each resident with its partition, has it
//! saved when its field is needed, and carries the kernel's frames.

use std::net::SocketAddr;
use std::sync::atomic::Ordering;

use stencil_model::resident::{Computing, Peers};
use stencil_model::{Buffer, KernelError, PartitionId, Place, ResidentKernel, Task};
use stencil_protocol::peer::Content;
use stencil_protocol::worker::WorkerFault;
use stencil_protocol::{Assignment, RankId};

use super::context::Context;
use super::frame;
use super::partition::{Partition, Residence};
use super::tape::Stamp;

/// The mesh, for a task that sends and receives while it runs.
pub trait Network: Send + Sync {
    /// Sends the frame that is made of `parts` at once, unless `assignment` has been given up.
    fn send(&self, assignment: Assignment, to: SocketAddr, parts: &[&[u8]]);
    /// Gives the engine what has come.
    fn poll(&self);
}

/// Brings the field of the partition's resident up to date, if it has one.
pub fn save(partition: &mut Partition) -> Result<(), WorkerFault> {
    if let Some(Residence { resident, unsaved }) = partition.residence.as_deref_mut()
        && let Some(place) = unsaved.take()
    {
        let contents = resident.save().map_err(|error| WorkerFault::Failed(error.at(place)))?;
        let field = resident.field();
        partition.set_field(field, contents);
    }
    Ok(())
}

/// One task's view of the other workers.
pub struct TaskPeers<'a> {
    pub context: &'a Context,
    pub partition: &'a Partition,
    pub stamp: Stamp,
    pub network: &'a dyn Network,
}

impl TaskPeers<'_> {
    /// Runs the task at `place`.
    pub fn run(
        mut self,
        (task, kernel): (&mut Task<'_>, &dyn ResidentKernel),
        place: Place,
        residence: &mut Option<Box<Residence>>,
    ) -> Result<(), KernelError> {
        let mut resident = residence.take().map(|residence| residence.resident);
        task.run_with(|task| kernel.run(task, &mut resident, &mut self))?;
        *residence = resident.map(|resident| Residence { resident, unsaved: Some(place) }.into());
        Ok(())
    }
}

impl Peers for TaskPeers<'_> {
    fn worker_of(&self, neighbour: PartitionId) -> Option<u32> {
        let owner = self.partition.owner_of(neighbour).expect("only a neighbour has a route");
        (owner != self.context.assignment.rank).then_some(owner.0)
    }

    fn send(&mut self, worker: u32, bytes: &[u8]) {
        let (context, to) = (self.context, RankId(worker));
        let header = frame::join(&context.header(to, self.stamp, Content::ForKernel), &[]);
        self.network.send(context.assignment, context.addresses[&to], &[&header, bytes]);
    }

    fn receive(&mut self, frames: &mut Vec<Buffer>) {
        self.network.poll();
        frames.append(&mut self.context.kernel_frames.frames.lock());
    }

    fn show_computing(&mut self, computing: Computing) {
        *self.context.kernel_frames.computing.lock() = Some(computing);
    }

    fn is_abandoned(&self) -> bool {
        self.context.kernel_frames.is_closed.load(Ordering::Relaxed)
    }
}
