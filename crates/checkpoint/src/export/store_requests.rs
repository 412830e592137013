//! Handing out the store requests of one export or import, with limits and retries.

use std::collections::BTreeMap;

use stencil_protocol::node::{
    StoreOrder, StoreRequest, StoreRequestId, StoreRequestTarget, ToNode,
};
use stencil_protocol::{JobId, MachineName};

use crate::Inventory;

const PER_MACHINE_MAX: usize = 4;
const FAILURES_MAX: usize = 3;
/// Shared storage is slow when a thousand machines use it, and a machine that dies is noticed anyway.
const TIMEOUT_MS: u64 = 1_800_000;

type Key = StoreRequestTarget;

#[derive(Clone, Debug)]
pub struct StoreRequests {
    job: JobId,
    pub folder: String,
    /// By machine: the number of the session that was told, and each store request's deadline.
    running: BTreeMap<MachineName, (u64, BTreeMap<Key, u64>)>,
    runners: BTreeMap<Key, MachineName>,
    failed_on: BTreeMap<Key, Vec<MachineName>>,
    /// Why the whole has failed.
    pub failure: Option<String>,
}

impl StoreRequests {
    pub fn new(job: JobId, folder: String) -> Self {
        let (running, runners, failed_on) = Default::default();
        Self { job, folder, running, runners, failed_on, failure: None }
    }

    /// Takes back the store requests whose answers can no longer come, and fails those that are overdue.
    pub fn review(&mut self, inventory: &Inventory, now_ms: u64) {
        self.running.retain(|name, (session, _)| inventory.session(name) == Some(*session));
        self.runners.retain(|_, name| self.running.contains_key(name));
        let overdue = |(&key, name): (&Key, &MachineName)| {
            (self.running[name].1[&key] <= now_ms).then(|| (key, name.clone()))
        };
        for (key, name) in self.runners.iter().filter_map(overdue).collect::<Vec<_>>() {
            self.finish(&name, key, &Err(format!("{} did not answer in time", self.folder)));
        }
    }

    /// Whether every connected machine has all the store requests that it may have at once.
    pub fn is_saturated(&self, inventory: &Inventory) -> bool {
        self.runners.len() >= PER_MACHINE_MAX * inventory.connected().size_hint().0
    }

    /// Gives a store request to the least busy of `candidates`, unless it is running or they all are.
    /// Those on which it has failed get it only if it has failed on all.
    pub fn assign<'a>(
        &mut self,
        key: Key,
        store_request: &StoreRequest,
        candidates: impl Iterator<Item = &'a MachineName>,
        inventory: &Inventory,
        now_ms: u64,
    ) -> Option<(MachineName, ToNode)> {
        if self.runners.contains_key(&key) {
            return None;
        }
        let load =
            |name| self.running.get(name).map_or(0, |(_, store_requests)| store_requests.len());
        let has_failed = |name| self.failed_on.get(&key).is_some_and(|all| all.contains(name));
        let name = candidates.min_by_key(|&name| (has_failed(name), load(name)))?;
        let session = inventory.session(name).filter(|_| load(name) < PER_MACHINE_MAX)?;
        let (_, store_requests) =
            self.running.entry(name.clone()).or_insert((session, BTreeMap::new()));
        store_requests.insert(key, now_ms + TIMEOUT_MS);
        self.runners.insert(key, name.clone());
        Some((name.clone(), self.order(key, store_request.clone())))
    }

    /// The message that has a node run a store request.
    pub fn order(&self, key: Key, store_request: StoreRequest) -> ToNode {
        let id = StoreRequestId { job: self.job, folder: self.folder.clone(), target: key };
        ToNode::Store(StoreOrder::Request(id, store_request))
    }

    /// Takes a node's answer, and says whether it is the success of a store request that it was given.
    pub fn on_done(
        &mut self,
        name: &MachineName,
        id: &StoreRequestId,
        outcome: &Result<(), String>,
    ) -> bool {
        let is_ours = id.job == self.job && id.folder == self.folder;
        if !is_ours || self.runners.get(&id.target) != Some(name) {
            return false;
        }
        self.finish(name, id.target, outcome);
        outcome.is_ok()
    }

    fn finish(&mut self, name: &MachineName, key: Key, outcome: &Result<(), String>) {
        self.runners.remove(&key);
        if let Some((_, store_requests)) = self.running.get_mut(name) {
            store_requests.remove(&key);
        }
        if let Err(why) = outcome {
            let failed_on = self.failed_on.entry(key).or_default();
            failed_on.push(name.clone());
            if failed_on.len() >= FAILURES_MAX {
                self.failure.get_or_insert(format!("on {name}, {why}"));
            }
        }
    }
}
