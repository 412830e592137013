//! What a driver has been told of the files that its job's tasks use.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ffi::OsString;

use stencil_model::DriverUse;
use stencil_model::files::{FileUse, Version};
use stencil_protocol::client::{FileNews, KernelFiles, TaskUses, folders_above};

use super::access::Stamp;

/// Of the files that the driver has written and no task has used, so many are checked after a wait.
/// A task that finds an older one changed unobserved is refused.
const UNREAD_INPUTS_MAX: usize = 1024;

#[derive(Default)]
pub(super) struct Known {
    /// Every use before this place in the record is here.
    pub until: u64,
    /// When the driver's process began, if it may have rewritten any input unobserved.
    pub unobserved_since_ms: Option<u64>,
    kernels: BTreeMap<String, KernelFiles>,
    paths: BTreeMap<String, TaskUses>,
    /// What tasks may have done with any other path below these folders.
    forgotten: BTreeMap<String, TaskUses>,
    /// The newest inputs that the driver wrote before any task had used them.
    unread: VecDeque<String>,
    /// The paths at which tasks must find a certain version.
    inputs: BTreeMap<String, Input>,
    set_ups: Vec<FileUse>,
    logged_ms: u64,
    has_new_set_ups: bool,
}

#[derive(Default)]
struct Input {
    /// How it looked with that version, unless the driver has yet to look.
    stamp: Option<Stamp>,
    /// What it then held, if it was too young for its stamp to show every later change.
    contents: Option<Contents>,
    /// The version, if it is from before this driver and has not been compared since.
    inherited: Option<Version>,
}

/// A file's version, or a folder's names.
type Contents = (Option<Version>, BTreeSet<OsString>);
type VersionOf = fn(&str) -> Option<Version>;

fn contents(path: &str, version: VersionOf) -> Contents {
    let entries = std::fs::read_dir(path).into_iter().flatten().flatten();
    (version(path), entries.map(|it| it.file_name()).collect())
}

impl Input {
    fn as_it_is(path: &str, version: VersionOf) -> Self {
        let stamp = Stamp::of(path);
        let contents = stamp.is_recent().then(|| contents(path, version));
        Self { stamp: Some(stamp), contents, inherited: None }
    }
}

impl Known {
    /// Takes `news`, and returns what kernels have now been seen to do for the first time.
    pub fn add(&mut self, news: FileNews, is_inherited: bool) -> KernelFiles {
        let mut new = KernelFiles::default();
        for (name, does) in &news.kernels {
            let did = self.kernel(name);
            new.reads |= does.reads && !did.reads;
            new.writes |= does.writes && !did.writes;
            new.changes |= does.changes && !did.changes;
        }
        if let Some(forgotten) = news.forgotten {
            let kept = BTreeSet::from_iter(news.paths.iter().map(|it| &it.0).chain(&self.unread));
            self.inputs.retain(|path, _| kept.contains(path));
            (self.forgotten, self.paths) = (forgotten, BTreeMap::new());
        }
        for (path, uses) in news.paths {
            if uses.version.is_some() && (uses.is_read || is_inherited) {
                let inherited = uses.version.filter(|_| is_inherited);
                self.inputs.entry(path.clone()).or_insert(Input { inherited, ..Input::default() });
            } else if uses.changed.is_some() {
                self.inputs.remove(&path);
            }
            self.paths.insert(path, uses);
        }
        self.logged_ms = news.logged_ms;
        self.has_new_set_ups |= news.set_ups.len() != self.set_ups.len();
        (self.until, self.kernels, self.set_ups) = (news.until, news.kernels, news.set_ups);
        new
    }

    pub fn kernel(&self, name: &str) -> KernelFiles {
        self.kernels.get(name).copied().unwrap_or_default()
    }

    /// Whether any task has used a file.
    pub fn has_uses(&self) -> bool {
        self.kernels.values().any(|it| it.reads || it.changes)
    }

    /// Whether any task has changed a file other than by adding to it.
    pub fn has_writers(&self) -> bool {
        self.kernels.values().any(|it| it.writes)
    }

    pub fn paths(&self) -> impl Iterator<Item = &String> {
        self.paths.keys()
    }

    pub fn path(&self, path: &str) -> TaskUses {
        let merge = |one: TaskUses, other: &TaskUses| TaskUses {
            is_read: one.is_read || other.is_read,
            is_written: one.is_written || other.is_written,
            changed: one.changed.max(other.changed),
            changed_by_driver: one.changed_by_driver.max(other.changed_by_driver),
            ..TaskUses::default()
        };
        let above = folders_above(path).filter_map(|folder| self.forgotten.get(folder));
        self.paths.get(path).copied().unwrap_or_else(|| above.fold(TaskUses::default(), merge))
    }

    /// The files of the tasks that something else has replaced or emptied since `time_ms`.
    /// Only an idle job can be sure.
    pub fn destroyed_since(&self, time_ms: u64) -> impl Iterator<Item = &String> {
        let is_destroyed = move |(path, uses): &(&String, &TaskUses)| {
            let len = || Stamp::len_if_changed_after(path, time_ms.max(self.logged_ms));
            uses.changed.is_some() && len().is_some_and(|len| uses.is_written || len == 0)
        };
        self.paths.iter().filter(is_destroyed).map(|(path, _)| path)
    }

    /// The files that tasks left last, and that are not there. Only an idle job can be sure.
    pub fn missing(&self) -> impl Iterator<Item = &String> {
        let is_missing = |(path, uses): &(&String, &TaskUses)| {
            uses.changed > Some(uses.changed_by_driver)
                && uses.left.is_some_and(|it| it != Version::Absent)
                && std::fs::symlink_metadata(path).is_err()
        };
        self.paths.iter().filter(is_missing).map(|(path, _)| path)
    }

    /// What all set-up calls have used, if that has grown since the last call.
    pub fn take_set_ups(&mut self) -> Option<&[FileUse]> {
        std::mem::take(&mut self.has_new_set_ups).then_some(&self.set_ups)
    }

    /// Notes that the driver is about to state the version at `path`.
    pub fn on_stated(&mut self, path: &str, version: VersionOf) {
        if self.inputs.insert(path.into(), Input::as_it_is(path, version)).is_none() {
            self.unread.push_back(path.into());
        }
        if self.unread.len() > UNREAD_INPUTS_MAX
            && let Some(oldest) = self.unread.pop_front()
            && !self.path(&oldest).is_read
        {
            self.inputs.remove(&oldest);
        }
    }

    pub fn is_as_stated(&self, path: &str) -> bool {
        self.inputs
            .get(path)
            .is_some_and(|it| it.stamp == Some(Stamp::of(path)) && it.inherited.is_none())
    }

    /// Notes that tasks may find any version at `path`.
    pub fn on_unstated(&mut self, path: &str) {
        self.inputs.remove(path);
    }

    /// Looks at the new inputs, before the script may change them.
    pub fn look_at_inputs(&mut self, version: VersionOf) {
        for (path, input) in self.inputs.iter_mut().filter(|(_, it)| it.stamp.is_none()) {
            *input = Input { inherited: input.inherited, ..Input::as_it_is(path, version) };
        }
    }

    /// How inputs have changed since then. There is no version for a file that this driver has
    /// never seen as the tasks did, since its machine may have another.
    /// It also says whether one that tasks have read has certainly changed.
    pub fn changed_inputs(&mut self, version: VersionOf) -> (Vec<(String, DriverUse)>, bool) {
        let (mut changed, mut is_certain) = (Vec::new(), false);
        let mut inputs = std::mem::take(&mut self.inputs);
        inputs.retain(|path, input| {
            let Some(stamp) = input.stamp else { return true };
            let is_read = self.path(path).is_read;
            if !is_read && Stamp::of(path).has_grown_from(stamp) {
                changed.push((path.clone(), DriverUse::Added(None)));
                return false;
            }
            let before = std::mem::replace(input, Input::as_it_is(path, version));
            let is_same = |it: Version| version(path).is_some_and(|now| now.agrees_with(it));
            if input.stamp != before.stamp
                || before.contents.is_some_and(|it| it != contents(path, version))
            {
                is_certain |= is_read;
                changed.push((path.clone(), DriverUse::Written(version(path))));
            } else if before.inherited.is_some_and(|it| it != Version::Folder && !is_same(it))
                && self
                    .unobserved_since_ms
                    .and_then(|it| Stamp::len_if_changed_after(path, it))
                    .is_none()
            {
                changed.push((path.clone(), DriverUse::Written(None)));
            }
            true
        });
        self.inputs = inputs;
        (changed, is_certain)
    }
}
