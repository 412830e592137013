//! A launch as a driver describes it.

use std::ops::Range;

use stencil_model::{Reduce, Scalar};

use crate::{FieldRef, KernelRef, SubsetRef, TopologyRef, Value};

/// A scalar input: given by the driver, or made by the workers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, derive_more::From)]
pub enum Param {
    /// Given by the driver.
    #[from(Scalar, f64, u64, i64)]
    Literal(Scalar),
    /// Passed on unread.
    #[from]
    Value(Value),
}

/// One kernel over a set of partitions, for [`Job::launch`](crate::Job::launch). A task finds
/// each of its inputs at the index that it has here.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[must_use = "a launch does nothing until it is given to Job::launch"]
pub struct Launch {
    /// What to run.
    pub kernel: KernelRef,
    /// Where to run it; everywhere if `None`.
    pub over: Option<SubsetRef>,
    /// Fields that it only reads.
    pub reads: Vec<FieldRef>,
    /// Fields that it reads and changes in place.
    pub writes: Vec<FieldRef>,
    /// Those of `writes` whose old contents it does not need.
    pub outputs: Vec<FieldRef>,
    /// Fields that it reads from neighbours, and who those are.
    pub halos: Vec<(FieldRef, TopologyRef)>,
    /// Tiled fields whose margins it uses with no exchange.
    pub padded: Vec<FieldRef>,
    /// Scalars that every task is given.
    pub params: Vec<Param>,
    /// The ranges of `params` that are arrays.
    pub arrays: Vec<Range<usize>>,
    /// What its tasks contribute to.
    pub reductions: Vec<Reduce>,
    /// Whether tasks get whole tiles even where those are automatic. This is for launches that
    /// store or audit tiles; nothing then checks that their results are independent of the tiles.
    pub whole_tiles: bool,
    /// What stands for the kernel when a driver that is run again is compared with the job's record.
    /// With `None`, that is the kernel's declaration.
    pub captured: Option<Captured>,
}

/// Identifies a kernel whose declaration depends on what its driver has shipped before.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Captured {
    /// A digest of its code and settings.
    pub code: u64,
    /// A digest of the data that it captures.
    pub data: u64,
    /// How many of the launch's last parameters only encode that data, or may differ by driver.
    pub params: usize,
}

impl Launch {
    /// Runs `kernel` in every partition.
    pub fn new(kernel: KernelRef) -> Self {
        Self { kernel, ..Self::default() }
    }

    /// Runs only in the partitions of `subset`. Their neighbours outside it still supply halos.
    pub fn over(self, subset: SubsetRef) -> Self {
        Self { over: Some(subset), ..self }
    }

    /// Lets tasks read their own partition's `field`.
    pub fn reads(mut self, field: FieldRef) -> Self {
        self.reads.push(field);
        self
    }

    /// Lets tasks read and change their own partition's `field`.
    pub fn writes(mut self, field: FieldRef) -> Self {
        self.writes.push(field);
        self
    }

    /// Like [`Launch::writes`], but tasks find `field` zero, or empty, whatever it held before.
    pub fn overwrites(mut self, field: FieldRef) -> Self {
        self.outputs.push(field);
        self.writes(field)
    }

    /// Gives tasks the halos of `field` from their neighbours in `topology`, as they were before
    /// this launch. A tiled field gets them in its margins, so it must be read or written too.
    pub fn halos(mut self, field: FieldRef, topology: TopologyRef) -> Self {
        self.halos.push((field, topology));
        self
    }

    /// Lets tasks use the margins of a tiled `field` that they read or write, with no exchange. See
    /// [`Launch::padded`](stencil_model::Launch::padded) for what those hold.
    pub fn padded(mut self, field: FieldRef) -> Self {
        self.padded.push(field);
        self
    }

    /// Gives tasks a scalar. Changing it from one iteration to the next costs nothing.
    pub fn param(mut self, param: impl Into<Param>) -> Self {
        self.params.push(param.into());
        self
    }

    /// Gives tasks a small array, such as a launch's vector of values, as consecutive parameters.
    /// One that does not change from launch to launch is sent to workers only once.
    pub fn array(mut self, items: impl IntoIterator<Item = impl Into<Param>>) -> Self {
        let first = self.params.len();
        self.params.extend(items.into_iter().map(Into::into));
        self.arrays.push(first..self.params.len());
        self
    }

    /// Gives tasks two parameters that name a stream of [`Task::random`](stencil_model::Task::random).
    /// Take `stream` from [`Job::next_random_stream`](crate::Job::next_random_stream).
    pub fn random(self, seed: u64, stream: Param) -> Self {
        self.param(seed).param(stream)
    }

    /// Lets tasks contribute to a reduction, whose [`Value`] the launch returns.
    pub fn reduce(mut self, reduce: Reduce) -> Self {
        self.reductions.push(reduce);
        self
    }

    /// Lets tasks contribute to a vector, whose `bins` are consecutive reductions.
    pub fn reduce_to_bins(self, reduce: Reduce, bins: usize) -> Self {
        std::iter::repeat_n(reduce, bins).fold(self, Self::reduce)
    }
}

impl Param {
    /// Its bits, if the driver gave them itself.
    pub fn literal(self) -> Option<Scalar> {
        if let Self::Literal(scalar) = self { Some(scalar) } else { None }
    }
}
