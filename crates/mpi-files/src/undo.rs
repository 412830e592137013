//! Puts files back as they were when a period began.
//!
//! It sets states rather than reversing steps, and deletes its notes last, so it can be killed and
//! run again. Its own changes pass through its attempt's gate, so it can also be paused and wake late.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};
use stencil_model::files::Version;
use stencil_paths::stores::is_in_folder;

use crate::exports::{self, generation_of};
use crate::outputs::Outputs;
use crate::stage::{self, Stage};
use crate::store::{
    self, BLOCK_BYTES, KeptFile, Original, Periods, Store, entries, if_there, is_there, read_note,
    sync, unless,
};
use crate::{inputs, merging};

/// Starts an attempt: fences the earlier ones, and undoes what their ranks did from `epoch` on. No rank
/// of the attempt may run before it returns. A replay fails if a file that they read meanwhile has
/// changed, and a resume if one that they had written by then has.
pub fn roll_back(working_directory: &Path, job: u64, attempt: u64, epoch: u64) -> Result<()> {
    let store = Store::find(working_directory, job, attempt)?;
    store.take_over()?;
    stage::close_earlier(&store)?;
    merging::drop_undone(&store)?;
    let Periods { earlier, due, .. } = store.periods(epoch)?;
    if due[0].attempt == Some(attempt) {
        return Ok(());
    }
    let latest = due.last().and_then(|it| it.attempt).unwrap_or(0);
    let is_resume = generation_of(latest) != generation_of(attempt);
    let is_merged = is_there(&due[0].folder(&store.root).join(merging::MERGED));
    ensure!(due[0].epoch == epoch || !is_merged, store::TOO_FAR);
    let (mut notes, mut outputs) = (Notes::default(), Outputs::default());
    due.iter().try_for_each(|it| notes.add_period(&it.folder(&store.root)))?;
    if is_resume {
        let folders = earlier.iter().map(|it| it.folder(&store.root));
        outputs = Outputs::read(folders.chain([store.root.clone()]))?;
        outputs.drop_removed();
        outputs.check(|it| !notes.names.contains_key(it))?;
        exports::note_resume(&store, due[0].epoch)?;
        notes.inputs.clear();
        // The user may have renamed a file to keep it.
        notes.files.values_mut().for_each(|it| it.needs_copy = true);
    }
    Undo { store: &store, files: notes.files }.put_back(&notes.names)?;
    outputs.check(|it| notes.names.contains_key(it))?;
    notes.inputs.iter().try_for_each(|(path, &version)| inputs::check(path, version))?;
    // This commits the rollback, since it takes the place of all periods from its epoch on.
    store.begin_period(due[0].epoch)?;
    merging::drop_undone(&store)
}

/// What is known of a file that a period has kept.
#[derive(Default)]
struct History {
    /// A hard link to it.
    place: PathBuf,
    /// The earliest copy of each block that was overwritten.
    blocks: BTreeMap<u64, PathBuf>,
    is_changed: bool,
    /// Whether it cannot be mended in place, as when a process that was writing to it may be alive.
    needs_copy: bool,
}

/// Histories by store and inode.
type Histories = BTreeMap<(PathBuf, u64), History>;

/// The earliest note of each thing in some periods.
#[derive(Default)]
pub struct Notes {
    /// Each with its store.
    names: BTreeMap<PathBuf, (PathBuf, Original)>,
    inputs: BTreeMap<PathBuf, Version>,
    files: Histories,
}

impl Notes {
    pub fn add_period(&mut self, folder: &Path) -> Result<()> {
        for (_, place) in entries(folder, "input")? {
            // An earlier period's output is no input.
            if let Some((path, version)) = read_note(&place)?
                && !self.names.contains_key(&path)
            {
                self.inputs.entry(path).or_insert(version);
            }
        }
        for (_, link) in entries(folder, "part")? {
            self.add_part(&store::shared_part(&link)?)?;
        }
        self.add_part(folder)
    }

    fn add_part(&mut self, folder: &Path) -> Result<()> {
        let (root, this_machine) = (folder.parent().unwrap_or(folder), store::this_machine()?);
        for (_, place) in entries(folder, "name")? {
            if let Some((path, original)) = read_note(&place)? {
                self.names.entry(path).or_insert((root.into(), original));
            }
        }
        for ([inode, ..], place) in entries(folder, "file")? {
            self.files.entry((root.into(), inode)).or_default().place = place;
        }
        for ([inode, index, _], place) in entries(folder, "block")? {
            self.files
                .entry((root.into(), inode))
                .or_default()
                .blocks
                .entry(index)
                .or_insert(place);
        }
        for ([inode, machine, pid], _) in entries(folder, "writer")? {
            let is_gone = |pid| test_kill_process(pid) == Err(Errno::SRCH);
            let pid = pid.try_into().ok().and_then(Pid::from_raw);
            let has_ended = machine == this_machine && pid.is_some_and(is_gone);
            let history = self.files.entry((root.into(), inode)).or_default();
            history.is_changed = true;
            history.needs_copy |= !has_ended;
        }
        Ok(())
    }
}

struct Undo<'a> {
    store: &'a Store,
    files: Histories,
}

impl Undo<'_> {
    fn put_back(&mut self, names: &BTreeMap<PathBuf, (PathBuf, Original)>) -> Result<()> {
        let why = |path: &Path| format!("`{}` cannot be put back as it was", path.display());
        // A renamed file gets its old name before it loses the new one, unless that is in the way.
        let mut later = Vec::new();
        for (path, (root, original)) in names {
            let has_folder = is_in_folder(path) && path.parent().is_some_and(Path::is_dir);
            if has_folder && !is_in_the_way(path, *original)? {
                self.restore(path, root, *original).with_context(|| why(path))?;
            } else {
                later.push((path, root, *original));
            }
        }
        for &(path, root, original) in later.iter().rev() {
            if is_in_folder(path) && is_in_the_way(path, original)? {
                // A folder stays if it holds a file that no rank has put there.
                let removed = Stage::open(self.store, root, 0)?.remove(path);
                unless(ErrorKind::DirectoryNotEmpty, removed).with_context(|| why(path))?;
            }
        }
        for (path, root, original) in later {
            self.restore(path, root, original).with_context(|| why(path))?;
        }
        let folders = BTreeSet::from_iter(names.keys().filter_map(|it| it.parent()));
        folders.iter().for_each(|it| stage::remove_drafts(self.store, it));
        Ok(folders.into_iter().try_for_each(|it| if_there(sync(it)).map(drop))?)
    }

    fn restore(&mut self, path: &Path, root: &Path, original: Original) -> Result<()> {
        let (store, found) = (self.store, if_there(path.symlink_metadata())?);
        let stage = || Stage::open(store, root, 0);
        match original {
            Original::Absent => {}
            Original::Folder { mode } => {
                if found.is_none() {
                    stage()?.create(path, |it| fs::create_dir(it))?;
                }
                if path.symlink_metadata()?.mode() != mode {
                    fs::set_permissions(store.gated(path), Permissions::from_mode(mode))?;
                }
            }
            Original::File(kept) => {
                let source = self.restore_contents(root, kept)?;
                if found.map(|it| it.ino()) != Some(source.symlink_metadata()?.ino()) {
                    stage()?.replace(path, |it| fs::hard_link(source, it))?;
                }
            }
        }
        Ok(())
    }

    /// Returns the place of a file that has the old contents, and that no earlier attempt can change.
    fn restore_contents(&mut self, root: &Path, kept: KeptFile) -> Result<PathBuf> {
        let history =
            self.files.get_mut(&(root.into(), kept.inode)).context("its copy has gone")?;
        if !std::mem::take(&mut history.is_changed) {
            return Ok(history.place.clone());
        }
        let old = self.store.gated(&history.place);
        self.store.note_writer(history.place.parent().unwrap_or(root), kept.inode)?;
        let mode = Permissions::from_mode(kept.mode);
        if old.metadata()?.permissions() != mode {
            fs::set_permissions(&old, mode.clone())?;
        }
        let in_place = (!history.needs_copy).then(|| File::options().write(true).open(&old));
        let mut file = if let Some(Ok(file)) = in_place {
            file
        } else {
            // This name goes with the old period.
            history.place.set_file_name(format!("copy-{}-{}", kept.inode, self.store.attempt));
            let mut copy = File::create_new(self.store.gated(&history.place))?;
            io::copy(&mut File::open(&old)?.take(kept.len), &mut copy)?;
            // Only a member of the group can keep it.
            _ = std::os::unix::fs::fchown(&copy, None, Some(old.metadata()?.gid()));
            copy.set_permissions(mode)?;
            copy
        };
        let len = file.metadata()?.len();
        let mut cut_off = len / BLOCK_BYTES..kept.len.div_ceil(BLOCK_BYTES);
        let is_whole = len >= kept.len || cut_off.all(|it| history.blocks.contains_key(&it));
        ensure!(is_whole, "something other than the ranks has shortened it");
        for (index, block) in &history.blocks {
            file.seek(SeekFrom::Start(index.saturating_mul(BLOCK_BYTES)))?;
            io::copy(&mut File::open(block)?, &mut file)?;
        }
        file.set_len(kept.len)?;
        file.set_modified(kept.modified)?;
        file.sync_all()?;
        Ok(history.place.clone())
    }
}

/// Whether something is at `path` that a restore cannot simply replace.
fn is_in_the_way(path: &Path, original: Original) -> io::Result<bool> {
    Ok(if_there(path.symlink_metadata())?.is_some_and(|status| match original {
        Original::Absent => true,
        Original::Folder { .. } => !status.is_dir(),
        Original::File(_) => status.is_dir(),
    }))
}
