//! `stencil events`, `stencil wait` and `stencil why`.

use std::time::{Duration, UNIX_EPOCH};

use indicatif::HumanBytes;
use serde_json::{Value, json};
use stencil_client::Cluster;
use stencil_client::bar::Bar;
use stencil_protocol::MachineName;
use stencil_protocol::status::{Event, EventKind};

use super::JobArg;
use crate::table::count;
use crate::{Context, Result};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    job: JobArg,
    /// Go on until the job ends
    #[arg(long, short)]
    follow: bool,
    /// Show each commit, as --json always does
    #[arg(long)]
    all: bool,
}

pub(crate) fn run(args: Args, context: &Context) -> Result<()> {
    for event in args.job.cluster.connect()?.events(&args.job.name, args.follow) {
        let event = event?;
        if context.json || args.all || event.kind != EventKind::Committed {
            context.emit(&to_json(&event), || to_text(&event));
        }
    }
    Ok(())
}

pub(crate) fn why(job: JobArg, context: &Context) -> Result<()> {
    let why = job.cluster.connect()?.why(&job.name)?;
    context.emit(&json!({ "job": job.name, "why": why }), || &why);
    Ok(())
}

pub(crate) fn wait(cluster: &Cluster, name: &str, context: &Context) -> Result<()> {
    let expected = || {
        let jobs = cluster.status().ok()?.jobs.into_iter().filter(|job| job.name == name);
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

/// One flat object: the kind's name in snake case, its details, and the common fields.
fn to_json(event: &Event) -> Value {
    let (name, mut object) = match json!(event.kind) {
        Value::Object(tagged) => tagged.into_iter().next().expect("a variant has a name"),
        name => (name.as_str().unwrap_or_default().to_owned(), json!({})),
    };
    let words = name.chars().flat_map(|c| c.is_uppercase().then_some('_').into_iter().chain([c]));
    object["event"] = json!(words.skip(1).collect::<String>().to_lowercase());
    object["iteration"] = json!(event.iteration);
    object["index"] = json!(event.index);
    object["time_ms"] = json!(event.time_ms);
    object
}

fn to_text(event: &Event) -> String {
    let time = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(event.time_ms));
    format!("{time}  iteration {:<7} {}", event.iteration, describe(&event.kind))
}

pub(super) fn describe(kind: &EventKind) -> String {
    match kind {
        EventKind::Started { workers } => format!("started on {}", count(*workers, "worker")),
        EventKind::Committed => "committed".to_owned(),
        EventKind::CheckpointSaved { machines_min, bytes, policy, .. } => {
            format!("saved {} on {machines_min} machines; {policy}", HumanBytes(*bytes))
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
        EventKind::Finished => "finished".to_owned(),
        EventKind::Failed { reason } => format!("failed: {reason}"),
    }
}

pub(super) fn needs(machines: &[MachineName]) -> String {
    let names: Vec<_> = machines.iter().map(|machine| machine.0.as_str()).collect();
    format!("its checkpoint is on {}", names.join(", "))
}
