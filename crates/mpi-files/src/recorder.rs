//! What a rank writes down before it changes a file.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_NOW};
use stencil_model::files::Version;
use stencil_paths::{Versions, is_exempt};

use crate::inputs;
use crate::store::{self, BLOCK_BYTES, KeptFile, Original, Period, Store, if_there, sync, unless};

/// The longest that the clock of a file system with fine times stands still.
const CLOCK_TICK: Duration = Duration::from_millis(10);

/// A file to which this process has written in the present period.
struct Written {
    /// The period's folder on the file's own file system.
    folder: PathBuf,
    /// No rollback needs the bytes from here on.
    kept_len: u64,
    kept_blocks: BTreeSet<u64>,
}

/// What this process has already done in one period.
struct Progress {
    period: Period,
    /// The stores in which the period has a part.
    parts: BTreeSet<PathBuf>,
    /// By device and inode.
    written: BTreeMap<(u64, u64), Written>,
}

/// Keeps what a rollback needs in order to undo one rank's changes. It is a part of the rank's image.
pub struct Recorder {
    store: Store,
    rank: u32,
    working_directory: PathBuf,
    epoch: Option<u64>,
    /// The epoch of the newest saved checkpoint.
    saved: u64,
    progress: Option<Progress>,
    /// Whether `progress` is known to be of this epoch's period.
    is_current: bool,
    versions: Versions,
    /// The files and folders that have changed since the rank was last saved.
    unsynced: BTreeSet<PathBuf>,
    /// The files that were open then.
    held: Vec<(PathBuf, Version)>,
    /// The first epoch of the period that began then.
    saved_period: u64,
    /// The file system's time then.
    saved_at: Option<SystemTime>,
    /// When the file system's clock will have moved on from that.
    quiet_until: Option<Instant>,
    /// The times between each export's checkpoint and the job that resumed it.
    interruptions: Vec<Range<SystemTime>>,
}

impl Recorder {
    /// Starts the record of a fresh rank, in the job's working directory.
    pub fn new(job: u64, attempt: u32, rank: u32) -> Result<Self> {
        let working_directory = std::env::current_dir()?;
        Ok(Self {
            store: Store::find(&working_directory, job, attempt)?,
            rank,
            working_directory,
            epoch: None,
            saved: 0,
            progress: None,
            is_current: false,
            versions: Versions::default(),
            unsynced: BTreeSet::new(),
            held: Vec::new(),
            saved_period: 0,
            saved_at: None,
            quiet_until: None,
            interruptions: Vec::new(),
        })
    }

    /// Notes that `epoch` begins, and that no epoch before `saved` will run again.
    pub fn on_epoch(&mut self, epoch: u64, saved: u64) {
        (self.epoch, self.is_current) = (Some(epoch), false);
        if std::mem::replace(&mut self.saved, saved) != saved
            && let Ok((obsolete, _)) = self.store.periods(saved)
            && !obsolete.is_empty()
        {
            _ = self.store.delete(&obsolete);
        }
        if let Some(end) = self.quiet_until.take() {
            std::thread::sleep(end.saturating_duration_since(Instant::now()));
        }
    }

    /// Makes the rank's changes durable before it is saved or ends, and has the next epoch begin a
    /// period. It takes the paths of the rank's open files, and whether each is open for writing.
    pub fn end_period(&mut self, open_files: &[(&Path, bool)]) -> Result<()> {
        let Some(epoch) = self.epoch else { return Ok(()) };
        self.store.check_gate()?;
        self.held.clear();
        for &(path, is_writable) in open_files {
            let status = path.metadata()?;
            if self.folders_for(path)?.iter().any(|it| is_there(&name_note(it, path))) {
                self.unsynced.insert(path.into());
                let version = Version::File { len: status.len() };
                self.held.extend(status.is_file().then(|| (path.into(), version)));
            } else if status.is_file() && is_stored(path) {
                self.held.push((path.into(), inputs::version(&self.versions, path, is_writable)));
            }
        }
        // A file that has lost this name is synced by the rank that renamed it.
        let is_plain = |it: Metadata| it.is_file() || it.is_dir();
        self.unsynced.retain(|it| it.symlink_metadata().is_ok_and(is_plain));
        // This starts writing them all, so that their syncs share one commit of the file system's log.
        for file in self.unsynced.iter().flat_map(File::open) {
            _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
        }
        for path in &self.unsynced {
            if_there(sync(path)).with_context(|| format!("syncing `{}`", path.display()))?;
        }
        self.unsynced.clear();
        self.saved_period = epoch + 1;
        let folder = self.store.begin_period(self.saved_period)?.folder(&self.store.root);
        let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
        let times = Timestamps { last_access: now, last_modification: now };
        rustix::fs::utimensat(CWD, &folder, &times, AtFlags::empty())?;
        self.saved_at = Some(folder.metadata()?.modified()?);
        (self.epoch, self.quiet_until) = (None, Some(Instant::now() + CLOCK_TICK));
        Ok(())
    }

    /// Goes on in a restored process, unless a file that the rank held open has changed.
    pub fn resume(&mut self, job: u64, attempt: u32) -> Result<()> {
        let store = Store::find(&self.working_directory, job, attempt)?;
        store.check_gate()?;
        let latest = self.store.periods(u64::MAX).map_or(u64::MAX, |it| it.1[0].epoch);
        ensure!(
            latest >= self.saved_period,
            "the ranks' files have been put back to an earlier checkpoint"
        );
        // Another job numbers its epochs afresh.
        self.saved_period = 0;
        let created = store.root.join("created").metadata()?.modified()?;
        if let Some(saved_at) = self.saved_at.filter(|&it| it < created) {
            // A clock that counts whole seconds may not have moved on after the checkpoint.
            let is_fine = saved_at.duration_since(SystemTime::UNIX_EPOCH)?.subsec_nanos() != 0;
            let start = saved_at + Duration::from_nanos(is_fine.into());
            self.interruptions.push(start..created);
        }
        (self.store, self.versions) = (store, Versions::default());
        (self.progress, self.is_current, self.quiet_until) = (None, false, None);
        self.held.iter().try_for_each(|(path, version)| {
            self.check_is_not_newer(path).and_then(|()| inputs::check(path, *version))
        })
    }

    pub(crate) fn store(&self) -> &Store {
        &self.store
    }

    /// Refuses a file that an exported job may have gone on to change.
    pub(crate) fn check_is_not_newer(&self, path: &Path) -> Result<()> {
        let time = || path.symlink_metadata().and_then(|it| it.modified());
        ensure!(
            !self.interruptions.iter().any(|it| time().is_ok_and(|time| it.contains(&time))),
            "`{}` was changed after the export's checkpoint; put the files back as they were then, \
             with their times",
            path.display()
        );
        Ok(())
    }

    /// Notes the version of a file that is about to be opened, unless this period has changed it.
    pub(crate) fn note_input(&mut self, path: &Path, is_writable: bool) -> Result<()> {
        if is_exempt(path, &self.working_directory) {
            return Ok(());
        }
        self.check_is_not_newer(path)?;
        let period = self.progress()?.period;
        let place = store::place_of_note(&period.folder(&self.store.root), "input", path);
        let change = self.root_for(path).map(|it| name_note(&period.folder(&it), path));
        let is_changed = || change.as_deref().is_some_and(is_there);
        if !is_there(&place) && !is_changed() {
            let version = inputs::version(&self.versions, path, is_writable);
            // Another rank may have begun to change it meanwhile.
            if matches!(version, Version::Contents { .. } | Version::Large { .. }) && !is_changed()
            {
                self.store.note(&place, path, version)?;
            }
        }
        Ok(())
    }

    /// Keeps what a resolved path leads to, before a call may change that. Returns what it led to
    /// when the period began, or nothing if the user cannot change its folder.
    pub(crate) fn keep_name(&mut self, path: &Path) -> Result<Option<Original>> {
        let Some(folder) = self.present_folder_for(path)? else { return Ok(None) };
        let place = name_note(&folder, path);
        // If there is no note after this look, then no rank had changed the path before it.
        let status = if_there(path.symlink_metadata())?;
        if !is_there(&place) {
            let original = self.keep(&folder, path, status);
            if !is_there(&place) {
                self.store.note(&place, path, original?)?;
            }
        }
        if !keeps_order(&folder) {
            sync(&folder)?;
        }
        self.unsynced.extend(path.ancestors().take(2).map(PathBuf::from));
        Ok(Some(store::read_note(&place)?.context("its note has gone")?.1))
    }

    fn keep(&self, folder: &Path, path: &Path, status: Option<Metadata>) -> io::Result<Original> {
        let Some(status) = status else { return Ok(Original::Absent) };
        let (inode, len, mode) = (status.ino(), status.len(), status.mode());
        if status.is_dir() {
            return Ok(Original::Folder { mode });
        }
        let kept = self.store.gated(&store::place_of_file(folder, inode));
        unless(ErrorKind::AlreadyExists, fs::hard_link(path, kept))?;
        Ok(Original::File(KeptFile { inode, len, mode, modified: status.modified()? }))
    }

    /// Keeps a file's length, and its `bytes`, before they change. `handle` is any path to it, such
    /// as a descriptor's in `/proc`.
    pub(crate) fn keep_bytes(
        &mut self,
        handle: impl Fn() -> PathBuf,
        identity: (u64, u64),
        bytes: Range<u64>,
    ) -> Result<()> {
        if !self.progress()?.written.contains_key(&identity) {
            let written = self.begin_writing(&handle(), identity)?;
            self.progress()?.written.insert(identity, written);
        }
        let written = self.progress.as_mut().and_then(|it| it.written.get_mut(&identity));
        let Written { folder, kept_len, kept_blocks } = written.expect("it is there now");
        let (end, known) = (bytes.end.min(*kept_len), kept_blocks.len());
        if bytes.start >= end {
            return Ok(());
        }
        for index in bytes.start / BLOCK_BYTES..end.div_ceil(BLOCK_BYTES) {
            let place = || self.store.gated(&folder.join(format!("block-{}-{index}", identity.1)));
            if kept_blocks.insert(index) && !is_there(&place()) {
                let draft = place().with_file_name(format!("draft-{}", self.rank));
                let (mut file, mut copy) = (File::open(handle())?, File::create_new(&draft)?);
                file.seek(SeekFrom::Start(index * BLOCK_BYTES))?;
                io::copy(&mut file.take(BLOCK_BYTES), &mut copy)?;
                copy.sync_data()?;
                // If another rank has changed the block meanwhile, then its copy came first.
                unless(ErrorKind::AlreadyExists, fs::hard_link(&draft, place()))?;
                fs::remove_file(draft)?;
            }
        }
        Ok(if kept_blocks.len() > known { sync(folder) } else { Ok(()) }?)
    }

    fn begin_writing(&mut self, handle: &Path, identity: (u64, u64)) -> Result<Written> {
        let (path, inode) = (handle.read_link().unwrap_or_else(|_| handle.into()), identity.1);
        if !is_stored(&path) {
            return Ok(Written { folder: path, kept_len: 0, kept_blocks: BTreeSet::new() });
        }
        let folder = self.present_folder_for(&path)?.context("its folder cannot be written to")?;
        let has_name = path.metadata().is_ok_and(|it| (it.dev(), it.ino()) == identity);
        let original = if has_name { self.keep_name(&path)? } else { None };
        let folders = self.folders_for(&path)?;
        let links = folders.iter().filter(|it| is_there(&store::place_of_file(it, inode))).count();
        let status = File::open(handle)?.metadata()?;
        if status.nlink() > (links + usize::from(has_name)) as u64 {
            check_has_no_other_name(handle, &folder, has_name)?;
        }
        let kept_len = match original {
            Some(Original::File(it)) if it.inode == inode => Some(it.len),
            _ => (links > 0).then_some(status.len()),
        };
        kept_len.map(|_| self.store.note_writer(&folder, inode)).transpose()?;
        // What it has found holds only if no rollback had begun.
        self.store.check_gate()?;
        Ok(Written { folder, kept_len: kept_len.unwrap_or(0), kept_blocks: BTreeSet::new() })
    }

    /// Finds the present period, at the first use of a file in each epoch.
    fn progress(&mut self) -> Result<&mut Progress> {
        if !self.is_current {
            self.store.check_gate()?;
            let period = self.store.periods(self.epoch.unwrap_or(u64::MAX))?.1[0];
            if self.progress.as_ref().is_none_or(|it| it.period != period) {
                let (parts, written) = Default::default();
                self.progress = Some(Progress { period, parts, written });
            }
            self.is_current = true;
        }
        Ok(self.progress.as_mut().expect("it is current"))
    }

    fn root_for(&self, path: &Path) -> Option<PathBuf> {
        store::root_for(path.parent()?, self.store.job)
    }

    fn present_folder_for(&mut self, path: &Path) -> Result<Option<PathBuf>> {
        let Some(root) = self.root_for(path) else { return Ok(None) };
        let period = self.progress()?.period;
        if self.progress()?.parts.insert(root.clone()) {
            self.store.make_part(period, &root)?;
        }
        Ok(Some(period.folder(&root)))
    }

    /// Where each remaining period would have kept `path`.
    fn folders_for(&self, path: &Path) -> io::Result<Vec<PathBuf>> {
        let Some(root) = self.root_for(path) else { return Ok(Vec::new()) };
        let periods = if_there(store::entries(&root, "period"))?;
        Ok(periods.into_iter().flatten().map(|it| it.1).collect())
    }
}

/// A rollback may replace a file by a copy, and its other names would not follow. Links in this or
/// another job's store do not count, and they may come, go or be renamed while they are counted.
fn check_has_no_other_name(handle: &Path, period: &Path, has_name: bool) -> Result<()> {
    let inside = |it: &Path| fs::read_dir(it).into_iter().flatten().flatten();
    let links = |inode| {
        let around = inside(period.ancestors().nth(2).expect("a period is in a store"));
        let stores =
            around.filter(|it| it.file_name().to_string_lossy().starts_with(store::PREFIX));
        let folders = stores.flat_map(|it| inside(&it.path())).map(|it| it.path());
        Vec::from_iter(folders.map(|it| (is_there(&store::place_of_file(&it, inode)), it)))
    };
    let file = File::open(handle)?;
    let inode = file.metadata()?.ino();
    loop {
        let found = links(inode);
        let known = found.iter().filter(|it| it.0).count() + usize::from(has_name);
        if file.metadata()?.nlink() <= known as u64 {
            return Ok(());
        }
        ensure!(links(inode) != found, "it has a second name; replace the hard link by a copy");
    }
}

/// Whether a path can lead to a lasting file. GNU Fortran removes its scratch files as it makes them.
pub fn is_stored(path: &Path) -> bool {
    !["/proc", "/sys"].iter().any(|it| path.starts_with(it))
        && !path.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(b"gfortrantmp"))
}

fn name_note(folder: &Path, path: &Path) -> PathBuf {
    store::place_of_note(folder, "name", path)
}

fn is_there(path: &Path) -> bool {
    path.symlink_metadata().is_ok()
}

/// Whether a change of a name or a length survives a power cut only if all earlier ones do.
fn keeps_order(folder: &Path) -> bool {
    const EXT4_XFS_TMPFS: [u32; 3] = [0xef53, 0x5846_5342, 0x0102_1994];
    rustix::fs::statfs(folder).is_ok_and(|it| EXT4_XFS_TMPFS.contains(&(it.f_type as u32)))
}
