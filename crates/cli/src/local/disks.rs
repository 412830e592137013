//! Spreads a local cluster over the disks that its user has named (`journal/disks-of-one-host.md`).
//!
//! The cluster has a folder on each, with its keys and layout, so any of them can bring it up. The
//! controllers and the machines take those folders in turn, and the other folders link to them.

use std::fs;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};

use stencil_net::Role;

use super::Layout;
use crate::{Error, Result, folder, private};

/// Gives each new controller and machine a place, and brings the folders on `disks` up to date.
pub(super) fn spread(cluster: &Path, layout: &Layout, disks: &[PathBuf]) -> Result<()> {
    let keys = [Role::Cluster, Role::Client].map(Role::file_name);
    // A colon would split the paths that are listed in variables.
    let name = format!("stencil-{}", layout.controllers[0].replace(':', "-"));
    let mut homes = vec![cluster.to_owned()];
    for disk in disks {
        let home = private::create(&disk.join(&name))?;
        for name in keys.into_iter().chain(["controllers", "timeouts.toml", "local.json"]) {
            if let Ok(text) = fs::read_to_string(cluster.join(name)) {
                folder::replace(&home.join(name), text.trim_end())?;
            }
        }
        homes.push(home);
    }
    for (part, turn) in layout.parts(cluster).iter().zip(homes.iter().cycle()) {
        let own = cluster.join(&part.name);
        if own.is_symlink() && !own.exists() {
            let remedy = "mount its disk, or delete the link to begin it empty";
            return Err(Error::bad_input(format!("{} leads nowhere; {remedy}", own.display())));
        }
        let real = private::create(&if own.exists() { own } else { turn.join(&part.name) })?;
        for link in homes.iter().map(|it| it.join(&part.name)).filter(|it| !it.exists()) {
            let _ = fs::remove_file(&link);
            symlink(&real, &link).map_err(|error| folder::unwritable(&link, &error))?;
        }
    }
    Ok(())
}

/// What fails together with a folder: its file system, wherever that was meant to be.
pub(super) fn zone(folder: &Path) -> Option<String> {
    Some(format!("disk-{:x}", fs::metadata(folder).ok()?.dev()))
}

/// What the user must know, if `cluster` is a local one whose machines all share a file system.
pub(crate) fn one_disk_warning(cluster: &Path) -> Option<&'static str> {
    let mut machines = 0..Layout::read(cluster).ok()??.machines.len();
    let zone_of = |index| zone(&cluster.join(super::layout::machine_name(index)));
    machines.all(|it| zone_of(it) == zone_of(0)).then_some(
        "The machines share one disk, whose loss takes every copy of a checkpoint. Export long jobs \
         to another, or make a cluster with `stencil up --disks`.",
    )
}
