//! Leaders whose network is slow.

use std::time::{Duration, Instant};

use super::cluster::Cluster;
use super::witnesses::witnessed;
use crate::Timing;
use crate::raft::leadership_transfer::LeadershipTransfer;

async fn slow_leader_is_replaced(cluster: Cluster, delays_ms: [u64; 2]) {
    let (x, slow) = (cluster.commit(1, 0).await, cluster.leader().await);
    let others = cluster.others(slow);
    others.iter().for_each(|&other| cluster.delay(slow, other, delays_ms));
    let successor = || others.iter().copied().find(|&i| cluster.term_led_by(i).is_some());
    let successor = cluster.wait_for(&format!("a successor, at {delays_ms:?}"), successor).await;
    assert!(cluster.has(successor, x));
    cluster.commit(1, 0).await;
    others.iter().for_each(|&other| cluster.delay(slow, other, [0, 0]));
    cluster.converge().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_whose_network_is_slow_gives_way() {
    for delays_ms in [[100, 100], [160, 160], [230, 230], [350, 350], [3000, 3000]] {
        slow_leader_is_replaced(witnessed(3, 3).await, delays_ms).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_whose_network_is_slow_one_way_gives_way() {
    slow_leader_is_replaced(witnessed(3, 0).await, [450, 0]).await;
    slow_leader_is_replaced(witnessed(5, 3).await, [0, 450]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_gives_way_only_to_a_near_quorum_that_can_do_without_it() {
    let cluster = Cluster::running(3).await;
    let membership = cluster.members(0);
    let measured = |round_trips_ms: &[u64], can_succeed: bool| {
        let until = Instant::now() + Duration::from_secs(3600 * u64::from(can_succeed));
        let mut transfer = LeadershipTransfer::default();
        for &ms in round_trips_ms.iter().cycle().take(9) {
            transfer.on_round_trip(Duration::from_millis(ms), Some(until));
        }
        transfer
    };
    for (own, theirs, can_succeed, followers, gives_way) in [
        (&[460][..], &[1][..], true, 2, true),
        (&[460], &[1], false, 2, false),
        (&[460], &[1], true, 1, false),
        (&[120], &[1], true, 2, false),
        (&[1, 1, 900], &[1], true, 2, false),
        (&[900, 900, 1], &[1], true, 2, false),
        (&[200], &[90], true, 2, false),
        (&[200], &[1, 1, 200], true, 2, false),
    ] {
        let (mut leader, follower) = (measured(own, true), measured(theirs, can_succeed));
        for id in membership.voter_ids().take(followers) {
            leader.on_complaint(id, follower.complaint(0));
        }
        leader.give_way_if_distant(7, &membership, Timing::default());
        assert_eq!(leader.is_silent(7), gives_way, "{own:?} and {theirs:?}");
        assert!(!leader.is_silent(8));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn followers_that_cannot_reach_each_other_do_not_offer_to_succeed() {
    for size in [3, 5] {
        let mut cluster = witnessed(size, 3).await;
        let logs: Vec<_> = (0..size).map(|i| cluster.log(i)).collect();
        let offer = |i: usize| logs[i].member.transfer.lock().complaint(0).distance;
        // Any member that follows will do, since a busy host may change the leader.
        let found = || (0..size).find(|&i| cluster.term_led_by(i).is_none() && offer(i).is_some());
        let follower = cluster.wait_for("an offer", found).await;
        let leader = cluster.leader().await;
        let other = cluster.others(follower).into_iter().find(|&i| i != leader).unwrap();
        cluster.cut(follower, other);
        cluster.until("the offer to lapse", || offer(follower).is_none()).await;
    }
}
