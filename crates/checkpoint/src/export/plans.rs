//! The leader's side of exports and imports. Neither is replicated: a new leader starts afresh,
//! which is safe because every errand can be repeated.

use std::collections::BTreeSet;
use std::path::Path;

use bytes::Bytes;
use stencil_protocol::node::{Errand, ErrandId, ToNode};
use stencil_protocol::{JobId, MachineName, PackId};

use super::Marker;
use super::errands::Errands;
use super::files::FolderName;
use crate::{COPIES, Inventory, Manifest};

/// How long an export waits when no machine that is connected has one of its packs.
const ABSENCE_MAX_MS: u64 = 30_000;

/// What the leader should do about an export or an import.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// Tell these nodes, and ask again soon.
    Continue(Vec<(MachineName, ToNode)>),
    /// It is over, for better or for this reason.
    Done(Result<(), String>),
}

/// The writing of one export. [`Inventory::keep_for`] must keep its packs meanwhile.
#[derive(Clone, Debug)]
pub struct Export {
    errands: Errands,
    pub(crate) manifest: Manifest,
    marker: Bytes,
    remaining: BTreeSet<PackId>,
    is_sealed: bool,
    absent_since_ms: Option<u64>,
}

impl Export {
    /// An export of the marker's checkpoint, into a new folder inside `parent`. `started_ms` is
    /// when the job started by the wall clock, which tells its exports from those of other runs.
    pub fn new(parent: &str, started_ms: u64, marker: &Marker) -> Self {
        let manifest = marker.manifest.clone();
        let name = FolderName(started_ms, manifest.job().0, manifest.saved().unwrap_or_default().0);
        let folder = Path::new(parent).join(name.to_string()).display().to_string();
        Self {
            errands: Errands::new(manifest.job(), folder),
            remaining: manifest.saved_packs().collect(),
            manifest,
            marker: marker.encode(),
            is_sealed: false,
            absent_since_ms: None,
        }
    }

    /// The export's own folder.
    pub fn folder(&self) -> &str {
        &self.errands.folder
    }

    /// Takes a node's answer. Those to other errands are ignored.
    pub fn on_done(&mut self, name: &MachineName, id: &ErrandId, outcome: &Result<(), String>) {
        if self.errands.on_done(name, id, outcome) {
            match id.pack {
                Some(pack) => drop(self.remaining.remove(&pack)),
                None => self.is_sealed = true,
            }
        }
    }

    /// Moves it on. Call this several times a second.
    pub fn poll(&mut self, inventory: &Inventory, now_ms: u64) -> Step {
        self.errands.review(inventory, now_ms);
        let absent = self.remaining.iter().any(|&pack| inventory.holders(pack).next().is_none());
        self.absent_since_ms = absent.then(|| self.absent_since_ms.unwrap_or(now_ms));
        if self.is_sealed {
            return Step::Done(Ok(()));
        } else if let Some(failure) = &self.errands.failure {
            return Step::Done(Err(failure.clone()));
        } else if self.absent_since_ms.is_some_and(|since_ms| now_ms >= since_ms + ABSENCE_MAX_MS) {
            return Step::Done(Err("no machine that is up has all of the checkpoint".into()));
        }
        let errands = &mut self.errands;
        if self.remaining.is_empty() {
            let seal = Errand::Seal(self.marker.clone());
            let order = errands.assign(None, seal, inventory.connected(), inventory, now_ms);
            return Step::Continue(order.into_iter().collect());
        }
        let assign = |&pack| {
            errands.assign(
                Some(pack),
                Errand::Export(pack),
                inventory.holders(pack),
                inventory,
                now_ms,
            )
        };
        Step::Continue(self.remaining.iter().filter_map(assign).collect())
    }
}

/// The reading of an export into the stores, for a manifest made by [`Manifest::adopt`].
///
/// Each pack is read once, and [`Inventory::tend`] makes the other copies.
#[derive(Clone, Debug)]
pub struct Import {
    errands: Errands,
    exporter: JobId,
}

impl Import {
    /// An import for `job`, from the export that the job `exporter` wrote to this very folder.
    pub fn new(job: JobId, folder: &str, exporter: JobId) -> Self {
        Self { errands: Errands::new(job, folder.to_owned()), exporter }
    }

    /// Takes a node's answer. Those to other errands are ignored.
    pub fn on_done(&mut self, name: &MachineName, id: &ErrandId, outcome: &Result<(), String>) {
        self.errands.on_done(name, id, outcome);
    }

    /// Moves it on. It is done when each pack has all its copies, or has one in a cluster that is
    /// too small for more. [`Inventory::copies_of`] then says where they are.
    pub fn poll(&mut self, inventory: &mut Inventory, manifest: &Manifest, now_ms: u64) -> Step {
        self.errands.review(inventory, now_ms);
        if let Some(failure) = &self.errands.failure {
            return Step::Done(Err(failure.clone()));
        }
        let machines: Vec<_> = inventory.connected().cloned().collect();
        let wanted = if machines.len() >= COPIES { COPIES } else { 1 };
        let (mut orders, mut is_done) = (Vec::new(), true);
        for pack in manifest.saved_packs() {
            let copies = inventory.holders(pack).count();
            is_done &= copies >= wanted;
            if copies > 0 {
                inventory.hasten_repair(pack);
                continue;
            }
            // A shard's fields go to the same few machines, and shards are spread over all.
            let first = pack.shard.index() % machines.len().max(1);
            let near = machines[first..].iter().chain(&machines[..first]).take(COPIES);
            let errand = Errand::Import(PackId { job: self.exporter, ..pack }, pack.job);
            orders.extend(self.errands.assign(Some(pack), errand, near, inventory, now_ms));
        }
        if is_done { Step::Done(Ok(())) } else { Step::Continue(orders) }
    }
}
