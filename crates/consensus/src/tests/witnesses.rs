//! Majorities that restart without the rest, with nodes as witnesses.

use std::time::Duration;

use super::cluster::{A_WHILE, Cluster};
use super::disks::{forget_a_commit, wait_until_waiting};
use super::owner::Command;
use crate::{Compaction, Waiting};

pub async fn witnessed(members: usize, witnesses: usize) -> Cluster {
    let mut cluster = Cluster::running(members).await;
    cluster.add_witnesses(witnesses).await;
    cluster
}

pub async fn wait_for_reason(cluster: &Cluster, members: &[usize], is: impl Fn(&Waiting) -> bool) {
    let holds = || members.iter().any(|&i| cluster.status(i).waiting.is_some_and(|it| is(&it)));
    cluster.until("the reason for waiting", holds).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn any_majority_comes_back_after_a_power_cut() {
    for (size, witnesses) in [(3, 1), (3, 4), (5, 7)] {
        let mut cluster = witnessed(size, witnesses).await;
        let last = cluster.commit(10, 0).await;
        let leader = cluster.leader().await;
        cluster.stop_all().await;
        (0..witnesses).for_each(|w| cluster.witnesses[w].stop());
        (usize::from(witnesses > 1)..witnesses).for_each(|w| cluster.witnesses[w].start());
        for i in cluster.others(leader).into_iter().take(size / 2 + 1) {
            cluster.start(i).await;
        }
        cluster.converge().await;
        assert!(cluster.up().into_iter().all(|i| cluster.has(i, last)));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_one_dead_the_others_restart_and_the_witnesses_are_replaced() {
    let mut cluster = witnessed(3, 3).await;
    cluster.stop(0).await;
    for i in [1, 2, 1] {
        let last = cluster.commit(5, 0).await;
        cluster.witnesses.remove(0).stop();
        cluster.add_witnesses(1).await;
        cluster.stop(i).await;
        cluster.start(i).await;
        cluster.converge().await;
        assert!(cluster.has(i, last));
    }
    // The one that was dead knows none of the present witnesses, and takes the place of another.
    let last = cluster.commit(5, 0).await;
    cluster.stop_all().await;
    cluster.start(0).await;
    cluster.start(1).await;
    cluster.converge().await;
    assert!(cluster.has(0, last));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn witnesses_expose_an_old_disk_although_one_of_them_is_old_and_one_is_wiped() {
    let mut cluster = witnessed(3, 5).await;
    let copy = cluster.witnesses[0].back_up();
    let (a, b, c, x) = forget_a_commit(&mut cluster).await;
    cluster.witnesses[0].restore(Some(&copy));
    cluster.witnesses[1].restore(None);
    cluster.start(b).await;
    wait_until_waiting(&cluster, b, Waiting::ForLostEntries(vec![cluster.address(a)])).await;
    cluster.assert_no_leader_among(&[b, c]).await;
    cluster.heal();
    cluster.converge().await;
    assert!((0..3).all(|i| cluster.has(i, x)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn witnesses_that_missed_a_commit_do_not_vouch_for_an_old_disk() {
    let mut cluster = witnessed(3, 5).await;
    let copies: Vec<_> = cluster.witnesses.iter().map(|witness| witness.back_up()).collect();
    let (a, b, c, _) = forget_a_commit(&mut cluster).await;
    cluster.stop(a).await;
    // Two may rightly have missed it, and one has an old disk.
    (0..3).for_each(|w| cluster.witnesses[w].restore(Some(&copies[w])));
    (3..5).for_each(|w| cluster.witnesses[w].stop());
    cluster.start(b).await;
    wait_for_reason(&cluster, &[b], |it| matches!(it, Waiting::ForWitnesses { .. })).await;
    cluster.assert_no_leader_among(&[b, c]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_disk_catches_up_from_the_other_survivor() {
    let mut cluster = witnessed(3, 3).await;
    let copy = cluster.back_up(1).await;
    cluster.start(1).await;
    cluster.converge().await;
    cluster.stop(0).await;
    let x = cluster.commit(5, 0).await;
    cluster.stop_all().await;
    cluster.restore(1, &copy).await;
    cluster.start(1).await;
    cluster.start(2).await;
    cluster.converge().await;
    assert!(cluster.has(1, x));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn without_its_witnesses_a_commit_needs_every_member() {
    let mut cluster = witnessed(3, 3).await;
    cluster.wipe(0).await;
    cluster.witnesses.iter_mut().for_each(|witness| witness.stop());
    // The leader's next proposal, or an election, is held up.
    cluster.up().into_iter().for_each(|i| _ = cluster.propose(i, 0));
    wait_for_reason(&cluster, &[1, 2], |it| matches!(it, Waiting::ToRecord { .. })).await;
    // An empty folder will do.
    cluster.start(0).await;
    cluster.converge().await;
    cluster.witnesses.clear();
    cluster.add_witnesses(1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_that_accepts_no_connections_hands_over() {
    let mut cluster = witnessed(3, 3).await;
    let deaf = cluster.leader().await;
    cluster.others(deaf).into_iter().for_each(|other| cluster.cut_one_way(other, deaf));
    let has_successor = || cluster.others(deaf).iter().any(|&i| cluster.term_led_by(i).is_some());
    cluster.until("another leader", has_successor).await;
    cluster.commit(1, 0).await;
}

/// Each member shares its machine with a witness.
async fn three_machines() -> Cluster {
    let mut cluster = Cluster::plan(3, Compaction::default()).await;
    cluster.add_witnesses(3).await;
    for (slot, node) in cluster.slots.iter_mut().zip(&cluster.witnesses) {
        slot.config.machine.clone_from(&node.config.machine);
        slot.config.timing.failure = Duration::from_millis(600);
    }
    cluster.start_all().await;
    cluster.add_witnesses(0).await;
    cluster
}

/// The last machine is lost, and its member excused.
async fn lose_the_third(mut cluster: Cluster) -> Cluster {
    cluster.stop(2).await;
    cluster.witnesses[2].stop();
    let is_excused = || [0, 1].iter().all(|&i| cluster.excused(i).len() == 1);
    cluster.until("the lost member to be excused", is_excused).await;
    cluster
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_of_three_machines_vouch_for_each_other_until_the_third_returns() {
    let mut cluster = lose_the_third(three_machines().await).await;
    let copy = cluster.back_up(1).await;
    cluster.start(1).await;
    let x = cluster.commit(5, 0).await;
    cluster.stop_all().await;
    cluster.restore(1, &copy).await;
    cluster.start(0).await;
    cluster.start(1).await;
    cluster.converge().await;
    assert!(cluster.has(1, x));
    // A wiped member is replaced as soon as the third is back.
    cluster.wipe(0).await;
    cluster.start_all().await;
    cluster.witnesses[2].start();
    cluster.converge().await;
    cluster.add_witnesses(0).await;
    assert!((0..3).all(|i| cluster.has(i, x) && cluster.excused(i).is_empty()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_excused_member_does_not_stand_in_for_another() {
    let mut cluster = lose_the_third(three_machines().await).await;
    cluster.stop(0).await;
    // If the survivor was the leader, it believes so until its term lapses, but must commit nothing.
    let (term, proposal) = (cluster.term_led_by(1), cluster.propose(1, 0));
    cluster.start(2).await;
    wait_for_reason(&cluster, &[2], |it| matches!(it, Waiting::ForWitnesses { .. })).await;
    cluster.until("a lapse", || term.is_none() || cluster.term_led_by(1) != term).await;
    cluster.assert_no_leader_among(&[1, 2]).await;
    assert!(proposal.is_none_or(|command| !cluster.has(1, command)));
    cluster.start(0).await;
    cluster.converge().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn another_member_may_be_stopped_once_the_excused_one_has_no_remark() {
    let mut cluster = lose_the_third(three_machines().await).await;
    cluster.start(2).await;
    cluster.until("no remark", || (0..3).all(|i| cluster.status(i).waiting.is_none())).await;
    assert_eq!(cluster.excused(2), []);
    cluster.stop(0).await;
    cluster.commit(1, 0).await;
}

/// Neither of those that meet has heard of the excuse, and no witness has a record of the commit.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_disk_from_before_the_excuse_does_not_undo_a_commit_made_under_it() {
    let mut cluster = three_machines().await;
    let (copy, witness_copy) = (cluster.back_up(1).await, cluster.witnesses[1].back_up());
    cluster.start(1).await;
    cluster.converge().await;
    let mut cluster = lose_the_third(cluster).await;
    let x = cluster.commit(5, 0).await;
    cluster.stop_all().await;
    cluster.restore(1, &copy).await;
    cluster.witnesses[1].restore(Some(&witness_copy));
    cluster.witnesses[0].stop();
    cluster.witnesses[2].start();
    cluster.start(1).await;
    cluster.start(2).await;
    wait_for_reason(&cluster, &[1], |it| matches!(it, Waiting::ForWitnesses { .. })).await;
    cluster.assert_no_leader_among(&[1, 2]).await;
    // Now they have a read quorum, in which only this witness knows that the excuse was begun.
    cluster.witnesses[0].start();
    wait_for_reason(&cluster, &[1], |it| matches!(it, Waiting::ForLostEntries(_))).await;
    cluster.assert_no_leader_among(&[1, 2]).await;
    cluster.start(0).await;
    cluster.converge().await;
    assert!((0..3).all(|i| cluster.has(i, x)));
}

/// Commits a command that all three members hold, stops them, and gives both followers copies of
/// their folders from before it. Returns the leader, the followers and the command.
async fn forget_on_two_disks(cluster: &mut Cluster) -> (usize, Vec<usize>, Command) {
    tokio::time::sleep(A_WHILE / 3).await;
    let a = cluster.leader().await;
    let copies: Vec<_> = cluster.others(a).iter().map(|&i| cluster.copy_folder_of(i)).collect();
    let x = cluster.commit(1, 0).await;
    cluster.converge().await;
    tokio::time::sleep(A_WHILE).await;
    cluster.stop_all().await;
    for (i, copy) in cluster.others(a).into_iter().zip(&copies) {
        cluster.restore(i, copy).await;
    }
    (a, cluster.others(a), x)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_old_disks_wait_for_the_intact_third() {
    let mut cluster = witnessed(3, 4).await;
    let (a, old, x) = forget_on_two_disks(&mut cluster).await;
    cluster.start(old[0]).await;
    cluster.start(old[1]).await;
    cluster.assert_no_leader_among(&old).await;
    wait_until_waiting(&cluster, old[0], Waiting::ForLostEntries(vec![cluster.address(a)])).await;
    cluster.start(a).await;
    cluster.converge().await;
    assert!((0..3).all(|i| cluster.has(i, x)));
}

/// Nothing that is up can tell this from a power cut, so the two go on.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_intact_log_is_kept_even_if_all_the_witnesses_are_old_too() {
    let mut cluster = witnessed(3, 4).await;
    let copies: Vec<_> = cluster.witnesses.iter().map(|witness| witness.back_up()).collect();
    let (a, old, _) = forget_on_two_disks(&mut cluster).await;
    cluster.witnesses.iter_mut().zip(&copies).for_each(|(it, copy)| it.restore(Some(copy)));
    cluster.start(a).await;
    let intact = cluster.log(a).member.last_log_id();
    cluster.stop(a).await;
    *cluster.history.lock() = Default::default();
    cluster.start(old[0]).await;
    cluster.start(old[1]).await;
    // The new history is longer than the old, so the leader first probes beyond the intact log.
    cluster.commit(50, 0).await;
    cluster.start(a).await;
    let is_overwritten = || cluster.log(a).member.last_log_id() > intact;
    let objects = || cluster.status(a).waiting.is_some_and(|it| it.to_string().contains("lacks"));
    cluster.until("the leader to reach it", || is_overwritten() || objects()).await;
    cluster.commit(1, 0).await;
    assert!(objects() && !is_overwritten());
}
