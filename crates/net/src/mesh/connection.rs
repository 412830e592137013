//! One connection, as the polling thread sees it.
//!
//! Each direction serves at most one link, ever, and ends with a goodbye. So a link that is closed
//! in the middle of a frame disturbs neither the other direction nor its own successor.

use std::io::Read;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use super::inbound::{Cursor, Streams};
use super::opening::{Introduction, MeshId, Opening};
use super::record::RecordReader;
use super::wire::{TURN_BYTES, Wire, attempt};
use super::{Event, Link};
use crate::Error;

pub(super) struct MeshConnection {
    pub wire: Arc<Wire>,
    pub addr: SocketAddr,
    pub purpose: Purpose,
    /// When the opening must be over.
    pub open_by: Instant,
    pub cursor: Cursor,
    phase: Phase,
}

enum Phase {
    Opening(Box<Opening>),
    Open { peer: MeshId, reader: RecordReader },
}

/// What this end uses its sending direction for.
pub(super) enum Purpose {
    /// The peer dialled, and no link of ours uses the connection yet.
    Spare,
    /// The link that it was dialled for, or that took it over from the peer.
    Carries(Arc<Link>),
    /// This end has said goodbye, and will send nothing more.
    Spent,
}

impl MeshConnection {
    /// A connection that was dialled for `link`, or else accepted.
    pub fn new(
        wire: Arc<Wire>,
        addr: SocketAddr,
        link: Option<Arc<Link>>,
        opening: Opening,
        open_by: Instant,
    ) -> Self {
        let purpose = link.map_or(Purpose::Spare, Purpose::Carries);
        let phase = Phase::Opening(Box::new(opening));
        Self { wire, addr, purpose, open_by, cursor: Cursor::default(), phase }
    }

    /// The other mesh, once the opening is over.
    pub fn peer(&self) -> Option<MeshId> {
        if let Phase::Open { peer, .. } = self.phase { Some(peer) } else { None }
    }

    /// The link that must reconnect if this connection fails.
    pub fn link(&self) -> Option<&Arc<Link>> {
        if let Purpose::Carries(link) = &self.purpose { Some(link) } else { None }
    }

    /// Goes on with the opening, and returns the peer's introduction if that ends it. A listener
    /// introduces itself with `answer`.
    pub fn open(
        &mut self,
        answer: impl Fn(Introduction) -> Introduction,
    ) -> Result<Option<Introduction>, Error> {
        let Phase::Opening(opening) = &mut self.phase else { return Ok(None) };
        let Some(theirs) = opening.advance(&self.wire.socket, answer)? else { return Ok(None) };
        let (sealer, opener) = opening.ciphers()?;
        self.wire.on_opened(sealer);
        self.phase = Phase::Open { peer: theirs.mesh, reader: RecordReader::new(opener) };
        Ok(Some(theirs))
    }

    /// Reads for one turn, and delivers the frames that this completes. Returns whether the
    /// socket may hold more, which a later poll reports.
    ///
    /// A short read shows that no data is left, which saves a system call on nearly every record.
    /// It says nothing of the stream's end, so after a `hangup` event it is not trusted.
    pub fn receive(
        &mut self,
        hangup: bool,
        streams: &mut Streams,
        deliver: &mut impl FnMut(Event<'_>),
    ) -> Result<bool, Error> {
        let Phase::Open { peer, reader } = &mut self.phase else { return Ok(false) };
        let (mut socket, mut total) = (&self.wire.socket, 0);
        while total < TURN_BYTES {
            let reading = reader.read(
                |slices| Ok(attempt(|| socket.read_vectored(slices))?.unwrap_or(0)),
                |record| streams.on_record(*peer, &mut self.cursor, record, deliver),
            )?;
            if reading.bytes == 0 || (reading.was_short && !hangup) {
                return Ok(false);
            }
            total += reading.bytes;
        }
        self.wire.resume_later().map(|()| true)
    }

    /// Goes on with writing that had to stop. It must not flush a link otherwise, since the link's
    /// user may be holding frames back.
    pub fn resume(&self) -> Result<(), Error> {
        match self.link() {
            _ if !self.wire.take_stall() => {}
            Some(link) => link.flush(),
            // This is a goodbye, or the record that a closed link left.
            None => drop(self.wire.write(&mut self.wire.writer())?),
        }
        Ok(())
    }

    /// Ends our direction. Returns whether the connection can be dropped.
    ///
    /// One that is still opening cannot, since the peer may be sending on it already. It must be
    /// retired again once it is open.
    pub fn retire(&mut self) -> Result<bool, Error> {
        self.purpose = Purpose::Spent;
        if self.peer().is_none() {
            return Ok(false);
        }
        let mut writer = self.wire.writer();
        writer.say_goodbye();
        Ok(self.wire.write(&mut writer)? && self.cursor.heard_goodbye)
    }
}
