//! An export is a saved checkpoint on shared storage, from which any cluster can resume.
//!
//! An export is a Zarr group, with a description beside its arrays. Nodes write the arrays side by
//! side from their stores. One of them then checks that every file is there, and writes the
//! description. A folder without one is no export. The leader drives this with an [`Export`].
//!
//! On the way back, workers read their own partitions with the [`Loader`] kernel, so a job may have
//! any number of machines and any tiling. Only the record goes into the stores, by an [`Import`].
//! `docs/checkpoints.md` has the format.

mod arrays;
mod blocks;
mod checksums;
mod files;
mod folders;
mod loader;
mod meshed;
mod metadata;
mod modes;
mod names;
mod plans;
mod store_requests;
mod stream;
mod writing;

use std::path::{Path, PathBuf};

pub use self::files::FORMAT;
pub use self::folders::{choose, find};
pub use self::loader::Loader;
pub use self::plans::{Export, Import, Step};

/// Why an export could not be written or read.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum ExportError {
    #[error("{} holds no whole export; name the folder that `stencil export` was given", .0.display())]
    NoExport(PathBuf),
    #[error("{} holds exports of several jobs ({}); name the job, or one export's own folder", .0.display(), .1.join(", "))]
    SeveralJobs(PathBuf, Vec<String>),
    #[error("{} holds exports of which none is known to follow the others: {}; name the own folder of the one that you want, or move the others elsewhere", .0.display(), .1.join(", "))]
    SeveralRuns(PathBuf, Vec<String>),
    #[error("{} is an export, and others were written into it; name the own folder of one of those, or move them elsewhere", .0.display())]
    Nested(PathBuf),
    #[error("{} is damaged: {}; resume from an older export, by naming its own folder", .0.display(), .1)]
    Damaged(PathBuf, String),
    #[error("{} is in export format {}, and this release reads formats up to {FORMAT}; upgrade Stencil", .0.display(), .1)]
    NewerFormat(PathBuf, u32),
    #[error("cannot use {}: {}; every machine must reach the folder under this path", .0.display(), .1)]
    Unusable(PathBuf, String),
    #[error("{} holds another export than when the job was resumed; put that one back, or resume again", .0.display())]
    Replaced(PathBuf),
    #[error("cannot use this machine's store: {0}")]
    Store(#[from] crate::StoreError),
}

type Result<T, E = ExportError> = std::result::Result<T, E>;

fn unusable(path: &Path, why: impl std::fmt::Display) -> ExportError {
    ExportError::Unusable(path.to_owned(), why.to_string())
}

fn damaged(path: &Path, why: impl std::fmt::Display) -> ExportError {
    ExportError::Damaged(path.to_owned(), why.to_string())
}
