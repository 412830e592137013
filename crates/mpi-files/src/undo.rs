//! Puts files back as they were when a period began.
//!
//! It sets states rather than reversing steps, and deletes its notes last, so it can be killed and
//! run again. Its own changes pass through its attempt's gate, so it can also be paused and wake late.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use stencil_paths::stores::is_in_folder;

use crate::notes::Histories;
use crate::outputs::Outputs;
use crate::plan::{self, cannot_put_back as why};
use crate::stage::{self, Stage};
use crate::store::{BLOCK_BYTES, KeptFile, Original, Store, if_there, is_own, sync, unless};
use crate::{exports, inputs, merging, renumbering};

/// Starts an attempt: fences the earlier ones, and undoes what their ranks did from `epoch` on. No rank
/// of the attempt may run before it returns. A replay fails if a file that they read meanwhile has
/// changed, and a resume if one that they had written by then has, or is gone and needed. Neither has then undone anything.
pub fn roll_back(working_directory: &Path, job: u64, attempt: u64, epoch: u64) -> Result<()> {
    let store = Store::find(working_directory, job, attempt)?;
    plan::check_unfenced(&store, epoch)?;
    store.take_over()?;
    stage::close_earlier(&store)?;
    renumbering::follow_inodes(&store)?;
    merging::drop_undone(&store)?;
    if store.periods(epoch)?.due[0].attempt == Some(attempt) {
        return Ok(());
    }
    let periods = store.periods_back_to(epoch)?;
    let (notes, first) = (plan::plan(&store, &periods)?, periods.due[0].epoch);
    if plan::is_resume(&store, &periods) {
        exports::note_resume(&store, first)?;
        let archived = Outputs::survey(notes.archived, (first, true));
        let stage = Stage::open(&store, &store.root, 0)?;
        stage.replace(&store.root.join("archived"), |it| archived.write(it))?;
    }
    exports::note_rollback(&store, epoch)?;
    Undo { store: &store, files: notes.files }.put_back(&notes.names)?;
    notes.inputs.iter().try_for_each(|(path, &version)| inputs::check(path, version))?;
    // This commits the rollback, since it takes the place of all periods from its epoch on.
    store.begin_period(first)?;
    merging::drop_undone(&store)
}

struct Undo<'a> {
    store: &'a Store,
    files: Histories,
}

impl Undo<'_> {
    fn put_back(&mut self, names: &BTreeMap<PathBuf, (PathBuf, Original)>) -> Result<()> {
        let modes = Vec::from_iter(names.iter().filter_map(|(path, it)| match it.1 {
            Original::Folder { mode } => Some((path, mode)),
            _ => None,
        }));
        // A folder's own mode may forbid the changes in it, so that is set last.
        for &(path, mode) in modes.iter().filter(|it| is_in_folder(it.0)) {
            _ = self.set_folders_mode(path, mode | 0o700);
        }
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
        for &(path, mode) in modes.iter().rev() {
            self.set_folders_mode(path, mode).with_context(|| why(path))?;
        }
        Ok(folders.into_iter().try_for_each(sync)?)
    }

    fn set_folders_mode(&self, path: &Path, mode: u32) -> io::Result<()> {
        let status = path.symlink_metadata()?;
        if status.is_dir() && status.mode() != mode {
            fs::set_permissions(self.store.gated(path), Permissions::from_mode(mode))?;
        }
        Ok(())
    }

    fn restore(&mut self, path: &Path, root: &Path, original: Original) -> Result<()> {
        let (store, found) = (self.store, if_there(path.symlink_metadata())?);
        let stage = || Stage::open(store, root, 0);
        match original {
            Original::Absent => {}
            Original::Folder { .. } => {
                if found.is_none() {
                    stage()?.create(path, |it| fs::create_dir(it))?;
                }
            }
            Original::File(kept) => {
                let source = self.restore_contents(root, kept)?;
                let source_status = source.symlink_metadata()?;
                // Another account's file is kept as a copy, and stays if the ranks failed to move it.
                let is_in_place = |it: fs::Metadata| {
                    let is_alike = |it| KeptFile { inode: kept.inode, ..it } == kept;
                    let is_original = source_status.ino() == kept.inode && !is_own(&it);
                    it.ino() == source_status.ino()
                        || (is_original
                            && is_own(&source_status)
                            && KeptFile::of(&it).is_ok_and(is_alike))
                };
                if !found.is_some_and(is_in_place) {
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
        let source = history.substitute.take().unwrap_or_else(|| history.place.clone());
        if !std::mem::take(&mut history.is_changed) {
            return Ok(source);
        }
        let old = self.store.gated(&source);
        let folder = history.place.parent().unwrap_or(&history.last_written).to_owned();
        self.store.note_writer(&folder, kept.inode, std::process::id())?;
        let mode = Permissions::from_mode(kept.mode);
        if old.metadata()?.permissions() != mode {
            fs::set_permissions(&old, mode.clone())?;
        }
        let in_place = (!history.needs_copy).then(|| File::options().write(true).open(&old));
        let mut file = if let Some(Ok(file)) = in_place {
            file
        } else {
            // This name goes with the old period.
            history.place = folder.join(format!("copy-{}-{}", kept.inode, self.store.attempt));
            let mut copy = File::create_new(self.store.gated(&history.place))?;
            io::copy(&mut File::open(&old)?.take(kept.len), &mut copy)?;
            // Only a member of the group can keep it.
            _ = std::os::unix::fs::fchown(&copy, None, Some(old.metadata()?.gid()));
            copy.set_permissions(mode)?;
            copy
        };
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
