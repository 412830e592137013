//! Sends a moving partition to another worker as frames, and puts it together again there.
//!
//! Its fields travel in pieces, and a closing frame follows with their lengths and its other state.

use serde::{Deserialize, Serialize};
use stencil_model::{Buffer, FieldId};
use stencil_protocol::peer::Content;

use super::partition::{CarriedState, Partition};

/// Small enough that taking one in does not hold up the receiver's engine.
const PIECE_BYTES: usize = 256 << 10;
/// The most memory that is reserved for a field before its bytes have arrived.
const RESERVE_BYTES_MAX: u64 = 256 << 20;

#[derive(Serialize, Deserialize)]
struct Closing {
    /// The length of each field, or `None` for one that is still as declared.
    lengths: Vec<Option<usize>>,
    carried_state: CarriedState,
}

/// Passes `partition` to `send`, frame by frame, freeing each field as it goes.
pub fn send(partition: Partition, mut send: impl FnMut(Content, &[u8])) {
    let Partition { id, fields, carried_state, .. } = partition;
    let lengths = fields.iter().map(|field| field.as_ref().map(|buffer| buffer.len())).collect();
    for (field, buffer) in (0..).map(FieldId).zip(fields) {
        let Some(buffer) = buffer else { continue };
        if buffer.len() > PIECE_BYTES {
            // An empty piece goes first. Its offset is the field's length, which tells the receiver
            // how much room to make.
            send(Content::Piece { partition: id, field, offset: buffer.len() as u64 }, &[]);
        }
        for (index, piece) in buffer.chunks(PIECE_BYTES).enumerate() {
            send(
                Content::Piece { partition: id, field, offset: (index * PIECE_BYTES) as u64 },
                piece,
            );
        }
    }
    let closing = postcard::to_stdvec(&Closing { lengths, carried_state });
    send(Content::PartitionTransfer(id), &closing.expect("carried state can always be encoded"));
}

/// The parts of a partition that have arrived so far.
#[derive(Default)]
pub struct IncomingPartition {
    fields: Vec<(FieldId, Buffer)>,
    closing: Option<Box<Closing>>,
}

impl IncomingPartition {
    /// Adds a piece, unless it is a repeat. A gap shows when the incoming partition is opened.
    pub fn add_piece(&mut self, field: FieldId, offset: u64, piece: &[u8]) {
        match self.fields.iter_mut().find(|(other, _)| *other == field) {
            Some((_, buffer)) if buffer.len() as u64 == offset => buffer.append(piece),
            None if offset == 0 => self.fields.push((field, piece.into())),
            None if piece.is_empty() => {
                self.fields.push((field, Buffer::reserved(offset.min(RESERVE_BYTES_MAX) as usize)));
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
        let Closing { lengths, carried_state } = *self.closing?;
        for (field, length) in (0..).map(FieldId).zip(lengths) {
            let Some(length) = length else { continue };
            let found = self.fields.iter_mut().find(|(other, _)| *other == field);
            let buffer = found.map(|(_, buffer)| std::mem::take(buffer)).unwrap_or_default();
            (buffer.len() == length).then(|| partition.set_field(field, buffer))?;
        }
        partition.carried_state = carried_state;
        Some(())
    }
}
