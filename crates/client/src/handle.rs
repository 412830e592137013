//! What a job hands out. Each handle knows its job, so that no other job takes it.

use std::sync::atomic::{AtomicU64, Ordering};

use stencil_model::{Edge, FieldId, KernelId, PartitionId, SetId, TopologyId, ValueId};

use crate::Misuse;

/// A loop or a branch. Of two in one process, the one that began later has the higher number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Scope(pub u64);

/// Where a handle may be used. The default belongs to no job.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Owner {
    /// Tells apart the jobs of one process.
    job: u64,
    /// For a value or a variable that a break may keep from being made, the scope that it ends with.
    pub scope: Option<Scope>,
}

impl Owner {
    pub fn unique() -> Self {
        Self { job: unique_number(), scope: None }
    }

    pub fn within(self, scope: Option<Scope>) -> Self {
        Self { scope, ..self }
    }
}

pub(crate) fn unique_number() -> u64 {
    static NEXT: AtomicU64 = AtomicU64::new(1);
    NEXT.fetch_add(1, Ordering::Relaxed)
}

macro_rules! handle {
    ($($(#[$doc:meta])* $name:ident($id:ty), $noun:literal)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
        pub struct $name(pub(crate) Owner, pub(crate) $id);

        impl $name {
            /// Its number in its job.
            pub fn id(self) -> $id {
                self.1
            }

            pub(crate) fn id_in(self, owner: Owner) -> Result<$id, Misuse> {
                if self.0.job == owner.job { Ok(self.1) } else { Err(Misuse::ForeignHandle($noun)) }
            }
        }
    )*};
}

handle! {
    /// A field of a job.
    FieldRef(FieldId), "field"
    /// A grid or graph of a job.
    TopologyRef(TopologyId), "topology"
    /// A kernel of a job.
    KernelRef(KernelId), "kernel"
    /// A subset of a job's partitions.
    SubsetRef(SetId), "subset"
    /// A scalar that the workers will make. [Read](crate::Job::read) it to wait for it, or pass it
    /// on unread and keep running. One made in a loop means that of the last round afterwards.
    Value(ValueId), "value"
    /// A scalar that can be assigned again, which carries it from one round of a loop to the next.
    Variable(usize), "variable"
}

impl Value {
    /// The scope after which it cannot be used, since a break from that may skip its making.
    pub fn scope(self) -> Option<Scope> {
        self.0.scope
    }
}

impl TopologyRef {
    /// The edge of this graph along which `to` reads from `from`.
    pub fn edge(self, from: PartitionId, to: PartitionId) -> Edge {
        Edge { topology: self.1, from, to }
    }
}
