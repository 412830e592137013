//! Holds a script to the rule for files: nothing is updated in place, a name that the job has read
//! never changes, and a log is never read (`journal/one-rule-for-files.md`).
//!
//! A file that the script has written whole is its *draft* until that step ends, and it may do
//! anything to a draft. A driver that is run again repeats a step from its start, or skips it.

use std::collections::{BTreeMap, BTreeSet};

use stencil_model::files::Breach;
use stencil_model::folder_of;
use stencil_paths::notes::{LOG, READ};
use stencil_protocol::client::TaskUses;

use super::access::{FileAccess, Found};

#[derive(Clone, Debug, Default)]
pub(super) struct Rule {
    /// This step's drafts, each with whether the script has opened it again to update it.
    drafts: BTreeMap<String, bool>,
    logs: BTreeSet<String>,
    read: BTreeSet<String>,
    /// Those that it has read only before its first step had ended. It may still replace them.
    read_at_start: Option<BTreeSet<String>>,
    /// The names that the script has missed, and the folders that it has listed, since its first launch.
    asked: BTreeSet<String>,
    /// The new names of files that were no drafts, and whether such a rename has just begun.
    moved: BTreeSet<String>,
    is_moving: bool,
    /// The script's reads and logs that tasks have not been told of, each with its kind of note.
    pub untold: Vec<(&'static str, String)>,
    /// The script's logs that are too short so far to be known as text.
    pub short_logs: BTreeSet<String>,
    /// Whether an earlier driver of the job has run the script.
    pub is_rerun: bool,
    /// What tasks have read, missed or listed.
    inputs: BTreeSet<String>,
    /// Whether the script repeats the steps that wrote those.
    pub is_catching_up: bool,
    /// A file that a library has named, and has not said how it opens it.
    opened: Option<(String, Found)>,
    /// From this time on, code that is not observed may have written drafts.
    pub unheard_since_ms: Option<u64>,
    /// What tasks have written since then.
    of_tasks: BTreeSet<String>,
    /// How the script has tried to break the rule. It may have ignored the error.
    pub broken: Option<String>,
}

impl Rule {
    /// Whether only code that is not observed can have made the file what it is.
    pub fn is_unheard(&self, path: &str, found: Found) -> bool {
        !self.drafts.contains_key(path) && self.is_draft(path, found)
    }

    fn is_draft(&self, path: &str, found: Found) -> bool {
        let is_unheard = self.unheard_since_ms.is_some_and(|it| found.changed_ms >= it);
        self.drafts.contains_key(path)
            || is_unheard
                && ![&self.logs, &self.read, &self.of_tasks].iter().any(|it| it.contains(path))
    }

    /// Why the script may not make this use, if it may not. The job then goes no further.
    pub fn denial(&mut self, path: &str, access: FileAccess, found: Found) -> Option<String> {
        self.breach(path, access, found).map(|it| self.on_breach(it, path))
    }

    pub fn on_breach(&mut self, breach: Breach, path: &str) -> String {
        let why = format!("the script {}", breach.at(path));
        self.broken.get_or_insert(why.clone());
        why
    }

    /// How this use would break the rule, if it would.
    fn breach(&self, path: &str, access: FileAccess, found: Found) -> Option<Breach> {
        let is_input = |it| !self.is_catching_up && self.inputs.contains(it);
        let is_opened = self.opened.as_ref().is_some_and(|it| it.0 == path && it.1.len.is_some());
        let is_restart_file = self.read_at_start.as_ref().is_some_and(|it| it.contains(path));
        match access {
            FileAccess::Look => None,
            FileAccess::Read if self.moved.contains(path) => Some(Breach::Updates),
            FileAccess::Read => self.logs.contains(path).then_some(Breach::ReadsLog),
            FileAccess::Remove if found.len.is_none() => None,
            FileAccess::Replace if is_restart_file && !is_input(path) => None,
            _ if is_input(path) || self.read.contains(path) => Some(Breach::ChangesRead),
            _ if found.len.is_some() == (access == FileAccess::Remove) => {
                is_input(folder_of(path)).then_some(Breach::ChangesListed)
            }
            _ if self.is_draft(path, found) => None,
            FileAccess::Update => (found.len > Some(0)).then_some(Breach::Updates),
            _ => is_opened.then_some(Breach::ChangesRead),
        }
    }

    /// Notes a use that is about to be made.
    pub fn note(&mut self, path: &str, access: FileAccess, found: Found) {
        if access > FileAccess::Look {
            self.settle();
        }
        match (access, self.is_draft(path, found)) {
            (FileAccess::Look, _) | (FileAccess::Read | FileAccess::Add, true) => {}
            (FileAccess::Read, false) => {
                self.read_at_start.as_mut().map(|it| it.remove(path));
                // A rerun compares its kernels' code, and a script is often edited while it runs.
                if found.len.is_some() && !path.ends_with(".py") && self.read.insert(path.into()) {
                    self.untold.push((READ, path.into()));
                }
            }
            (FileAccess::Add, false) => {
                if self.is_rerun && !self.logs.contains(path) {
                    stencil_paths::notes::trim_torn_end(path.as_ref());
                }
                self.untold.extend(self.logs.insert(path.into()).then(|| (LOG, path.into())));
                self.short_logs.insert(path.into());
            }
            (FileAccess::Update, true) => _ = self.drafts.insert(path.into(), true),
            (FileAccess::Replace, _) if std::mem::take(&mut self.is_moving) => {
                self.drafts.remove(path);
                self.moved.insert(path.into());
            }
            _ => self.begin_draft(path),
        }
    }

    /// A rerun would move another file than this one, unless it is a draft.
    pub fn before_move(&mut self, path: &str, found: Found) {
        self.is_moving = found.len.is_some() && !self.is_draft(path, found);
    }

    pub fn begin_draft(&mut self, path: &str) {
        if self.read_at_start.as_mut().is_some_and(|it| it.remove(path)) {
            self.read.remove(path);
        }
        self.logs.remove(path);
        self.short_logs.remove(path);
        self.moved.remove(path);
        self.drafts.insert(path.into(), false);
    }

    /// Notes that a library names a file. Unless it goes on to make that anew, it reads it.
    pub fn on_opened(&mut self, path: &str, found: Found) {
        self.settle();
        match found.len.is_none() || self.is_draft(path, found) {
            true => _ = self.drafts.insert(path.into(), true),
            false => self.opened = Some((path.into(), found)),
        }
    }

    pub fn on_creation(&mut self, path: &str) {
        self.opened.take_if(|it| it.0 == path);
    }

    pub fn settle(&mut self) {
        self.opened.take().inspect(|(path, found)| self.note(path, FileAccess::Read, *found));
    }

    /// Keeps tasks from making a name that the script has missed, or one in a folder that it has listed.
    pub fn on_question(&mut self, path: &str) {
        self.untold.extend(self.asked.insert(path.into()).then(|| (READ, path.into())));
    }

    pub fn has_read(&self, path: &str) -> bool {
        self.read.contains(path)
    }

    pub fn has_asked(&self, path: &str) -> bool {
        self.asked.contains(path)
    }

    pub fn on_task_uses(&mut self, path: &str, uses: TaskUses) {
        let is_changed = uses.changed.is_some() && self.unheard_since_ms.is_some();
        self.inputs.extend(uses.is_read.then(|| path.into()));
        self.logs.extend(uses.is_log.then(|| path.into()));
        self.of_tasks.extend(is_changed.then(|| path.into()));
    }

    /// Returns the drafts that the script has opened again to update them.
    pub fn end_step(&mut self) -> Vec<String> {
        self.settle();
        self.read_at_start.get_or_insert_with(|| self.read.clone());
        (self.unheard_since_ms, self.of_tasks) = Default::default();
        std::mem::take(&mut self.drafts).into_iter().filter(|it| it.1).map(|it| it.0).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::FileAccess::*;
    use super::*;

    #[test]
    fn a_script_may_do_anything_to_a_draft_and_may_replace_only_what_it_has_not_read() {
        let found = Found { len: Some(1), changed_ms: 0 };
        let cases: [(&[&[FileAccess]], _); 11] = [
            (&[&[Replace, Read, Update, Add, Read, Remove], &[Replace, Read]], None),
            (&[&[Replace], &[Add, Look], &[Replace], &[Remove]], None),
            (&[&[Replace], &[Read], &[Read]], None),
            (&[&[Add], &[Replace], &[Read]], None),
            (&[&[Read, Replace]], Some(Breach::ChangesRead)),
            (&[&[Replace], &[Read], &[Remove]], Some(Breach::ChangesRead)),
            (&[&[Read], &[Replace], &[Replace]], None),
            (&[&[Read], &[Read], &[Replace]], Some(Breach::ChangesRead)),
            (&[&[Read, Add]], Some(Breach::ChangesRead)),
            (&[&[Replace], &[Update]], Some(Breach::Updates)),
            (&[&[Replace], &[Add, Read]], Some(Breach::ReadsLog)),
        ];
        for (steps, wanted) in cases {
            let (mut rule, mut breach) = (Rule::default(), None);
            for step in steps {
                for &access in *step {
                    breach = breach.or(rule.breach("/a/b", access, found));
                    rule.note("/a/b", access, found);
                }
                rule.end_step();
            }
            assert_eq!(breach, wanted, "{steps:?}");
        }
    }
}
