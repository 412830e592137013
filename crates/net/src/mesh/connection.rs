//! One connection, as the polling thread sees it.
//!
//! Each direction serves at most one link, ever, and ends with a goodbye. So a link that is closed
//! in the middle of a frame disturbs neither the other direction nor its own successor.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use super::Link;
use super::inbound::{Cursor, Streams};
use super::opening::{MeshId, Opening};
use super::session::Say;
use super::wire::{Scratch, TURN_BYTES, Wire};
use crate::Error;

pub(super) struct MeshConnection {
    pub wire: Arc<Wire>,
    pub addr: SocketAddr,
    pub opening: Opening,
    pub purpose: Purpose,
    pub heard_goodbye: bool,
    /// When the opening must be over.
    pub open_by: Instant,
    pub cursor: Cursor,
}

/// What our direction is for.
pub(super) enum Purpose {
    /// Nothing yet: the peer dialled.
    Spare,
    /// The link, once the opening is over or it has left its first connection.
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

impl MeshConnection {
    /// A connection that was dialled for `link`, or else accepted.
    pub fn new(
        wire: Arc<Wire>,
        addr: SocketAddr,
        link: Option<Arc<Link>>,
        open_by: Instant,
    ) -> Self {
        let opening = Opening::new(link.as_ref().map(|link| link.token));
        let purpose = link.map_or(Purpose::Spare, Purpose::Awaits);
        Self {
            wire,
            addr,
            opening,
            purpose,
            heard_goodbye: false,
            open_by,
            cursor: Cursor::default(),
        }
    }

    /// The link that must reconnect if this connection fails.
    pub fn link(&self) -> Option<&Arc<Link>> {
        match &self.purpose {
            Purpose::Awaits(link) | Purpose::Carries(link) | Purpose::Releases { link, .. } => {
                Some(link)
            }
            Purpose::Spare | Purpose::Spent => None,
        }
    }

    /// Reads for one turn, and delivers the frames that this completes. Returns whether the
    /// socket may hold more, which a later poll reports.
    pub fn receive(
        &mut self,
        ours: MeshId,
        hangup: bool,
        scratch: &mut Scratch,
        streams: &mut Streams,
        deliver: &mut impl FnMut(&[u8]),
    ) -> Result<bool, Error> {
        let mut total = 0;
        while total < TURN_BYTES {
            let reading = self.wire.read(hangup, scratch)?;
            let mut input = &scratch.plaintext[..];
            if self.opening.peer().is_none() {
                self.opening.advance(&self.wire, ours, streams, &mut input)?;
            }
            if let Some(peer) = self.opening.peer() {
                streams.feed(peer, &mut self.cursor, input, deliver)?;
            }
            self.heard_goodbye = reading.goodbye;
            let Some(len) = reading.more else { return Ok(false) };
            total += len;
        }
        self.wire.resume_later().map(|()| true)
    }

    /// Goes on with writing that had to stop. It must not flush a link otherwise, since the link's
    /// user may be holding frames back.
    pub fn resume(&self) -> Result<(), Error> {
        match &self.purpose {
            Purpose::Carries(_) | Purpose::Releases { .. } if !self.wire.take_stall() => {}
            Purpose::Carries(link) => link.flush(),
            Purpose::Releases { link, .. } => {
                link.flush();
                self.wire.write()?;
            }
            Purpose::Spare | Purpose::Awaits(_) | Purpose::Spent => drop(self.wire.write()?),
        }
        Ok(())
    }

    /// Ends our direction. Returns whether the connection can be dropped.
    pub fn retire(&mut self) -> Result<bool, Error> {
        self.purpose = Purpose::Spent;
        if self.opening.peer().is_none() {
            return Ok(true);
        }
        self.wire.say(Say::Goodbye)?;
        Ok(self.wire.write()? && self.heard_goodbye)
    }
}
