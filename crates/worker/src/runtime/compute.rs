//! The loop of one core: run a task, tend the network, take the next task.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::MutexGuard;
use rustc_hash::FxHashMap;
use stencil_net::Link;

use super::TaskObserver;
use super::desks::{Hand, Stage};
use super::links::Unflushed;
use super::mail::Mail;
use super::shared::{Shared, State};
use super::vigil::Vigil;
use crate::Core;

/// Between short tasks, a busy core looks at the network no more often than this.
const POLL_INTERVAL: Duration = Duration::from_micros(10);

/// A core with more than this queued on a link waits, so a moving partition is never held twice.
const BACKLOG_BYTES_MAX: usize = 32 << 20;

/// How long a core waits for the steward, or the steward for something to do.
const DESK_WAIT_MAX: Duration = Duration::from_micros(200);

type Held<'a> = MutexGuard<'a, Hand>;

struct Thread<'a> {
    shared: &'a Arc<Shared>,
    index: usize,
    observer: Option<&'a dyn TaskObserver>,
    /// The links that this thread has used under `wiring`; `None` if the seat was gone by then.
    links: FxHashMap<SocketAddr, Option<Arc<Link>>>,
    wiring: u64,
    /// The workers that the current task has sent to.
    fed: Vec<SocketAddr>,
    unflushed: Unflushed,
    polled: Instant,
    vigil: Vigil,
}

pub fn run(shared: &Arc<Shared>, index: usize, observer: Option<&dyn TaskObserver>) -> ! {
    let mut thread = Thread {
        shared,
        index,
        observer,
        links: FxHashMap::default(),
        wiring: 0,
        fed: Vec::new(),
        unflushed: Unflushed::default(),
        polled: Instant::now(),
        vigil: Vigil::new(),
    };
    let mut hand = shared.desks.of(index).take_back();
    let mut ended = Instant::now();
    loop {
        hand = thread.take_task(hand, ended);
        ended = thread.execute(&mut hand);
    }
}

impl<'a> Thread<'a> {
    /// Gives back the task that `ended`, if any, and waits until the core has another.
    fn take_task(&mut self, mut hand: Held<'a>, mut ended: Instant) -> Held<'a> {
        loop {
            if self.shared.desks.has_steward() {
                hand = self.wait_at_desk(hand, ended);
                if hand.stage == Stage::Started {
                    return hand;
                }
            }
            let mut state = self.shared.lock_with(self.look_for_mail(ended));
            let was_busy = hand.stage != Stage::Empty;
            state.finish(self.index, &mut hand, ended, self.fed.drain(..));
            if was_busy && state.vacancy.is_open(ended) && self.shared.desks.appoint(self.index) {
                state = self.be_steward(state);
            }
            if self.wait_at_lock(&mut hand.core, state) {
                return hand;
            }
            ended = Instant::now();
        }
    }

    /// Returns true once the core has a task, or false if it should turn to a steward instead.
    fn wait_at_lock(&mut self, core: &mut Core, mut state: MutexGuard<'a, State>) -> bool {
        let mut is_awake = true;
        loop {
            let started = state.engine.start(core);
            self.shared.dispatch(&mut state, &mut self.unflushed);
            let now = Instant::now();
            if started {
                let ends = core.forecast().map(|duration| now + duration);
                state.coalescer.on_started(self.index, ends, core.destinations());
            }
            state.release_halos(now, &mut self.unflushed);
            if started {
                self.shared.unlock_and_wake(state);
                self.unflushed.flush();
                return true;
            }
            if self.shared.desks.has_steward() {
                drop(state);
                self.unflushed.flush();
                return false;
            } else if is_awake || !self.unflushed.is_empty() {
                state.spinning += 1;
                drop(state);
                let mail;
                (is_awake, mail) = self.spin(now);
                state = self.shared.lock_with(mail);
                state.spinning -= 1;
            } else if state.listening {
                self.shared.sleep(&mut state);
                is_awake = true;
            } else {
                state.listening = true;
                drop(state);
                state = self.shared.lock_with(self.shared.collect(true));
                (state.listening, is_awake) = (false, true);
            }
        }
    }

    /// Leaves the hand with the steward, and tends the network until that answers, or fails to.
    fn wait_at_desk(&mut self, hand: Held<'a>, since: Instant) -> Held<'a> {
        let (desks, desk) = (&self.shared.desks, self.shared.desks.of(self.index));
        drop(hand);
        desk.hand_in();
        // Halos that come while one is being sent share the next packet, so none is held back.
        for address in self.fed.drain(..) {
            self.links[&address].iter().for_each(|link| link.flush());
        }
        desk.ask_for_task();
        let mut now = since;
        while !desk.is_answered() && desks.has_steward() {
            self.shared.leave_mail();
            self.polled = now;
            now = Instant::now();
            if now - since > DESK_WAIT_MAX {
                // The steward may be waiting for this very CPU.
                std::thread::yield_now();
                break;
            }
        }
        desk.take_back()
    }

    /// Works the engine for the other cores, for as long as they keep this one busy.
    fn be_steward(&mut self, mut state: MutexGuard<'a, State>) -> MutexGuard<'a, State> {
        let (shared, mut now) = (self.shared, Instant::now());
        let (mut tasks, mut useful) = (0_u32, now);
        while now - useful < DESK_WAIT_MAX && state.vacancy.is_still_needed() {
            let started = shared.desks.serve(&mut state, now);
            if started > 0 {
                (tasks, useful) = (tasks.saturating_add(started), now);
            }
            shared.dispatch(&mut state, &mut self.unflushed);
            state.release_halos(now, &mut self.unflushed);
            let has_tasks = state.engine.ready() > 0;
            shared.unlock_and_wake(state);
            self.unflushed.flush();
            let mail = loop {
                now = Instant::now();
                let mail = shared.left_mail();
                if mail.is_some()
                    || shared.desks.need_steward(has_tasks)
                    || now - useful >= DESK_WAIT_MAX
                {
                    break mail;
                }
            };
            state = shared.lock_with(mail);
        }
        state.vacancy.on_resigned(now, tasks);
        shared.desks.resign();
        state
    }

    /// Watches the engine and the network for a while. Returns whether that found anything.
    fn spin(&mut self, mut now: Instant) -> (bool, Option<MutexGuard<'a, Mail>>) {
        self.unflushed.flush();
        self.vigil.begin(now);
        while !self.shared.claim_task() && !self.shared.desks.has_steward() {
            if !self.vigil.goes_on(now) {
                return (false, None);
            }
            if let Some(mail) = self.shared.collect(false) {
                return (true, Some(mail));
            }
            now = Instant::now();
            self.polled = now;
        }
        (true, None)
    }

    fn look_for_mail(&mut self, now: Instant) -> Option<MutexGuard<'a, Mail>> {
        if now - self.polled < POLL_INTERVAL {
            return None;
        }
        self.polled = now;
        self.shared.collect(false)
    }

    /// Runs the task and queues its halos. Returns when it ended.
    fn execute(&mut self, Hand { core, stage }: &mut Hand) -> Instant {
        let seat = core.seat();
        if self.wiring != core.wiring() {
            self.wiring = core.wiring();
            self.links.clear();
        }
        if let (Some(observer), Some(seat), Some((kernel, partition, iteration))) =
            (self.observer, seat, core.place())
        {
            observer.begin(self.index, seat.job, kernel, partition, iteration);
        }
        let began = Instant::now();
        core.execute(|address, header, payload| {
            if let Some(link) =
                self.links.entry(address).or_insert_with(|| self.shared.link(seat, address))
            {
                wait_for_room(self.shared, link);
                link.push(&[header, payload]);
                if !self.fed.contains(&address) {
                    self.fed.push(address);
                }
            }
        });
        let ended = Instant::now();
        if let Some(observer) = self.observer {
            observer.end(self.index);
        }
        *stage = Stage::Executed(ended - began);
        ended
    }
}

fn wait_for_room(shared: &Arc<Shared>, link: &Link) {
    while link.backlog() > BACKLOG_BYTES_MAX {
        shared.tend_network();
        std::thread::sleep(Duration::from_micros(200));
    }
}
