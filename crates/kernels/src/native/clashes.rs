//! Keeps a process's own libraries from replacing the functions and variables of shipped ones.
//!
//! In a plain program the C library is searched last. Here it is loaded already, and is searched
//! first. So a name that both define is spelt otherwise in every copy of the shipped files.
#![allow(unsafe_code)]

use std::collections::BTreeSet;

use libloading::os::unix::Library;

use super::allocations;
use super::elf::Elf;

/// The C library reads or writes these itself. Old code declares them without `extern`.
const SHARED: [&str; 6] = ["optarg", "optind", "opterr", "optopt", "environ", "__environ"];

/// The names that one of `files` exports, and that this process has already.
pub fn among<'a>(files: impl Iterator<Item = &'a Elf>) -> BTreeSet<String> {
    let process = Library::this();
    // SAFETY: only the address is taken.
    let is_taken = |name: &str| unsafe { process.get::<*const ()>(name) }.is_ok();
    let names = files.flat_map(|elf| &elf.exports).filter(|name| !SHARED.contains(&name.as_str()));
    names.filter(|name| !allocations::is_of_allocator(name) && is_taken(name)).cloned().collect()
}

/// Another name with the same GNU hash, so that a file's hash table stays valid. That hash multiplies
/// by 33 before it adds each byte. The last byte is beyond ASCII, so no source has this name.
pub fn alias(name: &str) -> Option<Vec<u8>> {
    let [start @ .., before, last] = name.as_bytes() else { return None };
    Some([start, &[before.checked_sub(3)?, last.checked_add(3 * 33)?]].concat())
}
