//! What this host has: its name, cores, memory and open files.

use std::fmt::Display;
use std::io::ErrorKind;
use std::net::{TcpListener, ToSocketAddrs};
use std::path::Path;
use std::time::{Duration, Instant};

use tokio::runtime::{Builder, Runtime};

use crate::{Error, Result};

/// The share of memory that holds state. A checkpoint in progress can take as much again.
const STATE_PERCENT: u64 = 45;
/// The share if the store is in memory too. Its three copies of two checkpoints take six times the state.
const STATE_PERCENT_WITH_STORE: u64 = 11;
/// What `statfs` calls tmpfs and ramfs.
const MEMORY_FILE_SYSTEMS: [u32; 2] = [0x0102_1994, 0x8584_58F6];

/// A killed process holds its ports and locks until the system has freed all its memory.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(30);
/// The user is told about a wait once it has lasted this long.
const RELEASE_NOTICE_DELAY: Duration = Duration::from_secs(1);

/// An event loop that runs on the calling thread.
pub(crate) fn runtime() -> Result<Runtime> {
    let runtime = Builder::new_current_thread().enable_all().build();
    runtime.map_err(|error| Error::failed(format!("cannot start an event loop: {error}")))
}

/// Waits while `what` is held, in case its holder is a dying predecessor. A role that gave up at
/// once would not be started again, since its error says that the input is wrong. Returns whether
/// it was released.
pub(crate) fn await_release(what: impl Display, is_held: impl Fn() -> bool) -> bool {
    let (start, mut has_said) = (Instant::now(), false);
    while is_held() {
        if start.elapsed() > RELEASE_TIMEOUT {
            return false;
        }
        if start.elapsed() > RELEASE_NOTICE_DELAY && !std::mem::replace(&mut has_said, true) {
            eprintln!("{what} is in use; waiting up to {RELEASE_TIMEOUT:?} for it to be released");
        }
        std::thread::sleep(Duration::from_millis(10));
    }
    true
}

/// [Waits](await_release) for the port of `address`. Listening there may still fail.
pub(crate) fn await_port(address: impl ToSocketAddrs + Display) {
    let error = || TcpListener::bind(&address).err().map(|error| error.kind());
    await_release(&address, || error() == Some(ErrorKind::AddrInUse));
}

pub(crate) fn name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

/// The cores that this process may use, which a batch system may have limited.
pub(crate) fn cores() -> u32 {
    std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32)
}

/// What the user must know about `folder`, if its file system is in memory.
pub(crate) fn memory_warning(folder: &Path) -> Option<String> {
    let kind = rustix::fs::statfs(folder).ok()?.f_type as u32;
    MEMORY_FILE_SYSTEMS.contains(&kind).then(|| {
        format!(
            "{} is in memory, so its checkpoints and logs will not outlive a power cut or a reboot; \
             export long jobs regularly. To leave room for checkpoints, fields may by default take \
             only {STATE_PERCENT_WITH_STORE}% of memory.",
            folder.display()
        )
    })
}

/// How much state each of this many workers can hold, if their checkpoints are stored in `folder`.
pub(crate) fn state_bytes_each(workers: u32, folder: &Path) -> u64 {
    let percent = memory_warning(folder).map_or(STATE_PERCENT, |_| STATE_PERCENT_WITH_STORE);
    stencil_forensics::cgroup::memory_limit() / 100 * percent / u64::from(workers.max(1))
}

/// More cores, workers or stand-in machines than any host can run.
pub(crate) const COUNT_MAX: i64 = 16_384;

/// Raises the limit on open files, and checks that it allows `needed`.
pub(crate) fn require_files(needed: u64) -> Result<()> {
    match stencil_net::raise_file_limit() {
        Ok(limit) if limit < needed => Err(Error::bad_input(format!(
            "this process may open {limit} files and needs {needed}; raise `ulimit -Hn`"
        ))),
        _ => Ok(()),
    }
}

/// Parses a size such as `512M` or `1.5GiB`. Every unit is a power of 1024.
pub(crate) fn parse_bytes(text: &str) -> std::result::Result<u64, &'static str> {
    let bytes = parse_size::Config::new().with_binary().parse_size(text).ok();
    bytes.filter(|&bytes| bytes > 0).ok_or("give a size such as 512M or 16G")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_take_the_usual_spellings() {
        for (text, bytes) in [("100", 100), ("2k", 2048), ("1.5GiB", 3 << 29), ("3 MB", 3 << 20)] {
            assert_eq!(parse_bytes(text), Ok(bytes), "{text}");
        }
        for text in ["", "G", "-1G", "4X", "0"] {
            assert!(parse_bytes(text).is_err(), "{text}");
        }
    }
}
