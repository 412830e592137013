//! Frames for a seat that this worker has not been given yet: a peer may hear from the leader first.

use std::collections::VecDeque;

use stencil_protocol::Seat;

/// Only one seat can be on its way at a time, so more than this are leftovers. A seat's frames are
/// few, since its senders soon wait for an answer.
const SEATS_MAX: usize = 8;
const RETIRED_MAX: usize = 64;

#[derive(Default)]
pub struct WaitingRoom {
    frames: VecDeque<(Seat, Vec<Vec<u8>>)>,
    /// The latest seats given up. Within one job, later seats compare greater.
    retired: VecDeque<Seat>,
}

impl WaitingRoom {
    /// Keeps `frame`, unless its seat is in the past.
    pub fn keep(&mut self, seat: Seat, frame: &[u8]) {
        if self.retired.iter().any(|&retired| is_at_most(seat, retired)) {
            return;
        }
        if let Some((_, frames)) = self.frames.iter_mut().find(|(kept, _)| *kept == seat) {
            return frames.push(frame.to_vec());
        }
        self.frames.truncate(SEATS_MAX - 1);
        self.frames.push_front((seat, vec![frame.to_vec()]));
    }

    /// Hands over the frames for `seat`, and turns away those for its job's earlier seats.
    pub fn admit(&mut self, seat: Seat) -> Vec<Vec<u8>> {
        let kept = self.frames.iter_mut().find(|(kept, _)| *kept == seat);
        let frames = kept.map(|(_, frames)| std::mem::take(frames)).unwrap_or_default();
        self.retire(seat);
        frames
    }

    /// Stops keeping frames for `seat` and its job's earlier seats.
    fn retire(&mut self, seat: Seat) {
        self.frames.retain(|&(kept, _)| !is_at_most(kept, seat));
        self.retired.retain(|&retired| !is_at_most(retired, seat));
        self.retired.truncate(RETIRED_MAX - 1);
        self.retired.push_front(seat);
    }
}

fn is_at_most(seat: Seat, other: Seat) -> bool {
    seat.job == other.job && seat <= other
}
