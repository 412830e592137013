//! Keeps the scratch files that a resumed set-up removes, and puts them back once that is over.
//!
//! A file that holds the best result so far looks the same, and no step may write it again. So the
//! set-up finds it gone and the steps find it there, as both did in an unbroken run.

use std::fs::{self, DirBuilder};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::xxh3_128;

use super::FileTools;

impl FileTools {
    /// It follows from the path alone, so that a killed driver's successor finds it.
    fn place_for_scratch(self, path: &str) -> Option<PathBuf> {
        let folder = Path::new(path).parent()?;
        let store = (self.marks)(folder).filter(|it| !it.starts_with(folder))?;
        Some(store.join(format!("scratch-{:032x}", xxh3_128(path.as_bytes()))))
    }

    /// Call it before `path` is removed. Says whether the file can be put back.
    pub fn keep_scratch(self, path: &str) -> bool {
        let Some(kept) = self.place_for_scratch(path) else { return false };
        _ = kept.parent().map(|store| DirBuilder::new().mode(0o700).create(store));
        _ = fs::hard_link(path, &kept);
        is_same_file(path, &kept)
    }

    /// Puts that file back, if one is kept. It replaces no other.
    pub fn put_scratch_back(self, path: &str) {
        let Some(kept) = self.place_for_scratch(path).filter(|it| it.exists()) else { return };
        _ = Path::new(path).parent().map(fs::create_dir_all);
        _ = fs::hard_link(&kept, path);
        if is_same_file(path, &kept) {
            _ = fs::remove_file(kept);
        } else {
            eprintln!("warning: the exported job's `{path}` is kept as `{}`", kept.display());
        }
    }
}

fn is_same_file(path: &str, other: &Path) -> bool {
    let number = |it: &Path| it.symlink_metadata().ok().map(|it| it.ino());
    number(path.as_ref()).is_some_and(|it| number(other) == Some(it))
}
