//! A worker's ghost zones as of the end of its tape: their plans, and what their copies hold.
//!
//! Every rank unrolls the same steps, so all agree on what must be sent without asking each other.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use stencil_model::{Channel, FieldId, PartitionId, Schema};
use stencil_protocol::worker::GhostZones;
use stencil_protocol::{Epoch, RankId, Tick};
use stencil_template::Template;

use super::plan::{Leg, Owners, Plan, Planner};
use super::slots::copy_slot;
use super::stretch::{self, Stretch};

/// A stretch is checked on its first run, and then ever more seldom, down to one run in this many.
/// A checked run waits for the network as often as one without ghost zones.
const CHECK_INTERVAL_MAX: u64 = 256;

/// The step with which a stretch begins on the tape.
#[derive(Default)]
pub struct Opening {
    pub plan: Arc<Plan>,
    /// The fields that copies still hold, each with the tick at which they were sent it.
    pub kept: Vec<(FieldId, Tick)>,
    /// Whether the copies in `plan` are only to free their memory.
    pub drops_copies: bool,
}

#[derive(Default)]
pub struct Zones {
    /// The latest, for its depths.
    order: GhostZones,
    owners: Owners,
    /// That of the latest block.
    epoch: Epoch,
    /// The stretches of templates, by their first steps. The block being unrolled has the first.
    templates: Vec<(Arc<Template>, BTreeMap<usize, Planned>)>,
    is_block_planned: bool,
    /// The slots of the copies that may hold memory.
    copies: BTreeSet<PartitionId>,
    /// The last launch that wrote each field.
    written: BTreeMap<FieldId, Tick>,
    /// The plan for which copies hold the current halos of each channel.
    halos: BTreeMap<Channel, Arc<Plan>>,
}

struct Planned {
    stretch: Stretch,
    plan: Arc<Plan>,
    /// When its copies were last sent each field.
    sent: BTreeMap<FieldId, Tick>,
    runs: u64,
}

impl Zones {
    /// Takes an order, after which copies hold nothing. If the plans change, returns the step that
    /// frees the copies.
    pub fn reset(&mut self, mut order: GhostZones) -> Option<Opening> {
        self.expire();
        let tiles = order.tiles.take()?.into_iter().flatten().map(PartitionId);
        let Self { copies, mut owners, .. } = std::mem::take(self);
        owners.extend(tiles.zip(std::mem::take(&mut order.owners)));
        owners.retain(|_, _| order.is_on());
        (self.order, self.owners) = (order, owners);
        let plan = Arc::new(copies.into_iter().map(|slot| (slot, Arc::default())).collect());
        Some(Opening { plan, kept: Vec::new(), drops_copies: true })
    }

    /// Call this before each block. After a patch, a rank whose plans stand must begin as afresh as
    /// those near the patch do.
    pub fn enter(&mut self, epoch: Epoch) {
        if std::mem::replace(&mut self.epoch, epoch) != epoch {
            self.expire();
            self.all_planned().for_each(|planned| planned.runs = 0);
        }
    }

    fn expire(&mut self) {
        self.halos.clear();
        self.all_planned().for_each(|planned| planned.sent.clear());
    }

    fn all_planned(&mut self) -> impl Iterator<Item = &mut Planned> {
        self.templates.iter_mut().flat_map(|(_, planned)| planned.values_mut())
    }

    /// Begins a block. It has no stretches unless its template is given.
    pub fn begin_block(&mut self, template: Option<&Arc<Template>>, schema: &Schema, here: RankId) {
        let template = template.filter(|_| self.order.is_on());
        self.is_block_planned = template.is_some();
        let Some(template) = template else { return };
        let known = self.templates.iter().position(|(other, _)| Arc::ptr_eq(other, template));
        let index = known.unwrap_or_else(|| {
            let (steps, owners) = (&template.steps, &self.owners);
            let planned = stretch::find(steps, &self.order, schema).into_iter().map(|stretch| {
                let plan = Planner { schema, owners, steps, stretch: &stretch }.plan(here).into();
                (stretch.steps.start, Planned { stretch, plan, sent: BTreeMap::new(), runs: 0 })
            });
            self.templates.retain(|(other, _)| Arc::strong_count(other) > 1);
            self.templates.push((template.clone(), planned.collect()));
            self.templates.len() - 1
        });
        self.templates.swap(0, index);
    }

    /// Notes that a launch writes `field`.
    pub fn on_write(&mut self, field: FieldId, tick: Tick) {
        if self.order.is_on() {
            self.written.insert(field, tick);
        }
    }

    /// If a stretch of the block begins at `step`, returns its opening, and the fields that owners
    /// must send directly after that, which is at `tick`.
    pub fn open(&mut self, step: usize, tick: Tick) -> Option<(Opening, Vec<FieldId>)> {
        let (_, stretches) = self.templates.first_mut().filter(|_| self.is_block_planned)?;
        let Planned { stretch, plan, sent, .. } = stretches.get_mut(&step)?;
        sent.retain(|field, sent| self.written.get(field) < Some(sent));
        let kept = Vec::from_iter(sent.clone());
        let due =
            Vec::from_iter(stretch.fields.iter().copied().filter(|it| !sent.contains_key(it)));
        sent.extend(due.iter().map(|&field| (field, tick)));
        self.halos.retain(|channel, _| !due.contains(&channel.field));
        self.copies.extend(plan.range(copy_slot(PartitionId(0))..).map(|(&slot, _)| slot));
        Some((Opening { plan: plan.clone(), kept, drops_copies: false }, due))
    }

    /// Counts a run of the stretch that has been opened at `step`, and returns the earlier halos
    /// that its copies lack.
    pub fn run(&mut self, step: usize) -> Vec<Channel> {
        let planned = self.templates[0].1.get_mut(&step).expect("it has been opened");
        planned.runs += 1;
        let is_lacking = |&channel: &Channel| {
            let before = self.halos.insert(channel, planned.plan.clone());
            before.is_none_or(|plan| !Arc::ptr_eq(&plan, &planned.plan))
        };
        planned.stretch.earlier_halos.iter().copied().filter(is_lacking).collect()
    }

    /// Whether this step of the block is in a stretch.
    pub fn covers(&self, step: usize) -> bool {
        self.around(step).is_some()
    }

    /// If the exchange that this step sends or receives on `channel` stays on the worker, returns its
    /// leg, and whether it is to be checked against the owners.
    pub fn take_over(&mut self, step: usize, channel: Channel) -> Option<(Leg, bool)> {
        let &Planned { ref stretch, runs, .. } = self.around(step)?;
        let &[_, receive] = stretch.exchanges.iter().find(|steps| steps.contains(&step))?;
        self.halos.remove(&channel);
        let is_early_check = runs.is_power_of_two() && runs.ilog2().is_multiple_of(2);
        Some((Leg::Step(receive as u32), is_early_check || runs.is_multiple_of(CHECK_INTERVAL_MAX)))
    }

    fn around(&self, step: usize) -> Option<&Planned> {
        let (_, stretches) = self.templates.first().filter(|_| self.is_block_planned)?;
        let (_, planned) = stretches.range(..=step).next_back()?;
        planned.stretch.steps.contains(&step).then_some(planned)
    }
}
