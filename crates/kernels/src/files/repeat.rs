//! A set-up call that is made again, for a new process or a new copy of a library.
//!
//! It finds its files as the first call did, and it changes nothing that exists, since later work
//! may have built on that. It may add to a log, and make what is missing.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use stencil_model::files::Version;
use stencil_paths::{Access, Answer, Versions};
use tempfile::TempDir;

use super::claim::Claim;
use super::kept::{Kept, KeptFiles};
use super::overlay::{Overlay, copy_tree, private_folder};

#[derive(Default)]
pub struct Repeat {
    kept: KeptFiles,
    overlay: Overlay,
    /// Folders of links, which stand for listings alone.
    listings: Vec<Overlay>,
    /// The real paths that this call has made.
    made: BTreeSet<PathBuf>,
    /// They keep other processes from making the same files meanwhile.
    claims: Vec<Claim>,
    /// The path of `made` that the last call has begun to rename.
    moving: Option<PathBuf>,
    /// Where such paths have gone instead, if their new names were private.
    discarded: Vec<TempDir>,
    /// A path that cannot be shown as it was.
    lost: Option<PathBuf>,
}

impl Repeat {
    pub fn new(kept: KeptFiles) -> Self {
        Self { kept, ..Self::default() }
    }

    pub fn answer(
        &mut self,
        access: Access,
        path: &Path,
        is_muted: bool,
        versions: &Versions,
    ) -> io::Result<Answer> {
        let moving = self.moving.take();
        // A program that it makes executable must still run from its own place.
        let access = if access == Access::Adjust { Access::Look } else { access };
        if (access == Access::Append && !is_muted) || self.has_made(path) {
            self.moving = (access == Access::MoveAway).then(|| path.into());
            return Ok(Answer::Proceed);
        }
        let kept = self.kept.get(path).filter(|_| self.overlay.private(path).is_none());
        if let Some(&Kept { found: Some(found), ref contents }) = kept {
            let is_listing = matches!(found, Version::Names { .. });
            let now = versions.of(path, if is_listing { access } else { detail_of(found) });
            match contents {
                _ if now.agrees_with(found) => {}
                Some(names) if is_listing && access == Access::List => {
                    let folder = self.listings.push_mut(Overlay::default()).cover(path)?;
                    return link_names(names, path, &folder).map(|()| Answer::Redirect(folder));
                }
                _ if put_back(found, contents.as_deref(), path, &mut self.overlay)? => {}
                _ => _ = self.lost.get_or_insert(path.into()),
            }
        }
        let is_private = self.overlay.private(path).is_some();
        let is_known = access == Access::Append || self.kept.get(path).is_some();
        if access.is_change()
            && !(is_private || path.exists() || (is_muted && is_known))
            && (access == Access::MakeFolder || self.claim(path))
        {
            self.made.insert(path.into());
            return Ok(Answer::Proceed);
        }
        match (self.overlay.answer(access, path, None)?, moving) {
            // The private copies may be on another file system, which no rename can reach.
            (Answer::Redirect(private), Some(draft)) if access == Access::Replace => {
                _ = fs::remove_file(&private);
                copy_tree(&draft, &private)?;
                let folder = private_folder(draft.parent().unwrap_or(path))?;
                Ok(Answer::Redirect(self.discarded.push_mut(folder).path().join("draft")))
            }
            (answer, _) => Ok(answer),
        }
    }

    /// Whether this call may make the file. If two did, one could rename or remove the other's.
    fn claim(&mut self, path: &Path) -> bool {
        let Some(claim) = Claim::take(path) else { return false };
        self.claims.push(claim);
        !path.exists()
    }

    fn has_made(&self, path: &Path) -> bool {
        path.ancestors().any(|it| self.made.contains(it))
    }

    /// The path by which the call knows the file at `opened`, if it has made or rewritten that.
    pub fn changed(&self, opened: &Path) -> Option<PathBuf> {
        self.overlay.real(opened).or_else(|| self.made.get(opened).cloned())
    }

    pub fn into_refusal(self) -> Option<String> {
        Some(format!(
            "`{}` has changed since a set-up call read it, and that call must now be made again for \
             another process or copy of its library; restore that file, and give each version a \
             name of its own",
            self.lost?.display()
        ))
    }
}

/// The access that shows as much as `version` says.
fn detail_of(version: Version) -> Access {
    match version {
        Version::Contents { .. } | Version::Large { .. } => Access::Read,
        _ => Access::Look,
    }
}

/// Makes `overlay` show what was `found` at `path`. Returns false if that is gone.
fn put_back(
    found: Version,
    contents: Option<&[u8]>,
    path: &Path,
    overlay: &mut Overlay,
) -> io::Result<bool> {
    let start = |len| File::open(path).map(|file| file.take(len));
    match (found, contents) {
        (Version::Absent, _) => _ = overlay.cover(path)?,
        (Version::Folder | Version::Names { .. }, _) => return Ok(false),
        (_, Some(bytes)) => fs::write(overlay.cover(path)?, bytes)?,
        // The file may only have grown.
        (Version::Contents { len, .. }, None)
            if start(len).and_then(Versions::hash).is_ok_and(|it| it == found) =>
        {
            io::copy(&mut start(len)?, &mut File::create(overlay.cover(path)?)?)?;
        }
        _ => return Ok(false),
    }
    Ok(true)
}

fn link_names(names: &[u8], real: &Path, private: &Path) -> io::Result<()> {
    fs::create_dir(private)?;
    let mut names =
        names.split(|&it| it == b'/').filter(|it| !it.is_empty()).map(OsStr::from_bytes);
    names.try_for_each(|name| std::os::unix::fs::symlink(real.join(name), private.join(name)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_one_of_two_calls_at_a_time_makes_the_real_file() {
        let folder = tempfile::tempdir().unwrap();
        let (draft, versions) = (folder.path().join("draft"), Versions::default());
        let make = |it: &mut Repeat| it.answer(Access::Replace, &draft, false, &versions).unwrap();
        let mut first = Repeat::default();
        assert_eq!(make(&mut first), Answer::Proceed);
        assert!(matches!(make(&mut Repeat::default()), Answer::Redirect(_)));
    }
}
