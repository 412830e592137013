//! What Linux says of a process and its descendants.

use std::fs::{read_dir, read_to_string};

/// A process and its descendants, parents first.
pub fn members(pid: u32) -> Vec<u32> {
    let threads = read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let lists = threads.filter_map(|thread| read_to_string(thread.path().join("children")).ok());
    let children: Vec<u32> = lists.collect::<String>().split(' ').flat_map(str::parse).collect();
    [pid].into_iter().chain(children.into_iter().flat_map(members)).collect()
}

/// The memory that a process has to itself. Files and shared mappings are left out.
pub fn private_bytes(pid: u32) -> Option<u64> {
    resident_and_shared(pid).map(|(resident, shared)| resident.saturating_sub(shared))
}

/// The memory of a worker and its descendants. What those share with it is counted once.
pub fn resident_bytes(worker: u32) -> u64 {
    let own = resident_and_shared(worker).map_or(0, |(resident, _)| resident);
    own + members(worker).into_iter().skip(1).filter_map(private_bytes).sum::<u64>()
}

fn resident_and_shared(pid: u32) -> Option<(u64, u64)> {
    let statm = read_to_string(format!("/proc/{pid}/statm")).ok()?;
    let mut pages = statm.split(' ').skip(1).flat_map(str::parse::<u64>);
    // SAFETY: it takes no pointers.
    #[allow(unsafe_code)]
    let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as u64;
    Some((pages.next()? * page_bytes, pages.next()? * page_bytes))
}

/// If a signal has stopped the process, the CPU time that it has used, in ticks. One that is under
/// a debugger does not count as stopped.
pub fn stopped_at(pid: u32) -> Option<u64> {
    let stat = read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let fields = stat.rsplit_once(") ")?.1.strip_prefix("T ")?;
    Some(fields.split(' ').skip(10).take(2).flat_map(str::parse::<u64>).sum())
}
