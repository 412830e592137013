//! Turns a block's launches into steps, with the halo exchanges that they need.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stencil_model::{
    Body, Break, Channel, Compute, FieldId, Launch, Op, Operand, Record, SetId, Until,
};

/// The halos that some partitions read on one channel (`journal/subsets.md`).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Halos {
    /// What is read.
    pub channel: Channel,
    /// The subset that reads it, or `None` for every partition.
    pub readers: Option<SetId>,
}

impl Halos {
    /// The halos that `launch` needs. Messages are exchanged everywhere, even if the launch is over
    /// a subset.
    fn of(launch: &Launch) -> impl Iterator<Item = Self> {
        launch.halos.iter().map(|&channel| {
            let readers = launch.over.filter(|_| !launch.receives.contains(&channel.field));
            Self { channel, readers }
        })
    }

    /// Whether `current` has these halos, or has the same channel's halos for every partition.
    pub(crate) fn are_among(self, current: &BTreeSet<Self>) -> bool {
        current.contains(&self) || current.contains(&Self { readers: None, ..self })
    }
}

/// One thing that a partition, or its worker, does.
///
/// For the same halos, `Send` and `Receive` alternate. No halo is in flight at a jump, at the target
/// of one, or at the end of a template.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// Sends a halo over each link that has a reader at either end.
    Send(Halos),
    /// Waits for a halo over each of those links. Readers keep them until the next time.
    Receive(Halos),
    /// Runs a kernel.
    Launch(Arc<Launch>),
    /// Sets a register.
    Compute(Compute),
    /// Ends a round of a loop.
    Until {
        /// Whether the loop is done.
        test: Until,
        /// The step to go back to if it is not.
        start: u32,
    },
    /// May jump forward, out of one or more scopes.
    Break {
        /// Whether to jump.
        condition: Operand,
        /// The step to go on from if so.
        to: u32,
    },
    /// Appends to a history.
    Record(Record),
}

/// A compiled block.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Template {
    /// What to do.
    pub steps: Vec<Step>,
    /// How many registers the steps set.
    pub registers: u32,
    /// Halos that the block reads before it spoils them, and leaves current. So they usually are
    /// current already.
    pub preconditions: Vec<Halos>,
    /// The fields that the block may write.
    pub writes: BTreeSet<FieldId>,
    /// The halos that are current when the block ends, whichever path it takes.
    pub postconditions: BTreeSet<Halos>,
}

impl Template {
    /// Compiles a body that has been checked.
    pub fn compile(body: &Body) -> Self {
        let left = Self::assuming(BTreeSet::new(), body);
        let (mut assumed, mut spoiled) = (BTreeSet::new(), BTreeSet::new());
        for op in &body.ops {
            let Op::Launch(launch) = op else { continue };
            assumed.extend(Halos::of(launch).filter(|it| !spoiled.contains(&it.channel.field)));
            spoiled.extend(launch.changes());
        }
        assumed.retain(|it| {
            !spoiled.contains(&it.channel.field) || it.are_among(&left.postconditions)
        });
        Self::assuming(assumed, body)
    }

    fn assuming(current: BTreeSet<Halos>, body: &Body) -> Self {
        let (_, writes) = footprint(&body.ops);
        let preconditions = current.iter().copied().collect();
        let mut compiler = Compiler { current, ..Compiler::default() };
        for (index, op) in body.ops.iter().enumerate() {
            match op {
                Op::Launch(launch) => compiler.launch(launch),
                Op::Compute(compute) => compiler.steps.push(Step::Compute(*compute)),
                Op::Begin => compiler.begin_scope(&body.ops[index + 1..]),
                Op::End(until) => compiler.end_scope(*until),
                Op::Break(exit) => compiler.break_if(*exit),
                Op::Record(record) => compiler.steps.push(Step::Record(*record)),
            }
        }
        let Compiler { steps, current: postconditions, .. } = compiler;
        Self { steps, registers: body.registers, preconditions, writes, postconditions }
    }
}

#[derive(Default)]
struct Compiler {
    steps: Vec<Step>,
    current: BTreeSet<Halos>,
    /// The open scopes, outermost first.
    scopes: Vec<Scope>,
    /// No step may be inserted before this one, since a jump leaves or lands there.
    fence: usize,
}

struct Scope {
    /// Its first step.
    start: usize,
    /// The step of each break from it, with the halos that are current there.
    breaks: Vec<(usize, BTreeSet<Halos>)>,
}

impl Compiler {
    fn launch(&mut self, launch: &Launch) {
        Halos::of(launch).for_each(|halos| self.make_current(halos));
        self.current.retain(|halos| launch.changes().all(|field| field != halos.channel.field));
        self.steps.push(Step::Launch(Arc::new(launch.clone())));
    }

    /// Begins a scope. `rest` holds all the block's ops after that scope's `Begin`.
    fn begin_scope(&mut self, rest: &[Op]) {
        let (body, until) = split_at_end(rest);
        // Halos that a loop leaves alone are exchanged once, before it; the rest in every round.
        // A branch has one round, so it keeps what is current, and exchanges only if it is taken.
        if until.rounds_max > 1 {
            let (reads, writes) = footprint(body);
            let is_unwritten = |halos: &Halos| !writes.contains(&halos.channel.field);
            self.current.retain(is_unwritten);
            reads.into_iter().filter(is_unwritten).for_each(|halos| self.make_current(halos));
        }
        self.fence = self.steps.len();
        self.scopes.push(Scope { start: self.fence, breaks: Vec::new() });
    }

    /// Adds a break, whose target [`Self::end_scope`] fills in later.
    fn break_if(&mut self, Break { condition, depth }: Break) {
        self.scopes[depth as usize].breaks.push((self.steps.len(), self.current.clone()));
        self.steps.push(Step::Break { condition, to: 0 });
        self.fence = self.steps.len();
    }

    /// After a scope, a halo is current only if it was at every exit.
    fn end_scope(&mut self, test: Until) {
        let Scope { start, breaks } = self.scopes.pop().expect("scopes were checked to balance");
        self.steps.push(Step::Until { test, start: start as u32 });
        self.fence = self.steps.len();
        for (step, current) in breaks {
            let Step::Break { to, .. } = &mut self.steps[step] else {
                unreachable!("a step moved")
            };
            *to = self.fence as u32;
            self.current.retain(|halos| halos.are_among(&current));
        }
    }

    /// Receives here, and sends as early as possible, so that other work hides the latency.
    fn make_current(&mut self, halos: Halos) {
        if halos.are_among(&self.current) {
            return;
        }
        self.current.insert(halos);
        let field = halos.channel.field;
        let writes_it = |s: &Step| matches!(s, Step::Launch(l) if l.changes().any(|f| f == field));
        let after_write = self.steps[self.fence..].iter().rposition(writes_it).map_or(0, |i| i + 1);
        self.steps.insert(self.fence + after_write, Step::Send(halos));
        self.steps.push(Step::Receive(halos));
    }
}

/// The halos that `ops` read, and the fields that they write.
fn footprint(ops: &[Op]) -> (BTreeSet<Halos>, BTreeSet<FieldId>) {
    let (mut reads, mut writes) = (BTreeSet::new(), BTreeSet::new());
    for op in ops {
        if let Op::Launch(launch) = op {
            reads.extend(Halos::of(launch));
            writes.extend(launch.changes());
        }
    }
    (reads, writes)
}

/// Given the ops that follow a `Begin`, returns those within its scope, and the test at its `End`.
fn split_at_end(ops: &[Op]) -> (&[Op], Until) {
    let mut depth = 0;
    for (index, op) in ops.iter().enumerate() {
        match op {
            Op::End(until) if depth == 0 => return (&ops[..index], *until),
            Op::End(_) => depth -= 1,
            Op::Begin => depth += 1,
            _ => {}
        }
    }
    unreachable!("scopes were checked to balance")
}

#[cfg(test)]
mod tests {
    use stencil_model::TopologyId;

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
        let name = |Halos { channel, readers }: &Halos| match readers {
            None => channel.field.to_string(),
            Some(set) => format!("{}in{set}", channel.field),
        };
        let needs = template.preconditions.iter().map(|halos| format!("needs{}", name(halos)));
        let steps = template.steps.iter().map(|step| match step {
            Step::Send(halos) => format!("send{}", name(halos)),
            Step::Receive(halos) => format!("receive{}", name(halos)),
            Step::Launch(_) | Step::Compute(_) | Step::Record(_) => "run".to_owned(),
            Step::Until { start, .. } => format!("back{start}"),
            Step::Break { to, .. } => format!("skip{to}"),
        });
        needs.chain(steps).collect::<Vec<_>>().join(" ")
    }

    #[test]
    fn a_field_that_the_block_never_writes_is_a_precondition() {
        assert_eq!(outline(vec![launch(&[0, 1], &[0])]), "needs1 send0 receive0 run");
    }

    #[test]
    fn halos_that_a_block_leaves_current_serve_its_next_run() {
        let ops = vec![launch(&[0, 1], &[0]), launch(&[0, 1], &[1])];
        assert_eq!(outline(ops), "needs0 send1 receive1 run send0 receive0 run");
    }

    #[test]
    fn a_halo_leaves_early_and_serves_until_its_field_is_written() {
        let ops = vec![launch(&[], &[0]), launch(&[], &[1]), launch(&[0], &[1]), launch(&[0], &[])];
        assert_eq!(outline(ops), "run send0 run receive0 run run");
    }

    #[test]
    fn a_loop_exchanges_only_what_it_writes() {
        let until = Op::End(Until { done: Operand::Arg(0), rounds_max: 9 });
        let ops = vec![launch(&[1], &[0]), Op::Begin, launch(&[0, 1], &[1]), until];
        assert_eq!(outline(ops), "send1 receive1 run send0 receive0 send1 receive1 run back5");
    }

    #[test]
    fn an_exchange_for_a_subset_serves_only_that_subset() {
        let reader = |set: Option<u32>| match launch(&[0], &[]) {
            Op::Launch(launch) => Op::Launch(Launch { over: set.map(SetId), ..launch }),
            _ => unreachable!(),
        };
        let after_a_write = |sets: &[Option<u32>]| {
            outline(
                [launch(&[], &[0])].into_iter().chain(sets.iter().copied().map(reader)).collect(),
            )
        };
        assert_eq!(after_a_write(&[None, Some(1)]), "run send0 receive0 run run");
        assert_eq!(
            after_a_write(&[Some(1), Some(1), None]),
            "run send0 send0in1 receive0in1 run run receive0 run"
        );
    }

    fn scope(rounds_max: u32, ops: Vec<Op>) -> Vec<Op> {
        let end = Op::End(Until { done: Operand::Arg(0), rounds_max });
        [vec![Op::Begin], ops, vec![end]].concat()
    }

    fn exit(depth: u32) -> Op {
        Op::Break(Break { condition: Operand::Arg(0), depth })
    }

    #[test]
    fn an_exchange_in_a_branch_does_not_serve_what_follows_it() {
        let branch = scope(1, vec![exit(0), launch(&[0], &[])]);
        let ops = [vec![launch(&[], &[0])], branch, vec![launch(&[0], &[])]].concat();
        assert_eq!(outline(ops), "run skip6 send0 receive0 run back1 send0 receive0 run");
    }

    #[test]
    fn a_branch_uses_current_halos_and_spoils_those_that_it_may_write() {
        let branch = scope(1, vec![exit(0), launch(&[0], &[0])]);
        let before = vec![launch(&[], &[0]), launch(&[0], &[])];
        let ops = [before, branch, vec![launch(&[0], &[])]].concat();
        assert_eq!(outline(ops), "run send0 receive0 run skip7 run back4 send0 receive0 run");
    }

    #[test]
    fn a_break_may_leave_two_scopes_before_a_halo_is_current_again() {
        let inner = scope(1, vec![launch(&[], &[0]), exit(0)]);
        let outer = scope(9, [inner, vec![launch(&[0], &[])]].concat());
        let ops = [outer, vec![launch(&[0], &[])]].concat();
        assert_eq!(outline(ops), "run skip7 back0 send0 receive0 run back0 send0 receive0 run");
    }
}
