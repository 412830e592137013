//! Runs a guest beside the worker's own seat, during a local recovery.

use stencil_protocol::local_recovery::{RecoveryAnswer, RecoveryStep};
use stencil_protocol::worker::{FromWorker, Join};
use stencil_protocol::{Position, Seat};

use super::run::Run;
use super::{Action, Engine};

/// A run that replays some of a lost member's partitions. It borrows its host's cores and links,
/// and the leader hears only of its troubles, as the host's.
pub struct Guest {
    pub run: Box<Run>,
    /// Its last order, which hands its partitions over, comes before this.
    until: Position,
}

impl Engine {
    pub(super) fn on_recovery_step(&mut self, seat: Seat, step: RecoveryStep) {
        let Some(run) = self.run.as_mut().filter(|run| run.seat() == seat) else { return };
        match step {
            RecoveryStep::Forget(position) => run.forget_sent_before(position),
            RecoveryStep::Replay(replay) => run.on_replay(&replay),
            RecoveryStep::Host(join, until) => self.host(*join, seat, until),
            RecoveryStep::Confirm => run.answer_recovery(RecoveryAnswer::Ready),
        }
    }

    /// The guest's next action. It is let go once it has none left to take.
    pub(super) fn poll_guest(&mut self) -> Option<Action> {
        let guest = self.guest.as_mut()?;
        while let Some(action) = guest.run.poll() {
            match action {
                Action::Tell(FromWorker::Trouble(_, trouble)) => {
                    self.run.as_mut()?.complain(trouble)
                }
                Action::Tell(_) => {}
                action => return Some(action),
            }
        }
        self.guest.take_if(|guest| guest.run.done() >= guest.until);
        None
    }

    fn host(&mut self, join: Join, host: Seat, until: Position) {
        self.guest = Some(Guest { run: self.begin_run(join, host), until });
    }
}
