//! Puts the steps of [ghost zones](crate::engine::ghosts) on the tape, and their copies on the board.

use std::sync::Arc;

use stencil_model::Channel;
use stencil_protocol::worker::GhostZones;
use stencil_template::Halos;

use super::Run;
use crate::engine::board::State;
use crate::engine::ghosts::{Leg, Opening, Route, tile_in};
use crate::engine::partition::Partition;
use crate::engine::tape::{Exchange, Work};

impl Run {
    pub(super) fn unroll_ghost_zones(&mut self, order: GhostZones) {
        self.add_addresses(order.addresses.iter().copied());
        if let Some(opening) = self.unroller.zones.reset(order) {
            self.push_opening(opening);
            self.unroller.stretch = None;
        }
    }

    /// Call this before each step of a block. It begins or ends a stretch there.
    pub(super) fn enter_step(&mut self, step: usize) {
        if self.refresh_copies(step) {
            let channels = self.unroller.zones.run(step);
            self.push_legs(channels.into_iter().map(|channel| (channel, Leg::Earlier(channel))));
        } else if !self.unroller.zones.covers(step) {
            self.unroller.stretch = None;
        }
    }

    /// Opens the stretch that begins at `step`, if there is one, and sends its copies what they lack.
    pub(super) fn refresh_copies(&mut self, step: usize) -> bool {
        let Some((opening, fields)) = self.unroller.zones.open(step, self.unroller.stamp.tick)
        else {
            return false;
        };
        self.push_opening(opening);
        let schema = self.context.schema.clone();
        self.push_legs(fields.into_iter().map(|field| {
            let (tiled, _) = schema.tiled(field).expect("a stretch has tiled fields");
            (Channel { field, topology: tiled.grid }, Leg::Refresh(field))
        }));
        true
    }

    /// Unrolls the send that is this `step` of the block.
    pub(super) fn unroll_send(&mut self, step: usize, halos: Halos) {
        let leg = self.unroller.zones.take_over(step, halos.channel);
        self.push_send(Exchange::new(halos, leg.map_or(Route::Owners, |it| Route::Sends(it.0))));
    }

    /// Unrolls the receive that is this `step` of the block.
    pub(super) fn unroll_receive(&mut self, step: usize, halos: Halos) {
        let Some((leg, is_checked)) = self.unroller.zones.take_over(step, halos.channel) else {
            return self.push_receive(Exchange::new(halos, Route::Owners));
        };
        self.push_receive(Exchange::new(halos, Route::Receives(leg)));
        if is_checked {
            self.push_send(Exchange::new(halos, Route::Check));
            self.push_receive(Exchange::new(halos, Route::Check));
        }
    }

    fn push_legs(&mut self, legs: impl Iterator<Item = (Channel, Leg)> + Clone) {
        let exchange = |channel, route| Exchange::new(Halos { channel, readers: None }, route);
        legs.clone().for_each(|(it, leg)| self.push_send(exchange(it, Route::Sends(leg))));
        legs.for_each(|(it, leg)| self.push_receive(exchange(it, Route::Receives(leg))));
    }

    fn push_opening(&mut self, opening: Opening) {
        let copies = opening.plan.keys().copied().filter(|&slot| slot != tile_in(slot));
        let new =
            Vec::from_iter(copies.clone().filter(|&slot| !self.copy_homes.has(tile_in(slot))));
        self.copy_homes.add(new.iter().copied().map(tile_in), &self.context.schema);
        for id in new {
            let (shared, home) = (self.board.slots.get(id), self.copy_homes.of(tile_in(id)));
            let mut slot = shared.lock();
            slot.partition = Some(Box::new(Partition::copy(tile_in(id), self.tape.end())));
            (slot.state, slot.home, slot.core) = (State::Woken, home, home);
            self.publisher.arrived.push(id);
        }
        self.unroller.stretch = Some((self.tape.end(), copies.count() as u32));
        self.push(Work::Stretch(Arc::new(opening)));
    }
}
