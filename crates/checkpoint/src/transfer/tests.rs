//! A store that has as many writes as it takes, which is only a few in these tests.

use std::sync::Arc;

use stencil_model::{Buffer, FieldId};
use stencil_net::Listener;
use stencil_protocol::node::{FromNode, StoreOrder};
use stencil_protocol::{CheckpointId, ConfirmationId, JobId, ShardId, Timeouts};

use super::session::{WRITES_MAX, Writes, serve};
use super::*;
use crate::{Claim, Folder, Store};

const PATIENCE: Duration = Duration::from_secs(120);
const OTHER: PackId =
    PackId { job: JobId(1), checkpoint: CheckpointId(1), shard: ShardId(1), field: FieldId(0) };

fn put_other() -> Ask {
    let claim = Claim { backlog_max: u64::MAX, room_min: 0, is_last_resort: true };
    Ask::Put(Offer { packs: vec![OTHER], bytes: 0, claim }, false)
}

/// Writes a tiny pack of the same checkpoint as [`OTHER`].
async fn write(access: &Access, holders: Vec<SocketAddr>) -> Result<(), WriteError> {
    let (PackId { job, checkpoint, field, .. }, partition) = (OTHER, PartitionId(0));
    let write = crate::plain_write(checkpoint, ShardId(0), vec![field], &holders);
    let fields = vec![(field, vec![(partition, Arc::new(Buffer::from(&[7_u8; 8][..])))])];
    let timeouts = Timeouts::new(200, PATIENCE.as_millis() as u64).unwrap();
    write_shard(access, timeouts, job, &write, fields).await
}

#[tokio::test]
async fn a_busy_store_obeys_orders_and_its_writers_wait_for_their_turn() {
    let (access, _) = Access::generate().unwrap();
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let start =
        |nth: usize| StoreServer::start(folders[nth].path(), ([127, 0, 0, 1], 0).into(), &access);
    let (busy, idle) = (start(0).await.unwrap(), start(1).await.unwrap());
    let other = put_other();
    let (mut others, key) = (Vec::new(), BulkKey::random().unwrap());
    for nth in 0..2 * WRITES_MAX {
        let mut connection = ask(&access, busy.local_addr(), &other, &key, PATIENCE).await.unwrap();
        let admission: Admission = within(PATIENCE, connection.recv()).await.unwrap();
        assert_eq!(admission.is_ok(), nth < WRITES_MAX);
        others.push(connection);
    }
    let mut events = busy.subscribe().1;
    busy.obey(StoreOrder::Confirm(ConfirmationId(1)));
    assert_eq!(events.recv().await, Some(FromNode::Present(ConfirmationId(1))));

    let holders = vec![busy.local_addr(), idle.local_addr()];
    let (written, ()) = tokio::join!(write(&access, holders), async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        drop(others);
    });
    written.unwrap();
    assert_eq!((busy.packs().len(), idle.packs().len()), (1, 1));
}

#[tokio::test]
async fn a_store_does_not_write_what_its_socket_still_holds_of_a_dropped_upload() {
    let ((access, _), folder) = (Access::generate().unwrap(), tempfile::tempdir().unwrap());
    let store = Store::open(Folder::new(folder.path()), access.cluster_id()).unwrap();
    let mut listener = Listener::bind("127.0.0.1:0", &access).await.unwrap();
    let (address, writes) = (listener.local_addr(), Writes::new(1, WRITES_MAX));
    let turns = writes.turns.acquire_many(4).await.unwrap();
    let abandon = async {
        let Ask::Put(offer, _) = put_other() else { unreachable!() };
        let mut upload =
            upload::Upload::begin(&access, address, offer, (0, false)).await.unwrap().ok().unwrap();
        for chunk in crate::pack::encode(OTHER, Vec::new()).chunks(16) {
            upload.send(chunk).await.unwrap();
        }
        drop((upload, turns));
    };
    tokio::join!(abandon, async { serve(&store, &access, &writes, listener.accept().await).await });
    assert_eq!(store.packs(), []);
}

#[tokio::test]
async fn four_writes_work_at_once_on_one_core_and_none_keeps_its_turn_while_it_waits_for_bytes() {
    let ((access, _), folder) = (Access::generate().unwrap(), tempfile::tempdir().unwrap());
    let store = Store::open(Folder::new(folder.path()), access.cluster_id()).unwrap();
    let mut listener = Listener::bind("127.0.0.1:0", &access).await.unwrap();
    let (address, writes) = (listener.local_addr(), Writes::new(1, WRITES_MAX));
    let serve_two = async {
        let first = serve(&store, &access, &writes, listener.accept().await);
        tokio::join!(first, async {
            serve(&store, &access, &writes, listener.accept().await).await
        })
    };
    let write_two = async {
        let (request, key) = (put_other(), BulkKey::random().unwrap());
        let mut silent = ask(&access, address, &request, &key, PATIENCE).await.unwrap();
        assert_eq!(silent.recv::<Admission>().await.unwrap(), Ok(()));
        assert_eq!(writes.turns.available_permits(), 4);

        let turns = writes.turns.acquire_many(4).await.unwrap();
        let mut written = std::pin::pin!(write(&access, vec![address]));
        assert!(tokio::time::timeout(Duration::from_secs(1), &mut written).await.is_err());
        drop(turns);
        written.await.unwrap();
    };
    tokio::join!(serve_two, write_two);
    assert_eq!(store.packs().len(), 1);
}

#[tokio::test]
async fn a_compressed_piece_is_stored_as_it_was_and_passed_on_likewise() {
    let (access, _) = Access::generate().unwrap();
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let start =
        |nth: usize| StoreServer::start(folders[nth].path(), ([127, 0, 0, 1], 0).into(), &access);
    let (first, second) = (start(0).await.unwrap(), start(1).await.unwrap());
    // It ends in zeros, so far fewer bytes are still to come than its header says.
    let mut data = Vec::from_iter((0..400_001).flat_map(|it| f64::from(it).sqrt().to_le_bytes()));
    data.resize(9 << 20 | 3, 0);
    let bytes = crate::pack::encode(OTHER, vec![(PartitionId(0), Arc::new(data[..].into()))]);
    let Ask::Put(offer, _) = put_other() else { unreachable!() };

    let upload = upload::Upload::begin(&access, first.local_addr(), offer.clone(), (0, true));
    let mut upload = upload.await.unwrap().ok().unwrap();
    upload.send(&bytes).await.unwrap();
    assert_eq!(upload.finish().await.unwrap(), Delivery::Stored);
    let request = Ask::PassOn {
        offer,
        to: second.local_addr(),
        backlog: u64::MAX,
        queueing_ms: 0,
        is_compressed: true,
    };
    let key = BulkKey::random().unwrap();
    let mut connection = ask(&access, first.local_addr(), &request, &key, PATIENCE).await.unwrap();
    assert_eq!(connection.recv::<Delivery>().await.unwrap(), Delivery::Stored);
    for folder in &folders {
        assert!(std::fs::read(folder.path().join(crate::pack::file_name(OTHER))).unwrap() == bytes);
    }
}
