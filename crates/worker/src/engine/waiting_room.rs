//! Frames for an assignment that this worker has not been given yet: a peer may hear from the leader first.

use std::collections::VecDeque;

use stencil_protocol::Assignment;

/// Frames are kept for at most this many assignments. Only one can be on its way at a time, so the
/// others are stale. Each has few frames, because their senders soon wait for an answer.
const ASSIGNMENTS_MAX: usize = 8;
const RETIRED_MAX: usize = 64;

#[derive(Default)]
pub struct WaitingRoom {
    frames: VecDeque<(Assignment, Vec<Vec<u8>>)>,
    /// The latest assignments given up. Within one job, later assignments compare greater.
    retired: VecDeque<Assignment>,
}

impl WaitingRoom {
    /// Keeps `frame`, unless its assignment is in the past.
    pub fn keep(&mut self, assignment: Assignment, frame: &[u8]) {
        if self.retired.iter().any(|&retired| is_at_most(assignment, retired)) {
            return;
        }
        if let Some((_, frames)) = self.frames.iter_mut().find(|(kept, _)| *kept == assignment) {
            return frames.push(frame.to_vec());
        }
        self.frames.truncate(ASSIGNMENTS_MAX - 1);
        self.frames.push_front((assignment, vec![frame.to_vec()]));
    }

    /// Hands over the frames for `assignment`, and turns away those for its job's earlier assignments.
    pub fn admit(&mut self, assignment: Assignment) -> Vec<Vec<u8>> {
        let kept = self.frames.iter_mut().find(|(kept, _)| *kept == assignment);
        let frames = kept.map(|(_, frames)| std::mem::take(frames)).unwrap_or_default();
        self.retire(assignment);
        frames
    }

    /// Stops keeping frames for `assignment` and its job's earlier assignments.
    fn retire(&mut self, assignment: Assignment) {
        self.frames.retain(|&(kept, _)| !is_at_most(kept, assignment));
        // A higher one was given in a history that the controllers' log has lost.
        self.retired.retain(|retired| retired.job != assignment.job);
        self.retired.truncate(RETIRED_MAX - 1);
        self.retired.push_front(assignment);
    }
}

fn is_at_most(assignment: Assignment, other: Assignment) -> bool {
    assignment.job == other.job && assignment <= other
}
