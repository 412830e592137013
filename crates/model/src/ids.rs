//! Typed numbers, so that one kind cannot be passed for another.

/// Defines number types with their own names.
#[macro_export]
macro_rules! id_type {
    ($($(#[$doc:meta])* $name:ident($int:ty))*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(serde::Serialize, serde::Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $int);

        impl $name {
            /// The number after this one.
            #[must_use]
            pub fn next(self) -> Self {
                Self(self.0 + 1)
            }

            /// This number as an index into a list.
            pub fn index(self) -> usize {
                self.0 as usize
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.fmt(f)
            }
        }
    )*};
}

id_type! {
    /// A partition. On a grid it is the tile's row-major index, so land leaves gaps.
    PartitionId(u32)
    /// A field, numbered in order of declaration.
    FieldId(u32)
    /// A topology, numbered in order of declaration.
    TopologyId(u32)
    /// A kernel, numbered in order of declaration.
    KernelId(u32)
    /// A named subset of the partitions, numbered in order of declaration.
    SetId(u32)
    /// A scalar variable inside one block.
    Register(u32)
    /// What a register held when its block ended. The job's blocks number theirs in one sequence.
    ValueId(u64)
    /// A statement's place in its job's stream; equally, the count of statements before it.
    StatementId(u64)
    /// A count of finished iterations; equally, the number of the one in progress, from zero.
    Iteration(u64)
}

/// One run of a launch. It is the same after any rollback, and no other in its job shares it.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct Serial {
    /// Where its block's entry begins in the job's record.
    pub block: u64,
    /// How many launches that block has run before it, with loops unrolled.
    pub launch: u64,
}
