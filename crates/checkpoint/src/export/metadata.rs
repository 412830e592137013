//! The Zarr metadata of an export. It is for other programs: Stencil reads only the description.

use std::collections::BTreeMap;
use std::path::Path;

use serde_json::{Value, json};
use stencil_protocol::export::{Description, FieldDescription, LayoutDescription};

use super::arrays::Array;
use super::files::{FORMAT, sync_folder, write_checked, write_whole};
use super::{Result, unusable};

/// Names that something other than a field has in an export's folder.
const RESERVED: [&str; 4] = ["partition", "stencil", "stencil.json", "zarr.json"];
const NAME_BYTES_MAX: usize = 200;

/// What the array of a field is called: the field's own name, if that suits a folder.
pub(super) fn array_name(description: &Description, index: usize) -> String {
    let name = &description.fields[index].name;
    let is_plain = |c: char| !c.is_control() && c != '/' && c != '\\';
    let is_fit = name.chars().all(is_plain)
        && (1..=NAME_BYTES_MAX).contains(&name.len())
        && !(name.starts_with('.') || name.starts_with("__") || RESERVED.contains(&&**name));
    if is_fit { name.clone() } else { unused(description, format!("field_{index}")) }
}

/// What the array with the lengths of a field's lists is called.
pub(super) fn counts_name(description: &Description, array: &str) -> String {
    unused(description, format!("{array}_count"))
}

/// `name`, lengthened until no field has it.
fn unused(description: &Description, mut name: String) -> String {
    while description.fields.iter().any(|field| field.name == name) {
        name.push('_');
    }
    name
}

/// What readers see where the export has no data: NaN for land, and otherwise zero.
pub(super) fn fill_item(field: &FieldDescription) -> Vec<u8> {
    match &*field.dtype {
        "float32" => f32::NAN.to_le_bytes().into(),
        "float64" => f64::NAN.to_le_bytes().into(),
        _ => vec![0; field.item_bytes()],
    }
}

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
    let mut arrays = BTreeMap::new();
    let by_partition = |folder: &Path, items: &[u64], attributes: Value| {
        std::fs::create_dir_all(folder).map_err(|why| unusable(folder, why))?;
        let bytes: Vec<_> = items.iter().flat_map(|item| item.to_le_bytes()).collect();
        write_checked(&folder.join("c.0"), &bytes)?;
        let shapes = [&[count][..], &[count.max(1)]];
        Ok(array(shapes, "int64", 0.into(), vec!["partition".into()], attributes))
    };
    let ids: Vec<_> = partitions.iter().map(|&partition| partition.into()).collect();
    let coordinate: Result<Value> = by_partition(&export.join("partition"), &ids, json!({}));
    arrays.insert("partition".to_owned(), coordinate?);
    for (index, field) in description.fields.iter().enumerate() {
        let (name, data) = (array_name(description, index), Array::new(export, description, index));
        let counts = data.staged_counts()?;
        let geometry = data.geometry_with(&counts);
        let names = dimensions.of(field, &name, &geometry.shape);
        if Array::is_list(field) {
            // This is the contiguous ragged array of the CF conventions.
            let attributes = json!({ "sample_dimension": names[0] });
            let counts = by_partition(&data.counts_folder, &counts, attributes)?;
            arrays.insert(counts_name(description, &name), counts);
        }
        let is_left_out = description.left_out.contains(&field.name);
        let fill = match &*field.dtype {
            "bool" => false.into(),
            "float32" | "float64" if field.is_stored || is_left_out => "NaN".into(),
            _ => 0.into(),
        };
        let attributes = json!({ "stencil_field": field.name, "stencil_layout": field.layout });
        let shapes = [&geometry.shape[..], &geometry.chunk_shape];
        arrays.insert(name, array(shapes, &field.dtype, fill, names, attributes));
    }
    for (name, metadata) in &arrays {
        write_whole(&export.join(name).join("zarr.json"), &[metadata.to_string().as_bytes()])?;
        sync_folder(&export.join(name))?;
    }
    let group = json!({
        "zarr_format": 3,
        "node_type": "group",
        "attributes": {
            "job": description.job,
            "iteration": description.iteration,
            "inside_iteration": description.inside_iteration,
            "left_out": description.left_out,
            "stencil_export_format": FORMAT,
        },
        "consolidated_metadata": { "kind": "inline", "must_understand": false, "metadata": arrays },
    });
    write_whole(&export.join("zarr.json"), &[group.to_string().as_bytes()])
}

fn array(
    [shape, chunk_shape]: [&[u64]; 2],
    dtype: &str,
    fill: Value,
    dimensions: Vec<String>,
    attributes: Value,
) -> Value {
    json!({
        "zarr_format": 3,
        "node_type": "array",
        "shape": shape,
        "data_type": dtype,
        "chunk_grid": { "name": "regular", "configuration": { "chunk_shape": chunk_shape } },
        "chunk_key_encoding": { "name": "default", "configuration": { "separator": "." } },
        "fill_value": fill,
        "codecs": [{ "name": "bytes", "configuration": { "endian": "little" } }, { "name": "crc32c" }],
        "dimension_names": dimensions,
        "attributes": attributes,
    })
}
