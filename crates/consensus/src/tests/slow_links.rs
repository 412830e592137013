//! Leaders whose network is slow.

use std::time::{Duration, Instant};

use super::cluster::{A_WHILE, Cluster};
use super::witnesses::witnessed;
use crate::raft::leadership_transfer::LeadershipTransfer;
use crate::raft::messages::Request;
use crate::{RunId, Timing};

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

fn delay_links(cluster: &Cluster, members: &[usize], ms: u64) {
    for &a in members {
        cluster.others(a).into_iter().for_each(|b| cluster.delay(a, b, [ms, ms]));
    }
}

/// Waits for the old lease to run out, and then for a confirmation and a commit. Returns the leader.
async fn is_served(cluster: &Cluster) -> usize {
    tokio::time::sleep(A_WHILE).await;
    let began = Instant::now();
    loop {
        cluster.commit(1, 0).await;
        let leader = cluster.leader().await;
        if let Some(term) = cluster.term_led_by(leader)
            && cluster.log(leader).confirm(term).await
        {
            return leader;
        }
        assert!(began.elapsed() < Duration::from_secs(90), "no leader was confirmed");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn members_that_are_all_far_apart_lead_and_elect() {
    let case = async |size: usize, ms: u64| {
        let mut cluster = witnessed(size, 3).await;
        delay_links(&cluster, &cluster.up(), ms);
        let leader = is_served(&cluster).await;
        cluster.stop(leader).await;
        is_served(&cluster).await;
    };
    tokio::join!(case(3, 100), case(3, 230), case(5, 160));
}

/// A dial takes three round trips, which is longer than any one call waits for it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_that_takes_seconds_to_dial_is_reached_by_a_later_call() {
    let cluster = Cluster::running(3).await;
    cluster.delay(0, 1, [600, 600]);
    let (dialer, began) = (cluster.log(0).member.dialer.clone(), Instant::now());
    while dialer.link(&cluster.address(1)).call::<RunId>(&Request::Run).await.is_err() {
        assert!(began.elapsed() < Duration::from_secs(90), "it was never reached");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_slow_member_that_every_quorum_needs_stops_nothing() {
    let case = async |is_leader_slow: bool, fault: &str| {
        let mut cluster = witnessed(3, 3).await;
        let leader = cluster.leader().await;
        let slow = if is_leader_slow { leader } else { cluster.others(leader)[0] };
        let near = cluster.others(slow);
        if fault == "witnesses" {
            cluster.witnesses.iter_mut().for_each(|it| it.stop());
            cluster.commit(1, 0).await;
        }
        delay_links(&cluster, &[slow], 230);
        match fault {
            "down" => cluster.stop(if is_leader_slow { near[0] } else { leader }).await,
            "cut" => cluster.cut(near[0], near[1]),
            _ if is_leader_slow => {}
            _ => {
                cluster.isolate(leader);
                tokio::time::sleep(A_WHILE).await;
                cluster.heal();
            }
        }
        is_served(&cluster).await;
    };
    let both = async |fault| tokio::join!(case(true, fault), case(false, fault));
    tokio::join!(both("down"), both("cut"), both("witnesses"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_far_leader_that_is_cut_off_neither_confirms_nor_commits() {
    let mut cluster = witnessed(3, 3).await;
    delay_links(&cluster, &cluster.up(), 230);
    let old = is_served(&cluster).await;
    let term = cluster.term_led_by(old).unwrap_or(0);
    cluster.isolate(old);
    let doomed = cluster.propose(old, 0);
    assert!(!cluster.log(old).confirm(term).await);
    cluster.until("it to give up", || cluster.term_led_by(old).is_none()).await;
    cluster.commit(1, 0).await;
    cluster.heal();
    cluster.converge().await;
    assert!(doomed.is_none_or(|doomed| !cluster.has(old, doomed)));
}

#[test]
fn a_far_leader_has_longer_before_it_hands_over() {
    let (timing, far) = (Timing::default(), Duration::from_millis(460));
    let grace = |round_trip| {
        let mut transfer = LeadershipTransfer::default();
        (0..9).for_each(|_| transfer.on_round_trip(round_trip, None));
        transfer.grace(timing)
    };
    assert!(grace(far) > timing.failure + 10 * far);
    assert_eq!([grace(Duration::ZERO), grace(Duration::MAX)], [timing.failure; 2]);
}
