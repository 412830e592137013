//! Drops what a rerun adds to a log again (`journal/putting-the-drivers-files-back.md`).
//!
//! A log is not put back, since other programs may have added to it, and its lines may differ in each
//! run. Only new bytes go, and only those that the log already has in the same order.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use stencil_paths::Reading;

use super::marks::{ABSENT, Stores, load_words, save_words};

/// So many new bytes are compared at once. A log that has gained more keeps them all.
const COMPARED_BYTES_MAX: u64 = 256 << 20;
/// A rerun may leave out a header of up to so many bytes, which only a new file gets.
const HEADER_BYTES_MAX: u64 = 64 << 10;
const PERIOD: Duration = Duration::from_millis(250);

/// The logs to which this driver may add what earlier ones did.
#[derive(Debug, Default)]
pub(super) struct Repeats {
    logs: BTreeMap<String, Repeat>,
    compared: Option<Instant>,
    has_ended: bool,
}

impl Repeats {
    /// Follows a log that had `len` bytes at this moment of an earlier run, and has `found_len`.
    pub fn begin(&mut self, path: &str, len: u64, found_len: u64, stores: &Stores) {
        self.logs.remove(path);
        let file = stores.file_for(path).filter(|_| !self.has_ended && found_len != ABSENT);
        let Some(note) = file.map(|it| it.with_extension("repeat")) else { return };
        let found_len = Repeat::complete_earlier(path, found_len, note.clone());
        if len < found_len && note.parent().is_some_and(|it| stores.make(it).is_ok()) {
            self.logs.extend(Repeat::begin(path, len, found_len, note).map(|it| (path.into(), it)));
        }
    }

    /// Keeps all further lines, since the script may leave out those that it would repeat.
    pub fn end(&mut self) {
        self.forget(|_| true);
        self.has_ended = true;
    }

    pub fn forget(&mut self, is_over: impl Fn(&str) -> bool) {
        let over = self.logs.extract_if(.., |path, _| is_over(path));
        over.for_each(|it| _ = fs::remove_file(it.1.note));
    }

    pub fn is_due(&self) -> bool {
        !self.logs.is_empty() && self.compared.is_none_or(|it| it.elapsed() > PERIOD)
    }

    /// Drops the repeated bytes, and returns the logs that have come to be as after an unbroken run.
    pub fn compare(&mut self, is_shared: impl Fn(&str) -> bool) -> Vec<String> {
        self.compared = Some(Instant::now());
        let ended = self.logs.extract_if(.., |path, it| is_shared(path) || !it.compare(path));
        let ended = ended.inspect(|it| _ = fs::remove_file(&it.1.note));
        ended.filter(|it| it.1.is_whole()).map(|it| it.0).collect()
    }

    pub fn unbroken_lens(&self) -> Vec<(String, u64)> {
        self.logs.iter().map(|(path, it)| (path.clone(), it.next)).collect()
    }
}

/// The part of a log that earlier drivers added, and that this one has yet to add again.
#[derive(Debug)]
struct Repeat {
    inode: u64,
    next: u64,
    /// This driver's bytes begin here.
    end: u64,
    has_differed: bool,
    /// Where the next driver finds these numbers.
    note: PathBuf,
}

impl Repeat {
    fn begin(path: &str, len: u64, found_len: u64, note: PathBuf) -> Option<Self> {
        let inode = fs::metadata(path).ok()?.ino();
        let repeat = Self { inode, next: len, end: found_len, has_differed: false, note };
        repeat.save().ok().map(|()| repeat)
    }

    /// Drops what a rerun had repeated in the first `len` bytes when it died. Returns how many remain.
    fn complete_earlier(path: &str, len: u64, note: PathBuf) -> u64 {
        let Some([inode, next, end]) = load_words(&note) else { return len };
        let mut earlier = Self { inode, next, end, has_differed: false, note };
        len - earlier.drop_within(path, len).unwrap_or(0)
    }

    fn save(&self) -> io::Result<()> {
        save_words(&[self.inode, self.next, self.end], &self.note)
    }

    /// Whether all of the earlier bytes have been repeated, and dropped.
    fn is_whole(&self) -> bool {
        self.next == self.end
    }

    /// Drops the new bytes that repeat earlier ones. Returns whether more may follow.
    fn compare(&mut self, path: &str) -> bool {
        self.drop_within(path, u64::MAX).is_ok() && !self.has_differed && !self.is_whole()
    }

    fn drop_within(&mut self, path: &str, len_max: u64) -> io::Result<u64> {
        let status = fs::metadata(path)?;
        let gained = status.len().checked_sub(self.end).filter(|&it| it <= COMPARED_BYTES_MAX);
        let gained = gained.filter(|_| status.ino() == self.inode).ok_or(io::ErrorKind::Other)?;
        if gained == 0 {
            return Ok(0);
        }
        let file = Reading::open(path.as_ref())?;
        let read = |from, len| {
            let mut bytes = vec![0; len as usize];
            file.read_exact_at(&mut bytes, from).map(|()| bytes)
        };
        let old = read(self.next, (self.end - self.next).min(gained + HEADER_BYTES_MAX))?;
        let all = read(self.end, gained)?;
        let new = &all[..gained.min(len_max.saturating_sub(self.end)) as usize];
        let header = if self.next == 0 { header_len(&old, new) } else { 0 };
        let alike = repeated_len(&old[header..], new);
        if alike > 0 {
            let file = Reading::from(File::options().read(true).append(true).open(path)?);
            // Something else may be adding to it just now.
            if file.metadata()?.len() != status.len() {
                return Ok(0);
            }
            file.set_len(self.end).and_then(|()| (&*file).write_all(&all[alike..]))?;
            self.next += (header + alike) as u64;
            self.save()?;
        }
        self.has_differed = alike < new.len();
        Ok(alike as u64)
    }
}

/// How many bytes at the start of `old` are lines that `new` leaves out.
fn header_len(old: &[u8], new: &[u8]) -> usize {
    let ends = old.iter().take(HEADER_BYTES_MAX as usize).enumerate().filter(|it| *it.1 == b'\n');
    let mut starts = [0].into_iter().chain(ends.map(|it| it.0 + 1));
    let has_line = |&at: &usize| {
        let len = repeated_len(&old[at..], new);
        len > 0 && (at == 0 || new[..len].contains(&b'\n') && is_text(&old[..at + len]))
    };
    starts.find(has_line).unwrap_or(0)
}

/// How many bytes at the start of `new` repeat `old`. If the two part ways, only whole lines count.
fn repeated_len(old: &[u8], new: &[u8]) -> usize {
    let alike = old.iter().zip(new).take_while(|(a, b)| a == b).count();
    if alike == old.len().min(new.len()) {
        return alike;
    }
    let lines = new[..alike].iter().rposition(|&it| it == b'\n').map_or(0, |it| it + 1);
    if is_text(old) && is_text(new) { lines } else { 0 }
}

/// It may end within a character.
fn is_text(bytes: &[u8]) -> bool {
    !bytes.contains(&0) && str::from_utf8(bytes).err().is_none_or(|it| it.error_len().is_none())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_the_log_has_already_is_dropped() {
        type Bytes = &'static [u8];
        let cases: [(Bytes, &[Bytes], Bytes); 7] = [
            (b"0\n1\n", &[b"0\n", b"1\n2\n"], b"0\n1\n2\n"),
            (b"step\n0\n1", &[b"0\n10\n"], b"step\n0\n10\n"),
            (b"xx", &[b"x", b"x", b"x"], b"xxx"),
            (b"0\n1\nnote\n", &[b"0\n1\n2\n"], b"0\n1\nnote\n2\n"),
            (b"9:01 a\n", &[b"9:02 a\n"], b"9:01 a\n9:02 a\n"),
            (b"\0\n\x01", &[b"\0\n\x02"], b"\0\n\x01\0\n\x02"),
            (b"a\nb\n", &[b"c\n", b"a\n"], b"a\nb\nc\na\n"),
        ];
        for (earlier, additions, wanted) in cases {
            let folder = tempfile::tempdir().unwrap();
            let path = folder.path().join("log").display().to_string();
            fs::write(&path, earlier).unwrap();
            let mut repeat =
                Repeat::begin(&path, 0, earlier.len() as u64, folder.path().join("note"));
            for bytes in additions {
                File::options().append(true).open(&path).unwrap().write_all(bytes).unwrap();
                repeat.take_if(|it| !it.compare(&path));
            }
            assert_eq!(fs::read(path).unwrap(), wanted);
        }
    }
}
