//! What Raft guarantees, and no more.
//!
//! There is one sequence of committed entries. Only the latest leader adds to it, and only while
//! it reaches a majority. At an election any prefix of the old leader's other entries may survive.
//! A deposed leader may go on believing that it leads, and followers lag.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use stencil_checker::Fact;
use stencil_controller::state::Op;
use stencil_controller::{Command, Ticket};
use stencil_protocol::{Incarnation, Term};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::kind_of;
use crate::network::{decode, encode};
use crate::{Host, MS, Micros, Moment, Pid, SECOND, World};

const HEARTBEAT: Micros = 50 * MS;
/// Replicas' states are compared, and may be saved, after every so many entries.
const SNAPSHOT_STRIDE: usize = 16;

type Snapshot = (usize, Rc<[u8]>);

#[derive(Default)]
pub(crate) struct Log {
    /// How wrong each controller's wall clock is.
    pub skews_ms: BTreeMap<Host, i64>,
    /// What each controller has on disk.
    pub snapshots: BTreeMap<Host, Snapshot>,
    committed: Vec<Rc<[u8]>>,
    /// The hash of the state after so many entries, from the first replica to get there.
    states: BTreeMap<usize, u64>,
    replicas: BTreeMap<Pid, Replica>,
    term: Term,
    /// The latest to be elected, unless it has stepped down.
    leader: Option<Pid>,
    /// Its entries that are not committed, each with the earliest time that it can be.
    proposed: VecDeque<(Micros, Vec<u8>)>,
    /// When the others give up on it, unless it reaches a majority first.
    election_at: Micros,
    is_leaderless: bool,
    /// Tells its leaders from those of other logs, if there may be any.
    pub name: Option<u64>,
}

#[derive(Default)]
struct Replica {
    applied: usize,
    /// If it believes that it leads: its term, and how many entries there were when that ended.
    leadership: Option<(Term, usize)>,
    /// When it will notice, unless it reaches a majority first.
    steps_down_at: Micros,
    follows: Option<Pid>,
}

impl Log {
    /// Whether this controller believes that it leads.
    pub fn leads(&self, pid: Pid) -> bool {
        self.term_led_by(pid).is_some()
    }

    pub fn term_led_by(&self, pid: Pid) -> Option<Term> {
        Some(self.replicas.get(&pid)?.leadership?.0)
    }
}

impl World {
    /// The controller that really leads.
    pub fn leader(&self) -> Option<Pid> {
        self.log.leader.filter(|pid| self.processes.contains_key(pid))
    }

    pub(crate) fn start_controllers(&mut self) {
        self.controller_hosts().for_each(|host| self.boot_controller(host));
        self.keep_log();
    }

    pub(crate) fn boot_controller(&mut self, host: Host) {
        let pid = self.start_controller(host);
        self.log.replicas.insert(pid, Replica::default());
        if let Some(snapshot) = self.log.snapshots.get(&host).cloned() {
            self.count("a controller starts from its snapshot");
            self.restore(pid, &snapshot);
        }
    }

    pub(crate) fn propose(&mut self, pid: Pid, term: Term, command: &Command) {
        self.trace(pid, format_args!("proposes in term {term}: {:?}", command.op));
        if self.log.leader != Some(pid) || self.log.term != term {
            return self.count("a deposed leader proposes");
        }
        let delay = self.quorum_delay(pid).max(self.forced_drains_at.saturating_sub(self.now));
        self.log.proposed.push_back((self.now + delay, encode(command)));
        self.moments.push(Moment::Proposed(pid, kind_of(command)));
        self.after(delay, Self::commit_due);
    }

    pub(crate) fn confirm(&mut self, pid: Pid, term: Term, ticket: Ticket) {
        let delay = self.quorum_delay(pid);
        self.later(pid, delay, move |world| {
            let is_latest = world.log.leader == Some(pid) && world.log.term == term;
            let holds = is_latest && world.has_quorum(pid);
            if !holds {
                world.count("a leader cannot confirm that it leads");
            }
            world.tell_controller(pid, |logic| logic.on_confirmed(term, ticket, holds));
        });
    }

    /// Elects a controller that reaches a majority, if there is one.
    pub(crate) fn elect(&mut self) {
        let pids = self.controllers.keys().copied();
        let candidates: Vec<_> = pids.filter(|&pid| self.has_quorum(pid)).collect();
        let Some(pid) = self.dice.pick(candidates) else { return };
        let mut unsure = std::mem::take(&mut self.log.proposed);
        let surviving = self.dice.within(0..=unsure.len() as u64) as usize;
        unsure.drain(..surviving).for_each(|(_, entry)| self.commit(entry));
        if surviving > 0 {
            self.count("uncommitted entries survive an election");
        }
        if !unsure.is_empty() {
            self.count("uncommitted entries are lost");
        }
        let end = self.log.committed.len();
        let leaderships = self.log.replicas.values_mut().filter_map(|r| r.leadership.as_mut());
        leaderships.for_each(|(_, own_end)| *own_end = end.min(*own_end));
        self.step_down(pid);
        self.apply_committed(pid);
        let term = self.log.term.next();
        (self.log.term, self.log.leader) = (term, Some(pid));
        self.replica(pid).leadership = Some((term, usize::MAX));
        self.renew_lease(pid);
        self.trace(pid, format_args!("leads term {term}"));
        self.count("an election");
        let drawn = self.log.name.map(|name| xxh3_64_with_seed(&term.0.to_le_bytes(), name));
        self.tell_controller(pid, |logic| {
            logic.on_leading(term, Incarnation(drawn.unwrap_or(term.0)));
            drawn.inspect(|_| logic.take_over());
        });
        self.tick_while_leading(pid, term);
    }

    /// Tells the checker whether any controller can commit. Call it when that may have changed.
    pub(crate) fn note_quorum(&mut self) {
        let is_leaderless = !self.controllers.keys().any(|&pid| self.has_quorum(pid));
        if std::mem::replace(&mut self.log.is_leaderless, is_leaderless) != is_leaderless {
            self.record(Fact::Leaderless(is_leaderless));
        }
    }

    /// Does to the log of stopped controllers what `stencil recover` does.
    pub(crate) fn append_recovery(&mut self) {
        self.log.proposed.clear();
        self.log.term.0 += 1 << 20;
        let incarnation = Incarnation(self.dice.any());
        self.commit(encode(&Command { time_ms: 0, incarnation, op: Op::Recovered }));
    }

    fn keep_log(&mut self) {
        self.log.replicas.retain(|pid, _| self.controllers.contains_key(pid));
        match self.log.leader.filter(|&pid| self.has_quorum(pid)) {
            Some(leader) => {
                self.renew_lease(leader);
                self.commit_due();
            }
            None if self.now >= self.log.election_at => self.elect(),
            None => {}
        }
        for pid in self.controllers.keys().copied().collect::<Vec<_>>() {
            if self.is_running(pid) {
                self.follow(pid);
            }
        }
        self.after(HEARTBEAT, Self::keep_log);
    }

    fn renew_lease(&mut self, leader: Pid) {
        self.log.election_at = self.now + self.dice.within(300 * MS..=1200 * MS);
        self.replica(leader).steps_down_at = self.now + self.dice.scale(300 * MS..=12 * SECOND);
    }

    fn follow(&mut self, pid: Pid) {
        if self.log.leads(pid) {
            if self.now >= self.log.replicas[&pid].steps_down_at {
                self.step_down(pid);
            }
            return;
        }
        let leader = self.leader().filter(|&leader| self.hears(pid, leader));
        if std::mem::replace(&mut self.replica(pid).follows, leader) != leader {
            let address = leader.map(|leader| self.host_of(leader).controller_address());
            self.tell_controller(pid, |logic| logic.on_following(address));
        }
        let Some(leader) = leader.filter(|_| self.dice.one_in(3)) else { return };
        let newer = self.log.snapshots.get(&self.host_of(leader)).cloned();
        if let Some(snapshot) = newer.filter(|s| s.0 > self.log.replicas[&pid].applied) {
            self.count("a follower is sent a snapshot");
            self.restore(pid, &snapshot);
        }
        self.apply_committed(pid);
    }

    fn step_down(&mut self, pid: Pid) {
        if self.replica(pid).leadership.take().is_some() {
            self.trace(pid, format_args!("steps down"));
            self.log.leader.take_if(|leader| *leader == pid);
            self.replica(pid).follows = None;
            self.tell_controller(pid, |logic| logic.on_following(None));
        }
    }

    fn commit_due(&mut self) {
        let Some(leader) = self.log.leader.filter(|&pid| self.has_quorum(pid)) else { return };
        let (now, before) = (self.now, self.log.committed.len());
        while let Some((_, entry)) = self.log.proposed.pop_front_if(|(at, _)| *at <= now) {
            self.commit(entry);
        }
        if self.log.committed.len() > before {
            let delay = self.dice.within(10..=300);
            self.later(leader, delay, move |world| {
                if world.log.leads(leader) {
                    world.apply_committed(leader);
                }
            });
        }
    }

    fn commit(&mut self, entry: Vec<u8>) {
        let command = decode(&entry);
        self.moments.push(Moment::Committed(kind_of(&command)));
        self.audit_entry(command);
        self.log.committed.push(entry.into());
    }

    /// Applies all that is committed, or for one that believes that it leads, all of its own term.
    fn apply_committed(&mut self, pid: Pid) {
        let end = self.replica(pid).leadership.map_or(usize::MAX, |(_, end)| end);
        while let index = self.replica(pid).applied
            && index < end
            && let Some(entry) = self.log.committed.get(index).cloned()
        {
            self.replica(pid).applied += 1;
            self.tell_controller(pid, |logic| logic.on_apply(decode(&entry)));
            if (index + 1).is_multiple_of(SNAPSHOT_STRIDE) {
                self.compare_and_save(pid, index + 1);
            }
        }
    }

    fn compare_and_save(&mut self, pid: Pid, applied: usize) {
        let state = self.tell_controller(pid, |logic| encode(&logic.snapshot()));
        let hash = xxh3_64(&state);
        if *self.log.states.entry(applied).or_insert(hash) != hash {
            self.complain(format!("the controllers' states differ after {applied} entries"));
        }
        if self.dice.one_in(3) {
            self.log.snapshots.insert(self.host_of(pid), (applied, state.into()));
        }
    }

    fn restore(&mut self, pid: Pid, (applied, state): &Snapshot) {
        self.replica(pid).applied = *applied;
        self.tell_controller(pid, |logic| logic.on_restore(decode(state)));
    }

    fn has_quorum(&self, pid: Pid) -> bool {
        let voters = self.controllers.keys().filter(|&&other| self.hears(pid, other));
        voters.count() as u32 > self.setup.controllers / 2
    }

    fn hears(&self, pid: Pid, other: Pid) -> bool {
        self.is_running(pid)
            && self.is_running(other)
            && self.network.joins(self.host_of(pid), self.host_of(other), false)
    }

    /// A round trip, and a sync.
    fn quorum_delay(&mut self, pid: Pid) -> Micros {
        2 * self.latency(self.host_of(pid), Host(0)) + self.dice.scale(200..=self.setup.sync_time)
    }

    fn replica(&mut self, pid: Pid) -> &mut Replica {
        self.log.replicas.get_mut(&pid).expect("a live controller has a replica")
    }
}
