//! A rank's open files and its working directory.

use std::fs::{self, File, Metadata, OpenOptions};
use std::io::{self, Seek, SeekFrom};
use std::mem::ManuallyDrop;
use std::os::fd::{AsRawFd, FromRawFd, IntoRawFd, OwnedFd, RawFd};
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};

use anyhow::{Context, Result, bail, ensure};
use libc::c_int;
use stencil_mpi_files::identities::{self, Identity};
use stencil_mpi_files::{Recorder, link_to, nameless, note_standard_streams, standard_streams};

use crate::{RESERVED_FDS, checked};

/// Devices that keep nothing for whoever has them open.
const DEVICES: [&str; 5] = ["/dev/null", "/dev/zero", "/dev/full", "/dev/random", "/dev/urandom"];

/// What a restored rank has yet to open.
fn closed() -> MutexGuard<'static, Option<Table>> {
    static CLOSED: Mutex<Option<Table>> = Mutex::new(None);
    CLOSED.lock().expect("nothing panics while it holds the lock")
}

/// Opens the files of a rank that has just been restored.
pub fn reopen(recorder: Option<&mut Recorder>) -> Result<()> {
    let table = closed().take();
    table.map_or(Ok(()), |it| it.open(recorder))
}

/// Changes to the files that other ranks, which have moved, have made in the place of removed ones.
pub fn join_stand_ins(recorder: &mut Recorder) -> Result<()> {
    let (stand_ins, mut changed) = (recorder.stand_ins()?, Vec::new());
    if stand_ins.is_empty() {
        return Ok(());
    }
    for fd in list()? {
        let status = borrow(fd).metadata()?;
        let name = nameless::name_for(&borrow(fd), &status)?;
        if let Some(path) = stand_ins.iter().find(|it| it.ends_with(&name)) {
            let target = duplicate_among(&changed, fd, identity(&status));
            changed.push(Descriptor::note(fd, target.unwrap_or(Target::Path(path.clone())))?);
        }
    }
    changed.iter().try_for_each(|it| it.open(&[], Some(recorder)))
}

/// A file that leaves its descriptor open.
pub fn borrow(fd: RawFd) -> ManuallyDrop<File> {
    // SAFETY: it is never closed through this, and no other thread can close it meanwhile.
    ManuallyDrop::new(unsafe { File::from_raw_fd(fd) })
}

/// The open descriptors that are not reserved, in order.
pub fn list() -> io::Result<Vec<RawFd>> {
    let mut all = Vec::new();
    for entry in fs::read_dir("/proc/self/fd")? {
        all.extend(entry?.file_name().to_str().and_then(|it| it.parse::<RawFd>().ok()));
    }
    all.retain(|&fd| !RESERVED_FDS.contains(&fd) && control(fd, libc::F_GETFD, 0).is_ok());
    all.sort_unstable();
    Ok(all)
}

fn control(fd: RawFd, command: c_int, argument: c_int) -> io::Result<c_int> {
    // SAFETY: this file uses no command that takes a pointer.
    checked(unsafe { libc::fcntl(fd, command, argument) })
}

fn duplicate(fd: RawFd, lowest: RawFd) -> io::Result<OwnedFd> {
    // SAFETY: the descriptor is new.
    control(fd, libc::F_DUPFD, lowest).map(|new| unsafe { OwnedFd::from_raw_fd(new) })
}

#[derive(Clone)]
enum Target {
    /// One of the standard streams of whichever process runs the rank.
    Stream(usize),
    /// A lower descriptor, whose offset it shares.
    Duplicate(RawFd),
    Path(PathBuf),
    /// A file with no name, such as Fortran's scratch files.
    Scratch {
        contents: Vec<u8>,
        /// The name by which other ranks that hold it would know it.
        shared_as: Option<String>,
    },
}

#[derive(Clone)]
struct Descriptor {
    fd: RawFd,
    target: Target,
    inode: Identity,
    /// What `stat` has told the rank.
    known_as: Identity,
    flags: c_int,
    own_flags: c_int,
    offset: Option<u64>,
}

#[derive(Clone)]
pub struct Table {
    working_directory: PathBuf,
    descriptors: Vec<Descriptor>,
}

impl Table {
    /// Describes every descriptor but `image`.
    pub fn note(image: RawFd) -> Result<Self> {
        if let Some(closed) = &*closed() {
            return Ok(closed.clone());
        }
        let working_directory = std::env::current_dir().context("its working directory is gone")?;
        let mut table = Self { working_directory, descriptors: Vec::new() };
        for fd in list()?.into_iter().filter(|&fd| fd != image) {
            table.descriptors.push(Descriptor::note(fd, table.target_of(fd)?)?);
        }
        Ok(table)
    }

    fn target_of(&self, fd: RawFd) -> Result<Target> {
        let status = &borrow(fd).metadata()?;
        let mode = control(fd, libc::F_GETFL, 0)? & libc::O_ACCMODE;
        let (kind, path, streams) =
            (status.file_type(), link_to(fd).read_link()?, *standard_streams());
        let is_device = kind.is_char_device() && DEVICES.iter().any(|it| path == Path::new(it));
        let inode = identity(status);
        // The model may open `/dev/null` for itself, although that is its standard input too.
        let is_stream = |&index: &usize| {
            let stream = streams.get(index).copied().flatten();
            stream.is_some_and(|it| it.0 == inode && (!is_device || it.1 == mode))
        };
        if let Some(index) = [fd as usize, 0, 1, 2].into_iter().find(is_stream) {
            return Ok(Target::Stream(index));
        } else if is_device {
            return Ok(Target::Path(path));
        } else if !kind.is_file() && !kind.is_dir() {
            bail!("its descriptor {fd} is `{}`, and an image can hold only files", path.display());
        }
        if let Some(first) = duplicate_among(&self.descriptors, fd, inode) {
            return Ok(first);
        } else if is_name_of(&path, status) {
            return Ok(Target::Path(in_any_process(path)));
        }
        ensure!(kind.is_file(), "it holds the folder `{}` open", path.display());
        if let Some(first) = self.descriptors.iter().find(|it| it.inode == inode) {
            return Ok(Target::Path(link_to(first.fd)));
        }
        // No other rank can have opened one of Fortran's scratch files, or one that never had a name.
        let last_name = path.file_name().unwrap_or_default().as_encoded_bytes();
        let is_private = last_name.starts_with(b"gfortrantmp") || last_name.starts_with(b"#");
        Ok(Target::Scratch {
            contents: fs::read(link_to(fd)).context("reading a scratch file")?,
            shared_as: (!is_private)
                .then(|| nameless::name_for(&borrow(fd), status))
                .transpose()?,
        })
    }

    /// The paths that are open, and whether each is open for writing.
    pub fn paths(&self) -> Vec<(&Path, bool)> {
        let named = self.descriptors.iter().filter_map(|it| match &it.target {
            Target::Path(path) => Some((&**path, it.flags & libc::O_ACCMODE != libc::O_RDONLY)),
            _ => None,
        });
        named.collect()
    }

    pub fn keep_until_reopened(self) {
        note_standard_streams();
        *closed() = Some(self);
    }

    fn open(&self, mut recorder: Option<&mut Recorder>) -> Result<()> {
        identities::clear();
        let folder = &self.working_directory;
        std::env::set_current_dir(folder)
            .with_context(|| format!("the rank cannot return to `{}`", folder.display()))?;
        let above = self.descriptors.last().map_or(0, |it| it.fd).max(2) + 1;
        let streams = [duplicate(0, above)?, duplicate(1, above)?, duplicate(2, above)?];
        for it in &self.descriptors {
            it.open(&streams, recorder.as_deref_mut()).with_context(|| match &it.target {
                Target::Path(path) => format!("the rank cannot open `{}` again", path.display()),
                _ => format!("the rank cannot open its descriptor {} again", it.fd),
            })?;
        }
        for fd in (0..3).filter(|&fd| self.descriptors.iter().all(|it| it.fd != fd)) {
            // SAFETY: the rank had closed this stream, so nothing owns it.
            unsafe { libc::close(fd) };
        }
        Ok(())
    }
}

impl Descriptor {
    fn note(fd: RawFd, target: Target) -> io::Result<Self> {
        let inode = identity(&borrow(fd).metadata()?);
        Ok(Self {
            fd,
            target,
            inode,
            known_as: identities::shown(inode),
            flags: control(fd, libc::F_GETFL, 0)?,
            own_flags: control(fd, libc::F_GETFD, 0)?,
            offset: borrow(fd).stream_position().ok(),
        })
    }

    fn open(&self, streams: &[OwnedFd], recorder: Option<&mut Recorder>) -> Result<()> {
        let opened = match (&self.target, recorder) {
            (Target::Stream(index), _) => streams[*index].try_clone()?,
            (Target::Duplicate(first), _) => duplicate(*first, 0)?,
            (Target::Path(path), Some(recorder)) => {
                recorder.open_despite_mode(path, || self.open_at_offset(path))?
            }
            (Target::Path(path), None) => self.open_at_offset(path)?,
            (Target::Scratch { contents, shared_as: Some(name) }, Some(recorder)) => {
                self.open_at_offset(&recorder.stand_in(name, contents)?)?
            }
            (Target::Scratch { contents, .. }, _) => {
                let file = tempfile::tempfile().or_else(|_| tempfile::tempfile_in("."))?;
                file.write_all_at(contents, 0)?;
                self.open_at_offset(&link_to(file.as_raw_fd()))?
            }
        };
        if opened.as_raw_fd() == self.fd {
            _ = opened.into_raw_fd();
        } else {
            // SAFETY: the number is free, or a standard stream that the rank had replaced.
            checked(unsafe { libc::dup2(opened.as_raw_fd(), self.fd) })?;
        }
        identities::show_as(identity(&borrow(self.fd).metadata()?), self.known_as);
        Ok(control(self.fd, libc::F_SETFD, self.own_flags).map(drop)?)
    }

    fn open_at_offset(&self, path: &Path) -> io::Result<OwnedFd> {
        let (mode, mut options) = (self.flags & libc::O_ACCMODE, OpenOptions::new());
        options.read(mode != libc::O_WRONLY).write(mode != libc::O_RDONLY);
        let flags = self.flags & !(libc::O_TMPFILE | libc::O_NOFOLLOW);
        let mut file = options.custom_flags(flags).open(path)?;
        self.offset.map(|it| file.seek(SeekFrom::Start(it))).transpose()?;
        Ok(file.into())
    }
}

fn identity(status: &Metadata) -> Identity {
    (status.dev(), status.ino())
}

fn duplicate_among(lower: &[Descriptor], fd: RawFd, inode: Identity) -> Option<Target> {
    let mut alike = lower.iter().filter(|it| it.inode == inode);
    alike.find(|it| shares_offset(it.fd, fd).unwrap_or(false)).map(|it| Target::Duplicate(it.fd))
}

/// Takes this process's id out of a path in `/proc`.
fn in_any_process(path: PathBuf) -> PathBuf {
    let id = std::process::id();
    [(format!("/proc/{id}/task/{id}"), "/proc/thread-self"), (format!("/proc/{id}"), "/proc/self")]
        .iter()
        .find_map(|(own, any)| Some(Path::new(any).join(path.strip_prefix(own).ok()?)))
        .unwrap_or(path)
}

/// NFS gives a file that was removed while open a hidden name, until it is closed.
fn is_name_of(path: &Path, status: &Metadata) -> bool {
    path.metadata().is_ok_and(|it| identity(&it) == identity(status))
        && !nameless::is_stand_in(path)
        && !path.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(b".nfs"))
}

/// Moves one descriptor for a moment, to see whether the other follows.
fn shares_offset(first: RawFd, second: RawFd) -> io::Result<bool> {
    let (mut first, mut second) = (borrow(first), borrow(second));
    let (own, before) = (first.stream_position()?, second.stream_position()?);
    first.seek(SeekFrom::Start(own ^ 1))?;
    let after = second.stream_position();
    first.seek(SeekFrom::Start(own))?;
    Ok(after? != before)
}
