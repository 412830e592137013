//! A disk for tests and simulations, which can lose power, fill up and rot.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::Mutex;

use stencil_model::{FieldId, PartitionId};
use stencil_protocol::worker::{Shard, ShardWrite};
use stencil_protocol::{CheckpointId, ShardId};

use crate::Disk;

/// A [`Disk`] in memory. Clones are the same disk.
#[derive(Clone, Debug, Default)]
pub struct MemoryDisk(Arc<Mutex<State>>);

/// A file of a [`MemoryDisk`].
#[derive(Clone, Debug, Default)]
pub struct MemoryFile(Arc<Mutex<Contents>>);

#[derive(Clone, Debug, Default)]
struct Contents {
    bytes: Vec<u8>,
    synced_len: usize,
}

#[derive(Debug, Default)]
struct State {
    names: BTreeMap<String, MemoryFile>,
    synced_names: BTreeMap<String, MemoryFile>,
    capacity: Option<usize>,
    changes_left: Option<u64>,
    is_unreadable: bool,
}

impl State {
    fn used(&self) -> usize {
        self.names.values().map(|file| file.0.lock().bytes.len()).sum()
    }
}

impl MemoryDisk {
    /// Cuts the power, and restores it. For each name and each file's tail that is not synced,
    /// `survives` says whether it reached the medium anyway. A [`Self::fail_after`] ends.
    pub fn lose_power(&self, mut survives: impl FnMut() -> bool) {
        let mut state = self.0.lock();
        let names: BTreeSet<_> = state.names.keys().chain(state.synced_names.keys()).collect();
        let mut left = BTreeMap::new();
        for name in names {
            let version = if survives() { &state.names } else { &state.synced_names };
            let Some(file) = version.get(name) else { continue };
            let Contents { mut bytes, synced_len } = file.0.lock().clone();
            match (survives(), survives()) {
                (true, _) => {}
                (false, true) => bytes[synced_len..].fill(0),
                (false, false) => bytes.truncate(synced_len),
            }
            let contents = Contents { synced_len: bytes.len(), bytes };
            left.insert(name.clone(), MemoryFile(Arc::new(Mutex::new(contents))));
        }
        (state.names, state.synced_names, state.changes_left) = (left.clone(), left, None);
    }

    /// Another disk with what would survive the worst loss of power now.
    pub fn durable_copy(&self) -> Self {
        let synced_names = self.0.lock().synced_names.clone();
        let copy = Self(Arc::new(Mutex::new(State { synced_names, ..State::default() })));
        copy.lose_power(|| false);
        copy
    }

    /// Lets this many more changes succeed, and fails all others, as if the machine had stopped.
    pub fn fail_after(&self, changes: Option<u64>) {
        self.0.lock().changes_left = changes;
    }

    /// Fails any write that would take the disk's files beyond this size.
    pub fn set_capacity(&self, bytes: Option<usize>) {
        self.0.lock().capacity = bytes;
    }

    /// Makes every read fail, while writes succeed.
    pub fn set_unreadable(&self, is_unreadable: bool) {
        self.0.lock().is_unreadable = is_unreadable;
    }

    /// A file's bytes.
    pub fn contents(&self, name: &str) -> Option<Vec<u8>> {
        Some(self.0.lock().names.get(name)?.0.lock().bytes.clone())
    }

    /// Flips a bit of a file, at `offset` modulo its length, and says whether there was one.
    pub fn corrupt(&self, name: &str, offset: usize) -> bool {
        let Ok((file, len @ 1..)) = self.open(name) else { return false };
        file.0.lock().bytes[offset % len as usize] ^= 1;
        true
    }

    fn change<T>(&self, change: impl FnOnce(&mut State) -> io::Result<T>) -> io::Result<T> {
        let mut state = self.0.lock();
        if let Some(left) = &mut state.changes_left {
            *left = left.checked_sub(1).ok_or_else(|| io::Error::other("the disk has stopped"))?;
        }
        change(&mut state)
    }
}

impl Disk for MemoryDisk {
    type File = MemoryFile;

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().names.keys().cloned().collect())
    }

    fn space(&self) -> Option<(u64, u64)> {
        let state = self.0.lock();
        state.capacity.map(|all| (all.saturating_sub(state.used()) as u64, all as u64))
    }

    fn create(&self, name: &str) -> io::Result<MemoryFile> {
        let file = MemoryFile::default();
        self.change(|state| Ok(state.names.insert(name.to_owned(), file.clone())))?;
        Ok(file)
    }

    fn append(&self, file: &mut MemoryFile, bytes: &[u8]) -> io::Result<()> {
        self.change(|state| {
            if state.capacity.is_some_and(|capacity| state.used() + bytes.len() > capacity) {
                return Err(io::ErrorKind::StorageFull.into());
            }
            file.0.lock().bytes.extend_from_slice(bytes);
            Ok(())
        })
    }

    fn sync(&self, file: &mut MemoryFile) -> io::Result<()> {
        self.change(|_| {
            let mut contents = file.0.lock();
            contents.synced_len = contents.bytes.len();
            Ok(())
        })
    }

    fn open(&self, name: &str) -> io::Result<(MemoryFile, u64)> {
        let file = self.0.lock().names.get(name).cloned().ok_or(io::ErrorKind::NotFound)?;
        let len = file.0.lock().bytes.len() as u64;
        Ok((file, len))
    }

    fn read_at(&self, file: &mut MemoryFile, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        if self.0.lock().is_unreadable {
            return Err(io::Error::other("the disk cannot be read"));
        }
        let contents = file.0.lock();
        io::Read::read_exact(&mut contents.bytes.get(offset as usize..).unwrap_or_default(), bytes)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.change(|state| {
            let file = state.names.remove(from).ok_or(io::ErrorKind::NotFound)?;
            state.names.insert(to.to_owned(), file);
            Ok(())
        })
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.change(|state| {
            Ok(state.names.remove(name).map(drop).ok_or(io::ErrorKind::NotFound)?)
        })
    }

    fn sync_folder(&self) -> io::Result<()> {
        self.change(|state| {
            state.synced_names = state.names.clone();
            Ok(())
        })
    }
}

/// A save of one shard, with a pack for each field, in one piece, to every one of `stores`.
pub fn plain_write(
    checkpoint: CheckpointId,
    id: ShardId,
    fields: Vec<FieldId>,
    stores: &[SocketAddr],
) -> ShardWrite {
    let partitions = PartitionId(0)..=PartitionId(u32::MAX);
    let shard =
        |&it| Shard { id, partitions: partitions.clone(), holders: vec![], fields: vec![it] };
    let shards = fields.iter().map(shard).collect();
    let (stores, sets) = (stores.to_vec(), vec![(1 << stores.len()) - 1]);
    ShardWrite { checkpoint, shards, fields, stores, sets, ..ShardWrite::default() }
}
