//! The little that a store needs from a file system.

mod blocks;
mod file;
mod folder;
mod read_behind;

use std::io;

pub(crate) use self::blocks::BLOCK_BYTES;
pub use self::folder::Folder;
pub(crate) use self::folder::sync_parents;
pub use self::read_behind::ReadBack;

/// One flat folder of files. A loss of power may undo any write that [`Disk::sync`] has not
/// covered, and any creation, renaming or removal that [`Disk::sync_folder`] has not.
pub trait Disk {
    /// An open file. It outlives its name.
    type File;

    /// The names of all files.
    fn list(&self) -> io::Result<Vec<String>>;
    /// How many bytes are free, and how many the disk has in all, if it says.
    fn space(&self) -> Option<(u64, u64)>;
    /// A number that folders on one file system share, and no others, if it is known.
    fn file_system(&self) -> Option<u64> {
        None
    }
    /// Makes an empty file to append to, in place of any of that name.
    fn create(&self, name: &str) -> io::Result<Self::File>;
    /// Adds bytes at the end of a file that was created and not yet synced.
    fn append(&self, file: &mut Self::File, bytes: &[u8]) -> io::Result<()>;
    /// Hints that nothing more will be appended, and that a sync will follow.
    fn end_writing(&self, _file: &mut Self::File) -> io::Result<()> {
        Ok(())
    }
    /// Makes a file's contents durable.
    fn sync(&self, file: &mut Self::File) -> io::Result<()>;
    /// For a file that was just synced, evidence that all of it was read back from the medium as it
    /// was written, if it was.
    fn read_back(&self, _file: &mut Self::File) -> Option<ReadBack> {
        None
    }
    /// Whether that evidence is recent, and nothing has changed or replaced the file since.
    fn is_vouched_for(&self, _name: &str, _read: &ReadBack) -> bool {
        false
    }
    /// Opens a file to read, and gives its length.
    fn open(&self, name: &str) -> io::Result<(Self::File, u64)>;
    /// Fills `bytes` from this offset.
    fn read_at(&self, file: &mut Self::File, offset: u64, bytes: &mut [u8]) -> io::Result<()>;
    /// Hints that the next read of this file should come from the medium, and not from a cache.
    fn evict(&self, _file: &Self::File) {}
    /// Renames a file in one step, in place of any called `to`.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Removes a file.
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Makes the folder's names durable.
    fn sync_folder(&self) -> io::Result<()>;
}
