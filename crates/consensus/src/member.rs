//! One member's shared state, and the task that runs it.

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use openraft::Instant as _;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use crate::admission::{CatchUpPoint, Report};
use crate::certify::Certifier;
use crate::compaction::Compactor;
use crate::leadership::{Leadership, Proposal, Sighting};
use crate::leadership_transfer::LeadershipTransfer;
use crate::machine::Machine;
use crate::rpc::{Dialer, Message, Network};
use crate::store::{self, Identity, LogStore, Snapshots};
use crate::types::{GroupId, LogId, Membership, Metrics, Raft, RunId};
use crate::witness::{self, WitnessLists, WitnessPool, WitnessQuery};
use crate::{Config, MemberId, MemberStatus, Role, Status, Waiting, proposer, recover, rejoin};

/// How often leadership, catching up and compaction are looked at.
const TICK: Duration = Duration::from_millis(20);

/// A reason for this member to stop for good.
pub(crate) type Fault = Box<dyn std::error::Error + Send + Sync>;

pub(crate) struct Member {
    pub config: Config,
    pub store: LogStore,
    pub snapshots: Arc<Snapshots>,
    pub leadership: Arc<Leadership>,
    pub dialer: Dialer,
    pub run_id: RunId,
    pub certifier: Certifier,
    pub witnesses: WitnessPool,
    /// The witnesses as of the entries applied, which are committed.
    pub applied_witnesses: Arc<Mutex<WitnessLists>>,
    pub leadership_transfer: LeadershipTransfer,
    /// This member helps to elect nobody, itself included, whose log ends below this.
    pub catch_up_point: Mutex<Option<LogId>>,
    pub disk_trusted: AtomicBool,
    pub membership_change: tokio::sync::Mutex<()>,
    /// Unset until this member is admitted; until then it only gives reports.
    raft: OnceLock<Raft>,
    waiting: Mutex<Option<Waiting>>,
    /// Its identity was drawn in this run, so it has no past to forget.
    newborn: bool,
    has_damaged_log: bool,
}

pub(crate) fn metrics(raft: &Raft) -> Metrics {
    raft.metrics().borrow_watched().clone()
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
        store.update_identity(|_| Identity {
            id: stored.map_or_else(MemberId::random, |identity| identity.id),
            group_id: stored.and_then(|identity| identity.group_id).filter(|_| !blank),
        });
        Self {
            has_damaged_log: store::folder::has_damaged_log(&config.dir),
            dialer: Dialer::new(config.access.clone()),
            config,
            store,
            snapshots,
            leadership: Arc::new(leadership),
            run_id: RunId(rand::random()),
            certifier: Certifier::default(),
            witnesses: WitnessPool::default(),
            applied_witnesses: Arc::default(),
            leadership_transfer: LeadershipTransfer::default(),
            catch_up_point: Mutex::default(),
            disk_trusted: AtomicBool::new(false),
            membership_change: tokio::sync::Mutex::default(),
            raft: OnceLock::new(),
            waiting: Mutex::default(),
            newborn: stored.is_none(),
        }
    }

    /// Runs until something fails.
    pub async fn run(
        self: &Arc<Self>,
        proposals: mpsc::UnboundedReceiver<Proposal>,
    ) -> Result<(), Fault> {
        self.store.flush().await?;
        let witnesses = self.applied_witnesses.clone();
        let machine =
            Machine::start(self.leadership.clone(), self.snapshots.clone(), witnesses).await;
        let compactor = machine.compactor(self.config.compaction);
        if !self.newborn && !recover::carry_out(self).await? {
            rejoin::readmit(self).await?;
        }
        let settings = Arc::new(self.config.timing.raft_config().validate()?);
        let network = Network(self.clone());
        let raft = Raft::new(self.id(), settings, network, self.store.clone(), machine).await?;
        let raft = self.raft.get_or_init(|| raft);
        tokio::select! {
            outcome = self.watch(raft, compactor) => outcome,
            outcome = rejoin::maintain(self, raft) => outcome,
            outcome = proposer::run(raft, proposals) => Ok(outcome?),
            never = self.certifier.keep_recording(self) => match never {},
            never = witness::selection::run(self) => match never {},
            never = self.leadership_transfer.run(self, raft) => match never {},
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

    async fn watch(&self, raft: &Raft, mut compactor: Compactor) -> Result<(), Fault> {
        loop {
            let metrics = metrics(raft);
            metrics.running_state.clone()?;
            if !raft.runtime_config().is_elect_enabled() && self.reached_catch_up_point() {
                raft.runtime_config().elect(true);
            }
            self.leadership.observe(self.sighting(&metrics)).await;
            compactor.poll(raft, &metrics).await;
            tokio::time::sleep(TICK).await;
        }
    }

    fn sighting(&self, metrics: &Metrics) -> Sighting {
        let lapse = self.config.timing.lapse();
        if metrics.state.is_leader() {
            let alone = metrics.membership_config.voter_ids().eq([metrics.id]);
            let answered = metrics.last_quorum_acked.is_some_and(|at| at.elapsed() < lapse);
            return Sighting::Me { raft_term: metrics.current_term, has_quorum: alone || answered };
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

    /// Takes on `group_id` if this member is blank. Returns whether it has that group id now.
    pub fn adopt(&self, group_id: GroupId) -> bool {
        let mut identity = self.identity();
        if identity.group_id.is_none() {
            identity = self.store.update_identity(|latest| {
                let latest = latest.unwrap_or(identity);
                Identity { group_id: latest.group_id.or(Some(group_id)), ..latest }
            });
        }
        identity.group_id == Some(group_id)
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
        if logged.log_id > compacted.log_id { logged } else { compacted }
    }

    /// `None` while this member is blank.
    pub fn witness_query(&self, mark: CatchUpPoint) -> Option<WitnessQuery> {
        let controllers = self.membership().nodes().map(|(_, node)| node.addr.clone()).collect();
        let silence_max_ms = self.config.timing.failure.as_millis() as u64;
        Some(WitnessQuery { group_id: self.group_id()?, mark, controllers, silence_max_ms })
    }

    /// Whether this message or an earlier one has shown that the leader lacks a committed entry.
    /// This member then takes no more messages, which keeps its log for `stencil recover`.
    pub fn has_diverged_from(&self, message: &Message) -> bool {
        let raft_term = self.store.raft_term();
        if self.store.committed().is_some_and(|it| message.contradicts(it, raft_term)) {
            self.set_waiting(Some(Waiting::Diverged));
        }
        *self.waiting.lock() == Some(Waiting::Diverged)
    }

    /// Whether the last election may still be waiting for a disk, and should not be disturbed.
    pub fn election_unsettled(&self) -> bool {
        self.store.election_unsettled() || self.certifier.is_recording_election()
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
        tidy && self.is_full_voter() && !matches!(self.sighting(&metrics), Sighting::Other(None))
    }

    pub fn set_waiting(&self, waiting: Option<Waiting>) {
        let mut current = self.waiting.lock();
        // Only an operator can end a divergence.
        if *current != waiting && *current != Some(Waiting::Diverged) {
            match &waiting {
                Some(reason @ (Waiting::ToForm(_) | Waiting::ToCatchUp)) => {
                    tracing::info!("{reason}")
                }
                Some(reason) => tracing::warn!("{reason}"),
                None => tracing::info!("this controller is a full member"),
            }
            *current = waiting;
        }
    }

    pub async fn report(&self) -> std::io::Result<Report> {
        let Identity { id, group_id } = self.identity();
        let report = Report {
            id,
            group_id,
            raft_term: self.store.raft_term(),
            last_log_id: self.last_log_id(),
            membership: self.membership(),
            witnesses: self.witness_lists(),
            has_damaged_log: self.has_damaged_log,
            listed: self.config.controllers.iter().cloned().collect(),
            leading: matches!(self.current_sighting(), Sighting::Me { has_quorum: true, .. }),
        };
        self.store.flush().await?;
        Ok(report)
    }

    /// Why this member cannot be elected or commit, although a quorum follows it.
    fn stall(&self) -> Option<Waiting> {
        let is_following = matches!(self.current_sighting(), Sighting::Other(Some(_)));
        self.certifier.stall(self).filter(|_| !is_following)
    }

    pub fn status(&self) -> Status {
        let metrics = self.raft().map(metrics);
        let membership = (metrics.as_ref())
            .map_or_else(|| Arc::new(self.membership()), |known| known.membership_config.clone());
        let members = membership.nodes().map(|(id, node)| MemberStatus {
            id: *id,
            address: node.addr.clone(),
            voter: membership.voter_ids().any(|voter| voter == *id),
        });
        let (address, term) = (self.config.address.clone(), self.leadership.last_begun());
        let waiting = self.waiting.lock().clone();
        // Halfway through a swap, the member that it replaces still counts toward a quorum.
        let is_admitted = self.is_full_voter() && membership.get_joint_config().len() == 1;
        let (role, leader) = match self.current_sighting() {
            _ if self.leadership.raft_term(term).is_some() => (Role::Leader, Some(address.clone())),
            Sighting::Me { .. } => (Role::Follower, None),
            Sighting::Other(Some(leader)) if is_admitted => (Role::Follower, Some(leader)),
            Sighting::Other(None) if is_admitted && waiting.is_none() => (Role::Follower, None),
            Sighting::Other(leader) => (Role::Joining, leader),
        };
        let lists = self.witness_lists();
        let has_outdated_excuse =
            lists.excused().any(|id| id == self.id() || membership.get_node(&id).is_none());
        Status {
            id: self.id(),
            address,
            role,
            term,
            leader,
            members: members.collect(),
            witnesses: lists.settled_machines(),
            excused: lists.settled_excused().collect(),
            applied: metrics.and_then(|known| known.last_applied).map_or(0, |id| id.index()),
            // Operators take no remark to mean that the next controller may be stopped.
            waiting: (role == Role::Joining)
                .then(|| waiting.unwrap_or(Waiting::ToCatchUp))
                .or_else(|| self.stall())
                .or_else(|| has_outdated_excuse.then_some(Waiting::ForExcuseToEnd)),
        }
    }
}
