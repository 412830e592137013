//! Cuts the halos that a task sends, and posts those for other workers.

use stencil_model::{
    Buffer, Failure, Halo, Layout, PartitionId, Schema, Side, depends_on_tiles, halo,
};
use stencil_protocol::RankId;
use stencil_protocol::peer::Content;
use stencil_protocol::worker::WorkerFault;

use super::Bound;
use crate::engine::context::Context;
use crate::engine::ghosts::{Leg, Route};
use crate::engine::partition::Partition;
use crate::engine::splitting::edges::{self, EarlyEdges, HaloHash};
use crate::engine::tape::{Cursor, Exchange, Stamp, Tape, Work};

/// A halo travels in one frame of the mesh, which holds 1 GiB with its header.
const HALO_BYTES_MAX: usize = 1000 << 20;
/// A core keeps no buffer beyond this size for its next halos.
const KEPT_BYTES_MAX: usize = 16 << 20;

/// The sends of one task, and their halos.
#[derive(Default)]
pub struct Sends {
    steps: Vec<(Exchange, Stamp)>,
    /// One for each link of each send, and perhaps spare ones after those.
    halos: Vec<Halo>,
    /// The size of all the halos that have been cut, if any have.
    bytes: Option<u64>,
}

/// One halo, and where it goes.
pub struct Outgoing<'a> {
    pub exchange: Exchange,
    pub stamp: Stamp,
    /// The reader's slot.
    pub reader: PartitionId,
    pub owner: RankId,
    pub halo: &'a mut Halo,
}

impl Sends {
    pub fn is_empty(&self) -> bool {
        self.steps.is_empty()
    }

    pub fn bytes(&self) -> Option<u64> {
        self.bytes
    }

    pub fn clear(&mut self) {
        self.steps.clear();
        self.bytes = None;
    }

    /// Takes on the sends that begin at `cursor`, and returns where they end. Those that follow a
    /// launch join its task, because their fields are then still in the core's cache.
    pub fn list(&mut self, tape: &Tape, mut cursor: Cursor) -> Cursor {
        self.clear();
        for step in tape.from(cursor) {
            match step.work {
                Work::Send(exchange) => self.steps.push((exchange, step.stamp)),
                Work::Mark(_) => {}
                _ => break,
            }
            cursor = cursor.next();
        }
        cursor
    }

    pub fn retain(&mut self, is_kept: impl Fn(Exchange) -> bool) {
        self.steps.retain(|&(exchange, _)| is_kept(exchange));
    }

    /// The sends, and a place for the halo of each link of each of them.
    pub fn with_room(&mut self, partition: &Partition) -> (&[(Exchange, Stamp)], &mut [Halo]) {
        let count = self.steps.iter().map(|&(exchange, _)| partition.links(exchange).0.len()).sum();
        self.halos.resize_with(self.halos.len().max(count), Halo::default);
        (&self.steps, &mut self.halos[..count])
    }

    /// Copies every halo out of the partition's fields.
    pub fn cut(&mut self, schema: &Schema, partition: &mut Partition) {
        let (steps, halos) = self.with_room(partition);
        let mut unused = &mut *halos;
        for &(exchange, _) in steps {
            if partition.is_copy && partition.planned(exchange.route).is_none() {
                continue;
            }
            let stored = partition.field(exchange.channel.field, schema).clone();
            let (links, _) = partition.links(exchange);
            let own = unused.split_off_mut(..links.len()).expect("each link has a place");
            if let Route::Sends(Leg::Refresh(field)) = exchange.route {
                let wanted = partition.planned(exchange.route).into_iter().flat_map(|it| &it.cells);
                for (cells, halo) in wanted.zip(own) {
                    (halo.side, halo.from) = (Side(0), partition.id);
                    halo.data.clear();
                    let tile = schema.tile(field, partition.id).expect("only tiles are copied");
                    tile.read_cells(cells, &stored, &mut halo.data);
                }
                continue;
            }
            let is_huge = stored.len() > KEPT_BYTES_MAX && !schema.fills_margins(exchange.channel);
            if stored.is_shared() && (is_huge || are_messages(schema, exchange)) {
                // Their readers will want them there, and would otherwise hold two copies.
                own.iter_mut().for_each(|halo| halo.data = stored.alike(0));
            }
            halo::cut(schema, exchange.channel, partition.id, &stored, &links, own);
        }
        self.bytes = halos.iter().map(|halo| halo.data.len() as u64).reduce(|a, b| a + b);
    }

    pub fn outgoing(&mut self, partition: &Partition) -> impl Iterator<Item = Outgoing<'_>> {
        let routes = self.steps.iter().flat_map(|&(exchange, stamp)| {
            let (links, owners) = partition.links(exchange);
            let planned = partition.planned(exchange.route);
            (0..links.len()).map(move |index| {
                let reader = planned.map_or(links[index].neighbour, |it| it.slots[index]);
                (exchange, stamp, reader, owners[index])
            })
        });
        routes.zip(&mut self.halos).map(|((exchange, stamp, reader, owner), halo)| Outgoing {
            exchange,
            stamp,
            reader,
            owner,
            halo,
        })
    }

    /// Posts the halos that have been computed from edges, and notes them in the partition.
    pub fn post_edges(
        &mut self,
        context: &Context,
        partition: &mut Partition,
        mut post: impl FnMut(RankId, Stamp, Content, &mut Buffer),
    ) -> Result<(), WorkerFault> {
        let mut hash = HaloHash::default();
        for outgoing in self.outgoing(partition).filter(|it| it.owner != context.assignment.rank) {
            outgoing.check_size(&context.schema)?;
            hash.add(&context.schema, outgoing.exchange, outgoing.halo);
            outgoing.post(&context.schema, &mut post);
        }
        let (_, last) = self.steps.last().expect("edges are computed only for a send");
        partition.early_edges = EarlyEdges::Sent { until: last.tick, hash };
        Ok(())
    }

    /// Posts the halos for other workers. Those that the edges of `launch` have sent already are
    /// compared instead.
    pub fn post(
        &mut self,
        context: &Context,
        partition: &mut Partition,
        launch: Option<&Bound>,
        mut post: impl FnMut(RankId, Stamp, Content, &mut Buffer),
    ) -> Result<(), WorkerFault> {
        let early = match (std::mem::take(&mut partition.early_edges), launch) {
            (EarlyEdges::Sent { until, hash }, Some(bound)) => Some((until, hash, bound)),
            _ => None,
        };
        let (schema, mut repeated) = (&*context.schema, HaloHash::default());
        for outgoing in self.outgoing(partition) {
            // Local halos are limited too, so that whether a job fails never depends on its placement.
            outgoing.check_size(schema)?;
            let was_sent = early.is_some_and(|(until, _, bound)| {
                outgoing.stamp.tick <= until
                    && edges::can_supply(schema, &bound.launch, outgoing.exchange)
            });
            match outgoing.owner == context.assignment.rank {
                true => {}
                false if was_sent => repeated.add(schema, outgoing.exchange, outgoing.halo),
                false => outgoing.post(schema, &mut post),
            }
        }
        let Some((.., bound)) = early.filter(|&(_, sent, _)| sent != repeated) else {
            return Ok(());
        };
        let error = depends_on_tiles("its tile's edges came out differently when done alone");
        Err(WorkerFault::Failed(error.at(bound.place(context, partition.id))))
    }
}

fn are_messages(schema: &Schema, exchange: Exchange) -> bool {
    schema.field(exchange.channel.field).layout == Layout::Messages
}

impl Outgoing<'_> {
    fn post(self, schema: &Schema, post: &mut impl FnMut(RankId, Stamp, Content, &mut Buffer)) {
        let Halo { side, from, data } = self.halo;
        post(
            self.owner,
            self.stamp,
            Content::Halo { to: self.reader, from: *from, side: *side },
            data,
        );
        // This buffer's next halo may stay on the worker, and would take a message's memory along.
        if are_messages(schema, self.exchange) || data.len() > KEPT_BYTES_MAX {
            *data = Buffer::default();
        }
    }

    fn check_size(&self, schema: &Schema) -> Result<(), WorkerFault> {
        let (bytes, from) = (self.halo.data.len(), self.halo.from);
        if bytes <= HALO_BYTES_MAX {
            return Ok(());
        }
        let name = &schema.field(self.exchange.channel.field).name;
        Err(WorkerFault::Failed(Failure::Invalid(format!(
            "a halo of `{name}` from partition {from} takes {bytes} bytes, and at most \
             {HALO_BYTES_MAX} can be sent; use more partitions, or put only what neighbours need \
             in that field"
        ))))
    }
}
