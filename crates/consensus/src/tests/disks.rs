//! Members that come back with empty or old disks.

use std::path::{Path, PathBuf};
use std::time::Instant;

use super::cluster::{A_WHILE, Cluster};
use super::owner::Command;
use super::witnesses::witnessed;
use crate::{Compaction, ReplaceError, Role, Seat, Waiting};

pub async fn wait_until_waiting(cluster: &Cluster, i: usize, reason: Waiting) {
    let what = reason.to_string();
    cluster.until(&what, || cluster.status(i).waiting.as_ref() == Some(&reason)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cluster_forms_only_when_all_are_present() {
    let mut cluster = Cluster::plan(3, Compaction::default()).await;
    let late = (0..3).max_by_key(|&i| cluster.address(i)).unwrap();
    let early = cluster.others(late);
    cluster.start(early[0]).await;
    cluster.start(early[1]).await;
    wait_until_waiting(&cluster, early[0], Waiting::ToForm(vec![cluster.address(late)])).await;
    cluster.assert_no_leader_among(&early).await;
    cluster.stop_all().await;
    cluster.start_all().await;
    cluster.converge().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_member_in_turn_can_be_wiped() {
    let mut cluster = Cluster::running(3).await;
    let first = cluster.commit(10, 0).await;
    for i in 0..3 {
        let old_id = cluster.log(i).member.id();
        cluster.wipe(i).await;
        cluster.start(i).await;
        cluster.converge().await;
        let members = cluster.members(i);
        assert!(
            members.nodes().all(|(&id, _)| members.voter_ids().any(|it| it == id) && id != old_id)
        );
        assert!(cluster.has(i, first));
    }
}

/// Wipes member 2, and keeps it a learner until the links are healed. Returns the leader.
async fn make_learner(cluster: &mut Cluster) -> usize {
    cluster.wipe(2).await;
    cluster.cut_one_way(2, 0);
    cluster.cut_one_way(2, 1);
    cluster.start(2).await;
    let (id, seat) = (cluster.log(2).member.id(), Seat::new(cluster.address(2)));
    loop {
        let raft = cluster.log(cluster.leader().await).member.raft().cloned().unwrap();
        if raft.add_learner(id, seat.clone(), false).await.is_ok() {
            break;
        }
    }
    let x = cluster.commit(1, 0).await;
    cluster.until("all to have it", || (0..3).all(|i| cluster.has(i, x))).await;
    cluster.leader().await
}

/// A running member may be noting its last commit, so a copy of its folder can be torn.
fn copy_at_rest(cluster: &Cluster, i: usize) -> PathBuf {
    let log_in = |dir: &Path| std::fs::read(dir.join("log.redb")).unwrap();
    std::iter::repeat_with(|| cluster.copy_folder_of(i))
        .find(|copy| log_in(copy) == log_in(&cluster.slots[i].config.dir))
        .unwrap()
}

/// Stops the follower, and sends a learner one more entry. Returns the leader, and a copy of its folder
/// from before that, which stands for a leader that was killed before it had written the entry.
async fn put_learner_ahead(cluster: &mut Cluster) -> (usize, PathBuf) {
    make_learner(cluster).await;
    loop {
        let leader = cluster.leader().await;
        cluster.stop(1 - leader).await;
        let copy = copy_at_rest(cluster, leader);
        let last = cluster.log(leader).member.last_log_id();
        let raft = cluster.log(leader).member.raft().cloned().unwrap();
        let _ = tokio::time::timeout(A_WHILE / 3, raft.write_blank()).await;
        if cluster.log(2).member.last_log_id() > last {
            break (leader, copy);
        }
        cluster.start(1 - leader).await;
        cluster.commit(1, 0).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_learner_with_an_entry_that_no_voter_wrote_keeps_nobody_from_leading() {
    for (witnesses, away) in [(0, 0), (4, 0), (3, 1)] {
        let mut cluster = witnessed(3, witnesses).await;
        let x = cluster.commit(1, 0).await;
        let (leader, copy) = put_learner_ahead(&mut cluster).await;
        cluster.witnesses[..away].iter_mut().for_each(|it| it.stop());
        cluster.restore(leader, &copy).await;
        cluster.heal();
        cluster.start_all().await;
        cluster.converge().await;
        assert!((0..3).all(|i| cluster.has(i, x)));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_learner_that_is_ahead_causes_no_wait_for_witnesses_that_have_lost_their_records() {
    let mut cluster = witnessed(3, 3).await;
    let x = cluster.commit(1, 0).await;
    let (leader, copy) = put_learner_ahead(&mut cluster).await;
    cluster.restore(leader, &copy).await;
    cluster.witnesses[0].restore(None);
    cluster.witnesses[1].stop();
    cluster.heal();
    cluster.start_all().await;
    cluster.assert_no_leader_among(&[0, 1, 2]).await;
    cluster.witnesses[1].restore(None);
    cluster.converge().await;
    assert!((0..3).all(|i| cluster.has(i, x)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn witnesses_on_empty_folders_do_not_shorten_the_wait_for_other_nodes() {
    let mut cluster = witnessed(3, 3).await;
    let (leader, copy) = put_learner_ahead(&mut cluster).await;
    cluster.restore(leader, &copy).await;
    cluster.witnesses.iter_mut().for_each(|it| it.restore(None));
    cluster.heal();
    let began = Instant::now();
    cluster.start_all().await;
    // Old logs may not list the nodes that know better, and those may be the last to connect.
    cluster
        .until("a voter to take part", || (0..2).any(|i| cluster.log(i).member.raft().is_some()))
        .await;
    assert!(began.elapsed() >= cluster.slots[0].config.timing.failure);
    cluster.converge().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_learners_last_entry_is_kept_while_the_witnesses_of_its_commit_are_away() {
    let mut cluster = witnessed(3, 3).await;
    let (leader, copy) = put_learner_ahead(&mut cluster).await;
    let old = [(leader, copy), (1 - leader, cluster.copy_folder_of(1 - leader))];
    // The entry is committed, and the learner does not hear of that.
    cluster.stop(2).await;
    cluster.start(1 - leader).await;
    let x = cluster.commit(1, 0).await;
    let intact = [cluster.back_up(0).await, cluster.back_up(1).await];
    cluster.witnesses.iter_mut().for_each(|it| it.stop());
    cluster.heal();
    for (i, copy) in &old {
        cluster.restore(*i, copy).await;
    }
    cluster.start_all().await;
    // One that asked before the others were up waits for them too, which shows nothing.
    let has_decided = |i| match cluster.status(i).waiting {
        Some(Waiting::ForWitnesses { controllers, .. }) => controllers.is_empty(),
        _ => cluster.term_led_by(i).is_some(),
    };
    cluster.until("a leader, or the wait for witnesses", || (0..2).any(has_decided)).await;
    cluster.assert_no_leader_among(&[0, 1, 2]).await;
    cluster.witnesses.iter_mut().for_each(|it| it.start());
    cluster.restore(0, &intact[0]).await;
    cluster.start(0).await;
    cluster.converge().await;
    assert!((0..3).all(|i| cluster.has(i, x)));
}

/// Has the voters commit a command that the learner holds, without the news of its commit. Returns
/// it, with the voters back on their disks from before it, and everyone stopped.
async fn leave_a_commit_to_the_learner(cluster: &mut Cluster, padding: usize) -> Command {
    let (leader, old, x) = loop {
        let leader = cluster.leader().await;
        cluster.stop(1 - leader).await;
        let old = [0, 1].map(|i| copy_at_rest(cluster, i));
        let goal = cluster.log(leader).member.last_log_id().map(|it| it.index() + 3);
        let [_, _, x] = [(); 3].map(|()| cluster.propose(leader, padding));
        let has_them = || cluster.log(2).member.last_log_id().map(|it| it.index()) >= goal;
        let began = Instant::now();
        cluster.until("the learner to have them", || has_them() || began.elapsed() > A_WHILE).await;
        if let Some(x) = x.filter(|_| has_them()) {
            break (leader, old, x);
        }
        cluster.start(1 - leader).await;
        cluster.commit(1, 0).await;
    };
    cluster.stop(2).await;
    cluster.start(1 - leader).await;
    cluster.log(1 - leader).trust_disk();
    cluster.until("the commit", || cluster.has(0, x) && cluster.has(1, x)).await;
    for (i, copy) in old.iter().enumerate() {
        cluster.restore(i, copy).await;
    }
    // What the voters did after that commit is known to no disk.
    *cluster.history.lock() = Default::default();
    x
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn voters_copy_a_commit_that_a_learner_takes_for_a_proposal() {
    // The larger commands take two batches.
    for padding in [0, 3 << 20] {
        let mut cluster = Cluster::running(3).await;
        make_learner(&mut cluster).await;
        let x = leave_a_commit_to_the_learner(&mut cluster, padding).await;
        cluster.heal();
        cluster.start_all().await;
        cluster.converge().await;
        assert!((0..3).all(|i| cluster.has(i, x)));
        cluster.stop_all().await;
        cluster.start_all().await;
        cluster.converge().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn voters_wait_for_a_commit_that_only_a_learner_remembers() {
    let mut cluster = Cluster::running(3).await;
    make_learner(&mut cluster).await;
    let old = [cluster.back_up(0).await, cluster.back_up(1).await];
    cluster.start_all().await;
    let x = cluster.commit(1, 0).await;
    cluster.until("the learner to have it", || cluster.has(2, x)).await;
    let intact = [cluster.back_up(0).await, cluster.back_up(1).await];
    cluster.heal();
    for (i, copy) in old.iter().enumerate() {
        cluster.restore(i, copy).await;
    }
    cluster.start_all().await;
    cluster.assert_no_leader_among(&[0, 1, 2]).await;
    cluster.restore(0, &intact[0]).await;
    cluster.start(0).await;
    cluster.converge().await;
    assert!(cluster.has(1, x));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wiped_majority_does_not_start_afresh() {
    let mut cluster = Cluster::running(3).await;
    let survivor = (0..3).max_by_key(|&i| cluster.address(i)).unwrap();
    let wiped = cluster.others(survivor);
    cluster.wipe(wiped[0]).await;
    cluster.wipe(wiped[1]).await;
    cluster.start_all().await;
    cluster.assert_no_leader_among(&wiped).await;
}

/// Returns A, B, C and x, where A and B committed x, C never saw it, and B's disk is then put
/// back to before it. A is cut off and B is stopped.
pub async fn forget_a_commit(cluster: &mut Cluster) -> (usize, usize, usize, Command) {
    let b = cluster.others(cluster.leader().await)[0];
    let copy = cluster.back_up(b).await;
    cluster.start(b).await;
    cluster.converge().await;
    let leader = cluster.leader().await;
    let c = (0..3).find(|&i| i != b && i != leader).unwrap();
    let a = 3 - b - c;
    cluster.isolate(c);
    let x = cluster.commit(5, 0).await;
    cluster.isolate(a);
    cluster.restore(b, &copy).await;
    cluster.heal();
    cluster.isolate(a);
    (a, b, c, x)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_disk_elects_nobody_while_its_witness_is_cut_off() {
    let mut cluster = Cluster::running(3).await;
    let (a, b, c, x) = forget_a_commit(&mut cluster).await;
    cluster.start(b).await;
    wait_until_waiting(&cluster, b, Waiting::ForControllers(vec![cluster.address(a)])).await;
    cluster.assert_no_leader_among(&[b, c]).await;
    cluster.heal();
    cluster.converge().await;
    assert!((0..3).all(|i| cluster.has(i, x)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_disk_elects_nobody_who_lacks_what_its_witness_reported() {
    let mut cluster = Cluster::running(3).await;
    let (a, b, c, x) = forget_a_commit(&mut cluster).await;
    // A answers B's questions, but cannot send entries to anyone.
    cluster.start(b).await;
    cluster.log(b).member.dialer.faults.cut.lock().clear();
    wait_until_waiting(&cluster, b, Waiting::ToCatchUp).await;
    cluster.stop(a).await;
    wait_until_waiting(&cluster, b, Waiting::ForControllers(vec![cluster.address(a)])).await;
    cluster.assert_no_leader_among(&[b, c]).await;
    cluster.heal();
    cluster.start(a).await;
    cluster.converge().await;
    assert!((0..3).all(|i| cluster.has(i, x)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_full_restart_with_one_old_or_empty_disk_loses_nothing() {
    for wipe in [false, true] {
        let mut cluster = Cluster::running(3).await;
        let (_, b, _, x) = forget_a_commit(&mut cluster).await;
        cluster.stop_all().await;
        if wipe {
            cluster.wipe(b).await;
        }
        cluster.heal();
        cluster.start_all().await;
        cluster.converge().await;
        assert!((0..3).all(|i| cluster.has(i, x)));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_disk_from_before_a_change_of_identity_rejoins() {
    let mut cluster = Cluster::running(3).await;
    let copy = cluster.back_up(0).await;
    cluster.wipe(0).await;
    cluster.start(0).await;
    cluster.converge().await;
    cluster.restore(0, &copy).await;
    cluster.start(0).await;
    cluster.converge().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_one_of_five_dead_an_old_disk_catches_up_and_counts_again() {
    let mut cluster = Cluster::running(5).await;
    let copy = cluster.back_up(1).await;
    cluster.start(1).await;
    cluster.converge().await;
    cluster.stop(0).await;
    let x = cluster.commit(5, 0).await;
    cluster.restore(1, &copy).await;
    cluster.start(1).await;
    cluster.converge().await;
    assert!(cluster.has(1, x));
    cluster.stop(2).await;
    cluster.converge().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_disk_and_two_of_five_that_lag_elect_nobody() {
    let mut cluster = Cluster::running(5).await;
    let copy = cluster.back_up(2).await;
    cluster.start(2).await;
    cluster.converge().await;
    [3, 4].into_iter().for_each(|i| cluster.isolate(i));
    let x = cluster.commit(5, 0).await;
    cluster.restore(2, &copy).await;
    cluster.stop(0).await;
    cluster.stop(1).await;
    cluster.until("a lapse", || [3, 4].map(|i| cluster.term_led_by(i)) == [None; 2]).await;
    cluster.heal();
    cluster.start(2).await;
    cluster.assert_no_leader_among(&[2, 3, 4]).await;
    cluster.start_all().await;
    cluster.converge().await;
    assert!((0..5).all(|i| cluster.has(i, x)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_one_of_three_dead_a_restart_waits_for_the_operator() {
    let mut cluster = Cluster::running(3).await;
    cluster.stop(0).await;
    let last = cluster.commit(1, 0).await;
    cluster.stop(1).await;
    cluster.start(1).await;
    wait_until_waiting(&cluster, 1, Waiting::ForControllers(vec![cluster.address(0)])).await;
    assert_eq!(cluster.status(1).role, Role::Joining);
    cluster.log(1).trust_disk();
    cluster.converge().await;
    assert!(cluster.has(1, last));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_dead_member_is_replaced_at_a_new_address() {
    let mut cluster = Cluster::running(3).await;
    cluster.stop(0).await;
    let new = cluster.add_slot().await;
    cluster.slots[new].config.controllers = [1, 2, new].map(|i| cluster.address(i)).into();
    cluster.start(new).await;
    wait_until_waiting(&cluster, new, Waiting::ToBeAdded).await;
    let (from, to) = (cluster.address(0), cluster.address(new));
    while let Err(error) = cluster.log(cluster.leader().await).replace(&from, &to).await {
        assert!(matches!(error, ReplaceError::NotLeading | ReplaceError::Unreachable(_)));
    }
    cluster.converge().await;
    // The others' lists still name the dead member, and must not make them wait for it.
    cluster.stop_all().await;
    for i in [1, 2, new] {
        cluster.start(i).await;
    }
    cluster.converge().await;
    cluster.stop(1).await;
    cluster.converge().await;
}

/// The leader's answer, once that is certain.
async fn replace(cluster: &Cluster, from: &str, to: &str) -> Result<(), ReplaceError> {
    loop {
        match cluster.log(cluster.leader().await).replace(from, to).await {
            Err(ReplaceError::NotLeading | ReplaceError::Unreachable(_)) => {}
            outcome => return outcome,
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_the_replacement_that_was_made_can_be_repeated() {
    let mut cluster = Cluster::running(3).await;
    cluster.stop(0).await;
    let new = cluster.add_slot().await;
    cluster.slots[new].config.controllers = [1, 2, new].map(|i| cluster.address(i)).into();
    cluster.start(new).await;
    let [dead, member, to] = [0, 1, new].map(|i| cluster.address(i));
    let refusal = |at: &String| Err(ReplaceError::AlreadyMember(at.clone()));
    assert_eq!(replace(&cluster, &dead, &member).await, refusal(&member));
    for _ in 0..2 {
        assert_eq!(replace(&cluster, &dead, &to).await, Ok(()));
    }
    assert_eq!(replace(&cluster, &dead, &member).await, refusal(&member));
    assert_eq!(replace(&cluster, "stranger:1", &to).await, refusal(&to));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lone_member_is_replaced_by_one_that_joins_and_not_by_another_cluster() {
    let mut cluster = Cluster::running(1).await;
    cluster.add_witnesses(3).await;
    let (x, new) = (cluster.commit(5, 0).await, cluster.add_slot().await);
    let (from, to) = (cluster.address(0), cluster.address(new));
    cluster.slots[new].config.controllers = vec![to.clone()];

    let ours = std::mem::take(&mut cluster.history);
    cluster.start(new).await;
    cluster.history = ours;
    cluster.until("another cluster", || cluster.term_led_by(new).is_some()).await;
    assert_eq!(
        cluster.log(0).replace(&from, &to).await,
        Err(ReplaceError::OtherCluster(to.clone()))
    );
    cluster.wipe(new).await;

    cluster.slots[new].config.only_joins = true;
    cluster.start(new).await;
    wait_until_waiting(&cluster, new, Waiting::ToBeAdded).await;
    assert_eq!(replace(&cluster, &from, &to).await, Ok(()));
    cluster.until("it to lead", || cluster.term_led_by(new).is_some()).await;
    cluster.stop(0).await;
    cluster.converge().await;
    assert!(cluster.has(new, x));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_disk_from_an_earlier_cluster_at_the_same_addresses_is_turned_away() {
    let mut cluster = Cluster::running(3).await;
    cluster.commit(10, 0).await;
    let copy = cluster.back_up(0).await;
    for i in 0..3 {
        cluster.wipe(i).await;
    }
    *cluster.history.lock() = Default::default();
    cluster.start_all().await;
    cluster.converge().await;
    cluster.restore(0, &copy).await;
    cluster.start(0).await;
    let failure = cluster.wait_for("a failure", || cluster.slots[0].owner.lock().failure.clone());
    assert!(failure.await.contains("earlier cluster"));
    cluster.commit(1, 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_that_cannot_vote_yet_says_so_from_the_start() {
    let mut cluster = Cluster::running(3).await;
    cluster.isolate(1);
    for is_wiped in [false, true] {
        if is_wiped {
            cluster.wipe(1).await
        } else {
            cluster.stop(1).await
        }
        cluster.start(1).await;
        assert!(cluster.status(1).waiting.is_some());
    }
}
