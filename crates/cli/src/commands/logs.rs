//! `stencil logs`.

use std::time::Duration;

use serde_json::json;
use stencil_protocol::status::JobState;

use super::options::JobArg;
use crate::{Context, Result};

const POLL: Duration = Duration::from_millis(300);
/// A driver prints its results after its job has ended, so following goes on until it is quiet.
const QUIET_POLLS: u32 = 5;

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    job: JobArg,
    /// Go on as more is written
    #[arg(long, short)]
    follow: bool,
}

pub(crate) fn run(Args { job, follow }: Args, context: &Context) -> Result<()> {
    let (cluster, name) = (job.cluster.connect()?, job.name.as_str());
    let is_over = || {
        let is_live = |state: &JobState| !matches!(state, JobState::Ended(_));
        let status = cluster.status().ok().filter(|status| status.leader.is_some());
        status.is_some_and(|status| {
            !status.jobs.iter().any(|job| job.name == name && is_live(&job.state))
        })
    };
    let (mut next, mut quiet_polls) = (0, 0);
    loop {
        let entries = cluster.logs(name, next)?;
        quiet_polls = if entries.is_empty() { quiet_polls + 1 } else { 0 };
        for entry in entries {
            next = entry.index + 1;
            for text in entry.text.lines() {
                let line =
                    json!({ "time_ms": entry.time_ms, "source": entry.source, "text": text });
                context.emit(&line, || format!("[{}] {text}", entry.source));
            }
        }
        if !follow || (quiet_polls > 0 && quiet_polls % QUIET_POLLS == 0 && is_over()) {
            return Ok(());
        }
        std::thread::sleep(POLL);
    }
}
