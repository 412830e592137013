//! A file outside the controllers' own folders that says which log is the cluster's.
//!
//! It tells what a node would, to controllers that start where no node of that log is in reach.

use std::fs;
use std::io::{self, Write};

use stencil_durable::Draft;

use crate::Config;
use crate::rejoin::Founding;

/// What messages call the file, in a list of those that know of a log.
pub(super) const NAME: &str = "the cluster's folder";

/// The group that the file names, unless it is absent or of another cluster.
pub(super) fn read(config: &Config) -> Option<Founding> {
    let bytes = fs::read(config.founding_mark.as_ref()?).ok()?;
    let (cluster, founding): (String, Founding) = stencil_formats::decode(&bytes).ok()?;
    (cluster == config.access.cluster_id()).then_some(founding)
}

/// Names this group, if it has the best claim so far. The place may be read-only, or on a file server
/// that hangs, so nothing waits for this.
pub(super) fn leave(config: Config, ours: Founding) {
    let write = move || -> io::Result<()> {
        let is_best = read(&config).is_none_or(|theirs| ours.outranks(theirs));
        let Some(path) = config.founding_mark.as_ref().filter(|_| is_best) else { return Ok(()) };
        let draft = Draft::new(path, 0o644)?;
        draft.file().write_all(&stencil_formats::encode(&(config.access.cluster_id(), ours)))?;
        draft.replace()
    };
    _ = std::thread::Builder::new().spawn(write);
}
