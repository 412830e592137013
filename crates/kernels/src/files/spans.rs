//! Notes of which bytes each task has added to a file, so that a rollback cuts off those and no
//! others (`journal/undoing-appends.md`). A partition has one list for each file in each generation.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use stencil_durable::{Draft, seal, unseal};
use stencil_model::{PartitionId, Serial};
use stencil_paths::stores::if_there;

use super::copy::damaged;

/// Begins the name of a list.
pub const PREFIX: &str = "spans-";

/// Where a file ended before a task added to it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Start {
    Absent,
    At(u64),
    /// The C library has written to a stream that was open already, and only then was that seen.
    Unseen,
}

/// The bytes that a task is known to have added itself.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Count {
    pub len: u64,
    /// False if it may have added more, as through a program's standard output.
    pub is_exact: bool,
}

#[derive(Serialize, Deserialize)]
enum Record {
    Of(OsString, PartitionId),
    Began(Serial, Start),
    Ended(u64, Option<SystemTime>, Count),
    /// The file's time as the span began.
    Found(SystemTime),
}

impl Record {
    fn sealed(&self) -> io::Result<Vec<u8>> {
        Ok(seal(&postcard::to_stdvec(self).map_err(io::Error::other)?))
    }
}

/// The span of a task that may still add to its file.
pub struct OpenSpan(PathBuf);

impl OpenSpan {
    /// Notes durably that a task begins to add to `path`. `gated` is the task's way to the `list`.
    pub fn begin(
        (list, gated): (&Path, &Path),
        path: &Path,
        (serial, partition): (Serial, PartitionId),
        start: Start,
    ) -> io::Result<Self> {
        let mut began = Record::Began(serial, start).sealed()?;
        if let (Start::At(_), Ok(time)) = (start, path.metadata().and_then(|it| it.modified())) {
            began.extend(Record::Found(time).sealed()?);
        }
        if let Some(mut file) = if_there(File::options().append(true).open(gated))? {
            file.write_all(&began)?;
            file.sync_data()?;
        } else {
            let draft = Draft::new(gated, 0o600)?;
            let head = Record::Of(path.into(), partition).sealed()?;
            draft.file().write_all(&[head, began].concat())?;
            draft.replace()?;
        }
        Ok(Self(list.into()))
    }

    /// If this note is lost, the span reaches to the end of the file, as a killed task's does.
    pub fn end(self, path: &Path, count: Count) {
        let status = path.metadata().ok();
        let (len, time) = status.map_or((0, None), |it| (it.len(), it.modified().ok()));
        let add = |record: Vec<u8>| File::options().append(true).open(&self.0)?.write_all(&record);
        _ = Record::Ended(len, time, count).sealed().and_then(add);
    }
}

/// What one task has added.
#[derive(Clone, Copy)]
pub struct Span {
    pub serial: Serial,
    partition: PartitionId,
    start: Start,
    /// The file's time then, if that is known.
    found: Option<SystemTime>,
    /// The file's length and time after the task, if that has ended.
    end: Option<(u64, Option<SystemTime>)>,
    count: Count,
}

impl Span {
    /// Whether its process could add more without asking first.
    pub fn has_writer(&self) -> bool {
        self.end.is_none() || self.start == Start::Unseen
    }

    fn until(&self) -> Option<u64> {
        self.end.map(|it| it.0)
    }

    /// One that began unseen is taken to begin where the one before it ended.
    fn offset(&self, all: &[Self]) -> Option<u64> {
        match self.start {
            Start::Absent => Some(0),
            Start::At(len) => Some(len),
            Start::Unseen => {
                let earlier = all.iter().filter(|it| it.serial < self.serial);
                earlier.max_by_key(|it| (it.serial, it.until()))?.until()
            }
        }
    }
}

/// Reads a list, as far as it is whole. The bytes of any further spans are then not accounted for.
pub fn read(list: &Path) -> io::Result<(PathBuf, Vec<Span>)> {
    let bytes = fs::read(list)?;
    let mut rest = &bytes[..];
    let mut records = std::iter::from_fn(|| postcard::from_bytes(unseal(&mut rest)?).ok());
    let Some(Record::Of(path, partition)) = records.next() else { return Err(damaged(list)) };
    let mut spans = Vec::new();
    for record in records {
        match (record, spans.last_mut()) {
            (Record::Began(serial, start), _) => {
                let (found, end, count) = Default::default();
                spans.push(Span { serial, partition, start, found, end, count });
            }
            (Record::Found(time), Some(it)) => it.found = Some(time),
            (Record::Ended(len, time, count), Some(it)) => {
                (it.end, it.count) = (Some((len, time)), count)
            }
            _ => return Err(damaged(list)),
        }
    }
    Ok((path.into(), spans))
}

/// The time that a file had before these spans added to its first `len` bytes.
pub fn time_at(undone: &[Span], len: u64) -> Option<SystemTime> {
    undone.iter().filter(|it| it.start == Start::At(len)).filter_map(|it| it.found).min()
}

/// Whose bytes a file ends with.
#[derive(Debug, PartialEq, Eq)]
pub enum Tail {
    /// It holds none of the tasks that are undone.
    Clean,
    /// Theirs lie among others.
    Mixed,
    /// All are theirs from an offset on. With none, they have made the file.
    Theirs {
        from: Option<u64>,
        /// False if some of those bytes could also be someone else's.
        is_certain: bool,
    },
}

/// Judges a file of this length, given the spans to undo and `all` that are known. `modified` is its
/// time, unless something else than an addition may have set that.
pub fn tail(undone: &[Span], all: &[Span], len: u64, modified: Option<SystemTime>) -> Tail {
    let Some(first) = undone.iter().min_by_key(|it| it.serial) else { return Tail::Clean };
    let placed = undone.iter().map(|it| Some((it.offset(all)?, it)));
    let Some(mut placed) = placed.collect::<Option<Vec<_>>>() else { return Tail::Mixed };
    placed.sort_by_key(|(from, it)| (*from, it.end.is_none()));
    let is_new = undone.iter().any(|it| it.serial == first.serial && it.start == Start::Absent);
    let is_idle = placed.iter().all(|(from, it)| it.until().is_some_and(|until| until <= *from));
    if (is_idle || first.offset(all) >= Some(len)) && !(is_new && len == 0) {
        return Tail::Clean;
    }
    let from = placed[0].0;
    // A partition that lagged may have added its saved lines after another's unsaved ones.
    let saved = all.iter().filter(|it| it.serial < first.serial);
    let mut others = saved.filter(|it| undone.iter().any(|own| own.partition != it.partition));
    if others.any(|it| it.until().is_some_and(|until| from < until && until <= len)) {
        return Tail::Mixed;
    }
    let reach = placed.iter().fold(from, |reach, (from, it)| match *from <= reach {
        true => reach.max(it.until().unwrap_or(len)),
        false => reach,
    });
    let is_counted = undone.iter().map(|it| it.count.len).sum::<u64>() >= len.saturating_sub(from);
    if reach != len || (!is_counted && undone.iter().all(|it| it.count.is_exact)) {
        return Tail::Mixed;
    }
    let is_as_left = modified.is_none() || undone.iter().any(|it| it.end == Some((len, modified)));
    Tail::Theirs { from: (!is_new).then_some(from), is_certain: is_counted && is_as_left }
}

#[cfg(test)]
mod tests {
    use super::Start::*;
    use super::*;

    fn span(block: u64, partition: u32, start: Start, until: Option<u64>) -> Span {
        let (serial, partition) = (Serial { block, launch: 0 }, PartitionId(partition));
        let count = match (start, until) {
            (Unseen, _) | (_, None) => Count::default(),
            (At(from), Some(until)) => Count { len: until - from, is_exact: true },
            (Absent, Some(len)) => Count { len, is_exact: true },
        };
        Span { serial, partition, start, found: None, end: until.map(|it| (it, None)), count }
    }

    #[test]
    fn a_tail_is_cut_only_if_the_undone_tasks_account_for_all_of_it() {
        let theirs = |from, is_certain| Tail::Theirs { from, is_certain };
        let first = span(5, 0, At(2), Some(4));
        let cases = [
            (vec![first, span(6, 0, At(4), Some(9))], 9, theirs(Some(2), true)),
            (vec![first, span(6, 0, At(4), None)], 9, theirs(Some(2), false)),
            (vec![first, span(6, 0, At(4), None)], 4, theirs(Some(2), true)),
            (vec![first, span(6, 0, Unseen, Some(9))], 9, theirs(Some(2), false)),
            (vec![span(5, 0, Absent, Some(4)), span(5, 1, At(2), Some(6))], 6, theirs(None, true)),
            (vec![first], 2, Tail::Clean),
            (vec![Span { count: Count { len: 1, is_exact: true }, ..first }], 4, Tail::Mixed),
            (vec![first], 5, Tail::Mixed),
            (vec![first, span(6, 0, At(5), Some(9))], 9, Tail::Mixed),
            (vec![span(5, 0, Unseen, Some(9))], 9, Tail::Mixed),
            (vec![span(4, 1, At(3), Some(4)), first], 4, Tail::Mixed),
            // The file was emptied before the checkpoint.
            (vec![span(3, 0, At(3), Some(4)), first], 4, theirs(Some(2), true)),
        ];
        for (index, (all, len, wanted)) in cases.into_iter().enumerate() {
            let undone = Vec::from_iter(all.iter().copied().filter(|it| it.serial.block >= 5));
            assert_eq!(tail(&undone, &all, len, None), wanted, "case {index}");
        }
    }
}
