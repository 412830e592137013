//! The ocean's kernels for a host that cannot hold its deep state.
//!
//! A stage changes its window of the deep state only by stirring one word into it. So the deep
//! field here holds just that word for each stage, and a window is computed when it is read: its
//! first values, stirred by each earlier stage that had the same window.

use stencil_client::model::{PartitionId, Registry, Task};

use super::kernels::{Config, fill, finish_stage, hash_inputs, summary, turn};
use crate::deep::{SWEEP_TURNS, stir, window};
use crate::mix::decode;

/// The place of the deep state among the fields that `ocean.start` fills.
const DEEP_FIELD: u64 = 1;

type Kernel = fn(&Deep, &mut Task<'_>);

/// Each kernel that touches the deep state, with the name and code of the one that replaces it.
const KERNELS: [(&str, &str, Kernel); 2] =
    [("ocean", "ocean.compact", stage), ("ocean.summarise", "ocean.compact.summarise", summarise)];

/// A deep state that is not held.
struct Deep {
    config: Config,
    words: usize,
}

impl Deep {
    /// The window of `turn`, after the stages that stirred in the words of `history`.
    fn window(&self, partition: PartitionId, turn: u64, history: &[u64]) -> Vec<u64> {
        let place = window(self.words, turn);
        let mut words = vec![0; place.len()];
        fill(&mut words, &self.config, partition, DEEP_FIELD, place.start as u64);
        let first = (turn % SWEEP_TURNS) as usize;
        for &inputs in history.iter().skip(first).step_by(SWEEP_TURNS as usize) {
            stir(&mut words, inputs);
        }
        words
    }
}

/// The kernel that takes the place of `name`. Its settings are a [`Config`] and the number of
/// words in the deep state.
pub fn replacement(name: &str) -> Option<&'static str> {
    KERNELS.iter().find(|(replaced, ..)| *replaced == name).map(|(_, name, _)| *name)
}

pub fn register(registry: &mut Registry) {
    for (_, name, kernel) in KERNELS {
        registry.add_configured(name, move |settings| {
            let (config, words): (Config, u64) = decode(settings)?;
            let deep = Deep { config, words: words as usize };
            Ok(move |task: &mut Task<'_>| {
                kernel(&deep, task);
                Ok(())
            })
        });
    }
}

fn stage(deep: &Deep, task: &mut Task<'_>) {
    let turn = turn(task);
    let history = &task.writes[1].as_slice()[..turn as usize];
    let inputs = hash_inputs(task, &deep.window(task.partition, turn, history));
    task.writes[1].as_mut_slice()[turn as usize] = inputs;
    finish_stage(&deep.config, task, inputs);
}

fn summarise(deep: &Deep, task: &mut Task<'_>) {
    let mut words = Vec::with_capacity(deep.words);
    for turn in 0..SWEEP_TURNS {
        words.extend(deep.window(task.partition, turn, task.reads[1].as_slice()));
    }
    let summary = summary(task, bytemuck::cast_slice(&words));
    task.writes[0].assign(&summary);
}
