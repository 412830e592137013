//! Failover, restarts and compaction, with intact disks.

use super::cluster::Cluster;
use crate::{COMMAND_BYTES_MAX, Compaction, ProposeError, Role};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commands_survive_a_restart_of_every_member() {
    for size in [1, 3, 5] {
        let mut cluster = Cluster::running(size).await;
        let last = cluster.commit(2000, 100).await;
        cluster.stop_all().await;
        cluster.start_all().await;
        cluster.converge().await;
        assert!((0..size).all(|i| cluster.has(i, last)));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_minority_of_leaders_can_die_and_return() {
    for size in [3, 5] {
        let mut cluster = Cluster::running(size).await;
        for _ in 0..size / 2 {
            let last = cluster.commit(50, 10).await;
            cluster.stop(cluster.leader().await).await;
            assert!(cluster.has(cluster.leader().await, last));
        }
        cluster.start_all().await;
        cluster.converge().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_deposed_leader_neither_confirms_nor_commits() {
    let mut cluster = Cluster::running(3).await;
    let (old, term) = loop {
        let leader = cluster.leader().await;
        match cluster.term_led_by(leader) {
            Some(term) if cluster.log(leader).confirm(term).await => break (leader, term),
            _ => {}
        }
    };
    assert!(!cluster.log(old).confirm(term + 1).await);
    cluster.isolate(old);
    let doomed = cluster.propose(old, 0);
    assert!(!cluster.log(old).confirm(term).await);
    cluster.until("it to give up", || cluster.term_led_by(old).is_none()).await;
    assert_eq!(cluster.log(old).propose(term, vec![]), Err(ProposeError::NotLeading));
    assert!(cluster.commit(1, 0).await.0 > term);
    cluster.heal();
    cluster.converge().await;
    assert!(doomed.is_none_or(|doomed| !cluster.has(old, doomed)));
    assert!(!cluster.log(old).confirm(term).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_that_regains_its_quorum_starts_a_new_term_and_leaves_no_gap() {
    let mut cluster = Cluster::running(3).await;
    // Around the lease, Raft refuses some writes although the term goes on.
    for outage_ms in [450, 500, 550, 1000] {
        let (term, _) = cluster.commit(1, 0).await;
        let leader = cluster.leader().await;
        (0..3).for_each(|i| cluster.isolate(i));
        for _ in 0..outage_ms / 10 {
            cluster.propose(leader, 0);
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
        let lapses = outage_ms == 1000;
        cluster.until("a lapse", || !lapses || cluster.term_led_by(leader).is_none()).await;
        cluster.heal();
        assert!(cluster.commit(1, 0).await.0 > term || !lapses);
    }
    cluster.converge().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_refused_command_ends_its_term() {
    let cluster = Cluster::running(1).await;
    let (term, _) = cluster.propose(0, COMMAND_BYTES_MAX).unwrap();
    assert_eq!(cluster.log(0).propose(term, vec![]), Err(ProposeError::NotLeading));
    assert!(cluster.commit(1, 0).await.0 > term);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_far_behind_gets_a_snapshot() {
    let by_entries = Compaction { entries: 20, bytes: u64::MAX };
    let by_bytes = Compaction { entries: u64::MAX, bytes: 100_000 };
    for compaction in [by_entries, by_bytes] {
        let mut cluster = Cluster::plan(3, compaction).await;
        cluster.start_all().await;
        cluster.converge().await;
        let behind = cluster.others(cluster.leader().await)[0];
        cluster.stop(behind).await;
        let purged =
            |i| crate::raft::machine::metrics(cluster.log(i).member.raft().unwrap()).purged;
        while cluster.up().into_iter().any(|i| purged(i).is_none()) {
            cluster.commit(30, 10_000).await;
        }
        cluster.start(behind).await;
        cluster.converge().await;
        assert!(cluster.slots[behind].owner.lock().restores > 0);
        cluster.stop_all().await;
        cluster.start_all().await;
        cluster.converge().await;
        assert!(cluster.slots.iter().all(|slot| slot.owner.lock().restores > 0));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_commands_and_snapshots_get_through() {
    let mut cluster = Cluster::plan(3, Compaction { entries: u64::MAX, bytes: 1 << 20 }).await;
    cluster.start_all().await;
    cluster.slots.iter().for_each(|slot| slot.owner.lock().ballast_bytes = 9 << 20);
    let purged = |i| crate::raft::machine::metrics(cluster.log(i).member.raft().unwrap()).purged;
    cluster.converge().await;
    while (0..3).any(|i| purged(i).is_none()) {
        cluster.commit(1, 16 << 20).await;
        cluster.converge().await;
    }
    cluster.wipe(0).await;
    cluster.start(0).await;
    cluster.converge().await;
    assert!(cluster.slots[0].owner.lock().restores > 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_that_cannot_write_stops_alone() {
    let mut cluster = Cluster::plan(3, Compaction { entries: 50, bytes: u64::MAX }).await;
    cluster.start_all().await;
    cluster.converge().await;
    let broken = cluster.leader().await;
    let draft = cluster.slots[broken].config.dir.join("snapshot.new");
    std::fs::create_dir(&draft).unwrap();
    cluster.commit(100, 0).await;
    cluster.until("a failure", || cluster.slots[broken].owner.lock().failure.is_some()).await;
    assert_eq!(cluster.status(broken).role, Role::Stopped);
    cluster.commit(1, 0).await;
    cluster.stop(broken).await;
    std::fs::remove_dir(draft).unwrap();
    cluster.start(broken).await;
    cluster.converge().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn members_whose_syncs_take_seconds_still_elect_a_leader() {
    let mut cluster = Cluster::running(3).await;
    let last = cluster.commit(5, 0).await;
    cluster.stop_all().await;
    for slot in &cluster.slots {
        std::fs::write(slot.config.dir.join(super::SLOW_DISK), "").unwrap();
    }
    cluster.start_all().await;
    cluster.converge().await;
    cluster.stop(cluster.leader().await).await;
    assert!(cluster.has(cluster.leader().await, last));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replacement_ends_when_its_leader_is_deposed_while_the_successor_copies_the_log() {
    let mut cluster = Cluster::running(3).await;
    let new = cluster.add_slot().await;
    let address = cluster.address(new);
    let outcome = loop {
        let leader = cluster.leader().await;
        let (log, old) = (cluster.log(leader), cluster.address((leader + 1) % 3));
        // Nothing runs at the new address, so it never catches up.
        let timeout = std::time::Duration::from_secs(60);
        let replacing = crate::member::membership::replace_voter(
            &log.member,
            (7.into(), &address),
            &old,
            timeout,
        );
        let mut replacing = std::pin::pin!(replacing);
        let has_learner = || cluster.members(leader).nodes().count() == 4;
        tokio::select! {
            _ = &mut replacing => continue,
            _ = async { cluster.until("a learner", has_learner).await; cluster.commit(1, 0).await } => {}
        }
        let depose = async {
            loop {
                let successor = cluster.log((leader + 2) % 3).member.id();
                _ = log.member.raft().unwrap().trigger().transfer_leader(successor).await;
                tokio::time::sleep(std::time::Duration::from_secs(1)).await;
            }
        };
        tokio::select! {
            outcome = replacing => break outcome,
            () = depose => {}
        }
    };
    assert_eq!(outcome, Err(crate::ReplaceError::NotLeading));
}
