//! The block that a driver's calls are being added to.
//!
//! Every use of a literal, or of an earlier block's value, takes the next arg, whatever it holds.
//! So the same calls make the same body, and the controller sees that the block recurs. The
//! exception is an array that seems [constant](super::constants).

use std::collections::BTreeMap;
use std::ops::Range;

use stencil_model::*;

use crate::handle::unique_number;
use crate::{Misuse, Scope};

/// A block is cut once it has this many ops, so that a driver that never ends an iteration runs.
const OPS_MAX: usize = 1024;
/// It is also cut once histories have given it this many registers.
const REGISTERS_MAX: u32 = 16 * 1024;

/// The variable that counts the random streams used in this iteration.
const STREAMS: usize = 0;

#[derive(Clone, Default)]
pub(super) struct OpenBlock {
    body: Body,
    args: Vec<Arg>,
    /// The value that this block's first register becomes.
    first_value: ValueId,
    /// The first value of the newest closed block, or of the open one if the driver has waited for
    /// that closed block.
    first_unawaited: ValueId,
    /// The open loops and branches, outermost first.
    scopes: Vec<OpenScope>,
    /// The index of the outermost one's `Begin`.
    outermost: usize,
    /// What each variable holds, unless it is `carried`.
    variables: Vec<Arg>,
    /// The register of each variable that the open scopes use.
    carried: BTreeMap<usize, Register>,
}

#[derive(Clone)]
struct OpenScope {
    id: Scope,
    /// Whether a break from it has been issued.
    has_break: bool,
}

impl OpenBlock {
    pub fn first() -> Self {
        Self { variables: vec![Arg::Literal(0_u64.into())], ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.body.ops.is_empty()
    }

    pub fn contents(&self) -> (&Body, &[Arg]) {
        (&self.body, &self.args)
    }

    /// Whether it should be cut before it takes more.
    pub fn is_full(&self) -> bool {
        let is_large = self.body.ops.len() >= OPS_MAX || self.body.registers >= REGISTERS_MAX;
        is_large && !self.is_in_loop()
    }

    /// Checks that a block which cannot be cut can take another op, and then the ends of its scopes.
    pub fn check_room(&self) -> Result<(), ModelError> {
        Limit::OPS.check(self.body.ops.len() as u64 + 2 * Limit::DEPTH.most)?;
        Limit::VALUES.check(u64::from(self.body.registers) + 4 * u64::from(REGISTERS_MAX))?;
        Limit::DEPTH.check(self.scopes.len() as u64 + 1)
    }

    pub fn is_in_loop(&self) -> bool {
        !self.scopes.is_empty()
    }

    pub fn is_open(&self, scope: Scope) -> bool {
        self.scopes.iter().any(|open| open.id == scope)
    }

    /// The innermost scope whose breaks may skip the next op.
    pub fn skippable_scope(&self) -> Option<Scope> {
        self.scopes.iter().rfind(|open| open.has_break).map(|open| open.id)
    }

    /// Whether `value` comes from this block.
    pub fn makes(&self, value: ValueId) -> bool {
        value >= self.first_value
    }

    /// The place of `value` among those that this block makes.
    pub fn index_of(&self, value: ValueId) -> usize {
        (value.0 - self.first_value.0) as usize
    }

    /// Whether `value` comes from this block, or from the one before and nothing has waited for that.
    pub fn is_newest(&self, value: ValueId) -> bool {
        value >= self.first_unawaited
    }

    /// Notes that the driver has waited for `value`, and so for all that its block made.
    pub fn on_awaited(&mut self, value: ValueId) {
        if self.is_newest(value) {
            self.first_unawaited = self.first_value;
        }
    }

    /// Whether the block is empty, and the driver has taken no random stream in this iteration.
    pub fn is_untouched(&self) -> bool {
        self.is_empty() && self.variables[STREAMS] == Arg::Literal(0_u64.into())
    }

    /// Starts the count of random streams afresh.
    pub fn begin_iteration(&mut self) {
        self.variables[STREAMS] = Arg::Literal(0_u64.into());
    }

    /// Makes this block, which is empty, the one that follows so many values.
    pub fn skip_to(&mut self, first_value: ValueId) {
        self.first_value = first_value;
    }

    /// What the variable holds outside any loop.
    pub fn peek(&self, variable: usize) -> Arg {
        self.variables[variable]
    }

    /// Ends the block, and opens the next.
    pub fn close(&mut self, ends_iteration: bool) -> Block {
        self.first_unawaited = self.first_value;
        self.first_value.0 += u64::from(self.body.registers);
        if ends_iteration {
            self.begin_iteration();
        }
        let (body, args) = (std::mem::take(&mut self.body), std::mem::take(&mut self.args));
        Block { body, args, ends_iteration, ..Block::default() }
    }

    /// Adds `launch` with these parameters and reductions, and returns the reduced values.
    /// Literals among the `constants`, which are ranges of `params`, go into the body.
    pub fn launch(
        &mut self,
        launch: Launch,
        params: &[Arg],
        constants: &[&Range<usize>],
        reduces: &[Reduce],
    ) -> Vec<ValueId> {
        let operand = |(index, &param)| match param {
            Arg::Literal(item) if constants.iter().any(|array| array.contains(&index)) => {
                Operand::Constant(item)
            }
            _ => self.operand(param),
        };
        let params = params.iter().enumerate().map(operand).collect();
        let reductions: Vec<_> = reduces.iter().map(|&reduce| (reduce, self.register())).collect();
        let values = reductions.iter().map(|&(_, register)| self.value(register)).collect();
        self.body.ops.push(Op::Launch(Launch { params, reductions, ..launch }));
        values
    }

    pub fn compute(&mut self, arithmetic: Arithmetic, inputs: [Arg; 2]) -> ValueId {
        let (operands, out) = (inputs.map(|input| self.operand(input)), self.register());
        self.body.ops.push(Op::Compute(Compute { arithmetic, operands, out }));
        self.value(out)
    }

    /// Counts one more random stream, and returns its number, from 1.
    pub fn next_random_stream(&mut self) -> Arg {
        let one = Scalar::from(1_u64);
        let next = match self.variables[STREAMS] {
            Arg::Literal(count) if !self.is_in_loop() => {
                Arg::Literal(Arithmetic::Add.apply(count, one))
            }
            _ => {
                let count = Arg::Value(self.get(STREAMS));
                Arg::Value(self.compute(Arithmetic::Add, [count, Arg::Literal(one)]))
            }
        };
        self.assign(STREAMS, next);
        next
    }

    /// Adds an op that appends to a new history, and returns that history's count and slots.
    pub fn record(&mut self, value: Arg, limit: u32) -> impl Iterator<Item = ValueId> {
        let record = Record { value: self.operand(value), count: self.register(), limit };
        self.body.registers += limit;
        self.body.ops.push(Op::Record(record));
        record.registers().map(|register| self.value(register))
    }

    pub fn begin_scope(&mut self) -> Scope {
        if !self.is_in_loop() {
            self.outermost = self.body.ops.len();
        }
        let id = Scope(unique_number());
        self.scopes.push(OpenScope { id, has_break: false });
        self.body.ops.push(Op::Begin);
        id
    }

    pub fn break_if(&mut self, scope: Scope, condition: Arg) -> Result<(), Misuse> {
        let depth =
            self.scopes.iter().position(|it| it.id == scope).ok_or(Misuse::ScopeHasEnded)?;
        self.scopes[depth].has_break = true;
        let condition = self.operand(condition);
        self.body.ops.push(Op::Break(Break { condition, depth: depth as u32 }));
        Ok(())
    }

    /// Ends the innermost scope, and returns it.
    pub fn end_scope(&mut self, done: Arg, max_rounds: u32) -> Result<Scope, Misuse> {
        let ended = self.scopes.pop().ok_or(Misuse::NoLoop)?;
        let done = self.operand(done);
        self.body.ops.push(Op::End(Until { done, rounds_max: max_rounds }));
        if !self.is_in_loop() {
            for (variable, register) in std::mem::take(&mut self.carried) {
                self.variables[variable] = Arg::Value(self.value(register));
            }
        }
        Ok(ended.id)
    }

    pub fn variable(&mut self, initial: Arg) -> usize {
        let variable = self.variables.len();
        self.variables.push(initial);
        if self.is_in_loop() {
            // It starts afresh in each round of the loops around it.
            let register = self.register();
            self.carried.insert(variable, register);
            self.assign(variable, initial);
        }
        variable
    }

    /// A copy of the variable, which later assignments leave alone.
    pub fn get(&mut self, variable: usize) -> ValueId {
        if self.is_in_loop() {
            let register = self.carry(variable);
            return self.compute(Arithmetic::Copy, [Arg::Value(self.value(register)); 2]);
        }
        match self.variables[variable] {
            Arg::Value(value) => value,
            literal => self.compute(Arithmetic::Copy, [literal; 2]),
        }
    }

    pub fn assign(&mut self, variable: usize, input: Arg) {
        if self.is_in_loop() {
            let register = self.carry(variable);
            let copy = self.copy(input, register);
            self.body.ops.push(copy);
        } else {
            self.variables[variable] = input;
        }
    }

    /// The variable's register in the open loops, which is set just before the outermost begins.
    fn carry(&mut self, variable: usize) -> Register {
        if let Some(&register) = self.carried.get(&variable) {
            return register;
        }
        let register = self.register();
        let copy = self.copy(self.variables[variable], register);
        self.body.ops.insert(self.outermost, copy);
        self.outermost += 1;
        self.carried.insert(variable, register);
        register
    }

    fn copy(&mut self, input: Arg, out: Register) -> Op {
        let operands = [self.operand(input); 2];
        Op::Compute(Compute { arithmetic: Arithmetic::Copy, operands, out })
    }

    fn operand(&mut self, input: Arg) -> Operand {
        match input {
            Arg::Value(value) if self.makes(value) => {
                Operand::Register(Register(self.index_of(value) as u32))
            }
            _ => {
                self.args.push(input);
                Operand::Arg(self.args.len() as u32 - 1)
            }
        }
    }

    fn register(&mut self) -> Register {
        self.body.registers += 1;
        Register(self.body.registers - 1)
    }

    fn value(&self, register: Register) -> ValueId {
        ValueId(self.first_value.0 + u64::from(register.0))
    }
}
