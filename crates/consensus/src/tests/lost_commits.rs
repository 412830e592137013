//! Commits that only the witnesses, or only other members, still know of.

use openraft::EntryPayload;
use openraft::raft::AppendEntriesRequest;

use super::cluster::{A_WHILE, Cluster};
use super::disks::forget_a_commit;
use super::node::Node;
use super::witnesses::{wait_for_reason, witnessed};
use crate::raft::messages::{Message, Request};
use crate::raft::types::{Entry, Record, Vote};
use crate::rejoin::CatchUpPoint;
use crate::{LogId, Role};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_log_waits_for_a_witness_although_another_node_is_up() {
    let mut cluster = witnessed(1, 1).await;
    let copy = cluster.back_up(0).await;
    cluster.start(0).await;
    cluster.commit(1, 0).await;
    cluster.witnesses[0].stop();
    let mut stranger = cluster.witnesses[0].config.clone();
    (stranger.machine, stranger.file) = ("stranger".into(), stranger.file.with_extension("new"));
    cluster.witnesses.push(Node::running(stranger));
    cluster.restore(0, &copy).await;
    cluster.slots[0].config.timing.failure = A_WHILE / 3;
    cluster.start(0).await;
    cluster.assert_no_leader_among(&[0]).await;
    wait_for_reason(&cluster, &[0], |it| it.to_string().contains("--trust-disk")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn members_restart_in_turn_with_no_node_and_together_with_one_witness_of_three() {
    let mut cluster = witnessed(3, 3).await;
    cluster.witnesses.iter_mut().for_each(Node::stop);
    cluster.stop(0).await;
    cluster.start(0).await;
    cluster.converge().await;
    cluster.stop_all().await;
    cluster.witnesses[0].start();
    cluster.start_all().await;
    cluster.converge().await;
}

/// A member that is trusted, and that no witness reaches, votes like one whose memory is old too.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_voter_that_has_forgotten_a_commit_unawares_elects_nobody_without_it() {
    let mut cluster = witnessed(3, 1).await;
    let (_, b, c, x) = forget_a_commit(&mut cluster).await;
    cluster.witnesses[0].forget_what_is_committed();
    cluster.deafen_to_witnesses(b);
    cluster.start(b).await;
    cluster.log(b).trust_disk();
    cluster.until("it to take part", || cluster.log(b).member.raft().is_some()).await;
    // It would lead without the witnesses, which a resumed member has no leave to do.
    cluster.log(b).member.disk_trusted.store(false, std::sync::atomic::Ordering::Relaxed);
    cluster.assert_no_leader_among(&[b, c]).await;
    cluster.heal();
    cluster.converge().await;
    assert!((0..3).all(|i| cluster.has(i, x)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_that_is_shown_entries_which_it_has_forgotten_writing_copies_the_log_again() {
    let mut cluster = witnessed(3, 1).await;
    let a = cluster.leader().await;
    let (member, other) = (cluster.log(a).member, cluster.log(cluster.others(a)[0]).member);
    let (mut history, raft_term) = (member.history(), member.last_log_id().unwrap().leader_id.term);
    history.extend(LogId::new_term_index(raft_term + 99, 9999), Some(member.leadership.run()));
    let vote = openraft::raft::VoteRequest::new(Vote::new(raft_term, other.id()), None);
    let (to, founding) = (member.id(), member.founding().unwrap());
    let message = Message::PreVote(vote).into();
    let request = Request::Raft { to, founding, history, follows: None, message };
    _ = other.dialer.link(&cluster.address(a)).call::<u8>(&request).await;
    cluster.until("it to stop", || cluster.status(a).role == Role::Stopped).await;
    cluster.stop(a).await;
    cluster.start(a).await;
    cluster.converge().await;
    assert_ne!(cluster.log(a).member.id(), to);
}

/// Gives `holders` the next entry of the leader `a` behind its back, as if it had written that after
/// a snapshot of its memory, and had then been resumed from the snapshot.
async fn forget_an_entry(cluster: &Cluster, a: usize, holders: &[usize]) -> LogId {
    let member = cluster.log(a).member;
    let (last, term) = (member.last_log_id().unwrap(), cluster.term_led_by(a).unwrap());
    let log_id = LogId::new_term_index(last.leader_id.term, last.index() + 1);
    let command = ((term, cluster.slots[a].owner.lock().proposed), "forgotten");
    let bytes = postcard::to_stdvec(&command).unwrap().into();
    let entry = Entry { log_id, payload: EntryPayload::Normal(Record::Command { term, bytes }) };
    for &holder in holders {
        let message = Box::new(Message::Append(AppendEntriesRequest {
            vote: Vote::new_committed(last.leader_id.term, member.id()),
            prev_log_id: Some(last),
            entries: vec![entry.clone()],
            leader_commit: None,
        }));
        let (to, founding) = (cluster.log(holder).member.id(), member.founding().unwrap());
        let request =
            Request::Raft { to, founding, history: member.history(), follows: None, message };
        _ = member.dialer.link(&cluster.address(holder)).call::<u8>(&request).await;
        assert!(cluster.log(holder).member.last_log_id() >= Some(log_id));
    }
    log_id
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_that_writes_another_command_in_place_of_a_forgotten_one_copies_the_log_again() {
    for is_replaced_first in [false, true] {
        let mut cluster = witnessed(3, 1).await;
        cluster.converge().await;
        let a = cluster.leader().await;
        let (others, id) = (cluster.others(a), cluster.log(a).member.id());
        forget_an_entry(&cluster, a, &others).await;
        if is_replaced_first {
            cluster.isolate(a);
        }
        let second = cluster.propose(a, 0).unwrap();
        if is_replaced_first {
            let is_replaced = || others.iter().any(|&i| cluster.term_led_by(i).is_some());
            cluster.until("another leader", is_replaced).await;
            cluster.heal();
        }
        let has_stopped = || cluster.status(a).role == Role::Stopped;
        cluster.until("its fate", || has_stopped() || cluster.has(a, second)).await;
        assert!(!cluster.has(a, second), "two members have applied different commands");
        cluster.stop(a).await;
        cluster.start(a).await;
        cluster.converge().await;
        assert_ne!(cluster.log(a).member.id(), id);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "a known issue, which testing/known_issues runs"]
async fn a_forgotten_commit_is_not_replaced_while_its_holder_is_away() {
    let mut cluster = witnessed(3, 1).await;
    cluster.converge().await;
    let a = cluster.leader().await;
    let b = cluster.others(a)[0];
    let log_id = forget_an_entry(&cluster, a, &[b]).await;
    cluster.isolate(a);
    cluster.isolate(b);
    let second = cluster.propose(a, 0).unwrap();
    cluster.until("the second entry", || cluster.log(a).member.last_log_id() >= Some(log_id)).await;
    // The witness had recorded the first, and the leader only now hears of that.
    let (holder, raft_term) = (cluster.log(b).member, log_id.leader_id.term);
    let query = holder.witness_query(CatchUpPoint { raft_term, last_log_id: Some(log_id) }, None);
    let witnesses = holder.witness_lists().ids();
    assert!(!holder.witnesses.gather(&witnesses, query.unwrap(), 10 * A_WHILE).await.is_empty());
    cluster.heal();
    cluster.isolate(b);
    let has_stopped = || cluster.status(a).role == Role::Stopped;
    cluster.until("its fate", || has_stopped() || cluster.has(a, second)).await;
    assert!(!cluster.has(a, second), "another command was committed in its place");
}
