//! What can go wrong with a store.

use std::io;

use rustix::io::Errno;
use stencil_model::PartitionId;

use crate::pack::Damage;

/// Why a store could not start, or could not store or read a pack.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// The folder is marked with this other cluster's id.
    #[error("it holds checkpoints of another cluster ({0}); use another folder, or empty this one")]
    OtherCluster(String),
    /// The folder is marked with this other format.
    #[error("it is in format {0}, from another release; run that release, or use another folder")]
    OtherVersion(String),
    /// A server could not use this folder.
    #[error("cannot keep checkpoints in {}: {}", .0.display(), .1)]
    Folder(std::path::PathBuf, Box<StoreError>),
    /// The disk has no room.
    #[error(
        "the disk is full; it needs room for two checkpoints of three machines' state, and up to \
         256 MiB to spare"
    )]
    Full,
    /// The disk failed in some other way.
    #[error("{0}; check the disk, and the folder's permissions")]
    Io(io::Error),
    /// The store does not hold the pack.
    #[error("there is no such pack here")]
    Missing,
    /// The pack is sound, but lacks a partition that was asked for.
    #[error("the pack does not hold partition {0}")]
    NoPartition(PartitionId),
    /// The bytes are not the pack.
    #[error("the pack is corrupt: {0}")]
    Corrupt(#[from] Damage),
    /// The network failed.
    #[error(transparent)]
    Net(#[from] stencil_net::Error),
    /// Another store said this.
    #[error("{0}")]
    Remote(String),
}

impl StoreError {
    /// Whether it comes from a shortage in this process, and so says nothing about a pack.
    pub(crate) fn is_shortage(&self) -> bool {
        let Self::Io(error) = self else { return false };
        matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM))
    }
}

impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::Full,
            io::ErrorKind::UnexpectedEof => Self::Corrupt(Damage::Length),
            _ => Self::Io(error),
        }
    }
}
