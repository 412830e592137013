//! Copies on machines that may fail together.

use std::collections::BTreeSet;

use stencil_checkpoint::{Inventory, Owner};
use stencil_protocol::node::FromNode;
use stencil_protocol::{CorrelatedLoss, FailureDomain};
use xxhash_rust::xxh3::xxh3_64;

use crate::world::{World, number};
use crate::{large_state, machine};

fn domain(zone: u16, is_durable: bool) -> FailureDomain {
    FailureDomain { zone: Some(format!("z{zone}")), is_durable }
}

fn fatal_losses(world: &World) -> BTreeSet<CorrelatedLoss> {
    world.inventory.copy_status(|_| Owner::Live(&world.manifest)).fatal_losses
}

/// The sets of 1,200 machines with large states, and the most that one machine is in.
fn sets(domain_of: impl Fn(u16) -> FailureDomain) -> (BTreeSet<Vec<u16>>, usize) {
    let world = World::of((0..1200).map(domain_of).collect());
    let mut copysets = world.inventory.copysets(0).unwrap();
    copysets.cut(large_state());
    world.inventory.spread(&mut copysets, |_| 60);
    let (mut sets, mut loads) = (BTreeSet::new(), vec![0; 1200]);
    for set in (0..1200).flat_map(|owner| copysets.of(&machine(owner))) {
        let set = BTreeSet::from_iter(set.iter().map(|holder| number(&holder.0)));
        assert_eq!(set.len(), 3);
        set.iter().for_each(|&it| loads[usize::from(it)] += 1);
        sets.insert(Vec::from_iter(set));
    }
    (sets, loads.into_iter().max().unwrap())
}

/// The share of `trials` losses that take a whole set. `is_lost` takes a trial and a machine.
fn odds(sets: &BTreeSet<Vec<u16>>, trials: u16, is_lost: impl Fn(u16, u16) -> bool) -> f64 {
    let is_fatal = |&trial: &u16| sets.iter().any(|set| set.iter().all(|&it| is_lost(trial, it)));
    (0..trials).filter(is_fatal).count() as f64 / f64::from(trials)
}

/// `--nocapture` shows the table of `journal/zones.md`.
#[test]
fn no_rack_and_no_wave_of_preemptions_takes_a_whole_set_of_a_large_cluster() {
    let is_durable = |machine: u16| machine.is_multiple_of(10);
    // One preemptible machine in nine, which is a tenth of all.
    let is_preempted = |trial: u16, machine: u16| {
        let draw = xxh3_64(&[trial.to_le_bytes(), machine.to_le_bytes()].concat());
        !is_durable(machine) && draw.is_multiple_of(9)
    };
    for zone_size in [40, 400] {
        let report = |name: &str, (sets, load): (BTreeSet<_>, usize)| {
            let zone = odds(&sets, 1200 / zone_size, |zone, it| it / zone_size == zone);
            let wave = odds(&sets, 1000, is_preempted);
            println!("zones of {zone_size}, {name}: zone {zone:.3}, wave {wave:.3}, load {load}");
            (zone, wave)
        };
        assert!(report("untold", sets(|_| FailureDomain::default())).1 > 0.5);
        assert_eq!(report("zones", sets(|it| domain(it / zone_size, false))).0, 0.0);
        let both = sets(|it| domain(it / zone_size, is_durable(it)));
        assert_eq!(report("zones and durable", both), (0.0, 0.0));
    }
}

/// `--nocapture` shows the table of `journal/stalling-stores.md`.
#[test]
fn the_copies_of_machines_whose_disks_are_avoided_are_shared_out() {
    let cases = [(20, 1, 1), (20, 5, 1), (20, 5, 4), (300, 30, 10)];
    let fullest = cases.map(|(machines, avoided, zones)| {
        let mut world = World::of((0..machines).map(|it| domain(it % zones, false)).collect());
        let refusal = FromNode::NotStored(world.manifest.page(0), "the disk is full".into());
        (0..avoided).for_each(|it| world.tell(it, &refusal));
        let mut copysets = world.inventory.copysets(0).unwrap();
        copysets.cut(large_state());
        world.inventory.spread(&mut copysets, |_| 60);
        let mut loads = vec![0_u16; machines.into()];
        let sets_of = |owner| copysets.of(&machine(owner)).into_iter().enumerate();
        for (nth, set) in (0..machines).flat_map(sets_of) {
            let set = BTreeSet::from_iter(set.iter().map(|holder| number(&holder.0)));
            assert!(set.len() == 3 && set.iter().all(|&it| it >= avoided), "{set:?}");
            assert!(zones == 1 || BTreeSet::from_iter(set.iter().map(|it| it % zones)).len() > 1);
            // The first three are all that an outsider has, and stand for an even share of the others'.
            set.iter().for_each(|&it| loads[usize::from(it)] += u16::from(nth < 3));
        }
        let mean = f64::from(9 * machines) / f64::from(machines - avoided);
        f64::from(loads.into_iter().max().unwrap()) / mean
    });
    println!("{cases:?}: {fullest:.2?}");
    assert!(fullest.iter().all(|&ratio| ratio < 1.15));
}

#[test]
fn a_machine_that_is_left_off_a_ring_of_seven_has_all_its_main_sets() {
    let mut world = World::new(7);
    world.tell(0, &FromNode::NotStored(world.manifest.page(0), "the disk is full".into()));
    let mut copysets = world.inventory.copysets(0).unwrap();
    copysets.cut(large_state());
    world.inventory.spread(&mut copysets, |_| 60);
    world.manifest.mark_written(stencil_model::FieldId(0));
    let (_, writes) =
        world.manifest.begin(&copysets, [(&machine(0), crate::world::owned_by(0))], 0);
    let write = writes[0].as_ref().unwrap();
    assert_eq!((write.main_sets as usize, write.is_first_store_own), (write.sets.len(), false));
}

#[test]
fn a_new_leader_spreads_the_copies_of_a_checkpoint_that_it_begins_at_once() {
    let mut world = World::of((0..5).map(|it| domain(it / 4, false)).collect());
    world.inventory = Inventory::new(0, Default::default());
    (0..5).for_each(|it| world.connect(it));
    let mut copysets = world.inventory.copysets(0).unwrap();
    world.inventory.spread(&mut copysets, |_| 60);
    for set in (0..5).flat_map(|owner| copysets.of(&machine(owner))) {
        assert!(set.iter().any(|holder| number(&holder.0) == 4));
    }
}

#[test]
fn a_checkpoint_waits_until_no_pack_lies_in_one_zone() {
    let mut world = World::of((0..5).map(|it| domain(it / 4, false)).collect());
    world.begin(&[0]);
    // The only machine of the second zone is cut off from the writers, and others step in.
    for (holder, pack) in std::mem::take(&mut world.unsent) {
        (0..4).filter(|&it| it == holder || holder == 4).for_each(|it| world.store(it, pack));
    }
    assert!(!world.acknowledge());
    for pack in world.disks[0].clone() {
        world.store(4, pack);
    }
    assert!(world.acknowledge());
}

#[test]
fn packs_and_pages_are_copied_to_a_durable_machine_that_joins_or_takes_over() {
    let mut world = World::of((0..7).map(|it| domain(it % 2, it >= 5)).collect());
    (5..7).for_each(|durable| world.disconnect(durable));
    world.settle(60_000);
    world.save(&[0]);
    let page = world.manifest.page(0);
    (0..3).for_each(|holder| world.store(holder, page));
    assert_eq!(fatal_losses(&world), [CorrelatedLoss::Preemptible].into());

    for durable in [5, 6] {
        world.connect(durable);
        world.disconnect(11 - durable);
        world.settle(0);
        world.settle(60_000);
        assert_eq!(fatal_losses(&world), [].into());
        assert!(world.holders(page).contains(&durable));
    }
}

#[test]
fn a_page_that_a_preemption_would_take_is_a_risk_of_the_checkpoint() {
    let mut world = World::of((0..4).map(|it| domain(it, it == 0)).collect());
    world.save(&[0]);
    (1..4).for_each(|it| world.store(it, world.manifest.page(0)));
    let risks = |pages| world.inventory.risks_of_saved(&world.manifest, pages);
    assert_eq!(risks(0), Some([].into()));
    assert_eq!(risks(1), None);
}

#[test]
fn a_refuge_keeps_only_its_own_pages() {
    let mut world = World::of((0..4).map(|it| domain(it, it == 0)).collect());
    world.save(&[0]);
    assert!(world.manifest.keep_as_refuge([CorrelatedLoss::Preemptible].into(), 1));
    let pages = [0, 1].map(|it| world.manifest.page(it));
    pages.into_iter().for_each(|it| world.store(0, it));
    world.manifest.skip_pages(0..2);
    world.settle(0);
    assert_eq!(pages.map(|it| world.holders(it)), [vec![0], vec![]]);
}
