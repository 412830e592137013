//! The jobs that a recording runs.

use std::sync::Arc;

use stencil_checker::JobFact;
use stencil_client::protocol::client::JobSpec;
use stencil_client::{Job, Result, job_spec};
use stencil_programs::{Answer, Audit, Program};
use stencil_workloads::{Burn, Ocean, Pace, Size, Steering, Workload};
use xxhash_rust::xxh3::xxh3_64;

use super::{DEAD_FIELDS, Load};

const OCEAN_STEPS: u64 = 200;
/// Each recording has this many programs' seeds to itself.
const SEEDS: u64 = 1_000_000;

/// One job.
pub(super) struct Plan {
    /// The name of a random program ends in its seed, which is how its kernels refer to it.
    pub spec: JobSpec,
    pub work: Work,
    /// The iterations at which its driver dies, and is run again.
    pub deaths: Vec<u64>,
}

pub(super) enum Work {
    /// Its iterations are an upper limit.
    Random(Program),
    Ocean(Ocean),
}

pub(super) fn long(load: &Load, workers: u32) -> Plan {
    let partitions_max = 8 * workers.max(3);
    let program = |seed| Program {
        iterations: u64::MAX,
        partitions_max,
        sleep_us_max: 1000,
        has_dead_fields: load.dead_fields,
        has_branches: load.branches,
        has_layouts: load.layouts,
        ..Program::new(seed)
    };
    let program = (load.seed * SEEDS..).map(program).find(is_busy).expect("seeds never run out");
    let spec = JobSpec { spares: load.spares, ..spec(load, name("long", &program), workers) };
    Plan { spec, work: Work::Random(program), deaths: vec![40, 300] }
}

pub(super) fn short(load: &Load, workers: u32, number: u64) -> Plan {
    let seed = load.seed * SEEDS + SEEDS / 2 + number;
    let (has_dead_fields, has_branches) = (load.dead_fields, load.branches);
    let program = Program {
        iterations: 60,
        sleep_us_max: 500,
        has_dead_fields,
        has_branches,
        has_layouts: load.layouts,
        ..Program::new(seed)
    };
    let spec = spec(load, name("short", &program), workers);
    let spec = JobSpec { checkpoint_every_ms: Some(100), templates: number % 5 != 4, ..spec };
    let deaths = Vec::from_iter((number % 3 == 2).then_some(number % 60));
    Plan { spec, work: Work::Random(program), deaths }
}

pub(super) fn ocean(load: &Load, workers: u32, number: u64) -> Plan {
    let mut ocean = Ocean::new(Size { x: 2 * workers, y: 4 }, number);
    (ocean.state_mib, ocean.drift) = (load.state_mib, 20.0);
    ocean.steering = if number % 2 == 1 { Steering::Read } else { Steering::Unread };
    let spec = spec(load, format!("ocean-{}.{number}", load.seed), workers);
    Plan { spec, work: Work::Ocean(ocean), deaths: Vec::new() }
}

fn name(kind: &str, program: &Program) -> String {
    format!("{kind}{}{}", if program.has_dead_fields { DEAD_FIELDS } else { "-" }, program.seed)
}

fn spec(load: &Load, name: String, workers: u32) -> JobSpec {
    let checkpoint_every_ms = Some(load.checkpoint_every_ms);
    JobSpec { workers: Some(workers), checkpoint_every_ms, ..job_spec(name) }
}

/// Whether a program has most of the partitions that it may, and checks many inputs in each.
fn is_busy(program: &Program) -> bool {
    let (audit, mut kernels) = (Arc::<Audit>::default(), Default::default());
    stencil_programs::register(&mut kernels, audit.clone());
    let mut job = Job::reference(Arc::new(kernels));
    let trial = Program { iterations: 4, sleep_us_max: 0, ..*program };
    trial.drive(&mut job, &mut drop).expect("the reference runs every program");
    let partitions = job.structure().partitions().len() as u64;
    partitions * 3 >= u64::from(program.partitions_max) * 2
        && (30..120).contains(&(audit.checked() / partitions))
}

impl Work {
    /// Issues all but the finish, and shows `told` each answer. Asks `goes_on` before each
    /// iteration, though only a random program can stop there. The reference run is not `paced`.
    pub fn drive(
        &self,
        job: &mut Job,
        paced: bool,
        told: &mut dyn FnMut(JobFact),
        goes_on: &mut dyn FnMut(&mut Job) -> Result<bool>,
    ) -> Result<()> {
        match self {
            Self::Random(program) => {
                let sleep_us_max = if paced { program.sleep_us_max } else { 0 };
                let mut fetches = 0;
                let mut told = |answer| match answer {
                    Answer::Value(id, value) => told(JobFact::Value(id, value)),
                    Answer::Data(field, iteration, digest) => {
                        fetches += 1;
                        let label = format!("fetch {fetches}: field {field} at {iteration}");
                        told(JobFact::Data(label, digest));
                    }
                };
                Program { sleep_us_max, ..*program }.drive_while(job, &mut told, goes_on)
            }
            Self::Ocean(ocean) => {
                let mut pace = Pace::default();
                (pace.task_us, pace.burn) = (if paced { 500.0 } else { 0.0 }, Burn::Wait);
                let digest =
                    ocean.drive(job, pace, OCEAN_STEPS, &mut |job| goes_on(job).map(|_| true))?;
                told(JobFact::Data("digest".into(), xxh3_64(digest.as_bytes())));
                Ok(())
            }
        }
    }
}
