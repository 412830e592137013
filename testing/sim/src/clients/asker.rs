//! Gets one request to the leader, trying one controller after another.

use stencil_checker::{Answer, Fact};
use stencil_protocol::client::{Refusal, Reply, Request};

use crate::audit::key_label;
use crate::network::{ConnectionId, Incoming, Service, decode};
use crate::{Host, MS, Micros, Pid, SECOND, World};

pub(super) struct Asker {
    pub request: Request,
    /// The connection of the current try, or of the answer.
    pub connection: Option<ConnectionId>,
    /// When to give that connection up.
    pub deadline: Micros,
    /// Whether a sending awaits its reply.
    is_sent: bool,
    /// How many sendings never got one.
    unanswered: u32,
    hint: Option<String>,
}

impl Asker {
    pub fn new(request: Request) -> Self {
        Self { request, connection: None, deadline: 0, is_sent: false, unanswered: 0, hint: None }
    }

    /// Dials, if there is no connection or its time is up. Says whether it did.
    pub fn tick(&mut self, world: &mut World, pid: Pid) -> bool {
        if self.connection.is_some() && world.now < self.deadline {
            return false;
        }
        // A slow controller may be left with the request while the next is asked.
        if let Some(old) = self.connection.take().filter(|_| !self.is_sent || world.dice.one_in(2))
        {
            world.abort(pid, old);
        }
        self.note(world, Answer::Unknown);
        let any = world.dice.pick(world.controller_hosts().map(Host::controller_address));
        let address = self.hint.take().or(any).and_then(|address| address.parse().ok());
        self.connection = Some(world.dial(pid, address.expect("an address"), Service::Client));
        self.deadline = world.now + world.dice.scale(300 * MS..=8 * SECOND);
        true
    }

    /// Takes what came over the current connection, and returns a leader's reply.
    pub fn hear(&mut self, world: &mut World, pid: Pid, incoming: Incoming) -> Option<Reply> {
        let connection = self.connection?;
        match incoming {
            Incoming::Connected => {
                self.is_sent = true;
                self.key().into_iter().for_each(|key| world.record(Fact::Sent(key)));
                world.send(pid, connection, &self.request);
            }
            Incoming::Closed => self.connection = None,
            Incoming::Data(_, bytes) => match decode(&bytes) {
                Reply::Refused(Refusal::NotLeader(hint)) => {
                    world.count("a request is refused for want of a leader");
                    self.note(world, Answer::Refused);
                    (self.connection, self.hint) = (None, hint);
                    world.close(pid, connection);
                }
                reply @ Reply::Refused(_) => {
                    // A leader's refusal answers the earlier sendings too.
                    for _ in 0..=std::mem::take(&mut self.unanswered) {
                        self.is_sent = true;
                        self.note(world, Answer::Refused);
                    }
                    return Some(reply);
                }
                reply => {
                    if std::mem::take(&mut self.unanswered) > 0 {
                        world.count("a request is accepted after an unknown outcome");
                    }
                    self.note(world, Answer::Accepted);
                    return Some(reply);
                }
            },
        }
        None
    }

    fn note(&mut self, world: &mut World, answer: Answer) {
        if let Some(key) = self.key().filter(|_| self.is_sent) {
            self.unanswered += u32::from(answer == Answer::Unknown);
            world.record(Fact::Answered(key, answer));
        }
        self.is_sent = false;
    }

    fn key(&self) -> Option<String> {
        match self.request {
            Request::Open(key, _)
            | Request::Submit { key, .. }
            | Request::Cancel(key, _)
            | Request::Move { key, .. }
            | Request::Update { key, .. }
            | Request::Drain { key, .. } => Some(key_label(key)),
            _ => None,
        }
    }
}
