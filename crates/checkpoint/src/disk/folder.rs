//! A real folder.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{major, minor, statvfs};
use xxhash_rust::xxh3::xxh3_64;

use super::blocks::evict;
use super::file::OpenFile;
use super::{Disk, ReadBack};

/// A [`Disk`] on the file system. Large files bypass the page cache where that is possible: it
/// takes less CPU, and leaves no backlog of dirty pages for other users of the disk to wait behind.
#[derive(Clone, Debug)]
pub struct Folder {
    path: PathBuf,
}

impl Folder {
    /// The folder at `path`, which is made when the first file is.
    pub fn new(path: &Path) -> Self {
        Self { path: path.to_owned() }
    }
}

/// Makes a folder and its missing parents, durably.
fn create_folder(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    fs::create_dir_all(&path)?;
    sync_parents(&path)
}

/// A file is lost with any folder above it whose own name is not durable.
pub(crate) fn sync_parents(path: &Path) -> io::Result<()> {
    let sync = |parent| File::open(parent).and_then(|parent| parent.sync_all());
    path.ancestors().skip(1).try_for_each(|parent| unless_untouched(sync(parent)))
}

/// A folder that we may not open or sync is not one that we have just changed.
fn unless_untouched(synced: io::Result<()>) -> io::Result<()> {
    use io::ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem, Unsupported};
    synced.or_else(|error| match error.kind() {
        PermissionDenied | ReadOnlyFilesystem | InvalidInput | Unsupported => Ok(()),
        _ => Err(error),
    })
}

/// What all machines call the file system on this device, if it is a shared one.
fn server_of<'a>(mounts: &'a str, device: &str) -> Option<&'a str> {
    let line = mounts.lines().find(|line| line.split(' ').nth(2) == Some(device))?;
    let mut words = line.split_once(" - ")?.1.split(' ');
    match (words.next()?, words.next()?) {
        ("gpfs" | "beegfs" | "cifs" | "smb3", source) => Some(source),
        (_, source) => source.split_once(":/").map(|(server, _)| server),
    }
}

impl Disk for Folder {
    type File = OpenFile;

    fn list(&self) -> io::Result<Vec<String>> {
        let entries = match fs::read_dir(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?,
        };
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn space(&self) -> Option<(u64, u64)> {
        let stats = statvfs(&self.path).ok().filter(|stats| stats.f_blocks > 0)?;
        let bytes = |blocks: u64| blocks.saturating_mul(stats.f_frsize);
        Some((bytes(stats.f_bavail), bytes(stats.f_blocks)))
    }

    fn file_system(&self) -> Option<u64> {
        let device = fs::metadata(&self.path).ok()?.dev();
        let device = format!("{}:{}", major(device), minor(device));
        let mounts = fs::read("/proc/self/mountinfo").unwrap_or_default();
        let name = match server_of(&String::from_utf8_lossy(&mounts), &device) {
            Some(server) => server.to_owned(),
            None => fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()? + &device,
        };
        Some(xxh3_64(name.as_bytes()))
    }

    fn create(&self, name: &str) -> io::Result<OpenFile> {
        if !self.path.is_dir() {
            create_folder(&self.path)?;
        }
        let mut options = File::options();
        options.read(true).write(true).create(true).truncate(true);
        Ok(OpenFile::new(options.open(self.path.join(name))?, 0))
    }

    fn append(&self, file: &mut OpenFile, bytes: &[u8]) -> io::Result<()> {
        file.append(bytes)
    }

    fn end_writing(&self, file: &mut OpenFile) -> io::Result<()> {
        file.end_writing()
    }

    fn sync(&self, file: &mut OpenFile) -> io::Result<()> {
        file.end_writing()?;
        file.file.sync_data()
    }

    fn read_back(&self, file: &mut OpenFile) -> Option<ReadBack> {
        file.read_back()
    }

    fn is_vouched_for(&self, name: &str, read: &ReadBack) -> bool {
        File::open(self.path.join(name)).is_ok_and(|file| read.vouches_for(&file))
    }

    fn open(&self, name: &str) -> io::Result<(OpenFile, u64)> {
        let file = File::open(self.path.join(name))?;
        let len = file.metadata()?.len();
        Ok((OpenFile::new(file, len), len))
    }

    fn read_at(&self, file: &mut OpenFile, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        file.read_at(offset, bytes)
    }

    fn evict(&self, file: &OpenFile) {
        evict(&file.file);
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path.join(from), self.path.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn sync_folder(&self) -> io::Result<()> {
        File::open(&self.path)?.sync_all()
    }
}

#[cfg(test)]
mod tests {
    use rustix::io::Errno;

    #[test]
    fn a_full_disk_fails_the_sync_of_a_parent_and_a_closed_folder_does_not() {
        let passes = |error: Errno| super::unless_untouched(Err(error.into())).is_ok();
        assert_eq!([Errno::NOSPC, Errno::DQUOT, Errno::STALE, Errno::IO].map(passes), [false; 4]);
        assert_eq!([Errno::ACCESS, Errno::ROFS, Errno::INVAL].map(passes), [true; 3]);
    }

    #[test]
    fn a_shared_file_system_is_known_by_its_server() {
        let mounts = "29 1 8:1 / / rw - ext4 /dev/sda1 rw\n\
                      31 29 0:52 / /home rw shared:7 - nfs4 files:/export/home rw\n\
                      32 29 0:53 / /scratch rw - gpfs scratch rw\n";
        let servers = ["8:1", "0:52", "0:53"].map(|device| super::server_of(mounts, device));
        assert_eq!(servers, [None, Some("files"), Some("scratch")]);
    }
}
