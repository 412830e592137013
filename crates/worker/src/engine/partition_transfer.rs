//! Sends a moving partition to another worker as frames, and puts it together again there.
//!
//! Its fields and all but a few of its halos travel in pieces. A closing frame follows with their
//! lengths and its other state.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stencil_model::{Buffer, FieldId};
use stencil_protocol::peer::{Content, MovingBuffer};

use super::partition::{CarriedState, Partition};

/// Small enough that taking one in does not hold up the receiver's engine.
const PIECE_BYTES: usize = 256 << 10;
/// The most memory that is reserved for a buffer before its bytes have arrived.
const RESERVE_BYTES_MAX: u64 = 256 << 20;

#[derive(Serialize, Deserialize)]
struct Closing {
    /// The length of each field, or `None` for one that is still as declared.
    lengths: Vec<Option<usize>>,
    /// The length of each halo, or `None` for one whose bytes are in `carried_state`.
    halo_lengths: Vec<Option<usize>>,
    carried_state: CarriedState,
}

fn halos(state: &mut CarriedState) -> impl Iterator<Item = (MovingBuffer, &mut Buffer)> {
    let halos = state.held.iter_mut().flat_map(|held| &mut held.halos);
    (0..).map(MovingBuffer::Halo).zip(halos.map(|halo| &mut halo.data))
}

/// Passes `partition` to `send`, frame by frame, freeing each buffer as it goes.
pub fn send(partition: Partition, mut send: impl FnMut(Content, &[u8])) {
    let Partition { id, fields, mut carried_state, .. } = partition;
    let mut send_pieces = |of, buffer: &Buffer| {
        if buffer.len() > PIECE_BYTES {
            // An empty piece goes first. Its offset is the buffer's length, which tells the receiver
            // how much room to make.
            send(Content::Piece { partition: id, of, offset: buffer.len() as u64 }, &[]);
        }
        for (index, piece) in buffer.chunks(PIECE_BYTES).enumerate() {
            send(Content::Piece { partition: id, of, offset: (index * PIECE_BYTES) as u64 }, piece);
        }
        buffer.len()
    };
    let lengths = (0..)
        .map(FieldId)
        .zip(fields)
        .map(|(field, buffer)| Some(send_pieces(MovingBuffer::Field(field), &*buffer?)))
        .collect();
    // The closing frame takes one piece's worth of halos, which is usually all of them.
    let mut room = PIECE_BYTES;
    let halo_lengths = halos(&mut carried_state)
        .map(|(of, data)| {
            if data.len() > room {
                return Some(send_pieces(of, &std::mem::take(data)));
            }
            room -= data.len();
            None
        })
        .collect();
    let closing = postcard::to_stdvec(&Closing { lengths, halo_lengths, carried_state });
    send(Content::PartitionTransfer(id), &closing.expect("carried state can always be encoded"));
}

/// The parts of a partition that have arrived so far.
#[derive(Default)]
pub struct IncomingPartition {
    buffers: BTreeMap<MovingBuffer, Buffer>,
    closing: Option<Box<Closing>>,
}

impl IncomingPartition {
    /// Adds a piece, unless it is a repeat. A gap shows when the incoming partition is opened.
    pub fn add_piece(&mut self, of: MovingBuffer, offset: u64, piece: &[u8]) {
        match self.buffers.get_mut(&of) {
            Some(buffer) if buffer.len() as u64 == offset => buffer.append(piece),
            None if offset == 0 => drop(self.buffers.insert(of, piece.into())),
            None if piece.is_empty() => {
                self.buffers.insert(of, Buffer::reserved(offset.min(RESERVE_BYTES_MAX) as usize));
            }
            _ => {}
        }
    }

    /// Adds the last frame. Returns false if it cannot be decoded.
    pub fn close(&mut self, closing: &[u8]) -> bool {
        self.closing = postcard::from_bytes(closing).ok();
        self.is_closed()
    }

    pub fn is_closed(&self) -> bool {
        self.closing.is_some()
    }

    /// Puts the contents in `partition`, unless some are missing.
    pub fn open(mut self, partition: &mut Partition) -> Option<()> {
        let Closing { lengths, halo_lengths, mut carried_state } = *self.closing?;
        let mut take = |of, length| {
            Some(self.buffers.remove(&of).unwrap_or_default()).filter(|it| it.len() == length)
        };
        for (field, length) in (0..).map(FieldId).zip(lengths) {
            let Some(length) = length else { continue };
            partition.set_field(field, take(MovingBuffer::Field(field), length)?);
        }
        for ((of, data), length) in halos(&mut carried_state).zip(halo_lengths) {
            let Some(length) = length else { continue };
            *data = take(of, length)?;
        }
        partition.carried_state = carried_state;
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use stencil_model::{Channel, Halo, TopologyId};

    use super::*;
    use crate::engine::partition::Held;

    /// It holds large, empty and many small halos on each of two channels.
    fn hub() -> Partition {
        let mut hub = Partition::default();
        hub.set_field(FieldId(1), Buffer::from(&b"a field"[..]));
        for field in 0..2 {
            let lengths = [100, 3 * PIECE_BYTES + 1, 0].into_iter().chain([PIECE_BYTES / 3; 9]);
            let halos = lengths.enumerate().map(|(n, length)| {
                let bytes = (0..length).map(|at| ((at + 7 * n + field as usize) % 251) as u8);
                Halo { data: Buffer::from(&Vec::from_iter(bytes)[..]), ..Halo::default() }
            });
            let channel = Channel { field: FieldId(field), topology: TopologyId(0) };
            hub.carried_state.held.push(Held::new(channel, Default::default(), halos.collect()));
        }
        hub
    }

    fn receive<'a>(frames: impl Iterator<Item = &'a (Content, Vec<u8>)>) -> Option<Partition> {
        let (mut incoming, mut partition) = (IncomingPartition::default(), Partition::default());
        for (content, bytes) in frames {
            match *content {
                Content::Piece { of, offset, .. } => incoming.add_piece(of, offset, bytes),
                _ => assert!(incoming.close(bytes)),
            }
        }
        incoming.open(&mut partition).map(|()| partition)
    }

    #[test]
    fn no_frame_of_a_move_grows_with_the_bytes_of_its_halos() {
        let mut frames = Vec::new();
        send(hub(), |content, bytes| frames.push((content, bytes.to_vec())));
        let largest = frames.iter().map(|(_, bytes)| bytes.len()).max().unwrap();
        assert!(largest < 2 * PIECE_BYTES, "a frame has {largest} bytes");

        let contents = |it: Partition| (it.fields, postcard::to_stdvec(&it.carried_state).unwrap());
        for repeats in [1, 2] {
            let repeated = frames.iter().flat_map(|frame| std::iter::repeat_n(frame, repeats));
            assert!(receive(repeated).map(contents) == Some(contents(hub())));
        }
        for lost in (0..frames.len()).filter(|&at| !frames[at].1.is_empty()) {
            assert!(receive(frames[..lost].iter().chain(&frames[lost + 1..])).is_none());
        }
    }
}
