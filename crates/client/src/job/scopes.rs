//! Loops and branches that the workers run by themselves.
//!
//! Both are scopes of the open block; see [`Op`](stencil_model::Op). What a scope makes after a break
//! from it may never be made, so it counts only until that scope ends. Values, variables and
//! the contents of scratch fields all follow this rule.

use stencil_model::{Arithmetic, Fingerprint, Record, Scalar};

use super::block::OpenBlock;
use crate::{Job, Misuse, Param, Result, Scope, Value};

/// What one call to [`Job::record`] was given, each time that the workers came to it.
#[derive(Clone, Debug)]
pub struct History {
    /// How often they came to it. This may exceed the number of slots.
    pub count: Value,
    /// The first values that it was given. Slots beyond `count` hold zero.
    pub slots: Vec<Value>,
}

/// A place inside a loop, to which a driver can [go back](Job::rewind).
pub struct Bookmark(OpenBlock, Scope);

impl Job {
    /// Has the workers repeat what `body` issues until the value that it returns is not zero, or until
    /// a [break](Job::break_if), with no help from the driver. `body` is called once, and may not read,
    /// fetch, upload, end an iteration, or declare anything but kernels. The job fails if `max_rounds`
    /// rounds are not enough. Loops and branches nest.
    ///
    /// ```
    /// # use stencil_client::{Job, model::{Arithmetic::*, Registry}};
    /// # let mut job = Job::reference(std::sync::Arc::new(Registry::default()));
    /// // while size >= 10 { size /= 2 }
    /// let (size, mut sizes) = (job.variable(100.0)?, None);
    /// job.repeat(50, |job, halving| {
    ///     let before = job.get(size)?;
    ///     let is_small = job.compute(Less, before, 10.0)?;
    ///     job.break_if(halving, is_small)?;
    ///     let after = job.compute(Divide, before, 2.0)?;
    ///     job.assign(size, after)?;
    ///     sizes = Some(job.record(after, 50)?);
    ///     Ok(0.0)
    /// })?;
    /// assert_eq!(job.read_history(&sizes.unwrap())?, [50.0, 25.0, 12.5, 6.25].map(Into::into));
    /// # Ok::<(), stencil_client::Error>(())
    /// ```
    ///
    /// If `body` fails, what it issued before that runs once.
    pub fn repeat<Done: Into<Param>>(
        &mut self,
        max_rounds: u32,
        body: impl FnOnce(&mut Self, Scope) -> Result<Done>,
    ) -> Result<()> {
        let scope = self.begin_repeat()?;
        let ended = body(self, scope).and_then(|done| self.end_repeat(done, max_rounds));
        if ended.is_err() {
            self.end_repeat(1.0, 1)?;
        }
        ended
    }

    /// Has the workers run what `body` issues only if `condition` is not zero. The rules are those
    /// of [`Job::repeat`]. To get a value out of the branch, assign it to a variable from before it.
    pub fn when(
        &mut self,
        condition: impl Into<Param>,
        body: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let is_skipped = self.compute(Arithmetic::Equal, condition, 0.0)?;
        self.repeat(1, |job, branch| {
            job.break_if(branch, is_skipped)?;
            body(job).map(|()| 1.0)
        })
    }

    /// Leaves `scope`, and any scopes inside it, if `condition` is not zero. Values and variables
    /// that are made from here on cannot be used once `scope` has ended.
    pub fn break_if(&mut self, scope: Scope, condition: impl Into<Param>) -> Result<()> {
        let condition = self.arg(condition.into())?;
        Ok(self.block.break_if(scope, condition)?)
    }

    /// Has the workers keep `value` each time that they come here, the first `limit` times. The
    /// history costs as much as `limit` values, however few it holds.
    pub fn record(&mut self, value: impl Into<Param>, limit: u32) -> Result<History> {
        let value = self.arg(value.into())?;
        if limit > Record::LIMIT_MAX {
            return Err(Misuse::HistoryTooLong(limit).into());
        }
        self.before_op()?;
        // These hold zero if the workers never come here, so they outlive every scope.
        let mut values = self.block.record(value, limit).map(|id| Value(self.owner, id));
        let count = values.next().expect("the count comes first");
        Ok(History { count, slots: values.collect() })
    }

    /// Waits for the values in `history`. It fails if some were dropped for lack of slots.
    pub fn read_history(&mut self, History { count, slots }: &History) -> Result<Vec<Scalar>> {
        let (count, limit) = (self.read(*count)?.u64(), slots.len());
        let filled = slots.get(..count as usize).ok_or(Misuse::HistoryIsFull { count, limit })?;
        filled.iter().map(|&slot| self.read(slot)).collect()
    }

    /// The first half of [`Job::repeat`], for callers that cannot pass a closure.
    pub fn begin_repeat(&mut self) -> Result<Scope> {
        self.before_op()?;
        Ok(self.block.begin_scope())
    }

    /// The second half of [`Job::repeat`]. Ends the innermost scope.
    pub fn end_repeat(&mut self, done: impl Into<Param>, max_rounds: u32) -> Result<()> {
        let done = self.arg(done.into())?;
        if max_rounds == 0 {
            return Err(Misuse::NoRounds.into());
        }
        let scope = self.block.end_scope(done, max_rounds)?;
        self.scratch.on_end_of_scope(scope);
        Ok(())
    }

    /// The present place, which must be inside `scope`.
    pub fn bookmark(&self, scope: Scope) -> Bookmark {
        Bookmark(self.block.clone(), scope)
    }

    /// Takes back all that has been issued since `bookmark`. The driver must not use the values and
    /// variables that it has made meanwhile. It can then run a loop's body again, and see from
    /// [`Job::block_fingerprint`] whether that issues the same.
    pub fn rewind(&mut self, Bookmark(block, scope): &Bookmark) -> Result<()> {
        if !(block.is_open(*scope) && self.block.is_open(*scope)) {
            return Err(Misuse::ScopeHasEnded.into());
        }
        self.block = block.clone();
        self.fingerprinter.split_off(self.block.contents().0);
        Ok(())
    }

    /// A digest of what has been issued since the last cut.
    pub fn block_fingerprint(&self) -> Fingerprint {
        let (body, args) = self.block.contents();
        self.fingerprinter.so_far(body, args)
    }

    /// Whether a loop or a branch has begun and not ended.
    pub fn is_in_loop(&self) -> bool {
        self.block.is_in_loop()
    }

    /// The innermost scope whose breaks may skip what is issued now.
    pub fn skippable_scope(&self) -> Option<Scope> {
        self.block.skippable_scope()
    }
}
