//! Keeps the runs of `stencil run --check` from changing the user's files.
//!
//! A change to a path that the check has not made itself goes to a private copy, and so does every
//! later use. What is known lies in the check's folder, since each of its processes has observers.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, symlink};
use std::path::{Component, Path, PathBuf};
use std::sync::LazyLock;
use std::{fs, io};

use rustix::io::Errno;

use crate::exemptions;
use crate::observer::LINKS_MAX;
use crate::stores::{name_for, outermost, unless};
use crate::wire::{Access, Answer, Call};

/// The check's own folder, if this process is one of its runs.
static SHADOW: LazyLock<Option<Shadow>> =
    LazyLock::new(|| std::env::var_os("STENCIL_CHECK_FOLDER").map(|it| Shadow(it.into())));

pub(crate) fn is_in_check() -> bool {
    SHADOW.is_some()
}

/// Has `handler` answer a call, which in a check may be about a private copy instead.
pub(crate) fn answer(call: &Call, handler: impl FnOnce(&Call) -> Answer) -> Answer {
    match SHADOW.as_ref().map_or(Ok(None), |it| it.private(call.access, &call.path)) {
        Ok(None) => handler(call),
        Ok(Some(path)) => match handler(&Call { path: path.clone(), ..*call }) {
            Answer::Proceed => Answer::Redirect(path),
            Answer::Through(gate) => Answer::Redirect(gate.to(&path)),
            answer => answer,
        },
        Err(error) => Answer::Deny(error.raw_os_error().unwrap_or(Errno::IO.raw_os_error())),
    }
}

/// Like [`exemptions::resolve`], but in a check it follows the links as the run has left them.
pub(crate) fn resolve(path: &Path) -> PathBuf {
    SHADOW.as_ref().and_then(|it| it.resolve(path)).unwrap_or_else(|| exemptions::resolve(path))
}

/// In a check, gives a resolved path an empty private place, for an output. Stencil's own calls
/// are not all observed.
pub fn private_place(path: &Path) -> io::Result<Option<PathBuf>> {
    let Some(shadow) = SHADOW.as_ref().filter(|it| !it.holds(path)) else { return Ok(None) };
    let missing = path.ancestors().skip(1).take_while(|it| !shadow.place(it).exists());
    for folder in Vec::from_iter(missing).into_iter().rev() {
        fs::create_dir_all(
            shadow.private(Access::MakeFolder, folder)?.as_deref().unwrap_or(folder),
        )?;
    }
    let copy = shadow.make_room(path)?;
    shadow.mark("covered", path);
    Ok(Some(copy))
}

struct Shadow(PathBuf);

impl Shadow {
    /// That of the check's folder, and of the one that it has on each other file system.
    fn name(&self) -> &OsStr {
        self.0.file_name().unwrap_or_default()
    }

    fn holds(&self, path: &Path) -> bool {
        path.iter().any(|it| it == self.name())
    }

    fn mark(&self, kind: &str, path: &Path) {
        _ = symlink(path, self.0.join(kind).join(name_for(path)));
    }

    fn is_marked(&self, kind: &str, path: &Path) -> bool {
        self.0.join(kind).join(name_for(path)).is_symlink()
    }

    fn is_covered(&self, path: &Path) -> bool {
        path.ancestors().any(|it| self.is_marked("covered", it))
    }

    /// Where the copies of a folder's entries are kept. Renames work only within a file system.
    fn store(&self, folder: &Path) -> PathBuf {
        let device = |path: &Path| path.ancestors().find_map(|it| Some(it.metadata().ok()?.dev()));
        let other = self.name().to_str().filter(|_| device(folder) != device(&self.0));
        other.and_then(|name| outermost(folder, name)).unwrap_or_else(|| self.0.clone())
    }

    fn copies_in(&self, folder: &Path) -> PathBuf {
        self.store(folder).join("copies").join(folder.strip_prefix("/").unwrap_or(folder))
    }

    fn copy_of(&self, path: &Path) -> PathBuf {
        self.copies_in(path.parent().unwrap_or(path)).join(path.file_name().unwrap_or_default())
    }

    /// Makes the folder of a path's copy, and returns the copy's path.
    fn make_room(&self, path: &Path) -> io::Result<PathBuf> {
        let folder = path.parent().unwrap_or(path);
        self.mark("stores", &self.store(folder));
        fs::DirBuilder::new().recursive(true).mode(0o700).create(self.copies_in(folder))?;
        Ok(self.copy_of(path))
    }

    /// Where a run finds what a path names.
    fn place(&self, path: &Path) -> PathBuf {
        if self.is_covered(path) { self.copy_of(path) } else { path.into() }
    }

    /// The path for which a copy or a listing stands. A run meets those through open folders.
    fn original(&self, path: &Path) -> Option<PathBuf> {
        let mut rest = path.iter().skip_while(|it| *it != self.name()).skip(1);
        match rest.next()?.to_str()? {
            "copies" => {}
            "listings" => _ = rest.next()?,
            _ => return None,
        }
        Some(Path::new("/").join(PathBuf::from_iter(rest)))
    }

    /// None if the path has a loop of links.
    fn resolve(&self, path: &Path) -> Option<PathBuf> {
        let mut path = self.original(path).unwrap_or_else(|| path.into());
        'afresh: for _ in 0..LINKS_MAX {
            let (mut done, mut rest) = (PathBuf::new(), path.components());
            while let Some(part) = rest.next() {
                if part == Component::ParentDir && self.place(&done).is_dir() {
                    done.pop();
                    continue;
                }
                done.push(part);
                if rest.clone().next().is_some()
                    && let Ok(target) = self.place(&done).read_link()
                {
                    path = done.with_file_name(target).join(rest);
                    continue 'afresh;
                }
            }
            return Some(done);
        }
        None
    }

    /// What a run finds in a folder: each entry's place, by its name.
    fn entries(&self, folder: &Path) -> BTreeMap<OsString, PathBuf> {
        let both = [folder.into(), self.copies_in(folder)].into_iter().flat_map(fs::read_dir);
        let names = both.flatten().flatten().map(|it| it.file_name());
        let places = names.map(|name| (name.clone(), self.place(&folder.join(name))));
        places.filter(|(name, at)| name != self.name() && at.symlink_metadata().is_ok()).collect()
    }

    /// A folder with the names and kinds of those entries, unless the real one has just those.
    fn listing(&self, folder: &Path) -> io::Result<Option<PathBuf>> {
        let Ok(real) = fs::read_dir(folder) else { return Ok(None) };
        let real = real.flatten().filter_map(|it| Some((it.file_name(), it.file_type().ok()?)));
        let kind = |(name, at): (_, PathBuf)| Some((name, at.symlink_metadata().ok()?.file_type()));
        let kinds = BTreeMap::from_iter(self.entries(folder).into_iter().filter_map(kind));
        if kinds == real.collect() {
            return Ok(None);
        }
        let version = self.0.join("listings").join(name_for(format!("{kinds:?}").as_ref()));
        let listing = version.join(folder.strip_prefix("/").unwrap_or(folder));
        fs::create_dir_all(&listing)?;
        for (name, kind) in kinds {
            let made = match listing.join(&name) {
                entry if kind.is_dir() => fs::create_dir(entry),
                entry if kind.is_symlink() => symlink(folder.join(name), entry),
                entry => fs::write(entry, ""),
            };
            unless(io::ErrorKind::AlreadyExists, made)?;
        }
        Ok(Some(listing))
    }

    /// Copies all that a path holds and that has no copy yet.
    fn copy(&self, path: &Path) -> io::Result<()> {
        if self.is_covered(path) {
            return Ok(());
        }
        let (kind, copy) = (path.symlink_metadata()?.file_type(), self.copy_of(path));
        if kind.is_dir() {
            fs::create_dir_all(copy)?;
            self.entries(path).keys().try_for_each(|name| self.copy(&path.join(name)))
        } else if kind.is_symlink() {
            symlink(path.read_link()?, copy)
        } else if kind.is_file() {
            fs::copy(path, copy).map(drop)
        } else {
            fs::write(copy, "")
        }
    }

    /// Notes the files that the check has made in a folder, so that they are known under any name.
    fn mark_moved(&self, folder: &Path) {
        for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
            if let Ok(status) = entry.metadata()
                && (self.holds(folder) || self.is_marked("made", &entry.path()))
            {
                _ = symlink(".", self.0.join(format!("moved/{}-{}", status.dev(), status.ino())));
                if status.is_dir() {
                    self.mark_moved(&entry.path());
                }
            }
        }
    }

    fn private(&self, access: Access, path: &Path) -> io::Result<Option<PathBuf>> {
        let private = if self.holds(path) {
            None
        } else if self.is_covered(path) {
            Some(self.copy_of(path))
        } else if access == Access::List {
            self.listing(path)?
        } else if access.is_change() && !self.is_marked("made", path) {
            self.cover(access, path)?
        } else {
            None
        };
        let place = private.as_deref().unwrap_or(path);
        if access == Access::MoveAway && !place.is_symlink() {
            self.mark_moved(place);
        } else if (Access::Adjust..=Access::Replace).contains(&access) {
            self.part_from_real(place)?;
        }
        Ok(private)
    }

    /// Replaces a run's new name for a file from before the check by a copy.
    fn part_from_real(&self, place: &Path) -> io::Result<()> {
        let born = |status: &fs::Metadata| status.created().or_else(|_| status.modified());
        if let Ok(status) = place.symlink_metadata()
            && (status.is_file() && status.nlink() > 1)
            && born(&status)? <= born(&self.0.metadata()?)?
        {
            let draft = place.with_file_name(self.name());
            fs::copy(place, &draft).and_then(|_| fs::rename(draft, place))?;
        }
        Ok(())
    }

    /// Finds a place for the first change to a path.
    fn cover(&self, access: Access, path: &Path) -> io::Result<Option<PathBuf>> {
        let takes_away = matches!(access, Access::Remove | Access::MoveAway);
        let Ok(kind) = path.symlink_metadata().map(|it| it.file_type()) else {
            if !takes_away {
                self.mark("made", path);
            }
            return Ok(None);
        };
        match access {
            Access::MakeFolder => return Ok(None),
            Access::Adjust if kind.is_dir() => return Ok(Some(self.0.join("adjusted"))),
            Access::Remove | Access::Replace if kind.is_dir() => {
                if !self.entries(path).is_empty() {
                    return Err(Errno::NOTEMPTY.into());
                }
            }
            _ if kind.is_file() || kind.is_symlink() || takes_away => {}
            _ => return Ok(None),
        }
        let copy = self.make_room(path)?;
        match access {
            Access::Replace | Access::Remove if kind.is_file() => fs::write(&copy, "")?,
            _ => self.copy(path)?,
        }
        self.mark("covered", path);
        Ok(Some(copy))
    }
}
