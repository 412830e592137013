//! Names the libraries of kernels that are loaded together.

use stencil_model::CodeHash;

/// Another library of kernels that links to one of the same shipped files. Its set-up calls may set
/// that file's variables, so it is loaded into the same instances.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Sibling {
    pub label: String,
    pub code: CodeHash,
}
