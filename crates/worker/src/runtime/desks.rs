//! Lets one core, the steward, work the engine for the others while tasks are tiny
//! (`journal/small-tasks.md`).
//!
//! When cores take turns at the lock, the engine's memory follows them from cache to cache, and that
//! takes most of each turn. With a steward it stays in one. The others leave finished tasks at their
//! desks, and find new ones there. Nothing depends on the steward: a core that is not answered soon
//! takes back its desk, and goes to the lock as usual.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use crossbeam_utils::CachePadded;
use parking_lot::{Mutex, MutexGuard};

use super::shared::State;
use crate::Core;

/// What a turn at the lock costs when the turn before was another core's.
const TURN: Duration = Duration::from_micros(6);
/// A steward that resigns after fewer tasks than this was a loss. Perhaps the CPUs are shared.
const STINT_TASKS_MIN: u32 = 200;
/// After such a loss, nobody tries again for this long.
const REST: Duration = Duration::from_millis(20);
const NOBODY: usize = usize::MAX;

/// What a core has in hand.
#[derive(Default)]
pub struct Hand {
    pub core: Core,
    pub stage: Stage,
}

/// How far the task in a [`Hand`] has come.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Stage {
    #[default]
    Empty,
    Started,
    /// It took this long, and the engine has yet to hear.
    Executed(Duration),
}

/// The flags are only hints of where to look. The lock on the hand settles every race.
#[derive(Default)]
pub struct Desk {
    /// Its core holds this lock, except while it waits for the steward.
    hand: Mutex<Hand>,
    has_result: AtomicBool,
    wants_task: AtomicBool,
    /// On a line of its own, since the core reads it constantly.
    answered: CachePadded<AtomicBool>,
}

impl Desk {
    /// Takes the hand out of the steward's reach.
    pub fn take_back(&self) -> MutexGuard<'_, Hand> {
        let hand = super::shared::lock_soon(&self.hand);
        self.has_result.store(false, Relaxed);
        self.wants_task.store(false, Relaxed);
        hand
    }

    /// Call once the hand is unlocked.
    pub fn hand_in(&self) {
        self.answered.store(false, Relaxed);
        self.has_result.store(true, Relaxed);
    }

    pub fn ask_for_task(&self) {
        self.wants_task.store(true, std::sync::atomic::Ordering::Release);
    }

    pub fn is_answered(&self) -> bool {
        self.answered.load(Relaxed)
    }

    fn needs_steward(&self, has_tasks: bool) -> bool {
        self.has_result.load(Relaxed) || (has_tasks && self.wants_task.load(Relaxed))
    }
}

pub struct Desks {
    desks: Vec<CachePadded<Desk>>,
    steward: CachePadded<AtomicUsize>,
}

impl Desks {
    pub fn new(cores: usize) -> Self {
        let desks = (0..cores).map(|_| CachePadded::default()).collect();
        Self { desks, steward: AtomicUsize::new(NOBODY).into() }
    }

    pub fn of(&self, core: usize) -> &Desk {
        &self.desks[core]
    }

    pub fn has_steward(&self) -> bool {
        self.steward.load(Relaxed) != NOBODY
    }

    /// Makes `core` the steward, unless there is one.
    pub fn appoint(&self, core: usize) -> bool {
        !self.has_steward() && self.steward.compare_exchange(NOBODY, core, Relaxed, Relaxed).is_ok()
    }

    pub fn resign(&self) {
        self.steward.store(NOBODY, Relaxed);
    }

    pub fn need_steward(&self, has_tasks: bool) -> bool {
        self.desks.iter().any(|desk| desk.needs_steward(has_tasks))
    }

    /// Goes round the desks once. Returns how many tasks it started.
    pub fn serve(&self, state: &mut State, now: Instant) -> u32 {
        let mut started = 0;
        for (index, desk) in self.desks.iter().enumerate() {
            if desk.needs_steward(state.engine.ready() > 0)
                && let Some(mut hand) = desk.hand.try_lock()
            {
                desk.has_result.store(false, Relaxed);
                state.finish(index, &mut hand, now, std::iter::empty());
                let wants_task = desk.wants_task.load(std::sync::atomic::Ordering::Acquire);
                if wants_task && state.engine.start(&mut hand.core) {
                    hand.stage = Stage::Started;
                    desk.wants_task.store(false, Relaxed);
                    drop(hand);
                    desk.answered.store(true, Relaxed);
                    started += 1;
                }
            }
        }
        started
    }
}

/// Decides when a steward is worth the core that it takes.
pub struct Vacancy {
    /// Tasks shorter than this leave the cores queueing for the lock.
    tiny: Duration,
    /// A moving average of task times.
    typical: Duration,
    opens: Instant,
}

impl Vacancy {
    pub fn new(cores: usize) -> Self {
        let tiny = TURN * cores.saturating_sub(2) as u32;
        Self { tiny, typical: 2 * tiny, opens: Instant::now() }
    }

    pub fn on_task(&mut self, elapsed: Duration) {
        // Capped, since one interrupted task says nothing of the next.
        self.typical = (self.typical * 15 + elapsed.min(4 * self.tiny)) / 16;
    }

    pub fn is_open(&self, now: Instant) -> bool {
        self.typical < self.tiny && now >= self.opens
    }

    /// Whether a steward should stay. It is slower to go than to come.
    pub fn is_still_needed(&self) -> bool {
        self.typical < self.tiny * 3 / 2
    }

    pub fn on_resigned(&mut self, now: Instant, tasks: u32) {
        if tasks < STINT_TASKS_MIN {
            self.opens = now + REST;
        }
    }
}
