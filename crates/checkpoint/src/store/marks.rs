//! Finds out whether two nodes were given one folder, where a lock may not say so.

use std::io;

use stencil_protocol::node::FolderMarks;
use stencil_protocol::{Incarnation, MachineName};
use xxhash_rust::xxh3::xxh3_64;

use crate::Disk;

/// An empty file is named with this, a hash of the machine's name, and a run of its node.
const PREFIX: &str = "node-";

/// Marks a store's folder as used by this run of a machine's node, and reads the other marks.
///
/// A mark names a run, so that a copy of a stopped node's folder does not pass for that folder.
pub fn mark_folder(
    disk: &impl Disk,
    machine: &MachineName,
    run: Incarnation,
) -> io::Result<FolderMarks> {
    let ours = xxh3_64(machine.0.as_bytes());
    let name = |run| format!("{PREFIX}{ours}-{run}");
    let own = match list(disk)?.into_iter().find(|&(machine, _)| machine == ours) {
        // A node must start on a full disk too, so the earlier mark has to do if it cannot change.
        Some((_, earlier)) => disk.rename(&name(earlier), &name(run)).map_or(earlier, |()| run),
        None => disk.create(&name(run)).map(|_| run)?,
    };
    let others = list(disk)?.into_iter().filter(|&(machine, _)| machine != ours);
    Ok(FolderMarks {
        own,
        others: others.map(|(_, run)| run).collect(),
        file_system: disk.file_system(),
    })
}

fn list(disk: &impl Disk) -> io::Result<Vec<(u64, Incarnation)>> {
    let parse = |name: &String| {
        let (machine, run) = name.strip_prefix(PREFIX)?.split_once('-')?;
        Some((machine.parse().ok()?, Incarnation(run.parse().ok()?)))
    };
    Ok(disk.list()?.iter().filter_map(parse).collect())
}
