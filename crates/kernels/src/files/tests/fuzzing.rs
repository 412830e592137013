//! Fuzz targets. None may panic, whatever its input.

use super::{FileRequest, KeptFiles};

/// A set-up call's kept files, or a host's request.
pub fn copies(input: &[u8]) {
    drop(postcard::from_bytes::<KeptFiles>(input));
    drop(postcard::from_bytes::<FileRequest>(input));
}

#[test]
fn damaged_copies_cause_no_panic() {
    let request = FileRequest::Uses { paths: vec!["/a".into()], is_read_only: true };
    let seeds = [postcard::to_stdvec(&request).unwrap(), vec![1; 32]];
    stencil_mangle::check("copies", copies, &seeds, 3000);
}
