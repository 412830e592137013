//! The frames that a member has sent since the saved checkpoint, kept for a local recovery.

use std::collections::VecDeque;

use stencil_protocol::Position;
use stencil_protocol::peer::Header;

use super::frame;

const CHUNK_BYTES_MAX: usize = 256 << 10;
const CHUNKS_MIN: usize = 8;

/// A ring of chunks. It never grows beyond its cap: the oldest frames go instead.
pub struct SentLog {
    chunks: VecDeque<Chunk>,
    /// Emptied chunks, so that steady replay touches no fresh memory.
    spare: Vec<Vec<u8>>,
    chunk_bytes: usize,
    /// The size of `chunks`.
    bytes: usize,
    bytes_max: usize,
    /// It has every frame of the orders from here on.
    whole_from: Position,
    header: Vec<u8>,
}

struct Chunk {
    /// A [`frame::bundle`].
    frames: Vec<u8>,
    /// All of them belong to orders before this.
    until: Position,
}

impl SentLog {
    pub fn new(bytes_max: usize) -> Self {
        Self {
            chunks: VecDeque::new(),
            spare: Vec::new(),
            chunk_bytes: CHUNK_BYTES_MAX.min(bytes_max / CHUNKS_MIN),
            bytes: 0,
            bytes_max,
            whole_from: Position(0),
            header: Vec::new(),
        }
    }

    pub fn keep(&mut self, header: &Header, payload: &[u8]) {
        frame::encode(header, &mut self.header);
        let needed = frame::BUNDLING_BYTES + self.header.len() + payload.len();
        let has_room = |chunk: &Chunk| chunk.frames.capacity() - chunk.frames.len() >= needed;
        if !self.chunks.back().is_some_and(has_room) {
            self.add_chunk(needed);
        }
        let until = header.tick.position.next();
        match self.chunks.back_mut() {
            Some(chunk) => {
                frame::bundle(&mut chunk.frames, &self.header, payload);
                chunk.until = chunk.until.max(until);
            }
            None => self.whole_from = self.whole_from.max(until),
        }
    }

    /// Lets go of frames of the orders before `position`.
    pub fn forget_before(&mut self, position: Position) {
        while self.chunks.front().is_some_and(|chunk| chunk.until <= position) {
            self.drop_oldest();
        }
    }

    /// Its frames, if those of the orders from `position` on are all among them.
    pub fn since(&self, position: Position) -> Option<impl Iterator<Item = &[u8]>> {
        let frames = self.chunks.iter().flat_map(|chunk| frame::unbundle(&chunk.frames));
        (self.whole_from <= position).then_some(frames)
    }

    /// Leaves no chunks at all if `needed` alone is over the cap.
    fn add_chunk(&mut self, needed: usize) {
        let size = needed.max(self.chunk_bytes);
        while self.bytes + size > self.bytes_max {
            if self.chunks.is_empty() {
                return;
            }
            self.drop_oldest();
        }
        // An outsize chunk takes the place of as much spare memory.
        let spent = self.spare.len().saturating_sub(size.div_ceil(self.chunk_bytes.max(1)));
        let spare = self.spare.drain(spent..).find(|spare| spare.capacity() == size);
        let frames = spare.unwrap_or_else(|| Vec::with_capacity(size));
        self.bytes += frames.capacity();
        self.chunks.push_back(Chunk { frames, until: Position(0) });
    }

    fn drop_oldest(&mut self) {
        let Some(Chunk { mut frames, until }) = self.chunks.pop_front() else { return };
        self.whole_from = self.whole_from.max(until);
        self.bytes -= frames.capacity();
        if frames.capacity() == self.chunk_bytes {
            frames.clear();
            self.spare.push(frames);
        }
    }
}

#[cfg(test)]
mod tests {
    use stencil_protocol::peer::Content;
    use stencil_protocol::{Attempt, Epoch, JobId, MemberId, Seat, Tick};

    use super::*;

    #[test]
    fn it_stays_under_its_cap_and_has_all_that_it_claims() {
        let (mut log, mut refusals) = (SentLog::new(4096), 0);
        let to = Seat { job: JobId(0), attempt: Attempt(0), member: MemberId(1) };
        for n in 0..2000 {
            let tick = Tick { position: Position(n), step: 0 };
            let size = if n % 500 == 499 { 5000 } else { [10, 100, 0, 900][n as usize % 4] };
            let content = Content::Totals(Vec::new());
            log.keep(&Header { to, tick, epoch: Epoch(0), content }, &vec![7; size]);
            if n % 50 == 0 {
                log.forget_before(Position(n.saturating_sub(3)));
            }
            assert!(log.bytes + log.spare.iter().map(Vec::capacity).sum::<usize>() <= 4096);
            let from = n.saturating_sub(n % 40);
            let Some(frames) = log.since(Position(from)) else {
                refusals += 1;
                continue;
            };
            let kept = frames.map(|frame| frame::decode(frame).unwrap().0.tick.position.0);
            assert!(kept.filter(|&position| position >= from).eq(from..=n));
        }
        assert!((100..1900).contains(&refusals), "{refusals}");
    }
}
