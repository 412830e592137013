//! Connections that behave as TCP's do: in order, stalled by a cut, and broken by a long one.

mod delivery;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;

use serde::Serialize;
use serde::de::DeserializeOwned;
use stencil_model::id_type;

use crate::{Host, MS, Micros, Moment, Pid, SECOND, World};

/// How long a connection outlives a silent peer.
const TCP_TIMEOUT: Micros = 30 * SECOND;
/// A link replaces a connection that has been silent for about 4 s, and gives up 12 s later. One
/// simulated connection stands for all of a link's. A paused peer answers none of them.
const MESH_TIMEOUT: std::ops::RangeInclusive<Micros> = 15 * SECOND..=16_200 * MS;
const MESH_SILENCE: Micros = 4 * SECOND;
/// In a storm, some links cannot resend what their first connection lost, and so break with it.
const FRAIL_MESH_TIMEOUT: std::ops::RangeInclusive<Micros> = 3 * SECOND..=4500 * MS;

id_type! {
    /// Never reused.
    ConnectionId(u64)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Service {
    Client,
    Worker,
    Node,
    Mesh,
}

pub(crate) enum Incoming {
    /// The dial succeeded.
    Connected,
    Data(Service, Vec<u8>),
    Closed,
}

enum Packet {
    Dial,
    Accept,
    Data(Vec<u8>),
    Close,
}

struct End {
    host: Host,
    /// Its process, while that has it open.
    holder: Option<Pid>,
    /// Each with its earliest time of arrival.
    outgoing: VecDeque<(Micros, Packet)>,
}

struct Connection {
    service: Service,
    address: SocketAddr,
    /// The dialler's first.
    ends: [End; 2],
    is_accepted: bool,
    timeout: Micros,
    healthy_at: Micros,
    /// How long a link has spent dialling, less a quarter of the time that it has had a connection.
    dialled: Micros,
}

#[derive(Default)]
pub(crate) struct Network {
    pub listeners: BTreeMap<SocketAddr, Pid>,
    /// Hosts without power.
    pub down: BTreeSet<Host>,
    /// How many cuts stop the first host's packets to the second, and whether each stops only
    /// those between workers.
    pub cuts: BTreeMap<(Host, Host, bool), u32>,
    /// What is added to each packet from or to a host.
    pub delays: BTreeMap<Host, Micros>,
    /// The same, for only the packets between workers.
    pub mesh_delays: BTreeMap<Host, Micros>,
    connections: BTreeMap<ConnectionId, Connection>,
    next: ConnectionId,
}

impl Host {
    pub(crate) fn address(self, port: u16) -> SocketAddr {
        ([10, 0, 0, self.0 as u8], port).into()
    }

    pub(crate) fn of(address: SocketAddr) -> Self {
        let SocketAddr::V4(address) = address else { unreachable!("every host has a v4 address") };
        Self(address.ip().octets()[3].into())
    }
}

impl Network {
    fn carries(&self, from: Host, to: Host, is_mesh: bool) -> bool {
        let is_cut = |mesh_only| self.cuts.contains_key(&(from, to, mesh_only));
        let is_down = self.down.contains(&from) || self.down.contains(&to);
        !(is_down || is_cut(false) || (is_mesh && is_cut(true)))
    }

    /// Whether two hosts can hold a conversation.
    pub fn joins(&self, a: Host, b: Host, is_mesh: bool) -> bool {
        self.carries(a, b, is_mesh) && self.carries(b, a, is_mesh)
    }

    /// Whether a cut holds up something that a link has sent.
    pub fn is_stalled(&self, id: ConnectionId) -> bool {
        self.connections.get(&id).is_some_and(|Connection { ends: [near, far], .. }| {
            !near.outgoing.is_empty() && !self.joins(near.host, far.host, true)
        })
    }

    pub fn all(&self) -> impl Iterator<Item = ConnectionId> {
        self.connections.keys().copied()
    }

    /// The process at the other end.
    pub fn peer(&self, id: ConnectionId, pid: Pid) -> Option<Pid> {
        self.connections.get(&id)?.ends[1 - self.side(id, pid)?].holder
    }

    fn side(&self, id: ConnectionId, pid: Pid) -> Option<usize> {
        self.connections.get(&id)?.ends.iter().position(|end| end.holder == Some(pid))
    }
}

pub(crate) fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(message).expect("every message can be encoded")
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> T {
    postcard::from_bytes(bytes).expect("a message decodes as what its reader expects")
}

impl World {
    /// Data may be sent at once, and follows the handshake.
    pub(crate) fn dial(&mut self, pid: Pid, address: SocketAddr, service: Service) -> ConnectionId {
        let id = self.network.next;
        self.network.next = id.next();
        let end = |host, holder| End { host, holder, outgoing: VecDeque::new() };
        let connection = Connection {
            service,
            address,
            ends: [end(self.host_of(pid), Some(pid)), end(Host::of(address), None)],
            is_accepted: false,
            timeout: match service {
                Service::Mesh if self.is_stormy && !self.dice.one_in(3) => {
                    self.dice.within(FRAIL_MESH_TIMEOUT)
                }
                Service::Mesh => self.dice.within(MESH_TIMEOUT),
                _ => TCP_TIMEOUT,
            },
            healthy_at: self.now,
            dialled: 0,
        };
        self.network.connections.insert(id, connection);
        self.transmit(id, 0, Packet::Dial);
        id
    }

    pub(crate) fn send(
        &mut self,
        pid: Pid,
        id: ConnectionId,
        message: &(impl Serialize + std::fmt::Debug),
    ) {
        if self.setup.trace && !format!("{message:?}").starts_with("Heartbeat") {
            let to = self.name_of(self.network.peer(id, pid).unwrap_or_default());
            self.trace(pid, format_args!("c{id} to {to}: {message:?}"));
        }
        self.send_bytes(pid, id, encode(message));
    }

    pub(crate) fn send_bytes(&mut self, pid: Pid, id: ConnectionId, bytes: Vec<u8>) {
        if let Some(side) = self.network.side(id, pid) {
            self.mix_into_fingerprint(&bytes);
            if self.connection(id).service == Service::Worker {
                self.moments.push(Moment::Control(bytes.len()));
            }
            self.transmit(id, side, Packet::Data(bytes));
        }
    }

    /// Closes one end, after what it has sent.
    pub(crate) fn close(&mut self, pid: Pid, id: ConnectionId) {
        if let Some(side) = self.network.side(id, pid) {
            self.connection(id).ends[side].holder = None;
            self.transmit(id, side, Packet::Close);
        }
    }

    /// Closes one end. What it has sent may be lost, from some point on.
    pub(crate) fn abort(&mut self, pid: Pid, id: ConnectionId) {
        if let Some(side) = self.network.side(id, pid) {
            self.lose_tail(id, side);
            self.close(pid, id);
        }
    }

    /// Ends every connection of a process that has died. Without power, nobody is told.
    pub(crate) fn abandon_connections(&mut self, pid: Pid, has_power: bool) {
        self.network.listeners.retain(|_, listener| *listener != pid);
        for id in self.network.all().collect::<Vec<_>>() {
            match self.network.side(id, pid) {
                Some(_) if has_power => self.abort(pid, id),
                Some(side) => {
                    let end = &mut self.connection(id).ends[side];
                    end.holder = None;
                    end.outgoing.clear();
                }
                None => {}
            }
        }
    }

    /// Breaks a connection. Each end finds out in its own time.
    pub(crate) fn sever(&mut self, id: ConnectionId) {
        if !self.network.connections.contains_key(&id) {
            return;
        }
        self.strand_frames(id, 0);
        let connection = self.network.connections.remove(&id).expect("it was just there");
        for pid in connection.ends.iter().filter_map(|end| end.holder) {
            let delay = self.dice.scale(100..=100 * MS);
            self.later(pid, delay, move |world| world.receive(pid, id, Incoming::Closed));
        }
    }

    /// Holds up all that `pid` has yet to get across.
    pub(crate) fn stall(&mut self, pid: Pid, id: ConnectionId, delay: Micros) {
        let (Some(side), now) = (self.network.side(id, pid), self.now) else { return };
        self.connection(id).ends[side].outgoing.iter_mut().for_each(|(at, _)| *at = now + delay);
    }

    fn connection(&mut self, id: ConnectionId) -> &mut Connection {
        self.network.connections.get_mut(&id).expect("the caller has looked it up")
    }
}
