//! Names the ways in which a local recovery gives way to a rollback.

use stencil_protocol::status::{Event, EventKind};

/// Words from the reason, and the name to count them under. The first that fits counts.
const FALLBACKS: [(&str, &str); 10] = [
    ("overflowed", "a rollback, not local: a log overflowed"),
    ("the leader changed", "a rollback, not local: the leader changed"),
    ("during a local recovery", "a rollback, not local: a failure during the replay"),
    ("second failure", "a rollback, not local: a second failure"),
    ("moved or changed", "a rollback, not local: a patch"),
    ("no worker to take over", "a rollback, not local: no heir"),
    ("more went wrong", "a rollback, not local: not just a loss"),
    ("no orders", "a rollback, not local: the attempt had not begun"),
    ("saw it all", "a rollback, not local: no survivor"),
    ("every partition rolls back", "a rollback, not local: another reason"),
];

pub(super) fn fallback(event: &Event) -> Option<&'static str> {
    let EventKind::Resumed { reason, .. } = &event.kind else { return None };
    FALLBACKS.iter().find(|(words, _)| reason.contains(words)).map(|&(_, name)| name)
}
