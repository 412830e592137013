//! The folder: openraft's own suite, and folders that must be refused.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use openraft::StorageError;
use openraft::storage::RaftLogStorage;
use openraft::testing::log::{StoreBuilder, Suite};
use stencil_formats::{FORMAT, LAYOUT};
use stencil_net::Access;
use tempfile::TempDir;

use super::cluster::Cluster;
use crate::raft::leadership::Leadership;
use crate::raft::machine::Machine;
use crate::raft::store::{self, LogStore};
use crate::raft::types::{Types, Vote};
use crate::{Compaction, Config, Log, MemberId, OpenError, Update, Waiting};

struct Builder;

impl StoreBuilder<Types, LogStore, Machine, TempDir> for Builder {
    async fn build(&self) -> Result<(TempDir, LogStore, Machine), StorageError<Types>> {
        let dir = TempDir::new().unwrap();
        let (log, snapshots) =
            store::open(dir.path(), &Access::generate().unwrap().0, "host:1", false).unwrap();
        let (updates, mut received) = tokio::sync::mpsc::channel(8);
        tokio::spawn(async move {
            while let Some(update) = received.recv().await {
                if let Update::TakeSnapshot(reply) = update {
                    reply.send(vec![1, 2, 3]);
                }
            }
        });
        Ok((
            dir,
            log,
            Machine::start(Arc::new(Leadership::new(updates).0), snapshots, Arc::default()).await,
        ))
    }
}

#[tokio::test]
async fn passes_the_openraft_suite() {
    Suite::test_all(Builder).await.unwrap();
}

fn files(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = std::fs::read_dir(dir).unwrap().map(|file| file.unwrap().path());
    paths.map(|path| (path.clone(), std::fs::read(path).unwrap())).collect()
}

async fn refusal(config: &Config) -> OpenError {
    Log::open(config.clone()).await.err().expect("the folder was accepted")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_folder_that_is_not_ours_is_refused_and_left_alone() {
    let mut cluster = Cluster::running(1).await;
    let config = cluster.slots[0].config.clone();
    assert!(matches!(refusal(&config).await, OpenError::InUse(_)));
    cluster.stop(0).await;
    let before = files(&config.dir);

    let foreign = Config { access: Access::generate().unwrap().0, ..config.clone() };
    assert!(matches!(refusal(&foreign).await, OpenError::OtherCluster(_)));
    let moved = Config { address: "b:1".into(), controllers: vec!["b:1".into()], ..config.clone() };
    assert!(matches!(refusal(&moved).await, OpenError::OtherAddress { .. }));
    let format = config.dir.join("format");
    let text = std::fs::read_to_string(&format).unwrap();
    let of_format = |number: u32| format!("format {number}\n");
    std::fs::write(&format, text.replace(&of_format(FORMAT), &of_format(99))).unwrap();
    assert!(matches!(refusal(&config).await, OpenError::OtherFormat { found: 99, .. }));
    std::fs::write(&format, text.replace(&LAYOUT.to_string(), "2")).unwrap();
    assert!(matches!(refusal(&config).await, OpenError::OtherLayout(_)));
    std::fs::write(&format, text).unwrap();

    assert!(files(&config.dir) == before);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_flipped_bit_is_noticed() {
    let mut cluster = Cluster::plan(1, Compaction { entries: 10, bytes: u64::MAX }).await;
    cluster.start(0).await;
    let config = cluster.slots[0].config.clone();
    cluster.commit(20, 4000).await;
    cluster.until("a snapshot", || config.dir.join("snapshot").exists()).await;
    cluster.stop(0).await;
    for (path, intact) in files(&config.dir) {
        let mut broken = intact.clone();
        // Only encrypted bytes are so varied. The file also holds free pages, so spoil every run of them.
        let is_encrypted = |run: &[u8; 1024]| BTreeSet::from_iter(run).len() > 200;
        let runs = broken.as_chunks_mut::<1024>().0.iter_mut().filter(|run| is_encrypted(run));
        if runs.map(|run| run[0] ^= 1).count() == 0 {
            broken[3] ^= 1;
        }
        std::fs::write(&path, broken).unwrap();
        assert!(matches!(refusal(&config).await, OpenError::Damaged { .. }), "{path:?}");
        std::fs::write(&path, intact).unwrap();
    }
}

/// Each page is damaged in turn, in a copy that was made while the log was open.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lone_log_that_is_damaged_never_opens_without_its_last_write() {
    let dir = TempDir::new().unwrap();
    let (access, _) = Access::generate().unwrap();
    let open = || store::open(dir.path(), &access, "host:1", true).map(|(log, _)| log);
    let mut log = open().unwrap();
    for raft_term in 1..=3 {
        log.save_vote(&Vote::new(raft_term, MemberId::from(1))).await.unwrap();
    }
    let file = dir.path().join("log.redb");
    let intact = std::fs::read(&file).unwrap();
    log.close().await;
    let is_used = |at: &usize| intact[*at..][..4096].iter().any(|byte| *byte != 0);
    for at in (4096..intact.len()).step_by(4096).filter(is_used) {
        let mut broken = intact.clone();
        broken[at + 20] ^= 1;
        std::fs::write(&file, broken).unwrap();
        // The caller takes a panic for damage too.
        if let Ok(Ok(log)) = std::panic::catch_unwind(std::panic::AssertUnwindSafe(open)) {
            assert_eq!(log.raft_term(), 3, "the page at {at}");
            log.close().await;
        }
    }
    std::fs::write(&file, "").unwrap();
    assert!(matches!(open(), Err(OpenError::Damaged { .. })));
    std::fs::remove_file(&file).unwrap();
    assert!(matches!(open(), Err(OpenError::Damaged { .. })));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_first_start_that_is_cut_short_leaves_no_damage() {
    let mut cluster = Cluster::plan(3, Compaction::default()).await;
    // One dies with its log half made.
    let Config { dir, address, access, .. } = &cluster.slots[0].config;
    let die = |file: &Path| std::fs::write(file, [0; 4096]).and(Err(std::io::Error::other("dead")));
    assert!(store::folder::claim(dir, access, address, die).is_err());
    // Another dies just before its log gets its name.
    let Config { dir, address, access, .. } = &cluster.slots[1].config;
    store::open(dir, access, address, false).unwrap().0.close().await;
    std::fs::rename(dir.join("log.redb"), dir.join("log.redb.new")).unwrap();
    cluster.start_all().await;
    cluster.converge().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_truncated_file_is_set_aside_and_the_log_is_copied() {
    let mut cluster = Cluster::plan(3, Compaction { entries: 10, bytes: u64::MAX }).await;
    cluster.start_all().await;
    let dir = cluster.slots[0].config.dir.clone();
    let damages =
        [("log.redb", 2), ("log.redb", 100), ("log.redb", 100_000), ("snapshot", 2), ("format", 2)];
    for (round, (name, divisor)) in damages.into_iter().enumerate() {
        let last = cluster.commit(20, 4000).await;
        cluster.until("a snapshot", || dir.join("snapshot").exists()).await;
        cluster.stop(0).await;
        let file = std::fs::File::options().write(true).open(dir.join(name)).unwrap();
        file.set_len(file.metadata().unwrap().len() / divisor).unwrap();
        cluster.start(0).await;
        cluster.converge().await;
        assert!(cluster.has(0, last));
        assert!(dir.with_added_extension(format!("damaged-{}", round + 1)).exists(), "{name}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cluster_whose_logs_are_all_damaged_does_not_start_afresh() {
    let mut cluster = Cluster::running(3).await;
    cluster.stop_all().await;
    for slot in &cluster.slots {
        std::fs::write(slot.config.dir.join("log.redb"), "rubbish").unwrap();
    }
    cluster.start_all().await;
    super::disks::wait_until_waiting(&cluster, 0, Waiting::ForRecovery).await;
    cluster.assert_no_leader_among(&[0, 1, 2]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_snapshot_that_does_not_fit_is_put_off() {
    let mut cluster = Cluster::plan(1, Compaction { entries: 40, bytes: 1 << 20 }).await;
    cluster.start_all().await;
    let (dir, full) = (cluster.slots[0].config.dir.clone(), Path::new("/dev/full"));
    assert!(full.exists());
    std::os::unix::fs::symlink(full, dir.join("snapshot.new")).unwrap();
    cluster.converge().await;
    (0..50).for_each(|_| _ = cluster.propose(0, 0));
    let failure = || cluster.slots[0].owner.lock().failure.clone();
    cluster.until("a snapshot", || failure().is_some() || dir.join("snapshot").exists()).await;
    assert_eq!(failure(), None);
    let x = cluster.commit(50, 0).await;
    cluster.stop(0).await;
    cluster.start(0).await;
    cluster.converge().await;
    assert!(cluster.has(0, x));
}
