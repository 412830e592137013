//! The rules of a machine's checkpoint store.

mod admission;
mod error;
mod marks;
mod reader;
mod scrubber;
#[cfg(test)]
mod tests;
mod writer;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use stencil_model::PartitionId;
use stencil_protocol::PackId;
use stencil_protocol::node::FromNode;

pub use self::admission::{Admission, Claim, Delivery, Offer};
pub use self::error::StoreError;
pub use self::marks::mark_folder;
pub use self::reader::PackReader;
pub(crate) use self::reader::read_header;
pub use self::scrubber::Scrubber;
pub use self::writer::PackWriter;
use crate::pack::{file_name, parse_file_name};
use crate::{Disk, ReadBack};

/// An empty file is named with this, the format and the cluster's id. A name cannot be half written.
const MARKER_PREFIX: &str = "stencil-store-v";
/// The first is made, and both are read. A release that knows only 1 would take bundles for corrupt.
const VERSIONS: [&str; 2] = ["2", "1"];
pub(crate) const TEMP_SUFFIX: &str = ".tmp";

/// The packs on one disk. Its methods block, and may be called from several threads.
///
/// A pack is listed only while it is whole and durable as far as the store knows, and the watcher
/// hears of each change to the list in order.
pub struct Store<D: Disk> {
    disk: D,
    /// Held from changing a pack's name on disk until the list agrees.
    naming: Mutex<()>,
    /// Held while readings are renewed, so that this takes only one stream's share of the disk.
    renewing: Mutex<()>,
    /// Never held while the disk is in use.
    state: Mutex<State>,
    serials: AtomicU64,
}

#[derive(Default)]
struct State {
    packs: BTreeMap<PackId, Listing>,
    watcher: Option<Box<dyn FnMut(FromNode) + Send>>,
}

#[derive(Clone, Copy)]
struct Listing {
    bytes: u64,
    /// Tells this copy from one that replaces it.
    serial: u64,
    read_back: Option<ReadBack>,
}

impl Listing {
    fn new(bytes: u64, serial: u64) -> Self {
        Self { bytes, serial, read_back: None }
    }
}

impl State {
    fn report(&mut self, event: FromNode) {
        if let Some(watcher) = &mut self.watcher {
            watcher(event);
        }
    }
}

impl<D: Disk> Store<D> {
    /// Opens the store of this cluster, and clears away what a crash left half done. If the disk
    /// belongs to another cluster or format, nothing on it is changed.
    pub fn open(disk: D, cluster: &str) -> Result<Self, StoreError> {
        let names = disk.list()?;
        check_markers(&names, cluster)?;
        for name in names.iter().filter(|name| is_temp(name)) {
            disk.remove(name)?;
        }
        // Making it every time also shows, now and not at the first checkpoint, that we may write.
        disk.create(&format!("{MARKER_PREFIX}{}-{cluster}", VERSIONS[0]))?;
        let mut state = State::default();
        for pack in names.iter().filter_map(|name| parse_file_name(name)) {
            match read_header(&disk, pack) {
                Ok((_, header)) => {
                    state.packs.insert(pack, Listing::new(header.pack_len(), 0));
                }
                Err(error) if error.is_shortage() => return Err(error),
                Err(error) => set_aside(&disk, pack, &error),
            }
        }
        // A pack is synced before it gets its name, but a crash may have left the name unsynced.
        disk.sync_folder()?;
        let (naming, renewing) = Default::default();
        Ok(Self { disk, naming, renewing, state: Mutex::new(state), serials: 1.into() })
    }

    /// Every pack, with its size.
    pub fn packs(&self) -> Vec<(PackId, u64)> {
        sizes(&self.state.lock())
    }

    /// Returns every pack, and tells `watcher` of each later `Stored`, `Lost` and `NotStored`, in
    /// place of the watcher before. It must not block, or call the store.
    pub fn watch(&self, watcher: impl FnMut(FromNode) + Send + 'static) -> Vec<(PackId, u64)> {
        let mut state = self.state.lock();
        state.watcher = Some(Box::new(watcher));
        sizes(&state)
    }

    /// Stores a whole pack from memory.
    pub fn put(&self, pack: PackId, bytes: &[u8]) -> Result<(), StoreError> {
        let mut writer = self.write(pack)?;
        writer.append(bytes)?;
        self.commit(vec![writer])
    }

    /// A pack of these partitions, or else the whole pack, in memory.
    pub fn get(&self, pack: PackId, wanted: Option<&[PartitionId]>) -> Result<Vec<u8>, StoreError> {
        let mut reader = self.read(pack, wanted)?;
        let mut bytes = Vec::new();
        while let Some(chunk) = reader.next_chunk()? {
            bytes.extend_from_slice(chunk);
        }
        Ok(bytes)
    }

    /// Removes packs that nothing needs. If power is lost they may come back, to be deleted again.
    pub fn delete(&self, packs: &[PackId]) {
        for &pack in packs {
            let _naming = self.naming.lock();
            let was_listed = self.state.lock().packs.remove(&pack).is_some();
            if let Err(error) = self.disk.remove(&file_name(pack))
                && was_listed
            {
                tracing::warn!(pack = file_name(pack), %error, "cannot delete a pack");
            }
        }
    }

    /// Reports `Stored` again if the pack is here, and says whether it is.
    pub fn announce(&self, pack: PackId) -> bool {
        let mut state = self.state.lock();
        let Some(&Listing { bytes, .. }) = state.packs.get(&pack) else { return false };
        state.report(FromNode::Stored(pack, bytes));
        true
    }

    /// Reports that a pack could not be stored.
    pub fn report_not_stored(&self, pack: PackId, why: &StoreError) {
        tracing::error!(pack = file_name(pack), %why, "cannot store a pack");
        self.state.lock().report(FromNode::NotStored(pack, why.to_string()));
    }

    pub(crate) fn report(&self, event: FromNode) {
        self.state.lock().report(event);
    }

    fn listing(&self, pack: PackId) -> Option<Listing> {
        self.state.lock().packs.get(&pack).copied()
    }

    /// Whether this copy has been neither deleted nor replaced.
    fn lists(&self, pack: PackId, copy: Listing) -> bool {
        self.listing(pack).is_some_and(|it| it.serial == copy.serial)
    }

    fn next_serial(&self) -> u64 {
        self.serials.fetch_add(1, Ordering::Relaxed)
    }

    /// Reports a copy that could not be read as lost, unless it was deleted or replaced meanwhile.
    fn report_lost(&self, pack: PackId, listing: Listing, why: &StoreError) {
        let _naming = self.naming.lock();
        if why.is_shortage() || !self.lists(pack, listing) {
            return;
        }
        let mut state = self.state.lock();
        state.packs.remove(&pack);
        state.report(FromNode::Lost(pack));
        drop(state);
        set_aside(&self.disk, pack, why);
    }
}

/// Removes a copy that is certainly corrupt. One that merely failed to read stays on disk unlisted:
/// it may be the last, and [`Store::find_unlisted`] tries it again.
fn set_aside(disk: &impl Disk, pack: PackId, why: &StoreError) {
    tracing::error!(pack = file_name(pack), %why, "lost a copy of a pack");
    if matches!(why, StoreError::Corrupt(_))
        && let Err(error) = disk.remove(&file_name(pack)).and_then(|()| disk.sync_folder())
    {
        tracing::warn!(pack = file_name(pack), %error, "cannot remove a corrupt pack");
    }
}

fn check_markers(names: &[String], ours: &str) -> Result<(), StoreError> {
    for marker in names.iter().filter_map(|name| name.strip_prefix(MARKER_PREFIX)) {
        let (version, cluster) = marker.split_once('-').unwrap_or((marker, ""));
        if !VERSIONS.contains(&version) {
            return Err(StoreError::OtherVersion(version.to_owned()));
        }
        if cluster != ours {
            return Err(StoreError::OtherCluster(cluster.to_owned()));
        }
    }
    Ok(())
}

fn is_temp(name: &str) -> bool {
    name.ends_with(TEMP_SUFFIX) && name.contains(".pack.")
}

fn sizes(state: &State) -> Vec<(PackId, u64)> {
    state.packs.iter().map(|(&pack, listing)| (pack, listing.bytes)).collect()
}
