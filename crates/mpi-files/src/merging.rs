//! Deletes the periods that no rollback needs, and keeps from them what exports do.
//!
//! A period that begins at an export stays, and the later ones are merged into it. It gains only the
//! first note of each name and block, so it never holds more than the files as they were then.
//! Each step can be repeated after a kill, and no rank runs meanwhile.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use anyhow::Result;

use crate::exports;
use crate::outputs::Outputs;
use crate::stage::Stage;
use crate::store::{
    MERGED, Original, Period, Store, entries, is_there, place_of_file, read_note, shared_part,
    sync, unless,
};

/// Drops what was kept for the epochs that the driver has [released](crate::note_needs).
pub fn prune(working_directory: &Path, job: u64, attempt: u64) -> Result<()> {
    let store = Store::find(working_directory, job, attempt)?;
    let Some(saved) = exports::saved_epoch(&store)? else { return Ok(()) };
    crate::readings::prune(&store, saved)?;
    let (exported, mut kept) = (exports::exported_epochs(&store)?, Vec::new());
    for period in store.periods(saved)?.earlier {
        if exported.contains(&period.epoch) || exports::may_be_exported(&store, period)? {
            kept.push(period);
            continue;
        }
        let target = kept.last().map_or(store.root.clone(), |it| it.folder(&store.root));
        let mut outputs = Outputs::read("outputs", [target.clone(), period.folder(&store.root)])?;
        match kept.last() {
            Some(&export) => carry_names(&store, period, export)?,
            None => outputs.drop_removed(),
        }
        carry_blocks(&store, period, &kept)?;
        let stage = Stage::open(&store, &store.root, 0)?;
        stage.replace(&target.join("outputs"), |it| outputs.write(it))?;
        sync(&target)?;
        store.delete(&[period])?;
    }
    Ok(())
}

/// Deletes the periods that the latest rollback has undone. Where it has replaced a file by a copy,
/// an export still has the old one, and needs the blocks that were overwritten in that.
pub fn drop_undone(store: &Store) -> Result<()> {
    let periods = store.periods(u64::MAX)?;
    periods.undone.iter().try_for_each(|&it| carry_blocks(store, it, &periods.earlier))?;
    Ok(store.delete(&periods.undone)?)
}

/// The stores in which this machine finds a part of the period.
pub fn roots_of(store: &Store, period: Period) -> io::Result<Vec<PathBuf>> {
    let links = entries(&period.folder(&store.root), "part")?;
    let others = links.iter().filter_map(|it| Some(shared_part(&it.1).ok()?.parent()?.into()));
    Ok(others.chain([store.root.clone()]).collect())
}

fn carry_names(store: &Store, period: Period, export: Period) -> Result<()> {
    let main = store.gated(&export.folder(&store.root));
    unless(ErrorKind::AlreadyExists, symlink("-", main.join(MERGED)))?;
    // What ranks did on another machine's own disk cannot be undone, and a resume must learn that.
    let parts = entries(&period.folder(&store.root), "part")?;
    parts.iter().filter(|it| shared_part(&it.1).is_err()).try_for_each(|it| carry(&it.1, &main))?;
    for root in roots_of(store, period)? {
        let (from, to) = (period.folder(&root), store.gated(&store.make_part(export, &root)?));
        for (_, note) in entries(&from, "name")? {
            if !is_there(&to.join(note.file_name().unwrap_or_default())) {
                if let Some((_, Original::File(kept))) = read_note(&note)? {
                    carry(&place_of_file(&from, kept.inode), &to)?;
                }
                carry(&note, &to)?;
            }
        }
    }
    Ok(())
}

/// Gives the last of the `earlier` periods what `period` knows of the files that any of them keeps.
fn carry_blocks(store: &Store, period: Period, earlier: &[Period]) -> io::Result<()> {
    let Some(&last) = earlier.last() else { return Ok(()) };
    for root in roots_of(store, period)? {
        let (from, to) = (period.folder(&root), store.gated(&store.make_part(last, &root)?));
        let [blocks, sums, writers] = ["block", "sum", "writer"].map(|kind| entries(&from, kind));
        for ([inode, ..], place) in [blocks?, sums?, writers?].concat() {
            if earlier.iter().any(|it| is_there(&place_of_file(&it.folder(&root), inode))) {
                carry(&place, &to)?;
            }
        }
        sync(&to)?;
    }
    Ok(())
}

/// Links an entry into another period's folder, unless that has one of its name.
fn carry(place: &Path, folder: &Path) -> io::Result<()> {
    let new = folder.join(place.file_name().unwrap_or_default());
    unless(ErrorKind::AlreadyExists, fs::hard_link(place, new))
}
