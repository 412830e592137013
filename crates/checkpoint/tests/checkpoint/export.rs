//! Exports: the leader's plans carried out by real stores, into a real folder.

use std::path::Path;
use std::sync::mpsc;

use stencil_checkpoint::export::{Export, ExportError, Import, Marker, Step, find};
use stencil_checkpoint::{Manifest, MemoryDisk, Store, pack};
use stencil_model::Iteration;
use stencil_protocol::node::{ErrandId, FromNode, ToNode};
use stencil_protocol::{JobId, PackId};
use tempfile::TempDir;

use crate::world::{World, number};
use crate::{JOB, owned, partitions};

const LENS: [usize; 3] = [300_000, 0, 7];

fn marker(world: &World, name: &str) -> Marker {
    let iteration = Iteration(world.manifest.saved().unwrap().0);
    Marker {
        name: name.into(),
        iteration,
        manifest: world.manifest.clone(),
        record: "opaque".into(),
    }
}

/// Runs an errand on a store that holds these packs.
fn run(packs: &[PackId], order: ToNode) -> (Store<MemoryDisk>, ErrandId, Result<(), String>) {
    let store = Store::open(MemoryDisk::default(), "ours").unwrap();
    packs.iter().for_each(|&id| store.put(id, &pack::encode(id, partitions(&LENS))).unwrap());
    let (sender, events) = mpsc::channel();
    store.watch(move |event| drop(sender.send(event)));
    let ToNode::Errand(id, errand) = order else { panic!("{order:?}") };
    store.run_errand(id, &errand);
    let Some(FromNode::ErrandDone(id, outcome)) = events.try_iter().last() else { panic!() };
    (store, id, outcome)
}

/// Runs at most `errands` errands, and returns the outcome if there is one by then.
fn drive(world: &World, export: &mut Export, mut errands: usize) -> Option<Result<(), String>> {
    loop {
        let orders = match export.poll(&world.inventory, world.now_ms) {
            Step::Continue(orders) => orders,
            Step::Done(outcome) => return Some(outcome),
        };
        assert!(!orders.is_empty());
        for (name, order) in orders {
            errands = errands.checked_sub(1)?;
            let held: Vec<_> = world.disks[usize::from(number(&name))].iter().copied().collect();
            let (_, id, outcome) = run(&held, order);
            export.on_done(&name, &id, &outcome);
        }
    }
}

fn start(world: &World, to: &TempDir, started_ms: u64, name: &str) -> Export {
    Export::new(to.path().to_str().unwrap(), started_ms, &marker(world, name))
}

fn saved_world() -> World {
    let mut world = World::new(3);
    world.save(&[0]);
    world
}

#[test]
fn an_export_interrupted_anywhere_leaves_the_one_before() {
    let (mut world, shared) = (saved_world(), TempDir::new().unwrap());
    let (first, mut export) = (marker(&world, "job"), start(&world, &shared, 5, "job"));
    assert_eq!(drive(&world, &mut export.clone(), 3), None);
    assert!(matches!(find(shared.path(), None), Err(ExportError::NoExport(_))));
    assert_eq!(drive(&world, &mut export, 4), Some(Ok(())));
    world.save(&[0]);
    for errands in 0..=4 {
        assert_eq!(find(shared.path(), None).unwrap().1, first);
        drive(&world, &mut start(&world, &shared, 5, "job"), errands);
    }
    assert_eq!(find(shared.path(), None).unwrap().1, marker(&world, "job"));
    assert_eq!(shared.path().read_dir().unwrap().count(), 1);
}

#[test]
fn other_runs_exports_are_kept_and_told_apart() {
    let (world, shared) = (saved_world(), TempDir::new().unwrap());
    let exports = [(1, "a"), (2, "a"), (3, "b")].map(|(started_ms, name)| {
        let mut export = start(&world, &shared, started_ms, name);
        assert_eq!(drive(&world, &mut export, 99), Some(Ok(())));
        Path::new(export.folder()).to_owned()
    });
    assert!(matches!(find(shared.path(), None), Err(ExportError::SeveralJobs(..))));
    assert_eq!(find(shared.path(), Some("a")).unwrap().0, exports[1]);
    std::fs::write(exports[1].join("EXPORT"), "STENCIL-EXPORT-1\ntorn").unwrap();
    assert!(matches!(find(shared.path(), Some("a")), Err(ExportError::Damaged(..))));
    assert_eq!(find(&exports[0], Some("renamed")).unwrap().0, exports[0]);
}

#[test]
fn a_folder_that_lacks_a_pack_is_not_sealed() {
    let (world, shared) = (saved_world(), TempDir::new().unwrap());
    let mut export = start(&world, &shared, 5, "job");
    assert_eq!(drive(&world, &mut export, 3), None);
    let pack = pack::file_name(world.manifest.saved_packs().next().unwrap());
    std::fs::remove_file(Path::new(export.folder()).join(pack)).unwrap();
    let mut world = world;
    // The seal was handed out, and is handed out again when its session ends.
    (0..3).for_each(|number| world.connect(number));
    assert!(drive(&world, &mut export, 99).unwrap().unwrap_err().contains("must reach"));
    assert!(find(shared.path(), None).is_err());
}

#[test]
fn an_export_keeps_its_packs_while_newer_checkpoints_are_saved() {
    let (mut world, shared) = (saved_world(), TempDir::new().unwrap());
    let mut export = start(&world, &shared, 5, "job");
    world.inventory.keep_for([&export]);
    world.save(&[0]);
    world.settle(0);
    // One holder has lost its copies without knowing it yet.
    world.disks[0].clear();
    assert_eq!(drive(&world, &mut export, 99), Some(Ok(())));
    world.inventory.keep_for([]);
    world.settle(0);
    assert_eq!(world.disks[1], world.manifest.saved_packs().collect());
}

#[test]
fn an_import_relabels_packs_and_ends_with_three_copies_of_each() {
    let (old, shared) = (saved_world(), TempDir::new().unwrap());
    drive(&old, &mut start(&old, &shared, 5, "job"), 99);
    let (folder, marker) = find(shared.path(), None).unwrap();
    let mut world = World::new(5);
    world.manifest = Manifest::new(JobId(9), 0);
    world.manifest.adopt(&marker.manifest);
    let mut import = Import::new(JobId(9), folder.to_str().unwrap(), JOB);
    let mut reads = 0;
    while let Step::Continue(orders) = import.poll(&mut world.inventory, &world.manifest, 0) {
        for (name, order) in orders {
            let (store, id, outcome) = run(&[], order);
            let pack = id.pack.unwrap();
            let stored = pack::decode(pack, &store.get(pack, None).unwrap());
            assert_eq!((pack.job, stored), (JobId(9), Ok(owned(&partitions(&LENS)))));
            world.store(number(&name), pack);
            import.on_done(&name, &id, &outcome);
            reads += 1;
        }
        world.settle(0);
    }
    assert_eq!((reads, world.inventory.copies_of(&world.manifest).len()), (3, 9));
    world.save(&[0]);
    assert!(world.manifest.saved() > old.manifest.saved());
}

/// The checksum is made right again, so that the damage is believed.
#[test]
fn no_changed_byte_in_a_marker_causes_a_panic() {
    let bytes = marker(&saved_world(), "job").encode();
    for (at, value) in (0..bytes.len() - 8).flat_map(|at| [0, 1, 9, 127, 255].map(|v| (at, v))) {
        let mut body = bytes[..bytes.len() - 8].to_vec();
        body[at] = value;
        body.extend(xxhash_rust::xxh3::xxh3_64(&body).to_le_bytes());
        let Ok(marker) = Marker::decode(&body) else { continue };
        let mut world = World::new(3);
        world.manifest.adopt(&marker.manifest);
        let _ = world.inventory.needed(&world.manifest);
        world.manifest.mark_all_written();
        world.save(&[0]);
    }
}
