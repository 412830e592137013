//! What the controller sends once blocks recur.

use std::sync::Arc;

use stencil_client::model::{Dtype, Grid, Pieces, Reduce};
use stencil_client::protocol::client::JobSpec;
use stencil_client::protocol::status::Traffic;
use stencil_client::{Job, Launch, Result, job_spec};
use stencil_workloads::{Bench, Ring};

use crate::Bed;

const STEPS: u64 = 120;

/// Launches over two fields, `a` and `b`.
struct Stages {
    /// Changes `a` from its own halos.
    step_a: Launch,
    /// Changes `b` from the halos of `a`, which stay current.
    b_from_a: Launch,
}

type Step = fn(&mut Job, &Stages, u64) -> Result<()>;

/// Issues `step` for each iteration. Returns the traffic before the end, and both fields.
fn drive(mut job: Job, step: Step) -> Result<(Traffic, [Pieces; 2])> {
    let torus = job.grid(Grid { periodic: vec![true; 2], ..Grid::new(&[3, 4]) })?;
    let (a, b) = (job.array("a", Dtype::U64, &[128])?, job.array("b", Dtype::U64, &[128])?);
    let mix = Launch::new(job.builtin(stencil_programs::BLEND)?).halos(a, torus);
    let stages = Stages { step_a: mix.clone().writes(a), b_from_a: mix.writes(b) };
    for iteration in 0..STEPS {
        step(&mut job, &stages, iteration)?;
        job.end_iteration()?;
    }
    job.wait()?;
    let outcome = (job.traffic()?, [job.fetch(a)?, job.fetch(b)?]);
    job.finish().map(|()| outcome)
}

/// Runs `step` on the cluster, checks its results, and returns its traffic.
fn run(bed: &Bed, spec: JobSpec, step: Step) -> Traffic {
    let (_, right) = drive(Job::reference(Arc::new(stencil_programs::kernels())), step).unwrap();
    let (traffic, given) = drive(bed.cluster.open(spec).unwrap(), step).unwrap();
    assert!(given == right, "the fields differ from the reference run's");
    traffic
}

fn launch(job: &mut Job, launch: &Launch, param: u64) -> Result<()> {
    job.launch(&launch.clone().param(param)).map(drop)
}

fn alternating(job: &mut Job, stages: &Stages, iteration: u64) -> Result<()> {
    launch(job, [&stages.step_a, &stages.b_from_a][iteration as usize % 2], iteration)
}

fn occasional(job: &mut Job, stages: &Stages, iteration: u64) -> Result<()> {
    launch(job, &stages.step_a, iteration)?;
    if iteration % 17 == 16 { launch(job, &stages.b_from_a, iteration) } else { Ok(()) }
}

fn branching(job: &mut Job, stages: &Stages, iteration: u64) -> Result<()> {
    let total = job.launch(&stages.step_a.clone().param(iteration).reduce(Reduce::Sum))?[0];
    let choice = job.read(total)?.f64() < 0.0;
    launch(job, [&stages.step_a, &stages.b_from_a][usize::from(choice)], iteration)
}

#[test]
fn alternating_occasional_and_branching_blocks_are_replayed() {
    let bed = Bed::new(3, 1);
    let drivers: [(Step, u64, u64); 3] =
        [(alternating, 2, 1), (occasional, 2, 1), (branching, 3, 2)];
    for (step, bodies, blocks_per_step) in drivers {
        let traffic = run(&bed, job_spec("replayed"), step);
        // Each body is sent twice: once to run, and once to keep.
        assert!(traffic.blocks_sent <= 2 * bodies, "{traffic:?}");
        assert!(traffic.blocks_replayed >= STEPS * blocks_per_step - 2 * bodies, "{traffic:?}");
    }
    let whole = run(&bed, JobSpec { templates: false, ..job_spec("whole") }, alternating);
    assert_eq!(whole.blocks_replayed, 0);
}

#[test]
fn a_fix_up_runs_when_halos_are_out_of_date_and_only_then() {
    let bed = Bed::new(3, 1);
    let spec = JobSpec { balance: false, ..job_spec("fix-ups") };
    let after_every_tenth_write: Step = |job, stages, iteration| {
        let is_write = iteration % 10 == 0;
        launch(job, if is_write { &stages.step_a } else { &stages.b_from_a }, iteration)
    };
    let fixups = run(&bed, spec, after_every_tenth_write).fixups;
    assert!((STEPS / 10..STEPS / 5).contains(&fixups), "{fixups}");
}

#[test]
fn ten_times_the_partitions_leaves_controller_traffic_as_it_was() {
    let bed = Bed::new(3, 1);
    let traffic = |size: &str| {
        // Checkpoints and the balancer go by the clock, so they would measure this host's speed.
        let never = Some(u64::from(u32::MAX));
        let spec = JobSpec { balance: false, checkpoint_every_ms: never, ..job_spec("ring") };
        let bench = Bench::new(Ring::new(size.parse().unwrap()), 1000);
        let report = bench.run(&bed.cluster, spec).unwrap();
        [report.controller_messages_per_iteration, report.controller_bytes_per_iteration]
    };
    let (few, many) = (traffic("4x3"), traffic("12x10"));
    assert!(few[0] <= 2.0 * 3.0, "at most a grant and a report for each worker: {few:?}");
    for (few, many) in few.into_iter().zip(many) {
        assert!((many / few - 1.0).abs() < 0.1, "{few} became {many}");
    }
}
