//! What a test saw.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use serde::{Deserialize, Serialize};
use stencil_model::{FieldId, Iteration, Pieces, Scalar, StatementId, ValueId};
use stencil_protocol::client::Outcome;
use stencil_protocol::status::Event;
use stencil_protocol::{Attempt, CheckpointId, JobId, MachineName, WorkerName};
use xxhash_rust::xxh3::Xxh3;

/// One client across its reconnections. A driver that is run again is a new one.
pub type Client = u32;

/// Facts, in the order in which they were seen. It describes a test that has run to its end.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct History {
    /// Each with its time in microseconds, by which only promise 9 is judged.
    pub facts: Vec<(u64, Fact)>,
}

/// One thing that a test did or saw.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fact {
    /// A fault was injected or healed.
    Fault(String),
    /// From here on no controller can commit anything (`true`), or one may again (`false`).
    /// Record `true` after the fault has taken hold, and `false` before healing it.
    Leaderless(bool),
    /// A request with this key is about to be sent, for the first time or again.
    Sent(String),
    /// What became of the latest sending of that request.
    Answered(String, Answer),
    /// How many times that request took effect, seen after every fault was healed.
    Applied(String, u32),
    /// A client was told something that no fault can excuse.
    Surprise(String),
    /// From here on a leader lists the nodes of these machines.
    Connected(BTreeSet<MachineName>),
    /// Something about the job of this name.
    Job(String, JobFact),
    /// The controller's traffic with one job's workers, in steady state.
    Traffic(Traffic),
    /// What one patch cost.
    Patch(PatchCost),
}

/// How a request ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Answer {
    Accepted,
    Refused,
    Unknown,
}

/// One thing seen about one job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum JobFact {
    /// Its id, which names its files.
    Id(JobId),
    /// The reference run's answers.
    Reference(Answers),
    /// By the reference run, a checkpoint in each of these iterations may leave out that field.
    DeadFields(BTreeSet<(Iteration, FieldId)>),
    /// A driver is about to send statements, which bring its count to this.
    Issued(StatementId),
    /// A driver heard that this many statements are in the log.
    Logged(StatementId),
    /// A client read how many iterations are committed. Polling may see the same number again.
    Progress { client: Client, iterations: Iteration },
    /// A client got the next event of the stream that it follows.
    Event { client: Client, event: Event },
    /// A driver got a value.
    Value(ValueId, Scalar),
    /// A driver got the data with this label, which has this [`digest`].
    Data(String, u64),
    /// A client heard how the job ended.
    Ended(Outcome),
    /// The job's loops ran this many rounds on the workers. It only shows what a test reached.
    Rounds(u64),
    /// The test cancelled the job, or tried to.
    Cancelled,
    /// The test lost messages without breaking their connection, which no fault does.
    Sabotaged,
    /// Instrumented kernels checked the inputs of this many tasks, and these were wrong.
    Inputs { checked: u64, wrong: Vec<String> },
    /// A leader listed these as the job's workers, when it had recovered this many times.
    Workers(u32, BTreeSet<WorkerName>),
    /// A task of this attempt ran in this iteration. Only each attempt's earliest matters.
    Ran(Attempt, Iteration),
    /// What was on the disks when this checkpoint was acknowledged. A copy that was synced, and
    /// that the test itself destroyed, counts too.
    Acknowledged(CheckpointId, Copies),
    /// This part of a saved checkpoint is needed no longer. These machines had dropped their copies
    /// earlier, through no doing of the test's.
    Released(String, BTreeSet<MachineName>),
    /// This machine gave this name to a copy that is not sound, and that the test had not touched.
    Torn(String, MachineName),
    /// What was on the disks of the newest checkpoint, after enough calm to rebuild lost copies.
    Rebuilt(Copies),
    /// The test destroyed every copy of part of the newest checkpoint. These machines had held one.
    Destroyed(BTreeSet<MachineName>),
    /// At the end of the test the job said that it waits for these machines.
    Waiting(Vec<MachineName>),
    /// Faults have stopped, or have settled into a state that promise 9 covers. From here on the
    /// job must get further at least once in each stretch of this length.
    Due { within_us: u64 },
    /// From here on it need not: faults have begun again, or it lacks work, workers or a copy.
    Excused,
    /// The job's kernels or its driver were computing for this long, in this attempt. That is no
    /// stall, unless a rollback then undoes it.
    Computed { attempt: Attempt, us: u64 },
}

/// For each part of a checkpoint, however the test names it, where a sound and synced copy is.
pub type Copies = BTreeMap<String, BTreeSet<MachineName>>;

/// What a job must give.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Answers {
    /// By [`ValueId`].
    pub values: Vec<Scalar>,
    /// The [`digest`] of each piece of data that the driver fetches, by label.
    pub data: BTreeMap<String, u64>,
    /// Whether the program is one that fails.
    pub fails: bool,
}

/// Compared with the others of its series: the same program at other sizes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Traffic {
    pub series: String,
    pub workers: u64,
    pub tasks_per_iteration: u64,
    pub messages_per_iteration: f64,
    pub bytes_per_iteration: f64,
}

/// Compared with the others of its series: the same kind of patch at other sizes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct PatchCost {
    pub series: String,
    pub partitions: u64,
    pub changed: u64,
    pub bytes: u64,
}

impl History {
    /// Adds a fact.
    pub fn record(&mut self, at_us: u64, fact: Fact) {
        self.facts.push((at_us, fact));
    }

    /// Adds a fact about a job.
    pub fn about(&mut self, at_us: u64, job: &str, fact: JobFact) {
        self.record(at_us, Fact::Job(job.to_owned(), fact));
    }

    /// Writes it as JSON, one fact a line.
    pub fn save(&self, path: &Path) -> std::io::Result<()> {
        let lines = self.facts.iter().map(|fact| Ok(serde_json::to_string(fact)? + "\n"));
        std::fs::write(path, lines.collect::<std::io::Result<String>>()?)
    }
}

/// A hash of every bit of some fetched data.
pub fn digest(pieces: &Pieces) -> u64 {
    let mut hasher = Xxh3::new();
    for (partition, bytes) in pieces {
        hasher.update(&partition.0.to_le_bytes());
        hasher.update(&(bytes.len() as u64).to_le_bytes());
        hasher.update(bytes);
    }
    hasher.digest()
}
