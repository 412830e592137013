//! Keeps what ranks have read from clocks, for as long as a replay may need it (`journal/mpi-clocks.md`).
//!
//! In each epoch, each worker appends its ranks' records to a file that is named after the attempt and
//! the range of those ranks. A replay takes each rank's record from the latest attempt that has one.
//!
//! That needs no fencing. An attempt stores all its records before its epoch is committed, so a lost
//! attempt's late entry either belongs to an earlier attempt, or is a copy of the committed record.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result};
use stencil_durable::{seal, unseal};

use crate::exports::generation_of;
use crate::store::{Store, entries, is_there, make_folder, sync};

/// So many epochs share a folder, which spares the file system a new file in each.
const EPOCHS_PER_FOLDER: u64 = 16;

/// By rank, its record of one epoch.
pub type Records = BTreeMap<u32, Vec<u8>>;

/// One worker's share of the records of one epoch.
pub struct Readings<'a> {
    /// The ranks' working directory, the id of their store, and its number for the attempt.
    pub store: (&'a Path, u64, u64),
    /// The epoch.
    pub epoch: u64,
    /// The lowest and the highest of the worker's ranks.
    pub ranks: [u64; 2],
}

/// The numbers in the name of an epoch's folder.
fn key(store: &Store, epoch: u64) -> [u64; 3] {
    [generation_of(store.attempt), epoch / EPOCHS_PER_FOLDER, 0]
}

impl Readings<'_> {
    /// What earlier attempts have stored, or `None` if they have nothing of this or a later epoch.
    pub fn load(&self) -> Result<Option<Records>> {
        let store = Store::find(self.store.0, self.store.1, self.store.2)?;
        let (folders, mut records) = (entries(&store.root, "clocks")?, Records::new());
        let Some((_, folder)) = folders.iter().find(|it| it.0 >= key(&store, self.epoch)) else {
            return Ok(None);
        };
        for ([attempt, first, last], place) in entries(folder, "readings")? {
            if attempt < store.attempt && first <= self.ranks[1] && last >= self.ranks[0] {
                // A crash may have damaged the last entry, which was then not committed.
                let mut rest = &fs::read(place)?[..];
                while let Some(entry) = unseal(&mut rest) {
                    let (epoch, found): (u64, Records) = postcard::from_bytes(entry)?;
                    records.extend(found.into_iter().filter(|_| epoch == self.epoch));
                }
            }
        }
        Ok(Some(records))
    }

    /// Makes the records durable.
    pub fn store(&self, records: &Records) -> Result<()> {
        let store = Store::find(self.store.0, self.store.1, self.store.2)?;
        let ([generation, part, _], [first, last]) = (key(&store, self.epoch), self.ranks);
        let folder = store.gated(&store.root.join(format!("clocks-{generation}-{part}")));
        let place = folder.join(format!("readings-{}-{first}-{last}", store.attempt));
        let (is_new, entry) = (!is_there(&place), postcard::to_stdvec(&(self.epoch, records))?);
        let append = || {
            is_new.then(|| make_folder(&folder)).transpose()?;
            let mut file = File::options().append(true).create(true).mode(0o600).open(&place)?;
            file.write_all(&seal(&entry)).and_then(|()| file.sync_data())?;
            [&folder, &store.root].iter().filter(|_| is_new).try_for_each(|it| sync(it))
        };
        append().with_context(|| format!("cannot keep the time in `{}`", store.root.display()))
    }
}

/// Deletes records from before the epoch `saved`, and those of earlier jobs, which no resume replays.
pub fn prune(store: &Store, saved: u64) -> Result<()> {
    let old = entries(&store.root, "clocks")?.into_iter().filter(|it| it.0 < key(store, saved));
    // A lost attempt may still have a file open there. The next call tries again.
    old.for_each(|it| _ = fs::remove_dir_all(store.gated(&it.1)));
    Ok(())
}
