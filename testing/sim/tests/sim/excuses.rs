//! What the simulator does not hold against a job, each beside a run that it must still fail.

use stencil_protocol::client::Request;
use stencil_sim::START_AGAIN_SEEDS;

use crate::*;

/// The machine that holds a job's first partitions.
fn home(world: &mut World) -> Host {
    let mut workers = world.status().jobs.swap_remove(0).workers.into_iter();
    let (worker, _) = workers.find(|&(_, partitions)| partitions > 0).expect("the job runs");
    world.machine_hosts().into_iter().find(|it| it.machine_name() == worker.machine).unwrap()
}

fn drain(world: &mut World, host: Host, drained: bool) {
    world.request(|key| Request::Drain { key, machine: host.machine_name(), drained });
}

/// Whether the run fails. If it does, that must be with these words.
#[track_caller]
fn fails_with(words: &str, world: World) -> bool {
    let problems = world.conclude().problems;
    assert!(problems.is_empty() || problems.iter().any(|it| it.contains(words)), "{problems:?}");
    !problems.is_empty()
}

/// Whether a job of one partition is late, once the machine that holds it is four times slower.
fn is_late_on_a_slow_machine(iterations: u64, balance: bool) -> bool {
    let mut world = World::new(Setup { task_time: SECOND, cores_max: 1, ..setup(0, 2) });
    world.run_for(2 * SECOND);
    world.add_job(JobSpec { balance, ..spec(NAME) }, ring(1, iterations), false);
    world.run_calmly(2 * SECOND);
    let host = home(&mut world);
    world.slow_down(host, 4);
    fails_with("never came to rest", world)
}

#[test]
fn only_a_job_that_may_not_move_is_excused_for_a_slow_machine_beside_a_quick_one() {
    assert!(!is_late_on_a_slow_machine(500, false));
    assert!(is_late_on_a_slow_machine(1300, false), "it would be late on a healthy machine too");
    assert!(is_late_on_a_slow_machine(500, true), "the other machine is quicker");
}

#[test]
#[ignore = "a known issue, which testing/known_issues runs"]
fn a_job_with_one_partition_leaves_a_slow_machine_for_an_empty_one() {
    assert!(!is_late_on_a_slow_machine(500, true), "it stayed on the slow machine");
}

/// Two machines save nothing, so the job is set back twice before it has made up 100 s of work.
#[test]
fn work_that_a_forced_start_undoes_is_no_stall_but_work_that_a_rollback_undoes_is() {
    let stalls = |is_rollback| {
        let slow = Setup { task_time: 100 * MS, cores_max: 1, ..setup(START_AGAIN_SEEDS, 2) };
        let mut world = World::new(slow);
        world.run_for(2 * SECOND);
        world.add_job(spec(NAME), ring(4, 700), false);
        world.run_calmly(100 * SECOND);
        let host = home(&mut world);
        drain(&mut world, host, true);
        world.run_calmly(80 * SECOND);
        match is_rollback {
            true => world.pids(Role::Worker).into_iter().for_each(|worker| world.kill(worker)),
            false => drain(&mut world, host, false),
        }
        world.run_calmly(300 * SECOND);
        fails_with("stalled", world)
    };
    assert!(!stalls(false));
    assert!(stalls(true));
}
