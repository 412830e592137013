//! Stores that hang, fill or are cut off, while their nodes live.

use std::collections::{BTreeSet, VecDeque};

use stencil_model::{Answer, FieldId, PartitionId, Slice, Statement};
use stencil_protocol::client::{Exporting, Request, RetryKey};
use stencil_protocol::status::EventKind;

use super::confirmation::with_pages;
use super::machine::Machine;
use super::*;

/// Whether the job saves work that it has yet to do, within this time.
fn saves_within(world: &mut World, driver: &mut Driver, seconds: u64) -> bool {
    let now = Some(world.job("job").iteration);
    (0..seconds * 10).any(|_| {
        driver.run(world, 100);
        world.run_store_requests();
        world.job("job").checkpoint > now
    })
}

fn ask_for_export(world: &mut World) {
    let (key, name, folder) = (RetryKey(9001), "job".into(), "/x".into());
    world.send(Request::Export { key, name, folder, how: Exporting::Once, umask: None });
}

/// Whether the export ends well within a minute.
fn is_exported(world: &mut World) -> bool {
    for _ in 0..60 {
        world.run(1000);
        world.run_store_requests();
    }
    world.events("job").iter().any(|it| matches!(it.kind, EventKind::Exported { .. }))
}

#[test]
fn a_hung_disk_with_pages_stops_no_checkpoints() {
    let (mut world, mut driver, _) = with_pages(4);
    world.machines[1].is_hung = true;
    assert!(saves_within(&mut world, &mut driver, 28));
    world.machines[1].confirmation = None;
    assert!(saves_within(&mut world, &mut driver, 3));
    assert_eq!(world.machines[1].confirmation, None);
}

#[test]
fn a_checkpoint_outlives_a_disk_that_hangs_while_it_is_read_or_confirmed() {
    for is_read in [false, true] {
        let (mut world, mut driver) = running(4, |_| ());
        let before = world.job("job").checkpoint;
        world.machines[1].is_slow_to_read = true;
        while world.machines[1].verifications.is_empty() {
            driver.run(&mut world, crate::TICK_MS);
        }
        if is_read {
            world.answer_verifications(1);
        }
        world.machines[1].is_hung = true;
        world.run(5_000);
        assert_eq!(world.job("job").checkpoint, before);
        world.run(5_000);
        assert!(world.job("job").checkpoint > before, "{is_read}");
    }
}

#[test]
fn a_slow_disk_that_nothing_can_replace_still_counts() {
    let (mut world, mut driver) = running(3, |_| ());
    let before = world.job("job").checkpoint;
    world.machines[1].is_slow_to_read = true;
    while world.machines[1].verifications.is_empty() {
        driver.run(&mut world, crate::TICK_MS);
    }
    world.machines[1].is_hung = true;
    world.run(20_000);
    assert_eq!(world.job("job").checkpoint, before);
    world.machines[1].is_hung = false;
    world.run(200);
    assert!(world.job("job").checkpoint > before);
}

#[test]
fn disks_that_often_pause_together_do_not_multiply_what_is_kept_for_good() {
    let (mut world, mut driver, pages) = with_pages(9);
    for lively in [0..3, 3..6, 6..9] {
        world.machines.iter_mut().for_each(|machine| machine.is_slow_to_read = true);
        while world.machines.iter().any(|machine| machine.verifications.is_empty()) {
            driver.run(&mut world, crate::TICK_MS);
        }
        (0..9).for_each(|it| world.machines[it].is_hung = !lively.contains(&it));
        world.run(20_000);
        world.machines.iter_mut().for_each(|machine| machine.is_hung = false);
        assert!(saves_within(&mut world, &mut driver, 60));
        let copies = |page| world.machines.iter().filter(|it| it.packs.contains(page)).count();
        assert_eq!(pages.iter().map(copies).find(|&count| count > 5), None);
    }
}

#[test]
fn checkpoints_go_on_when_the_first_holders_of_a_page_hang_one_after_another() {
    let (mut world, mut driver, pages) = with_pages(9);
    let holders = (0..9).filter(|&it| world.machines[it].packs.contains(&pages[0]));
    for holder in holders.collect::<Vec<_>>() {
        world.machines[holder].is_hung = true;
        let goal = Some(world.job("job").iteration);
        let is_saved = (0..40).any(|_| {
            driver.iterate(&mut world, 1);
            world.run(5000);
            world.run_store_requests();
            world.job("job").checkpoint > goal
        });
        assert!(is_saved, "{holder}");
    }
}

/// How many checkpoints are saved in five minutes, if each disk takes this long to read a pack.
fn saves_on_slow_disks(count: usize, read_ms: u64) -> usize {
    let (mut world, mut driver) = running(count, |_| ());
    world.machines.iter_mut().for_each(|machine| machine.is_slow_to_read = true);
    let (mut queues, mut saved) = (vec![VecDeque::new(); count], BTreeSet::new());
    for now_ms in (0..300_000).step_by(crate::TICK_MS as usize) {
        for (index, (queue, machine)) in queues.iter_mut().zip(&mut world.machines).enumerate() {
            queue.extend(machine.verifications.drain(..));
            queue.retain(|(_, _, pack)| machine.packs.contains(pack));
            let is_done = (now_ms + 700 * index as u64).is_multiple_of(read_ms);
            machine.verifications.extend(queue.pop_front_if(|_| is_done));
        }
        driver.run(&mut world, crate::TICK_MS);
        saved.insert(world.job("job").checkpoint);
    }
    saved.len() - 1
}

#[test]
fn checkpoints_go_on_when_all_disks_are_late_with_every_pack() {
    // Each reads three packs for a checkpoint, so eight checkpoints would fit.
    for count in [4, 12] {
        let saves = saves_on_slow_disks(count, 12_000);
        assert!(saves >= 6, "{saves} on {count}");
    }
}

#[test]
fn a_hung_disk_stops_no_export() {
    // The first machine is also given the draft.
    for (hung, minutes) in [(1, 1), (0, 2)] {
        let (mut world, _driver) = running(5, |_| ());
        world.run(3000);
        world.machines[hung].is_hung = true;
        ask_for_export(&mut world);
        assert!((0..minutes).any(|_| is_exported(&mut world)), "{hung}");
        assert!(!world.machines[hung].store_requests.is_empty());
    }
}

/// A job on twelve machines, each of which has a disk for eight times its state.
fn on_advised_disks() -> (World, Driver) {
    let (mut world, driver) = running(12, |_| ());
    world.run(3000);
    assert!(world.machines.iter().all(|machine| machine.packs.len() == 3));
    world.machines.iter_mut().for_each(|machine| machine.room = 8);
    (world, driver)
}

#[test]
fn checkpoints_go_on_after_any_number_of_disks_were_full() {
    for count in 1..=12 {
        let (mut world, mut driver) = on_advised_disks();
        world.machines[..count].iter_mut().for_each(|machine| machine.is_full = true);
        while !driver.has_heard("the disk is full") {
            driver.run(&mut world, 100);
        }
        world.machines.iter_mut().for_each(|machine| machine.is_full = false);
        assert!((0..3).all(|_| saves_within(&mut world, &mut driver, 10)), "{count}");
    }
}

#[test]
fn checkpoints_go_on_while_all_disks_but_three_stay_full() {
    let (mut world, mut driver) = running(8, |_| ());
    world.machines[..5].iter_mut().for_each(|machine| machine.is_full = true);
    assert!((0..3).all(|_| saves_within(&mut world, &mut driver, 10)));
}

#[test]
fn checkpoints_fit_the_advised_disks_during_a_slow_export() {
    let (mut world, mut driver) = on_advised_disks();
    ask_for_export(&mut world);
    driver.run(&mut world, 8000);
    assert!(world.machines.iter().any(|machine| !machine.store_requests.is_empty()));
    let saved = world.job("job").checkpoint;
    driver.run(&mut world, 2000);
    assert!(world.job("job").checkpoint > saved && !driver.has_heard("the disk is full"));
    world.machines[0].is_up = false;
    assert!(is_exported(&mut world));
}

#[test]
fn a_machine_whose_store_is_walled_off_is_left_without_work() {
    for (count, walled) in (4..=6).flat_map(|count| (0..count).map(move |it| (count, it))) {
        let (mut world, mut driver) = running(count, |_| ());
        world.machines[walled].is_walled_off = true;
        assert!(saves_within(&mut world, &mut driver, 60), "{walled} of {count}");
        assert_eq!(world.shares().iter().position(|&share| share == 0), Some(walled));
    }
}

#[test]
fn a_machine_that_was_drained_and_removed_does_not_count_against_a_quarantine() {
    let (mut world, mut driver) = running(5, |_| ());
    let (machine, drained) = (fixtures::machine_name(4), true);
    world.order(|key| Request::Drain { key, machine, drained }).unwrap();
    driver.run(&mut world, 5000);
    world.machines[4].is_up = false;
    driver.run(&mut world, 10_000);
    world.machines[3].is_walled_off = true;
    assert!(saves_within(&mut world, &mut driver, 60));
}

/// A lasting fault of the third machine.
const THIRD_DISK_FAULTS: [fn(&mut World); 3] = [
    |world| world.machines[2].is_up = false,
    |world| world.machines[2].is_full = true,
    |world| world.machines[2].is_hung = true,
];

#[test]
fn a_driver_that_fetches_much_goes_on_without_a_third_disk() {
    for (index, fault) in THIRD_DISK_FAULTS.into_iter().enumerate() {
        let (mut world, mut driver) = running(3, |_| ());
        fault(&mut world);
        let answer = Answer::Included(vec![0; 1 << 20].into());
        driver.issue(&mut world, vec![Statement::Fetched(answer); 20]);
        for _ in 0..30 {
            world.run(1000);
            world.run_store_requests();
        }
        let state = world.controller.snapshot();
        assert!(state.named("job").unwrap().history.record.stored_pages() > 0, "{index}");
    }
}

#[test]
fn a_third_disk_gets_new_pages_at_once_when_it_recovers_and_is_given_up_when_it_fails_again() {
    let fetch = |world: &mut World, driver: &mut Driver, seconds: u64| {
        let stored = |world: &World| {
            world.controller.snapshot().named("job").unwrap().history.record.stored_pages()
        };
        let before = stored(world);
        let answer = Answer::Included(vec![0; 1 << 20].into());
        driver.issue(world, vec![Statement::Fetched(answer); 20]);
        for _ in 0..seconds * 10 {
            world.run(100);
            world.run_store_requests();
        }
        stored(world) - before
    };
    for (index, fault) in THIRD_DISK_FAULTS.into_iter().enumerate() {
        let (mut world, mut driver) = running(3, |_| ());
        world.machines[2].is_full = true;
        driver.run(&mut world, 3000);
        world.machines[2].is_full = false;
        assert!(saves_within(&mut world, &mut driver, 60));
        assert_eq!(fetch(&mut world, &mut driver, 2), 20);

        fault(&mut world);
        assert!(fetch(&mut world, &mut driver, 30) > 0, "{index}");
    }
}

#[test]
fn a_driver_that_uploads_much_goes_on_without_a_third_disk_and_keeps_its_saved_checkpoint() {
    for (index, fault) in THIRD_DISK_FAULTS.into_iter().enumerate() {
        let (mut world, mut driver) = running(3, |_| ());
        world.run(3000);
        let (saved, packs) = (world.job("job").checkpoint, world.machines[0].packs.clone());
        fault(&mut world);
        let slice = Slice { partition: PartitionId(0), offset: 0, bytes: vec![0; 1 << 19].into() };
        for _ in 0..2 {
            driver.issue(&mut world, vec![Statement::Upload(FieldId(0), vec![slice.clone()]); 40]);
            driver.iterate(&mut world, 1);
            assert!(driver.progress.is_full);
            world.run(55_000);
            driver.listen(&mut world);
            assert!(!driver.progress.is_full, "{index}");
        }
        assert_eq!(world.job("job").checkpoint, saved);
        assert!(world.machines[0].packs.is_superset(&packs));

        world.add_machine();
        assert!(saves_within(&mut world, &mut driver, 60), "{index}");
        driver.finish(&mut world);
    }
}

#[test]
fn a_long_history_never_leaves_a_job_that_has_saved_to_depend_on_one_machine() {
    let faults: [fn(&mut Machine); 3] =
        [|it| it.is_up = false, |it| it.is_full = true, |it| it.is_hung = true];
    let slice = Slice { partition: PartitionId(0), offset: 0, bytes: vec![0; 1 << 19].into() };
    let upload = |world: &mut World, driver: &mut Driver| {
        driver.issue(world, vec![Statement::Upload(FieldId(0), vec![slice.clone()]); 40]);
        driver.iterate(world, 1);
        world.run(200_000);
        driver.listen(world);
    };
    for (index, fault) in faults.into_iter().enumerate() {
        for is_provisional in [false, true] {
            let (mut world, mut driver) = running(3, |_| ());
            world.run(3000);
            world.machines[2].is_up = false;
            if is_provisional {
                upload(&mut world, &mut driver);
                assert!(!driver.progress.is_full);
            }
            fault(&mut world.machines[1]);
            upload(&mut world, &mut driver);
            assert!(driver.progress.is_full, "{index} {is_provisional}");

            // The last sound machine is lost, and the others return.
            world.machines[0].is_up = false;
            for machine in &mut world.machines[1..] {
                (machine.is_up, machine.is_full, machine.is_hung) = (true, false, false);
            }
            world.add_machine();
            assert!(saves_within(&mut world, &mut driver, 200), "{index} {is_provisional}");
            driver.finish(&mut world);
        }
    }
}

#[test]
fn many_small_packs_are_rebuilt_without_waiting_for_heartbeats() {
    let (mut world, mut driver) = running(3, |spec| spec.record_page_bytes = 64);
    while world.machines[0].packs.len() < 400 {
        driver.run(&mut world, 100);
        world.run_store_requests();
    }
    let held = std::mem::take(&mut world.machines[0].packs).len();
    world.fail_over();
    world.run(6000);
    assert!(world.machines[0].packs.len() + 20 > held, "{}", world.machines[0].packs.len());
}
