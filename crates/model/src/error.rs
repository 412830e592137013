//! What can be wrong with a statement, and what can go wrong when it runs.

use derive_more::Display;
use serde::{Deserialize, Serialize};

use crate::{Iteration, PartitionId};

/// Why a statement is rejected. It has changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum ModelError {
    #[error("{kind} {id} is not declared in this job; declare it on this job before using it")]
    Undeclared { kind: &'static str, id: u64 },
    #[error("the kernel `{0}` names code that was not shipped; ship the code first")]
    MissingCode(String),
    #[error("the job already has a field called `{0}`; reuse it, or pick another name")]
    DuplicateField(String),
    #[error("`{kernel}` writes `{field}` twice; list it once")]
    WrittenTwice { kernel: String, field: String },
    #[error(
        "`{kernel}` both reads and writes `{field}`; list it only as written, which can be read too"
    )]
    ReadAndWritten { kernel: String, field: String },
    #[error("`{kernel}` lists the halos of `{field}` twice; list them once")]
    HaloTwice { kernel: String, field: String },
    #[error(
        "`{kernel}` reads halos of the tiled field `{field}` through another topology; use the grid that it is tiled on"
    )]
    ForeignGrid { kernel: String, field: String },
    #[error(
        "`{kernel}` reads halos of the tiled field `{field}`, which arrive in its margins; list it as read or written too"
    )]
    HaloWithoutField { kernel: String, field: String },
    #[error(
        "{0}, so the answer would depend on the tiles, which this job leaves to Stencil; give its grids a fixed number of tiles instead"
    )]
    NeedsFixedTiles(String),
    #[error(
        "`{kernel}` is given `{first}` and `{second}`, whose tiles cover different parts of the domain; declare both on one grid, as staggered if one has an extra row or column, or on grids with the same `tiles` whose edges line up"
    )]
    UnlikeTilings { kernel: String, first: String, second: String },
    #[error(
        "`{kernel}` takes `{field}` as an output, whose old contents are discarded, but also needs them for halos or messages; list it as written instead"
    )]
    BadOutput { kernel: String, field: String },
    #[error("bad grid: {0}")]
    BadGrid(&'static str),
    #[error("bad shape for `{field}`: {why}")]
    BadShape { field: String, why: &'static str },
    #[error("partition {0} is not in the job; add it first")]
    UnknownPartition(PartitionId),
    #[error("partition {0} is in the job already, or is listed twice")]
    DuplicatePartition(PartitionId),
    #[error("the cost given for partition {0} must be a finite number, and not negative")]
    BadCostHint(PartitionId),
    #[error("a grid's edges follow from its tiles; add or remove partitions, or use a graph")]
    EdgeOnGrid,
    #[error("`{field}` needs {expected} in partition {partition}, but was given {given} bytes")]
    WrongSize { field: String, partition: PartitionId, expected: String, given: usize },
    #[error("that would make {count} {what}, and at most {most} are allowed; {remedy}")]
    TooMany { count: u64, what: &'static str, most: u64, remedy: &'static str },
    #[error("malformed statement: {0}")]
    Malformed(&'static str),
}

/// A task, or a whole launch, as a person would name it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Display)]
#[display("kernel `{kernel}`{} at iteration {iteration}", in_partition(*partition))]
pub struct Place {
    /// The kernel's name.
    pub kernel: String,
    /// The partition, unless the whole launch is meant.
    pub partition: Option<PartitionId>,
    /// The iteration.
    pub iteration: Iteration,
}

fn in_partition(partition: Option<PartitionId>) -> String {
    partition.map_or(String::new(), |it| format!(" in partition {it}"))
}

/// Why a job failed. Running it again would fail the same way.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs)]
pub enum Failure {
    #[error("{place} failed: {message}")]
    Kernel { place: Place, message: String },
    #[error("{place} crashed its worker {times} times: {how}")]
    Crashes { place: Place, times: u32, how: String },
    #[error(
        "{place} is not deterministic, or reads from a kernel or a file that has changed: a replay, \
         after a failure or to balance the job, gave another result than the one that was already reported, fetched or written; seed \
         random numbers from the task, keep no state between tasks, and leave input files alone"
    )]
    NotDeterministic { place: Place },
    #[error(
        "a loop at iteration {iteration} had not converged after {rounds} rounds; loosen its test or raise its limit"
    )]
    NotConverged { iteration: Iteration, rounds: u32 },
    #[error("the driver issued an invalid statement: {0}")]
    Invalid(String),
    #[error("the driver failed: {0}")]
    Driver(String),
    #[error("the job does not fit in memory: {0}")]
    DoesNotFit(String),
    #[error("the job cannot be recovered: {0}")]
    Unrecoverable(String),
    #[error(
        "a worker ended {times} times ({how}) while all of these tasks were running, and nothing \
         tells which is to blame: {}; workers with one core each would tell",
        .places.iter().map(Place::to_string).collect::<Vec<_>>().join(", ")
    )]
    CrashesAmong { places: Vec<Place>, times: u32, how: String },
    #[error(
        "{place} would give other bits than on the driver's machine, because every machine of the \
         cluster differs from that one; for example in {difference}. Install the same versions \
         everywhere, hold the driver to older processors with `stencil run --cpu LEVEL`, run it on \
         a worker's machine with `stencil submit`, or set \
         STENCIL_COMPARE_MACHINES=0 for the driver to accept differences in the last bits"
    )]
    UnlikeMachines { place: Place, difference: String },
    #[error("{0}")]
    Files(String),
    #[error(
        "Stencil was upgraded, and a job runs only under the release that began it. If it has a \
         checkpoint, write that with `stencil export`, and give its driver `--resume-from`"
    )]
    Upgraded,
}

/// Why a kernel could not be loaded, or why its task failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct KernelError {
    /// The reason; or, for an unlike machine, what differs.
    pub message: String,
    /// Whether the kernel is sound, but this machine would give other bits than the driver's.
    pub is_machine_unlike: bool,
    /// Whether its terms have a shape with several meanings, which on other cells it may not have.
    pub is_ambiguous: bool,
}

impl KernelError {
    /// The limit on a message. It leaves room for a long traceback, but the text goes into the
    /// controllers' log and into every status.
    const BYTES_MAX: usize = 64 << 10;

    /// The kernel must run elsewhere, because this machine differs from the driver's in `what`.
    pub fn unlike_machine(what: String) -> Self {
        Self { is_machine_unlike: true, ..what.into() }
    }

    /// The kernel must say what its terms are.
    pub fn ambiguous(why: String) -> Self {
        Self { is_ambiguous: true, ..why.into() }
    }

    /// The failure of a job in which this error happened at `place`.
    pub fn at(self, place: Place) -> Failure {
        match self.is_machine_unlike {
            true => Failure::UnlikeMachines { place, difference: self.message },
            false => Failure::Kernel { place, message: self.message },
        }
    }

    /// Drops the middle of a text that is too long.
    pub(crate) fn shortened(self) -> Self {
        let (text, half) = (&self.message, Self::BYTES_MAX / 2);
        if text.len() <= Self::BYTES_MAX {
            return self;
        }
        let head = &text[..text.floor_char_boundary(half)];
        let tail = &text[text.ceil_char_boundary(text.len() - half)..];
        Self { message: format!("{head}...{tail}"), ..self }
    }
}

impl<T: Into<String>> From<T> for KernelError {
    fn from(message: T) -> Self {
        Self { message: message.into(), is_machine_unlike: false, is_ambiguous: false }
    }
}
