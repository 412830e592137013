//! Works out from a driver's calls alone which fields a checkpoint may leave out.

use std::collections::{BTreeMap, BTreeSet};

use stencil_client::model::{FieldId, Iteration, Launch, Op, Statement};

use crate::Call;

/// Each field that a checkpoint can do without, if it is cut at the right place in that iteration.
///
/// A field is dead if the next launch that is given it overwrites it everywhere, or if nothing uses
/// it again. The calls are read once, from the last to the first.
pub fn dead_fields(calls: &[Call]) -> BTreeSet<(Iteration, FieldId)> {
    let ends = |call: &Call| matches!(call, Call::Issue(Statement::Block(it)) if it.ends_iteration);
    let mut iteration = calls.iter().filter(|call| ends(call)).count() as u64;
    let written: BTreeSet<_> = calls.iter().flat_map(fields_written_by).collect();
    let (mut is_overwritten, mut fetched) = (BTreeMap::new(), BTreeSet::new());
    let mut dead = BTreeSet::new();
    for call in calls.iter().rev() {
        iteration -= u64::from(ends(call));
        fetched.extend(if let Call::Fetch(it, _) = call { Some(it.field) } else { None });
        for (launch, is_skippable) in launches(call).into_iter().rev() {
            // A launch that overwrites a subset reads nothing, and leaves the rest as it was.
            // One that a break skips leaves everything.
            for field in &launch.writes {
                let is_output = launch.outputs.contains(field);
                if !is_output || (launch.over.is_none() && !is_skippable) {
                    is_overwritten.insert(*field, is_output);
                }
            }
            let reads = launch.reads.iter().copied().chain(launch.halos.iter().map(|it| it.field));
            is_overwritten.extend(reads.map(|field| (field, false)));
        }
        let is_dead =
            |field| is_overwritten.get(field).copied().unwrap_or(!fetched.contains(field));
        dead.extend(written.iter().filter(|it| is_dead(it)).map(|&it| (Iteration(iteration), it)));
    }
    dead
}

/// Each launch, and whether a break may skip it.
fn launches(call: &Call) -> Vec<(&Launch, bool)> {
    let Call::Issue(Statement::Block(block)) = call else { return Vec::new() };
    // For each open scope, whether there has been a break from it.
    let (mut has_break, mut launches) = (Vec::new(), Vec::new());
    for op in &block.body.ops {
        match op {
            Op::Launch(launch) => launches.push((launch, has_break.contains(&true))),
            Op::Begin => has_break.push(false),
            Op::End(_) => _ = has_break.pop(),
            Op::Break(exit) => has_break[exit.depth as usize] = true,
            Op::Compute(_) | Op::Record(_) => {}
        }
    }
    launches
}

fn fields_written_by(call: &Call) -> Vec<FieldId> {
    match call {
        Call::Issue(Statement::Upload(field, _)) => vec![*field],
        _ => launches(call).into_iter().flat_map(|(it, _)| it.writes.clone()).collect(),
    }
}
