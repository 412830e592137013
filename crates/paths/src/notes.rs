//! Small facts about paths, which every machine that sees a path sees too.
//!
//! A note is a symbolic link whose target is a few numbers, so one call makes it whole.

use std::fs::{self, DirBuilder};
use std::io::{self, Read, Seek};
use std::os::unix::fs::{DirBuilderExt, symlink};
use std::path::{Path, PathBuf};

use crate::stores::name_for;
use crate::unobserved;

/// The kind of note by which a job's tasks and its script say where they have first read a path.
pub const READ: &str = "read";
/// The same for where they have first added to it.
pub const LOG: &str = "log";
/// Stands for the attempt in such a note of the script's, which holds in all of them.
pub const OF_SCRIPT: u64 = u64::MAX;

/// So many of a log's first bytes show whether it is text.
const HEAD_BYTES: u64 = 4096;
/// So many of its last bytes are searched for a torn end.
const TORN_BYTES_MAX: u64 = 64 << 10;

/// Fails, with the remedy, if a file that is added to holds binary records, whose repeats nobody
/// would notice. Otherwise says whether that answer is final. Compressed logs pass by their names.
pub fn check_log(path: &Path) -> Result<bool, String> {
    let is_packed = ["gz", "bz2", "xz"].iter().any(|it| path.extension() == Some(it.as_ref()));
    let mut head = Vec::new();
    if !is_packed && path.is_file() {
        _ = unobserved(|| fs::File::open(path)?.take(HEAD_BYTES).read_to_end(&mut head));
    }
    if !is_text(&head) {
        return Err(format!(
            "appends to `{}`, which is not text, and work that is run again would add its records \
             twice. Write a file for each step, or use `job.output`",
            path.display()
        ));
    }
    Ok(is_packed || head.len() as u64 == HEAD_BYTES)
}

/// Cuts off the zeros that a power cut leaves at the end of a text log, in place of lines that were
/// not synced. Call it before work that is run again adds to the log.
pub fn trim_torn_end(path: &Path) {
    let trim = || {
        let mut file = fs::File::options().read(true).write(true).open(path)?;
        // Another task may be about to add to what it has trimmed.
        file.lock()?;
        let (start, mut tail) = (file.metadata()?.len().saturating_sub(TORN_BYTES_MAX), Vec::new());
        file.seek(io::SeekFrom::Start(start)).and_then(|_| file.read_to_end(&mut tail))?;
        let kept = tail.iter().rposition(|&it| it != 0).map_or(0, |last| last + 1);
        let is_torn = kept < tail.len() && is_text(&tail[..kept]);
        if is_torn { file.set_len(start + kept as u64) } else { io::Result::Ok(()) }
    };
    _ = unobserved(|| path.is_file().then(trim));
}

/// Text in any 8-bit encoding has no control bytes but those from bell to return, and escape.
fn is_text(bytes: &[u8]) -> bool {
    !bytes.iter().any(|it| matches!(it, 0..=6 | 14..=26 | 28..=31))
}

/// The place of one note.
pub struct Note(PathBuf);

impl Note {
    /// The note of this `kind` about `path`, among those in `folder`.
    pub fn new(folder: &Path, kind: &str, path: &Path) -> Self {
        Self(folder.join(kind).join(name_for(path)))
    }

    /// Its numbers, if it is there and has so many.
    pub fn get<const N: usize>(&self) -> Option<[u64; N]> {
        let text = self.0.read_link().ok()?;
        let numbers = text.to_str()?.split(' ').map(|it| it.parse().ok());
        numbers.collect::<Option<Vec<_>>>()?.try_into().ok()
    }

    /// Makes it, in place of any other.
    pub fn set(&self, numbers: &[u64]) -> io::Result<()> {
        let text = Vec::from_iter(numbers.iter().map(u64::to_string)).join(" ");
        symlink(&text, &self.0).or_else(|_| {
            self.remove();
            DirBuilder::new().recursive(true).mode(0o700).create(self.0.with_file_name(""))?;
            crate::stores::unless(io::ErrorKind::AlreadyExists, symlink(&text, &self.0))
        })
    }

    /// The same, and puts it on disk.
    pub fn save(&self, numbers: &[u64]) -> io::Result<()> {
        self.set(numbers)?;
        self.0.parent().map_or(Ok(()), stencil_durable::sync_if_stored)
    }

    /// Removes it, if it is there.
    pub fn remove(&self) {
        _ = fs::remove_file(&self.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_has_its_last_numbers_and_a_damaged_one_has_none() {
        let folder = tempfile::tempdir().unwrap();
        let note = Note::new(&folder.path().join("store"), READ, "/a".as_ref());
        note.set(&[1, 2]).and_then(|()| note.save(&[3, u64::MAX])).unwrap();
        assert_eq!((note.get(), note.get::<3>()), (Some([3, u64::MAX]), None));
        note.remove();
        symlink("3 x", &note.0).unwrap();
        assert_eq!(note.get::<2>(), None);
    }
}

#[cfg(test)]
mod torn_ends {
    #[test]
    fn only_zeros_that_follow_text_are_cut_off() {
        let path = std::env::temp_dir().join(format!("stencil-torn-{}", std::process::id()));
        let cases: [(&[u8], &[u8]); 4] = [
            (b"a\n\0\0", b"a\n"),
            (b"\0\0", b""),
            (b"a\n", b"a\n"),
            (b"\x1f\x8b\0", b"\x1f\x8b\0"),
        ];
        for (found, left) in cases {
            std::fs::write(&path, found).unwrap();
            super::trim_torn_end(&path);
            assert_eq!(std::fs::read(&path).unwrap(), left);
        }
        std::fs::remove_file(path).unwrap();
    }
}
