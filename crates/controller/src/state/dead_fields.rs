//! Finds the fields that the statements after a checkpoint overwrite before they read them.
//!
//! The checkpoint can leave those out, but it then holds the job's state only together with those
//! statements. So it is not acknowledged until they are committed, after which neither a rollback nor
//! a retry can drop them, and it is exported only if no other can be saved, since a resumed driver must
//! then overwrite those fields too.

use std::collections::{BTreeMap, BTreeSet};

use stencil_model::{FieldId, Statement, StatementId};

use super::history::{History, Mark};

/// How far to look. It bounds the work, and how long the acknowledgement must wait.
const ITERATIONS_MAX: u64 = 2;
const STATEMENTS_MAX: u64 = 256;
const BYTES_MAX: u64 = 1 << 20;

/// The fields that are dead at `start`, each with the end of the statement that overwrites it.
///
/// Fetches need no attention: one is ordered only at the end of the history, and is never repeated.
pub(super) fn overwritten_after(history: &History, start: Mark) -> BTreeMap<FieldId, StatementId> {
    let (mut dead, mut live, mut mark) = (BTreeMap::new(), BTreeSet::new(), start);
    while mark.iteration.0 - start.iteration.0 < ITERATIONS_MAX
        && mark.statement.0 - start.statement.0 < STATEMENTS_MAX
        && mark.bytes - start.bytes < BYTES_MAX
        && let Some((statement, next)) = history.read(mark)
    {
        mark = next;
        let Statement::Block(block) = statement else { continue };
        // A launch that is certain to run does so before any that comes after it in the body.
        for (launch, overwritten) in block.body.overwrites() {
            live.extend(launch.inputs());
            for field in overwritten {
                if !live.contains(&field) {
                    dead.entry(field).or_insert(mark.statement);
                }
            }
        }
    }
    dead
}
