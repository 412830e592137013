//! Holders and copies that go while a checkpoint waits to be acknowledged.

use stencil_checkpoint::{Disk, MemoryDisk, mark_folder};
use stencil_model::Iteration;
use stencil_protocol::client::Request;
use stencil_protocol::node::FromNode;
use stencil_protocol::{Incarnation, PackId};

use super::*;

/// A checkpoint is pending. Machine 0 has reported its copies and then fallen silent, and only
/// after that has machine 2 synced its own. Returns the checkpoint before it too.
fn one_falls_silent_before_the_last_copy() -> (World, Driver, Option<Iteration>) {
    let (mut world, mut driver) = running(3, |_| ());
    world.machines[2].unsynced = Some(Vec::new());
    driver.run(&mut world, 1500);
    let before = world.job("job").checkpoint;
    world.machines[0].is_up = false;
    world.run(500);
    let late = world.machines[2].unsynced.take().unwrap();
    assert!(!late.is_empty());
    late.into_iter().for_each(|pack| world.store_pack(2, pack));
    world.run(500);
    (world, driver, before)
}

#[test]
fn copies_that_were_never_on_three_machines_at_once_are_not_saved() {
    let (mut world, _driver, before) = one_falls_silent_before_the_last_copy();
    world.run(60_000);
    assert_eq!(world.job("job").checkpoint, before);
}

#[test]
fn a_holder_that_was_only_paused_delays_the_checkpoint() {
    let (mut world, _driver, before) = one_falls_silent_before_the_last_copy();
    assert_eq!(world.job("job").checkpoint, before);
    world.machines[0].is_up = true;
    world.run(100);
    assert!(world.job("job").checkpoint > before);
}

#[test]
fn a_holder_that_connects_again_is_asked_again() {
    let (mut world, _driver, before) = one_falls_silent_before_the_last_copy();
    let machine = &mut world.machines[0];
    (machine.is_up, machine.conn) = (true, None);
    world.run(100);
    assert!(world.job("job").checkpoint > before);
}

#[test]
fn a_holder_that_comes_back_empty_does_not_count() {
    let (mut world, _driver, before) = one_falls_silent_before_the_last_copy();
    let machine = &mut world.machines[0];
    (machine.is_up, machine.conn, machine.unsynced) = (true, None, Some(Vec::new()));
    machine.packs.clear();
    world.run(10_000);
    assert_eq!(world.job("job").checkpoint, before);
}

#[test]
fn a_new_copy_that_goes_bad_while_the_last_is_awaited_does_not_count() {
    let (mut world, mut driver) = running(3, |_| ());
    world.machines[2].unsynced = Some(Vec::new());
    driver.run(&mut world, 1500);
    let before = world.job("job").checkpoint;
    let late = world.machines[2].unsynced.take().unwrap();
    world.machines[0].corrupt.insert(late[0]);
    world.machines[0].unsynced = Some(Vec::new());
    late.iter().for_each(|&pack| world.store_pack(2, pack));
    world.run(1000);
    assert_eq!(world.job("job").checkpoint, before);

    // The other copies wait for the repair in their turn, so they are read once more.
    world.machines[1].corrupt.insert(late[1]);
    assert_eq!(world.machines[0].unsynced.take().unwrap(), [late[0]]);
    world.machines[1].unsynced = Some(Vec::new());
    world.store_pack(0, late[0]);
    world.run(1000);
    assert_eq!(world.job("job").checkpoint, before);
    world.machines[1].unsynced = None;
    world.store_pack(1, late[1]);
    world.run(100);
    assert!(world.job("job").checkpoint > before);
}

#[test]
fn readings_are_renewed_only_while_a_long_save_is_pending() {
    let (mut world, mut driver) = running(3, |_| ());
    world.machines[2].unsynced = Some(Vec::new());
    driver.run(&mut world, 10_000);
    assert_eq!(world.machines[0].renewals, 0);
    driver.run(&mut world, 12_000);
    let renewals = world.machines[0].renewals;
    assert!(renewals > 0 && world.machines[2].renewals == 0);
    let late = world.machines[2].unsynced.take().unwrap();
    late.into_iter().for_each(|pack| world.store_pack(2, pack));
    driver.run(&mut world, 30_000);
    assert_eq!(world.machines[0].renewals, renewals);
}

/// A job whose record has hundreds of pages in the stores, and which has just saved.
pub fn with_pages(machines: usize) -> (World, Driver, Vec<PackId>) {
    let (mut world, mut driver) = running(machines, |spec| spec.record_page_bytes = 8);
    let stored = |world: &World| {
        let state = world.controller.snapshot();
        let job = state.named("job").unwrap();
        let pages = 0..job.history.record.stored_pages();
        pages.map(|number| job.checkpoints.manifest.page(number)).collect::<Vec<_>>()
    };
    for _ in 0..150 {
        world.run_store_requests();
        driver.run(&mut world, 20);
    }
    assert!(saves(&mut world, &mut driver));
    let pages = stored(&world);
    assert!(pages.len() >= 400);
    (world, driver, pages)
}

/// Runs until the job saves a checkpoint, or it is clear that it does not.
fn saves(world: &mut World, driver: &mut Driver) -> bool {
    let before = world.job("job").checkpoint;
    (0..100).any(|_| {
        driver.run(world, 20);
        world.job("job").checkpoint > before
    })
}

#[test]
fn no_checkpoint_is_saved_while_a_page_has_too_few_copies() {
    let (mut world, mut driver, pages) = with_pages(3);
    world.machines[0].unsynced = Some(Vec::new());
    world.node_says(0, FromNode::Lost(pages[7]));
    world.run(500);
    assert_eq!(world.machines[0].unsynced.take().unwrap(), [pages[7]]);
    assert!(!saves(&mut world, &mut driver));
    world.store_pack(0, pages[7]);
    assert!(saves(&mut world, &mut driver));
}

#[test]
fn a_machine_that_holds_only_pages_must_answer_too() {
    let (mut world, mut driver, pages) = with_pages(3);
    let (name, drained) = (fixtures::machine_name(3), true);
    world.add_machine();
    world.run(20);
    world.order(|key| Request::Drain { key, machine: name, drained }).unwrap();
    driver.run(&mut world, 3000);
    assert!(saves(&mut world, &mut driver));
    // Machine 0 can take no repair of the page, which the drained machine holds in its place.
    world.machines[0].unsynced = Some(Vec::new());
    world.node_says(0, FromNode::Lost(pages[7]));
    world.store_pack(3, pages[7]);
    world.run(300);
    world.machines[0].unsynced = None;
    world.machines[3].is_up = false;
    assert!(!saves(&mut world, &mut driver));
}

#[test]
fn every_page_is_read_again_for_a_checkpoint_and_a_bad_one_is_found() {
    let (mut world, mut driver, pages) = with_pages(3);
    world.machines[0].corrupt.extend([pages[0], pages[pages.len() - 1]]);
    assert!((0..3).all(|_| saves(&mut world, &mut driver)));
    assert!(world.machines[0].corrupt.is_empty());

    world.machines[1].is_slow_to_read = true;
    let reads = world.machines[0].reads;
    assert!(saves(&mut world, &mut driver));
    assert!(world.machines[0].reads - reads >= pages.len());
    world.machines[0].corrupt.extend(pages.iter().step_by(50));
    assert!((0..15).any(|_| saves(&mut world, &mut driver)));
    assert!(world.machines[0].corrupt.is_empty());
    assert!((0..15).all(|_| saves(&mut world, &mut driver)));
}

#[test]
fn nodes_that_share_a_folder_count_as_one_machine_until_each_has_its_own() {
    let (mut world, folder) = (World::new(0), MemoryDisk::default());
    let start = |world: &mut World, index: usize, folder: &MemoryDisk| {
        let (name, run) = (fixtures::machine_name(index as u32), Incarnation(world.fresh()));
        world.machines[index].marks = mark_folder(folder, &name, run).unwrap();
        world.machines[index].conn.take().into_iter().for_each(|it| world.controller.on_closed(it));
    };
    (0..3).for_each(|_| world.add_machine());
    [2, 0, 1, 2].into_iter().for_each(|index| start(&mut world, index, &folder));
    world.run(500);
    assert_eq!(world.controller.served_nodes(), 1);

    // Copies of the folder are other folders, once its node has been started again.
    folder.sync_folder().unwrap();
    let copies = [(); 3].map(|()| folder.durable_copy());
    (0..3).for_each(|index| start(&mut world, index, &copies[index]));
    world.run(500);
    assert_eq!(world.controller.served_nodes(), 3);
}

#[test]
fn no_checkpoint_is_saved_while_every_copy_of_a_page_is_rotten() {
    for number in [0, 130, 260] {
        let (mut world, mut driver, pages) = with_pages(3);
        world.machines[1].is_slow_to_read = true;
        world.machines.iter_mut().for_each(|machine| machine.corrupt.extend([pages[number]]));
        driver.run(&mut world, 20);
        let harmed_at = world.job("job").iteration;
        let has_saved = (0..500).any(|_| {
            driver.run(&mut world, 20);
            world.job("job").checkpoint > Some(harmed_at)
        });
        let is_rotten = world.machines.iter().all(|machine| !machine.corrupt.is_empty());
        assert!(!(has_saved && is_rotten), "a later checkpoint was called saved");
    }
}
