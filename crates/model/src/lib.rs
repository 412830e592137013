//! What a Stencil job means.
//!
//! A job is a stream of [`Statement`]s issued by a driver. Its meaning is those statements run one
//! after another, each [`Launch`] reading the state from before it. This crate defines the
//! statements, says which are valid, and defines what a [`Kernel`] sees. It knows nothing of
//! workers, templates or time.

mod buffer;
mod check;
mod coast;
mod dtype;
mod error;
mod exact_sum;
pub mod files;
mod flooding;
mod fold;
mod grid;
pub mod halo;
mod ids;
mod indexed;
mod kernel;
mod land;
mod limits;
mod link;
mod meshed;
pub mod messages;
mod non_finite;
mod part;
mod random;
mod reach;
mod reduction;
pub mod resident;
pub mod results;
mod rows;
mod scalar;
mod schema;
pub mod secrets;
mod statement;
mod structure;
mod terms;
mod tile;
mod tiled;
mod transfer;

pub use buffer::{Buffer, SharedMemory};
pub use coast::Coast;
pub use dtype::Dtype;
pub use error::{Failure, KernelError, ModelError, Place};
pub use exact_sum::ExactSum;
pub use flooding::run_and_flood;
pub use grid::{Fold, Grid, Side};
pub use halo::StoredLand;
pub use ids::*;
pub use indexed::{IndexLists, ListedNeighbour, ListedPart};
pub use kernel::{
    CHECKSUM_KERNEL, Debugging, Kernel, KernelLoader, Registry, ResidentKernel, Task,
};
pub use land::Land;
pub use limits::Limit;
pub use link::{Halo, Link};
pub use meshed::{MeshPiece, Meshed};
pub use part::{Part, RectangleChecks, depends_on_tiles};
pub use random::{Distribution, RandomStream};
pub use reach::Reach;
pub use reduction::{Accumulator, Reduce};
pub use scalar::{Arithmetic, Scalar};
pub use schema::*;
pub use statement::*;
pub use structure::{Change, CostHint, Edge, Edit, Structure};
pub use terms::{Contributor, Label, Terms};
pub use tile::{Rectangle, Tile};
pub use tiled::{Axis, Orientation, Tiled};
pub use transfer::{Indices, Pieces, Selection, Slice};
