//! One field of an export, as a Zarr array.
//!
//! A field is divided into *pieces*, one for each partition, and a Zarr array into *chunks* of one
//! size. Where the two agree, each piece is written as a chunk. Otherwise (uneven tiles, and lists)
//! the pieces are staged in files of their own, and the chunks are assembled from those.
//!
//! A tiled field keeps its global shape. An array gains a leading axis of partitions. The lists of
//! all partitions are joined end to end, and a second array has their lengths. So are the rows of a
//! mesh, whose table of numbers says which row each is.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};

use stencil_model::{Buffer, PartitionId};
use stencil_protocol::export::{AxisDescription, Description, FieldDescription, LayoutDescription};
use stencil_zarr::{self as zarr, Region};

use super::blocks::Blocks;
use super::checksums::Checksums;
use super::files::{check_length, data_length, mismatch, read, sync_folder, write_checked_with};
use super::names::{array_name, counts_name};
use super::stream::{Stream, slabs};
use super::{Result, damaged, unusable};

/// How many items of joined lists make a chunk.
const LIST_CHUNK_ITEMS: u64 = 1 << 20;
/// Limits that keep a forged description from exhausting memory.
const PIECES_MAX: u64 = 1 << 26;
const ITEMS_MAX: u64 = 1 << 56;

pub(super) struct Array<'a> {
    pub field: &'a FieldDescription,
    pub partitions: &'a [u32],
    pub folder: PathBuf,
    /// Where the lengths of its lists are.
    pub counts_folder: PathBuf,
    /// If set, each file that is read must be listed there.
    pub checksums: Option<&'a Checksums>,
}

/// How an [`Array`] is divided.
pub(super) struct Geometry {
    pieces: Blocks,
    pub zarr: zarr::Array,
}

impl<'a> Array<'a> {
    pub fn new(export: &Path, description: &'a Description, index: usize) -> Self {
        let name = array_name(description, index);
        Self {
            field: &description.fields[index],
            partitions: &description.graph.partitions,
            counts_folder: export.join(counts_name(description, &name)),
            folder: export.join(name),
            checksums: None,
        }
    }

    /// Whether a job could have declared this field.
    pub fn is_sound(field: &FieldDescription) -> bool {
        let product = |lengths: &mut dyn Iterator<Item = u64>| lengths.fold(1, u64::saturating_mul);
        let splits = |(axis, &len): (&AxisDescription, &u64)| axis.cells(len) >= axis.tiles.into();
        let axes = field.split_axes();
        let mut tiles = field.tiles.iter().map(|&tiles| u64::from(tiles));
        let is_divided = if field.is_meshed() {
            field.shape.first().is_some_and(|&rows| rows > 0 && rows == tiles.sum::<u64>())
        } else {
            (field.layout == LayoutDescription::Tiled) != field.tiles.is_empty()
                && axes.len() <= field.shape.len()
                && axes.iter().zip(&field.shape).all(splits)
                && axes
                    .iter()
                    .map(|axis| axis.tiles)
                    .filter(|&tiles| tiles > 0)
                    .eq(field.tiles.clone())
                && product(&mut tiles) <= PIECES_MAX
        };
        is_divided && product(&mut field.shape.iter().map(|&len| len.max(1))) <= ITEMS_MAX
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
        let is_joined = Self::is_list(field) || field.is_meshed();
        field.is_stored && (is_joined || axes.iter().zip(&field.shape).any(is_uneven))
    }

    pub fn staging_folder(&self) -> PathBuf {
        self.folder.join("staged")
    }

    /// Its geometry in a whole export.
    pub fn geometry(&self) -> Result<Geometry> {
        let Some((zarr, path)) = self.counts() else {
            return self.geometry_with(&vec![0; self.partitions.len()]);
        };
        let bytes = read_chunk(&zarr, &path)?;
        self.checksums.map_or(Ok(()), |all| all.admit(&path, crc32c::crc32c(&bytes)))?;
        let counts: Vec<_> = bytes.as_chunks().0.iter().map(|&it| u64::from_le_bytes(it)).collect();
        match counts.iter().all(|&count| count < 1 << 36) {
            true => self.geometry_with(&counts),
            false => Err(damaged(&path, "it has an impossible length")),
        }
    }

    /// The array with the lengths of its lists, and that one's file, if it stores any lists.
    fn counts(&self) -> Option<(zarr::Array, PathBuf)> {
        (Self::is_list(self.field) && self.field.is_stored && !self.partitions.is_empty())
            .then(|| by_partition(&self.counts_folder, self.partitions.len()))
    }

    /// The length of each partition's list, from the staged pieces.
    pub fn staged_counts(&self) -> Result<Vec<u64>> {
        let count = |index: usize| match Self::is_list(self.field) && self.field.is_stored {
            true => data_length(&self.piece_path(&[index as u64]))
                .map(|bytes| bytes / self.field.item_bytes() as u64),
            false => Ok(0),
        };
        (0..self.partitions.len()).map(count).collect()
    }

    /// `counts` matters only for lists.
    pub fn geometry_with(&self, counts: &[u64]) -> Result<Geometry> {
        let FieldDescription { layout, shape, .. } = self.field;
        let (mut pieces, shape, mut chunk_shape): (Vec<Vec<u64>>, _, Vec<u64>) = match layout {
            LayoutDescription::Tiled => {
                let axes = || self.field.split_axes().into_iter().zip(shape);
                // Ghost cells go with the first and last tiles.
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
            LayoutDescription::Meshed { .. } => {
                let bounds = joined(self.field.tiles.iter().map(|&rows| rows.into()));
                (vec![bounds], shape.clone(), vec![self.chunk_rows()])
            }
            LayoutDescription::Array => {
                let count = self.partitions.len() as u64;
                (vec![(0..=count).collect()], [&[count], &shape[..]].concat(), vec![1])
            }
            LayoutDescription::List | LayoutDescription::Messages => {
                let bounds = joined(counts.iter().copied());
                let total = bounds[counts.len()];
                (vec![bounds], vec![total], vec![total.clamp(1, LIST_CHUNK_ITEMS)])
            }
        };
        for &len in &shape[pieces.len()..] {
            pieces.push(vec![0, len]);
            chunk_shape.push(len.max(1));
        }
        let (dtype, fills_with_zero) = (self.field.dtype.clone(), !self.field.is_stored);
        let described = zarr::Description { shape, chunk_shape, dtype, fills_with_zero, ..flat() };
        let zarr = zarr::Array::new(described).map_err(|why| damaged(&self.folder, why))?;
        // Both tiles have a face that they share, since either may be missing. The later one's stands.
        let shared = self.axes().map(|(axis, _)| axis.is_staggered && self.field.has_all_faces);
        let shared = shared.map(u64::from).chain(std::iter::repeat(0));
        Ok(Geometry { pieces: Blocks::new(pieces.into_iter().zip(shared)), zarr })
    }

    /// How many rows of a mesh make a chunk: as many as a part has on average.
    pub fn chunk_rows(&self) -> u64 {
        self.field.shape[0].div_ceil(self.field.tiles.len() as u64)
    }

    /// Writes a partition's piece, which comes with its margins.
    pub fn write_piece(
        &self,
        geometry: &Geometry,
        partition: PartitionId,
        mut stored: Stream,
    ) -> Result<()> {
        let Some(piece) = self.piece_of(geometry, partition) else { return Ok(()) };
        let (region, item_bytes) = (geometry.pieces.region(&piece), self.field.item_bytes());
        let (wanted, whole) = if self.field.layout == LayoutDescription::Tiled {
            let interiors =
                self.axes().zip(&piece).map(|((axis, len), &nth)| axis.interior(len, nth as u32));
            let margins = self.margins(self.field.halo);
            let padded = Padded::new(interiors, &margins);
            (padded.shifted(&region), padded.covered)
        } else if Self::is_list(self.field) {
            let all = Region::new_with_shape(vec![stored.len / item_bytes as u64]);
            (all.clone(), all)
        } else if self.field.is_meshed() {
            // The rows of its halo follow its own, and are left unread.
            stored.len = stored.len.min(self.bytes_in(&region) as u64);
            (region.clone(), region)
        } else {
            (region.clone(), region)
        };
        if stored.len != self.bytes_in(&whole) as u64 {
            return Err(unusable(&self.folder, "the checkpoint has a piece of another size"));
        }
        let path = match Self::needs_assembly(self.field) {
            true => self.piece_path(&piece),
            false if wanted.is_empty() => return Ok(()),
            false => self.chunk_path(geometry, &piece),
        };
        write_checked_with(&path, |write| {
            for slab in slabs(&wanted, item_bytes) {
                write(&stored.read(&slab, &whole, item_bytes)?)?;
            }
            stored.finish()
        })
    }

    /// Makes the names of the pieces that were written durable.
    pub fn sync_pieces(&self) -> Result<()> {
        let is_staged = Self::needs_assembly(self.field);
        sync_folder(&if is_staged { self.staging_folder() } else { self.folder.clone() })
    }

    /// Makes every `shares`th chunk from the staged pieces, beginning with number `share`.
    pub fn assemble(&self, share: usize, shares: usize) -> Result<()> {
        let geometry = self.geometry_with(&self.staged_counts()?)?;
        for (chunk, region) in self.stored_chunks(&geometry).skip(share).step_by(shares.max(1)) {
            let mut begun = BTreeMap::new();
            write_checked_with(&self.chunk_path(&geometry, &chunk), |write| {
                slabs(&region, self.field.item_bytes()).try_for_each(|slab| {
                    write(&self.gather(&geometry, &slab, &region, &mut begun)?)
                })
            })?;
        }
        sync_folder(&self.folder)
    }

    /// The items of the next slab of `chunk`. `begun` has the staged pieces that later ones need too.
    fn gather(
        &self,
        geometry: &Geometry,
        slab: &Region,
        chunk: &Region,
        begun: &mut BTreeMap<Vec<u64>, Stream<'static>>,
    ) -> Result<Vec<u8>> {
        let mut items = geometry.zarr.fill_item().repeat(slab.num_elements_usize());
        for piece in self.pieces_in(geometry, slab) {
            let whole = geometry.pieces.region(&piece);
            let part = zarr::overlap(slab, &whole);
            if part.is_empty() {
                continue;
            }
            let open =
                || Stream::of_file(&self.piece_path(&piece), self.bytes_in(&whole) as u64, None);
            let mut staged = begun.remove(&piece).map_or_else(open, Ok)?;
            let found = staged.read(&part, &whole, self.field.item_bytes())?;
            geometry.zarr.copy(&part, (&found, &part), (&mut items, slab));
            match part.end_exc() == zarr::overlap(chunk, &whole).end_exc() {
                true => staged.finish()?,
                false => drop(begun.insert(piece, staged)),
            }
        }
        Ok(items)
    }

    /// Checks that every chunk with data is there, at its full length. Returns all the files that a resume reads.
    pub fn check(&self) -> Result<Vec<PathBuf>> {
        let geometry = self.geometry()?;
        let chunks = self.stored_chunks(&geometry).map(|(chunk, region)| {
            let path = self.chunk_path(&geometry, &chunk);
            check_length(&path, self.bytes_in(&region) as u64).map(|()| path)
        });
        self.counts().map(|(_, path)| Ok(path)).into_iter().chain(chunks).collect()
    }

    /// Reads the items of `wanted` into a buffer that has the layout `padded`. Items that lay in no
    /// partition of the exported job are left as they are.
    pub fn read(
        &self,
        geometry: &Geometry,
        wanted: &Region,
        out: &mut [u8],
        padded: &Padded,
    ) -> Result<()> {
        for (chunk, covered) in geometry.zarr.chunks_in(wanted) {
            let overlap = zarr::overlap(wanted, &covered);
            if self.pieces_in(geometry, &overlap).next().is_none() {
                continue;
            }
            let (path, item_bytes) = (self.chunk_path(geometry, &chunk), self.field.item_bytes());
            let mut file = Stream::of_file(&path, self.bytes_in(&covered) as u64, self.checksums)?;
            for slab in slabs(&overlap, item_bytes) {
                let items = file.read(&slab, &covered, item_bytes)?;
                for piece in self.pieces_in(geometry, &slab) {
                    let part =
                        padded.shifted(&zarr::overlap(&slab, &geometry.pieces.region(&piece)));
                    geometry.zarr.copy(
                        &part,
                        (&items, &padded.shifted(&slab)),
                        (out, &padded.covered),
                    );
                }
            }
            file.finish()?;
        }
        Ok(())
    }

    /// The items of `region`.
    pub fn read_region(&self, geometry: &Geometry, region: &Region) -> Result<Buffer> {
        let mut items = Buffer::zeroed(self.bytes_in(region));
        let margins = vec![0; region.dimensionality()];
        let padded = Padded::new(region.to_ranges().into_iter(), &margins);
        self.read(geometry, region, &mut items, &padded).map(|()| items)
    }

    /// The items that a partition had, if it was in the exported job.
    pub fn region_of(&self, geometry: &Geometry, partition: PartitionId) -> Option<Region> {
        Some(geometry.pieces.region(&self.piece_of(geometry, partition)?))
    }

    pub fn bytes_in(&self, region: &Region) -> usize {
        region.num_elements_usize() * self.field.item_bytes()
    }

    /// How each axis of a tiled field was split, and its length.
    pub fn axes(&self) -> impl Iterator<Item = (AxisDescription, u64)> {
        let axes = self.field.split_axes().into_iter().chain(std::iter::repeat(Default::default()));
        axes.zip(self.field.shape.iter().copied())
    }

    /// The margin on each axis of a tile whose halos have this depth.
    pub fn margins(&self, halo: u32) -> Vec<u64> {
        self.axes().map(|(axis, _)| if axis.tiles > 0 { halo.into() } else { 0 }).collect()
    }

    fn piece_of(&self, geometry: &Geometry, partition: PartitionId) -> Option<Vec<u64>> {
        let rank = self.partitions.binary_search(&partition.0).ok()?;
        let is_tiled = self.field.layout == LayoutDescription::Tiled;
        let number = if is_tiled { partition.0.into() } else { rank as u64 };
        zarr::unravel_index(number, &geometry.pieces.counts()).map(|piece| piece.to_vec())
    }

    /// The pieces with items in `region`. Land has none.
    fn pieces_in(
        &self,
        geometry: &Geometry,
        region: &Region,
    ) -> impl Iterator<Item = Vec<u64>> + use<'_> {
        let counts = geometry.pieces.counts();
        geometry.pieces.covering(region).filter(move |piece| {
            let tile = zarr::ravel_indices(piece, &counts).unwrap_or(u64::MAX) as u32;
            self.field.layout != LayoutDescription::Tiled
                || self.partitions.binary_search(&tile).is_ok()
        })
    }

    fn stored_chunks(&self, geometry: &Geometry) -> impl Iterator<Item = (Vec<u64>, Region)> {
        let all = Region::new_with_shape(geometry.zarr.shape().to_vec());
        geometry.zarr.chunks_in(&all).filter(|(_, region)| {
            self.field.is_stored && self.pieces_in(geometry, region).next().is_some()
        })
    }

    fn piece_path(&self, piece: &[u64]) -> PathBuf {
        self.staging_folder().join(Vec::from_iter(piece.iter().map(u64::to_string)).join("."))
    }

    fn chunk_path(&self, geometry: &Geometry, chunk: &[u64]) -> PathBuf {
        self.folder.join(geometry.zarr.key(chunk))
    }
}

/// Where a buffer with margins lies in its array. A margin may begin below zero, so all indices are
/// shifted by its depth.
pub(super) struct Padded<'a> {
    margins: &'a [u64],
    covered: Region,
}

impl<'a> Padded<'a> {
    pub fn new(interior: impl Iterator<Item = Range<u64>>, margins: &'a [u64]) -> Self {
        let spans = interior.zip(margins).map(|(span, margin)| span.start..span.end + 2 * margin);
        Self { margins, covered: spans.into() }
    }

    fn shifted(&self, region: &Region) -> Region {
        region.offset(self.margins).expect("it has a margin for each axis")
    }
}

/// Where each of some runs begins if they are joined end to end, and then where the last one ends.
fn joined(lengths: impl Iterator<Item = u64>) -> Vec<u64> {
    let mut bounds = vec![0];
    lengths.for_each(|length| bounds.push(bounds[bounds.len() - 1] + length));
    bounds
}

fn flat() -> zarr::Description {
    zarr::Description { is_flat: true, ..zarr::Description::default() }
}

/// The array in `folder` that has an integer for each of so many partitions, and its only file.
pub(super) fn by_partition(folder: &Path, count: usize) -> (zarr::Array, PathBuf) {
    let (shape, chunk_shape) = (vec![count as u64], vec![count.max(1) as u64]);
    let described = zarr::Description { shape, chunk_shape, dtype: "int64".into(), ..flat() };
    let zarr = zarr::Array::new(described).expect("Zarr can hold any row of integers");
    let path = folder.join(zarr.key(&[0]));
    (zarr, path)
}

fn read_chunk(zarr: &zarr::Array, path: &Path) -> Result<Vec<u8>> {
    zarr.decode(read(path)?).map_err(|_| mismatch(path))
}
