//! The calls that move data between the driver and the workers.

use std::collections::BTreeSet;

use bytes::Bytes;
use stencil_model::{Indices, ModelError, PartitionId, Pieces, Selection, Slice, Statement};

use crate::session::Cause;
use crate::{Error, FieldRef, Job, Result};

/// An upload is split into statements of about this size, so that the log never stalls on one.
const UPLOAD_BYTES: usize = 1 << 20;

impl Job {
    /// Overwrites `field` in some partitions, given in any order. Tiles come without their margins.
    ///
    /// Uploads go through the controllers' log, so that a rollback can repeat them. State of many
    /// gigabytes is better made or loaded by a kernel.
    ///
    /// An interrupted upload is made whole or not at all. Once it has begun, the interruption is put
    /// off until its end, and a second one fails the job.
    pub fn upload<B: Into<Bytes>>(
        &mut self,
        field: FieldRef,
        pieces: impl IntoIterator<Item = (PartitionId, B)>,
    ) -> Result<()> {
        let field = field.id_in(self.owner)?;
        let mut pieces: Pieces = pieces.into_iter().map(|(id, piece)| (id, piece.into())).collect();
        pieces.sort_by_key(|&(id, _)| id);
        if let Some(twice) = pieces.windows(2).find(|pair| pair[0].0 == pair[1].0) {
            return Err(ModelError::DuplicatePartition(twice[0].0).into());
        }
        let whole = Vec::from_iter(pieces.iter().cloned().map(Slice::whole));
        self.structure.check_upload(field, &whole, usize::MAX)?;
        let holds = |id: &&_| self.domains.holds(self.structure.schema(), field, id);
        if let Some((outside, _)) = pieces.iter().find(|(id, _)| !holds(&id)) {
            return Err(ModelError::UnknownPartition(*outside).into());
        }
        let is_everywhere =
            pieces.len() == self.structure.partitions().iter().filter(holds).count();
        if !is_everywhere {
            self.scratch.check_read(self.structure.schema(), field, None)?;
        }
        self.cut("upload")?;
        self.import.iter_mut().for_each(|import| import.on_written(&[field]));
        let (mut has_begun, mut outcome) = (false, Ok(()));
        let mut slices = pieces.into_iter().flat_map(Slice::split).peekable();
        while let Some(first) = slices.next() {
            let mut bytes = first.bytes.len();
            let mut chunk = vec![first];
            while let Some(next) = slices.next_if(|next| bytes + next.bytes.len() <= UPLOAD_BYTES) {
                bytes += next.bytes.len();
                chunk.push(next);
            }
            while let Err(error) = self.make_room() {
                if !(has_begun && matches!(error, Error::Interrupted)) {
                    return Err(error);
                } else if outcome.is_err() {
                    self.fail("it was interrupted twice in the middle of an upload");
                    return outcome;
                }
                outcome = Err(error);
            }
            if let Some(import) = &mut self.import {
                import.on_upload(&self.structure, field, &chunk, self.iteration.0 == 0);
            }
            self.backend()?.issue(Statement::Upload(field, chunk))?;
            has_begun = true;
        }
        if is_everywhere {
            self.scratch.on_overwritten(self.structure.schema(), field, None, None);
        }
        outcome
    }

    /// Waits for `field` in every partition, in ascending order. Tiles come without their margins.
    pub fn fetch(&mut self, field: FieldRef) -> Result<Pieces> {
        self.fetch_items(field, None, Vec::new())
    }

    /// Like [`Job::fetch`], for some partitions.
    pub fn fetch_from(&mut self, field: FieldRef, partitions: &[PartitionId]) -> Result<Pieces> {
        self.fetch_items(field, Some(partitions.to_vec()), Vec::new())
    }

    /// Like [`Job::fetch_from`], for only those items of each tile that have these global indices.
    pub fn fetch_items(
        &mut self,
        field: FieldRef,
        partitions: Option<Vec<PartitionId>>,
        indices: Vec<Indices>,
    ) -> Result<Pieces> {
        let field = field.id_in(self.owner)?;
        let partitions = partitions.map(|some| Vec::from_iter(BTreeSet::from_iter(some)));
        let selection = Selection { field, partitions, indices };
        self.structure.check_fetch(&selection)?;
        self.scratch.check_read(self.structure.schema(), field, None)?;
        let all = || self.structure.partitions().iter().copied().collect();
        let wanted = selection.partitions.clone().unwrap_or_else(all);
        self.cut("fetch")?;
        if wanted.is_empty() {
            return Ok(Pieces::new());
        }
        self.follow_record(Cause::Landmark)?;
        self.make_room()?;
        self.check_recorded_fetch(field)?;
        let pieces = self.backend()?.fetch(selection)?;
        if !pieces.iter().map(|(id, _)| id).eq(&wanted) {
            return Err(Error::Protocol("a fetch returned other partitions than it named".into()));
        }
        self.on_tasks_done().map(|()| pieces)
    }
}
