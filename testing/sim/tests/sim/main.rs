//! The simulator's tests: random seeds, named scenarios, costs, and bugs that seeds once found.

mod caps;
mod commit_rules;
mod costs;
mod excuses;
mod fetches;
mod ghost_zones;
mod grain;
mod hangs;
mod lasting;
mod losses;
mod moves;
mod open_waits;
mod other_logs;
mod pieces;
mod regressions;
mod relays;
mod rescue;
mod restarts;
mod scenarios;
mod seeds;
mod sharing;
mod slow_machines;
mod stragglers;
mod stuck_tasks;
mod unreadable_disks;
mod zones;

use stencil_client::job_spec;
use stencil_model::Iteration;
use stencil_protocol::JobId;
use stencil_protocol::client::JobSpec;
use stencil_protocol::status::{Event, EventKind};
use stencil_sim::{Counts, Host, MS, Moment, Pid, Role, SECOND, Setup, World, ring};

/// The first job's name and id.
const NAME: &str = "ring";
const JOB: JobId = JobId(0);

/// One worker on each machine, and a quick network.
fn setup(seed: u64, machines: u32) -> Setup {
    Setup {
        controllers: 3,
        machines,
        workers_max: 1,
        cores_max: 2,
        latency: 100,
        sync_time: 2 * MS,
        task_time: 200,
        think_time: 0,
        has_hot_spots: false,
        trace: std::env::var_os("STENCIL_SIM_TRACE").is_some(),
        ..Setup::new(seed)
    }
}

/// A cluster that every worker has joined.
fn cluster(seed: u64, machines: u32) -> World {
    let mut world = World::new(setup(seed, machines));
    world.run_for(2 * SECOND);
    world
}

fn spec(name: &str) -> JobSpec {
    JobSpec { checkpoint_every_ms: Some(300), balance: false, ..job_spec(name) }
}

/// Six machines that run a ring of twelve partitions.
fn running_ring(seed: u64, iterations: u64) -> World {
    let mut world = cluster(seed, 6);
    world.add_job(spec(NAME), ring(12, iterations), false);
    world
}

/// Runs until `find` finds something in a moment.
fn wait<T>(world: &mut World, mut find: impl FnMut(&Moment) -> Option<T>) -> T {
    let mut found = None;
    world.run_until(120 * SECOND, |world| {
        found = world.moments.iter().find_map(&mut find);
        found.is_some()
    });
    found.expect("the moment never came")
}

/// Runs until a task of this iteration begins, and returns its worker.
fn wait_for_task(world: &mut World, iteration: u64) -> Pid {
    wait(world, |moment| match *moment {
        Moment::Task(worker, at) if at == Iteration(iteration) => Some(worker),
        _ => None,
    })
}

fn wait_for_event(world: &mut World, is_it: fn(&EventKind) -> bool) -> Event {
    wait(world, |moment| match moment {
        Moment::Event(event) if is_it(&event.kind) => Some(event.clone()),
        _ => None,
    })
}

fn is_saved(kind: &EventKind) -> bool {
    matches!(kind, EventKind::CheckpointSaved { .. })
}

fn is_resumed(kind: &EventKind) -> bool {
    matches!(kind, EventKind::Resumed { .. })
}

fn has_rolled_back(world: &World) -> bool {
    world.events(JOB).iter().any(|event| is_resumed(&event.kind))
}

fn kill_a_worker(world: &mut World) {
    world.kill(world.pids(Role::Worker)[0]);
}

fn leader_host(world: &World) -> Host {
    world.host_of(world.leader().expect("a controller leads"))
}

/// Heals everything, and asserts that the jobs end with every promise kept.
#[track_caller]
fn conclude(world: World) -> Counts {
    let report = world.conclude();
    assert!(report.problems.is_empty(), "{:#?}", &report.problems[..report.problems.len().min(5)]);
    report.counts
}
