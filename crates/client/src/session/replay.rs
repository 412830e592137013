//! A driver's catching up with its job's [record](stencil_protocol::record).
//!
//! The driver's statements go nowhere. Each is compared with the next entry, and its values and the
//! answers to its fetches come from there, so it never takes another program's answer for its own.
//!
//! A job that was resumed from an export may begin with that export's record. The script may have
//! been edited since, so that part is compared *leniently*: declarations, edits and uploads are passed over,
//! and a block must only make as many values as before. Differences are reported, not refused.
//! The [exceptions](super::edits) are those that could give a wrong answer.
//!
//! Blocks are compared by their [fingerprints](stencil_model::Fingerprint), and declarations of code,
//! kernels and subsets are passed over. A driver that has skipped to a restart point may have other
//! code than its predecessor. It may not give that code other data, since its own variables would then
//! describe steps that the workers never ran.

use bytes::{Bytes, BytesMut};
use stencil_model::{Body, Fingerprint, Iteration, Pieces, Scalar, Selection, Statement, ValueId};
use stencil_protocol::client::{Bookmark, FromDriver, Past};
use stencil_protocol::record::{
    AWAITED, CUT_TO_DISCARD, DIVERGED, Entry, Kind, Unreadable, decode_answer, encode_scalars,
    indices_digest,
};

use super::edits::{Cause, Edits, RecordedCut};
use super::values::Values;

/// How much of the record is read ahead of the driver.
const BUFFER_BYTES: usize = 8 << 20;

/// Why a replay cannot go on.
#[derive(Debug, derive_more::From)]
pub(super) enum Stop {
    /// The driver does not do what the record says. The text is for the user.
    Diverged(String),
    /// The driver fetches what its predecessor fetched last, just before it finished the job.
    Finished,
    #[from]
    Unreadable(Unreadable),
}

#[derive(Debug, Default)]
pub(super) struct Replay {
    /// Where the part that came with an export ends, until the driver has got there.
    imported: Option<u64>,
    end: u64,
    /// The record may have a gap from here on, until the driver has skipped over it.
    readable: u64,
    /// The offset of the buffer's first byte.
    offset: u64,
    buffer: BytesMut,
    is_asked: bool,
    /// What the driver must do next. An answer is whole here.
    next: Option<Entry>,
    /// Where the last entry ends that the driver has repeated or skipped to.
    place: u64,
    /// The chunks so far of an answer.
    answer: Vec<u8>,
    iteration: Iteration,
    value: ValueId,
    lenient: Leniency,
    edits: Edits,
    /// Whether the last entry that was read says that the driver waited for the following block.
    is_wait_announced: bool,
    /// Why the driver ends the block that it issues next.
    cause: Cause,
    /// What the driver knows of how its data differs from its predecessor's.
    difference: String,
    /// Whether the next entry is the restart point that the driver skips to.
    is_skipping: bool,
    has_skipped: bool,
    /// That point's scalars, once they have been read.
    landed: Option<Vec<Scalar>>,
}

/// What comparing an export's record has found so far.
#[derive(Debug, Default)]
struct Leniency {
    /// How many of the next entries belong to the loading of an earlier export. The script did not
    /// issue those.
    foreign_entries: u64,
    /// The sum of the digests of the recorded uploads, less that of the driver's.
    uploads: u64,
    /// The encoded values of the blocks that have been joined to the next.
    joined: Bytes,
    first_other_upload: Option<Iteration>,
}

impl Replay {
    /// `None` if the job has no past.
    pub fn new(past: &Past) -> Option<Self> {
        let export = past.origin.as_ref().map(|it| &it.contents.description);
        let record = export.and_then(|it| it.record.as_ref());
        (past.end.record > 0).then(|| Self {
            imported: record.map(|record| record.bytes),
            end: past.end.record,
            readable: past.first_point.map_or(past.end.record, |first| first.record),
            edits: export.map(Edits::new).unwrap_or_default(),
            ..Self::default()
        })
    }

    /// Makes a request that was lost with its connection due again.
    pub fn restart(&mut self) {
        self.is_asked = false;
    }

    pub fn wants_bytes(&self) -> bool {
        !self.is_asked
            && self.buffered_to() < self.readable
            && (self.buffer.len() < BUFFER_BYTES || self.next.is_none())
    }

    pub fn poll(&mut self) -> Option<FromDriver> {
        let is_due = self.wants_bytes();
        self.is_asked |= is_due;
        is_due.then(|| FromDriver::ReadRecord(self.buffered_to()))
    }

    pub fn on_bytes(&mut self, offset: u64, bytes: &Bytes) -> Result<(), Stop> {
        if offset == self.buffered_to() {
            self.buffer.extend_from_slice(bytes);
            self.is_asked = false;
        }
        self.look_ahead()
    }

    /// Whether enough of the record is here for the driver's next call.
    pub fn is_ready(&self) -> bool {
        self.next.is_some() || self.landed.is_some() || self.is_import_due() || self.is_over()
    }

    /// What becomes of the next entry if it is a block that ends no iteration, given the open one.
    pub fn cut(
        &mut self,
        cause: Cause,
        body: &Body,
        fingerprint: impl Fn() -> Fingerprint,
    ) -> Result<Option<RecordedCut>, Stop> {
        // An interrupted skip is made again, and what lies beyond it is not for the open block.
        if self.is_skipping() {
            return Ok(None);
        }
        let decide = |entry: &Entry| {
            let fits = !body.ops.is_empty() && entry.scalars().len() == body.registers as usize;
            if fits
                && entry.writers().is_none_or(|writers| writers == body.writers())
                && self.is_whole(entry.fingerprint(), fingerprint(), cause)
            {
                Some(RecordedCut::Here)
            } else if self.imported.is_some() {
                self.edits.cut(cause, entry, body, &fingerprint)
            } else {
                // A block that can no longer become the recorded one is issued, to be refused.
                (entry.writers() < Some(body.writers())
                    || cause == Cause::Landmark && !body.ops.is_empty())
                .then_some(RecordedCut::Here)
            }
        };
        let cut = self.next.as_ref().filter(|it| it.kind == Kind::Block).and_then(decide);
        self.cause = cause;
        self.edits.on_cause(cause, body, cut == Some(RecordedCut::Here));
        if let Some(entry) = self.next.take_if(|_| cut == Some(RecordedCut::PassedOver)) {
            self.edits.on_unmatched(-i64::from(entry.writers().unwrap_or(1)), self.iteration);
            self.lenient.joined = encode_scalars(entry.scalars());
            self.look_ahead()?;
        }
        Ok(cut)
    }

    /// Whether the open block has all the launches of the recorded one. A script that waits for the
    /// same kernels with other data is to be refused there.
    fn is_whole(&self, theirs: Fingerprint, ours: Fingerprint, cause: Cause) -> bool {
        theirs.data == ours.data
            || theirs.code == ours.code && cause == Cause::Asked && self.imported.is_none()
    }

    pub fn confirm_cut(&mut self, body: &Body) {
        self.edits.on_cause(Cause::Asked, body, false);
    }

    pub fn read_early(&mut self, index: usize, made: u32) -> Option<Scalar> {
        let is_block = |it: &&Entry| matches!(it.kind, Kind::Block | Kind::Iteration);
        let entry = self.imported.and(self.next.as_ref()).filter(is_block)?;
        self.edits.on_early_read();
        entry.scalars().nth(index).filter(|_| entry.scalars().len() >= made as usize)
    }

    pub fn note_difference(&mut self, text: &str) {
        if !text.is_empty() {
            self.difference = format!(" ({text})");
        }
    }

    /// How far into the record the driver has come.
    pub fn place(&self) -> u64 {
        self.place
    }

    /// Whether the driver has caught up.
    pub fn is_over(&self) -> bool {
        self.next.is_none()
            && self.offset >= self.end
            && self.imported.is_none()
            && self.landed.is_none()
    }

    /// Whether the driver has come to the end of the export's record, and must now load its fields.
    pub fn is_import_due(&self) -> bool {
        self.next.is_none() && self.imported.is_some_and(|end| self.offset >= end)
    }

    /// Goes on beyond the export's record, and says how the script differs from that.
    pub fn pass_import(&mut self) -> Result<Vec<String>, Stop> {
        let launches = self.edits.finish().map_err(|how| self.diverged(how))?;
        if !self.lenient.joined.is_empty() {
            return Err(self.diverged("the export lies inside that iteration, at another read"));
        }
        self.imported = None;
        self.look_ahead()?;
        let uploads = self.lenient.first_other_upload.map(|iteration| {
            format!(
                "what it uploads differs, first in iteration {iteration}; the exported fields stand"
            )
        });
        Ok(launches.into_iter().chain(uploads).collect())
    }

    /// Takes the driver's next statement, and adds its values to `values`.
    pub fn check(&mut self, statement: &Statement, values: &mut Values) -> Result<(), Stop> {
        let (kind, is_lenient) = (Kind::of(statement), self.imported.is_some());
        match kind {
            Kind::RestartPoint | Kind::OnDemand => return Ok(()),
            Kind::Declaration | Kind::Edit if is_lenient => return Ok(()),
            Kind::Upload if is_lenient => {
                self.lenient.uploads = self.lenient.uploads.wrapping_sub(Entry::word_of(statement));
                return Ok(());
            }
            _ => {}
        }
        // A script may add launches and cuts to an export's, as long as they make no values.
        if let Statement::Block(block) = statement
            && (is_lenient && kind == Kind::Block && block.body.registers == 0)
            && !self.next.as_ref().is_some_and(|it| it.kind == kind && it.scalars().len() == 0)
        {
            self.edits.on_unmatched(block.body.writers().into(), self.iteration);
            return Ok(());
        }
        let entry = self.take(kind)?;
        let (made, is_same, is_same_code) = match statement {
            Statement::Block(block) => {
                let (ours, theirs) = (block.fingerprint, entry.fingerprint());
                let is_same_code = ours.code == theirs.code || theirs.code == CUT_TO_DISCARD;
                (block.body.registers, ours.data == theirs.data, is_same_code)
            }
            _ => (0, entry.word == Entry::word_of(statement), true),
        };
        if entry.scalars().len() != made as usize
            && (is_same || is_lenient || !self.edits.is_awaited)
        {
            return Err(self.diverged("its launches make another number of values"));
        } else if !is_same && !is_lenient {
            let how = match statement {
                Statement::Block(_) => format!(
                    "its launches, their arguments or the data that their kernels capture differ{}",
                    self.difference
                ),
                _ => format!("it {} otherwise", action(kind)),
            };
            return Err(self.diverged(&how));
        } else if !is_same_code && !is_lenient && !self.has_skipped {
            return Err(self.diverged(
                "its kernels have other code or settings. Another folder is enough if a library \
                 opens files",
            ));
        }
        if is_lenient && let Statement::Block(block) = statement {
            self.edits
                .on_block(&entry, &block.body, block.fingerprint, self.cause, self.iteration)
                .map_err(|how| self.diverged(how))?;
        }
        values.extend(self.value, entry.scalars());
        self.value.0 += u64::from(made);
        self.iteration.0 += u64::from(kind == Kind::Iteration);
        self.look_ahead()
    }

    /// The recorded answer to the driver's fetch.
    pub fn fetch(&mut self, selection: &Selection) -> Result<Pieces, Stop> {
        if self.next.as_ref().is_some_and(|entry| entry.kind == Kind::Finish) {
            return Err(Stop::Finished);
        }
        let Entry { word, bytes, .. } = self.take(Kind::Answer)?;
        let ((field, pieces), some) = (decode_answer(bytes)?, selection.partitions.as_ref());
        if (field, word & !3) != (selection.field, indices_digest(selection))
            || some.is_some_and(|some| !some.iter().eq(pieces.iter().map(|it| &it.0)))
        {
            return Err(self.diverged("it fetches something else"));
        }
        self.look_ahead().map(|()| pieces)
    }

    /// Skips to the restart point that begins at `at`. [`Self::take_landing`] will have its scalars.
    pub fn skip_to(&mut self, at: Bookmark) -> Result<(), Stop> {
        let is_at_first = |it: &Entry| matches!(it.kind, Kind::RestartPoint | Kind::Import);
        // A script may have taken up restart points only after it was exported.
        let is_late_adopter = self.imported.is_some_and(|end| end < self.readable);
        if !is_late_adopter && !self.next.as_ref().is_some_and(is_at_first) {
            return Err(self.diverged("it begins its resumable loop too soon"));
        }
        (self.offset, self.iteration, self.value) = (at.record, at.iteration, at.value);
        (self.readable, self.next, self.is_asked, self.is_skipping) = (self.end, None, false, true);
        self.place = at.record;
        self.buffer.clear();
        self.edits.on_skipped();
        self.lenient.joined.clear();
        self.imported.take_if(|end| *end <= at.record);
        (self.has_skipped, self.lenient.uploads, self.lenient.foreign_entries) = (true, 0, 0);
        Ok(())
    }

    pub fn is_skipping(&self) -> bool {
        self.is_skipping || self.landed.is_some()
    }

    pub fn take_landing(&mut self) -> Option<Vec<Scalar>> {
        self.landed.take()
    }

    fn buffered_to(&self) -> u64 {
        self.offset + self.buffer.len() as u64
    }

    fn take(&mut self, kind: Kind) -> Result<Entry, Stop> {
        let Some(entry) = self.next.take_if(|entry| entry.kind == kind) else {
            let recorded = self.next.as_ref().map_or("stops", |entry| action(entry.kind));
            return Err(
                self.diverged(&format!("it {} where the recorded one {recorded}", action(kind)))
            );
        };
        self.place = self.offset;
        if std::mem::take(&mut self.lenient.uploads) != 0 {
            self.lenient.first_other_upload.get_or_insert(self.iteration);
        }
        Ok(entry)
    }

    /// Reads on until it knows what the driver must do next, or needs more bytes.
    fn look_ahead(&mut self) -> Result<(), Stop> {
        while self.next.is_none() && self.offset < self.imported.unwrap_or(self.end) {
            let before = self.buffer.len();
            let Some(entry) = Entry::take(&mut self.buffer)? else { break };
            self.offset += (before - self.buffer.len()) as u64;
            let announces_wait = entry.kind == Kind::OnDemand && entry.word == AWAITED;
            self.edits.is_awaited = std::mem::replace(&mut self.is_wait_announced, announces_wait);
            self.next = self.interpret(entry)?;
        }
        Ok(())
    }

    /// `None` if the entry asks nothing of the driver by itself.
    fn interpret(&mut self, mut entry: Entry) -> Result<Option<Entry>, Stop> {
        let (is_lenient, lenient) = (self.imported.is_some(), &mut self.lenient);
        match entry.kind {
            Kind::RestartPoint if std::mem::take(&mut self.is_skipping) => {
                self.landed = Some(entry.scalars().collect());
            }
            _ if self.is_skipping => return Err(Unreadable.into()),
            Kind::RestartPoint => return Ok(Some(entry)),
            _ if is_lenient && lenient.foreign_entries > 0 => lenient.foreign_entries -= 1,
            Kind::Import if is_lenient => lenient.foreign_entries = entry.word,
            Kind::Declaration | Kind::Edit if is_lenient => {}
            Kind::OnDemand => {}
            Kind::Upload if is_lenient => {
                lenient.uploads = lenient.uploads.wrapping_add(entry.word)
            }
            // An export of an earlier release may hold an answer without its last chunk, which is void.
            Kind::Answer => {
                if entry.word & 1 != 0 {
                    self.answer.clear();
                }
                self.answer.extend_from_slice(&entry.bytes);
                if entry.word & 2 != 0 {
                    entry.bytes = std::mem::take(&mut self.answer).into();
                    return Ok(Some(entry));
                }
            }
            Kind::Block | Kind::Iteration if !lenient.joined.is_empty() => {
                entry.bytes = [std::mem::take(&mut lenient.joined), entry.bytes].concat().into();
                return Ok(Some(entry));
            }
            _ => return Ok(Some(entry)),
        }
        Ok(None)
    }

    fn diverged(&self, how: &str) -> Stop {
        let advice = match self.imported {
            Some(_) => {
                "up to the export, a script that declares no state must make the same reductions \
                 and fetches as the exported one. Resume with that one, and declare its state to \
                 edit it freely"
            }
            None => {
                "run the same program with the same inputs. To go on with another, export the job, \
                 cancel it, and resume from the export"
            }
        };
        let iteration = self.iteration;
        Stop::Diverged(format!("{DIVERGED} in iteration {iteration}: {how}; {advice}"))
    }
}

fn action(kind: Kind) -> &'static str {
    match kind {
        Kind::Declaration => "declares a field or a topology",
        Kind::OnDemand => "declares a kernel's code or a subset",
        Kind::Edit => "changes the partitions",
        Kind::Upload => "uploads",
        Kind::Block => "launches",
        Kind::Iteration => "launches and ends an iteration",
        Kind::Answer => "fetches",
        Kind::RestartPoint => "begins its resumable loop",
        Kind::Import => "loads its export",
        Kind::Finish => "finishes",
    }
}

#[cfg(test)]
mod tests {
    use stencil_model::RestartPoint;

    use super::*;

    #[test]
    fn a_driver_whose_skip_was_interrupted_can_call_again() {
        let (data, args, handles, edited) = Default::default();
        let point = Statement::RestartPoint(RestartPoint { data, args, handles, edited });
        let entry = Entry::new(&point, std::iter::empty());
        let record = Bytes::from([&entry.header()[..], &entry.bytes[..]].concat());
        let end = Bookmark { record: record.len() as u64, ..Bookmark::default() };
        let mut replay = Replay::new(&Past { end, ..Past::default() }).unwrap();
        replay.on_bytes(0, &record).unwrap();
        replay.skip_to(Bookmark::default()).unwrap();
        assert!(!replay.is_ready());
        replay.on_bytes(0, &record).unwrap();
        assert!(replay.is_ready(), "the repeated call begins by waiting for this");
        assert!(replay.take_landing().is_some() && replay.is_over());
    }
}
