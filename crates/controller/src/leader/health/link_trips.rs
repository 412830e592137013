//! Times the links between workers, which may be slow although the leader's links to both are quick.

use std::collections::{BTreeMap, VecDeque};

use stencil_protocol::MachineName;

/// A test of a link is a handshake of this many round trips.
const ROUND_TRIPS_PER_TEST: u64 = 3;

/// The tests of one machine's links. Its peers take turns, so that one slow peer does not count.
#[derive(Default)]
pub struct LinkTrips {
    turn: usize,
    /// When the test to each peer was ordered, unless it has been answered.
    begun_ms: BTreeMap<MachineName, u64>,
    /// When each recent one ended, its peer, and the time of one round trip.
    timed: VecDeque<(u64, MachineName, u64)>,
}

impl LinkTrips {
    /// Chooses which of `all` machines the one at `own` is to test now, if any.
    pub fn begin(&mut self, all: &[&MachineName], own: usize, now_ms: u64) -> Option<usize> {
        self.turn += 1;
        let peer = (own + 1 + self.turn.checked_rem(all.len() - 1)?) % all.len();
        let is_free = !self.begun_ms.contains_key(all[peer]);
        self.begun_ms.entry(all[peer].clone()).or_insert(now_ms);
        is_free.then_some(peer)
    }

    pub fn on_link_works(&mut self, peer: &MachineName, now_ms: u64) {
        if let Some((peer, begun_ms)) = self.begun_ms.remove_entry(peer) {
            self.timed.push_back((now_ms, peer, (now_ms - begun_ms) / ROUND_TRIPS_PER_TEST));
        }
    }

    /// Forgets what is older than a window. Returns the least round trip of the rest, unless all went
    /// to one peer, which may be the slow one.
    pub fn review(&mut self, window_ms: u64, now_ms: u64) -> Option<u64> {
        while self.timed.pop_front_if(|(at_ms, ..)| *at_ms + window_ms < now_ms).is_some() {}
        self.begun_ms.retain(|_, at_ms| *at_ms + window_ms >= now_ms);
        let (_, first, _) = self.timed.front()?;
        let has_several = self.timed.iter().any(|(_, peer, _)| peer != first);
        self.timed.iter().map(|&(.., ms)| ms).min().filter(|_| has_several)
    }
}
