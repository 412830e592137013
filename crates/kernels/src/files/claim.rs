//! The right to make a file that is missing, which one process has at a time.
//!
//! It is a lock on a file beside that one, so other machines see it, and it ends with its process.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::{Path, PathBuf};

use super::stores::name_for;

pub struct Claim {
    lock: Option<(PathBuf, File)>,
    /// It stands in for the lock on this machine, where the file system has no locks.
    _socket: Option<UnixDatagram>,
}

impl Claim {
    /// `None` if another has it. Nobody waits.
    pub fn take(path: &Path) -> Option<Self> {
        let name = SocketAddr::from_abstract_name(format!("stencil-making-{}", name_for(path)));
        match name.and_then(|it| UnixDatagram::bind_addr(&it)) {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => None,
            socket => Self::lock(path, socket.ok()),
        }
    }

    fn lock(path: &Path, _socket: Option<UnixDatagram>) -> Option<Self> {
        let name = name_for(path.file_name().unwrap_or_default().as_ref());
        let place = path.with_file_name(format!(".stencil-making-{name}"));
        let mut options = File::options();
        options.write(true).create(true).custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK);
        let Ok(file) = options.open(&place) else { return Some(Self { lock: None, _socket }) };
        let inode = |status: io::Result<fs::Metadata>| status.ok().map(|it| it.ino());
        let is_taken = match file.try_lock() {
            // Its last holder may have removed it meanwhile, and another have made it anew.
            Ok(()) => inode(place.symlink_metadata()) != inode(file.metadata()),
            Err(why) => matches!(why, TryLockError::WouldBlock),
        };
        (!is_taken).then(|| Self { lock: Some((place, file)), _socket })
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.lock.iter().for_each(|(place, _)| _ = fs::remove_file(place));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machine_that_shares_only_the_folder_sees_it() {
        let folder = tempfile::tempdir().unwrap();
        let draft = folder.path().join("draft");
        let first = Claim::take(&draft).unwrap();
        assert!(Claim::lock(&draft, None).is_none());
        drop(first);
        assert_eq!(folder.path().read_dir().unwrap().count(), 0);
    }
}
