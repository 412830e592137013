//! The list of all that a job has written, with which a resume compares what it finds.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use stencil_model::files::Version;
use stencil_paths::stores::is_in_folder;

pub use crate::inputs::version_of_name as version;
use crate::store::{entries, is_there};

/// A store has this entry if its ranks [notice](Outputs::check_unused) that they need an archived
/// output. The library is linked into their program, so its version need not be the worker's.
pub const CHECKED: &str = "checked";
const NAMED_MAX: usize = 5;

/// When a rank looked at a path: after which epoch, and whether all ranks had stopped by then.
pub type Moment = (u64, bool);

/// For each path, what ranks saw at the latest moment. Over a network those may differ, and then
/// the rank that synced last is right.
#[derive(Default, Serialize, Deserialize)]
pub struct Outputs(BTreeMap<std::ffi::OsString, (Moment, Vec<Version>)>);

impl Outputs {
    pub fn survey(paths: impl IntoIterator<Item = PathBuf>, moment: Moment) -> Self {
        let look = |path: PathBuf| {
            let found = version_at(&path);
            (path.into(), (moment, vec![found]))
        };
        Self(paths.into_iter().map(look).collect())
    }

    /// Joins the lists of one kind in these folders.
    pub fn read(kind: &str, folders: impl IntoIterator<Item = PathBuf>) -> Result<Self> {
        let mut all = Self::default();
        for folder in folders {
            for (_, place) in entries(&folder, kind)? {
                let list: Self = postcard::from_bytes(&fs::read(&place)?)
                    .with_context(|| format!("`{}` is damaged", place.display()))?;
                for (path, (moment, versions)) in list.0 {
                    let known = all.0.entry(path).or_default();
                    if moment > known.0 {
                        *known = (moment, versions);
                    } else if moment == known.0 {
                        known.1.retain(|it| !versions.contains(it));
                        known.1.extend(versions);
                    }
                }
            }
        }
        Ok(all)
    }

    /// Drops the paths that were removed. No earlier list may remain, or they would return.
    pub fn drop_removed(&mut self) {
        self.0.retain(|_, it| it.1 != [Version::Absent]);
    }

    pub fn write(&self, place: &Path) -> io::Result<()> {
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(place)?;
        file.write_all(&postcard::to_stdvec(self).map_err(io::Error::other)?)?;
        file.sync_all()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Path, &[Version])> {
        self.0.iter().map(|(path, seen)| (Path::new(path), &seen.1[..]))
    }

    pub fn versions(&self, path: &Path) -> Option<&[Version]> {
        self.0.get(path.as_os_str()).map(|it| &it.1[..])
    }

    /// These are archived. Fails if a rank would miss one at this resolved path, or in listing it.
    pub fn check_unused(&self, path: &Path, is_opened: bool) -> Result<()> {
        let later = self.0.range(path.join("").into_os_string()..).map(|it| Path::new(it.0));
        let mut inside = later.take_while(|it| is_opened && it.starts_with(path));
        let above = path.ancestors().filter(|it| self.versions(it).is_some()).last();
        let gone = above.or_else(|| inside.find(|it| it.parent() == Some(path)));
        refuse(Vec::from_iter(gone.map(Path::to_owned)))
    }
}

/// Fails, with their names, if there are any outputs that are not as the ranks left them.
pub fn refuse(faults: Vec<PathBuf>) -> Result<()> {
    let describe = |path: &PathBuf| match is_there(path) {
        false => format!("`{}` is missing", path.display()),
        true => format!("`{}` has changed", path.display()),
    };
    ensure!(
        faults.is_empty(),
        "the files that the job had written by its export are not as it left them: {}. Put them \
         back, with their times, and resume again",
        join(faults.iter().map(describe).collect())
    );
    Ok(())
}

pub fn join(mut faults: Vec<String>) -> String {
    if faults.len() > NAMED_MAX {
        let others = faults.drain(NAMED_MAX..).count();
        faults.push(format!("and {others} more"));
    }
    faults.join(", ")
}

/// The version at a resolved path. If its folder has become a link, then it leads to a file that has
/// another path.
pub fn version_at(path: &Path) -> Version {
    if is_in_folder(path) { version(path) } else { Version::Absent }
}
