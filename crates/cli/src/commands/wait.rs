//! `stencil wait`.

use std::time::{Duration, Instant};

use stencil_client::bar::Bar;
use stencil_client::words::count;
use stencil_client::{Cluster, Error};
use stencil_protocol::client::{Refusal, RetryKey};
use stencil_protocol::status::{Event, EventKind};

use super::events::{to_json, to_text};
use crate::{Context, Result};

/// How often it asks for the job's length, which the driver says as each of its loops begins.
const LENGTH_PERIOD: Duration = Duration::from_secs(3);
/// If no controller has answered in this time, the addresses may well be wrong.
const SEARCH_MAX: Duration = Duration::from_secs(60);

pub(crate) fn run(cluster: &Cluster, name: &str, context: &Context) -> Result<()> {
    let (began, mut has_answer, mut has_warned) = (Instant::now(), false, false);
    loop {
        // Once it has found the job, it waits for a leader by itself.
        let error = match follow(cluster, name, None, context) {
            Err(error @ (Error::Refused(Refusal::NotLeader(_)) | Error::Unreachable(_))) => error,
            outcome => return Ok(outcome?),
        };
        has_answer |= matches!(error, Error::Refused(_));
        if !has_answer && began.elapsed() >= SEARCH_MAX {
            return Err(error.into());
        } else if !std::mem::replace(&mut has_warned, true) {
            context.note(format_args!("Still looking for {name}: {error}"));
        }
    }
}

pub(super) fn follow(
    cluster: &Cluster,
    name: &str,
    submission: Option<RetryKey>,
    context: &Context,
) -> stencil_client::Result<()> {
    let expected = || {
        let status = cluster.status_with_leader().ok()?;
        Some(status.named_jobs().iter().find(|job| job.name == name)?.iterations?.0)
    };
    let (bar, mut next_look, mut last) = (Bar::new(name), Instant::now(), None);
    let outcome = cluster.wait_for(name, submission, |event| {
        match event.kind {
            EventKind::Committed => {
                if Instant::now() >= next_look {
                    bar.set_total(expected());
                    next_look = Instant::now() + LENGTH_PERIOD;
                }
                bar.set(event.iteration.0);
            }
            EventKind::CheckpointFailed { .. }
            | EventKind::ExportFailed { .. }
            | EventKind::Hung { .. }
            | EventKind::Resumed { .. }
            | EventKind::Waiting { .. } => bar.note(&to_text(event)),
            _ => {}
        }
        last = Some(event.clone());
    });
    drop(bar);
    match last {
        Some(event) if event.kind == EventKind::Finished => context.emit(&to_json(&event), || {
            format!("{name} finished after {}.", count(event.iteration.0, "iteration"))
        }),
        Some(event @ Event { kind: EventKind::Failed { .. }, .. }) if context.json => {
            context.emit(&to_json(&event), || "");
        }
        _ => {}
    }
    outcome
}
