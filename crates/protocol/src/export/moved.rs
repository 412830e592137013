//! Follows the files that an export names, if it has been copied or moved together with them.
//!
//! It names them by absolute paths, but a script that uses relative ones then finds them elsewhere.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use stencil_model::files::Version;
use stencil_model::results::Maker;

use super::results::WRITTEN_TO;
use super::{Description, ExportedResult, LOAD_KERNEL};

/// So many results are read to tell whose folder it is.
const COMPARED_MAX: usize = 16;
/// Begins the line of a file that no task has written.
pub const INPUT: &str = "input ";

impl Description {
    /// Notes the folder that is to hold the export's own.
    pub fn note_folder(&mut self, folder: &str) {
        if let Some(lines) = self.kernels.get_mut(LOAD_KERNEL) {
            lines.insert(format!("{WRITTEN_TO}{folder}"));
        }
    }

    /// Removes that note, and gives the folder.
    pub fn take_folder(&mut self) -> Option<PathBuf> {
        let lines = self.kernels.get_mut(LOAD_KERNEL)?;
        let line = lines.extract_if(.., |it| it.starts_with(WRITTEN_TO)).next()?;
        Some(line[WRITTEN_TO.len()..].into())
    }

    /// Names each file once more, where it would be if it had come along from `first` to `folder`.
    /// That takes a result for which `is_there` holds, given its new path. Otherwise the export may
    /// have been copied alone, among another experiment's files. If most of the results there are
    /// another run's, the inputs are taken to be so too.
    ///
    /// The new path may have lines already, as when a run is moved back to where it began. They stay
    /// only if they describe the file there, whose version `version_of` gives.
    pub fn follow_move(
        &mut self,
        (first, folder): (&Path, &Path),
        is_there: impl Fn(ExportedResult<'_>, &Path) -> bool,
        version_of: impl Fn(&Path) -> Version,
    ) {
        let mut pairs = first.ancestors().zip(folder.ancestors());
        let Some((from, to)) = pairs.find(|(from, to)| from.file_name() != to.file_name()) else {
            return;
        };
        let new_path = |path: &str| Some(to.join(Path::new(path).strip_prefix(from).ok()?));
        let has_come =
            self.results().any(|it| new_path(it.path).is_some_and(|at| is_there(it, &at)));
        let rewritten = self.rewritten_results();
        let is_same = |result: ExportedResult<'_>| {
            let Maker::Tasks { version: Some(left @ Version::Contents { .. }), .. } = result.maker
            else {
                return None;
            };
            let at = new_path(result.path).filter(|it| it.exists())?;
            let found = version_of(&at);
            Some(found == left || found == version_of(result.path.as_ref()))
        };
        // Steps after the export may have changed the others.
        let lasting = self.results().filter(|it| has_come && !rewritten.contains(it.path));
        let (same, other): (Vec<_>, Vec<_>) =
            lasting.filter_map(is_same).take(COMPARED_MAX).partition(|it| *it);
        let has_own_inputs = other.len() > same.len();
        let Some(lines) = self.kernels.get_mut(LOAD_KERNEL).filter(|_| has_come) else { return };
        let mut named = by_path(lines.iter().cloned());
        let move_line = |line: &String| with_path(line, new_path(split(line)?.1)?.to_str()?);
        let followed = lines.iter().filter(|it| !(has_own_inputs && it.starts_with(INPUT)));
        for (path, moved) in by_path(followed.filter_map(move_line)) {
            let own = named.remove(&path).unwrap_or_default();
            let found = LazyCell::new(|| version_of(path.as_ref()));
            if own != moved && !own.iter().any(|line| describes(line, *found)) {
                own.iter().for_each(|line| _ = lines.remove(line));
                lines.extend(moved);
            }
        }
    }
}

fn by_path(lines: impl Iterator<Item = String>) -> BTreeMap<String, BTreeSet<String>> {
    let mut all = BTreeMap::<_, BTreeSet<_>>::new();
    for line in lines {
        if let Some((_, path)) = split(&line) {
            all.entry(path.into()).or_default().insert(line);
        }
    }
    all
}

/// Whether the line gives this version of a file.
fn describes(line: &str, found: Version) -> bool {
    let has = |word: String| split(line).is_some_and(|it| it.0.split(' ').any(|it| it == word));
    match (ExportedResult::parse(line).map(|it| it.maker), found) {
        (Some(Maker::Tasks { version: Some(left), .. }), _) => left.agrees_with(found),
        (_, Version::Contents { hash, .. }) => has(format!("{hash:032x}")),
        (_, Version::Large { modified_ns, .. }) => has(format!("@{modified_ns}")),
        _ => false,
    }
}

fn split(line: &str) -> Option<(&str, &str)> {
    Some(line.split_at(line.find('/')?))
}

/// The line for a copy. A large file is known by its time, which a copy need not keep.
fn with_path(line: &str, path: &str) -> Option<String> {
    let Some(ExportedResult { mut maker, .. }) = ExportedResult::parse(line) else {
        return split(line).filter(|it| !it.0.contains('@')).map(|it| format!("{}{path}", it.0));
    };
    if let Maker::Tasks { version, .. } = &mut maker {
        version.take_if(|it| matches!(it, Version::Large { .. }));
    }
    Some(ExportedResult { path, maker }.to_string())
}
