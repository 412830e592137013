//! What a driver and the leader stream to each other once the job is open.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stencil_model::files::Version;
use stencil_model::{
    Iteration, RestartPoint, Scalar, Selection, Slice, Statement, StatementId, Structure, ValueId,
};

use super::{FileNews, Outcome, Refusal, Results};
use crate::export::Contents;
use crate::status::Traffic;
use crate::*;

/// How many statements a driver may have sent beyond those that are committed.
pub const RUN_AHEAD_MAX: u64 = 8192;

/// How many pages of its [withheld answers](WithheldAnswer) a driver may send, from
/// [`Progress::withheld_page`] on.
pub const PAGES_AHEAD_MAX: u64 = 16;

/// A driver's wish to read a field.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fetch {
    /// How many statements come before it.
    pub after: StatementId,
    /// What it reads.
    pub selection: Selection,
}

/// A part of the [record](crate::record) that only the driver which fetched it has, until it is stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WithheldAnswer {
    /// The fetch that gave it.
    pub fetch: Fetch,
    /// Its bytes in the record. They are padded, so that they end with a page.
    pub place: Range<u64>,
    /// Their hash, without the padding.
    pub digest: u64,
}

/// What a driver learns when it opens a job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opened {
    /// The job.
    pub job: JobId,
    /// What tells it from any other job, even one that was given the same id.
    pub incarnation: Incarnation,
    /// This driver's place among the job's.
    pub driver: DriverNumber,
    /// What came before this driver. It is left empty once the driver has issued a statement.
    pub past: Arc<Past>,
    /// The kernels compiled into the cluster's workers, unless none has connected yet.
    pub builtins: Option<Vec<String>>,
    /// The automatic tile counts that an earlier driver chose, if they are in the log.
    pub auto_tiles: Option<Vec<u32>>,
    /// The name of each table of a mesh that is in the log, and how many parts the mesh has.
    pub mesh_parts: Vec<(String, u32)>,
    /// The cluster's timeouts, which say when a silent leader is overdue.
    pub timeouts: crate::Timeouts,
    /// How far the job has come.
    pub logged: Logged,
}

pub use crate::node::UNDONE;

/// How far a job has come, by a leader that a quorum has just confirmed. Unless the log has lost
/// commits, that is at least as far as any earlier [`Progress`] said.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Logged {
    /// How many statements are in the log.
    pub accepted: StatementId,
    /// How many statements every worker has finished.
    pub committed: StatementId,
    /// The first page that the cluster needs from a driver, if an answer is withheld.
    pub withheld_page: Option<u64>,
}

/// Orders a job's drivers, so that storage which they share can refuse one that was replaced.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DriverNumber {
    /// Each leader's drivers have their own, since its log may be old, and lack some drivers. Numbers
    /// of different series cannot be compared.
    pub series: u64,
    /// Each driver has a higher one than those before it.
    pub number: u64,
    /// The series that came before in this log, the latest first.
    #[serde(default, deserialize_with = "stencil_formats::since::<4, _, _>")]
    pub earlier_series: Vec<u64>,
}

/// A place in a job's stream, as totals over the statements before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bookmark {
    /// How many iterations they ended.
    pub iteration: Iteration,
    /// How many values they made.
    pub value: ValueId,
    /// How many bytes they take in the [record](crate::record).
    pub record: u64,
}

/// What a driver must catch up with before it issues statements of its own.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Past {
    /// How many statements are logged. The driver's own are numbered from here.
    pub logged: StatementId,
    /// Where they end.
    pub end: Bookmark,
    /// The size of the record's pages.
    pub record_page_bytes: u64,
    /// The code, kernels and subsets that they leave declared, and nothing else.
    pub on_demand: Structure,
    /// Where the first restart point ends. The record may lack what lies from there to the newest.
    pub first_point: Option<Bookmark>,
    /// The newest restart point.
    pub newest_point: Option<LoggedPoint>,
    /// The export that the job was resumed from.
    pub origin: Option<Arc<Origin>>,
    /// The answers that earlier drivers took with them. The job waits at each until it is stored.
    pub withheld: Vec<WithheldAnswer>,
    /// The files that this driver must leave alone until it has caught up.
    pub results: Results,
}

/// What a job of format 5 or earlier knew of the files that its kernels read. Its log is applied as it
/// was then. A job of a later format stays `Unchanged`, since its inputs may not change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum InputFiles {
    /// No driver has changed them.
    #[default]
    Unchanged,
    /// They may have changed. A new driver must have all logged statements saved before it goes on.
    Changing,
    /// The same, but the job was retried or recovered, and runs nothing until its driver has caught
    /// up. That driver has then made the files what they were.
    AwaitDriver,
}

/// A restart point, and the job as it was there.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoggedPoint {
    /// Where it begins.
    pub at: Bookmark,
    /// The driver's variables.
    pub point: RestartPoint,
    /// The job's structure, without what is declared on demand. `None` if the point came with the
    /// job's export, which describes it.
    pub structure: Option<Arc<Structure>>,
}

/// The export that a job was resumed from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// Its own folder.
    pub folder: String,
    /// The folder that the user named: that one, or else the one in which it was the newest.
    pub named: String,
    /// What it holds.
    pub contents: Contents,
    /// Whether workers must find this very export there. An earlier format's job has not told them to,
    /// and a driver that is run again must repeat what it did tell them.
    #[serde(default, deserialize_with = "stencil_formats::since::<4, _, _>")]
    pub is_pinned: bool,
}

impl Origin {
    /// The configuration of the kernel that loads it: its folder, a NUL, and the name of its state.
    pub fn loader_config(&self) -> String {
        match self.is_pinned {
            true => format!("{}\0{}", self.folder, self.contents.description.state_name()),
            false => self.folder.clone(),
        }
    }
}

/// From a job's driver.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromDriver {
    /// The first message: send values from this one on.
    Watch(ValueId),
    /// Statements from this id on, with no gap. Those already logged are ignored. An arg may name a
    /// value only if that was made by one of the last [`RUN_AHEAD_MAX`] statements.
    Issue(StatementId, Vec<Statement>),
    /// Read a field after the last statement. The driver issues nothing more until it has the answer,
    /// and then issues [`Statement::Fetched`] before anything else but `Finish`. A driver that is run
    /// again also repeats the fetches of [`Past::withheld`].
    Fetch(Fetch),
    /// Fail the job, since its driver has.
    Fail(String),
    /// Answer with [`ToDriver::Traffic`].
    AskTraffic,
    /// This many more parts of a fetch have come, not counting its last. That makes room for others.
    Taken(u32),
    /// The driver is alive, even if it has nothing to say. A job whose driver is silent is suspended.
    Heartbeat {
        /// How many iterations it now expects the job to have, for those who watch.
        expected: Option<Iteration>,
    },
    /// Answer with [`ToDriver::Record`], as soon as the record is longer than this.
    ReadRecord(u64),
    /// The driver is blocked until it hears of this value, so its commit should not be postponed.
    Await {
        /// The value.
        value: ValueId,
    },
    /// The answer to [`ToDriver::WantPage`], or a page of a [`WithheldAnswer`].
    Page {
        /// The page's number.
        number: u64,
        /// All of its bytes, but for those that come before a withheld answer.
        bytes: Bytes,
    },
    /// The files of the [`ToDriver::CheckInputs`] with this number are as it says. The script now
    /// stands still, for as long as [`Progress::holds_script`] asks.
    InputsUnchanged(u64),
}

/// To a job's driver.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToDriver {
    /// Sent on every change, and at least once a [heartbeat](crate::Timeouts::heartbeat_ms).
    Progress(Progress),
    /// Part of the answer to the fetch after this many statements, and whether it is the last part.
    /// Parts come in any order, and after a rollback a slice may come twice.
    Fetched {
        /// How many statements came before the fetch.
        after: StatementId,
        /// The data.
        slices: Vec<Slice>,
        /// Whether this completes the answer.
        is_last: bool,
    },
    /// Something that the user should hear, such as that no checkpoint can be saved.
    Notice(String),
    /// This leader's traffic with the job's workers.
    Traffic(Traffic),
    /// What the job runs on. Sent once on each connection, when the job has started.
    Resources(Resources),
    /// The driver may not go on: it was replaced, or broke the protocol. The job is unchanged.
    Refused(Refusal),
    /// The job is over. Every value has been sent.
    Ended(Outcome),
    /// Some of the record's bytes, from this offset on.
    Record(u64, Bytes),
    /// No connected machine has the record's page with this number. A driver that has it answers.
    WantPage(u64),
    /// The addresses of the log's members, on each connection and whenever they change.
    Controllers(Vec<String>),
    /// What tasks have done with files: all of it on each connection, and then what is new.
    Files(Box<FileNews>),
    /// The job can go on only by repeating tasks that found these files. The number names the request.
    CheckInputs(u64, Vec<(String, Version)>),
}

/// What a job's automatic tiles are chosen for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resources {
    /// How many workers run it, not counting spares.
    pub workers: u32,
    /// How many cores they have together.
    pub cores: u32,
    /// The typical round trip between their machines; zero if they share one.
    pub round_trip_us: u32,
}

/// How far a job has come. Its counts are in the log, so none of them is ever taken back.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// How many statements are in the log.
    pub accepted: StatementId,
    /// How many statements every worker has finished. Their values have all been sent.
    pub committed: StatementId,
    /// How many iterations are committed.
    pub iterations: Iteration,
    /// The id of the first of `values`.
    pub first_value: ValueId,
    /// Values not yet sent on this connection.
    pub values: Vec<Scalar>,
    /// The worker cores that the job holds, spares included.
    pub cores: u32,
    /// The first page of the record that the cluster may still need from the driver.
    pub withheld_page: u64,
    /// Whether the driver should issue nothing, since the controllers hold too much of what it has.
    pub is_full: bool,
    /// The job's attempt, unless its workers are repeating committed statements. A rollback changes it.
    pub steady_attempt: Option<Attempt>,
    /// Whether the last [`ToDriver::CheckInputs`] stands, or its tasks may yet be repeated.
    pub holds_script: bool,
}
