//! What the leader's account makes of a job's saves, moves and rollbacks.

use stencil_protocol::account::{Account, Phase, PhaseKind, Sample, Usage};
use stencil_protocol::client::{Moves, Reply};
use stencil_protocol::node::FromNode;

use super::*;

fn account(world: &mut World) -> Option<Account> {
    let mut ask = |known| match world.ask(Request::StatusSnapshot("job".into(), known)) {
        Reply::StatusSnapshot(snapshot) => snapshot,
        other => panic!("{other:?}"),
    };
    let known = ask(None).known;
    ask(Some(known)).account
}

fn phases(world: &mut World, kind: PhaseKind) -> Vec<Phase> {
    account(world).unwrap().phases.into_iter().filter(|phase| phase.kind == kind).collect()
}

#[test]
fn a_save_names_the_machine_whose_disk_was_last() {
    let (mut world, mut driver) = running(3, |_| ());
    world.machines[1].unsynced = Some(Vec::new());
    driver.run(&mut world, 2500);
    assert!(!phases(&mut world, PhaseKind::Save).pop().unwrap().is_complete);
    for pack in world.machines[1].unsynced.take().unwrap() {
        world.store_pack(1, pack);
    }
    driver.run(&mut world, 3000);
    let saves = phases(&mut world, PhaseKind::Save);
    let slow = saves.iter().max_by_key(|save| save.last_us).unwrap();
    assert_eq!(slow.last[0].0, fixtures::machine_name(1));
    assert!(slow.is_complete && slow.bytes > 0 && slow.ended_us >= slow.last_us, "{slow:?}");
    assert!(slow.half_us < 100_000 && slow.last_us > 1_000_000, "{slow:?}");
}

#[test]
fn a_pause_for_a_save_is_no_part_of_the_steps() {
    let (mut world, mut driver) = running(3, |_| ());
    world.machines[1].unsynced = Some(Vec::new());
    driver.run(&mut world, 2000);
    let usage = Usage { held_us: 900, sending_us: 900, ..Usage::default() };
    let sample = Sample { job: JobId(0), usage, ..Sample::default() };
    world.node_says(0, FromNode::Samples(vec![sample]));
    world.run(1000);
    let Account { phases, machines, .. } = account(&mut world).unwrap();
    assert_eq!((phases[0].usage, machines[0].usage), (Usage::default(), usage));
}

#[test]
fn steps_are_timed_and_a_rollback_is_a_phase() {
    let (mut world, mut driver) = running(4, |_| ());
    let before = account(&mut world).unwrap().steps.count;
    world.slow_down();
    world.machines.iter_mut().for_each(|machine| machine.worker.block_ticks = Some(0));
    driver.iterate(&mut world, 10 * before + 100);
    world.run(30_000);
    let Account { steps, phases: all, .. } = account(&mut world).unwrap();
    assert!(steps.count > before, "{steps:?}");
    // A block takes one tick.
    assert!((19_000..26_000).contains(&steps.typical_us), "{steps:?}");
    assert!((15_000..26_000).contains(&all[0].last_us), "{:?}", all[0]);
    assert_eq!(phases(&mut world, PhaseKind::Recovery), []);
    world.kill_worker(2, Vec::new());
    driver.run(&mut world, 10_000);
    let [recovery] = &phases(&mut world, PhaseKind::Recovery)[..] else { panic!("not one") };
    assert!(recovery.is_complete && recovery.last.len() == 3, "{recovery:?}");
}

#[test]
fn a_move_is_a_phase_of_the_machines_that_it_touches() {
    let (mut world, _driver) = running(8, |spec| spec.checkpoint_every_ms = Some(100_000));
    assert_eq!(phases(&mut world, PhaseKind::Move), []);
    world.order(|key| Request::Move { key, name: "job".into(), moves: Moves::Count(1) }).unwrap();
    world.run(3000);
    let [moved] = &phases(&mut world, PhaseKind::Move)[..] else { panic!("not one") };
    assert!(moved.is_complete && moved.last.len() >= 2, "{moved:?}");
}

#[test]
fn the_account_outlasts_its_job_but_not_its_leader() {
    let (mut world, mut driver) = running(3, |_| ());
    let tell = |world: &mut World| {
        for (machine, computing_us) in [300, 900, 300].into_iter().enumerate() {
            let usage = Usage { held_us: 900, computing_us, ..Usage::default() };
            let usage = Usage { waiting_us: 900 - computing_us, ..usage };
            let sample = Sample { job: JobId(0), usage, ..Sample::default() };
            world.node_says(machine, FromNode::Samples(vec![sample]));
        }
    };
    tell(&mut world);
    driver.run(&mut world, 2000);
    let first = account(&mut world).unwrap();
    assert!(first.is_whole && first.machines.len() == 3);

    world.fail_over();
    world.run(2000);
    let second = account(&mut world).unwrap();
    assert!(!second.is_whole && second.machines.is_empty() && second.began_ms > first.began_ms);

    tell(&mut world);
    world.order(|key| Request::Cancel(key, "job".into())).unwrap();
    let last = account(&mut world).unwrap();
    let sickest = &last.machines[0];
    assert_eq!((&sickest.name, sickest.usage.caused_us), (&fixtures::machine_name(1), 1200));
    world.run(5000);
    assert_eq!(account(&mut world), Some(last));
}
