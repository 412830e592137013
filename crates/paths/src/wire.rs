//! The library's messages and their answers. `library/internal.h` lists the same kinds.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use crate::gate::Gate;

/// The library's room for a path and its final zero.
const PATH_BYTES_MAX: usize = 4096;

/// What a call is about to do with a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Access {
    /// It asks whether the path exists, or for its size or another property.
    Look,
    /// It lists a folder.
    List,
    /// It opens a file to read.
    Read,
    /// It starts a program.
    Run,
    /// It sets permissions, times or an owner. Those are no part of a version.
    Adjust,
    /// It may change a file in place.
    Update,
    /// It opens a log: a file to which it only adds.
    Append,
    /// It empties or makes a file, or gives the name to another.
    Replace,
    /// It renames a file or a folder. The [`Self::Replace`] of the new name follows.
    MoveAway,
    /// It removes a file or a folder.
    Remove,
    /// It makes a folder, unless one is there.
    MakeFolder,
}

impl Access {
    /// Whether it may change what is at the path.
    pub fn is_change(self) -> bool {
        !matches!(self, Self::Look | Self::List | Self::Read | Self::Run)
    }
}

/// A call that waits for its [`Answer`]. It may still fail afterwards.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Call {
    /// What it is about to do.
    pub access: Access,
    /// The path, [resolved](crate::resolve). A call that follows a link is shown twice: as a look
    /// at the link or a read of it, and then with its own access to the link's target.
    pub path: PathBuf,
    /// The process that makes it.
    pub pid: u32,
    /// Whether the path is exempt, and the handler has [asked](crate::Handler::hears_exempt) for such.
    pub is_exempt: bool,
}

/// What becomes of a [`Call`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// It goes on.
    Proceed,
    /// It fails with this error number.
    Deny(i32),
    /// It goes on with this absolute path in place of its own.
    Redirect(PathBuf),
    /// It goes on through this gate, and so fails if that has been closed by then.
    Through(Gate),
}

impl Answer {
    /// The answer to a call whose path, made absolute, is `given`.
    pub(crate) fn encode(&self, given: &Path) -> Vec<u8> {
        let (error, path) = match self {
            Self::Proceed => (0, &[][..]),
            Self::Deny(error) => (*error, &[][..]),
            Self::Redirect(path) if path.as_os_str().len() >= PATH_BYTES_MAX => {
                (rustix::io::Errno::NAMETOOLONG.raw_os_error(), &[][..])
            }
            Self::Redirect(path) => (0, path.as_os_str().as_bytes()),
            Self::Through(gate) => return Self::Redirect(gate.to(given)).encode(given),
        };
        [&error.to_ne_bytes(), path, &[0]].concat()
    }
}

/// Something that has happened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Notice<'a> {
    /// A program is about to be started. One of the next two follows, unless it is static.
    Starting(&'a Path),
    /// It could not be started. Or it is not static, and a signal may end it before it reports.
    NotStarted(&'a Path),
    /// It has loaded the library.
    Started(&'a Path),
    /// There is a new process with this id.
    Child(u32),
    /// A file is [still open](crate::report_open_files) for writing, and cannot be flushed.
    Held(&'a Path),
    /// A log is still open, and is new or has been added to since the last such notice.
    HeldLog(&'a Path),
    /// A process that must be observed is about to write to an open log. If the handler says no, that is discarded.
    Adding(&'a Path),
    /// A file is about to be mapped so that writes to memory change it.
    Mapped(&'a Path),
    /// A relative path is used in a working directory under `/proc`, where nothing can be found.
    Lost(&'a Path),
    /// Someone has [sent](crate::send) this.
    Message(&'a [u8]),
}

/// A call as the library describes it.
pub(crate) struct RawCall<'a> {
    pub access: Access,
    pub follows_link: bool,
    pub working_directory: &'a Path,
    /// Where `path` starts, if it is relative.
    pub start: &'a Path,
    pub path: &'a Path,
}

pub(crate) enum Message<'a> {
    Call(RawCall<'a>),
    Notice(Notice<'a>),
    /// Like [`Notice::Starting`], for a program that will load the library if it lives so long.
    StartingDynamic(&'a Path),
    /// A signal that can end a process has been sent.
    Signalled,
}

fn as_path(bytes: &[u8]) -> &Path {
    OsStr::from_bytes(bytes).as_ref()
}

impl<'a> Message<'a> {
    pub fn decode(message: &'a [u8]) -> Option<Self> {
        let (&kind, text) = message.split_first()?;
        Some(Self::Notice(match kind {
            b'S' => Notice::Starting(as_path(text)),
            b'D' => return Some(Self::StartingDynamic(as_path(text))),
            b'K' => return Some(Self::Signalled),
            b'N' => Notice::NotStarted(as_path(text)),
            b'R' => Notice::Started(as_path(text)),
            b'F' => Notice::Child(str::from_utf8(text).ok()?.parse().ok()?),
            b'H' => Notice::Held(as_path(text)),
            b'L' => Notice::HeldLog(as_path(text)),
            b'A' => Notice::Adding(as_path(text)),
            b'M' => Notice::Mapped(as_path(text)),
            b'C' => Notice::Message(text),
            _ => return RawCall::decode(kind, text).map(Self::Call),
        }))
    }
}

impl<'a> RawCall<'a> {
    fn decode(kind: u8, text: &'a [u8]) -> Option<Self> {
        let (access, follows_link) = match kind {
            b'l' => (Access::Look, true),
            b'k' => (Access::Look, false),
            b'i' => (Access::List, true),
            b'r' => (Access::Read, true),
            b'x' => (Access::Run, true),
            b'p' => (Access::Adjust, true),
            b'q' => (Access::Adjust, false),
            b'u' => (Access::Update, true),
            b'a' => (Access::Append, true),
            b'e' => (Access::Replace, true),
            b'n' => (Access::Replace, false),
            b'm' => (Access::MoveAway, false),
            b'd' => (Access::Remove, false),
            b'f' => (Access::MakeFolder, false),
            _ => return None,
        };
        let mut parts = text.split(|&byte| byte == 0).map(as_path);
        let (working_directory, start, path) = (parts.next()?, parts.next()?, parts.next()?);
        Some(Self { access, follows_link, working_directory, start, path })
    }
}
