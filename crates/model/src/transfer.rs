//! What a driver fetches, and the slices in which data travels.

use std::borrow::Cow;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Buffer, FieldId, PartitionId, Schema};

/// One field's value in some partitions, in ascending order. Tiles come without their margins.
pub type Pieces = Vec<(PartitionId, Bytes)>;

/// What a fetch asks for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selection {
    /// The field.
    pub field: FieldId,
    /// The partitions in ascending order, or `None` for all.
    pub partitions: Option<Vec<PartitionId>>,
    /// For each axis of a tiled field, the global indices that are wanted. Empty for whole pieces.
    pub indices: Vec<Indices>,
}

/// Every `step`th index of a range, beginning with its first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Indices {
    /// The range that the indices lie in.
    pub range: Range<usize>,
    /// The distance between indices, which is at least one.
    pub step: usize,
}

impl Indices {
    /// The indices that lie in `span`, counted from its start.
    fn within(&self, span: &Range<usize>) -> impl Iterator<Item = usize> {
        let skipped = span.start.saturating_sub(self.range.start).div_ceil(self.step);
        let inside = (self.range.start..self.range.end.min(span.end)).step_by(self.step);
        inside.skip(skipped).map(|index| index - span.start)
    }
}

impl Selection {
    /// The whole pieces of `field`, in these partitions or else in all.
    pub fn whole(field: FieldId, partitions: Option<Vec<PartitionId>>) -> Self {
        Self { field, partitions, indices: Vec::new() }
    }

    /// The selected items of a partition in row-major order, given the field as it is stored there.
    pub fn read(&self, schema: &Schema, partition: PartitionId, stored: &[u8]) -> Bytes {
        let mut piece = schema.piece(self.field, partition, stored);
        if let Cow::Owned(changed) = schema.canonical(self.field, &piece) {
            piece = changed.into();
        }
        let tile = schema.tile(self.field, partition).filter(|_| !self.indices.is_empty());
        let Some(((tiled, _), tile)) = schema.tiled(self.field).zip(tile) else { return piece };
        let spans = Vec::from_iter(tiled.spans(&tile));
        let mut items = Vec::new();
        pick(&piece, &spans, &self.indices, &mut items);
        items.into()
    }
}

/// Appends the `wanted` items of a row-major `array`, which covers `spans`.
fn pick(array: &[u8], spans: &[Range<usize>], wanted: &[Indices], items: &mut Vec<u8>) {
    let ([span, spans @ ..], [indices, wanted @ ..]) = (spans, wanted) else {
        return items.extend_from_slice(array);
    };
    let stride = array.len() / span.len().max(1);
    indices.within(span).for_each(|at| pick(&array[at * stride..][..stride], spans, wanted, items));
}

/// A consecutive part of one partition's piece. Pieces travel as slices, so that one of any size fits
/// in the frames and buffers on its way.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slice {
    /// Whose piece it is.
    pub partition: PartitionId,
    /// Where in the piece it begins.
    pub offset: usize,
    /// Its data.
    pub bytes: Bytes,
}

impl Slice {
    /// The size of every slice but the last of a piece.
    pub const BYTES_MAX: usize = 8 << 20;

    /// All of a piece, however large.
    pub fn whole((partition, bytes): (PartitionId, Bytes)) -> Self {
        Self { partition, offset: 0, bytes }
    }

    /// Writes a slice that has been checked into `field`, as its partition stores that.
    pub fn upload(&self, schema: &Schema, field: FieldId, stored: &mut Buffer) {
        let Self { partition, offset, ref bytes } = *self;
        if offset == 0 {
            *stored = schema.initial(field, partition);
        }
        match (schema.tile(field, partition), schema.stored_bytes(field, partition)) {
            (Some(tile), _) => tile.write_interior_from(offset, stored, bytes),
            (None, Some(len)) => stored[offset.min(len)..][..bytes.len()].copy_from_slice(bytes),
            (None, None) => stored.append(bytes),
        }
    }

    /// Cuts up a piece without copying it. An empty piece gives one empty slice.
    pub fn split((partition, piece): (PartitionId, Bytes)) -> impl Iterator<Item = Self> {
        (0..piece.len().max(1)).step_by(Self::BYTES_MAX).map(move |offset| {
            let bytes = piece.slice(offset..piece.len().min(offset + Self::BYTES_MAX));
            Self { partition, offset, bytes }
        })
    }

    /// Joins the bytes of consecutive slices of the same partition.
    pub fn join(slices: Vec<(PartitionId, Bytes)>) -> Pieces {
        let join = |run: &[(PartitionId, Bytes)]| match run {
            [only] => only.clone(),
            _ => (run[0].0, run.iter().map(|it| &it.1[..]).collect::<Vec<_>>().concat().into()),
        };
        slices.chunk_by(|a, b| a.0 == b.0).map(join).collect()
    }
}
