//! Finding the leader, and finding the next one.
//!
//! A silent leader is not hung up on at once: the others are asked while its session stays open.
//! So a leader that was only paused loses nobody, and a dead one costs no timeout.

use stencil_protocol::{Term, Timeouts};

use super::{Action, Actions, CallId, TICK_MS};

/// The time for a dial or an answer doubles with each timeout, in case the peer is only busy.
const DOUBLINGS_MAX: u32 = 2;
const RETRY_MAX_MS: u64 = 400;
const REJECTED_RETRY_MS: u64 = 1000;
/// Hints and leaders can add addresses, since controllers can be replaced.
const LINES_MAX: usize = 32;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Dialing,
    /// It has our hello, and has not answered.
    Asked,
    /// It does not lead. The connection is kept, so that asking again needs no handshake.
    Standby,
    Leader,
}

#[derive(Clone, Copy)]
struct Call {
    id: CallId,
    stage: Stage,
    /// When the stage began; for the leader, when it last spoke.
    since_ms: u64,
}

/// Our dealings with one controller.
#[derive(Default)]
struct Line {
    address: String,
    call: Option<Call>,
    /// When it was last dialled or asked.
    tried_ms: Option<u64>,
    retry_ms: u64,
    expiries: u32,
    /// Its latest call was refused or broken, and did not merely go unanswered.
    is_closed: bool,
    /// Someone said that it leads.
    hinted: bool,
    /// It turned this node away, and hints are no reason to ask sooner.
    rejected: bool,
}

#[derive(Default)]
pub(super) struct Search {
    /// Those that the node was given come first, and then the others in the order of their coming.
    lines: Vec<Line>,
    given: usize,
    timeouts: Timeouts,
    /// The highest term that has welcomed this node.
    term: Term,
    /// A lower term that has welcomed it since a leader last spoke, and when it first did.
    refused: Option<(Term, u64)>,
    next_call: CallId,
    /// When a leader last spoke.
    led_ms: u64,
    /// How much later than usual it said that its next heartbeat would be.
    pub extra_ms: u64,
}

impl Search {
    pub fn new(controllers: &[String]) -> Self {
        Self {
            lines: controllers.iter().cloned().map(Line::new).collect(),
            given: controllers.len(),
            ..Self::default()
        }
    }

    pub fn addresses(&self) -> Vec<String> {
        self.lines.iter().map(|line| line.address.clone()).collect()
    }

    /// Adds those that a leader has listed. That leader may be out of date, so no line is dropped
    /// except to make room, and then only an old one that is neither given, listed nor connected.
    pub fn learn(&mut self, listed: &[String], actions: &mut Actions) {
        for address in listed {
            if self.lines.iter().any(|line| line.address == *address) {
                continue;
            }
            let is_spare = |line: &Line| {
                !listed.contains(&line.address)
                    && line.call.is_none_or(|it| it.stage == Stage::Dialing)
            };
            if self.lines.len() >= LINES_MAX
                && let Some(index) = self.lines[self.given..].iter().position(is_spare)
            {
                self.lines.remove(self.given + index).hang_up(actions);
            }
            self.lines.push(Line::new(address.clone()));
        }
    }

    pub fn leader(&self) -> Option<CallId> {
        self.calls().find(|call| call.stage == Stage::Leader).map(|call| call.id)
    }

    /// The calls on which a hello stands.
    pub fn greeted(&self) -> impl Iterator<Item = CallId> {
        let greeted = |call: &Call| matches!(call.stage, Stage::Asked | Stage::Leader);
        self.calls().filter(greeted).map(|call| call.id)
    }

    pub fn is_searching(&self, now: u64) -> bool {
        self.leader().is_none() || now - self.led_ms >= self.timeouts.suspicion_ms() + self.extra_ms
    }

    /// Whether every controller seems to have stopped, and not to be paused, cut off or electing.
    pub fn are_all_gone(&self) -> bool {
        self.lines.iter().all(|line| line.is_closed || line.rejected)
    }

    pub fn tick(&mut self, now: u64, actions: &mut Actions) {
        let searching = self.is_searching(now);
        // Those on standby announce a new leader unasked. Asking them too is only a backstop, and
        // waits until an election should be over, because a thousand nodes' questions would slow it.
        let overdue = now - self.led_ms >= self.timeouts.election_ms() + self.extra_ms;
        for line in &mut self.lines {
            line.expire(now, self.timeouts, actions);
            if line.is_due(now, if line.call.is_some() { overdue } else { searching }) {
                line.ask(now, &mut self.next_call, actions);
            }
        }
    }

    /// Notes that a message came, and says whether it came from the leader.
    pub fn hear(&mut self, id: CallId, now: u64) -> bool {
        let from_leader = self.leader() == Some(id);
        if from_leader && let Some(line) = self.line(id) {
            line.enter(Stage::Leader, now);
            (self.led_ms, self.refused) = (now, None);
        }
        from_leader
    }

    pub fn on_connected(&mut self, id: CallId, now: u64, actions: &mut Actions) {
        if let Some(line) = self.line(id) {
            line.is_closed = false;
            line.enter(Stage::Asked, now);
            actions.push_back(Action::Greet(id));
        }
    }

    pub fn on_closed(&mut self, id: CallId, now: u64) {
        let retry_ms = self.retry_time(now);
        if let Some(line) = self.line(id) {
            (line.call, line.retry_ms, line.is_closed) = (None, retry_ms, true);
        }
    }

    pub fn on_not_leader(
        &mut self,
        id: CallId,
        hint: Option<String>,
        now: u64,
        actions: &mut Actions,
    ) {
        let retry_ms = now + self.timeouts.election_ms();
        let Some(line) = self.line(id) else { return };
        line.enter(Stage::Standby, now);
        (line.retry_ms, line.expiries) = (retry_ms, 0);
        if let Some(address) = hint {
            self.take_hint(address, now, actions);
        }
    }

    pub fn on_rejected(&mut self, id: CallId, why: &str, now: u64, actions: &mut Actions) {
        if let Some(line) = self.line(id) {
            tracing::error!(why, "the leader does not let this node join; it will keep asking");
            line.hang_up(actions);
            (line.retry_ms, line.rejected) = (now + REJECTED_RETRY_MS, true);
        }
    }

    /// The term of the last leader that this node followed.
    pub fn term(&self) -> Term {
        self.term
    }

    /// Returns the new leader's address, unless its term is over.
    pub fn on_welcome(
        &mut self,
        id: CallId,
        term: Term,
        timeouts: Timeouts,
        now: u64,
        actions: &mut Actions,
    ) -> Option<String> {
        let (seen, retry_ms) = (self.term, self.retry_time(now));
        let is_deposed = term < seen && !self.has_outlasted_refusal(term, timeouts, now);
        let line = self.line(id)?;
        if is_deposed {
            tracing::warn!(address = line.address, %term, %seen, "hung up on a deposed leader");
            line.hang_up(actions);
            line.retry_ms = retry_ms;
            return None;
        }
        line.enter(Stage::Leader, now);
        (line.expiries, line.hinted) = (0, false);
        let address = line.address.clone();
        let deposed = |call: Call| call.stage == Stage::Leader && call.id != id;
        for line in self.lines.iter_mut().filter(|line| line.call.is_some_and(deposed)) {
            line.hang_up(actions);
        }
        (self.term, self.timeouts, self.led_ms, self.refused) = (term, timeouts, now, None);
        tracing::info!(address, %term, "joined the leader");
        Some(address)
    }

    /// Whether this low term has gone on for longer than a deposed leader's could, with no other leader
    /// to be heard. Then its log was restored or begun afresh, and the terms of another do not count.
    fn has_outlasted_refusal(&mut self, term: Term, timeouts: Timeouts, now: u64) -> bool {
        self.refused.take_if(|(refused, _)| *refused != term);
        let (_, since_ms) = *self.refused.get_or_insert((term, now));
        now - since_ms >= timeouts.low_term_ms()
    }

    pub fn start_over(&mut self, now: u64, actions: &mut Actions) {
        self.lines.iter_mut().for_each(|line| line.hang_up(actions));
        self.tick(now, actions);
    }

    pub fn take_hint(&mut self, address: String, now: u64, actions: &mut Actions) {
        if let Some(line) = self.lines.iter_mut().find(|line| line.address == address) {
            line.hinted = line.call.is_none_or(|call| call.stage != Stage::Leader);
        } else if self.lines.len() < LINES_MAX {
            self.lines.push(Line { hinted: true, ..Line::new(address) });
        }
        self.tick(now, actions);
    }

    /// Soon during an election, and less often in a long outage.
    fn retry_time(&self, now: u64) -> u64 {
        now + ((now - self.led_ms) / 16).clamp(TICK_MS, RETRY_MAX_MS)
    }

    fn calls(&self) -> impl Iterator<Item = Call> {
        self.lines.iter().filter_map(|line| line.call)
    }

    fn line(&mut self, id: CallId) -> Option<&mut Line> {
        self.lines.iter_mut().find(|line| line.call.is_some_and(|call| call.id == id))
    }
}

impl Line {
    fn new(address: String) -> Self {
        Self { address, ..Self::default() }
    }

    fn is_free(&self) -> bool {
        self.call.is_none_or(|call| call.stage == Stage::Standby)
    }

    fn is_due(&self, now: u64, searching: bool) -> bool {
        // A hint is followed once a tick at most, or two controllers that name each other would spin.
        let hinted = self.hinted && self.tried_ms != Some(now) && !self.rejected;
        self.is_free() && (hinted || (searching && now >= self.retry_ms))
    }

    fn ask(&mut self, now: u64, next_call: &mut CallId, actions: &mut Actions) {
        (self.tried_ms, self.hinted, self.rejected) = (Some(now), false, false);
        if let Some(call) = self.call {
            self.enter(Stage::Asked, now);
            actions.push_back(Action::Greet(call.id));
        } else {
            let id = std::mem::replace(next_call, next_call.next());
            self.call = Some(Call { id, stage: Stage::Dialing, since_ms: now });
            actions.push_back(Action::Dial(id, self.address.clone()));
        }
    }

    fn expire(&mut self, now: u64, timeouts: Timeouts, actions: &mut Actions) {
        let Some(call) = self.call else { return };
        let limit_ms = match call.stage {
            Stage::Dialing | Stage::Asked => {
                timeouts.request_ms() << self.expiries.min(DOUBLINGS_MAX)
            }
            Stage::Standby => return,
            Stage::Leader => timeouts.reconnect_ms(),
        };
        if now - call.since_ms >= limit_ms {
            tracing::warn!(address = self.address, "a controller does not answer");
            (self.expiries, self.is_closed) = (self.expiries + 1, false);
            self.hang_up(actions);
        }
    }

    fn enter(&mut self, stage: Stage, now: u64) {
        self.call = self.call.map(|call| Call { stage, since_ms: now, ..call });
    }

    fn hang_up(&mut self, actions: &mut Actions) {
        actions.extend(self.call.take().map(|call| Action::HangUp(call.id)));
    }
}
