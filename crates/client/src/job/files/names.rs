//! Lists the names that a job's drivers have made or removed, so that a rerun may do so again.
//!
//! The lists are not synced. A rerun that misses an entry gets the call's own error.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;

use xxhash_rust::xxh3::xxh3_64;

use super::marks::Stores;

/// A longer list takes the place of the one before it.
const LIST_BYTES_MAX: u64 = 2 << 20;

type DeedBytes = [u8; 8];

/// The entries that each list had when this driver first asked.
#[derive(Debug, Default)]
pub(super) struct Names(BTreeMap<PathBuf, BTreeSet<DeedBytes>>);

fn entry(path: &str, is_made: bool, moment: u64) -> DeedBytes {
    xxh3_64(format!("{moment} {is_made} {path}").as_bytes()).to_le_bytes()
}

fn list_for(path: &str, job: u64, stores: &Stores) -> Option<PathBuf> {
    Some(stores.of(job, path)?.join("names"))
}

impl Names {
    pub fn add(path: &str, is_made: bool, moment: u64, stores: &Stores) -> io::Result<()> {
        let Some(list) = list_for(path, stores.job, stores) else { return Ok(()) };
        match list.metadata() {
            Ok(it) if it.len() < LIST_BYTES_MAX => {}
            Ok(_) => fs::rename(&list, list.with_extension("old"))?,
            Err(_) => stores.make(list.parent().expect("it lies in a store"))?,
        }
        File::options()
            .append(true)
            .create(true)
            .open(list)?
            .write_all(&entry(path, is_made, moment))
    }

    /// Whether an earlier driver of this job, or of the exported one, did so at this moment. It says
    /// so only once. Call it before each [`Self::add`] too.
    pub fn take(&mut self, path: &str, is_made: bool, moment: u64, stores: &Stores) -> bool {
        let load = |list: &PathBuf| {
            let parts =
                [list, &list.with_extension("old")].map(|it| fs::read(it).unwrap_or_default());
            parts.iter().flat_map(|it| it.as_chunks().0).copied().collect()
        };
        let jobs = [stores.job].into_iter().chain(stores.exported);
        jobs.filter_map(|job| list_for(path, job, stores)).any(|list| {
            self.0.entry(list).or_insert_with_key(load).remove(&entry(path, is_made, moment))
        })
    }
}
