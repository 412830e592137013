//! `stencil suspend`, `release` and `update`: what a live job asks of the cluster.

use std::time::Duration;

use stencil_client::words;
use stencil_protocol::client::Update;
use stencil_protocol::status::JobState;

use super::options::{Workers, workers};
use super::requests::ForJob;
use crate::{Context, Error, Result};

const POLL_EVERY: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub(crate) struct Suspend {
    #[command(flatten)]
    target: ForJob,
    /// Return at once, and not when the job has saved
    #[arg(long)]
    no_wait: bool,
}

#[derive(clap::Args)]
pub(crate) struct Set {
    #[command(flatten)]
    target: ForJob,
    /// Run on this many workers, or on `all` that no other job wants
    #[arg(long, value_name = "N", value_parser = workers, required_unless_present = "priority")]
    workers: Option<Workers>,
    /// A job of higher priority starts first, and takes workers from those of lower
    #[arg(long, value_name = "N", allow_negative_numbers = true)]
    priority: Option<i32>,
}

pub(crate) fn suspend(Suspend { target, no_wait }: Suspend, context: &Context) -> Result<()> {
    send(&target, Update::Suspend, "saves, and then releases its workers", context)?;
    let (cluster, name, mut said) = (target.job.cluster.connect()?, &target.job.name, None);
    if no_wait {
        return Ok(());
    }
    loop {
        let status = cluster.status_with_leader().map_err(Error::unknown)?;
        match status.named_jobs().into_iter().find(|job| job.name == *name) {
            Some(job) if job.state == JobState::Suspended || job.reason.is_none() => {
                context.note(format_args!("{name} is {}.", words::state(&job.state)));
                return Ok(());
            }
            Some(job) if said.replace(job.reason.clone()).is_some_and(|it| it != job.reason) => {
                job.reason.iter().for_each(|reason| context.note(reason));
            }
            _ => std::thread::sleep(POLL_EVERY),
        }
    }
}

pub(crate) fn release(target: ForJob, context: &Context) -> Result<()> {
    send(&target, Update::Release, "goes on once it has workers", context)
}

pub(crate) fn update(Set { target, workers, priority }: Set, context: &Context) -> Result<()> {
    send(&target, Update::Set { workers, priority }, "is updated", context)
}

fn send(ForJob { job, key }: &ForJob, update: Update, done: &str, context: &Context) -> Result<()> {
    let cluster = job.cluster.connect()?;
    key.send(context, &format!("{} {done}.", job.name), |key| {
        cluster.update(&job.name, update, key)
    })
}
