//! Jobs and their events in words, the same in the command, on the dashboard and in logs.

use crate::MachineName;
use crate::client::Outcome;
use crate::status::{EventKind, JobState};

/// What happened, as a phrase.
pub fn event(kind: &EventKind) -> String {
    match kind {
        EventKind::Started { workers } => format!("started on {}", count(*workers, "worker")),
        EventKind::Committed => "committed".to_owned(),
        EventKind::CheckpointSaved { machines_min, bytes, policy, .. } => {
            format!("saved {} on {machines_min} machines; {policy}", size(*bytes))
        }
        EventKind::CheckpointFailed { reason } => format!("no checkpoint: {reason}"),
        EventKind::Resumed { reason, .. } => format!("resumed: {reason}"),
        EventKind::Patched { partitions, reason, .. } => {
            format!("patched {}: {reason}", count(*partitions, "partition"))
        }
        EventKind::Waiting { machines } => format!("waiting: {}", needs(machines)),
        EventKind::LeaderChanged { term } => format!("a new leader took over, in term {term}"),
        EventKind::Exported { folder, .. } => format!("exported to {folder}"),
        EventKind::ExportFailed { reason, .. } => format!("no export: {reason}"),
        EventKind::Imported { folder } => format!("read from {folder}"),
        EventKind::Hung { reason } => format!("hung: {reason}"),
        EventKind::Suspended { reason } => format!("suspended: {reason}"),
        EventKind::GhostZones { launches } if launches.is_empty() => "no ghost zones".to_owned(),
        EventKind::GhostZones { launches } => {
            let each = launches.iter().map(|(name, count)| format!("{count} launches of `{name}`"));
            format!("ghost zones: one exchange for up to {}", Vec::from_iter(each).join(", "))
        }
        EventKind::Finished => "finished".to_owned(),
        EventKind::Failed { reason } => format!("failed: {reason}"),
    }
}

/// Why a job waits for these machines.
pub fn needs(machines: &[MachineName]) -> String {
    let names: Vec<_> = machines.iter().map(|machine| machine.0.as_str()).collect();
    format!("its checkpoint is on {}", names.join(", "))
}

/// What a job is doing, in one word.
pub fn state(state: &JobState) -> &'static str {
    match state {
        JobState::Queued => "queued",
        JobState::Suspended => "suspended",
        JobState::Running => "running",
        JobState::WaitingForMachines(_) => "waiting",
        JobState::Ended(Outcome::Finished) => "finished",
        JobState::Ended(Outcome::Cancelled) => "cancelled",
        JobState::Ended(Outcome::Failed(_)) => "failed",
    }
}

/// Such as "1 worker" or "4 workers".
pub fn count(number: impl TryInto<u64>, noun: &str) -> String {
    let number = number.try_into().unwrap_or(u64::MAX);
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

/// Such as "512 B" or "1.50 MiB".
pub fn size(bytes: u64) -> String {
    const UNITS: [&str; 7] = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"];
    let power = bytes.max(1).ilog(1024);
    let decimals = if power == 0 { 0 } else { 2 };
    format!("{:.decimals$} {}", bytes as f64 / 1024_f64.powi(power as i32), UNITS[power as usize])
}

/// The first few of some names, for a sentence.
pub fn list(names: impl IntoIterator<Item = impl std::fmt::Display>) -> String {
    const SHOWN: usize = 8;
    let mut names = names.into_iter();
    let shown: Vec<_> = names.by_ref().take(SHOWN).map(|name| name.to_string()).collect();
    match names.count() {
        0 => shown.join(", "),
        more => format!("{} and {more} more", shown.join(", ")),
    }
}
