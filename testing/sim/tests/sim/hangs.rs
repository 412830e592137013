//! Hangs in which every worker is alive, and delays that only look like them.

use stencil_checker::{Fact, JobFact, check};

use crate::*;

fn sabotaged(attempts: u32) -> World {
    let mut world = running_ring(0, 400);
    wait_for_task(&mut world, 0);
    world.sabotage(Iteration(200), attempts);
    world
}

fn wait_for_hang(world: &mut World) -> String {
    match wait_for_event(world, |kind| matches!(kind, EventKind::Hung { .. })).kind {
        EventKind::Hung { reason } => reason,
        _ => unreachable!(),
    }
}

#[test]
fn a_lost_halo_is_fixed_by_a_rollback_which_the_checker_allows_only_for_sabotage() {
    let mut world = sabotaged(2);
    let reason = wait_for_hang(&mut world);
    assert!(reason.contains("waits for a halo of `state`"), "{reason}");
    let mut report = world.conclude();
    assert_eq!(report.problems, [""; 0]);
    assert_eq!((report.counts["a job hangs"], report.counts["a job finishes"]), (2, 1));

    report.history.facts.retain(|(_, fact)| !matches!(fact, Fact::Job(_, JobFact::Sabotaged)));
    assert!(check(&report.history).to_string().contains("hung"));
}

/// A link that is slow enough looks like a hang, so no number of hangs proves that a job is lost.
#[test]
fn a_job_that_hangs_again_and_again_waits_longer_each_time_and_finishes() {
    let mut world = sabotaged(4);
    wait_for_hang(&mut world);
    world.run_for(30 * SECOND);
    // The count of hangs outlasts the leader.
    world.power_cycle(leader_host(&world), SECOND);
    assert!(world.run_until(3000 * SECOND, |world| world.pids(Role::Driver).is_empty()));
    let waited = world.events(JOB).into_iter().filter_map(|event| match event.kind {
        EventKind::Hung { reason } => reason.split(' ').find_map(|word| word.parse::<u32>().ok()),
        _ => None,
    });
    assert_eq!(Vec::from_iter(waited), [40, 80, 160, 320]);
    assert_eq!(conclude(world)["a job finishes"], 1);
}

#[test]
fn a_long_kernel_is_no_hang_though_most_workers_wait_for_it() {
    let mut world = World::new(Setup { task_time: 300 * SECOND, ..setup(0, 4) });
    world.run_for(2 * SECOND);
    world.add_job(spec(NAME), ring(2, 2), false);
    assert_eq!(conclude(world)["a job finishes"], 1);
}

#[test]
fn nor_is_a_driver_that_stops_for_long() {
    let mut world = running_ring(0, 100);
    world.hold(NAME, true);
    world.run_for(200 * SECOND);
    assert_eq!(conclude(world)["a job finishes"], 1);
}

/// The seeds' tasks are too short for a probe to be sent while something else is wrong.
#[test]
fn nor_is_a_fault_among_tasks_that_outlast_the_cap() {
    let faults: [fn(&mut World); 4] = [
        kill_a_worker,
        |world| world.power_cycle(leader_host(world), SECOND),
        |world| world.isolate(&world.machine_hosts()[..3], 150 * SECOND),
        |world| world.cut(&world.machine_hosts()[..1], &world.machine_hosts(), true, 150 * SECOND),
    ];

    for fault in faults {
        let mut world = World::new(Setup { task_time: 100 * SECOND, ..setup(0, 5) });
        world.run_for(2 * SECOND);
        world.add_job(JobSpec { spares: 1, ..spec(NAME) }, ring(5, 10), false);
        assert!(world.run_until(3000 * SECOND, |world| {
            world.moments.iter().any(|it| matches!(it, Moment::Task(_, Iteration(3))))
        }));
        fault(&mut world);
        assert!(world.run_until(30_000 * SECOND, |world| world.pids(Role::Driver).is_empty()));
        assert_eq!(conclude(world)["a job finishes"], 1);
    }
}

/// Each case is the pairs of machines whose links are wedged: one way, both ways, and all of one machine's.
#[test]
fn wedged_links_cost_one_rollback_and_one_machine_and_keep_the_bound() {
    let others = || [0, 1, 3, 4, 5].into_iter();
    let single = (0..6).flat_map(|from| (0..6).map(move |to| vec![(from, to)]));
    let several = [
        vec![(1, 2), (2, 1)],
        others().map(|other| (2, other)).collect(),
        others().flat_map(|other| [(2, other), (other, 2)]).collect(),
    ];
    let mut hangs = 0;
    for links in single.chain(several) {
        let mut world = World::new(Setup { task_time: 100 * MS, ..setup(0, 6) });
        world.run_for(2 * SECOND);
        world.add_job(spec(NAME), ring(12, 300), false);
        wait_for_task(&mut world, 20);
        let hosts = world.machine_hosts();
        links.iter().for_each(|&(from, to)| world.wedge(hosts[from], hosts[to]));
        let counts = conclude(world);
        let count = |path| counts.get(path).copied().unwrap_or(0);
        assert!(count("a job hangs") <= 1, "{links:?}: {counts:?}");
        assert_eq!(count("a rollback with a quarantine"), count("a job hangs"), "{links:?}");
        hangs += count("a job hangs");
    }
    assert!(hangs >= 15, "the job uses each link of its ring, but hung {hangs} times");
}
