//! What the page is sent.

use serde_json::{Value, json};
use stencil_client::Status;
use stencil_client::protocol::CoreTime;
use stencil_client::protocol::status::{Event, EventKind, Process, Role};
use stencil_client::words;

use crate::feed::{Cached, Record};

pub(crate) fn cluster(cached: &Cached<Status>) -> Value {
    let Some(status) = &cached.value else { return json!({ "error": cached.error, "jobs": [] }) };
    let of = |role| status.processes.iter().filter(move |process| process.role == role);
    let jobs = status
        .jobs
        .iter()
        .map(|job| json!({ "name": job.name, "state": words::state(&job.state) }));
    json!({
        "error": cached.error,
        "leader": of(Role::Controller).find(|process| process.leader).map(|leader| &leader.machine),
        "controllers": of(Role::Controller).count(),
        "silent": status.silent,
        "machines": of(Role::Node).count(),
        "workers": of(Role::Worker).count(),
        "cores": cores(of(Role::Worker)),
        "excluded": status.excluded,
        "jobs": jobs.collect::<Value>(),
    })
}

pub(crate) fn job(cached: &Cached<Record>) -> Value {
    let Some(record) = &cached.value else { return json!({ "error": cached.error }) };
    let (status_snapshot, job) = (&record.latest, &record.latest.status);
    let event = |event: &Event| {
        let Event { time_ms, iteration, ref kind, .. } = *event;
        json!({ "time": time_ms, "iteration": iteration, "kind": group(kind), "text": words::event(kind) })
    };
    // An ended job has no allocation, but its map is still worth a look.
    let busy = job
        .workers
        .iter()
        .zip(&status_snapshot.busy)
        .map(|((name, _), busy)| (name.to_string(), *busy));
    let loads = record.map.shares.iter().flat_map(|share| &share.1);
    let loads =
        loads.map(|partition| record.loads.get(partition).map_or(0, |ns| ns.div_ceil(1000)));
    json!({
        "error": cached.error,
        "now": status_snapshot.time_ms,
        "name": job.name,
        "state": words::state(&job.state),
        "iteration": job.iteration,
        "iterations": job.iterations,
        "partitions": job.partitions,
        "workers": job.workers.len(),
        "spares": job.spares,
        "checkpoint": job.checkpoint,
        "unsaved_since": job.unsaved_since_ms,
        "policy": job.checkpoint_policy,
        "total": parts(job.traffic.core_time),
        "recent": parts(status_snapshot.recent),
        "progress": record.progress,
        "events": record.events.iter().map(event).collect::<Value>(),
        "busy": busy.collect::<Value>(),
        "kernels": status_snapshot.kernels,
        "memory": status_snapshot.memory,
        "map": version(record),
        "loads_us": loads.collect::<Value>(),
    })
}

/// The job's `loads_us` are in the order of these partitions.
pub(crate) fn map(cached: &Cached<Record>) -> Value {
    let Some(record) = &cached.value else { return Value::Null };
    let shares = record.map.shares.iter().map(|(name, share)| json!([name.to_string(), share]));
    json!({ "version": version(record), "grid": record.map.grid, "shares": shares.collect::<Value>() })
}

pub(crate) fn cores<'a>(workers: impl Iterator<Item = &'a Process>) -> u64 {
    workers.filter_map(|worker| worker.cores).map(u64::from).sum()
}

fn version(record: &Record) -> String {
    format!("{:?}", (record.latest.known.job, record.latest.known.map))
}

fn parts(time: CoreTime) -> Value {
    time.parts().into_iter().collect()
}

/// The lane of the timeline.
fn group(kind: &EventKind) -> &'static str {
    use EventKind::*;
    match kind {
        CheckpointSaved { .. } | Exported { .. } | Imported { .. } => "checkpoint",
        Patched { .. } => "patch",
        Resumed { .. } | Waiting { .. } => "recovery",
        LeaderChanged { .. } => "leader",
        CheckpointFailed { .. } | ExportFailed { .. } | Hung { .. } | Failed { .. } => "trouble",
        _ => "job",
    }
}
