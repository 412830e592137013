//! A driver's run on the reference, written down to be played against the cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use stencil_checker::{Answers, digest};
use stencil_model::{Arg, FieldId, Iteration, KernelLoader, RestartPoint, Statement, ValueId};
use stencil_programs::Call;
use stencil_reference::Reference;

/// What a driver asks, and what it must be told.
pub(crate) struct Script {
    pub calls: Vec<Call>,
    pub answers: Answers,
    /// The fields that a checkpoint in each iteration may leave out.
    pub dead_fields: BTreeSet<(Iteration, FieldId)>,
}

impl Script {
    /// Runs the calls on the reference.
    pub fn new(calls: Vec<Call>, loader: Arc<dyn KernelLoader>) -> Self {
        let (mut reference, mut answers) = (Reference::new(loader), Answers::default());
        for (index, call) in calls.iter().enumerate() {
            match call {
                Call::Issue(statement) => reference.run(statement).expect("it ran before"),
                Call::Fetch(.., pieces) => _ = answers.data.insert(label(index), digest(pieces)),
                Call::Read(..) | Call::Wait => {}
            }
        }
        answers.values = reference.values().to_vec();
        Self { dead_fields: stencil_programs::dead_fields(&calls), calls, answers }
    }
}

/// What the history calls the answer to the fetch at this index.
pub(super) fn label(index: usize) -> String {
    format!("call {index}")
}

/// Adds a restart point after the first iteration and after every `period`th one from there. Each holds
/// the index of the call that follows it, and the earlier values that later calls use.
pub fn with_restart_points(calls: Vec<Call>, period: usize) -> Vec<Call> {
    let used_by = |call: &Call| match call {
        Call::Read(id, _) => vec![*id],
        Call::Issue(Statement::Block(block)) => (block.args.iter())
            .filter_map(|arg| if let Arg::Value(id) = *arg { Some(id) } else { None })
            .collect(),
        _ => Vec::new(),
    };
    let uses = calls
        .iter()
        .enumerate()
        .flat_map(|(at, call)| used_by(call).into_iter().map(move |id| (id, at)));
    let last_use: BTreeMap<ValueId, usize> = uses.collect();
    let (mut result, mut iterations, mut made) = (Vec::new(), 0, ValueId(0));
    for (at, call) in calls.into_iter().enumerate() {
        let mut is_due = false;
        if let Call::Issue(Statement::Block(block)) = &call {
            made.0 += u64::from(block.body.registers);
            is_due = block.ends_iteration && iterations % period == 0;
            iterations += usize::from(block.ends_iteration);
        }
        result.push(call);
        if is_due {
            let held = || last_use.range(..made).filter(|&(_, &used)| used > at).map(|(&id, _)| id);
            result.push(Call::Issue(Statement::RestartPoint(RestartPoint {
                data: (result.len() + 1).to_string().into(),
                args: held().map(Arg::Value).collect(),
                handles: held().map(Some).collect(),
                edited: Vec::new(),
            })));
        }
    }
    result
}
