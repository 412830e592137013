//! A controller's connections to the nodes that are, or could become, witnesses.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use stencil_net::Connection;
use stencil_protocol::FailureDomain;
use tokio::sync::{Notify, watch};
use tokio::time::timeout;

use crate::error::Fault;
use crate::raft::link::DISK_TIMEOUT;
use crate::rejoin::{CatchUpPoint, Founding, Position, WitnessList, WitnessReplies};
use crate::witness::service::REDIAL_MAX;
use crate::witness::{WitnessHello, WitnessQuery, WitnessRecord};
use crate::{GroupId, WitnessId};

/// Nodes dial every controller, because a node's own address changes when it restarts. Only the
/// connections of listed witnesses carry any traffic.
pub(crate) struct WitnessPool {
    state: watch::Sender<Connected>,
    made_at: Instant,
    /// How long a node may be out of reach before nobody waits for it any more.
    patience: Duration,
}

#[derive(Default)]
struct Connected {
    nodes: BTreeMap<WitnessId, Node>,
    /// When each node hung up or was sent a query, unless it has since answered one in good time.
    silent_since: BTreeMap<WitnessId, Instant>,
    /// The committed entry that each machine has last named for each group. It stays true when the
    /// node has gone.
    committed: BTreeMap<(GroupId, String), Position>,
    /// Likewise the mark with which each has last answered.
    marks: BTreeMap<(GroupId, String), CatchUpPoint>,
    /// What each node has said of its machine. It stays true when the node has gone.
    domains: BTreeMap<WitnessId, FailureDomain>,
    /// The groups that nodes take to be the cluster's, with their machines. It stays true when they have gone.
    present: Vec<(Founding, BTreeSet<String>)>,
    /// The latest query. Marks only rise, so it can stand in for any earlier one.
    query: Option<WitnessQuery>,
    /// The number of that query.
    round: u64,
}

struct Node {
    machine: String,
    /// Wakes the task that owns the connection.
    asked: Arc<Notify>,
    answer: Option<Answer>,
}

#[derive(Clone, Copy)]
struct Answer {
    round: u64,
    record: WitnessRecord,
    at: Instant,
}

impl Connected {
    fn knows(&self, machine: &str, founding: Founding) -> bool {
        self.present.iter().any(|(it, machines)| *it == founding && machines.contains(machine))
    }

    fn set_present(&mut self, machine: &str, present: Option<Founding>) {
        if present.is_some_and(|it| self.knows(machine, it)) {
            return;
        }
        self.present.retain_mut(|(_, machines)| !(machines.remove(machine) && machines.is_empty()));
        match self.present.iter_mut().find(|(it, _)| Some(*it) == present) {
            Some((_, machines)) => drop(machines.insert(machine.into())),
            None => self.present.extend(present.map(|it| (it, [machine.into()].into()))),
        }
    }

    fn witness_replies(&self, ids: &[WitnessId], round: u64) -> WitnessReplies {
        let answers = ids.iter().filter_map(|id| Some((*id, self.nodes.get(id)?.answer?)));
        answers.filter(|(_, it)| it.round >= round).map(|(id, it)| (id, it.record.mark)).collect()
    }
}

impl WitnessPool {
    pub fn new(patience: Duration) -> Self {
        Self { state: Default::default(), made_at: Instant::now(), patience }
    }

    /// Serves one node's connection until it fails, or the node makes another.
    pub async fn serve(&self, mut connection: Connection) -> Result<(), Fault> {
        let (WitnessHello { id, machine, committed, present }, domain) =
            timeout(DISK_TIMEOUT, connection.recv()).await??;
        self.state.send_modify(|state| {
            let named = committed.into_iter().map(|(of, it)| ((of, machine.clone()), it));
            state.committed.extend(named);
            state.domains.insert(id, domain);
            state.set_present(&machine, present);
        });
        let asked = Arc::new(Notify::new());
        self.state.send_modify(|state| {
            let node = Node { machine, asked: asked.clone(), answer: None };
            state.nodes.insert(id, node).inspect(|earlier| earlier.asked.notify_one());
        });
        let outcome = self.relay(id, &asked, connection).await;
        self.state.send_modify(|state| {
            if state.nodes.get(&id).is_some_and(|node| Arc::ptr_eq(&node.asked, &asked)) {
                state.nodes.remove(&id);
                state.silent_since.entry(id).or_insert_with(Instant::now);
            }
        });
        outcome
    }

    async fn relay(
        &self,
        id: WitnessId,
        asked: &Arc<Notify>,
        mut connection: Connection,
    ) -> Result<(), Fault> {
        loop {
            tokio::select! {
                () = asked.notified() => {}
                _ = connection.recv_bytes() => return Err("the node hung up".into()),
            }
            let (query, round) = {
                let state = self.state.borrow();
                let node = state.nodes.get(&id).filter(|node| Arc::ptr_eq(&node.asked, asked));
                (node.and(state.query.clone()).ok_or("the node has dialled again")?, state.round)
            };
            let asked_at = Instant::now();
            self.state.send_if_modified(|state| {
                state.silent_since.entry(id).or_insert(asked_at);
                false
            });
            timeout(DISK_TIMEOUT, connection.send(&query)).await??;
            let (record, present): (WitnessRecord, _) =
                timeout(DISK_TIMEOUT, connection.recv()).await??;
            self.state.send_modify(|state| {
                let Some(node) = state.nodes.get_mut(&id) else { return };
                node.answer = Some(Answer { round, record, at: Instant::now() });
                if asked_at.elapsed() < self.patience {
                    state.silent_since.remove(&id);
                }
                let key = (query.founding.group_id, node.machine.clone());
                state.set_present(&key.1, present);
                state.marks.insert(key.clone(), record.mark);
                state.committed.extend(record.committed.map(|it| (key, it)));
            });
        }
    }

    /// Sends `query` to those of `ids` that are connected, and returns its round.
    pub fn ask(&self, ids: &[WitnessId], mut query: WitnessQuery) -> u64 {
        let mut round = 0;
        self.state.send_if_modified(|state| {
            query.record =
                query.record.merge(state.query.take().map_or(query.record, |q| q.record));
            (state.query, round) = (Some(query), state.round + 1);
            state.round = round;
            ids.iter().filter_map(|id| state.nodes.get(id)).for_each(|n| n.asked.notify_one());
            false
        });
        round
    }

    /// Completes when a node next answers, connects or hangs up.
    pub fn next_change(&self) -> impl Future<Output = ()> + use<> {
        let mut changes = self.state.subscribe();
        async move { drop(changes.changed().await) }
    }

    /// Collects answers until all who were asked have answered, or time is up.
    pub async fn gather(
        &self,
        ids: &[WitnessId],
        query: WitnessQuery,
        timeout: Duration,
    ) -> WitnessReplies {
        let asked: Vec<_> = ids.iter().copied().filter(|&id| self.is_connected(id)).collect();
        let round = self.ask(&asked, query);
        let is_over = |state: &Connected| {
            let witness_replies = state.witness_replies(ids, round);
            let is_done = |id| witness_replies.contains_key(id) || !state.nodes.contains_key(id);
            asked.iter().all(is_done)
        };
        let mut changes = self.state.subscribe();
        let _ = tokio::time::timeout(timeout, changes.wait_for(is_over)).await.map(drop);
        self.state.borrow().witness_replies(ids, round)
    }

    /// Whether `id` has answered that it has `record` on its disk.
    pub fn has_recorded(&self, id: WitnessId, record: WitnessRecord) -> bool {
        let answer = self.state.borrow().nodes.get(&id).and_then(|node| node.answer);
        answer.is_some_and(|answer| answer.record.merge(record) == answer.record)
    }

    /// Whether `id` is within reach, or was so lately that it is still worth waiting for.
    pub fn may_answer(&self, id: WitnessId) -> bool {
        let state = self.state.borrow();
        let never_seen = (!state.nodes.contains_key(&id)).then_some(&self.made_at);
        state.silent_since.get(&id).or(never_seen).is_none_or(|at| at.elapsed() < self.patience)
    }

    /// The committed entry that each machine has last named, of this group or of one recovered from it.
    pub fn committed(&self, group_id: Option<GroupId>) -> Vec<(String, Position)> {
        let state = self.state.borrow();
        let is_ours = |of: GroupId| group_id.is_some_and(|ours| of == ours || of.succeeds(ours));
        let ours = state.committed.iter().filter(|((of, _), _)| is_ours(*of));
        ours.map(|((_, machine), it)| (machine.clone(), *it)).collect()
    }

    /// The mark with which each machine has last answered for this group.
    pub fn marks(&self, group_id: Option<GroupId>) -> Vec<(String, CatchUpPoint)> {
        let state = self.state.borrow();
        let ours = state.marks.iter().filter(|((of, _), _)| Some(*of) == group_id);
        ours.map(|((_, machine), it)| (machine.clone(), *it)).collect()
    }

    /// Whether every node that runs has had the time to connect.
    pub fn has_heard_all(&self) -> bool {
        self.made_at.elapsed() >= REDIAL_MAX * 3 / 2
    }

    /// The groups that any node has taken to be the cluster's.
    pub fn foundings(&self) -> Vec<Founding> {
        self.state.borrow().present.iter().map(|(founding, _)| *founding).collect()
    }

    /// The machines whose nodes take such a group to be the cluster's.
    pub fn machines_knowing(&self, is_such: impl Fn(Founding) -> bool) -> Vec<String> {
        let state = self.state.borrow();
        let groups = state.present.iter().filter(|(founding, _)| is_such(*founding));
        groups.flat_map(|(_, machines)| machines).cloned().collect()
    }

    /// The connected nodes that do not take this group to be the cluster's, and would if they were told.
    pub fn unaware_of(&self, ours: Founding) -> Vec<WitnessId> {
        let state = self.state.borrow();
        let firm = || state.present.iter().filter(|(it, _)| *it == ours || it.excludes(ours));
        let is_firm = |node: &Node| firm().any(|(_, machines)| machines.contains(&node.machine));
        state.nodes.iter().filter(|(_, node)| !is_firm(node)).map(|(id, _)| *id).collect()
    }

    pub fn is_connected(&self, id: WitnessId) -> bool {
        self.state.borrow().nodes.contains_key(&id)
    }

    /// Whether `machine` is connected as a witness that is not among `listed`, as on an empty folder.
    pub fn is_renewed(&self, machine: &str, listed: &[WitnessId]) -> bool {
        let state = self.state.borrow();
        state.nodes.iter().any(|(id, node)| node.machine == machine && !listed.contains(id))
    }

    /// How many nodes reach this controller.
    pub fn connected_count(&self) -> usize {
        self.state.borrow().nodes.len()
    }

    /// Up to `count` connected nodes that are not among `except`. Their ids, and so this choice, are random.
    pub fn candidates(&self, except: &[WitnessId], count: usize) -> Vec<WitnessId> {
        let state = self.state.borrow();
        state.nodes.keys().copied().filter(|id| !except.contains(id)).take(count).collect()
    }

    /// The best list of these nodes. Of equals, it takes the earlier.
    pub fn choose(&self, ids: impl Iterator<Item = WitnessId>) -> Vec<WitnessId> {
        let (state, unknown) = (self.state.borrow(), FailureDomain::default());
        WitnessList::choose(
            ids.map(|id| (id, state.domains.get(&id).unwrap_or(&unknown))).collect(),
        )
    }

    /// The machine of `id`, and when it last answered on its present connection.
    pub fn last_answer(&self, id: WitnessId) -> Option<(String, Instant)> {
        let state = self.state.borrow();
        let node = state.nodes.get(&id)?;
        Some((node.machine.clone(), node.answer?.at))
    }
}
