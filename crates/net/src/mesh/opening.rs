//! What two meshes say before any frame: the greetings, and then who they are. The dialer adds
//! which of its links it dials for, and the listener how many bytes of that link it already has.

use std::io;

use mio::Token;
use rustix::rand::{GetRandomFlags, getrandom};

use super::inbound::Streams;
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

/// A mesh's id, and then a link's token or a count of bytes.
type Introduction = [u8; 24];

#[derive(Default)]
pub(super) struct Opening {
    /// The link that the connection was dialled for, unless it was accepted.
    link: Option<Token>,
    greeted: bool,
    greeting: PartialGreeting,
    theirs: Introduction,
    theirs_len: usize,
}

impl Opening {
    pub fn new(link: Option<Token>) -> Self {
        Self { link, ..Self::default() }
    }

    pub fn is_dialer(&self) -> bool {
        self.link.is_some()
    }

    /// The other mesh, once the opening is over.
    pub fn peer(&self) -> Option<MeshId> {
        let id = self.theirs.first_chunk().filter(|_| self.theirs_len == self.theirs.len());
        id.copied().map(MeshId)
    }

    /// The number that the other mesh gave with its id.
    pub fn number(&self) -> u64 {
        self.theirs.last_chunk().copied().map_or(0, u64::from_le_bytes)
    }

    /// Consumes the front of `input`, and says what is due. A refusal is written before it is returned.
    pub fn advance(
        &mut self,
        wire: &Wire,
        ours: MeshId,
        streams: &Streams,
        input: &mut &[u8],
    ) -> Result<(), Error> {
        let introduction = |number: u64| [&ours.0[..], &number.to_le_bytes()].concat();
        if let Some(link) = self.link.filter(|_| !self.greeted) {
            let words = [&greeting::request(Service::Peer)[..], &introduction(link.0 as u64)];
            self.greeted = wire.say(Say::Data(&words.concat()))?;
        }
        if let Some(theirs) = self.greeting.absorb(input) {
            if self.link.is_some() {
                greeting::check_answer(theirs, Service::Peer)?;
            } else {
                let verdict = greeting::judge(theirs, wire.peer_role(), &[Service::Peer]);
                wire.say(Say::Data(&greeting::answer(&verdict)))?;
                if let Err(refusal) = verdict {
                    return wire.write().and(Err(refusal));
                }
            }
        }
        self.theirs_len += frame::fill(&mut self.theirs[self.theirs_len..], input);
        if let Some(peer) = self.peer().filter(|_| !self.is_dialer()) {
            wire.say(Say::Data(&introduction(streams.received(peer, self.number()))))?;
        }
        Ok(())
    }
}
