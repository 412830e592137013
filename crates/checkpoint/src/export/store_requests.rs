//! Handing out the store requests of one export or import, with limits and retries.

use std::collections::BTreeMap;

use stencil_protocol::node::{
    StoreOrder, StoreRequest, StoreRequestId, StoreRequestTarget, ToNode,
};
use stencil_protocol::{JobId, MachineName, PackId};

use crate::{COPIES, Inventory};

const PER_MACHINE_MAX: usize = 4;
const FAILURES_MAX: usize = 3;
/// Shared storage is slow when a thousand machines use it, and a machine that dies is noticed anyway.
const TIMEOUT_MS: u64 = 1_800_000;
/// A disk can hang while its machine lives. So an idle machine gets a store request too, if that needs a
/// store and has run for this long.
const LATE_MS: u64 = 10_000;
/// The same for the others, which a hung disk holds up only once it has used up its node's threads.
const OTHERS_LATE_MS: u64 = 60_000;

type Key = StoreRequestTarget;

#[derive(Clone, Debug)]
pub struct StoreRequests {
    job: JobId,
    pub folder: String,
    /// By machine: the number of the session that was told, and when each store request began. One that
    /// another machine has done stays here until this one answers.
    running: BTreeMap<MachineName, (u64, BTreeMap<Key, u64>)>,
    /// The machines whose answers are awaited.
    runners: BTreeMap<Key, Vec<MachineName>>,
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
        self.runners.retain(|_, names| {
            names.retain(|name| self.running.contains_key(name));
            !names.is_empty()
        });
        let overdue = self.running.iter().flat_map(|(name, (_, began_ms))| {
            let overdue = began_ms.iter().filter(|&(_, began_ms)| began_ms + TIMEOUT_MS <= now_ms);
            overdue.map(|(&key, _)| (key, name.clone()))
        });
        for (key, name) in overdue.collect::<Vec<_>>() {
            self.finish(&name, key, &Err(format!("{} did not answer in time", self.folder)));
        }
    }

    /// Gives a store request to the least busy machine that can do it, unless it is running and not late, or they all are.
    /// Those on which it has failed get it only if it has failed on all.
    pub fn assign(
        &mut self,
        key: Key,
        store_request: &StoreRequest,
        inventory: &Inventory,
        now_ms: u64,
    ) -> Option<(MachineName, ToNode)> {
        // A pack can only be read where it is. Any machine will do for the rest.
        let pack = source(store_request);
        let room = PER_MACHINE_MAX * inventory.connected().size_hint().0;
        if pack.is_none() && self.runners.len() >= room {
            return None;
        }
        let holders = pack.into_iter().flat_map(|pack| inventory.holders(pack));
        let candidates = holders.chain(inventory.connected().take_while(|_| pack.is_none()));
        let runners = self.runners.get(&key).map_or(&[][..], Vec::as_slice);
        let late_ms = if matches!(key, Key::Pack(_)) { LATE_MS } else { OTHERS_LATE_MS };
        let load_max = match runners.last() {
            None => PER_MACHINE_MAX,
            Some(last)
                if runners.len() < COPIES && self.running[last].1[&key] + late_ms <= now_ms =>
            {
                1
            }
            Some(_) => return None,
        };
        let candidates = candidates
            .filter(|&name| self.running.get(name).is_none_or(|(_, own)| !own.contains_key(&key)));
        let load =
            |name| self.running.get(name).map_or(0, |(_, store_requests)| store_requests.len());
        let has_failed = |name| self.failed_on.get(&key).is_some_and(|all| all.contains(name));
        let name = candidates.min_by_key(|&name| (has_failed(name), load(name)))?;
        let session = inventory.session(name).filter(|_| load(name) < load_max)?;
        let (_, store_requests) =
            self.running.entry(name.clone()).or_insert((session, BTreeMap::new()));
        store_requests.insert(key, now_ms);
        self.runners.entry(key).or_default().push(name.clone());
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
        is_ours && self.finish(name, id.target, outcome)
    }

    /// Says whether this was a success that was awaited.
    fn finish(&mut self, name: &MachineName, key: Key, outcome: &Result<(), String>) -> bool {
        if let Some((_, store_requests)) = self.running.get_mut(name) {
            store_requests.remove(&key);
        }
        let Some(runners) = self.runners.get_mut(&key).filter(|all| all.contains(name)) else {
            return false;
        };
        runners.retain(|other| other != name && outcome.is_err());
        if runners.is_empty() {
            self.runners.remove(&key);
        }
        if let Err(why) = outcome {
            let failed_on = self.failed_on.entry(key).or_default();
            failed_on.push(name.clone());
            if failed_on.len() >= FAILURES_MAX {
                self.failure.get_or_insert(format!("on {name}, {why}"));
            }
        }
        outcome.is_ok()
    }
}

/// The pack that a store request reads from its machine's store.
pub fn source(store_request: &StoreRequest) -> Option<PackId> {
    match *store_request {
        StoreRequest::ExportPieces(pack, _) | StoreRequest::ExportPage(pack, None) => Some(pack),
        _ => None,
    }
}
