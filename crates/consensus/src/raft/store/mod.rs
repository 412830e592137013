//! A member's folder: a `format` file that says whose it is, the log, and the newest snapshot.
//! Entries and snapshots are encrypted, under a key that is not in the folder.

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
use stencil_net::Access;

use crate::OpenError;

/// Opens and locks `dir`, for the controller at `address` in the cluster of `access`, which may have no other.
pub(crate) fn open(
    dir: &Path,
    access: &Access,
    address: &str,
    is_lone: bool,
) -> Result<(LogStore, Arc<Snapshots>), OpenError> {
    folder::claim(dir, access, address, disk::Disk::create)?;
    let (mut disk, contents) = disk::Disk::open(dir, access.log_key(), is_lone)?;
    let snapshots = Snapshots::open(dir, access.log_key())?;
    let covered = snapshots.meta().last_log_id;
    if contents.purged > covered {
        return Err(folder::damaged(dir, "the snapshot is missing or older than the log needs"));
    }
    if contents.identity.is_none() && covered.is_some() {
        return Err(folder::damaged(dir, "there is a snapshot but no log"));
    }
    // If there is no room for this, the earlier release can still use the folder.
    let copy = disk.copy_earlier(dir).map_err(|error| folder::io_error(dir, error))?;
    folder::upgrade(dir, access, address)?;
    let encrypted = disk.adopt(copy, dir).and_then(|()| snapshots.encrypt_earlier());
    encrypted.map_err(|error| folder::io_error(dir, error))?;
    let log = LogStore::start(disk, contents).map_err(|error| folder::io_error(dir, error))?;
    Ok((log, Arc::new(snapshots)))
}
