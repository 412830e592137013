//! Writes files that appear whole or not at all, and outlive a power cut.

use std::collections::BTreeSet;
use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use tempfile::{Builder, NamedTempFile};
use xxhash_rust::xxh3::xxh3_64;

/// A file that is written beside its target, and then takes that name. It is removed if it is dropped.
pub struct Draft {
    file: NamedTempFile,
    target: PathBuf,
}

impl Draft {
    /// Begins `TARGET.RANDOM.tmp`, so others may write the same target meanwhile.
    pub fn new(target: &Path, mode: u32) -> io::Result<Self> {
        let mut options = File::options();
        Self::open(target, (16, ".tmp"), options.create_new(true).mode(mode))
    }

    /// Begins `TARGET.new`, for the target's only writer. That reuses what a crash has left.
    pub fn of_only_writer(target: &Path) -> io::Result<Self> {
        Self::open(target, (0, "new"), File::options().create(true).truncate(true))
    }

    fn open(
        target: &Path,
        (random_len, suffix): (usize, &str),
        options: &mut OpenOptions,
    ) -> io::Result<Self> {
        let target = std::path::absolute(target)?;
        let mut prefix = target.file_name().ok_or(io::ErrorKind::InvalidFilename)?.to_owned();
        prefix.push(".");
        let mut name = Builder::new();
        name.prefix(&prefix).rand_bytes(random_len).suffix(suffix);
        let file = name.make_in(folder_of(&target), |path| options.write(true).open(path))?;
        Ok(Self { file, target })
    }

    /// Where to write.
    pub fn file(&self) -> &File {
        self.file.as_file()
    }

    /// Takes the target's place, durably.
    pub fn replace(self) -> io::Result<()> {
        let folder = folder_of(&self.target).to_owned();
        self.replace_without_syncing_folder()?;
        sync_folder(&folder)
    }

    /// The same, for a caller that writes many files, and then calls [`sync_folder`] once.
    pub fn replace_without_syncing_folder(self) -> io::Result<()> {
        self.file().sync_all()?;
        Ok(self.file.persist(&self.target).map(drop)?)
    }

    /// Like [`Self::replace`], but fails if the target exists.
    pub fn create(self) -> io::Result<()> {
        self.file().sync_all()?;
        self.file.persist_noclobber(&self.target)?;
        sync_folder(folder_of(&self.target))
    }
}

fn folder_of(target: &Path) -> &Path {
    target.parent().expect("it is absolute, and has a name")
}

/// Makes the names in a folder durable.
pub fn sync_folder(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

/// Makes durable what is at each of these absolute paths, and its name, or else that nothing is there.
pub fn sync_changes<'a>(paths: impl IntoIterator<Item = &'a Path>) -> io::Result<()> {
    let with_folders = BTreeSet::from_iter(paths.into_iter().flat_map(|it| it.ancestors().take(2)));
    with_folders.into_iter().rev().try_for_each(sync_if_stored)
}

/// Makes a file's contents durable, or a folder's. Anything else has none, and is left alone.
pub fn sync_if_stored(path: &Path) -> io::Result<()> {
    if path.symlink_metadata().is_ok_and(|it| !it.is_file() && !it.is_dir()) {
        return Ok(());
    }
    let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NONBLOCK;
    let open = |it: &Path| rustix::fs::open(it, flags, Mode::empty());
    let outcome = match open(path) {
        // One that cannot be read is reached only with the rest of its file system.
        Err(Errno::ACCESS) => {
            path.ancestors().find_map(|it| open(it).ok()).map_or(Ok(()), rustix::fs::syncfs)
        }
        opened => opened.and_then(|it| rustix::io::retry_on_intr(|| rustix::fs::fsync(&it))),
    };
    match outcome {
        // Nothing is there, or its file system has nothing to sync.
        Err(Errno::NOENT | Errno::NOTDIR | Errno::LOOP | Errno::NAMETOOLONG) => Ok(()),
        Err(Errno::INVAL | Errno::NOTSUP) => Ok(()),
        outcome => Ok(outcome?),
    }
}

/// A record with its length before it, and its checksum after it.
pub fn seal(record: &[u8]) -> Vec<u8> {
    [&(record.len() as u32).to_le_bytes()[..], record, &xxh3_64(record).to_le_bytes()].concat()
}

/// Takes a [sealed](seal) record from the front of `bytes`, if a whole one is there.
pub fn unseal<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (len, rest) = bytes.split_first_chunk()?;
    let (record, rest) = rest.split_at_checked(u32::from_le_bytes(*len) as usize)?;
    let (checksum, rest) = rest.split_first_chunk()?;
    *bytes = rest;
    (u64::from_le_bytes(*checksum) == xxh3_64(record)).then_some(record)
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn a_target_changes_only_when_it_is_replaced_and_no_draft_is_left() -> io::Result<()> {
        let folder = tempfile::tempdir()?;
        let target = folder.path().join("file");
        let with = |text: &str, draft: Draft| write!(draft.file(), "{text}").map(|()| draft);
        let found = || (std::fs::read(&target).unwrap(), folder.path().read_dir().unwrap().count());

        with("first", Draft::new(&target, 0o600)?)?.create()?;
        assert_eq!(target.metadata()?.mode() & 0o777, 0o600);
        let refusal = with("refused", Draft::new(&target, 0o600)?)?.create().unwrap_err();
        assert_eq!(refusal.kind(), io::ErrorKind::AlreadyExists);
        drop(with("dropped", Draft::new(&target, 0o600)?)?);
        assert_eq!(found(), ("first".into(), 1));

        std::mem::forget(with("left by a crash", Draft::of_only_writer(&target)?)?);
        with("second", Draft::of_only_writer(&target)?)?.replace()?;
        assert_eq!(found(), ("second".into(), 1));
        Ok(())
    }
}
