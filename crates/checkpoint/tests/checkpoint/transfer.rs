//! Workers and stores, over real sockets and folders.

use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use stencil_checkpoint::pack::{self, Partitions, file_name};
use stencil_checkpoint::{StoreServer, WriteError, plain_write, read_packs, write_shard};
use stencil_model::{FieldId, PartitionId};
use stencil_net::Access;
use stencil_protocol::node::FromNode;
use stencil_protocol::node::StoreOrder;
use stencil_protocol::worker::{PackRead, Shard, ShardWrite};
use stencil_protocol::{PackId, ShardId};
use tokio::sync::mpsc;

use crate::{JOB, owned, pack_id, partitions};

pub struct Node {
    pub server: StoreServer,
    events: mpsc::Receiver<FromNode>,
    folder: tempfile::TempDir,
}

impl Node {
    pub async fn start(access: &Access) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let server = StoreServer::start(folder.path(), ([127, 0, 0, 1], 0).into(), access);
        let server = server.await.unwrap();
        Self { events: server.subscribe().1, server, folder }
    }

    pub fn addr(&self) -> SocketAddr {
        self.server.local_addr()
    }

    fn path(&self) -> PathBuf {
        self.folder.path().join(file_name(pack_id(0)))
    }

    pub async fn event(&mut self) -> FromNode {
        let event = tokio::time::timeout(Duration::from_secs(120), self.events.recv());
        event.await.expect("an event should come").unwrap()
    }

    fn corrupt(&self) {
        let file = std::fs::File::options().write(true).open(self.path()).unwrap();
        let end = file.metadata().unwrap().len();
        std::os::unix::fs::FileExt::write_all_at(&file, b"rot rot ", end - 20).unwrap();
    }

    fn pack_files(&self) -> usize {
        std::fs::read_dir(self.folder.path()).unwrap().count() - 1
    }
}

async fn write(
    access: &Access,
    holders: &[SocketAddr],
    deadline_ms: u32,
    fields: Vec<Partitions>,
) -> Result<(), WriteError> {
    let fields: Vec<_> = (0..).map(FieldId).zip(fields).collect();
    let PackId { checkpoint, shard, .. } = pack_id(0);
    let ids = Vec::from_iter(fields.iter().map(|field| field.0));
    let write = ShardWrite { deadline_ms, ..plain_write(checkpoint, shard, ids, holders) };
    write_shard(access, Default::default(), JOB, &write, fields).await
}

fn read_all(field: u32, data: &Partitions, holders: &[SocketAddr]) -> PackRead {
    let partitions = data.iter().map(|(id, _)| *id).collect();
    PackRead { pack: pack_id(field), partitions, holders: holders.to_vec(), is_first_own: false }
}

/// Three nodes, the first two of which hold pack 0.
async fn two_copies(data: &Partitions) -> (Access, [Node; 3]) {
    let (access, _) = Access::generate().unwrap();
    let mut nodes =
        [Node::start(&access).await, Node::start(&access).await, Node::start(&access).await];
    write(&access, &[nodes[0].addr(), nodes[1].addr()], 0, vec![data.clone()]).await.unwrap();
    for node in &mut nodes[..2] {
        assert!(matches!(node.event().await, FromNode::Stored(..)));
    }
    (access, nodes)
}

async fn until(condition: impl Fn() -> bool) {
    let began = Instant::now();
    while !condition() {
        assert!(began.elapsed() < Duration::from_secs(120));
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn a_shard_of_many_shapes_comes_back_from_any_holder() {
    let (access, _) = Access::generate().unwrap();
    let nodes =
        [Node::start(&access).await, Node::start(&access).await, Node::start(&access).await];
    let holders = nodes.each_ref().map(Node::addr);
    let mut fields = vec![partitions(&[1024; 10_000]), partitions(&[5 << 20, 0, 70_000]), vec![]];
    fields.resize(40, partitions(&[8]));
    write(&access, &holders, 600, fields.clone()).await.unwrap();
    assert!(fields[1].iter().all(|(_, data)| Arc::strong_count(data) == 1));
    assert!(nodes.iter().all(|node| node.server.packs().len() == 40));
    let reads = (0..).zip(&fields).map(|(f, data)| read_all(f, data, &[holders[f as usize % 3]]));
    let mut restored =
        read_packs(&access, Default::default(), &reads.collect::<Vec<_>>()).await.unwrap();
    restored.sort_by_key(|&(partition, field, ..)| (field, partition));
    let checkpoint = pack_id(0).checkpoint;
    let with_field = |(f, data)| {
        owned(data).into_iter().map(move |(id, data)| (id, FieldId(f), checkpoint, data))
    };
    assert!(restored.into_iter().eq((0..).zip(&fields).flat_map(with_field)));
    nodes[0].server.obey(StoreOrder::Delete((0..40).map(pack_id).collect()));
    until(|| nodes[0].pack_files() == 0).await;
}

/// Has `nodes` store a partition of 1 MiB in each of twelve shards, on any three of them.
async fn write_pieces(access: &Access, stores: &[SocketAddr]) -> Partitions {
    let (data, fields) = (partitions(&[1 << 20; 12]), vec![FieldId(0)]);
    let whole = plain_write(pack_id(0).checkpoint, ShardId(0), fields, stores);
    let shard = |id| Shard {
        id: ShardId(id),
        partitions: PartitionId(id)..=PartitionId(id),
        ..whole.shards[0].clone()
    };
    let sets = (0..1 << stores.len()).filter(|it: &u32| it.count_ones() == 3).collect();
    let write = ShardWrite {
        shards: (0..12).map(shard).collect(),
        sets,
        pieces: 12,
        is_first_store_own: true,
        ..whole.clone()
    };
    write_shard(access, Default::default(), JOB, &write, vec![(FieldId(0), data.clone())])
        .await
        .unwrap();
    data
}

#[tokio::test]
async fn every_piece_gets_three_sound_copies_whichever_store_is_silent_or_gone() {
    let (access, _) = Access::generate().unwrap();
    for (place, is_gone) in [(0, false), (0, true), (2, false), (2, true)] {
        let nodes = futures_util::future::join_all([(); 4].map(|()| Node::start(&access))).await;
        let silent = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut stores = Vec::from_iter(nodes.iter().map(Node::addr));
        // Nothing can listen on port 0.
        stores.insert(
            place,
            if is_gone { ([127, 0, 0, 1], 0).into() } else { silent.local_addr().unwrap() },
        );
        for (partition, data) in owned(&write_pieces(&access, &stores).await) {
            let pack = PackId { shard: ShardId(partition.0), ..pack_id(0) };
            let files = nodes
                .iter()
                .filter_map(|it| std::fs::read(it.folder.path().join(file_name(pack))).ok());
            let copies = Vec::from_iter(files.map(|it| pack::decode(pack, &it).unwrap()));
            assert!(
                copies.len() >= 3 && copies.iter().all(|it| *it == [(partition, data.clone())])
            );
        }
    }
}

#[tokio::test]
async fn a_read_passes_over_silent_empty_and_corrupt_holders() {
    let data = partitions(&[1 << 20, 1 << 20]);
    let (access, [mut corrupt, sound, empty]) = two_copies(&data).await;
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    corrupt.corrupt();
    let holders = [silent.local_addr().unwrap(), empty.addr(), corrupt.addr(), sound.addr()];
    let read = PackRead { partitions: vec![PartitionId(1)], ..read_all(0, &data, &holders) };
    let expected =
        vec![(PartitionId(1), FieldId(0), pack_id(0).checkpoint, owned(&data).remove(1).1)];
    assert_eq!(read_packs(&access, Default::default(), &[read]).await, Ok(expected));
    assert_eq!(corrupt.event().await, FromNode::Lost(pack_id(0)));
    sound.corrupt();
    assert_eq!(
        read_packs(&access, Default::default(), &[read_all(0, &data, &holders[1..])]).await,
        Err(pack_id(0))
    );
}

/// The timeouts are far longer than the test waits, so only a second read can finish.
#[tokio::test]
async fn a_read_that_a_holder_delays_is_also_asked_of_the_next() {
    let data = partitions(&[1 << 20, 1 << 20]);
    let (access, [first, second, _]) = two_copies(&data).await;
    let slow = TcpListener::bind("127.0.0.1:0").unwrap();
    let holders = [[first.addr(), second.addr()], [slow.local_addr().unwrap(), second.addr()]];
    let read = |id| PackRead {
        partitions: vec![PartitionId(id)],
        ..read_all(0, &data, &holders[id as usize])
    };
    let (patient, reads) =
        (stencil_protocol::Timeouts::new(1_000, 600_000).unwrap(), [read(0), read(1)]);
    assert!(patient.store_read_ms()[0] > 120_000);
    let read = tokio::time::timeout(Duration::from_secs(120), read_packs(&access, patient, &reads));
    let mut read = read.await.unwrap().unwrap();
    read.sort_by_key(|it| it.0);
    assert!(read.into_iter().map(|it| (it.0, it.3)).eq(owned(&data)));
}

#[tokio::test]
async fn a_copy_comes_from_a_sound_source_or_is_reported() {
    let data = partitions(&[3 << 20]);
    let (_, [corrupt, sound, mut target]) = two_copies(&data).await;
    corrupt.corrupt();
    target.server.obey(StoreOrder::Copy(pack_id(1), vec![sound.addr()]));
    assert!(matches!(target.event().await, FromNode::NotStored(id, _) if id == pack_id(1)));
    let whole = pack::encode(pack_id(0), data);
    for _ in 0..2 {
        target.server.obey(StoreOrder::Copy(pack_id(0), vec![corrupt.addr(), sound.addr()]));
        assert_eq!(target.event().await, FromNode::Stored(pack_id(0), whole.len() as u64));
    }
    assert!(std::fs::read(target.path()).unwrap() == whole);
    assert_eq!(target.pack_files(), 1);
}

#[tokio::test]
async fn rot_and_deletion_under_a_live_store_are_reported() {
    let (_, [mut rotten, mut robbed, _]) = two_copies(&partitions(&[1000])).await;
    rotten.corrupt();
    std::fs::remove_file(robbed.path()).unwrap();
    assert_eq!(rotten.event().await, FromNode::Lost(pack_id(0)));
    assert_eq!(robbed.event().await, FromNode::Lost(pack_id(0)));
}

#[tokio::test]
async fn a_write_needs_one_holder_and_names_those_that_failed() {
    let (access, _) = Access::generate().unwrap();
    let (mut broken, sound) = (Node::start(&access).await, Node::start(&access).await);
    std::fs::remove_dir_all(broken.folder.path()).unwrap();
    std::fs::write(broken.folder.path(), "not a folder").unwrap();
    let fields = vec![partitions(&[8 << 20])];
    let error = write(&access, &[broken.addr()], 0, fields.clone()).await.unwrap_err();
    assert!(error.to_string().contains(&broken.addr().to_string()));
    assert!(matches!(broken.event().await, FromNode::NotStored(..)));
    write(&access, &[broken.addr(), sound.addr()], 0, fields).await.unwrap();
    assert_eq!(sound.server.packs().len(), 1);
    std::fs::remove_file(broken.folder.path()).unwrap();
}

#[tokio::test]
async fn a_slow_holder_is_waited_for_unless_it_keeps_another_waiting() {
    let (access, _) = Access::generate().unwrap();
    let (slow, quick) = (Node::start(&access).await, Node::start(&access).await);
    let detour = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let (alone, target) = ([detour.local_addr().unwrap()], slow.addr());
    tokio::spawn(async move {
        tokio::time::sleep(Duration::from_secs(9)).await;
        let mut writer = detour.accept().await?.0;
        let mut store = tokio::net::TcpStream::connect(target).await?;
        tokio::io::copy_bidirectional(&mut writer, &mut store).await
    });
    let (pair, fields) = ([silent.local_addr().unwrap(), quick.addr()], vec![partitions(&[1000])]);
    let (first, second) =
        tokio::join!(write(&access, &alone, 0, fields.clone()), write(&access, &pair, 0, fields));
    first.and(second).unwrap();
    assert_eq!((slow.server.packs().len(), quick.server.packs().len()), (1, 1));
}

#[tokio::test]
async fn a_cancelled_write_leaves_nothing_and_blames_nobody() {
    let (access, _) = Access::generate().unwrap();
    let mut node = Node::start(&access).await;
    let holders = [node.addr()];
    tokio::select! {
        outcome = write(&access, &holders, u32::MAX, vec![partitions(&[32 << 20])]) => {
            panic!("it ended first: {outcome:?}");
        }
        () = until(|| node.pack_files() == 1) => {}
    }
    until(|| node.pack_files() == 0).await;
    assert!(node.events.try_recv().is_err());
}
