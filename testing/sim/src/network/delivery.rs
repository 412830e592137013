//! What becomes of packets on their way: delay, loss, and arrival.

use super::{Connection, ConnectionId, Incoming, MESH_SILENCE, MESH_TIMEOUT, Packet, Service};
use crate::{Host, MS, Micros, World};

/// How often stalled connections are tried again.
const RETRANSMIT: Micros = 100 * MS;

impl World {
    /// How long a packet takes, this time.
    pub(crate) fn latency(&mut self, from: Host, to: Host) -> Micros {
        let base = if from == to { 20 } else { self.setup.latency };
        let delay = |host| self.network.delays.get(&host).copied().unwrap_or(0);
        let usual = base + delay(from) + delay(to);
        let is_unlucky = self.is_stormy && self.dice.one_in(500);
        let spike = if is_unlucky { self.dice.scale(MS..=400 * MS) } else { 0 };
        self.dice.within(usual..=2 * usual) + spike
    }

    /// Retransmits, and times connections out, for ever.
    pub(crate) fn watch_connections(&mut self) {
        for id in self.network.all().collect::<Vec<_>>() {
            (0..2).for_each(|side| self.deliver(id, side));
            let Some(connection) = self.network.connections.get(&id) else { continue };
            let Connection { ends: [near, far], service, healthy_at, timeout, .. } = connection;
            let is_mesh = *service == Service::Mesh;
            let answers = |pid| !is_mesh || self.is_running(pid);
            let is_healthy = self.network.joins(near.host, far.host, is_mesh)
                && near.holder.is_some()
                && far.holder.is_some_and(answers);
            let (silent, timeout) = (self.now - healthy_at, *timeout);
            let is_dialling = is_mesh && !is_healthy && silent > MESH_SILENCE;
            let dialled = &mut self.connection(id).dialled;
            *dialled = match is_dialling {
                true => *dialled + RETRANSMIT,
                false => dialled.saturating_sub(RETRANSMIT / 4),
            };
            let is_spent =
                *dialled + MESH_SILENCE > *MESH_TIMEOUT.end() && silent > MESH_SILENCE * 3 / 2;
            if is_healthy {
                self.connection(id).healthy_at = self.now;
            } else if silent > timeout || is_spent {
                self.sever(id);
            }
        }
        self.sample_links();
        self.after(RETRANSMIT, Self::watch_connections);
    }

    pub(super) fn lose_tail(&mut self, id: ConnectionId, side: usize) {
        let queued = self.connection(id).ends[side].outgoing.len() as u64;
        let kept = self.dice.within(0..=queued) as usize;
        if side == 0 {
            self.strand_frames(id, kept);
        }
        self.connection(id).ends[side].outgoing.truncate(kept);
    }

    /// Frames on a mesh link that is given up may still turn up, long after.
    pub(super) fn strand_frames(&mut self, id: ConnectionId, from: usize) {
        let connection = self.connection(id);
        if connection.service == Service::Mesh && from == 0 {
            let frames =
                connection.ends[0].outgoing.drain(..).filter_map(|(_, packet)| match packet {
                    Packet::Data(frame) => Some(frame),
                    _ => None,
                });
            let (frames, address) = (frames.collect(), connection.address);
            self.deliver_late(address, frames);
        }
    }

    /// What is added to the latency of a packet between workers on these hosts.
    pub(crate) fn mesh_delay(&self, a: Host, b: Host) -> Micros {
        [a, b].iter().filter_map(|it| self.network.mesh_delays.get(it)).sum()
    }

    pub(super) fn transmit(&mut self, id: ConnectionId, side: usize, packet: Packet) {
        let [a, b] = &self.connection(id).ends;
        let (a, b) = (a.host, b.host);
        let (mut latency, now) = (self.latency(a, b), self.now);
        if self.connection(id).service == Service::Mesh {
            latency += self.mesh_delay(a, b);
        }
        let outgoing = &mut self.connection(id).ends[side].outgoing;
        let at = outgoing.back().map_or(0, |&(at, _)| at).max(now + latency);
        outgoing.push_back((at, packet));
        self.after(at - now, move |world| world.deliver(id, side));
    }

    /// Delivers what is due from one end.
    fn deliver(&mut self, id: ConnectionId, side: usize) {
        while let Some(connection) = self.network.connections.get(&id)
            && !connection.ends[side].outgoing.is_empty()
        {
            let (near, far) = (&connection.ends[side], &connection.ends[1 - side]);
            let (service, reader) = (connection.service, far.holder);
            let is_mesh = service == Service::Mesh;
            let is_open = match connection.is_accepted {
                true => self.network.carries(near.host, far.host, is_mesh),
                false => self.network.joins(near.host, far.host, is_mesh),
            };
            let now = self.now;
            let outgoing = &mut self.connection(id).ends[side].outgoing;
            let Some((_, packet)) = outgoing.pop_front_if(|(at, _)| is_open && *at <= now) else {
                return;
            };
            let hand = move |world: &mut Self, pid, incoming| {
                world.run_on(pid, move |world| world.receive(pid, id, incoming));
            };
            match (packet, reader) {
                (Packet::Dial, _) => self.accept(id),
                (Packet::Accept, Some(pid)) => hand(self, pid, Incoming::Connected),
                (Packet::Data(bytes), Some(pid)) => hand(self, pid, Incoming::Data(service, bytes)),
                (Packet::Close, _) => {
                    self.network.connections.remove(&id);
                    reader.into_iter().for_each(|pid| hand(self, pid, Incoming::Closed));
                }
                (_, None) => self.transmit(id, 1 - side, Packet::Close),
            }
        }
    }

    fn accept(&mut self, id: ConnectionId) {
        let address = self.connection(id).address;
        let Some(&pid) = self.network.listeners.get(&address) else {
            return self.transmit(id, 1, Packet::Close);
        };
        let connection = self.connection(id);
        (connection.is_accepted, connection.ends[1].holder) = (true, Some(pid));
        self.run_on(pid, move |world| {
            if world.network.side(id, pid).is_some() {
                world.transmit(id, 1, Packet::Accept);
            }
        });
    }
}
