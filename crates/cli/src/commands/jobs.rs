//! `stencil jobs`.

use serde_json::{Value, json};
use stencil_client::words;
use stencil_protocol::client::Outcome;
use stencil_protocol::status::{JobState, JobStatus};

use crate::table::{self, optional};
use crate::{ClusterArg, Context, Error, Result};

pub(crate) fn run(cluster: ClusterArg, context: &Context) -> Result<()> {
    let status = cluster.connect()?.status_with_leader()?;
    if status.leader.is_none() {
        return Err(Error::refused(status.remarks().join(" ")));
    }
    if context.json {
        status.jobs.iter().for_each(|job| context.emit(&to_json(job), || ""));
    } else if status.jobs.is_empty() {
        context.note("There are no jobs.");
    } else {
        context.emit(&(), || to_table(&status.jobs));
    }
    Ok(())
}

/// Why a job waits, or why it failed.
fn reason(job: &JobStatus) -> Option<String> {
    match &job.state {
        JobState::WaitingForMachines(machines) => Some(words::needs(machines)),
        JobState::Ended(Outcome::Failed(failure)) => Some(failure.to_string()),
        _ => job.reason.clone(),
    }
}

pub(super) fn to_json(job: &JobStatus) -> Value {
    let worker =
        |(name, held): &(_, u64)| json!({ "worker": format!("{name}"), "partitions": held });
    let mut object = json!(job);
    object["state"] = json!(words::state(&job.state));
    object["reason"] = json!(reason(job));
    object["workers"] = job.workers.iter().map(worker).collect();
    let time = job.traffic.core_time;
    let shares = time.parts().map(|(name, us)| (name, us as f64 / time.total().max(1) as f64));
    object["lost_time"] =
        shares.into_iter().chain([("core_s", time.total() as f64 / 1e6)]).collect();
    object["traffic"].as_object_mut().map(|traffic| traffic.remove("leader_cpu_ms"));
    if let JobState::WaitingForMachines(machines) = &job.state {
        object["machines"] = json!(machines);
    }
    object
}

pub(super) fn to_table(jobs: &[JobStatus]) -> String {
    let row = |job: &JobStatus| {
        let expected = job.iterations.map(|total| format!("/{total}")).unwrap_or_default();
        let policy = (job.state == JobState::Running).then(|| job.checkpoint_policy.clone());
        [
            job.name.clone(),
            words::state(&job.state).to_owned(),
            format!("{}{expected}", job.iteration),
            optional(job.checkpoint),
            job.partitions.to_string(),
            job.workers.len().to_string(),
            job.priority.to_string(),
            reason(job)
                .or(policy)
                .unwrap_or_default()
                .lines()
                .next()
                .unwrap_or_default()
                .to_owned(),
        ]
    };
    let header =
        ["JOB", "STATE", "ITERATION", "SAVED", "PARTITIONS", "WORKERS", "PRIORITY", "NOTE"];
    table::render(header, jobs.iter().map(row))
}
