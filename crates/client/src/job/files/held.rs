//! Refuses a script that keeps a file open while tasks write it.
//!
//! A rollback may put such a file back as a new one, which the script's descriptor or mapping would
//! not reach (`journal/undoing-files.md`). The refusal needs no rollback, so a first trial shows it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use stencil_model::FileNote;
use stencil_paths::Reading;

use crate::{Job, Result};

impl Job {
    /// Tells the job which files the script has open, since tasks may add to those.
    pub(super) fn note_held_files(&mut self) {
        let is_file = |it: &String| it.starts_with('/') && Path::new(it).is_file();
        let held = Vec::from_iter(BTreeSet::from_iter(open_paths("self").filter(is_file)));
        if self.files.held.as_ref() != Some(&held) {
            self.files.held = Some(held.clone());
            self.note(FileNote::Held(held));
        }
    }

    /// Whether tasks have added to one of those, which the script can then read unnoticed.
    pub(super) fn holds_a_log(&self) -> bool {
        self.files.held.iter().flatten().any(|it| self.files.known.path(it).changed.is_some())
    }

    /// Fails the job if the script holds a file that tasks have written since the last call.
    pub(in crate::job) fn check_held_files(&mut self) -> Result<()> {
        let written = std::mem::take(&mut self.files.newly_written);
        if written.is_empty() {
            return Ok(());
        }
        // It is slow to find the script's programs, so that is done once in each attempt.
        let attempt = self.session().and_then(|it| it.steady_attempt());
        let before = std::mem::replace(&mut self.files.programs_checked_in, attempt);
        let is_checked = attempt.is_some() && attempt == before;
        let processes = if is_checked { vec!["self".into()] } else { with_programs() };
        let find = || processes.iter().find_map(|it| held_among(&written, it));
        if find().is_none() {
            return Ok(());
        }
        (self.files.tools.collect_garbage)();
        let Some(path) = find() else { return Ok(()) };
        let why = format!(
            "the script, or a program that it has started, has `{path}` open or mapped while a \
             task writes it. A rollback may put that file back as a new one, and the old one would \
             stay in use. Close it, or delete its mapping, before the launch, and open it again \
             afterwards"
        );
        self.fail(why.clone());
        self.refuse(why)
    }
}

/// One of `paths` that `process` has open or mapped, even if that file has since lost its name.
fn held_among<'a>(paths: &'a BTreeSet<String>, process: &str) -> Option<&'a String> {
    let maps = fs::read(format!("/proc/{process}/maps")).unwrap_or_default();
    let maps = String::from_utf8_lossy(&maps);
    let mapped = maps.lines().filter_map(|line| Some(line[line.find('/')?..].to_owned()));
    open_paths(process).chain(mapped).find_map(|it| paths.get(it.trim_end_matches(" (deleted)")))
}

/// What each descriptor leads to, of the process with this name in `/proc`.
pub(super) fn open_paths(process: &str) -> impl Iterator<Item = String> {
    Reading::close_unneeded();
    let descriptors = fs::read_dir(format!("/proc/{process}/fd")).into_iter().flatten().flatten();
    descriptors.filter_map(|it| Some(it.path().read_link().ok()?.to_string_lossy().into()))
}

/// This process and its descendants in its own group, which leaves out a cluster that it has started.
fn with_programs() -> Vec<String> {
    let parent_and_group = |process: &str| {
        let status = fs::read_to_string(format!("/proc/{process}/stat")).ok()?;
        let mut words = status.rsplit_once(')')?.1.split_whitespace().skip(1).map(String::from);
        words.next().zip(words.next())
    };
    let own_group = parent_and_group("self").map(|it| it.1);
    let mut children = BTreeMap::<_, Vec<_>>::new();
    for entry in fs::read_dir("/proc").into_iter().flatten().flatten() {
        let process = entry.file_name().to_string_lossy().into_owned();
        if let Some((parent, group)) = parent_and_group(&process)
            && Some(group) == own_group
        {
            children.entry(parent).or_default().push(process);
        }
    }
    let (mut found, mut next) = (Vec::new(), vec![std::process::id().to_string()]);
    while let Some(process) = next.pop() {
        next.extend(children.remove(&process).into_iter().flatten());
        found.push(process);
    }
    found
}
