//! Fuzz targets. None may panic, whatever its input.

use std::io::Write;

use crate::frame::Deframer;
use crate::greeting::{self, PartialGreeting};
use crate::{Access, Role, Service};

/// What follows the TLS handshake, in pieces whose size the first byte gives.
pub fn stream(input: &[u8]) {
    let Some((&piece, mut stream)) = input.split_first() else { return };
    let mut partial = PartialGreeting::default();
    let Some(greeting) = partial.absorb(&mut stream) else { return };
    if let Ok(service) = greeting::judge(greeting, Role::Client, &Service::ALL) {
        assert_eq!(service, Service::Client, "a client was let in as something else");
    }
    drop(greeting::check_answer(greeting, Service::Peer));
    let frames = |piece| {
        let (mut deframer, mut frames) = (Deframer::new(300), Vec::new());
        let mut deliver = |frame: &[u8]| frames.push(frame.to_vec());
        let is_valid = stream.chunks(piece).all(|piece| deframer.feed(piece, &mut deliver).is_ok());
        (frames, is_valid)
    };
    assert_eq!(frames(usize::from(piece) + 1), frames(usize::MAX));
}

/// An access file.
pub fn access(input: &[u8]) {
    let mut file = tempfile::NamedTempFile::new().unwrap();
    file.write_all(input).unwrap();
    drop(Access::load(file.path()));
}

#[test]
fn damaged_streams_and_access_files_cause_no_panic() {
    let frames = [3, 0, 0, 0, 7, 8, 9, 0, 0, 0, 0, 1, 0, 0, 0, 5];
    let seeds =
        Service::ALL.map(|service| [&[2], &greeting::request(service)[..], &frames].concat());
    stencil_mangle::check("stream", stream, &seeds, 5000);

    let folder = tempfile::tempdir().unwrap();
    Access::create(folder.path()).unwrap();
    let seed = std::fs::read(folder.path().join(Role::Cluster.file_name())).unwrap();
    stencil_mangle::check("access", access, &[seed], 300);
}
