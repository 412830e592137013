//! The folder of one controller or node, which belongs to one cluster and one process.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::folder::{FORMAT, read_record, unwritable, write_record};
use crate::{Error, Result, host, private, private_folder};

const IDENTITY_FILE: &str = "identity.json";

/// The cluster and the role that a data folder belongs to.
#[derive(Serialize, Deserialize)]
struct Identity {
    format: u32,
    cluster: String,
    role: String,
}

/// A data folder that this process alone is using.
pub(crate) struct DataFolder {
    pub path: PathBuf,
    _lock: File,
}

impl DataFolder {
    /// Whether a process of some cluster has ever run there.
    pub fn is_claimed(path: &Path) -> bool {
        path.join(IDENTITY_FILE).exists()
    }

    /// Takes the folder for `role` in the cluster with this id. If it refuses, no file has changed.
    pub fn claim(path: &Path, role: &str, cluster: &str) -> Result<Self> {
        let path = private::create(path)?;
        if Self::is_claimed(&path) {
            // Earlier releases left a folder's mode as they found it.
            private::close(&path);
        }
        let path = private_folder(&path)?;
        let refuse = |why: &str| {
            let path = path.display();
            Error::bad_input(format!("{path} {why}; give this {role} a --data folder of its own"))
        };
        let lock = File::open(&path).map_err(|error| unwritable(&path, &error))?;
        // Some shared file systems have no locks. They are no reason to refuse to run.
        let is_locked = || matches!(lock.try_lock(), Err(fs::TryLockError::WouldBlock));
        if !host::await_release(path.display(), is_locked) {
            return Err(refuse("is in use by another process"));
        }
        let record = path.join(IDENTITY_FILE);
        match read_record::<Identity>(&record)? {
            Some(found) if found.cluster != cluster => Err(refuse("belongs to another cluster")),
            Some(found) if found.role != role => Err(refuse(&format!("is a {}'s", found.role))),
            Some(_) => Ok(()),
            None => {
                let (cluster, role) = (cluster.to_owned(), role.to_owned());
                write_record(&record, &Identity { format: FORMAT, cluster, role })
            }
        }?;
        Ok(Self { path, _lock: lock })
    }
}
