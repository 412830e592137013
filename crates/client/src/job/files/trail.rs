//! Keeps a rerun from depending on a name that its earlier run made or removed later.
//!
//! [The rule](super::rule) leaves a script free to ask whether a file exists, or to list a folder,
//! and then to write there. The job's record hears of that only at the driver's next call, and the
//! driver may die first. So a note is written before the change, by whichever thread is told of it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use stencil_model::files::Version;
use stencil_model::{Iteration, folder_of};
use stencil_paths::notes::Note;
use stencil_paths::{Access, Versions, unobserved};
use xxhash_rust::xxh3::xxh3_64;

use super::access::{FileAccess, Found};
use super::marks::Stores;
use super::names::Names;

/// Only so many paths are followed.
const PATHS_MAX: usize = 1 << 16;
/// A moment is an iteration, with the number of ops since it began in so many low bits.
const OP_BITS: u32 = 28;

/// A use of a path, in more detail than the job's ledger needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TrailUse {
    /// One that the ledger is told of too.
    Of(FileAccess),
    /// The script itself asks whether it exists. Libraries also look at files that they only write.
    Question,
    /// The script itself lists it.
    Listing,
    /// It sets the file's time, which is how `touch` makes a file that is there already.
    Touch,
    /// A library names it, and nothing shows how that opens it.
    Opening,
    /// That library goes on to make the file anew.
    Creation,
    /// It is a file that is about to be renamed. Its removal follows, and then the new name's making.
    Move,
}

/// The uses that a process has made before its job opens, each with what it found.
#[derive(Clone, Debug, Default)]
pub struct EarlyUses {
    last: BTreeMap<String, TrailUse>,
    pub(super) uses: Vec<(String, TrailUse, Found)>,
    /// From this time on, an earlier job or code that is not observed may have written files too.
    pub unheard_since_ms: Option<u64>,
}

impl EarlyUses {
    /// Notes a use of an absolute path. Call it before the use is made.
    pub fn note(&mut self, path: &str, how: TrailUse) {
        let matters = how != TrailUse::Of(FileAccess::Look) && self.uses.len() < PATHS_MAX;
        if matters && self.last.insert(path.into(), how) != Some(how) {
            self.uses.push((path.into(), how, Found::at(path)));
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct Trail {
    /// How far the script has come. Every run of it counts alike, wherever its blocks end.
    moment: AtomicU64,
    open: Mutex<Option<OpenTrail>>,
}

#[derive(Debug, Default)]
struct OpenTrail {
    stores: Stores,
    is_rerun: bool,
    /// From this moment on, the script may know whether a path exists. It has not changed it yet.
    asked: BTreeMap<String, u64>,
    /// The change by which the earlier driver made such an answer untrue, and its moment.
    misled: BTreeMap<String, (FileAccess, u64)>,
    changed: BTreeSet<String>,
    /// The folders that it has listed, each with false if it has removed that, and so made it anew.
    listed: BTreeMap<String, bool>,
    names: Names,
    /// The files that it has read as it started.
    read: BTreeSet<String>,
    /// Whether the last of those has only been named by a library, which may yet make it anew.
    is_only_opened: bool,
    /// What the rerun does that it may not.
    conflict: Option<String>,
}

impl Trail {
    pub fn open(&self, stores: Stores, is_rerun: bool) {
        *self.open.lock() = Some(OpenTrail { stores, is_rerun, ..OpenTrail::default() });
    }

    pub fn close(&self) {
        *self.open.lock() = None;
    }

    pub fn on_op(&self) {
        self.moment.fetch_add(1, Relaxed);
    }

    pub fn on_iteration(&self, iteration: Iteration) {
        self.moment.fetch_max(iteration.0 << OP_BITS, Relaxed);
    }

    pub fn moment(&self) -> u64 {
        self.moment.load(Relaxed)
    }

    pub fn is_in_first_iteration(&self) -> bool {
        self.moment() >> OP_BITS == 0
    }

    fn with_open<T>(&self, action: impl FnOnce(&mut OpenTrail, u64) -> T) -> Option<T> {
        Some(action(self.open.lock().as_mut()?, self.moment()))
    }

    /// Notes that the script has made a folder or removed a name, or has failed to. Returns whether an
    /// earlier driver did so at this moment.
    pub fn after_naming(&self, path: &str, is_made: bool, has_failed: bool) -> bool {
        let note = |OpenTrail { names, stores, .. }: &mut OpenTrail, now| {
            // As it starts, a script may make a folder to learn whether it has run before.
            let is_repeated = now > 0 && names.take(path, is_made, now, stores);
            if now > 0 && (is_repeated || !has_failed) {
                _ = Names::add(path, is_made, now, stores);
            }
            is_repeated
        };
        self.with_open(note).unwrap_or(false)
    }

    pub fn before_use(&self, path: &str, how: TrailUse, found: Found) {
        self.with_open(|open, now| {
            let conflict = open.follow_restart_file(path, how, now);
            let conflict = open.before_use(path, how, found.len.is_some(), now).or(conflict);
            open.conflict = open.conflict.take().or(conflict);
        });
    }

    /// Notes a program whose uses are not shown, and says whether it repeats an earlier driver's.
    pub fn before_unobserved_program(&self) -> bool {
        let here = format!("{}/programs", std::env::current_dir().unwrap_or_default().display());
        let note = |open: &mut OpenTrail, now| {
            let is_repeated = open.stores.get("started", &here).is_some_and(|[last]| now <= last);
            if !is_repeated {
                open.stores.save("started", &here, &[now]);
            }
            is_repeated
        };
        self.with_open(note).unwrap_or(false)
    }

    /// Notes what the script has read from such a program as it starts. Each run must read the same.
    pub fn on_unheard_contents(&self, path: &str, version: Option<Version>) {
        let Some(Version::Contents { hash, .. }) = version else { return };
        self.with_open(|open, _| match open.stores.get("unheard", path) {
            None => open.stores.save("unheard", path, &[hash as u64]),
            Some(first) if first == [hash as u64] => {}
            Some(_) => {
                open.conflict = Some(format!(
                    "reads `{path}`, which a program or compiled code changes as the script starts, \
                     and may have changed twice. Give each version of a file a name of its own, and \
                     start the script with `stencil run`"
                ))
            }
        });
    }

    pub fn take_conflict(&self) -> Option<String> {
        self.with_open(|open, _| open.conflict.take())?
    }
}

impl OpenTrail {
    /// Keeps a rerun or a resume from starting with a file that its job has saved over since.
    fn follow_restart_file(&mut self, path: &str, how: TrailUse, now: u64) -> Option<String> {
        // The note outlasts the job, since that job's exports do.
        let note = || Some(Note::new(&self.stores.of_user(path)?, "replaced", path.as_ref()));
        let version = || {
            let version = unobserved(|| Versions::default().of(path.as_ref(), Access::Read));
            xxh3_64(format!("{version:?}").as_bytes())
        };
        let is_read = matches!(how, TrailUse::Of(FileAccess::Read) | TrailUse::Opening);
        self.is_only_opened &= !is_read;
        if how == TrailUse::Creation && self.is_only_opened && self.read.remove(path) {
            self.conflict.take_if(|it| it.starts_with(&format!("reads `{path}`")));
        } else if how == TrailUse::Of(FileAccess::Replace) && self.read.remove(path) {
            _ = note()?.save(&[self.stores.job, version()]);
        } else if is_read
            && now >> OP_BITS == 0
            && !self.changed.contains(path)
            && Path::new(path).is_file()
            && self.read.len() < PATHS_MAX
            && self.read.insert(path.into())
        {
            self.is_only_opened = how == TrailUse::Opening;
            let [job, first] = note()?.get()?;
            let is_repeated = job == self.stores.job || Some(job) == self.stores.exported;
            return (is_repeated && first != version()).then(|| {
                format!(
                    "reads `{path}`, which its earlier run has replaced since. Put the earlier \
                     version back; or to begin a new job from this one, use `stencil cancel`"
                )
            });
        }
        None
    }

    fn before_use(
        &mut self,
        path: &str,
        how: TrailUse,
        is_there: bool,
        now: u64,
    ) -> Option<String> {
        let access = match how {
            TrailUse::Of(access) => access,
            TrailUse::Question | TrailUse::Opening => FileAccess::Look,
            TrailUse::Touch | TrailUse::Creation => FileAccess::Replace,
            TrailUse::Move | TrailUse::Listing => return None,
        };
        // As it starts, a script may well list its inputs in a folder that has its results.
        if how == TrailUse::Of(FileAccess::Look) && now > 0 && Path::new(path).is_dir() {
            let is_first = !self.listed.contains_key(path) && self.is_rerun;
            self.listed.entry(path.into()).or_insert(true);
            let last = self.stores.get("listed", &format!("{path}/")).filter(|_| is_first);
            return last.filter(|&[last]| now <= last).map(|_| {
                format!(
                    "lists `{path}/`, in which its earlier run later made or removed files. Give \
                     each version of a file a name of its own, and open it by that name; or write \
                     to another folder"
                )
            });
        }
        let is_misled = match access {
            FileAccess::Look | FileAccess::Read => self.on_look(path, (how, access), is_there, now),
            _ if how == TrailUse::Touch => self.misled.get(path) == Some(&(access, now)),
            _ => self.on_change(path, access, is_there, now),
        };
        is_misled.then(|| {
            format!(
                "has asked whether `{path}` exists, which its earlier run changed after it had \
                 asked. Keep that fact in a variable, or give each version of a file a name of its \
                 own"
            )
        })
    }

    fn on_look(
        &mut self,
        path: &str,
        how: (TrailUse, FileAccess),
        is_there: bool,
        now: u64,
    ) -> bool {
        // Other code looks at a file just before it writes it, so only an earlier look counts.
        let asked = if how.0 == TrailUse::Question { now } else { now + 1 };
        if self.changed.contains(path) || asked == 1 && now == 0 || self.asked.len() >= PATHS_MAX {
            return false;
        }
        self.asked.entry(path.into()).and_modify(|it| *it = asked.min(*it)).or_insert(asked);
        let first = self.is_rerun.then(|| self.stores.get("asked", path)).flatten();
        let Some([then, _]) = first.filter(|it| asked <= it[0] && it[1] != u64::from(is_there))
        else {
            return false;
        };
        let change = if is_there { FileAccess::Replace } else { FileAccess::Remove };
        self.misled.insert(path.into(), (change, then));
        // A file that is read in place of being made at this moment is a cache.
        now < then && (!is_there || how.1 == FileAccess::Read)
    }

    fn on_change(&mut self, path: &str, access: FileAccess, is_there: bool, now: u64) -> bool {
        let folder = folder_of(path);
        if is_there == (access == FileAccess::Remove) {
            let is_asked = self.asked.get(path).is_some_and(|&it| it <= now);
            if is_asked && self.stores.get::<2>("asked", path).is_none() {
                self.stores.save("asked", path, &[now, is_there.into()]);
            }
            if self.listed.get(folder) == Some(&true) {
                self.stores.save("listed", &format!("{folder}/"), &[now]);
            }
            if let Some(is_kept) = self.listed.get_mut(path).filter(|it| is_there && **it) {
                *is_kept = false;
                self.stores.prepare("listed", &format!("{path}/")).inspect(|it| it.remove());
            }
        }
        self.asked.remove(path);
        if self.changed.len() < PATHS_MAX {
            self.changed.insert(path.into());
        }
        self.misled.remove(path) == Some((access, now))
    }
}
