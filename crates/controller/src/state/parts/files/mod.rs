//! What a job knows of the files that its tasks and its drivers use.
//!
//! Tasks run later than their launches, in no fixed order, and again after a rollback. So workers
//! report what each task found and changed, and the driver states what it did meanwhile. The ledger
//! compares those facts before the tasks are committed, and fails the job if they could differ from
//! what plain, serial execution gives. Places are offsets in the job's record.

mod carried;
mod exported;
mod path;
mod paths;
mod restored;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};

use serde::{Deserialize, Serialize};
use stencil_model::files::{FileChange, FileUse, Undoing, Version, conflict};
use stencil_model::results::Maker;
use stencil_model::{DriverUse, FileNote, KernelId, Schema, StatementId, folder_of};
use stencil_protocol::client::{FileNews, InputFiles, KernelFiles, Results};
use stencil_protocol::export::ExportedResult;

use self::carried::Carried;
use self::path::Deed;
use self::paths::Paths;
use self::restored::Unrestored;

const GO_ON: &str = "To go on, use `stencil retry` if the job has saved, and run the script again";
const START_AGAIN: &str = "Then start the job again, or resume it from an earlier export";
/// A job's notes in any further folders are undone only once a task comes there.
const STORES_MAX: usize = 1024;

/// A job's [`InputFiles`] and its [`Ledger`]. Earlier releases logged only the first three variants.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) enum Files {
    #[default]
    Unchanged,
    Changing,
    AwaitDriver,
    Noted(InputFiles, Arc<Ledger>),
}

impl Files {
    pub fn inputs(&self) -> InputFiles {
        match *self {
            Self::Unchanged => InputFiles::Unchanged,
            Self::Changing => InputFiles::Changing,
            Self::AwaitDriver => InputFiles::AwaitDriver,
            Self::Noted(inputs, _) => inputs,
        }
    }

    pub fn set_inputs(&mut self, new: InputFiles) {
        *self.parts_mut().0 = new;
    }

    pub fn ledger(&self) -> &Ledger {
        static EMPTY: LazyLock<Ledger> = LazyLock::new(Ledger::default);
        if let Self::Noted(_, ledger) = self { ledger } else { &EMPTY }
    }

    pub fn ledger_mut(&mut self) -> &mut Ledger {
        Arc::make_mut(self.parts_mut().1)
    }

    /// Notes that the next tasks begin at `saved`, and must find their files as they were there.
    pub fn roll_back(&mut self, saved: u64) {
        if !self.ledger().undoing.folders.is_empty() {
            self.ledger_mut().paths.histories_mut().for_each(|it| it.restored.roll_back(saved));
        }
    }

    /// Notes that the resumable loop begins. A resume will write the set-up's files again.
    pub fn end_set_up(&mut self) {
        if !self.ledger().paths.is_empty() {
            self.ledger_mut().paths.pin_results();
        }
    }

    fn parts_mut(&mut self) -> (&mut InputFiles, &mut Arc<Ledger>) {
        match self {
            Self::Noted(inputs, ledger) => (inputs, ledger),
            _ => {
                *self = Self::Noted(self.inputs(), Arc::default());
                self.parts_mut()
            }
        }
    }
}

/// The uses of each path, as far as later ones can conflict with them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Ledger {
    paths: Paths,
    kernels: BTreeMap<String, KernelFiles>,
    set_ups: Vec<FileUse>,
    /// A use before this place has been noted already, and is only repeated.
    until: u64,
    /// The last barrier that has been passed. Tasks before it precede all later ones.
    barrier: u64,
    /// The newest block for which the driver has waited at once, and the kernels that it did so for.
    awaited: (u64, Vec<KernelId>),
    /// Up to this place, the driver may have used files unobserved.
    unobserved_until: u64,
    /// The last change that the driver did not wait for: its place, kernel and path.
    late_change: Option<(u64, String, String)>,
    /// When a task's use was last logged.
    pub logged_ms: u64,
    /// The furthest provisional checkpoint that the job has given up. A driver may have heard of it.
    pub abandoned_save: StatementId,
    #[serde(default, deserialize_with = "stencil_formats::since::<4, _, _>")]
    pub undoing: Undoing,
}

impl Ledger {
    /// Notes what the tasks before `until` have done, or says why the job must fail. It may yet go
    /// back to any of the `checkpoints`, of which the first is the oldest.
    pub fn on_tasks(
        &mut self,
        mut uses: Vec<FileUse>,
        (checkpoints, until): (&[u64], u64),
        schema: &Schema,
    ) -> Result<(), String> {
        let name = |it: &FileUse| schema.kernels.get(it.kernel.index()).map_or("", |it| &*it.name);
        // A failed job remembers its writers, so that the driver of a retry waits for them.
        for used in &uses {
            self.kernels.entry(name(used).into()).or_default().add(KernelFiles::of(used));
        }
        if let Some(conflict) = conflict(&uses) {
            return Err(format!("in kernel `{}`, {conflict}", name(conflict.writer)));
        }
        uses.sort_by_key(|it| (it.serial, it.change.is_none()));
        let is_lasting = |it: &&FileUse| it.change != Some(FileChange::Temporary);
        let (saved, mut changers) = (checkpoints[0], BTreeMap::<_, usize>::new());
        for used in uses.iter().filter(|it| it.change.is_some()) {
            *changers.entry((used.serial, &used.path)).or_default() += 1;
        }
        let mut shortest = BTreeMap::new();
        for (used, (len, _)) in uses.iter().filter_map(|it| Some((it, it.log_lengths()?))) {
            shortest.entry(&used.path).and_modify(|it| *it = len.min(*it)).or_insert(len);
        }
        shortest.into_iter().for_each(|(path, len)| self.paths.entry(path).on_log_found(len));
        for used in uses.iter().filter(is_lasting) {
            let is_alone = changers.get(&(used.serial, &used.path)) < Some(&2);
            if !used.is_write_once {
                self.check_restored(used, name(used), checkpoints, is_alone)?;
            }
            self.on_task(used, name(used), saved)?;
        }
        self.until = self.until.max(until);
        self.undoing.committed = self.until;
        self.paths.prune(saved, self.until, self.until)
    }

    /// Fails if a rollback has not put back what the task has used. Only logs of earlier formats need it.
    fn check_restored(
        &mut self,
        used: &FileUse,
        kernel: &str,
        checkpoints: &[u64],
        is_alone: bool,
    ) -> Result<(), String> {
        let (path, prior) = (&used.path, used.prior.unwrap_or_default());
        let folder = path.get(..prior.store_at as usize).unwrap_or_default();
        if used.change.is_some() && !folder.is_empty() && self.undoing.folders.len() < STORES_MAX {
            self.undoing.folders.insert(folder.into());
        }
        let history = self.paths.entry(path);
        let stated = history.task_uses().changed_by_driver;
        let is_only_made = prior.version == Some(Version::Absent) && used.found.is_none();
        if prior.may_be_ahead && !is_only_made && history.last_task.is_none() && stated == 0 {
            return Err(format!(
                "kernel `{kernel}` uses `{path}`, which later steps may have changed: the cluster's \
                 log has gone back beyond the job's copies of its files. Put the files of its tasks \
                 back as they were at its checkpoint, and delete its folder `.stencil-undo-*` in \
                 `{folder}`. {GO_ON}"
            ));
        }
        let how = (
            used.serial.block < self.until,
            is_alone && stated <= used.serial.block,
            self.unobserved_until == 0,
        );
        history.restored.on_task(used, checkpoints, how).map_err(|why| match why {
            Unrestored::Repeats => format!(
                "kernel `{kernel}` reads `{path}`, which holds some lines twice: a rollback or a \
                 resume could not tell its tasks' lines from others. Give each partition a file to which nothing \
                 else adds. {START_AGAIN}"
            ),
            Unrestored::Differs(version) => {
                history.carried.release_input();
                let then = version.file_len().map_or("was absent".into(), |it| format!("had {it} bytes"));
                format!(
                    "kernel `{kernel}` uses `{path}`, which is not as tasks had left it at the \
                     checkpoint, when it {then}. Something else has changed it, or its copy is gone \
                     from the job's folder `.stencil-undo-*` in `{folder}`. Put the original folder \
                     in its place; or delete it, and put the tasks' files back as they were then. \
                     {GO_ON}. To keep the new version instead, export the job and resume it"
                )
            }
        })
    }

    fn on_task(&mut self, used: &FileUse, kernel: &str, saved: u64) -> Result<(), String> {
        let FileUse { path, serial, found, change, .. } = used;
        let (history, does) = (self.paths.entry(path), KernelFiles::of(used));
        history.forget_versions_before(saved);
        let is_repeated = serial.block < self.until;
        let is_compared = change.is_none() || does.changes;
        if let Some(found) = found.filter(|_| is_compared) {
            let as_left = history.compare_with_left(used);
            as_left.and_then(|()| history.compare(*serial, found)).map_err(|expected| {
                // The user is told of the new version, and may resume an export in order to keep it.
                history.carried.release_input();
                other_version(kernel, path, expected, found)
            })?;
        }
        if used.set_up.is_none() {
            history.carried.on_task(used, does.reads, saved).map_err(|what| {
                format!(
                    "kernel `{kernel}` reads `{path}`, which tasks had {what} before the export, and \
                     which has changed since. An export does not hold such a file, so copy it when \
                     you export, or keep its data in a field. Put it back as it was and resume \
                     again, or resume with a script that uses a file of another name. A script that \
                     declares no state repeats its own changes, so undo those too"
                )
            })?;
        }
        history.on_left(used, is_repeated);
        if is_repeated {
            return Ok(());
        }
        let changes_names = history.on_task(*serial, *change);
        let is_listed = |it: &FileUse| (it.set_up, &it.path) == (used.set_up, path);
        if used.set_up.is_some() && !self.set_ups.iter().any(is_listed) {
            self.set_ups.push(used.clone());
        }
        if does.reads {
            self.order(path, Deed::Read, used, kernel)?;
        }
        if does.changes {
            self.order(path, if does.writes { Deed::Write } else { Deed::Add }, used, kernel)?;
            if self.awaited.0 != serial.block || !self.awaited.1.contains(&used.kernel) {
                self.late_change = Some((serial.block, kernel.into(), path.clone()));
                self.check_late_change(serial.block)?;
            }
        }
        if changes_names {
            let folder = folder_of(path);
            let history = self.paths.entry(folder);
            history.forget_versions_before(saved);
            history.on_other_names(*serial);
            self.order(folder, Deed::Add, used, kernel)?;
        }
        Ok(())
    }

    /// Notes a task's deed, unless it conflicts with one that may have come before or after it.
    fn order(&mut self, path: &str, deed: Deed, by: &FileUse, kernel: &str) -> Result<(), String> {
        let history = self.paths.entry(path);
        if let Some(other) = history.later_deed_of_driver(deed, by.serial.block) {
            return Err(race(&format!("kernel `{kernel}`"), deed, path, other, GO_ON));
        }
        history.add_deed_of_task(deed, by, self.barrier).map_err(|other| {
            format!(
                "kernel `{kernel}` {deed} `{path}`, which an earlier launch {other} in another \
                 partition, but partitions do not wait for each other; call job.wait() between \
                 those launches, outside any job.repeat or job.when. {GO_ON}"
            )
        })
    }

    /// Notes a statement that ends at `place`, or says why the job must fail.
    pub fn on_driver(
        &mut self,
        notes: Vec<FileNote>,
        (saved, place): (u64, u64),
        is_in_loop: bool,
    ) -> Result<(), String> {
        let mut in_place = None;
        for note in notes {
            match note {
                FileNote::Barrier | FileNote::Outdated(_) | FileNote::Held(_) => {}
                FileNote::Awaited(kernels) => self.awaited = (place, kernels),
                FileNote::InPlace { path, base } => in_place = Some((path, base)),
                FileNote::Output(path) => {
                    self.paths.entry(&path).is_tree = true;
                    self.paths.pin(&path);
                }
                FileNote::Restorable(path) => self.paths.entry(&path).on_restorable(),
                FileNote::Unobserved { known, is_lasting } => {
                    let until = if is_lasting { u64::MAX } else { place };
                    self.unobserved_until = self.unobserved_until.max(until);
                    self.check_late_change(known)?;
                }
                FileNote::Used { path, how, known, is_lasting } => {
                    let deed = match how {
                        DriverUse::Read => Deed::Read,
                        DriverUse::Added(_) => Deed::Add,
                        DriverUse::Written(_) => Deed::Write,
                    };
                    let history = self.paths.entry(&path);
                    if let Some(other) = history.deed_of_task_since(deed, known) {
                        // That task is committed, with whatever it found.
                        let remedy = if other == Deed::Read { START_AGAIN } else { GO_ON };
                        return Err(race("a kernel", other, &path, deed, remedy));
                    }
                    history.forget_versions_before(saved);
                    history.on_driver(deed, how, place, is_in_loop);
                    if let DriverUse::Added(left) | DriverUse::Written(left) = how {
                        let (carried, is_used) =
                            (&mut history.carried, history.last_task.is_some());
                        if let Some((_, base)) = in_place.take_if(|it| it.0 == path) {
                            carried.on_change_in_place(place, (base, left), saved);
                        } else if is_used || carried.follows_driver(is_in_loop, deed == Deed::Write)
                        {
                            carried.on_driver(place, left, saved);
                        }
                    }
                    if is_lasting {
                        history.make_lasting(deed);
                    }
                    if !is_in_loop {
                        self.paths.pin(&path);
                    }
                }
            }
        }
        self.paths.prune(saved, self.until, place)
    }

    fn check_late_change(&self, from: u64) -> Result<(), String> {
        match &self.late_change {
            Some((place, kernel, path)) if (from..self.unobserved_until).contains(place) => {
                Err(format!(
                    "kernel `{kernel}` writes `{path}`, but wrote no file at its first launch, so \
                     the script has not waited for it. Under plain `python`, Stencil cannot see \
                     whether compiled code or a program has used that file too early. Start the \
                     script with `stencil run`, or write in a kernel of its own that is launched \
                     only when it is due. {GO_ON}. A retried job waits for this kernel"
                ))
            }
            _ => Ok(()),
        }
    }

    pub fn on_barrier(&mut self, place: u64) {
        self.barrier = self.barrier.max(place);
    }

    /// Notes that a new driver goes on from `place`. It says for itself what it may do unstated.
    pub fn on_new_driver(&mut self, place: u64) {
        // No block lies before this, but it still shows that an earlier driver was unobserved.
        self.unobserved_until = self.unobserved_until.min(1);
        self.paths.histories_mut().for_each(|history| history.end_driver_at(place));
    }

    /// Whether the tasks from `place` on can run again with the files as they are now.
    pub fn can_repeat_from(&self, place: u64) -> bool {
        self.paths.histories().all(|history| history.can_repeat_from(place))
    }

    /// Whether tasks have used files since `place`, but none since `saved`. The driver is then free
    /// to change those at any moment, and may have done so.
    pub fn has_released_since(&self, place: u64, saved: u64) -> bool {
        let last_use = self.paths.histories().filter_map(|history| history.last_task).max();
        last_use.is_some_and(|it| (place..saved).contains(&it))
    }

    /// Whether the job must save all before `sequenced` before it goes on, so as to forget paths.
    pub fn is_full(&self, saved: u64, sequenced: u64) -> bool {
        saved < self.paths.full_at && self.paths.full_at <= sequenced
    }

    /// Forgets what was noted beyond `place`, since those statements are dropped.
    pub fn truncate(&mut self, place: u64) {
        self.paths.histories_mut().for_each(|history| history.truncate(place));
        (self.until, self.barrier) = (self.until.min(place), self.barrier.min(place));
        self.undoing.committed = self.until;
        (self.awaited, self.late_change) = Default::default();
    }

    /// What to tell a driver that has heard of the uses before `heard`, or else of none.
    pub fn news(&self, heard: Option<u64>, heard_ms: u64) -> Option<FileNews> {
        let is_current = |heard| heard >= self.until && heard_ms == self.logged_ms;
        if heard.map_or(self.paths.is_empty() && self.kernels.is_empty(), is_current) {
            return None;
        }
        let (paths, forgotten) = (self.paths.uses_since(heard), self.paths.forgotten_since(heard));
        Some(FileNews {
            until: self.until,
            kernels: self.kernels.clone(),
            paths,
            forgotten,
            logged_ms: self.logged_ms,
            set_ups: self.set_ups.clone(),
        })
    }

    /// The job's results, for a driver that will skip to the restart point at `point`.
    pub fn results(&self, point: Option<u64>) -> Results {
        self.paths.results(point)
    }

    /// Names the files that tasks have read, as they were at `place`.
    pub fn carried_at(&self, place: u64) -> BTreeSet<String> {
        self.paths.remembered().filter_map(|(path, it)| it.line(path, place)).collect()
    }

    /// Expects the files that [`Self::carried_at`] has named for an export.
    pub fn on_resumed(&mut self, lines: &BTreeSet<String>) {
        for (path, carried) in lines.iter().filter_map(|line| Carried::parse(line)) {
            self.paths.entry(path).carried = carried;
            self.paths.pin(path);
        }
        for result in lines.iter().filter_map(|line| ExportedResult::parse(line)) {
            if let Maker::Tasks { version: Some(Version::File { len }), .. } = result.maker {
                self.paths.entry(result.path).carried = Carried::of_exported_log(len);
            }
        }
    }

    /// The files that drivers have changed, each with the last version that one has stated.
    pub fn left_by_drivers(&self) -> impl Iterator<Item = (String, Version)> {
        let changed =
            self.paths.uses_since(None).into_iter().filter(|it| it.1.changed_by_driver > 0);
        changed.filter_map(|(path, uses)| Some((path, uses.version?)))
    }
}

fn race(kernel: &str, deed: Deed, path: &str, scripts: Deed, remedy: &str) -> String {
    format!(
        "{kernel} {deed} `{path}`, and the script {scripts} that after the launch, when its tasks \
         may not have run yet; call job.wait() before the script does so. {remedy}"
    )
}

fn other_version(kernel: &str, path: &str, expected: Version, found: Version) -> String {
    let how = match (expected, found) {
        (Version::Absent, _) => "was absent at that point of the script",
        (_, Version::Absent) => "has been removed since that point of the script",
        (_, Version::Names { .. }) => "held other names at that point of the script",
        _ => "had other contents at that point of the script",
    };
    format!(
        "kernel `{kernel}` reads `{path}`, which {how}. Tasks run after their launch and may run \
         again, so an input must be the same on every machine, and may not change until the job has \
         ended. Put it back as it was, and give each version of a file a name of its own. \
         {GO_ON}. To keep the new version instead, export the job and resume it"
    )
}
