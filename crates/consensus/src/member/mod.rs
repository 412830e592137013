//! One member's shared state, and the tasks that apply the rules of `rejoin` to `raft`.
//!
//! - `run`: starts the others, and follows Raft's state.
//! - `admit`, `found`, `mark`, `membership`, `recover`, `tail`: from start-up to being a voter.
//! - `network`, `server`, `certify`: Raft's messages, held back until they may count.
//! - `selection`, `peer_liveness`: the leader's choice of witnesses.
//! - `distance`: how far a quorum is, for a leader on a slow network to give way.
//! - `slow_links`: electing and leading where every quorum is slow.

mod admit;
pub(crate) mod certify;
mod distance;
mod found;
mod mark;
pub(crate) mod membership;
mod network;
mod peer_liveness;
pub(crate) mod recover;
pub(crate) mod run;
mod selection;
pub(crate) mod server;
mod slow_links;
mod tail;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use openraft::Instant as _;
use parking_lot::Mutex;

use crate::error::Fault;
use crate::raft::leadership::{Leadership, Sighting};
use crate::raft::leadership_transfer::LeadershipTransfer;
use crate::raft::link::Dialer;
use crate::raft::machine::{Applied, Raft, metrics};
use crate::raft::messages::Message;
use crate::raft::store;
use crate::raft::store::{Identity, LogStore, Snapshots};
use crate::raft::types::Metrics;
use crate::rejoin::{CatchUpPoint, Founding, History, Position, Report, WitnessLists};
use crate::witness::{WitnessPool, WitnessQuery, WitnessRecord};
use crate::{Address, Config, GroupId, LogId, MemberId, Membership, Role, Status, Waiting};

pub(crate) struct Member {
    pub config: Config,
    store: LogStore,
    snapshots: Arc<Snapshots>,
    pub leadership: Arc<Leadership>,
    pub dialer: Dialer,
    /// It has the votes, and waits only for the witnesses' disks. Another election would have to
    /// wait as long, so starting one could go on for ever.
    is_recording_election: AtomicBool,
    pub witnesses: WitnessPool,
    /// What each other controller has last said of its group. It stays true when that one has gone.
    peer_groups: Mutex<BTreeMap<Address, Option<Founding>>>,
    answers: slow_links::Answers,
    applied: Arc<Applied>,
    pub transfer: Mutex<LeadershipTransfer>,
    /// This member helps to elect nobody, itself included, whose log ends below this.
    catch_up_point: Mutex<Option<LogId>>,
    pub disk_trusted: AtomicBool,
    membership_change: tokio::sync::Mutex<()>,
    /// Unset until this member is admitted; until then it only gives reports.
    raft: OnceLock<Raft>,
    waiting: Mutex<Option<Waiting>>,
    /// Its identity was drawn in this run, so it has no past to forget.
    newborn: bool,
    has_damaged_log: bool,
    /// The group that the cluster's folder named when this member started.
    marked_group: Option<Founding>,
    /// Another log has entries that this run wrote, and does not remember.
    pub has_lost_memory: AtomicBool,
}

impl Member {
    pub fn new(
        config: Config,
        store: LogStore,
        snapshots: Arc<Snapshots>,
        leadership: Leadership,
    ) -> Self {
        let stored = store.identity();
        let blank = store.raft_term() == 0 && store.last_log_id().is_none();
        // A group id with nothing to show for it is left from a founding that was cut short.
        let id = stored.map_or_else(MemberId::random, |identity| identity.id);
        store.update_identity(id, |founding| founding.filter(|_| !blank));
        Self {
            has_damaged_log: store::folder::has_damaged_log(&config.dir),
            marked_group: mark::read(&config),
            dialer: Dialer::new(config.access.clone()),
            witnesses: WitnessPool::new(config.timing.failure),
            config,
            store,
            snapshots,
            leadership: Arc::new(leadership),
            is_recording_election: AtomicBool::new(false),
            peer_groups: Mutex::default(),
            answers: Default::default(),
            applied: Arc::default(),
            transfer: Mutex::default(),
            catch_up_point: Mutex::default(),
            disk_trusted: AtomicBool::new(false),
            membership_change: tokio::sync::Mutex::default(),
            raft: OnceLock::new(),
            waiting: Mutex::default(),
            newborn: stored.is_none(),
            has_lost_memory: AtomicBool::new(false),
        }
    }

    /// Stops Raft and releases the folder.
    pub async fn close(&self) {
        self.leadership.resign();
        if let Some(raft) = self.raft() {
            let _ = raft.shutdown().await;
        }
        self.snapshots.close().await;
        self.store.close().await;
    }

    /// Whether Raft leads here, and a quorum has answered lately.
    fn has_quorum(&self, metrics: &Metrics) -> bool {
        let lapse = self.config.timing.lapse();
        let alone = metrics.membership_config.voter_ids().eq([metrics.id]);
        let answered = metrics.last_quorum_acked.is_some_and(|at| at.elapsed() < lapse);
        metrics.state.is_leader() && (alone || answered)
    }

    fn sighting(&self, metrics: &Metrics) -> Sighting {
        let lapse = self.config.timing.lapse();
        if metrics.state.is_leader() {
            let has_quorum = self.has_quorum(metrics) && self.objectors().is_empty();
            return Sighting::Me { raft_term: metrics.current_term, has_quorum };
        }
        let heard = metrics.last_leader_contact.is_some_and(|at| at.elapsed() < lapse);
        let leader = metrics.current_leader.filter(|leader| heard && *leader != metrics.id);
        let node = leader.and_then(|leader| metrics.membership_config.get_node(&leader));
        Sighting::Other(node.map(|node| node.addr.clone()))
    }

    pub fn current_sighting(&self) -> Sighting {
        self.raft().map_or(Sighting::Other(None), |raft| self.sighting(&metrics(raft)))
    }

    pub fn raft(&self) -> Option<&Raft> {
        self.raft.get()
    }

    fn identity(&self) -> Identity {
        self.store.identity().expect("set when the member was made")
    }

    pub fn id(&self) -> MemberId {
        self.identity().id
    }

    pub fn group_id(&self) -> Option<GroupId> {
        self.identity().group_id
    }

    pub fn founding(&self) -> Option<Founding> {
        self.store.founding()
    }

    /// Joins this group if this member is blank. Returns whether it is in that group now.
    pub fn adopt(&self, founding: Founding) -> bool {
        if self.group_id().is_none() {
            self.store.update_identity(self.id(), |latest| latest.or(Some(founding)));
        }
        self.group_id() == Some(founding.group_id)
    }

    /// Remembers to which group, if any, the controller at `address` has said that it belongs.
    fn note_peer(&self, address: Address, founding: Option<Founding>) {
        self.peer_groups.lock().insert(address, founding);
    }

    /// The controllers, nodes' machines and folder that know of a log which this one must not
    /// replace. While there are any, this member does not lead.
    pub fn rivals(&self) -> Vec<String> {
        let Some(ours) = self.founding() else { return Vec::new() };
        let peers = self.peer_groups.lock();
        let better = peers.iter().filter(|(_, it)| it.is_some_and(|it| it.outranks(ours)));
        let machines = self.witnesses.machines_knowing(|it| it.excludes(ours));
        let marked = self.marked_group.filter(|it| it.outranks(ours)).map(|_| mark::NAME.into());
        better.map(|(address, _)| address.clone()).chain(machines).chain(marked).collect()
    }

    pub fn last_log_id(&self) -> Option<LogId> {
        self.store.last_log_id().max(self.snapshots.meta().last_log_id)
    }

    pub fn membership(&self) -> Membership {
        // In this order, compaction cannot move the newest one out of sight between the reads.
        let logged = self.store.membership().unwrap_or_default();
        let compacted = self.snapshots.meta().last_membership;
        if logged.log_id() > compacted.log_id() { logged } else { compacted }
    }

    /// The witnesses according to this member's log, committed or not.
    pub fn witness_lists(&self) -> WitnessLists {
        let logged = self.store.witness_lists().unwrap_or_default();
        let compacted = self.snapshots.witness_lists();
        (if logged.log_id > compacted.log_id { logged } else { compacted }).with_ids_on_machines()
    }

    /// The history of this member's whole log.
    pub fn history(&self) -> History {
        // In this order, compaction cannot move an entry out of sight between the reads.
        let landmarks = self.store.landmarks();
        let (compacted, mut history) = self.snapshots.history();
        // Until the log is purged, a snapshot from the leader may lie beside entries that it replaces.
        let follows = |id: LogId| compacted.is_none_or(|it| id > it && id.index() > it.index());
        for (log_id, run) in landmarks.into_iter().filter(|(log_id, _)| follows(*log_id)) {
            history.extend(log_id, run);
        }
        history
    }

    /// The history, and the last entry in it that is known to be committed.
    fn history_and_committed(&self) -> (History, Option<Position>) {
        let known = [self.store.committed(), self.snapshots.meta().last_log_id];
        let history = self.history();
        let committed = known.into_iter().filter_map(|log_id| history.position(log_id?)).max();
        (history, committed)
    }

    /// The machines whose nodes have witnessed a commit that this log lacks. That is usual on a
    /// follower. If a quorum follows this member, it means that their disks were old. The
    /// [rivals](Self::rivals) object too.
    pub fn objectors(&self) -> Vec<String> {
        let (pool, group_id) = (&self.witnesses, self.group_id());
        // In this order, a leader's own entries are in its log before it sees their marks.
        let (witnessed, marks) = (pool.committed(group_id), pool.marks(group_id));
        let (history, last) = (self.history(), self.last_log_id());
        let lacked = witnessed.into_iter().filter(|(_, it)| history.lacks(*it)).map(|it| it.0);
        // A quorum held each marked entry, so only a voter that has forgotten elects a log without it.
        let ahead = marks.into_iter().filter(|(_, it)| it.last_log_id > last).map(|it| it.0);
        BTreeSet::from_iter(lacked.chain(ahead)).into_iter().chain(self.rivals()).collect()
    }

    /// Tells a witness of `mark`, and that the entry `committed` is. `None` while this member is blank.
    pub fn witness_query(
        &self,
        mark: CatchUpPoint,
        committed: Option<LogId>,
    ) -> Option<WitnessQuery> {
        let controllers = self.membership().nodes().map(|(_, node)| node.addr.clone()).collect();
        let silence_max_ms = self.config.timing.failure.as_millis() as u64;
        let history = self.history();
        let record =
            WitnessRecord { mark, committed: committed.and_then(|it| history.position(it)) };
        Some(WitnessQuery {
            founding: self.founding()?,
            record,
            history,
            controllers,
            silence_max_ms,
        })
    }

    /// Whether this message, from a log with the history `theirs`, must be refused because it could
    /// undo a committed entry. That keeps this log for `stencil recover`.
    pub fn has_diverged_from(&self, message: &Message, theirs: &History) -> bool {
        // In this order, the entry was committed in that term or an earlier one.
        let ((ours, committed), raft_term) = (self.history_and_committed(), self.store.raft_term());
        message.contradicts(theirs, (&ours, committed), raft_term)
    }

    /// Fails for good once another log shows that this process has been resumed from a snapshot of its
    /// memory. It may since have given other commands the positions of those that it has forgotten.
    fn check_memory(&self, theirs: &History) -> Result<(), Fault> {
        if theirs.last_of(self.leadership.run()) > self.store.furthest_log_id() {
            self.has_lost_memory.store(true, Ordering::Relaxed);
        }
        match self.has_lost_memory.load(Ordering::Relaxed) {
            true => Err("this controller was resumed from a snapshot of its memory".into()),
            false => Ok(()),
        }
    }

    /// Two logs have different commands at this position. Only a leader that has forgotten the first
    /// writes a second, so if that was this run, its log is the wrong one.
    fn on_two_commands(&self, log_id: LogId) {
        if self.history().position(log_id).is_some_and(|it| it.run == self.leadership.run()) {
            self.has_lost_memory.store(true, Ordering::Relaxed);
        }
    }

    /// Whether the last election may still be waiting for a disk, and should not be disturbed.
    pub fn election_unsettled(&self) -> bool {
        self.store.election_unsettled() || self.is_recording_election.load(Ordering::Relaxed)
    }

    fn reached_catch_up_point(&self) -> bool {
        let catch_up_point = *self.catch_up_point.lock();
        self.last_log_id() >= catch_up_point
    }

    pub fn is_full_voter(&self) -> bool {
        let votes = |raft: &Raft| raft.voter_ids().any(|voter| voter == *raft.node_id());
        self.raft().is_some_and(votes) && self.reached_catch_up_point()
    }

    /// Whether it has nothing to ask of the others.
    pub fn is_settled(&self) -> bool {
        let Some(metrics) = self.raft().map(metrics) else { return false };
        let members = &metrics.membership_config;
        let here = members.nodes().filter(|(_, node)| node.addr == self.config.address).count();
        let tidy = here == 1 && members.get_joint_config().len() == 1;
        let is_led = matches!(
            self.sighting(&metrics),
            Sighting::Other(Some(_)) | Sighting::Me { has_quorum: true, .. }
        );
        tidy && self.is_full_voter() && is_led
    }

    pub fn set_waiting(&self, waiting: Option<Waiting>) {
        let mut current = self.waiting.lock();
        if *current != waiting {
            match &waiting {
                Some(reason @ (Waiting::ToForm(_) | Waiting::ForNodes(_) | Waiting::ToCatchUp)) => {
                    tracing::info!("{reason}")
                }
                Some(reason) => tracing::warn!("{reason}"),
                None => tracing::info!("this controller is a full member"),
            }
            *current = waiting;
        }
    }

    pub async fn report(&self) -> std::io::Result<Report> {
        let (id, founding) = (self.id(), self.founding());
        let (history, committed) = self.history_and_committed();
        let report = Report {
            id,
            group_id: founding.map(|it| it.group_id),
            standing: founding.map(|it| it.standing).unwrap_or_default(),
            starts_afresh: self.config.starts_afresh,
            raft_term: self.store.raft_term(),
            last_log_id: self.last_log_id(),
            membership: self.membership(),
            witnesses: self.witness_lists(),
            history,
            committed,
            has_damaged_log: self.has_damaged_log,
            listed: self.config.controllers.iter().cloned().collect(),
            has_founding_mark: self.marked_group.is_some(),
            has_caught_up: self.is_full_voter(),
            leading: matches!(self.current_sighting(), Sighting::Me { has_quorum: true, .. }),
        };
        self.store.flush().await?;
        Ok(report)
    }

    /// Empty until it takes part in Raft.
    pub fn addresses(&self) -> Vec<String> {
        let Some(raft) = self.raft() else { return Vec::new() };
        metrics(raft).membership_config.nodes().map(|(_, seat)| seat.addr.clone()).collect()
    }

    /// `stall` is why this member cannot certify the promises that it has received.
    pub fn status(&self, stall: Option<Waiting>) -> Status {
        let membership = self
            .raft()
            .map_or_else(|| Arc::new(self.membership()), |it| metrics(it).membership_config);
        let waiting = self.waiting.lock().clone();
        // Halfway through a swap, the member that it replaces still counts toward a quorum.
        let is_admitted = self.is_full_voter() && membership.get_joint_config().len() == 1;
        let sighting = self.current_sighting();
        let stall = stall.filter(|_| !matches!(sighting, Sighting::Other(Some(_))));
        let (role, leader) = match sighting {
            _ if matches!(waiting, Some(Waiting::Diverged | Waiting::Displaced(_))) => {
                (Role::Joining, None)
            }
            _ if self.leadership.leading().is_some() => {
                (Role::Leader, Some(self.config.address.clone()))
            }
            Sighting::Me { .. } => (Role::Follower, None),
            Sighting::Other(Some(leader)) if is_admitted => (Role::Follower, Some(leader)),
            Sighting::Other(None) if is_admitted && waiting.is_none() => (Role::Follower, None),
            Sighting::Other(leader) => (Role::Joining, leader),
        };
        let lists = self.witness_lists();
        let has_outdated_excuse =
            lists.excused().any(|id| id == self.id() || membership.get_node(&id).is_none());
        // Operators take no remark to mean that the next controller may be stopped.
        let waiting = (role == Role::Joining)
            .then(|| waiting.unwrap_or(Waiting::ToCatchUp))
            .or(stall)
            .or(has_outdated_excuse.then_some(Waiting::ForExcuseToEnd));
        let rank = self.founding().map_or(0, |it| it.standing.rank());
        let log_end = self.last_log_id().map(|id| (rank, id.leader_id.term, id.index()));
        let (witnesses, witness_quorum) = (lists.settled_machines(), lists.current.write_quorum);
        Status { role, leader, witnesses, witness_quorum, waiting, log_end }
    }
}
