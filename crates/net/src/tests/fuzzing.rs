//! Fuzz targets. None may panic, whatever its input.

use std::io::{IoSliceMut, Read, Write};

use stencil_model::Buffer;

use crate::frame::Deframer;
use crate::mesh::cipher::{Opener, Sealer};
use crate::mesh::inbound::{Cursor, Streams};
use crate::mesh::opening::MeshId;
use crate::mesh::record::RecordReader;
use crate::{Access, Error, Event, Role, Service, greeting};

/// The secret of the connections that [`receive`] reads.
pub(crate) const SECRET: [u8; 32] = [7; 32];

/// What follows the TLS handshake, in pieces whose size the first byte gives.
pub fn stream(input: &[u8]) {
    let Some((&piece, stream)) = input.split_first() else { return };
    let Some((greeting, stream)) = stream.split_first_chunk() else { return };
    if let Ok(service) = greeting::judge(greeting, Role::Client, &Service::ALL) {
        assert_eq!(service, Service::Client, "a client was let in as something else");
    }
    drop(greeting::check_answer(greeting, Service::Peer));
    assert_eq!(deframe(stream, usize::from(piece) + 1), deframe(stream, usize::MAX));
}

/// The frames of up to 300 bytes in a stream fed `piece` bytes at a time, and whether it was valid.
pub(crate) fn deframe(stream: &[u8], piece: usize) -> (Vec<Vec<u8>>, bool) {
    let (mut deframer, mut frames) = (Deframer::new(300), Vec::new());
    let mut deliver = |frame: &[u8]| {
        frames.push(frame.to_vec());
        Ok(())
    };
    let is_valid = stream.chunks(piece).all(|piece| deframer.feed(piece, &mut deliver).is_ok());
    (frames, is_valid)
}

/// A mesh's records, from a stranger and then from a peer that has the key but talks nonsense.
///
/// The first byte gives the size of the pieces in which they are read. The rest is messages, each
/// behind a byte whose low seven bits are its length. The top bit makes it begin a record.
pub fn records(input: &[u8]) {
    let Some((&piece, mut rest)) = input.split_first() else { return };
    let read = |stream: &[u8], piece| receive(&mut Streams::default(), &SECRET, stream, piece);
    assert!(read(rest, usize::MAX).0.is_empty(), "a stranger's frame was delivered");
    let (mut sealer, mut stream) = (Sealer::new(&SECRET), Vec::new());
    while let Some((&code, after)) = rest.split_first() {
        let message;
        (message, rest) = after.split_at(after.len().min(usize::from(code & 0x7f)));
        let mut message = Buffer::from(message);
        sealer.seal(&mut message);
        if code & 0x80 != 0 {
            stream.extend((message.len() as u32).to_le_bytes());
        }
        stream.extend_from_slice(&message);
    }
    assert_eq!(read(&stream, usize::from(piece) + 1), read(&stream, usize::MAX));
}

/// Reads one connection's records, at most `piece` bytes at a time. Returns their frames, each
/// joined with its attachment, and whether there was no error.
pub(crate) fn receive(
    streams: &mut Streams,
    secret: &[u8; 32],
    mut stream: &[u8],
    piece: usize,
) -> (Vec<Vec<u8>>, bool) {
    let (mut reader, mut cursor) = (RecordReader::new(Opener::new(secret)), Cursor::default());
    let mut frames = Vec::new();
    let mut deliver = |event: Event<'_>| frames.extend(joined(event));
    let mut is_valid = true;
    while is_valid && !stream.is_empty() {
        let source = |slices: &mut [IoSliceMut<'_>]| {
            let len = (&stream[..piece.min(stream.len())]).read_vectored(slices)?;
            stream = &stream[len..];
            Ok::<_, Error>(len)
        };
        let on_record = |record: &mut _| {
            streams.on_record(MeshId::default(), &mut cursor, record, &mut deliver)
        };
        is_valid = reader.read(source, on_record).is_ok();
    }
    (frames, is_valid)
}

/// The frame that an event brings, with its attachment.
pub(crate) fn joined(event: Event<'_>) -> Option<Vec<u8>> {
    let Event::Frame { bytes, attachment } = event else { return None };
    Some([bytes, attachment.as_deref().map_or(&[], |attachment| attachment)].concat())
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

    let preamble = [&[0x80 + 17][..], &[0; 17]].concat();
    let two_frames = [0x80 + 17, 2, 0, 0, 0, 0, 9, 2, 0, 0, 0, 1, 8, 3, 0, 0, 0, 1];
    let (attachment, goodbye) = ([3, 5, 6, 7], [0x80 + 1, 0]);
    let seed = [&[2], &preamble[..], &two_frames, &attachment, &goodbye].concat();
    stencil_mangle::check("records", records, &[seed], 5000);

    let folder = tempfile::tempdir().unwrap();
    Access::create(folder.path()).unwrap();
    let seed = std::fs::read(folder.path().join(Role::Cluster.file_name())).unwrap();
    stencil_mangle::check("access", access, &[seed], 300);
}
