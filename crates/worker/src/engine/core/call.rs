//! Lends a partition's fields to a kernel, and takes them back.

use std::mem::take;
use std::sync::Arc;

use stencil_model::files::FileUse;
use stencil_model::{
    Accumulator, Buffer, Halo, Iteration, Kernel, KernelError, Launch, Part, Rectangle,
    RectangleChecks, Task, messages,
};
use stencil_protocol::worker::WorkerFault;

use super::Bound;
use super::land::HiddenLand;
use super::sends::Sends;
use crate::engine::context::Context;
use crate::engine::partition::Partition;
use crate::engine::residents::{Network, TaskPeers};
use crate::engine::splitting::{edges, fusion};
use crate::engine::tape::Stamp;

/// The arguments of one call. The lists keep their memory, so that a task allocates nothing.
#[derive(Default)]
pub struct KernelCall {
    reads: Vec<Arc<Buffer>>,
    writes: Vec<Buffer>,
    halos: Vec<Vec<Halo>>,
    /// Where each of `halos` belongs among those that the partition holds.
    held: Vec<usize>,
    reductions: Vec<Accumulator>,
    hidden_land: HiddenLand,
    /// The memory in which edges and copies are computed.
    part: Part,
    /// The files that the task has used.
    pub files: Vec<FileUse>,
}

impl KernelCall {
    /// What the latest call has contributed.
    pub fn reductions(&self) -> &[Accumulator] {
        &self.reductions
    }

    /// Runs the launch on the whole tile.
    pub fn run_tile(
        &mut self,
        context: &Context,
        partition: &mut Partition,
        bound: &Bound,
        (stamp, network): (Stamp, Option<&dyn Network>),
    ) -> Result<(), WorkerFault> {
        let mut checks: RectangleChecks = take(&mut partition.checks);
        let mut residence = partition.residence.take();
        if let Some(field) = residence.as_ref().map(|residence| residence.resident.field())
            && bound.launch.writes.contains(&field)
        {
            partition.set_field(field, Buffer::default());
        }
        let outcome = self.lend(context, partition, bound, None, |task, kernel, partition| {
            let Some((kernel, network)) = kernel.as_resident().zip(network) else {
                return checks.run(task, kernel);
            };
            let peers = TaskPeers { context, partition, stamp, network };
            peers.run((task, kernel), bound.place(context, partition.id), &mut residence)
        });
        (partition.checks, partition.residence) = (checks, residence);
        outcome
    }

    /// Runs the launch on the edges that other workers read, and cuts the halos of `sends` from
    /// them. Returns false if the kernel fails there; the whole task will then show why.
    pub fn run_edges(
        &mut self,
        context: &Context,
        partition: &mut Partition,
        bound: &Bound,
        sends: &mut Sends,
    ) -> Result<bool, WorkerFault> {
        let (mut part, (sends, outgoing)) = (take(&mut self.part), sends.with_room(partition));
        let outcome = self.lend(context, partition, bound, None, |task, kernel, partition| {
            let (_, owners) = partition.links(sends[0].0);
            let is_remote = |link: usize| owners[link] != context.assignment.rank;
            Ok(edges::compute((task, kernel), &mut part, sends, is_remote, outgoing).is_ok())
        });
        self.part = part;
        outcome
    }

    /// Runs the launch on those cells of a copy that later steps need. All that the kernel sees is as
    /// in the owner's task, so a failure here is one of that task.
    pub fn run_copy(
        &mut self,
        context: &Context,
        partition: &mut Partition,
        bound: &Bound,
    ) -> Result<(), WorkerFault> {
        let mut part = take(&mut self.part);
        let outcome = self.lend(context, partition, bound, None, |task, kernel, copy| {
            part.copy_from(task, copy.cells_at(bound.step).expect("it has a task").clone());
            part.run(task, kernel).map(|()| part.copy_back(task))
        });
        self.part = part;
        outcome
    }

    /// Runs the launches together, band by band.
    pub fn run_fused(
        &mut self,
        context: &Context,
        partition: &mut Partition,
        launches: &[Bound],
        mut on_band: impl FnMut(&str, Iteration),
    ) -> Result<(), WorkerFault> {
        let each = launches.iter().map(|bound| &*bound.launch);
        each.clone().for_each(|launch| partition.checks.count(launch.kernel));
        fusion::visit_bands(context, partition.id, each, |index, band| {
            let bound = &launches[index];
            on_band(&context.schema.kernel(bound.launch.kernel).name, bound.iteration);
            self.lend(context, partition, bound, Some(band), |task, kernel, _| task.run(kernel))
        })
    }

    fn lend<T>(
        &mut self,
        context: &Context,
        partition: &mut Partition,
        bound: &Bound,
        band: Option<&Rectangle>,
        run: impl FnOnce(&mut Task<'_>, &dyn Kernel, &Partition) -> Result<T, KernelError>,
    ) -> Result<T, WorkerFault> {
        let (schema, launch, id) = (&*context.schema, &*bound.launch, partition.id);
        let failed = |error: KernelError| WorkerFault::Failed(error.at(bound.place(context, id)));
        let kernel = context.kernel(launch.kernel).map_err(failed)?;
        if let Some(share) = kernel.sharer() {
            for &field in &launch.reads {
                let private = Some(partition.field(field, schema)).filter(|it| !it.is_shared());
                if let Some(buffer) = private.and_then(Arc::get_mut) {
                    share(buffer, field);
                }
            }
        }
        self.gather(context, launch, band, partition).ok_or_else(|| {
            let place = bound.place(context, id);
            WorkerFault::Inconsistent(format!("{place} was about to read stale halos"))
        })?;
        let lineage = context.lineage(bound.serial);
        let mut task = Task {
            partition: id,
            part: band,
            is_in_place: band.is_some(),
            is_muted: partition.is_copy,
            iteration: bound.iteration,
            lineage: Some(&lineage),
            params: &bound.params,
            reads: &self.reads,
            writes: &mut self.writes,
            halos: &self.halos,
            reductions: &mut self.reductions,
            links: partition.all_links(),
            launch,
            schema,
        };
        let outcome = run(&mut task, kernel, partition);
        self.files.extend(kernel.take_files());
        self.reads.clear();
        self.hidden_land.restore(partition, schema);
        for (&field, mut buffer) in launch.writes.iter().zip(self.writes.drain(..)) {
            buffer.trim();
            *partition.field_mut(field, schema) = buffer;
        }
        for (&index, halos) in self.held.iter().zip(self.halos.drain(..)) {
            let held = &mut partition.carried_state.held[index];
            held.halos = halos;
            if launch.receives.contains(&held.channel.field) {
                held.free_messages();
            }
        }
        outcome.map_err(failed)
    }

    /// Lines up the task's inputs, unless a stamp is wrong.
    fn gather(
        &mut self,
        context: &Context,
        launch: &Launch,
        band: Option<&Rectangle>,
        partition: &mut Partition,
    ) -> Option<()> {
        let schema = &*context.schema;
        self.held.clear();
        for &channel in &launch.halos {
            let (field, attempt) = (channel.field, context.assignment.attempt);
            let index = partition.current_halos(channel, attempt)?;
            if schema.fills_margins(channel) {
                let band =
                    band.and_then(|it| Some(schema.tile(field, partition.id)?.band_bytes(it)));
                // Land stays zero in a field that the task changes.
                let is_restored = !launch.writes.contains(&field);
                partition.prepare_halos(index, band, schema, |offset, bytes| {
                    is_restored.then(|| self.hidden_land.keep(field, offset, bytes));
                });
            }
            let mut halos = take(&mut partition.carried_state.held[index].halos);
            if launch.receives.contains(&field) {
                let mailbox = Arc::make_mut(partition.field(field, schema));
                messages::deliver(mailbox, channel.topology, &mut halos);
            }
            self.held.push(index);
            self.halos.push(halos);
        }
        for field in launch.blanked() {
            let Some(band) = band else {
                partition.blank_margins(field, schema);
                continue;
            };
            // The margins of a band hold other bands' cells and halos, so they are put back.
            let (tile, part) = (schema.tile(field, partition.id)?, schema.part(field, band)?);
            let window = tile.band_bytes(band);
            let stored = &mut partition.field_mut(field, schema)[window.clone()];
            part.visit_margins(|run| {
                self.hidden_land.keep(field, window.start + run.start, &stored[run]);
            });
            part.blank_margins(stored);
        }
        partition.forget_blank_margins(&launch.writes);
        self.reads.extend(launch.reads.iter().map(|&field| partition.field(field, schema).clone()));
        // A field that a checkpoint still shares is copied here, which is all that a checkpoint
        // costs the partition.
        let unshared = |&field| take(partition.field_mut(field, schema));
        self.writes.extend(launch.writes.iter().map(unshared));
        self.reductions.clear();
        self.reductions
            .extend(launch.reductions.iter().map(|&(reduce, _)| Accumulator::new(reduce)));
        Some(())
    }
}
