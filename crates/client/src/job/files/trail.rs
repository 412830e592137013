//! Keeps a rerun from depending on a change that its earlier run made later.
//!
//! The job's record hears of a change only at the driver's next call, and the driver may die first.
//! So a [mark](Mark) is written before the change, by whichever thread is told of it. A rerun that
//! finds a file *ahead* of its own moment may make it anew, and may add to it. It may not read it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use stencil_model::{Iteration, folder_of};

use super::access::FileAccess;
use super::marks::{ABSENT, Found, Mark, Stores, hash, skew_ms};
use super::names::Names;

/// Beyond so many paths, those that the driver has only read or only written are forgotten.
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
    /// It sets the file's time, which is how `touch` makes a file that is there already.
    Touch,
    /// A library makes the file anew, although it has named it as if to update it.
    Creation,
    /// It is not to count as ahead, since a logger rotates it.
    Excused,
}

/// The uses that a process has made before its job opens, each with what it found.
#[derive(Clone, Debug, Default)]
pub struct EarlyUses {
    seen: BTreeSet<(String, TrailUse)>,
    uses: Vec<(String, TrailUse, Found)>,
}

impl EarlyUses {
    /// Notes a use of an absolute path. Call it before the use is made.
    pub fn note(&mut self, path: &str, how: TrailUse) {
        if how == TrailUse::Creation {
            self.seen.remove(&(path.into(), TrailUse::Of(FileAccess::Update)));
        }
        if how != TrailUse::Of(FileAccess::Look)
            && self.uses.len() < PATHS_MAX
            && self.seen.insert((path.into(), how))
        {
            let is_read = |access| self.seen.contains(&(path.into(), TrailUse::Of(access)));
            let is_hashed = is_read(FileAccess::Read) || is_read(FileAccess::Update);
            self.uses.push((path.into(), how, Found::at(path, !is_hashed)));
        }
    }

    /// The files whose first use was a read, unless they had changed since `time_ms`.
    pub(super) fn inherited(&self, time_ms: Option<u64>) -> impl Iterator<Item = &String> {
        let mut met = BTreeSet::new();
        let firsts =
            self.uses.iter().filter(move |it| it.1 != TrailUse::Question && met.insert(&it.0));
        let reads = firsts.filter(|it| it.1 == TrailUse::Of(FileAccess::Read));
        reads
            .filter(move |(.., it)| {
                it.len != ABSENT && it.changed_ms <= time_ms.unwrap_or(u64::MAX)
            })
            .map(|it| &it.0)
    }
}

/// Why a rerun cannot go on with a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Conflict {
    /// It reads or lists what is ahead.
    Read,
    /// It reads a log that has some lines twice.
    Doubled,
    /// It was told otherwise whether the file exists, and yet makes or removes it again.
    Misled,
    /// It has repeated an update, and that has changed the file.
    Updated,
    /// It was resumed, and reads what the exported script later replaced.
    Exported,
    /// Its tasks have done so.
    ExportedInput,
    /// It reads a file that unobserved code changes in each run, and not in the same way.
    Unseen,
}

/// What this driver has done with one path.
#[derive(Clone, Debug, Default)]
struct Used {
    /// How often it has used the contents.
    count: u64,
    mark: Option<Mark>,
    file: Option<PathBuf>,
    is_made: bool,
    is_ahead: bool,
    is_excused: bool,
    /// Whether it has read it since it last replaced it.
    is_read: bool,
    /// From this moment on, the script may know whether it exists.
    asked: Option<u64>,
    /// The change by which the earlier driver made that answer untrue, and its moment.
    misled: Option<(FileAccess, u64)>,
    marked: Option<(FileAccess, u64)>,
    /// Whether it has changed what it had read, and whether resumes know what that has left.
    is_replaced: bool,
    is_left_known: bool,
}

impl Used {
    fn note_left(&mut self, path: &str, stores: &Stores) {
        if let Some(mark) = self.mark.filter(|_| self.is_replaced && !self.is_left_known)
            && !is_open(path)
        {
            _ = stores.save_for_resumes(path, &mark, Some(Found::at(path, false).digest));
            self.is_left_known = true;
        }
    }
}

/// Updates that this driver repeats. They must leave the file as they found it.
#[derive(Debug)]
struct Repeated {
    hash: u64,
    until: u64,
    /// In how many moments it has been updated, and whether it has been compared since.
    count: u64,
    is_compared: bool,
}

#[derive(Debug, Default)]
pub(super) struct Trail {
    /// How far the script has come. Every run of it counts alike, wherever its blocks end.
    moment: AtomicU64,
    /// Whether there is a conflict, or a repeated update.
    is_due: AtomicBool,
    open: Mutex<Option<OpenTrail>>,
}

#[derive(Debug)]
struct OpenTrail {
    folder: PathBuf,
    stores: Stores,
    is_rerun: bool,
    unobserved_since_ms: Option<u64>,
    /// The moments between which earlier drivers started unobserved programs. `first` is the time.
    programs: Option<Mark>,
    used: BTreeMap<String, Used>,
    /// How many of those were left when some were last forgotten.
    kept: usize,
    repeated: BTreeMap<String, Repeated>,
    names: Names,
    /// The paths that tasks have read.
    inputs: BTreeSet<String>,
    conflict: Option<(String, Conflict)>,
    has_changed: bool,
    /// Why the latest change may not be made.
    unmarked: Option<String>,
}

impl Trail {
    pub fn open(&self, folder: PathBuf, stores: Stores, is_rerun: bool, since_ms: Option<u64>) {
        if !is_rerun {
            _ = fs::remove_dir_all(&folder);
            _ = fs::remove_file(folder.with_extension("programs"));
        }
        *self.open.lock() = Some(OpenTrail {
            programs: Mark::load(&folder.with_extension("programs")),
            folder,
            stores,
            is_rerun,
            unobserved_since_ms: since_ms,
            used: BTreeMap::new(),
            kept: 0,
            repeated: BTreeMap::new(),
            names: Names::default(),
            inputs: BTreeSet::new(),
            conflict: None,
            has_changed: false,
            unmarked: None,
        });
    }

    pub fn close(&self) {
        if let Some(OpenTrail { stores, used, .. }) = &mut self.open.lock().take() {
            used.iter_mut().for_each(|(path, it)| it.note_left(path, stores));
        }
    }

    /// Call it when the script has changed `path`.
    pub fn after_change(&self, path: &str) {
        self.with_open(|open, _| {
            open.used.get_mut(path).map(|it| it.note_left(path, &open.stores))
        });
    }

    /// Notes that the job's tasks change files.
    pub fn on_writer(&self) {
        self.with_open(|open, _| open.note_change());
    }

    /// Notes that tasks have read `path`. The job itself compares one that its export names.
    pub fn on_input(&self, path: &str, is_named: bool) {
        self.with_open(|OpenTrail { inputs, used, stores, conflict, .. }, now| {
            if inputs.len() < PATHS_MAX
                && inputs.insert(path.into())
                && !is_named
                && used.get(path).is_none_or(|it| it.count == 0)
                && stores.is_ahead_of_export(path, || Found::at(path, false), now)
                && stores.file_for(path).is_none_or(|own_mark| !own_mark.exists())
            {
                conflict.get_or_insert((path.into(), Conflict::ExportedInput));
            }
        });
    }

    pub fn on_op(&self) {
        self.moment.fetch_add(1, Relaxed);
        self.compare_repeated(false);
    }

    pub fn on_iteration(&self, iteration: Iteration) {
        self.moment.fetch_max(iteration.0 << OP_BITS, Relaxed);
        self.compare_repeated(false);
    }

    pub fn moment(&self) -> u64 {
        self.moment.load(Relaxed)
    }

    pub fn is_in_first_iteration(&self) -> bool {
        self.moment.load(Relaxed) >> OP_BITS == 0
    }

    fn with_open<T>(&self, action: impl FnOnce(&mut OpenTrail, u64) -> T) -> Option<T> {
        let mut open = self.open.lock();
        let open = open.as_mut()?;
        let outcome = action(open, self.moment.load(Relaxed));
        self.is_due.store(open.conflict.is_some() || !open.repeated.is_empty(), Relaxed);
        Some(outcome)
    }

    pub fn add_early_uses(&self, early: &EarlyUses) {
        for (path, how, found) in &early.uses {
            self.with_open(|open, now| open.before_use(path, *how, &|_| *found, now));
        }
        // It is too late to deny those.
        self.take_unmarked().inspect(|why| eprintln!("warning: {why}"));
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

    pub fn before_use(&self, path: &str, how: TrailUse) {
        if how == TrailUse::Of(FileAccess::Update) {
            self.compare_repeated(false);
        }
        self.with_open(|open, now| {
            // As it starts, a script may well list its inputs in a folder that has its results.
            if how == TrailUse::Of(FileAccess::Look) && now > 0 && Path::new(path).is_dir() {
                let names = format!("{path}/");
                let found = |_| Found::at(&names, false);
                return open.before_use(&names, TrailUse::Of(FileAccess::Read), &found, now);
            }
            open.before_use(path, how, &|is_log| Found::at(path, is_log), now);
        });
    }

    /// Call it before `path` is made or removed.
    pub fn before_other_names(&self, path: &str) {
        self.with_open(|open, now| {
            let names = format!("{}/", folder_of(path));
            if open.used.get(&names).is_some_and(|it| it.is_read) {
                let found = |_| Found::at(&names, false);
                open.before_use(&names, TrailUse::Of(FileAccess::Replace), &found, now);
            }
        });
    }

    /// Notes a program whose uses are not shown, and says whether it repeats an earlier driver's.
    pub fn before_unobserved_program(&self) -> bool {
        let note = |open: &mut OpenTrail, now| {
            if open.programs.is_some_and(|it| now <= it.until) {
                return true;
            }
            let file = open.folder.with_extension("programs");
            let mark = Mark::load(&file).unwrap_or_else(|| {
                _ = fs::create_dir_all(folder_of(&file.to_string_lossy()));
                _ = Mark::default().save(&file);
                let first = Found::at(&file.to_string_lossy(), true).changed_ms;
                Mark { first, since: now, ..Mark::default() }
            });
            _ = Mark { until: now, ..mark }.save(&file);
            false
        };
        self.with_open(note).unwrap_or(false)
    }

    /// Compares the files whose updates are repeated, ever less often unless `is_final`.
    pub fn compare_repeated(&self, is_final: bool) {
        if !self.is_due() {
            return;
        }
        self.with_open(|OpenTrail { repeated, conflict, .. }, now| {
            repeated.retain(|path, it| {
                let is_over = is_final || now > it.until;
                let is_due = is_over || it.count.is_power_of_two() && !it.is_compared;
                // One that stays open beyond that iteration gets the records of new steps too.
                if is_due && is_open(path) {
                    return now >> OP_BITS <= it.until >> OP_BITS;
                }
                it.is_compared = true;
                if is_due && hash(path) != it.hash {
                    conflict.get_or_insert((path.clone(), Conflict::Updated));
                }
                !is_over
            });
        });
    }

    pub fn is_due(&self) -> bool {
        self.is_due.load(Relaxed)
    }

    pub fn take_unmarked(&self) -> Option<String> {
        self.with_open(|open, _| open.unmarked.take())?
    }

    pub fn take_conflict(&self) -> Option<(String, Conflict)> {
        self.with_open(|open, _| open.conflict.take())?
    }
}

impl OpenTrail {
    fn before_use(&mut self, path: &str, how: TrailUse, found: &dyn Fn(bool) -> Found, now: u64) {
        let mut used = self.used.remove(path).unwrap_or_else(|| {
            let file = self.is_rerun.then(|| self.stores.file_for(path)).flatten();
            Used {
                mark: file.as_deref().and_then(|it| self.stores.load(it)),
                file,
                ..Used::default()
            }
        });
        if how == TrailUse::Creation && used.count == 1 && !used.is_read {
            self.conflict.take_if(|it| it.0 == path);
            used.is_made = true;
            if used.asked.is_none() && used.mark.take().is_some() {
                _ = used.file.as_ref().map(fs::remove_file);
            }
        }
        match self.judge(path, &mut used, how, found, now) {
            Ok(Some(access)) => self.follow(path, &mut used, access, found, now),
            Ok(None) => {}
            Err(why) => {
                used.count += 1;
                self.conflict.get_or_insert((path.into(), why));
            }
        }
        if self.used.len() > self.kept + PATHS_MAX {
            self.used.retain(|_, it| it.mark.is_some());
            self.kept = self.used.len();
        }
        self.used.insert(path.into(), used);
    }

    /// Compares a use with the earlier drivers' mark, and returns how it uses the contents.
    fn judge(
        &mut self,
        path: &str,
        used: &mut Used,
        how: TrailUse,
        found: &dyn Fn(bool) -> Found,
        now: u64,
    ) -> Result<Option<FileAccess>, Conflict> {
        let access = match how {
            TrailUse::Of(access) => access,
            TrailUse::Question => FileAccess::Look,
            TrailUse::Touch | TrailUse::Creation => FileAccess::Replace,
            TrailUse::Excused => {
                (used.is_excused, used.is_ahead) = (true, false);
                self.repeated.remove(path);
                return Ok(None);
            }
        };
        if used.misled == Some((access, now)) {
            return Err(Conflict::Misled);
        } else if how == TrailUse::Touch {
            return Ok(None);
        }
        let mark = used.mark.unwrap_or_default();
        if used.count == 0 {
            let here = found(used.mark.is_none() || mark.is_log || access == FileAccess::Look);
            let is_there = here.len != ABSENT;
            let is_remade = access >= FileAccess::Replace || self.is_changed_unobserved(used, here);
            let is_ahead = match used.mark {
                _ if used.is_excused => false,
                Some(mark) => mark.is_ahead(here, now) && (is_there || !mark.is_made),
                None => self.programs.is_some_and(|it| {
                    (it.since..=it.until).contains(&now) && here.changed_ms >= it.first
                }),
            };
            // Other code looks at a file just before it writes it, so only an earlier look counts.
            let asked = match how {
                TrailUse::Question => Some(now),
                _ => (now > 0 && access <= FileAccess::Update).then_some(now + 1),
            };
            used.asked = used.asked.into_iter().chain(asked).min();
            if used.mark.is_some_and(|it| asked.is_some_and(|asked| asked <= it.first_until))
                && !(is_remade || used.is_excused)
                && is_there == (mark.first == ABSENT)
            {
                if !is_there && now < mark.first_until {
                    return Err(Conflict::Misled);
                }
                let change = if is_there { FileAccess::Replace } else { FileAccess::Remove };
                used.misled = Some((change, mark.first_until));
            }
            // A file that was only made, as a cache is, has had no other contents.
            let is_only_made = mark.last == ABSENT && now >= mark.until && !mark.is_doubled;
            used.is_ahead = is_ahead && !is_remade && !(is_only_made && access == FileAccess::Read);
            if access == FileAccess::Look || access == FileAccess::Read && !is_there {
                return if used.is_ahead && !is_there { Err(Conflict::Read) } else { Ok(None) };
            }
            if access == FileAccess::Read {
                self.judge_first_read(path, used, is_remade, &|| found(false), now)?;
            }
            used.is_made = is_remade || !is_there || mark.is_made;
        }
        self.judge_contents(path, used, access, found, (mark, now))
    }

    /// The part of [`Self::judge`] that is the same for each use. `mark` is from before this one.
    fn judge_contents(
        &mut self,
        path: &str,
        used: &mut Used,
        access: FileAccess,
        found: &dyn Fn(bool) -> Found,
        (mark, now): (Mark, u64),
    ) -> Result<Option<FileAccess>, Conflict> {
        used.is_ahead &= used.mark.is_none() || mark.is_doubled || now <= mark.until;
        let is_observed = self.unobserved_since_ms.is_none();
        let is_unseen = mark.is_unseen && is_observed && now == 0;
        match access {
            FileAccess::Look => return Ok(None),
            FileAccess::Update if is_unseen && (used.is_read || used.count == 0) => {
                return Err(Conflict::Unseen);
            }
            FileAccess::Add | FileAccess::Replace if is_unseen && used.is_read => {
                return Err(Conflict::Unseen);
            }
            FileAccess::Replace | FileAccess::Remove => {
                used.is_ahead = false;
                used.misled.take_if(|_| access == FileAccess::Remove);
                self.repeated.remove(path);
            }
            _ if !used.is_ahead || access == FileAccess::Add => {}
            _ if mark.is_doubled => return Err(Conflict::Doubled),
            // A library may well write the same records again to a file that a driver has made.
            _ if mark.is_made && mark.is_update => {
                let until = mark.until;
                let it = self.repeated.entry(path.into()).or_insert_with(|| Repeated {
                    hash: found(false).hash(path),
                    until,
                    count: 0,
                    is_compared: true,
                });
                it.count += u64::from(std::mem::take(&mut it.is_compared));
                used.count += 1;
                return Ok(None);
            }
            _ => return Err(Conflict::Read),
        }
        Ok(Some(access))
    }

    /// Whether a file has changed since this process began, if nothing would have told of that.
    fn is_changed_unobserved(&self, used: &Used, here: Found) -> bool {
        self.unobserved_since_ms.is_some_and(|began| {
            let skew_ms = used.mark.and(used.file.as_deref()).and_then(skew_ms);
            here.changed_ms > began.saturating_add_signed(skew_ms.unwrap_or(0))
        })
    }

    /// Compares the first read of a file with what an exported job or unobserved code has left.
    fn judge_first_read(
        &mut self,
        path: &str,
        used: &mut Used,
        is_remade: bool,
        found: &dyn Fn() -> Found,
        now: u64,
    ) -> Result<(), Conflict> {
        match used.mark {
            Some(mark) if mark.is_unseen && now == 0 && found().digest != mark.first => {
                return Err(Conflict::Unseen);
            }
            // A program may make it from what the program's earlier run has left there.
            None if is_remade && now == 0 => {
                let first = found().digest;
                self.save(
                    path,
                    used,
                    Mark { first, last: first, is_unseen: true, ..Mark::default() },
                );
            }
            None if !(is_remade || used.is_excused)
                && self.stores.is_ahead_of_export(path, found, now) =>
            {
                return Err(Conflict::Exported);
            }
            _ => {}
        }
        Ok(())
    }

    /// Leaves a mark, if a rerun could find the change that is about to be made.
    fn follow(
        &mut self,
        path: &str,
        used: &mut Used,
        access: FileAccess,
        found: &dyn Fn(bool) -> Found,
        now: u64,
    ) {
        if !used.is_made && access > FileAccess::Read && !path.ends_with('/') {
            self.note_change();
        }
        let is_asked = used.asked.is_some_and(|it| it <= now);
        let is_rewritten = (FileAccess::Update..=FileAccess::Replace).contains(&access);
        used.is_read |= is_rewritten && self.inputs.contains(path);
        let is_marked = match access {
            FileAccess::Look | FileAccess::Read => false,
            FileAccess::Update | FileAccess::Add => true,
            _ => used.is_read || is_asked && used.mark.is_none(),
        };
        used.is_replaced |= used.is_read && is_rewritten && !path.ends_with('/');
        used.is_left_known &= access <= FileAccess::Read;
        used.is_read = access == FileAccess::Read || used.is_read && access < FileAccess::Replace;
        used.count += 1;
        if !is_marked || used.marked.replace((access, now)) == Some((access, now)) {
            return;
        }
        let (is_log, is_update) = (access == FileAccess::Add, access == FileAccess::Update);
        let (last, is_made, is_doubled) = (found(is_log).digest, used.is_made, used.is_ahead);
        if last == ABSENT && !is_log && !is_asked {
            used.marked = None;
            return;
        }
        let versions = Mark::for_change(used.mark, last, now);
        let mark = Mark { is_made, is_update, is_log, is_doubled, ..versions };
        if used.is_replaced {
            _ = self.stores.save_for_resumes(path, &mark, None);
        }
        self.save(path, used, mark);
    }

    /// The folder's existence tells the next run that a new job may not find what this one did.
    fn note_change(&mut self) {
        if !std::mem::replace(&mut self.has_changed, true) {
            _ = fs::create_dir_all(&self.folder);
        }
    }

    fn save(&mut self, path: &str, used: &mut Used, mark: Mark) {
        used.file = used.file.take().or_else(|| self.stores.file_for(path));
        match used.file.as_ref().map(|it| self.stores.save(&mark, it)) {
            Some(Err(error)) if !mark.is_unseen => {
                // The script may try again.
                (used.marked, used.is_read) = (None, used.is_read || used.is_replaced);
                self.unmarked = Some(format!(
                    "the script may not change `{path}`, since no mark of that can be kept for a \
                     rerun ({error}); free some space on its disk, and run the script again"
                ));
            }
            _ => used.mark = Some(mark),
        }
    }
}

/// A library has not finished with a file that it holds open.
fn is_open(path: &str) -> bool {
    super::held::open_paths("self").any(|it| it == path)
}
