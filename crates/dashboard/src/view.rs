//! Turns cached answers into the JSON that the page is sent.

use serde_json::{Value, json};
use stencil_client::Status;
use stencil_client::protocol::CoreTime;
use stencil_client::protocol::status::{Event, EventKind, JobStatus, Role};
use stencil_client::words;

use crate::feed::{Cached, Record};

pub(crate) fn cluster(cached: &Cached<Status>) -> Value {
    let Some(status) = &cached.value else { return json!({ "error": cached.error, "jobs": [] }) };
    let job = |job: &JobStatus| json!({ "name": job.name, "state": words::state(&job.state) });
    json!({
        "error": cached.error,
        "leader": status.processes.iter().find(|it| it.leader).map(|leader| &leader.machine),
        "counts": Value::from_iter(counts(status).map(|(name, _, count)| (name, count))),
        "jobs": status.named_jobs().into_iter().map(job).collect::<Value>(),
    })
}

/// What the cluster has, each with its name and description as a metric.
pub(crate) fn counts(status: &Status) -> [(&'static str, &'static str, usize); 8] {
    let of = |role| status.processes.iter().filter(move |process| process.role == role);
    let idle = of(Role::Worker).filter(|worker| worker.job.is_none());
    let cores = of(Role::Worker).filter_map(|worker| worker.cores).map(|cores| cores as usize);
    [
        ("has_leader", "Whether a controller leads", status.leader.iter().len()),
        ("controllers", "Controllers that answer", of(Role::Controller).count()),
        ("controllers_silent", "Controllers that do not", status.silent.len()),
        ("machines", "Connected machines", of(Role::Node).count()),
        ("machines_excluded", "Drained or quarantined", status.excluded.len()),
        ("workers", "Connected workers", of(Role::Worker).count()),
        ("workers_idle", "Workers that no job holds", idle.count()),
        ("cores", "Of connected workers", cores.sum()),
    ]
}

pub(crate) fn job(cached: &Cached<Record>) -> Value {
    let Some(record) = &cached.value else { return json!({ "error": cached.error }) };
    let (status_snapshot, job) = (&record.latest, &record.latest.status);
    let event = |event: &Event| {
        let Event { time_ms, iteration, ref kind, .. } = *event;
        json!({ "time": time_ms, "iteration": iteration, "kind": group(kind), "text": words::event(kind) })
    };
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
        "account": status_snapshot.account,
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

fn version(record: &Record) -> String {
    format!("{:?}", (record.latest.known.job, record.latest.known.map))
}

fn parts(time: CoreTime) -> Value {
    time.parts().into_iter().collect()
}

/// The lane of the timeline in which an event of this kind is drawn.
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
