//! `stencil cancel`, `retry` and `move`: requests that are applied at most once.

use serde_json::json;
use stencil_client::words::count;
use stencil_client::{Cluster, Key};
use stencil_model::PartitionId;
use stencil_protocol::WorkerName;
use stencil_protocol::client::{Moves, Receipt, RetryKey};

use super::options::{JobArg, worker_name};
use crate::{Context, Error, Exit, Result};

#[derive(Default, clap::Args)]
pub(crate) struct KeyArg {
    /// Any text that no other request has used. However often the request is repeated under it, it is applied once
    #[arg(long, value_name = "KEY", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    key: Option<String>,
}

impl KeyArg {
    /// Sends a request, and reports it as accepted, refused or unknown.
    pub fn send(
        &self,
        context: &Context,
        accepted: &str,
        request: impl FnOnce(Key) -> stencil_client::Result<()>,
    ) -> Result<()> {
        self.apply(context, request).map(|it| it.report(context, accepted))
    }

    /// Sends a request, and reports it only if it is refused or unknown.
    pub fn apply(
        &self,
        context: &Context,
        request: impl FnOnce(Key) -> stencil_client::Result<()>,
    ) -> Result<Accepted> {
        let name = self.key.clone().unwrap_or_else(|| format!("{:016x}", rand::random::<u64>()));
        let digest = blake3::hash(name.as_bytes());
        let key =
            RetryKey(u128::from_le_bytes(*digest.as_bytes().first_chunk().expect("32 bytes")));
        // The user's own key may have been sent before, so the request cannot count as refused
        // merely because nobody answers.
        let sent = if self.key.is_some() { Key::Again(key) } else { Key::First(key) };
        let error = match request(sent) {
            Ok(()) => return Ok(Accepted { key, name }),
            Err(stencil_client::Error::Unknown { why, .. }) => unknown(why, &name),
            Err(error) => error.into(),
        };
        let outcome = match error.exit {
            Exit::Refused => "refused",
            Exit::Unknown => "unknown",
            _ => return Err(error),
        };
        if context.json {
            context.emit(&json!({ "outcome": outcome, "key": name }), || "");
        }
        Err(error)
    }
}

/// A request that the cluster has applied. Whatever goes wrong afterwards is no refusal.
pub(crate) struct Accepted {
    pub key: RetryKey,
    /// The key, as the user gives it.
    name: String,
}

impl Accepted {
    pub fn report(&self, context: &Context, text: &str) {
        context.emit(&json!({ "outcome": "accepted", "key": self.name }), || text);
    }

    /// Waits for the end of an export or a resume. `None` means that the cluster has forgotten it.
    pub fn await_receipt(&self, cluster: &Cluster) -> Result<Option<Receipt>> {
        cluster.await_receipt(self.key).map_err(|error| {
            unknown(format!("the request was accepted, but now {error}"), &self.name)
        })
    }
}

fn unknown(why: String, key: &str) -> Error {
    Error::unknown(format!(
        "the outcome is unknown ({why}); it is safe to repeat this with --key {key}"
    ))
}

#[derive(clap::Args)]
pub(crate) struct ForJob {
    #[command(flatten)]
    pub job: JobArg,
    #[command(flatten)]
    pub key: KeyArg,
}

pub(crate) fn cancel(ForJob { job, key }: ForJob, context: &Context) -> Result<()> {
    let cluster = job.cluster.connect()?;
    key.send(context, &format!("Cancelled {}.", job.name), |key| cluster.cancel(&job.name, key))
}

pub(crate) fn retry(ForJob { job, key }: ForJob, context: &Context) -> Result<()> {
    let cluster = job.cluster.connect()?;
    let accepted = format!(
        "{} will go on from its checkpoint. Unless it was submitted, run its driver again.",
        job.name
    );
    key.send(context, &accepted, |key| cluster.retry(&job.name, key))
}

#[derive(clap::Args)]
pub(crate) struct Move {
    #[command(flatten)]
    job: JobArg,
    /// Move this many partitions, of the cluster's choosing
    #[arg(long, value_name = "N", required_unless_present = "partitions")]
    #[arg(conflicts_with_all = ["partitions", "to"])]
    count: Option<u32>,
    /// Move these partitions
    #[arg(long, value_name = "ID,...", value_delimiter = ',')]
    partitions: Vec<u32>,
    /// The worker to move them to, such as m2/0 [default: the cluster's choice]
    #[arg(long, value_name = "MACHINE/INDEX", value_parser = worker_name)]
    to: Option<WorkerName>,
    #[command(flatten)]
    key: KeyArg,
}

pub(crate) fn move_partitions(args: Move, context: &Context) -> Result<()> {
    let cluster = args.job.cluster.connect()?;
    let moved = count(args.count.unwrap_or(args.partitions.len() as u32), "partition");
    let named = || Moves::Named(args.partitions.into_iter().map(PartitionId).collect(), args.to);
    let moves = args.count.map_or_else(named, Moves::Count);
    let name = &args.job.name;
    let accepted = format!("Moving {moved} of {name}.");
    args.key.send(context, &accepted, |key| cluster.move_partitions(name, moves, key))
}
