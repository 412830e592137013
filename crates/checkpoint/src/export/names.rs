//! What the arrays of an export are called.

use stencil_protocol::export::Description;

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
pub(super) fn unused(description: &Description, mut name: String) -> String {
    while description.fields.iter().any(|field| field.name == name) {
        name.push('_');
    }
    name
}
