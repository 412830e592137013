//! The leader's side of exports and imports. Neither is replicated: a new leader starts afresh,
//! which is safe because every store request can be repeated.

use std::collections::{BTreeMap, VecDeque};
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use stencil_model::FieldId;
use stencil_protocol::export::{Contents, ExportId, RecordDescription};
use stencil_protocol::node::{StoreRequest, StoreRequestId, StoreRequestTarget, ToNode};
use stencil_protocol::{MachineName, PackId};

use super::arrays::Array;
use super::store_requests::{StoreRequests, source};
use crate::{COPIES, Inventory, Manifest};

/// How long an export waits when no machine that is connected has one of its packs.
const ABSENCE_MAX_MS: u64 = 30_000;
/// The most store requests that assemble one list. Each of them looks up the length of every piece.
const LIST_SHARES_MAX: usize = 16;

/// What the leader should do about an export or an import.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// Tell these nodes, and ask again soon.
    Continue(Vec<(MachineName, ToNode)>),
    /// It is over, for better or for this reason.
    Done(Result<(), String>),
}

/// The writing of one export. [`Inventory::keep`] must keep its [packs](Self::packs) meanwhile.
#[derive(Clone, Debug)]
pub struct Export {
    store_requests: StoreRequests,
    /// The store requests that remain. Those of one stage run side by side, once the stage before is done.
    stages: VecDeque<BTreeMap<StoreRequestTarget, StoreRequest>>,
    /// The copy of each pack on its third holder. Every machine is that equally often.
    third_copies: Vec<(PackId, MachineName)>,
    /// Says who should hold its packs, if they are out of reach.
    manifest: Manifest,
    absent_since_ms: Option<u64>,
    is_resumable: bool,
}

impl Export {
    /// An export of the manifest's saved checkpoint, into the folder inside `parent` that `id` names.
    /// `unstored_page` gives a page of the record, unless that has moved to the stores.
    pub fn new(
        parent: &str,
        id: ExportId,
        manifest: &Manifest,
        mut contents: Contents,
        unstored_page: impl Fn(u64) -> Option<Bytes>,
    ) -> Self {
        contents.description.id = Some(id);
        let name = id.folder_name();
        // One that cannot be resumed must neither replace an earlier one, nor be chosen over it.
        let is_resumable =
            contents.description.record.is_some() || contents.description.restart_point.is_some();
        let name = if is_resumable { name } else { format!("fields-only/{name}") };
        let folder = Path::new(parent).join(name).display().to_string();
        let exported = |pack: PackId| {
            let fields = manifest.fields_of(pack.field, pack.checkpoint);
            fields.filter(|it| contents.description.fields[it.index()].is_stored)
        };
        let pieces =
            manifest.saved_pieces().into_iter().filter(|it| exported(it.0).next().is_some());
        let mut copying: BTreeMap<_, _> = pieces
            .map(|(pack, partitions)| {
                (StoreRequestTarget::Pack(pack), StoreRequest::ExportPieces(pack, partitions))
            })
            .collect();
        let third = |pack| Some((pack, manifest.holders(pack).get(COPIES - 1)?.clone()));
        let third_copies = manifest.saved_packs().filter_map(third).collect();
        let mut packs = BTreeMap::<FieldId, usize>::new();
        for field in manifest.saved_packs().flat_map(exported) {
            *packs.entry(field).or_default() += 1;
        }
        let mut assembling = BTreeMap::new();
        for (field, packs) in packs {
            let described = &contents.description.fields[field.index()];
            let shares = match Array::needs_assembly(described) {
                true if Array::is_list(described) => packs.min(LIST_SHARES_MAX) as u32,
                true => packs as u32,
                false => 0,
            };
            assembling.extend((0..shares).map(|share| {
                (
                    StoreRequestTarget::Chunks { field, share },
                    StoreRequest::Assemble { field, share, shares },
                )
            }));
        }
        if let Some(record) = &contents.description.record {
            for number in record.pages_below(record.bytes.div_ceil(record.page_bytes.into())) {
                let pack = manifest.page(number);
                copying.insert(
                    StoreRequestTarget::Pack(pack),
                    StoreRequest::ExportPage(pack, unstored_page(number)),
                );
            }
        }
        let drafting =
            [(StoreRequestTarget::Draft, StoreRequest::Draft(Arc::new(contents), None))].into();
        let sealing = [(StoreRequestTarget::Seal, StoreRequest::Seal)].into();
        Self {
            store_requests: StoreRequests::new(manifest.job(), folder),
            stages: [drafting, copying, assembling, sealing].into(),
            third_copies,
            manifest: manifest.clone(),
            absent_since_ms: None,
            is_resumable,
        }
    }

    /// Has it follow a user's umask, in place of the nodes' own.
    pub fn with_umask(mut self, umask: Option<stencil_model::files::Umask>) -> Self {
        if let Some(StoreRequest::Draft(_, it)) = self.stages[0].values_mut().next() {
            *it = umask;
        }
        self
    }

    /// The export's own folder.
    pub fn folder(&self) -> &str {
        &self.store_requests.folder
    }

    /// The order that removes what it has written, unless that is whole. Nobody awaits the answer.
    /// Give it only once the failure is logged, since until then a new leader would use the folder.
    pub fn discard(&self, inventory: &Inventory) -> Option<(MachineName, ToNode)> {
        let order = self.store_requests.order(StoreRequestTarget::Draft, StoreRequest::Discard);
        Some((inventory.connected().next()?.clone(), order))
    }

    /// Deletes the third copies of its checkpoint, once the job has saved a newer one. The disks
    /// must also hold that one and the next, and are meant to have room for eight copies in all.
    pub fn make_room(
        &self,
        manifest: &Manifest,
        inventory: &mut Inventory,
    ) -> Vec<(MachineName, ToNode)> {
        inventory.trim(manifest, self.third_copies.iter())
    }

    /// The packs that it has yet to read from the stores.
    pub fn packs(&self) -> impl Iterator<Item = PackId> {
        self.stages.iter().flat_map(|stage| stage.values()).filter_map(source)
    }

    /// Takes a node's answer. Those to other store requests are ignored.
    pub fn on_done(
        &mut self,
        name: &MachineName,
        id: &StoreRequestId,
        outcome: &Result<(), String>,
    ) {
        if self.store_requests.on_done(name, id, outcome) {
            self.stages.iter_mut().for_each(|stage| drop(stage.remove(&id.target)));
        }
    }

    /// Moves it on. Call this several times a second.
    pub fn poll(&mut self, inventory: &Inventory, now_ms: u64) -> Step {
        self.store_requests.review(inventory, now_ms);
        let absent = inventory.connected().next().is_none()
            || self.packs().any(|pack| inventory.holders(pack).next().is_none());
        self.absent_since_ms = absent.then(|| self.absent_since_ms.unwrap_or(now_ms));
        while self.stages.pop_front_if(|stage| stage.is_empty()).is_some() {}
        let Some(stage) = self.stages.front() else {
            return Step::Done(self.is_resumable.then_some(()).ok_or_else(|| {
                format!(
                    "a part of the job's record is lost, so no driver could continue from an export; \
                     its fields were written to {} to be read",
                    self.folder()
                )
            }));
        };
        if let Some(failure) = &self.store_requests.failure {
            return Step::Done(Err(failure.clone()));
        } else if self.absent_since_ms.is_some_and(|since_ms| now_ms >= since_ms + ABSENCE_MAX_MS) {
            let needed = inventory.needed_for(&self.manifest, self.packs());
            let needed = Vec::from_iter(needed.iter().map(MachineName::to_string)).join(", ");
            return Step::Done(Err(format!(
                "no machine that is up has all of the checkpoint; bring back {}, and export again",
                if needed.is_empty() { "a node" } else { &needed }
            )));
        }
        let assign = |(&key, request)| self.store_requests.assign(key, request, inventory, now_ms);
        Step::Continue(stage.iter().filter_map(assign).collect())
    }
}

/// The reading of an export's record into the stores.
///
/// Each page is read once, and [`Inventory::reconcile`] makes the other copies.
#[derive(Clone, Debug)]
pub struct Import {
    store_requests: StoreRequests,
    pages: Vec<PackId>,
}

impl Import {
    /// An import for the manifest's job, from the export in this very folder.
    pub fn new(manifest: &Manifest, folder: &str, record: Option<&RecordDescription>) -> Self {
        let numbers =
            record.into_iter().flat_map(|record| record.pages_below(record.whole_pages()));
        Self {
            store_requests: StoreRequests::new(manifest.job(), folder.to_owned()),
            pages: numbers.map(|number| manifest.page(number)).collect(),
        }
    }

    /// Takes a node's answer. Those to other store requests are ignored.
    pub fn on_done(
        &mut self,
        name: &MachineName,
        id: &StoreRequestId,
        outcome: &Result<(), String>,
    ) {
        self.store_requests.on_done(name, id, outcome);
    }

    /// Moves it on. It is done when each page has all its copies, or has one in a cluster that has
    /// too few sound disks for more.
    pub fn poll(&mut self, inventory: &mut Inventory, now_ms: u64) -> Step {
        self.store_requests.review(inventory, now_ms);
        if let Some(failure) = &self.store_requests.failure {
            return Step::Done(Err(failure.clone()));
        }
        let wanted = if inventory.sound_disks(now_ms) == COPIES { COPIES } else { 1 };
        let (mut orders, mut is_done) = (Vec::new(), true);
        for &pack in &self.pages {
            let copies = inventory.holders(pack).count();
            is_done &= copies >= wanted;
            if copies > 0 {
                inventory.hasten_repair(pack);
            } else {
                let (key, request) =
                    (StoreRequestTarget::Pack(pack), StoreRequest::ImportPage(pack));
                orders.extend(self.store_requests.assign(key, &request, inventory, now_ms));
            }
        }
        if is_done { Step::Done(Ok(())) } else { Step::Continue(orders) }
    }
}
