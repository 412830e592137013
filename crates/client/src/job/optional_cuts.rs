//! Cuts that the script did not ask for, as before its driver looks at a file that kernels write.
//!
//! It may look only now and then, by the clock, and an earlier release did not wait there at all. So
//! a driver that is catching up makes just those that its record has.
//!
//! The same goes for the cuts that let a resumable loop discard shipped data. The record marks those,
//! so that no such loop is cut where an earlier script only waited.

use crate::{Job, Result};

/// Takes the place of the code's digest in a block that was cut to discard data. A resumable loop may
/// be run again with other code in any case.
pub(super) const CUT_TO_DISCARD: u32 = u32::MAX;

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

    /// Ends the block so that the data which waits for that is discarded, unless the record decides.
    pub(super) fn cut_to_discard(&mut self) -> Result<()> {
        self.make_room()?;
        if self.is_catching_up() { Ok(()) } else { self.issue_block_as(false, true) }
    }

    /// Whether the record's next entry is such a block.
    pub(super) fn is_discard_recorded(&mut self) -> Result<bool> {
        let entry = self.backend()?.next_recorded_cut();
        Ok(entry.is_some_and(|it| it.fingerprint().code == CUT_TO_DISCARD))
    }

    /// Makes a cut that an earlier driver made here.
    pub(super) fn follow_recorded_cut(&mut self) -> Result<()> {
        let is_possible = (self.has_optional_cuts || self.has_resumable_loop)
            && !self.block.is_empty()
            && !self.block.is_in_loop();
        if !(is_possible && self.is_catching_up()) {
            return Ok(());
        }
        self.backend()?.make_room()?;
        let is_due = match self.is_discard_recorded()? {
            true => self.is_cut_recorded(self.is_import_pending())?,
            false => self.has_optional_cuts && self.is_cut_recorded(false)?,
        };
        if is_due { self.issue_block(false) } else { Ok(()) }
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
        // No call of the script's shows where a cut to discard belongs, so its launches must. Their
        // count is enough only where the export holds the whole iteration, so that none is run.
        let is_marked = entry.fingerprint().code == CUT_TO_DISCARD;
        let is_placed = !is_marked || self.is_iteration_exported() && writers == body.writers();
        let may_be_edited = may_be_edited && is_placed;
        Ok(entry.scalars().len() == body.registers as usize && (may_be_edited || is_same()))
    }
}
