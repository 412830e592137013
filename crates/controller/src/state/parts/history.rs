//! What a job's driver has issued, and what it was told.
//!
//! A rollback needs the statements since the saved checkpoint. A driver that is run again needs the
//! record, which gains an entry as each statement is committed. Nothing that is held here grows with
//! the length of the run.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stencil_model::{
    Answer, Arg, CHECKSUM_KERNEL, Iteration, ModelError, Op, Place, Register, Scalar, Statement,
    StatementId, Structure, ValueId,
};
use stencil_protocol::client::{Bookmark, Fetch, LoggedPoint, RUN_AHEAD_MAX};
use stencil_protocol::record::Entry;
use stencil_protocol::{CheckpointId, Position};

use super::record::Record;
use super::rope::Rope;

/// A place in a job's stream, as totals over the statements before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub statement: StatementId,
    pub blocks: u64,
    pub iteration: Iteration,
    pub value: ValueId,
    /// Their size as the history keeps them.
    pub bytes: u64,
    /// The size of their entries in the record.
    pub record: u64,
    /// Whether a field may have changed since the last iteration ended, or the last restart point.
    pub is_inside_iteration: bool,
}

impl Mark {
    fn after(mut self, statement: &Statement, kept: &Kept) -> Self {
        self.statement = self.statement.next();
        self.bytes += kept.bytes.len() as u64;
        self.record += kept.entry_bytes;
        match statement {
            Statement::Block(block) => {
                self.blocks += 1;
                self.iteration.0 += u64::from(block.ends_iteration);
                self.value.0 += u64::from(block.body.registers);
                let writes = || block.body.launches().any(|it| it.changes().next().is_some());
                self.is_inside_iteration =
                    !block.ends_iteration && (self.is_inside_iteration || writes());
            }
            Statement::Upload(..) => self.is_inside_iteration = true,
            Statement::RestartPoint(_) => self.is_inside_iteration = false,
            // The bound keeps a forged statement from overflowing the count.
            Statement::Import { iteration, .. } => {
                self.iteration = self.iteration.max(Iteration(iteration.0.min(u64::MAX / 2)));
            }
            _ => {}
        }
        self
    }

    pub fn bookmark(self) -> Bookmark {
        Bookmark { iteration: self.iteration, value: self.value, record: self.record }
    }
}

/// Where a checkpoint lies in the job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CheckpointPosition {
    pub id: CheckpointId,
    pub mark: Mark,
    /// The end of its order.
    pub until: Position,
    /// When it was ordered, by the wall clock.
    pub began_ms: u64,
    /// Whether it was written to fewer than three machines, or what it inherits was not read again. A
    /// job takes such a one when its input files may change, or when its history grows too large to keep.
    /// It is never reported as saved, and one that was is then kept as a fallback.
    pub is_provisional: bool,
}

/// A statement, encoded: a tenth of the memory, and one allocation.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Kept {
    bytes: Bytes,
    entry_bytes: u64,
    is_change: bool,
}

/// What a [`History`] needs to begin at an earlier place again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Base {
    pub mark: Mark,
    structure: Arc<Structure>,
    saved_point: Option<(Arc<LoggedPoint>, Option<StatementId>)>,
}

/// The statements since the saved checkpoint, and the end of the job's record.
#[readonly::make]
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct History {
    /// Where a rollback goes back to, and the structure there.
    pub base: Mark,
    pub base_structure: Arc<Structure>,
    /// The end of what is logged, and the structure there.
    pub head: Mark,
    pub head_structure: Arc<Structure>,
    /// Whether the last statement is `Finish`.
    pub finished: bool,
    /// The logged values that a statement after the base, or one yet to come, may name.
    pub values: Rope<Scalar>,
    pub record: Record,
    statements: Rope<Kept>,
    /// The earlier bases whose values are still kept, the oldest first.
    earlier_bases: VecDeque<(StatementId, ValueId)>,
    /// Where the first restart point ends.
    first_point: Option<Bookmark>,
    /// The newest restart point before the base, with literals for its args, and its statement.
    saved_point: Option<(Arc<LoggedPoint>, Option<StatementId>)>,
    /// Where each restart point after the base begins.
    points: VecDeque<Mark>,
    /// The statements that load the job's export.
    import: Option<Range<StatementId>>,
}

impl History {
    /// The history of a job that has no statements yet, and begins at `start`.
    pub fn starting_at(start: Bookmark, record: Record) -> Self {
        let Bookmark { iteration, value, record: offset } = start;
        let mark = Mark { iteration, value, record: offset, ..Mark::default() };
        Self {
            base: mark,
            head: mark,
            values: Rope::starting_at(value.0),
            record,
            ..Self::default()
        }
    }

    /// Takes over the restart points of the record that the job begins with.
    pub fn inherit_points(&mut self, first: Bookmark, newest: LoggedPoint) {
        (self.first_point, self.saved_point) = (Some(first), Some((Arc::new(newest), None)));
    }

    /// Makes literals of the values that are logged, since a new rank never saw them.
    pub fn fill_in(&self, args: &mut [Arg]) {
        for arg in args {
            if let Arg::Value(value) = *arg
                && let Some(&logged) = self.values.get(value.0)
            {
                *arg = Arg::Literal(logged);
            }
        }
    }

    pub fn append(&mut self, mut statement: Statement) -> Result<(), ModelError> {
        if self.finished {
            return Err(ModelError::Malformed("the job was finished already"));
        }
        self.head_structure.check(&statement, self.head.value)?;
        let is_forgotten = |arg: &Arg| matches!(arg, Arg::Value(id) if id.0 < self.values.first());
        if statement.args_mut().iter().any(is_forgotten) {
            return Err(ModelError::Malformed(
                "an old value was named, and not given as a literal",
            ));
        }
        let entry_bytes = match &mut statement {
            Statement::Fetched(answer) => self.record_answer(answer)?,
            statement => Entry::len_for(statement),
        };
        let bytes = postcard::to_stdvec(&statement).expect("every statement can be encoded");
        let is_change = matches!(statement, Statement::Change(_));
        let (before, kept) =
            (self.head, Kept { bytes: bytes.into_boxed_slice().into(), entry_bytes, is_change });
        self.head = before.after(&statement, &kept);
        self.statements.push(kept);
        match statement {
            Statement::RestartPoint(_) => {
                self.first_point.get_or_insert(self.head.bookmark());
                self.points.push_back(before);
            }
            Statement::Import { statements, .. } => {
                let end = StatementId(self.head.statement.0.saturating_add(statements));
                self.import = Some(before.statement..end);
            }
            Statement::Change(change) => Arc::make_mut(&mut self.head_structure).apply(&change),
            Statement::Finish => self.finished = true,
            Statement::Upload(..) | Statement::Block(_) | Statement::Fetched(_) => {}
            Statement::Files(_) => {}
        }
        Ok(())
    }

    /// The statement at `mark`, and the mark after it. A `Fetched` statement comes without its bytes.
    pub fn read(&self, mark: Mark) -> Option<(Statement, Mark)> {
        let kept = self.statements.get(mark.statement.0)?;
        let statement = decode(kept);
        let next = mark.after(&statement, kept);
        Some((statement, next))
    }

    /// Adds the statements from `mark` to `end`, which have just been committed, to the record.
    pub fn record_committed(&mut self, mut mark: Mark, end: Mark) {
        while mark.statement < end.statement
            && let Some((mut statement, next)) = self.read(mark)
        {
            self.fill_in(statement.args_mut());
            let values =
                self.values.iter_from(mark.value.0).take(next.value.index() - mark.value.index());
            self.record.push(&Entry::new(&statement, values.copied()));
            mark = next;
        }
        debug_assert_eq!(self.record.len(), end.record);
    }

    /// Logs a value if it is the next. Returns false if another was logged under its id.
    pub fn log_value(&mut self, id: ValueId, value: Scalar) -> bool {
        if id == self.values_logged() {
            self.values.push(value);
        }
        self.values.get(id.0).is_none_or(|logged| *logged == value)
    }

    /// For noting which pages are stored.
    pub fn record_mut(&mut self) -> &mut Record {
        &mut self.record
    }

    /// The launch that made a value, or the last reduction before the arithmetic that did. For a
    /// field's checksum, it is the last launch that wrote the field.
    pub fn source_of(&self, value: ValueId) -> Place {
        let mut mark = self.base;
        let schema = self.head_structure.schema();
        let mut writers = BTreeMap::new();
        let mut source = None;
        while let Some((statement, next)) = self.read(mark) {
            let Statement::Block(block) = statement else {
                mark = next;
                continue;
            };
            let register = Register(value.0.saturating_sub(mark.value.0) as u32);
            let sets_it = |op: &Op| match op {
                Op::Launch(launch) => launch.reductions.iter().any(|r| r.1 == register),
                Op::Compute(compute) => compute.out == register,
                Op::Record(record) => record.registers().any(|its| its == register),
                Op::Begin | Op::End(_) | Op::Break(_) => false,
            };
            let (ops, is_here) = (&block.body.ops, next.value > value);
            let end = if is_here {
                ops.iter().rposition(sets_it).map_or(0, |at| at + 1)
            } else {
                ops.len()
            };
            for op in &ops[..end] {
                let Op::Launch(launch) = op else { continue };
                let here = (launch.kernel, mark.iteration);
                writers.extend(launch.writes.iter().map(|&field| (field, here)));
                if is_here && !launch.reductions.is_empty() {
                    let is_checksum = schema.kernel(launch.kernel).name == CHECKSUM_KERNEL;
                    let writer = launch.reads.first().and_then(|field| writers.get(field));
                    source = Some(*writer.filter(|_| is_checksum).unwrap_or(&here));
                }
            }
            if is_here {
                break;
            }
            mark = next;
        }
        let kernel = source.map_or("(unknown)".into(), |(id, _)| schema.kernel(id).name.clone());
        Place { kernel, partition: None, iteration: source.map_or(mark.iteration, |(_, at)| at) }
    }

    /// The first value that is not in the log.
    pub fn values_logged(&self) -> ValueId {
        ValueId(self.values.end())
    }

    /// Where the first restart point ends.
    pub fn first_point(&self) -> Option<Bookmark> {
        self.first_point
    }

    /// The newest restart point that is logged.
    pub fn newest_point(&self) -> Option<LoggedPoint> {
        let after_base = self.points.back().and_then(|&mark| self.point_at(mark));
        after_base.or_else(|| self.saved_point().cloned())
    }

    /// The newest restart point before the base. Its args are literals.
    pub fn saved_point(&self) -> Option<&LoggedPoint> {
        self.saved_point.as_ref().map(|(point, _)| &**point)
    }

    /// Whether the driver has made restart points beyond its first, and so may make more.
    pub fn has_recurring_points(&self) -> bool {
        let newest = self.points.back().map(|mark| mark.record);
        let newest = newest.or(self.saved_point().map(|point| point.at.record));
        newest.zip(self.first_point).is_some_and(|(newest, first)| newest >= first.record)
    }

    /// Whether a restart point is logged beyond `mark`, which is not before the base.
    pub fn has_point_after(&self, mark: Mark) -> bool {
        self.points.back().is_some_and(|point| point.statement >= mark.statement)
    }

    /// Whether the statement before `mark`, which is not before the base, is a restart point.
    pub fn is_at_point(&self, mark: Mark) -> bool {
        let saved = self.saved_point.as_ref().and_then(|(_, statement)| *statement);
        saved.is_some_and(|saved| saved.next() == mark.statement)
            || self.points.binary_search_by_key(&mark.statement, |it| it.statement.next()).is_ok()
    }

    /// Whether the statements before `mark` include all that load the job's export.
    pub fn has_imported_by(&self, mark: Mark) -> bool {
        self.import.as_ref().is_some_and(|import| import.end <= mark.statement)
    }

    /// The pages of the record that lie wholly between the first restart point and the saved one.
    pub fn skipped_pages(&self) -> Range<u64> {
        self.skipped_pages_at(self.base)
    }

    /// What [`Self::skipped_pages`] would be with a checkpoint at `mark`.
    pub fn skipped_pages_at(&self, mark: Mark) -> Range<u64> {
        let newest = self.points.iter().rfind(|point| point.statement < mark.statement);
        let newest = newest.map(|it| it.record).or(self.saved_point().map(|it| it.at.record));
        let Some((first, newest)) = self.first_point.zip(newest) else { return 0..0 };
        let start = first.record.div_ceil(self.record.page_bytes());
        start..start.max(newest / self.record.page_bytes())
    }

    pub fn base(&self) -> Base {
        let (structure, saved_point) = (self.base_structure.clone(), self.saved_point.clone());
        Base { mark: self.base, structure, saved_point }
    }

    /// Makes an earlier base the present one. The statements since must not have been forgotten.
    pub fn return_to(&mut self, base: Base) {
        Base { mark: self.base, structure: self.base_structure, saved_point: self.saved_point } =
            base;
        self.points.clear();
        let mut mark = self.base;
        while let Some((statement, next)) = self.read(mark) {
            self.points.extend(matches!(statement, Statement::RestartPoint(_)).then_some(mark));
            mark = next;
        }
    }

    /// Moves the base on to `mark`. The statements before that are committed.
    pub fn advance_base(&mut self, mark: Mark) {
        let passed = self.points.partition_point(|point| point.statement < mark.statement);
        let newest = self.points.drain(..passed).next_back();
        if let Some((at, mut point)) = newest.and_then(|at| Some((at, self.point_at(at)?))) {
            self.fill_in(&mut point.point.args);
            self.saved_point = Some((Arc::new(point), Some(at.statement)));
        }
        let structure = std::mem::take(&mut self.base_structure);
        self.base_structure = self.advanced(structure, mark);
        self.base = mark;
    }

    /// Drops the statements before the base, which no rollback will need again.
    pub fn forget_before_base(&mut self) {
        let mark = self.base;
        self.statements.forget_before(mark.statement.0);
        // A driver gives as a literal every value that is older than its run-ahead.
        self.earlier_bases.push_back((mark.statement, mark.value));
        let is_old = |(base, _): &mut (StatementId, _)| base.0 + RUN_AHEAD_MAX <= mark.statement.0;
        while let Some((_, value)) = self.earlier_bases.pop_front_if(is_old) {
            self.values.forget_before(value.0);
        }
    }

    /// Drops the statements that are not committed, from `mark` on, as if they had never been issued.
    pub fn truncate(&mut self, mark: Mark) {
        self.head_structure = self.advanced(self.base_structure.clone(), mark);
        self.statements.truncate(mark.statement.0);
        self.values.truncate(mark.value.0);
        self.points.retain(|point| point.statement < mark.statement);
        self.first_point.take_if(|first| first.record > mark.record);
        self.import.take_if(|import| import.start >= mark.statement);
        (self.head, self.finished) = (mark, false);
    }

    /// Keeps only what a driver that reconnects to an ended job still needs: the latest values, and
    /// the record if the driver is still reading that.
    pub fn retire(self, keeps_record: bool) -> Self {
        let mut values = self.values;
        values.forget_before(values.end().saturating_sub(1 << 20));
        let record = if keeps_record { self.record } else { Record::default() };
        Self { head: self.head, base: self.head, values, record, ..Self::default() }
    }

    /// Like [`Self::retire`], but keeps all that a new driver needs to repeat a finished job.
    pub fn retire_for_replay(self) -> Self {
        let saved_point = self.newest_point().map(|point| (Arc::new(point), None));
        let (first_point, head_structure) = (self.first_point, self.head_structure.clone());
        Self { finished: true, first_point, saved_point, head_structure, ..self.retire(true) }
    }

    /// Moves an answer into the record, since no rollback needs it. Returns its length there.
    fn record_answer(&mut self, answer: &mut Answer) -> Result<u64, ModelError> {
        if self.record.len() != self.head.record {
            return Err(ModelError::Malformed("a fetch was recorded before it could be answered"));
        }
        match answer {
            Answer::Included(entries) => self.record.extend(&std::mem::take(entries)),
            Answer::Withheld { selection, bytes, digest } => {
                let fetch = Fetch { after: self.head.statement, selection: selection.clone() };
                if !self.record.withhold(fetch, *bytes, *digest) {
                    return Err(ModelError::Malformed("an answer is too large to record"));
                }
            }
        }
        Ok(self.record.len() - self.head.record)
    }

    fn point_at(&self, mark: Mark) -> Option<LoggedPoint> {
        let (Statement::RestartPoint(point), _) = self.read(mark)? else { return None };
        let mut structure = self.advanced(self.base_structure.clone(), mark);
        Arc::make_mut(&mut structure).adopt_on_demand(&Structure::default());
        Some(LoggedPoint { at: mark.bookmark(), point, structure: Some(structure) })
    }

    /// The structure at `mark`, given the one at the base.
    fn advanced(&self, mut structure: Arc<Structure>, mark: Mark) -> Arc<Structure> {
        let count = (mark.statement.0 - self.base.statement.0) as usize;
        let statements = self.statements.iter_from(self.base.statement.0).take(count);
        for kept in statements.filter(|kept| kept.is_change) {
            if let Statement::Change(change) = decode(kept) {
                Arc::make_mut(&mut structure).apply(&change);
            }
        }
        structure
    }
}

fn decode(kept: &Kept) -> Statement {
    postcard::from_bytes(&kept.bytes).expect("these bytes are a statement that was encoded here")
}
