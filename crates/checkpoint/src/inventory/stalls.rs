//! Notices a store whose disk has stopped answering, although its node lives.
//!
//! A *stalled* store gets no new copies, and those that it has are made again elsewhere. They still
//! count if it answers after all, so a slow disk that nothing can replace stops no checkpoint.

use std::collections::VecDeque;

use stencil_protocol::{ConfirmationId, MachineName, PackId};

use super::{DISK_BYTES_PER_MS_MIN, Inventory, SHUN_MS};
use crate::COPIES;

/// The most extra time that a store gets for having proved slow but sound.
const EXTRA_MS_MAX: u64 = 60_000;
/// A store that is this late has hung, and has not merely paused.
const HUNG_MS: u64 = SHUN_MS / 2;
/// No job is held back for a store that is this late. It leaves time to commit within a minute.
const AWAITED_MS_MAX: u64 = 30_000;
/// A store is not called slow until the others have waited for it this long, which is what a copy takes.
const SLOW_MS_MIN: u64 = 2_000;

/// What a store has been asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Question {
    Verification(PackId),
    Confirmation(ConfirmationId),
}

/// A store's open questions. Only the oldest is timed, so a long queue that moves is never late.
#[derive(Clone, Debug, Default)]
pub(super) struct Backlog {
    questions: VecDeque<Question>,
    /// When the oldest must be answered.
    due_ms: Option<u64>,
    /// When it was last late, unless it has read a copy since. It is passed over from then on.
    pub late_at_ms: Option<u64>,
    /// How much longer than others it may take, since it has answered late before.
    extra_ms: u64,
    /// Since when it has had open questions, and whether it has read a copy in that time.
    busy: Option<(u64, bool)>,
    /// When a store that was asked along with it, and is still reading, has proved much slower.
    outruns_at_ms: u64,
}

impl Backlog {
    pub fn push(&mut self, question: Question) {
        self.questions.push_back(question);
    }

    /// Notes that the store has read a copy, so it is at worst slow. To replace or avoid such a store
    /// again and again would only add to the load on the others.
    pub fn on_read(&mut self, pack: PackId, now_ms: u64) {
        let is_timed = self.questions.front() == Some(&Question::Verification(pack));
        if let Some(due_ms) = self.due_ms.take_if(|due_ms| is_timed && *due_ms <= now_ms) {
            self.extra_ms = EXTRA_MS_MAX.min(self.extra_ms + 2 * (now_ms - due_ms));
        }
        self.late_at_ms = None;
        self.busy.get_or_insert((now_ms, true)).1 = true;
    }

    pub fn is_busy(&self) -> bool {
        self.busy.is_some()
    }

    pub fn is_late(&self, now_ms: u64) -> bool {
        self.due_ms.is_some_and(|due_ms| due_ms <= now_ms)
    }
}

impl Inventory {
    /// Forgets the questions that are answered, and times the oldest of the rest.
    pub(super) fn review_backlogs(&mut self) {
        for machine in self.machines.values_mut() {
            let backlog = &mut machine.backlog;
            let is_answered = |question: &mut Question| match *question {
                Question::Verification(pack) => {
                    machine.verifications.get(&pack).is_none_or(|it| it.is_passed)
                }
                Question::Confirmation(id) => id <= machine.answered,
            };
            while backlog.questions.pop_front_if(is_answered).is_some() {
                backlog.due_ms = None;
            }
            let bytes = match backlog.questions.front() {
                None => {
                    if let Some((since_ms, _)) = backlog.busy.take() {
                        backlog.outruns_at_ms =
                            self.now_ms + SLOW_MS_MIN.max(self.now_ms - since_ms);
                    }
                    continue;
                }
                Some(&Question::Verification(it)) => self.copies.get(it).map_or(0, |it| it.bytes),
                Some(Question::Confirmation(_)) => 0,
            };
            backlog.busy.get_or_insert((self.now_ms, false));
            let patience_ms = self.stall_ms + backlog.extra_ms + bytes / DISK_BYTES_PER_MS_MIN;
            let due_ms = *backlog.due_ms.get_or_insert(self.now_ms + patience_ms);
            if self.now_ms >= due_ms + SHUN_MS {
                // The question itself may have been lost, so the store gets another chance.
                *backlog = Backlog::default();
            } else if self.now_ms >= due_ms {
                backlog.late_at_ms = Some(due_ms);
            }
        }
    }

    pub(super) fn is_stalled(&self, name: &MachineName) -> bool {
        self.machines.get(name).is_some_and(|machine| machine.backlog.is_late(self.now_ms))
    }

    fn is_hung(&self, name: &MachineName) -> bool {
        let before_ms = self.now_ms.saturating_sub(HUNG_MS);
        self.machines.get(name).is_some_and(|machine| machine.backlog.is_late(before_ms))
    }

    /// Whether enough machines stay for a checkpoint, but too few have a disk that answers.
    pub fn lacks_answering_disks(&self, now_ms: u64) -> bool {
        let answering = self.staying().filter(|&name| {
            let machine = &self.machines[name];
            let mut late = machine.silent_since_ms.into_iter().chain(machine.backlog.late_at_ms);
            self.last_failure(name, now_ms).is_none()
                || late.all(|since_ms| now_ms < since_ms + AWAITED_MS_MAX)
        });
        self.staying().nth(COPIES - 1).is_some() && answering.take(COPIES).count() < COPIES
    }

    /// Whether a pack has too few copies in stores that are neither stalled nor drained.
    pub(super) fn is_short_without_stalled(&self, pack: PackId) -> bool {
        self.staying_holders(pack).filter(|holder| !self.is_stalled(holder)).count() < COPIES
    }

    /// The packs that must be copied because one or two holders are stalled. Three are taken to be slow
    /// together, and waited for. Extra copies may stay for good, so this lets no pause give a pack more
    /// than five. The wait ends if one of the three has hung, and another holder can be read.
    pub(super) fn stalled_packs(&self) -> impl Iterator<Item = PackId> {
        let stalled = self.connected().filter(|name| self.is_stalled(name));
        self.slowly_read_packs().chain(stalled.flat_map(|name| self.packs_on(name)).filter(
            |&pack| {
                let late = self.holders(pack).filter(|holder| self.is_stalled(holder)).count();
                let has_source = late < self.holders(pack).count();
                self.is_short_without_stalled(pack)
                    && (late < COPIES
                        || (has_source && self.holders(pack).any(|it| self.is_hung(it))))
            },
        ))
    }

    /// The packs that one holder has yet to read, although it is at work, while the other two have finished
    /// all their reading and then waited as long again. A fourth copy is quicker than that disk.
    fn slowly_read_packs(&self) -> impl Iterator<Item = PackId> {
        let is_ahead = |name: &&MachineName| {
            let backlog = &self.machines[*name].backlog;
            !backlog.is_busy() && backlog.outruns_at_ms <= self.now_ms
        };
        let slow = self.machines.values().filter(|it| {
            it.backlog
                .busy
                .is_some_and(|(ms, has_read)| has_read && ms + SLOW_MS_MIN <= self.now_ms)
        });
        let unread = slow.flat_map(|it| it.verifications.iter().filter(|it| !it.1.is_passed));
        unread.map(|it| *it.0).filter(move |&pack| {
            self.holders(pack).count() == COPIES
                && self.holders(pack).filter(is_ahead).count() == COPIES - 1
        })
    }

    /// Whether this store is stalled, and all its packs have enough copies elsewhere.
    pub(super) fn is_replaced(&self, name: &MachineName) -> bool {
        self.is_stalled(name)
            && !self.is_awaited(name)
            && !self.packs_on(name).any(|it| self.is_short_without_stalled(it))
    }
}
