//! What a worker and its host say to each other.

use serde::{Deserialize, Serialize};
use stencil_model::{
    Accumulator, Coast, CodeHash, Dtype, Iteration, PartitionId, RandomStream, Rectangle, Reduce,
    Scalar,
};

/// Changes with anything in this file or in the mailbox. The host refuses to start on another.
pub const WIRE_VERSION: u32 = 11;

/// One task.
#[derive(Debug, Serialize, Deserialize)]
pub struct Request<'a> {
    /// Which function to call.
    pub kernel: CodeHash,
    /// What the user calls it.
    pub name: &'a str,
    /// The piece that [`Reply::NeedsCode`] asked for; else empty.
    #[serde(serialize_with = "in_bulk")]
    pub code: &'a [u8],
    /// Where the task runs.
    pub partition: PartitionId,
    /// Whether what it prints and logs is discarded.
    pub is_muted: bool,
    /// When it runs.
    pub iteration: Iteration,
    /// What to call it with.
    pub arguments: Vec<Given>,
    /// The land in its tile, if it has any and the task needs to know.
    pub coast: Option<Coast>,
    /// Its cells, if it is on a grid and reduces.
    pub cells: Option<Rectangle>,
    /// What its results contribute to.
    pub reductions: Vec<Reduce>,
    /// How those are grouped into results; see [`Signature::bins`](crate::Signature::bins).
    pub bins: Vec<Option<usize>>,
}

/// One argument.
#[derive(Debug, Serialize, Deserialize)]
pub enum Given {
    /// A field.
    Array(Array),
    /// A list that may be replaced.
    List(Array),
    /// Takes messages of this type for these readers.
    Outbox(Dtype, Vec<Neighbour>),
    /// What each neighbour shows.
    Halos(Vec<(Neighbour, Array)>),
    /// A parameter.
    Number(Scalar),
    /// A generator.
    Random(RandomStream),
    /// The task itself, with the start and end on each axis of its first tiled field's tile.
    Task(Vec<(usize, usize)>),
}

/// An array in the arena.
#[derive(Debug, Serialize, Deserialize)]
pub struct Array {
    /// Where its first item is.
    pub offset: usize,
    /// The type of its items.
    pub dtype: Dtype,
    /// Whether the kernel may change it.
    pub writable: bool,
    /// The length and the stride in bytes of each axis.
    pub axes: Vec<(usize, usize)>,
    /// A bit for each axis that is a grid's.
    pub split: u8,
}

/// What a kernel calls a neighbour.
#[derive(Debug, Serialize, Deserialize)]
pub enum Neighbour {
    /// On a graph: its id.
    Partition(PartitionId),
    /// On a grid: its offset on each axis.
    Offsets(Vec<i8>),
}

/// How a task ended.
#[derive(Debug, Serialize, Deserialize)]
pub enum Reply<'a> {
    /// The host needs this piece of the job's code, and then goes on with the same task.
    NeedsCode(CodeHash),
    /// The task has not begun, because this host would give other bits than the driver's machine.
    Unlike {
        /// What differs.
        difference: &'a str,
        /// A host that is started with these environment variables may not differ. An empty value
        /// unsets one.
        variables: Vec<(String, String)>,
    },
    /// With this traceback.
    Failed(&'a str),
    /// With terms that must say what they are, for this reason.
    Ambiguous(&'a str),
    /// With these contributions, and these results that could not be written in place.
    Done(Vec<Accumulator>, #[serde(borrow)] Vec<Output<'a>>),
    /// The task has not begun, because this host holds another version of code that a process can
    /// load only once. A new host holds none.
    Outdated,
}

/// A list's new contents, or a message.
#[derive(Debug, Serialize, Deserialize)]
pub struct Output<'a> {
    /// The position of the list or the outbox among the arguments.
    pub argument: usize,
    /// Which of the outbox's readers it is for.
    pub reader: usize,
    /// The items.
    #[serde(serialize_with = "in_bulk")]
    pub bytes: &'a [u8],
}

fn in_bulk<S: serde::Serializer>(bytes: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}
