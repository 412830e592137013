//! Lets a driver go on with a job that commit 2c8e4fa began, whose Python kernels had other fingerprints.

use stencil_model::KernelSource;
use stencil_protocol::environment::{NOTE, Variables};

use super::Job;
use crate::Result;

/// Follows [`NOTE`] in the piece that says where that release's part of the record ends.
const HEADING: &[u8] = b"an earlier release, up to byte ";

impl Job {
    /// Finds the part of the record whose fingerprints cannot be compared. A driver may repeat it only
    /// if its script is known to be the same: the log holds it, or the user has said so.
    pub fn note_earlier_release(&mut self, is_same_script: bool) -> Result<()> {
        let (heading, present_end) = ([NOTE, HEADING].concat(), self.backend()?.past().end.record);
        let schema = self.structure.schema();
        let noted = schema.code.values().find_map(|it| it.strip_prefix(&*heading)?.first_chunk());
        let has_python =
            schema.kernels.iter().any(|it| matches!(it.source, KernelSource::Python(_)));
        let end = match noted {
            Some(&end) => u64::from_le_bytes(end),
            // This release notes the variables before it declares any Python kernel.
            None if has_python && Variables::kept_in(schema.code.values()).is_none() => present_end,
            None => return Ok(()),
        };
        if end == present_end {
            self.inherited_kernels.clear();
        }
        self.ship([&heading[..], &end.to_le_bytes()].concat())?;
        self.session().into_iter().for_each(|mut it| it.note_earlier_release(end, is_same_script));
        Ok(())
    }
}
