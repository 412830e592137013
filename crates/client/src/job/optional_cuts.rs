//! Cuts that the script did not ask for, as before its driver looks at a file that kernels write.
//!
//! It may look only now and then, by the clock, and an earlier release did not wait there at all. So
//! a driver that is catching up makes just those that its record has.

use crate::{Job, Result};

impl Job {
    /// Call this before the first launch that [`Job::end_block_if_free`] may follow.
    pub fn allow_optional_cuts(&mut self) {
        self.has_optional_cuts = true;
    }

    /// Like [`Job::end_block`], unless the record says otherwise. Says whether the block is now empty.
    pub fn end_block_if_free(&mut self) -> Result<bool> {
        self.outside_loops("end a block")?;
        if !self.block.is_empty() {
            self.make_room()?;
            if !self.is_catching_up() || self.is_cut_recorded(self.is_import_pending())? {
                self.issue_block(false)?;
            }
        }
        Ok(self.block.is_empty())
    }

    /// Makes a cut that an earlier driver made here.
    pub(super) fn follow_recorded_cut(&mut self) -> Result<()> {
        let is_possible =
            self.has_optional_cuts && !self.block.is_empty() && !self.block.is_in_loop();
        if is_possible && self.is_catching_up() && self.is_cut_recorded(false)? {
            self.issue_block(false)?;
        }
        Ok(())
    }

    /// The releases whose records count no writers made no optional cuts.
    fn is_cut_recorded(&mut self, may_be_edited: bool) -> Result<bool> {
        self.backend()?.make_room()?;
        let Some(entry) = self.backend()?.next_recorded_cut() else { return Ok(false) };
        let ((body, args), Some(writers)) = (self.block.contents(), entry.writers()) else {
            return Ok(false);
        };
        let is_same = || {
            writers == body.writers()
                && entry.fingerprint().data == self.fingerprinter.so_far(body, args).data
        };
        Ok(entry.scalars().len() == body.registers as usize && (may_be_edited || is_same()))
    }
}
