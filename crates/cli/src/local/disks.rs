//! Spreads a local cluster over the disks that its user has named (`journal/disks-of-one-host.md`).
//!
//! The cluster has a folder on each, with its keys and layout, so any of them can bring it up. The
//! controllers and the machines take those folders in turn, and the others link to them.

use std::fs;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};

use stencil_net::Role;

use super::Layout;
use crate::{Error, Result, folder, private};

/// Makes a new folder in each of the `named` ones. Returns them all, after the cluster's own.
pub(super) fn found(cluster: &Path, named: &[PathBuf]) -> Result<Vec<PathBuf>> {
    let prefix = format!("{}-", cluster.file_name().unwrap_or_default().display());
    let make = |disk: &PathBuf| {
        let made = tempfile::Builder::new().prefix(&prefix).tempdir_in(disk);
        let made = made.map_err(|error| folder::unwritable(disk, &error))?;
        private::create(made.path()).inspect(|_| drop(made.keep()))
    };
    named
        .first()
        .map(|_| Ok(cluster.to_owned()))
        .into_iter()
        .chain(named.iter().map(make))
        .collect()
}

/// Brings the other folders up to date, and links to the parts that belong there. One whose folder
/// is lost begins empty in this one.
pub(super) fn spread(cluster: &Path, layout: &Layout) -> Result<()> {
    let is_other = |it: &&PathBuf| *it != cluster && it.is_dir();
    let keys = [Role::Cluster, Role::Client].map(Role::file_name);
    for other in layout.disks.iter().filter(is_other) {
        private::check(other)?;
        for name in keys.into_iter().chain(["controllers", "timeouts.toml", super::layout::FILE]) {
            if let Ok(text) = fs::read_to_string(cluster.join(name)) {
                folder::replace(&other.join(name), text.trim_end())?;
            }
        }
    }
    for part in layout.parts(cluster) {
        let link = cluster.join(&part.name);
        if link.exists() {
            continue;
        } else if let Ok(gone) = link.read_link() {
            return Err(Error::bad_input(format!(
                "{} is gone; mount its disk, or delete the link {} to begin it empty",
                gone.display(),
                link.display()
            )));
        } else if let Some(disk) = layout.disks.iter().cycle().nth(part.index).filter(is_other) {
            let linked = symlink(private::create(&disk.join(&part.name))?, link);
            linked.map_err(|error| folder::unwritable(cluster, &error))?;
        }
    }
    Ok(())
}

/// What fails together with a folder: its file system, whatever the layout meant it to be on.
pub(super) fn zone(folder: &Path) -> Option<String> {
    let device = fs::metadata(folder).ok()?.dev();
    Some(format!("disk-{}:{}", rustix::fs::major(device), rustix::fs::minor(device)))
}

/// What the user must know, if `cluster` is a local one whose machines all share a file system.
pub(crate) fn one_disk_warning(cluster: &Path) -> Option<&'static str> {
    let parts = Layout::read(cluster).ok()??.parts(cluster);
    let mut zones =
        parts.iter().filter(|it| it.role == "node").map(|it| zone(&cluster.join(&it.name)));
    let first = zones.next()?;
    zones.all(|it| it == first).then_some(
        "The machines share one disk, whose loss takes every copy of a checkpoint. Export long jobs \
         to another, or make a cluster with `stencil up --disks`.",
    )
}
