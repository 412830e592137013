//! `stencil drain` and `undrain`.

use std::time::{Duration, Instant};

use serde_json::json;
use stencil_client::Cluster;
use stencil_protocol::MachineName;
use stencil_protocol::status::DrainState;

use super::requests::KeyArg;
use crate::{ClusterArg, Context, Error, Result};

const POLL_EVERY: Duration = Duration::from_millis(200);
/// A node that is away for this long is not merely reconnecting.
const ABSENCE_MAX: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub(crate) struct ForMachine {
    /// The machine, as `stencil status` names it
    machine: String,
    #[command(flatten)]
    cluster: ClusterArg,
    #[command(flatten)]
    key: KeyArg,
}

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    target: ForMachine,
    /// Return at once. `stencil status` shows when the machine is safe to remove
    #[arg(long)]
    no_wait: bool,
}

pub(crate) fn drain(Args { target, no_wait }: Args, context: &Context) -> Result<()> {
    let (cluster, machine) = (target.cluster.connect()?, MachineName(target.machine));
    let accepted = format!("Work and checkpoint copies are moving off {machine}.");
    target.key.send(context, &accepted, |key| cluster.drain(machine.clone(), true, key))?;
    if !no_wait {
        let state = wait_for_drain(&cluster, &machine, context)?;
        let is_safe = state == DrainState::Safe;
        let result = json!({ "machine": machine, "safe_to_remove": is_safe });
        context.emit(&result, || format!("{machine} is {state}."));
        if !is_safe {
            return Err(Error::failed(format!("{machine} is not safe to remove yet")));
        }
    }
    Ok(())
}

pub(crate) fn undrain(target: ForMachine, context: &Context) -> Result<()> {
    let (cluster, machine) = (target.cluster.connect()?, MachineName(target.machine));
    let accepted = format!("{machine} takes work again.");
    target.key.send(context, &accepted, |key| cluster.drain(machine, false, key))
}

/// Waits until the machine is safe to remove, or cannot become so without the operator.
fn wait_for_drain(
    cluster: &Cluster,
    machine: &MachineName,
    context: &Context,
) -> Result<DrainState> {
    let (mut state, mut since) = (DrainState::Unknown, Instant::now());
    loop {
        let status = cluster.status_with_leader().map_err(Error::failed)?;
        let latest = match status.drains.get(machine) {
            Some(DrainState::Safe) => return Ok(DrainState::Safe),
            Some(&latest) => latest,
            None if status.leader.is_none() => DrainState::Unknown,
            None => return Err(Error::failed(format!("{machine} has been undrained"))),
        };
        if latest != state {
            (state, since) = (latest, Instant::now());
            context.note(format_args!("{machine} is {state}"));
        }
        let needs_operator = matches!(state, DrainState::Absent | DrainState::NoRoom);
        if needs_operator && since.elapsed() > ABSENCE_MAX {
            return Ok(state);
        }
        std::thread::sleep(POLL_EVERY);
    }
}
