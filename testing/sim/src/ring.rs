//! A plain program for scenarios that name an iteration: a ring with one exchange in each.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use stencil_client::Launch;
use stencil_model::{Dtype, Grid, Reduce, Registry, Task};
use stencil_programs::Call;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const KERNEL: &str = "hash neighbours";
const OTHER: &str = "hash neighbours otherwise";
const FILL: &str = "fill a table";
const FICKLE: &str = "count calls";

pub(crate) fn register(registry: &mut Registry) {
    for (name, salt) in [(KERNEL, 0), (OTHER, 1 << 32)] {
        registry.add(name, move |task: &mut Task<'_>| {
            let own = task.writes[0].as_slice::<u64>()[0] ^ u64::from(task.partition.0) ^ salt;
            let own = task.reads.iter().fold(own, |hash, table| xxh3_64_with_seed(table, hash));
            let next =
                task.halos[0].iter().fold(own, |hash, halo| xxh3_64_with_seed(&halo.data, hash));
            task.writes[0].as_mut_slice()[0] = next;
            task.reductions.iter_mut().for_each(|sum| sum.add((next >> 40) as f64));
            Ok(())
        });
    }
    registry.add(FILL, |task: &mut Task<'_>| {
        let words = task.writes[0].as_mut_slice::<u64>().iter_mut();
        (0..).zip(words).for_each(|(at, it)| *it = xxh3_64_with_seed(&task.reads[0], at));
        Ok(())
    });
    let calls = AtomicU32::new(0);
    registry.add(FICKLE, move |task: &mut Task<'_>| {
        let calls = f64::from(calls.fetch_add(1, Ordering::Relaxed));
        task.writes[0].as_mut_slice()[0] = calls;
        task.reductions.iter_mut().for_each(|sum| sum.add(calls));
        Ok(())
    });
}

/// The calls of a ring of this many partitions, with a sum in every sixteenth iteration.
pub fn ring(partitions: u32, iterations: u64) -> Vec<Call> {
    ring_of(&[KERNEL], partitions, iterations)
}

/// The same, with other data.
pub fn other_ring(partitions: u32, iterations: u64) -> Vec<Call> {
    ring_of(&[OTHER], partitions, iterations)
}

/// The same, with this many copies of the kernel that take turns, an iteration each.
pub fn ring_of_several_kernels(kernels: usize, partitions: u32, iterations: u64) -> Vec<Call> {
    ring_of(&vec![KERNEL; kernels], partitions, iterations)
}

/// The same, with a kernel called `count calls` that is not deterministic.
pub fn fickle_ring(partitions: u32, iterations: u64) -> Vec<Call> {
    ring_of(&[FICKLE], partitions, iterations)
}

/// A ring whose tasks also read a table of 2 KiB, which is made afresh once in each `period`.
pub fn ring_with_table(period: u64, partitions: u32, iterations: u64) -> Vec<Call> {
    let mut kernels = Registry::default();
    register(&mut kernels);
    let calls = stencil_programs::record(Arc::new(kernels), |mut job| {
        let ring = job.grid(Grid { periodic: vec![true], ..Grid::new(&[partitions]) })?;
        let table = job.array("table", Dtype::U64, &[256])?;
        let state = job.array("state", Dtype::U64, &[1])?;
        let fill = Launch::new(job.builtin(FILL)?).reads(state).writes(table);
        let step = Launch::new(job.builtin(KERNEL)?).reads(table).writes(state).halos(state, ring);
        for iteration in 0..iterations {
            job.launch(&step)?;
            if iteration % period == 0 {
                job.launch(&fill)?;
            }
            job.end_iteration()?;
        }
        job.fetch(state)?;
        job.finish()
    });
    calls.expect("the ring is a valid program")
}

fn ring_of(names: &[&str], partitions: u32, iterations: u64) -> Vec<Call> {
    let mut kernels = Registry::default();
    register(&mut kernels);
    let calls = stencil_programs::record(Arc::new(kernels), |mut job| {
        let ring = job.grid(Grid { periodic: vec![true], ..Grid::new(&[partitions]) })?;
        let state = job.array("state", Dtype::U64, &[1])?;
        // Kernels with the same name and settings would be one kernel.
        let declare = |(index, name): (usize, &&str)| job.builtin_with(name, vec![0; index]);
        let kernels: Result<Vec<_>, _> = names.iter().enumerate().map(declare).collect();
        for (iteration, &kernel) in (0..iterations).zip(kernels?.iter().cycle()) {
            let step = Launch::new(kernel).writes(state).halos(state, ring);
            job.launch(&if iteration % 16 == 0 { step.reduce(Reduce::Sum) } else { step })?;
            job.end_iteration()?;
        }
        job.fetch(state)?;
        job.finish()
    });
    calls.expect("the ring is a valid program")
}
