//! Random programs that check a cluster against the reference run.
//!
//! A seed decides everything: grids and graphs, fields of every layout, launches over subsets,
//! reductions that are read or passed on, nested loops, branches, uploads, fetches and edits.
//! Every bit that a task writes depends on all that it reads. Each word also carries a stamp of
//! who wrote it and when, so a task that is given a wrong version says so itself, even one whose
//! result is later thrown away.
//!
//! ```
//! use stencil_programs::Program;
//!
//! let program = Program::new(7);
//! // To check a cluster, compare with `program.run(cluster.open(spec)?)?`.
//! assert_eq!(program.reference()?, program.reference()?);
//! # Ok::<(), stencil_client::Error>(())
//! ```

mod audit;
mod auto_tiles;
mod dead_fields;
mod driver;
mod input_monitor;
mod kernel;
mod mix;
mod plan;
mod script;
mod stamp;
mod world;

use std::sync::Arc;

pub use audit::{Audit, WRONG_INPUT};
pub use dead_fields::dead_fields;
pub use input_monitor::{FIRST_TASK, FirstTask, INPUT_MONITOR, InputMonitor};
pub use kernel::BLEND;
pub use mix::MIX;
pub use script::{Call, record};
use stencil_client::model::{FieldId, Iteration, Registry, Scalar, ValueId};
use stencil_client::{Job, Result};

/// One random program.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Program {
    /// Decides what it does.
    pub seed: u64,
    /// How many iterations it runs.
    pub iterations: u64,
    /// Roughly the most partitions that it has.
    pub partitions_max: u32,
    /// The longest that a task sleeps, in microseconds. Sleeps vary, which shuffles the order of
    /// tasks, and change no answer.
    pub sleep_us_max: u64,
    /// Whether some fields are scratch, and launches take others as outputs, so that checkpoints
    /// leave them out.
    pub has_dead_fields: bool,
    /// Whether the workers also take branches, break from loops and record histories.
    pub has_branches: bool,
    /// Whether tiled fields have unsplit axes anywhere and halos of their own depth, and launches
    /// take padded views of them.
    pub has_layouts: bool,
    /// Whether it is instead a program on automatic tiles, for which the last four settings mean nothing.
    pub has_auto_tiles: bool,
}

/// One thing that a program's driver was told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    /// A value that it read.
    Value(ValueId, Scalar),
    /// The hash of a field that it fetched in this iteration.
    Data(FieldId, Iteration, u64),
}

impl Program {
    /// A small, short program.
    pub fn new(seed: u64) -> Self {
        Self {
            seed,
            iterations: 24,
            partitions_max: 24,
            sleep_us_max: 0,
            has_dead_fields: false,
            has_branches: false,
            has_layouts: false,
            has_auto_tiles: false,
        }
    }

    /// Issues the whole program but its finish, and shows `told` each answer as it comes. It ends
    /// by fetching every field.
    pub fn drive(&self, job: &mut Job, told: &mut dyn FnMut(Answer)) -> Result<()> {
        self.drive_while(job, told, &mut |_| Ok(true))
    }

    /// The same, but asks `goes_on` before each iteration. If it says no, the answers are those of
    /// the program with that many iterations.
    pub fn drive_while(
        &self,
        job: &mut Job,
        told: &mut dyn FnMut(Answer),
        goes_on: &mut dyn FnMut(&mut Job) -> Result<bool>,
    ) -> Result<()> {
        let drive = if self.has_auto_tiles { auto_tiles::drive } else { driver::drive };
        drive(self, job, told, goes_on)
    }

    /// Runs it to the end as `job`, and returns every answer.
    pub fn run(&self, mut job: Job) -> Result<Vec<Answer>> {
        let mut answers = Vec::new();
        self.drive(&mut job, &mut |answer| answers.push(answer))?;
        job.finish()?;
        Ok(answers)
    }

    /// For its job's spec: how many launches should share an exchange, however fast the network is.
    pub fn ghost_zones(&self) -> Option<u32> {
        self.has_auto_tiles.then_some(2 + (self.seed % 5) as u32)
    }

    /// The right answers.
    pub fn reference(&self) -> Result<Vec<Answer>> {
        Self { sleep_us_max: 0, ..*self }.run(Job::reference(Arc::new(kernels())))
    }

    /// What its driver asks of a cluster, with the right answers, for a simulator to play.
    pub fn script(&self) -> Result<Vec<Call>> {
        record(Arc::new(kernels()), |job| self.run(job).map(drop))
    }
}

/// Adds the programs' kernels, which count the inputs that they check in `audit`.
pub fn register(registry: &mut Registry, audit: Arc<Audit>) {
    kernel::register(registry, audit);
    registry.add(MIX, mix::Mix);
}

/// The programs' kernels alone.
pub fn kernels() -> Registry {
    let mut registry = Registry::default();
    register(&mut registry, Arc::default());
    registry
}
