//! The Zarr metadata of an export. It is for other programs: Stencil reads only the description.

use std::collections::BTreeMap;
use std::path::Path;

use serde_json::{Map, Value, json};
use stencil_protocol::export::{Description, FieldDescription, LayoutDescription};

use super::arrays::{Array, by_partition};
use super::files::{FORMAT, GROUP, sync_folder, write_whole};
use super::meshed::numbers_of;
use super::names::{array_name, counts_name, unused};
use super::{Result, unusable};

/// Names axes so that one name never stands for two lengths, which xarray refuses.
struct Dimensions<'a> {
    description: &'a Description,
    lengths: BTreeMap<String, u64>,
}

impl Dimensions<'_> {
    fn name(&mut self, wanted: &str, length: u64) -> String {
        let mut name = unused(self.description, wanted.to_owned());
        while *self.lengths.entry(name.clone()).or_insert(length) != length {
            name = unused(self.description, name + "_");
        }
        name
    }

    fn of(&mut self, field: &FieldDescription, array: &str, shape: &[u64]) -> Vec<String> {
        let mut wanted: Vec<String> = match field.layout {
            LayoutDescription::Tiled if field.dims.len() == shape.len() => {
                let mut names = field.dims.clone();
                let padded = names.iter_mut().zip(&field.axes).filter(|(_, axis)| axis.ghosts > 0);
                padded.for_each(|(name, _)| name.push_str("_padded"));
                names
            }
            LayoutDescription::Tiled => {
                let names = ["u", "v", "w", "z", "y", "x"];
                let names = &names[names.len().saturating_sub(field.tiles.len())..];
                names.iter().map(|&name| name.into()).collect()
            }
            LayoutDescription::Meshed { .. } => {
                field.dims.iter().take(shape.len()).cloned().collect()
            }
            LayoutDescription::Array => vec!["partition".into()],
            LayoutDescription::List | LayoutDescription::Messages => vec![format!("{array}_item")],
        };
        wanted.extend((0..shape.len() - wanted.len()).map(|axis| format!("{array}_{axis}")));
        wanted.iter().zip(shape).map(|(name, &length)| self.name(name, length)).collect()
    }
}

/// Writes the metadata of every array, the lengths of lists, and the group's own metadata.
pub(super) fn write(export: &Path, description: &Description) -> Result<()> {
    let partitions = &description.graph.partitions;
    let count = partitions.len() as u64;
    let mut dimensions =
        Dimensions { description, lengths: BTreeMap::from([("partition".into(), count)]) };
    let mut arrays = Map::new();
    let write_by_partition = |folder: &Path, items: &[u64], attributes: Value| {
        super::modes::make_folders(folder, None).map_err(|why| unusable(folder, why))?;
        let (zarr, path) = by_partition(folder, items.len());
        let bytes: Vec<_> = items.iter().flat_map(|item| item.to_le_bytes()).collect();
        if !items.is_empty() {
            write_whole(&path, &[&zarr.encode(&bytes).map_err(|why| unusable(&path, why))?])?;
        }
        Result::<_>::Ok(zarr.metadata(&["partition".into()], attributes))
    };
    let ids: Vec<_> = partitions.iter().map(|&partition| partition.into()).collect();
    arrays.insert(
        "partition".into(),
        write_by_partition(&export.join("partition"), &ids, json!({}))?,
    );
    for (index, field) in description.fields.iter().enumerate() {
        let (name, data) = (array_name(description, index), Array::new(export, description, index));
        let counts = data.staged_counts()?;
        let zarr = data.geometry_with(&counts)?.zarr;
        let names = dimensions.of(field, &name, zarr.shape());
        if Array::is_list(field) {
            // This is the contiguous ragged array of the CF conventions.
            let attributes = json!({ "sample_dimension": names[0] });
            let counts = write_by_partition(&data.counts_folder, &counts, attributes)?;
            arrays.insert(counts_name(description, &name), counts);
        }
        let mut attributes = json!({ "stencil_field": field.name, "stencil_layout": field.layout });
        if let Some(numbers) = numbers_of(description, field) {
            attributes["stencil_layout"] = "meshed".into();
            attributes["stencil_numbers"] = array_name(description, numbers).into();
        }
        arrays.insert(name, zarr.metadata(&names, attributes));
    }
    for (name, metadata) in &arrays {
        write_whole(&export.join(name).join("zarr.json"), &[metadata.to_string().as_bytes()])?;
        sync_folder(&export.join(name))?;
    }
    let attributes = json!({
        "job": description.job,
        "iteration": description.iteration,
        "inside_iteration": description.inside_iteration,
        "stencil_export_format": FORMAT,
    });
    let group = stencil_zarr::group(attributes, arrays);
    write_whole(&export.join(GROUP), &[group.to_string().as_bytes()])
}
