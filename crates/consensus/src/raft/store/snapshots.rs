//! The newest snapshot: in memory, and in one encrypted file of header, state and checksum.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use stencil_net::LogKey;
use xxhash_rust::xxh3::Xxh3;

use super::folder::{damaged, io_error, replace_file_sparing};
use crate::raft::types::{Image, Snapshot, SnapshotMeta};
use crate::rejoin::{History, WitnessLists};
use crate::{LogId, OpenError, Term};

const FILE: &str = "snapshot";
/// Begins the file, unless it is of format 4 or earlier, which had no encryption.
const ENCRYPTED: &[u8] = b"encrypted snapshot\n";

pub(crate) struct Snapshots {
    /// Held while writing; `None` once closed.
    dir: Mutex<Option<PathBuf>>,
    /// Always durable.
    newest: Mutex<Option<Snapshot>>,
    key: LogKey,
    /// Whether the file was not encrypted when it was opened.
    was_plain: bool,
}

impl Snapshots {
    pub(super) fn open(dir: &Path, key: &LogKey) -> Result<Self, OpenError> {
        let file = std::fs::read(dir.join(FILE));
        let was_plain = file.as_ref().is_ok_and(|it| !it.starts_with(ENCRYPTED));
        let newest = match file {
            Ok(mut file) => {
                let plain = if was_plain {
                    Some(file)
                } else {
                    file.drain(..ENCRYPTED.len());
                    key.decrypt(file)
                };
                let decoded = plain.and_then(|it| decode(it.into()));
                Some(decoded.ok_or_else(|| damaged(dir, "the snapshot is corrupt"))?)
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            Err(error) => return Err(io_error(dir, error)),
        };
        Ok(Self {
            dir: Mutex::new(Some(dir.into())),
            newest: Mutex::new(newest),
            key: key.clone(),
            was_plain,
        })
    }

    /// Replaces the file of an earlier release with an encrypted one.
    pub(super) fn encrypt_earlier(&self) -> io::Result<()> {
        self.newest().filter(|_| self.was_plain).map_or(Ok(()), |it| self.write(it, false))
    }

    pub fn newest(&self) -> Option<Snapshot> {
        self.newest.lock().clone()
    }

    pub fn meta(&self) -> SnapshotMeta {
        self.newest.lock().as_ref().map(|newest| newest.meta.clone()).unwrap_or_default()
    }

    pub fn witness_lists(&self) -> WitnessLists {
        self.newest.lock().as_ref().map(|it| it.snapshot.witnesses.clone()).unwrap_or_default()
    }

    /// Where it ends, and the history up to there.
    pub fn history(&self) -> (Option<LogId>, History) {
        let of = |it: &Snapshot| (it.meta.last_log_id, it.snapshot.history.clone());
        self.newest.lock().as_ref().map(of).unwrap_or_default()
    }

    /// Stores `snapshot`, unless a newer one got there first. One that `can_wait` leaves room for the log.
    pub async fn save(self: &Arc<Self>, snapshot: Snapshot, can_wait: bool) -> io::Result<()> {
        let this = self.clone();
        tokio::task::spawn_blocking(move || this.write(snapshot, can_wait)).await?
    }

    /// Waits for a write in progress, and forbids more.
    pub async fn close(self: &Arc<Self>) {
        let this = self.clone();
        let _ = tokio::task::spawn_blocking(move || this.dir.lock().take()).await;
    }

    fn write(&self, snapshot: Snapshot, can_wait: bool) -> io::Result<()> {
        let dir = self.dir.lock();
        let dir = dir.as_ref().ok_or_else(|| io::Error::other("the log is closed"))?;
        if snapshot.meta.last_log_id < self.meta().last_log_id {
            return Ok(());
        }
        let Image { term, witnesses, history, state } = &snapshot.snapshot;
        let header = postcard::to_stdvec(&(&snapshot.meta, term, witnesses, history))
            .map_err(io::Error::other)?;
        let encrypted = self.key.encrypt(&[&header, state, &checksum(&[&header, state])])?;
        replace_file_sparing(dir, FILE, &[ENCRYPTED, &encrypted], can_wait)?;
        let _freed_outside_the_lock = self.newest.lock().replace(snapshot);
        Ok(())
    }
}

pub(crate) fn checksum(parts: &[&[u8]]) -> [u8; 8] {
    let mut hash = Xxh3::new();
    parts.iter().for_each(|part| hash.update(part));
    hash.digest().to_le_bytes()
}

pub(crate) fn decode(file: Bytes) -> Option<Snapshot> {
    let (body, sum) = file.split_last_chunk()?;
    if *sum != checksum(&[body]) {
        return None;
    }
    let ((meta, term, witnesses, history), state) =
        postcard::take_from_bytes::<(SnapshotMeta, Term, WitnessLists, History)>(body).ok()?;
    let state = file.slice_ref(state);
    Some(Snapshot { meta, snapshot: Image { term, witnesses, history, state } })
}
