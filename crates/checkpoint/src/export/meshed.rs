//! Reads a mesh's rows by their global numbers, since the exported job may have had other parts.

use stencil_protocol::export::{Description, FieldDescription, LayoutDescription};
use stencil_zarr::Region;

use super::arrays::{Array, Geometry};
use super::{Result, damaged};

/// If `field` is on a mesh, the place of the field that numbers its rows.
pub(super) fn numbers_of(description: &Description, field: &FieldDescription) -> Option<usize> {
    let LayoutDescription::Meshed { numbers, .. } = field.layout else { return None };
    Some(numbers as usize).filter(|&at| description.fields.get(at).is_some_and(|it| it.is_meshed()))
}

/// Where each row of a mesh lies in an export's arrays, by its global number.
pub(super) struct Places(Vec<u32>);

impl Places {
    /// Reads the exported table of `numbers`.
    pub fn read(numbers: &Array) -> Result<Self> {
        let all = Region::new_with_shape(numbers.field.shape.clone());
        let items = numbers.read_region(&numbers.geometry()?, &all)?;
        let (items, _) = items.as_chunks();
        let mut places = vec![u32::MAX; items.len()];
        for (place, &number) in (0..).zip(items) {
            match places.get_mut(u32::from_le_bytes(number) as usize) {
                Some(unset @ &mut u32::MAX) => *unset = place,
                _ => return Err(damaged(&numbers.folder, "it does not number each row once")),
            }
        }
        Ok(Self(places))
    }

    /// Overwrites the first rows of `out` with those of `array` that have these `numbers`. It reads
    /// each chunk that has any of them once.
    pub fn load(
        &self,
        (array, geometry): (&Array, &Geometry),
        numbers: &[u32],
        out: &mut [u8],
    ) -> Result<()> {
        let shape = &array.field.shape;
        let place = |(row, &number): (usize, &u32)| {
            let place = u64::from(*self.0.get(number as usize)?);
            (place < shape[0]).then_some((place, row))
        };
        let wanted: Option<Vec<_>> = numbers.iter().enumerate().map(place).collect();
        let mut wanted = wanted.ok_or_else(|| damaged(&array.folder, "it lacks a row"))?;
        wanted.sort_unstable();
        let mut spans = Vec::from_iter(shape.iter().map(|&len| 0..len));
        let bytes = shape[1..].iter().product::<u64>() as usize * array.field.item_bytes();
        let chunk_rows = array.chunk_rows();
        for in_chunk in wanted.chunk_by(|a, b| a.0 / chunk_rows == b.0 / chunk_rows) {
            let first = in_chunk[0].0;
            spans[0] = first..in_chunk[in_chunk.len() - 1].0 + 1;
            let rows = array.read_region(geometry, &Region::new_with_ranges(&spans))?;
            for &(place, row) in in_chunk {
                let source = &rows[(place - first) as usize * bytes..][..bytes];
                out[row * bytes..][..bytes].copy_from_slice(source);
            }
        }
        Ok(())
    }
}
