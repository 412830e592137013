//! The results that an export names, and which calls of a resumed set-up would destroy them.

use std::collections::BTreeMap;
use std::ops::Bound;

use serde::{Deserialize, Serialize};

use crate::files::Version;
use crate::{Schema, folder_of};

/// The name of the built-in kernel that fills the fields that it writes from an export.
pub const LOAD_KERNEL: &str = "load export";

/// The parts of a date that an output's name may hold, each with its number of digits.
const DATE_PARTS: [(&str, usize); 4] = [("{year}", 4), ("{month}", 2), ("{day}", 2), ("{hour}", 2)];

/// What has written at a path that an export names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Maker {
    /// Tasks.
    Tasks {
        /// The place in the record from which it had that version, or zero if that was another record.
        since: u64,
        /// What they left, if that is known. Of a log it is the length.
        version: Option<Version>,
        /// Whether the launches of the set-up wrote it too, as they may again. It is no log.
        is_of_set_up: bool,
    },
    /// An output. All below the path counts, and the path may be a pattern of dates.
    Output,
    /// Tasks, whose files below this folder are too many to name.
    ManyTasks,
    /// The driver's loop, which only adds to it.
    DriversLog,
    /// The driver, or only launches that a resume runs again. It is no result, although it lies below
    /// a folder of [`Self::ManyTasks`].
    Driver,
}

/// The makers of an export's results, by absolute path.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExportedResults {
    makers: BTreeMap<String, Maker>,
    /// The earliest job from which the export descends.
    pub first_job: Option<u64>,
}

impl FromIterator<(String, Maker)> for ExportedResults {
    fn from_iter<I: IntoIterator<Item = (String, Maker)>>(all: I) -> Self {
        Self { makers: all.into_iter().collect(), first_job: None }
    }
}

impl ExportedResults {
    /// Whether to remove `path`, or else to overwrite it, would destroy one of them. `size` gives
    /// a file's length, or one for a folder that is not empty.
    pub fn is_at_stake(&self, path: &str, is_removal: bool, size: fn(&str) -> Option<u64>) -> bool {
        // All that an empty file says is in its name.
        let has_data = |path| size(path).is_some_and(|it| it > 0 || is_removal);
        // The restart point makes up for a log of the driver's that has been cleared away.
        let counts = |it| it != Maker::Driver && !(it == Maker::DriversLog && is_removal);
        let inside = format!("{path}/");
        self.maker_of(path).is_some_and(counts) && has_data(path)
            || starting_with(&self.makers, &inside)
                .any(|(below, &it)| counts(it) && has_data(below))
    }

    /// The exported version of `path`, if the launches of the set-up may write it again.
    pub fn of_set_up(&self, path: &str) -> Option<Version> {
        match self.makers.get(path)? {
            Maker::Tasks { version, is_of_set_up: true, .. } => *version,
            _ => None,
        }
    }

    /// Whether a result of tasks or of an output is gone from `path`, which has been changed and now
    /// has the `version`.
    pub fn is_lost(&self, path: &str, version: fn(&str) -> Option<Version>) -> bool {
        let len = || version(path).and_then(Version::file_len);
        match self.maker_of(path) {
            None | Some(Maker::Driver | Maker::DriversLog) => false,
            Some(Maker::Tasks { version: Some(Version::File { len: left }), .. }) => {
                len() < Some(left)
            }
            Some(Maker::Tasks { version: left @ Some(Version::Contents { .. }), .. }) => {
                version(path) != left
            }
            Some(_) => true,
        }
    }

    /// Whether `path` is one of them, which the resume does not make again.
    pub fn names(&self, path: &str) -> bool {
        self.maker_of(path).is_some_and(|it| it != Maker::Driver)
    }

    fn maker_of(&self, path: &str) -> Option<Maker> {
        let above =
            path.rmatch_indices('/').filter_map(|(end, _)| self.makers.get(&path[..end.max(1)]));
        let mut above = above.filter(|it| matches!(it, Maker::Output | Maker::ManyTasks));
        let named = self.makers.get(path).or_else(|| above.next()).copied();
        named.or_else(|| is_dated(&self.makers, path, &Maker::Output).then_some(Maker::Output))
    }
}

/// Whether a resumed job with this schema has come to the loading of its export.
pub fn is_past_set_up(schema: &Schema) -> bool {
    schema.kernels.iter().any(|it| it.name == LOAD_KERNEL)
}

/// Whether `path` is a file of an output that is split by dates. Those have the value `output`.
pub fn is_dated<T: PartialEq>(all: &BTreeMap<String, T>, path: &str, output: &T) -> bool {
    let digits = path.rmatch_indices(|it: char| it.is_ascii_digit());
    digits.take_while(|it| it.0 >= folder_of(path).len()).any(|(at, _)| {
        starting_with(all, &format!("{}{{", &path[..at])).any(|(pattern, it)| {
            it == output && fits(&pattern.as_bytes()[at..], &path.as_bytes()[at..])
        })
    })
}

fn starting_with<'a, T>(
    all: &'a BTreeMap<String, T>,
    start: &str,
) -> impl Iterator<Item = (&'a String, &'a T)> {
    let later = all.range::<str, _>((Bound::Included(start), Bound::Unbounded));
    later.take_while(move |it| it.0.starts_with(start))
}

fn fits(pattern: &[u8], name: &[u8]) -> bool {
    match DATE_PARTS.iter().find(|it| pattern.starts_with(it.0.as_bytes())) {
        Some(&(part, digits)) => name.split_at_checked(digits).is_some_and(|(number, rest)| {
            number.iter().all(u8::is_ascii_digit) && fits(&pattern[part.len()..], rest)
        }),
        None if pattern.is_empty() => name.is_empty(),
        None => pattern.first() == name.first() && fits(&pattern[1..], &name[1..]),
    }
}
