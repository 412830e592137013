//! The files that a task writes, until they get their names (`journal/one-rule-for-files.md`).
//!
//! A draft lies beside its file, so it gets that folder's group and quota. The job's store lists it:
//!
//! ```text
//! OUTERMOST_WRITABLE_FOLDER/.stencil-undo-JOB/drafts-ATTEMPT/RANDOM
//! ```
//!
//! A task renames its drafts only if the leader *then* says that its attempt is the current one. So
//! they were listed before the next attempt began, which deletes them before it renames any of its
//! own. A paused task that wakes thus writes to a file with no name, or fails to rename it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::time::Duration;

use stencil_paths::stores::{entries, if_there};

use super::context::Context;
use super::stores::{self, is_folder, is_there};

struct Draft {
    place: PathBuf,
    /// The entry that lists it. A task outside a cluster has none.
    listing: Option<PathBuf>,
    /// Whether it is a folder that leaves nothing of the real one.
    is_whole: bool,
}

impl Drop for Draft {
    fn drop(&mut self) {
        _ = stores::remove(&self.place);
        self.listing.iter().for_each(|it| _ = fs::remove_file(it));
    }
}

/// Those of one task, by their paths. One that is a folder stands for all below it too.
#[derive(Default)]
pub struct Drafts(BTreeMap<PathBuf, Draft>);

impl Drafts {
    /// What stands for `path`, if anything does.
    pub fn place_of(&self, path: &Path) -> Option<PathBuf> {
        let (above, draft) = path.ancestors().find_map(|it| self.0.get_key_value(it))?;
        Some(draft.place.iter().chain(path.strip_prefix(above).ok()?).collect())
    }

    /// The path for which `place` stands.
    pub fn path_of(&self, place: &Path) -> Option<PathBuf> {
        let (path, draft) = self.0.iter().find(|it| place.starts_with(&it.1.place))?;
        Some(path.iter().chain(place.strip_prefix(&draft.place).ok()?).collect())
    }

    pub fn paths(&self) -> impl Iterator<Item = &PathBuf> {
        self.0.keys()
    }

    /// Gives `path` a place with nothing there yet.
    pub fn begin(&mut self, path: &Path, context: &Context) -> io::Result<PathBuf> {
        context.on_draft();
        let name = format!(".stencil-draft-{:016x}", RandomState::new().hash_one(()));
        let mut draft = Draft { place: path.with_file_name(&name), listing: None, is_whole: false };
        if let Some((store, lineage)) = context.store_of(path).zip(context.lineage()) {
            let list = store.join(format!("drafts-{}", lineage.attempt));
            stores::make_folder(&store, &list)?;
            if context.is_committed() {
                // The script may be listing that folder by now, or may have removed it.
                draft.place = list.join(name);
            } else {
                symlink(&draft.place, draft.listing.insert(list.join(name)))?;
            }
        }
        Ok(self.0.entry(path.into()).insert_entry(draft).get().place.clone())
    }

    /// Gives a folder an empty place, in that of any drafts below it.
    pub fn begin_whole(&mut self, folder: &Path, context: &Context) -> io::Result<()> {
        self.0.retain(|path, _| !path.starts_with(folder));
        fs::create_dir(self.begin(folder, context)?)?;
        self.0.entry(folder.into()).and_modify(|it| it.is_whole = true);
        Ok(())
    }

    /// Has the real file stand for itself again.
    pub fn discard(&mut self, path: &Path) {
        self.0.remove(path);
    }

    /// Gives these paths what their drafts hold, durably, or removes what an earlier run has
    /// left there if that is nothing.
    pub fn publish(&mut self, paths: &[PathBuf], context: &Context) -> io::Result<()> {
        let drafts = Vec::from_iter(paths.iter().filter_map(|it| self.0.remove_entry(it)));
        let drafts = Vec::from_iter(drafts.iter().map(|it| (&it.0, &it.1, is_there(&it.1.place))));
        if let Some(lineage) = context.lineage().filter(|_| !drafts.is_empty()) {
            // Attempts' numbers give no order, since a recovery from an older log can lower them.
            let mut others = Vec::new();
            for store in BTreeSet::from_iter(paths.iter().filter_map(|it| context.store_of(it))) {
                others.extend(if_there(entries(&store, "drafts"))?.unwrap_or_default());
            }
            others.retain(|([attempt, ..], _)| *attempt != u64::from(lineage.attempt));
            context.confirm(Duration::ZERO)?;
            others.iter().try_for_each(|it| stores::delete_drafts(&it.1))?;
        }
        let mut changed = BTreeSet::new();
        for (path, draft, is_written) in drafts {
            changed.extend(path.parent().map(Path::to_owned));
            match is_written {
                true if draft.is_whole && is_there(path) => replace(&draft.place, path)?,
                true => merge(&draft.place, path, &mut changed)?,
                false => stores::remove(path)?,
            }
        }
        changed.iter().try_for_each(|it| stores::sync(it))
    }
}

/// Puts a folder in the place of another. The first step fails if a later attempt has deleted it.
fn replace(from: &Path, to: &Path) -> io::Result<()> {
    const OLD: &str = ".stencil-old";
    fs::rename(to, from.join(OLD))?;
    fs::rename(from, to).and_then(|()| stores::remove(&to.join(OLD)))
}

/// Moves a file, or all that a folder holds. Other tasks may have files in the real folder.
fn merge(from: &Path, to: &Path, changed: &mut BTreeSet<PathBuf>) -> io::Result<()> {
    if !(is_folder(from) && is_folder(to)) {
        return fs::rename(from, to);
    }
    changed.insert(to.into());
    let names = from.read_dir()?.map(|it| Ok(it?.file_name())).collect::<io::Result<Vec<_>>>()?;
    names.iter().try_for_each(|name| merge(&from.join(name), &to.join(name), changed))
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::sync::Arc;

    use stencil_model::PartitionId;
    use stencil_model::files::Lineage;

    use super::*;

    /// A task of this attempt, to which the leader gives this answer.
    fn task(folder: &Path, attempt: u32, is_current: bool) -> Context {
        let job = xxhash_rust::xxh3::xxh3_64(folder.as_os_str().as_encoded_bytes());
        let mut context = Context::new(Some(Arc::new(move |_| Some(is_current))));
        let lineage = Lineage { job, attempt, ..Lineage::default() };
        context.begin_task(&Arc::default(), Some((Some(lineage), PartitionId(0))));
        context
    }

    #[test]
    fn a_task_that_wakes_changes_nothing_whatever_it_was_told_before_its_pause() {
        for (attempts, was_told_yes) in [([1, 2], true), ([1, 2], false), ([3, 2], true)] {
            let folder = tempfile::tempdir().unwrap();
            let paths = [folder.path().join("out")];
            let (mut lost, mut next) = (Drafts::default(), Drafts::default());
            let paused = task(folder.path(), attempts[0], was_told_yes);
            let place = lost.begin(&paths[0], &paused).unwrap();
            let mut file = fs::File::create(&place).unwrap();
            let replay = task(folder.path(), attempts[1], true);
            fs::write(next.begin(&paths[0], &replay).unwrap(), "replay").unwrap();
            assert!(!paths[0].exists());
            next.publish(&paths, &replay).unwrap();
            file.write_all(b"late").unwrap();
            match was_told_yes {
                true => assert!(fs::rename(place, &paths[0]).is_err()),
                false => assert!(lost.publish(&paths, &paused).is_err()),
            }
            assert_eq!(fs::read_to_string(&paths[0]).unwrap(), "replay");
            assert_eq!(folder.path().read_dir().unwrap().count(), 1);
            fs::remove_dir_all(replay.store_of(&paths[0]).unwrap()).unwrap();
        }
    }
}
