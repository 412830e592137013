//! Notes what a resumed driver finds in the files that its export names, as it changes them in place.
//!
//! Such a change keeps the old bytes, so it is sound only if those are the exported ones.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use stencil_model::files::Version;

/// So many bytes of such files are read before an unobserved program.
const EXPOSED_BYTES_MAX: u64 = 256 << 20;
/// Each counts for at least so much.
const FILE_BYTES_MIN: u64 = 256 << 10;

type VersionOf = fn(&str) -> Option<Version>;

#[derive(Clone, Copy, Debug)]
enum Stage {
    Unchanged,
    /// The same, and a task of this job has read it.
    Read,
    /// It had this version before a program whose uses are not shown.
    Exposed(Option<Version>),
    /// It had this version before the uses that the job has yet to take.
    Found(Option<Version>),
    /// Among those uses, a library has made it anew.
    Remade,
    /// A change has been stated, after which the export's version no longer matters.
    Stated,
}

#[derive(Debug, Default)]
pub(super) struct Exported(Mutex<BTreeMap<String, (Stage, VersionOf)>>);

impl Exported {
    pub fn follow<'a>(&self, paths: impl Iterator<Item = &'a str>, version: VersionOf) {
        self.0.lock().extend(paths.map(|it| (it.into(), (Stage::Unchanged, version))));
    }

    pub fn names(&self, path: &str) -> bool {
        self.0.lock().contains_key(path)
    }

    pub fn before_change_in_place(&self, path: &str) {
        match self.0.lock().get_mut(path) {
            Some((stage @ (Stage::Unchanged | Stage::Read), version)) => {
                *stage = Stage::Found(version(path))
            }
            Some(it @ &mut (Stage::Exposed(before), _)) => it.0 = Stage::Found(before),
            _ => {}
        }
    }

    pub fn before_unobserved_program(&self) {
        let mut room = EXPOSED_BYTES_MAX;
        for (path, (stage, version)) in self.0.lock().iter_mut() {
            let size = || std::fs::metadata(path).map_or(0, |it| it.len()).max(FILE_BYTES_MIN);
            let Some(left) =
                (room >= FILE_BYTES_MIN).then(size).and_then(|it| room.checked_sub(it))
            else {
                continue;
            };
            room = left;
            if matches!(stage, Stage::Unchanged) {
                *stage = Stage::Exposed(version(path));
            }
        }
    }

    /// Those that such a program has changed, perhaps in place.
    pub fn take_unobserved_changes(&self) -> Vec<String> {
        let mut changed = Vec::new();
        for (path, (stage, version)) in self.0.lock().iter_mut() {
            if let Stage::Exposed(before) = *stage
                && version(path) != before
            {
                *stage = Stage::Found(before);
                changed.push(path.clone());
            }
        }
        changed
    }

    /// A task has found the exported version, so the job's own rules for inputs apply from now on.
    pub fn on_read_by_task(&self, path: &str) {
        if let Some((stage @ (Stage::Unchanged | Stage::Exposed(_)), _)) =
            self.0.lock().get_mut(path)
        {
            *stage = Stage::Read;
        }
    }

    pub fn before_creation(&self, path: &str) {
        if let Some((stage, _)) = self.0.lock().get_mut(path) {
            *stage = Stage::Remade;
        }
    }

    /// Takes the changes in place since the last call. Returns the version that they built on, as
    /// far as that is known, or `None` if they have kept none of it.
    pub fn take_base(&self, path: &str, is_stated: bool) -> Option<Option<Version>> {
        let mut all = self.0.lock();
        let stage = all.get_mut(path).map(|it| &mut it.0).filter(|it| !matches!(it, Stage::Stated));
        let next = if is_stated { Stage::Stated } else { Stage::Unchanged };
        match stage.map(|it| std::mem::replace(it, next)) {
            Some(Stage::Remade) => None,
            Some(Stage::Found(version)) => Some(version),
            _ => Some(None),
        }
    }
}
