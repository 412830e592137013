//! A run's part in local recovery: it keeps what it sends, sends that again, and takes what others
//! send again. Kernels are deterministic, so a frame that comes twice is the same both times.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use stencil_protocol::local_recovery::{NOBODY, Part, RecoveryAnswer, Replay};
use stencil_protocol::peer::{Content, Header};
use stencil_protocol::worker::{FromWorker, Trouble};
use stencil_protocol::{MemberId, Position, Tick};

use super::Run;
use crate::engine::partition::Partition;
use crate::engine::tape::{Stamp, Work};
use crate::engine::{Action, Core, frame};

const BUNDLE_BYTES: usize = 256 << 10;

impl Run {
    pub fn forget_sent_before(&mut self, position: Position) {
        self.sent.iter_mut().for_each(|sent| sent.forget_before(position));
    }

    pub fn answer_recovery(&mut self, answer: RecoveryAnswer) {
        self.tell(FromWorker::Recovering(self.seat(), answer));
    }

    /// Turns to the heirs, and sends them and the guests what the lost members were sent.
    pub fn on_replay(&mut self, replay: &Replay) {
        let addresses = &mut Arc::make_mut(&mut self.context).addresses;
        for (&heir, &address) in &replay.heirs {
            // The heir may listen where the lost member did, behind a link that is broken.
            let old = addresses.insert(heir, address);
            for address in old.into_iter().chain([address]) {
                self.broken.remove(&address);
                self.actions.push_back(Action::Redial(address));
            }
        }
        self.meet(replay.guests.values().copied());
        self.troubles.retain(|trouble| match trouble {
            Trouble::LinkBroken(peer) => !replay.heirs.contains_key(peer),
            _ => true,
        });
        self.heirs.extend(replay.heirs.keys());
        self.wanted_from = self.oldest_wanted();
        match self.bundles(replay) {
            Some(sends) => self.actions.extend(sends),
            None => self.answer_recovery(RecoveryAnswer::Overflowed),
        }
    }

    /// Logs the halos that a task has just sent to other members.
    pub(super) fn keep_halos(&mut self, partition: &Partition, core: &Core) {
        let Some(sent) = &mut self.sent else { return };
        // A task that ran across a replay's start sent to the lost members' addresses.
        let is_behind = !core.context.as_ref().is_some_and(|c| Arc::ptr_eq(c, &self.context));
        let mut outgoing = core.outgoing.iter();
        for &(exchange, Stamp { epoch, tick, .. }) in &core.sends {
            let is_logged = core.was_sent_early(&self.context.schema, exchange, tick);
            let (links, owners) = partition.links(exchange);
            for ((link, &owner), halo) in links.iter().zip(owners).zip(&mut outgoing) {
                if owner == self.context.seat.member || is_logged {
                    continue;
                }
                let content =
                    Content::Halo { to: link.neighbour, from: halo.from, side: halo.side };
                let header = Header { to: self.context.seat_of(owner), tick, epoch, content };
                sent.keep(&header, &halo.data);
                if is_behind && self.heirs.contains(&owner) {
                    let frame = frame::join(&header, &halo.data);
                    self.actions.push_back(Action::Send(self.context.addresses[&owner], frame));
                }
            }
        }
    }

    /// Holds frames back until the tape reaches them, since an inbox is made for a few at a time.
    pub(super) fn on_resent(&mut self, frames: &[u8]) {
        for frame in frame::unbundle(frames) {
            match frame::decode(frame) {
                Some((header, _)) => self.hold_early(header.tick, frame),
                None => return self.inconsistent("a resent frame arrived damaged".into()),
            }
        }
    }

    pub(super) fn hold_early(&mut self, tick: Tick, frame: &[u8]) {
        frame::bundle(self.early.entry(tick).or_default(), frame, &[]);
    }

    /// Takes in the held frames whose steps are on the tape. Returns whether there were any.
    pub(super) fn admit_early(&mut self) -> bool {
        let mut any = false;
        while let Some(held) = self.early.first_entry()
            && self.unroller.has_passed(*held.key())
        {
            let frames = held.remove();
            for (header, payload) in frame::unbundle(&frames).filter_map(frame::decode) {
                self.take_frame(header, payload);
            }
            any = true;
        }
        any
    }

    /// No frame of an earlier step is of use. An heir sends many such again.
    fn oldest_wanted(&self) -> Tick {
        let steps = self.tape.steps().map(|step| match step.work {
            Work::Receive(_, sent) => sent.tick,
            _ => step.stamp.tick,
        });
        steps.chain([self.unroller.oldest_open()]).min().unwrap_or_default()
    }

    /// `None` if the log has lost some of what is needed.
    fn bundles(&self, replay: &Replay) -> Option<Vec<Action>> {
        let here = self.seat().member;
        let (is_witness, part) = (replay.witness == here, replay.parts.get(&here).copied());
        let mut bundles = Bundles { run: self, open: BTreeMap::new(), sends: Vec::new() };
        for frame in self.sent.as_ref()?.since(replay.from)? {
            let (Header { to, tick, content, .. }, _) = frame::decode(frame)?;
            let (heir, was_sent) = (replay.heirs.get(&to.member), to.member != NOBODY);
            if tick.position >= replay.until {
                heir.into_iter().for_each(|&address| bundles.add(to.member, address, frame));
                continue;
            }
            let to_guest = |guest: &MemberId| bundles.add(*guest, replay.guests[guest].1, frame);
            match content {
                _ if tick.position < replay.from => {}
                Content::Halo { to, .. } if heir.is_some() => {
                    replay.partitions.get(&to).into_iter().for_each(to_guest)
                }
                Content::Totals(_) if is_witness && !was_sent => {
                    replay.guests.keys().for_each(to_guest)
                }
                Content::Partials(..)
                    if part == Some(if was_sent { Part::Subtree } else { Part::Own }) =>
                {
                    replay.guests.keys().take(1).for_each(to_guest)
                }
                _ => {}
            }
        }
        let Bundles { open, mut sends, .. } = bundles;
        sends.extend(open.into_values().map(|(address, frame)| Action::Send(address, frame)));
        Some(sends)
    }
}

/// Gathers logged frames into large ones, by their new receivers.
struct Bundles<'a> {
    run: &'a Run,
    open: BTreeMap<MemberId, (SocketAddr, Vec<u8>)>,
    sends: Vec<Action>,
}

impl Bundles<'_> {
    fn add(&mut self, member: MemberId, address: SocketAddr, frame: &[u8]) {
        let (_, bundle) = self.open.entry(member).or_insert_with(|| {
            let (to, content) = (self.run.context.seat_of(member), Content::Resent);
            let header = Header { to, tick: Tick::default(), epoch: Default::default(), content };
            (address, frame::join(&header, &[]))
        });
        frame::bundle(bundle, frame, &[]);
        if bundle.len() >= BUNDLE_BYTES {
            let full = self.open.remove(&member);
            self.sends.extend(full.map(|(address, frame)| Action::Send(address, frame)));
        }
    }
}
