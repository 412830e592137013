//! The environment variables that a driver gives its ranks. They may be secrets, so they pass
//! through the job's private store, and not through the controllers' log.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use stencil_durable::Draft;

use crate::store::{Store, if_there, unless};

/// Values by their names.
pub type Variables = BTreeMap<OsString, OsString>;

fn place(root: &Path, job: u64) -> PathBuf {
    root.join(format!("variables-{job}"))
}

/// Those of `job`, unless an earlier release began it, and put them in the log.
pub fn read(working_directory: &Path, first: u64, job: u64) -> Result<Option<Variables>> {
    read_at(&place(&Store::find(working_directory, first, 0)?.root, job))
}

fn read_at(place: &Path) -> Result<Option<Variables>> {
    let decoded = if_there(std::fs::read(place))?.map(|it| postcard::from_bytes(&it));
    decoded.transpose().with_context(|| format!("`{}` is damaged", place.display()))
}

/// Keeps those of a job's first driver. A resumed job also has the first job's, unless it names them.
pub(crate) fn keep(
    root: &Path,
    first: u64,
    job: u64,
    given: &[(OsString, OsString)],
) -> Result<()> {
    let mut variables = read_at(&place(root, first))?.unwrap_or_default();
    variables.extend(given.iter().cloned());
    let draft = Draft::new(&place(root, job), 0o600)?;
    draft.file().write_all(&postcard::to_stdvec(&variables)?)?;
    Ok(unless(ErrorKind::AlreadyExists, draft.create())?)
}
