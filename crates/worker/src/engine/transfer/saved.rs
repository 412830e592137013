//! The fields of arriving partitions that are read from stores, and need not be sent
//! (`journal/moves-by-reference.md`).

use std::collections::BTreeMap;

use stencil_model::{Buffer, FieldId, PartitionId};
use stencil_protocol::CheckpointId;
use stencil_protocol::peer::Unchanged;
use stencil_protocol::worker::SavedField;

/// One patch's reading. It is made once, when every sender has been heard.
#[derive(Default)]
pub struct SavedFields {
    /// What the senders that wait for an answer have said.
    unchanged: BTreeMap<PartitionId, Unchanged>,
    pub has_begun: bool,
    /// What has been read, until the rest of each partition comes.
    loaded: BTreeMap<PartitionId, Vec<(FieldId, Buffer)>>,
    pub bytes: u64,
}

impl SavedFields {
    pub fn on_unchanged(&mut self, id: PartitionId, fields: Unchanged) {
        if !self.has_begun {
            self.unchanged.insert(id, fields);
        }
    }

    /// Whether to begin, if this many arriving partitions have not been offered.
    pub fn is_due(&self, unoffered: usize) -> bool {
        !self.has_begun && unoffered > 0 && self.unchanged.len() == unoffered
    }

    /// Takes what was read. Returns each partition whose sender waits, with the fields that it can leave out.
    pub fn end(&mut self, pieces: Vec<SavedField>) -> Vec<(PartitionId, Vec<FieldId>)> {
        for (id, field, checkpoint, contents) in pieces {
            if self.is_unchanged(id, field, checkpoint) {
                self.bytes += contents.len() as u64;
                self.loaded.entry(id).or_default().push((field, contents));
            }
        }
        let fields = |id| self.loaded.get(&id).into_iter().flatten().map(|it| it.0).collect();
        std::mem::take(&mut self.unchanged).into_keys().map(|id| (id, fields(id))).collect()
    }

    pub fn take(&mut self, id: PartitionId) -> Vec<(FieldId, Buffer)> {
        self.loaded.remove(&id).unwrap_or_default()
    }

    pub fn is_unchanged(&self, id: PartitionId, field: FieldId, since: CheckpointId) -> bool {
        self.unchanged.get(&id).is_some_and(|fields| fields.get(&field) == Some(&since))
    }
}
