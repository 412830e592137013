//! The status in Prometheus's format. No series is for a worker or a partition, so their number
//! grows only with the jobs.

use std::fmt::Error;
use std::time::SystemTime;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, text};
use prometheus_client::metrics::MetricType::{self, Counter, Gauge};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use stencil_client::Status;
use stencil_client::protocol::status::{JobState, JobStatus};
use stencil_client::words;

use crate::view;

type Labels = Vec<(&'static str, String)>;
type OfJob = fn(&JobStatus) -> Option<u64>;

/// Prometheus keeps the label `job` for itself, so ours is `name`.
const OF_JOBS: [(&str, &str, MetricType, OfJob); 9] = [
    ("job_iterations", "Committed iterations", Counter, |job| Some(job.iteration.0)),
    ("job_iterations_expected", "As the driver said", Gauge, |job| Some(job.iterations?.0)),
    ("job_checkpoint_iteration", "Of the newest saved one", Gauge, |job| Some(job.checkpoint?.0)),
    ("job_partitions", "Partitions", Gauge, |job| Some(job.partitions)),
    ("job_workers", "Workers that run it", Gauge, |job| Some(job.workers.len() as u64)),
    ("job_spares", "Workers that it holds idle", Gauge, |job| Some(job.spares.into())),
    ("job_rollbacks", "Rollbacks of the whole job", Counter, |job| Some(job.attempt.0.into())),
    ("job_controller_messages", "To and from workers", Counter, |job| Some(job.traffic.messages)),
    ("job_controller_bytes", "To and from workers", Counter, |job| Some(job.traffic.bytes)),
];

#[derive(Debug)]
struct Scrape(Status);

/// The metrics as text. For a cluster that cannot be reached, pass the default status.
pub(crate) fn render(status: Status) -> Result<String, Error> {
    let (mut registry, mut out) = (Registry::with_prefix("stencil"), String::new());
    registry.register_collector(Box::new(Scrape(status)));
    text::encode(&mut out, &registry).map(|()| out)
}

impl Collector for Scrape {
    fn encode(&self, mut encoder: DescriptorEncoder) -> Result<(), Error> {
        for (name, help, count) in view::counts(&self.0) {
            family(&mut encoder, name, help, Gauge, [(Labels::new(), count as f64)])?;
        }
        let cpu = self.0.leader_cpu.map(|cpu| (Labels::new(), cpu.as_secs_f64()));
        family(&mut encoder, "leader_cpu_seconds", "Of the leader's process", Counter, cpu)?;
        self.of_jobs(&mut encoder)
    }
}

impl Scrape {
    fn of_jobs(&self, out: &mut DescriptorEncoder) -> Result<(), Error> {
        let jobs = self.0.named_jobs();
        let labels = |job: &JobStatus, more: Option<(&'static str, &str)>| -> Labels {
            [("name", job.name.clone())]
                .into_iter()
                .chain(more.map(|(key, value)| (key, value.into())))
                .collect()
        };
        for (name, help, kind, value) in OF_JOBS {
            let series =
                jobs.iter().filter_map(|job| Some((labels(job, None), value(job)? as f64)));
            family(out, name, help, kind, series)?;
        }
        let states = jobs.iter().map(|j| (labels(j, Some(("state", words::state(&j.state)))), 1.0));
        family(out, "job_state", "One, for the state that it is in", Gauge, states)?;

        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
        let running = jobs.iter().filter(|job| job.state == JobState::Running);
        let ages =
            running.map(|j| (labels(j, None), (now - j.unsaved_since_ms as f64 / 1e3).max(0.0)));
        family(
            out,
            "job_checkpoint_age_seconds",
            "The work that a failure would undo",
            Gauge,
            ages,
        )?;

        let times = jobs.iter().flat_map(|job| {
            let parts = job.traffic.core_time.parts();
            parts.map(|(part, us)| (labels(job, Some(("use", part))), us as f64 / 1e6))
        });
        // These are gauges, and not counters, because the last second is an estimate, and so a
        // total can fall a little.
        family(out, "job_core_seconds", "Core-time held so far, by use", Gauge, times)
    }
}

fn family(
    out: &mut DescriptorEncoder,
    name: &str,
    help: &str,
    kind: MetricType,
    series: impl IntoIterator<Item = (Labels, f64)>,
) -> Result<(), Error> {
    let mut family = out.encode_descriptor(name, help, None, kind)?;
    for (labels, value) in series {
        let encoder = family.encode_family(&labels)?;
        match kind {
            Counter => ConstCounter::new(value).encode(encoder)?,
            _ => ConstGauge::new(value).encode(encoder)?,
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use stencil_client::protocol::JobId;
    use stencil_client::protocol::client::Outcome;

    use super::*;

    fn job(id: u64, state: JobState) -> JobStatus {
        JobStatus {
            id: JobId(id),
            name: "sea".into(),
            state,
            iteration: <_>::default(),
            iterations: None,
            partitions: 0,
            workers: Vec::new(),
            spares: 0,
            attempt: <_>::default(),
            epoch: <_>::default(),
            checkpoint: None,
            unsaved_since_ms: 0,
            checkpoint_policy: String::new(),
            needs_input_files: false,
            traffic: <_>::default(),
            script: None,
            priority: 0,
            reason: None,
        }
    }

    #[test]
    fn a_retried_job_is_reported_in_place_of_a_later_one_that_has_ended() {
        let jobs = vec![job(0, JobState::Running), job(1, JobState::Ended(Outcome::Cancelled))];
        let text = render(Status { jobs, ..Status::default() }).unwrap();
        let states = Vec::from_iter(text.lines().filter(|it| it.starts_with("stencil_job_state")));
        assert_eq!(states, [r#"stencil_job_state{name="sea",state="running"} 1.0"#]);
    }
}
