//! Most members, or all of them, come back on old disks.

use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::time::Duration;

use super::cluster::{A_WHILE, Cluster};
use super::disks::wait_until_waiting;
use super::witnesses::{wait_for_reason, witnessed};
use crate::raft::store::SmallFile;
use crate::rejoin::{History, WitnessList};
use crate::witness::WitnessRecord;
use crate::{Compaction, GroupId, LogId, RunId, Waiting, WitnessId, recover};

/// Copies every member's folder, and starts them again.
async fn back_up_all(cluster: &mut Cluster) -> Vec<PathBuf> {
    cluster.stop_all().await;
    let copies = (0..cluster.slots.len()).map(|i| cluster.copy_folder_of(i)).collect();
    cluster.start_all().await;
    cluster.converge().await;
    copies
}

async fn restore(cluster: &mut Cluster, members: &[usize], copies: &[PathBuf]) {
    cluster.stop_all().await;
    for &i in members {
        cluster.restore(i, &copies[i]).await;
    }
}

/// The witnesses' files are copied at the moment of the commit, so they hold only what it waited for.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn copies_from_just_before_a_commit_wait_for_the_intact_member() {
    let mut cluster = witnessed(3, 1).await;
    cluster.converge().await;
    tokio::time::sleep(A_WHILE / 3).await;
    let copies: Vec<_> = (0..3).map(|i| cluster.copy_folder_of(i)).collect();
    let x = cluster.commit(1, 0).await;
    let (intact, file) = (cluster.leader().await, cluster.witnesses[0].back_up());
    let old = cluster.others(intact);
    restore(&mut cluster, &old, &copies).await;
    cluster.witnesses[0].restore(Some(&file));
    cluster.start(old[0]).await;
    cluster.start(old[1]).await;
    cluster.assert_no_leader_among(&old).await;
    cluster.start(intact).await;
    cluster.converge().await;
    assert!((0..3).all(|i| cluster.has(i, x)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lone_member_applies_nothing_while_its_witness_may_be_about_to_answer() {
    let mut cluster = witnessed(1, 1).await;
    cluster.stop(0).await;
    cluster.slots[0].config.timing.failure = Duration::from_secs(60);
    cluster.start(0).await;
    cluster.converge().await;
    cluster.witnesses[0].stop();
    cluster.until("it to hang up", || cluster.log(0).member.witnesses.connected_count() == 0).await;
    let x = cluster.propose(0, 0).unwrap();
    tokio::time::sleep(A_WHILE / 3).await;
    assert!(!cluster.has(0, x));
    cluster.witnesses[0].start();
    cluster.until("the commit", || cluster.has(0, x)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn old_logs_wait_although_no_member_is_absent() {
    let case = async |size: usize, old: &[usize]| {
        let mut cluster = witnessed(size, 4).await;
        let copies = back_up_all(&mut cluster).await;
        let x = cluster.commit(1, 0).await;
        cluster.stop_all().await;
        let intact: Vec<_> = (0..size).map(|i| cluster.copy_folder_of(i)).collect();
        restore(&mut cluster, old, &copies).await;
        for i in old.len()..size {
            cluster.wipe(i).await;
        }
        cluster.slots[0].config.timing.failure = Duration::from_secs(60);
        cluster.start_all().await;
        wait_until_waiting(&cluster, 0, Waiting::ForLostEntries(vec![])).await;
        (0..size).for_each(|i| cluster.log(i).trust_disk());
        cluster.assert_no_leader_among(&cluster.up()).await;
        restore(&mut cluster, &Vec::from_iter(0..size), &intact).await;
        cluster.start_all().await;
        cluster.converge().await;
        assert!(cluster.has(0, x));
    };
    tokio::join!(case(1, &[0]), case(3, &[0, 1]), case(3, &[0, 1, 2]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn all_members_commit_and_restart_while_every_node_is_down() {
    let case = async |size| {
        let mut cluster = witnessed(size, 3).await;
        cluster.witnesses.iter_mut().for_each(|witness| witness.stop());
        cluster.commit(1, 0).await;
        cluster.stop_all().await;
        cluster.start_all_trusted().await;
        let x = cluster.commit(1, 0).await;
        // The nodes return with records that are out of date, and do not object.
        cluster.witnesses.iter_mut().for_each(|witness| witness.start());
        cluster.add_witnesses(1).await;
        cluster.converge().await;
        assert!(cluster.has(0, x));
    };
    tokio::join!(case(1), case(3));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_majority_comes_back_although_the_nodes_stopped_before_the_members() {
    let mut cluster = witnessed(3, 4).await;
    cluster.witnesses.iter_mut().for_each(|witness| witness.stop());
    tokio::time::sleep(cluster.slots[0].config.timing.failure + A_WHILE / 3).await;
    cluster.converge().await;
    cluster.stop_all().await;
    cluster.witnesses.iter_mut().for_each(|witness| witness.start());
    cluster.start(0).await;
    cluster.start(1).await;
    cluster.converge().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_majority_goes_on_without_nodes_that_left_long_ago() {
    let mut cluster = witnessed(3, 3).await;
    cluster.witnesses.drain(..).for_each(|mut witness| witness.stop());
    cluster.stop_all().await;
    for slot in &mut cluster.slots {
        slot.config.timing.failure = Duration::from_millis(20);
    }
    cluster.start_all_trusted().await;
    cluster.converge().await;
    (0..3).for_each(|i| cluster.log(i).member.disk_trusted.store(false, Ordering::Relaxed));
    let is_empty = |i| cluster.log(i).member.witness_lists().is_empty();
    cluster.until("the list to be emptied", || (0..3).all(is_empty)).await;
    cluster.converge().await;
    cluster.stop(0).await;
    cluster.converge().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_witness_that_comes_late_stops_old_logs_until_they_are_recovered_from() {
    let case = async |size| {
        let mut cluster = witnessed(size, 3).await;
        let (all, copies) = (cluster.up(), back_up_all(&mut cluster).await);
        cluster.commit(1, 0).await;
        cluster.witnesses.iter_mut().for_each(|witness| witness.stop());
        restore(&mut cluster, &all, &copies).await;
        *cluster.history.lock() = Default::default();
        cluster.start_all_trusted().await;
        cluster.commit(20, 0).await;
        cluster.witnesses.iter_mut().for_each(|witness| witness.start());
        // The new history is now the longer, and a restart does not make the witnesses accept it.
        let objects = |it: &_| matches!(it, Waiting::Contradicted(_) | Waiting::ForLostEntries(_));
        for _ in 0..2 {
            wait_for_reason(&cluster, &all, objects).await;
            cluster
                .until("a lapse", || all.iter().all(|&i| cluster.term_led_by(i).is_none()))
                .await;
            cluster.stop_all().await;
            cluster.start_all().await;
        }
        cluster.stop_all().await;
        let config = &cluster.slots[0].config;
        let command = postcard::to_stdvec(&(1_000u64, 0u64)).unwrap();
        recover(&config.dir, &config.access, &command, true).await.unwrap();
        for i in 1..size {
            cluster.wipe(i).await;
        }
        *cluster.history.lock() = Default::default();
        cluster.start_all().await;
        cluster.add_witnesses(1).await;
        cluster.converge().await;
    };
    tokio::join!(case(1), case(3));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_logs_that_a_recovery_gave_up_do_not_lead_again() {
    let mut cluster = witnessed(3, 3).await;
    cluster.stop_all().await;
    let given_up: Vec<_> = (0..3).map(|i| cluster.copy_folder_of(i)).collect();
    let recover_from = async |cluster: &mut Cluster, survivor: usize| {
        let config = &cluster.slots[survivor].config;
        let command = postcard::to_stdvec(&(1_000u64, 0u64)).unwrap();
        recover(&config.dir, &config.access, &command, true).await.unwrap();
        for i in cluster.others(survivor) {
            cluster.wipe(i).await;
        }
        *cluster.history.lock() = Default::default();
        cluster.start_all().await;
        cluster.add_witnesses(1).await;
        cluster.converge().await;
    };
    recover_from(&mut cluster, 0).await;
    let x = cluster.commit(1, 0).await;
    cluster.stop_all().await;
    let recovered: Vec<_> = (0..3).map(|i| cluster.copy_folder_of(i)).collect();

    restore(&mut cluster, &[1, 2], &given_up).await;
    (1..3).for_each(|i| cluster.slots[i].config.timing.failure = Duration::from_secs(60));
    cluster.start_all().await;
    let objects = |it: &_| matches!(it, Waiting::Displaced(_));
    wait_for_reason(&cluster, &[1, 2], objects).await;
    cluster.assert_no_leader_among(&[1, 2]).await;
    assert_eq!(cluster.slots[0].owner.lock().failure, None);

    restore(&mut cluster, &[1, 2], &recovered).await;
    (1..3).for_each(|i| cluster.slots[i].config.timing = cluster.slots[0].config.timing);
    cluster.start_all().await;
    cluster.converge().await;
    assert!(cluster.has(1, x));

    // The operator may still prefer the logs that were given up.
    restore(&mut cluster, &[1], &given_up).await;
    recover_from(&mut cluster, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_second_recovery_from_the_same_cluster_gives_up_the_first() {
    let mut cluster = witnessed(3, 3).await;
    cluster.stop_all().await;
    let copy_all =
        |cluster: &mut Cluster| Vec::from_iter((0..3).map(|i| cluster.copy_folder_of(i)));
    let mut logs = vec![copy_all(&mut cluster)];
    let mut last = None;
    // The first goes further, so that its logs do not look old.
    for (survivor, commits) in [(0, 30), (1, 1)] {
        restore(&mut cluster, &[survivor], &logs[0]).await;
        let config = &cluster.slots[survivor].config;
        let command = postcard::to_stdvec(&(1_000u64, 0u64)).unwrap();
        recover(&config.dir, &config.access, &command, true).await.unwrap();
        for i in cluster.others(survivor) {
            cluster.wipe(i).await;
        }
        *cluster.history.lock() = Default::default();
        cluster.start_all().await;
        cluster.add_witnesses(1).await;
        cluster.converge().await;
        last = Some(cluster.commit(commits, 0).await);
        cluster.stop_all().await;
        logs.push(copy_all(&mut cluster));
    }

    let history = std::mem::take(&mut *cluster.history.lock());
    restore(&mut cluster, &[1, 2], &logs[1]).await;
    (1..3).for_each(|i| cluster.slots[i].config.timing.failure = Duration::from_secs(60));
    cluster.start_all().await;
    let objects = |it: &_| matches!(it, Waiting::Displaced(_));
    wait_for_reason(&cluster, &[1, 2], objects).await;
    cluster.assert_no_leader_among(&[1, 2]).await;
    assert_eq!(cluster.slots[0].owner.lock().failure, None);

    restore(&mut cluster, &[1, 2], &logs[2]).await;
    *cluster.history.lock() = history;
    (1..3).for_each(|i| cluster.slots[i].config.timing = cluster.slots[0].config.timing);
    cluster.start_all().await;
    cluster.converge().await;
    assert!(cluster.has(1, last.unwrap()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_votes_of_a_first_recoverys_logs_do_not_turn_a_witness_against_the_second() {
    let mut cluster = witnessed(3, 3).await;
    cluster.stop_all().await;
    let copy_all =
        |cluster: &mut Cluster| Vec::from_iter((0..3).map(|i| cluster.copy_folder_of(i)));
    let (mut logs, mut group_id) = (vec![copy_all(&mut cluster)], GroupId(0));
    // The first has more elections, so that its logs do not look old.
    for (survivor, elections) in [(0, 5), (1, 0)] {
        restore(&mut cluster, &[survivor], &logs[0]).await;
        let config = &cluster.slots[survivor].config;
        let command = postcard::to_stdvec(&(1_000u64, 0u64)).unwrap();
        recover(&config.dir, &config.access, &command, true).await.unwrap();
        for i in cluster.others(survivor) {
            cluster.wipe(i).await;
        }
        *cluster.history.lock() = Default::default();
        cluster.start_all().await;
        cluster.add_witnesses(0).await;
        for _ in 0..elections {
            back_up_all(&mut cluster).await;
        }
        cluster.converge().await;
        group_id = cluster.log(0).member.group_id().unwrap();
        cluster.stop_all().await;
        logs.push(copy_all(&mut cluster));
    }

    // One node is as if it had gone down between the second's election and its first commit.
    let copy = cluster.witnesses[0].config.file.with_extension("copy");
    std::fs::write(&copy, cluster.witnesses[0].back_up()).unwrap();
    let (mut file, found) = SmallFile::open(&copy).unwrap();
    let (id, mut marks): (WitnessId, Vec<(GroupId, WitnessRecord)>) = found.unwrap();
    marks.retain(|(of, _)| *of != group_id);
    marks.push((group_id, WitnessRecord::default()));
    file.write(&(id, marks)).unwrap();
    cluster.witnesses[0].restore(Some(&std::fs::read(&copy).unwrap()));

    let history = std::mem::take(&mut *cluster.history.lock());
    restore(&mut cluster, &[0, 1, 2], &logs[1]).await;
    cluster.start_all().await;
    let objects = |it: &_| matches!(it, Waiting::Displaced(_));
    wait_for_reason(&cluster, &[0, 1, 2], objects).await;
    cluster.assert_no_leader_among(&[0, 1, 2]).await;

    restore(&mut cluster, &[0, 1, 2], &logs[2]).await;
    *cluster.history.lock() = history;
    cluster.start_all().await;
    cluster.until("every node", || cluster.log(0).member.witnesses.connected_count() == 3).await;
    assert_eq!(cluster.log(0).member.objectors(), [""; 0]);
    cluster.converge().await;
}

/// Old logs go on with this many `others` for witnesses, and then the witness that knows better returns.
/// Also returns copies of the intact folders.
async fn go_on_with_other_witnesses(size: usize, others: usize) -> (Cluster, Vec<PathBuf>) {
    let mut cluster = witnessed(size, 1).await;
    let (all, copies) = (cluster.up(), back_up_all(&mut cluster).await);
    cluster.commit(1, 0).await;
    let mut witness = cluster.witnesses.remove(0);
    witness.stop();
    cluster.stop_all().await;
    let intact = all.iter().map(|&i| cluster.copy_folder_of(i)).collect();
    restore(&mut cluster, &all, &copies).await;
    *cluster.history.lock() = Default::default();
    cluster.start_all_trusted().await;
    cluster.commit(20, 0).await;
    if others > 0 {
        cluster.add_witnesses(others).await;
    }
    witness.start();
    cluster.witnesses.push(witness);
    wait_for_reason(&cluster, &all, |it| matches!(it, Waiting::Contradicted(_))).await;
    (cluster, intact)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_late_witness_stops_old_logs_although_the_list_has_no_room_for_it() {
    go_on_with_other_witnesses(1, WitnessList::SIZE_MAX).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_newest_log_can_be_put_back_after_a_late_witness_has_stopped_an_old_one() {
    let (mut cluster, intact) = go_on_with_other_witnesses(1, 0).await;
    // The old log has a later term than the intact one by now, and tries to have it recorded.
    for _ in 0..2 {
        cluster.stop_all().await;
        cluster.start_all().await;
        tokio::time::sleep(A_WHILE / 3).await;
    }
    restore(&mut cluster, &[0], &intact).await;
    *cluster.history.lock() = Default::default();
    cluster.start_all().await;
    cluster.converge().await;
}

/// Members 1 and 2 go on from old copies, with old witnesses, which miss this many `elections`. Then
/// member 0 returns with its intact log. If it has `kept_running`, only Raft's messages can warn it.
async fn return_with_an_intact_log(compaction: Compaction, elections: usize, kept_running: bool) {
    let mut cluster = Cluster::plan(3, compaction).await;
    cluster.start_all().await;
    cluster.add_witnesses(4).await;
    cluster.stop_all().await;
    let witness_copies: Vec<_> = cluster.witnesses.iter().map(|it| it.back_up()).collect();
    let copies = back_up_all(&mut cluster).await;
    for _ in 1..elections {
        back_up_all(&mut cluster).await;
    }
    cluster.converge().await;
    cluster.witnesses.iter_mut().for_each(|witness| witness.stop());
    if kept_running {
        cluster.isolate(0);
        for i in [1, 2] {
            cluster.stop(i).await;
        }
        cluster.until("a lapse", || cluster.term_led_by(0).is_none()).await;
    } else {
        cluster.stop_all().await;
    }
    for i in [1, 2] {
        cluster.restore(i, &copies[i]).await;
    }
    if kept_running {
        cluster.deafen_to_witnesses(0);
    }
    for (witness, copy) in cluster.witnesses.iter_mut().zip(&witness_copies) {
        witness.restore(Some(copy));
    }
    *cluster.history.lock() = Default::default();
    cluster.start(1).await;
    cluster.start(2).await;
    for _ in 0..20 {
        cluster.commit(10, 0).await;
        tokio::time::sleep(Duration::from_millis(30)).await;
    }
    cluster.heal();
    cluster.start_all().await;
    let intact = cluster.log(0).member.last_log_id();
    let is_overwritten = || cluster.log(0).member.last_log_id() != intact;
    let objects = || cluster.status(0).waiting == Some(Waiting::Diverged);
    cluster.until("the leader to reach it", || is_overwritten() || objects()).await;
    cluster.commit(1, 0).await;
    assert!(objects() && !is_overwritten());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_intact_log_is_kept_whatever_its_term_and_although_the_others_have_compacted_theirs() {
    let often = Compaction { entries: 40, bytes: 1 << 20 };
    let cases = [(Compaction::default(), 1), (Compaction::default(), 3), (often, 1)];
    for kept_running in [false, true] {
        let run = |(compaction, elections)| {
            return_with_an_intact_log(compaction, elections, kept_running)
        };
        futures_util::future::join_all(cases.map(run)).await;
    }
}

#[test]
fn a_history_tells_leaders_of_one_term_apart_and_trusts_what_it_has_forgotten() {
    let at = LogId::new_term_index;
    let led_by = |run| {
        let mut history = History::default();
        history.extend(at(1, 2), Some(RunId(run)));
        history.extend(at(1, 9), None);
        history
    };
    let (mut ours, theirs) = (led_by(1), led_by(2));
    let position = theirs.position(at(1, 5)).unwrap();
    assert!(ours.rivals(&theirs) && ours.lacks(position) && !theirs.lacks(position));
    assert_eq!([ours.position(at(1, 1)), ours.position(at(1, 10))], [None; 2]);
    let own = ours.position(at(1, 9)).unwrap();
    for raft_term in 2..1000 {
        ours.extend(at(raft_term, 10 * raft_term), Some(RunId(raft_term)));
        assert!(!ours.lacks(own));
    }
}

/// Only they and two witnesses had the last commit, and all of those are restored. The former leader
/// then renews those witnesses' marks, so nothing shows that they are old.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn copies_from_before_most_voters_were_replaced_wait_and_name_the_remedy() {
    let mut cluster = witnessed(3, 3).await;
    let files: Vec<_> = cluster.witnesses.iter().map(|it| it.back_up()).collect();
    let copies = back_up_all(&mut cluster).await;
    let intact = cluster.leader().await;
    let old = cluster.others(intact);
    for &i in &old {
        cluster.wipe(i).await;
        cluster.start(i).await;
        cluster.converge().await;
        cluster.until("it to vote", || (0..3).all(|i| cluster.log(i).member.is_settled())).await;
    }
    cluster.converge().await;
    cluster.witnesses[2].stop();
    cluster.isolate(intact);
    cluster.until("it to give up", || cluster.term_led_by(intact).is_none()).await;
    let x = cluster.commit(1, 0).await;
    let newest = [cluster.back_up(old[0]).await, cluster.back_up(old[1]).await];
    for (w, &i) in old.iter().enumerate() {
        cluster.restore(i, &copies[i]).await;
        cluster.witnesses[w].restore(Some(&files[w]));
    }
    cluster.witnesses[2].start();
    cluster.heal();
    cluster.start_all().await;
    wait_until_waiting(&cluster, old[0], Waiting::ForLostVoters).await;
    cluster.assert_no_leader_among(&[0, 1, 2]).await;

    cluster.stop_all().await;
    for (&i, folder) in old.iter().zip(&newest) {
        cluster.restore(i, folder).await;
    }
    cluster.start_all().await;
    cluster.converge().await;
    assert!((0..3).all(|i| cluster.has(i, x)));
}
