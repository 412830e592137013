//! Judges the requests that depend on who is alive, which only the leader knows: moves, updates and drains.

use stencil_protocol::MachineName;
use stencil_protocol::client::{Moves, Refusal, Request, Update};

use super::allocator::plan_allocation;
use super::memory_admission::{arrange, fill_vacancies};
use crate::State;
use crate::leader::{Jobs, View};
use crate::state::{Ask, Job, PlannedPatch};

/// What to log for a request that has a key.
pub fn judge(view: View, request: Request) -> Result<Ask, Refusal> {
    let View { state, registry, jobs, .. } = view;
    match request {
        Request::Move { name, moves, .. } => return plan_move(state, jobs, &name, moves),
        Request::Drain { ref machine, drained, .. } => check_drain(view, machine, drained)?,
        Request::Update { ref name, update: Update::Suspend, .. } => {
            let job = state.live_job(name)?;
            if job.run.placed && !jobs.can_save(state, job) {
                let why = job.checkpoints.why_not_saved().unwrap_or("it waits for machines");
                return Err(Refusal::Invalid(format!(
                    "suspending `{name}` would lose work: {why}"
                )));
            }
        }
        Request::Update {
            ref name, update: Update::Set { workers: Some(Some(n)), .. }, ..
        } => {
            let (job, all) = (state.live_job(name)?, registry.undrained(state));
            if n == 0 || arrange(job, &all, n as usize).is_none() {
                let why = match all.len() {
                    has if has < n as usize => {
                        format!("the cluster has {has} workers, and not {n}")
                    }
                    _ => format!("`{name}` needs more workers than {n} to hold its state"),
                };
                return Err(Refusal::Invalid(why));
            }
        }
        Request::Open(_, ref spec) => {
            return state.check_made_name(spec).map(|()| Ask::Begin(request));
        }
        Request::Submit { .. } => return Ok(Ask::Begin(request)),
        _ => {}
    }
    Ok(Ask::Request(request))
}

fn plan_move(state: &State, jobs: &Jobs, name: &str, moves: Moves) -> Result<Ask, Refusal> {
    let job = state.live_job(name)?;
    let Some(ranks) = jobs.get(job.id).filter(|_| job.run.placed).map(|it| &it.ranks) else {
        let why =
            format!("the job `{name}` has no partitions on workers yet; try again once it runs");
        return Err(Refusal::Invalid(why));
    };
    let held = |rank| ranks.state_bytes_of(rank);
    let unfitness = |id| {
        let machine = &job.allocation.get(id)?.info.name.machine;
        if ranks.absent().contains_key(&id) {
            return Some("is not alive; pick another");
        }
        let is_out = state.excluded.contains_key(machine) || job.unlike.contains_key(machine);
        is_out.then_some("is on a machine that gets no work; pick another")
    };
    let is_unfit = |id| unfitness(id).is_some();
    let planner = job.placement.planner(&job.run.structure, &held).avoiding(&is_unfit);
    let plan = match moves {
        Moves::Count(count) => planner.count(count),
        Moves::Named(partitions, None) => planner.named(&partitions, None),
        Moves::Named(partitions, Some(worker)) => {
            let refuse = |why: &str| Err(Refusal::Invalid(format!("worker {worker} {why}")));
            let rank = job.allocation.id_of(&worker).filter(|&id| job.placement.contains(id));
            let Some(to) = rank else {
                return refuse("is not one of the job's workers; `stencil status` lists them");
            };
            if let Some(why) = unfitness(to) {
                return refuse(why);
            }
            planner.named(&partitions, Some(to))
        }
    };
    let plan = plan.map_err(|error| Refusal::Invalid(error.to_string()))?;
    let (base, reason) = (job.placement.epoch(), "a user asked for it".into());
    let patch = PlannedPatch { base, plan, new_workers: Vec::new(), reason };
    Ok(Ask::Move { job: job.id, attempt: job.attempt, patch })
}

fn check_drain(view: View, machine: &MachineName, drained: bool) -> Result<(), Refusal> {
    let View { state, registry, now, .. } = view;
    let refuse = |why: String| Err(Refusal::Invalid(format!("cannot drain {machine}: {why}")));
    if registry.node(machine).is_none() && !state.excluded.contains_key(machine) {
        let why = format!("there is no machine called `{machine}`; `stencil status` lists them");
        return Err(Refusal::Invalid(why));
    }
    if !drained || state.is_drained(machine) {
        return Ok(());
    }
    let stays = |name: &MachineName| name != machine && !state.is_drained(name);
    let others = || registry.connected_nodes().map(|(name, _)| name).filter(|name| stays(name));
    // A machine that has died stays connected for a while, and a job must not be left with only those.
    let any_answers = others().any(|it| registry.quiet_ms(it, now.ms) < now.timeouts.overdue_ms());
    let left = if any_answers { others().count() } else { 0 };
    if left == 0 || (left == 2 && registry.node_conn(machine).is_some()) {
        let need = if left == 0 { "jobs need one" } else { "checkpoints need three" };
        return refuse(format!("{left} machines would be left, and {need}; add a machine first"));
    }
    let running = state.live.values().filter(|job| job.is_running());
    for job in running.filter(|job| job.allocation.has_ranks_on(machine)) {
        if !could_leave(view, job, &stays) {
            let name = &job.spec.name;
            return refuse(format!(
                "the workers left could not hold the job `{name}`; add a machine first"
            ));
        }
    }
    Ok(())
}

/// Whether a running job would fit on the machines for which `stays` holds.
pub fn could_leave(view: View, job: &Job, stays: &dyn Fn(&MachineName) -> bool) -> bool {
    let View { state, registry, jobs, .. } = view;
    let (kept, evicted): (Vec<_>, Vec<_>) =
        job.allocation.staying().partition(|(_, worker)| stays(&worker.name.machine));
    let suits = |name: &MachineName| stays(name) && !job.unlike.contains_key(name);
    if evicted.is_empty() {
        return true;
    }
    let others = registry.replacements(job, state).filter(|it| suits(&it.name.machine));
    let vacancies = job.allocation.strength.saturating_sub(kept.len()).max(evicted.len());
    match jobs.get(job.id).filter(|_| job.run.placed) {
        Some(led) => {
            let evicted = evicted.iter().map(|it| it.0).collect();
            plan_allocation(job, &led.ranks, evicted, others.collect(), vacancies).is_some()
        }
        None => {
            let kept = Vec::from_iter(kept.iter().map(|it| it.1));
            let chosen = fill_vacancies(job, &kept, others.collect(), vacancies, 0);
            chosen.is_some_and(|chosen| kept.len() + chosen.len() > 0)
        }
    }
}
