//! Versions of what Stencil sends and stores, which follow from the types themselves.
//!
//! Each version is a hash of a listing of the types concerned. A test fails while a listing differs
//! from the source, and `make formats` writes them afresh (`journal/formats.md`).
//!
//! A listing shows shapes, not meanings. If the same bytes are to mean something else, rename the
//! field or the variant.

/// Of every message between processes. Two builds talk only if they agree on it.
pub const WIRE: u32 = hash(include_bytes!("../listings/wire.txt"));
/// Of a controller's log and snapshots.
pub const LOG: u32 = hash(include_bytes!("../listings/log.txt"));
/// Of the logs of commit 2c8e4fa. They are read as they are, since their types have only gained
/// variants, which a test checks.
pub const EARLIER_LOG: u32 = hash(include_bytes!("../listings/log-2c8e4fa.txt"));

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
