//! Keeps an exported job's results from the set-up of the script that resumes it.
//!
//! The set-up finds that it can clear or rewrite them. But each is first linked into a *mirror*, a
//! folder on its file system, from which it returns when the set-up is over. The next resume of the
//! same export finds the mirrors of one that was killed.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use stencil_client::FileAccess;
use stencil_client::protocol::client::{ResultKind, Results, folders_above};
use stencil_client::protocol::export::Maker;
use stencil_model::files::Version;
use stencil_model::folder_of;
use stencil_paths::{Access, Versions};

const WORKSPACE: &str = "/time/.job-";

#[derive(Default)]
pub struct ExportedResults {
    makers: BTreeMap<String, Maker>,
    /// How the files of each output that is split by dates begin.
    patterns: Vec<String>,
    /// Tells this export's mirrors from others.
    mark: u64,
    mirrors: BTreeSet<PathBuf>,
    /// The results that this process has read, and those that it has set aside.
    read: BTreeSet<String>,
    cleared: BTreeSet<PathBuf>,
}

impl ExportedResults {
    /// Takes them out of a job's `results`.
    pub fn taken_from(results: &mut Results) -> Self {
        let mut taken = Self::default();
        results.retain(|path, kind| {
            let ResultKind::Exported(maker, mark) = *kind else { return true };
            let pattern = path.split_once('{').filter(|_| maker == Maker::Output);
            taken.patterns.extend(pattern.map(|it| it.0.into()));
            taken.makers.insert(path.clone(), maker);
            taken.mark = mark;
            false
        });
        let folders = BTreeSet::from_iter(taken.makers.keys().map(|it| folder_of(it)));
        let mirrors = folders.into_iter().filter_map(|it| taken.mirror_of(it));
        taken.mirrors = mirrors.filter(|it| it.exists() && is_private(it)).collect();
        // Nothing reports uses of a workspace, where records wait to be shown.
        let outputs = taken.makers.iter().filter(|it| *it.1 == Maker::Output);
        for path in Vec::from_iter(outputs.flat_map(|it| files_of_workspaces(it.0))) {
            _ = taken.set_aside(&path.to_string_lossy(), false);
        }
        taken
    }

    pub fn is_empty(&self) -> bool {
        self.makers.is_empty()
    }

    /// Keeps what this use would destroy. Returns false if the use may not be made.
    pub fn before_use(&mut self, path: &str, access: FileAccess) -> bool {
        let is_rewritten = access == FileAccess::Replace;
        if access == FileAccess::Read && self.makers.contains_key(path) {
            self.read.insert(path.into());
        }
        let is_file = || Path::new(path).symlink_metadata().is_ok_and(|it| !it.is_dir());
        match self.maker_of(path).filter(|_| access >= FileAccess::Replace && is_file()) {
            None => true,
            // It knows what the file holds, as when it cuts a log back to the export.
            Some(_) if is_rewritten && self.read.contains(path) => true,
            // The script may keep it open, and would go on adding to a file with no name.
            Some(Maker::DriversLog) => !is_rewritten,
            // It may as well be one of the set-up's own files.
            Some(Maker::Crowd) if is_rewritten => true,
            Some(_) => self.set_aside(path, is_rewritten).is_ok(),
        }
    }

    /// The files that must return, by their paths: those `of_outputs`, or else all others.
    pub fn due(&mut self, of_outputs: bool) -> io::Result<BTreeMap<String, PathBuf>> {
        let mut due = BTreeMap::<String, _>::new();
        self.mirrors.retain(|it| it.exists());
        for mirror in &self.mirrors {
            for link in files_below(mirror)? {
                let path = Path::new("/").join(link.strip_prefix(mirror).unwrap_or(&link));
                let maker = self.maker_of(&path.to_string_lossy());
                if maker.is_some_and(|it| is_set_ups(&path, it)) {
                    _ = fs::remove_file(link);
                } else if path.exists() && !self.cleared.contains(&path) {
                    // Somebody has written it since an earlier resume was killed, so both stay.
                } else if (maker == Some(Maker::Output)) == of_outputs {
                    due.insert(path.to_string_lossy().into(), link);
                }
            }
        }
        if due.keys().all(|it| it.contains(WORKSPACE)) {
            std::mem::take(&mut due).into_values().for_each(|it| _ = fs::remove_file(it));
        }
        Ok(due)
    }

    fn maker_of(&self, path: &str) -> Option<Maker> {
        let above = || folders_above(path).filter_map(|it| self.makers.get(it)).last();
        let is_folder = |it: &&Maker| matches!(it, Maker::Output | Maker::Crowd);
        let is_split = path.ends_with(".nc") && self.patterns.iter().any(|it| path.starts_with(it));
        let named = self.makers.get(path).or(is_split.then_some(&Maker::Output));
        named.or_else(|| above().filter(is_folder)).copied()
    }

    fn mirror_of(&self, folder: &str) -> Option<PathBuf> {
        let present = Path::new(folder).ancestors().find(|it| it.exists())?;
        Some(stencil_kernels::store_of_marks(present)?.join(format!("results-{:016x}", self.mark)))
    }

    fn set_aside(&mut self, path: &str, is_rewritten: bool) -> io::Result<()> {
        let mirror = self.mirror_of(folder_of(path)).ok_or(io::ErrorKind::NotFound)?;
        let link = mirror.join(path.trim_start_matches('/'));
        DirBuilder::new().recursive(true).mode(0o700).create(link.parent().unwrap_or(&mirror))?;
        self.mirrors.insert(mirror);
        self.cleared.insert(path.into());
        // One that is there already holds the exported version.
        if link.symlink_metadata().is_err() {
            fs::hard_link(path, link)?;
        }
        if is_rewritten {
            fs::remove_file(path)?;
            File::create_new(path)?;
        }
        Ok(())
    }
}

/// Whether the set-up has put a file there that stays, such as a copy of the exported version.
fn is_set_ups(path: &Path, maker: Maker) -> bool {
    match maker {
        Maker::Tasks { version: version @ Some(Version::Contents { .. }), .. } => {
            Some(Versions::default().of(path, Access::Read)) == version
        }
        _ => maker == Maker::Crowd && path.exists(),
    }
}

fn files_of_workspaces(output: &str) -> impl Iterator<Item = PathBuf> {
    let list = |it: PathBuf| it.read_dir().into_iter().flatten().flatten().map(|it| it.path());
    let folders = list(Path::new(output).join("time"));
    let workspaces = folders.filter(|it| it.to_string_lossy().contains(WORKSPACE));
    workspaces.flat_map(list).filter(|it| it.is_file())
}

fn is_private(mirror: &Path) -> bool {
    mirror.parent().is_some_and(stencil_paths::stores::is_trusted)
}

/// It removes the folders that have none.
fn files_below(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    let entries = match folder.read_dir() {
        // Another resume of the same export has emptied it.
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(files),
        entries => entries?,
    };
    for entry in entries {
        let (is_folder, path) = entry.and_then(|it| Ok((it.file_type()?.is_dir(), it.path())))?;
        files.extend(if is_folder { files_below(&path)? } else { vec![path] });
    }
    _ = fs::remove_dir(folder);
    Ok(files)
}
