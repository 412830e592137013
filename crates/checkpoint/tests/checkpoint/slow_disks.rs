//! Waits that one hung, empty or full disk must not cause.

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
