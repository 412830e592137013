//! What a job's driver has issued, and what it was told.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stencil_model::{
    Arg, FieldId, Iteration, ModelError, Pieces, Scalar, Statement, StatementId, Structure, ValueId,
};
use stencil_protocol::client::RECORDED_BYTES_MAX;
use xxhash_rust::xxh3::xxh3_64;

use super::rope::Rope;

/// A place in a job's stream, as totals over the statements before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub statement: StatementId,
    pub blocks: u64,
    pub iteration: Iteration,
    pub value: ValueId,
    pub bytes: u64,
}

impl Mark {
    fn after(mut self, statement: &Statement, bytes: usize) -> Self {
        self.statement = self.statement.next();
        self.bytes += bytes as u64;
        if let Statement::Block(block) = statement {
            self.blocks += 1;
            self.iteration.0 += u64::from(block.ends_iteration);
            self.value.0 += u64::from(block.body.registers);
        }
        self
    }
}

/// A statement, encoded: a tenth of the memory, and one allocation.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Record {
    bytes: Bytes,
    is_change: bool,
}

/// The statements since the saved checkpoint, and a summary of all since the job's start.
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
    /// Every statement from here on leaves the data as it is.
    pub unchanged_from: StatementId,
    pub values: Rope<Scalar>,
    records: Rope<Record>,
    hashes: Rope<u64>,
    fetched: BTreeMap<StatementId, Arc<(FieldId, Pieces)>>,
    fetched_bytes: usize,
}

/// A history that ends at its base, as an export keeps it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Summary {
    mark: Mark,
    structure: Arc<Structure>,
    unchanged_from: StatementId,
    values: Vec<Scalar>,
    hashes: Vec<u64>,
    fetched: Vec<(StatementId, Arc<(FieldId, Pieces)>)>,
}

impl History {
    /// Makes literals of the values that are logged, since a new member never saw them.
    pub fn fill_in(&self, args: &mut [Arg]) {
        for arg in args {
            if let Arg::Value(value) = *arg
                && let Some(&logged) = self.values.get(value.0)
            {
                *arg = Arg::Literal(logged);
            }
        }
    }

    /// What a driver did and was told up to the base. It is free to do otherwise from there.
    pub fn summary(&self) -> Summary {
        let Mark { statement, value, .. } = self.base;
        Summary {
            mark: self.base,
            structure: self.base_structure.clone(),
            unchanged_from: self.unchanged_from.min(statement),
            values: self.values.iter_from(0).take(value.index()).copied().collect(),
            hashes: self.hashes.iter_from(0).take(statement.index()).copied().collect(),
            fetched: self
                .fetched
                .range(..statement)
                .map(|(&id, data)| (id, data.clone()))
                .collect(),
        }
    }

    /// `None` if the summary does not add up.
    pub fn from_summary(summary: Summary) -> Option<Self> {
        let Summary { mark, structure, unchanged_from, values, hashes, fetched } = summary;
        let counts_fit = mark.iteration.0 <= mark.blocks
            && mark.blocks <= mark.statement.0
            && mark.bytes < u64::MAX / 2
            && (values.len(), hashes.len()) == (mark.value.index(), mark.statement.index());
        if !counts_fit || !structure.is_sound() {
            return None;
        }
        let mut history = Self { base: mark, head: mark, unchanged_from, ..Self::default() };
        (history.base_structure, history.head_structure) = (structure.clone(), structure);
        values.into_iter().for_each(|value| history.values.push(value));
        for hash in hashes {
            history.hashes.push(hash);
            history.records.push(Record::default());
        }
        history.records.forget_before(mark.statement.0);
        for (id, data) in fetched {
            let (field, pieces) = Arc::unwrap_or_clone(data);
            history.record_fetch(id, field, pieces);
        }
        Some(history)
    }

    pub fn append(&mut self, statement: Statement) -> Result<(), ModelError> {
        if self.finished {
            return Err(ModelError::Malformed("the job was finished already"));
        }
        self.head_structure.check(&statement, self.head.value)?;
        let (id, bytes) = (self.head.statement, encode(&statement));
        self.head = self.head.after(&statement, bytes.len());
        self.hashes.push(xxh3_64(&bytes));
        self.records.push(Record { bytes, is_change: matches!(statement, Statement::Change(_)) });
        match statement {
            Statement::Fetched(field, pieces) => {
                pieces.into_iter().for_each(|pieces| self.record_fetch(id, field, pieces));
                return Ok(());
            }
            Statement::Change(change) => Arc::make_mut(&mut self.head_structure).apply(&change),
            Statement::Finish => self.finished = true,
            Statement::Upload(..) | Statement::Block(_) => {}
        }
        self.unchanged_from = self.head.statement;
        Ok(())
    }

    /// Whether this is the statement that was logged under this id.
    pub fn matches(&self, id: StatementId, statement: &Statement) -> bool {
        self.hashes.get(id.0) == Some(&xxh3_64(&encode(statement)))
    }

    /// The statement at `mark`, and the mark after it.
    pub fn read(&self, mark: Mark) -> Option<(Statement, Mark)> {
        let record = self.records.get(mark.statement.0)?;
        let statement = decode(record);
        let next = mark.after(&statement, record.bytes.len());
        Some((statement, next))
    }

    /// What the driver fetched after this many statements, if that was kept.
    pub fn fetched(&self, after: StatementId) -> Option<&(FieldId, Pieces)> {
        self.fetched.get(&after).map(|fetched| &**fetched)
    }

    /// Whether the statement with this id is the record of a fetch of this field.
    pub fn is_fetch(&self, id: StatementId, field: FieldId) -> bool {
        self.matches(id, &Statement::Fetched(field, None))
    }

    /// The first value that is not in the log.
    pub fn values_logged(&self) -> ValueId {
        ValueId(self.values.end())
    }

    /// The size of the statements that are kept.
    pub fn bytes(&self) -> u64 {
        self.head.bytes - self.base.bytes
    }

    /// Drops the statements before `mark`, which no rollback will need again.
    pub fn advance_base(&mut self, mark: Mark) {
        let structure = std::mem::take(&mut self.base_structure);
        self.base_structure = self.advanced(structure, mark);
        self.records.forget_before(mark.statement.0);
        self.base = mark;
    }

    /// Drops the statements from `mark` on, as if they had never been issued.
    pub fn truncate(&mut self, mark: Mark) {
        self.head_structure = self.advanced(self.base_structure.clone(), mark);
        self.records.truncate(mark.statement.0);
        self.hashes.truncate(mark.statement.0);
        self.values.truncate(mark.value.0);
        self.fetched.split_off(&mark.statement);
        self.unchanged_from = self.unchanged_from.min(mark.statement);
        (self.head, self.finished) = (mark, false);
    }

    /// The structure at `mark`, given the one at the base.
    fn advanced(&self, mut structure: Arc<Structure>, mark: Mark) -> Arc<Structure> {
        let count = (mark.statement.0 - self.base.statement.0) as usize;
        let records = self.records.iter_from(self.base.statement.0).take(count);
        for record in records.filter(|record| record.is_change) {
            if let Statement::Change(change) = decode(record) {
                Arc::make_mut(&mut structure).apply(&change);
            }
        }
        structure
    }

    /// Keeps only what a driver that reconnects to an ended job still needs.
    pub fn retire(self) -> Self {
        let mut values = self.values;
        values.forget_before(values.end().saturating_sub(1 << 20));
        Self { head: self.head, base: self.head, values, ..Self::default() }
    }

    fn record_fetch(&mut self, id: StatementId, field: FieldId, pieces: Pieces) {
        let bytes = pieces.iter().map(|(_, piece)| piece.len().max(1)).sum::<usize>().max(1);
        if self.fetched_bytes + bytes <= RECORDED_BYTES_MAX {
            self.fetched_bytes += bytes;
            self.fetched.insert(id, Arc::new((field, pieces)));
        }
    }
}

/// Fetched data is left out: it is kept apart, and for longer.
fn encode(statement: &Statement) -> Bytes {
    let encoded = match statement {
        Statement::Fetched(field, _) => postcard::to_stdvec(&Statement::Fetched(*field, None)),
        statement => postcard::to_stdvec(statement),
    };
    encoded.expect("every statement can be encoded").into_boxed_slice().into()
}

fn decode(record: &Record) -> Statement {
    postcard::from_bytes(&record.bytes).expect("a record is a statement that was encoded here")
}
