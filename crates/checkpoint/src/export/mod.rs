//! An export is a saved checkpoint on shared storage, from which any cluster can resume.
//!
//! An export is a folder of packs and a marker. Nodes write the packs side by side, and then one of
//! them checks that all are there and writes the marker. A folder with no sound marker is no export.
//! The leader drives this with an [`Export`], and the way back with an [`Import`].

mod errands;
mod files;
mod marker;
mod plans;

use std::path::PathBuf;

pub use self::files::find;
pub(crate) use self::files::run_errand;
pub use self::marker::Marker;
pub use self::plans::{Export, Import, Step};

/// Why an export could not be written or read.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum ExportError {
    #[error("{} holds no whole export; name the folder that `stencil export` was given", .0.display())]
    NoExport(PathBuf),
    #[error("{} holds exports of several jobs ({}); name the job", .0.display(), .1.join(", "))]
    SeveralJobs(PathBuf, Vec<String>),
    #[error("{} is damaged: {}; resume from an older export, by naming its own folder", .0.display(), .1)]
    Damaged(PathBuf, String),
    #[error("cannot use {}: {}; every machine must reach the folder under this path", .0.display(), .1)]
    Unusable(PathBuf, String),
}
