//! How a launch's lists of fields and parameters become a function's positional arguments.

use serde::{Deserialize, Serialize};
use stencil_model::{
    Distribution, Dtype, FieldId, KernelError, KernelSpec, Link, Task, TopologyId,
};

/// The most axes that a kernel's argument can have.
pub const AXES_MAX: usize = 8;

/// One argument. Each `index` is into the launch's list of that kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Argument {
    /// A field to read. If `padded`, it is tiled and the kernel is shown its margins.
    Read { index: usize, padded: bool },
    /// A field to change.
    Write { index: usize, padded: bool },
    /// A written field of messages for readers in `topology`.
    Outbox { index: usize, topology: TopologyId, dtype: Dtype },
    /// What each neighbour shows of a field that is not tiled.
    Halos { index: usize, dtype: Dtype },
    /// A parameter that is a float, or a value, which may turn out to be an integer.
    Real { index: usize },
    /// A parameter that is an integer.
    Integer { index: usize },
    /// A small array whose items are consecutive parameters. Only `shape[..axes]` counts.
    Array { index: usize, dtype: Dtype, axes: usize, shape: [usize; AXES_MAX] },
    /// Where and when the task runs.
    Task,
    /// A generator of the partition's own, which two parameters name.
    Random { index: usize },
    /// An array with a draw for each item of a tiled field, which two parameters name.
    Noise { index: usize, like: FieldId, distribution: Distribution },
}

/// A kernel's arguments and results. Encoded, it is the [`KernelSpec::config`] of a shipped kernel.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature {
    /// In order.
    pub arguments: Vec<Argument>,
    /// For each reduction as the kernel counts them, its number of bins if it has any. Each bin is
    /// one of the launch's reductions.
    pub bins: Vec<Option<usize>>,
}

impl Signature {
    /// The bytes for [`KernelSpec::config`].
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a signature always encodes")
    }

    /// The indexes of the writes that the kernel gets as arrays.
    pub(crate) fn written(&self) -> impl Iterator<Item = usize> {
        self.arguments.iter().filter_map(|argument| match *argument {
            Argument::Write { index, .. } => Some(index),
            _ => None,
        })
    }

    pub(crate) fn of(spec: &KernelSpec) -> Result<Self, KernelError> {
        postcard::from_bytes(&spec.config).map_err(|_| "its config is not a signature".into())
    }
}

/// The links to those who read from the task's partition in `topology`.
pub(crate) fn readers<'a>(
    task: &Task<'a>,
    topology: TopologyId,
) -> impl Iterator<Item = &'a Link> + use<'a> {
    task.links.get(topology.index()).into_iter().flatten().filter(|link| link.sends)
}
