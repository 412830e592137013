//! Waits that one hung, empty or full disk must not cause.

use std::collections::VecDeque;

use stencil_checkpoint::Owner;
use stencil_checkpoint::pages::PageReader;
use stencil_protocol::node::{FromNode, StoreOrder, ToNode};

use crate::machine;
use crate::world::{World, number};

#[test]
fn a_hung_holder_delays_only_the_first_page_of_a_record() {
    let (mut world, mut reader) = (World::new(3), PageReader::default());
    for page in (0..100).map(|it| world.manifest.page(it)).collect::<Vec<_>>() {
        (0..3).for_each(|holder| world.store(holder, page));
        reader.begin_page();
        while reader.poll(page, &world.inventory, world.now_ms).is_none_or(|it| number(&it.0) == 0)
        {
            world.now_ms += 100;
        }
    }
    assert_eq!(world.now_ms, 1000);
}

#[test]
fn a_drain_has_no_room_if_the_third_machines_disk_is_full() {
    let mut world = World::new(4);
    world.save(&[0]);
    world.inventory.set_drained(&machine(0), true);
    let has_room =
        |world: &World| world.inventory.can_evacuate(&machine(0), |_| Owner::Live(&world.manifest));
    assert!(has_room(&world));
    for _ in 0..20 {
        for (name, order) in world.reconcile(1000) {
            let ToNode::Store(StoreOrder::Copy(pack, _)) = order else { continue };
            match number(&name) {
                3 => world.tell(3, &FromNode::NotStored(pack, "full".into())),
                other => world.store(other, pack),
            }
        }
    }
    assert!(!has_room(&world));
    world.settle(1000);
    assert!(has_room(&world));
}

/// Saves on seven machines whose disks need so long for each reading. Returns how long the readings
/// took, and how many more copies were made.
fn read_at(ms_for: impl Fn(u16) -> u64) -> (u64, usize) {
    let mut world = World::new(7);
    world.is_in_pieces = true;
    world.begin(&[0]);
    world.deliver(0);
    let packs = world.inventory.begin_verification(&world.manifest);
    let (mut queues, mut copies) = (vec![VecDeque::new(); 7], 0);
    while !world.inventory.is_verified(&world.manifest) {
        let requests = world.inventory.request_verification(&world.manifest, &packs);
        for (name, order) in requests.into_iter().chain(world.reconcile(100)) {
            match order {
                ToNode::Store(StoreOrder::Verify(_, all)) => {
                    queues[number(&name) as usize].extend(all)
                }
                ToNode::Store(StoreOrder::Copy(pack, _)) => {
                    copies += 1;
                    world.store(number(&name), pack);
                }
                other => panic!("{other:?}"),
            }
        }
        for (holder, queue) in (0..).zip(&mut queues) {
            if let Some(pack) = queue.pop_front_if(|_| world.now_ms.is_multiple_of(ms_for(holder)))
            {
                world.tell(holder, &FromNode::Verified { checkpoint: pack.checkpoint, pack });
            }
        }
    }
    (world.now_ms, copies)
}

#[test]
fn the_copies_that_one_slow_disk_has_yet_to_read_are_made_elsewhere() {
    let (all_slow_ms, copies) = read_at(|_| 3000);
    assert_eq!(copies, 0);
    assert_eq!(read_at(|holder| if holder == 3 { 3000 } else { 2500 }).1, 0);
    let (one_slow_ms, copies) = read_at(|holder| if holder == 3 { 3000 } else { 100 });
    assert!(one_slow_ms < all_slow_ms / 8, "{all_slow_ms}, {one_slow_ms}");
    assert!(copies <= 25, "{copies}");
}
