//! What ranks printed in the iteration in which their job failed. That iteration has no result, so
//! the text reaches the driver through the store.

use std::fs;
use std::io::Write;
use std::path::Path;

use anyhow::Result;
use stencil_durable::Draft;

use crate::store::{Store, entries};

/// Leaves one rank's text.
pub fn leave(
    working_directory: &Path,
    first: u64,
    [job, epoch, rank]: [u64; 3],
    text: &[u8],
) -> Result<()> {
    let root = Store::find(working_directory, first, 0)?.root;
    let draft = Draft::new(&root.join(format!("printed-{job}-{epoch}-{rank}")), 0o600)?;
    draft.file().write_all(text)?;
    Ok(draft.replace_without_syncing_folder()?)
}

/// Gives the texts of one epoch, in the order of ranks.
pub fn collect(working_directory: &Path, first: u64, job: u64, epoch: u64) -> Result<Vec<Vec<u8>>> {
    let mut found = entries(&Store::find(working_directory, first, 0)?.root, "printed")?;
    found.retain(|(numbers, place)| numbers[..2] == [job, epoch] && place.extension().is_none());
    found.iter().map(|it| Ok(fs::read(&it.1)?)).collect()
}
