//! What a driver has been told of the files that its job's tasks use.

use std::collections::BTreeMap;

use stencil_model::files::{FileUse, Version};
use stencil_protocol::client::{FileNews, KernelFiles, TaskUses};

use super::watch::Stamp;

#[derive(Default)]
pub(super) struct Known {
    /// Every use before this place in the record is here.
    pub until: u64,
    kernels: BTreeMap<String, KernelFiles>,
    paths: BTreeMap<String, TaskUses>,
    /// The paths at which tasks must find a certain version.
    inputs: BTreeMap<String, Input>,
    set_ups: Vec<FileUse>,
    has_new_set_ups: bool,
}

#[derive(Default)]
struct Input {
    /// How it looked with that version, unless the driver has yet to look.
    stamp: Option<Stamp>,
    /// Whether it was then too young for its stamp to show every later change.
    is_doubtful: bool,
    /// The version, if it is from before this driver and has not been compared since.
    inherited: Option<Version>,
}

impl Input {
    fn as_it_is(path: &str) -> Self {
        let stamp = Stamp::of(path);
        Self { stamp: Some(stamp), is_doubtful: stamp.is_recent(), inherited: None }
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
        }
        for (path, uses) in news.paths {
            if uses.version.is_some() {
                let inherited = uses.version.filter(|_| is_inherited);
                self.inputs.entry(path.clone()).or_insert(Input { inherited, ..Input::default() });
            } else if uses.changed.is_some() {
                self.inputs.remove(&path);
            }
            self.paths.insert(path, uses);
        }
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

    pub fn path(&self, path: &str) -> TaskUses {
        self.paths.get(path).copied().unwrap_or_default()
    }

    /// What all set-up calls have used, if that has grown since the last call.
    pub fn take_set_ups(&mut self) -> Option<&[FileUse]> {
        std::mem::take(&mut self.has_new_set_ups).then_some(&self.set_ups)
    }

    /// Notes that the driver is about to state the version at `path`.
    pub fn on_stated(&mut self, path: &str) {
        self.inputs.insert(path.into(), Input::as_it_is(path));
    }

    /// Looks at the new inputs, before the script may change them.
    pub fn look_at_inputs(&mut self) {
        for (path, input) in self.inputs.iter_mut().filter(|(_, it)| it.stamp.is_none()) {
            *input = Input { inherited: input.inherited, ..Input::as_it_is(path) };
        }
    }

    /// The inputs that may have changed since then, with their versions. There is none for a file
    /// that this driver has never seen as the tasks did, since its machine may have another.
    /// It also says whether one has certainly changed.
    pub fn changed_inputs(
        &mut self,
        version: impl Fn(&str) -> Option<Version>,
    ) -> (Vec<(String, Option<Version>)>, bool) {
        let mut is_certain = false;
        let changed = |(path, input): (&String, &mut Input)| {
            let before = std::mem::replace(input, Input::as_it_is(path));
            is_certain |= before.stamp != input.stamp;
            if before.stamp != input.stamp || before.is_doubtful {
                return Some((path.clone(), version(path)));
            }
            let is_same = |it: Version| version(path).is_some_and(|now| now.agrees_with(it));
            before.inherited.filter(|&it| !is_same(it)).map(|_| (path.clone(), None))
        };
        let seen = self.inputs.iter_mut().filter(|(_, it)| it.stamp.is_some());
        (seen.filter_map(changed).collect(), is_certain)
    }
}
