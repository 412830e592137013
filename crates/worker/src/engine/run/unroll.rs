//! Turns granted orders into steps on the tape, taking jumps as their conditions become known.

use std::collections::VecDeque;
use std::sync::Arc;

use stencil_model::{
    Arg, Failure, Iteration, Launch, Operand, Place, Reduce, Scalar, Serial, Until, ValueId,
};
use stencil_placement::Branch;
use stencil_protocol::worker::{Entry, Grant, Instance, Order, Plan, WorkerFault};
use stencil_protocol::{Position, Tick};
use stencil_template::{Halos, Step, Template};

use super::Run;
use super::audiences::Audiences;
use crate::engine::ghosts::{Route, Zones};
use crate::engine::tape::{Audience, Cursor, Exchange, Fetch, Mark, Stamp, TapeStep, Work};
use crate::engine::values::Cell;

/// Rounds with no launch need no core, so they run under the engine's lock, where not even a
/// cancellation can reach them.
const ROUNDS_WITHOUT_LAUNCH_MAX: u32 = 1_000_000;

/// The state of the worker as of the end of the tape.
#[derive(Default)]
pub struct Unroller {
    /// The end of the latest grant.
    pub granted: Position,
    /// The stamp of the next step.
    pub stamp: Stamp,
    pub iteration: Iteration,
    /// That of the next launch.
    serial: Serial,
    pub audiences: Audiences,
    pub branch: Branch,
    pub zones: Zones,
    /// Where the stretch that is being unrolled opens, and how many copies take part in it.
    pub stretch: Option<(Cursor, u32)>,
    queue: VecDeque<Queued>,
    templates: Vec<Arc<Template>>,
    /// The block being unrolled.
    template: Option<Arc<Template>>,
    frame: Frame,
    /// Sends whose receives have not been unrolled. A stretch's exchanges nest within the template's.
    in_flight: Vec<(Halos, Stamp)>,
}

enum Queued {
    Entry(Entry),
    GrantEnd { until: Position, values_logged: ValueId },
}

/// Where a block stands. Its lists are reused from block to block.
#[derive(Default)]
struct Frame {
    next_step: usize,
    /// Whether that step has been tried, and waits for a value.
    is_waiting: bool,
    args: Vec<Cell>,
    registers: Vec<Cell>,
    first_value: ValueId,
    /// For each open loop that has gone round, its test's step and its finished rounds.
    rounds: Vec<(usize, u32)>,
    rounds_without_launch: u32,
}

impl Frame {
    fn cell(&self, operand: Operand) -> Cell {
        match operand {
            Operand::Arg(index) => self.args[index as usize].clone(),
            Operand::Register(register) => self.registers[register.index()].clone(),
            Operand::Constant(scalar) => Cell::Known(scalar),
        }
    }
}

impl Unroller {
    pub fn new(granted: Position, templates: Vec<Arc<Template>>) -> Self {
        Self { granted, templates, ..Self::default() }
    }

    /// Queues the part of `grant` that is new.
    pub fn accept(&mut self, Grant { until, values_logged, entries, .. }: Grant) {
        if until > self.granted {
            let new = Arc::unwrap_or_clone(entries)
                .into_iter()
                .filter(|entry| entry.position >= self.granted);
            self.queue.extend(new.map(Queued::Entry));
            self.queue.push_back(Queued::GrantEnd { until, values_logged });
            self.granted = until;
        }
    }

    pub fn has_left(&self) -> bool {
        self.branch == Branch::Outside
    }
}

impl Run {
    /// Unrolls until the tape or the values are full, the grants run out, the gate is shut or a jump's condition is
    /// not known yet. Returns whether the tape grew.
    pub(super) fn unroll(&mut self) -> bool {
        let (end, exchanged) = (self.tape.end(), self.headroom.exchanged.len());
        while !self.tape.is_full()
            && !self.values.is_full()
            && !self.outbox.is_halted()
            && self.restored.is_some()
        {
            let went_on = match self.unroller.template.take() {
                Some(template) => self.unroll_step(template),
                None => self.next_queued().map(|next| self.unroll_queued(next)).is_some(),
            };
            if !went_on {
                break;
            }
        }
        // Before the first halo is made: what the allocator has kept in scraps, it keeps for good.
        if self.headroom.exchanged.len() > exchanged {
            self.review_room();
        }
        self.tape.end() != end
    }

    /// Appends a step, and wakes the idle partitions of its audience.
    pub(super) fn push(&mut self, work: Work) {
        let Unroller { stamp, iteration, serial, stretch, .. } = self.unroller;
        let partitions = self.unroller.audiences.partitions(work.audience()).len() as u32
            + stretch.map_or(0, |(_, copies)| copies);
        let stretch = stretch.map(|(opening, _)| (opening, self.unroller.frame.next_step as u32));
        self.call(work.audience());
        // A tick must be the same on every worker, and marks are not, so they take no tick.
        self.unroller.stamp.tick.step += u64::from(!matches!(work, Work::Mark(_)));
        self.tape.push(TapeStep {
            stamp,
            iteration,
            serial,
            partitions,
            tally: None,
            work,
            stretch,
        });
    }

    /// Pushes whole exchanges: every send, then every receive.
    pub(super) fn push_exchanges(
        &mut self,
        all: impl Iterator<Item = Halos> + Clone,
        new_links_only: bool,
    ) {
        let all = all.map(|it| Exchange { new_links_only, ..Exchange::new(it, Route::Owners) });
        all.clone().for_each(|exchange| self.push_send(exchange));
        all.for_each(|exchange| self.push_receive(exchange));
    }

    pub(super) fn push_send(&mut self, exchange: Exchange) {
        self.unroller.in_flight.push((exchange.halos(), self.unroller.stamp));
        self.push(Work::Send(exchange));
    }

    pub(super) fn push_receive(&mut self, exchange: Exchange) {
        let in_flight = &mut self.unroller.in_flight;
        let index = in_flight.iter().rposition(|&(other, _)| other == exchange.halos());
        let (_, sent) = in_flight.remove(index.expect("a template sends before it receives"));
        self.headroom.exchanged.insert(exchange.channel.field);
        self.push(Work::Receive(exchange, sent));
    }

    /// Takes the next thing from the queue, unless the gate or a save holds it back.
    fn next_queued(&mut self) -> Option<Queued> {
        let Unroller { queue, branch, .. } = &mut self.unroller;
        queue.pop_front_if(|next| {
            let Queued::Entry(entry) = next else { return true };
            if self.headroom.is_paused() {
                return false;
            }
            let oldest = self.tape.front().map_or(entry.position, |step| step.stamp.tick.position);
            self.gate.admits(entry, oldest, branch, &self.context, &mut self.outbox)
        })
    }

    fn unroll_queued(&mut self, queued: Queued) {
        match queued {
            Queued::Entry(entry) if self.gate.is_recalled(&entry) => {}
            Queued::Entry(entry) => self.unroll_entry(entry),
            Queued::GrantEnd { until, values_logged } => {
                self.values.forget_below(values_logged);
                self.push(Work::Mark(Mark::Granted(until)));
            }
        }
    }

    fn unroll_entry(&mut self, Entry { position, epoch, order }: Entry) {
        if epoch < self.unroller.stamp.epoch {
            return self
                .outbox
                .inconsistent(format!("order {position} goes back to epoch {epoch}"));
        }
        self.unroller.stamp =
            Stamp { attempt: self.assignment().attempt, epoch, tick: Tick { position, step: 0 } };
        match order {
            Order::Declare(declaration) => {
                Arc::make_mut(&mut self.context).declare(declaration, position)
            }
            Order::Install(id, template) => {
                let templates = &mut self.unroller.templates;
                templates.resize_with(templates.len().max(id.index() + 1), Arc::default);
                templates[id.index()] = template;
            }
            // A worker that has left may be granted blocks until it is told to go.
            Order::Instantiate(_) if self.unroller.has_left() => {}
            Order::Instantiate(instance) => {
                self.unroller.zones.enter(epoch);
                self.transfers.on_block();
                if self.begin_block(instance).is_none() {
                    self.outbox.inconsistent(format!(
                        "order {position} names an unknown template or value"
                    ));
                }
            }
            Order::Upload(field, pieces) => self.push(Work::Upload(field, Arc::new(pieces.into()))),
            Order::Fetch(selection) => {
                self.context.spares.on_fetch(selection.field);
                let fetch = Fetch { selection: *selection, found: Vec::new() };
                self.push(Work::Fetch(Arc::new(fetch.into())));
            }
            Order::Patch(patch) => self.unroll_patch(*patch),
            Order::GhostZones(zones) => self.unroll_ghost_zones(*zones),
            Order::Checkpoint(mut write) => {
                self.headroom.on_checkpoint(self.review_room());
                if self.headroom.is_paused() {
                    write.deadline_ms = 0;
                }
                self.lacks_spares = false;
                let data = write.fields.iter().map(|&field| (field, Vec::new())).collect();
                self.push(Work::Checkpoint(Arc::new((*write, data).into())));
            }
        }
    }

    /// Returns the halos' excess, and tells the spares whether there is any.
    pub(super) fn review_room(&self) -> usize {
        let partitions = self.unroller.audiences.partitions(Audience::Everybody);
        let excess = self.headroom.excess(&self.context.schema, partitions);
        self.context.spares.set_lacks_room(excess > 0);
        excess
    }

    fn begin_block(&mut self, instance: Instance) -> Option<()> {
        let recurs = matches!(instance.plan, Plan::Installed(_));
        let template = match instance.plan {
            Plan::Installed(id) => self.unroller.templates.get(id.index())?.clone(),
            Plan::Once(template) => template,
        };
        // Planning ghost zones costs more than they save in one run.
        let loops = |step: &Step| matches!(step, Step::Until { test, .. } if test.rounds_max > 1);
        let repeated = Some(&template).filter(|it| recurs || it.steps.iter().any(loops));
        self.unroller.zones.begin_block(
            repeated,
            &self.context.schema,
            self.context.assignment.rank,
        );
        self.unroller.iteration = instance.iteration;
        self.unroller.serial = Serial { block: instance.record, launch: 0 };
        let frame = &mut self.unroller.frame;
        (frame.next_step, frame.first_value) = (0, instance.first_value);
        frame.rounds_without_launch = 0;
        // Skipped ops leave their registers as they begin, and a replay must report the same values.
        frame.registers.clear();
        frame.registers.resize(template.registers as usize, Cell::Known(Scalar::default()));
        frame.args.clear();
        for arg in instance.args {
            frame.args.push(match arg {
                Arg::Literal(value) => Cell::Known(value),
                Arg::Value(id) => self.values.get(id)?.clone(),
            });
        }
        let failed = instance.fixups.iter().map(|fixup| template.preconditions[fixup.index()]);
        self.push_exchanges(failed, false);
        self.unroller.template = Some(template);
        Some(())
    }

    /// Unrolls the next step of the block. Returns false if it has to wait for a value.
    fn unroll_step(&mut self, template: Arc<Template>) -> bool {
        let index = self.unroller.frame.next_step;
        if !self.unroller.frame.is_waiting {
            // The copies of a loop's next round are refreshed while the loop's test is reduced.
            if let Some(&Step::Until { test, start }) = template.steps.get(index)
                && test.rounds_max > 1
            {
                self.refresh_copies(start as usize);
            }
            self.enter_step(index);
        }
        let Some(step) = template.steps.get(index) else {
            self.end_block();
            return true;
        };
        let next = self.interpret(index, step);
        self.unroller.frame.next_step = next.unwrap_or(index);
        self.unroller.frame.is_waiting = next.is_none();
        self.unroller.template = Some(template);
        next.is_some()
    }

    /// Carries out the step at `index`, and returns the index of the one to follow it. If it needs
    /// a value that is not known yet, it does nothing and returns `None`.
    fn interpret(&mut self, index: usize, step: &Step) -> Option<usize> {
        let frame = &mut self.unroller.frame;
        match step {
            Step::Send(halos) => self.unroll_send(index, *halos),
            Step::Receive(halos) => self.unroll_receive(index, *halos),
            Step::Launch(launch) => self.push_launch(launch),
            Step::Compute(compute) => {
                let inputs = compute.operands.map(|operand| frame.cell(operand));
                if inputs[1].get().is_some_and(|it| compute.arithmetic.differs_from_driver(it)) {
                    let iteration = self.unroller.iteration;
                    let place = Place { kernel: "**".into(), partition: None, iteration };
                    let difference = "the results of `pow`".into();
                    self.outbox
                        .halt(WorkerFault::Failed(Failure::UnlikeMachines { place, difference }));
                    return None;
                }
                frame.registers[compute.out.index()] =
                    self.values.compute(compute.arithmetic, inputs);
            }
            Step::Record(record) => {
                let (slot, count) = record.next(frame.registers[record.count.index()].get()?);
                if let Some(slot) = slot {
                    frame.registers[slot.index()] = frame.cell(record.value);
                }
                frame.registers[record.count.index()] = Cell::Known(count);
            }
            &Step::Until { test, start } => {
                let done = self.is_loop_done(index, test)?;
                if self.end_round(index, test, done) {
                    return Some(start as usize);
                }
            }
            &Step::Break { condition, to } => {
                if frame.cell(condition).get()?.is_true() {
                    // The loops that it leaves count their rounds afresh if they run again.
                    frame.rounds.retain(|&(test, _)| test >= to as usize);
                    return Some(to as usize);
                }
            }
        }
        Some(index + 1)
    }

    fn push_launch(&mut self, launch: &Arc<Launch>) {
        let frame = &mut self.unroller.frame;
        frame.rounds_without_launch = 0;
        let params = launch.params.iter().map(|&operand| frame.cell(operand)).collect();
        let results: Vec<_> = launch.reductions.iter().map(|_| Cell::pending()).collect();
        for (&(_, register), cell) in launch.reductions.iter().zip(&results) {
            frame.registers[register.index()] = cell.clone();
        }
        let (cursor, tick) = (self.tape.end(), self.unroller.stamp.tick);
        launch.changes().for_each(|field| self.unroller.zones.on_write(field, tick));
        self.push(Work::Launch(launch.clone(), params));
        self.unroller.serial.launch += 1;
        if let Some(step) = self.tape.get(cursor).filter(|step| step.reduces()) {
            self.reductions.open(step, &self.unroller.branch, results);
            if step.partitions == 0 {
                self.reductions.on_all_contributed(
                    step.stamp.tick,
                    &self.context,
                    &mut self.outbox,
                );
            }
        }
    }

    /// The outcome of the test at step `index`, if it is certain. A maximum cannot be below a limit that
    /// this worker's own terms exceed, so such a loop goes on without waiting for the other workers.
    fn is_loop_done(&self, index: usize, test: Until) -> Option<bool> {
        let frame = &self.unroller.frame;
        let done = frame.cell(test.done);
        done.get().map(Scalar::is_true).or_else(|| {
            let [low, high] = self.values.compared_by(&done)?;
            let low_min = self.reductions.so_far(low, Reduce::Max)?.f64();
            let high_max = self.reductions.so_far(high, Reduce::Min)?.f64();
            // In the last round that is allowed, a task's failure elsewhere must be reported first.
            let earlier = frame.rounds.last().filter(|it| it.0 == index).map_or(0, |it| it.1);
            (low_min > high_max && earlier + 1 < test.rounds_max).then_some(false)
        })
    }

    /// Counts a round of the loop whose test is step `index`, and says whether to go round again.
    fn end_round(&mut self, index: usize, until: Until, done: bool) -> bool {
        let open = &mut self.unroller.frame.rounds;
        let rounds = open.pop_if(|(test, _)| *test == index).map_or(0, |(_, rounds)| rounds) + 1;
        if done {
            return false;
        }
        open.push((index, rounds));
        self.unroller.frame.rounds_without_launch += 1;
        let iteration = self.unroller.iteration;
        if rounds >= until.rounds_max {
            self.outbox.halt(WorkerFault::Failed(Failure::NotConverged { iteration, rounds }));
        } else if self.unroller.frame.rounds_without_launch > ROUNDS_WITHOUT_LAUNCH_MAX {
            self.outbox.halt(WorkerFault::Failed(Failure::Invalid(format!(
                "in iteration {iteration}, a loop went round {ROUNDS_WITHOUT_LAUNCH_MAX} times \
                 without launching anything; do that arithmetic in the driver or in a kernel"
            ))));
        }
        true
    }

    fn end_block(&mut self) {
        let Frame { registers, first_value, .. } = &self.unroller.frame;
        for (offset, cell) in (0..).zip(registers) {
            self.values.insert(ValueId(first_value.0 + offset), cell.clone());
        }
        let is_root = matches!(self.unroller.branch, Branch::Inside { parent: None, .. });
        if is_root && !registers.is_empty() {
            let mark = Mark::Values(*first_value, registers.iter().cloned().collect());
            self.push(Work::Mark(mark));
        }
    }
}
