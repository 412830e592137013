//! Repairs a store that has been put back from a backup, which gives its files other inodes.
//!
//! Entries are named by inode, and an old number may now be another file's. Each file's entries
//! therefore first take the complement of its new number, and then that number. The links that show
//! the number are renamed last, so the work can be killed and done again.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::Result;

use crate::store::{KeptFile, Original, Store, entries, if_there, read_note, sync};

const ABOUT_CONTENTS: [&str; 3] = ["block", "sum", "writer"];

/// Names all entries by the inodes that the kept files now have. No rank may be running.
pub fn follow_inodes(store: &Store) -> Result<()> {
    for root in store.roots()? {
        let periods = if_there(entries(&root, "period"))?.unwrap_or_default();
        let periods = Vec::from_iter(periods.into_iter().map(|it| it.1));
        let inodes = join_links(store, &periods)?;
        let moved = || inodes.iter().map(|(&old, &new)| (old, new)).filter(|it| it.0 != it.1);
        if moved().next().is_some() {
            drop_unused(store, &periods, &inodes)?;
            rename(store, &periods, &moved().map(|(old, new)| (old, !new)).collect())?;
            rename(store, &periods, &moved().map(|(_, new)| (!new, new)).collect())?;
        }
    }
    Ok(())
}

/// Gives the inode of each number in use. A backup may have turned one file's links into copies, and
/// this makes them links again.
fn join_links(store: &Store, periods: &[PathBuf]) -> Result<BTreeMap<u64, u64>> {
    let mut firsts = BTreeMap::new();
    for period in periods {
        for ([number, ..], place) in entries(period, "file")? {
            let inode = place.symlink_metadata()?.ino();
            let (known, first) = firsts.entry(number).or_insert((inode, place.clone()));
            if *known != inode {
                replace(store, &place, |draft| Ok(fs::hard_link(first, store.gated(draft))?))?;
            }
        }
    }
    Ok(firsts.into_iter().map(|(number, (inode, _))| (number, inode)).collect())
}

/// Deletes the entries of files that no period keeps, whose numbers a kept one may be about to take.
fn drop_unused(store: &Store, periods: &[PathBuf], inodes: &BTreeMap<u64, u64>) -> Result<()> {
    let next = |old: u64, new: u64| if old == !new { new } else { !new };
    let used = BTreeSet::from_iter(inodes.iter().flat_map(|(&old, &new)| [old, next(old, new)]));
    for (period, kind) in periods.iter().flat_map(|it| ABOUT_CONTENTS.map(|kind| (it, kind))) {
        let mut unused = entries(period, kind)?.into_iter().filter(|it| !used.contains(&it.0[0]));
        unused.try_for_each(|it| fs::remove_file(store.gated(&it.1)))?;
    }
    Ok(())
}

fn rename(store: &Store, periods: &[PathBuf], numbers: &BTreeMap<u64, u64>) -> Result<()> {
    for period in periods {
        for (_, place) in entries(period, "name")? {
            if let Some((path, Original::File(kept))) = read_note(&place)?
                && let Some(&inode) = numbers.get(&kept.inode)
            {
                let note = Original::File(KeptFile { inode, ..kept });
                replace(store, &place, |draft| store.note(draft, &path, note))?;
            }
        }
    }
    for kind in ABOUT_CONTENTS.into_iter().chain(["file"]) {
        for period in periods.iter().map(|it| store.gated(it)) {
            for ([old, ..], place) in entries(&period, kind)? {
                let Some(new) = numbers.get(&old) else { continue };
                let name = place.file_name().unwrap_or_default().to_string_lossy();
                let name = name.replacen(&format!("{kind}-{old}"), &format!("{kind}-{new}"), 1);
                fs::rename(&place, period.join(name))?;
            }
            sync(&period)?;
        }
    }
    Ok(())
}

fn replace(store: &Store, place: &Path, make: impl FnOnce(&Path) -> Result<()>) -> Result<()> {
    let draft = place.with_file_name(format!("renumbered-{}", store.attempt));
    make(&draft)?;
    Ok(fs::rename(store.gated(&draft), store.gated(place))?)
}
