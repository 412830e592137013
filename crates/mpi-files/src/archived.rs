//! The outputs that were gone when a job was resumed. It goes on, but no rank may come to one.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};

use crate::exports::generation_of;
use crate::stage::Stage;
use crate::store::{Store, if_there, sync};

/// A store has this entry if its ranks make that check. The library is linked into their program.
pub const CHECKED: &str = "checks-archived";

#[derive(Default)]
pub struct Archived(pub BTreeSet<OsString>);

impl Archived {
    /// Those of the store's job.
    pub fn read(store: &Store) -> Result<Self> {
        let list = if_there(std::fs::read(place(store)))?;
        Ok(Self(list.map(|it| postcard::from_bytes(&it)).transpose()?.unwrap_or_default()))
    }

    pub fn write(&self, store: &Store) -> Result<()> {
        let list = postcard::to_stdvec(&self.0)?;
        let write = |it: &Path| std::fs::write(it, &list).and_then(|()| sync(it));
        Ok(Stage::open(store, &store.root, 0)?.replace(&place(store), write)?)
    }

    /// Fails if a rank would miss one by using this resolved path, or by opening it to list it.
    pub fn check(&self, path: &Path, is_opened: bool) -> Result<()> {
        let inside = self.0.range(path.join("").into_os_string()..).map(Path::new);
        let mut inside = inside.take_while(|it| is_opened && it.starts_with(path));
        let above = path.ancestors().filter(|it| self.0.contains(it.as_os_str())).last();
        match above.or_else(|| inside.find(|it| it.parent() == Some(path))) {
            Some(gone) => bail!(
                "`{}` is missing. The job had written it by its export, and now needs it. Put it \
                 back, with its time, and resume again",
                gone.display()
            ),
            None => Ok(()),
        }
    }
}

fn place(store: &Store) -> PathBuf {
    store.root.join(format!("archived-{}", generation_of(store.attempt)))
}
