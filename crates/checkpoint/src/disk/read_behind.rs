//! Reads a large file back from the medium while it is written, so that a save need not wait for
//! that afterwards (`journal/cheap-saves.md`).
//!
//! This never fails a write. If anything is amiss there is no [`ReadBack`], and the copy is read
//! whole before it counts, which finds and reports any damage.

use std::fs::File;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::time::{Duration, Instant, SystemTime};

use xxhash_rust::xxh3::xxh3_64;

use super::blocks::{BLOCK_BYTES, Block, evict};

/// A medium can rot with no change to a file's stamp, so a reading counts only for this long.
const TRUST_MAX: Duration = Duration::from_secs(30);
/// While its checkpoint waits for other copies, a reading of this age is repeated (`journal/fresh-readings.md`).
const RENEWAL_AGE: Duration = Duration::from_secs(22);
/// File systems keep times at least this finely.
const TIME_GRAIN_MAX: Duration = Duration::from_secs(2);

/// What changes when a file is written, cut short or replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Stamp {
    inode: u64,
    len: u64,
    modified: SystemTime,
}

impl Stamp {
    fn of(file: &File) -> Option<Self> {
        let status = file.metadata().ok()?;
        Some(Self { inode: status.ino(), len: status.len(), modified: status.modified().ok()? })
    }
}

/// Evidence that the medium gave back every byte that was written to a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadBack {
    stamp: Stamp,
    ended: Instant,
}

impl ReadBack {
    /// Whether it is recent, and is of this file, which nothing has changed since.
    pub(super) fn vouches_for(&self, file: &File) -> bool {
        self.ended.elapsed() < TRUST_MAX && Stamp::of(file) == Some(self.stamp)
    }

    /// When it ended, if it will soon be too old to count.
    pub(crate) fn aging_since(&self) -> Option<Instant> {
        Some(self.ended).filter(|it| it.elapsed() >= RENEWAL_AGE)
    }

    /// The evidence once the whole file has been read again, and found sound.
    pub(crate) fn renewed(self) -> Self {
        Self { ended: Instant::now(), ..self }
    }
}

/// A reading that has found no fault so far.
#[derive(Debug)]
pub(super) struct ReadBehind {
    /// As of the latest write.
    stamp: Stamp,
    /// How much has been read back.
    offset: u64,
    /// The hash of the tail, which is in the page cache until the file is synced.
    tail_hash: u64,
}

impl ReadBehind {
    /// For an empty file.
    pub fn begin(file: &File) -> Option<Self> {
        Some(Self { stamp: Stamp::of(file)?, offset: 0, tail_hash: xxh3_64(&[]) })
    }

    /// Whether nobody else has changed the file since the latest write.
    pub fn is_untouched(&self, file: &File) -> bool {
        Stamp::of(file) == Some(self.stamp)
    }

    /// Takes the bytes that were just written: a whole block, or else the tail.
    pub fn follow(mut self, file: &File, written: &[u8], is_direct: bool) -> Option<Self> {
        self.stamp = Stamp::of(file)?;
        if written.len() < BLOCK_BYTES {
            return Some(Self { tail_hash: xxh3_64(written), ..self });
        }
        let mut block = Block::new().ok().filter(|_| is_direct)?;
        file.read_exact_at(&mut block, self.offset).ok()?;
        self.offset += BLOCK_BYTES as u64;
        (block[..] == *written).then_some(self)
    }

    /// Reads the tail. The file must have been synced.
    pub fn finish(self, file: &File) -> Option<ReadBack> {
        // An earlier time shows any later write, even one in the same tick of the file system's clock.
        self.is_untouched(file).then_some(())?;
        file.set_modified(self.stamp.modified.checked_sub(TIME_GRAIN_MAX)?).ok()?;
        let stamp = Stamp::of(file)?;
        let mut tail = vec![0; self.stamp.len.checked_sub(self.offset)? as usize % BLOCK_BYTES];
        evict(file);
        file.read_exact_at(&mut tail, self.offset).ok()?;
        (xxh3_64(&tail) == self.tail_hash).then(|| ReadBack { stamp, ended: Instant::now() })
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    /// Reads behind a block and a tail of sevens, for which the medium has stored these.
    fn read_back(block: u8, tail: u8, is_direct: bool) -> Option<(File, ReadBack)> {
        let mut file = tempfile::tempfile().unwrap();
        let mut behind = ReadBehind::begin(&file).unwrap();
        for (stored, len) in [(block, BLOCK_BYTES), (tail, 100)] {
            file.write_all(&[vec![7; len - 1], vec![stored]].concat()).unwrap();
            behind = behind.follow(&file, &vec![7; len], is_direct)?;
        }
        behind.finish(&file).map(|read| (file, read))
    }

    #[test]
    fn bytes_that_differ_or_come_from_the_cache_are_no_evidence() {
        assert!(read_back(7, 7, true).is_some());
        assert!(read_back(6, 7, true).is_none());
        assert!(read_back(7, 6, true).is_none());
        assert!(read_back(7, 7, false).is_none());
    }

    #[test]
    fn evidence_ends_with_age_or_with_any_write() {
        let (file, read) = read_back(7, 7, true).unwrap();
        let aged = |age| ReadBack { ended: Instant::now() - age, ..read };
        assert!(aged(Duration::ZERO).vouches_for(&file));
        assert!(!aged(TRUST_MAX).vouches_for(&file));
        file.write_all_at(&[7], 0).unwrap();
        assert!(!aged(Duration::ZERO).vouches_for(&file));
    }

    impl ReadBack {
        pub(crate) fn aged(self, seconds: u64) -> Self {
            Self { ended: self.ended - Duration::from_secs(seconds), ..self }
        }
    }
}
