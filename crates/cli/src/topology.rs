//! Which CPUs share a socket or a physical core, and so which a worker should have.

use procfs::{CpuInfo, Current};

/// A CPU's socket, physical core and number. In this order, neighbours share the most.
type Place = (Option<u32>, u32, usize);

/// A CPU for each of this many cores, if they fill either the CPUs that this process may use, or
/// those CPUs' physical cores. A run of them spans as few sockets and physical cores as it can.
pub(crate) fn cpus_for(cores: usize) -> Vec<usize> {
    let allowed = rustix::thread::sched_getaffinity(None).unwrap_or_default();
    let allowed = (0..rustix::thread::CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu));
    let info = CpuInfo::current().ok();
    choose(allowed.map(|cpu| place(info.as_ref(), cpu)).collect(), cores)
}

/// A CPU that Linux says nothing of counts as a physical core by itself.
fn place(info: Option<&CpuInfo>, cpu: usize) -> Place {
    let field = |name| {
        let (info, number) = (info?, cpu.to_string());
        let is_it = |&row: &usize| info.get_field(row, "processor") == Some(&number);
        info.get_field((0..info.num_cores()).find(is_it)?, name)?.parse().ok()
    };
    (field("physical id"), field("core id").unwrap_or(cpu as u32), cpu)
}

fn choose(mut places: Vec<Place>, cores: usize) -> Vec<usize> {
    places.sort_unstable();
    if places.len() > cores {
        places.dedup_by_key(|&mut (socket, core, _)| (socket, core));
    }
    places.iter().filter(|_| places.len() == cores).map(|place| place.2).collect()
}

#[cfg(test)]
mod tests {
    use procfs::FromRead;

    use super::*;

    /// Two sockets of two cores with two threads, numbered as Linux does: second threads come last.
    fn two_sockets(allowed: &[usize], cores: usize) -> Vec<usize> {
        let row = |cpu| {
            let (socket, core) = (cpu / 2 % 2, cpu % 2);
            format!("processor\t: {cpu}\nphysical id\t: {socket}\ncore id\t\t: {core}\n\n")
        };
        let info = CpuInfo::from_read(String::from_iter((0..8).map(row)).as_bytes()).unwrap();
        choose(allowed.iter().map(|&cpu| place(Some(&info), cpu)).collect(), cores)
    }

    #[test]
    fn each_half_of_the_cpus_is_one_socket() {
        assert_eq!(two_sockets(&[0, 1, 2, 3, 4, 5, 6, 7], 8), [0, 4, 1, 5, 2, 6, 3, 7]);
    }

    #[test]
    fn as_many_cores_as_there_are_physical_ones_share_none() {
        assert_eq!(two_sockets(&[0, 1, 2, 3, 4, 5, 6, 7], 4), [0, 1, 2, 3]);
        assert_eq!(two_sockets(&[1, 2, 3, 4, 5, 6, 7], 4), [4, 1, 2, 3]);
    }

    #[test]
    fn cores_that_fill_neither_are_left_to_the_system() {
        assert_eq!(two_sockets(&[0, 1, 2, 3, 4, 5, 6, 7], 6), [0; 0]);
        assert_eq!(two_sockets(&[0, 1], 3), [0; 0]);
    }

    #[test]
    fn cpus_of_unknown_places_keep_their_order() {
        assert_eq!(choose([5, 2, 9].map(|cpu| place(None, cpu)).into(), 3), [2, 5, 9]);
    }
}
