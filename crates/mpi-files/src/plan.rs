//! Finds out whether a rollback or a resume can succeed, and changes nothing.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use stencil_model::files::Version;

use crate::exports::generation_of;
use crate::notes::{History, Notes};
use crate::outputs::{self, CHECKED, Outputs};
use crate::store::{
    self, BLOCK_BYTES, KeptFile, Original, Period, Periods, Store, entries, is_there, read_note,
};
use crate::sums::Blocks;
use crate::{inputs, merging};

/// How often a resume looks again if the ranks of an earlier job are still at work.
const TRIES_MAX: usize = 20;

/// Returns the notes from which the files can be put back as they were when `periods.due` began.
pub fn plan(store: &Store, periods: &Periods) -> Result<Notes> {
    let mut notes = Notes::default();
    periods.due.iter().try_for_each(|it| notes.add_period(&it.folder(&store.root)))?;
    for &period in &periods.undone {
        let roots = merging::roots_of(store, period)?;
        roots.iter().try_for_each(|it| notes.add_writes(&period.folder(it)))?;
    }
    if is_resume(store, periods) {
        Resume::new(store, periods)?.check(&mut notes)?;
        notes.inputs.clear();
        // The user may have renamed a file to keep it.
        notes.files.values_mut().for_each(|it| it.needs_copy = true);
        return Ok(notes);
    }
    for (path, (root, original)) in &notes.names {
        if let &Original::File(kept) = original {
            let history = notes.files.entry((root.clone(), kept.inode)).or_default();
            choose_source(path, history, |history, it| check_source(history, it, kept, None))
                .with_context(|| cannot_put_back(path))?;
        }
    }
    for (path, &version) in &notes.turns {
        if !path.ancestors().any(|it| notes.names.contains_key(it)) {
            inputs::check_turn(path, version)?;
        }
    }
    // The other inputs can be compared only once they have been put back.
    for (path, version) in notes.inputs.extract_if(.., |it, _| !notes.names.contains_key(it)) {
        inputs::check(&path, version)?;
    }
    Ok(notes)
}

/// Refuses a resume before it has fenced off the earlier jobs, which can then still go on.
pub fn check_unfenced(store: &Store, epoch: u64) -> Result<()> {
    let inside = |it: &Path| fs::read_dir(it).into_iter().flatten().flatten().map(|it| it.path());
    let listing = || {
        let outer = Vec::from_iter(store.roots().iter().flatten().flat_map(|it| inside(it)));
        (
            Vec::from_iter(outer.iter().filter(|it| !it.is_symlink()).flat_map(|it| inside(it))),
            outer,
        )
    };
    let mut outcome = Ok(());
    for _ in 0..TRIES_MAX {
        let before = listing();
        if store.latest_attempt()?.map_or(0, generation_of) >= generation_of(store.attempt) {
            return Ok(());
        }
        outcome = store.periods_back_to(epoch).and_then(|it| plan(store, &it)).map(drop);
        // A rank adds a note before it changes anything.
        if outcome.is_ok() || listing() == before {
            break;
        }
    }
    outcome
}

pub fn is_resume(store: &Store, periods: &Periods) -> bool {
    let latest = periods.due.last().and_then(|it| it.attempt).unwrap_or(0);
    generation_of(latest) != generation_of(store.attempt)
}

pub fn cannot_put_back(path: &Path) -> String {
    format!("`{}` cannot be put back as it was", path.display())
}

/// Whether a rollback to `epoch` would change what a resolved path leads to.
pub fn would_put_back(working_directory: &Path, job: u64, epoch: u64, path: &Path) -> Result<bool> {
    let store = Store::find(working_directory, job, 0)?;
    Ok(last_change(&store, &store.periods(epoch)?.due, path)?.is_some())
}

/// The last of these periods in which ranks changed `path`.
fn last_change(store: &Store, periods: &[Period], path: &Path) -> io::Result<Option<Period>> {
    let roots = store.roots()?;
    let has_note = |folder: PathBuf| is_there(&store::place_of_note(&folder, "name", path));
    Ok(periods.iter().copied().rfind(|it| roots.iter().any(|root| has_note(it.folder(root)))))
}

/// How much speaks for a file as the source of the old contents.
#[derive(PartialEq)]
enum Evidence {
    Compared,
    /// There is nothing to compare it with.
    None,
}

/// If the store's link fails the `check`, this tries the file at `path`, which may be a sound copy.
fn choose_source(
    path: &Path,
    history: &mut History,
    check: impl Fn(&History, &Path) -> Result<Evidence>,
) -> Result<()> {
    check(history, &history.place).map(drop).or_else(|error| {
        check(history, path).ok().filter(|it| *it == Evidence::Compared).ok_or(error)?;
        (history.substitute, history.needs_copy) = (Some(path.into()), true);
        Ok(())
    })
}

/// Fails unless `source` and the kept blocks give the old contents, and one of the `listed` versions.
fn check_source(
    history: &History,
    source: &Path,
    kept: KeptFile,
    listed: Option<&[Version]>,
) -> Result<Evidence> {
    const CHANGED: &str = "something other than the ranks has changed it, or its kept copy";
    let status = source.symlink_metadata().context("its copy has gone")?;
    if !history.is_changed {
        let Some(listed) = listed else { return Ok(Evidence::None) };
        ensure!(listed.contains(&outputs::version(source)), CHANGED);
        return Ok(Evidence::Compared);
    }
    ensure!(status.is_file(), CHANGED);
    let mut cut_off = status.len() / BLOCK_BYTES..kept.len.div_ceil(BLOCK_BYTES);
    let is_whole = status.len() >= kept.len || cut_off.all(|it| history.blocks.contains_key(&it));
    ensure!(is_whole, "something other than the ranks has shortened it");

    let noted = history.sum.as_deref().map(read_note::<Option<Version>>).transpose()?;
    let noted = noted.flatten().and_then(|it| it.1);
    let hashes = listed.filter(|_| kept.len <= BLOCK_BYTES);
    ensure!(hashes.is_some() || listed.is_none_or(|it| it.contains(&kept.version())), CHANGED);
    if noted.is_none() && hashes.is_none() {
        return Ok(Evidence::None);
    }
    let sum = match Blocks::of_copies(&history.blocks, kept.len)?.complete(source, kept.len) {
        // A rank has set a mode that only the rollback will undo.
        Err(error) if error.kind() == ErrorKind::PermissionDenied => return Ok(Evidence::None),
        sum => sum?,
    };
    ensure!(noted.is_none_or(|it| it == sum) && hashes.is_none_or(|it| it.contains(&sum)), CHANGED);
    Ok(Evidence::Compared)
}

/// The checks of a resume. Its user has had the files for some time, and may have done anything.
struct Resume<'a> {
    store: &'a Store,
    due: &'a [Period],
    /// What the ranks had written by the export.
    exported: Outputs,
    /// What they wrote in each of the due periods.
    later: Vec<Outputs>,
}

impl<'a> Resume<'a> {
    fn new(store: &'a Store, Periods { earlier, due, .. }: &'a Periods) -> Result<Self> {
        let folder = |it: &Period| it.folder(&store.root);
        let folders = earlier.iter().map(folder).chain([store.root.clone()]);
        let mut exported = Outputs::read("outputs", folders)?;
        exported.drop_removed();
        let later = due.iter().map(|it| Outputs::read("outputs", [folder(it)]));
        Ok(Self { store, due, exported, later: later.collect::<Result<_>>()? })
    }

    fn check(&self, notes: &mut Notes) -> Result<()> {
        let (mut faults, mut foreign) = (Vec::new(), Vec::new());
        for (path, (root, original)) in &notes.names {
            let &Original::File(kept) = original else { continue };
            let history = notes.files.entry((root.clone(), kept.inode)).or_default();
            let listed = self.exported.versions(path);
            let check = |history: &History, it: &Path| self.check_source(history, it, kept, listed);
            match (choose_source(path, history, check), listed) {
                (outcome, None) => outcome.with_context(|| cannot_put_back(path))?,
                (Err(_), Some(_)) => faults.push(path.clone()),
                (Ok(()), Some(_)) if history.substitute.is_some() || self.is_ranks_own(path)? => {}
                (Ok(()), Some(_)) => foreign.push(format!("`{}` has changed", path.display())),
            }
        }
        let held = entries(&self.due[0].folder(&self.store.root), "held")?.into_iter();
        let held = held.flat_map(|it| read_note(&it.1).transpose());
        let held = held.collect::<Result<Vec<(PathBuf, Version)>>>()?;
        let used = notes.names.keys().chain(notes.inputs.keys()).chain(held.iter().map(|it| &it.0));
        let needed = BTreeSet::from_iter(used.flat_map(|it| it.ancestors()).map(Path::to_owned));
        let may_be_gone = is_there(&self.store.root.join(CHECKED));
        for (path, listed) in self.exported.iter() {
            let will_be_right = match notes.names.get(path) {
                Some((_, Original::File(_))) => true,
                Some((_, Original::Folder { .. })) => listed.contains(&Version::Folder),
                Some((_, Original::Absent)) => listed.contains(&Version::Absent),
                None => false,
            };
            if will_be_right {
                continue;
            } else if listed.contains(&outputs::version(path)) {
                notes.names.remove(path);
            } else if may_be_gone && !is_there(path) && !needed.contains(path) {
                notes.archived.push(path.into());
            } else {
                faults.push(path.into());
            }
        }
        outputs::refuse(faults)?;
        ensure!(
            foreign.is_empty(),
            "a resume would discard what something other than the job has written: {}. Move those \
             files away, or put the job's back with their times, and resume again",
            outputs::join(foreign)
        );
        let mut kept = held.iter().filter(|it| !notes.names.contains_key(&it.0));
        kept.try_for_each(|(path, version)| inputs::check(path, *version))
    }

    /// A program that was linked before ranks noted checksums leaves only the time to go by.
    fn check_source(
        &self,
        history: &History,
        source: &Path,
        kept: KeptFile,
        listed: Option<&[Version]>,
    ) -> Result<Evidence> {
        let evidence = check_source(history, source, kept, listed)?;
        let folders = Vec::from_iter(self.due.iter().map(|it| it.folder(&self.store.root)));
        let was_cut_off =
            folders.last().is_some_and(|it| it.file_name() == history.last_written.file_name());
        if evidence == Evidence::None && listed.is_some() && !was_cut_off {
            let noted = folders.iter().flat_map(|it| it.metadata()?.modified()).max();
            ensure!(source.metadata()?.modified()? <= noted.unwrap_or(UNIX_EPOCH), "it is newer");
        }
        Ok(evidence)
    }

    /// Whether the ranks may have left what is now at `path`. Their lists tell that only if all have
    /// been saved, or have ended, since its last change.
    fn is_ranks_own(&self, path: &Path) -> Result<bool> {
        let (lists, found) = (self.later.iter().chain([&self.exported]), outputs::version_at(path));
        let saved = entries(&self.store.root, "saved")?;
        let is_listed_whole = |period: Period| {
            let generation = period.attempt.map_or(0, generation_of);
            saved.iter().any(|(it, _)| it[0] == generation && it[1] > period.epoch)
        };
        Ok(found == Version::Absent
            || lists.filter_map(|it| it.versions(path)).any(|it| it.contains(&found))
            || !last_change(self.store, self.due, path)?.is_some_and(is_listed_whole))
    }
}
