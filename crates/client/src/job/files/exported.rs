//! Notes what a resumed driver finds in the files that its export names, as it changes them in place.
//!
//! Such a change keeps the old bytes, so it is sound only if those are the exported ones.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use stencil_model::files::Version;

type VersionOf = fn(&str) -> Option<Version>;

#[derive(Clone, Copy, Debug)]
enum Stage {
    Unchanged,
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
    /// Follows the absolute path with which each of an export's lines ends.
    pub fn follow<'a>(&self, lines: impl Iterator<Item = &'a String>, version: VersionOf) {
        let paths = lines.filter_map(|it| it.get(it.find('/')?..));
        self.0.lock().extend(paths.map(|it| (it.into(), (Stage::Unchanged, version))));
    }

    pub fn names(&self, path: &str) -> bool {
        self.0.lock().contains_key(path)
    }

    pub fn before_change_in_place(&self, path: &str) {
        if let Some((stage @ Stage::Unchanged, version)) = self.0.lock().get_mut(path) {
            *stage = Stage::Found(version(path));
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
