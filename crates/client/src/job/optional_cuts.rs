//! Cuts that the script did not ask for, as before its driver looks at a file that kernels write.
//!
//! It may look only now and then, by the clock, and an earlier release did not wait there at all. So
//! a driver that is catching up makes just those that its record has.
//!
//! The same goes for the cuts that let a resumable loop discard shipped data. The record marks those,
//! so that no such loop is cut where an earlier script only waited.
//!
//! A script that repeats an export's record may also read values, or discard data, at other places
//! than the exported one. In the iterations that the export holds whole, it follows that record too.
//!
//! Where only a count of launches or the reading of a file places a cut, it is put off while the
//! block may yet become the recorded one. Otherwise the block is split where the cut would have been.

use stencil_model::{Scalar, ValueId};
use stencil_protocol::client::Refusal;
use stencil_protocol::record::{CUT_TO_DISCARD, DIVERGED, Entry, Kind};

use crate::{Job, Result};

impl Job {
    /// Call this before the first launch that [`Job::end_block_if_free`] may follow.
    pub fn allow_optional_cuts(&mut self) {
        self.has_optional_cuts = true;
    }

    /// Like [`Job::end_block`], unless the record says otherwise. Says whether the block is now empty.
    pub fn end_block_if_free(&mut self) -> Result<bool> {
        self.outside_loops("end a block")?;
        self.settle_cuts()?;
        if !self.block.is_empty() {
            self.make_room()?;
            if !self.is_catching_up() || self.is_cut_recorded(self.is_import_pending())? {
                self.issue_block(false)?;
            }
        }
        Ok(self.block.is_empty())
    }

    /// Like [`Job::end_block`], before the driver reads a file. One that has skipped steps lacks
    /// what the caches of its predecessor held, so it may read files at other places.
    pub fn end_block_to_read(&mut self) -> Result<()> {
        self.outside_loops("end a block")?;
        if self.block.is_empty() || !self.has_resumable_loop {
            return self.end_block();
        }
        self.make_room()?;
        if !self.is_import_pending() {
            return self.end_block_if_free().map(drop);
        }
        // Versions that named no author counted no writers either. Only a refusal in an earlier
        // iteration can then keep a new wait from being taken for the one at which the export lies.
        if self.origin().is_some_and(|it| it.contents.description.author.is_none()) {
            return self.end_block();
        }
        let (entry, writers) = (self.next_recorded_block()?, self.block.contents().0.writers());
        // In an export's last, partial iteration, further launches may lie beyond the export.
        let is_short = |it: &Entry| !self.is_miscounted && it.writers() > Some(writers);
        let is_inside = |it: &Entry| self.is_iteration_exported() || is_short(it);
        let is_whole = |it: &Entry| it.kind == Kind::Iteration && self.is_same(it);
        if entry.is_some_and(|it| is_inside(&it) && self.may_grow_into(&it) || is_whole(&it)) {
            self.put_off.push((self.block.place(), true));
            return Ok(());
        }
        self.end_block()
    }

    /// Ends the block so that the data which waits for that is discarded, unless the record decides.
    pub(super) fn cut_to_discard(&mut self) -> Result<()> {
        self.make_room()?;
        if self.is_catching_up() { Ok(()) } else { self.issue_block_as(false, true) }
    }

    /// Whether the record's next entry is such a block.
    pub(super) fn is_discard_recorded(&mut self) -> Result<bool> {
        let entry = self.backend()?.next_recorded_block();
        Ok(entry
            .is_some_and(|it| it.kind == Kind::Block && it.fingerprint().code == CUT_TO_DISCARD))
    }

    /// Makes a cut that an earlier driver made here.
    pub(super) fn follow_recorded_cut(&mut self, ends_iteration: bool) -> Result<()> {
        if self.block.is_empty() || self.block.is_in_loop() {
            return Ok(());
        }
        if !self.put_off.is_empty() {
            let entry = self.next_recorded_block()?;
            if !ends_iteration && entry.is_some_and(|it| self.may_grow_into(&it)) {
                self.put_off.push((self.block.place(), false));
                return Ok(());
            }
            self.settle_cut()?;
            return self.follow_recorded_cut(ends_iteration);
        }
        if self.has_resumable_loop && self.is_catching_up() {
            self.backend()?.make_room()?;
            if self.is_discard_recorded()? {
                let is_due = self.is_cut_recorded(self.is_import_pending())?;
                if is_due && !ends_iteration && !self.is_cut_recorded(false)? {
                    self.put_off.push((self.block.place(), false));
                    return Ok(());
                }
                return if is_due { self.issue_block(false) } else { Ok(()) };
            }
        }
        // Where an export lies inside an iteration, further launches might belong before it or after.
        let is_exported = self.is_iteration_exported() || ends_iteration && self.repeats_export();
        let is_due = if is_exported {
            self.next_recorded_block()?.is_some_and(|it| self.fits(&it) && self.is_alike(&it))
        } else {
            let may_have_read = self.has_resumable_loop && !self.is_import_pending();
            (self.has_optional_cuts || may_have_read)
                && self.is_catching_up()
                && self.is_cut_recorded(false)?
        };
        if is_due {
            self.issue_block(false)?;
            self.is_block_recut = !self.has_optional_cuts;
            self.unasked_cuts += u32::from(self.is_iteration_exported());
        }
        Ok(())
    }

    /// Call it outside loops, before the open block is ended or one of its values is read.
    pub(super) fn settle_cuts(&mut self) -> Result<()> {
        while !self.put_off.is_empty() {
            self.settle_cut()?;
        }
        Ok(())
    }

    /// Makes the cut that was put off, unless the open block has become the recorded one. What came
    /// after that cut then follows the record as it would have, so another may be put off.
    fn settle_cut(&mut self) -> Result<()> {
        let is_recorded = self.next_recorded_block()?.is_some_and(|it| self.is_same(&it));
        let places = std::mem::take(&mut self.put_off);
        if is_recorded {
            return Ok(());
        }
        let mut tails = Vec::new();
        for (place, is_asked) in places.into_iter().rev() {
            let tail = self.block.split_off(place);
            tails.push((is_asked, tail, self.fingerprinter.split_off(self.block.contents().0)));
        }
        // Those launches may read what waits to be discarded.
        let (discarding, mut result) = (std::mem::take(&mut self.discarding), Ok(()));
        for (index, (is_asked, tail, launches)) in tails.into_iter().rev().enumerate() {
            result = result.and_then(|()| match index {
                0 => self.issue_block(false),
                _ if is_asked => self.end_block(),
                _ => self.follow_recorded_cut(false),
            });
            self.block.append(tail);
            self.fingerprinter.append(launches);
        }
        self.discarding = discarding;
        result
    }

    /// Whether the open block is not `entry`, but could be with further ops. In an export's last,
    /// partial iteration, it is not that until the script has ended it.
    fn may_grow_into(&self, entry: &Entry) -> bool {
        let body = self.block.contents().0;
        body.registers as usize <= entry.scalars().len()
            && entry.writers().is_none_or(|writers| body.writers() <= writers)
            && !(self.is_iteration_exported() && self.is_same(entry))
    }

    /// An export's block that the open one stands for, if that would be refused were it cut here.
    pub(super) fn longer_exported_block(&mut self) -> Result<Option<Entry>> {
        if self.block.is_empty() || self.block.is_in_loop() || !self.is_iteration_exported() {
            return Ok(None);
        }
        let longer = self.next_recorded_block()?.filter(|entry| !self.fits(entry));
        self.is_block_recut |= longer.is_some() && self.block.contents().0.registers > 0;
        Ok(longer)
    }

    /// Such a block takes the recorded values only if it is alike, since it is no longer known
    /// that they are read in the same order. Call it before the open block is closed.
    pub(super) fn check_recut_block(&mut self) -> Result<()> {
        let is_due = std::mem::take(&mut self.is_block_recut) && self.repeats_export();
        if !is_due || self.block.contents().0.registers == 0 {
            return Ok(());
        }
        if self.backend()?.next_recorded_block().is_some_and(|entry| !self.is_alike(&entry)) {
            let why = format!(
                "{DIVERGED} in iteration {}: it has other launches than the exported script, and \
                 reads their values at other places; make only one of those changes at a time",
                self.iteration
            );
            self.detach();
            return Err(Refusal::Invalid(why).into());
        }
        Ok(())
    }

    /// Whether the open block is the rest of one whose entry an unasked cut has taken. Without that
    /// cut it would have been compared with that entry, and reported. It has no values, and is never
    /// run, since the export holds its iteration. Call it before the block is closed.
    pub(super) fn is_remainder(&mut self, ends_iteration: bool) -> Result<bool> {
        if ends_iteration || !self.is_iteration_exported() {
            self.unasked_cuts = 0;
        }
        if self.unasked_cuts == 0
            || self.block.contents().0.registers > 0
            || self.backend()?.next_recorded_block().is_some_and(|entry| self.fits(&entry))
        {
            return Ok(false);
        }
        self.unasked_cuts -= 1;
        self.report_other_launches();
        Ok(true)
    }

    /// A value of the open block, if it is to be had from such a block.
    pub(super) fn exported_value(&mut self, value: ValueId) -> Result<Option<Scalar>> {
        let (entry, index) = (self.longer_exported_block()?, self.block.index_of(value));
        let made = self.block.contents().0.registers as usize;
        Ok(entry.filter(|it| it.scalars().len() >= made).and_then(|it| it.scalars().nth(index)))
    }

    /// The releases whose records count no writers made no optional cuts.
    fn is_cut_recorded(&mut self, may_be_edited: bool) -> Result<bool> {
        let entry = self.next_recorded_block()?.filter(|it| it.writers().is_some());
        let Some(entry) = entry.filter(|it| self.fits(it)) else { return Ok(false) };
        // No call of the script's shows where a cut to discard belongs, so its launches must. Their
        // count is enough only where the export holds the whole iteration, so that none is run.
        let is_marked = entry.fingerprint().code == CUT_TO_DISCARD;
        let has_count = entry.writers() == Some(self.block.contents().0.writers());
        let is_placed = !is_marked || self.is_iteration_exported() && has_count;
        Ok(may_be_edited && is_placed || self.is_same(&entry))
    }

    fn next_recorded_block(&mut self) -> Result<Option<Entry>> {
        self.backend()?.make_room()?;
        Ok(self.backend()?.next_recorded_block())
    }

    /// Whether `entry` ends inside an iteration, and has as many values as the open block.
    fn fits(&self, entry: &Entry) -> bool {
        let made = self.block.contents().0.registers as usize;
        entry.kind == Kind::Block && entry.scalars().len() == made
    }

    /// Whether `entry` has the open block's launches. If some of them reduce, and so show where the
    /// block lies, the others may have other data.
    fn is_alike(&self, entry: &Entry) -> bool {
        let (body, args) = self.block.contents();
        body.registers > 0 && entry.fingerprint().code == self.fingerprinter.so_far(body, args).code
            || self.is_same(entry)
    }

    /// Whether `entry` has the open block's launches, with the same data.
    fn is_same(&self, entry: &Entry) -> bool {
        let (body, args) = self.block.contents();
        entry.writers().is_none_or(|writers| writers == body.writers())
            && entry.fingerprint().data == self.fingerprinter.so_far(body, args).data
    }
}
