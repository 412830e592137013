//! Tells people what the cluster and its jobs are doing: status, `why`, traces, printed text, and
//! where a job's time has gone.

pub(super) mod account;
pub(super) mod ledger;
pub(super) mod load_cache;
pub(super) mod printing;
pub(super) mod status;
pub(super) mod traces;
pub(super) mod waits;
pub(super) mod why;
