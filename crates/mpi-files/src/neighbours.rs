//! Fences the ranks of other jobs. One that is cancelled or fails has no next attempt to do that.

use std::path::Path;

use anyhow::Result;
use stencil_paths::Gate;
use stencil_paths::stores::is_trusted;

use crate::exports::generation_of;
use crate::stage;
use crate::store::{PREFIX, Store, entries};

/// Closes the gates of the attempts that are over, in the user's stores beside that of `job`. It gives
/// that store to `mark`. `is_over` is given another job's id, its attempt and its store.
pub fn fence_neighbours(
    working_directory: &Path,
    job: u64,
    mark: impl Fn(&Path),
    is_over: impl Fn(u64, u32, &Path) -> bool,
) -> Result<()> {
    let own = Store::find(working_directory, job, 0)?.root;
    mark(&own);
    for entry in own.with_file_name("").read_dir().into_iter().flatten().flatten() {
        let root = entry.path();
        if entry.file_name().to_string_lossy().starts_with(PREFIX)
            && root != own
            && is_trusted(&root)
        {
            // Its job may be deleting it.
            _ = fence(&root, &is_over);
        }
    }
    Ok(())
}

fn fence(root: &Path, is_over: impl Fn(u64, u32, &Path) -> bool) -> Result<()> {
    let listed = |kind, key| {
        let (_, link) = entries(root, kind).ok()?.into_iter().rfind(|it| it.0[0] <= key)?;
        link.read_link().ok()?.to_str()?.parse::<u64>().ok()
    };
    for ([number, ..], gate) in entries(root, "gate")?.into_iter().filter(|it| it.1.exists()) {
        if let Some(job) = listed("job", generation_of(number))
            && let Some(attempt) = listed("attempt", number)
            && is_over(job, attempt.try_into()?, root)
        {
            Gate::at(gate).wall_up()?;
            stage::close_earlier(&Store { job, attempt: number + 1, root: root.into() })?;
        }
    }
    Ok(())
}
