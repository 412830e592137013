//! Keeps the scratch files that a resumed set-up removes, and puts them back once that is over.
//!
//! A file that holds the best result so far looks the same, and no step may write it again. So the
//! set-up finds it gone and the steps find it there, as both did in an unbroken run.

use std::fs;
use std::path::{Path, PathBuf};

use super::marks::{make_folder, place_of_mark};
use super::{FileTools, folder_of};

impl FileTools {
    /// It follows from the path alone, so that a killed driver's successor finds it. It may
    /// not lie in the folder that is being cleared.
    fn place_for_scratch(self, path: &str) -> Option<PathBuf> {
        place_of_mark(self.marks, "scratch", path).filter(|it| !it.starts_with(folder_of(path)))
    }

    /// Call it before `path` is removed. Unless it gives `None`, the file can be put back.
    pub fn keep_scratch(self, path: &str) -> Option<()> {
        let kept = self.place_for_scratch(path)?;
        make_folder(kept.parent()?).and_then(|()| fs::hard_link(path, &kept)).ok()
    }

    /// Puts that file back, if one is kept. It replaces no other.
    pub fn put_back(self, path: &str) {
        let Some(kept) = self.place_for_scratch(path).filter(|it| it.exists()) else { return };
        _ = Path::new(path).parent().map(fs::create_dir_all);
        if fs::hard_link(&kept, path).and_then(|()| fs::remove_file(&kept)).is_err() {
            eprintln!("warning: the exported job's `{path}` is kept as `{}`", kept.display());
        }
    }
}
