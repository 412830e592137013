//! What the engine does for a [`ResidentKernel`]: it keeps each resident with its partition, has it
//! saved when its field is needed, and carries the kernel's frames.

use std::net::SocketAddr;
use std::sync::atomic::Ordering;
use std::time::Duration;

use stencil_model::resident::{Computing, Peers};
use stencil_model::{Buffer, KernelError, PartitionId, Place, ResidentKernel, Task};
use stencil_protocol::peer::{Content, Directory};
use stencil_protocol::worker::WorkerFault;
use stencil_protocol::{Assignment, RankId};

use super::context::Context;
use super::frame;
use super::partition::{Partition, Residence};
use super::tape::Stamp;

/// How often a task looks whether the directory has come.
const DIRECTORY_POLL: Duration = Duration::from_micros(100);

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
        if self.partition.id == PartitionId(0) && !self.has_directory() {
            self.send_directory();
        }
        let mut resident = residence.take().map(|residence| residence.resident);
        task.run_with(|task| kernel.run(task, &mut resident, &mut self))?;
        *residence = resident.map(|resident| Residence { resident, unsaved: Some(place) }.into());
        Ok(())
    }

    fn has_directory(&self) -> bool {
        self.context.kernel_frames.directory.lock().0 == Some(self.stamp.epoch)
    }

    /// Partition 0 has a route to every other, so its worker can tell the rest (`journal/mpi-scale.md`).
    fn send_directory(&self) {
        let (context, here) = (self.context, self.context.assignment.rank);
        let others = (1..).map_while(|id| self.partition.owner_of(PartitionId(id)));
        let owners = Vec::from_iter([here].into_iter().chain(others));
        let addresses = owners.iter().filter_map(|it| Some((*it, *context.addresses.get(it)?)));
        let directory = Directory { addresses: addresses.collect(), owners };
        for (&to, &address) in directory.addresses.iter().filter(|it| *it.0 != here) {
            self.post((to, address), Content::Directory(directory.clone().into()), &[]);
        }
        *context.kernel_frames.directory.lock() = (Some(self.stamp.epoch), directory);
    }

    fn post(&self, (to, address): (RankId, SocketAddr), content: Content, bytes: &[u8]) {
        let header = frame::join(&self.context.header(to, self.stamp, content), &[]);
        self.network.send(self.context.assignment, address, &[&header, bytes]);
    }
}

impl Peers for TaskPeers<'_> {
    fn worker_of(&self, partition: PartitionId) -> Option<u32> {
        while !self.has_directory() && !self.is_abandoned() {
            self.network.poll();
            std::thread::sleep(DIRECTORY_POLL);
        }
        let owner =
            *self.context.kernel_frames.directory.lock().1.owners.get(partition.0 as usize)?;
        (owner != self.context.assignment.rank).then_some(owner.0)
    }

    fn send(&mut self, worker: u32, bytes: &[u8]) {
        let (context, to) = (self.context, RankId(worker));
        // The task may have begun before the directory came.
        let listed = || context.kernel_frames.directory.lock().1.addresses[&to];
        let address = context.addresses.get(&to).copied().unwrap_or_else(listed);
        self.post((to, address), Content::ForKernel, bytes);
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
