//! A store that has as many writes as it takes, which is only a few in these tests.

use std::sync::Arc;

use stencil_model::{Buffer, FieldId};
use stencil_protocol::node::{FromNode, StoreOrder};
use stencil_protocol::worker::{Shard, ShardWrite};
use stencil_protocol::{CheckpointId, ConfirmationId, JobId, ShardId, Timeouts};

use super::session::WRITES_MAX;
use super::*;

const PATIENCE: Duration = Duration::from_secs(120);

#[tokio::test]
async fn a_busy_store_obeys_orders_and_its_writers_wait_for_their_turn() {
    let (access, _) = Access::generate().unwrap();
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let start =
        |nth: usize| StoreServer::start(folders[nth].path(), ([127, 0, 0, 1], 0).into(), &access);
    let (busy, idle) = (start(0).await.unwrap(), start(1).await.unwrap());
    let (job, checkpoint, field) = (JobId(1), CheckpointId(1), FieldId(0));
    let other = Request::Put(vec![PackId { job, checkpoint, shard: ShardId(1), field }]);
    let (mut others, key) = (Vec::new(), BulkKey::random().unwrap());
    for nth in 0..2 * WRITES_MAX {
        let mut connection = ask(&access, busy.local_addr(), &other, &key, PATIENCE).await.unwrap();
        let admission: Admission = within(PATIENCE, connection.recv()).await.unwrap();
        assert_eq!(admission == Admission::Ready, nth < WRITES_MAX);
        others.push(connection);
    }
    let mut events = busy.subscribe().1;
    busy.obey(StoreOrder::Confirm(ConfirmationId(1)));
    assert_eq!(events.recv().await, Some(FromNode::Present(ConfirmationId(1))));

    let (partition, holders) = (PartitionId(0), vec![busy.local_addr(), idle.local_addr()]);
    let shards = vec![Shard { id: ShardId(0), partitions: partition..=partition, holders }];
    let write = ShardWrite { checkpoint, shards, fields: vec![field], deadline_ms: 0 };
    let fields = vec![(field, vec![(partition, Arc::new(Buffer::from(&[7_u8; 8][..])))])];
    let timeouts = Timeouts::new(200, PATIENCE.as_millis() as u64).unwrap();
    let (written, ()) = tokio::join!(write_shard(&access, timeouts, job, &write, fields), async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        drop(others);
    });
    written.unwrap();
    assert_eq!((busy.packs().len(), idle.packs().len()), (1, 1));
}
