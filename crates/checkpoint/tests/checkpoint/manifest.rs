//! Copysets, and what each checkpoint writes.

use std::collections::{BTreeMap, BTreeSet};

use stencil_checkpoint::{Copysets, Cuts, Manifest};
use stencil_model::{FieldId, PartitionId};
use stencil_protocol::{CheckpointId, MachineName};

use crate::{JOB, address, large_state, machine};

fn copysets(numbers: impl IntoIterator<Item = u16>) -> Option<Copysets> {
    Copysets::new(numbers.into_iter().map(|number| (machine(number), address(number))))
}

fn set_of(copysets: &Copysets, owner: u16) -> Vec<MachineName> {
    copysets.of(&machine(owner))[0].iter().map(|(name, _)| name.clone()).collect()
}

#[test]
fn copysets_are_even_and_stable() {
    assert_eq!(copysets([1, 2, 2]), None);
    let (before, after) = (copysets(0..1200).unwrap(), copysets(1..1200).unwrap());
    let mut loads = BTreeMap::<_, u32>::new();
    for owner in 0..1200 {
        let set = set_of(&before, owner);
        assert_eq!((&set[0], set.iter().collect::<BTreeSet<_>>().len()), (&machine(owner), 3));
        set.into_iter().for_each(|holder| *loads.entry(holder).or_default() += 1);
    }
    assert!(loads.values().all(|&load| load == 3));
    let changed = (1..1200).filter(|&owner| set_of(&before, owner) != set_of(&after, owner));
    assert_eq!(changed.count(), 2);
}

#[test]
fn pieces_have_a_choice_of_seven_machines_and_form_nine_sets_for_each() {
    for count in [3, 4, 5, 6, 7, 8, 24, 1200] {
        let mut sets = copysets(0..count).unwrap();
        sets.cut(large_state());
        let mut distinct = BTreeSet::new();
        for owner in (0..count).map(machine) {
            let mut reached = BTreeSet::new();
            assert_eq!(sets.of(&owner)[0][0].0, owner);
            for set in sets.of(&owner) {
                let names: BTreeSet<_> = set.iter().map(|holder| holder.0.clone()).collect();
                assert_eq!(names.len(), 3);
                reached.extend(names.clone());
                distinct.insert(names);
            }
            assert_eq!(reached.len(), usize::from(count.min(7)));
        }
        assert!(distinct.len() <= 9 * usize::from(count));
    }
}

#[test]
fn only_large_fields_are_cut_into_shards() {
    let (mut manifest, mut sets) = (Manifest::new(JOB, 0), copysets(0..9).unwrap());
    let sizes = Vec::from_iter((0..201).map(|it| (FieldId(it), if it == 7 { 1 << 20 } else { 1 })));
    sets.cut(Cuts::new(2 << 30, 2 << 30, &sizes));
    sizes.iter().for_each(|it| manifest.mark_written(it.0));
    let (id, _) = manifest.begin(&sets, [(&machine(0), (0..20).map(PartitionId))], 0);
    manifest.acknowledge(id);
    let count = |field| manifest.saved_packs().filter(|it| it.field == FieldId(field)).count();
    assert_eq!((count(7), count(0), manifest.saved_packs().count()), (20, 1, 21));
}

/// Saves 20 partitions of 2 GiB in all, whose fields of equal size were written so many times.
/// Returns the bundles that it wrote, and the number of their packs.
fn save_bundles(manifest: &mut Manifest, writes: &[u32]) -> (Vec<Vec<u32>>, usize) {
    let (mut sets, fields) = (copysets(0..9).unwrap(), (0..writes.len() as u32).map(FieldId));
    sets.cut(Cuts::new(2 << 30, 2 << 30, &Vec::from_iter(fields.clone().map(|it| (it, 1 << 20)))));
    fields.zip(writes).for_each(|(it, &count)| (0..count).for_each(|_| manifest.mark_written(it)));
    let (id, mut writes) = manifest.begin(&sets, [(&machine(0), (0..20).map(PartitionId))], 0);
    assert!(manifest.acknowledge(id));
    assert_eq!(manifest.broken_invariant(), None);
    let shards = writes.remove(0).map_or(Vec::new(), |it| it.shards);
    assert_eq!(manifest.saved_packs().filter(|it| it.checkpoint == id).count(), shards.len());
    let bundles = shards.iter().map(|shard| Vec::from_iter(shard.fields.iter().map(|it| it.0)));
    (Vec::from_iter(BTreeSet::from_iter(bundles)), shards.len())
}

#[test]
fn the_number_of_packs_does_not_grow_with_the_fields() {
    for fields in [2, 40, 200, 2000] {
        let packs = |writes| save_bundles(&mut Manifest::new(JOB, 0), &vec![writes; fields]).1;
        assert_eq!(packs(100), 20);
        assert!(packs(1) <= 41, "{} for {fields}", packs(1));
    }
}

#[test]
fn a_bundle_is_inherited_whole_or_written_again() {
    let manifest = &mut Manifest::new(JOB, 0);
    assert_eq!(save_bundles(manifest, &[1, 50, 50, 60]).0, [vec![0], vec![1, 2, 3]]);
    assert_eq!(save_bundles(manifest, &[0, 0, 50, 0]).0, [vec![1], vec![2], vec![3]]);
    assert_eq!(save_bundles(manifest, &[0, 0, 50, 0]).0, [[2]]);
    assert_eq!(save_bundles(manifest, &[9, 9, 9, 9]).0, [[0, 1, 2, 3]]);
    assert_eq!(manifest.saved_packs().count(), 20);
    manifest.mark_dead(FieldId(2));
    assert_eq!(save_bundles(manifest, &[0; 4]).0, [[0], [1], [3]]);
    assert_eq!([0, 1, 2, 3].map(|it| manifest.stores(FieldId(it))), [true, true, false, true]);
}

#[test]
fn a_field_that_is_seldom_written_takes_at_most_a_piece_with_it() {
    let (manifest, mut writes) = (&mut Manifest::new(JOB, 0), [0; 320]);
    save_bundles(manifest, &[1; 320]);
    writes[15] = 1;
    assert_eq!(save_bundles(manifest, &writes).0.concat().len(), 10);
    assert_eq!(save_bundles(manifest, &writes).0, [[15]]);
    assert!((0..320).all(|it| manifest.stores(FieldId(it))));
}

#[test]
fn every_field_of_an_abandoned_or_edited_bundle_is_written_again() {
    let (manifest, mut sets) = (&mut Manifest::new(JOB, 0), copysets(0..9).unwrap());
    sets.cut(Cuts::new(0, 0, &[]));
    (0..3).for_each(|it| manifest.mark_written(FieldId(it)));
    let (_, writes) = manifest.begin(&sets, [(&machine(0), [PartitionId(0)])], 0);
    assert_eq!(writes[0].as_ref().unwrap().shards.len(), 1);
    assert_eq!(save_bundles(manifest, &[9, 9, 0]).0.concat(), [0, 1, 2]);
    manifest.mark_all_written();
    assert_eq!(save_bundles(manifest, &[0; 3]).0.concat(), [0, 1, 2]);
}

/// Begins a checkpoint of one rank, beside one with no partitions, and gives its fields.
fn begin(manifest: &mut Manifest) -> (CheckpointId, Vec<u32>) {
    let ranks = [(&machine(0), vec![]), (&machine(1), vec![PartitionId(0)])];
    let (id, writes) = manifest.begin(&copysets(0..3).unwrap(), ranks, 0);
    assert_eq!(writes[0], None);
    (id, writes[1].iter().flat_map(|write| &write.fields).map(|field| field.0).collect())
}

fn saved(manifest: &Manifest) -> Vec<(u32, CheckpointId)> {
    manifest.saved_packs().map(|pack| (pack.field.0, pack.checkpoint)).collect()
}

#[test]
fn only_fields_written_since_the_saved_checkpoint_are_written_again() {
    let mut manifest = Manifest::new(JOB, 100);
    (0..2).for_each(|field| manifest.mark_written(FieldId(field)));
    let (first, fields) = begin(&mut manifest);
    assert_eq!((first, fields), (CheckpointId(100), vec![0, 1]));
    manifest.mark_written(FieldId(1));
    assert!(manifest.acknowledge(first));

    let (abandoned, fields) = begin(&mut manifest);
    assert_eq!(fields, [1]);
    assert!(manifest.abandon(abandoned) && !manifest.acknowledge(abandoned));
    let (second, fields) = begin(&mut manifest);
    assert_eq!(fields, [1]);
    assert!(!manifest.abandon(abandoned) && manifest.acknowledge(second));
    assert_eq!(saved(&manifest), [(0, first), (1, second)]);

    manifest.mark_written(FieldId(2));
    let (undone, _) = begin(&mut manifest);
    manifest.roll_back();
    assert!(!manifest.acknowledge(undone));
    assert_eq!(begin(&mut manifest), (undone.next(), vec![]));
}

#[test]
fn a_graph_edit_rewrites_fields_that_only_the_pending_checkpoint_has() {
    let mut manifest = Manifest::new(JOB, 0);
    manifest.mark_written(FieldId(0));
    let (first, _) = begin(&mut manifest);
    manifest.acknowledge(first);
    manifest.mark_written(FieldId(1));
    let (second, _) = begin(&mut manifest);
    manifest.mark_all_written();
    manifest.acknowledge(second);
    assert_eq!(begin(&mut manifest).1, [0, 1]);
}

#[test]
fn an_ended_job_keeps_the_names_of_its_pages_and_nothing_else() {
    let mut manifest = Manifest::new(JOB, 77);
    manifest.mark_written(FieldId(0));
    let (checkpoint, _) = begin(&mut manifest);
    assert!(manifest.acknowledge(checkpoint));
    manifest.skip_pages(2..5);
    assert_eq!(manifest.saved(), Some(CheckpointId(77)));
    let retired = manifest.clone().retire();
    assert_eq!((retired.page(9), retired.skipped_pages()), (manifest.page(9), 2..5));
    assert_eq!((retired.saved(), retired.saved_packs().count()), (None, 0));
}

#[test]
fn only_the_holders_of_a_pending_checkpoint_are_written_to() {
    let mut manifest = Manifest::new(JOB, 0);
    let (sets, owner) = (copysets(0..5).unwrap(), machine(0));
    manifest.mark_written(FieldId(0));
    let (checkpoint, _) = manifest.begin(&sets, [(&owner, [PartitionId(0)])], 0);
    for name in (0..5).map(machine) {
        assert_eq!(manifest.is_writing_to(&name), set_of(&sets, 0).contains(&name));
    }
    manifest.acknowledge(checkpoint);
    assert!(!manifest.is_writing_to(&owner));
}

#[test]
fn a_dead_field_is_left_out_until_it_is_written_again() {
    let mut manifest = Manifest::new(JOB, 0);
    let mut save = |change: fn(&mut Manifest)| {
        change(&mut manifest);
        let (checkpoint, _) = begin(&mut manifest);
        let left_out: Vec<_> = manifest.left_out().collect();
        assert!(manifest.acknowledge(checkpoint) && manifest.left_out().next().is_none());
        assert_eq!(manifest.broken_invariant(), None);
        (left_out, manifest.stores(FieldId(1)))
    };
    assert_eq!(save(|it| it.mark_dead(FieldId(1))), (vec![], false));
    assert_eq!(save(|it| it.mark_written(FieldId(1))), (vec![], true));
    assert_eq!(save(|it| it.mark_dead(FieldId(1))), (vec![FieldId(1)], false));
    assert_eq!(save(|it| it.mark_written(FieldId(1))), (vec![], true));
}

#[test]
fn ids_are_skipped_only_forwards() {
    let mut manifest = Manifest::new(JOB, 50);
    manifest.skip_ids_below(CheckpointId(10));
    assert_eq!(begin(&mut manifest).0, CheckpointId(50));
    manifest.skip_ids_below(CheckpointId(90));
    assert_eq!(begin(&mut manifest).0, CheckpointId(90));
}
