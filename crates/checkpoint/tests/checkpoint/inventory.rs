//! Acknowledgement, repair, deletion and restore, against a model of the machines' disks.

use std::collections::BTreeSet;

use proptest::prelude::*;
use stencil_checkpoint::{ConfirmationStatus, Inventory, Owner, Safety};
use stencil_model::FieldId;
use stencil_protocol::PackId;
use stencil_protocol::node::{FromNode, StoreOrder, ToNode};

use crate::world::{World, owned_by};
use crate::{address, machine};

#[test]
fn nothing_is_safe_before_the_last_copy_of_the_last_pack() {
    let mut world = World::new(1200);
    world.begin(&[0, 1]);
    while let Some((holder, pack)) = world.unsent.pop() {
        assert_eq!(world.inventory.safety(&world.manifest), None);
        world.store(holder, pack);
        world.store(holder, pack);
    }
    let safety = world.inventory.safety(&world.manifest);
    assert_eq!(safety, Some(Safety { machines_min: 3, bytes: 24_000 }));
    world.disconnect(7);
    assert_eq!(world.inventory.safety(&world.manifest), None);
}

#[test]
fn a_disk_that_missed_one_pack_but_reads_others_is_not_taken_for_hung() {
    let mut world = World::new(3);
    world.begin(&[0]);
    let (late, pack) = world.unsent.pop().unwrap();
    world.deliver(0);
    world.reconcile(6_000);
    assert!(world.inventory.lacks_answering_disks(40_000));
    let pack = *world.disks[usize::from(late)].iter().find(|&&it| it != pack).unwrap();
    world.tell(late, &FromNode::Verified { checkpoint: pack.checkpoint, pack });
    assert!(!world.inventory.lacks_answering_disks(40_000));
}

#[test]
fn inherited_packs_must_be_safe_too() {
    let mut world = World::new(4);
    world.save(&[0, 1]);
    let inherited = world.first_pack();
    world.begin(&[1]);
    world.deliver(0);
    world.disks[0].remove(&inherited);
    world.tell(0, &FromNode::Lost(inherited));
    assert!(!world.acknowledge());
    world.settle(0);
    assert!(world.acknowledge());
}

#[test]
fn with_two_machines_not_even_an_empty_checkpoint_is_safe() {
    let mut world = World::new(3);
    world.begin(&[]);
    world.disconnect(0);
    assert!(!world.acknowledge());
    assert_eq!(world.inventory.copysets(0), None);
}

#[test]
fn a_silent_machine_gets_a_grace_but_a_wiped_one_does_not() {
    let mut world = World::new(5);
    world.save(&[0]);
    world.disconnect(0);
    assert_eq!(world.reconcile(2_000), []);
    world.connect(0);
    assert_eq!(world.reconcile(60_000), []);
    world.disconnect(0);
    assert_eq!(world.clone().reconcile(6_000).len(), 3);
    world.disks[0].clear();
    world.connect(0);
    assert_eq!(world.reconcile(0).len(), 3);
}

#[test]
fn repairs_are_bounded_and_move_on_from_targets_that_fail() {
    let mut world = World::new(6);
    world.save(&(0..50).collect::<Vec<_>>());
    world.disconnect(0);
    let orders = world.reconcile(6_000);
    assert!((1..=20).contains(&orders.len()));
    assert_eq!(world.reconcile(1_000), []);
    let (target, ToNode::Store(StoreOrder::Copy(pack, sources))) = &orders[0] else { panic!() };
    assert_eq!(sources.len(), 2);
    let retries = world.reconcile(20_000);
    let retry = retries
        .iter()
        .find(|(_, order)| matches!(order, ToNode::Store(StoreOrder::Copy(p, _)) if p == pack));
    assert_ne!(&retry.unwrap().0, target);
    world.settle(20_000);
    assert!(
        world
            .manifest
            .saved_packs()
            .all(|p| world.holders(p).iter().filter(|&&m| m > 0).count() == 3)
    );
}

#[test]
fn a_holder_that_fails_or_is_late_is_passed_over_for_a_while() {
    let mut world = World::new(4);
    let is_used = |world: &World, number| {
        let copysets = world.inventory.copysets(world.now_ms).unwrap();
        copysets.of(&machine(number))[0].iter().any(|(name, _)| *name == machine(number))
    };
    world.begin(&[0]);
    world.deliver(1);
    let (late, pack) = world.unsent[0];
    world.settle(6_000);
    assert!(world.acknowledge() && !is_used(&world, late));
    let full = (late + 1) % 4;
    world.now_ms += 1;
    world.tell(full, &FromNode::NotStored(pack, "full".into()));
    assert!(is_used(&world, late) && !is_used(&world, full));
    world.now_ms += 600_000;
    assert!(is_used(&world, full));
}

#[test]
fn a_late_holder_is_used_again_once_its_packs_arrive_unless_it_has_also_failed() {
    for failure in [None, Some("before"), Some("after")] {
        let mut world = World::new(5);
        world.begin(&[0, 1]);
        let (late, last) = *world.unsent.last().unwrap();
        let is_overdue = |it: &mut (u16, PackId)| it.0 == late && it.1.shard == last.shard;
        let overdue = Vec::from_iter(world.unsent.extract_if(.., is_overdue));
        let fail = |world: &mut World, when| {
            if failure == Some(when) {
                world.tell(late, &FromNode::NotStored(last, "full".into()));
            }
        };
        world.deliver(0);
        fail(&mut world, "before");
        world.settle(6_000);
        fail(&mut world, "after");
        let is_used = overdue.into_iter().map(|(_, pack)| {
            world.store(late, pack);
            let copysets = world.inventory.copysets(world.now_ms).unwrap();
            copysets.of(&machine(late))[0][0].0 == machine(late)
        });
        assert_eq!(Vec::from_iter(is_used), [false, failure.is_none()], "{failure:?}");
    }
}

#[test]
fn packs_go_only_when_superseded_or_their_job_has_ended() {
    let mut world = World::new(3);
    world.save(&[0, 1]);
    world.begin(&[1]);
    world.deliver(0);
    assert_eq!(world.reconcile(60_000), []);
    assert!(world.acknowledge());
    world.settle(0);
    assert_eq!(world.disks[0], world.manifest.saved_packs().collect());
    assert_eq!(world.inventory.reconcile(world.now_ms, |_| Owner::Unknown), []);
    assert_eq!(world.inventory.reconcile(world.now_ms, |_| Owner::Ended).len(), 3);
}

#[test]
fn a_survivor_reads_at_home_and_a_spare_from_all_holders_at_once() {
    let mut world = World::new(5);
    let plan = |world: &World, reader| {
        world.inventory.plan_restore(&world.manifest, &machine(reader), &owned_by(2)).unwrap()
    };
    assert_eq!(plan(&world, 2), []);
    world.save(&[0]);
    let [read] = &plan(&world, 2)[..] else { panic!() };
    assert_eq!((read.holders[0], read.holders.len()), (address(2), 3));
    world.disconnect(2);
    let [a, b] = &plan(&world, 99)[..] else { panic!() };
    assert_eq!([&a.partitions[..], &b.partitions].concat(), owned_by(2));
    assert_eq!(a.holders, [b.holders[1], b.holders[0]]);
}

#[test]
fn a_new_leader_names_the_machines_that_it_needs_repairs_included() {
    let mut world = World::new(8);
    world.save(&[0]);
    world.disconnect(0);
    world.settle(6_000);
    world.manifest.add_holders(&world.inventory.take_repaired());
    let holders = world.holders(world.first_pack());
    assert_eq!(holders.len(), 4);
    world.inventory = Inventory::new(0, Default::default());
    (0..8).filter(|m| !holders.contains(m)).for_each(|m| world.connect(m));
    let plan = world.inventory.plan_restore(&world.manifest, &machine(99), &owned_by(0));
    assert_eq!(plan, Err(holders.iter().copied().map(machine).collect()));
    assert!(world.inventory.needed(&world.manifest).contains(&machine(0)));
    holders.into_iter().for_each(|m| world.connect(m));
    assert_eq!(world.inventory.needed(&world.manifest), []);
}

#[test]
fn an_absent_machine_that_was_never_seen_with_the_pack_is_not_the_only_one_named() {
    let mut world = World::new(8);
    world.save(&[0]);
    let pack = world.first_pack();
    let holders = world.holders(pack);
    world.manifest.add_holders(&[(pack, machine(99))]);
    holders.iter().for_each(|&holder| world.tell(holder, &FromNode::Lost(pack)));
    let needed = world.inventory.needed(&world.manifest);
    assert!(holders.iter().all(|&holder| needed.contains(&machine(holder))), "{needed:?}");
}

#[test]
fn a_machine_that_got_another_pack_of_the_shard_is_not_named() {
    let mut world = World::new(8);
    world.save(&[0]);
    let other = PackId { field: FieldId(1), ..world.first_pack() };
    world.manifest.add_holders(&[(other, machine(99))]);
    let needed = Inventory::new(0, Default::default()).needed(&world.manifest);
    assert!(!needed.is_empty() && !needed.contains(&machine(99)));
}

proptest! {
    /// Any earlier state may act as a deposed leader, which even sees today's disks.
    #[test]
    fn no_leader_ever_takes_a_saved_pack_below_three_copies(
        steps in prop::collection::vec((0..10_u8, 0..5_u16), 1..120),
    ) {
        let mut world = World::new(5);
        let mut deposed = vec![world.manifest.clone()];
        for (step, m) in steps {
            match step {
                0 => world.begin(&[u32::from(m) % 3]),
                1 | 2 => world.deliver(usize::from(m / 4)),
                3 | 4 => drop(world.acknowledge()),
                5 if m < 2 => world.disconnect(m),
                5 => world.connect(m % 2),
                6 if m == 0 => world.manifest.roll_back(),
                7 => world.settle(2_000 * u64::from(m)),
                8 => {
                    let manifest = deposed[deposed.len() * usize::from(m) / 5].clone();
                    let mut stale = World { manifest, ..world.clone() };
                    (0..5).for_each(|m| stale.connect(m));
                    stale.settle(10_000);
                    world.disks = stale.disks;
                }
                _ => deposed.push(world.manifest.clone()),
            }
            prop_assert!(world.manifest.saved_packs().all(|pack| world.holders(pack).len() >= 3));
        }
        world.manifest.roll_back();
        (0..5).for_each(|m| world.connect(m));
        world.settle(0);
        let on_disk: BTreeSet<_> = world.disks.iter().flatten().copied().collect();
        prop_assert_eq!(on_disk, world.manifest.saved_packs().collect());
    }
}

#[test]
fn a_machine_is_unreachable_only_if_all_that_is_lacking_is_on_it_alone() {
    let mut world = World::new(5);
    world.begin(&[0, 1]);
    assert_eq!(world.inventory.unreachable(&world.manifest, None), None);
    assert_eq!(world.inventory.unreachable(&world.manifest, Some(&machine(2))), None);
    let (own, others): (Vec<_>, Vec<_>) = world.unsent.iter().partition(|(_, p)| p.shard.0 == 2);
    own.iter().filter(|(holder, _)| *holder == 2).for_each(|&(_, pack)| world.store(2, pack));
    assert_eq!(world.inventory.unreachable(&world.manifest, None), None);
    others.into_iter().for_each(|(holder, pack)| world.store(holder, pack));
    assert_eq!(world.inventory.unreachable(&world.manifest, None), Some(&machine(2)));
    world.store(0, own[0].1);
    assert_eq!(world.inventory.unreachable(&world.manifest, None), None);
}

#[test]
fn a_checkpoint_in_pieces_needs_every_copy_and_is_restored_after_any_two_losses() {
    for count in [3, 6, 7, 12] {
        let mut world = World::new(count);
        world.is_in_pieces = true;
        world.begin(&[0, 1]);
        world.deliver(1);
        assert!(!world.acknowledge());
        world.deliver(0);
        assert!(world.acknowledge());
        let all: Vec<_> = (0..count).flat_map(crate::world::owned_by).collect();
        for (a, b) in (0..count).flat_map(|a| (0..a).map(move |b| (a, b))) {
            let mut world = world.clone();
            world.disconnect(a);
            world.disconnect(b);
            let reads = world.inventory.plan_restore(&world.manifest, &machine(0), &all).unwrap();
            let pieces = reads.iter().map(|read| read.partitions.len());
            assert_eq!(pieces.sum::<usize>(), 2 * all.len());
        }
    }
}

#[test]
fn a_save_in_pieces_is_repaired_only_once_nothing_more_arrives() {
    let mut world = World::new(9);
    world.is_in_pieces = true;
    world.begin(&[0]);
    let (holder, pack) = world.unsent[0];
    world.store(holder, pack);
    for _ in 0..10 {
        assert_eq!(world.reconcile(4_000), []);
        world.tell(8, &FromNode::Arriving(pack));
    }
    assert_eq!(world.reconcile(5_000).len(), 1);
}

#[test]
fn copies_are_verified_afresh_for_each_checkpoint() {
    let mut world = World::new(4);
    world.save(&[0, 1]);
    let mut earlier = Vec::new();
    for _ in 0..2 {
        world.begin(&[1]);
        world.deliver(0);
        let mut answers = Vec::new();
        let packs = world.inventory.begin_verification(&world.manifest);
        for (holder, request) in world.inventory.request_verification(&world.manifest, &packs) {
            let ToNode::Store(StoreOrder::Verify(checkpoint, packs)) = request else {
                panic!("{request:?}")
            };
            let holder = crate::world::number(&holder);
            answers.extend(
                packs.into_iter().map(|pack| (holder, FromNode::Verified { checkpoint, pack })),
            );
        }
        assert_eq!(answers.len(), 2 * 4 * 3, "each copy of the inherited field and the new one");
        assert!(world.inventory.request_verification(&world.manifest, &packs).is_empty());
        for (holder, answer) in earlier.iter().chain(&answers) {
            assert!(!world.inventory.is_verified(&world.manifest));
            world.tell(*holder, answer);
        }
        assert!(world.inventory.is_verified(&world.manifest));
        earlier = answers;
    }
    world.connect(0);
    assert!(!world.inventory.is_verified(&world.manifest), "its disk may have changed");
}

#[test]
fn a_new_pack_whose_holder_is_gone_is_copied_without_a_grace() {
    let mut world = World::new(5);
    world.now_ms = 60_000;
    world.begin(&[0]);
    world.disconnect(4);
    let reconcile = |world: &mut World| {
        let manifest = world.manifest.clone();
        world.inventory.reconcile(world.now_ms, |_| Owner::Live(&manifest)).len()
    };
    let mut copies = std::mem::take(&mut world.unsent);
    let lost = copies.extract_if(.., |(holder, _)| *holder == 4).collect::<Vec<_>>();
    let late = copies.iter().position(|(_, pack)| *pack == lost[0].1).unwrap();
    let (late_holder, late_pack) = copies.remove(late);
    copies.into_iter().for_each(|(holder, pack)| world.store(holder, pack));
    assert_eq!(reconcile(&mut world), lost.len() - 1, "a copy that is on its way is waited for");
    world.store(late_holder, late_pack);
    assert_eq!(reconcile(&mut world), 1);
}

#[test]
fn packs_and_pages_leave_drained_machines_before_those_are_called_unneeded() {
    let mut world = World::new(6);
    world.save(&[0, 1]);
    let (pack, page) = (world.first_pack(), world.manifest.page(0));
    let drained = world.holders(pack);
    drained.iter().for_each(|&holder| world.store(holder, page));
    // A checkpoint that began before the drain arrives afterwards, and inherits one field.
    world.begin(&[1]);
    drained.iter().for_each(|&holder| world.inventory.set_drained(&machine(holder), true));
    let is_needed = |world: &World, holder: &u16| {
        let (name, owner) = (machine(*holder), |_| Owner::Live(&world.manifest));
        world.inventory.relies_on(&name, 3, owner) || world.manifest.is_writing_to(&name)
    };
    world.settle(0);
    assert!(drained.iter().all(|holder| is_needed(&world, holder)));
    world.deliver(0);
    assert!(!world.acknowledge(), "its copies on drained machines do not count");
    let owner = |_| Owner::Live(&world.manifest);
    assert!(drained.iter().all(|it| world.inventory.relies_on(&machine(*it), 3, owner)));

    world.settle(0);
    assert!(world.acknowledge());
    assert!(!drained.iter().any(|holder| is_needed(&world, holder)));
    for pack in world.manifest.saved_packs().chain([page]) {
        assert_eq!(world.holders(pack).iter().filter(|it| !drained.contains(it)).count(), 3);
    }
}

#[test]
fn a_drained_machine_stays_needed_while_too_few_others_are_up() {
    let mut world = World::new(4);
    world.save(&[0]);
    world.inventory.set_drained(&machine(0), true);
    world.disconnect(1);
    world.settle(60_000);
    assert!(world.inventory.relies_on(&machine(0), 3, |_| Owner::Live(&world.manifest)));
    assert!(!world.inventory.can_evacuate(&machine(0), |_| Owner::Live(&world.manifest)));
}

#[test]
fn only_a_job_that_never_had_three_machines_is_content_with_one_copy_after_a_drain() {
    for has_had_three in [true, false] {
        let mut world = World::new(3);
        let page = world.manifest.page(0);
        (0..3).for_each(|number| world.store(number, page));
        if has_had_three {
            world.save(&[0]);
        }
        world.disconnect(2);
        world.inventory.set_drained(&machine(0), true);
        world.settle(60_000);
        let owner = |_| Owner::Live(&world.manifest);
        assert_eq!(world.inventory.relies_on(&machine(0), 3, owner), has_had_three);
        assert_eq!(world.inventory.can_evacuate(&machine(0), owner), !has_had_three);
    }
}

#[test]
fn a_confirmation_counts_only_answers_to_itself_from_the_same_sessions() {
    let mut world = World::new(3);
    world.begin(&[0]);
    world.deliver(0);
    let earlier = world.inventory.begin_confirmation(&world.manifest, []).id;
    let call = world.inventory.begin_confirmation(&world.manifest, []);
    assert_eq!(call.machines().count(), 3);
    (0..2).for_each(|number| world.tell(number, &FromNode::Present(call.id)));
    for wrong in [earlier, call.id.next()] {
        world.tell(2, &FromNode::Present(wrong));
        assert_eq!(world.inventory.confirmation_status(&call), ConfirmationStatus::Waiting);
    }
    world.tell(2, &FromNode::Present(call.id));
    assert_eq!(world.inventory.confirmation_status(&call), ConfirmationStatus::Enough(3));
    world.connect(2);
    world.tell(2, &FromNode::Present(call.id));
    assert_eq!(world.inventory.confirmation_status(&call), ConfirmationStatus::Void);
}

#[test]
fn a_provisional_checkpoint_needs_a_copy_on_each_of_the_few_machines() {
    let mut world = World::new(2);
    let (ring, name) = (world.inventory.ring().unwrap(), machine(0));
    assert_eq!(world.inventory.provisional_safety(&world.manifest), None);
    world.manifest.mark_written(FieldId(0));
    let (checkpoint, _) = world.manifest.begin(&ring, [(&name, owned_by(0))], 0);
    let pack = PackId { job: crate::JOB, checkpoint, shard: Default::default(), field: FieldId(0) };
    world.store(0, pack);
    assert_eq!(world.inventory.provisional_safety(&world.manifest), None);
    world.store(1, pack);
    let safety = world.inventory.provisional_safety(&world.manifest);
    assert_eq!(safety, Some(Safety { machines_min: 2, bytes: 10 }));
    assert_eq!(world.inventory.safety(&world.manifest), None);
}

#[test]
fn the_other_copies_of_a_new_pack_get_a_grace_and_the_time_to_be_sent() {
    let mut world = World::new(4);
    world.begin(&[0]);
    let (holder, pack) = world.unsent[0];
    world.now_ms = 10_000;
    world.tell(holder, &FromNode::Stored(pack, 200_000_000));
    assert_eq!(world.reconcile(5_000 + 1_999), []);
    assert_eq!(world.reconcile(1).len(), 1);
}

#[test]
fn a_new_leader_waits_for_the_other_holders_before_it_repairs() {
    let mut world = World::new(4);
    world.save(&[0]);
    world.inventory = Inventory::new(world.now_ms, Default::default());
    (1..4).for_each(|number| world.connect(number));
    assert_eq!(world.reconcile(4_999), []);
    assert_eq!(world.reconcile(1).len(), 3);
}

#[test]
fn a_repair_is_ordered_again_only_if_its_own_target_leaves() {
    let mut world = World::new(8);
    world.save(&[0]);
    world.disconnect(0);
    let copies = |orders: Vec<_>| -> Vec<_> {
        let copy = |(to, order)| match order {
            ToNode::Store(StoreOrder::Copy(pack, _)) => (pack, to),
            other => panic!("{other:?}"),
        };
        orders.into_iter().map(copy).collect()
    };
    let first = copies(world.reconcile(6_000));
    let target = first[0].1.clone();
    world.inventory.disconnect(&target, world.now_ms);
    let again: BTreeSet<_> = copies(world.reconcile(0)).into_iter().map(|it| it.0).collect();
    assert_eq!(again, first.iter().filter(|it| it.1 == target).map(|it| it.0).collect());
}

#[test]
fn a_checkpoint_lacks_what_no_connected_machine_has() {
    let mut world = World::new(5);
    world.save(&[0, 1]);
    world.begin(&[1]);
    let lacks = |World { inventory, manifest, .. }: &World| {
        (inventory.lacks_saved(manifest), inventory.lacks_inherited(manifest))
    };
    let lose = |world: &mut World, field| {
        let pack = world.manifest.saved_packs().find(|it| it.field == FieldId(field)).unwrap();
        world.holders(pack).into_iter().for_each(|it| world.tell(it, &FromNode::Lost(pack)));
    };
    assert_eq!(lacks(&world), (false, false));
    lose(&mut world, 1);
    assert_eq!(lacks(&world), (true, false));
    assert!(!world.inventory.can_restore(&world.manifest));
    lose(&mut world, 0);
    assert_eq!(lacks(&world), (true, true));
    assert_eq!(world.inventory.broken_invariant(), None);
}

#[test]
fn a_machine_that_loses_a_rebuilt_copy_does_not_get_the_next() {
    let mut world = World::new(6);
    world.save(&[0]);
    let pack = world.first_pack();
    let victim = world.holders(pack)[0];
    for is_trusted in [true, false] {
        world.disks[usize::from(victim)].remove(&pack);
        world.tell(victim, &FromNode::Lost(pack));
        world.settle(100);
        assert_eq!(
            (world.holders(pack).len(), world.holders(pack).contains(&victim)),
            (3, is_trusted)
        );
    }
}
