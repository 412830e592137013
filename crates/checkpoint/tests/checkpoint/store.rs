//! The store's rules, on a disk that fails.

use std::sync::mpsc;

use stencil_checkpoint::pack::{self, file_name};
use stencil_checkpoint::{Disk, Folder, MemoryDisk, Store, StoreError};
use stencil_model::PartitionId;
use stencil_protocol::node::FromNode;

use crate::{owned, pack_id, partitions};

fn open<D: Disk + Clone>(disk: &D) -> (Store<D>, mpsc::Receiver<FromNode>) {
    let store = Store::open(disk.clone(), "ours").unwrap();
    let (sender, events) = mpsc::channel();
    store.watch(move |event| drop(sender.send(event)));
    (store, events)
}

fn bytes(field: u32) -> Vec<u8> {
    pack::encode(pack_id(field), partitions(&[100, 200, 300]))
}

/// A store that holds packs 0 and 1, and has nothing more to report.
fn filled(disk: &MemoryDisk) -> (Store<MemoryDisk>, mpsc::Receiver<FromNode>) {
    let (store, events) = open(disk);
    for field in 0..2 {
        store.put(pack_id(field), &bytes(field)).unwrap();
        let len = bytes(field).len() as u64;
        assert_eq!(events.try_recv(), Ok(FromNode::Stored(pack_id(field), len)));
    }
    (store, events)
}

fn files(disk: &impl Disk) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|name| name.contains(".pack")).collect()
}

/// Stops the disk at each step of storing, with each fate of what was not synced.
#[test]
fn whatever_is_reported_or_listed_survives_a_loss_of_power() {
    let mut stored_runs = 0;
    for (changes, coins) in (0..8).flat_map(|changes| (0..1 << 12).map(move |c| (changes, c))) {
        let disk = MemoryDisk::default();
        let (store, events) = open(&disk);
        store.put(pack_id(0), &bytes(0)).unwrap();
        disk.fail_after(Some(changes));
        let is_stored = store.put(pack_id(1), &bytes(1)).is_ok();
        let reports = events.try_iter().filter(|event| matches!(event, FromNode::Stored(..)));
        assert_eq!(reports.count(), 1 + usize::from(is_stored));
        stored_runs += u32::from(is_stored);
        let mut left: u32 = coins;
        // With the top coin, only the process dies.
        match coins >> 11 {
            0 => disk.lose_power(|| (left & 1 == 1, left >>= 1).0),
            _ => disk.fail_after(None),
        }
        let listed = open(&disk).0.packs();
        assert!(listed.len() > usize::from(is_stored));
        assert_eq!(files(&disk).len(), listed.len());
        for (id, _) in listed {
            assert_eq!(disk.durable_copy().contents(&file_name(id)), Some(bytes(id.field.0)));
        }
    }
    assert!((1..8 << 12).contains(&stored_runs));
}

#[test]
fn a_corrupt_copy_is_never_served_but_removed_and_reported() {
    for offset in 0..bytes(0).len() {
        let disk = MemoryDisk::default();
        let (store, events) = filled(&disk);
        disk.corrupt(&file_name(pack_id(0)), offset);
        assert!(matches!(store.get(pack_id(0), None), Err(StoreError::Corrupt(_))));
        assert_eq!(events.try_iter().collect::<Vec<_>>(), [FromNode::Lost(pack_id(0))]);
        assert_eq!(files(&disk.durable_copy()), [file_name(pack_id(1))]);
    }
}

#[test]
fn the_scrubber_and_the_confirmation_find_what_nobody_reads() {
    let disk = MemoryDisk::default();
    let (store, events) = filled(&disk);
    let scrub = || {
        let mut scrubber = store.scrub();
        while scrubber.step() {}
    };
    scrub();
    store.check_presence();
    assert!(events.try_recv().is_err());
    disk.corrupt(&file_name(pack_id(1)), 500);
    scrub();
    assert_eq!(events.try_recv(), Ok(FromNode::Lost(pack_id(1))));
    disk.remove(&file_name(pack_id(0))).unwrap();
    store.check_presence();
    assert_eq!(events.try_recv(), Ok(FromNode::Lost(pack_id(0))));
    assert_eq!(store.packs(), []);
}

#[test]
fn a_store_reports_a_missing_file_before_it_answers_a_confirmation() {
    let (disk, id) = (MemoryDisk::default(), stencil_protocol::ConfirmationId(3));
    let (store, events) = filled(&disk);
    disk.remove(&file_name(pack_id(1))).unwrap();
    store.confirm(id);
    assert!(events.try_iter().eq([FromNode::Lost(pack_id(1)), FromNode::Present(id)]));
}

#[test]
fn a_late_reader_of_a_corrupt_copy_spares_its_replacement() {
    let disk = MemoryDisk::default();
    let (store, _events) = filled(&disk);
    disk.corrupt(&file_name(pack_id(0)), 500);
    let mut reader = store.read(pack_id(0), None).unwrap();
    store.put(pack_id(0), &bytes(0)).unwrap();
    assert!(reader.next_chunk().is_err());
    assert_eq!(store.get(pack_id(0), None).unwrap(), bytes(0));
}

#[test]
fn a_pack_that_cannot_be_stored_is_reported_and_leaves_the_old_ones() {
    let disk = MemoryDisk::default();
    let (store, events) = filled(&disk);
    let mut corrupt = bytes(2);
    corrupt[500] ^= 1;
    let full = Some(5 * bytes(0).len() / 2);
    let cases = [
        (None, &corrupt[..], "checksum"),
        (None, &corrupt[..99], "long"),
        (full, &bytes(2), "full"),
    ];
    for (capacity, bad, word) in cases {
        disk.set_capacity(capacity);
        assert!(store.put(pack_id(2), bad).is_err());
        let reports: Vec<_> = events.try_iter().collect();
        assert!(matches!(&reports[..], [FromNode::NotStored(_, why)] if why.contains(word)));
        assert_eq!(files(&disk).len(), 2);
        assert_eq!(store.get(pack_id(0), None).unwrap(), bytes(0));
    }
}

#[test]
fn a_foreign_folder_is_refused_and_left_alone() {
    let disk = MemoryDisk::default();
    filled(&disk);
    disk.create("j1-c1-s1-f1.pack.9.tmp").unwrap();
    let before = disk.list().unwrap();
    assert!(matches!(Store::open(disk.clone(), "theirs"), Err(StoreError::OtherCluster(_))));
    assert_eq!(disk.list().unwrap(), before);
    disk.rename("stencil-store-v2-ours", "stencil-store-v3-ours").unwrap();
    assert!(matches!(Store::open(disk.clone(), "ours"), Err(StoreError::OtherVersion(_))));
    assert_eq!(files(&disk).len(), 3);
}

/// The lengths put partitions across the blocks that a real folder writes and reads.
#[test]
fn a_real_folder_gives_back_any_part_and_fixes_itself() {
    let parent = tempfile::tempdir().unwrap();
    let path = parent.path().join("a/b");
    let disk = Folder::new(&path);
    let data = partitions(&[1, (2 << 20) - 4000, 0, 5000, (3 << 20) + 7]);
    let whole = pack::encode(pack_id(0), data.clone());
    let (store, events) = open(&disk);
    std::fs::remove_dir_all(&path).unwrap();
    store.put(pack_id(0), &whole).unwrap();
    assert!(std::fs::read(path.join(file_name(pack_id(0)))).unwrap() == whole);
    for wanted in [&[0, 1, 2, 3, 4][..], &[4], &[0, 2, 3], &[]] {
        let ids: Vec<_> = wanted.iter().copied().map(PartitionId).collect();
        let part = store.get(pack_id(0), Some(&ids)).unwrap();
        let expected = owned(&data).into_iter().filter(|(id, _)| ids.contains(id)).collect();
        assert_eq!(pack::decode(pack_id(0), &part), Ok(expected));
    }
    let absent = store.get(pack_id(0), Some(&[PartitionId(9)]));
    assert!(matches!(absent, Err(StoreError::NoPartition(_))));
    assert_eq!(events.try_iter().count(), 1);
    std::fs::write(path.join(file_name(pack_id(0))), &whole[..3 << 20]).unwrap();
    assert_eq!(open(&disk).0.packs(), []);
}

#[test]
fn a_store_leaves_room_for_a_controller_on_its_disk() {
    let disk = MemoryDisk::default();
    let (store, _events) = open(&disk);
    disk.set_capacity(Some(32 * bytes(0).len()));
    let failure = (0..).find_map(|field| store.put(pack_id(field), &bytes(field)).err());
    assert!(matches!(failure, Some(StoreError::Full)) && store.packs().len() >= 27);
    disk.append(&mut disk.create("log").unwrap(), &bytes(0).repeat(3)).unwrap();
}

#[test]
fn a_copy_that_could_not_be_read_for_a_while_is_found_again_if_it_is_sound() {
    let disk = MemoryDisk::default();
    let (store, events) = filled(&disk);
    let names = [0, 1].map(|field| file_name(pack_id(field)));
    names.iter().for_each(|name| disk.rename(name, &format!("{name}.away")).unwrap());
    store.check_presence();
    store.find_unlisted();
    assert!(events.try_iter().eq([0, 1].map(|field| FromNode::Lost(pack_id(field)))));
    names.iter().for_each(|name| disk.rename(&format!("{name}.away"), name).unwrap());
    disk.corrupt(&names[1], 500);
    (0..2).for_each(|_| store.find_unlisted());
    assert!(events.try_iter().eq([FromNode::Stored(pack_id(0), bytes(0).len() as u64)]));
    assert_eq!(store.get(pack_id(0), None).unwrap(), bytes(0));
    assert_eq!(files(&disk.durable_copy()), names[..1]);
}

/// The copies are large enough for a reading behind their writer to count.
#[test]
fn a_large_new_copy_that_is_damaged_while_or_after_it_is_written_is_not_verified() {
    let folder = tempfile::tempdir().unwrap();
    let (store, events) = open(&Folder::new(folder.path()));
    let path = |field| folder.path().join(file_name(pack_id(field)));
    let damage = |path: &std::path::Path| {
        let file = std::fs::File::options().write(true).open(path).unwrap();
        std::os::unix::fs::FileExt::write_all_at(&file, b"rot rot ", 1000).unwrap();
        file
    };
    let large = |field| pack::encode(pack_id(field), partitions(&[14 << 20]));
    for field in 0..4 {
        store.put(pack_id(field), &large(field)).unwrap();
    }
    let (last, mut writer) = (large(4), store.write(pack_id(4)).unwrap());
    writer.append(&last[..5 << 20]).unwrap();
    let temp = files(&Folder::new(folder.path())).into_iter().find(|it| it.ends_with(".tmp"));
    // This write may come within the same tick of the file system's clock, so it is given a later one.
    let later = std::time::SystemTime::now() + std::time::Duration::from_secs(10);
    damage(&folder.path().join(temp.unwrap())).set_modified(later).unwrap();
    writer.append(&last[5 << 20..]).unwrap();
    store.commit(vec![writer]).unwrap();
    damage(&path(1));
    std::fs::remove_file(path(2)).unwrap();
    let copy = folder.path().join("copy");
    std::fs::copy(path(3), &copy).unwrap();
    damage(&copy).set_modified(path(3).metadata().unwrap().modified().unwrap()).unwrap();
    std::fs::rename(copy, path(3)).unwrap();

    let (checkpoint, packs) = (pack_id(0).checkpoint, Vec::from_iter((0..5).map(pack_id)));
    store.verify(checkpoint, &packs);
    let lost = packs[1..].iter().map(|&pack| FromNode::Lost(pack));
    let expected = [FromNode::Verified { checkpoint, pack: packs[0] }].into_iter().chain(lost);
    assert!(events.try_iter().skip(5).eq(expected));
}

#[test]
fn a_large_copy_is_read_again_by_the_checkpoint_that_inherits_it() {
    let folder = tempfile::tempdir().unwrap();
    let ((store, events), pack) = (open(&Folder::new(folder.path())), pack_id(0));
    store.put(pack, &pack::encode(pack, partitions(&[65 << 20]))).unwrap();
    // Rot in the medium leaves the file's time as it was.
    let file = std::fs::File::options().write(true).open(folder.path().join(file_name(pack)));
    let file = file.unwrap();
    let modified = file.metadata().unwrap().modified().unwrap();
    std::os::unix::fs::FileExt::write_all_at(&file, b"rot rot ", 1000).unwrap();
    file.set_modified(modified).unwrap();
    store.verify(pack.checkpoint.next(), &[pack]);
    assert!(events.try_iter().skip(1).eq([FromNode::Lost(pack)]));
}

#[test]
fn a_folder_of_version_1_opens_and_is_then_closed_to_earlier_releases() {
    let disk = MemoryDisk::default();
    filled(&disk);
    disk.rename("stencil-store-v2-ours", "stencil-store-v1-ours").unwrap();
    assert_eq!(Store::open(disk.clone(), "ours").unwrap().get(pack_id(0), None).unwrap(), bytes(0));
    assert!(disk.contents("stencil-store-v2-ours").is_some());
}

#[test]
fn a_partition_is_read_from_a_bundle_with_all_its_fields() {
    let folder = tempfile::tempdir().unwrap();
    let ((store, _), id) = (open(&Folder::new(folder.path())), pack_id(4));
    let contents = crate::bundle(&[4, 9, 11], &[700_001, 0, 13, 300_000]);
    let whole = pack::encode_bundle(id, contents.clone());
    store.put(id, &whole).unwrap();
    assert_eq!(store.get(id, None).unwrap(), whole);
    for wanted in (0..4).map(PartitionId) {
        let part = pack::decode_bundle(id, &store.get(id, Some(&[wanted])).unwrap()).unwrap();
        let expected = contents.iter().filter(|it| it.0 == wanted);
        assert!(
            part.iter().map(|it| (it.0, it.1, &it.2)).eq(expected.map(|it| (it.0, it.1, &*it.2)))
        );
    }
}
