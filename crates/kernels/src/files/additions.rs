//! Cuts off what tasks have added to a log, if a rollback has undone them
//! (`journal/rows-once.md`).
//!
//! A task adds to the real log, so a crash keeps its last lines. But it first records where the
//! log ends, in the job's store, and does so again as it ends. What committed tasks have added is
//! never cut, since a job can finish before their replay has.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Seek, SeekFrom, Write};
use std::mem::take;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_NOW, utimensat};
use stencil_model::files::Lineage;
use stencil_paths::stores::if_there;

use super::context::Context;
use super::stores::{self, name_for};

/// A task's attempt and block, and the log's length before and after it.
type Record = [u64; 4];

/// What earlier attempts have added to the path has been dealt with.
const UNDONE: &str = "undone";
/// Stands for the length of a log that is missing.
const ABSENT: u64 = u64::MAX;
/// Stands for the second length in the record of a task that has only begun.
const UNFINISHED: u64 = u64::MAX - 1;

/// A task touches its records just before it writes. A change this much later is not its own.
const WRITE_DELAY_MAX: Duration = Duration::from_secs(1);

/// The logs to which one task has begun to add, each with its length before that.
#[derive(Default)]
pub struct Additions(BTreeMap<PathBuf, u64>);

impl Additions {
    /// Call it before the task adds to `log`, and again if it adds more later.
    pub fn begin(&mut self, log: &Path, context: &Context) {
        if let Some((records, _)) = self.0.get(log).and_then(|_| records_of(log, context)) {
            // Unlike a time that we chose, this is by the file system's clock, as the log's is.
            let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
            let times = Timestamps { last_access: now, last_modification: now };
            _ = utimensat(CWD, records, &times, AtFlags::empty());
        } else if !context.is_committed() {
            let start = *self.0.entry(log.into()).or_insert(length(log));
            // Without the record, lines repeat but none is lost. So a full disk is no error.
            _ = record(log, [start, UNFINISHED], context);
        }
    }

    pub fn finish(&mut self, context: &Context) {
        for (log, start) in take(&mut self.0) {
            _ = record(&log, [start, length(&log)], context);
        }
    }
}

fn length(log: &Path) -> u64 {
    log.metadata().map_or(ABSENT, |it| it.len())
}

fn records_of(log: &Path, context: &Context) -> Option<(PathBuf, Lineage)> {
    Some((context.store_of(log)?.join(format!("added-{}", name_for(log))), context.lineage()?))
}

fn record(log: &Path, [start, end]: [u64; 2], context: &Context) -> io::Result<()> {
    let Some((records, lineage)) = records_of(log, context) else { return Ok(()) };
    let open = || File::options().append(true).create(true).open(&records);
    let store = records.with_file_name("");
    let mut file = open().or_else(|_| stores::make_folder(&store, &store).and_then(|()| open()))?;
    let record: Record = [lineage.attempt.into(), lineage.serial.block, start, end];
    file.write_all(record.map(u64::to_le_bytes).as_flattened())?;
    if end == UNFINISHED { file.sync_data() } else { Ok(()) }
}

/// Call it before each use of `path`. If it fails, lines repeat.
pub fn undo(path: &Path, context: &Context) {
    if context.is_after_rollback() && !context.remembers(UNDONE, path) {
        _ = cut(path, context);
        context.remember(UNDONE, path);
    }
}

/// The lines that it cuts off are kept with the user's
/// marks, since another program may have added some in the midst of a task.
fn cut(path: &Path, context: &Context) -> io::Result<()> {
    let Some((records, lineage)) = records_of(path, context) else { return Ok(()) };
    let Some(file) = if_there(File::options().write(true).open(&records))? else { return Ok(()) };
    // Other tasks of this attempt must not add to the log before it is cut.
    file.lock()?;
    context.outwait_earlier_attempts();
    let (len, bytes) = (length(path), fs::read(records)?);
    let numbers = Vec::from_iter(bytes.as_chunks().0.iter().map(|&it| u64::from_le_bytes(it)));
    // A power cut can leave zeros in place of a last record that was not synced.
    let all = Vec::from_iter(numbers.as_chunks().0.iter().copied().filter(|&it| it != [0; 4]));
    if all.iter().any(|it| it[0] == u64::from(lineage.attempt)) {
        return Ok(());
    }
    context.confirm(Duration::ZERO)?;
    let own_until = file.metadata()?.modified()? + WRITE_DELAY_MAX;
    let is_own =
        |_: &u64| path.metadata().and_then(|it| it.modified()).is_ok_and(|it| it <= own_until);
    if let Some(start) = start_of_undone(&all, context.committed(), len).filter(is_own) {
        let mut log = File::options().read(true).write(true).open(path)?;
        let kept = log.seek(SeekFrom::Start(if start == ABSENT { 0 } else { start }))?;
        if kept < len {
            let marks =
                path.parent().and_then(stores::store_of_marks).ok_or(ErrorKind::NotFound)?;
            let aside = marks.join("cut").join(path.strip_prefix("/").unwrap_or(path));
            DirBuilder::new().recursive(true).mode(0o700).create(aside.with_file_name(""))?;
            let mut copy = File::options().append(true).create(true).open(aside)?;
            io::copy(&mut log, &mut copy).and_then(|_| copy.sync_data())?;
            log.set_len(kept).and_then(|()| log.sync_data())?;
        }
        // A header is often written only if the log is missing.
        (start == ABSENT).then(|| fs::remove_file(path)).transpose()?;
    }
    file.set_len(0).and_then(|()| file.sync_data())
}

/// How long a log of this length was before the tasks that are not `committed`, unless something
/// else has added to it since.
fn start_of_undone(all: &[Record], committed: u64, len: u64) -> Option<u64> {
    let undone = &all[all.iter().position(|it| it[1] >= committed)?..];
    let number = |len| if len == ABSENT { 0 } else { len };
    // For each first length, how many tasks are unfinished, and the furthest that another got.
    let mut spans = BTreeMap::<u64, (i64, u64)>::new();
    for &[_, _, start, end] in undone {
        let (unfinished, furthest) = spans.entry(number(start)).or_default();
        *unfinished += if end == UNFINISHED { 1 } else { -1 };
        *furthest = number(if end == UNFINISHED { start } else { end }).max(*furthest);
    }
    let first = *spans.keys().next()?;
    let covered = spans.iter().try_fold(first, |covered, (&start, &(unfinished, furthest))| {
        (start <= covered).then(|| covered.max(if unfinished > 0 { len } else { furthest }))
    })?;
    let is_alone = covered >= len && undone.iter().all(|it| it[1] >= committed);
    let was_absent = undone.iter().any(|it| it[2] == ABSENT);
    (is_alone && first <= len && len != ABSENT).then_some(if was_absent { ABSENT } else { first })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_end_that_undone_tasks_account_for_is_cut() {
        let begun = |block, start| [7, block, start, UNFINISHED];
        let ended = |block, start, end| [7, block, start, end];
        let first = [begun(1, ABSENT), ended(1, ABSENT, 10)];
        let cases: [(&[Record], u64, Option<u64>); 9] = [
            (&[], 10, None),
            (&[begun(2, 10)], 15, Some(10)),
            (&[begun(2, 10), ended(2, 10, 15)], 15, Some(10)),
            (&[begun(2, 10), begun(2, 12), ended(2, 10, 14), ended(2, 12, 15)], 15, Some(10)),
            (&[begun(2, 10), begun(2, 10), ended(2, 10, 14)], 15, Some(10)),
            // Something else has added after a task, or between two.
            (&[begun(2, 10), ended(2, 10, 15)], 20, None),
            (&[begun(2, 10), ended(2, 10, 15), begun(3, 18)], 20, None),
            // A committed task has added later.
            (&[begun(2, 10), begun(1, 12), ended(1, 12, 15)], 15, None),
            // The log has been emptied.
            (&[begun(2, 10)], 0, None),
        ];
        for (later, len, wanted) in cases {
            assert_eq!(start_of_undone(&[&first, later].concat(), 2, len), wanted, "{later:?}");
        }
        assert_eq!(start_of_undone(&first, 1, 10), Some(ABSENT));
    }
}
