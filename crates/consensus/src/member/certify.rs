//! Holds back each vote and acknowledgement from Raft until forgetting it could be detected.
//!
//! A promise is *certified* once a quorum of witnesses has recorded it, and the member that made it
//! has afterwards shown that it has not restarted in between. If the witnesses are out of reach, it
//! is enough that every voter has made it, so that any majority of them includes one that remembers.
//! To Raft, a promise that is never certified is a lost message. `journal/witnesses.md` has the argument.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::member::Member;
use crate::raft::link::{DISK_TIMEOUT, Link};
use crate::raft::machine::metrics;
use crate::raft::messages::Request;
use crate::rejoin::{Certificate, Promise, Tally, VoterSet, WitnessList};
use crate::witness::WitnessRecord;
use crate::{LogId, MemberId, RunId, Waiting, WitnessId};

const RETRY: Duration = Duration::from_millis(20);

/// The promises that this member has received as a candidate or as the leader.
pub(crate) struct Certifier {
    member: Arc<Member>,
    tally: watch::Sender<Tally>,
    /// Since when the witnesses have been asked to record a promise, and which.
    recording: Mutex<Option<(Instant, Promise)>>,
    /// The latest promise that counted although no node had recorded it.
    unwitnessed: Mutex<Option<Promise>>,
}

impl Certifier {
    pub fn new(member: Arc<Member>) -> Self {
        let (tally, recording, unwitnessed) = Default::default();
        Self { member, tally, recording, unwitnessed }
    }

    /// Whether some node has recorded all that this member has committed as the leader.
    pub fn is_witnessed(&self) -> bool {
        let mut unwitnessed = self.unwitnessed.lock();
        unwitnessed
            .take_if(|promise| self.is_on_a_node(*promise) && self.member.objectors().is_empty());
        unwitnessed.is_none()
    }

    fn is_on_a_node(&self, promise: Promise) -> bool {
        let marks = self.member.witnesses.marks(self.member.group_id());
        marks.iter().any(|(_, mark)| mark.merge(promise) == *mark)
    }

    pub fn on_promise(&self, from: MemberId, run: RunId, promise: Promise) {
        self.tally.send_if_modified(|tally| {
            let is_news = tally.received_in(from, run) < Some(promise);
            tally.on_promise(from, run, promise);
            is_news
        });
    }

    /// Another identity has answered at the address of `member`.
    pub fn on_wiped(&self, member: MemberId) {
        let raft_term = self.member.store.raft_term();
        self.tally.send_modify(|tally| tally.on_wiped(member, raft_term));
    }

    /// Whom this member waits for, if it has been unable to certify a promise for some time.
    pub fn stall(&self) -> Option<Waiting> {
        let (rivals, objectors) = (self.member.rivals(), self.member.objectors());
        if !rivals.is_empty() {
            return Some(Waiting::Displaced(rivals));
        }
        if !objectors.is_empty() {
            return self.is_followed().then_some(Waiting::Contradicted(objectors));
        }
        let (lapse, membership) = (self.member.config.timing.lapse(), self.member.membership());
        let stalled = self.recording.lock().filter(|(since, _)| since.elapsed() >= lapse);
        let Some((_, promise)) = stalled else {
            let has_no_node = self.member.witnesses.connected_count() == 0 || !self.is_witnessed();
            let is_leader = self.member.leadership.leading().is_some();
            return (is_leader && has_no_node).then_some(Waiting::ForAnyNode);
        };
        let lagging = self.look(|tally, voter_set| tally.lagging(promise, voter_set));
        let addresses = lagging.iter().filter_map(|id| Some(membership.get_node(id)?.addr.clone()));
        // A machine that has lost power still seems connected, but answers no pings.
        let machines = self.member.witness_lists().absent_machines(|id| {
            self.member.witnesses.last_answer(id).is_some_and(|(_, at)| at.elapsed() < lapse)
        });
        let controllers: Vec<_> = addresses.collect();
        // If every voter has made the promise, the wait ends by itself.
        (!controllers.is_empty()).then_some(Waiting::ToRecord { controllers, machines })
    }

    /// Whether a quorum follows this member, or has just voted for it.
    fn is_followed(&self) -> bool {
        let vote = Promise { raft_term: self.member.store.raft_term(), last_log_id: None };
        self.recording.lock().is_some_and(|(_, promise)| promise == vote)
            || self.member.raft().is_some_and(|raft| self.member.has_quorum(&metrics(raft)))
    }

    /// Returns once Raft may count `promise`, which was made by this `run` of the member `from` at
    /// the other end of `link`. Fails if that run has ended, or the term has.
    pub async fn certify(
        &self,
        link: &mut Link,
        from: MemberId,
        run: RunId,
        promise: Promise,
    ) -> io::Result<()> {
        if self.tally.borrow().is_certified(from, promise) {
            return Ok(());
        }
        let certificate = self.wait_for(|tally, _| tally.certificate(from, run, promise));
        let reach = match timeout(2 * DISK_TIMEOUT, certificate).await? {
            // Had it restarted before the mark was recorded, it could have missed the mark.
            Certificate::Witnessed(reach) if link.call::<RunId>(&Request::Run).await? == run => {
                reach
            }
            _ => return Err(io::Error::other("the term is over, or the member has restarted")),
        };
        self.tally.send_if_modified(|tally| {
            tally.on_certified(from, reach);
            false
        });
        Ok(())
    }

    /// Has the witnesses record every promise that a quorum has made, and tells `recorded` of its entry.
    pub async fn keep_recording(&self, recorded: watch::Sender<Option<LogId>>) -> Infallible {
        loop {
            let (mut promise, was_lagging) = self.wait_for(Tally::unrecorded).await;
            if !was_lagging && !self.member.witness_lists().is_empty() {
                // Usually the last voter is only a moment behind, and then the witnesses can be told
                // at once that the entry is committed.
                let caught_up = self.wait_for(|tally, voter_set| {
                    tally.unanimous(voter_set).filter(|unanimous| *unanimous >= promise)
                });
                let straggler = self.member.config.timing.straggler();
                promise = timeout(straggler, caught_up).await.unwrap_or(promise);
            }
            let (since, mut logged) = (Instant::now(), None);
            loop {
                *self.recording.lock() = Some((since, promise));
                if self.record(promise).await {
                    *self.unwitnessed.lock() = Some(promise).filter(|it| !self.is_on_a_node(*it));
                    self.tally.send_modify(|tally| tally.on_recorded(promise));
                    recorded.send_modify(|last| *last = promise.last_log_id.max(*last));
                    break;
                }
                if let Some(waiting) = self.stall().filter(|it| Some(it) != logged.as_ref()) {
                    tracing::warn!("{}", logged.insert(waiting));
                }
                // Within a term the goal stays, or slow witnesses would never reach it.
                match self.look(Tally::unrecorded) {
                    Some((next, _)) if next.raft_term > promise.raft_term => promise = next,
                    Some(_) => {}
                    None => break,
                }
            }
            *self.recording.lock() = None;
            self.member.is_recording_election.store(false, Ordering::Relaxed);
        }
    }

    /// Asks the witnesses to record `promise`. Returns whether it may count within a moment.
    async fn record(&self, promise: Promise) -> bool {
        let (lists, pool) = (self.member.witness_lists(), &self.member.witnesses);
        let (unanimous, lagging) = self.look(|tally, voter_set| {
            (tally.unanimous(voter_set), tally.lagging(promise, voter_set))
        });
        // An entry that every voter holds is as good as committed.
        let committed = unanimous.and_then(|it| it.last_log_id).max(self.member.store.committed());
        let committed = committed.min(promise.last_log_id);
        let Some(query) = self.member.witness_query(promise, committed) else { return false };
        let (listed, record) = (lists.ids(), query.record);
        let is_in_reach = |id| pool.is_connected(id) && pool.may_answer(id);
        let mut asked = listed.clone();
        if listed.is_empty() || !lists.is_write_quorum(is_in_reach) {
            // Any other node is better than none.
            asked.extend(pool.candidates(&listed, WitnessList::SIZE_MAX));
        }
        let may_leave_out = lists.may_leave_out(&lagging);
        // Wiped voters do not count as lagging. Such a voter is the one whose loss the cluster allows
        // for, so if every other voter has made the promise, it can do without witnesses.
        let needs_no_quorum =
            lagging.is_empty() || self.member.disk_trusted.load(Ordering::Relaxed);
        let is_enough = || {
            let has_quorum =
                may_leave_out && lists.is_write_quorum(|id| pool.has_recorded(id, record));
            has_quorum && !listed.is_empty()
                || (has_quorum || needs_no_quorum) && !self.awaits_any(&asked, record)
        };
        let can_record = may_leave_out
            && (needs_no_quorum || lists.is_write_quorum(|id| pool.is_connected(id)))
            && self.member.objectors().is_empty();
        let is_vote = promise.last_log_id.is_none();
        self.member.is_recording_election.store(is_vote && can_record, Ordering::Relaxed);
        // A node that took the commits of a displaced log would object to the right one.
        if (may_leave_out || needs_no_quorum) && self.member.rivals().is_empty() {
            pool.ask(&asked, query);
        }
        let answered = async {
            loop {
                let change = pool.next_change();
                if is_enough() && self.member.objectors().is_empty() {
                    return;
                }
                change.await;
            }
        };
        timeout(RETRY, answered).await.is_ok()
    }

    /// Whether one of the nodes `asked` lacks `record`, and may yet take it.
    fn awaits_any(&self, asked: &[WitnessId], record: WitnessRecord) -> bool {
        let pool = &self.member.witnesses;
        asked.iter().any(|&id| !pool.has_recorded(id, record) && pool.may_answer(id))
    }

    fn look<T>(&self, look: impl Fn(&Tally, &VoterSet) -> T) -> T {
        let (membership, durable) =
            (self.member.membership(), *self.member.store.durable().borrow());
        let (own_id, tally) = (self.member.id(), self.tally.borrow());
        look(&tally, &tally.voter_set(membership, own_id, durable))
    }

    async fn wait_for<T>(&self, find: impl Fn(&Tally, &VoterSet) -> Option<T>) -> T {
        let (mut tally, mut durable) = (self.tally.subscribe(), self.member.store.durable());
        loop {
            // Only the leader's own syncs can change the outcome, so a follower's do not wake it.
            let is_current = tally.borrow().raft_term() == self.member.store.raft_term();
            // A lone voter receives no promises, so only its own entries show its term.
            let membership = self.member.membership();
            let is_lone = membership.voter_ids().eq([self.member.id()]);
            // The successor of a lone voter becomes one itself.
            let may_be_lone = membership.voter_ids().count() < 3;
            if let Some(own) = durable.borrow_and_update().filter(|_| is_lone) {
                self.tally.send_if_modified(|tally| {
                    tally.enter(own.leader_id.term);
                    false
                });
            }
            if let Some(found) = self.look(&find) {
                return found;
            }
            tokio::select! {
                _ = tally.changed() => {}
                Ok(()) = durable.changed(), if is_current || may_be_lone => {}
            }
        }
    }
}
