//! Where blocks end.
//!
//! That may depend on more than the script's calls: on when it looks at a file, on what its kernels
//! were seen to write, or on how much data it has shipped. So a driver that is catching up ends its
//! blocks where its record does, and nowhere else unless it must.

use stencil_model::Statement;
use stencil_protocol::record::CUT_TO_DISCARD;

use crate::session::{Cause, RecordedCut};
use crate::{Job, Result};

impl Job {
    /// Issues the open block, if it holds anything, so that the driver can do `action`.
    pub(super) fn cut(&mut self, action: &'static str) -> Result<()> {
        self.outside_loops(action)?;
        self.follow_record(Cause::Asked)?;
        if !self.block.is_empty() {
            self.issue_block(false)?;
        }
        self.state_uses()?;
        self.issue_file_notes()
    }

    /// Issues the open block, unless the record has it go on or a loop is open.
    pub(super) fn cut_if_free(&mut self, cause: Cause) -> Result<()> {
        if self.is_cut_free(cause)? { self.issue_block(false) } else { Ok(()) }
    }

    /// Like that, so that the data which waits for the block's end is discarded.
    pub(super) fn cut_to_discard(&mut self) -> Result<()> {
        match self.is_cut_free(Cause::Unasked)? {
            true => self.issue_block_as(false, self.has_resumable_loop),
            false => Ok(()),
        }
    }

    /// Follows the record, and says whether that leaves a block which the driver may end.
    fn is_cut_free(&mut self, cause: Cause) -> Result<bool> {
        self.follow_record(cause)?;
        if self.block.is_empty() || self.block.is_in_loop() {
            return Ok(false);
        }
        self.make_room()?;
        Ok(!self.is_catching_up())
    }

    /// Ends the open block if an earlier driver did so here.
    pub(super) fn follow_record(&mut self, cause: Cause) -> Result<()> {
        while self.on_cluster.is_some() && !self.block.is_in_loop() {
            self.backend()?.make_room()?;
            let (body, args) = self.block.contents();
            let fingerprint = || self.fingerprinter.so_far(body, args);
            match self.session().and_then(|mut it| it.recorded_cut(cause, body, fingerprint)) {
                Some(RecordedCut::Here) => self.issue_block(false)?,
                Some(RecordedCut::PassedOver) => {}
                None => break,
            }
        }
        Ok(())
    }

    pub(super) fn issue_block(&mut self, ends_iteration: bool) -> Result<()> {
        self.issue_block_as(ends_iteration, false)
    }

    fn issue_block_as(&mut self, ends_iteration: bool, is_to_discard: bool) -> Result<()> {
        self.issue_file_notes()?;
        self.make_room()?;
        let mut block = self.block.close(ends_iteration);
        block.fingerprint = self.fingerprinter.finish(&block);
        if is_to_discard {
            block.fingerprint.code = CUT_TO_DISCARD;
        }
        self.is_between_iterations = ends_iteration;
        self.backend()?.issue(Statement::Block(block))?;
        if self.on_cluster.is_some() {
            self.review_results(false);
        }
        if !self.discarding.is_empty() {
            let hashes = std::mem::take(&mut self.discarding);
            self.discard_inherited(hashes.into_iter().collect())?;
        }
        Ok(())
    }
}
