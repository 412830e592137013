//! Holds back each vote and acknowledgement from Raft until forgetting it could be detected.
//!
//! A promise is *certified* in one of two ways. Either every voter has made it, so that any
//! majority of them includes one that remembers. Or a quorum of witnesses has recorded it, and the
//! member that made it has afterwards shown that it has not restarted in between. To Raft, a promise
//! that is never certified is a lost message. `journal/witnesses.md` has the argument.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::member::Member;
use crate::raft::link::{DISK_TIMEOUT, Link};
use crate::raft::messages::Request;
use crate::rejoin::{Certificate, Promise, Tally, VoterSet};
use crate::{MemberId, RunId, Waiting};

const RETRY: Duration = Duration::from_millis(20);

/// The promises that this member has received as a candidate or as the leader.
pub(crate) struct Certifier {
    member: Arc<Member>,
    tally: watch::Sender<Tally>,
    /// Since when the witnesses have been asked to record a promise, and which.
    recording: Mutex<Option<(Instant, Promise)>>,
}

impl Certifier {
    pub fn new(member: Arc<Member>) -> Self {
        Self { member, tally: Default::default(), recording: Mutex::default() }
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
        let (lapse, membership) = (self.member.config.timing.lapse(), self.member.membership());
        let (_, promise) = self.recording.lock().filter(|(since, _)| since.elapsed() >= lapse)?;
        let lagging = self.look(|tally, voter_set| tally.lagging(promise, voter_set));
        let addresses = lagging.iter().filter_map(|id| Some(membership.get_node(id)?.addr.clone()));
        // A machine that has lost power still seems connected, but answers no pings.
        let machines = self.member.witness_lists().absent_machines(|id| {
            self.member.witnesses.last_answer(id).is_some_and(|(_, at)| at.elapsed() < lapse)
        });
        Some(Waiting::ToRecord { controllers: addresses.collect(), machines })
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
        if self.tally.borrow().is_certified(from, promise) || self.member.witness_lists().is_empty()
        {
            return Ok(());
        }
        let certificate =
            self.wait_for(|tally, voter_set| tally.certificate(from, run, promise, voter_set));
        let reach = match timeout(2 * DISK_TIMEOUT, certificate).await? {
            Certificate::Unanimous(reach) => reach,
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

    /// Has the witnesses record every promise that a quorum has made, and some voter has not.
    pub async fn keep_recording(&self) -> Infallible {
        loop {
            let (promise, was_lagging) = self.wait_for(Tally::unrecorded).await;
            if !was_lagging {
                // Usually the last voter is only a moment behind, and witnesses are not needed.
                let caught_up = self.wait_for(|tally, voter_set| {
                    (tally.unanimous(voter_set) >= Some(promise)).then_some(())
                });
                if timeout(self.member.config.timing.straggler(), caught_up).await.is_ok() {
                    continue;
                }
            }
            let (since, mut logged) = (Instant::now(), None);
            while let Some((promise, _)) = self.look(Tally::unrecorded) {
                *self.recording.lock() = Some((since, promise));
                if self.record(promise).await {
                    self.tally.send_modify(|tally| tally.on_recorded(promise));
                    break;
                }
                if let Some(waiting) = self.stall().filter(|it| Some(it) != logged.as_ref()) {
                    tracing::warn!("{}", logged.insert(waiting));
                }
                sleep(RETRY).await;
            }
            *self.recording.lock() = None;
        }
    }

    async fn record(&self, promise: Promise) -> bool {
        let (lists, pool) = (self.member.witness_lists(), &self.member.witnesses);
        let Some(query) = self.member.witness_query(promise) else { return false };
        let is_vote = promise.last_log_id.is_none();
        let lagging = || self.look(|tally, voter_set| tally.lagging(promise, voter_set));
        let can_record =
            lists.may_leave_out(&lagging()) && lists.is_write_quorum(|id| pool.is_connected(id));
        self.member.is_recording_election.store(is_vote && can_record, Ordering::Relaxed);
        let is_recorded = can_record && pool.record(&lists, query).await;
        self.member.is_recording_election.store(false, Ordering::Relaxed);
        // Wiped voters do not count as lagging. Such a voter is the one whose loss the cluster allows
        // for, so if every other voter has made the promise, no witness is needed.
        is_recorded || lagging().is_empty() || self.member.disk_trusted.load(Ordering::Relaxed)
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
            if let Some(found) = self.look(&find) {
                return found;
            }
            // Only the leader's own syncs can change the outcome, so a follower's do not wake it.
            let is_current = tally.borrow().raft_term() == self.member.store.raft_term();
            tokio::select! {
                _ = tally.changed() => {}
                Ok(()) = durable.changed(), if is_current => {}
            }
        }
    }
}
