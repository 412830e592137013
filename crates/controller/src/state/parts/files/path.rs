//! The history of one path.

use std::fmt;

use serde::{Deserialize, Serialize};
use stencil_model::files::{FileChange, FileUse, Version};
use stencil_model::results::Maker;
use stencil_model::{DriverUse, PartitionId, Serial};
use stencil_protocol::client::{ResultKind, TaskUses};

use super::carried::Carried;
use super::restored::Restored;

/// A way of using a path. A folder is read by a listing, and added to when its names change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Deed {
    Read,
    Add,
    Write,
}

impl Deed {
    /// The deeds whose order with this one matters. The lines of a log may come in any order.
    fn conflicting(self) -> impl Iterator<Item = Self> {
        [Self::Read, Self::Add, Self::Write]
            .into_iter()
            .filter(move |&it| it != self || it == Self::Write)
    }
}

impl fmt::Display for Deed {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(["looks at", "adds to", "writes"][*self as usize])
    }
}

/// What tasks must find at a path.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Expected {
    /// Whatever the first of them finds.
    Unknown,
    Known(Version),
    /// Anything, since tasks have made it. A repeated task may give it other bytes, such as a time.
    OfTasks {
        exists: bool,
    },
}

/// The last launch that did some deed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct LastDeed {
    serial: Serial,
    /// The partition that did it, if no other has since the barrier before.
    partition: Option<PartitionId>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct PathHistory {
    /// Whether it is a folder whose whole contents are results.
    pub is_tree: bool,
    /// Whether it is never forgotten.
    pub is_pinned: bool,
    /// The place of the last task that used it in any way.
    pub last_task: Option<u64>,
    /// What is expected from each of these launches on, in ascending order.
    versions: Vec<(Serial, Expected)>,
    /// By [`Deed`].
    by_tasks: [Option<LastDeed>; 3],
    /// By [`Deed`], the place of the first block after the driver last did it, or zero.
    by_driver: [u64; 3],
    /// That place for the oldest change in the resumable loop that no later one has replaced.
    changed_in_loop: Option<u64>,
    /// What the last change left, if that was a task's.
    left: Option<Version>,
    /// Whether a replay of that task has left something else.
    pub is_left_anew: bool,
    /// Unused, but a part of format 1.
    outdated: u64,
    pub carried: Carried,
    #[serde(default, deserialize_with = "stencil_formats::since::<4, _, _>")]
    pub restored: Restored,
}

impl PathHistory {
    /// Notes what a task has found, or gives the version that it should have.
    pub fn compare(&mut self, serial: Serial, found: Version) -> Result<(), Version> {
        if self.versions.first().is_none_or(|(from, _)| *from > serial) {
            self.versions.insert(0, (Serial::default(), Expected::Unknown));
        }
        let index = self.versions.partition_point(|(from, _)| *from <= serial) - 1;
        let expected = &mut self.versions[index].1;
        match *expected {
            Expected::Known(it) if !it.agrees_with(found) => return Err(it),
            Expected::Unknown | Expected::Known(Version::File { .. } | Version::Folder) => {
                *expected = Expected::Known(found);
            }
            Expected::Known(_) | Expected::OfTasks { .. } => {}
        }
        Ok(())
    }

    /// Gives the version that a task has left, if this one has read another.
    pub fn compare_with_left(&self, used: &FileUse) -> Result<(), Version> {
        let is_later =
            self.by_tasks[Deed::Write as usize].is_some_and(|it| it.serial < used.serial);
        let found = used.found.filter(|it| used.is_write_once && is_later && it.was_read());
        self.left.filter(|left| found.is_some_and(|it| it != *left)).map_or(Ok(()), Err)
    }

    /// Notes a task's use, and says whether it may have changed the names in the path's folder.
    pub fn on_task(&mut self, serial: Serial, change: Option<FileChange>) -> bool {
        self.last_task = Some(serial.block);
        let exists = change != Some(FileChange::Removed);
        change.is_some() && self.expect(serial, Expected::OfTasks { exists })
    }

    /// Notes what a task has left, unless it is repeated and the path has had a later change.
    pub fn on_left(&mut self, used: &FileUse, is_repeated: bool) {
        let is_last =
            self.by_tasks[Deed::Write as usize].is_some_and(|it| it.serial == used.serial);
        if !is_repeated && used.change.is_some() {
            (self.left, self.is_left_anew) = (used.left, false);
        } else if is_last && self.left.zip(used.left).is_some_and(|(old, new)| old != new) {
            (self.left, self.is_left_anew) = (used.left, true);
        }
    }

    /// Notes that a task may have changed the names in this folder, before or after listing it.
    pub fn on_other_names(&mut self, serial: Serial) {
        self.last_task = Some(serial.block);
        // Tasks that make a folder find it or not, as chance has it.
        if !self.versions.contains(&(serial, Expected::OfTasks { exists: true })) {
            self.expect(serial, Expected::Unknown);
        }
        self.expect(
            Serial { launch: serial.launch.saturating_add(1), ..serial },
            Expected::Unknown,
        );
    }

    /// Says whether that is news. The driver may have stated later versions already.
    fn expect(&mut self, from: Serial, expected: Expected) -> bool {
        let index = self.versions.partition_point(|(other, _)| *other <= from);
        let before = index.checked_sub(1).map(|it| self.versions[it]);
        let is_news = before
            .is_none_or(|it| it.1 != expected || expected == Expected::Unknown && it.0 != from);
        if is_news {
            self.versions.insert(index, (from, expected));
        }
        is_news
    }

    pub fn forget_versions_before(&mut self, place: u64) {
        let begun = self.versions.partition_point(|(from, _)| from.block < place);
        self.versions.drain(..begun.saturating_sub(1));
    }

    /// A conflicting deed that the driver did after it had issued the block at `place`.
    pub fn later_deed_of_driver(&self, deed: Deed, place: u64) -> Option<Deed> {
        deed.conflicting().find(|&it| self.by_driver[it as usize] > place)
    }

    /// A conflicting deed of a task at `place` or beyond it.
    pub fn deed_of_task_since(&self, deed: Deed, place: u64) -> Option<Deed> {
        deed.conflicting().find(|&it| self.place_of(it) >= Some(place))
    }

    /// Notes a task's deed, or gives a conflicting one of another partition since `barrier`.
    pub fn add_deed_of_task(&mut self, deed: Deed, by: &FileUse, barrier: u64) -> Result<(), Deed> {
        let elsewhere = |deed: Deed| {
            let last = self.by_tasks[deed as usize];
            last.filter(|it| it.serial.block >= barrier && it.partition != Some(by.partition))
        };
        let is_unordered = |it: &Deed| elsewhere(*it).is_some_and(|it| it.serial != by.serial);
        if let Some(other) = deed.conflicting().find(is_unordered) {
            return Err(other);
        }
        let partition = elsewhere(deed).is_none().then_some(by.partition);
        self.by_tasks[deed as usize] = Some(LastDeed { serial: by.serial, partition });
        Ok(())
    }

    pub fn on_driver(&mut self, deed: Deed, how: DriverUse, place: u64, is_in_loop: bool) {
        self.by_driver[deed as usize] = place;
        let (DriverUse::Added(version) | DriverUse::Written(version)) = how else { return };
        let from = Serial { block: place, launch: 0 };
        self.left = None;
        let has_repeats = std::mem::take(&mut self.restored).has_repeats;
        self.restored.has_repeats = has_repeats && deed == Deed::Add;
        self.expect(from, version.map_or(Expected::Unknown, Expected::Known));
        self.changed_in_loop.take_if(|_| deed == Deed::Write);
        if is_in_loop && version != Some(Version::Absent) {
            self.changed_in_loop.get_or_insert(place);
        }
    }

    /// Notes that the driver may repeat this deed at any time.
    pub fn make_lasting(&mut self, deed: Deed) {
        self.by_driver[deed as usize] = u64::MAX;
    }

    /// Notes that the driver has done nothing beyond `place`.
    pub fn end_driver_at(&mut self, place: u64) {
        self.by_driver = self.by_driver.map(|it| it.min(place));
    }

    /// Notes that a driver which skips the changes so far can make up for them.
    pub fn on_restorable(&mut self) {
        self.changed_in_loop = None;
    }

    /// Takes on every deed of `other`, as if any partition had done it.
    pub fn merge(&mut self, other: &Self) {
        self.is_tree |= other.is_tree;
        self.last_task = self.last_task.max(other.last_task);
        self.changed_in_loop = self.changed_in_loop.into_iter().chain(other.changed_in_loop).min();
        for deed in 0..self.by_tasks.len() {
            let last = [&*self, other].map(|it| it.by_tasks[deed].map(|it| it.serial));
            self.by_tasks[deed] =
                last[0].max(last[1]).map(|serial| LastDeed { serial, partition: None });
            self.by_driver[deed] = self.by_driver[deed].max(other.by_driver[deed]);
        }
    }

    /// Whether the tasks from `place` on would find it as they did, and may change it again.
    /// The lines of a log that no task reads may repeat, as after any rollback.
    pub fn can_repeat_from(&self, place: u64) -> bool {
        let by_task = |deed| self.place_of(deed) >= Some(place);
        let by_driver = |deed: Deed| self.by_driver[deed as usize] > place;
        let is_changed =
            by_task(Deed::Write) || by_task(Deed::Add) && self.place_of(Deed::Read).is_some();
        let is_replaced = by_driver(Deed::Write) && self.last_task >= Some(place)
            || by_driver(Deed::Add) && by_task(Deed::Read);
        let has_same_bytes = !self.by_driver[Deed::Add as usize..].contains(&u64::MAX)
            && matches!(self.versions.last(),
                Some((from, Expected::Known(Version::Contents { .. }))) if from.block <= place);
        !is_changed && (!is_replaced || has_same_bytes)
    }

    pub fn truncate(&mut self, place: u64) {
        let (end, before) = (Serial { block: place, launch: 0 }, place.saturating_sub(1));
        let is_stated = self.by_driver.contains(&place);
        self.versions.retain(|(from, _)| *from < end || *from == end && is_stated);
        self.end_driver_at(place);
        self.changed_in_loop.take_if(|it| *it > place);
        // The dropped tasks may have changed it unreported.
        self.left = None;
        for last in self.by_tasks.iter_mut().flatten() {
            last.serial.block = last.serial.block.min(before);
        }
    }

    /// Whether a task has written it after an earlier block had.
    pub fn is_rewritten_by_tasks(&self) -> bool {
        self.place_of(Deed::Write).is_some_and(|it| self.carried.was_changed_by(it))
    }

    /// How an export at `place` names the file, if tasks have read it.
    pub fn line(&self, path: &str, place: u64) -> Option<String> {
        let is_done = |deed| self.place_of(deed).is_some();
        let is_named = is_done(Deed::Read) || self.carried.is_from_export();
        self.carried.line(path, place, is_done(Deed::Write)).filter(|_| is_named)
    }

    /// What had made it a result at `place`, given what the job's own export says, and where its
    /// loop began.
    pub fn maker_at(
        &self,
        (loop_begins, place): (u64, u64),
        inherited: Option<Maker>,
    ) -> Option<Maker> {
        let [_, added, written] = self.by_driver;
        let in_loop = self.changed_in_loop.filter(|&it| it <= place);
        if self.is_tree {
            Some(Maker::Output)
        } else if self.changed_by_task().is_some_and(|it| it >= written || written > place)
            && let Some((since, version)) = self.carried.change_before(place)
        {
            // The next resume must find the harm that this one's set-up or repeated lines have done.
            let is_harmed = |it: &Maker| match it {
                Maker::Tasks { is_of_set_up: true, .. } => since <= loop_begins,
                Maker::Tasks { version: Some(Version::File { .. }), .. } => {
                    self.restored.has_repeats
                }
                _ => false,
            };
            if inherited.is_some_and(|it| is_harmed(&it)) {
                return inherited;
            }
            let exists = version.is_none_or(|it| it.file_len().is_some());
            let is_unchanged = |it: &Maker| matches!(*it, Maker::Tasks { version: old @ Some(Version::Contents { .. }), .. } if old == version);
            let version = version.filter(|_| added < since);
            let is_of_set_up = version.is_some_and(Version::was_read)
                && (self.carried.was_changed_by(loop_begins)
                    || loop_begins > 0 && self.carried.may_lack_first_change()
                    || matches!(inherited, Some(Maker::Tasks { is_of_set_up: true, .. })));
            let own = Maker::Tasks { since, version, is_of_set_up };
            inherited.filter(is_unchanged).or(exists.then_some(own))
        } else if self.last_task.is_none() && in_loop.is_some_and(|it| written < it && it <= added)
        {
            Some(Maker::DriversLog)
        } else {
            let own = (written > 0).then_some(Maker::Driver);
            inherited.filter(|_| in_loop.is_none_or(|it| written < it)).or(own)
        }
    }

    /// Whether its last change was by a task before `place`, which did not read it first.
    pub fn was_last_replaced_before(&self, place: u64) -> bool {
        let [read, _, written] = self.by_tasks.map(|it| it.map(|it| it.serial));
        let is_last = |it| it < place && it >= self.by_driver[Deed::Write as usize];
        read != written && self.changed_by_task().is_some_and(is_last)
    }

    /// Notes the length at which the tasks of a launch have found a log, before they added to it.
    pub fn on_log_found(&mut self, len: u64) {
        let is_longer = self.carried.exported_log_len().is_some_and(|it| it < len);
        // The resumed script may have added a banner.
        self.restored.has_repeats |= is_longer && self.task_uses().changed_by_driver == 0;
    }

    pub fn last_used(&self) -> u64 {
        self.by_driver.into_iter().chain(self.last_task).max().unwrap_or(0)
    }

    pub fn task_uses(&self) -> TaskUses {
        let version = match self.versions.last() {
            Some(&(_, Expected::Known(version))) => Some(version),
            _ => None,
        };
        let [is_read, is_written] = [Deed::Read, Deed::Write].map(|it| self.place_of(it).is_some());
        let [_, added, written] = self.by_driver;
        let (changed, changed_by_driver) = (self.changed_by_task(), added.max(written));
        let is_log = self.left.is_none() && self.place_of(Deed::Add).is_some();
        TaskUses {
            is_read,
            is_written,
            changed,
            changed_by_driver,
            version,
            left: self.left.or_else(|| self.carried.change_before(u64::MAX)?.1.filter(|_| is_log)),
            is_log,
        }
    }

    /// Why a driver that will skip to the restart point at `point` may not destroy it.
    pub fn result(&self, point: Option<u64>) -> Option<ResultKind> {
        if self.is_tree {
            Some(ResultKind::Tree)
        } else if self.changed_by_task() >= Some(self.by_driver[Deed::Write as usize]) {
            Some(ResultKind::OfTask)
        } else {
            self.changed_in_loop.filter(|&it| Some(it) <= point).map(|_| ResultKind::OfSkippedStep)
        }
    }

    /// Whether any of the histories that were merged into it may have had a [`Self::result`].
    pub fn may_hold_results(&self, point: Option<u64>) -> bool {
        self.changed_by_task().is_some() || self.result(point).is_some()
    }

    fn changed_by_task(&self) -> Option<u64> {
        self.place_of(Deed::Add).max(self.place_of(Deed::Write))
    }

    fn place_of(&self, deed: Deed) -> Option<u64> {
        self.by_tasks[deed as usize].map(|it| it.serial.block)
    }
}
