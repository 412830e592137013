//! The log as it is on disk, and the thread that writes it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;
use std::sync::mpsc::Receiver;

use openraft::EntryPayload;
use openraft::storage::IOFlushed;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use serde::{Deserialize, Serialize};
use stencil_durable::sync_folder;
use stencil_net::LogKey;
use tokio::sync::{oneshot, watch};

use super::folder::{LOG_FILE, damaged, io_error};
use crate::error::Fault;
use crate::raft::types::{Entry, Record, Types, Vote, entry_run};
use crate::rejoin::{Founding, Standing};
use crate::{GroupId, LogId, MemberId, OpenError};

const ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new("encrypted entries");
/// Format 4 and earlier have this table instead.
const PLAIN_ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
/// Takes the place of such a log, once it is whole.
const ENCRYPTED_COPY: &str = "log.redb.encrypted";
const STATE: TableDefinition<&str, &[u8]> = TableDefinition::new("state");
/// Reads are served from our own copy, so redb needs little cache.
const CACHE_BYTES: usize = 16 << 20;

/// Who this member is.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub id: MemberId,
    /// `None` until it founds a cluster or hears from one.
    pub group_id: Option<GroupId>,
}

/// Everything that is stored.
#[derive(Default)]
pub(super) struct Contents {
    pub identity: Option<Identity>,
    /// That of the identity's group.
    pub standing: Standing,
    pub vote: Option<Vote>,
    pub purged: Option<LogId>,
    /// The last entry known to be committed. It reaches the disk with the next entry, or after a lull.
    pub committed: Option<LogId>,
    /// The value of `committed` that was last given to the disk.
    pub committed_on_disk: Option<LogId>,
    pub entries: BTreeMap<u64, Entry>,
    /// The greatest entry that has been cut off in this run.
    pub truncated: Option<LogId>,
    /// The indices of the entries that change members or witnesses.
    pub reconfigurations: BTreeSet<u64>,
    /// The indices of the entries that name their leader's run, or that end a term.
    pub landmarks: BTreeSet<u64>,
}

impl Contents {
    pub fn founding(&self) -> Option<Founding> {
        Some(Founding { group_id: self.identity?.group_id?, standing: self.standing })
    }

    pub fn insert(&mut self, entry: Entry) {
        if let EntryPayload::Membership(_) | EntryPayload::Normal(Record::Witnesses(_)) =
            entry.payload
        {
            self.reconfigurations.insert(entry.log_id.index());
        }
        self.landmarks.extend(entry_run(&entry).map(|_| entry.log_id.index()));
        let ends_term = |last: &LogId| last.leader_id != entry.log_id.leader_id;
        let last = self.entries.last_key_value().map(|(_, last)| last.log_id);
        self.landmarks.extend(last.filter(ends_term).map(|last| last.index()));
        self.entries.insert(entry.log_id.index(), entry);
    }

    /// The entries that change members or witnesses, newest first.
    pub fn newest_reconfigurations(&self) -> impl Iterator<Item = &Entry> {
        self.reconfigurations.iter().rev().filter_map(|index| self.entries.get(index))
    }
}

pub(super) enum Change {
    Identity(Identity, Standing),
    Vote(Vote),
    Append { entries: Vec<Entry>, committed: Option<LogId> },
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
    key: LogKey,
    /// No other member has a copy of this log.
    is_lone: bool,
    #[cfg(test)]
    delay: std::time::Duration,
}

impl Disk {
    /// Makes an empty database in `file`, which must not exist.
    pub fn create(file: &Path) -> io::Result<()> {
        drop(Database::create(file).map_err(io::Error::other)?);
        std::fs::File::open(file)?.sync_all()
    }

    pub fn open(dir: &Path, key: &LogKey, is_lone: bool) -> Result<(Self, Contents), OpenError> {
        let opened = Database::builder()
            .set_cache_size(CACHE_BYTES)
            .set_check_integrity_on_open(true)
            .open(dir.join(LOG_FILE));
        let database = opened.map_err(|error| match error {
            redb::DatabaseError::DatabaseAlreadyOpen => OpenError::InUse(dir.into()),
            redb::DatabaseError::Storage(redb::StorageError::Io(error))
                if !matches!(
                    error.kind(),
                    io::ErrorKind::InvalidData
                        | io::ErrorKind::UnexpectedEof
                        | io::ErrorKind::NotFound
                ) =>
            {
                io_error(dir, error)
            }
            other => damaged(dir, other),
        })?;
        let disk = Self {
            database,
            key: key.clone(),
            is_lone,
            #[cfg(test)]
            delay: crate::tests::sync_delay(dir),
        };
        let contents = disk.read().map_err(|error| damaged(dir, error))?;
        std::fs::File::open(dir).and_then(|dir| dir.sync_all()).map_err(|e| io_error(dir, e))?;
        Ok((disk, contents))
    }

    fn read(&self) -> Result<Contents, Fault> {
        let transaction = self.database.begin_read()?;
        let state = match transaction.open_table(STATE) {
            Err(redb::TableError::TableDoesNotExist(_)) => return Ok(Contents::default()),
            table => table?,
        };
        let mut contents = Contents {
            identity: get(&state, "identity")?,
            standing: get(&state, "standing")?.unwrap_or_default(),
            vote: get(&state, "vote")?,
            purged: get(&state, "purged")?,
            committed: get(&state, "committed")?.flatten(),
            ..Contents::default()
        };
        let plain = plain_entries(&transaction)?;
        let is_plain = plain.is_some();
        for row in plain.map_or_else(|| transaction.open_table(ENTRIES), Ok)?.iter()? {
            let stored = row?.1.value().to_vec();
            let entry = if is_plain { Some(stored) } else { self.key.decrypt(stored) };
            contents.insert(postcard::from_bytes(&entry.ok_or("an entry is corrupt")?)?);
        }
        Ok(contents)
    }

    /// Makes an encrypted copy of an earlier release's log, whose free pages hold entries too.
    pub fn copy_earlier(&self, dir: &Path) -> io::Result<Option<Database>> {
        let path = dir.join(ENCRYPTED_COPY);
        let copy = self.encrypted_copy(&path).inspect_err(|_| drop(std::fs::remove_file(&path)));
        let why = "an upgrade needs room for a second copy of the log";
        copy.map_err(|error| io::Error::other(format!("{error}; {why}")))
    }

    /// Lets such a copy take the log's place.
    pub fn adopt(&mut self, copy: Option<Database>, dir: &Path) -> io::Result<()> {
        if let Some(copy) = copy {
            std::fs::rename(dir.join(ENCRYPTED_COPY), dir.join(LOG_FILE))?;
            sync_folder(dir)?;
            self.database = copy;
        }
        Ok(())
    }

    /// `None` if the log needs none.
    fn encrypted_copy(&self, path: &Path) -> Result<Option<Database>, Fault> {
        let source = self.database.begin_read()?;
        let Some(plain) = plain_entries(&source)? else { return Ok(None) };
        // This empties a copy that was cut short.
        std::fs::File::create(path)?;
        let copy = Database::builder().set_cache_size(CACHE_BYTES).create(path)?;
        let mut transaction = copy.begin_write()?;
        transaction.set_two_phase_commit(true);
        let mut entries = transaction.open_table(ENTRIES)?;
        for row in plain.iter()? {
            let (index, entry) = row?;
            entries.insert(index.value(), &*self.key.encrypt(&[entry.value()])?)?;
        }
        let mut state = transaction.open_table(STATE)?;
        for row in source.open_table(STATE)?.iter()? {
            let (name, value) = row?;
            state.insert(name.value(), value.value())?;
        }
        drop((entries, state));
        transaction.commit()?;
        Ok(Some(copy))
    }

    /// Commits whatever has queued up with one sync, again and again. After one failure nothing
    /// is written or confirmed any more, because later changes build on the lost one.
    pub fn write_until_closed(self, queue: Receiver<Work>, durable: watch::Sender<Option<LogId>>) {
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
                let last = changes.iter().rev().find_map(|change| match change {
                    Change::Append { entries, .. } => entries.last().map(|entry| entry.log_id),
                    _ => None,
                });
                outcome = self.commit(changes).map_err(|e| format!("cannot write the log: {e}"));
                if outcome.is_ok() && last.is_some() {
                    durable.send_replace(last);
                }
            }
            for waiter in waiters {
                waiter.io_completed(outcome.clone().map_err(io::Error::other));
            }
        }
        drop(self);
        drop(closers);
    }

    /// With one sync, redb takes a damaged commit for a torn one, and rolls it back. That makes an old
    /// disk, for which the other members allow. A lone member syncs twice, so that damage is an error.
    fn commit(&self, changes: Vec<Change>) -> Result<(), Fault> {
        #[cfg(test)]
        std::thread::sleep(self.delay);
        let mut transaction = self.database.begin_write()?;
        transaction.set_two_phase_commit(self.is_lone);
        let mut entries = transaction.open_table(ENTRIES)?;
        let mut state = transaction.open_table(STATE)?;
        for change in changes {
            match change {
                Change::Identity(identity, standing) => {
                    put(&mut state, "identity", &identity)?;
                    put(&mut state, "standing", &standing)?;
                }
                Change::Vote(vote) => put(&mut state, "vote", &vote)?,
                Change::Append { entries: batch, committed } => {
                    put(&mut state, "committed", &committed)?;
                    for entry in batch {
                        let encrypted = self.key.encrypt(&[&postcard::to_stdvec(&entry)?])?;
                        entries.insert(entry.log_id.index(), &*encrypted)?;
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

fn plain_entries(
    transaction: &redb::ReadTransaction,
) -> Result<Option<redb::ReadOnlyTable<u64, &'static [u8]>>, Fault> {
    match transaction.open_table(PLAIN_ENTRIES) {
        Err(redb::TableError::TableDoesNotExist(_)) => Ok(None),
        table => Ok(Some(table?)),
    }
}

fn get<T: serde::de::DeserializeOwned>(
    state: &redb::ReadOnlyTable<&'static str, &'static [u8]>,
    key: &str,
) -> Result<Option<T>, Fault> {
    Ok(state.get(key)?.map(|value| postcard::from_bytes(value.value())).transpose()?)
}

fn put(
    state: &mut redb::Table<&'static str, &'static [u8]>,
    key: &str,
    value: &impl Serialize,
) -> Result<(), Fault> {
    state.insert(key, &*postcard::to_stdvec(value)?)?;
    Ok(())
}
