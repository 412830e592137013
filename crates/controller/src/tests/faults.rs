//! Checkpoints, rollbacks and failovers.

use stencil_model::{Block, Failure, Iteration, PartitionId, Place, Statement};
use stencil_protocol::client::{Outcome, Reply, Request};
use stencil_protocol::node::{FromNode, WorkerEnd};
use stencil_protocol::status::{EventKind, JobState};
use stencil_protocol::worker::{FromWorker, ToWorker, WorkerFault};
use stencil_protocol::{JobId, RankId};

use super::*;

pub fn excluded(world: &mut World) -> Vec<String> {
    let Reply::Status(status) = world.ask(Request::Status) else { panic!() };
    status.excluded.into_iter().map(|(machine, _)| machine.0).collect()
}

#[test]
fn a_killed_worker_is_replaced_by_its_successor_from_the_newest_checkpoint() {
    let (mut world, mut driver) = running(4, |_| ());
    driver.run(&mut world, 1000);
    let saved = world.job("job").checkpoint.unwrap().0;
    let share = world.machines[2].worker.logic.partitions.clone();
    world.sent.clear();
    world.kill_worker(2, Vec::new());
    world.run(300);
    assert_eq!(world.rollbacks("job"), [(saved, "worker m2/0 ended (a signal)".into())]);
    assert_eq!(world.machines[2].worker.logic.partitions, share);
    let joins = world.sent.iter().filter(|(machine, message)| {
        let own = fixtures::address(*machine as u32, 0);
        matches!(message, ToWorker::Join(join) if join.restore[0].holders[0] == own)
    });
    assert_eq!(joins.count(), 4);
    driver.finish(&mut world);
    assert!(world.machines.iter().all(|machine| machine.packs.is_empty()));
}

#[test]
fn failures_close_together_share_a_recovery() {
    let (mut world, mut driver) = running(5, |_| ());
    world.machines[0].is_up = false;
    world.run(1000);
    world.machines[3].is_up = false;
    world.kill_worker(4, Vec::new());
    driver.run(&mut world, 4000);
    assert_eq!(world.rollbacks("job").len(), 1);
    assert_eq!(world.job("job").workers.iter().map(|w| w.1).collect::<Vec<_>>(), [8, 8, 8]);
    driver.finish(&mut world);
}

#[test]
fn a_spare_takes_a_silent_machines_place_and_the_machine_becomes_the_spare() {
    let (mut world, mut driver) = running(4, |spec| spec.spares = 1);
    assert_eq!((world.shares(), driver.progress.cores), (vec![8, 8, 8, 0], 32));
    world.machines[1].is_up = false;
    driver.run(&mut world, 3400);
    world.machines[1].is_up = true;
    driver.run(&mut world, 1000);
    assert_eq!((world.shares(), world.job("job").spares), (vec![8, 0, 8, 8], 1));
    driver.finish(&mut world);
}

#[test]
fn pauses_and_failovers_roll_nothing_back() {
    let (mut world, mut driver) = running(4, |_| ());
    world.slow_down();
    for round in 0..4 {
        driver.iterate(&mut world, 100);
        world.machines[round].is_up = false;
        driver.run(&mut world, 1000);
        world.fail_over();
        driver.run(&mut world, 1000);
        world.machines[round].is_up = true;
        driver.run(&mut world, 500);
        // The leader itself is paused.
        world.now_ms += 60_000;
        driver.run(&mut world, 100);
        world.log_stalled = true;
        driver.run(&mut world, 100);
        world.fail_over();
        world.log_stalled = false;
        driver.run(&mut world, 100);
    }
    driver.finish(&mut world);
    assert_eq!(world.rollbacks("job"), []);
}

#[test]
fn with_no_copy_in_reach_the_job_waits_and_names_the_machines() {
    let (mut world, mut driver) = running(6, |_| ());
    let saved = world.job("job").checkpoint.unwrap().0;
    let pack = *world.machines[0].packs.last().unwrap();
    let holders: Vec<_> = (0..6).filter(|&m| world.machines[m].packs.contains(&pack)).collect();
    holders.iter().for_each(|&machine| world.machines[machine].is_up = false);
    driver.run(&mut world, 5000);
    world.fail_over();
    driver.run(&mut world, 5000);
    let names = holders.iter().map(|&machine| fixtures::machine_name(machine as u32)).collect();
    assert_eq!(world.job("job").state, JobState::WaitingForMachines(names));
    assert!(driver.has_heard("waits for a copy") && world.rollbacks("job").is_empty());

    holders.iter().take(2).for_each(|&machine| world.machines[machine].is_up = true);
    driver.finish(&mut world);
    assert_eq!(world.rollbacks("job")[0].0, saved);
}

#[test]
fn a_full_disk_fails_the_checkpoint_loudly_and_keeps_the_one_before() {
    let (mut world, mut driver) = running(3, |_| ());
    let saved = world.job("job").checkpoint;
    world.machines[1].is_full = true;
    driver.run(&mut world, 3000);
    assert!(saved.is_some() && world.job("job").checkpoint == saved);
    assert!(driver.has_heard("the disk is full"));
    world.machines[1].is_full = false;
    driver.run(&mut world, 20_000);
    assert!(world.job("job").checkpoint > saved);
}

#[test]
fn with_two_machines_nothing_is_saved_and_a_rollback_replays_from_the_start() {
    let (mut world, mut driver) = running(2, |_| ());
    assert!(driver.has_heard("fewer than three machines"));
    world.kill_worker(0, Vec::new());
    driver.finish(&mut world);
    assert_eq!(world.rollbacks("job")[0].0, 0);
    let events = world.events("job");
    assert!(!events.iter().any(|e| matches!(e.kind, EventKind::CheckpointSaved { .. })));
    assert_eq!(
        events.iter().filter(|e| matches!(e.kind, EventKind::CheckpointFailed { .. })).count(),
        1
    );
}

#[test]
fn a_replay_that_differs_names_the_kernel() {
    let (mut world, mut driver) = running(3, |_| ());
    let iteration = world.job("job").checkpoint.unwrap();
    world.kill_worker(1, Vec::new());
    world.machines.iter_mut().for_each(|machine| machine.worker.logic.bias = 1);
    world.run(1000);
    driver.listen(&mut world);
    let place = Place { kernel: "step".into(), partition: None, iteration };
    assert_eq!(driver.outcome, Some(Outcome::Failed(Failure::NotDeterministic { place })));
}

#[test]
fn three_crashes_at_one_place_fail_the_job_and_spare_the_machine() {
    let (mut world, mut driver) = running(3, |_| ());
    let place =
        Place { kernel: "step".into(), partition: Some(PartitionId(1)), iteration: Iteration(75) };
    for _ in 0..3 {
        assert_eq!(driver.outcome, None);
        world.kill_worker(0, vec![(JobId(0), place.clone())]);
        world.run(1000);
        driver.listen(&mut world);
    }
    let failure = Failure::Crashes { place, times: 3, how: "a signal".into() };
    assert_eq!((driver.outcome, excluded(&mut world)), (Some(Outcome::Failed(failure)), vec![]));
}

#[test]
fn every_task_that_ran_at_all_three_crashes_is_named_and_no_other() {
    let (mut world, mut driver) = running(3, |_| ());
    let place = |p| Place {
        kernel: "step".into(),
        partition: Some(PartitionId(p)),
        iteration: Iteration(75),
    };
    for passer_by in [0, 1, 0] {
        world.kill_worker(0, [passer_by, 2, 3].map(|p| (JobId(0), place(p))).into());
        world.run(1000);
    }
    driver.listen(&mut world);
    let (places, how) = (vec![place(2), place(3)], "a signal".into());
    assert_eq!(
        driver.outcome,
        Some(Outcome::Failed(Failure::CrashesAmong { places, times: 3, how }))
    );
}

#[test]
fn a_flapping_machine_is_quarantined_for_a_while_unless_it_is_the_last() {
    for (machines, quarantined) in [(1, vec![]), (4, vec!["m0".to_owned()])] {
        let (mut world, mut driver) = running(machines, |_| ());
        for _ in 0..3 {
            world.kill_worker(0, Vec::new());
            driver.run(&mut world, 1000);
        }
        assert_eq!(world.shares()[0] == 0, !quarantined.is_empty());
        assert_eq!(excluded(&mut world), quarantined);
        world.run(125_000);
        assert_eq!(world.shares(), vec![24 / machines; machines]);
        driver.finish(&mut world);
    }
}

#[test]
fn of_machines_whose_links_break_the_worst_is_left_out_at_the_first_rollback() {
    let (mut world, mut driver) = running(4, |_| ());
    for (from, to) in [(1, 0), (1, 2), (3, 1)] {
        let assignment = world.machines[from].worker.logic.assignment.unwrap();
        world.worker_says(
            from,
            FromWorker::WorkerFault(assignment, WorkerFault::LinkBroken(RankId(to))),
        );
        driver.run(&mut world, 500);
    }
    driver.run(&mut world, 1000);
    assert_eq!(world.rollbacks("job").len(), 1);
    assert_eq!((world.shares(), excluded(&mut world)), (vec![8, 0, 8, 8], vec!["m1".into()]));
    driver.finish(&mut world);
}

pub fn break_links(world: &mut World, from: usize, to: &[u32]) {
    let assignment = world.machines[from].worker.logic.assignment.unwrap();
    for &to in to {
        let fault = WorkerFault::LinkBroken(RankId(to));
        world.worker_says(from, FromWorker::WorkerFault(assignment, fault));
    }
}

#[test]
fn a_machine_does_not_wait_for_the_replay_of_a_job_that_lacked_memory() {
    for lacked_memory in [false, true] {
        let (mut world, mut driver) = running(3, |_| ());
        break_links(&mut world, 1, &[0, 2]);
        driver.run(&mut world, 3000);
        // Nothing is committed after the next rollback.
        let worker = fixtures::process(&world.machines[0].worker.logic.info);
        let end = WorkerEnd { how: "a signal".into(), suspects: Vec::new(), lacked_memory };
        world.node_says(0, FromNode::WorkerEnded(worker, end));
        world.kill_worker(0, Vec::new());
        world.stall_worker(2);
        for _ in 0..10 {
            for (from, to) in [(0, 1), (1, 0), (1, 2), (2, 1)] {
                let address = world.machines[to].worker.logic.info.address;
                world.worker_says(from, FromWorker::LinkWorks { address });
            }
            driver.run(&mut world, 500);
        }
        assert_eq!(world.rollbacks("job").len(), 2);
        assert_eq!(excluded(&mut world).is_empty(), lacked_memory);
    }
}

/// The rest of the script may count no iteration, so the wait must not last until the next.
#[test]
fn a_machine_waits_for_two_minutes_for_the_next_iteration_of_a_job_that_has_caught_up() {
    let (mut world, mut driver) = running(3, |_| ());
    break_links(&mut world, 1, &[0, 2]);
    world.run(3000);
    world.stall_worker(2);
    let Statement::Block(block) = fixtures::iteration(0) else { unreachable!() };
    driver.issue(&mut world, vec![Statement::Block(Block { ends_iteration: false, ..block })]);
    for is_back in [false, true] {
        for _ in 0..130 {
            for (from, to) in [(0, 1), (1, 0), (1, 2), (2, 1)] {
                let address = world.machines[to].worker.logic.info.address;
                world.worker_says(from, FromWorker::LinkWorks { address });
            }
            world.run(500);
        }
        assert_eq!(excluded(&mut world).is_empty(), is_back);
    }
}

#[test]
fn a_machine_waits_for_the_end_of_an_iteration_that_has_been_issued_and_no_longer() {
    let (mut world, mut driver) = running(3, |_| ());
    break_links(&mut world, 1, &[0, 2]);
    world.run(3000);
    world.stall_worker(2);
    driver.iterate(&mut world, 1);
    for (rounds, is_back) in [(260, false), (10, true)] {
        for _ in 0..rounds {
            for (from, to) in [(0, 1), (1, 0), (1, 2), (2, 1)] {
                let address = world.machines[to].worker.logic.info.address;
                world.worker_says(from, FromWorker::LinkWorks { address });
            }
            world.run(500);
        }
        assert_eq!(excluded(&mut world).is_empty(), is_back);
        world.machines[2].worker.is_instant = true;
    }
}

#[test]
fn a_machine_that_was_undrained_is_left_out_when_its_links_break_again() {
    let (mut world, mut driver) = running(4, |_| ());
    for _ in 0..2 {
        break_links(&mut world, 1, &[0, 2]);
        driver.run(&mut world, 3000);
        assert_eq!((world.shares()[1], excluded(&mut world)), (0, vec!["m1".into()]));
        let machine = fixtures::machine_name(1);
        world.order(|key| Request::Drain { key, machine, drained: false }).unwrap();
        driver.run(&mut world, 3000);
    }
    driver.finish(&mut world);
}

#[test]
fn a_quarantined_machine_that_has_died_leaves_room_for_another() {
    let (mut world, mut driver) = running(5, |_| ());
    break_links(&mut world, 1, &[0, 2]);
    driver.run(&mut world, 3000);
    world.machines[1].is_up = false;
    driver.run(&mut world, 10_000);
    for _ in 0..3 {
        world.kill_worker(0, Vec::new());
        driver.run(&mut world, 1000);
    }
    assert_eq!(excluded(&mut world), ["m0", "m1"]);
    driver.finish(&mut world);
}

#[test]
fn a_queued_job_gets_a_quarantined_machine_that_has_been_healthy_for_long() {
    let (mut world, mut driver) = running(4, |spec| spec.workers = Some(2));
    for _ in 0..3 {
        world.kill_worker(0, Vec::new());
        driver.run(&mut world, 1000);
    }
    assert_eq!(excluded(&mut world), ["m0"]);
    let _later = Driver::open(&mut world, JobSpec { workers: Some(2), ..spec("later") }, 6);
    driver.run(&mut world, 55_000);
    assert!(!world.job("later").workers.is_empty(), "the job is still queued");
}

/// Its second probation takes 30 s, and its third 60 s.
#[test]
fn a_long_probation_is_cut_short_only_if_the_links_work_and_a_queued_job_would_start() {
    // A job that still runs would take the machine for itself.
    for (has_ended, asked, links_work, returns) in [
        (true, 3, true, true),
        (true, 3, false, false),
        (true, 4, true, false),
        (false, 1, true, false),
    ] {
        let (mut world, mut old) = running(4, |spec| spec.workers = Some(3));
        let mut driver = Driver::open(&mut world, spec("other"), 6);
        for _ in 0..3 {
            let machine = fixtures::machine_name(1);
            world.order(|key| Request::Drain { key, machine, drained: false }).unwrap();
            old.run(&mut world, 3000);
            break_links(&mut world, 1, &[0, 2]);
            old.run(&mut world, 3000);
        }
        assert_eq!(excluded(&mut world), ["m1"]);
        if has_ended {
            old.finish(&mut world);
        }
        let spec = JobSpec { workers: Some(asked), ..spec("later") };
        let _later = Driver::open(&mut world, spec, 6);
        for second in 0..40 {
            for (from, to) in (0..16).map(|n| (n / 4, n % 4)).filter(|_| links_work) {
                let address = world.machines[to].worker.logic.info.address;
                world.worker_says(from, FromWorker::LinkWorks { address });
            }
            driver.run(&mut world, 1000);
            assert!(second > 20 || excluded(&mut world).len() == 1);
        }
        assert_eq!(excluded(&mut world).is_empty(), returns, "{has_ended}, {asked}, {links_work}");
        assert_eq!(world.job("later").workers.is_empty(), !returns);
    }
}

#[test]
fn what_a_worker_says_of_an_old_attempt_is_ignored() {
    let (mut world, mut driver) = running(3, |_| ());
    let old = world.machines[0].worker.logic.assignment.unwrap();
    world.kill_worker(1, Vec::new());
    driver.run(&mut world, 500);
    world.worker_says(
        0,
        FromWorker::WorkerFault(old, WorkerFault::Failed(Failure::Driver("stale".into()))),
    );
    driver.finish(&mut world);
    assert_eq!(world.rollbacks("job").len(), 1);
}
