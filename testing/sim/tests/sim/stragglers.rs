//! Tasks, machines and links that hold a job up without failing, and others that only seem to.

use stencil_model::Statement;
use stencil_programs::Call;
use stencil_protocol::client::Request;
use stencil_sim::{Micros, Mishap, START_AGAIN_SEEDS, ring_of_several_kernels};

use crate::*;

const FOR_EVER: Micros = 1_000_000 * SECOND;
/// The aim for stragglers.
const REACTION_MAX: Micros = 30 * SECOND;

/// Five machines, a while into a job that takes about ten minutes.
fn running(seed: u64, spares: u32) -> World {
    let mut world = World::new(Setup { task_time: 100 * MS, cores_max: 1, ..setup(seed, 5) });
    world.run_for(2 * SECOND);
    let spec = JobSpec { checkpoint_every_ms: Some(3_000), spares, ..spec(NAME) };
    world.add_job(spec, ring(20, 1500), false);
    wait_for_task(&mut world, 20 + seed);
    world
}

fn rollbacks(world: &World) -> usize {
    world.events(JOB).iter().filter(|event| is_resumed(&event.kind)).count()
}

fn has_work(world: &mut World, host: Host) -> bool {
    world.status().jobs[0].workers.iter().any(|(name, _)| name.machine == host.machine_name())
}

/// Runs until `holds`, looking once a second.
fn within(world: &mut World, time: Micros, holds: impl Fn(&mut World) -> bool) -> bool {
    (0..time / SECOND).any(|_| {
        world.run_calmly(SECOND);
        holds(world)
    })
}

#[test]
fn a_stuck_task_costs_one_rollback_within_thirty_seconds() {
    let mut world = running(0, 0);
    world.afflict_tasks(Mishap::Stuck);
    assert!(within(&mut world, REACTION_MAX, |world| rollbacks(world) > 0));
    let counts = conclude(world);
    assert_eq!((counts["a rollback for a stuck task"], counts["a job finishes"]), (1, 1));
}

#[test]
fn a_stuck_task_that_outlives_its_attempt_does_not_keep_its_core() {
    for victim in 0..2 {
        let mut world = running(0, 0);
        world.afflict_tasks(Mishap::Stuck);
        world.run_for(2 * SECOND);
        world.kill(world.pids(Role::Worker)[victim]);
        assert_eq!(conclude(world)["a job finishes"], 1);
    }
}

#[test]
fn a_kernel_that_is_sometimes_long_is_restarted_at_most_once_for_each_twentyfold() {
    for (partitions, seconds, expected) in [(20, 200, 0), (1, 12, 0), (1, 200, 1), (1, 1000, 2)] {
        let mut world = running(0, 0);
        let (every, time) = (Iteration(500), seconds * SECOND);
        world.afflict_tasks(Mishap::Long { partitions, every, time });
        assert!(world.run_until(10_000 * SECOND, |world| world.pids(Role::Driver).is_empty()));
        assert_eq!(rollbacks(&world), expected, "{partitions} partitions take {seconds} s");
        assert_eq!(conclude(world)["a job finishes"], 1);
    }
}

#[test]
fn a_step_that_is_long_in_every_partition_of_one_worker_is_left_alone() {
    let mut world = World::new(Setup { task_time: 100 * MS, cores_max: 16, ..setup(0, 1) });
    world.run_for(2 * SECOND);
    world.add_job(spec(NAME), ring(4, 30), false);
    wait_for_task(&mut world, 10);
    world.afflict_tasks(Mishap::Long { partitions: 4, every: Iteration(20), time: 30 * SECOND });
    assert!(world.run_until(1000 * SECOND, |world| world.pids(Role::Driver).is_empty()));
    assert_eq!(rollbacks(&world), 0);
    conclude(world);
}

#[test]
fn one_false_alarm_makes_the_job_patient_with_all_its_kernels() {
    let mut world = World::new(Setup { task_time: 100 * MS, cores_max: 1, ..setup(0, 5) });
    world.run_for(2 * SECOND);
    world.add_job(spec(NAME), ring_of_several_kernels(4, 20, 200), false);
    wait_for_task(&mut world, 20);
    // The kernels take turns, so each is long in one of the iterations 41, 82, 123 and 164.
    world.afflict_tasks(Mishap::Long { partitions: 1, every: Iteration(41), time: 25 * SECOND });
    assert!(world.run_until(10_000 * SECOND, |world| world.pids(Role::Driver).is_empty()));
    assert_eq!(rollbacks(&world), 1);
    conclude(world);
}

#[test]
fn tasks_that_are_restarted_are_not_held_against_their_machine() {
    let mut world = running(0, 0);
    let (time, spared) = (FOR_EVER, Mishap::Long { partitions: 0, every: Iteration(1), time: 0 });
    for iteration in [50, 100, 150, 200] {
        // The same partition is stuck each time, and so the same machine.
        world.afflict_tasks(Mishap::Long { partitions: 1, every: Iteration(iteration), time });
        wait_for_task(&mut world, iteration);
        world.run_for(5 * SECOND);
        world.afflict_tasks(spared);
        wait_for_event(&mut world, is_resumed);
        assert_eq!(world.status().excluded, []);
    }
    conclude(world);
}

/// The rollback would wait for the checkpoint for ever, whereas the job can save another.
#[test]
fn no_task_is_restarted_while_the_saved_checkpoint_cannot_be_read() {
    let mut world = running(0, 0);
    world.afflict_tasks(Mishap::Long { partitions: 1, every: Iteration(100), time: 100 * SECOND });
    wait_for_task(&mut world, 100);
    world.run_for(3 * SECOND);
    for (pack, hosts) in world.holders(JOB) {
        let name = stencil_checkpoint::pack::file_name(pack);
        hosts.into_iter().for_each(|host| world.corrupt(host, &name));
    }
    assert!(world.run_until(10_000 * SECOND, |world| world.pids(Role::Driver).is_empty()));
    assert_eq!(conclude(world)["a job finishes"], 1);
}

#[test]
fn a_partition_that_is_always_long_is_left_alone() {
    let mut world = cluster(0, 4);
    world.afflict_tasks(Mishap::Long { partitions: 1, every: Iteration(1), time: 400 * SECOND });
    world.add_job(spec(NAME), ring(40, 6), false);
    assert!(world.run_until(10_000 * SECOND, |world| world.counts.contains_key("a job finishes")));
    assert_eq!(rollbacks(&world), 0);
    conclude(world);
}

#[test]
fn a_stuttering_machine_is_evicted_with_no_rollback_and_returns_once_it_is_steady() {
    let faults: [fn(&mut World, Host); 2] = [
        |world, host| world.stutter(host, [1800 * MS, 200 * MS], 100 * SECOND),
        |world, host| {
            let others = world.machine_hosts().into_iter().chain(world.controller_hosts());
            let others = others.filter(|&other| other != host).collect();
            world.flicker(host, others, [1700 * MS, 300 * MS], 100 * SECOND);
        },
    ];
    for (seed, fault) in (0..6).zip(faults.iter().cycle()) {
        let mut world = running(seed, 0);
        let (host, began) = (world.machine_hosts()[seed as usize % 5], world.now);
        fault(&mut world, host);
        let is_evicted = |world: &mut World| !world.status().excluded.is_empty();
        assert!(within(&mut world, REACTION_MAX, is_evicted), "seed {seed}");
        assert!(within(&mut world, REACTION_MAX, |world| !has_work(world, host)), "seed {seed}");
        let rest = began + 100 * SECOND - world.now;
        assert!(!within(&mut world, rest, |world| has_work(world, host)), "seed {seed}");
        assert!(within(&mut world, 15 * SECOND, |world| has_work(world, host)), "seed {seed}");
        assert_eq!(rollbacks(&world), 0);
        conclude(world);
    }
}

#[test]
fn a_stuttering_machine_that_is_too_slow_to_leave_is_dropped_by_one_rollback() {
    let mut world = World::new(Setup { task_time: 2 * SECOND, cores_max: 1, ..setup(0, 5) });
    world.run_for(2 * SECOND);
    world.add_job(spec(NAME), ring(100, 15), false);
    wait_for_task(&mut world, 0);
    let host = world.machine_hosts()[0];
    world.stutter(host, [2500 * MS, 100 * MS], FOR_EVER);
    assert!(within(&mut world, 60 * SECOND, |world| !has_work(world, host)));
    assert_eq!(rollbacks(&world), 1);
    conclude(world);
}

/// A rollback would undo minutes of work, but that is no reason to stall for as long.
#[test]
fn a_stuttering_machine_does_not_stall_a_job_that_has_much_unsaved_work() {
    for seed in 0..3 {
        let slow = Setup { task_time: 2 * SECOND, cores_max: 1, ..setup(seed, 5) };
        let mut world = World::new(slow);
        world.run_for(2 * SECOND);
        let spec = JobSpec { checkpoint_every_ms: Some(600_000), ..spec(NAME) };
        world.add_job(spec, ring(100, 15), false);
        world.run_calmly(120 * SECOND);
        let host = world.machine_hosts()[0];
        world.stutter(host, [2500 * MS, 100 * MS], FOR_EVER);
        assert!(within(&mut world, 40 * SECOND, |world| !has_work(world, host)), "seed {seed}");
        assert_eq!(rollbacks(&world), 1, "seed {seed}");
        conclude(world);
    }
}

#[test]
fn a_machine_is_evicted_only_if_that_makes_the_job_faster() {
    let is_evicted = |spares, machines: usize, off: Micros, duration| {
        let mut world = running(0, spares);
        for host in world.machine_hosts().into_iter().take(machines) {
            world.stutter(host, [off, 2 * SECOND - off], duration);
        }
        within(&mut world, 100 * SECOND, |world| !world.status().excluded.is_empty())
    };
    assert!(!is_evicted(0, 1, 600 * MS, FOR_EVER), "it loses little more than it adds");
    assert!(is_evicted(1, 1, 600 * MS, FOR_EVER), "a spare can take its place");
    assert!(!is_evicted(1, 1, 300 * MS, FOR_EVER), "that is within the usual noise");
    assert!(!is_evicted(1, 5, 1500 * MS, FOR_EVER), "all machines do it");
    assert!(!is_evicted(1, 1, 1800 * MS, 6 * SECOND), "it is soon over");
}

/// An iteration takes 12 s of the only core, which runs for a tenth of the time. No system could commit
/// within the bound, so the check allows for the pauses, but only while a task is held up by them.
#[test]
fn pauses_of_the_only_machine_excuse_a_job_only_while_it_has_a_task_to_run() {
    let problems = |has_no_controllers| {
        let mut world = World::new(Setup { task_time: 100 * MS, cores_max: 1, ..setup(0, 1) });
        world.run_for(2 * SECOND);
        world.add_job(spec(NAME), ring(120, 3), false);
        wait_for_task(&mut world, 0);
        let host = world.machine_hosts()[0];
        world.stutter(host, [2150 * MS, 200 * MS], FOR_EVER);
        if has_no_controllers {
            // Nothing is committed, so the worker runs out of tasks and the job stalls.
            world.controller_hosts().for_each(|host| world.power_off(host));
        }
        world.run_calmly(1000 * SECOND);
        world.conclude().problems
    };
    assert_eq!(problems(false), [""; 0]);
    assert!(problems(true).iter().any(|problem| problem.contains("stalled")));
}

#[test]
fn a_node_that_stutters_while_its_workers_run_is_left_alone() {
    let mut world = running(0, 1);
    let node = world.pids(Role::Node)[0];
    for _ in 0..30 {
        world.pause(node);
        world.run_for(1200 * MS);
        world.resume(node);
        world.run_for(800 * MS);
        assert_eq!(world.status().excluded, []);
    }
}

#[test]
fn a_node_may_be_silent_for_twice_the_failure_timeout_only_if_its_workers_answer() {
    for (is_whole_machine, ms, expected) in [(false, 5000, 0), (false, 7000, 1), (true, 4000, 1)] {
        let mut world = running(0, 0);
        let node = world.pids(Role::Node)[0];
        let pids = if is_whole_machine { world.pids_on(world.host_of(node)) } else { vec![node] };
        pids.iter().for_each(|&pid| world.pause(pid));
        world.run_for(ms * MS);
        assert_eq!(rollbacks(&world), expected, "during a pause of {ms} ms");
        pids.iter().for_each(|&pid| world.resume(pid));
        world.run_for(10 * SECOND);
        assert_eq!(rollbacks(&world), expected, "after a pause of {ms} ms");
        conclude(world);
    }
}

#[test]
fn a_broken_link_costs_at_most_one_rollback_and_its_machine_returns_soon_after_it_heals() {
    for (seed, seconds) in (0..12).zip([10, 30, 400].into_iter().cycle()) {
        let mut world = running(seed, 0);
        let hosts = world.machine_hosts();
        let (one, mesh_only) = (&hosts[2..3], seed % 2 == 0);
        let others = if seed < 6 { &hosts[1..2] } else { &[&hosts[..2], &hosts[3..]].concat() };
        world.cut(one, others, mesh_only, seconds * SECOND);
        world.run_calmly(seconds * SECOND);
        assert_eq!(world.status().excluded.len(), usize::from(seconds > 10), "seed {seed}");
        let is_whole = |world: &mut World| hosts.iter().all(|&host| has_work(world, host));
        assert!(within(&mut world, 8 * SECOND, is_whole), "seed {seed}");
        assert_eq!(rollbacks(&world), usize::from(seconds > 10), "seed {seed}");
        conclude(world);
    }
}

/// The other machine is the only one left, so a quarantine of it would end at once.
#[test]
fn a_drained_machine_that_cannot_reach_its_replacement_costs_one_rollback() {
    for seed in 0..6 {
        let mut world = World::new(Setup { task_time: 100 * MS, cores_max: 1, ..setup(seed, 2) });
        world.run_for(2 * SECOND);
        let spec = JobSpec { workers: Some(1), ..spec(NAME) };
        world.add_job(spec, ring(4, 500), false);
        wait_for_task(&mut world, 10);
        let hosts = world.machine_hosts().into_iter();
        let (from, to): (Vec<_>, Vec<_>) = hosts.partition(|&host| has_work(&mut world, host));
        world.cut(&from, &to, true, FOR_EVER);
        world.cut(&to, &from, true, FOR_EVER);
        world.request(|key| Request::Drain { key, machine: from[0].machine_name(), drained: true });
        world.run_calmly(100 * SECOND);
        assert_eq!(rollbacks(&world), 1, "seed {seed}");
        assert!(has_work(&mut world, to[0]) && !has_work(&mut world, from[0]), "seed {seed}");
        conclude(world);
    }
}

/// The job has nowhere to go, so its drained machines keep their work.
#[test]
fn a_broken_link_between_drained_machines_costs_one_rollback() {
    let is_reached = |seed: u64| {
        let slow = Setup { task_time: 100 * MS, sync_time: 200 * MS, ..setup(seed, 4) };
        let mut world = World::new(Setup { cores_max: 1, ..slow });
        world.run_for(5 * SECOND);
        world.add_job(spec(NAME), ring(8, 400), false);
        wait_for_task(&mut world, 10);
        let hosts = world.machine_hosts();
        world.drain_all();
        world.run_calmly(25 * SECOND);
        let busy = Vec::from_iter(hosts.into_iter().filter(|&host| has_work(&mut world, host)));
        let is_reached = busy.len() > 1 && world.status().excluded.len() == 4;
        if is_reached {
            world.cut(&busy[..1], &busy[1..], true, FOR_EVER);
            world.run_calmly(100 * SECOND);
            assert_eq!(rollbacks(&world), 1, "seed {seed}");
        }
        conclude(world);
        is_reached
    };
    assert!((0..40).any(is_reached));
}

#[test]
fn a_link_that_keeps_breaking_soon_stops_costing_rollbacks() {
    let mut world = running(0, 0);
    let hosts = world.machine_hosts();
    world.flicker(hosts[1], vec![hosts[2]], [25 * SECOND, 20 * SECOND], FOR_EVER);
    world.run_calmly(500 * SECOND);
    assert!((1..=3).contains(&rollbacks(&world)), "{}", rollbacks(&world));
    conclude(world);
}

/// It is up for long enough to pass a first probation, and either end may be blamed.
#[test]
fn a_link_that_passes_its_probation_and_fails_again_costs_two_rollbacks() {
    for seed in 0..6 {
        let mut world = running(seed, 0);
        let hosts = world.machine_hosts();
        world.flicker(hosts[1], vec![hosts[2]], [12 * SECOND, 4 * SECOND], FOR_EVER);
        world.run_calmly(300 * SECOND);
        assert!(rollbacks(&world) <= 2, "seed {seed}: {}", rollbacks(&world));
        conclude(world);
    }
}

#[test]
fn a_link_that_is_mostly_down_counts_as_broken() {
    let mut world = running(0, 0);
    let hosts = world.machine_hosts();
    world.flicker(hosts[1], vec![hosts[2]], [14 * SECOND, SECOND], FOR_EVER);
    assert!(within(&mut world, REACTION_MAX, |world| !world.status().excluded.is_empty()));
    world.run_calmly(300 * SECOND);
    assert_eq!(rollbacks(&world), 1);
    conclude(world);
}

#[test]
fn a_link_that_keeps_stalling_loses_one_end_with_no_rollback_if_that_makes_the_job_faster() {
    for (seed, off_ms, on_ms, seconds, is_evicted) in [
        (0, 5000, 1000, 150, true),
        (1, 3000, 500, 150, true),
        (2, 4000, 2000, 150, true),
        (3, 1000, 5000, 150, false),
        (4, 5000, 1000, 15, false),
    ] {
        let mut world = running(seed, 0);
        let hosts = world.machine_hosts();
        world.flicker(hosts[1], vec![hosts[2]], [off_ms * MS, on_ms * MS], seconds * SECOND);
        let is_whole = |world: &mut World| hosts.iter().all(|&host| has_work(world, host));
        assert_eq!(within(&mut world, 60 * SECOND, |it| !is_whole(it)), is_evicted, "seed {seed}");
        if is_evicted {
            assert_eq!(world.status().excluded.len(), 1);
            assert!(!within(&mut world, 80 * SECOND, is_whole), "seed {seed}");
            assert!(within(&mut world, 90 * SECOND, is_whole), "seed {seed}");
        }
        assert_eq!(rollbacks(&world), 0, "seed {seed}");
        conclude(world);
    }
}

/// Two machines save nothing, so a rollback replays the whole job. It has run for 20 s.
fn unsaved(seed: u64, iterations: u64) -> (World, Vec<Host>) {
    let mut world = World::new(Setup { task_time: 100 * MS, cores_max: 1, ..setup(seed, 2) });
    world.run_for(2 * SECOND);
    world.add_job(spec(NAME), ring(4, iterations), false);
    world.run_calmly(20 * SECOND);
    let hosts = world.machine_hosts();
    (world, hosts)
}

/// The link is up for long enough to pass a first probation.
#[test]
fn a_machine_whose_link_broke_returns_only_after_a_new_iteration() {
    for seed in 0..6 {
        let (mut world, hosts) = unsaved(seed, 1000);
        world.flicker(hosts[0], vec![hosts[1]], [18 * SECOND, 4 * SECOND], FOR_EVER);
        assert!(within(&mut world, 60 * SECOND, |world| !world.status().excluded.is_empty()));
        let reached = world.status().jobs[0].iteration;
        assert!(within(&mut world, 100 * SECOND, |world| world.status().excluded.is_empty()));
        assert!(world.status().jobs[0].iteration > reached, "seed {seed}");
        conclude(world);
    }
}

/// A running job has the first call on the workers that it lost, unless it has replaced them.
#[test]
fn a_queued_job_ends_a_machines_wait_only_if_it_would_get_the_machine() {
    for idle in [0, 1] {
        let setup = Setup { task_time: 100 * MS, cores_max: 1, ..setup(0, 2 + idle) };
        let mut world = World::new(setup);
        world.run_for(2 * SECOND);
        let first = JobSpec { checkpoint_every_ms: Some(FOR_EVER / MS), ..spec(NAME) };
        world.add_job(JobSpec { workers: Some(2), ..first }, ring(4, 1000), false);
        world.run_calmly(60 * SECOND);
        let mut hosts = world.machine_hosts();
        hosts.retain(|&host| has_work(&mut world, host));
        world.cut(&hosts[..1], &hosts[1..], true, 25 * SECOND);
        world.run_calmly(25 * SECOND);
        let reached = world.status().jobs[0].iteration;
        assert_eq!(world.status().excluded.len(), 1);
        world.add_job(JobSpec { workers: Some(1), ..spec("queued") }, ring(2, 1000), false);
        assert!(within(&mut world, 120 * SECOND, |world| world.status().excluded.is_empty()));
        let has_waited = world.status().jobs[0].iteration > reached;
        world.run_calmly(5 * SECOND);
        let has_started = !world.status().jobs[1].workers.is_empty();
        assert_eq!((has_waited, has_started), (idle == 0, idle == 1));
        conclude(world);
    }
}

#[test]
fn a_machine_is_kept_out_of_a_replay_only_until_that_ends_or_needs_it() {
    for is_needed in [true, false] {
        let (mut world, hosts) = unsaved(0, 2000);
        world.run_calmly(200 * SECOND);
        world.cut(&hosts[..1], &hosts[1..], true, 30 * SECOND);
        world.run_calmly(40 * SECOND);
        let reached = world.status().jobs[0].iteration;
        assert_eq!(world.status().excluded.len(), 1);
        if is_needed {
            let busy = hosts.iter().find(|&&host| has_work(&mut world, host)).unwrap();
            world.power_cycle(*busy, 60 * SECOND);
        }
        let is_back = |world: &mut World| world.status().excluded.is_empty();
        let is_further = |world: &mut World| world.status().jobs[0].iteration > reached;
        if !is_needed {
            assert!(within(&mut world, 600 * SECOND, |world| is_back(world) || is_further(world)));
        }
        let is_in_time = within(&mut world, 10 * SECOND, is_back);
        assert!(is_in_time, "needed: {is_needed}, {:?}", world.status().excluded);
        assert_eq!(is_further(&mut world), !is_needed);
        conclude(world);
    }
}

/// The link is mended, and the machine that does the replay then begins to stutter.
fn replay_on_a_machine_that_stutters(rhythm: [Micros; 2]) {
    let (mut world, hosts) = unsaved(0, 2000);
    world.run_calmly(200 * SECOND);
    world.cut(&hosts[..1], &hosts[1..], true, 30 * SECOND);
    world.run_calmly(40 * SECOND);
    let busy = *hosts.iter().find(|&&host| has_work(&mut world, host)).unwrap();
    world.stutter(busy, rhythm, FOR_EVER);
    world.run_calmly(500 * SECOND);
    let problems = world.conclude().problems;
    assert!(problems.is_empty(), "{rhythm:?}: {problems:?}");
}

#[test]
fn a_machine_is_not_kept_out_of_a_replay_whose_only_other_machine_stutters() {
    replay_on_a_machine_that_stutters([SECOND, SECOND]);
    replay_on_a_machine_that_stutters([400 * MS, 100 * MS]);
}

/// The job would be faster without the one that stutters, and one of three is quarantined already.
#[test]
fn a_machine_that_is_kept_out_of_a_replay_gives_up_its_place_to_one_that_stutters() {
    let mut world = World::new(Setup { task_time: 100 * MS, cores_max: 1, ..setup(0, 3) });
    world.run_for(2 * SECOND);
    let spec = JobSpec { checkpoint_every_ms: Some(FOR_EVER / MS), ..spec(NAME) };
    world.add_job(spec, ring(12, 1000), false);
    world.run_calmly(220 * SECOND);
    let hosts = world.machine_hosts();
    world.cut(&hosts[..1], &hosts[1..], true, 30 * SECOND);
    world.run_calmly(40 * SECOND);
    world.stutter(hosts[1], [400 * MS, 100 * MS], FOR_EVER);
    world.run_calmly(1100 * SECOND);
    let problems = world.conclude().problems;
    assert!(problems.is_empty(), "{problems:?}");
}

/// The bound counts from the last fault, which is the stutter.
#[test]
fn a_machine_returns_though_the_other_end_of_its_link_hardly_runs() {
    for rhythm in [[2150, 200], [1800, 200], [2500, 100], [2700, 300], [1000, 100]] {
        let mut world = World::new(Setup { task_time: 100 * MS, cores_max: 1, ..setup(0, 2) });
        world.run_for(2 * SECOND);
        world.add_job(spec(NAME), ring(4, 2000), false);
        world.run_for(220 * SECOND);
        let hosts = world.machine_hosts();
        world.cut(&hosts[..1], &hosts[1..], true, 30 * SECOND);
        world.run_for(40 * SECOND);
        let busy = *hosts.iter().find(|&&host| has_work(&mut world, host)).unwrap();
        world.stutter(busy, rhythm.map(|ms| ms * MS), FOR_EVER);
        world.run_calmly(500 * SECOND);
        let problems = world.conclude().problems;
        assert!(problems.is_empty(), "{rhythm:?}: {problems:?}");
    }
}

/// The bound counts from the cut, so the stalls for the link and for the stutter add up.
#[test]
#[ignore = "a known issue, which testing/known_issues runs"]
fn a_broken_link_and_then_an_end_that_hardly_runs_together_keep_the_bound() {
    replay_on_a_machine_that_stutters([2150 * MS, 200 * MS]);
}

/// Of two machines, one is out for a link that stays broken. The other, which is returned, has run the
/// job for `alone`, and has then stuttered for `stutter`.
fn stutter_beside_a_broken_link(before: Micros, alone: Micros, stutter: Micros) -> (World, Host) {
    let (mut world, hosts) = unsaved(0, 4000);
    world.run_for(before);
    world.cut(&hosts[..1], &hosts[1..], true, FOR_EVER);
    world.run_for(alone);
    let busy = *hosts.iter().find(|&&host| has_work(&mut world, host)).unwrap();
    world.stutter(busy, [2150 * MS, 200 * MS], stutter);
    for _ in 0..300 {
        world.run_for(SECOND);
        assert!(!world.status().excluded.is_empty(), "both ends of a broken link are in use");
    }
    (world, busy)
}

/// The job has more to lose by a rollback than by the stutter, so nothing is to change.
#[test]
fn pauses_of_the_other_end_do_not_excuse_a_link_that_is_still_broken() {
    for before in [0, 400 * SECOND] {
        let (mut world, _) = stutter_beside_a_broken_link(before, 400 * SECOND, FOR_EVER);
        assert_eq!((rollbacks(&world), world.status().excluded.len()), (1, 1));
    }
}

#[test]
fn the_ends_of_a_broken_link_are_exchanged_once_a_stutter_has_cost_more_than_that() {
    let (mut world, busy) = stutter_beside_a_broken_link(0, 40 * SECOND, FOR_EVER);
    assert_eq!((rollbacks(&world), world.status().excluded.len()), (2, 1));
    assert!(!has_work(&mut world, busy));

    let (mut world, busy) = stutter_beside_a_broken_link(0, 40 * SECOND, 40 * SECOND);
    assert_eq!((rollbacks(&world), has_work(&mut world, busy)), (1, true), "a short stutter");
}

/// An iteration takes 12 s of the job's only core. The sound machine is out for its link to that one.
#[test]
fn a_job_leaves_the_end_of_a_broken_link_that_stutters_for_the_other() {
    let mut world = World::new(Setup { task_time: 100 * MS, cores_max: 1, ..setup(0, 2) });
    world.run_for(2 * SECOND);
    world.add_job(spec(NAME), ring(120, 20), false);
    let hosts = world.machine_hosts();
    world.cut(&hosts[..1], &hosts[1..], true, FOR_EVER);
    world.run_for(60 * SECOND);
    let busy = *hosts.iter().find(|&&host| has_work(&mut world, host)).unwrap();
    world.stutter(busy, [2150 * MS, 200 * MS], FOR_EVER);
    world.run_calmly(400 * SECOND);
    let problems = world.conclude().problems;
    assert!(problems.is_empty(), "{problems:?}");
}

/// The link works for 150 s at a time, and the replay takes longer than that on both machines. `run`
/// runs the world until the job has got further. The replay begins with so many `kills` of its worker.
fn replay_beside_a_link_that_seldom_fails(run: fn(&mut World, Micros), kills: usize) -> World {
    let mut world = World::new(Setup { task_time: 100 * MS, cores_max: 1, ..setup(0, 2) });
    world.run_for(2 * SECOND);
    world.add_job(spec(NAME), ring(4, 2000), false);
    world.run_for(320 * SECOND);
    let hosts = world.machine_hosts();
    world.flicker(hosts[0], vec![hosts[1]], [25 * SECOND, 150 * SECOND], FOR_EVER);
    run(&mut world, 30 * SECOND);
    for _ in 0..kills {
        let busy = *hosts.iter().find(|&&host| has_work(&mut world, host)).unwrap();
        let workers = world.pids(Role::Worker);
        world.kill(workers.into_iter().find(|&pid| world.host_of(pid) == busy).unwrap());
        run(&mut world, 3 * SECOND);
    }
    let (reached, deadline) = (world.status().jobs[0].iteration, world.now + 3000 * SECOND);
    while world.status().jobs[0].iteration == reached {
        assert!(world.now < deadline);
        run(&mut world, SECOND);
    }
    world
}

/// After three rollbacks in a row the job may lack memory, so it is given the machine once.
#[test]
fn a_link_that_has_cut_a_replay_short_does_not_do_so_again() {
    for kills in [0, 2] {
        let world = replay_beside_a_link_that_seldom_fails(World::run_for, kills);
        assert!(rollbacks(&world) <= 2 + kills, "{}", rollbacks(&world));
        conclude(world);
    }
}

#[test]
fn a_link_that_has_cut_a_replay_short_does_not_do_so_again_under_a_new_leader() {
    let run = |world: &mut World, time: Micros| {
        let before = rollbacks(world);
        world.run_for(time);
        if before == 3 && rollbacks(world) == 4 {
            world.run_for(5 * SECOND);
            world.kill(world.leader().expect("a controller leads"));
            world.run_for(10 * SECOND);
        }
    };
    let world = replay_beside_a_link_that_seldom_fails(run, 2);
    assert_eq!(rollbacks(&world), 4);
    conclude(world);
}

#[test]
#[ignore = "a known issue, which testing/known_issues runs"]
fn a_link_that_has_cut_a_replay_short_cuts_no_other_after_one_more_kill() {
    let run = |world: &mut World, time: Micros| {
        let before = rollbacks(world);
        world.run_for(time);
        if before == 3 && rollbacks(world) == 4 {
            world.run_for(5 * SECOND);
            let busy = world.machine_hosts().into_iter().find(|&host| has_work(world, host));
            let workers = world.pids(Role::Worker);
            world.kill(workers.into_iter().find(|&pid| Some(world.host_of(pid)) == busy).unwrap());
            world.run_for(10 * SECOND);
        }
    };
    let world = replay_beside_a_link_that_seldom_fails(run, 2);
    assert_eq!(rollbacks(&world), 5, "the replay began again");
    conclude(world);
}

/// Both jobs span the link. The young one commits between outages, and the old one has much to repeat.
#[test]
fn a_link_that_has_cut_a_replay_short_does_not_do_so_again_beside_another_job() {
    let mut world =
        World::new(Setup { task_time: 100 * MS, cores_max: 1, workers_max: 3, ..setup(9, 2) });
    world.run_for(2 * SECOND);
    assert_eq!(world.pids(Role::Worker).len(), 6);
    for (name, workers, steps, time) in
        [("brief", 2, 30, 1), ("old", 2, 2000, 320), ("young", 4, 2500, 2)]
    {
        world.add_job(JobSpec { workers: Some(workers), ..spec(name) }, ring(4, steps), false);
        world.run_for(time * SECOND);
    }
    let hosts = world.machine_hosts();
    world.flicker(hosts[0], vec![hosts[1]], [25 * SECOND, 150 * SECOND], FOR_EVER);
    world.run_for(30 * SECOND);
    for _ in 0..2 {
        let busy = world.status().jobs[1].workers[0].0.machine.clone();
        let mut workers = world.pids(Role::Worker);
        workers.retain(|&pid| world.host_of(pid).machine_name() == busy);
        workers.into_iter().for_each(|pid| world.kill(pid));
        world.run_for(3 * SECOND);
    }
    let reached = world.status().jobs[1].iteration;
    assert!(within(&mut world, 3000 * SECOND, |world| world.status().jobs[1].iteration > reached));
    assert_eq!(world.events(JobId(1)).iter().filter(|it| is_resumed(&it.kind)).count(), 4);
}

#[test]
#[ignore = "a known issue, which testing/known_issues runs"]
fn a_link_that_seldom_fails_cuts_no_replay_short_after_kills() {
    let world = replay_beside_a_link_that_seldom_fails(World::run_for, 2);
    assert_eq!(rollbacks(&world), 3, "the replay began again");
    conclude(world);
}

/// A watchdog kills a worker whenever the job has had only two for a minute, and leaves no sign why.
#[test]
fn a_machine_is_not_kept_out_of_a_replay_whose_workers_are_killed_without_it() {
    let mut world = World::new(Setup { task_time: 100 * MS, cores_max: 1, ..setup(0, 3) });
    world.run_for(2 * SECOND);
    let spec = JobSpec { checkpoint_every_ms: Some(FOR_EVER / MS), ..spec(NAME) };
    world.add_job(spec, ring(6, 2000), false);
    world.run_for(320 * SECOND);
    let hosts = world.machine_hosts();
    world.cut(&hosts[..1], &hosts[1..], true, 25 * SECOND);
    world.run_for(90 * SECOND);
    while !world.status().excluded.is_empty() {
        assert!(rollbacks(&world) < 3, "the job gets nowhere");
        let busy = *hosts.iter().find(|&&host| has_work(&mut world, host)).unwrap();
        let workers = world.pids(Role::Worker);
        world.kill(workers.into_iter().find(|&pid| world.host_of(pid) == busy).unwrap());
        world.run_for(60 * SECOND);
    }
    conclude(world);
}

#[test]
fn a_link_that_seldom_fails_cuts_no_replay_short() {
    let world = replay_beside_a_link_that_seldom_fails(World::run_calmly, 0);
    assert_eq!(rollbacks(&world), 1, "the replay began again");
    conclude(world);
}

/// The job has 20 s to repeat, of an iteration that takes ten minutes on one machine. The link works
/// for 150 s at a time. The driver may wait for the job after every block.
fn long_iteration_beside_a_link_that_seldom_fails(driver_waits: bool) {
    let mut world = World::new(Setup { task_time: 100 * MS, cores_max: 1, ..setup(0, 2) });
    world.run_for(2 * SECOND);
    let (mut calls, mut blocks) = (Vec::new(), 0);
    for mut call in ring(4, 1500) {
        if let Call::Issue(Statement::Block(block)) = &mut call {
            blocks += 1;
            block.ends_iteration = blocks == 1500;
            calls.extend(driver_waits.then_some(Call::Wait));
        }
        calls.push(call);
    }
    world.add_job(spec(NAME), calls, false);
    world.run_for(10 * SECOND);
    let hosts = world.machine_hosts();
    world.flicker(hosts[0], vec![hosts[1]], [25 * SECOND, 150 * SECOND], FOR_EVER);
    world.run_calmly(700 * SECOND);
    assert_eq!(rollbacks(&world), 1, "the iteration began again");
    conclude(world);
}

#[test]
fn a_link_that_seldom_fails_cuts_no_long_iteration_short() {
    long_iteration_beside_a_link_that_seldom_fails(false);
}

#[test]
#[ignore = "a known issue, which testing/known_issues runs"]
fn a_link_that_seldom_fails_cuts_no_iteration_short_whose_end_is_not_in_sight() {
    long_iteration_beside_a_link_that_seldom_fails(true);
}

/// Of three machines, two have a link that works for 150 s at a time, and the third begins to stutter
/// during the replay.
fn replay_between_a_link_and_a_stutter(rhythm: [Micros; 2]) {
    let mut world = World::new(Setup { task_time: 100 * MS, cores_max: 1, ..setup(0, 3) });
    world.run_for(2 * SECOND);
    let spec = JobSpec { checkpoint_every_ms: Some(FOR_EVER / MS), ..spec(NAME) };
    world.add_job(spec, ring(12, 1000), false);
    world.run_for(220 * SECOND);
    let hosts = world.machine_hosts();
    world.flicker(hosts[0], vec![hosts[1]], [25 * SECOND, 150 * SECOND], FOR_EVER);
    world.run_for(40 * SECOND);
    world.stutter(hosts[2], rhythm, FOR_EVER);
    let reached = world.status().jobs[0].iteration;
    assert!(within(&mut world, 3000 * SECOND, |world| world.status().jobs[0].iteration > reached));
    let is_for_link = |event: &Event| matches!(&event.kind, EventKind::Resumed { reason, .. } if reason.contains("broke"));
    let breaks = world.events(JOB).into_iter().filter(is_for_link).count();
    assert_eq!(breaks, 1, "{rhythm:?}: the replay began again");
    conclude(world);
}

#[test]
#[ignore = "a known issue, which testing/known_issues runs"]
fn a_replay_leaves_a_machine_that_stutters_without_taking_back_one_whose_link_broke() {
    replay_between_a_link_and_a_stutter([400 * MS, 100 * MS]);
    replay_between_a_link_and_a_stutter([2150 * MS, 200 * MS]);
}

/// One of three machines is out for links that are down for `outage`. The others then stutter, the
/// second after a `delay`.
fn replay_beside_stutters(outage: Micros, rhythms: &[[Micros; 2]], delay: Micros) {
    let mut world = World::new(Setup { task_time: 100 * MS, cores_max: 1, ..setup(0, 3) });
    world.run_for(2 * SECOND);
    let spec = JobSpec { checkpoint_every_ms: Some(FOR_EVER / MS), ..spec(NAME) };
    world.add_job(spec, ring(12, 420), false);
    world.run_for(120 * SECOND);
    let mut hosts = world.machine_hosts();
    world.cut(&hosts[..1], &hosts[1..], true, outage);
    world.run_for(40 * SECOND);
    hosts.retain(|&host| has_work(&mut world, host));
    for (index, &rhythm) in rhythms.iter().enumerate() {
        world.run_for(index as Micros * delay);
        world.stutter(hosts[index], rhythm.map(|ms| ms * MS), FOR_EVER);
    }
    world.run_calmly(600 * SECOND);
    let problems = world.conclude().problems;
    assert!(problems.is_empty(), "{rhythms:?}: {problems:?}");
}

#[test]
fn a_machine_that_stutters_is_evicted_beside_one_whose_links_stay_broken() {
    replay_beside_stutters(FOR_EVER, &[[2150, 200]], 0);
}

#[test]
fn a_machine_is_not_kept_out_of_a_replay_whose_two_other_machines_stutter() {
    replay_beside_stutters(30 * SECOND, &[[400, 100], [300, 1200]], 0);
    replay_beside_stutters(30 * SECOND, &[[2150, 200], [600, 1000]], 60 * SECOND);
}

/// What a typical machine loses is held against none, so neither seems to stutter much.
#[test]
#[ignore = "a known issue, which testing/known_issues runs"]
fn a_replay_commits_within_the_bound_though_most_machines_stutter() {
    replay_beside_stutters(30 * SECOND, &[[2150, 200], [400, 100]], 0);
}

/// One of three machines is out for its links, and one is evicted. The last then begins to stutter.
#[test]
#[ignore = "a known issue, which testing/known_issues runs"]
fn a_replay_commits_within_the_bound_though_the_machine_that_an_eviction_left_stutters() {
    let mut world = World::new(Setup { task_time: 100 * MS, cores_max: 1, ..setup(0, 3) });
    world.run_for(2 * SECOND);
    let spec = JobSpec { checkpoint_every_ms: Some(FOR_EVER / MS), ..spec(NAME) };
    world.add_job(spec, ring(12, 420), false);
    world.run_for(80 * SECOND);
    let mut hosts = world.machine_hosts();
    world.cut(&hosts[..1], &hosts[1..], true, FOR_EVER);
    world.run_for(40 * SECOND);
    hosts.retain(|&host| has_work(&mut world, host));
    world.stutter(hosts[0], [300 * MS, 100 * MS], FOR_EVER);
    world.run_for(60 * SECOND);
    world.stutter(hosts[1], [1000 * MS, 700 * MS], FOR_EVER);
    world.run_calmly(600 * SECOND);
    let problems = world.conclude().problems;
    assert!(problems.is_empty(), "{problems:?}");
}

/// The job would be slower without the machine that stutters, unless it gets the other back.
#[test]
#[ignore = "a known issue, which testing/known_issues runs"]
fn a_link_that_seldom_fails_cuts_no_replay_short_beside_a_mild_stutter() {
    replay_between_a_link_and_a_stutter([600 * MS, SECOND]);
}

/// Drained machines keep their work when no others can take it. A network partition among them must
/// still end with one side gone, and not with rollback after rollback.
#[test]
fn a_network_partition_among_drained_machines_is_resolved() {
    let is_resolved = |seed| {
        let slow = Setup { task_time: 100 * MS, sync_time: 200 * MS, ..setup(seed, 8) };
        let mut world = World::new(Setup { cores_max: 1, ..slow });
        world.run_for(5 * SECOND);
        world.add_job(spec(NAME), ring(16, 3000), false);
        wait_for_task(&mut world, 10);
        let hosts = world.machine_hosts();
        world.drain_all();
        world.run_calmly(25 * SECOND);
        let busy = Vec::from_iter(hosts.into_iter().filter(|&host| has_work(&mut world, host)));
        (busy.len() >= 7 && world.status().excluded.len() == 8).then(|| {
            let (few, many) = busy.split_at(3);
            world.cut(few, many, true, FOR_EVER);
            world.cut(many, few, true, FOR_EVER);
            world.run_calmly(150 * SECOND);
            rollbacks(&world) <= 5 && !few.iter().any(|&host| has_work(&mut world, host))
        })
    };
    assert_eq!(Vec::from_iter((0..60).filter_map(is_resolved).take(6)), [true; 6]);
}

/// Seed 52980610.
#[test]
fn a_job_names_the_machines_that_it_needs_to_restart_a_stuck_task() {
    let mut world = running(0, 0);
    wait_for_task(&mut world, 100);
    world.afflict_tasks(Mishap::Stuck);
    world.run_for(3 * SECOND);
    for (pack, hosts) in world.holders(JOB) {
        let name = stencil_checkpoint::pack::file_name(pack);
        hosts.into_iter().for_each(|host| world.corrupt(host, &name));
    }
    wait_for_event(&mut world, |kind| matches!(kind, EventKind::Waiting { .. }));
    assert_eq!(rollbacks(&world), 0);
    assert_eq!(conclude(world)["a job waits for good, since every copy was destroyed"], 1);
}

/// Five machines, of which the first gets a delay of 240 ms a few iterations into a job.
fn with_a_slow_network(seed: u64, task_time: Micros, iterations: u64) -> (World, Host) {
    let mut world = World::new(Setup { task_time, cores_max: 1, ..setup(seed, 5) });
    world.run_for(2 * SECOND);
    world.add_job(spec(NAME), ring(20, iterations), false);
    wait_for_task(&mut world, 3);
    let host = world.machine_hosts()[seed as usize % 5];
    world.slow_network(host, 240 * MS);
    (world, host)
}

#[test]
fn a_machine_with_a_slow_network_is_left_out_until_that_is_quick_again() {
    for seed in 0..3 {
        let (mut world, host) = with_a_slow_network(seed, 10 * MS, 6000);
        assert!(within(&mut world, 60 * SECOND, |world| !has_work(world, host)), "seed {seed}");
        assert!(!within(&mut world, 30 * SECOND, |world| has_work(world, host)), "seed {seed}");
        world.kill(world.leader().expect("a controller leads"));
        assert!(!within(&mut world, 30 * SECOND, |world| has_work(world, host)), "seed {seed}");
        world.heal();
        assert!(within(&mut world, 15 * SECOND, |world| has_work(world, host)), "seed {seed}");
        assert!(rollbacks(&world) <= 1, "seed {seed}");
        conclude(world);
    }
}

/// The simulator's log has no leases, so the leader's silence is a cut here. `consensus` tests the decision.
#[test]
fn a_leader_that_gives_way_for_its_slow_network_costs_no_rollback() {
    for (seed, delay) in [(0, 100 * MS), (1, 230 * MS), (2, 350 * MS)] {
        let mut world = running(seed, 0);
        let slow = world.leader().expect("a controller leads");
        let host = world.host_of(slow);
        world.slow_network(host, delay);
        world.run_for(3 * SECOND);
        let controllers = world.pids(Role::Controller).into_iter().filter(|&pid| pid != slow);
        let others: Vec<_> = controllers.map(|pid| world.host_of(pid)).collect();
        world.cut(&[host], &others, false, 3 * SECOND);
        world.run_for(30 * SECOND);
        assert!(world.leader().is_some_and(|leader| leader != slow), "seed {seed}");
        assert_eq!(rollbacks(&world), 0, "seed {seed}");
        conclude(world);
    }
}

#[test]
fn a_slow_network_is_put_up_with_if_tasks_hide_it_or_every_machine_has_it() {
    for (task_time, is_everywhere) in [(SECOND, false), (10 * SECOND, false), (10 * MS, true)] {
        let (mut world, _) = with_a_slow_network(0, task_time, 500);
        if is_everywhere {
            world.machine_hosts().into_iter().for_each(|host| world.slow_network(host, 240 * MS));
        }
        let is_evicted = |world: &mut World| !world.status().excluded.is_empty();
        assert!(!within(&mut world, 200 * SECOND, is_evicted), "tasks of {task_time} us");
        assert_eq!(rollbacks(&world), 0);
    }
}

/// Its workers hold grants for many quick iterations, each of which now waits for the network.
#[test]
fn a_machine_with_a_slow_network_costs_no_rollback_while_its_job_commits() {
    for (machines, task_time) in [(5, 200), (5, 2 * MS), (2, 200)] {
        let mut world = World::new(Setup { task_time, cores_max: 1, ..setup(0, machines) });
        world.run_for(2 * SECOND);
        world.add_job(spec(NAME), ring(10, 3000), false);
        wait_for_task(&mut world, 1000);
        let host = world.machine_hosts()[0];
        world.slow_network(host, 240 * MS);
        assert!(within(&mut world, 600 * SECOND, |world| !has_work(world, host)));
        assert_eq!(rollbacks(&world), 0, "{machines} machines, tasks of {task_time} us");
        conclude(world);
    }
}

/// An iteration takes 12 s of the job's only core, which runs for a tenth of the time. Another job
/// holds the sound machine.
#[test]
#[ignore = "a known issue, which testing/known_issues runs"]
fn a_job_whose_only_available_machine_stutters_commits_within_the_bound() {
    let mut world = World::new(Setup { task_time: 100 * MS, cores_max: 1, ..setup(0, 2) });
    world.run_for(2 * SECOND);
    world.add_job(JobSpec { workers: Some(1), ..spec(NAME) }, ring(120, 3), false);
    wait_for_task(&mut world, 0);
    world.add_job(JobSpec { workers: Some(1), ..spec("other") }, ring(120, 80), false);
    world.run_for(2 * SECOND);
    let host = world.machine_hosts().into_iter().find(|&host| has_work(&mut world, host)).unwrap();
    world.stutter(host, [2150 * MS, 200 * MS], 1000 * SECOND);
    world.run_calmly(600 * SECOND);
    let problems = world.conclude().problems;
    assert!(problems.is_empty(), "{problems:?}");
}

/// Each iteration of the replay waits for the network, and no machine is better than another.
#[test]
#[ignore = "a known issue, which testing/known_issues runs"]
fn a_replay_commits_within_the_bound_though_every_network_is_slow() {
    let mut world = World::new(Setup { task_time: 200, cores_max: 1, ..setup(0, 2) });
    world.run_for(2 * SECOND);
    world.add_job(spec(NAME), ring(4, 1000), false);
    wait_for_task(&mut world, 500);
    world.kill(*world.pids(Role::Worker).last().unwrap());
    wait_for_event(&mut world, is_resumed);
    world.machine_hosts().into_iter().for_each(|host| world.slow_network(host, 240 * MS));
    world.run_calmly(200 * SECOND);
    let problems = world.conclude().problems;
    assert!(problems.is_empty(), "{problems:?}");
}

/// The leader's own round trips show nothing.
#[test]
fn a_replay_commits_within_the_bound_though_links_between_workers_are_slow() {
    let mut world = World::new(Setup { task_time: 200, cores_max: 1, ..setup(0, 5) });
    world.run_for(2 * SECOND);
    let spec = JobSpec { checkpoint_every_ms: Some(600_000), ..spec(NAME) };
    world.add_job(spec, ring(10, 3000), false);
    wait_for_task(&mut world, 2000);
    world.kill(*world.pids(Role::Worker).last().unwrap());
    wait_for_event(&mut world, is_resumed);
    world.slow_mesh(world.machine_hosts()[0], 240 * MS);
    world.run_calmly(300 * SECOND);
    let problems = world.conclude().problems;
    assert!(problems.is_empty(), "{problems:?}");
}

/// A machine gets a `delay` just after a rollback, while the workers hold grants for many quick
/// iterations. `run` runs the world until the job has got further. Returns how long that took.
fn replay_beside_a_slow_network(run: fn(&mut World, Micros), delay: Micros) -> (World, Micros) {
    let mut world = World::new(Setup { task_time: 200, cores_max: 1, ..setup(0, 5) });
    world.run_for(2 * SECOND);
    let spec = JobSpec { checkpoint_every_ms: Some(600_000), ..spec(NAME) };
    world.add_job(spec, ring(10, 3000), false);
    wait_for_task(&mut world, 1000);
    world.kill(*world.pids(Role::Worker).last().unwrap());
    wait_for_event(&mut world, is_resumed);
    world.run_for(200 * MS);
    let (reached, began) = (world.status().jobs[0].iteration, world.now);
    world.slow_network(world.machine_hosts()[0], delay);
    while world.status().jobs[0].iteration == reached {
        assert!(world.now < began + 600 * SECOND);
        run(&mut world, SECOND);
    }
    let took = world.now - began;
    (world, took)
}

/// The replay keeps committing, and would take 150 s at the network's pace.
#[test]
fn a_replay_gives_up_on_a_machine_with_a_slow_network() {
    let (world, took) = replay_beside_a_slow_network(World::run_for, 240 * MS);
    assert!(took < 100 * SECOND, "{took} us");
    assert_eq!(rollbacks(&world), 2);
    conclude(world);
}

#[test]
fn a_replay_beside_a_slow_network_commits_within_the_bound() {
    for delay in [240 * MS, 400 * MS, 700 * MS] {
        let problems = replay_beside_a_slow_network(World::run_calmly, delay).0.conclude().problems;
        assert!(problems.is_empty(), "{delay} us: {problems:?}");
    }
}

/// The replay has kept its workers busy for long, so its past says both that it does not wait, and
/// that a rollback is dear. Neither may hold it at the network's pace.
#[test]
fn a_replay_that_is_well_under_way_gives_up_on_a_slow_network_in_time() {
    let mut world = World::new(Setup { task_time: 500, cores_max: 1, ..setup(0, 5) });
    world.run_for(2 * SECOND);
    let spec = JobSpec { checkpoint_every_ms: Some(600_000), ..spec(NAME) };
    world.add_job(spec, ring(10, 12_000), false);
    wait_for_task(&mut world, 11_000);
    world.kill(*world.pids(Role::Worker).last().unwrap());
    wait_for_event(&mut world, is_resumed);
    world.run_for(8 * SECOND);
    let (reached, host) = (world.status().jobs[0].iteration, world.machine_hosts()[0]);
    world.slow_network(host, 400 * MS);
    assert!(within(&mut world, 50 * SECOND, |world| !has_work(world, host)));
    assert!(within(&mut world, 30 * SECOND, |world| world.status().jobs[0].iteration > reached));
    conclude(world);
}

/// Each iteration has a hundred exchanges, so at the slow network's pace it takes over 12 s.
#[test]
#[ignore = "a known issue, which testing/known_issues runs"]
fn a_machine_with_a_slow_network_costs_no_rollback_though_iterations_are_long() {
    let mut world = World::new(Setup { cores_max: 1, ..setup(0, 5) });
    world.run_for(2 * SECOND);
    let (mut calls, mut blocks) = (ring(10, 3000), 0);
    for call in &mut calls {
        if let Call::Issue(Statement::Block(block)) = call {
            blocks += 1;
            block.ends_iteration = blocks % 100 == 0;
        }
    }
    world.add_job(spec(NAME), calls, false);
    wait_for_task(&mut world, 5);
    let host = world.machine_hosts()[0];
    world.slow_network(host, 240 * MS);
    assert!(within(&mut world, 900 * SECOND, |world| !has_work(world, host)));
    let rollback = world.events(JOB).into_iter().find(|event| is_resumed(&event.kind));
    assert!(rollback.is_none(), "{rollback:?}");
}

/// A leader does not start such a job again, which the balancer's tests check.
#[test]
fn a_job_that_takes_in_a_worker_on_a_slow_network_commits_within_the_bound() {
    take_in_a_worker_on_a_slow_network(0);
}

/// The simulator forces the new start, which a leader chooses only for larger partitions.
#[test]
#[ignore = "a known issue, which testing/known_issues runs"]
fn a_job_that_starts_again_on_a_slow_network_commits_within_the_bound() {
    take_in_a_worker_on_a_slow_network(START_AGAIN_SEEDS);
}

fn take_in_a_worker_on_a_slow_network(seed: u64) {
    let mut world = World::new(Setup { task_time: 5 * MS, cores_max: 1, ..setup(seed, 1) });
    world.run_for(2 * SECOND);
    world.add_job(JobSpec { balance: true, ..spec(NAME) }, ring(4, 3000), false);
    wait_for_task(&mut world, 500);
    let hosts = [world.machine_hosts()[0], world.add_machine()];
    hosts.into_iter().for_each(|host| world.slow_network(host, 157 * MS));
    world.run_calmly(200 * SECOND);
    let problems = world.conclude().problems;
    assert!(problems.is_empty(), "{problems:?}");
}

/// The first failure comes when most of a minute is unsaved, and others follow every 25 s.
#[test]
#[ignore = "a known issue, which testing/known_issues runs"]
fn a_calm_job_commits_within_the_bound_as_a_wave_of_failures_begins() {
    let large = Setup { reported_state_bytes: Some(900 << 20), ..setup(0, 6) };
    let mut world = World::new(Setup { task_time: 100 * MS, cores_max: 1, ..large });
    world.run_for(2 * SECOND);
    world.add_job(JobSpec { balance: false, ..job_spec(NAME) }, ring(12, 4000), false);
    world.run_for(200 * SECOND);
    wait_for_event(&mut world, is_saved);
    world.run_for(45 * SECOND);
    let (reached, workers) = (world.status().jobs[0].iteration, world.pids(Role::Worker));
    for (&worker, seconds) in workers.iter().zip([25, 25, 10]) {
        world.kill(worker);
        world.run_for(seconds * SECOND);
    }
    // What was in flight at the first failure may still have been committed.
    let gain = world.status().jobs[0].iteration.0 - reached.0;
    assert!(gain > 2, "the job committed nothing new for 60 s");
}
