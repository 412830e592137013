//! What one task has found at each path and done there, and the rule that it is held to: nothing is
//! updated in place, a name that the job has read never changes, and a log is never read.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use stencil_model::files::{Breach, FileChange, FileUse, Version};
use stencil_model::{PartitionId, Task};
use stencil_paths::notes::{LOG, READ, check_log, trim_torn_end};
use stencil_paths::{Access, Answer};

use super::context::{ANSWER_AGE_MAX, Context, MISSED};
use super::drafts::Drafts;
use super::stores::{self, is_folder, is_there, is_writable};

/// A [`FileUse`] whose task is not known yet.
pub struct Noted {
    pub path: PathBuf,
    found: Option<Version>,
    change: Option<FileChange>,
    left: Option<Version>,
    set_up: Option<u64>,
    is_once: bool,
}

impl Noted {
    pub fn is_change(&self) -> bool {
        self.change.is_some()
    }

    /// If plain code makes the call only once, then all its copies count as the first partition's.
    pub fn of_set_up(self, key: u64, is_once: bool) -> Self {
        Self { set_up: Some(key), is_once, ..self }
    }

    pub fn by(self, task: &Task<'_>) -> FileUse {
        let Self { path, found, change, left, set_up, is_once } = self;
        // Copies that each update what they have read do not add up to one call.
        let is_update = change.is_some() && found.is_some_and(Version::was_read);
        // A library looks at a file before it writes it.
        let found = found.filter(|_| change.is_none() || is_update || set_up.is_some());
        FileUse {
            serial: task.lineage.map(|it| it.serial).unwrap_or_default(),
            kernel: task.launch.kernel,
            partition: if is_once && !is_update { PartitionId(0) } else { task.partition },
            path: path.to_string_lossy().into(),
            found,
            change,
            left,
            set_up,
            prior: None,
            is_write_once: true,
        }
    }
}

/// Why a task fails, with the remedy.
pub struct Refusal(pub String);

impl Refusal {
    pub fn of(breach: Breach, path: &Path) -> Self {
        Self(format!("it {}", breach.at(&path.to_string_lossy())))
    }
}

impl From<io::Error> for Refusal {
    fn from(error: io::Error) -> Self {
        Self(format!(
            "its files cannot be put on disk ({error}); write to a folder in which you can make \
             files, mend that disk or free some space on it, and use `stencil retry`"
        ))
    }
}

/// The most that a task has done to a path.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Effect {
    #[default]
    None,
    MadeFolder,
    Appended,
    /// Nothing that was there before can be seen any more.
    Replaced,
}

#[derive(Default)]
struct Entry {
    /// Whether nothing was there before the task.
    was_vacant: bool,
    found: Option<Version>,
    effect: Effect,
    /// Whether the task has opened or listed it, since it last replaced it or before.
    is_read: bool,
    /// Whether the task had listed its folder before it changed it.
    is_after_listing: bool,
    /// Whether the task is shown nothing, although later work has left something there.
    is_hidden: bool,
}

impl Entry {
    /// Whether all that is there is the task's work.
    fn is_own(&self) -> bool {
        self.was_vacant || self.effect == Effect::Replaced
    }

    /// Call it for a name that the task makes.
    fn check_not_listed(&self, path: &Path, context: &Context) -> Result<(), Refusal> {
        let is_listed = path.parent().is_some_and(|it| context.was_used(READ, it));
        match (is_listed || self.is_after_listing) && !context.is_committed() {
            true => Err(Refusal::of(Breach::ChangesListed, path)),
            false => Ok(()),
        }
    }
}

#[derive(Default)]
pub struct Ledger {
    entries: BTreeMap<PathBuf, Entry>,
    pub drafts: Drafts,
    /// If the last call has begun a rename, whether that has anything to rename.
    moving: Option<bool>,
}

impl Ledger {
    /// Where the task finds what `path` names.
    fn place(&self, path: &Path) -> PathBuf {
        // Other tasks may add to the same log.
        let entry = self.entries.get(path);
        let is_log = entry.is_some_and(|it| it.effect == Effect::Appended && !it.is_hidden);
        let draft = self.drafts.place_of(path);
        draft
            .filter(|_| !(is_log && path.parent().is_some_and(Path::is_dir)))
            .unwrap_or(path.into())
    }

    /// Begins the entry of `path`, and shows the task what its first run found there.
    pub fn meet(&mut self, path: &Path, context: &Context) -> io::Result<bool> {
        if let Some(entry) = self.entries.get(path) {
            return Ok(entry.is_hidden && entry.effect == Effect::None);
        }
        if let Some(folder) = path.parent().filter(|it| context.is_made_later(it)) {
            self.meet(folder, context)?;
        }
        // A replay gets a draft of a folder that the script has since taken away.
        let is_taken =
            |it: &&Path| context.was_filled(it) && !is_there(it) && !context.is_made_later(it);
        let taken = path.ancestors().take(2).filter(is_taken);
        if let Some(folder) = taken.last().filter(|it| self.drafts.place_of(it).is_none()) {
            fs::create_dir(self.drafts.begin(folder, context)?)?;
        }
        let has_draft = self.drafts.place_of(path).is_some();
        let hides = |it| self.entries.get(it).is_some_and(|it| it.is_hidden) && is_folder(it);
        let is_hidden = match has_draft {
            true => path.ancestors().any(hides) && !context.has_been_log(path),
            false => is_there(path) && context.is_made_later(path),
        };
        if is_hidden && !has_draft {
            self.drafts.begin(path, context)?;
        }
        let was_vacant = !is_there(&self.place(path));
        self.entries.insert(path.into(), Entry { was_vacant, is_hidden, ..Entry::default() });
        Ok(is_hidden)
    }

    /// Notes a call, and sends it to a draft if it needs one.
    pub fn note(
        &mut self,
        access: Access,
        path: &Path,
        context: &Context,
    ) -> Result<Answer, Refusal> {
        self.meet(path, context)?;
        let place = self.place(path);
        let moved = (access == Access::MoveAway).then(|| is_there(&place));
        let (access, is_renamed) = match std::mem::replace(&mut self.moving, moved) {
            Some(false) => (Access::Look, false),
            it => {
                (effective(access, &place, self.entries[path].is_own(), it.is_some()), it.is_some())
            }
        };
        if context.task.is_some() {
            self.prepare(access, path, is_renamed, context)?;
        }
        let is_listed = |it| self.entries.get(it).is_some_and(|it| it.is_read && !it.is_own());
        let is_after_listing = path.parent().is_some_and(is_listed);
        let entry = self.entries.get_mut(path).expect("it has been met");
        let reads = matches!(access, Access::List | Access::Read | Access::Run);
        let is_new = if reads { !entry.is_read } else { entry.found.is_none() };
        if (reads || access == Access::Look) && is_new && entry.effect == Effect::None {
            entry.found = Some(context.job.versions.of(&place, access));
        }
        // If the task goes on to replace it, a replay must not add to the result.
        if access == Access::Append && entry.was_vacant {
            entry.found.get_or_insert(Version::Absent);
        }
        // A folder is also opened in order to sync it.
        entry.is_read |= access == Access::List && is_folder(&place) || reads && place.is_file();
        let effect = match access {
            Access::MakeFolder => Effect::MadeFolder,
            Access::Append => Effect::Appended,
            Access::Update | Access::Replace | Access::MoveAway | Access::Remove => {
                Effect::Replaced
            }
            _ => Effect::None,
        };
        entry.is_after_listing |= is_after_listing && entry.effect == Effect::None;
        entry.effect = entry.effect.max(effect);
        let place = self.place(path);
        Ok(if place == path { Answer::Proceed } else { Answer::Redirect(place) })
    }

    fn prepare(
        &mut self,
        access: Access,
        path: &Path,
        is_renamed: bool,
        context: &Context,
    ) -> Result<(), Refusal> {
        let (entry, has_draft) = (&self.entries[path], self.drafts.place_of(path).is_some());
        let (is_own, is_first) = (entry.is_own(), entry.effect == Effect::None);
        let is_real_folder = !has_draft && is_folder(path);
        let is_read = || entry.is_read || !context.is_committed() && context.was_used(READ, path);
        let has_other_names = stores::has_other_names(&self.place(path));
        let breach = match access {
            Access::Read | Access::Run if !is_own && !entry.is_read => {
                context.was_used(LOG, path).then_some(Breach::ReadsLog)
            }
            Access::Update | Access::MoveAway if !is_own => Some(Breach::Updates),
            Access::Update | Access::Append | Access::Replace if !is_renamed && has_other_names => {
                Some(Breach::Updates)
            }
            Access::Remove if !is_own && is_real_folder => Some(Breach::Removes),
            Access::Append | Access::Replace | Access::Remove if is_first && is_read() => {
                Some(Breach::ChangesRead)
            }
            Access::Replace | Access::Remove if !is_own && !context.is_committed() => {
                let is_log = entry.effect == Effect::Appended || context.was_used(LOG, path);
                is_log.then_some(Breach::ReplacesLog)
            }
            _ => None,
        };
        breach.map_or(Ok(()), |it| Err(Refusal::of(it, path)))?;
        if access.is_change() {
            context.confirm(ANSWER_AGE_MAX)?;
        }
        match access {
            Access::List | Access::MoveAway | Access::Remove if is_real_folder => {
                self.publish_below(path, context)?;
            }
            Access::MakeFolder if is_first && is_own && !has_draft && !context.is_committed() => {
                context.before_making(path)?;
            }
            Access::Append if is_first && !has_draft && context.has_added(path) => {
                let place = self.drafts.begin(path, context)?;
                is_there(path).then(|| fs::write(place, "")).transpose()?;
                self.entries.entry(path.into()).and_modify(|it| it.is_hidden = true);
            }
            Access::Append if is_first && !entry.is_hidden => {
                self.drafts.discard(path);
                context.is_after_rollback().then(|| trim_torn_end(path));
            }
            // What it has published already, or a log that it has begun, the task just removes.
            Access::Remove if is_own => {}
            Access::Replace | Access::Remove if !(has_draft || is_real_folder) => {
                let place = self.drafts.begin(path, context)?;
                // The call must find a file with the old one's permissions.
                if let Some(old) = path.symlink_metadata().ok().filter(|_| !is_renamed) {
                    fs::write(&place, "")?;
                    old.is_file().then(|| fs::set_permissions(place, old.permissions()));
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Gives a folder that the task has not made an empty draft, which replaces all of it.
    pub fn clear(&mut self, folder: &Path, context: &Context) -> Result<(), Refusal> {
        self.meet(folder, context)?;
        if self.entries[folder].is_own() || self.place(folder) != folder || !is_folder(folder) {
            return Ok(());
        }
        self.check_unread(folder, context)?;
        self.entries.retain(|path, _| !path.starts_with(folder));
        self.entries.insert(folder.into(), Entry { effect: Effect::Replaced, ..Entry::default() });
        Ok(self.drafts.begin_whole(folder, context)?)
    }

    fn check_unread(&self, path: &Path, context: &Context) -> Result<(), Refusal> {
        let is_read_now = self.entries.get(path).is_some_and(|it| it.is_read);
        if is_read_now || !context.is_committed() && context.was_used(READ, path) {
            return Err(Refusal::of(Breach::ChangesRead, path));
        }
        let inside = is_folder(path).then(|| path.read_dir()).transpose()?.into_iter().flatten();
        inside.flatten().try_for_each(|it| self.check_unread(&it.path(), context))
    }

    /// Gives the drafts below `folder` their names now, since the task needs to see those.
    pub fn publish_below(&mut self, folder: &Path, context: &Context) -> Result<(), Refusal> {
        let is_due = |path: &&PathBuf| {
            let is_changed = self.entries.get(*path).is_some_and(|it| it.effect > Effect::None);
            let (is_written, is_real) = (is_there(&self.place(path)), is_there(path));
            let is_news = !(context.is_committed() && is_real);
            path.starts_with(folder) && is_changed && is_news && (is_written || is_real)
        };
        let due = Vec::from_iter(self.drafts.paths().filter(is_due).cloned());
        for path in &due {
            let (entry, place) = (&self.entries[path], self.place(path));
            match (is_there(&place), entry.was_vacant) {
                (false, false) => return Err(Refusal::of(Breach::Removes, path)),
                (true, true) if !context.is_committed() => {
                    entry.check_not_listed(path, context)?;
                    // A replay could not rename its folder over this one.
                    let matters = entry.found.is_some() || entry.is_hidden || is_folder(&place);
                    if matters || context.was_used(MISSED, path) {
                        context.before_making(path)?;
                    }
                }
                _ => {}
            }
            stores::hand_over_all(&place)?;
        }
        let mut gone = Vec::new();
        for (path, entry) in self.entries.iter().filter(|it| it.1.effect > Effect::None) {
            if path.parent().is_some_and(|above| due.iter().any(|it| above.starts_with(it))) {
                match is_there(&self.place(path)) {
                    // The note that an undone run has left would hide it.
                    true if context.is_made_later(path) => context.before_making(path)?,
                    // A run that was cut short may have left what this one has made and removed.
                    false if entry.effect == Effect::Replaced => gone.push(path.clone()),
                    _ => {}
                }
            }
        }
        self.drafts.publish(&due, context)?;
        Ok(gone.iter().try_for_each(|it| stores::remove(it))?)
    }

    /// Notes that the task adds to a log which was open already.
    pub fn note_addition(&mut self, path: &Path) {
        let entry = self.entries.entry(path.into()).or_default();
        entry.effect = entry.effect.max(Effect::Appended);
    }

    pub fn has_changes(&self) -> bool {
        self.entries.values().any(|it| it.effect >= Effect::Appended)
    }

    pub fn unchanged_paths(&self) -> Vec<PathBuf> {
        let unchanged = self.entries.iter().filter(|it| it.1.effect == Effect::None);
        unchanged.map(|it| it.0.clone()).collect()
    }

    pub fn has_used(&self, path: &Path) -> bool {
        self.entries.contains_key(path)
    }

    /// Whether the task has done more to the path than append.
    pub fn has_rewritten(&self, path: &Path) -> bool {
        self.entries.get(path).is_some_and(|it| it.effect == Effect::Replaced)
    }

    /// Whether `path` lies in a folder that the task has made.
    pub fn is_in_own_folder(&self, path: &Path) -> bool {
        let folder = path.parent().and_then(|it| self.entries.get(it));
        folder.is_some_and(|it| it.was_vacant && it.effect == Effect::MadeFolder)
    }

    /// Leaves the real file as it is, whatever the task has written there.
    pub fn withdraw(&mut self, path: &Path) {
        self.drafts.discard(path);
        self.entries.remove(path);
    }

    /// Publishes the task's files, so that whatever covers the task covers them too.
    pub fn finish(mut self, context: &Context) -> Result<Vec<Noted>, Refusal> {
        let mut all: Vec<Noted> = Vec::new();
        for (path, entry) in &self.entries {
            let (place, versions) = (self.place(path), &context.job.versions);
            let is_gone = entry.effect == Effect::Replaced && !is_there(&place);
            let change = match entry.effect {
                Effect::None => None,
                Effect::MadeFolder => Some(FileChange::MadeFolder),
                Effect::Appended => {
                    let log = if context.is_committed() && path.is_file() { path } else { &place };
                    log.metadata().ok().map(|it| FileChange::Appended { len: it.len() })
                }
                _ if is_gone => Some(FileChange::Temporary),
                _ => Some(FileChange::Written),
            };
            // Whether a shared folder or log exists yet depends on other tasks.
            let is_shared = matches!(entry.effect, Effect::MadeFolder | Effect::Appended);
            // To write through a link is no question about its target.
            let target =
                path.read_link().map(|it| stencil_paths::resolve(&path.with_file_name(it)));
            let is_passed = target.is_ok_and(|it| {
                self.entries.get(&it).is_some_and(|it| it.effect >= Effect::Appended)
            });
            let found = entry.found.filter(|it| !(is_shared || is_passed) || it.was_read());
            if context.task.is_some() {
                note_for_others(path, entry, (found, change), context)?;
            }
            let temporary = all.last().filter(|it| it.change == Some(FileChange::Temporary));
            let is_inside_temporary = temporary.is_some_and(|it| path.starts_with(&it.path));
            if (found.is_some() || change.is_some()) && !is_inside_temporary {
                let is_output = change == Some(FileChange::Written);
                let is_published = context.lineage().is_some() && !context.is_committed();
                let left = (is_output && is_published).then(|| versions.of(&place, Access::Read));
                let (path, set_up, is_once) = (path.clone(), None, false);
                all.push(Noted { path, found, change, left, set_up, is_once });
            }
        }
        let changed = all.iter().filter(|it| it.is_change()).filter_map(|it| it.path.parent());
        BTreeSet::from_iter(changed).into_iter().for_each(|it| context.note_filling(it));
        if !context.is_committed() {
            self.publish_below("/".as_ref(), context)?;
        }
        let read =
            self.entries.iter().filter(|it| it.1.is_read && it.1.effect <= Effect::MadeFolder);
        read.filter(|_| context.task.is_some()).for_each(|it| context.note_use(READ, it.0));
        Ok(all)
    }
}

/// What a call amounts to, given what is at its `place`. One that is sure to fail is a look.
fn effective(access: Access, place: &Path, is_own: bool, is_renamed: bool) -> Access {
    let status = place.symlink_metadata().ok();
    let has_folder = || place.parent().is_some_and(is_writable);
    match (access, status) {
        (Access::MoveAway | Access::Remove, None) => Access::Look,
        (Access::Replace | Access::Append | Access::MakeFolder, None) if !has_folder() => {
            Access::Look
        }
        (Access::Replace | Access::Update, Some(it)) if it.is_dir() && !is_renamed => Access::Look,
        (Access::Update, status) if !is_own && status.as_ref().is_none_or(|it| it.len() == 0) => {
            Access::Replace
        }
        _ => access,
    }
}

/// Leaves what later tasks must know of a path, and syncs a change that has had no draft.
fn note_for_others(
    path: &Path,
    entry: &Entry,
    (found, change): (Option<Version>, Option<FileChange>),
    context: &Context,
) -> Result<(), Refusal> {
    match change {
        Some(FileChange::Appended { .. }) if entry.is_read => {
            return Err(Refusal::of(Breach::ReadsLog, path));
        }
        Some(FileChange::Appended { .. }) => {
            check_log(path).map_err(|it| Refusal(format!("it {it}")))?;
            context.note_use(LOG, path);
        }
        Some(FileChange::Temporary) if !entry.is_hidden => context.forget_making(path),
        None if found == Some(Version::Absent) => context.note_use(MISSED, path),
        _ => {}
    }
    let is_direct = matches!(change, Some(FileChange::Appended { .. } | FileChange::MadeFolder))
        && (is_there(path) || !context.is_committed());
    if is_direct && entry.was_vacant {
        entry.check_not_listed(path, context)?;
        path.parent().map_or(Ok(()), stores::sync)?;
    }
    if is_direct && (entry.was_vacant || entry.effect == Effect::Appended) {
        stores::hand_over(path)?;
    }
    Ok(())
}
