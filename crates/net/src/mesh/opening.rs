//! What two meshes say before any frame: the greetings, and then who they are.

use std::io;

use rustix::rand::{GetRandomFlags, getrandom};

use super::session::Say;
use super::wire::Wire;
use crate::greeting::{self, PartialGreeting};
use crate::{Error, Service, frame};

/// Tells one mesh from all others, including those that listen at its address before or after it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct MeshId([u8; 16]);

impl MeshId {
    pub fn random() -> io::Result<Self> {
        let mut id = Self::default();
        getrandom(&mut id.0, GetRandomFlags::empty())?;
        Ok(id)
    }
}

#[derive(Default)]
pub(super) struct Opening {
    pub is_dialer: bool,
    greeted: bool,
    greeting: PartialGreeting,
    peer: MeshId,
    peer_len: usize,
}

impl Opening {
    pub fn new(is_dialer: bool) -> Self {
        Self { is_dialer, ..Self::default() }
    }

    /// The other mesh, once the opening is over.
    pub fn peer(&self) -> Option<MeshId> {
        (self.peer_len == self.peer.0.len()).then_some(self.peer)
    }

    /// Consumes the front of `input`, and says what is due. A refusal is written before it is returned.
    pub fn advance(&mut self, wire: &Wire, ours: MeshId, input: &mut &[u8]) -> Result<(), Error> {
        if self.is_dialer && !self.greeted {
            self.greeted = wire.say(Say::Data(&greeting::request(Service::Peer)))?;
        }
        if let Some(theirs) = self.greeting.absorb(input) {
            if self.is_dialer {
                greeting::check_answer(theirs, Service::Peer)?;
            } else {
                let verdict = greeting::judge(theirs, wire.peer_role(), &[Service::Peer]);
                wire.say(Say::Data(&greeting::answer(&verdict)))?;
                if let Err(refusal) = verdict {
                    return wire.write().and(Err(refusal));
                }
            }
            wire.say(Say::Data(&ours.0))?;
        }
        self.peer_len += frame::fill(&mut self.peer.0[self.peer_len..], input);
        Ok(())
    }
}
