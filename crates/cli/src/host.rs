//! What this host has: its name, cores, memory and open files.

use std::fmt::Display;
use std::io::ErrorKind;
use std::net::{TcpListener, ToSocketAddrs};
use std::path::Path;
use std::time::{Duration, Instant};

use crate::{Error, Result};

/// The share of memory that holds state. A checkpoint in progress can take as much again.
const STATE_PERCENT: u64 = 45;

/// A killed process holds its ports and locks until the system has freed all its memory.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(30);
/// A shorter wait is not worth mentioning.
const RELEASE_NOTICE_DELAY: Duration = Duration::from_secs(1);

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

/// The CPUs that this process may run on.
pub(crate) fn cpus() -> Vec<usize> {
    let allowed = rustix::thread::sched_getaffinity(None).unwrap_or_default();
    (0..rustix::thread::CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)).collect()
}

/// How much state each of this many workers can hold.
pub(crate) fn state_bytes_each(workers: u32) -> u64 {
    let system = rustix::system::sysinfo();
    let installed = system.totalram * u64::from(system.mem_unit);
    let memory = control_group_memory().map_or(installed, |limit| limit.min(installed));
    memory / 100 * STATE_PERCENT / u64::from(workers.max(1))
}

fn control_group_memory() -> Option<u64> {
    let groups = std::fs::read_to_string("/proc/self/cgroup").ok()?;
    memory_limit(&groups, Path::new("/sys/fs/cgroup"))
}

/// The tightest limit on these control groups or their ancestors, in either version of the interface.
fn memory_limit(groups: &str, mount: &Path) -> Option<u64> {
    let limits = groups.lines().filter_map(|line| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let (root, files): (_, &[&str]) = match controllers {
            "" => (mount.to_owned(), &["memory.max", "memory.high"]),
            "memory" => (mount.join("memory"), &["memory.limit_in_bytes"]),
            _ => return None,
        };
        let folders = Path::new(group).ancestors().map(|group| root.join(group));
        let paths = folders.flat_map(|folder| files.iter().map(move |file| folder.join(file)));
        paths.filter_map(|path| std::fs::read_to_string(path).ok()?.trim().parse().ok()).min()
    });
    limits.min()
}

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
    let lower = text.to_ascii_lowercase();
    let (number, unit) = lower.split_at(lower.find(char::is_alphabetic).unwrap_or(lower.len()));
    let unit = unit.strip_suffix("ib").or(unit.strip_suffix('b')).unwrap_or(unit);
    let power = ["", "k", "m", "g", "t"].iter().position(|known| *known == unit);
    match (number.trim().parse::<f64>(), power) {
        (Ok(number), Some(power)) if number > 0.0 => {
            Ok((number * 1024_f64.powi(power as i32)) as u64)
        }
        _ => Err("give a size such as 512M or 16G"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tightest_control_group_limit_counts_in_either_version() {
        let mount = tempfile::TempDir::new().unwrap();
        for (file, limit) in [
            ("job/memory.max", "800\n"),
            ("job/step/memory.max", "max\n"),
            ("memory/slurm/memory.limit_in_bytes", "500\n"),
        ] {
            let path = mount.path().join(file);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, limit).unwrap();
        }
        assert_eq!(memory_limit("0::/job/step\n", mount.path()), Some(800));
        assert_eq!(memory_limit("5:cpu:/job\n4:memory:/slurm/7\n", mount.path()), Some(500));
        assert_eq!(memory_limit("0::/\n", mount.path()), None);
    }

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
