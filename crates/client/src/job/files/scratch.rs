//! Keeps the scratch files that a resumed set-up removes, and puts them back once that is over.
//!
//! A file that holds the best result so far looks the same, and no step may write it again. So the
//! set-up finds it gone and the steps find it there, as both did in an unbroken run.

use std::fs;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::xxh3_128;

impl super::FileTools {
    /// It follows from the path alone, so that a killed driver's successor finds it.
    fn place_for_scratch(self, path: &str) -> Option<PathBuf> {
        let folder = Path::new(path).parent()?;
        let store = (self.marks)(folder).filter(|it| !it.starts_with(folder))?;
        Some(store.join(format!("scratch-{:032x}", xxh3_128(path.as_bytes()))))
    }

    /// Call it before `path` is removed. Unless it gives `None`, the file can be put back.
    pub fn keep_scratch(self, path: &str) -> Option<()> {
        let kept = self.place_for_scratch(path)?;
        _ = fs::DirBuilder::new().mode(0o700).create(kept.parent()?);
        fs::hard_link(path, kept).ok()
    }

    /// Puts that file back, if one is kept. It replaces no other.
    pub fn put_scratch_back(self, path: &str) {
        let Some(kept) = self.place_for_scratch(path).filter(|it| it.exists()) else { return };
        _ = Path::new(path).parent().map(fs::create_dir_all);
        if fs::hard_link(&kept, path).and_then(|()| fs::remove_file(&kept)).is_err() {
            eprintln!("warning: the exported job's `{path}` is kept as `{}`", kept.display());
        }
    }
}
