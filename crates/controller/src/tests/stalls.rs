//! Jobs that make no progress for a long time, though nothing fails them.

use stencil_model::{Failure, Iteration, Place};
use stencil_protocol::client::{Exporting, Reply, Request, RetryKey};
use stencil_protocol::status::EventKind;
use stencil_protocol::worker::{FromWorker, ToWorker, WorkerFault};

use super::faults::excluded;
use super::*;
use crate::TICK_MS;

/// Several times as long as a checkpoint is given.
const LONG_MS: u64 = 200_000;

fn why(world: &mut World) -> String {
    let Reply::Why(why) = world.ask(Request::Why("job".into())) else { panic!() };
    why
}

fn failed_checkpoints(world: &mut World) -> usize {
    let events = world.events("job").into_iter();
    events.filter(|event| matches!(event.kind, EventKind::CheckpointFailed { .. })).count()
}

/// A job with a checkpoint and some work beyond it, one of whose workers is in a long kernel.
fn in_a_long_kernel() -> (World, Driver) {
    let (mut world, mut driver) = running(3, |spec| spec.work_lost_max_ms = Some(4000));
    world.slow_down();
    world.machines[0].worker.is_stuck = true;
    driver.iterate(&mut world, 1);
    (world, driver)
}

/// Kills a worker from outside, while another keeps the job from getting anywhere.
fn kill_again(world: &mut World) {
    let is_left_out = world.shares()[1] == 0;
    world.kill_worker(if is_left_out { 2 } else { 1 }, Vec::new());
    world.run(6000);
}

/// Asks for an export, and says whether the saved checkpoint is exported while this goes on.
fn is_exported_during(world: &mut World, mut fault: impl FnMut(&mut World)) -> bool {
    let job = world.job("job");
    assert!(job.checkpoint.unwrap() < job.iteration, "no fresh checkpoint is needed");
    world.send(Request::Export {
        key: RetryKey(9001),
        name: "job".into(),
        folder: "/x".into(),
        how: Exporting::Once,
        umask: None,
    });
    for _ in 0..12 {
        fault(world);
        world.run_store_requests();
    }
    let mut events = world.events("job").into_iter();
    let exported = events.find(|event| matches!(event.kind, EventKind::Exported { .. }));
    exported.map(|event| event.iteration) == job.checkpoint
}

#[test]
fn a_long_kernel_fails_no_checkpoint_and_is_committed_with_one() {
    let (mut world, _driver) = in_a_long_kernel();
    let before = world.job("job").iteration;
    world.run(LONG_MS);
    assert_eq!(failed_checkpoints(&mut world), 0);
    world.machines[0].worker.is_stuck = false;
    while world.job("job").iteration == before {
        world.run(TICK_MS);
    }
    assert_eq!(world.job("job").checkpoint, Some(before.next()));
}

#[test]
fn a_disk_that_stalls_after_a_long_kernel_is_given_up_as_soon_as_ever() {
    let (mut world, _driver) = in_a_long_kernel();
    world.run(LONG_MS);
    world.machines[1].unsynced = Some(Vec::new());
    world.machines[0].worker.is_stuck = false;
    world.run(10_000);
    assert_eq!(failed_checkpoints(&mut world), 0);
    world.run(20_000);
    assert_eq!(failed_checkpoints(&mut world), 1);
}

#[test]
fn an_export_does_not_wait_out_a_long_kernel() {
    let (mut world, _driver) = in_a_long_kernel();
    assert!(is_exported_during(&mut world, |world| world.run(6000)));
}

#[test]
fn a_job_that_keeps_rolling_back_can_be_exported() {
    let (mut world, _driver) = in_a_long_kernel();
    assert!(is_exported_during(&mut world, kill_again));
}

#[test]
fn a_job_that_waits_for_workers_can_be_exported() {
    let (mut world, _driver) = running(3, |_| ());
    (0..3).for_each(|machine| world.lose_worker(machine));
    assert!(is_exported_during(&mut world, |world| world.run(2000)));
    assert!(why(&mut world).contains("waits for workers"));
}

#[test]
fn rollbacks_without_progress_are_explained_once_and_fail_nothing() {
    let (mut world, mut driver) = in_a_long_kernel();
    let stuck_at = world.job("job").iteration;
    let said = |times| format!("{times} times without getting beyond iteration {stuck_at}");
    for times in 1..=5 {
        kill_again(&mut world);
        driver.listen(&mut world);
        assert_eq!(why(&mut world).contains(&said(times)), times >= 3, "{times}");
        let heard = driver.notices.iter().filter(|notice| notice.contains("rolled back"));
        assert_eq!(heard.count(), usize::from(times >= 3));
    }
    assert!(driver.has_heard(&said(3)) && driver.has_heard("because worker m1/0 ended (a signal)"));
    world.fail_over();
    assert!(why(&mut world).contains(&said(5)));

    world.machines[0].worker.is_stuck = false;
    driver.run(&mut world, 10_000);
    assert!(!why(&mut world).contains("rolled back"));
    driver.finish(&mut world);
}

#[test]
fn a_job_waits_for_its_only_suitable_machine_although_a_new_leader_has_not_heard_of_it() {
    let (mut world, mut driver) = running(2, |_| ());
    world.machines[0].is_up = false;
    world.fail_over();
    world.run(200);
    let place = Place { kernel: "step".into(), partition: None, iteration: Iteration(0) };
    let failure = Failure::UnlikeMachines { place, difference: "its processor".into() };
    let assignment = world.machines[1].worker.logic.assignment.unwrap();
    world.worker_says(1, FromWorker::WorkerFault(assignment, WorkerFault::Failed(failure)));
    world.run(20_000);
    assert!(why(&mut world).contains("waits for workers"), "{}", why(&mut world));
    world.machines[0].is_up = true;
    driver.run(&mut world, 5000);
    driver.finish(&mut world);
}

#[test]
fn why_says_so_when_the_log_commits_nothing() {
    let (mut world, mut driver) = running(3, |_| ());
    world.log_stalled = true;
    driver.run(&mut world, 3000);
    assert!(why(&mut world).contains("log, which has committed nothing for 3 s"));
    world.log_stalled = false;
    world.run(3000);
    assert!(!why(&mut world).contains("log"));
}

/// Runs for `seconds`, in which the `faulty` machine's links are down for 2.5 s of every 3.5 s, and
/// only the link `from` one machine `to` another is reported. Returns each set that was left out.
fn with_stalling_links(
    (world, driver): &mut (World, Driver),
    faulty: Option<usize>,
    [from, to]: [usize; 2],
    seconds: u64,
) -> Vec<String> {
    let addresses = Vec::from_iter(world.machines.iter().map(|it| it.worker.logic.info.address));
    let mut left_out = Vec::new();
    for half_second in 0..2 * seconds {
        world.worker_says(from, FromWorker::LinkStalls { address: addresses[to], percent: 70 });
        for (tester, message) in std::mem::take(&mut world.sent) {
            let ToWorker::TestLink { address } = message else { continue };
            if half_second % 7 >= 5
                || faulty.is_none_or(|it| it != tester && addresses[it] != address)
            {
                world.worker_says(tester, FromWorker::LinkWorks { address });
            }
        }
        driver.run(world, 500);
        left_out.push(excluded(world).join(" "));
    }
    left_out.dedup();
    left_out
}

#[test]
fn of_one_stalling_link_the_end_whose_other_links_stall_too_is_left_out() {
    for machines in [3, 5] {
        for (faulty, link) in [(1, [1, 2]), (1, [2, 1]), (2, [1, 2]), (2, [2, 1])] {
            let left_out =
                with_stalling_links(&mut running(machines, |_| ()), Some(faulty), link, 10);
            assert_eq!(left_out, ["", &format!("m{faulty}")], "{link:?} of {machines}");
        }
    }
}

#[test]
fn a_machine_that_was_left_out_for_anothers_stalling_links_changes_places_with_it() {
    for (machines, link) in [(3, [0, 1]), (3, [1, 0]), (5, [0, 1]), (5, [1, 0])] {
        let mut cluster = running(machines, |_| ());
        assert_eq!(with_stalling_links(&mut cluster, None, [1, 2], 16), ["", "m2"]);
        assert_eq!(with_stalling_links(&mut cluster, Some(1), link, 12), ["m2", "m1 m2"]);
        let later = with_stalling_links(&mut cluster, Some(1), link, 24);
        assert_eq!(later[..2], ["m1 m2", "m1"], "{link:?} of {machines}");
        assert!(cluster.0.rollbacks("job").is_empty());
    }
}

#[test]
fn a_worker_that_keeps_its_connection_and_answers_no_probe_is_restarted() {
    let (mut world, mut driver) = running(1, |_| ());
    world.stall_worker(0);
    driver.iterate(&mut world, 1);
    world.run(55_000);
    assert_eq!(world.kills, []);
    world.run(20_000);
    assert_eq!(world.kills.first().copied(), world.machines[0].conn);
}
