//! `stencil wait`.

use stencil_client::Cluster;
use stencil_client::bar::Bar;
use stencil_client::words::count;
use stencil_protocol::status::{Event, EventKind};

use super::events::{to_json, to_text};
use crate::{Context, Result};

pub(crate) fn run(cluster: &Cluster, name: &str, context: &Context) -> Result<()> {
    let expected = || {
        let jobs =
            cluster.status_with_leader().ok()?.jobs.into_iter().filter(|job| job.name == name);
        Some(jobs.max_by_key(|job| job.id)?.iterations?.0)
    };
    // A submitted job's length is known only once its driver has run.
    let (mut bar, mut has_begun, mut last) = (Bar::new(name, None), false, None);
    let outcome = cluster.wait(name, |event| {
        match event.kind {
            EventKind::Committed => {
                if !std::mem::replace(&mut has_begun, true) {
                    bar = Bar::new(name, expected());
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
    Ok(outcome?)
}
