//! Fuzz targets. None may panic, whatever its input.

use super::copy::{Copy, IS_SEALED, Original};
use super::{FileRequest, KeptFiles};

/// A copy in an undo store, a set-up call's kept files, or a host's request. The copy is not put
/// back, since it may name any file.
pub fn copies(input: &[u8]) {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, input).unwrap();
    if let Ok(Some(copy)) = Copy::open(file.path().into())
        && let Original::File { len, .. } = copy.trailer.original
    {
        let (body, trailer_len) = input.split_last_chunk().unwrap();
        let contents = body.len() - usize::from(u16::from_le_bytes(*trailer_len) & !IS_SEALED);
        assert_eq!(len, contents as u64, "a rollback would put back other bytes than were kept");
    }
    drop(super::spans::read(file.path()));
    drop(postcard::from_bytes::<KeptFiles>(input));
    drop(postcard::from_bytes::<FileRequest>(input));
}

#[test]
fn damaged_copies_cause_no_panic() {
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &str| folder.path().join(name);
    std::fs::write(at("file"), "contents").unwrap();
    std::fs::create_dir(at("folder")).unwrap();
    std::os::unix::fs::symlink("file", at("link")).unwrap();
    let mut seeds = Vec::from(["file", "folder", "link", "absent"].map(|name| {
        let place = at(name).with_extension("copy");
        Copy::make(&at(name), Default::default(), folder.path(), &place).unwrap();
        std::fs::read(place).unwrap()
    }));
    let request = FileRequest::Uses { paths: vec!["/a".into()], is_read_only: true };
    seeds.extend([postcard::to_stdvec(&request).unwrap(), vec![1; 32]]);
    // Its trailer would overlap its own length.
    seeds.push(vec![0, 0, 0, 0, 3, 0, 0, 0, 0, 0, 11, 0]);
    stencil_mangle::check("copies", copies, &seeds, 3000);
}
