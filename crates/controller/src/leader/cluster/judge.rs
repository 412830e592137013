//! Judges the requests that depend on who is alive, which only the leader knows: moves and drains.

use stencil_protocol::MachineName;
use stencil_protocol::client::{Moves, Refusal};

use crate::State;
use crate::leader::Leader;
use crate::state::{Ask, PlannedPatch};

impl Leader {
    pub fn plan_move(&self, state: &State, name: &str, moves: Moves) -> Result<Ask, Refusal> {
        let job = state.live_job(name)?;
        let Some(assignments) =
            self.jobs.get(&job.id).filter(|_| job.run.placed).map(|j| &j.view.assignments)
        else {
            let why = format!(
                "the job `{name}` has no partitions on workers yet; try again once it runs"
            );
            return Err(Refusal::Invalid(why));
        };
        let held = |rank| assignments.state_bytes_of(rank);
        let planner = job.placement.planner(&job.run.structure, &held);
        let plan = match moves {
            Moves::Count(count) => planner.count(count),
            Moves::Named(partitions, None) => planner.named(&partitions, None),
            Moves::Named(partitions, Some(worker)) => {
                let refuse = |why: &str| Err(Refusal::Invalid(format!("worker {worker} {why}")));
                let rank = job.allocation.id_of(&worker).filter(|&id| job.placement.contains(id));
                let Some(to) = rank else {
                    return refuse("is not one of the job's workers; `stencil status` lists them");
                };
                if assignments.absent.contains_key(&to) {
                    return refuse("is not alive; pick another");
                } else if state.excluded.contains_key(&worker.machine) {
                    return refuse("is on a machine that gets no work; pick another");
                }
                planner.named(&partitions, Some(to))
            }
        };
        let plan = plan.map_err(|error| Refusal::Invalid(error.to_string()))?;
        let (base, reason) = (job.placement.epoch(), "a user asked for it".into());
        let patch = PlannedPatch { base, plan, new_workers: Vec::new(), reason };
        Ok(Ask::Move { job: job.id, attempt: job.attempt, patch })
    }

    pub fn judge_drain(
        &self,
        state: &State,
        machine: MachineName,
        drained: bool,
    ) -> Result<Ask, Refusal> {
        let refuse = |why: String| Err(Refusal::Invalid(format!("cannot drain {machine}: {why}")));
        if !self.registry.nodes.contains_key(&machine) && !state.excluded.contains_key(&machine) {
            let why =
                format!("there is no machine called `{machine}`; `stencil status` lists them");
            return Err(Refusal::Invalid(why));
        }
        if !drained || state.is_drained(&machine) {
            return Ok(Ask::Drain(machine, drained));
        }
        let stays = |name: &MachineName| *name != machine && !state.is_drained(name);
        let left =
            self.registry.nodes.iter().filter(|(name, n)| n.conn.is_some() && stays(name)).count();
        if left == 0 || (left == 2 && self.registry.node_conn(&machine).is_some()) {
            let need = if left == 0 { "jobs need one" } else { "checkpoints need three" };
            return refuse(format!(
                "{left} machines would be left, and {need}; add a machine first"
            ));
        }
        for job in state.live.values().filter(|job| job.started) {
            let leaving = job.allocation.ranks_on(&machine).count();
            let others = self.registry.replacements(job, state).filter(|w| stays(&w.name.machine));
            let present = job.allocation.staying().map(|(_, worker)| worker);
            let after = present.filter(|w| stays(&w.name.machine)).chain(others.take(leaving));
            let memory = after.map(|worker| worker.memory_bytes).reduce(u64::saturating_add);
            let needed = self.jobs.get(&job.id).map_or(0, |job| job.view.assignments.state_bytes);
            if leaving > 0 && memory < Some(needed) {
                let name = &job.spec.name;
                return refuse(format!(
                    "the workers left could not hold the job `{name}`; add a machine first"
                ));
            }
        }
        Ok(Ask::Drain(machine, true))
    }
}
