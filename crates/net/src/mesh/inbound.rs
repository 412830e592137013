//! A connection that a peer dialled, and sends frames on.

use std::net::SocketAddr;

use mio::Token;
use mio::net::TcpStream;
use rustls::server::UnbufferedServerConnection;

use super::MESH_FRAME_LIMIT;
use super::session::{Session, TURN_BYTES};
use super::switchboard::Switchboard;
use crate::frame::Deframer;
use crate::greeting::{self, Greeting, PartialGreeting};
use crate::{Error, Service, socket, tls};

pub(super) struct Inbound {
    pub peer: SocketAddr,
    session: Session<UnbufferedServerConnection>,
    request: PartialGreeting,
    deframer: Deframer,
}

impl Inbound {
    pub fn new(
        socket: TcpStream,
        peer: SocketAddr,
        board: &Switchboard,
        token: Token,
    ) -> Result<Self, Error> {
        // It is for the sender to notice a failure soon. This end only frees its memory.
        socket::tune(&socket, socket::SILENCE_MAX)?;
        let tls = UnbufferedServerConnection::new(board.access.tls.acceptor.clone())?;
        let session = Session::new(tls, socket, &board.registry, token)?;
        let (request, deframer) = (PartialGreeting::default(), Deframer::new(MESH_FRAME_LIMIT));
        Ok(Self { peer, session, request, deframer })
    }

    /// Whether the dialer's greeting has been accepted. One that is refused ends the connection.
    pub fn is_established(&self) -> bool {
        self.request.is_complete()
    }

    /// Reads for one turn, and delivers the frames that this completes.
    pub fn receive(
        &mut self,
        board: &Switchboard,
        hangup: bool,
        deliver: &mut impl FnMut(&[u8]),
    ) -> Result<(), Error> {
        let mut total = 0;
        while total < TURN_BYTES {
            let more = self.session.read(hangup)?;
            if self.is_established() {
                self.session.process(&[], |input| self.deframer.feed(input, deliver))?;
            } else {
                self.handshake()?;
            }
            self.session.write()?;
            let Some(len) = more else { return Ok(()) };
            total += len;
        }
        self.session.resume_later(&board.registry)
    }

    fn handshake(&mut self) -> Result<(), Error> {
        let mut request: Option<Greeting> = None;
        self.session.process(&[], |mut input| {
            request = request.or(self.request.absorb(&mut input).copied());
            match input {
                [] => Ok(()),
                _ => Err(Error::Garbage("data before the greeting was answered".into())),
            }
        })?;
        let Some(request) = request else { return Ok(()) };
        let verdict =
            greeting::judge(&request, tls::peer_role(&self.session.tls), &[Service::Peer]);
        self.session.process(&greeting::answer(&verdict), |_| Ok(()))?;
        self.session.write()?;
        verdict.map(drop)
    }
}
