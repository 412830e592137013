//! Random faults under load. The owners check every update against the shared history.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::cluster::Cluster;
use crate::Compaction;

/// Everyone who believes that it leads proposes, for a random time of up to a few elections.
async fn load(cluster: &Cluster, random: &mut StdRng) {
    for _ in 0..random.random_range(0..200) {
        for i in cluster.up() {
            cluster.propose(i, 200);
            cluster.propose(i, 0);
        }
        tokio::time::sleep(Duration::from_millis(4)).await;
    }
}

async fn run(size: usize, seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let mut cluster = Cluster::plan(size, Compaction { entries: 300, bytes: 1 << 20 }).await;
    cluster.start_all().await;
    cluster.converge().await;
    let mut copies = Vec::new();
    for i in 0..size {
        copies.push(cluster.back_up(i).await);
        cluster.start(i).await;
        cluster.converge().await;
    }
    for _ in 0..6 {
        // Until all have recovered, only a minority of disks may forget.
        let frail: Vec<_> = (0..size / 2).map(|_| random.random_range(0..size)).collect();
        for _ in 0..6 {
            let (i, j) = (random.random_range(0..size), frail[random.random_range(0..size / 2)]);
            match random.random_range(0..8) {
                0 => cluster.isolate(i),
                1 => cluster.cut(i, (i + 1) % size),
                2 => cluster.heal(),
                3 => cluster.stop(i).await,
                4 => copies[i] = cluster.back_up(i).await,
                5 => cluster.restore(j, &copies[j]).await,
                6 => {
                    cluster.wipe(j).await;
                    cluster.start(j).await;
                }
                _ => cluster.stop_all().await,
            }
            if random.random_bool(0.7) {
                cluster.start_all().await;
            }
            load(&cluster, &mut random).await;
        }
        cluster.heal();
        cluster.start_all().await;
        cluster.converge().await;
    }
    let history = cluster.history.lock();
    println!("{} commands in {} terms", history.committed.len(), history.terms.len());
}

/// Like [`run`], with witnesses that stop and forget too. Each round ends with a power cut, after
/// which one member stays down.
async fn run_with_witnesses(size: usize, seed: u64) {
    const WITNESSES: usize = 5;
    let mut random = StdRng::seed_from_u64(seed);
    let mut cluster = Cluster::plan(size, Compaction { entries: 300, bytes: 1 << 20 }).await;
    cluster.start_all().await;
    cluster.add_witnesses(WITNESSES).await;
    for _ in 0..4 {
        let (frail, frail_witness) =
            (random.random_range(0..size), random.random_range(0..WITNESSES));
        let (mut copy, witness_copy) =
            (cluster.back_up(frail).await, cluster.witnesses[frail_witness].back_up());
        cluster.start(frail).await;
        for _ in 0..8 {
            let (i, w) = (random.random_range(0..size), random.random_range(0..WITNESSES));
            match random.random_range(0..9) {
                0..=2 => {
                    cluster.heal();
                    cluster.isolate(i);
                }
                3 => cluster.stop_all().await,
                4 => copy = cluster.back_up(frail).await,
                5 | 6 => {
                    cluster.restore(frail, &copy).await;
                    cluster.heal();
                    cluster.isolate(i);
                }
                // Briefly, so that the list never shrinks to a size that trusts every witness.
                7 => cluster.witnesses[w].stop(),
                _ => cluster.witnesses[frail_witness].restore(Some(&witness_copy)),
            }
            cluster.start_all().await;
            load(&cluster, &mut random).await;
            cluster.witnesses[w].start();
        }
        cluster.heal();
        cluster.converge().await;
        cluster.add_witnesses(0).await;
        load(&cluster, &mut random).await;
        cluster.stop_all().await;
        for i in cluster.others(random.random_range(0..size)) {
            cluster.start(i).await;
        }
        cluster.converge().await;
        cluster.start_all().await;
        cluster.converge().await;
    }
    let history = cluster.history.lock();
    println!("{} commands in {} terms", history.committed.len(), history.terms.len());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn members_with_witnesses_keep_one_history() {
    tokio::join!(run_with_witnesses(3, seed()), run_with_witnesses(5, seed()));
}

/// `CHAOS_SEED` chooses other faults.
fn seed() -> u64 {
    std::env::var("CHAOS_SEED").map_or(1, |seed| seed.parse().unwrap())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn three_members_keep_one_history() {
    run(3, seed()).await;
}

/// Seeds that once found bugs: a voter's old disk comes back while its successor is a learner,
/// and two of five restart behind cut links just before a third is wiped.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn past_failures_stay_fixed() {
    tokio::join!(run(3, 14), run(3, 16), run(3, 17), run(5, 16));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn five_members_keep_one_history() {
    run(5, seed()).await;
}
