//! The only durable machine, or the only one of a second zone, when it is late, away or broken.

use stencil_checkpoint::Inventory;
use stencil_protocol::FailureDomain;
use stencil_protocol::node::{FromNode, StoreOrder, ToNode};

use crate::machine;
use crate::world::{World, number};

const SPECIAL: u16 = 4;

/// Both kinds of cluster, with a saved checkpoint and another that has reached all the other machines.
fn saving() -> [World; 2] {
    let durable = |it| FailureDomain { zone: None, is_durable: it == SPECIAL };
    let zoned = |it| FailureDomain { zone: Some(format!("z{}", it / SPECIAL)), is_durable: false };
    [(0..5).map(durable).collect(), (0..5).map(zoned).collect()].map(|domains| {
        let mut world = World::of(domains);
        world.save(&[0]);
        world.settle(60_000);
        world.begin(&[0]);
        world.unsent.retain(|it| it.0 != SPECIAL);
        world.deliver(0);
        world
    })
}

/// Carries out the other machines' repairs. Returns whether the checkpoint is saved within that time.
fn is_saved_without_it(world: &mut World, seconds: u64) -> bool {
    (0..seconds).any(|_| {
        for (name, order) in world.reconcile(1000) {
            if let ToNode::Store(StoreOrder::Copy(pack, _)) = order
                && number(&name) != SPECIAL
            {
                world.store(number(&name), pack);
            }
        }
        world.acknowledge()
    })
}

#[track_caller]
fn assert_saved_with_it(mut world: World) {
    // The first round may only find that it is late.
    world.settle(6000);
    world.settle(200);
    assert!(world.acknowledge());
    assert!(world.manifest.saved_packs().all(|pack| world.holders(pack).contains(&SPECIAL)));
}

#[test]
fn a_checkpoint_waits_for_it_to_restart() {
    for (mut world, away_s) in saving().into_iter().flat_map(|it| [(it.clone(), 0), (it, 18)]) {
        world.disconnect(SPECIAL);
        assert!(!is_saved_without_it(&mut world, away_s));
        world.connect(SPECIAL);
        assert_saved_with_it(world);
    }
}

#[test]
fn a_checkpoint_waits_for_its_slow_disk_and_the_next_is_written_there_too() {
    for mut world in saving() {
        let pending = world.manifest.pending();
        let mut packs =
            std::collections::BTreeSet::from_iter(world.disks.iter().flatten().copied());
        packs.retain(|pack| Some(pack.checkpoint) == pending);
        for pack in packs {
            assert!(!is_saved_without_it(&mut world, 12));
            let sets = world.inventory.copysets(world.now_ms).unwrap();
            assert_eq!(sets.of(&machine(SPECIAL))[0][0].0, machine(SPECIAL));
            world.store(SPECIAL, pack);
        }
        assert_saved_with_it(world);
    }
}

#[test]
fn a_repair_that_fails_because_its_pack_was_deleted_is_not_held_against_it() {
    for mut world in saving() {
        let orders = world.reconcile(6000);
        world.begin(&[0]);
        world.settle(0);
        for (name, order) in orders {
            let ToNode::Store(StoreOrder::Copy(pack, _)) = order else { continue };
            world.tell(number(&name), &FromNode::NotStored(pack, "there is no such pack".into()));
        }
        world.unsent.retain(|it| it.0 != SPECIAL);
        world.deliver(0);
        world.settle(0);
        assert_saved_with_it(world);
    }
}

#[test]
fn a_new_leader_saves_nothing_before_it_could_have_heard_of_it() {
    for mut world in saving() {
        world.inventory = Inventory::new(world.now_ms, Default::default());
        (0..SPECIAL).for_each(|it| world.connect(it));
        world.begin(&[0]);
        world.deliver(0);
        assert!(!is_saved_without_it(&mut world, 2));
        world.connect(SPECIAL);
        assert_saved_with_it(world);
    }
}

#[test]
fn a_checkpoint_is_saved_without_it_once_it_is_gone_hung_full_or_drained() {
    for world in saving() {
        let mut worlds = [(); 4].map(|()| world.clone());
        worlds[0].disconnect(SPECIAL);
        worlds[2].tell(SPECIAL, &FromNode::NotStored(world.first_pack(), "full".into()));
        worlds[3].disconnect(SPECIAL);
        worlds[3].inventory.set_drained(&machine(SPECIAL), true);
        for (mut world, seconds) in worlds.into_iter().zip([25, 25, 7, 2]) {
            assert!(is_saved_without_it(&mut world, seconds));
        }
    }
}
