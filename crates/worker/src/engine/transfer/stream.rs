//! Turns a moving partition into one stream of bytes, and back.
//!
//! The stream is a [`Description`], then each field, then each halo that the partition holds. The
//! sender frees memory as it reads, and the receiver touches memory only as it writes. So the two
//! ends together never hold much more than one copy, however large the partition is.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stencil_model::{Buffer, FieldId};
use stencil_protocol::peer::StreamSize;

use super::pages::{self, EagerRelease, HUGE_PAGE_BYTES, PAGE_BYTES};
use crate::engine::partition::{CarriedState, Partition};

#[derive(Serialize, Deserialize)]
struct Description {
    /// The length of each field, or `None` for one that is still as declared.
    field_lengths: Vec<Option<usize>>,
    halo_lengths: Vec<usize>,
    /// Its halos are empty.
    carried_state: CarriedState,
}

fn halos(state: &mut CarriedState) -> impl Iterator<Item = &mut Buffer> {
    state.held.iter_mut().flat_map(|held| &mut held.halos).map(|halo| &mut halo.data)
}

/// The part of a partition that has not been sent yet.
pub struct Reader {
    /// A field may be shared with a checkpoint or a fetch, which then keeps it in memory.
    buffers: VecDeque<Arc<Buffer>>,
    /// How much of the first buffer has been read, and how much of that has been freed.
    read: usize,
    freed: usize,
    _eager: Option<EagerRelease>,
}

impl Reader {
    pub fn new(partition: Partition) -> (Self, StreamSize) {
        let Partition { fields, mut carried_state, .. } = partition;
        let halos = Vec::from_iter(halos(&mut carried_state).map(std::mem::take));
        let description = Description {
            field_lengths: fields.iter().map(|field| Some(field.as_ref()?.len())).collect(),
            halo_lengths: halos.iter().map(|halo| halo.len()).collect(),
            carried_state,
        };
        let description = postcard::to_stdvec(&description).expect("it can always be encoded");
        let mut buffers = VecDeque::from([Arc::new(Buffer::from(&description[..]))]);
        buffers.extend(fields.into_iter().flatten().chain(halos.into_iter().map(Arc::new)));
        let size = StreamSize {
            description: description.len() as u64,
            total: buffers.iter().map(|buffer| buffer.len() as u64).sum(),
        };
        let _eager = (size.total >= HUGE_PAGE_BYTES as u64).then(EagerRelease::begin);
        (Self { buffers, read: 0, freed: 0, _eager }, size)
    }

    /// Moves the next `count` bytes to the end of `out`.
    pub fn read(&mut self, count: usize, out: &mut Vec<u8>) {
        out.reserve_exact(count);
        let end = out.len() + count;
        while let Some(buffer) = self.buffers.front_mut() {
            let unread = &buffer[self.read..];
            let taken = &unread[..unread.len().min(end - out.len())];
            out.extend_from_slice(taken);
            self.read += taken.len();
            if let Some(buffer) = Arc::get_mut(buffer) {
                // The allocator would keep the ends of a freed buffer for seconds, and may put the
                // buffers that arrive elsewhere.
                self.freed = match self.read == buffer.len() {
                    true => pages::release(buffer, 0..self.read, PAGE_BYTES),
                    false => pages::release(buffer, self.freed..self.read, HUGE_PAGE_BYTES),
                };
            }
            if self.read < buffer.len() {
                return;
            }
            self.buffers.pop_front();
            (self.read, self.freed) = (0, 0);
        }
    }
}

/// The part of a partition that has arrived.
pub struct Writer {
    size: StreamSize,
    description: Option<Description>,
    /// The buffer that is being filled, and the lengths of that one and of those to come.
    current: Option<Buffer>,
    lengths: VecDeque<usize>,
    filled: Vec<Buffer>,
    /// The fields that were read from stores, and left out of the stream.
    pub loaded: Vec<(FieldId, Buffer)>,
}

impl Writer {
    pub fn new(size: StreamSize) -> Self {
        let lengths = [size.description.min(size.total) as usize].into();
        let (description, current, filled, loaded) = Default::default();
        Self { size, description, current, lengths, filled, loaded }
    }

    /// Adds the next bytes. Returns `None` if they do not belong to a partition of this size.
    pub fn write(&mut self, mut bytes: &[u8]) -> Option<()> {
        while let Some(&length) = self.lengths.front() {
            let buffer = self.current.get_or_insert_with(|| Buffer::reserved(length));
            buffer.append(bytes.split_off(..bytes.len().min(length - buffer.len()))?);
            let Some(full) = self.current.take_if(|buffer| buffer.len() == length) else { break };
            self.lengths.pop_front();
            match self.description {
                None => self.describe(&full)?,
                Some(_) => self.filled.push(full),
            }
        }
        bytes.is_empty().then_some(())
    }

    fn describe(&mut self, encoded: &[u8]) -> Option<()> {
        let mut description: Description = postcard::from_bytes(encoded).ok()?;
        let Description { field_lengths, halo_lengths, carried_state } = &mut description;
        let lengths = field_lengths.iter().flatten().chain(&*halo_lengths).copied();
        let total = lengths.clone().try_fold(encoded.len(), usize::checked_add)?;
        if total as u64 != self.size.total || halos(carried_state).count() != halo_lengths.len() {
            return None;
        }
        self.lengths.extend(lengths);
        self.description = Some(description);
        Some(())
    }

    /// Puts the contents in `partition`. Returns `None` unless all have arrived.
    pub fn finish(self, partition: &mut Partition) -> Option<()> {
        let Description { field_lengths, mut carried_state, .. } = self.description?;
        let mut filled = self.filled.into_iter();
        for (field, _) in (0..).map(FieldId).zip(field_lengths).filter(|it| it.1.is_some()) {
            partition.set_field(field, filled.next()?);
        }
        self.loaded.into_iter().for_each(|(field, contents)| partition.set_field(field, contents));
        for data in halos(&mut carried_state) {
            *data = filled.next()?;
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

    fn pattern(length: usize, seed: usize) -> Buffer {
        Buffer::from(&Vec::from_iter((0..length).map(|at| ((at + 7 * seed) % 251) as u8))[..])
    }

    /// It has a large field, and holds large, empty and many small halos on each of two channels.
    fn hub() -> Partition {
        let mut hub = Partition::default();
        hub.set_field(FieldId(1), pattern(7 << 20, 0));
        for field in 0..2 {
            let lengths = [100, (768 << 10) + 1].into_iter().chain([87_381; 9]).chain([0]);
            let halo = |(n, length)| Halo { data: pattern(length, n + field), ..Halo::default() };
            let channel = Channel { field: FieldId(field as u32), topology: TopologyId(0) };
            let halos = lengths.enumerate().map(halo).collect();
            hub.carried_state.held.push(Held::new(channel, Default::default(), halos));
        }
        hub
    }

    fn send(partition: Partition, piece: usize) -> (StreamSize, Vec<Vec<u8>>) {
        let (mut reader, size) = Reader::new(partition);
        let read = |at: usize| {
            let mut out = Vec::new();
            reader.read(piece.min(size.total as usize - at), &mut out);
            out
        };
        let pieces = (0..size.total as usize).step_by(piece).map(read).collect();
        assert!(reader.buffers.is_empty());
        (size, pieces)
    }

    fn receive<'a>(
        size: StreamSize,
        mut pieces: impl Iterator<Item = &'a Vec<u8>>,
    ) -> Option<Partition> {
        let (mut writer, mut partition) = (Writer::new(size), Partition::default());
        pieces.try_for_each(|piece| writer.write(piece))?;
        writer.finish(&mut partition).map(|()| partition)
    }

    #[test]
    fn a_partition_arrives_whole_in_pieces_of_any_size_or_not_at_all() {
        let contents = |it: Partition| (it.fields, postcard::to_stdvec(&it.carried_state).unwrap());
        for piece in [61, 64 << 10, 64 << 20] {
            let (size, pieces) = send(hub(), piece);
            assert!(size.description < 1000, "the description grows with the halos");
            assert!(receive(size, pieces.iter()).map(contents) == Some(contents(hub())));
        }
        let (size, pieces) = send(hub(), 1 << 20);
        for at in 0..pieces.len() {
            assert!(receive(size, pieces[..at].iter().chain(&pieces[at + 1..])).is_none());
            assert!(receive(size, pieces[..=at].iter().chain(&pieces[at..])).is_none());
        }
    }

    #[test]
    fn sending_frees_a_field_as_it_goes_but_leaves_a_checkpoint_its_copy() {
        let hub = hub();
        let saved = hub.fields[1].clone().unwrap();
        let (mut reader, _) = Reader::new(hub);
        reader.read(5 << 20, &mut Vec::new());
        assert_eq!(Arc::unwrap_or_clone(saved), pattern(7 << 20, 0));
        reader.read(1, &mut Vec::new());
        assert!(reader.freed > 2 << 20);
        assert!(
            reader.buffers[0][reader.freed - (2 << 20)..reader.freed].iter().all(|&it| it == 0)
        );
    }
}
