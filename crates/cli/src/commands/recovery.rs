//! The option that chooses how a job recovers.

use stencil_protocol::client::Recovery;

#[derive(clap::Args)]
pub(crate) struct RecoveryArg {
    /// After a worker is lost, `rollback` takes every partition back to the checkpoint. `local`
    /// replays only the lost ones, from halos that workers keep; `local:N` keeps at most N MiB on
    /// each [default: $STENCIL_RECOVERY, or else rollback]
    #[arg(long, value_name = "HOW")]
    pub recovery: Option<Recovery>,
}
