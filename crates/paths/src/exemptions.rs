//! Which paths belong to the machine and its software, and so are none of a job's files.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

/// Nothing in these is a stored file.
const VIRTUAL: [&str; 3] = ["/proc", "/sys", "/dev"];
/// Users keep data in these, although they lie in other folders of this file.
const DATA: [&str; 2] = ["/dev/shm", "/run/media"];
const PREFIXES: [&str; 3] = ["/", "/usr", "/usr/local"];
/// What each of the prefixes may hold.
const INSTALLED: [&str; 10] =
    ["bin", "etc", "include", "lib", "lib32", "lib64", "libexec", "run", "sbin", "share"];
/// The C library and its plug-ins keep each machine's lists of users, fonts and the like in these.
const MACHINE_STATE: [&str; 3] = ["/var/cache", "/var/db", "/var/lib"];
/// How the names of folders begin that hold packages anywhere.
const PACKAGES: [&str; 2] = ["site-packages", "dist-packages"];
/// The same for caches and Stencil's workspaces.
const WORKSPACES: [&str; 3] = ["__pycache__", ".stencil", ".job-"];

/// Other processes use these at any time, so no rollback may touch them: what a machine keeps while
/// it runs, and the caches and settings of well-known programs in the home folder.
const IN_COMMON_USE: [&str; 2] = ["/run", "/var/cache"];
const OF_PROGRAMS: [&str; 10] = [
    ".cache", ".ccache", ".conda", ".cupy", ".ipython", ".julia", ".jupyter", ".nv", ".ssh",
    ".triton",
];

/// The home folder as it is named, and as it really is.
static HOMES: LazyLock<Vec<PathBuf>> = LazyLock::new(|| {
    let named = std::env::home_dir();
    named.iter().flat_map(|it| it.canonicalize()).chain(named.clone()).collect()
});

pub(crate) fn is_exempt_name(name: &OsStr) -> bool {
    begins_with_any(name, &PACKAGES) || begins_with_any(name, &WORKSPACES)
}

fn begins_with_any(name: &OsStr, starts: &[&str]) -> bool {
    starts.iter().any(|start| name.as_bytes().starts_with(start.as_bytes()))
}

fn is_exempt_root(path: &Path) -> bool {
    let (Some(parent), Some(name)) = (path.parent(), path.file_name()) else { return false };
    is_exempt_name(name)
        || MACHINE_STATE.iter().any(|it| path == *it)
        || (name.as_bytes().starts_with(b".") && HOMES.iter().any(|home| home == parent))
        || (name.as_bytes().starts_with(b"python3") && parent.ends_with("lib"))
        || (INSTALLED.iter().any(|it| name == *it) && PREFIXES.iter().any(|it| parent == *it))
}

/// Whether an absolute path leads to installed software, to a hidden entry of the home folder, or to
/// one of Stencil's workspaces. None of those is exempt if the working directory lies in it.
pub fn is_exempt(path: &Path, working_directory: &Path) -> bool {
    let data = DATA.iter().map(Path::new).find(|it| path.starts_with(it));
    if data.is_none() && VIRTUAL.iter().any(|it| path.starts_with(it)) {
        return true;
    }
    let mut folders = path.ancestors().take_while(|&it| Some(it) != data);
    folders.any(|it| is_exempt_root(it) && !working_directory.starts_with(it))
}

/// Whether a task's change to an exempt path may be to the job's own data, and so must be undone.
pub(crate) fn may_hold_data(path: &Path) -> bool {
    let is_code = path.extension().is_some_and(|it| it == "py" || it == "so");
    let is_of_software = |it: &Path| {
        let (name, parent) = (it.file_name().unwrap_or_default(), it.parent());
        begins_with_any(name, &WORKSPACES)
            || (is_code && begins_with_any(name, &PACKAGES))
            || (OF_PROGRAMS.iter().any(|it| name == *it)
                && HOMES.iter().any(|it| Some(&**it) == parent))
    };
    let is_in = |folders: &[&str]| folders.iter().any(|it| path.starts_with(it));
    (is_in(&DATA) || !(is_in(&VIRTUAL) || is_in(&IN_COMMON_USE)))
        && !path.ancestors().any(is_of_software)
}

/// The one name of an absolute path, as far as its folders go. A link at its end is not followed,
/// and the path need not exist.
pub fn resolve(path: &Path) -> PathBuf {
    match (path.parent(), path.file_name()) {
        (Some(parent), Some(name)) => {
            parent.canonicalize().unwrap_or_else(|_| resolve(parent)).join(name)
        }
        _ => path.canonicalize().unwrap_or_else(|_| path.into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn software_is_exempt_unless_the_job_works_in_it() {
        let cases = [
            ("/usr/share/zoneinfo/UTC", "/data", true),
            ("/usr/share/model/in.nc", "/usr/share/model/run", false),
            ("/usr/src/app/in.nc", "/data", false),
            ("/data/lib/in.nc", "/", false),
            ("/etc/passwd", "/", true),
            ("/var/lib/sss/mc/passwd", "/data", true),
            ("/var/lib/model/in.nc", "/var/lib/model", false),
            ("/data/.venv/lib/python3.12/site-packages/a.py", "/data", true),
            ("/data/out.zarr/.job-1/0", "/data", true),
            ("/dev/null", "/dev/shm/run", true),
            ("/dev/shm/in.nc", "/data", false),
            ("/run/media/disk/in.nc", "/data", false),
        ];
        for (path, folder, wanted) in cases {
            assert_eq!(is_exempt(path.as_ref(), folder.as_ref()), wanted, "{path} in {folder}");
        }
    }

    #[test]
    fn a_folder_of_data_is_like_any_other_although_it_lies_among_devices() {
        for folder in ["/data", "/dev/shm", "/run/media/disk"] {
            let holds = |name| may_hold_data(&Path::new(folder).join(name));
            assert!(holds("site-packages/count.txt") && !holds("site-packages/a.py"), "{folder}");
        }
        assert!(!may_hold_data("/dev/null".as_ref()) && !may_hold_data("/run/lock/a".as_ref()));
    }
}
