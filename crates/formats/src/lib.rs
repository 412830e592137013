//! Versions of what Stencil sends and stores, and the encoding of what it stores.
//!
//! Each file in `listings` lists types as the source defines them. A test fails while a listing
//! differs from the source, and `make formats` writes them afresh (`journal/formats.md`).
//!
//! Stored state has a numbered [`FORMAT`], and a build reads every format up to its own. So a stored
//! type may change in two ways, and a test refuses any other:
//!
//! - An enum may gain variants, after the last.
//! - A struct or a variant may gain a field that is marked with [`since`]. Types that are stored
//!   without [`encode`], such as statements and the replicated log's own, cannot.
//!
//! A listing shows shapes, not meanings. A log is applied again by later builds, so a logged command
//! must go on doing what it did. Give new behaviour a new variant or a new field.

mod stored;

pub use stored::{DecodeError, decode, encode, since};

/// Of every message between processes. Two builds talk only if they agree on it.
pub const WIRE: u32 = hash(include_bytes!("../listings/wire.txt"));
/// The format in which this build stores a cluster's state. `listings/log-N.txt` is the layout with
/// which format N was released, and the first change after that raises this.
pub const FORMAT: u32 = 6;
/// Tells apart the layouts that [`FORMAT`] has before it is released.
pub const LAYOUT: u32 = hash(include_bytes!("../listings/log.txt"));
/// The releases that wrote format 1 gave no number for it, but one of these layouts.
pub const UNNUMBERED_LAYOUTS: [u32; 2] = [1461683202, 432540835];

/// FNV-1a, without white space, which a checkout may change.
const fn hash(mut listing: &[u8]) -> u32 {
    let mut hash = 0x811c_9dc5_u32;
    while let [byte, rest @ ..] = listing {
        if *byte > b' ' {
            hash = (hash ^ *byte as u32).wrapping_mul(0x0100_0193);
        }
        listing = rest;
    }
    hash
}
