//! Where a job's time has gone, by phase and by machine (`journal/account.md`).

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use serde::{Deserialize, Serialize};

use crate::{JobId, MachineName, RankId};

/// How some cores have spent their time, in core-microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// All of it, which is the sum of the next four.
    pub held_us: u64,
    /// In kernels.
    pub computing_us: u64,
    /// Idle while their worker sent a checkpoint and had nothing granted, or while a link was full.
    pub sending_us: u64,
    /// Idle otherwise.
    pub waiting_us: u64,
    /// Taken by a hypervisor, or with the worker stopped.
    pub stolen_us: u64,
    /// While the machine's busiest disk had work, whatever the cores did.
    pub disk_us: u64,
    /// The waiting, on any machine, that was traced to this one.
    pub caused_us: u64,
    /// What left by the machine's busiest interface other than the loopback.
    pub sent_bytes: u64,
}

impl Usage {
    /// The share of all the time that `us` is.
    pub fn share(&self, us: u64) -> f64 {
        us as f64 / self.held_us.max(1) as f64
    }
}

impl std::ops::AddAssign for Usage {
    fn add_assign(&mut self, other: Self) {
        self.held_us = self.held_us.saturating_add(other.held_us);
        self.computing_us = self.computing_us.saturating_add(other.computing_us);
        self.sending_us = self.sending_us.saturating_add(other.sending_us);
        self.waiting_us = self.waiting_us.saturating_add(other.waiting_us);
        self.stolen_us = self.stolen_us.saturating_add(other.stolen_us);
        self.disk_us = self.disk_us.saturating_add(other.disk_us);
        self.caused_us = self.caused_us.saturating_add(other.caused_us);
        self.sent_bytes = self.sent_bytes.saturating_add(other.sent_bytes);
    }
}

/// What one worker has done since its node last pinged it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    /// The job that it ran.
    pub job: JobId,
    /// Its time.
    pub usage: Usage,
    /// How much of the waiting was for each rank. Its own stands for its own tasks. The rest was for
    /// the whole job, as a wait for a grant or for a reduction's total is.
    pub awaited_us: BTreeMap<RankId, u64>,
}

/// Where a worker gathers its sample, and the thread that answers its node finds it.
pub type SampleSlot = Arc<Mutex<Option<Sample>>>;

/// What the leader has seen of one job.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// When it began to count, in milliseconds since 1970.
    pub began_ms: u64,
    /// From then until the job last ran.
    pub took_us: u64,
    /// Whether no other leader has led the job.
    pub is_whole: bool,
    /// The least time that it could have taken.
    pub limit: Limit,
    /// How long its iterations took.
    pub steps: Steps,
    /// One for all the steps, and then the latest others, in the order of their ends.
    pub phases: Vec<Phase>,
    /// Those that caused the most waiting come first.
    pub machines: Vec<MachineAccount>,
}

/// Two bounds on a job's time, from the rates that it has shown. The larger is the limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limit {
    /// For its tasks, each run once, and spread evenly over its cores.
    pub tasks_us: u64,
    /// For its saves, at the sum of the rates at which machines stored the fastest one.
    pub saves_us: u64,
}

/// The times of iterations. Those that were granted together share their time equally.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Steps {
    /// How many were timed, replayed ones included.
    pub count: u64,
    /// The median.
    pub typical_us: u64,
    /// The 99th percentile.
    pub slowest_us: u64,
}

/// What a phase is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PhaseKind {
    /// Iterations. The times are means for one of them.
    #[default]
    Steps,
    /// A checkpoint. A machine has finished when it has stored its last pack.
    Save,
    /// A patch.
    Move,
    /// A rollback. A machine has finished when it has done its first grant.
    Recovery,
}

/// Something that many machines do together. Its other times count from `began_us`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Phase {
    /// What it is.
    pub kind: PhaseKind,
    /// When it was ordered, counted from the account's start.
    pub began_us: u64,
    /// When half of the machines had finished.
    pub half_us: u64,
    /// When 90% had.
    pub most_us: u64,
    /// When all had.
    pub last_us: u64,
    /// When it ended, as a save does with its acknowledgement.
    pub ended_us: u64,
    /// If not, it was given up or is under way, and its times are of the machines that got anywhere.
    pub is_complete: bool,
    /// What the machines stored of a save.
    pub bytes: u64,
    /// Of all the machines, until 90% had finished.
    pub usage: Usage,
    /// The last few to finish, the very last first, and what set each apart from the median one.
    pub last: Vec<(MachineName, String)>,
}

/// One machine's part in a job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineAccount {
    /// Its name.
    pub name: MachineName,
    /// Over the whole account.
    pub usage: Usage,
    /// The few that it waited for longest, and for how many core-microseconds, if over 1% of its time.
    /// Its own name stands for its own tasks.
    pub waited_for: Vec<(MachineName, u64)>,
    /// The job's last minutes in equal columns, if it is among the first machines.
    pub series: Vec<Usage>,
}

/// How many seconds a machine's series covers at most.
pub const SERIES_SECONDS: u64 = 600;
