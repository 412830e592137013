//! One connection, as the polling thread sees it.
//!
//! Each direction serves at most one link, ever, and ends with a goodbye. So a link that is closed
//! in the middle of a frame disturbs neither the other direction nor its own successor.

use std::io::Read;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use super::inbound::{Cursor, Streams};
use super::opening::{MeshId, Opened, Opening};
use super::record::RecordReader;
use super::wire::{TURN_BYTES, Wire, attempt};
use super::{Event, Link};
use crate::Error;

pub(super) struct MeshConnection {
    pub wire: Arc<Wire>,
    pub addr: SocketAddr,
    pub is_dialled: bool,
    pub purpose: Purpose,
    /// When the opening must be over.
    pub open_by: Instant,
    pub cursor: Cursor,
    phase: Phase,
}

enum Phase {
    Opening(Box<Opening>),
    Open { peer: MeshId, received: u64, reader: RecordReader },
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
        opening: Opening,
        open_by: Instant,
    ) -> Self {
        let (is_dialled, purpose) = (link.is_some(), link.map_or(Purpose::Spare, Purpose::Awaits));
        let phase = Phase::Opening(Box::new(opening));
        Self { wire, addr, is_dialled, purpose, open_by, cursor: Cursor::default(), phase }
    }

    /// The other mesh, once the opening is over.
    pub fn peer(&self) -> Option<MeshId> {
        if let Phase::Open { peer, .. } = self.phase { Some(peer) } else { None }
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
    ///
    /// A short read shows that no data is left, which saves a system call on nearly every record.
    /// It says nothing of the stream's end, so after a `hangup` event it is not trusted.
    pub fn receive(
        &mut self,
        hangup: bool,
        streams: &mut Streams,
        deliver: &mut impl FnMut(Event<'_>),
    ) -> Result<bool, Error> {
        if let Phase::Opening(opening) = &mut self.phase
            && let Some(opened) = opening.advance(&self.wire.socket, streams)?
        {
            let Opened { peer, received, sealer, opener } = opened;
            self.wire.on_opened(sealer);
            self.phase = Phase::Open { peer, received, reader: RecordReader::new(opener) };
        }
        let Phase::Open { peer, reader, .. } = &mut self.phase else { return Ok(false) };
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

    /// How many records of the link that this was dialled for the peer had at the opening.
    pub fn received_by_peer(&self) -> u64 {
        if let Phase::Open { received, .. } = self.phase { received } else { 0 }
    }

    /// Whether our direction has ended.
    pub fn said_goodbye(&self) -> bool {
        self.peer().is_some() && self.wire.writer().said_goodbye()
    }

    /// Goes on with writing that had to stop. It must not flush a link otherwise, since the link's
    /// user may be holding frames back.
    pub fn resume(&self) -> Result<(), Error> {
        if !self.wire.take_stall() {
            return Ok(());
        }
        if let Purpose::Carries(link) | Purpose::Releases { link, .. } = &self.purpose {
            link.flush();
        }
        // No link finishes a goodbye, or the record that a closed link left.
        if !matches!(self.purpose, Purpose::Carries(_)) {
            self.wire.write(&mut self.wire.writer())?;
        }
        Ok(())
    }

    /// Ends our direction. Returns whether the connection can be dropped.
    pub fn retire(&mut self) -> Result<bool, Error> {
        self.purpose = Purpose::Spent;
        if self.peer().is_none() {
            return Ok(true);
        }
        let mut writer = self.wire.writer();
        writer.say_goodbye();
        Ok(self.wire.write(&mut writer)? && self.cursor.heard_goodbye)
    }
}
