//! What a core knows of the run. Each has its own copy, which it reads without a lock.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use stencil_model::Launch;

use crate::engine::context::Context;
use crate::engine::load::WorkerLoad;
use crate::engine::tape::{Tape, Work};

/// A core keeps its own copies of at most this many launches.
const LAUNCHES_MAX: usize = 256;

pub struct View {
    pub version: u64,
    pub context: Arc<Context>,
    pub tape: Tape,
    pub worker_load: WorkerLoad,
    /// How many slots the run has removed.
    pub removals: u64,
}

impl View {
    pub fn new(context: Arc<Context>, worker_load: WorkerLoad) -> Self {
        Self { version: 0, context, tape: Tape::default(), worker_load, removals: 0 }
    }

    /// Becomes equal to `newer`, at a cost that follows the difference.
    pub fn follow(&mut self, newer: &Self, launches: &mut OwnLaunches) {
        if !Arc::ptr_eq(&self.context, &newer.context) {
            self.context = newer.context.clone();
        }
        self.tape.follow(&newer.tape, |work| match work {
            Work::Launch(launch, params) => Work::Launch(launches.get(launch), params.clone()),
            work => work.clone(),
        });
        (self.version, self.worker_load, self.removals) =
            (newer.version, newer.worker_load, newer.removals);
    }
}

/// A core's own copies of launches, by the address of the original, which is kept alive beside each.
/// Otherwise every task of every core would write to the original's reference count.
#[derive(Default)]
pub struct OwnLaunches(FxHashMap<usize, [Arc<Launch>; 2]>);

impl OwnLaunches {
    fn get(&mut self, launch: &Arc<Launch>) -> Arc<Launch> {
        if self.0.len() > LAUNCHES_MAX {
            self.0.clear();
        }
        let both = || [launch.clone(), Arc::new(Launch::clone(launch))];
        self.0.entry(Arc::as_ptr(launch).addr()).or_insert_with(both)[1].clone()
    }
}
