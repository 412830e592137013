//! What Linux says of a process and its descendants.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::sync::OnceLock;

use procfs::process::Process;

static SHARED_FILE: OnceLock<File> = OnceLock::new();

/// A process and its descendants, parents first.
pub fn members(pid: u32) -> Vec<u32> {
    let threads = Process::new(pid as i32).and_then(|it| it.tasks()).into_iter().flatten();
    let children = threads.flat_map(|thread| thread?.children()).flatten();
    [pid].into_iter().chain(children.flat_map(members)).collect()
}

/// The memory that a process has to itself. Files and shared mappings are left out.
pub fn private_bytes(pid: u32) -> Option<u64> {
    let pages = Process::new(pid as i32).ok()?.statm().ok()?;
    Some(pages.resident.saturating_sub(pages.shared) * procfs::page_size())
}

/// Names the file that holds this process's shared memory. Linux counts a page once for each mapping.
pub fn count_once(file: File) {
    _ = SHARED_FILE.set(file);
}

/// The memory of this process, which is `worker`, and of its descendants. What they share is
/// counted once.
pub fn resident_bytes(worker: u32) -> u64 {
    let own =
        Process::new(worker as i32).and_then(|process| process.status()).map_or(0, |status| {
            let [all, mapped] = [status.vmrss, status.rssshmem].map(|kib| kib.unwrap_or(0) << 10);
            let file = SHARED_FILE.get().and_then(|file| file.metadata().ok());
            all.saturating_sub(mapped) + file.map_or(mapped, |file| file.blocks() * 512)
        });
    own + members(worker).into_iter().skip(1).filter_map(private_bytes).sum::<u64>()
}

/// If a signal has stopped the process, the CPU time that it has used, in ticks. One that is under
/// a debugger does not count as stopped.
pub fn stopped_at(pid: u32) -> Option<u64> {
    let stat = Process::new(pid as i32).ok()?.stat().ok()?;
    (stat.state == 'T').then_some(stat.utime + stat.stime)
}
