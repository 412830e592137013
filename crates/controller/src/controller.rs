//! One controller, free of I/O.

mod testing;

use std::collections::{BTreeSet, VecDeque};

use stencil_protocol::client::{FromDriver, Refusal, Reply, Request};
use stencil_protocol::node::{FromNode, ToNode};
use stencil_protocol::status::Process;
use stencil_protocol::worker::{FromWorker, ToWorker};
use stencil_protocol::{Incarnation, Term, Timeouts};

use crate::decisions::DecisionLog;
use crate::leader::{self, Leader};
use crate::{Action, Command, ConnId, Now, Outgoing, State, TICK_MS, Ticket};

/// The replicated state, and the leader's logic while this controller leads.
///
/// Call [`on_tick`](Self::on_tick), then any number of the other `on_` methods, and then
/// [`poll`](Self::poll) until it gives nothing. What arrives between two polls is batched.
#[derive(Default)]
pub struct Controller {
    process: Process,
    timeouts: Timeouts,
    relay_from: Option<usize>,
    state: State,
    now: Now,
    /// Whether it has ever applied a command that was logged in its own clock's future.
    is_clock_behind: bool,
    leader: Option<Leader>,
    /// The leader's address, while another leads.
    following: Option<String>,
    /// Nodes that were sent to another controller. They stay connected and are told of each new
    /// leader, so an election is not slowed by a thousand of them dialling to ask.
    standby: BTreeSet<ConnId>,
    decisions: DecisionLog,
    actions: VecDeque<Action>,
}

impl Controller {
    /// A controller with an empty state that follows nobody. `process` describes it in statuses.
    pub fn new(process: Process) -> Self {
        Self { process, ..Self::default() }
    }

    /// Replaces the default timeouts. While this controller leads, nodes and drivers adopt them.
    #[must_use]
    pub fn with_timeouts(self, timeouts: Timeouts) -> Self {
        Self { timeouts, ..self }
    }

    /// Sets the time for the calls that follow, and runs what is due.
    pub fn on_tick(&mut self, now: Now) {
        self.now = now;
        self.decisions.on_tick(now);
        if let Some(leader) = &mut self.leader {
            leader.on_tick(now);
        }
    }

    /// Applies the next committed command.
    pub fn on_apply(&mut self, command: Command) {
        self.is_clock_behind |= command.time_ms > self.now.wall_ms.saturating_add(TICK_MS);
        let applied = self.decisions.apply(&mut self.state, command, self.leader.is_some());
        if let Some(leader) = &mut self.leader {
            leader.on_applied(&self.state, applied);
        }
    }

    /// The state as of the commands so far. It is quick, so that encoding can be done elsewhere.
    pub fn snapshot(&self) -> State {
        self.state.clone()
    }

    /// Replaces the state by a snapshot.
    pub fn on_restore(&mut self, state: State) {
        self.on_following(self.following.clone());
        self.state = state;
    }

    /// Begins to lead, at most once for each term. Every command of earlier terms is applied, and
    /// until [`on_following`](Self::on_following) only this term's proposals are.
    ///
    /// `incarnation` must be drawn at random for this call, since an older log repeats terms.
    pub fn on_leading(&mut self, term: Term, incarnation: Incarnation) {
        self.on_following(None);
        let (process, state) = (self.process.clone(), &self.state);
        let (timeouts, now, is_behind) = (self.timeouts, self.now, self.is_clock_behind);
        let leader = Leader::new(term, incarnation, process, timeouts, now, is_behind, state);
        self.leader.insert(leader).relay_from = self.relay_from;
        self.announce(&self.process.address.clone());
    }

    /// Makes the ids of this leader's jobs begin at random. Call it directly after
    /// [`on_leading`](Self::on_leading), unless there can be no other log, as in most simulations.
    pub fn take_over(&mut self) {
        self.leader.iter_mut().for_each(Leader::take_over);
    }

    /// Ends the jobs that an earlier release began. Call it as early, if the log may be of one.
    pub fn log_format(&mut self) {
        self.leader.iter_mut().for_each(Leader::log_format);
    }

    /// Stops leading, if it did, and notes who does.
    pub fn on_following(&mut self, leader: Option<String>) {
        if let Some(deposed) = self.leader.take() {
            self.actions.extend(deposed.resign(&self.state, leader.as_deref()));
        }
        if let Some(address) = leader.as_ref().filter(|_| leader != self.following) {
            self.announce(address);
        }
        self.following = leader;
    }

    /// Says where the log's members listen, for a leader to pass on. Call it from time to time.
    pub fn on_members(&mut self, addresses: Vec<String>) {
        if let Some(leader) = &mut self.leader {
            leader.on_members(addresses);
        }
    }

    /// Answers an [`Action::Confirm`]: whether a quorum still followed.
    pub fn on_confirmed(&mut self, term: Term, ticket: Ticket, held: bool) {
        if let Some(leader) = self.leader.as_mut().filter(|leader| leader.term() == term) {
            leader.on_confirmed(&self.state, ticket, held);
        }
    }

    /// Takes a client's request.
    pub fn on_request(&mut self, conn: ConnId, request: Request) {
        let reply = match (&mut self.leader, request) {
            (Some(leader), request) => return leader.on_request(conn, request),
            (None, Request::Status) => {
                let status =
                    leader::bare_status(&self.state, &self.process, self.following.clone());
                Reply::Status(Box::new(status))
            }
            (None, _) => Reply::Refused(Refusal::NotLeader(self.following.clone())),
        };
        self.actions.push_back(Action::Send(conn, Outgoing::Reply(reply)));
    }

    /// Takes a message on a connection that was answered with [`Reply::Opened`].
    pub fn on_driver(&mut self, conn: ConnId, message: FromDriver) {
        match &mut self.leader {
            Some(leader) => leader.on_driver(&self.state, conn, message),
            None => self.actions.push_back(Action::Close(conn)),
        }
    }

    /// Takes a worker's message.
    pub fn on_worker(&mut self, conn: ConnId, message: FromWorker) {
        match &mut self.leader {
            Some(leader) => leader.on_worker(&self.state, conn, message),
            None => {
                self.redirect(conn, Outgoing::Worker(ToWorker::NotLeader(self.following.clone())))
            }
        }
    }

    /// Takes a node's message.
    pub fn on_node(&mut self, conn: ConnId, message: FromNode) {
        // Updates to a hello that was turned down are still on their way for a while.
        if self.standby.contains(&conn) && !matches!(message, FromNode::Hello(_)) {
            return;
        }
        if let Some(leader) = &mut self.leader {
            self.standby.remove(&conn);
            return leader.on_node(&self.state, conn, message);
        }
        let answer = Outgoing::Node(ToNode::NotLeader(self.following.clone()));
        self.actions.push_back(Action::Send(conn, answer));
        self.standby.insert(conn);
    }

    /// Notes that a connection has ended.
    pub fn on_closed(&mut self, conn: ConnId) {
        self.standby.remove(&conn);
        if let Some(leader) = &mut self.leader {
            leader.on_closed(&self.state, conn);
        }
    }

    /// How many nodes are connected to this controller as their leader.
    pub fn served_nodes(&self) -> usize {
        self.leader.as_ref().map_or(0, Leader::served_nodes)
    }

    /// The next thing to do.
    pub fn poll(&mut self) -> Option<Action> {
        self.actions.pop_front().or_else(|| self.leader.as_mut()?.poll(&self.state))
    }

    fn announce(&mut self, leader: &str) {
        let news = |&conn| Action::Send(conn, Outgoing::Node(ToNode::Elected(leader.to_owned())));
        self.actions.extend(self.standby.iter().map(news));
    }

    fn redirect(&mut self, conn: ConnId, message: Outgoing) {
        self.actions.extend([Action::Send(conn, message), Action::Close(conn)]);
    }
}
