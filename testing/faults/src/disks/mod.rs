//! Watches one machine's checkpoint copies, and what its instrumented kernels print.

mod output;
mod pack;

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Result;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use serde::{Deserialize, Serialize};

use self::output::Output;
pub use self::pack::Pack;
use crate::log::{Log, now_us};

const PERIOD: Timespec = Timespec { tv_sec: 0, tv_nsec: 100_000_000 };

/// One entry of a machine's log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Sighting {
    /// Watching starts afresh on this machine. All that it holds is logged next.
    Began(String),
    /// Everything before this time is in the log.
    Watched(u64),
    /// A sound copy got its name at this time.
    Sound(Pack, u64),
    /// A copy got its name at or after this time, and was gone before it could be read.
    Glimpsed(Pack, u64),
    /// A file with a copy's name is no sound copy.
    Unsound(Pack),
    /// A copy is gone.
    Gone(Pack),
    /// An instrumented kernel printed this, in the worker with this index.
    Printed(u32, String),
    /// A sound copy has this many partitions.
    Holds(Pack, u32),
    /// A sound copy has these fields.
    Bundles(Pack, BTreeSet<u32>),
}

/// Appends to `out/disks-MACHINE.jsonl` what happens in the node's folder `data`, until `stop`.
pub fn watch(data: &Path, machine: &str, out: &Path, stop: &AtomicBool) -> Result<()> {
    let log = Log::append_to(&out.join(format!("disks-{machine}.jsonl")))?;
    let changes = inotify::init(CreateFlags::NONBLOCK | CreateFlags::CLOEXEC)?;
    let mut store = Store { folder: data.join("checkpoints"), changes, files: BTreeMap::new() };
    let mut output = Output::new(data.join("logs"));
    let (mut has_gap, mut looked_us) = (true, now_us());
    loop {
        let (is_last, began_us) = (stop.load(Ordering::Relaxed), now_us());
        let mut seen = Vec::new();
        if has_gap {
            store.files.clear();
            seen.push(Sighting::Began(machine.to_owned()));
        }
        store.look(looked_us, &mut seen);
        seen.extend(output.news().into_iter().map(|(by, line)| Sighting::Printed(by, line)));
        seen.push(Sighting::Watched(began_us));
        (has_gap, looked_us) = (!seen.iter().all(|sighting| log.add(sighting)), began_us);
        if is_last {
            return Ok(());
        }
        // Being interrupted only makes the next look early.
        let _ = poll(&mut [PollFd::new(&store.changes, PollFlags::IN)], Some(&PERIOD));
    }
}

/// The copies that are in a node's folder now, sound or not.
pub fn listed(data: &Path) -> BTreeSet<Pack> {
    packs_in(&data.join("checkpoints"))
}

fn packs_in(folder: &Path) -> BTreeSet<Pack> {
    let entries = folder.read_dir().into_iter().flatten().flatten();
    entries.filter_map(|entry| Pack::named(entry.file_name().to_str()?)).collect()
}

struct Store {
    folder: PathBuf,
    /// Tells of copies too short-lived for any listing.
    changes: OwnedFd,
    /// When each file last changed, as of its reading.
    files: BTreeMap<Pack, u64>,
}

impl Store {
    fn look(&mut self, looked_us: u64, seen: &mut Vec<Sighting>) {
        // A folder that is wiped and made again is a new one.
        let wanted = WatchFlags::MOVED_TO | WatchFlags::DELETE;
        let _ = inotify::add_watch(&self.changes, &self.folder, wanted);
        let named = self.newly_named();
        let mut packs = packs_in(&self.folder);
        packs.extend(self.files.keys().chain(&named));
        for pack in packs {
            match self.read_if_changed(pack) {
                Ok(None) => {}
                Ok(Some((bytes, changed_us))) => {
                    self.files.insert(pack, changed_us);
                    match pack.contents(&bytes) {
                        Some((count, fields)) => seen.extend([
                            Sighting::Sound(pack, changed_us),
                            Sighting::Holds(pack, count),
                            Sighting::Bundles(pack, fields),
                        ]),
                        None => seen.push(Sighting::Unsound(pack)),
                    }
                }
                Err(_) => {
                    if self.files.remove(&pack).is_none() {
                        seen.push(Sighting::Glimpsed(pack, looked_us));
                    }
                    seen.push(Sighting::Gone(pack));
                }
            }
        }
    }

    fn newly_named(&self) -> BTreeSet<Pack> {
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut reader = inotify::Reader::new(&self.changes, &mut buffer);
        let mut named = BTreeSet::new();
        while let Ok(event) = reader.next() {
            if event.events().contains(ReadFlags::MOVED_TO) {
                named.extend(event.file_name().and_then(|name| Pack::named(name.to_str().ok()?)));
            }
        }
        named
    }

    fn read_if_changed(&self, pack: Pack) -> std::io::Result<Option<(Vec<u8>, u64)>> {
        let path = self.folder.join(pack.to_string());
        let about = path.metadata()?;
        // Renaming sets this time. So does removal, by which time the file has no links.
        let changed_us = about.ctime() as u64 * 1_000_000 + about.ctime_nsec() as u64 / 1000;
        if about.nlink() == 0 {
            return Err(std::io::ErrorKind::NotFound.into());
        }
        if self.files.get(&pack) == Some(&changed_us) {
            return Ok(None);
        }
        let mut bytes = Vec::new();
        std::fs::File::open(path)?.read_to_end(&mut bytes)?;
        Ok(Some((bytes, changed_us)))
    }
}
