//! The permissions of an export. Its folder follows its user's umask, and all in it follows that folder.

use std::fs::{self, DirBuilder, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::Path;

use stencil_durable::Draft;
use stencil_model::files::Umask;
use stencil_paths::{access_lists, umask};

/// Makes an export's own folder for that user.
pub(super) fn make_own_folder(folder: &Path, user: Option<&Umask>) -> io::Result<()> {
    let around = Vec::from_iter(folder.ancestors().skip(1).take_while(|it| !it.exists()));
    make_folders(folder, Some(umask::on_behalf_of(user)))?;
    around.into_iter().for_each(|it| _ = umask::hand_over(it, user));
    if umask::hand_over(folder, user) { access_lists::pass_on(folder) } else { Ok(()) }
}

/// Makes a folder and those around it that are missing. With no `umask`, each is like its parent.
pub(super) fn make_folders(folder: &Path, umask: Option<u32>) -> io::Result<()> {
    let Some(parent) = folder.parent().filter(|_| !folder.is_dir()) else { return Ok(()) };
    make_folders(parent, umask)?;
    let mode = match umask {
        // Such a list takes the place of any umask.
        _ if access_lists::is_passed_on(parent) => None,
        Some(bits) => Some(0o777 & !bits),
        None => Some(0o777 & parent.metadata()?.mode()),
    };
    if let Err(error) = DirBuilder::new().mode(mode.unwrap_or(0o777)).create(folder) {
        return if folder.is_dir() { Ok(()) } else { Err(error) };
    }
    // The node's own umask may have taken more away. Some file systems have no modes to set.
    let made = folder.metadata()?.mode();
    if let Some(mode) = mode.filter(|it| it & !made != 0) {
        _ = fs::set_permissions(folder, Permissions::from_mode(made | mode));
    }
    Ok(())
}

/// Begins a file that those may read and write who may do so with its folder.
pub(super) fn draft(path: &Path) -> io::Result<Draft> {
    let mode = 0o666 & path.parent().unwrap_or(path).metadata()?.mode();
    Draft::new(path, mode).inspect(|it| _ = it.file().set_permissions(Permissions::from_mode(mode)))
}
