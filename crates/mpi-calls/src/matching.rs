//! Matches messages with receives, in a way that does not depend on when they arrive.
//!
//! A receive from a named rank reads that rank's stream until it finds its message. A receive from
//! `MPI_ANY_SOURCE` takes only a message that had been sent by the last standstill, and of those
//! the first by Lamport clock and then by rank. So it never takes an effect before its cause.
//!
//! A synchronous send waits for a receipt, which is sent when its message is matched. The receiver
//! may be blocked on another stream, so the sender asks for a standstill, at which every rank reads
//! all its streams.
//!
//! Posting a receive costs a scan of the unmatched messages, and reading a message costs a scan of
//! the unmatched receives.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use stencil_mpi_rank as rank;

use crate::Result;
use crate::arguments::Status;
use crate::constants::ANY_TAG;
use crate::layout::Buffer;

/// The context of receipts.
const RECEIPTS: u64 = u64::MAX;

/// What a sender labels a message with.
#[derive(Clone, Copy)]
pub(crate) struct Envelope {
    /// Keeps communicators apart, and collectives from other messages.
    pub context: u64,
    /// The sender's rank in the communicator.
    pub source: i32,
    pub tag: i32,
}

/// The world rank to which a message goes, and its label.
pub(crate) type Route = (u32, Envelope);

/// What a receive selects messages by.
#[derive(Clone, Copy)]
pub(crate) struct Pattern {
    pub context: u64,
    pub tag: i32,
    /// The sender's rank in the world, or `None` for `MPI_ANY_SOURCE`.
    pub stream: Option<u32>,
}

impl Pattern {
    fn accepts(&self, header: &Header) -> bool {
        self.context == header.envelope.context
            && self.stream.is_none_or(|it| it == header.stream)
            && (self.tag == ANY_TAG || self.tag == header.envelope.tag)
    }
}

#[derive(Clone, Copy)]
struct Header {
    /// The world rank at the other end. It is not sent.
    stream: u32,
    envelope: Envelope,
    lamport_clock: u64,
    wants_receipt: bool,
    size: usize,
}

type HeaderBytes = [[u8; 8]; 4];

impl Header {
    fn encode(self) -> HeaderBytes {
        let Envelope { context, source, tag } = self.envelope;
        let stamp = self.lamport_clock << 1 | u64::from(self.wants_receipt);
        [context, (source as u64) << 32 | tag as u64, stamp, self.size as u64].map(u64::to_le_bytes)
    }

    fn decode(stream: u32, bytes: HeaderBytes) -> Self {
        let [context, address, stamp, size] = bytes.map(u64::from_le_bytes);
        Self {
            stream,
            envelope: Envelope { context, source: (address >> 32) as i32, tag: address as i32 },
            lamport_clock: stamp >> 1,
            wants_receipt: stamp & 1 == 1,
            size: size as usize,
        }
    }

    fn receipt_tag(&self) -> i32 {
        self.lamport_clock as i32 & i32::MAX
    }

    fn status(&self) -> Status {
        Status::new(self.envelope.source, self.envelope.tag, self.size)
    }
}

struct Message {
    header: Header,
    data: Vec<u8>,
    /// Whether it had been sent by the last standstill.
    is_settled: bool,
}

/// A receive that has been posted.
pub(crate) struct Receive {
    pattern: Pattern,
    /// Without one, the data is kept for [`Matcher::wait`] to return.
    buffer: Option<Buffer>,
    outcome: RefCell<Option<(Status, Vec<u8>)>>,
}

impl Receive {
    pub fn is_done(&self) -> bool {
        self.outcome.borrow().is_some()
    }

    pub fn room(&self) -> Option<usize> {
        self.buffer.as_ref().map(Buffer::size)
    }

    /// `data` is what has not been put into the buffer yet.
    fn complete(&self, header: &Header, mut data: Vec<u8>) -> Result {
        if let Some(buffer) = &self.buffer {
            let (size, room, source) = (header.size, buffer.size(), header.envelope.source);
            ensure!(size <= room, "rank {source} sent {size} bytes to a buffer of {room}");
            buffer.unpack(&std::mem::take(&mut data));
        }
        self.outcome.replace(Some((header.status(), data)));
        Ok(())
    }
}

#[derive(Default)]
pub(crate) struct Matcher {
    is_for_operator: bool,
    lamport_clock: u64,
    /// Unmatched messages. Those of one sender are in order, and the settled ones come first.
    messages: VecDeque<Message>,
    /// Unmatched receives, in the order of posting.
    receives: VecDeque<Rc<Receive>>,
}

impl Matcher {
    /// The standard lets an operator make any call that does not communicate.
    pub fn for_operator() -> Self {
        Self { is_for_operator: true, ..Self::default() }
    }

    fn check_may_communicate(&self) {
        if self.is_for_operator {
            rank::refuse("the function of an MPI_Op cannot send or receive")
        }
    }

    pub fn send(&mut self, to: u32, envelope: Envelope, data: &[u8]) {
        self.write((to, envelope), data, false);
    }

    /// Returns the receive of the receipt.
    pub fn send_synchronously(&mut self, route: Route, data: &[u8]) -> Result<Rc<Receive>> {
        let tag = self.write(route, data, true).receipt_tag();
        self.post(Pattern { context: RECEIPTS, tag, stream: Some(route.0) }, None)
    }

    fn write(&mut self, (stream, envelope): Route, data: &[u8], wants_receipt: bool) -> Header {
        self.lamport_clock += 1;
        let (lamport_clock, size) = (self.lamport_clock, data.len());
        let header = Header { stream, envelope, lamport_clock, wants_receipt, size };
        self.check_may_communicate();
        rank::send(stream, &[header.encode().as_flattened(), data]);
        header
    }

    fn complete(&mut self, receive: &Receive, header: &Header, data: Vec<u8>) -> Result {
        if header.wants_receipt {
            let receipt = Envelope { context: RECEIPTS, source: 0, tag: header.receipt_tag() };
            self.send(header.stream, receipt, &[]);
        }
        receive.complete(header, data)
    }

    pub fn post(&mut self, pattern: Pattern, buffer: Option<Buffer>) -> Result<Rc<Receive>> {
        let receive = Rc::new(Receive { pattern, buffer, outcome: RefCell::new(None) });
        self.receives.push_back(receive.clone());
        self.try_match(self.receives.len() - 1)?;
        Ok(receive)
    }

    pub fn wait(&mut self, receive: &Receive) -> Result<(Status, Vec<u8>)> {
        // A message that suits an unmatched receive is held for a wildcard, until a standstill.
        let mut is_held = !receive.is_done() && self.first_for(&receive.pattern).is_some();
        loop {
            if let Some(outcome) = receive.outcome.take() {
                return Ok(outcome);
            }
            is_held = self.advance(&receive.pattern, is_held)?;
        }
    }

    /// The message that a receive would get if it were posted now, if that is known.
    pub fn peek(&self, pattern: &Pattern) -> Option<Status> {
        let index = self.available(pattern, self.receives.len())?;
        Some(self.messages[index].header.status())
    }

    pub fn probe(&mut self, pattern: &Pattern) -> Result<Status> {
        loop {
            if let Some(status) = self.peek(pattern) {
                return Ok(status);
            }
            self.advance(pattern, self.first_for(pattern).is_some())?;
        }
    }

    /// Waits for a standstill, and matches all that had been sent by then.
    pub fn settle(&mut self, is_polling: bool) -> Result {
        self.check_may_communicate();
        self.on_standstill(rank::settle(is_polling))
    }

    fn on_standstill(&mut self, unread: Vec<usize>) -> Result {
        for (stream, mut unread) in (0..).zip(unread) {
            while unread > 0 {
                let header = self.read(stream)?.expect("unread bytes need no waiting");
                unread -= size_of::<HeaderBytes>() + header.size;
            }
        }
        let order = |it: &Message| (it.header.lamport_clock, it.header.envelope.source);
        self.messages.make_contiguous().sort_by_key(order);
        self.messages.iter_mut().for_each(|it| it.is_settled = true);
        let mut position = 0;
        while position < self.receives.len() {
            position += usize::from(!self.try_match(position)?);
        }
        Ok(())
    }

    /// Blocks until more is known. Returns whether a message for the pattern came and is unmatched.
    fn advance(&mut self, pattern: &Pattern, is_held: bool) -> Result<bool> {
        let Some(stream) = pattern.stream.filter(|_| !is_held && pattern.context != RECEIPTS)
        else {
            return self.settle(false).map(|()| false);
        };
        let unmatched = self.messages.len();
        Ok(self.read(stream)?.is_some_and(|it| pattern.accepts(&it))
            && self.messages.len() > unmatched)
    }

    fn first_for(&self, pattern: &Pattern) -> Option<usize> {
        self.messages.iter().position(|it| pattern.accepts(&it.header))
    }

    /// The pattern's first message, unless one of the first `earlier` receives may yet take it.
    fn available(&self, pattern: &Pattern, earlier: usize) -> Option<usize> {
        let index = self.first_for(pattern)?;
        let message = &self.messages[index];
        let is_held = pattern.stream.is_none() && !message.is_settled
            || self.receives.range(..earlier).any(|it| it.pattern.accepts(&message.header));
        (!is_held).then_some(index)
    }

    fn try_match(&mut self, position: usize) -> Result<bool> {
        let index = self.available(&self.receives[position].pattern, position);
        let Some(message) = index.and_then(|it| self.messages.remove(it)) else { return Ok(false) };
        let receive = self.receives.remove(position).expect("the position was just used");
        self.complete(&receive, &message.header, message.data).map(|()| true)
    }

    /// Reads one message, straight into its receive's buffer if no wildcard was posted before that.
    /// Returns `None` if a standstill came instead.
    fn read(&mut self, stream: u32) -> Result<Option<Header>> {
        let mut bytes = HeaderBytes::default();
        self.check_may_communicate();
        if let Err(unread) = rank::recv(stream, bytes.as_flattened_mut()) {
            return self.on_standstill(unread).map(|()| None);
        }
        let header = Header::decode(stream, bytes);
        self.lamport_clock = self.lamport_clock.max(header.lamport_clock);

        let first = self.receives.iter().position(|it| it.pattern.accepts(&header));
        let certain =
            first.filter(|&it| self.receives.range(..=it).all(|it| it.pattern.stream.is_some()));
        let receive = certain.and_then(|it| self.receives.remove(it));
        let mut buffer = receive.as_ref().and_then(|it| it.buffer.clone());
        let mut data = Vec::new();
        let direct = buffer.as_mut().and_then(|it| it.as_dense()?.get_mut(..header.size));
        let into = direct.unwrap_or_else(|| {
            data = vec![0; header.size];
            &mut data
        });
        rank::recv(stream, into).expect("a message is sent whole");
        if let Some(receive) = receive {
            self.complete(&receive, &header, data)?;
        } else {
            self.messages.push_back(Message { header, data, is_settled: false });
            first.map(|position| self.try_match(position)).transpose()?;
        }
        Ok(Some(header))
    }
}
