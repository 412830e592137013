//! Finds the NaNs and infinities in a task's fields. Nothing here runs for a healthy task, unless
//! its job is being debugged.

use crate::{Dtype, FieldId, Layout, Task};

impl Task<'_> {
    /// Says where `field`, stored as `now`, is first NaN or infinite at sea. If `before` is given,
    /// only items that were finite in it count.
    pub fn first_non_finite(
        &self,
        field: FieldId,
        now: &[u8],
        before: Option<&[u8]>,
    ) -> Option<String> {
        let dtype = self.schema.field(field).layout.dtype()?;
        // Most fields have none even in their margins and on land, and so need not be copied.
        non_finite(dtype, now).first()?;
        let mut found = non_finite(dtype, &self.contents(field, now));
        let old = before.map_or(Vec::new(), |it| non_finite(dtype, &self.contents(field, it)));
        found.retain(|(item, _)| old.binary_search_by_key(item, |it| it.0).is_err());
        let (&(first, number), name) = (found.first()?, &self.schema.field(field).name);
        let others = match found.len() - 1 {
            0 => String::new(),
            more => format!(", and is not finite at {more} more of the task's items"),
        };
        Some(format!("`{name}` is {number} at [{}]{others}", self.index(field, first)))
    }

    /// The index of the nth item of the [contents](Self::contents): in the global array if the field
    /// is tiled, and with the names of its axes if they have any.
    fn index(&self, id: FieldId, nth: usize) -> String {
        let field = self.schema.field(id);
        let spans: Vec<_> = match (&field.layout, self.tile(id)) {
            (Layout::Tiled(tiled), Some(tile)) => tiled.spans(&tile).collect(),
            (Layout::Array { shape, .. }, _) => shape.iter().map(|&len| 0..len as usize).collect(),
            (Layout::Meshed(meshed), _) => {
                let items = meshed.shape[1..].iter().product::<u64>() as usize;
                return format!("item {} of the part's row {}", nth % items, nth / items);
            }
            _ => return nth.to_string(),
        };
        let (mut index, mut rest) = (vec![String::new(); spans.len()], nth);
        for (axis, span) in spans.iter().enumerate().rev() {
            let name = field.dims.get(axis).map_or(String::new(), |name| format!("{name}="));
            index[axis] = format!("{name}{}", span.start + rest % span.len());
            rest /= span.len();
        }
        index.join(", ")
    }
}

/// The position and the value of each item that is NaN or infinite.
fn non_finite(dtype: Dtype, items: &[u8]) -> Vec<(usize, f64)> {
    fn among(numbers: impl Iterator<Item = f64>) -> Vec<(usize, f64)> {
        numbers.enumerate().filter(|(_, number)| !number.is_finite()).collect()
    }
    match dtype {
        Dtype::F64 => among(items.as_chunks().0.iter().map(|it| f64::from_ne_bytes(*it))),
        Dtype::F32 => among(items.as_chunks().0.iter().map(|it| f32::from_ne_bytes(*it).into())),
        _ => Vec::new(),
    }
}
