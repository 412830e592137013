//! Drops what a rerun or a resume adds to a log for the second time (`journal/rows-once.md`).
//!
//! Nothing that the earlier run wrote is cut, since this one may never write it again. Equal lines
//! may also be new rows, or another program's. So only all that a step has added is dropped, and
//! only while the steps add the earlier run's very bytes, in their order.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};

use stencil_paths::notes::is_text;
use stencil_paths::unobserved;

/// Who adds to a log again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Repeater {
    Rerun,
    Resume,
    ResumedTasks,
}

/// The logs that have lines which this driver's run may repeat.
#[derive(Debug, Default)]
pub(super) struct Repeats(pub BTreeMap<String, EarlierLines>);

impl Repeats {
    /// Expects the text between these lengths of `log` to be added again.
    pub fn expect(&mut self, log: &str, lengths: Range<u64>, by: Repeater) {
        let lines = unobserved(|| EarlierLines::new(log, lengths, by));
        self.0.extend(lines.map(|it| (log.into(), it)));
    }

    /// Takes the repeats out of the logs of tasks, which must be idle, or else out of the script's.
    pub fn take_out(&mut self, of_tasks: bool, is_catching_up: bool) {
        self.0.retain(|log, it| {
            (it.by == Repeater::ResumedTasks) != of_tasks
                || unobserved(|| it.take_out(log, is_catching_up)).unwrap_or(false)
        });
    }
}

/// What the earlier run has added to one log, in steps that this one repeats.
#[derive(Debug)]
pub(super) struct EarlierLines {
    pub by: Repeater,
    text: Vec<u8>,
    /// How much of that has been repeated.
    repeated: usize,
    /// Whether equal bytes are repeats, and not new rows of a script that skips what is done.
    is_sure: bool,
    /// The log's inode, and its length before this run.
    found: (u64, u64),
}

fn read_from(mut file: &File, start: u64) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    file.seek(SeekFrom::Start(start)).and_then(|_| file.read_to_end(&mut bytes)).map(|_| bytes)
}

impl EarlierLines {
    fn new(log: &str, Range { start, end }: Range<u64>, by: Repeater) -> Option<Self> {
        let file = (start < end).then(|| File::open(log).ok())??;
        let mut text = read_from(&file, start).ok().filter(|it| !it.is_empty() && is_text(it))?;
        text.truncate((end - start) as usize);
        let mut seen = BTreeSet::new();
        let mut all_differ = || text.split(|&it| it == b'\n').all(|it| seen.insert(it));
        let is_sure = by == Repeater::ResumedTasks || by == Repeater::Resume && all_differ();
        let found = (file.metadata().ok()?.ino(), start + text.len() as u64);
        Some(Self { by, text, repeated: 0, is_sure, found })
    }

    /// Takes out what has been added since the last call, if that is a repeat. Returns whether
    /// another may follow.
    fn take_out(&mut self, log: &str, is_catching_up: bool) -> io::Result<bool> {
        let file = File::options().read(true).write(true).open(log)?;
        let (end, rest) = (self.found.1, &self.text[self.repeated..]);
        let new = read_from(&file, end)?;
        if new.is_empty() {
            return Ok(true);
        }
        // A header is often written only if the log is empty.
        let after_header = |&at: &usize| self.repeated == 0 && rest[at - 1] == b'\n';
        let mut starts = [0].into_iter().chain((1..rest.len()).filter(after_header));
        let dropped = match new.starts_with(rest) {
            true => Some(rest.len()),
            false if self.is_sure || is_catching_up => {
                starts.find(|&at| rest[at..].starts_with(&new)).map(|at| at + new.len())
            }
            false => None,
        };
        // Another thread or program may be adding too, and its line matters more than a repeat.
        let now =
            file.metadata().map(|it| (it.ino(), it.len().saturating_sub(new.len() as u64)))?;
        let Some(dropped) = dropped.filter(|_| now == self.found) else { return Ok(false) };
        let kept = new.get(dropped..).unwrap_or_default();
        file.write_all_at(kept, end).and_then(|()| file.set_len(end + kept.len() as u64))?;
        (self.repeated, self.is_sure) = (self.repeated + dropped, true);
        Ok(self.repeated < self.text.len())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::Repeater::*;
    use super::*;

    #[test]
    fn only_a_sure_repeat_of_a_whole_step_is_dropped() {
        let cases: [(_, bool, &str, &[&str], &str); 10] = [
            (Rerun, true, "1\n2\n", &["1\n", "2\n", "3\n"], "3\n"),
            (Rerun, true, "1\n1\n", &["1\n", "", "1\n1\n"], "1\n"),
            (Rerun, true, "head\n1\n2\n", &["1\n", "2\n", "3\n"], "3\n"),
            (Rerun, true, "1\n2 0.", &["1\n", "2 0.5\n"], "5\n"),
            (Rerun, true, "frame\n10:00\n", &["frame\n10:05\n"], "frame\n10:05\n"),
            (Rerun, true, "1\nother\n2\n", &["1\n", "2\n"], "2\n"),
            (Rerun, false, "0\n1\n", &["0\n", "1\n"], "0\n1\n"),
            (Rerun, false, "2\n", &["2\n", "3\n"], "3\n"),
            (Resume, false, "1\n2\n3\n", &["1\n"], ""),
            (Resume, false, "0\n1\n0\n1\n", &["0\n"], "0\n"),
        ];
        for (by, is_catching_up, earlier, steps, wanted) in cases {
            let mut file = tempfile::Builder::new().append(true).tempfile().unwrap();
            let (log, mut repeats) = (file.path().to_str().unwrap().to_owned(), Repeats::default());
            write!(file, "0\n{earlier}").unwrap();
            repeats.expect(&log, 2..u64::MAX, by);
            for text in steps {
                file.write_all(text.as_bytes()).unwrap();
                repeats.take_out(false, is_catching_up);
            }
            assert_eq!(std::fs::read_to_string(&log).unwrap(), format!("0\n{earlier}{wanted}"));
        }
    }
}
