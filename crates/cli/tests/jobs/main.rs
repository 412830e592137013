//! Jobs on real processes, driven through the Rust client and held against the reference run.

mod churn;
mod drivers;
mod memory;
mod patches;
mod programs;
mod sharing;
#[path = "../support/mod.rs"]
mod support;
mod suspension;
mod templates;
mod tiling;

use std::sync::Arc;
use std::time::{Duration, Instant};

use stencil_cli::{Shape, TemporaryCluster};
use stencil_client::protocol::client::JobSpec;
use stencil_client::protocol::status::JobStatus;
use stencil_client::{Cluster, Job, job_spec};

/// Only a hang takes this long, however loaded the machine.
const TEST_TIME_MAX: Duration = Duration::from_secs(600);

/// A local cluster and a client of it, whose waits all end if the test hangs.
struct Bed {
    cluster: Cluster,
    local: TemporaryCluster,
}

impl Bed {
    fn new(machines: u32, cores: u32) -> Self {
        let local =
            TemporaryCluster::start(&support::program(), &Shape::new(machines, 1, cores)).unwrap();
        let start = Instant::now();
        let cluster = Cluster::connect(local.folder()).unwrap().with_timeout(TEST_TIME_MAX);
        Self {
            cluster: cluster.with_interrupt(Arc::new(move || start.elapsed() > TEST_TIME_MAX)),
            local,
        }
    }

    fn lab(&self) -> support::Lab<'_> {
        support::Lab(self.local.folder())
    }

    fn open(&self, name: &str) -> Job {
        self.cluster.open(job_spec(name)).unwrap()
    }

    fn open_on(&self, name: &str, workers: u32) -> Job {
        self.cluster.open(JobSpec { workers: Some(workers), ..job_spec(name) }).unwrap()
    }

    fn status(&self, name: &str) -> JobStatus {
        let mut found = None;
        support::eventually("a leader lists the job", || {
            let status = self.cluster.status().unwrap();
            let named = status.jobs.into_iter().filter(|job| job.name == name);
            found = status.leader.and(named.max_by_key(|job| job.id));
            found.is_some()
        });
        found.unwrap()
    }
}
