//! Empty folders, logs that were given up, and nodes that are copies of one another.

use std::path::PathBuf;

use super::cluster::Cluster;
use super::disks::forget_a_commit;
use super::node::Node;
use super::witnesses::{wait_for_reason, witnessed};
use crate::{Waiting, WitnessConfig, recover};

fn is_displaced(waiting: &Waiting) -> bool {
    matches!(waiting, Waiting::Displaced(_))
}

/// Empties every member's folder, and returns copies of what they held.
async fn take_folders_away(cluster: &mut Cluster) -> Vec<PathBuf> {
    cluster.stop_all().await;
    let mut copies = Vec::new();
    for i in 0..cluster.slots.len() {
        copies.push(cluster.copy_folder_of(i));
        cluster.wipe(i).await;
    }
    *cluster.history.lock() = Default::default();
    copies
}

async fn begin_a_log_without_the_nodes(cluster: &mut Cluster) -> Vec<PathBuf> {
    cluster.witnesses.iter_mut().for_each(Node::stop);
    let copies = take_folders_away(cluster).await;
    cluster.start(0).await;
    cluster.commit(1, 0).await;
    copies
}

async fn put_back(cluster: &mut Cluster, members: &[usize], copies: &[PathBuf]) {
    cluster.stop_all().await;
    *cluster.history.lock() = Default::default();
    for &i in members {
        cluster.restore(i, &copies[i]).await;
        cluster.start(i).await;
    }
}

/// The first member survives. Its owner gets a command of this `term`, which must lie between real ones.
async fn mark_for_recovery(cluster: &mut Cluster, term: u64) {
    cluster.stop_all().await;
    let config = &cluster.slots[0].config;
    let command = postcard::to_stdvec(&(term, 0u64)).unwrap();
    recover(&config.dir, &config.access, &command, true).await.unwrap();
    *cluster.history.lock() = Default::default();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn empty_controllers_wait_while_a_node_knows_a_log_unless_told_to_start_afresh() {
    let case = async |size| {
        let mut cluster = witnessed(size, 2).await;
        cluster.converge().await;
        let (all, copies) = (cluster.up(), take_folders_away(&mut cluster).await);
        cluster.start_all().await;
        // On a busy host, the nodes may connect only after the founding.
        let objects = |it: &_| matches!(it, Waiting::ForEarlierLog(_) | Waiting::Displaced(_));
        wait_for_reason(&cluster, &all, objects).await;
        cluster.until("a lapse", || all.iter().all(|&i| cluster.term_led_by(i).is_none())).await;
        cluster.assert_no_leader_among(&all).await;

        take_folders_away(&mut cluster).await;
        cluster.slots[size - 1].config.starts_afresh = true;
        cluster.start_all().await;
        cluster.add_witnesses(0).await;
        cluster.converge().await;

        put_back(&mut cluster, &all, &copies).await;
        wait_for_reason(&cluster, &all, is_displaced).await;
    };
    tokio::join!(case(1), case(3));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_log_begun_while_the_nodes_were_away_stops_for_them_and_the_right_one_goes_on() {
    let mut cluster = witnessed(1, 2).await;
    let x = cluster.commit(1, 0).await;
    let copies = begin_a_log_without_the_nodes(&mut cluster).await;
    cluster.witnesses.iter_mut().for_each(Node::start);
    wait_for_reason(&cluster, &[0], is_displaced).await;
    cluster.until("a lapse", || cluster.term_led_by(0).is_none()).await;
    cluster.assert_no_leader_among(&[0]).await;

    put_back(&mut cluster, &[0], &copies).await;
    cluster.add_witnesses(1).await;
    cluster.converge().await;
    assert!(cluster.has(0, x));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn logs_stay_given_up_after_two_recoveries_of_which_the_nodes_saw_only_the_second() {
    let mut cluster = witnessed(3, 3).await;
    cluster.converge().await;
    cluster.witnesses.iter_mut().for_each(Node::stop);
    cluster.stop_all().await;
    let given_up = Vec::from_iter((0..3).map(|i| cluster.copy_folder_of(i)));
    for term in [1_000, 1_001_000] {
        mark_for_recovery(&mut cluster, term).await;
        for i in 1..3 {
            cluster.wipe(i).await;
        }
        cluster.start_all().await;
        cluster.converge().await;
    }
    cluster.witnesses.iter_mut().for_each(Node::start);
    cluster.add_witnesses(0).await;
    cluster.converge().await;

    put_back(&mut cluster, &[1, 2], &given_up).await;
    wait_for_reason(&cluster, &[1, 2], is_displaced).await;
    cluster.assert_no_leader_among(&[1, 2]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rack_that_returns_with_its_witnesses_does_not_lead_beside_the_recovered_cluster() {
    let mut cluster = witnessed(3, 2).await;
    cluster.converge().await;
    cluster.witnesses.iter_mut().for_each(Node::stop);
    mark_for_recovery(&mut cluster, 1_000).await;
    cluster.slots[0].config.controllers = vec![cluster.address(0)];
    cluster.deafen_to_witnesses(0);
    cluster.start(0).await;
    cluster.commit(1, 0).await;

    cluster.witnesses.iter_mut().for_each(Node::start);
    cluster.start_all().await;
    wait_for_reason(&cluster, &[1, 2], is_displaced).await;
    cluster.assert_no_leader_among(&[1, 2]).await;
    cluster.commit(1, 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_of_a_witnesss_file_on_another_machine_does_not_vouch_for_an_old_log() {
    let mut cluster = witnessed(3, 1).await;
    let original = cluster.witnesses[0].config.clone();
    let file = original.file.with_extension("clone");
    std::fs::write(&file, cluster.witnesses[0].back_up()).unwrap();
    let (_, b, c, x) = forget_a_commit(&mut cluster).await;
    cluster.witnesses[0].stop();
    cluster.witnesses.push(Node::running(WitnessConfig {
        file,
        machine: "clone".into(),
        ..original
    }));
    cluster.start(b).await;
    cluster.until("the clone", || cluster.log(b).member.witnesses.connected_count() == 1).await;
    cluster.assert_no_leader_among(&[b, c]).await;

    cluster.heal();
    cluster.witnesses[0].start();
    cluster.add_witnesses(0).await;
    cluster.converge().await;
    assert!((0..3).all(|i| cluster.has(i, x)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_knows_only_a_log_begun_by_mistake_does_not_stop_the_right_one() {
    let mut cluster = witnessed(1, 2).await;
    let x = cluster.commit(1, 0).await;
    let copies = begin_a_log_without_the_nodes(&mut cluster).await;
    let mut away = std::mem::take(&mut cluster.witnesses);
    cluster.add_witnesses(1).await;
    cluster.commit(1, 0).await;

    put_back(&mut cluster, &[0], &copies).await;
    away.iter_mut().for_each(Node::start);
    cluster.witnesses.extend(away);
    cluster.add_witnesses(1).await;
    cluster.commit(1, 0).await;
    assert!(cluster.has(0, x));
}
