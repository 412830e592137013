//! A member's folder: a `format` file that says whose it is, the log, and the newest snapshot.

mod disk;
pub(crate) mod folder;
mod log;
mod small_file;
pub(crate) mod snapshots;

use std::path::Path;
use std::sync::Arc;

pub(crate) use disk::Identity;
pub(crate) use log::LogStore;
pub(crate) use small_file::SmallFile;
pub(crate) use snapshots::Snapshots;

use crate::OpenError;

/// Opens and locks `dir`, for the controller at `address` in `cluster`, which may be its only one.
pub(crate) fn open(
    dir: &Path,
    cluster: &str,
    address: &str,
    is_lone: bool,
) -> Result<(LogStore, Arc<Snapshots>), OpenError> {
    folder::claim(dir, cluster, address, disk::Disk::create)?;
    let (disk, contents) = disk::Disk::open(dir, is_lone)?;
    let snapshots = Snapshots::open(dir)?;
    let covered = snapshots.meta().last_log_id;
    if contents.purged > covered {
        return Err(folder::damaged(dir, "the snapshot is missing or older than the log needs"));
    }
    if contents.identity.is_none() && covered.is_some() {
        return Err(folder::damaged(dir, "there is a snapshot but no log"));
    }
    folder::upgrade(dir, cluster, address)?;
    let log = LogStore::start(disk, contents).map_err(|error| folder::io_error(dir, error))?;
    Ok((log, Arc::new(snapshots)))
}
