//! Jobs that declare more than their workers may hold, and the memory that moves take.

use stencil_client::model::{Dtype, Failure, Grid, PartitionId};
use stencil_client::{Error, Exit, Job};

use crate::Bed;
use crate::support::{Background, eventually};

fn touch(job: &mut Job, name: &str, bytes: u64) -> Result<(), Error> {
    let field = job.array(name, Dtype::U8, &[bytes])?;
    job.fetch_from(field, &[PartitionId(0)]).map(drop)
}

#[test]
fn a_job_that_cannot_fit_is_refused_before_any_worker_allocates_it() {
    let bed = Bed::new(2, 1);
    let workers = bed.lab().pids("worker");
    for is_running in [false, true] {
        let mut job = bed.open("huge");
        job.grid(Grid::new(&[8192])).unwrap();
        if is_running {
            touch(&mut job, "small", 8).unwrap();
        }
        job.array("large", Dtype::F64, &[1 << 27]).unwrap();
        let error = touch(&mut job, "another", 8).unwrap_err();
        assert!(matches!(error, Error::Failed(Failure::DoesNotFit(_))), "{error}");
        assert_eq!(error.exit(), Exit::Refused);
        for words in ["8.00 TiB in 8192 partitions of 1.00 GiB", "its 2 workers", "--memory"] {
            assert!(error.to_string().contains(words), "{error}");
        }
    }
    assert_eq!(bed.lab().pids("worker"), workers);
}

#[test]
fn a_job_that_starts_on_too_small_a_worker_waits_for_a_larger_one() {
    let bed = Bed::new(1, 1);
    // Workers are handed out in order of name.
    let mut node = bed.lab().command("node --quiet --machine a --cores 1 --memory 1M --data");
    let _node = Background::start(node.arg(bed.local.folder().join("a")));
    eventually("the small worker joins", || {
        bed.cluster.status().unwrap().processes.iter().filter(|p| p.index.is_some()).count() == 2
    });
    let mut job = bed.open_on("job", 1);
    job.grid(Grid::new(&[4])).unwrap();
    touch(&mut job, "field", 1 << 20).unwrap();
    assert_eq!(bed.status("job").workers[0].0.machine.0, "m0");
    job.finish().unwrap();
}

/// Swaps every partition of a running job three times, and returns the largest of the workers' peaks
/// before and after, in MiB. Each of its two workers holds `count` partitions of `mib` MiB.
fn peaks_around_moves(count: u64, mib: u64, checkpoint_every_s: u32) -> (u64, u64) {
    let bed = Bed::new(3, 2);
    let lab = bed.lab();
    let _driver = lab.start(&format!(
        "bench ring --grid 2x{count} --use-workers 2 --state-mib {mib} --steps 10000000 --task-us 5000 --kernel wait \
         --no-balance --work-lost-max none --checkpoint-every {checkpoint_every_s} --name j"
    ));
    let workers = lab.pids("worker");
    let peak_mib = || {
        let peak_kib = |pid: &u32| {
            let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
            let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
            line.trim_end_matches("kB").trim().parse::<u64>().unwrap()
        };
        workers.iter().map(peak_kib).max().unwrap() >> 10
    };
    let pass =
        |iteration: u64| eventually("it goes on", || bed.status("j").iteration.0 > iteration);
    pass(10);
    let before = peak_mib();
    for _ in 0..3 {
        lab.ask(&format!("move j --count {}", 2 * count));
        pass(lab.events("j", "patched").last().unwrap()["iteration"].as_u64().unwrap() + 2);
        assert!(bed.status("j").workers.iter().all(|&(_, held)| held == count));
    }
    assert_eq!(lab.count_events("j", "resumed"), 0);
    (before, peak_mib())
}

#[test]
fn exchanging_every_partition_takes_little_memory_however_large_they_are() {
    for (count, mib) in [(1, 256), (4, 64), (12, 16)] {
        let (before, after) = peaks_around_moves(count, mib, 3600);
        assert!(
            after <= before + 96,
            "{count} a worker: the peak rose from {before} to {after} MiB"
        );
    }
}

#[test]
fn exchanging_every_partition_during_checkpoints_keeps_the_documented_limit() {
    for (count, mib) in [(4, 64), (12, 16)] {
        let (state, (_, peak)) = (count * mib, peaks_around_moves(count, mib, 1));
        assert!(peak <= state * 22 / 10 + 100, "a worker with {state} MiB peaked at {peak}");
    }
}
