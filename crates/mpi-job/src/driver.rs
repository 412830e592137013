//! The driver of an MPI job.

use std::path::Path;
use std::time::{Duration, Instant};

use stencil_client::protocol::client::{JobSpec, Refusal};
use stencil_client::{Cluster, DriverState, Error, FieldRef, Job, Launch, Result};
use stencil_model::{Dtype, Edge, Edit, Grid, Layout, PartitionId, Reduce, Topology};
use stencil_mpi_files as files;

use crate::exports::ExportWatch;
use crate::{Program, kernel, output, pace};

/// Runs `program` as `job`, which `cluster` has opened for `spec`, until it ends, and shows what it prints.
/// It carries on from where an earlier driver, or the job's export, left off.
pub fn drive(job: &mut Job, program: &Program, cluster: &Cluster, spec: &JobSpec) -> Result<()> {
    declare_ranks(job, program.ranks)?;
    let images = job.field("images", Layout::List(Dtype::U8))?;
    let printed = job.field("printed", Layout::List(Dtype::U8))?;
    // The job keeps the variables of its first driver, so a later driver's may differ.
    let identity = encode(Program { variables: Vec::new(), is_logged: false, ..program.clone() });
    let state = |budget: u64, first: u64| DriverState {
        data: identity.clone().into(),
        scalars: vec![budget.into(), first.into()],
    };
    let (folder, id) = (Path::new(&program.folder), job.incarnation().map_or(0, |it| it.0));
    // A resumed job keeps its files' history with that of the first job from which it descends.
    let (mut budget, mut first) = (pace::BUDGET_FIRST, id);
    if let Some(saved) = job.resume_loop(state(budget, first))? {
        let numbers =
            Vec::from_iter(saved.scalars.iter().filter_map(|it| Some(it.literal()?.u64())));
        let Some(numbers) = numbers.try_into().ok().filter(|_| saved.data == identity) else {
            job.detach();
            return Err(Refusal::Invalid(OTHER_PROGRAM.into()).into());
        };
        [budget, first] = numbers;
    }
    let mailbox =
        files::Mailbox::prepare(folder, first, id, &program.variables).map_err(|error| {
            let why = format!("{error:#}");
            job.fail(&why);
            Refusal::Invalid(why)
        })?;
    let shared = Program { variables: Vec::new(), ..program.clone() };
    let config = encode((shared, first, mailbox.0.as_os_str()));
    let checkpoint_every = spec.checkpoint_every_ms.map(Duration::from_millis);
    let mut exports = ExportWatch::new(cluster, &spec.name, checkpoint_every);
    exports.update(folder, first, id);
    let kernel = job.builtin_with(kernel::NAME, config)?;
    let phase = |phase: u64| Launch::new(kernel).writes(images).param(phase).reduce(Reduce::Sum);
    let wanted = checkpoint_every.map_or(pace::ITERATION, |every| pace::ITERATION.min(every / 4));
    loop {
        let (began, is_repeat) = (Instant::now(), job.is_catching_up());
        // Each phase takes a reduced value of the one before, which makes a barrier.
        let checked = job.launch(&phase(kernel::CHECK))?[0];
        let undone = job.launch(&phase(kernel::UNDO).param(checked))?[0];
        let opened = job.launch(&phase(kernel::OPEN).param(undone))?[0];
        let run = phase(kernel::RUN).param(budget).param(opened);
        let has_ended = job.launch(&run.overwrites(printed).reduce(Reduce::Sum))?[0];
        let epoch = job.iteration().0;
        let ran = end_and_show(job, printed).inspect_err(|error| {
            if matches!(error, Error::Failed(_) | Error::Cancelled) {
                // A retry forgets the job's events.
                exports.update(folder, first, id);
            }
            if matches!(error, Error::Failed(_)) {
                let texts = mailbox.last_words(epoch).unwrap_or_default();
                // The job's failure is what its user must hear of.
                _ = texts.iter().try_for_each(|it| output::show(it));
            }
        })?;
        if job.read(has_ended)?.u64() != 0 {
            let knows_exports = exports.update(folder, first, id);
            job.finish()?;
            // Without this mark, a resume takes the job for one that was cut off.
            _ = files::note_needs(folder, first, id, &[], Some(epoch + 1));
            // A resumed job's export still needs the store.
            if knows_exports && first == id {
                files::forget(folder, first);
            }
            return Ok(());
        }
        // A budget changes only where a restart point will tell a later driver of it.
        if !is_repeat {
            budget = pace::next_budget(budget, began.elapsed(), ran, wanted);
        }
        job.restart_point(state(budget, first))?;
        if exports.is_due() {
            exports.update(folder, first, id);
        }
    }
}

/// Ends an iteration, shows what it has printed, and returns for how long the ranks ran.
fn end_and_show(job: &mut Job, printed: FieldRef) -> Result<Duration> {
    job.end_iteration()?;
    let mut ran = Duration::ZERO;
    for (_, printed) in job.fetch(printed)?.iter() {
        if let Err(why) = output::show(printed) {
            job.detach();
            return Err(Refusal::Invalid(format!("{why}; run the same line again to go on")).into());
        }
        ran += output::running_time(printed);
    }
    Ok(ran)
}

const OTHER_PROGRAM: &str = "the job began with another command, number of ranks or working \
    directory; give the same ones, or use another name";

fn encode(value: impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(&value).expect("a program can be encoded")
}

fn declare_ranks(job: &mut Job, ranks: u32) -> Result<()> {
    // Placement keeps ranks with neighbouring numbers together.
    job.grid(Grid::new(&[ranks]))?;
    // Placement ignores this graph. It only tells the worker of rank 0 where every rank is.
    let topology = job.topology(Topology::Gather)?.id();
    let edge = |rank| Edge { topology, from: PartitionId(rank), to: PartitionId(0) };
    let add_edges = (1..ranks).map(edge).collect();
    job.edit(Edit { add_edges, ..Edit::default() })
}
