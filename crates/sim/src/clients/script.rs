//! A driver's run on the reference, written down to be played against the cluster.

use std::sync::Arc;

use stencil_checker::{Answers, digest};
use stencil_model::KernelLoader;
use stencil_programs::Call;
use stencil_reference::Reference;

/// What a driver asks, and what it must be told.
pub(crate) struct Script {
    pub calls: Vec<Call>,
    pub answers: Answers,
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
        Self { calls, answers }
    }
}

/// What the history calls the answer to the fetch at this index.
pub(super) fn label(index: usize) -> String {
    format!("call {index}")
}
