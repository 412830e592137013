//! The one rule for the folders that hold a cluster's keys, data or code.
//!
//! No other account may be able to write to such a folder, or to replace it or a folder above it.
//! One that holds jobs' data or code must be closed to them altogether. Root is trusted.

use std::fs::{self, Metadata, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Component, Path, PathBuf};
use std::process::Command;

use tempfile::TempDir;

use crate::folder::unwritable;
use crate::{Error, Result};

const OWNER_ONLY: u32 = 0o700;
const OPEN_TO_OTHERS: u32 = 0o077;
const OTHERS_ENTER: u32 = 0o011;
const GROUP_WRITES: u32 = 0o020;
const ALL_WRITE: u32 = 0o002;
/// In a folder with this bit, such as `/tmp`, only the owner of an entry can replace it.
const STICKY: u32 = 0o1000;
/// Linux follows no more links than this in one path.
const LINKS_MAX: usize = 40;

/// Makes or accepts a folder that no other account can enter or replace, and returns its real path.
pub fn private_folder(path: &Path) -> Result<PathBuf> {
    let path = create(path)?;
    let mode = fs::metadata(&path).map_err(|error| unwritable(&path, &error))?.mode();
    if mode & OPEN_TO_OTHERS != 0 {
        let remedy = format!("run `chmod 700 {}`", path.display());
        return Err(refusal(&path, &path, "is open to other accounts", &remedy));
    }
    Ok(path)
}

/// Makes or accepts a folder that no other account can change, and returns its real path. A new or
/// empty one becomes private. One that has the user's other files keeps its mode.
pub(crate) fn create(path: &Path) -> Result<PathBuf> {
    let failed = |error| unwritable(path, &error);
    check_way_to(path)?;
    fs::DirBuilder::new().recursive(true).mode(OWNER_ONLY).create(path).map_err(failed)?;
    let real = path.canonicalize().map_err(failed)?;
    // Another account may have made it, or a link to it, in the meantime.
    check_way_to(path).and_then(|_| check_way_to(&real))?;
    let found = fs::metadata(&real).map_err(failed)?;
    if found.mode() & STICKY == 0 && is_empty(&real) && close(&real) && !is_empty(&real) {
        // Someone has just written there, so it must be judged as it was.
        fs::set_permissions(&real, found.permissions()).map_err(failed)?;
    }
    check(&real).map(|()| real)
}

/// Checks that no other account can change or replace a folder that exists.
pub(crate) fn check(path: &Path) -> Result<()> {
    let failed = |error| Error::bad_input(format!("cannot use {}: {error}", path.display()));
    let real = path.canonicalize().map_err(failed)?;
    if check_way_to(path).and_then(|_| check_way_to(&real))?.is_sheltered {
        return Ok(());
    }
    check_writers(path, &real, &fs::metadata(&real).map_err(failed)?)
}

/// Makes a folder private, if it is not, and returns whether that changed it.
pub(crate) fn close(path: &Path) -> bool {
    fs::metadata(path).is_ok_and(|found| found.mode() & OPEN_TO_OTHERS != 0)
        && fs::set_permissions(path, Permissions::from_mode(OWNER_ONLY)).is_ok()
}

/// Makes a private folder in `TMPDIR`.
pub(crate) fn temporary() -> Result<TempDir> {
    let mut builder = tempfile::Builder::new();
    let folder = builder.prefix("stencil-").permissions(Permissions::from_mode(OWNER_ONLY));
    let folder = folder.tempdir().map_err(|error| unwritable(&std::env::temp_dir(), &error))?;
    check(folder.path()).map(|()| folder)
}

/// A new file system has one folder of its own.
fn is_empty(folder: &Path) -> bool {
    fs::read_dir(folder).is_ok_and(|mut entries| {
        entries.all(|it| it.is_ok_and(|it| it.file_name() == "lost+found"))
    })
}

/// What lies on the way to a folder.
struct Way {
    /// Whether no other account can get past some folder above it, so that its own mode lets none in.
    is_sheltered: bool,
}

/// Checks the owner of each folder or link on the way to `path` that exists, and who can write above it.
fn check_way_to(path: &Path) -> Result<Way> {
    let failed = |error| unwritable(path, &error);
    let parts_of = |path: &Path| Vec::from_iter(path.iter().rev().map(PathBuf::from));
    let mut ahead = parts_of(&std::path::absolute(path).map_err(failed)?);
    let (mut place, mut shelter, mut links) = (PathBuf::new(), None::<PathBuf>, 0);
    while let Some(part) = ahead.pop() {
        match part.components().next() {
            Some(Component::ParentDir) => drop(place.pop()),
            Some(Component::CurDir) => continue,
            _ => place.push(part),
        }
        shelter.take_if(|shelter| !place.starts_with(&shelter) || place == *shelter);
        let found = match fs::symlink_metadata(&place) {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            found => found.map_err(failed)?,
        };
        let is_above = !ahead.is_empty();
        let may_own = is_trusted(found.uid()) || is_above && is_outside_container(found.uid());
        if !may_own {
            let why = format!("belongs to another account (number {})", found.uid());
            return Err(refusal(path, &place, &why, "have its owner changed"));
        }
        if found.is_symlink() {
            links += 1;
            if links > LINKS_MAX {
                return Err(failed(rustix::io::Errno::LOOP.into()));
            }
            ahead.extend(parts_of(&fs::read_link(&place).map_err(failed)?));
            place.pop();
        } else if is_above && shelter.is_none() {
            if found.mode() & STICKY == 0 {
                check_writers(path, &place, &found)?;
            }
            shelter = (found.mode() & OTHERS_ENTER == 0).then(|| place.clone());
        }
    }
    Ok(Way { is_sheltered: shelter.is_some() })
}

fn check_writers(path: &Path, place: &Path, found: &Metadata) -> Result<()> {
    let is_shared = found.mode() & ALL_WRITE != 0
        || found.mode() & GROUP_WRITES != 0
            && (has_access_list(place) || !is_own_group(found.gid()));
    if is_shared {
        let remedy = format!("check what it holds and run `chmod go-w {}`", place.display());
        return Err(refusal(path, place, "can be written by other accounts", &remedy));
    }
    Ok(())
}

fn refusal(path: &Path, place: &Path, why: &str, remedy: &str) -> Error {
    let is_temporary =
        std::env::var_os("TMPDIR").is_some_and(|it| path.parent() == Some(it.as_ref()));
    let choice = if is_temporary { "set TMPDIR to a folder" } else { "choose a new folder" };
    Error::bad_input(format!(
        "cannot use {}, since {} {why}, which could then take over your jobs; {choice} beneath one \
         of your own or in /tmp, or {remedy}",
        path.display(),
        place.display()
    ))
}

fn is_trusted(owner: u32) -> bool {
    owner == 0 || owner == rustix::process::geteuid().as_raw()
}

/// A container without privileges shows root's folders under a number that has no account in it.
fn is_outside_container(owner: u32) -> bool {
    let has_owner = |range: &str| {
        let numbers: Vec<u64> = range.split_whitespace().flat_map(str::parse).collect();
        matches!(numbers[..], [first, _, count] if (first..first + count).contains(&owner.into()))
    };
    fs::read_to_string("/proc/self/uid_map").is_ok_and(|map| !map.lines().any(has_owner))
}

/// With such a list, the group's bits stand for every account that it names.
fn has_access_list(folder: &Path) -> bool {
    rustix::fs::getxattr(folder, "system.posix_acl_access", &mut [0_u8; 0]).is_ok()
}

/// Whether this is a group with no other member. Many systems give each user one, with umask 002.
fn is_own_group(group: u32) -> bool {
    let look_up = |table: &str, number: u32| {
        let entry = Command::new("getent").args([table, &number.to_string()]).output();
        entry.map(|it| String::from_utf8_lossy(&it.stdout).into_owned()).unwrap_or_default()
    };
    let user = look_up("passwd", rustix::process::geteuid().as_raw());
    is_group_of(user.trim_end(), look_up("group", group).trim_end())
}

/// Takes a line of `/etc/passwd` and one of `/etc/group`.
fn is_group_of(user: &str, group: &str) -> bool {
    let [user, group] = [user, group].map(|entry| entry.split(':').collect::<Vec<_>>());
    let ([name, _, _, first_group, ..], [group_name, _, number, members]) = (&user[..], &group[..])
    else {
        return false;
    };
    name == group_name && first_group == number && (members.is_empty() || members == name)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    fn folder(parent: &Path, name: &str, mode: u32) -> PathBuf {
        let path = parent.join(name);
        fs::create_dir(&path).unwrap();
        fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
        path
    }

    /// A folder that other accounts can enter.
    fn open_root() -> TempDir {
        let root = tempfile::tempdir_in("/tmp").unwrap();
        fs::set_permissions(&root, Permissions::from_mode(0o755)).unwrap();
        root
    }

    fn mode(path: &Path) -> u32 {
        fs::metadata(path).unwrap().mode() & 0o7777
    }

    #[test]
    fn new_and_empty_folders_become_private() {
        let root = temporary().unwrap();
        let empty = folder(root.path(), "empty", 0o777);
        for path in [root.path(), &empty, &root.path().join("new/deep")] {
            assert_eq!(mode(&private_folder(path).unwrap()), OWNER_ONLY);
        }
        assert_eq!(mode(&root.path().join("new")), OWNER_ONLY);
    }

    #[test]
    fn a_folder_with_other_files_keeps_its_mode() {
        let root = open_root();
        for (name, bits, is_safe) in
            [("home", 0o755, true), ("open", 0o777, false), ("tmp", 0o1777, false)]
        {
            let path = folder(root.path(), name, bits);
            fs::write(path.join("notes"), "").unwrap();
            assert_eq!(create(&path).is_ok(), is_safe, "{name}");
            assert!(private_folder(&path).unwrap_err().to_string().contains("chmod"));
            assert_eq!(mode(&path), bits);
        }
    }

    #[test]
    fn a_folder_that_others_could_replace_is_refused_and_not_made() {
        let root = open_root();
        let (open, sticky) = (folder(root.path(), "o", 0o777), folder(root.path(), "s", 0o1777));
        let link = root.path().join("link");
        symlink(folder(&open, "own", 0o700), &link).unwrap();
        assert!(create(&open.join("data")).is_err() && !open.join("data").exists());
        assert!(create(&link).is_err() && check(&link).is_err());
        assert!(create(&sticky.join("data")).is_ok());
    }

    #[test]
    fn a_link_that_others_could_replace_is_refused_in_the_middle_of_a_chain() {
        let root = open_root();
        let (first, second) = (root.path().join("first"), root.path().join("open/second"));
        folder(root.path(), "open", 0o777);
        symlink(folder(root.path(), "own", 0o700), &second).unwrap();
        symlink("open/second", &first).unwrap();
        assert!(check(&first).is_err() && create(&first.join("data")).is_err());
        symlink("loop", root.path().join("loop")).unwrap();
        assert!(create(&root.path().join("loop")).is_err());
    }

    #[test]
    fn a_private_folder_above_keeps_other_writers_out() {
        let root = open_root();
        let (home, open) = (folder(root.path(), "home", 0o700), folder(root.path(), "open", 0o777));
        let work = folder(&home, "work", 0o777);
        assert!(create(&work.join("data")).is_ok() && check(&work).is_ok());
        symlink(&open, home.join("link")).unwrap();
        for way_out in ["link/data", "../open/data", "work/../../open/data"] {
            assert!(create(&home.join(way_out)).is_err() && is_empty(&open), "{way_out}");
        }
        fs::set_permissions(&home, Permissions::from_mode(0o710)).unwrap();
        assert!(check(&work.join("data")).is_err());
    }

    #[test]
    fn only_a_group_of_one_is_the_users_own() {
        let user = "ann:x:1001:1001::/home/ann:/bin/sh";
        assert!(is_group_of(user, "ann:x:1001:") && is_group_of(user, "ann:x:1001:ann"));
        for shared in ["ann:x:1001:bob", "lab:x:1001:", "ann:x:100:", ""] {
            assert!(!is_group_of(user, shared), "{shared}");
        }
    }
}
