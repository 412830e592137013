//! Partitions move in one patch, from their old owners or from stores, whichever process fails meanwhile.

use stencil_protocol::client::{Moves, Request};
use stencil_protocol::peer::{Content, Header, Transfer};
use stencil_sim::{Entry, Rates, ring_with_table};

use crate::*;

const PARTITIONS: u64 = 40;

/// Four workers and a spare run a ring, and the first worker has just been asked to drain.
fn draining_ring(seed: u64) -> (World, Pid) {
    let mut world = World::new(Setup { cores_max: 1, ..setup(seed, 5) });
    world.run_for(2 * SECOND);
    world.add_job(JobSpec { spares: 1, ..spec(NAME) }, ring(PARTITIONS as u32, 2000), false);
    let source = wait_for_task(&mut world, 100);
    let machine = world.host_of(source).machine_name();
    world.request(move |key| Request::Drain { key, machine: machine.clone(), drained: true });
    (world, source)
}

/// Runs until this many frames of moving partitions have arrived, and returns their receiver.
fn wait_for_transfer_frames(world: &mut World, mut count: u64) -> Pid {
    wait(world, |moment| {
        let Moment::Frame(worker, frame) = moment else { return None };
        let (Header { content, .. }, _) = postcard::take_from_bytes(frame).unwrap();
        count -= u64::from(matches!(content, Content::Transfer(..)));
        (count == 0).then_some(*worker)
    })
}

/// How many partitions each of the job's workers holds, once no more moves are due.
fn final_shares(world: &mut World) -> Vec<u64> {
    while world.status().jobs[0].iteration < Iteration(1900) {
        assert!(world.now < 120 * SECOND, "the job has stopped");
        world.run_for(20 * MS);
    }
    world.status().jobs[0].workers.iter().map(|&(_, count)| count).collect()
}

#[test]
fn a_drain_hands_every_partition_to_the_spare_in_one_patch() {
    let (mut world, _) = draining_ring(0);
    assert_eq!(final_shares(&mut world), [10; 4]);
    let counts = conclude(world);
    assert_eq!((counts["a patch for a drain"], counts["a partition moves"]), (1, 10));
    assert!(!counts.keys().any(|path| path.starts_with("a rollback")));
}

/// The simulator also checks each acknowledgement against the machines that are drained.
#[test]
fn a_job_outlives_the_machines_that_were_drained_as_a_save_to_them_began() {
    for seed in 0..12 {
        let mut world = World::new(Setup { sync_time: 40 * MS, ..setup(seed, 8) });
        world.run_for(10 * SECOND);
        world.add_job(spec(NAME), ring(16, 8000), false);
        wait_for_event(&mut world, is_saved);
        let doomed = world.holders(JOB).into_values().next().unwrap();
        wait(&mut world, |it| matches!(it, Moment::Committed(Entry::Checkpoint)).then_some(()));
        for machine in doomed.iter().map(|host| host.machine_name()) {
            world.request(|key| Request::Drain { key, machine, drained: true });
        }
        world.run_until(120 * SECOND, |world| world.status().excluded.len() == doomed.len());
        wait_for_event(&mut world, is_saved);
        for hosts in world.holders(JOB).into_values() {
            assert!(hosts.iter().filter(|it| !doomed.contains(it)).count() >= 3, "{hosts:?}");
        }
        for &host in &doomed {
            world.pids_on(host).into_iter().for_each(|pid| world.kill(pid));
        }
        kill_a_worker(&mut world);
        assert!(!conclude(world).contains_key("a job waits for machines"));
    }
}

#[test]
fn a_new_leader_carries_on_with_a_drain_at_any_moment() {
    for seed in 0..12 {
        let (mut world, _) = draining_ring(seed);
        wait_for_transfer_frames(&mut world, 1 + seed);
        world.kill(world.leader().unwrap());
        assert_eq!(final_shares(&mut world), [10; 4]);
        let counts = conclude(world);
        assert_eq!(counts["a partition moves"], 10);
        assert!(!counts.keys().any(|path| path.starts_with("a rollback")));
    }
}

#[test]
fn losing_either_end_at_any_moment_costs_one_rollback() {
    for seed in 0..24 {
        let (mut world, source) = draining_ring(seed);
        let destination = wait_for_transfer_frames(&mut world, 1 + seed / 2);
        let machine = world.host_of(source).machine_name();
        world.kill(if seed % 2 == 0 { source } else { destination });
        assert_eq!(final_shares(&mut world).iter().sum::<u64>(), PARTITIONS);
        assert!(world.status().jobs[0].workers.iter().all(|(name, _)| name.machine != machine));
        assert_eq!(world.status().jobs[0].attempt.0, 1);
        conclude(world);
    }
}

/// Each patch moves every partition, so neighbours wait for the halos of those that wait for
/// credit. The simulator checks every frame against the budget, which is less than one partition.
#[test]
fn workers_exchange_all_their_partitions_within_a_tiny_budget_between_checkpoints() {
    for seed in 0..8 {
        let mut world = World::new(Setup { move_budget: 8 << (seed % 4), ..setup(seed, 4) });
        world.run_for(2 * SECOND);
        world.add_job(spec(NAME), ring(PARTITIONS as u32, 2000), false);
        for iteration in [100, 600, 1100] {
            wait_for_task(&mut world, iteration);
            for _ in 0..2 {
                let moves = Moves::Count(PARTITIONS as u32);
                world.request(|key| Request::Move { key, name: NAME.into(), moves });
            }
        }
        let counts = conclude(world);
        assert_eq!(counts["a partition moves"], 6 * PARTITIONS);
        assert!(counts["a move uses its receiver's budget"] > 0);
        assert!(!counts.keys().any(|path| path.starts_with("a rollback")));
    }
}

const TABLES: u64 = 12;
const READ: &str = "a moving partition is read from stores";
const NOT_READ: &str = "a moving partition is not read from stores";

/// A ring with a table that is rewritten in each `period`, just after its second checkpoint.
fn saved_ring(seed: u64, period: u64) -> World {
    let mut world = World::new(Setup { move_budget: 1 << 10, task_time: 5 * MS, ..setup(seed, 6) });
    world.run_for(2 * SECOND);
    let program = ring_with_table(period, TABLES as u32, 600);
    world.add_job(JobSpec { workers: Some(4), ..spec(NAME) }, program, false);
    wait_for_event(&mut world, is_saved);
    wait_for_event(&mut world, is_saved);
    world
}

fn move_all(world: &mut World) {
    let moves = Moves::Count(TABLES as u32);
    world.request(|key| Request::Move { key, name: NAME.into(), moves });
}

fn rollbacks(counts: &Counts) -> u64 {
    counts.iter().filter(|it| it.0.starts_with("a rollback to")).map(|it| it.1).sum()
}

/// Runs until an old owner's word of unchanged fields arrives, and returns the new owner.
fn wait_for_unchanged(world: &mut World) -> Pid {
    wait(world, |moment| {
        let Moment::Frame(worker, frame) = moment else { return None };
        let (Header { content, .. }, _) = postcard::take_from_bytes(frame).unwrap();
        matches!(content, Content::Transfer(_, Transfer::Unchanged(_))).then_some(*worker)
    })
}

#[test]
fn an_unchanged_field_comes_from_stores_in_every_move_and_after_a_rollback() {
    let mut world = saved_ring(0, u64::MAX);
    for _ in 0..2 {
        move_all(&mut world);
        wait_for_unchanged(&mut world);
        wait_for_event(&mut world, is_saved);
        wait_for_event(&mut world, is_saved);
    }
    let worker =
        wait(&mut world, |it| if let Moment::Task(pid, _) = it { Some(*pid) } else { None });
    world.kill(worker);
    wait_for_event(&mut world, is_resumed);
    wait_for_event(&mut world, is_saved);
    move_all(&mut world);
    wait_for_unchanged(&mut world);
    let counts = conclude(world);
    assert_eq!((counts[READ], counts.get(NOT_READ)), (3 * TABLES, None));
}

/// The table is written before, during or after a save, and a stale one would change the answer.
#[test]
fn a_field_that_was_written_since_its_save_comes_from_its_old_owner() {
    let mut totals = [0; 2];
    for seed in 0..16 {
        let mut world = saved_ring(seed, [1, 15, 40, 90][seed as usize % 4]);
        for _ in 0..4 {
            world.run_for(10 * seed * MS);
            move_all(&mut world);
            wait_for_transfer_frames(&mut world, 1);
        }
        let counts = conclude(world);
        assert_eq!((counts["a partition moves"], rollbacks(&counts)), (4 * TABLES, 0));
        let read = counts.get(READ).copied().unwrap_or(0);
        totals = [totals[0] + read, totals[1] + 4 * TABLES - read];
    }
    assert!(totals.iter().all(|&it| it >= 8 * TABLES), "{totals:?}");
}

#[test]
fn a_move_outlives_rotten_copies_and_needs_none() {
    for sound in [1, 0] {
        let mut world = saved_ring(0, u64::MAX);
        move_all(&mut world);
        wait(&mut world, |it| matches!(it, Moment::PatchSent(_)).then_some(()));
        for (nth, (pack, mut hosts)) in world.holders(JOB).into_iter().enumerate() {
            let name = stencil_checkpoint::pack::file_name(pack);
            hosts.rotate_left(nth % 3);
            hosts.iter().skip(sound).for_each(|&host| world.corrupt(host, &name));
        }
        let counts = conclude(world);
        assert_eq!(rollbacks(&counts), 0);
        assert!(counts["a holder fails a read"] > 0);
        assert_eq!(counts.contains_key(NOT_READ), sound == 0);
    }
}

#[test]
fn a_move_that_reads_stores_outlives_any_loss_at_any_stage() {
    for seed in 0..30 {
        let mut world = saved_ring(seed, u64::MAX);
        move_all(&mut world);
        let receiver = wait_for_unchanged(&mut world);
        wait_for_transfer_frames(&mut world, 1 + 7 * (seed / 5));
        let workers = world.pids(Role::Worker);
        let (busy, idle): (Vec<Pid>, Vec<Pid>) =
            workers.iter().partition(|&&it| world.assignment_of(it).is_some());
        let other = busy.into_iter().find(|&it| it != receiver).unwrap();
        match seed % 5 {
            0 => world.kill(receiver),
            1 => world.kill(other),
            2 => world.power_off(world.host_of(other)),
            3 => idle.iter().for_each(|&it| world.power_off(world.host_of(it))),
            _ => world.kill(world.leader().unwrap()),
        }
        world.run_for(30 * SECOND);
        assert_eq!(rollbacks(&conclude(world)), u64::from(seed % 5 < 3), "seed {seed}");
    }
}

/// A ring that pauses for its saves, and rewrites its table in every step. Its first save is saved.
fn pausing_ring() -> World {
    let quick = Setup { move_budget: 1 << 10, task_time: 10 * MS, ..setup(0, 6) };
    let large = Setup { reported_state_bytes: Some(256 << 20), latency: 10 * MS, ..quick };
    let mut world = World::new(large);
    world.run_for(2 * SECOND);
    for host in world.machine_hosts() {
        world.set_rates(host, Rates { link: SECOND, disk: SECOND / 4 });
    }
    let spec = JobSpec { work_lost_max_ms: Some(2_000), balance: false, ..job_spec(NAME) };
    let program = ring_with_table(1, TABLES as u32, 150);
    world.add_job(JobSpec { workers: Some(4), ..spec }, program, false);
    wait_for_event(&mut world, is_saved);
    world
}

/// The same, as a request to move everything is made at this time.
fn moving_at(time: u64) -> World {
    let mut world = pausing_ring();
    world.run_for(time - world.now);
    move_all(&mut world);
    world
}

/// Times for that request, from the next acknowledgement back, and how many partitions are then read.
fn reads_by_time() -> impl Iterator<Item = (u64, u64)> {
    let mut world = pausing_ring();
    wait(&mut world, |it| matches!(it, Moment::Proposed(_, Entry::Acknowledge)).then_some(()));
    let times = (0..10).map(move |nth| world.now - nth * 80 * MS);
    times.map(|time| (time, conclude(moving_at(time)).get(READ).copied().unwrap_or(0)))
}

#[test]
fn a_patch_reads_a_paused_save_only_if_it_is_whole_and_no_task_has_run_since() {
    let mut reads = Vec::from_iter(reads_by_time().map(|it| it.1));
    reads.dedup();
    assert_eq!(reads, [0, TABLES, 0]);
}

#[test]
fn a_patch_at_a_pause_outlives_any_loss_at_any_stage() {
    let (time, _) = reads_by_time().find(|it| it.1 > 0).unwrap();
    for case in 0..32 {
        let mut world = moving_at(time);
        wait(&mut world, |it| matches!(it, Moment::Committed(Entry::Patch)).then_some(()));
        world.run_for(case / 4 * 15 * MS);
        let workers = world.pids(Role::Worker);
        let find =
            |is_busy| workers.iter().find(|&&it| world.assignment_of(it).is_some() == is_busy);
        let (busy, idle) = (*find(true).unwrap(), *find(false).unwrap());
        match case % 4 {
            0 => world.kill(busy),
            1 => world.power_off(world.host_of(busy)),
            2 => world.power_off(world.host_of(idle)),
            _ => world.kill(world.leader().unwrap()),
        }
        world.run_for(30 * SECOND);
        assert_eq!(rollbacks(&conclude(world)), u64::from(case % 4 < 2), "case {case}");
    }
}

/// A balanced ring whose state is too large for a stopping move. A machine slows down after its first
/// pause. It runs until a worker begins to read during a later one, and returns that worker.
fn reading_ahead() -> (World, Pid) {
    let quick = Setup { move_budget: 1 << 10, task_time: 5 * MS, cores_max: 1, ..setup(0, 6) };
    let [reported_state_bytes, reported_partition_bytes] = [336 << 20, 56 << 20].map(Some);
    let mut world =
        World::new(Setup { reported_state_bytes, reported_partition_bytes, latency: MS, ..quick });
    world.run_for(2 * SECOND);
    for host in world.machine_hosts() {
        world.set_rates(host, Rates { link: SECOND / 8, disk: SECOND / 32 });
    }
    let spec = JobSpec { work_lost_max_ms: Some(5_000), workers: Some(4), ..job_spec(NAME) };
    world.add_job(spec, ring_with_table(1, 24, 1200), false);
    wait_for_event(&mut world, is_saved);
    let slow = wait(&mut world, |it| if let Moment::Task(pid, _) = it { Some(*pid) } else { None });
    world.slow_down(world.host_of(slow), 2);
    let reader =
        wait(&mut world, |it| if let Moment::Restoring(pid) = it { Some(*pid) } else { None });
    (world, reader)
}

#[test]
fn new_owners_read_during_a_pause_and_their_patch_outlives_any_loss_meanwhile() {
    for case in 0..6 {
        let (mut world, reader) = reading_ahead();
        assert!(!world.events(JOB).iter().any(|it| matches!(it.kind, EventKind::Patched { .. })));
        let workers = world.pids(Role::Worker).into_iter().filter(|&it| it != reader);
        let (busy, idle): (Vec<_>, Vec<_>) =
            workers.partition(|&it| world.assignment_of(it).is_some());
        match case {
            0 => {}
            1 => world.kill(world.leader().unwrap()),
            2 => world.power_off(world.host_of(idle[0])),
            3 => world.kill(reader),
            4 => world.kill(busy[0]),
            _ => world.power_off(world.host_of(busy[1])),
        }
        world.run_for(30 * SECOND);
        let counts = conclude(world);
        assert_eq!(rollbacks(&counts), u64::from(case > 2), "case {case}");
        assert!(case > 0 || counts[READ] > 0 && !counts.contains_key(NOT_READ));
    }
}
