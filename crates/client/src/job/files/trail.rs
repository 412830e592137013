//! Keeps a trail, on disk, of the files that a driver has read and is about to change.
//!
//! The job's record hears of a change only at the driver's next call, and the driver may die first.
//! The trail is written before the change, by whichever thread is told of it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use stencil_model::Iteration;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::access::{FileAccess, Stamp};

/// A larger file is known by its length and time.
const HASHED_BYTES_MAX: u64 = 1 << 20;
/// Beyond so many paths, those that the driver has only read or only written are forgotten.
const PATHS_MAX: usize = 1 << 16;
/// A moment is an iteration, with the number of ops since it began in so many low bits.
const OP_BITS: u32 = 28;

/// What drivers found in one file before they changed it.
#[derive(Clone, Copy)]
struct Mark {
    /// From this moment until that of the last change, it had this digest.
    since: u64,
    until: u64,
    digest: u64,
    /// Whether a driver of the job had made it.
    is_made: bool,
    /// Whether the last change was made in place.
    is_update: bool,
}

/// What this driver has done with one file.
#[derive(Clone, Copy, Debug, Default)]
struct Used {
    count: u64,
    is_made: bool,
    /// Whether it has read it since it last replaced it.
    is_read: bool,
    marked_at: Option<u64>,
}

#[derive(Debug, Default)]
pub(super) struct Trail {
    /// How far the script has come. Every run of it counts alike, wherever its blocks end.
    moment: AtomicU64,
    open: Mutex<Option<OpenTrail>>,
}

#[derive(Debug, Default)]
struct OpenTrail {
    folder: PathBuf,
    is_rerun: bool,
    unobserved_since_ms: Option<u64>,
    used: BTreeMap<String, Used>,
    /// How many of those were left when some were last forgotten.
    kept: usize,
    /// A file that this driver has not found as an earlier one did.
    conflict: Option<String>,
    has_warned: bool,
}

impl Trail {
    pub fn open(&self, folder: PathBuf, is_rerun: bool, unobserved_since_ms: Option<u64>) {
        if !is_rerun {
            _ = fs::remove_dir_all(&folder);
        }
        *self.open.lock() =
            Some(OpenTrail { folder, is_rerun, unobserved_since_ms, ..OpenTrail::default() });
    }

    /// Deletes the trail of a job that has finished.
    pub fn erase(&self) {
        _ = self.open.lock().take().map(|it| fs::remove_dir_all(it.folder));
    }

    pub fn on_op(&self) {
        self.moment.fetch_add(1, Relaxed);
    }

    pub fn on_iteration(&self, iteration: Iteration) {
        self.moment.fetch_max(iteration.0 << OP_BITS, Relaxed);
    }

    pub fn before_use(&self, path: &str, access: FileAccess) {
        if let Some(open) = &mut *self.open.lock() {
            open.before_use(path, access, self.moment.load(Relaxed));
        }
    }

    /// Notes that the file is made anew, although its first use may have seemed to be an update.
    pub fn on_creation(&self, path: &str) {
        if let Some(open) = &mut *self.open.lock()
            && open.used.get(path).is_none_or(|it| it.count == 1 && !it.is_read)
        {
            open.conflict.take_if(|it| it == path);
            open.used.insert(path.into(), Used { count: 2, is_made: true, ..Used::default() });
            _ = fs::remove_file(open.file_for(path));
        }
    }

    pub fn take_conflict(&self) -> Option<String> {
        self.open.lock().as_mut()?.conflict.take()
    }
}

impl OpenTrail {
    fn before_use(&mut self, path: &str, access: FileAccess, now: u64) {
        let mut used = self.used.get(path).copied().unwrap_or_default();
        let reads = matches!(access, FileAccess::Read | FileAccess::Update);
        if used.count == 0 {
            let is_there = fs::metadata(path).is_ok();
            let mark = self.is_rerun.then(|| self.load(path)).flatten();
            let is_remade = access >= FileAccess::Replace
                || self
                    .unobserved_since_ms
                    .is_some_and(|it| Stamp::len_if_changed_after(path, it).is_some());
            // A library may well write the same records again to a file that a driver has made.
            let is_compared = |it: &Mark| match it.is_made {
                true => access == FileAccess::Read && is_there && !it.is_update,
                false => reads || access == FileAccess::Look && !is_there,
            };
            if let Some(mark) = mark.filter(|it| !is_remade && is_compared(it) && now <= it.until)
                && (now < mark.since || digest(path) != Some(mark.digest))
            {
                self.conflict.get_or_insert_with(|| path.into());
                return;
            }
            if access == FileAccess::Look || access == FileAccess::Read && !is_there {
                return;
            }
            used.is_made = is_remade || !is_there || mark.is_some_and(|it| it.is_made);
        }
        let changes = access == FileAccess::Update || used.is_read && access >= FileAccess::Replace;
        if changes
            && used.marked_at.replace(now) != Some(now)
            && let Err(error) = self.mark(path, used.is_made, access == FileAccess::Update, now)
            && !std::mem::replace(&mut self.has_warned, true)
        {
            let folder = self.folder.display();
            eprintln!("warning: a rerun may repeat a change to `{path}`, as {folder}: {error}");
        }
        used.is_read = access == FileAccess::Read || used.is_read && access < FileAccess::Replace;
        used.count += 1;
        if self.used.len() > self.kept + PATHS_MAX {
            self.used.retain(|_, it| it.marked_at.is_some());
            self.kept = self.used.len();
        }
        self.used.insert(path.into(), used);
    }

    fn file_for(&self, path: &str) -> PathBuf {
        self.folder.join(format!("{:032x}", xxh3_128(path.as_bytes())))
    }

    fn load(&self, path: &str) -> Option<Mark> {
        let bytes = fs::read(self.file_for(path)).ok()?;
        let words: [[u8; 8]; 5] = bytes.as_chunks().0.try_into().ok()?;
        let [since, until, digest, is_made, is_update] = words.map(u64::from_le_bytes);
        Some(Mark { since, until, digest, is_made: is_made != 0, is_update: is_update != 0 })
    }

    fn mark(&self, path: &str, is_made: bool, is_update: bool, now: u64) -> io::Result<()> {
        let Some(digest) = digest(path) else { return Ok(()) };
        let since = match self.load(path) {
            Some(last) if last.digest == digest => last.since,
            Some(last) => last.until + 1,
            None => 0,
        };
        let words =
            [since.min(now), now, digest, is_made.into(), is_update.into()].map(u64::to_le_bytes);
        fs::create_dir_all(&self.folder)?;
        // A driver that died between emptying it and writing it would leave no mark.
        let mut file =
            File::options().write(true).create(true).truncate(false).open(self.file_for(path))?;
        file.write_all(words.as_flattened())
    }
}

fn digest(path: &str) -> Option<u64> {
    let status = fs::metadata(path).ok().filter(|it| it.is_file())?;
    if status.len() > HASHED_BYTES_MAX {
        return Some(xxh3_64(format!("{} {:?}", status.len(), status.modified()).as_bytes()));
    }
    Some(xxh3_64(&fs::read(path).ok()?))
}
