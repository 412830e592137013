//! One launch: every halo is cut from the state before it, and only then does any task run.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use rayon::prelude::*;
use stencil_model::*;

use crate::{Partition, Reference, Schedule, failure};

/// Fewer tasks than this are not worth waking another thread for.
const TASKS_PER_THREAD_MIN: usize = 16;

/// What the tasks of one launch have in common.
struct Shared<'a> {
    kernel: &'a dyn Kernel,
    launch: &'a Launch,
    params: &'a [Scalar],
    iteration: Iteration,
    schema: &'a Schema,
    schedule: Schedule,
}

impl Reference {
    /// Runs a checked launch, and returns its reduced values. If several tasks fail, the failure
    /// is that of the lowest partition.
    pub(crate) fn run_launch(
        &mut self,
        launch: &Launch,
        params: &[Scalar],
    ) -> Result<Vec<Scalar>, Failure> {
        let (schema, iteration) = (self.structure.schema(), self.iteration);
        let spec = schema.kernel(launch.kernel);
        let set = launch.over.map(|set| &self.structure.sets()[set.index()]);
        let is_chosen = |id: &PartitionId| set.is_none_or(|set| set.contains(id));
        // Each thread that runs a Python function starts a host process, so one thread runs all
        // such tasks.
        let is_python = matches!(spec.source, KernelSource::Python(_));
        let grain = match self.schedule {
            _ if !self.has_threads => usize::MAX,
            Schedule::Sampled if !is_python => TASKS_PER_THREAD_MIN,
            Schedule::Concurrent => 1,
            _ => usize::MAX,
        };

        let chosen: Vec<_> = self.partitions.keys().copied().filter(is_chosen).collect();
        let halos_of = |&id| launch.halos.iter().map(|&channel| self.halos(id, channel)).collect();
        let halos: Vec<Vec<_>> = chosen.par_iter().with_min_len(grain).map(halos_of).collect();
        let skipped = self.partitions.keys().filter(|id| !is_chosen(id));
        let received = launch.halos.iter().filter(|c| launch.receives.contains(&c.field));
        let undelivered: Vec<_> = (received.flat_map(|&c| skipped.clone().map(move |&id| (id, c))))
            .map(|(id, channel)| (id, channel, self.halos(id, channel)))
            .collect();
        for (id, Channel { field, topology }, halos) in undelivered {
            let partition = self.partitions.get_mut(&id).expect("it was just listed");
            messages::keep(Arc::make_mut(&mut partition.fields[field.index()]), topology, &halos);
        }

        let kernel = &*self.kernels[launch.kernel.index()];
        let shared = Shared { kernel, launch, params, iteration, schema, schedule: self.schedule };
        let partitions = self.partitions.iter_mut().filter(|(id, _)| is_chosen(id));
        let mut tasks: Vec<_> = partitions.zip(halos).collect();
        if self.schedule == Schedule::Shuffled {
            let hasher = BuildHasherDefault::<DefaultHasher>::default();
            tasks.sort_by_key(|((id, _), _)| hasher.hash_one((**id, iteration, launch.kernel)));
        }
        let run = |((&id, partition), halos)| {
            (id, (run_task(&shared, id, partition, halos), kernel.take_files()))
        };
        let outcomes: BTreeMap<_, _> = tasks.into_par_iter().with_min_len(grain).map(run).collect();

        let (mut totals, mut by_task) = (accumulators(launch), Vec::new());
        let earlier_uses = self.files.len();
        for (id, (outcome, uses)) in outcomes {
            self.files.extend(uses);
            let terms = outcome.map_err(|error| failure(spec, Some(id), iteration, error))?;
            totals.iter_mut().zip(&terms).for_each(|(total, terms)| total.merge(terms));
            by_task.push((id, terms));
        }
        if let Some(conflict) = files::conflict(&self.files[earlier_uses..]) {
            return Err(Failure::Files(format!("in kernel `{}`, {conflict}", spec.name)));
        }
        if let Some(observer) = &self.observer {
            observer.on_launch(self, launch, &by_task, &totals)?;
        }
        let results: Result<_, _> = totals.iter().map(Accumulator::finish).collect();
        results.map_err(|error| failure(spec, None, iteration, error))
    }

    /// What `reader` sees of its neighbours through `channel`, in key order.
    fn halos(&self, reader: PartitionId, channel: Channel) -> Vec<Halo> {
        let schema = self.structure.schema();
        let cut = |link: &Link| {
            let side = schema.topology(channel.topology).opposite(reader, link.side);
            let back = Link { side, neighbour: reader, sends: true, receives: link.sends };
            let stored = &self.partitions[&link.neighbour].fields[channel.field.index()];
            let mut halo = [Halo::default()];
            halo::cut(schema, channel, link.neighbour, stored, &[back], &mut halo);
            let [halo] = halo;
            halo
        };
        let links = &self.partitions[&reader].links[channel.topology.index()];
        links.iter().filter(|link| link.receives).map(cut).collect()
    }
}

fn run_task(
    &Shared { kernel, launch, params, iteration, schema, schedule }: &Shared<'_>,
    partition: PartitionId,
    Partition { fields, links, checks }: &mut Partition,
    mut halos: Vec<Vec<Halo>>,
) -> Result<Vec<Accumulator>, KernelError> {
    for (&channel, halos) in launch.halos.iter().zip(&mut halos) {
        let stored = Arc::make_mut(&mut fields[channel.field.index()]);
        halo::fill_margins(schema, channel, partition, stored, halos);
        if launch.receives.contains(&channel.field) {
            messages::deliver(stored, channel.topology, halos);
        }
    }
    for field in launch.blanked() {
        let stored: &mut Buffer = Arc::make_mut(&mut fields[field.index()]);
        halo::blank_margins(schema, field, partition, stored);
    }
    let take = |field: &FieldId| Arc::unwrap_or_clone(std::mem::take(&mut fields[field.index()]));
    let mut writes: Vec<Buffer> = launch.writes.iter().map(take).collect();
    let mut reads: Vec<_> =
        launch.reads.iter().map(|field| fields[field.index()].clone()).collect();
    for &Channel { field, .. } in &launch.halos {
        let land = StoredLand::new(schema, field, partition);
        let position = |fields: &[FieldId]| fields.iter().position(|&other| other == field);
        if let Some(index) = position(&launch.writes) {
            land.hide(&mut writes[index], 0..usize::MAX, |_, _| {});
        } else if let Some(index) = position(&launch.reads).filter(|_| !land.is_empty()) {
            // This makes a copy, so the field keeps what it has on land.
            land.hide(Arc::<Buffer>::make_mut(&mut reads[index]), 0..usize::MAX, |_, _| {});
        }
    }
    let mut reductions = accumulators(launch);
    let mut task = Task {
        partition,
        part: None,
        is_in_place: false,
        is_muted: false,
        iteration,
        lineage: None,
        params,
        reads: &reads,
        writes: &mut writes,
        halos: &halos,
        reductions: &mut reductions,
        links,
        launch,
        schema,
    };
    let outcome = match schedule {
        Schedule::Sampled | Schedule::Concurrent => checks.run(&mut task, kernel),
        Schedule::InOrder | Schedule::Shuffled => task.run(kernel),
        Schedule::Repeated => {
            let (writes, reductions) = (&mut task.writes.to_vec(), &mut accumulators(launch));
            Task { writes, reductions, ..task }.run(kernel).and_then(|()| task.run(kernel))
        }
    };
    for (field, written) in launch.writes.iter().zip(writes) {
        fields[field.index()] = Arc::new(written);
    }
    outcome.map(|()| reductions)
}

fn accumulators(launch: &Launch) -> Vec<Accumulator> {
    launch.reductions.iter().map(|&(reduce, _)| Accumulator::new(reduce)).collect()
}
