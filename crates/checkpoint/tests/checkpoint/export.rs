//! Exports: the leader's plans carried out by real stores, into a real folder.

use std::path::{Path, PathBuf};
use std::sync::mpsc;

use bytes::Bytes;
use stencil_checkpoint::export::{Export, ExportError, Import, Step, find};
use stencil_checkpoint::{Manifest, MemoryDisk, Store, pack};
use stencil_model::{Buffer, PartitionId};
use stencil_protocol::export::*;
use stencil_protocol::node::{
    FromNode, StoreOrder, StoreRequest, StoreRequestId, StoreRequestTarget, ToNode,
};
use stencil_protocol::{JobId, PackId};
use tempfile::TempDir;

use crate::world::{World, number};

/// A draft, three packs, three pages, three shares of chunks, and the seal.
const STORE_REQUESTS: usize = 11;
const PARTITIONS: u32 = 18;
const PAGE: &[u8] = b"a page";

/// A list in each partition, and a record of two pages and a half.
fn contents(world: &World, name: &str) -> Contents {
    let list = FieldDescription {
        axes: Vec::new(),
        name: "list".into(),
        layout: LayoutDescription::List,
        dtype: "uint8".into(),
        shape: Vec::new(),
        dims: Vec::new(),
        tiles: Vec::new(),
        halo: 0,
        is_stored: true,
        is_scratch: false,
        orders: Vec::new(),
        has_all_faces: true,
    };
    let description = Description {
        job: name.into(),
        id: Some(id(world, 5)),
        iteration: world.manifest.saved().unwrap().0,
        graph: GraphDescription { partitions: (0..PARTITIONS).collect(), ..Default::default() },
        fields: vec![list],
        record: Some(RecordDescription { bytes: 15, page_bytes: 6, ..Default::default() }),
        ..Description::default()
    };
    Contents { description, record_tail: PAGE[..3].into(), ..Contents::default() }
}

/// Runs a store request on a store that holds these packs.
fn run(packs: &[PackId], order: ToNode) -> (Store<MemoryDisk>, StoreRequestId, Result<(), String>) {
    let store = Store::open(MemoryDisk::default(), "ours").unwrap();
    let list = |id| (PartitionId(id), Buffer::from(&vec![id as u8; id as usize * 1000][..]).into());
    for &id in packs {
        store.put(id, &pack::encode(id, (0..PARTITIONS).map(list).collect())).unwrap();
    }
    let (sender, events) = mpsc::channel();
    store.watch(move |event| drop(sender.send(event)));
    let ToNode::Store(StoreOrder::Request(id, store_request)) = order else { panic!("{order:?}") };
    store.run_store_request(id, &store_request);
    let Some(FromNode::StoreRequestDone(id, outcome)) = events.try_iter().last() else { panic!() };
    (store, id, outcome)
}

/// Runs at most `store_requests` store requests, and returns the outcome if there is one by then.
fn drive(
    world: &World,
    export: &mut Export,
    mut store_requests: usize,
) -> Option<Result<(), String>> {
    loop {
        let orders = match export.poll(&world.inventory, world.now_ms) {
            Step::Continue(orders) => orders,
            Step::Done(outcome) => return Some(outcome),
        };
        assert!(!orders.is_empty());
        for (name, order) in orders {
            store_requests = store_requests.checked_sub(1)?;
            let held: Vec<_> = world.disks[usize::from(number(&name))].iter().copied().collect();
            let (_, id, outcome) = run(&held, order);
            export.on_done(&name, &id, &outcome);
        }
    }
}

/// The id of a run's first export of the saved checkpoint.
fn id(world: &World, run: u64) -> ExportId {
    let checkpoint = world.manifest.saved().unwrap().0;
    ExportId { iteration: checkpoint, run: RunId::Random(run), checkpoint, serial: 0 }
}

fn start_as(world: &World, to: &Path, id: ExportId, contents: Contents) -> Export {
    let page = |_| Some(Bytes::from_static(PAGE));
    Export::new(to.to_str().unwrap(), id, &world.manifest, contents, page)
}

fn start(world: &World, to: &TempDir, run: u64, name: &str) -> Export {
    start_as(world, to.path(), id(world, run), contents(world, name))
}

/// Writes a whole export, and returns its own folder.
fn write(world: &World, to: &Path, id: ExportId, name: &str, ancestors: &[ExportId]) -> PathBuf {
    let mut contents = contents(world, name);
    contents.description.iteration = id.iteration;
    contents.description.ancestors = ancestors.iter().map(|it| it.as_ancestor()).collect();
    let mut export = start_as(world, to, id, contents);
    assert_eq!(drive(world, &mut export, 99), Some(Ok(())));
    export.folder().into()
}

fn saved_world() -> World {
    let mut world = World::new(3);
    world.save(&[0]);
    world
}

#[test]
fn an_export_interrupted_anywhere_leaves_the_one_before() {
    let (mut world, shared) = (saved_world(), TempDir::new().unwrap());
    let (first, mut export) = (contents(&world, "job"), start(&world, &shared, 5, "job"));
    assert_eq!(drive(&world, &mut export.clone(), STORE_REQUESTS - 1), None);
    assert!(matches!(find(shared.path(), None), Err(ExportError::NoExport(_))));
    assert_eq!(drive(&world, &mut export, STORE_REQUESTS), Some(Ok(())));
    world.save(&[0]);
    for store_requests in 0..=STORE_REQUESTS {
        assert_eq!(find(shared.path(), None).unwrap().1, first);
        drive(&world, &mut start(&world, &shared, 5, "job"), store_requests);
    }
    assert_eq!(find(shared.path(), None).unwrap().1, contents(&world, "job"));
    assert_eq!(shared.path().read_dir().unwrap().count(), 1);
}

#[test]
fn other_runs_exports_are_kept_and_told_apart() {
    let (world, shared) = (saved_world(), TempDir::new().unwrap());
    let exports = [(1, "a", &[][..]), (2, "a", &[id(&world, 1)]), (3, "b", &[])]
        .map(|(run, name, earlier)| write(&world, shared.path(), id(&world, run), name, earlier));
    assert!(matches!(find(shared.path(), None), Err(ExportError::SeveralJobs(..))));
    assert_eq!(find(shared.path(), Some("a")).unwrap().0, exports[1]);
    std::fs::write(exports[1].join("stencil.json"), "{\"format\": 1, torn").unwrap();
    assert!(matches!(find(shared.path(), Some("a")), Err(ExportError::Damaged(..))));
    assert_eq!(find(&exports[0], Some("renamed")).unwrap().0, exports[0]);
}

#[test]
fn a_folder_that_lacks_a_chunk_is_not_sealed() {
    let (world, shared) = (saved_world(), TempDir::new().unwrap());
    let mut export = start(&world, &shared, 5, "job");
    assert_eq!(drive(&world, &mut export, STORE_REQUESTS - 1), None);
    std::fs::remove_file(Path::new(export.folder()).join("list/c.0")).unwrap();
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
    world.inventory.keep(export.packs());
    world.save(&[0]);
    world.settle(0);
    // One holder has lost its copies without knowing it yet.
    world.disks[0].clear();
    assert_eq!(drive(&world, &mut export, 99), Some(Ok(())));
    world.inventory.keep([]);
    world.settle(0);
    assert_eq!(world.disks[1], world.manifest.saved_packs().collect());
}

#[test]
fn an_import_reads_each_whole_page_once_and_ends_with_three_copies_of_it() {
    let (old, shared) = (saved_world(), TempDir::new().unwrap());
    drive(&old, &mut start(&old, &shared, 5, "job"), 99);
    let (folder, contents) = find(shared.path(), None).unwrap();
    let mut world = World::new(5);
    world.manifest = Manifest::new(JobId(9), 0);
    let record = contents.description.record.as_ref();
    let mut import = Import::new(&world.manifest, folder.to_str().unwrap(), record);
    let mut reads = 0;
    while let Step::Continue(orders) = import.poll(&mut world.inventory, 0) {
        for (name, order) in orders {
            assert!(matches!(
                order,
                ToNode::Store(StoreOrder::Request(_, StoreRequest::ImportPage(_)))
            ));
            let (store, id, outcome) = run(&[], order);
            let StoreRequestTarget::Pack(pack) = id.target else { panic!("{id:?}") };
            let stored = pack::decode(pack, &store.get(pack, None).unwrap());
            assert_eq!(stored, Ok(vec![(PartitionId(0), PAGE.into())]));
            world.store(number(&name), pack);
            import.on_done(&name, &id, &outcome);
            reads += 1;
        }
        world.settle(0);
    }
    assert_eq!((reads, world.disks.iter().map(|disk| disk.len()).sum::<usize>()), (2, 6));
}

#[test]
fn an_import_does_not_wait_for_a_full_disk_that_nothing_can_replace() {
    let mut world = World::new(3);
    let record = contents(&saved_world(), "job").description.record;
    let mut import = Import::new(&world.manifest, "/x", record.as_ref());
    let pages = [0, 1, 2, 3].map(|number| world.manifest.page(number));
    (0..2).for_each(|holder| pages.iter().for_each(|&page| world.store(holder, page)));
    assert_eq!(import.poll(&mut world.inventory, 0), Step::Continue(Vec::new()));
    world.tell(2, &FromNode::NotStored(pages[0], "full".into()));
    assert_eq!(import.poll(&mut world.inventory, 0), Step::Done(Ok(())));
}

#[test]
fn a_newer_format_is_told_from_damage() {
    let (world, shared) = (saved_world(), TempDir::new().unwrap());
    drive(&world, &mut start(&world, &shared, 5, "job"), 99);
    let path = find(shared.path(), None).unwrap().0.join("stencil.json");
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, text.replace("\"format\": 1", "\"format\": 999")).unwrap();
    assert!(matches!(find(shared.path(), None), Err(ExportError::NewerFormat(_, 999))));
    std::fs::write(&path, text.replace("uint8", "int32")).unwrap();
    assert!(matches!(find(shared.path(), None), Err(ExportError::Damaged(..))));
}

/// The checksum is made right again, so that the damage is believed.
#[test]
fn no_changed_number_in_a_description_causes_a_panic() {
    let (world, shared) = (saved_world(), TempDir::new().unwrap());
    drive(&world, &mut start(&world, &shared, 5, "job"), 99);
    let (folder, mut contents) = find(shared.path(), None).unwrap();
    let (layout, shape, tiles) = (LayoutDescription::Tiled, vec![7, 5, 2], vec![3, 2]);
    let tiled = FieldDescription { layout, shape, tiles, ..contents.description.fields[0].clone() };
    contents.description.fields.push(tiled);
    let text = serde_json::to_string(&contents.description).unwrap();
    for (at, _) in text.match_indices(|c: char| c.is_ascii_digit()) {
        for number in ["0", "18446744073709551615"] {
            let body = [&text[..at], number, &text[at + 1..]].concat();
            let sum = crc32c::crc32c(body.as_bytes());
            let file = format!(r#"{{"format": 1, "crc32c": {sum}, "description": {body}}}"#);
            std::fs::write(folder.join("stencil.json"), file).unwrap();
            let _ = find(&folder, None);
        }
    }
}

#[test]
fn an_export_gives_up_at_any_stage_if_no_machine_is_up() {
    for done in 0..STORE_REQUESTS {
        let (mut world, shared) = (saved_world(), TempDir::new().unwrap());
        let mut export = start(&world, &shared, 5, "job");
        assert_eq!(drive(&world, &mut export, done), None);
        (0..3).for_each(|number| world.disconnect(number));
        assert_eq!(export.poll(&world.inventory, world.now_ms), Step::Continue(Vec::new()));
        let later = export.poll(&world.inventory, world.now_ms + 60_000);
        assert!(matches!(later, Step::Done(Err(_))), "{later:?} after {done}");
    }
}

#[test]
fn the_newest_export_is_the_one_that_descends_from_the_others() {
    let (world, shared) = (saved_world(), TempDir::new().unwrap());
    let at = |run, iteration| ExportId { iteration, checkpoint: iteration, ..id(&world, run) };
    let add = |id, ancestors: &[_]| write(&world, shared.path(), id, "job", ancestors);
    let newest = || find(shared.path(), None).map(|(folder, _)| folder);
    add(at(9, 10), &[]);
    let between = add(at(8, 20), &[at(9, 10)]);
    let last = add(at(7, 30), &[at(9, 10), at(8, 20)]);
    std::fs::remove_dir_all(between).unwrap();
    assert_eq!(newest().unwrap(), last);

    // A trial, a branch, and a run that went on after it had been resumed elsewhere.
    for (id, ancestors) in [(at(99, 5), &[][..]), (at(99, 40), &[at(9, 10)]), (at(8, 21), &[])] {
        let rival = add(id, ancestors);
        let refusal = newest().unwrap_err().to_string();
        assert!([id, at(7, 30)].iter().all(|id| refusal.contains(&id.folder_name())), "{refusal}");
        assert_eq!(find(&rival, None).unwrap().0, rival);
        std::fs::remove_dir_all(rival).unwrap();
    }
    let inner = write(&world, &last, at(6, 40), "job", &[at(7, 30)]);
    assert_eq!(find(&last, None).unwrap().0, inner);
    std::fs::remove_dir_all(inner).unwrap();
    write(&world, &last, at(5, 40), "job", &[at(8, 20)]);
    assert!(matches!(find(&last, None), Err(ExportError::Nested(_))));
}

#[test]
fn exports_without_descent_are_chosen_only_where_clock_and_iteration_agree() {
    let (world, shared) = (saved_world(), TempDir::new().unwrap());
    let old = |ms, iteration| ExportId { iteration, run: RunId::Started(ms, 0), ..id(&world, 0) };
    let add = |id, ancestors: &[_]| write(&world, shared.path(), id, "job", ancestors);
    add(old(1000, 10), &[]);
    let second = add(old(2000, 20), &[]);
    assert_eq!(find(shared.path(), None).unwrap().0, second);
    let early_with_a_fast_clock = add(old(9000, 15), &[]);
    assert!(matches!(find(shared.path(), None), Err(ExportError::SeveralRuns(..))));
    [early_with_a_fast_clock, second].iter().for_each(|it| std::fs::remove_dir_all(it).unwrap());
    let resumed = add(ExportId { iteration: 30, ..id(&world, 1) }, &[old(2000, 20)]);
    assert_eq!(find(shared.path(), None).unwrap().0, resumed);
}

#[test]
fn an_export_that_cannot_be_looked_at_is_not_passed_over() {
    let (world, shared) = (saved_world(), TempDir::new().unwrap());
    write(&world, shared.path(), id(&world, 1), "job", &[]);
    let newer = write(&world, shared.path(), id(&world, 2), "job", &[id(&world, 1)]);
    std::fs::remove_file(newer.join("stencil.json")).unwrap();
    std::os::unix::fs::symlink("stencil.json", newer.join("stencil.json")).unwrap();
    assert!(matches!(find(shared.path(), None), Err(ExportError::Unusable(..))));
}

#[test]
fn an_export_whose_seal_has_failed_is_not_taken_for_a_damaged_one() {
    let (mut world, shared) = (saved_world(), TempDir::new().unwrap());
    let whole = write(&world, shared.path(), id(&world, 5), "job", &[]);
    world.save(&[0]);
    let mut export = start(&world, &shared, 5, "job");
    assert_eq!(drive(&world, &mut export, STORE_REQUESTS - 1), None);
    let folder = PathBuf::from(export.folder());
    std::fs::remove_file(folder.join("list/c.0")).unwrap();
    (0..3).for_each(|number| world.connect(number));
    assert!(drive(&world, &mut export, 99).unwrap().is_err() && folder.join("zarr.json").exists());
    assert_eq!(find(shared.path(), None).unwrap().0, whole);
}

#[test]
fn a_page_is_imported_from_a_later_export_of_the_same_checkpoint_and_of_no_other() {
    let (mut world, shared) = (saved_world(), TempDir::new().unwrap());
    let first = write(&world, shared.path(), id(&world, 5), "job", &[]);
    let import_page = |world: &mut World| {
        let record = contents(world, "job").description.record;
        let mut import = Import::new(&world.manifest, first.to_str().unwrap(), record.as_ref());
        let Step::Continue(mut orders) = import.poll(&mut world.inventory, 0) else { panic!() };
        run(&[], orders.remove(0).1).2
    };
    write(&world, shared.path(), ExportId { serial: 1, ..id(&world, 5) }, "job", &[]);
    assert!(!first.exists() && import_page(&mut world).is_ok());
    world.save(&[0]);
    write(&world, shared.path(), ExportId { serial: 2, ..id(&world, 5) }, "job", &[]);
    assert!(import_page(&mut world).is_err());
}

#[test]
fn a_repeated_export_finds_damage_and_leaves_the_folder_sealed() {
    let (world, shared) = (saved_world(), TempDir::new().unwrap());
    let folder = write(&world, shared.path(), id(&world, 5), "job", &[]);
    std::fs::rename(folder.join("list/c.0"), folder.join("away")).unwrap();
    let mut repeat = start(&world, &shared, 5, "job");
    assert!(drive(&world, &mut repeat, 99).unwrap().unwrap_err().contains("is damaged"));
    run(&[], repeat.discard(&world.inventory).unwrap().1).2.unwrap();
    std::fs::rename(folder.join("away"), folder.join("list/c.0")).unwrap();
    assert_eq!(find(shared.path(), None).unwrap().0, folder);
}

#[test]
fn unfinished_exports_are_removed_before_the_next_and_are_never_sealed_late() {
    let (mut world, shared) = (saved_world(), TempDir::new().unwrap());
    let whole = write(&world, shared.path(), id(&world, 5), "job", &[]);
    let count = || shared.path().read_dir().unwrap().count();
    world.save(&[0]);
    let mut late = start(&world, &shared, 5, "job");
    assert_eq!(drive(&world, &mut late, STORE_REQUESTS - 1), None);
    world.save(&[0]);
    let mut next = start(&world, &shared, 5, "job");
    assert_eq!(drive(&world, &mut next, 1), None);
    assert!(count() == 2 && !Path::new(late.folder()).exists());
    (0..3).for_each(|number| world.connect(number));
    assert!(drive(&world, &mut late, 99).unwrap().is_err());
    run(&[], next.discard(&world.inventory).unwrap().1).2.unwrap();
    assert_eq!((count(), find(shared.path(), None).unwrap().0), (1, whole));
}

/// A folder must be opened to be synced, and nothing else in an export opens these.
#[test]
fn the_folders_above_a_new_one_are_synced() {
    use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
    let (world, shared) = (saved_world(), TempDir::new().unwrap());
    let watcher = inotify::init(CreateFlags::NONBLOCK | CreateFlags::CLOEXEC).unwrap();
    inotify::add_watch(&watcher, shared.path(), WatchFlags::OPEN).unwrap();
    write(&world, &shared.path().join("new/newer"), id(&world, 5), "job", &[]);
    let mut buffer = [std::mem::MaybeUninit::uninit(); 1024];
    let (mut events, mut opened) = (inotify::Reader::new(&watcher, &mut buffer), Vec::new());
    while let Ok(event) = events.next() {
        assert!(event.events().contains(ReadFlags::OPEN));
        opened.push(event.file_name().map(ToOwned::to_owned));
    }
    assert!(opened.contains(&None) && opened.contains(&Some(c"new".into())), "{opened:?}");
}

#[test]
fn an_export_neither_replaces_nor_outranks_one_whose_checkpoint_its_log_never_had() {
    let (world, shared) = (saved_world(), TempDir::new().unwrap());
    let at = |iteration| ExportId { iteration, checkpoint: iteration, ..id(&world, 9) };
    let lost = write(&world, shared.path(), at(20), "job", &[]);
    let common = write(&world, shared.path(), at(10), "job", &[]);
    let mut contents = contents(&world, "job");
    contents.description.iteration = 30;
    contents.description.skipped_checkpoints = vec![1..5, 11..30];
    let mut export = start_as(&world, shared.path(), at(30), contents);
    assert_eq!(drive(&world, &mut export, 99), Some(Ok(())));
    assert!(lost.exists() && !common.exists());
    assert!(matches!(find(shared.path(), None), Err(ExportError::SeveralRuns(..))));
}
