//! The log as it is on disk, and the thread that writes it.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::mpsc::Receiver;

use openraft::storage::IOFlushed;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::folder::{damaged, io_error};
use crate::OpenError;
use crate::types::{Entry, Lineage, LogId, MemberId, Types, Vote};

pub(super) const FILE: &str = "log.redb";
const ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
const STATE: TableDefinition<&str, &[u8]> = TableDefinition::new("state");
/// Reads are served from our own copy, so redb needs little cache.
const CACHE_BYTES: usize = 16 << 20;

type Failure = Box<dyn std::error::Error + Send + Sync>;

/// Who this member is.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub id: MemberId,
    /// `None` until it founds a cluster or hears from one.
    pub lineage: Option<Lineage>,
}

/// Everything that is stored.
#[derive(Default)]
pub(super) struct Contents {
    pub identity: Option<Identity>,
    pub vote: Option<Vote>,
    pub purged: Option<LogId>,
    pub entries: BTreeMap<u64, Entry>,
}

pub(super) enum Change {
    Identity(Identity),
    Vote(Vote),
    Append(Vec<Entry>),
    TruncateFrom(u64),
    Purge(LogId),
}

/// What the writer is given. It is done in order.
pub(super) enum Work {
    Write(Change),
    /// Reports when all earlier work is durable.
    Notify(IOFlushed<Types>),
    /// Closes the file, then drops the sender.
    Close(oneshot::Sender<()>),
}

pub(super) struct Disk {
    database: Database,
    #[cfg(test)]
    delay: std::time::Duration,
}

impl Disk {
    pub fn open(dir: &Path) -> Result<(Self, Contents), OpenError> {
        let opened = Database::builder()
            .set_cache_size(CACHE_BYTES)
            .set_check_integrity_on_open(true)
            .create(dir.join(FILE));
        let database = opened.map_err(|error| match error {
            redb::DatabaseError::DatabaseAlreadyOpen => OpenError::InUse(dir.into()),
            redb::DatabaseError::Storage(redb::StorageError::Io(error))
                if error.kind() != io::ErrorKind::InvalidData =>
            {
                io_error(dir, error)
            }
            other => damaged(dir, other),
        })?;
        let disk = Self {
            database,
            #[cfg(test)]
            delay: crate::tests::sync_delay(dir),
        };
        let contents = disk.read().map_err(|error| damaged(dir, error))?;
        std::fs::File::open(dir).and_then(|dir| dir.sync_all()).map_err(|e| io_error(dir, e))?;
        Ok((disk, contents))
    }

    fn read(&self) -> Result<Contents, Failure> {
        let transaction = self.database.begin_read()?;
        let state = match transaction.open_table(STATE) {
            Err(redb::TableError::TableDoesNotExist(_)) => return Ok(Contents::default()),
            table => table?,
        };
        let mut contents = Contents {
            identity: get(&state, "identity")?,
            vote: get(&state, "vote")?,
            purged: get(&state, "purged")?,
            entries: BTreeMap::new(),
        };
        for row in transaction.open_table(ENTRIES)?.iter()? {
            let (index, entry) = row?;
            contents.entries.insert(index.value(), postcard::from_bytes(entry.value())?);
        }
        Ok(contents)
    }

    /// Commits whatever has queued up with one sync, again and again. After one failure nothing
    /// is written or confirmed any more, because later changes build on the lost one.
    pub fn write_until_closed(self, queue: Receiver<Work>) {
        let mut outcome = Ok(());
        let mut closers = Vec::new();
        while closers.is_empty()
            && let Ok(first) = queue.recv()
        {
            let (mut changes, mut waiters) = (Vec::new(), Vec::new());
            for work in std::iter::once(first).chain(queue.try_iter()) {
                match work {
                    Work::Write(change) => changes.push(change),
                    Work::Notify(waiter) => waiters.push(waiter),
                    Work::Close(closer) => closers.push(closer),
                }
            }
            if outcome.is_ok() && !changes.is_empty() {
                outcome = self.commit(changes).map_err(|e| format!("cannot write the log: {e}"));
            }
            for waiter in waiters {
                waiter.io_completed(outcome.clone().map_err(io::Error::other));
            }
        }
        drop(self);
        drop(closers);
    }

    /// One sync, not redb's optional two: its checksums detect a torn commit and roll it back.
    fn commit(&self, changes: Vec<Change>) -> Result<(), Failure> {
        #[cfg(test)]
        std::thread::sleep(self.delay);
        let transaction = self.database.begin_write()?;
        let mut entries = transaction.open_table(ENTRIES)?;
        let mut state = transaction.open_table(STATE)?;
        for change in changes {
            match change {
                Change::Identity(identity) => put(&mut state, "identity", &identity)?,
                Change::Vote(vote) => put(&mut state, "vote", &vote)?,
                Change::Append(batch) => {
                    for entry in batch {
                        entries.insert(entry.log_id.index(), &*postcard::to_stdvec(&entry)?)?;
                    }
                }
                Change::TruncateFrom(index) => entries.retain_in(index.., |_, _| false)?,
                Change::Purge(last) => {
                    entries.retain_in(..=last.index(), |_, _| false)?;
                    put(&mut state, "purged", &last)?;
                }
            }
        }
        drop((entries, state));
        Ok(transaction.commit()?)
    }
}

fn get<T: serde::de::DeserializeOwned>(
    state: &redb::ReadOnlyTable<&'static str, &'static [u8]>,
    key: &str,
) -> Result<Option<T>, Failure> {
    Ok(state.get(key)?.map(|value| postcard::from_bytes(value.value())).transpose()?)
}

fn put(
    state: &mut redb::Table<&'static str, &'static [u8]>,
    key: &str,
    value: &impl Serialize,
) -> Result<(), Failure> {
    state.insert(key, &*postcard::to_stdvec(value)?)?;
    Ok(())
}
