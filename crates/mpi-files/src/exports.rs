//! Which jobs share a store, and to which epochs their files may yet have to go back.
//!
//! A job that resumes an export carries on in the exported job's store, as its next *generation*.
//! Its attempts outrank all earlier ones, so a resume is a rollback.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use crate::store::{Period, Store, entries, is_there, make_folder, sync, unless};

/// An attempt's number has its job's generation above this many bits.
const ATTEMPT_BITS: u32 = u32::BITS;

/// How many jobs entered the store before that of this attempt.
pub fn generation_of(attempt: u64) -> u64 {
    attempt >> ATTEMPT_BITS
}

/// Enters `job` in the store of the job `first`, from which it descends, or else makes its own.
/// Nothing else makes one, so a process that wakes after the job has ended can change no file.
/// It returns the store. That is first given to `if_new`, unless it knows the job.
pub fn enter(
    working_directory: &Path,
    first: u64,
    job: u64,
    if_new: impl Fn(&Path) -> Result<()>,
) -> Result<PathBuf> {
    let root = Store::find(working_directory, first, 0)?.root;
    if job == first {
        make_folder(&root)?;
        if entries(&root, "period")?.is_empty() {
            make_folder(&Period { epoch: 0, attempt: None }.folder(&root))?;
        }
    }
    ensure!(
        entries(&root, "period").is_ok_and(|it| !it.is_empty()),
        "`{}` is missing, so the job's files can neither be checked nor put back as they were at \
         its export. Put that folder back, and resume again",
        root.display()
    );
    for place in (0_u32..).map(|generation| root.join(format!("job-{generation}"))) {
        if !is_there(&place) {
            if_new(&root)?;
            unless(ErrorKind::AlreadyExists, symlink(job.to_string(), &place))?;
        }
        if place.read_link()? == job.to_string() {
            break;
        }
    }
    Ok(root.ancestors().take(2).try_for_each(sync).map(|()| root)?)
}

/// The store's number for the first attempt of a job that has been [entered](enter).
pub(crate) fn first_attempt(working_directory: &Path, first: u64, job: u64) -> Result<u64> {
    let store = Store::find(working_directory, first, 0)?;
    let jobs = entries(&store.root, "job").with_context(|| store.why_closed())?;
    let own = jobs.iter().find(|it| it.1.read_link().is_ok_and(|id| id == job.to_string()));
    Ok(own.with_context(|| store.why_closed())?.0[0] << ATTEMPT_BITS)
}

/// The store's number for one of a job's attempts. It is above those of all that came before, although
/// the job's own number may not be, after a recovery from an older log.
///
/// An attempt takes a place in the job's list only if it `is_current` after finding that place free.
/// So a lost attempt never comes after the one that replaced it.
pub fn number_attempt(
    working_directory: &Path,
    first: u64,
    job: u64,
    attempt: u32,
    is_current: impl Fn() -> bool,
) -> Result<u64> {
    number(working_directory, [first, job], attempt, is_current, false)
}

/// The same, for an attempt that is about to roll back. A cluster whose folders were put back from a
/// copy numbers its attempts as it has before, so this gives a new number if the listed one has served.
pub fn number_rollback(
    working_directory: &Path,
    [first, job]: [u64; 2],
    attempt: u32,
    is_current: impl Fn() -> bool,
) -> Result<u64> {
    number(working_directory, [first, job], attempt, is_current, true)
}

fn number(
    working_directory: &Path,
    [first, job]: [u64; 2],
    attempt: u32,
    is_current: impl Fn() -> bool,
    must_be_unused: bool,
) -> Result<u64> {
    let base = first_attempt(working_directory, first, job)?;
    let store = Store::find(working_directory, first, base)?;
    let used = store.latest_attempt()?;
    let used = used.filter(|&it| must_be_unused && generation_of(it) == generation_of(base));
    let (mut least, mut found) = (base, None);
    loop {
        let place = store.root.join(format!("attempt-{least}"));
        if !is_there(&place) {
            if let Some(number) = found.filter(|_| found > used) {
                return Ok(number);
            }
            ensure!(is_current(), store.why_closed());
            unless(ErrorKind::AlreadyExists, symlink(attempt.to_string(), &place))?;
            sync(&store.root)?;
        }
        let listed: u32 = place.read_link()?.to_string_lossy().parse()?;
        let number = least.max(base + u64::from(listed));
        if listed == attempt {
            found = Some(number);
        }
        least = number + 1;
    }
}

pub(crate) fn mark(root: &Path, kind: &str, key: u64, epoch: u64) -> io::Result<()> {
    unless(ErrorKind::AlreadyExists, symlink("-", root.join(format!("{kind}-{key}-{epoch}"))))?;
    sync(root)
}

/// The latest epoch that is marked for each key. This deletes the other marks.
fn latest_marks(store: &Store, kind: &str) -> io::Result<BTreeMap<u64, u64>> {
    let mut latest = BTreeMap::new();
    for ([key, epoch, _], place) in entries(&store.root, kind)?.into_iter().rev() {
        if *latest.entry(key).or_insert(epoch) != epoch {
            _ = fs::remove_file(place);
        }
    }
    Ok(latest)
}

/// The epoch before which this job needs only those of [`exported_epochs`]. Ask for it first.
pub fn saved_epoch(store: &Store) -> io::Result<Option<u64>> {
    Ok(latest_marks(store, "saved")?.remove(&generation_of(store.attempt)))
}

pub fn exported_epochs(store: &Store) -> io::Result<BTreeSet<u64>> {
    let (exports, resumes) = (latest_marks(store, "export")?, latest_marks(store, "resumed")?);
    Ok(exports.into_values().chain(resumes.into_values()).collect())
}

/// Notes that this job is about to undo what earlier ones did from `epoch` on.
pub fn note_resume(store: &Store, epoch: u64) -> io::Result<()> {
    mark(&store.gated(&store.root), "resumed", generation_of(store.attempt), epoch)
}

/// Notes that this attempt is about to undo all from `epoch` on. After a recovery from an older log,
/// that may be more than the job had released.
pub fn note_rollback(store: &Store, epoch: u64) -> io::Result<()> {
    let root = store.gated(&store.root);
    for ([generation, saved, _], place) in entries(&root, "saved")? {
        if generation == generation_of(store.attempt) && saved > epoch {
            unless(ErrorKind::NotFound, fs::remove_file(place))?;
        }
    }
    mark(&root, "undone", store.attempt, epoch)
}

/// Whether an earlier job may have exported this period's epoch after its driver last looked.
pub fn may_be_exported(store: &Store, period: Period) -> io::Result<bool> {
    let Some(generation) = period.attempt.map(generation_of) else { return Ok(false) };
    Ok(generation < generation_of(store.attempt)
        && period.epoch > 0
        && latest_marks(store, "saved")?.get(&generation) <= Some(&period.epoch))
}

/// Fails if the files no longer descend from those that `attempt` had at `epoch`.
pub fn check_descent(working_directory: &Path, first: u64, attempt: u64, epoch: u64) -> Result<()> {
    let root = Store::find(working_directory, first, attempt)?.root;
    for ([generation, from, _], _) in entries(&root, "resumed")? {
        ensure!(
            generation <= generation_of(attempt) || from >= epoch,
            "a resume from iteration {from} has undone files that this export needs; resume from \
             that one's export, or from a later job's"
        );
    }
    for ([by, from, _], _) in entries(&root, "undone")? {
        ensure!(
            by <= attempt || from >= epoch,
            "the job has since gone back to iteration {from}, as after a recovery, which undid files \
             that this checkpoint needs; resume from an export of before then, or from a newer one"
        );
    }
    Ok(())
}

/// Deletes the stores of a job that has finished, unless an export needs them.
pub fn forget(working_directory: &Path, first: u64) {
    let Ok(store) = Store::find(working_directory, first, 0) else { return };
    if !exported_epochs(&store).is_ok_and(|it| it.is_empty()) {
        return;
    }
    for (_, gate) in entries(&store.root, "gate").unwrap_or_default() {
        _ = fs::remove_file(gate);
    }
    for root in store.roots().unwrap_or_default() {
        // A rollback must not find half of it.
        let ended = root.with_extension("ended");
        _ = fs::rename(root, &ended).and_then(|()| fs::remove_dir_all(ended));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::roll_back;
    use crate::store::number_for;

    #[test]
    fn a_lower_attempt_takes_over_after_a_recovery_and_a_lost_one_never_does() {
        let folder = tempfile::tempdir().unwrap();
        let (folder, job) = (folder.path(), number_for(folder.path()));
        let begin = |attempt, is_current: &dyn Fn() -> bool| {
            roll_back(folder, job, number_attempt(folder, job, job, attempt, is_current)?, 0)
        };
        enter(folder, job, job, |_| Ok(())).unwrap();
        begin(3 << 20, &|| true).unwrap();
        begin(2 << 20, &|| true).unwrap();
        begin(2 << 20, &|| unreachable!("it is listed")).unwrap();
        assert!(begin(3 << 20, &|| false).is_err() && begin(4 << 20, &|| false).is_err());
        // This one is paused just after the leader's first answer, until the next has begun.
        let is_first = std::cell::Cell::new(true);
        let ask = || is_first.take() && begin(1 << 20, &|| true).is_ok();
        assert!(begin(5 << 20, &ask).is_err());
        begin(1 << 20, &|| unreachable!("it is listed")).unwrap();
        forget(folder, job);
    }
}
