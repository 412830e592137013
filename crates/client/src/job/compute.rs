//! The calls that add to the open block: launches, arithmetic and variables.

use stencil_model::{self as model, Arg, Arithmetic, Channel, Scalar, ValueId};

use crate::handle::Owner;
use crate::session::Cause;
use crate::{FieldRef, Job, Launch, Misuse, Param, Result, TopologyRef, Value, Variable};

const READ: &str = "read a value that is still being made";

impl Job {
    /// Runs a kernel over partitions, and returns a value for each of its reductions. The call
    /// costs the same however many partitions there are, and does not wait for them.
    pub fn launch(&mut self, launch: &Launch) -> Result<Vec<Value>> {
        let owner = self.owner_here();
        let fields = |fields: &[FieldRef]| -> Result<_, Misuse> {
            fields.iter().map(|field| field.id_in(owner)).collect()
        };
        let channel = |(field, topology): &(FieldRef, TopologyRef)| {
            Ok(Channel { field: field.id_in(owner)?, topology: topology.id_in(owner)? })
        };
        let mut checked = model::Launch {
            kernel: launch.kernel.id_in(owner)?,
            over: launch.over.map(|subset| subset.id_in(owner)).transpose()?,
            reads: fields(&launch.reads)?,
            writes: fields(&launch.writes)?,
            outputs: fields(&launch.outputs)?,
            halos: launch.halos.iter().map(channel).collect::<Result<_, Misuse>>()?,
            padded: fields(&launch.padded)?,
            whole_tiles: launch.whole_tiles,
            ..Default::default()
        };
        let schema = self.structure.schema();
        checked.receives = schema.mailboxes(&checked.halos).collect();
        // Automatic tiles may be divided, but not the parts of a mesh beside them.
        checked.whole_tiles |= schema.auto_tiles().is_some()
            && checked.reads.iter().chain(&checked.writes).any(|&it| schema.meshed(it).is_some());
        self.structure.check_launch(&checked)?;
        let asked = checked.over;
        checked.over = self.narrow(&checked)?;
        self.scratch.check_launch(
            self.structure.schema(),
            &mut checked,
            self.block.is_in_loop(),
        )?;
        let params = launch.params.iter().map(|&param| self.arg(param));
        let params = params.collect::<Result<Vec<_>, _>>()?;
        self.before_op()?;
        self.import.iter_mut().for_each(|import| import.on_written(&checked.writes));
        for &field in &checked.outputs {
            let schema = self.structure.schema();
            let is_whole = asked.is_none() && self.domains.confines(schema, field);
            let subset = checked.over.filter(|_| !is_whole);
            self.scratch.on_overwritten(schema, field, subset, owner.scope);
        }
        self.fingerprinter.on_launch(checked.kernel, launch.captured);
        let is_constant = |array: &&_| self.constants.admit(checked.kernel, &params, array);
        let constants: Vec<_> = launch.arrays.iter().filter(is_constant).collect();
        let values = self.block.launch(checked, &params, &constants, &launch.reductions);
        Ok(values.into_iter().map(|value| Value(owner, value)).collect())
    }

    /// The number of a random stream that nothing else in this iteration uses, for
    /// [`Launch::random`]. In a loop it differs in each round, just as if the driver made the rounds.
    pub fn next_random_stream(&mut self) -> Result<Param> {
        self.before_op()?;
        Ok(match self.block.next_random_stream() {
            Arg::Literal(number) => Param::Literal(number),
            Arg::Value(value) => Param::Value(Value(self.owner_here(), value)),
        })
    }

    /// Arithmetic on scalars that the driver need not have read. An operation on one input ignores `b`.
    pub fn compute(
        &mut self,
        arithmetic: Arithmetic,
        a: impl Into<Param>,
        b: impl Into<Param>,
    ) -> Result<Value> {
        let inputs = [self.arg(a.into())?, self.arg(b.into())?];
        self.before_op()?;
        Ok(Value(self.owner_here(), self.block.compute(arithmetic, inputs)))
    }

    /// Waits for a value. The workers run dry meanwhile unless later launches are already issued,
    /// so read a value some iterations after it was made, or pass it on unread.
    pub fn read(&mut self, value: Value) -> Result<Scalar> {
        let value = self.value_id(value)?;
        if self.block.makes(value) {
            self.outside_loops(READ)?;
            self.follow_record(Cause::Asked)?;
        } else if self.block.is_newest(value) {
            // The record may have ended that block before the script came to read from it.
            let body = self.block.contents().0;
            self.session().iter_mut().for_each(|it| it.confirm_cut(body));
        }
        if self.block.makes(value) {
            let (index, made) = (self.block.index_of(value), self.block.contents().0.registers);
            if let Some(scalar) = self.session().and_then(|mut it| it.read_early(index, made)) {
                return Ok(scalar);
            }
            self.cut(READ)?;
        }
        self.block.on_awaited(value);
        let scalar = self.backend.as_mut().ok_or(Misuse::Closed)?.read(value)?;
        self.learn_of_files();
        Ok(scalar)
    }

    /// Whether reading `value` now would leave the workers idle, because no later block is issued.
    pub fn would_stall(&self, value: Value) -> bool {
        self.block.is_newest(value.id())
    }

    /// Whether the cluster has told the driver `value`, so that its block is committed. It never waits.
    pub fn is_known(&self, value: Value) -> Result<bool> {
        let value = self.value_id(value)?;
        Ok(self.session().is_some_and(|it| it.value(value).is_some()))
    }

    /// A scalar that loops can carry from round to round, and that branches can change.
    pub fn variable(&mut self, initial: impl Into<Param>) -> Result<Variable> {
        let initial = self.arg(initial.into())?;
        Ok(Variable(self.owner_here(), self.block.variable(initial)))
    }

    /// What `variable` holds at this point. Later assignments do not change the value.
    pub fn get(&mut self, variable: Variable) -> Result<Value> {
        let variable = self.variable_id(variable)?;
        self.before_op()?;
        Ok(Value(self.owner_here(), self.block.get(variable)))
    }

    /// What `variable` holds, for a [`DriverState`](crate::DriverState). Unlike [`Job::get`], it adds
    /// nothing to the job. [`Job::assign`] puts it back.
    pub fn peek(&self, variable: Variable) -> Result<Param> {
        self.outside_loops("save a variable")?;
        Ok(match self.block.peek(self.variable_id(variable)?) {
            Arg::Literal(scalar) => Param::Literal(scalar),
            Arg::Value(value) => Param::Value(Value(self.owner, value)),
        })
    }

    /// Changes what `variable` holds from this point on, and so in a loop's next round.
    pub fn assign(&mut self, variable: Variable, to: impl Into<Param>) -> Result<()> {
        let (variable, to) = (self.variable_id(variable)?, self.arg(to.into())?);
        self.block.assign(variable, to);
        Ok(())
    }

    pub(super) fn arg(&self, param: Param) -> Result<Arg, Misuse> {
        match param {
            Param::Literal(scalar) => Ok(Arg::Literal(scalar)),
            Param::Value(value) => self.value_id(value).map(Arg::Value),
        }
    }

    /// The owner of a value or a variable that is made now.
    fn owner_here(&self) -> Owner {
        self.owner.within(self.block.skippable_scope())
    }

    fn value_id(&self, value: Value) -> Result<ValueId, Misuse> {
        value.id_in(self.owner).and_then(|id| self.check_is_made(value.0, "value").map(|()| id))
    }

    fn variable_id(&self, variable: Variable) -> Result<usize, Misuse> {
        let id = variable.id_in(self.owner)?;
        self.check_is_made(variable.0, "variable").map(|()| id)
    }

    /// Checks that the workers cannot come here without having made the handle with this `owner`.
    fn check_is_made(&self, owner: Owner, noun: &'static str) -> Result<(), Misuse> {
        let is_made = owner.scope.is_none_or(|scope| self.block.is_open(scope));
        if is_made { Ok(()) } else { Err(Misuse::MayBeSkipped(noun)) }
    }

    pub(super) fn before_op(&mut self) -> Result<()> {
        self.backend()?;
        self.files.on_op();
        if self.block.is_full() {
            return self.cut("launch");
        }
        self.state_uses()?;
        self.follow_record(Cause::NextOp)?;
        Ok(self.block.check_room()?)
    }
}
