//! What a rank writes down before it changes a file.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result, ensure};
use stencil_model::files::Version;
use stencil_paths::{Versions, is_exempt};

use crate::descriptors::link_to;
use crate::inputs;
use crate::nameless::{self, StandIns};
use crate::outputs::{CHECKED, Outputs};
use crate::stage::{self, Stage};
use crate::store::{
    self, BLOCK_BYTES, KeptFile, Original, Period, Store, if_there, is_own, is_there, sync, unless,
};
use crate::sums::{Blocks, Remembered};

/// A file to which this process has written in the present period.
#[derive(Default)]
struct Written {
    /// The period's folder on the file's own file system.
    folder: PathBuf,
    /// No rollback needs the bytes from here on.
    kept_len: u64,
    kept_blocks: BTreeSet<u64>,
    /// Its path and its hashes, if it is long and this process has noted its checksum.
    hashed: Option<(PathBuf, Blocks)>,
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
#[derive(Default)]
pub struct Recorder {
    store: Store,
    rank: u32,
    working_directory: PathBuf,
    epoch: Option<u64>,
    progress: Option<Progress>,
    /// Whether `progress` is known to be of this epoch's period.
    is_current: bool,
    versions: Versions,
    hashes: Remembered,
    stand_ins: StandIns,
    /// The paths that it has changed since it was last saved.
    changed: BTreeSet<PathBuf>,
    /// The files that were open then.
    held: Vec<(PathBuf, Version)>,
    /// The first epoch of the period that began then.
    saved_period: u64,
    /// The outputs that were gone when the job was resumed.
    pub(crate) archived: Outputs,
}

impl Recorder {
    /// Starts the record of a fresh rank, in the job's working directory.
    pub fn new(job: u64, attempt: u64, rank: u32) -> Result<Self> {
        let working_directory = std::env::current_dir()?;
        let store = Store::find(&working_directory, job, attempt)?;
        Ok(Self { store, rank, working_directory, ..Self::default() })
    }

    /// Notes that `epoch` begins.
    pub fn on_epoch(&mut self, epoch: u64) {
        (self.epoch, self.is_current) = (Some(epoch), false);
        self.stand_ins.on_epoch();
    }

    /// The file that takes the place of a [removed one](nameless) for all ranks.
    pub fn stand_in(&mut self, name: &str, contents: &[u8]) -> Result<PathBuf> {
        Stage::open(&self.store, &self.store.root, self.rank)?;
        let place = stage::folder(&self.store, &self.store.root).join(name);
        Ok(self.stand_ins.make(&place, contents, self.rank).map(|()| place)?)
    }

    /// Those that restored ranks have made lately.
    pub fn stand_ins(&self) -> io::Result<Vec<PathBuf>> {
        nameless::list(&stage::folder(&self.store, &self.store.root))
    }

    /// Makes the rank's changes durable before it is saved or ends, and has the next epoch begin a
    /// period. A save gives the paths of the rank's open files, and whether each is open for writing.
    pub fn end_period(&mut self, open_files: Option<&[(&Path, bool)]>) -> Result<()> {
        let Some(epoch) = self.epoch else { return Ok(()) };
        self.store.check_gate()?;
        self.held.clear();
        for &(path, is_writable) in open_files.unwrap_or_default() {
            let status = path.metadata()?;
            if self.folders_for(path)?.iter().any(|it| is_there(&name_note(it, path))) {
                self.changed.extend(is_writable.then(|| path.into()));
                let version = Version::File { len: status.len() };
                self.held.extend(status.is_file().then(|| (path.into(), version)));
            } else if status.is_file() && is_stored(path) {
                self.held.push((path.into(), inputs::version(&self.versions, path, is_writable)));
            }
        }
        // A file that has lost this name is synced by the rank that renamed it.
        let is_plain = |it: Metadata| it.is_file() || it.is_dir();
        let mut unsynced =
            BTreeSet::from_iter(self.changed.iter().flat_map(|it| it.ancestors().take(2)));
        unsynced.retain(|it| it.symlink_metadata().is_ok_and(is_plain));
        // This starts writing them all, so that their syncs share one commit of the file system's log.
        for file in unsynced.iter().flat_map(File::open) {
            _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
        }
        for path in unsynced {
            sync(path).with_context(|| format!("syncing `{}`", path.display()))?;
        }
        if !self.changed.is_empty() {
            let folder = self.progress()?.period.folder(&self.store.gated(&self.store.root));
            let outputs =
                Outputs::survey(std::mem::take(&mut self.changed), (epoch, open_files.is_some()));
            outputs.write(&folder.join(format!("outputs-{}", self.rank)))?;
            sync(&folder)?;
            self.store.note(&self.store.root.join(CHECKED), &self.store.root, ())?;
        }
        if open_files.is_some() {
            self.remember_hashes(epoch)?;
        }
        (self.epoch, self.is_current, self.saved_period) = (None, false, epoch + 1);
        self.note_held(self.store.begin_period(self.saved_period)?)
    }

    /// No rank may be running.
    fn remember_hashes(&mut self, epoch: u64) -> Result<()> {
        self.hashes.drop_old(epoch);
        for ((_, inode), written) in std::mem::take(&mut self.progress()?.written) {
            if let Some((path, mut blocks)) = written.hashed
                && path.metadata().is_ok_and(|it| it.ino() == inode)
            {
                let overwritten = store::entries(&written.folder, "block")?;
                for ([_, index, _], _) in overwritten.iter().filter(|it| it.0[0] == inode) {
                    blocks.0.remove(index);
                }
                self.hashes.insert(path, blocks, epoch)?;
            }
        }
        Ok(())
    }

    /// Lets a resume check the open files before it undoes anything.
    fn note_held(&self, period: Period) -> Result<()> {
        let folder = period.folder(&self.store.root);
        for (path, version) in &self.held {
            self.store.note(&store::place_of_note(&folder, "held", path), path, version)?;
        }
        Ok(())
    }

    /// Goes on in a restored process, unless a file that the rank held open has changed.
    pub fn resume(&mut self, job: u64, attempt: u64) -> Result<()> {
        let store = Store::find(&self.working_directory, job, attempt)?;
        store.check_gate()?;
        let latest = store.periods(u64::MAX)?.due[0];
        ensure!(
            latest.epoch >= self.saved_period,
            "the ranks' files have been put back to an earlier checkpoint"
        );
        self.archived = Outputs::read("archived", [store.root.clone()])?;
        crate::SEES_STATUS_CALLS.store(self.archived.iter().next().is_some(), Relaxed);
        (self.store, self.versions) = (store, Versions::default());
        (self.progress, self.is_current) = (None, false);
        self.held.iter().try_for_each(|(path, version)| inputs::check(path, *version))?;
        self.note_held(latest)
    }

    pub(crate) fn store(&self) -> &Store {
        &self.store
    }

    /// Keeps what a resolved path leads to, and gives the means to change that, if the user can.
    pub(crate) fn stage_for(&mut self, path: &Path) -> Result<Option<Stage<'_>>> {
        let root = self.keep_name(path)?.and_then(|_| self.root_for(path));
        root.map(|it| Stage::open(&self.store, &it, self.rank)).transpose()
    }

    /// Notes the version of a file that is about to be opened, unless this period has changed it.
    pub(crate) fn note_input(&mut self, path: &Path, is_writable: bool) -> Result<()> {
        self.note_seen("input", path, |versions| {
            let version = inputs::version(versions, path, is_writable);
            matches!(version, Version::Contents { .. } | Version::Large { .. }).then_some(version)
        })
    }

    /// Notes the user's links on the way to such a file, or where that way ends if there is no file.
    pub(crate) fn note_way(&mut self, path: &Path) -> Result<()> {
        let mut turns = inputs::turns(path).into_iter();
        turns.try_for_each(|(path, version)| self.note_seen("turn", &path, |_| Some(version)))
    }

    fn note_seen(
        &mut self,
        kind: &str,
        path: &Path,
        look: impl FnOnce(&Versions) -> Option<Version>,
    ) -> Result<()> {
        if is_exempt(path, &self.working_directory) {
            return Ok(());
        }
        let period = self.progress()?.period;
        let place = store::place_of_note(&period.folder(&self.store.root), kind, path);
        let change = self.root_for(path).map(|it| name_note(&period.folder(&it), path));
        let is_changed = || change.as_deref().is_some_and(is_there);
        if !is_there(&place) && !is_changed() {
            // Another rank may have begun to change it meanwhile.
            if let Some(version) = look(&self.versions).filter(|_| !is_changed()) {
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
        self.changed.insert(path.into());
        Ok(Some(store::read_note(&place)?.context("its note has gone")?.1))
    }

    fn keep(&self, folder: &Path, path: &Path, status: Option<Metadata>) -> io::Result<Original> {
        let Some(status) = status else { return Ok(Original::Absent) };
        if status.is_dir() {
            return Ok(Original::Folder { mode: status.mode() });
        }
        let kept = self.store.gated(&store::place_of_file(folder, status.ino()));
        let inode = match unless(ErrorKind::AlreadyExists, fs::hard_link(path, kept)) {
            Err(error) if error.raw_os_error() == Some(libc::EPERM) && !is_own(&status) => {
                self.keep_copy(folder, path, &status)?
            }
            linked => linked.map(|()| status.ino())?,
        };
        Ok(Original::File(KeptFile { inode, ..KeptFile::of(&status)? }))
    }

    /// Linux allows no link to another account's file that the user cannot write, although the user
    /// may remove it. Returns the inode of a copy.
    fn keep_copy(&self, folder: &Path, path: &Path, status: &Metadata) -> io::Result<u64> {
        let folder = self.store.gated(folder);
        let draft = folder.join(format!("draft-{}", self.rank));
        if status.is_file() {
            fs::copy(path, &draft)?;
            File::open(&draft)?.set_modified(status.modified()?)?;
            sync(&draft)?;
        } else {
            std::os::unix::fs::symlink(path.read_link()?, &draft)?;
        }
        let inode = draft.symlink_metadata()?.ino();
        fs::rename(draft, store::place_of_file(&folder, inode)).map(|()| inode)
    }

    /// Opens a file again that the rank made with a mode, or gave one, which now forbids that.
    pub fn open_despite_mode<T>(
        &mut self,
        path: &Path,
        open: impl Fn() -> io::Result<T>,
    ) -> Result<T> {
        const OWNERS: u32 = 0o600;
        const TRIES_MAX: usize = 1000;
        // Another rank may be lending the same bits, and take them back at any moment.
        for _ in 0..TRIES_MAX {
            let error = match open() {
                Err(error) if error.kind() == ErrorKind::PermissionDenied => error,
                opened => return Ok(opened?),
            };
            let file = File::options().read(true).custom_flags(libc::O_PATH).open(path)?;
            let (status, handle) = (file.metadata()?, link_to(file.as_raw_fd()));
            ensure!(is_own(&status) && status.is_file(), error);
            if status.mode() & OWNERS != OWNERS {
                self.keep_bytes(|| handle.clone(), (status.dev(), status.ino()), 0..0)?;
                let set = |mode| fs::set_permissions(&handle, Permissions::from_mode(mode));
                let opened = set(status.mode() | OWNERS).map(|()| open())?;
                set(status.mode())?;
                if opened.is_ok() {
                    return Ok(opened?);
                }
            }
        }
        Ok(open()?)
    }

    /// Keeps a file's length, and its `bytes`, before they change. `handle` is any path to it, such
    /// as a descriptor's in `/proc`.
    pub(crate) fn keep_bytes(
        &mut self,
        handle: impl Fn() -> PathBuf,
        identity: (u64, u64),
        bytes: Range<u64>,
    ) -> Result<()> {
        while !self.progress()?.written.contains_key(&identity) {
            let written = self.begin_writing(&handle(), identity)?;
            self.progress()?.written.extend(written.map(|it| (identity, it)));
        }
        let written = self.progress.as_mut().and_then(|it| it.written.get_mut(&identity));
        let Written { folder, kept_len, kept_blocks, .. } = written.expect("it is there now");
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

    /// Notes that another process will write to a file whose bytes have just been kept. That may
    /// outlive the rank for a moment.
    pub(crate) fn note_other_writer(&mut self, identity: (u64, u64), pid: u32) -> Result<()> {
        let folder = self.progress()?.written[&identity].folder.clone();
        if is_there(&store::place_of_file(&folder, identity.1)) {
            self.store.note_writer(&folder, identity.1, pid)?;
        }
        Ok(())
    }

    /// Keeps the mode of the folder to which a descriptor's `handle` leads.
    pub(crate) fn keep_folder(&mut self, handle: &Path) -> Result<()> {
        self.keep_name(&handle.read_link()?).and_then(|_| self.store.check_gate())
    }

    /// Returns nothing if it must be called again.
    fn begin_writing(&mut self, handle: &Path, identity: (u64, u64)) -> Result<Option<Written>> {
        let (path, inode) = (handle.read_link().unwrap_or_else(|_| handle.into()), identity.1);
        if !is_stored(&path) {
            return Ok(Some(Written::default()));
        }
        let folder = self.present_folder_for(&path)?.context("its folder cannot be written to")?;
        let has_name = path.metadata().is_ok_and(|it| (it.dev(), it.ino()) == identity);
        if has_name && folder.parent().is_some_and(|root| path.starts_with(root)) {
            // Another rank is renaming it.
            std::thread::sleep(stage::POLL);
            return self.store.check_gate().map(|()| None);
        }
        let original = if has_name { self.keep_name(&path)? } else { None };
        let folders = self.folders_for(&path)?;
        let links = folders.iter().filter(|it| is_there(&store::place_of_file(it, inode))).count();
        let status = File::open(handle)?.metadata()?;
        if status.nlink() > (links + usize::from(has_name)) as u64 {
            check_has_no_other_name(handle, &folder, has_name)?;
        }
        let kept = match original {
            Some(Original::File(it)) if it.inode == inode => Some(it),
            _ => (links > 0).then(|| KeptFile::of(&status)).transpose()?,
        };
        let mut written = Written { folder, ..Written::default() };
        if let Some(kept) = kept {
            let blocks = self.note_sum(&written.folder, &path, handle, kept)?;
            (written.kept_len, written.hashed) = (kept.len, blocks.map(|it| (path, it)));
            self.store.note_writer(&written.folder, inode, std::process::id())?;
        }
        // What it has found holds only if no rollback had begun.
        self.store.check_gate()?;
        Ok(Some(written))
    }

    /// Notes the checksum of a kept file, unless another rank has. Whichever is first has read the
    /// file before any wrote to it. Files from before the job are not read.
    fn note_sum(
        &mut self,
        folder: &Path,
        path: &Path,
        handle: &Path,
        kept: KeptFile,
    ) -> Result<Option<Blocks>> {
        let (place, mut blocks) =
            (folder.join(format!("sum-{}", kept.inode)), self.hashes.take(path, kept));
        if is_there(&place) {
            return Ok(None);
        }
        let is_first_period = self.progress()?.period.epoch == 0;
        let sum = (!is_first_period).then(|| blocks.complete(handle, kept.len)).transpose()?;
        self.store.note(&place, path, sum)?;
        Ok((kept.len > BLOCK_BYTES).then_some(blocks))
    }

    /// Finds the present period, at the first use of a file in each epoch.
    fn progress(&mut self) -> Result<&mut Progress> {
        if !self.is_current {
            self.store.check_gate()?;
            let period = self.store.periods(self.epoch.unwrap_or(u64::MAX))?.due[0];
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
        && !nameless::is_stand_in(path)
        && !path.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(b"gfortrantmp"))
}

fn name_note(folder: &Path, path: &Path) -> PathBuf {
    store::place_of_note(folder, "name", path)
}

/// Whether a change of a name or a length survives a power cut only if all earlier ones do.
fn keeps_order(folder: &Path) -> bool {
    const EXT4_XFS_TMPFS: [u32; 3] = [0xef53, 0x5846_5342, 0x0102_1994];
    rustix::fs::statfs(folder).is_ok_and(|it| EXT4_XFS_TMPFS.contains(&(it.f_type as u32)))
}
