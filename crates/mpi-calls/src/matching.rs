//! Matches messages with receives, in a way that does not depend on when they arrive.
//!
//! A receive from a named rank reads that rank's stream until it finds its message. A receive from
//! `MPI_ANY_SOURCE` takes only a message that had been sent by the last standstill, and of those
//! the first by Lamport clock and then by rank. So it never takes an effect before its cause.
//!
//! Posting a receive costs a scan of the unmatched messages, and reading a message costs a scan of
//! the unmatched receives.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use crate::arguments::Status;
use crate::constants::ANY_TAG;
use crate::layout::Buffer;
use crate::{Result, Transport};

/// What a sender labels a message with.
#[derive(Clone, Copy)]
pub(crate) struct Envelope {
    /// Keeps communicators apart, and collectives from other messages.
    pub context: u64,
    /// The sender's rank in the communicator.
    pub source: i32,
    pub tag: i32,
}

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

/// What a rank knows of the events that led to its present. Each message carries its sender's.
#[derive(Clone, Copy, Default)]
struct History {
    lamport_clock: u64,
    has_synchronous_send: bool,
}

#[derive(Clone, Copy)]
struct Header {
    /// The world rank at the other end. It is not sent.
    stream: u32,
    envelope: Envelope,
    history: History,
    size: usize,
}

type HeaderBytes = [[u8; 8]; 4];

impl Header {
    fn encode(self) -> HeaderBytes {
        let Envelope { context, source, tag } = self.envelope;
        let history =
            self.history.lamport_clock << 1 | u64::from(self.history.has_synchronous_send);
        [context, (source as u64) << 32 | tag as u64, history, self.size as u64]
            .map(u64::to_le_bytes)
    }

    fn decode(stream: u32, bytes: HeaderBytes) -> Self {
        let [context, address, history, size] = bytes.map(u64::from_le_bytes);
        Self {
            stream,
            envelope: Envelope { context, source: (address >> 32) as i32, tag: address as i32 },
            history: History {
                lamport_clock: history >> 1,
                has_synchronous_send: history & 1 == 1,
            },
            size: size as usize,
        }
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

pub(crate) struct Matcher {
    transport: Box<dyn Transport>,
    history: History,
    /// Unmatched messages. Those of one sender are in order, and the settled ones come first.
    messages: VecDeque<Message>,
    /// Unmatched receives, in the order of posting.
    receives: VecDeque<Rc<Receive>>,
}

impl Matcher {
    pub fn new(transport: Box<dyn Transport>) -> Self {
        let (messages, receives) = Default::default();
        Self { transport, history: History::default(), messages, receives }
    }

    pub fn send(&mut self, stream: u32, envelope: Envelope, data: &[u8]) {
        self.history.lamport_clock += 1;
        let header = Header { stream, envelope, history: self.history, size: data.len() };
        self.transport.send(stream, &[header.encode().as_flattened(), data]);
    }

    /// A synchronous send is buffered like any other. Only a call that observes the order of events
    /// could tell, so [`Self::check_order_is_observable`] refuses those that it could affect.
    pub fn note_synchronous_send(&mut self) {
        self.history.has_synchronous_send = true;
    }

    pub fn check_order_is_observable(&self) -> Result {
        ensure!(
            !self.history.has_synchronous_send,
            "Stencil does not provide MPI_ANY_SOURCE, MPI_Test, MPI_Testall, MPI_Iprobe or \
             MPI_Waitany after MPI_Ssend or MPI_Issend; use MPI_Send or MPI_Isend if the program \
             does not rely on their waiting"
        );
        Ok(())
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
    pub fn peek(&self, pattern: &Pattern) -> Result<Option<Status>> {
        let index = self.available(pattern, self.receives.len())?;
        Ok(index.map(|it| self.messages[it].header.status()))
    }

    pub fn probe(&mut self, pattern: &Pattern) -> Result<Status> {
        loop {
            if let Some(status) = self.peek(pattern)? {
                return Ok(status);
            }
            self.advance(pattern, self.first_for(pattern).is_some())?;
        }
    }

    /// Waits for a standstill, and matches all that had been sent by then.
    pub fn settle(&mut self, is_polling: bool) -> Result {
        for (stream, mut unread) in (0..).zip(self.transport.settle(is_polling)) {
            while unread > 0 {
                unread -= size_of::<HeaderBytes>() + self.read(stream)?.size;
            }
        }
        let order = |it: &Message| (it.header.history.lamport_clock, it.header.envelope.source);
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
        let Some(stream) = pattern.stream.filter(|_| !is_held) else {
            return self.settle(false).map(|()| false);
        };
        let unmatched = self.messages.len();
        Ok(pattern.accepts(&self.read(stream)?) && self.messages.len() > unmatched)
    }

    fn first_for(&self, pattern: &Pattern) -> Option<usize> {
        self.messages.iter().position(|it| pattern.accepts(&it.header))
    }

    /// The pattern's first message, unless one of the first `earlier` receives may yet take it.
    fn available(&self, pattern: &Pattern, earlier: usize) -> Result<Option<usize>> {
        let Some(index) = self.first_for(pattern) else { return Ok(None) };
        let message = &self.messages[index];
        if pattern.stream.is_none() {
            self.check_order_is_observable()?;
        }
        let is_held = pattern.stream.is_none() && !message.is_settled
            || self.receives.range(..earlier).any(|it| it.pattern.accepts(&message.header));
        Ok((!is_held).then_some(index))
    }

    fn try_match(&mut self, position: usize) -> Result<bool> {
        let index = self.available(&self.receives[position].pattern, position)?;
        let Some(message) = index.and_then(|it| self.messages.remove(it)) else { return Ok(false) };
        let receive = self.receives.remove(position).expect("the position was just used");
        receive.complete(&message.header, message.data).map(|()| true)
    }

    /// Reads one message, straight into its receive's buffer if no wildcard was posted before that.
    fn read(&mut self, stream: u32) -> Result<Header> {
        let mut bytes = HeaderBytes::default();
        self.transport.receive(stream, bytes.as_flattened_mut());
        let header = Header::decode(stream, bytes);
        self.history.lamport_clock = self.history.lamport_clock.max(header.history.lamport_clock);
        self.history.has_synchronous_send |= header.history.has_synchronous_send;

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
        self.transport.receive(stream, into);
        if let Some(receive) = receive {
            receive.complete(&header, data)?;
        } else {
            self.messages.push_back(Message { header, data, is_settled: false });
            first.map(|position| self.try_match(position)).transpose()?;
        }
        Ok(header)
    }
}
