//! Benchmarks of what faults cost, each on a lab of its own.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::{Value, json};
use stencil_client::model::{Dtype, Grid};
use stencil_client::protocol::client::JobSpec;
use stencil_client::protocol::status::JobStatus;
use stencil_client::{Job, Launch, Monitor, job_spec};
use stencil_programs::FirstTask;

use crate::kernels::BALLAST;
use crate::lab::{Lab, Loss, Shape, eventually};
use crate::log::now_us;

const JOB: &str = "measured";
const RANKS: usize = 4;
const TASK_US: u64 = 2000;

/// What to measure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Benchmark {
    /// From `kill -9` of a worker until every worker runs tasks again
    KilledWorker,
    /// The same, from the moment that a machine's network goes dead
    SilentMachine,
    /// The longest time without a commit, and the rollbacks, when the leader is killed
    KilledLeader,
    /// The same, when its network goes dead
    SilentLeader,
    /// The rollbacks when each process in turn is paused for a second
    Pauses,
    /// One worker's peak memory over its state, through checkpoints and a stalled store
    Memory,
}

/// Runs one benchmark in `folder`, with partitions of this size. It needs a sandbox.
pub fn measure(benchmark: Benchmark, partition_bytes: u64, folder: &Path) -> anyhow::Result<Value> {
    let (shape, workers, partitions_each) = match benchmark {
        Benchmark::Memory => (Shape { stores: 2, cores: 8, ..Shape::new(1, 1) }, 1, 20),
        _ => (Shape { cores: 2, ..Shape::new(RANKS as u32 + 1, 1) }, RANKS as u32, 5),
    };
    let lab = Lab::start(&std::env::current_exe()?, folder, shape);
    let spec = JobSpec { workers: Some(workers), checkpoint_every_ms: Some(2000), ..job_spec(JOB) };
    let job = lab.cluster.open(spec)?;
    let (monitor, stop) = (job.monitor(), AtomicBool::new(false));
    let mut figures = std::thread::scope(|scope| {
        let grid = Grid::new(&[workers, partitions_each]);
        scope.spawn(|| drive(job, grid, partition_bytes, &stop).expect("the job runs"));
        let before = await_checkpoints(&lab, 2);
        let mut figures = match benchmark {
            Benchmark::KilledWorker | Benchmark::SilentMachine => recovery(&lab, benchmark),
            Benchmark::KilledLeader | Benchmark::SilentLeader => {
                failover(&lab, benchmark, &monitor)
            }
            Benchmark::Pauses => pauses(&lab),
            Benchmark::Memory => memory(&lab, u64::from(partitions_each) * partition_bytes),
        };
        figures["rollbacks"] = json!(await_checkpoints(&lab, 1).attempt.0 - before.attempt.0);
        stop.store(true, Ordering::Relaxed);
        figures
    });
    let load = std::fs::read_to_string("/proc/loadavg")?;
    figures["benchmark"] = json!(benchmark);
    figures["worker_state_bytes"] = json!(u64::from(partitions_each) * partition_bytes);
    figures["host_load"] = json!(load.split(' ').next().and_then(|one| one.parse::<f64>().ok()));
    drop(lab);
    std::fs::remove_dir_all(folder)?;
    Ok(figures)
}

fn drive(mut job: Job, grid: Grid, bytes: u64, stop: &AtomicBool) -> stencil_client::Result<()> {
    let grid = job.grid(grid)?;
    let state = job.array("state", Dtype::U64, &[bytes / 8])?;
    let edge = job.array("edge", Dtype::U64, &[128])?;
    let launch = Launch::new(job.builtin(BALLAST)?).writes(state).writes(edge).halos(edge, grid);
    let launch = launch.param(TASK_US);
    while !stop.load(Ordering::Relaxed) {
        job.launch(&launch)?;
        job.end_iteration()?;
    }
    job.fail("it has been measured");
    Ok(())
}

fn await_checkpoints(lab: &Lab, count: u32) -> JobStatus {
    (0..count).fold(lab.await_job(JOB, "exists", |_| true), |before, _| {
        lab.await_job(JOB, "saves a checkpoint", |job| job.checkpoint > before.checkpoint)
    })
}

fn recovery(lab: &Lab, benchmark: Benchmark) -> Value {
    let worker = lab.pids_with("m1", "worker");
    // The time that a cut takes to make counts against the system.
    let struck_us = now_us();
    match benchmark {
        Benchmark::KilledWorker => lab.signal("a worker", &worker, Signal::KILL),
        _ => drop(lab.cut(&["m1"], &lab.others(&["m1"]), Loss::All)),
    }
    let first_task = |machine: &String| {
        let printed = std::fs::read_to_string(lab.data(machine).join("logs/worker-0.out")).ok()?;
        let task: FirstTask = printed.lines().last()?.parse().ok()?;
        task.at_us.checked_sub(struck_us)
    };
    let last_us = eventually("every worker runs tasks again", || {
        let times: Vec<_> = lab.machines.iter().filter_map(first_task).collect();
        times.iter().copied().max().filter(|_| times.len() >= RANKS)
    });
    json!({ "until_tasks_run_s": last_us as f64 / 1e6 })
}

fn failover(lab: &Lab, benchmark: Benchmark, monitor: &Monitor) -> Value {
    let leader = lab.leader();
    std::thread::scope(|scope| {
        let gap = scope.spawn(|| longest_gap(monitor, Duration::from_secs(6)));
        sleep(Duration::from_millis(500));
        match benchmark {
            Benchmark::KilledLeader => lab.kill(&[&leader]),
            _ => drop(lab.cut(&[&leader], &lab.others(&[&leader]), Loss::All)),
        }
        json!({ "pause_s": gap.join().expect("it does not panic").as_secs_f64() })
    })
}

/// The longest that the driver waits for a commit, watching for at least this long.
fn longest_gap(monitor: &Monitor, watch: Duration) -> Duration {
    let (start, mut longest) = (Instant::now(), Duration::ZERO);
    while start.elapsed() < watch {
        let (since, seen) = (Instant::now(), monitor.progress());
        while monitor.wait_for_change(&seen, watch).iterations == seen.iterations {}
        longest = longest.max(since.elapsed());
    }
    longest
}

fn pauses(lab: &Lab) -> Value {
    let pause = |what: &str, pids: &[u32]| {
        lab.signal(what, pids, Signal::STOP);
        sleep(Duration::from_secs(1));
        lab.signal(what, pids, Signal::CONT);
        sleep(Duration::from_secs(2));
    };
    let all: Vec<_> = lab.hosts().flat_map(|host| lab.pids(host)).collect();
    all.iter().for_each(|&pid| pause("a process", &[pid]));
    pause("the leader", &lab.pids(&lab.leader()));
    pause("a whole machine", &lab.pids("m2"));
    json!({ "pauses": all.len() + 2 })
}

fn memory(lab: &Lab, state_bytes: u64) -> Value {
    let [node, worker] = lab.pids("m0")[..] else { panic!("it has one worker") };
    let peak = |pid| {
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).expect("it is alive");
        let kib = status.split("VmHWM:").nth(1).and_then(|rest| rest.split_whitespace().next());
        kib.and_then(|kib| kib.parse::<f64>().ok()).expect("Linux says") * 1024.0
            / state_bytes as f64
    };
    let saving = peak(worker);
    // Its own store stalls in the midst of a checkpoint, which keeps the copies in memory longer.
    sleep(Duration::from_secs(2));
    lab.signal("the node", &[node], Signal::STOP);
    sleep(Duration::from_secs(4));
    lab.signal("the node", &[node], Signal::CONT);
    await_checkpoints(lab, 1);
    json!({ "peak_while_saving": saving, "peak": peak(worker), "node_peak": peak(node) })
}
