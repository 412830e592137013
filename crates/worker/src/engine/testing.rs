//! Lets one thread drive an engine and check it, as tests and the simulator do.
//! A worker's cores use the board directly.

use super::*;

impl Engine {
    /// Sets how many bytes of moving partitions it may hold beyond its share. The simulator's
    /// partitions are tiny, and would never use up the default.
    pub fn with_move_budget(self, bytes: u64) -> Self {
        Self { move_budget: Budget(bytes), ..self }
    }

    /// Sets the clock by which leases run out and waits for grants are timed, in place of the system's.
    pub fn with_clock(self, clock: impl Fn() -> Duration + Send + Sync + 'static) -> Self {
        Self { clock: Arc::new(clock), ..self }
    }

    /// Gives an idle core a task, if there is one.
    pub fn start(&mut self, core: &mut Core) -> bool {
        for _ in 0..WALKS_MAX {
            let has_started = self.board.start(core, Reach::Any);
            if !std::mem::take(&mut core.has_news) {
                return has_started;
            }
            self.on_news();
            if has_started {
                return true;
            }
        }
        self.run.iter_mut().for_each(|run| run.yield_turn());
        false
    }

    /// Takes back a core that has executed its task, which took `elapsed`.
    pub fn finish(&mut self, core: &mut Core, elapsed: Duration) {
        if !self.board.finish(core, elapsed) {
            self.on_abandoned_task_ended(core);
        } else if std::mem::take(&mut core.has_news) {
            self.on_news();
        }
    }

    /// Panics unless the engine's records agree with each other. It visits every partition, so it
    /// is for tests and the simulator.
    pub fn check_invariants(&self) {
        self.run.iter().for_each(|run| run.check_invariants());
    }

    /// How many partitions wait for a core.
    pub fn ready(&self) -> usize {
        self.board.signals.queued_in_all()
    }
}
