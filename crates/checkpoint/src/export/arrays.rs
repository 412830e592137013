//! One field of an export, as a Zarr array.
//!
//! A field is divided into *pieces*, one for each partition, and a Zarr array into *chunks* of one
//! size. Where the two agree, each piece is written as a chunk. Otherwise (uneven tiles, and lists)
//! the pieces are staged in files of their own, and the chunks are assembled from those.
//!
//! A tiled field keeps its global shape. An array gains a leading axis of partitions. The lists of
//! all partitions are joined end to end, and a second array has their lengths.

use std::path::{Path, PathBuf};

use stencil_model::PartitionId;
use stencil_protocol::export::{AxisDescription, Description, FieldDescription, LayoutDescription};

use super::blocks::{Blocks, Region, cells, copy, index_in, intersection, points};
use super::files::{check_length, data_length, read_checked, sync_folder, write_checked};
use super::{Result, damaged, metadata, unusable};

/// How many items of joined lists make a chunk.
const LIST_CHUNK_ITEMS: u64 = 1 << 20;
/// Limits that keep a forged description from exhausting memory.
const PIECES_MAX: u64 = 1 << 26;
const ITEMS_MAX: u64 = 1 << 56;

pub(super) struct Array<'a> {
    pub field: &'a FieldDescription,
    partitions: &'a [u32],
    pub folder: PathBuf,
    /// Where the lengths of its lists are.
    pub counts_folder: PathBuf,
}

/// How an [`Array`] is divided.
pub(super) struct Geometry {
    pieces: Blocks,
    chunks: Blocks,
    /// Of the whole Zarr array.
    pub shape: Vec<u64>,
    pub chunk_shape: Vec<u64>,
    cell_bytes: usize,
}

impl<'a> Array<'a> {
    pub fn new(export: &Path, description: &'a Description, index: usize) -> Self {
        let name = metadata::array_name(description, index);
        Self {
            field: &description.fields[index],
            partitions: &description.graph.partitions,
            counts_folder: export.join(metadata::counts_name(description, &name)),
            folder: export.join(name),
        }
    }

    /// Whether a job could have declared this field.
    pub fn is_sound(field: &FieldDescription) -> bool {
        let product = |lengths: &mut dyn Iterator<Item = u64>| lengths.fold(1, u64::saturating_mul);
        let splits = |(axis, &len): (&AxisDescription, &u64)| axis.cells(len) >= axis.tiles.into();
        let axes = field.split_axes();
        (field.layout == LayoutDescription::Tiled) != field.tiles.is_empty()
            && axes.len() <= field.shape.len()
            && axes.iter().zip(&field.shape).all(splits)
            && axes.iter().map(|axis| axis.tiles).filter(|&tiles| tiles > 0).eq(field.tiles.clone())
            && product(&mut field.tiles.iter().map(|&tiles| tiles.into())) <= PIECES_MAX
            && product(&mut field.shape.iter().map(|&len| len.max(1))) <= ITEMS_MAX
    }

    pub fn is_list(field: &FieldDescription) -> bool {
        matches!(field.layout, LayoutDescription::List | LayoutDescription::Messages)
    }

    /// Whether its pieces must be staged, and then assembled into chunks.
    pub fn needs_assembly(field: &FieldDescription) -> bool {
        let is_uneven = |(axis, &len): (&AxisDescription, &u64)| {
            axis.cells(len) != len || len % u64::from(axis.tiles.max(1)) != 0
        };
        let axes = field.split_axes();
        field.is_stored && (Self::is_list(field) || axes.iter().zip(&field.shape).any(is_uneven))
    }

    pub fn staging_folder(&self) -> PathBuf {
        self.folder.join("staged")
    }

    /// Its geometry in a whole export.
    pub fn geometry(&self) -> Result<Geometry> {
        if !(Self::is_list(self.field) && self.field.is_stored) || self.partitions.is_empty() {
            return Ok(self.geometry_with(&vec![0; self.partitions.len()]));
        }
        let path = self.counts_folder.join("c.0");
        let bytes = read_checked(&path)?;
        let counts: Vec<_> = bytes.as_chunks().0.iter().map(|&it| u64::from_le_bytes(it)).collect();
        match counts.len() == self.partitions.len() && counts.iter().all(|&n| n < 1 << 36) {
            true => Ok(self.geometry_with(&counts)),
            false => Err(damaged(&path, "it does not have a length for each partition")),
        }
    }

    /// The length of each partition's list, from the staged pieces.
    pub fn staged_counts(&self) -> Result<Vec<u64>> {
        let count = |index: usize| match Self::is_list(self.field) && self.field.is_stored {
            true => data_length(&self.piece_path(&[index as i64]))
                .map(|bytes| bytes / self.field.item_bytes() as u64),
            false => Ok(0),
        };
        (0..self.partitions.len()).map(count).collect()
    }

    /// `counts` matters only for lists.
    pub fn geometry_with(&self, counts: &[u64]) -> Geometry {
        let FieldDescription { layout, shape, .. } = self.field;
        let (pieces, shape, split): (Vec<Vec<u64>>, _, Vec<u64>) = match layout {
            LayoutDescription::Tiled => {
                let axes = || self.field.split_axes().into_iter().zip(shape);
                // A shared face goes with the later tile, and ghost cells with the first and last.
                let bounds = |(axis, &len): (AxisDescription, &u64)| {
                    let inner = (1..axis.tiles).map(|nth| axis.interior(len, nth).start);
                    [0].into_iter().chain(inner).chain([len]).collect()
                };
                let chunk = |(axis, len): (AxisDescription, &u64)| {
                    len.div_ceil(axis.tiles.max(1).into()).max(1)
                };
                let split = axes().map(chunk).collect();
                (axes().map(bounds).collect(), shape.clone(), split)
            }
            LayoutDescription::Array => {
                let count = self.partitions.len() as u64;
                (vec![(0..=count).collect()], [&[count], &shape[..]].concat(), vec![1])
            }
            LayoutDescription::List | LayoutDescription::Messages => {
                let mut bounds = vec![0];
                counts.iter().for_each(|count| bounds.push(bounds[bounds.len() - 1] + count));
                let total = bounds[counts.len()];
                (vec![bounds], vec![total], vec![total.clamp(1, LIST_CHUNK_ITEMS)])
            }
        };
        let signed = |bounds: Vec<u64>| bounds.into_iter().map(|bound| bound as i64).collect();
        let regular = |(&len, cells): (&u64, &u64)| {
            signed((0..=cells.div_ceil(len)).map(|chunk| chunk * len).collect())
        };
        let cell = &shape[split.len()..];
        Geometry {
            chunks: Blocks(split.iter().zip(&shape).map(regular).collect()),
            pieces: Blocks(pieces.into_iter().map(signed).collect()),
            cell_bytes: cell.iter().product::<u64>() as usize * self.field.item_bytes(),
            chunk_shape: split.iter().chain(cell).map(|&len| len.max(1)).collect(),
            shape,
        }
    }

    /// Writes a partition's piece, which comes with its margins.
    pub fn write_piece(
        &self,
        geometry: &Geometry,
        partition: PartitionId,
        stored: &[u8],
    ) -> Result<()> {
        let Some(piece) = self.piece_of(geometry, partition) else { return Ok(()) };
        let path = match Self::needs_assembly(self.field) {
            true => self.piece_path(&piece),
            false => self.chunk_path(geometry, &piece),
        };
        if self.field.layout != LayoutDescription::Tiled {
            return write_checked(&path, stored);
        }
        let region = geometry.pieces.region(&piece);
        let stored_span = |((axis, &len), &nth): ((&AxisDescription, &u64), &i64)| {
            let margin = if axis.tiles > 0 { self.field.halo.into() } else { 0 };
            let interior = axis.interior(len, nth as u32);
            interior.start as i64 - margin..interior.end as i64 + margin
        };
        let axes = self.field.split_axes();
        let with_margins =
            axes.iter().zip(&self.field.shape).zip(&piece).map(stored_span).collect();
        if stored.len() != cells(&with_margins) * geometry.cell_bytes {
            return Err(unusable(&path, "the checkpoint has a tile of another size"));
        }
        let mut interior = vec![0; cells(&region) * geometry.cell_bytes];
        copy(&region, (stored, &with_margins), (&mut interior, &region), geometry.cell_bytes);
        write_checked(&path, &interior)
    }

    /// Makes the names of the pieces that were written durable.
    pub fn sync_pieces(&self) -> Result<()> {
        let is_staged = Self::needs_assembly(self.field);
        sync_folder(&if is_staged { self.staging_folder() } else { self.folder.clone() })
    }

    /// Makes every `shares`th chunk from the staged pieces, beginning with number `share`.
    pub fn assemble(&self, share: usize, shares: usize) -> Result<()> {
        let geometry = self.geometry_with(&self.staged_counts()?);
        let fill = metadata::fill_item(self.field);
        for chunk in self.stored_chunks(&geometry).skip(share).step_by(shares.max(1)) {
            let region = geometry.chunks.region(&chunk);
            let mut data = fill.repeat(cells(&region) * geometry.cell_bytes / fill.len());
            for piece in self.pieces_in(&geometry, &region) {
                let from = (&*self.piece_path(&piece), &geometry.pieces.region(&piece));
                read_into(from, &region, (&mut data, &region), geometry.cell_bytes)?;
            }
            write_checked(&self.chunk_path(&geometry, &chunk), &data)?;
        }
        sync_folder(&self.folder)
    }

    /// Checks that every chunk with data is there, at its full length.
    pub fn check(&self) -> Result<()> {
        let geometry = self.geometry()?;
        self.stored_chunks(&geometry).try_for_each(|chunk| {
            let bytes = cells(&geometry.chunks.region(&chunk)) * geometry.cell_bytes;
            check_length(&self.chunk_path(&geometry, &chunk), bytes as u64)
        })
    }

    /// Reads the cells of `wanted` into a buffer that covers `region`. Cells that lay in no
    /// partition of the exported job are left as they are.
    pub fn read(
        &self,
        geometry: &Geometry,
        wanted: &Region,
        (out, region): (&mut [u8], &Region),
    ) -> Result<()> {
        for chunk in geometry.chunks.covering(wanted) {
            let covered = geometry.chunks.region(&chunk);
            let overlap = intersection(wanted, &covered);
            let mut pieces = self.pieces_in(geometry, &overlap).peekable();
            if pieces.peek().is_none() {
                continue;
            }
            let data =
                read_block(&self.chunk_path(geometry, &chunk), &covered, geometry.cell_bytes)?;
            for piece in pieces {
                let part = intersection(&overlap, &geometry.pieces.region(&piece));
                copy(&part, (&data, &covered), (out, region), geometry.cell_bytes);
            }
        }
        Ok(())
    }

    /// The cells that a partition had, and their size in bytes, if it was in the exported job.
    pub fn region_of(
        &self,
        geometry: &Geometry,
        partition: PartitionId,
    ) -> Option<(Region, usize)> {
        let region = geometry.pieces.region(&self.piece_of(geometry, partition)?);
        let bytes = cells(&region) * geometry.cell_bytes;
        Some((region, bytes))
    }

    fn piece_of(&self, geometry: &Geometry, partition: PartitionId) -> Option<Vec<i64>> {
        let rank = self.partitions.binary_search(&partition.0).ok()?;
        if self.field.layout != LayoutDescription::Tiled {
            return Some(vec![rank as i64]);
        }
        let (grid, mut index) = (geometry.pieces.grid(), i64::from(partition.0));
        let mut tile = vec![0; grid.len()];
        for (coordinate, range) in tile.iter_mut().zip(&grid).rev() {
            (*coordinate, index) = (index % range.end, index / range.end);
        }
        (index == 0).then_some(tile)
    }

    /// The pieces with cells in `region`. Land has none.
    fn pieces_in(&self, geometry: &Geometry, region: &Region) -> impl Iterator<Item = Vec<i64>> {
        let grid = geometry.pieces.grid();
        geometry.pieces.covering(region).filter(move |piece| {
            self.field.layout != LayoutDescription::Tiled
                || self.partitions.binary_search(&(index_in(&grid, piece) as u32)).is_ok()
        })
    }

    fn stored_chunks(&self, geometry: &Geometry) -> impl Iterator<Item = Vec<i64>> {
        let has_data = self.field.is_stored && geometry.cell_bytes > 0;
        points(geometry.chunks.grid()).filter(move |chunk| {
            has_data && self.pieces_in(geometry, &geometry.chunks.region(chunk)).next().is_some()
        })
    }

    fn piece_path(&self, piece: &[i64]) -> PathBuf {
        self.staging_folder().join(key(piece, piece.len()))
    }

    fn chunk_path(&self, geometry: &Geometry, chunk: &[i64]) -> PathBuf {
        self.folder.join(key(chunk, geometry.shape.len()))
    }
}

/// Zarr's name for a chunk. Its coordinate is zero along the axes that are not split.
fn key(block: &[i64], axes: usize) -> String {
    let coordinates = block.iter().chain(std::iter::repeat(&0)).take(axes);
    coordinates.fold("c".to_owned(), |key, coordinate| format!("{key}.{coordinate}"))
}

fn read_block(path: &Path, region: &Region, cell_bytes: usize) -> Result<Vec<u8>> {
    let data = read_checked(path)?;
    match data.len() == cells(region) * cell_bytes {
        true => Ok(data),
        false => Err(damaged(path, "it has the wrong length")),
    }
}

fn read_into(
    (path, covered): (&Path, &Region),
    wanted: &Region,
    to: (&mut [u8], &Region),
    cell_bytes: usize,
) -> Result<()> {
    let data = read_block(path, covered, cell_bytes)?;
    copy(&intersection(wanted, covered), (&data, covered), to, cell_bytes);
    Ok(())
}
