//! The calls that move data between the driver and the workers.

use bytes::Bytes;
use stencil_model::{FieldId, ModelError, PartitionId, Pieces, Statement};
use stencil_protocol::client::PIECE_BYTES_MAX;

use super::check_size;
use crate::{Error, FieldRef, Job, Misuse, Result};

/// An upload is split into statements of about this size, so that the log never stalls on one.
const UPLOAD_BYTES: usize = 1 << 20;

impl Job {
    /// Overwrites `field` in some partitions, given in any order. Tiles come without their margins.
    ///
    /// Uploads go through the controllers' log, so that a rollback can repeat them. State of many
    /// gigabytes is better made or loaded by a kernel.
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
        self.structure.check_upload(field, &pieces)?;
        for (id, piece) in &pieces {
            let name = &self.structure.schema().field(field).name;
            check_size(piece.len() as u64, || format!("`{name}` in partition {id}"))?;
        }
        let is_everywhere = pieces.len() == self.structure.partitions().len();
        if !is_everywhere {
            self.scratch.check_read(self.structure.schema(), field, None)?;
        }
        self.cut("upload")?;
        let mut pieces = pieces.into_iter().peekable();
        while let Some(first) = pieces.next() {
            let mut bytes = first.1.len();
            let mut chunk = vec![first];
            while let Some(next) = pieces.next_if(|next| bytes + next.1.len() <= UPLOAD_BYTES) {
                bytes += next.1.len();
                chunk.push(next);
            }
            self.make_room()?;
            self.backend()?.issue(Statement::Upload(field, chunk))?;
        }
        if is_everywhere {
            self.scratch.on_overwritten(self.structure.schema(), field, None, None);
        }
        Ok(())
    }

    /// Waits for `field` in every partition, in ascending order. Tiles come without their margins.
    pub fn fetch(&mut self, field: FieldRef) -> Result<Pieces> {
        self.fetch_some(field, None)
    }

    /// Like [`Job::fetch`], for some partitions.
    pub fn fetch_from(&mut self, field: FieldRef, partitions: &[PartitionId]) -> Result<Pieces> {
        partitions.iter().try_for_each(|&id| self.structure.check_partition(id))?;
        let mut partitions = partitions.to_vec();
        partitions.sort();
        partitions.dedup();
        self.fetch_some(field, Some(partitions))
    }

    fn fetch_some(&mut self, field: FieldRef, some: Option<Vec<PartitionId>>) -> Result<Pieces> {
        let field = field.id_in(self.owner)?;
        self.scratch.check_read(self.structure.schema(), field, None)?;
        let all = || self.structure.partitions().iter().copied().collect();
        let wanted = some.clone().unwrap_or_else(all);
        wanted.iter().try_for_each(|&partition| self.check_fetch(field, partition))?;
        self.cut("fetch")?;
        if wanted.is_empty() {
            return Ok(Pieces::new());
        }
        self.make_room()?;
        self.check_recorded_fetch(field)?;
        let pieces = self.backend()?.fetch(field, some)?;
        if !pieces.iter().map(|(id, _)| id).eq(&wanted) {
            return Err(Error::Protocol("a fetch returned other partitions than it named".into()));
        }
        Ok(pieces)
    }

    fn check_fetch(&self, field: FieldId, partition: PartitionId) -> Result<(), Misuse> {
        let schema = self.structure.schema();
        match schema.piece_bytes(field, partition) {
            Some(bytes) if bytes > PIECE_BYTES_MAX => {
                let field = schema.field(field).name.clone();
                Err(Misuse::TooLargeToFetch { field, partition, bytes })
            }
            _ => Ok(()),
        }
    }
}
