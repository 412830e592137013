//! The copies that a job's drivers keep of one file, beside its [mark](super::marks).
//!
//! ```text
//! MARKS/JOB/alive-DRIVER                        locked and touched while that driver lives
//! MARKS/JOB/HASH.copies/copy-SINCE-UNTIL-ASKED  what the file held between two moments
//! MARKS/JOB/HASH.copies/left                    how the newest driver has left it
//! MARKS/JOB/HASH.copies/later                   the version that a rerun has set aside
//! MARKS/later/JOB-HASH-TIME/NAME                one that a rerun has not written again alike
//! ```

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use stencil_durable::{seal, sync_changes};
use stencil_paths::stores::{entries, if_there};

use super::FileTools;
use super::marks::{ABSENT, load_words, make_folder, save_words};

/// Each file counts for at least so much, which bounds their number.
pub(super) const FILE_BYTES_MIN: u64 = 256 << 10;
const BEAT_TIME: Duration = Duration::from_millis(250);
/// A file that has changed so long after its driver's last sign of life was changed by another.
const LATE_MS: i64 = 2000;

/// No rerun may put it back.
pub(super) const UNFIT: u64 = 1;
/// Tasks or an earlier job of the script may use it, so it stays until the job is open.
pub(super) const SHARED: u64 = 2;
/// The resumable loop has changed it.
pub(super) const LOOPED: u64 = 4;
/// It was open for writing at a restart point.
pub(super) const HELD: u64 = 8;
/// A driver of the job has made it.
pub(super) const MADE: u64 = 16;

/// A file's length and time, which a copy that is put back has too.
pub(super) type Look = [u64; 2];
/// These stand for a change that may not have ended.
pub(super) const WRITING: Look = [ABSENT, 1];
pub(super) const REMOVING: Look = [ABSENT, 2];

pub(super) fn look(path: &str) -> Look {
    let time = |it: &fs::Metadata| it.mtime().wrapping_mul(1_000_000_000) + it.mtime_nsec();
    fs::symlink_metadata(path).map_or([ABSENT, 0], |it| [it.len(), time(&it) as u64])
}

/// The moments between which a file had one version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Span {
    pub since: u64,
    pub until: u64,
    /// The moment at which the script made that version, if it had been told that there was none.
    pub asked: Option<u64>,
}

impl Span {
    pub fn covers(self, moment: u64) -> bool {
        (self.since..=self.until).contains(&moment)
    }
}

/// Shows that a driver lives, and later when it died.
#[derive(Debug)]
pub(super) struct Heart(#[expect(dead_code, reason = "it beats until this is dropped")] Arc<File>);

impl Heart {
    pub fn start(store: &Path, driver: u64) -> io::Result<Self> {
        make_folder(store)?;
        let file = Arc::new(File::create(store.join(format!("alive-{driver}")))?);
        // Without locks, a successor takes it to be alive.
        _ = file.lock();
        let beating = Arc::downgrade(&file);
        std::thread::Builder::new().name("alive".into()).spawn(move || {
            while beating.upgrade().map(|it| it.write_at(b".", 0)).is_some() {
                std::thread::sleep(BEAT_TIME);
            }
        })?;
        Ok(Self(file))
    }

    /// Whether any driver but `own` may still use the files of `store`.
    pub fn has_other(store: &Path, own: u64) -> bool {
        let is_dead = |at: &Path| File::open(at).is_ok_and(|it| it.try_lock_shared().is_ok());
        entries(store, "alive").iter().flatten().any(|(it, at)| it[0] != own && !is_dead(at))
    }
}

pub(super) struct Shelf {
    folder: PathBuf,
    tools: FileTools,
    /// The driver that has written `left`.
    driver: u64,
    pub left: Look,
    flags: u64,
}

impl Shelf {
    pub fn make(folder: PathBuf, tools: FileTools, driver: u64, flags: u64) -> io::Result<Self> {
        make_folder(&folder)?;
        let shelf = Self { folder, tools, driver, left: WRITING, flags };
        shelf.save().map(|()| shelf)
    }

    pub fn load(folder: PathBuf, tools: FileTools) -> Option<Self> {
        let [driver, flags, left @ ..] = load_words::<4>(&folder.join("left"))?;
        Some(Self { folder, tools, driver, left, flags })
    }

    fn words(&self) -> [u64; 4] {
        [self.driver, self.flags, self.left[0], self.left[1]]
    }

    fn save(&self) -> io::Result<()> {
        save_words(&self.words(), &self.folder.join("left"))
    }

    pub fn store(&self) -> &Path {
        self.folder.parent().expect("it lies in a store")
    }

    /// Whether no later driver has taken it over.
    pub fn is_own(&self) -> bool {
        load_words::<4>(&self.folder.join("left")).is_some_and(|it| it[0] == self.driver)
    }

    /// Takes it from an earlier driver, and first returns what that has set aside. A file that
    /// something else has changed since is left to the marks.
    pub fn take_over(&mut self, path: &str, driver: u64) -> io::Result<()> {
        self.bring_back(Heart::has_other(self.store(), driver))?;
        self.flags |= if self.is_as_left(path) { 0 } else { UNFIT };
        (self.driver, self.left) = (driver, look(path));
        self.save()
    }

    /// Gives it to the job that has been resumed from its own job's export.
    pub fn move_to(&mut self, folder: PathBuf) -> io::Result<()> {
        if folder != self.folder {
            fs::rename(&self.folder, &folder).and_then(|()| sync_changes([&*folder]))?;
            self.folder = folder;
        }
        Ok(())
    }

    fn is_as_left(&self, path: &str) -> bool {
        let changed_ms = |at: &Path| {
            at.symlink_metadata().ok().map(|it| it.ctime() * 1000 + it.ctime_nsec() / 1_000_000)
        };
        let died_ms = || changed_ms(&self.store().join(format!("alive-{}", self.driver)));
        match (self.left, changed_ms(path.as_ref())) {
            (WRITING | REMOVING, Some(time)) => died_ms().is_some_and(|it| time <= it + LATE_MS),
            (REMOVING, None) => true,
            (left, _) => left == look(path),
        }
    }

    pub fn has(&self, flags: u64) -> bool {
        self.flags & flags != 0
    }

    /// If that cannot be noted, no rerun finds the shelf.
    pub fn flag(&mut self, flags: u64) {
        let before = self.flags;
        self.flags |= flags;
        if self.flags != before && self.is_own() && self.save().is_err() {
            _ = fs::remove_file(self.folder.join("left"));
        }
    }

    /// This needs no sync, since a file that is not as the note says is left alone.
    pub fn note_left(&mut self, left: Look) {
        if std::mem::replace(&mut self.left, left) != left && self.is_own() {
            let bytes = seal(self.words().map(u64::to_le_bytes).as_flattened());
            let file = File::options().write(true).open(self.folder.join("left"));
            _ = file.and_then(|it| it.write_all_at(&bytes, 0));
        }
    }

    /// Those of its copies, oldest first.
    pub fn spans(&self) -> Vec<Span> {
        let span = |([since, until, asked], _): ([u64; 3], _)| Span {
            since,
            until,
            asked: asked.checked_sub(1),
        };
        entries(&self.folder, "copy").into_iter().flatten().map(span).collect()
    }

    fn place(&self, Span { since, until, asked }: Span) -> PathBuf {
        self.folder.join(format!("copy-{since}-{until}-{}", asked.map_or(0, |it| it + 1)))
    }

    /// Copies what is at `path`, or else what `earlier` was read there.
    pub fn keep(
        &self,
        path: &str,
        span: Span,
        earlier: Option<(&fs::Metadata, &[u8])>,
    ) -> io::Result<()> {
        let is_alike = |it: &PathBuf| earlier.is_none() && self.is_copy_of(it, path);
        match self.spans().pop().map(|it| self.place(it)).filter(is_alike) {
            Some(newest) if fs::hard_link(&newest, self.place(span)).is_ok() => {
                sync_changes([&*self.folder])
            }
            _ => (self.tools.copy)(path, earlier, &self.place(span)),
        }
    }

    fn is_copy_of(&self, place: &Path, path: &str) -> bool {
        (self.tools.copied)(place).is_ok_and(|it| Some(it.1) == (self.tools.version)(path))
    }

    pub fn is_in_place(&self, span: Span, path: &str) -> bool {
        self.is_copy_of(&self.place(span), path)
    }

    pub fn discard(&self, span: Span) {
        _ = fs::remove_file(self.place(span));
    }

    /// Deletes the copies that no rerun from `point` needs. Its set-up needs the first. The newest
    /// of the others stay for the resume of a recent export, as far as they fit in `room` bytes.
    pub fn prune(&self, point: u64, mut room: u64) {
        for span in self.spans().into_iter().skip(1).rev().filter(|it| it.until < point) {
            let len = self.place(span).metadata().map_or(0, |it| it.len());
            room = room.saturating_sub(len.max(FILE_BYTES_MIN));
            if room == 0 {
                self.discard(span);
            }
        }
    }

    /// Sets the file aside, and puts the version of `span` in its place, or else nothing.
    pub fn put_back(&mut self, path: &str, span: Option<Span>, has_writer: bool) -> io::Result<()> {
        (self.tools.copy)(path, None, &self.folder.join("later"))?;
        self.change(path, |shelf| match span {
            Some(span) => (shelf.tools.put_back)(&shelf.place(span), has_writer),
            None => fs::remove_file(path),
        })
    }

    fn change(&mut self, path: &str, how: impl Fn(&Self) -> io::Result<()>) -> io::Result<()> {
        self.left = REMOVING;
        self.save()?;
        how(self).and_then(|()| sync_changes([path.as_ref()]))?;
        self.left = look(path);
        self.save()
    }

    /// Returns the version that is set aside, if any, unless somebody has edited the file since.
    pub fn bring_back(&mut self, has_writer: bool) -> io::Result<()> {
        let later = self.folder.join("later");
        let Some((path, _)) = if_there((self.tools.copied)(&later))? else { return Ok(()) };
        if self.is_as_left(&path) && !self.is_copy_of(&later, &path) {
            self.change(&path, |shelf| (shelf.tools.put_back)(&later, has_writer))?;
        }
        self.release()
    }

    /// Leaves the file as it is. The version that is set aside is kept for good if it is another.
    pub fn release(&self) -> io::Result<()> {
        let later = self.folder.join("later");
        let Some((path, version)) = if_there((self.tools.copied)(&later))? else { return Ok(()) };
        let Some(len) = version.file_len().filter(|_| !self.is_copy_of(&later, &path)) else {
            return fs::remove_file(later);
        };
        let name = |it: &Path| it.file_stem().unwrap_or_default().display().to_string();
        let time = UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos();
        let own = format!("later/{}-{}-{time}", name(self.store()), name(&self.folder));
        let folder = self.store().with_file_name(own);
        let kept = folder.join(Path::new(&path).file_name().unwrap_or_default());
        make_folder(&folder).and_then(|()| fs::rename(&later, &kept))?;
        // A copy begins with its file's contents.
        File::options().write(true).open(&kept)?.set_len(len)?;
        eprintln!("note: `{}` is an earlier run's last version of `{path}`", kept.display());
        sync_changes([&*kept, &*later])
    }
}

/// Returns what the drivers that have died had set aside in a job's `store` of marks.
pub fn bring_back_later_files(store: &Path, tools: FileTools) -> io::Result<()> {
    let folders = fs::read_dir(store).into_iter().flatten().flatten().map(|it| it.path());
    let is_due = |it: &PathBuf| it.extension().is_some() && it.join("later").exists();
    for mut shelf in folders.filter(is_due).filter_map(|it| Shelf::load(it, tools)) {
        let heart = File::open(store.join(format!("alive-{}", shelf.driver)));
        let lock = heart.map(|it| it.try_lock_shared());
        if !matches!(lock, Ok(Err(fs::TryLockError::WouldBlock))) {
            shelf.bring_back(false)?;
        }
    }
    Ok(())
}
