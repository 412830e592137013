//! The budget of moves, judged only from the frames that workers send and are given.

use std::collections::BTreeMap;

use stencil_model::PartitionId;
use stencil_protocol::peer::{Content, Header, Transfer};
use stencil_protocol::{Assignment, Position};

/// The bytes that one patch takes from one rank, and brings to it.
#[derive(Default)]
struct Balance {
    leaving: u64,
    coming: u64,
    left: u64,
    come: u64,
}

struct Stream {
    from: Assignment,
    delivered: u64,
}

#[derive(Default)]
pub(crate) struct Moves {
    /// By receiver.
    streams: BTreeMap<(Assignment, Position, PartitionId), Stream>,
    balances: BTreeMap<(Assignment, Position), Balance>,
    /// By sender, the bytes that are sent and not delivered.
    in_flight: BTreeMap<Assignment, u64>,
}

impl Moves {
    /// Call it for each frame that a worker sends. An error says how the budget was broken.
    pub fn on_sent(&mut self, from: Assignment, frame: &[u8], budget: u64) -> Result<(), String> {
        let Some((to, patch, id, message, bytes)) = transfer(frame) else { return Ok(()) };
        if let Transfer::Offer(size) = message {
            self.streams.insert((to, patch, id), Stream { from, delivered: 0 });
            self.balances.entry((from, patch)).or_default().leaving += size.total;
            self.balances.entry((to, patch)).or_default().coming += size.total;
        }
        let in_flight = self.in_flight.entry(from).or_default();
        *in_flight += bytes;
        match *in_flight > budget {
            true => Err(format!("{from:?} has {in_flight} bytes in flight, over its {budget}")),
            false => Ok(()),
        }
    }

    /// The same for each frame that a worker is given. Returns whether the worker now holds more
    /// than the larger of its shares before and after the patch, as its budget lets it.
    pub fn on_delivered(&mut self, frame: &[u8], budget: u64) -> Result<bool, String> {
        let Some((to, patch, id, Transfer::Piece { offset }, bytes)) = transfer(frame) else {
            return Ok(false);
        };
        let stream = self.streams.get_mut(&(to, patch, id));
        let Some(stream) = stream.filter(|it| it.delivered == offset) else { return Ok(false) };
        stream.delivered += bytes;
        *self.in_flight.entry(stream.from).or_default() -= bytes;
        self.balances.entry((stream.from, patch)).or_default().left += bytes;
        let balance = self.balances.entry((to, patch)).or_default();
        balance.come += bytes;
        let room = balance.left + balance.coming.saturating_sub(balance.leaving);
        match balance.come.saturating_sub(room) {
            excess if excess > budget => {
                Err(format!("{to:?} holds {excess} bytes beyond its share, over its {budget}"))
            }
            excess => Ok(excess > 0),
        }
    }
}

fn transfer(frame: &[u8]) -> Option<(Assignment, Position, PartitionId, Transfer, u64)> {
    let (Header { to, tick, content, .. }, payload) = postcard::take_from_bytes(frame).ok()?;
    let Content::Transfer(id, message) = content else { return None };
    Some((to, tick.position, id, message, payload.len() as u64))
}
