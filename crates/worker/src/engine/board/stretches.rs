//! What a tile or a copy does at the steps of a stretch.

use stencil_model::{Failure, Halo, Schema, depends_on_tiles};

use crate::engine::ghosts::{Leg, Opening, Route};
use crate::engine::partition::Partition;
use crate::engine::tape::{Exchange, Stamp};

impl Partition {
    /// Returns false if it has written a field since the tick at which copies were sent it.
    pub fn begin_stretch(&mut self, Opening { plan, kept, drops_copies }: &Opening) -> bool {
        if *drops_copies && self.is_copy {
            *self = Self::copy(self.id, self.cursor);
        }
        let plan = plan.get(&self.slot()).cloned();
        self.stretch = plan.map(|plan| (self.cursor, plan));
        self.is_copy || kept.iter().all(|&(field, sent)| self.written(field) < Some(sent))
    }

    /// Whether it keeps the halos of `exchange` for its tasks.
    pub fn holds(&self, exchange: Exchange) -> bool {
        match exchange.route {
            Route::Owners => !self.is_copy,
            Route::Receives(Leg::Earlier(_)) => self.is_copy,
            route => matches!(route, Route::Receives(Leg::Step(_))),
        }
    }

    /// Uses halos that it does not [hold](Self::holds): those of a refresh, or of a check.
    pub fn consume(
        &mut self,
        (Exchange { channel, route, .. }, sent): (Exchange, Stamp),
        halos: &[Halo],
        schema: &Schema,
    ) -> Result<(), Failure> {
        let field = channel.field;
        if let (Some([cells]), [halo]) = (self.planned(route).map(|it| &it.cells[..]), halos) {
            let (cells, tile) = (cells.clone(), schema.tile(field, self.id).expect("it is tiled"));
            tile.write_cells(&cells, self.field_mut(field, schema), &halo.data);
            self.spoil(field, sent.tick);
        } else if route == Route::Check && !self.is_copy {
            let held = self.carried_state.held.iter().filter(|held| held.channel == channel);
            let computed = held.flat_map(|held| &held.halos);
            let [computed, received] = [Vec::from_iter(computed), Vec::from_iter(halos)]
                .map(|all| all.into_iter().map(|it| (it.key(), schema.canonical(field, &it.data))));
            if computed.ne(received) {
                let (name, id) = (&schema.field(field).name, self.id);
                let evidence = format!(
                    "the cells of `{name}` around tile {id} came out differently when they were \
                     computed again in a ghost zone"
                );
                return Err(Failure::Invalid(depends_on_tiles(&evidence).message));
            }
        }
        Ok(())
    }
}
