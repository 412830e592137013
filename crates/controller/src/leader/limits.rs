//! Bounds the text that a client can make the controllers remember.

use std::cmp::max_by_key;

use stencil_protocol::client::{Moves, Refusal, Request};

/// The longest path that Linux takes. Refusals quote names, and many thousands of those are kept.
const NAME_BYTES_MAX: usize = 4096;
/// Room for a long traceback.
const REASON_BYTES_MAX: usize = 64 << 10;

/// The verdict depends on the request alone, so it needs no place in the log.
pub(super) fn check(request: &Request) -> Result<(), Refusal> {
    use Request::*;
    let (first, second): (&str, &str) = match request {
        Open(_, spec) | Submit { spec, .. } => (&spec.name, ""),
        Resume { spec, origin, .. } => {
            (&spec.name, max_by_key(&origin.folder, &origin.named, |it| it.len()))
        }
        Move { name, moves: Moves::Named(_, Some(to)), .. } => (name, &to.machine.0),
        Reconnect(claim) | Confirm(claim) | CancelOwn(_, claim, _) => (&claim.name, ""),
        Export { name, folder, .. } => (name, folder),
        Drain { machine, .. } => (&machine.0, ""),
        Cancel(_, name) | Retry(_, name) | Move { name, .. } | Update { name, .. } => (name, ""),
        Status | Events { .. } | Why(_) | Logs(..) | StatusSnapshot(..) | Trace { .. } => {
            return Ok(());
        }
        Results { name, .. } => (name, ""),
        ReplaceController(..) | CannotReach { .. } | Receipt(_) | HeardFailure { .. } => {
            return Ok(());
        }
        FollowSubmission { name, .. } => (name, ""),
    };
    if first.len().max(second.len()) > NAME_BYTES_MAX {
        return Err(Refusal::Invalid(format!(
            "a name or path is over {NAME_BYTES_MAX} bytes long"
        )));
    }
    Ok(())
}

/// Keeps the end, where a traceback names its error.
pub(super) fn shorten(reason: String) -> String {
    match reason.ceil_char_boundary(reason.len().saturating_sub(REASON_BYTES_MAX)) {
        0 => reason,
        start => format!("...{}", &reason[start..]),
    }
}
