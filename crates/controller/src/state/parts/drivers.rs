//! Who drives a job, and the driver that the cluster runs for it.

use serde::{Deserialize, Serialize};
use stencil_model::StatementId;
use stencil_protocol::client::{DriverNumber, RetryKey};
use stencil_protocol::node::Driver;
use stencil_protocol::status::ScriptState;
use stencil_protocol::{Incarnation, MachineName};

/// How many earlier series a driver is told of.
const EARLIER_SERIES_MAX: usize = 64;

#[readonly::make]
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Drivers {
    /// The run of a driver that has the job, once one has opened it.
    pub key: Option<RetryKey>,
    /// The number of the last to do so.
    pub newest: DriverNumber,
    /// The leadership whose series the next one begins.
    #[serde(default, deserialize_with = "stencil_formats::since::<4, _, _>")]
    next_series: Option<Incarnation>,
    /// How many statements were logged when it did.
    pub inherited: Option<StatementId>,
    /// The driver that the cluster runs, if the job was submitted, and the machine that is to run it.
    pub submitted: Option<Driver>,
    pub host: Option<MachineName>,
    /// `None` unless the job's latest driver is the submitted one.
    pub script: Option<ScriptState>,
    /// Whether the job has been retried, and no driver has added a statement since.
    pub is_retried: bool,
    /// Whether the job has finished, and its driver may still need it: to read the record, or to be
    /// left running until it has written its results.
    pub is_held: bool,
    /// Whether the job is parked, and not ended, if it finishes with answers that are not stored.
    #[serde(default, deserialize_with = "stencil_formats::since::<2, _, _>")]
    pub may_park: bool,
    /// Whether the job has failed, and its user has been told.
    #[serde(default, deserialize_with = "stencil_formats::since::<4, _, _>")]
    pub is_failure_heard: bool,
    /// Whether a user has updated the job's number of workers, and its priority. No driver replaces those.
    #[serde(default, deserialize_with = "stencil_formats::since::<6, _, _>")]
    pub are_workers_fixed: bool,
    #[serde(default, deserialize_with = "stencil_formats::since::<6, _, _>")]
    pub is_priority_fixed: bool,
}

impl Drivers {
    pub fn submitting(driver: Driver) -> Self {
        Self { submitted: Some(driver), ..Self::default() }
    }

    pub fn open(&mut self, key: RetryKey, logged: StatementId, is_submitted: bool) {
        (self.key, self.inherited) = (Some(key), Some(logged));
        self.script = is_submitted.then_some(ScriptState::Running);
        self.newest.number += 1;
        if let Some(incarnation) = self.next_series {
            self.begin_series(incarnation);
        }
    }

    pub fn on_new_statement(&mut self) {
        self.is_retried = false;
    }

    /// A lost part of the log may have numbered more drivers.
    pub fn begin_series(&mut self, incarnation: Incarnation) {
        let DriverNumber { series, earlier_series, .. } = &mut self.newest;
        earlier_series.insert(0, std::mem::replace(series, incarnation.0));
        earlier_series.truncate(EARLIER_SERIES_MAX);
        self.next_series = None;
    }

    /// A driver that outlives its leader keeps its series, by which its outputs know it.
    pub fn on_new_leader(&mut self, incarnation: Incarnation) {
        self.next_series = Some(incarnation);
    }

    /// Whether the job's latest driver is one that a user runs, and not the cluster.
    pub fn is_by_hand(&self) -> bool {
        self.key.is_some() && self.script.is_none()
    }

    pub fn move_to(&mut self, machine: MachineName) {
        if self.submitted.is_some() {
            self.host = Some(machine);
        }
    }

    pub fn note_update(&mut self, sets_workers: bool, sets_priority: bool) {
        self.are_workers_fixed |= sets_workers;
        self.is_priority_fixed |= sets_priority;
    }

    pub fn allow_parking(&mut self) {
        self.may_park = true;
    }

    pub fn note_failure_heard(&mut self) {
        self.is_failure_heard = true;
    }

    pub fn end_script(&mut self, end: ScriptState) {
        if let Some(script @ ScriptState::Running) = &mut self.script {
            *script = end;
        }
    }

    /// For a job that is retried, which waits for a new run of its driver.
    pub fn closed(&self) -> Self {
        Self { key: None, inherited: None, is_retried: true, ..self.clone() }
    }

    /// Keeps the submitted files, since the script may have to be run again.
    pub fn held(self) -> Self {
        Self { is_held: true, ..self }
    }

    /// Drops the submitted files.
    pub fn retire(self, is_held: bool) -> Self {
        Self { submitted: self.submitted.map(|_| Driver::default()), is_held, ..self }
    }
}
