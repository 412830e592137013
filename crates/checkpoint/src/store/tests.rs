//! The age of the evidence that a new copy is sound.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use stencil_model::Buffer;

use super::*;
use crate::{Folder, pack};

/// Rot is found only by a reading, so it shows which copies are read, and when.
#[test]
fn old_readings_are_renewed_meanwhile_and_none_counts_beyond_30_seconds() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(Folder::new(folder.path()), "cluster").unwrap();
    let packs = [0, 1, 2, 3, 4].map(|it| parse_file_name(&format!("j1-c2-s{it}-f0.pack")).unwrap());
    let [lapsed, renewed, young, rotten, other] = packs;
    let data = Arc::new(Buffer::from(&vec![7; 17 << 20][..]));
    for id in packs {
        store.put(id, &pack::encode(id, vec![(PartitionId(0), data.clone())])).unwrap();
    }
    if store.listing(young).unwrap().read_back.is_none() {
        return eprintln!("skipped, since this file system has no direct reads");
    }
    let (sender, events) = std::sync::mpsc::channel();
    store.watch(move |event| sender.send(event).unwrap());
    let age = |pack, seconds| {
        let mut state = store.state.lock();
        let read = &mut state.packs.get_mut(&pack).unwrap().read_back;
        *read = read.map(|it| it.aged(seconds));
    };
    let rot = |pack| {
        let file = File::options().write(true).open(folder.path().join(file_name(pack))).unwrap();
        let modified = file.metadata().unwrap().modified().unwrap();
        file.write_all_at(b"rot", 1000).and_then(|()| file.set_modified(modified)).unwrap();
    };

    [renewed, rotten].into_iter().for_each(|it| age(it, 29));
    rot(rotten);
    store.renew(young.job, young.checkpoint.next());
    assert!(events.try_recv().is_err());
    store.renew(young.job, young.checkpoint);
    assert!(events.try_iter().eq([FromNode::Lost(rotten)]));

    age(renewed, 2);
    age(lapsed, 30);
    [lapsed, renewed].into_iter().for_each(rot);
    store.verify(young.checkpoint, &packs);
    let verified = |pack| FromNode::Verified { checkpoint: young.checkpoint, pack };
    let expected = [verified(renewed), verified(young), verified(other), FromNode::Lost(lapsed)];
    assert_eq!(Vec::from_iter(events.try_iter()), expected);
}
