//! Turns a block's launches into steps, with the halo exchanges that they need.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stencil_model::{Body, Channel, Compute, FieldId, Launch, Op, Until};

/// One thing that a partition, or its worker, does.
///
/// On any one channel `Send` and `Receive` alternate, and a template ends with none in flight.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// Sends a halo over each link.
    Send(Channel),
    /// Waits for a halo over each link, and keeps them until the next time.
    Receive(Channel),
    /// Runs a kernel.
    Launch(Arc<Launch>),
    /// Sets a register.
    Compute(Compute),
    /// Goes back to the step at this index, unless the loop is done.
    Until(Until, u32),
}

/// A compiled block.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Template {
    /// What to do.
    pub steps: Vec<Step>,
    /// How many registers the steps set.
    pub registers: u32,
    /// Halos that the block reads but never spoils, so that usually they are current already.
    pub preconditions: Vec<Channel>,
    /// The fields that the block writes.
    pub writes: BTreeSet<FieldId>,
    /// The halos that are current when the block ends.
    pub postconditions: BTreeSet<Channel>,
}

impl Template {
    /// Compiles a body that has been checked.
    pub fn compile(body: &Body) -> Self {
        let (reads, writes) = footprint(&body.ops);
        let current: BTreeSet<_> =
            reads.into_iter().filter(|c| !writes.contains(&c.field)).collect();
        let preconditions = current.iter().copied().collect();
        let mut compiler = Compiler { current, ..Compiler::default() };
        for (index, op) in body.ops.iter().enumerate() {
            match op {
                Op::Launch(launch) => compiler.launch(launch),
                Op::Compute(compute) => compiler.steps.push(Step::Compute(*compute)),
                Op::Repeat => compiler.begin_loop(loop_body(&body.ops[index + 1..])),
                Op::Until(until) => compiler.end_loop(*until),
            }
        }
        let Compiler { steps, current: postconditions, .. } = compiler;
        Self { steps, registers: body.registers, preconditions, writes, postconditions }
    }
}

#[derive(Default)]
struct Compiler {
    steps: Vec<Step>,
    current: BTreeSet<Channel>,
    /// Where each open loop begins.
    loops: Vec<usize>,
    /// No step may be inserted before this one, since a loop begins or ends there.
    fence: usize,
}

impl Compiler {
    fn launch(&mut self, launch: &Launch) {
        launch.halos.iter().for_each(|&channel| self.make_current(channel));
        self.current.retain(|channel| launch.changes().all(|field| field != channel.field));
        self.steps.push(Step::Launch(Arc::new(launch.clone())));
    }

    fn begin_loop(&mut self, body: &[Op]) {
        // Halos that the loop leaves alone are exchanged once, before it; the rest in every round.
        let (reads, writes) = footprint(body);
        self.current.retain(|channel| !writes.contains(&channel.field));
        reads.into_iter().filter(|c| !writes.contains(&c.field)).for_each(|c| self.make_current(c));
        self.fence = self.steps.len();
        self.loops.push(self.fence);
    }

    fn end_loop(&mut self, until: Until) {
        let start = self.loops.pop().expect("loops were checked to balance");
        self.steps.push(Step::Until(until, start as u32));
        self.fence = self.steps.len();
    }

    /// Receives here, and sends as early as possible, so that other work hides the latency.
    fn make_current(&mut self, channel: Channel) {
        if !self.current.insert(channel) {
            return;
        }
        let writes_it =
            |s: &Step| matches!(s, Step::Launch(l) if l.changes().any(|f| f == channel.field));
        let after_write = self.steps[self.fence..].iter().rposition(writes_it).map_or(0, |i| i + 1);
        self.steps.insert(self.fence + after_write, Step::Send(channel));
        self.steps.push(Step::Receive(channel));
    }
}

/// The halos that `ops` read, and the fields that they write.
fn footprint(ops: &[Op]) -> (BTreeSet<Channel>, BTreeSet<FieldId>) {
    let (mut reads, mut writes) = (BTreeSet::new(), BTreeSet::new());
    for op in ops {
        if let Op::Launch(launch) = op {
            reads.extend(&launch.halos);
            writes.extend(launch.changes());
        }
    }
    (reads, writes)
}

/// The ops before the end of the loop that `ops` begin inside.
fn loop_body(ops: &[Op]) -> &[Op] {
    let mut depth = 1;
    let ends_loop = |op: &Op| {
        depth += i32::from(*op == Op::Repeat) - i32::from(matches!(op, Op::Until(_)));
        depth == 0
    };
    &ops[..ops.iter().position(ends_loop).expect("loops were checked to balance")]
}

#[cfg(test)]
mod tests {
    use stencil_model::{Operand, TopologyId};

    use super::*;

    fn launch(halos: &[u32], writes: &[u32]) -> Op {
        let channel = |&field| Channel { field: FieldId(field), topology: TopologyId(0) };
        let writes = writes.iter().copied().map(FieldId).collect();
        Op::Launch(Launch {
            halos: halos.iter().map(channel).collect(),
            writes,
            ..Launch::default()
        })
    }

    fn outline(ops: Vec<Op>) -> String {
        let template = Template::compile(&Body { ops, registers: 0 });
        let needs = template.preconditions.iter().map(|c| format!("needs{}", c.field));
        let steps = template.steps.iter().map(|step| match step {
            Step::Send(channel) => format!("send{}", channel.field),
            Step::Receive(channel) => format!("receive{}", channel.field),
            Step::Launch(_) | Step::Compute(_) => "run".to_owned(),
            Step::Until(_, start) => format!("back{start}"),
        });
        needs.chain(steps).collect::<Vec<_>>().join(" ")
    }

    #[test]
    fn a_field_that_the_block_never_writes_is_a_precondition() {
        assert_eq!(outline(vec![launch(&[0, 1], &[0])]), "needs1 send0 receive0 run");
    }

    #[test]
    fn a_halo_leaves_early_and_serves_until_its_field_is_written() {
        let ops = vec![launch(&[], &[0]), launch(&[], &[1]), launch(&[0], &[1]), launch(&[0], &[])];
        assert_eq!(outline(ops), "run send0 run receive0 run run");
    }

    #[test]
    fn a_loop_exchanges_only_what_it_writes() {
        let until = Op::Until(Until { done: Operand::Arg(0), rounds_max: 9 });
        let ops = vec![launch(&[1], &[0]), Op::Repeat, launch(&[0, 1], &[1]), until];
        assert_eq!(outline(ops), "send1 receive1 run send0 receive0 send1 receive1 run back5");
    }
}
