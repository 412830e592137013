//! Waits for a submitted driver, which goes on running after its job has finished.

use std::time::Duration;

use stencil_model::Failure;
use stencil_protocol::JobId;
use stencil_protocol::status::ScriptState;

use super::{Cluster, FIRST_PAUSE};
use crate::{Error, Result};

/// How long a driver may be missing, since its node may be reconnecting with the news of its exit.
const MISSING_MAX: Duration = Duration::from_secs(15);

impl Cluster {
    pub(super) fn wait_for_script(&self, id: Option<JobId>) -> Result<()> {
        let (mut pause, mut missing_for) = (FIRST_PAUSE, Duration::ZERO);
        loop {
            let job = match self.status_with_leader() {
                Ok(status) if status.leader.is_none() => continue,
                Ok(status) => status.jobs.into_iter().find(|job| Some(job.id) == id),
                Err(Error::Unreachable(_)) => continue,
                Err(error) => return Err(error),
            };
            match job.map_or(Some(ScriptState::Missing), |job| job.script) {
                None | Some(ScriptState::Succeeded) => return Ok(()),
                Some(ScriptState::Failed { reason }) => return Err(Failure::Driver(reason).into()),
                Some(ScriptState::Running) => missing_for = Duration::ZERO,
                Some(ScriptState::Missing) if missing_for < MISSING_MAX => missing_for += pause,
                Some(ScriptState::Missing) => return Err(Error::ScriptMissing),
            }
            self.back_off(&mut pause)?;
        }
    }
}
