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
    let statm = read_to_string(format!("/proc/{pid}/statm")).ok()?;
    let mut pages = statm.split(' ').skip(1).flat_map(str::parse::<u64>);
    let (resident, shared) = (pages.next()?, pages.next()?);
    // SAFETY: it takes no pointers.
    #[allow(unsafe_code)]
    let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) };
    Some(resident.saturating_sub(shared) * page_bytes as u64)
}

/// If a signal has stopped the process, the CPU time that it has used, in ticks. One that is under
/// a debugger does not count as stopped.
pub fn stopped_at(pid: u32) -> Option<u64> {
    let stat = read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let fields = stat.rsplit_once(") ")?.1.strip_prefix("T ")?;
    Some(fields.split(' ').skip(10).take(2).flat_map(str::parse::<u64>).sum())
}
