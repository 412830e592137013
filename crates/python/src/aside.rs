//! Keeps what a resumed script's set-up removes, since the steps that it skips may have written that.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

#[derive(Default)]
pub struct Aside {
    pub is_wanted: bool,
    /// By its path, a hard link to each removed file.
    pub links: BTreeMap<String, PathBuf>,
}

impl Aside {
    pub fn before_removal(&mut self, path: &str) {
        let folder = Path::new(path).parent().filter(|_| self.is_wanted);
        let Some(store) = folder.and_then(stencil_kernels::store_of_marks) else { return };
        let link = store.join(format!("removed-{}-{}", std::process::id(), self.links.len()));
        _ = DirBuilder::new().mode(0o700).create(&store);
        if !self.links.contains_key(path) && fs::hard_link(path, &link).is_ok() {
            self.links.insert(path.into(), link);
        }
    }

    /// Deletes the links, and makes no more.
    pub fn clear(&mut self) {
        std::mem::take(self).links.values().for_each(|link| _ = fs::remove_file(link));
    }
}
