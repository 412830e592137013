//! A way to change files that another process can cut off (`journal/fencing-drivers.md`).

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, symlink};
use std::path::{Path, PathBuf};

use crate::stores::unless;

/// A symbolic link to `/`. A call whose path leads through it fails once it has been removed. So the
/// check and the change are one system call, and no pause can come between them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Gate(PathBuf);

impl Gate {
    /// The gate whose link is, or will be, at this absolute path.
    pub fn at(link: PathBuf) -> Self {
        Self(link)
    }

    /// Makes the link, unless it is there.
    pub fn open(&self) -> io::Result<()> {
        unless(ErrorKind::AlreadyExists, symlink("/", &self.0))
    }

    /// Removes the link, if it is there.
    pub fn close(&self) -> io::Result<()> {
        unless(ErrorKind::NotFound, fs::remove_file(&self.0))
    }

    /// Closes it, but leaves its name in use.
    pub fn wall_up(&self) -> io::Result<()> {
        let draft = self.0.with_file_name(format!("wall-{}", std::process::id()));
        unless(ErrorKind::AlreadyExists, symlink("nowhere", &draft))?;
        unless(ErrorKind::NotFound, fs::rename(draft, &self.0))
    }

    /// Fails if the gate is closed.
    pub fn check(&self) -> io::Result<()> {
        // NFS refreshes what it knows of a folder when that is opened.
        self.0.parent().map(File::open).transpose()?;
        self.0.metadata().map(drop)
    }

    /// The way through the gate to an absolute path. Never give it to `create_dir_all`, which would
    /// make a folder in place of a closed gate.
    pub fn to(&self, path: &Path) -> PathBuf {
        let mut gated = self.0.clone().into_os_string();
        gated.push(path);
        gated.into()
    }

    /// Makes a folder, and those around it that are missing.
    pub fn make_folders(&self, folder: &Path, mode: u32) -> io::Result<()> {
        let missing = Vec::from_iter(folder.ancestors().take_while(|it| !it.is_dir()));
        missing.into_iter().rev().try_for_each(|it| {
            let made = DirBuilder::new().mode(mode).create(self.to(it));
            made.or_else(|error| if it.is_dir() { Ok(()) } else { Err(error) })
        })
    }
}
