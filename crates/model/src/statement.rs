//! The statements that a driver issues.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::files::Version;
use crate::{
    Arithmetic, Change, Channel, FieldId, Iteration, KernelId, PartitionId, Reduce, Register,
    Scalar, Selection, SetId, Slice, ValueId,
};

/// One entry in a job's stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Statement {
    /// Declares something, or edits the graph.
    Change(Change),
    /// Overwrites a field in some partitions, in ascending order. A large piece takes a statement for
    /// each of its slices, of which the first clears it.
    Upload(FieldId, Vec<Slice>),
    /// Runs launches.
    Block(Block),
    /// Records what the driver fetched here, for a driver that is run again. It changes nothing.
    Fetched(Answer),
    /// Ends the job.
    Finish,
    /// Records the driver's own variables, so that a driver that is run again can begin here. It
    /// changes nothing.
    RestartPoint(RestartPoint),
    /// Announces the statements that load an export.
    Import {
        /// The export's iteration, which becomes the job's.
        iteration: Iteration,
        /// How many statements follow before the job has all that the export holds.
        statements: u64,
    },
    /// Says what the driver has done with files since the last block. It changes no field.
    Files(Vec<FileNote>),
}

/// What a driver says about files. Where a note has `known`, the driver had been told of all that
/// tasks did with files before that place in the job's record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum FileNote {
    /// No later task may begin until every earlier one has ended, in a replay too.
    Barrier,
    /// It does nothing from its launches of these kernels in the next block until those have run.
    Awaited(Vec<KernelId>),
    /// It has used this absolute path. A lasting use may be repeated until it is stated again.
    Used { path: String, how: DriverUse, known: u64, is_lasting: bool },
    /// It may have used any path; and, if that is lasting, may do so at any later time.
    Unobserved { known: u64, is_lasting: bool },
    /// The folder at this absolute path holds an output of the job.
    Output(String),
    /// The next restart point holds the file at this absolute path, so a rerun may overwrite it.
    Restorable(String),
    /// Only the logs of format 1 hold this, and it has no effect.
    Outdated(String),
    /// Its next change of this path keeps the old bytes. A resumed driver says which those were.
    InPlace { path: String, base: Option<Version> },
    /// It has these files open now, so a rollback must not put others in their place.
    Held(Vec<String>),
}

/// How a driver has used a path. A change has the version that later tasks must find, if it is known.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DriverUse {
    /// It has looked at the file, or listed the folder.
    Read,
    /// It has added to the file, or changed the names in the folder.
    Added(Option<Version>),
    /// It has changed it in any other way.
    Written(Option<Version>),
}

/// The folder that an absolute path is in.
pub fn folder_of(path: &str) -> &str {
    path.rfind('/').map_or(path, |end| &path[..end.max(1)])
}

/// The answer to one fetch, encoded as entries of the job's record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// The entries themselves.
    Included(Bytes),
    /// They are too large for the log, so the driver sends them to the stores in the background.
    Withheld {
        /// What was fetched.
        selection: Selection,
        /// The size of the entries.
        bytes: u64,
        /// Their hash, with which the answer is compared if it must be fetched again.
        digest: u64,
    },
}

/// A driver's own variables, as they are between two blocks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestartPoint {
    /// The variables, in a form of the driver's choosing.
    pub data: Bytes,
    /// The scalars that the driver holds, whether or not it has read them.
    pub args: Vec<Arg>,
    /// For each of `args`, the value that the driver knows it as, or `None` for a literal.
    pub handles: Vec<Option<ValueId>>,
    /// The partitions that the resumable loop has added or removed, in ascending order.
    pub edited: Vec<PartitionId>,
}

impl Statement {
    /// Its inputs. Replacing a value among them by the equal literal does not change its meaning.
    pub fn args_mut(&mut self) -> &mut [Arg] {
        match self {
            Self::Block(Block { args, .. }) | Self::RestartPoint(RestartPoint { args, .. }) => args,
            _ => &mut [],
        }
    }
}

/// The launches between two cuts: iteration ends, blocking reads, or statements of other kinds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    /// What stays the same when the block recurs.
    pub body: Body,
    /// What may differ each time.
    pub args: Vec<Arg>,
    /// Whether an iteration ends with this block.
    pub ends_iteration: bool,
    /// What a driver that is run again compares with its own block.
    pub fingerprint: Fingerprint,
}

/// Digests of what a block does, which do not depend on how its driver has numbered or encoded things.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    /// A digest of its kernels' code and settings, and of its ops, but not of the arguments and captured
    /// data of launches that reduce nothing. In earlier exports it covers only the code and settings.
    pub code: u32,
    /// A digest of its ops, their fields and arguments, and the data that its kernels
    /// capture.
    pub data: u32,
}

/// A block's structure.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Body {
    /// The ops, in the order in which they run.
    pub ops: Vec<Op>,
    /// How many registers the ops may set. They are [zero](Scalar::default) when the block begins, and
    /// become the job's next values when it ends.
    pub registers: u32,
}

/// An input to a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Arg {
    /// Given by the driver.
    Literal(Scalar),
    /// Made by an earlier block, and passed on unread.
    Value(ValueId),
}

/// Where an op finds a scalar.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Operand {
    /// An index into [`Block::args`].
    Arg(u32),
    /// Set by an earlier op of this block.
    Register(Register),
    /// The same in every run of the block, and so sent to workers only with its template.
    Constant(Scalar),
}

/// One thing that a block does.
///
/// Control flow is structured. `Begin` and `End` nest like brackets, and enclose a *scope*. `End` may
/// jump back to the start of its scope, and `Break` may jump forward out of one. So a `while` loop
/// is a scope that begins with a break, and an `if` is the same with only one round.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Op {
    /// Runs a kernel over partitions.
    Launch(Launch),
    /// Sets a register.
    Compute(Compute),
    /// Begins a scope.
    Begin,
    /// Ends the innermost scope, or begins its next round.
    End(Until),
    /// May leave a scope.
    Break(Break),
    /// Appends a scalar to a history.
    Record(Record),
}

/// One kernel over a set of partitions. Every task reads the state from before the launch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Launch {
    /// What to run.
    pub kernel: KernelId,
    /// Where to run it; everywhere if `None`.
    pub over: Option<SetId>,
    /// Fields that it only reads.
    pub reads: Vec<FieldId>,
    /// Fields that it reads and changes in place.
    pub writes: Vec<FieldId>,
    /// Fields that it reads from neighbours. A tiled one must also be in `reads` or `writes`,
    /// and has its margins filled.
    pub halos: Vec<Channel>,
    /// Tiled fields whose margins it may use with no exchange, as work space if it writes the field.
    /// Each task finds them [blank](crate::Tile::blank_margins), or zero in an output. The margins
    /// of a field that is neither here nor in `halos` hold nothing that can be relied on.
    pub padded: Vec<FieldId>,
    /// The fields in `writes` whose old contents are not needed. Each task finds them as declared:
    /// zero or empty.
    pub outputs: Vec<FieldId>,
    /// The fields of `halos` that hold messages. Receiving takes messages out of them.
    pub receives: Vec<FieldId>,
    /// Scalars that every task is given.
    pub params: Vec<Operand>,
    /// What its tasks contribute to, and where each result goes.
    pub reductions: Vec<(Reduce, Register)>,
    /// Whether its tasks must be given whole tiles even where those are automatic, because they
    /// store or audit tiles. What such a launch computes may depend on the tiles.
    pub whole_tiles: bool,
}

impl Launch {
    /// The fields whose contents from before it can affect its tasks.
    pub fn inputs(&self) -> impl Iterator<Item = FieldId> {
        let updated = self.writes.iter().filter(|field| !self.outputs.contains(field));
        let seen = self.halos.iter().map(|channel| &channel.field);
        self.reads.iter().chain(updated).chain(seen).copied()
    }

    /// Whether its tasks may use the margins of the tiled `field`.
    pub fn shows_margins(&self, field: FieldId) -> bool {
        self.padded.contains(&field) || self.halos.iter().any(|channel| channel.field == field)
    }

    /// The fields whose margins must be made blank before each task.
    pub fn blanked(&self) -> impl Iterator<Item = FieldId> {
        self.padded.iter().filter(|field| !self.outputs.contains(field)).copied()
    }

    /// The fields that may be different after it, even in partitions where it does not run.
    pub fn changes(&self) -> impl Iterator<Item = FieldId> {
        self.writes.iter().chain(&self.receives).copied()
    }
}

/// Arithmetic on scalars, so that a reduced value can be used without the driver reading it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Compute {
    /// The operation.
    pub arithmetic: Arithmetic,
    /// Its inputs. One that takes a single input ignores the second.
    pub operands: [Operand; 2],
    /// Where the result goes.
    pub out: Register,
}

/// The test at the end of a scope.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Until {
    /// The loop ends when this [is true](Scalar::is_true).
    pub done: Operand,
    /// The job fails if the loop has not ended after this many rounds.
    pub rounds_max: u32,
}

/// A conditional jump to just after the end of an enclosing scope.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Break {
    /// The jump is taken if this [is true](Scalar::is_true).
    pub condition: Operand,
    /// Which scope it leaves, as the number of scopes that enclose that one.
    pub depth: u32,
}

/// Appends to a history, which is a run of registers: a count, and then `limit` slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Record {
    /// What to append.
    pub value: Operand,
    /// Counts the appended values, including those for which there was no slot.
    pub count: Register,
    /// How many slots follow the count.
    pub limit: u32,
}

impl Record {
    /// Every slot goes through the controllers' log, even an empty one, so their number is bounded.
    pub const LIMIT_MAX: u32 = 10_000;

    /// The count and the slots.
    pub fn registers(&self) -> impl Iterator<Item = Register> + use<> {
        (self.count.0..=self.count.0.saturating_add(self.limit)).map(Register)
    }

    /// Given the count so far, the slot for the next value if there is one, and the new count.
    pub fn next(&self, count: Scalar) -> (Option<Register>, Scalar) {
        let count = count.u64().saturating_add(1);
        let slot = (count <= self.limit.into()).then(|| Register(self.count.0 + count as u32));
        (slot, count.into())
    }
}

impl Body {
    /// How many of its launches write a field.
    pub fn writers(&self) -> u32 {
        self.launches().filter(|launch| !launch.writes.is_empty()).count() as u32
    }

    /// The launches, in order of appearance.
    pub fn launches(&self) -> impl Iterator<Item = &Launch> {
        self.ops
            .iter()
            .filter_map(|op| if let Op::Launch(launch) = op { Some(launch) } else { None })
    }
}
