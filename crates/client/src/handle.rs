//! What a job hands out. Each handle knows its job, so that no other job takes it.

use std::sync::atomic::{AtomicU64, Ordering};

use stencil_model::{Edge, FieldId, KernelId, PartitionId, SetId, TopologyId, ValueId};

use crate::Misuse;

/// Tells apart the jobs of one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Owner(u64);

impl Owner {
    pub fn unique() -> Self {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        Self(NEXT.fetch_add(1, Ordering::Relaxed))
    }
}

macro_rules! handle {
    ($(#[$doc:meta])* $name:ident($id:ty), $noun:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
        pub struct $name(pub(crate) Owner, pub(crate) $id);

        impl $name {
            /// Its number in its job.
            pub fn id(self) -> $id {
                self.1
            }

            pub(crate) fn id_in(self, owner: Owner) -> Result<$id, Misuse> {
                if self.0 == owner { Ok(self.1) } else { Err(Misuse::ForeignHandle($noun)) }
            }
        }
    };
}

handle! {
    /// A field of a job.
    FieldRef(FieldId), "field"
}
handle! {
    /// A grid or graph of a job.
    TopologyRef(TopologyId), "topology"
}
handle! {
    /// A kernel of a job.
    KernelRef(KernelId), "kernel"
}
handle! {
    /// A subset of a job's partitions.
    SubsetRef(SetId), "subset"
}
handle! {
    /// A scalar that the workers will make. [Read](crate::Job::read) it to wait for it, or pass it
    /// on unread and keep running. One made in a loop means that of the last round afterwards.
    Value(ValueId), "value"
}
handle! {
    /// A scalar that can be assigned again, which carries it from one round of a loop to the next.
    Variable(usize), "variable"
}

impl TopologyRef {
    /// The edge of this graph along which `to` reads from `from`.
    pub fn edge(self, from: PartitionId, to: PartitionId) -> Edge {
        Edge { topology: self.1, from, to }
    }
}
