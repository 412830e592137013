//! How a driver tells its workers to which epochs the files may yet have to go back.

use std::path::Path;

use anyhow::Result;

use crate::Mailbox;
use crate::exports::{first_attempt, generation_of, mark};
use crate::store::{Store, number_for};

/// Notes that `job` has these `exports`, and will neither roll back to an epoch before
/// `saved` nor export one. Each export has its series, in which it replaces the earlier ones.
pub fn note_needs(
    working_directory: &Path,
    first: u64,
    job: u64,
    exports: &[(String, u64)],
    saved: Option<u64>,
) -> Result<()> {
    let attempt = first_attempt(working_directory, first, job)?;
    let root = Store::find(working_directory, first, attempt)?.root;
    let exports = exports.iter().map(|it| ("export", number_for(it.0.as_ref()), it.1));
    let saved = saved.map(|epoch| ("saved", generation_of(attempt), epoch));
    for folder in Mailbox::find_open(&root, job)?.iter().chain([&root]) {
        exports
            .clone()
            .chain(saved)
            .try_for_each(|(kind, key, epoch)| mark(folder, kind, key, epoch))?;
    }
    Ok(())
}
