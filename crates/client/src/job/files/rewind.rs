//! Gives a rerun the driver's files as its earlier run found them
//! (`journal/putting-the-drivers-files-back.md`).
//!
//! A file whose contents the script may depend on is copied to a [`Shelf`] before its first change
//! after each restart point. A rerun puts that copy back at its first use of the file. Wherever this
//! does nothing, the [trail](super::trail) still refuses a rerun that depends on a later version.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use stencil_paths::Reading;

use super::access::FileAccess::{Add, Look, Read as Reads, Remove, Replace, Update};
use super::held::written_paths;
use super::marks::place_of_mark;
use super::shelf::{
    FILE_BYTES_MIN, HELD, Heart, LOOPED, MADE, REMOVING, SHARED, Shelf, Span, UNFIT, WRITING, look,
};
use super::{FileAccess, FileTools, FileWatch, TrailUse};

/// No larger file is copied, and all those with copies hold at most four times as much.
const FILE_BYTES_MAX: u64 = 64 << 20;
const BYTES_MAX: u64 = 4 * FILE_BYTES_MAX;
/// Copies that only a resume could want take at most so much.
const OLDER_BYTES_MAX: u64 = 64 << 20;
/// Fortran seems to update each file that it reads. So the files that are first copied for an update
/// leave this much room for others.
const RESERVED_BYTES: u64 = FILE_BYTES_MAX;
/// So does NetCDF if it is not observed. A larger file that the script has not made is then an input.
const DOUBTFUL_BYTES_MAX: u64 = 1 << 20;
/// Beyond so many paths, those with no copies are forgotten.
const PATHS_MAX: usize = 1 << 16;

/// One for each process, since a script uses files before it opens its job. It follows one job at a time.
pub struct Rewind {
    /// Whether the job's next call has anything to do here.
    is_due: AtomicBool,
    state: Mutex<State>,
}

struct State {
    run: Run,
    paths: BTreeMap<String, Followed>,
    /// Those whose change may not have ended, and those with a later version set aside.
    unsettled: BTreeSet<String>,
    aside: BTreeSet<String>,
}

#[derive(Default)]
struct Run {
    tools: FileTools,
    driver: u64,
    /// The job that is open, or that the script is expected to continue.
    job: Option<u64>,
    /// The job from whose export that was resumed.
    exported: Option<u64>,
    watch: Option<Weak<FileWatch>>,
    is_rerun: bool,
    is_caught_up: bool,
    follows_a_job: bool,
    is_observed: bool,
    is_off: bool,
    is_in_loop: bool,
    /// The moments of the restart point that this driver is yet to skip to, of the one that it has
    /// skipped to, and of the newest.
    ahead: Option<u64>,
    start: u64,
    point: u64,
    spent: u64,
    copying_time: Duration,
    hearts: BTreeMap<PathBuf, Heart>,
}

#[derive(Default)]
struct Followed {
    shelf: Option<Shelf>,
    /// The copy that waits for the job to open.
    early: Option<(Span, fs::Metadata, Vec<u8>)>,
    /// The flags that its shelf has, or is to have.
    flags: u64,
    /// Whether it may be as an earlier driver left it later.
    may_be_ahead: bool,
    is_read: bool,
    /// Whether the script has been told that it does not exist.
    is_missed: bool,
    made: Option<Made>,
    /// The moment of this driver's last change.
    changed: Option<u64>,
    /// A copy that is wanted only if the file stays open, since the script may still be making it.
    tentative: Option<Span>,
    spent: u64,
}

/// A file that the script has made, and has not changed at a later moment.
#[derive(Clone, Copy)]
struct Made {
    was_missed: bool,
    /// Whether the driver has made a call since, and the moment of its first read.
    is_settled: bool,
    read: Option<u64>,
}

impl Rewind {
    /// Begins to follow a process that has opened no job yet.
    pub fn new(tools: FileTools) -> Self {
        Self { is_due: AtomicBool::new(false), state: Mutex::new(State::new(tools)) }
    }

    fn with<T>(&self, action: impl FnOnce(&mut State) -> T) -> T {
        let was_paused = stencil_paths::set_paused(true);
        let mut state = self.state.lock();
        let outcome = action(&mut state);
        let is_behind = state.run.is_rerun && !state.run.is_caught_up;
        let is_due = is_behind || !state.unsettled.is_empty();
        self.is_due.store(is_due, Relaxed);
        stencil_paths::set_paused(was_paused);
        outcome
    }

    /// Says that the preloaded library shows how each file is opened.
    pub fn note_observed(&self) {
        self.with(|state| state.run.is_observed = true);
    }

    /// Says that the script is about to continue the job with this incarnation.
    pub fn expect(&self, job: u64) {
        self.with(|state| (state.run.job, state.run.is_rerun) = (Some(job), true));
    }

    /// Call it before each use of an absolute path. Returns whether the file is now known to be as
    /// the earlier run found it.
    pub fn before_use(&self, path: &str, how: TrailUse) -> bool {
        self.with(|state| state.before_use(path, how))
    }

    /// How long its copies have taken since the last call.
    pub fn take_copying_time(&self) -> Duration {
        self.with(|state| std::mem::take(&mut state.run.copying_time))
    }

    /// Returns the later versions that this driver has not caught up with. Call it as the process ends.
    pub fn close(&self) {
        self.with(State::close);
    }

    /// Follows a job, which skips to the moment `ahead` in its loop. Fails with a path that has been
    /// put back for another.
    pub(super) fn open(
        self: &Arc<Self>,
        job: Option<(u64, &Arc<FileWatch>)>,
        exported: Option<u64>,
        is_rerun: bool,
        ahead: Option<u64>,
    ) -> Result<Option<Following>, String> {
        self.with(|state| {
            // The script's moments are then those of neither job.
            if state.run.watch.is_some() {
                state.give_up();
                return Ok(None);
            }
            if state.run.job.is_some_and(|it| Some(it) != job.map(|it| it.0)) {
                let misplaced = state.aside.first().cloned();
                state.close();
                misplaced.map_or(Ok(()), Err)?;
            }
            let Some((job, watch)) = job else {
                state.close();
                (state.run.watch, state.run.is_off) = (Some(Weak::new()), true);
                return Ok(Some(Following(self.clone())));
            };
            state.run.exported = exported;
            state.open(job, watch, is_rerun, ahead);
            Ok(Some(Following(self.clone())))
        })
    }
}

/// An open job's hold on the process's [`Rewind`].
pub(super) struct Following(Arc<Rewind>);

impl Following {
    /// Call it when the changes that the driver's thread has announced have been made.
    pub fn settle(&self, is_catching_up: impl FnOnce() -> bool) {
        if self.0.is_due.load(Relaxed) {
            let is_caught_up = !is_catching_up();
            self.0.with(|state| {
                state.run.is_caught_up |= is_caught_up;
                state.settle();
            });
        }
    }

    /// Notes that tasks read `path`, or that they change it.
    pub fn on_shared(&self, path: &str, is_changed: bool) {
        let flags = if is_changed { UNFIT } else { SHARED };
        self.0.with(|state| state.paths.get_mut(path).map(|it| it.flag(flags)));
    }

    /// Notes that the script may leave out what it repeats. Fails with a path that was put back on
    /// the belief that it does not.
    pub fn on_guard(&self) -> Result<(), String> {
        self.0.with(|state| {
            let was_off = state.run.is_off;
            state.give_up();
            let is_misled = !was_off && !state.run.is_caught_up;
            state.aside.first().filter(|_| is_misled).cloned().map_or(Ok(()), Err)
        })
    }

    /// Notes that the resumable loop has begun. Fails with a path that was put back for the set-up,
    /// and cannot be given the changes of the skipped steps.
    pub fn on_loop(&self, has_skipped: bool) -> Result<(), String> {
        self.0.with(|state| {
            state.settle();
            state.run.is_in_loop = true;
            if has_skipped { state.skip() } else { Ok(()) }
        })
    }

    /// Call it before a restart point, with the moment of the newest that is committed.
    pub fn before_point(&self, committed: u64) {
        self.0.with(|state| state.before_point(committed));
    }
}

impl Drop for Following {
    fn drop(&mut self) {
        self.0.close();
    }
}

impl State {
    fn new(tools: FileTools) -> Self {
        let run = Run { tools, driver: rand::random(), ..Run::default() };
        let (paths, unsettled, aside) = Default::default();
        Self { run, paths, unsettled, aside }
    }

    fn open(&mut self, job: u64, watch: &Arc<FileWatch>, is_rerun: bool, ahead: Option<u64>) {
        let Self { run, paths, .. } = self;
        (run.job, run.watch) = (Some(job), Some(Arc::downgrade(watch)));
        (run.is_rerun, run.ahead) = (is_rerun, ahead);
        for (path, it) in paths {
            let early = it.early.take();
            if it.shelf.is_none() && it.changed.is_none() {
                *it = Followed { is_read: it.is_read, is_missed: it.is_missed, ..run.meet(path) };
            } else if is_rerun && it.shelf.is_none() {
                it.flags |= UNFIT;
            } else if let Some((span, status, contents)) = early {
                run.keep(path, it, span, Some((&status, &contents)));
            }
        }
        self.settle();
    }

    fn close(&mut self) {
        self.settle();
        let open = written_paths();
        for path in &self.aside {
            let shelf = self.paths.get_mut(path).and_then(|it| it.shelf.as_mut());
            let own = shelf.filter(|it| it.is_own());
            if let Some(Err(error)) = own.map(|it| it.bring_back(open.contains(path))) {
                eprintln!(
                    "warning: `{path}` stays at an earlier version until the next run: {error}"
                );
            }
        }
        let mut next = Self::new(self.run.tools);
        next.run.follows_a_job = self.run.follows_a_job || self.run.watch.is_some();
        next.run.is_observed = self.run.is_observed;
        if !self.unsettled.is_empty() {
            next.run.hearts = std::mem::take(&mut self.run.hearts);
            next.run.driver = self.run.driver;
        }
        *self = next;
    }

    fn give_up(&mut self) {
        if !std::mem::replace(&mut self.run.is_off, true) {
            self.paths.values_mut().for_each(|it| it.flag(UNFIT));
        }
    }

    fn before_use(&mut self, path: &str, how: TrailUse) -> bool {
        if self.run.watch().is_some_and(|it| it.is_in_output(path))
            || self.run.is_off && !self.paths.contains_key(path)
        {
            return false;
        }
        if self.paths.len() > PATHS_MAX {
            self.paths.retain(|_, it| it.shelf.is_some() || it.early.is_some());
        }
        let Self { run, paths, unsettled, aside } = self;
        let it = paths.entry(path.into()).or_insert_with(|| run.meet(path));
        let is_dependent = matches!(how, TrailUse::Question | TrailUse::Of(Look | Reads | Update));
        let mut is_as_then = false;
        if is_dependent && it.may_be_ahead && it.flags & UNFIT == 0 {
            is_as_then = run.put_back(path, it, how, aside).unwrap_or_else(|_| {
                _ = it.shelf.as_mut().map(|it| it.bring_back(false));
                it.flag(UNFIT);
                false
            });
            it.may_be_ahead = !is_as_then;
        }
        match how {
            TrailUse::Question => it.is_missed = fs::symlink_metadata(path).is_err(),
            TrailUse::Of(Reads) => {
                it.is_read = true;
                it.made.iter_mut().for_each(|it| _ = it.read.get_or_insert(run.now()));
            }
            TrailUse::Of(access) if access >= Update => {
                run.before_change(path, it, access);
                unsettled.insert(path.into());
            }
            // Its library seems to update it each time, and no copy would ever be wanted.
            TrailUse::Creation if fs::symlink_metadata(path).is_ok() => it.flag(UNFIT),
            _ => {}
        }
        is_as_then
    }

    fn settle(&mut self) {
        let Self { run, paths, unsettled, aside } = self;
        let open = std::cell::LazyCell::new(written_paths);
        unsettled.retain(|path| {
            let Some(it) = paths.get_mut(path) else { return false };
            it.made.iter_mut().for_each(|it| it.is_settled = true);
            let Some(shelf) = &mut it.shelf else { return false };
            let is_open = open.contains(path);
            match it.tentative.take() {
                Some(span) if !is_open => shelf.discard(span),
                Some(_) => it.made = None,
                None => {}
            }
            if !is_open {
                shelf.note_left(look(path));
            }
            is_open
        });
        aside.retain(|path| {
            let it = &paths[path];
            let is_passed = run.is_caught_up && it.changed.is_some();
            !is_passed || it.shelf.iter().any(|it| it.is_own() && it.release().is_err())
        });
    }

    /// What the set-up has been given is older than the restart point.
    fn skip(&mut self) -> Result<(), String> {
        let Self { run, paths, aside, .. } = self;
        (run.ahead, run.start, run.point) = (None, run.now(), run.now());
        let open = written_paths();
        for (path, it) in paths {
            let is_given = aside.contains(path) || it.changed.is_none();
            let Some(shelf) = it.shelf.as_mut().filter(|it| is_given && it.has(LOOPED)) else {
                continue;
            };
            let next = shelf.spans().into_iter().find(|it| it.until >= run.start);
            let is_pruned = aside.contains(path) && next.is_some_and(|it| it.since > run.start);
            if open.contains(path) && (shelf.has(HELD) || !aside.contains(path)) {
                continue;
            } else if is_pruned || open.contains(path) || shelf.bring_back(false).is_err() {
                it.flag(UNFIT);
                return Err(path.clone());
            }
            (it.may_be_ahead, it.is_read, it.changed, it.made) = (true, false, None, None);
            aside.remove(path);
            run.watch().inspect(|it| it.trail.forget(path));
        }
        Ok(())
    }

    fn before_point(&mut self, committed: u64) {
        self.settle();
        let Self { run, paths, .. } = self;
        let now = run.now();
        run.point = now;
        // Nothing announces the changes to a file that stays open.
        for path in written_paths() {
            let Some(it) = paths.get_mut(&path) else { continue };
            (it.changed, it.made) = (Some(now), None);
            it.flag(if it.flags & MADE != 0 && it.shelf.is_some() { HELD | LOOPED } else { UNFIT });
            run.keep(&path, it, Span { since: now, until: now, asked: None }, None);
        }
        let shelves = Vec::from_iter(
            paths.values().flat_map(|it| &it.shelf).filter(|it| it.has(LOOPED) && !it.has(UNFIT)),
        );
        shelves.iter().for_each(|it| it.prune(committed, OLDER_BYTES_MAX / shelves.len() as u64));
    }
}

impl Followed {
    fn flag(&mut self, flags: u64) {
        let is_newly_unfit = flags & !self.flags & UNFIT != 0;
        self.flags |= flags;
        if let Some(shelf) = &mut self.shelf {
            shelf.flag(flags);
            if is_newly_unfit && shelf.is_own() {
                shelf.spans().into_iter().for_each(|it| shelf.discard(it));
            }
        }
    }
}

impl Run {
    fn watch(&self) -> Option<Arc<FileWatch>> {
        self.watch.as_ref()?.upgrade()
    }

    fn now(&self) -> u64 {
        self.watch().map_or(0, |it| it.trail.moment())
    }

    fn folder_for(&self, path: &str, job: Option<u64>) -> Option<PathBuf> {
        Some(place_of_mark(self.tools.marks, job?, path)?.with_extension("copies"))
    }

    fn beat_for(&mut self, shelf: &Path) -> io::Result<()> {
        let store = shelf.parent().expect("it lies in a store").to_owned();
        if !self.hearts.contains_key(&store) {
            let heart = Heart::start(&store, self.driver)?;
            self.hearts.insert(store, heart);
        }
        Ok(())
    }

    fn meet(&mut self, path: &str) -> Followed {
        let load = |job| Shelf::load(self.folder_for(path, job)?, self.tools);
        let own = load(self.job.filter(|_| self.is_rerun));
        // A driver that lives keeps its files, unless this one has taken its job.
        let has_taken = own.is_some() && self.watch.is_some();
        let found = own.or_else(|| load(self.exported));
        let Some((mut shelf, Some(folder))) = found.map(|it| (it, self.folder_for(path, self.job)))
        else {
            return Followed::default();
        };
        if !has_taken && Heart::has_other(shelf.store(), self.driver)
            || self.beat_for(&folder).is_err()
            || shelf.take_over(path, self.driver).and_then(|()| shelf.move_to(folder)).is_err()
        {
            return Followed { flags: UNFIT, ..Followed::default() };
        }
        let flags = [UNFIT, MADE].into_iter().filter(|&it| shelf.has(it)).sum();
        Followed { shelf: Some(shelf), flags, may_be_ahead: true, ..Followed::default() }
    }

    /// Returns whether the file is now as the earlier run found it at this moment.
    fn put_back(
        &self,
        path: &str,
        it: &mut Followed,
        how: TrailUse,
        aside: &mut BTreeSet<String>,
    ) -> io::Result<bool> {
        let Some(shelf) = &mut it.shelf else { return Ok(false) };
        let (now, watch, spans) = (self.now(), self.watch(), shelf.spans());
        let is_others = watch.as_ref().map_or(shelf.has(SHARED), |it| it.is_settled_by_task(path));
        let may_skip = shelf.has(LOOPED) && (watch.is_none() || self.ahead.is_some());
        let span = if may_skip && shelf.has(HELD) {
            // A library reads a file's layout as it opens that, so it needs the point's version now.
            spans.iter().rfind(|it| self.ahead.is_none_or(|point| it.covers(point)))
        } else {
            spans.iter().find(|it| it.covers(now) || Some(now) <= it.asked)
        };
        let Some(&span) = span.filter(|_| !is_others) else { return Ok(false) };
        let is_in_place = shelf.is_in_place(span, path);
        let is_unmade = how == TrailUse::Question && Some(now) <= span.asked;
        let is_too_early = Some(now) <= span.asked && !is_unmade && now < span.since;
        // A file that was only made may be a cache, or a seed that must not be drawn again.
        if is_too_early || is_unmade && (is_in_place || may_skip) {
            return Ok(false);
        } else if is_in_place {
            return Ok(true);
        }
        if fs::symlink_metadata(path).is_ok_and(|it| !is_plain(&it)) {
            return Ok(false);
        }
        aside.insert(path.into());
        let has_writer = Heart::has_other(shelf.store(), self.driver);
        shelf.put_back(path, (!is_unmade).then_some(span), has_writer).map(|()| true)
    }

    fn before_change(&mut self, path: &str, it: &mut Followed, access: FileAccess) {
        let (now, exists) = (self.now(), fs::symlink_metadata(path).is_ok());
        let is_dependent = exists && (it.is_read || access == Update);
        let is_ahead = |it: &Shelf| it.spans().last().is_some_and(|it| it.until >= now);
        let is_edited = |it: &Shelf| ![WRITING, REMOVING, look(path)].contains(&it.left);
        if access == Add
            || it.may_be_ahead && is_dependent && it.shelf.as_ref().is_some_and(is_ahead)
            || it.changed.is_some() && it.shelf.as_ref().is_some_and(is_edited)
        {
            it.flag(UNFIT);
        }
        it.made.iter_mut().filter(|_| is_dependent).for_each(|it| _ = it.read.get_or_insert(now));
        let is_making = it.made.is_some_and(|it| !it.is_settled) && access != Remove;
        let is_first = it.changed.is_none_or(|it| it < self.point);
        let span = match it.made {
            _ if !is_dependent => None,
            // A rerun may not make it again, if it asks first or if its question is not heard.
            Some(made)
                if access == Update || made.was_missed && access == Replace && !is_making =>
            {
                let asked = it.changed.filter(|_| made.was_missed);
                Some(Span { since: made.read.unwrap_or(now), until: now, asked })
            }
            _ if is_first => {
                let start = if it.shelf.is_some() { self.start } else { 0 };
                let since = it.changed.map_or(0, |it| it + 1).max(start);
                Some(Span { since, until: now, asked: None })
            }
            _ => None,
        };
        it.flag(if self.is_in_loop { LOOPED } else { 0 });
        // The earlier driver has made those of the steps that are repeated.
        if let Some(span) = span.filter(|_| !self.is_rerun || self.is_caught_up) {
            it.tentative.iter().zip(&it.shelf).for_each(|(&span, shelf)| shelf.discard(span));
            it.tentative = is_making.then_some(span);
            let is_input =
                !self.is_observed && it.flags & MADE == 0 && look(path)[0] > DOUBTFUL_BYTES_MAX;
            let is_full = self.spent + RESERVED_BYTES > BYTES_MAX;
            if it.spent == 0 && access == Update && (is_input || is_full) {
                it.flag(UNFIT);
            }
            self.keep(path, it, span, None);
        }
        if !exists && access != Remove {
            it.flags |= MADE;
            it.made = Some(Made { was_missed: it.is_missed, is_settled: false, read: None });
        } else if !is_making {
            it.made = None;
        }
        (it.changed, it.is_read, it.may_be_ahead) = (Some(now), access == Update && exists, false);
        it.shelf
            .iter_mut()
            .for_each(|it| it.note_left(if access == Remove { REMOVING } else { WRITING }));
    }

    /// Copies the file, or else gives it up.
    fn keep(
        &mut self,
        path: &str,
        it: &mut Followed,
        span: Span,
        earlier: Option<(&fs::Metadata, &[u8])>,
    ) {
        if it.flags & UNFIT == 0 && self.try_to_keep(path, it, span, earlier).is_err() {
            (self.spent, it.spent, it.early) = (self.spent - it.spent, 0, None);
            it.flag(UNFIT);
        }
    }

    fn try_to_keep(
        &mut self,
        path: &str,
        it: &mut Followed,
        span: Span,
        earlier: Option<(&fs::Metadata, &[u8])>,
    ) -> io::Result<()> {
        if earlier.is_none() {
            let status = fs::symlink_metadata(path)?;
            let size = status.len().max(FILE_BYTES_MIN);
            self.spent = self.spent + size - std::mem::replace(&mut it.spent, size);
            if !is_plain(&status) || self.spent > BYTES_MAX || is_of_database(path) {
                return Err(io::ErrorKind::Unsupported.into());
            } else if self.watch.is_none() {
                let mut contents = Vec::new();
                Reading::open(path.as_ref())?.read_to_end(&mut contents)?;
                it.early = Some((span, status, contents));
                return Ok(());
            }
        }
        let shelf = match &mut it.shelf {
            Some(shelf) if shelf.spans().iter().any(|it| it.covers(span.until)) => return Ok(()),
            Some(shelf) => shelf,
            None => {
                let folder =
                    self.folder_for(path, self.job).ok_or(io::ErrorKind::PermissionDenied)?;
                self.beat_for(&folder)?;
                let flags = it.flags | if self.follows_a_job { SHARED } else { 0 };
                it.shelf.insert(Shelf::make(folder, self.tools, self.driver, flags)?)
            }
        };
        let began = Instant::now();
        shelf.keep(path, span, earlier).map(|()| self.copying_time += began.elapsed())
    }
}

/// A file with another name may be somebody else's there.
fn is_plain(status: &fs::Metadata) -> bool {
    status.is_file() && status.nlink() == 1 && status.len() <= FILE_BYTES_MAX
}

/// SQLite's files belong together, and other programs may write them while the script has them open.
fn is_of_database(path: &str) -> bool {
    let mut head = [0; 16];
    ["-journal", "-wal", "-shm"].iter().any(|it| path.ends_with(it))
        || Reading::open(path.as_ref()).and_then(|mut it| it.read_exact(&mut head)).is_ok()
            && head == *b"SQLite format 3\0"
}
