//! The folder of one controller or node, which belongs to one cluster and one process.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::folder::{FORMAT, create, read_record, unwritable, write_record};
use crate::{Error, Result};

const IDENTITY_FILE: &str = "identity.json";

/// A process that has just been killed holds its lock until the system has torn it down.
const LOCK_TIMEOUT: Duration = Duration::from_secs(3);

/// Whose a data folder is.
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

    /// Takes the folder for `role` in the cluster with this id. If it refuses, nothing has changed.
    pub fn claim(path: &Path, role: &str, cluster: &str) -> Result<Self> {
        let path = create(path)?;
        let refuse = |why: &str| {
            let path = path.display();
            Error::bad_input(format!("{path} {why}; give this {role} a --data folder of its own"))
        };
        let lock = File::open(&path).map_err(|error| unwritable(&path, &error))?;
        if !lock_soon(&lock) {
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

/// Some shared file systems have no locks. They are no reason to refuse to run.
fn lock_soon(file: &File) -> bool {
    let start = Instant::now();
    while let Err(fs::TryLockError::WouldBlock) = file.try_lock() {
        if start.elapsed() > LOCK_TIMEOUT {
            return false;
        }
        std::thread::sleep(Duration::from_millis(10));
    }
    true
}
