//! One connection, as the polling thread sees it.
//!
//! Each direction serves at most one link, ever, and ends with a goodbye. So a link that is closed
//! in the middle of a frame disturbs neither the other direction nor its own successor.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use super::opening::{MeshId, Opening};
use super::session::Say;
use super::wire::{Scratch, TURN_BYTES, Wire};
use super::{Link, MESH_FRAME_LIMIT};
use crate::Error;
use crate::frame::Deframer;

pub(super) struct Circuit {
    pub wire: Arc<Wire>,
    pub addr: SocketAddr,
    pub opening: Opening,
    pub duty: Duty,
    pub heard_goodbye: bool,
    deframer: Deframer,
}

/// What our direction is for.
pub(super) enum Duty {
    /// Nothing yet: the peer dialled.
    Spare,
    /// The link, once the opening is over or it has left its first circuit.
    Awaits(Arc<Link>),
    Carries(Arc<Link>),
    /// The link, until it has said goodbye and the peer has answered.
    Releases {
        link: Arc<Link>,
        /// When the goodbye was first seen to be unanswered.
        awaited: Option<Instant>,
    },
    /// Nothing any more.
    Spent,
}

impl Circuit {
    /// A circuit that was dialled for `link`, or else accepted.
    pub fn new(wire: Arc<Wire>, addr: SocketAddr, link: Option<Arc<Link>>) -> Self {
        let (opening, deframer) = (Opening::new(link.is_some()), Deframer::new(MESH_FRAME_LIMIT));
        let duty = link.map_or(Duty::Spare, Duty::Awaits);
        Self { wire, addr, opening, duty, heard_goodbye: false, deframer }
    }

    /// The link that breaks if this circuit does.
    pub fn link(&self) -> Option<&Arc<Link>> {
        match &self.duty {
            Duty::Awaits(link) | Duty::Carries(link) | Duty::Releases { link, .. } => Some(link),
            Duty::Spare | Duty::Spent => None,
        }
    }

    /// Reads for one turn, and delivers the frames that this completes.
    pub fn receive(
        &mut self,
        ours: MeshId,
        hangup: bool,
        scratch: &mut Scratch,
        deliver: &mut impl FnMut(&[u8]),
    ) -> Result<(), Error> {
        let mut total = 0;
        while total < TURN_BYTES {
            let reading = self.wire.read(hangup, scratch)?;
            let mut input = &scratch.plaintext[..];
            if self.opening.peer().is_none() {
                self.opening.advance(&self.wire, ours, &mut input)?;
            }
            self.deframer.feed(input, deliver)?;
            self.heard_goodbye = reading.goodbye;
            let Some(len) = reading.more else { return Ok(()) };
            total += len;
        }
        self.wire.resume_later()
    }

    /// Goes on with writing that had to stop. It must not flush a link otherwise, since the link's
    /// user may be holding frames back.
    pub fn resume(&self) -> Result<(), Error> {
        match &self.duty {
            Duty::Carries(_) | Duty::Releases { .. } if !self.wire.take_stall() => {}
            Duty::Carries(link) => link.flush(),
            Duty::Releases { link, .. } => {
                link.flush();
                self.wire.write()?;
            }
            Duty::Spare | Duty::Awaits(_) | Duty::Spent => drop(self.wire.write()?),
        }
        Ok(())
    }

    /// Ends our direction. Returns whether the circuit can be dropped.
    pub fn retire(&mut self) -> Result<bool, Error> {
        self.duty = Duty::Spent;
        if self.opening.peer().is_none() {
            return Ok(true);
        }
        self.wire.say(Say::Goodbye)?;
        Ok(self.wire.write()? && self.heard_goodbye)
    }
}
