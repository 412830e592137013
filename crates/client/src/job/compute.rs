//! The calls that add to the open block: launches, arithmetic and loops.

use stencil_model::{self as model, Arg, Arithmetic, Channel, Scalar};

use crate::{FieldRef, Job, Launch, Misuse, Param, Result, TopologyRef, Value, Variable};

impl Job {
    /// Runs a kernel over partitions, and returns a value for each of its reductions. The call
    /// costs the same however many partitions there are, and does not wait for them.
    pub fn launch(&mut self, launch: &Launch) -> Result<Vec<Value>> {
        let owner = self.owner;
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
            whole_tiles: launch.whole_tiles,
            ..Default::default()
        };
        checked.receives = self.structure.schema().mailboxes(&checked.halos).collect();
        self.structure.check_launch(&checked)?;
        self.scratch.check_launch(
            self.structure.schema(),
            &mut checked,
            self.block.is_in_loop(),
        )?;
        let params = launch.params.iter().map(|&param| self.arg(param));
        let params = params.collect::<Result<Vec<_>, _>>()?;
        self.before_op()?;
        for &field in &checked.outputs {
            self.scratch.on_overwritten(self.structure.schema(), field, checked.over);
        }
        self.fingerprinter.on_launch(checked.kernel, launch.captured);
        let values = self.block.launch(checked, &params, &launch.reductions);
        Ok(values.into_iter().map(|value| Value(owner, value)).collect())
    }

    /// The number of a random stream that nothing else in this iteration uses, for
    /// [`Launch::random`]. In a loop it differs in each round, just as if the driver made the rounds.
    pub fn next_random_stream(&mut self) -> Result<Param> {
        self.before_op()?;
        Ok(match self.block.next_random_stream() {
            Arg::Literal(number) => Param::Literal(number),
            Arg::Value(value) => Param::Value(Value(self.owner, value)),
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
        Ok(Value(self.owner, self.block.compute(arithmetic, inputs)))
    }

    /// Waits for a value. The workers run dry meanwhile unless later launches are already issued,
    /// so read a value some iterations after it was made, or pass it on unread.
    pub fn read(&mut self, value: Value) -> Result<Scalar> {
        let value = value.id_in(self.owner)?;
        if self.block.makes(value) {
            self.cut("read a value that is still being made")?;
        }
        self.block.on_awaited(value);
        self.backend.as_mut().ok_or(Misuse::Closed)?.read(value)
    }

    /// Whether reading `value` now would leave the workers idle, because no later block is issued.
    pub fn would_stall(&self, value: Value) -> bool {
        self.block.is_newest(value.id())
    }

    /// Has the workers repeat what `body` issues until the value that it returns is not zero, with
    /// no help from the driver. `body` is called once, and may not read, fetch, upload, end an
    /// iteration, or declare anything but kernels. The job fails if `max_rounds` rounds are not enough. Loops nest.
    ///
    /// ```
    /// # use stencil_client::{Job, model::{Arithmetic::*, Registry}};
    /// # let mut job = Job::reference(std::sync::Arc::new(Registry::default()));
    /// let size = job.variable(100.0)?;
    /// job.repeat(50, |job| {
    ///     let before = job.get(size)?;
    ///     let after = job.compute(Divide, before, 2.0)?;
    ///     job.assign(size, after)?;
    ///     job.compute(Less, after, 10.0)
    /// })?;
    /// let size = job.get(size)?;
    /// assert_eq!(job.read(size)?.f64(), 6.25);
    /// # Ok::<(), stencil_client::Error>(())
    /// ```
    ///
    /// If `body` fails, what it issued before that runs once.
    pub fn repeat(
        &mut self,
        max_rounds: u32,
        body: impl FnOnce(&mut Self) -> Result<Value>,
    ) -> Result<()> {
        self.begin_repeat()?;
        let ended = body(self).and_then(|done| self.end_repeat(done, max_rounds));
        if ended.is_err() {
            self.end_repeat(1.0, 1)?;
        }
        ended
    }

    /// The first half of [`Job::repeat`], for callers that cannot pass a closure.
    pub fn begin_repeat(&mut self) -> Result<()> {
        self.before_op()?;
        self.block.begin_loop();
        Ok(())
    }

    /// The second half of [`Job::repeat`]. Ends the innermost loop.
    pub fn end_repeat(&mut self, done: impl Into<Param>, max_rounds: u32) -> Result<()> {
        let done = self.arg(done.into())?;
        if !self.block.is_in_loop() {
            return Err(Misuse::NoLoop.into());
        }
        if max_rounds == 0 {
            return Err(Misuse::NoRounds.into());
        }
        self.block.end_loop(done, max_rounds);
        Ok(())
    }

    /// A scalar that loops can carry from round to round.
    pub fn variable(&mut self, initial: impl Into<Param>) -> Result<Variable> {
        let initial = self.arg(initial.into())?;
        Ok(Variable(self.owner, self.block.variable(initial)))
    }

    /// What `variable` holds at this point. Later assignments do not change the value.
    pub fn get(&mut self, variable: Variable) -> Result<Value> {
        let variable = variable.id_in(self.owner)?;
        self.before_op()?;
        Ok(Value(self.owner, self.block.get(variable)))
    }

    /// What `variable` holds, for a [`DriverState`](crate::DriverState). Unlike [`Job::get`], it adds
    /// nothing to the job. [`Job::assign`] puts it back.
    pub fn peek(&self, variable: Variable) -> Result<Param> {
        self.outside_loops("save a variable")?;
        Ok(match self.block.peek(variable.id_in(self.owner)?) {
            Arg::Literal(scalar) => Param::Literal(scalar),
            Arg::Value(value) => Param::Value(Value(self.owner, value)),
        })
    }

    /// Changes what `variable` holds from this point on, and so in a loop's next round.
    pub fn assign(&mut self, variable: Variable, to: impl Into<Param>) -> Result<()> {
        let (variable, to) = (variable.id_in(self.owner)?, self.arg(to.into())?);
        self.block.assign(variable, to);
        Ok(())
    }

    /// Whether a repeat loop has begun and not ended.
    pub fn is_in_loop(&self) -> bool {
        self.block.is_in_loop()
    }

    pub(super) fn arg(&self, param: Param) -> Result<Arg, Misuse> {
        match param {
            Param::Literal(scalar) => Ok(Arg::Literal(scalar)),
            Param::Value(value) => value.id_in(self.owner).map(Arg::Value),
        }
    }

    fn before_op(&mut self) -> Result<()> {
        self.backend()?;
        if self.block.is_full() { self.issue_block(false) } else { Ok(()) }
    }
}
