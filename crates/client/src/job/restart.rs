//! Restart points: how a driver that is run again skips the iterations that are done.

use stencil_model::{Arg, RestartPoint, Statement, Structure};
use stencil_protocol::client::{LoggedPoint, Refusal};
use stencil_protocol::record::DIVERGED;

use super::check_size;
use super::import::{Import, is_land};
use crate::session::Cause;
use crate::{DriverState, Job, Misuse, Param, Result, Value};

impl Job {
    /// Begins the job's resumable loop, of which there can be one. Call it after setting the job up,
    /// with the driver's state as it is then, and call [`Job::restart_point`] between iterations.
    ///
    /// In a new job this returns `None`. If the driver is being run again, or the job was resumed
    /// from an export, it returns the newest saved state, and [`Job::iteration`] has jumped to match.
    /// The driver must then go on exactly as it would have from there, so the state must hold every
    /// variable that the loop changes. Declare fields and topologies before the loop.
    ///
    /// ```
    /// # use stencil_client::{DriverState, Job, model::Registry};
    /// # let mut job = Job::reference(std::sync::Arc::new(Registry::default()));
    /// let state = |time: f64| DriverState { scalars: vec![time.into()], ..Default::default() };
    /// let mut time = 0.0;
    /// if let Some(saved) = job.resume_loop(state(time))? {
    ///     time = saved.scalars[0].literal().expect("it was saved as one").f64();
    /// }
    /// while job.iteration().0 < 100 {
    ///     time += 0.5;
    ///     job.end_iteration()?;
    ///     job.restart_point(state(time))?;
    /// }
    /// # Ok::<(), stencil_client::Error>(())
    /// ```
    pub fn resume_loop(&mut self, initial: DriverState) -> Result<Option<DriverState>> {
        if self.has_resumable_loop {
            return Err(Misuse::SecondResumableLoop.into());
        }
        self.set_up.clone_from(self.structure.partitions());
        let initial = self.statement_for(&initial)?;
        self.cut("begin a resumable loop")?;
        self.end_lasting_uses()?;
        self.issue_file_notes()?;
        self.backend()?.make_room()?;
        let (past, iteration) = (self.backend()?.past(), self.iteration);
        let saved = match &past.newest_point {
            Some(newest) => Some(self.skip_to(newest)?),
            None => self.import_at_restart_point()?,
        };
        self.has_resumable_loop = true;
        self.review_exported_results();
        self.files.on_iteration(self.iteration);
        if self.iteration > iteration {
            self.files.on_skipped();
            self.block.begin_iteration();
            self.scratch.on_end_of_iteration();
        } else if saved.is_none() && !self.is_catching_up() {
            self.backend()?.issue(initial)?;
        }
        Ok(saved)
    }

    /// Saves the driver's state, for a driver that is run again and for exports. Call it right after
    /// [`Job::end_iteration`]; elsewhere it may do nothing. How often it is called may depend on the
    /// time. A few times a second is enough, and its data then goes through the controllers' log.
    pub fn restart_point(&mut self, state: DriverState) -> Result<()> {
        if !self.has_resumable_loop {
            return Err(Misuse::NoResumableLoop.into());
        }
        let statement = self.statement_for(&state)?;
        // Cutting a block here would make the job's blocks depend on when points are made.
        if !(self.is_between_iterations && self.block.is_untouched()) || self.is_catching_up() {
            return Ok(());
        }
        self.end_lasting_uses()?;
        self.issue_file_notes()?;
        self.make_room()?;
        self.backend()?.issue(statement)
    }

    pub(super) fn statement_for(&self, state: &DriverState) -> Result<Statement, Misuse> {
        check_size(state.data.len() as u64, || "the driver's state".into())?;
        let args: Vec<_> =
            state.scalars.iter().map(|&it| self.arg(it)).collect::<Result<_, _>>()?;
        let handle = |arg: &Arg| if let Arg::Value(id) = *arg { Some(id) } else { None };
        let handles = args.iter().map(handle).collect();
        let edited = self.set_up.symmetric_difference(self.structure.partitions());
        // A resume may have kept a tile that the script's mask has since turned into land.
        let schema = self.structure.schema();
        let edited = edited.filter(|&&id| self.set_up.contains(&id) || !is_land(schema, id));
        let (data, edited) = (state.data.clone(), edited.copied().collect());
        Ok(Statement::RestartPoint(RestartPoint { data, args, handles, edited }))
    }

    fn skip_to(
        &mut self,
        LoggedPoint { at, point, structure }: &LoggedPoint,
    ) -> Result<DriverState> {
        if structure.as_ref().is_some_and(|later| !leads_to(&self.structure, later)) {
            let why = format!(
                "{DIVERGED}: it declares other fields or grids before its resumable loop; \
                 run the same program with the same inputs"
            );
            self.detach();
            return Err(Refusal::Invalid(why).into());
        }
        self.follow_record(Cause::Landmark)?;
        let scalars = self.backend()?.skip_to_restart_point()?;
        match structure {
            Some(later) => {
                let earlier = std::mem::replace(&mut self.structure, (**later).clone());
                self.structure.adopt_on_demand(&earlier);
                self.import.iter_mut().for_each(Import::set_loaded);
            }
            None => self.take_exported_graph()?,
        }
        self.review_results(true);
        self.iteration = at.iteration;
        self.block.skip_to(at.value);
        let param = |(handle, scalar): (&Option<_>, _)| match *handle {
            Some(id) => Param::Value(Value(self.owner, id)),
            None => Param::Literal(scalar),
        };
        let scalars = point.handles.iter().zip(scalars).map(param).collect();
        Ok(DriverState { data: point.data.clone(), scalars })
    }
}

/// Whether further declarations can turn the first structure's into the second's.
fn leads_to(earlier: &Structure, later: &Structure) -> bool {
    let (ours, theirs) = (earlier.schema(), later.schema());
    theirs.fields.starts_with(&ours.fields) && theirs.topologies.starts_with(&ours.topologies)
}
