//! Chooses the workers of a job's next attempt.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use stencil_protocol::words::list;
use stencil_protocol::worker::WorkerInfo;
use stencil_protocol::{JobId, MachineName, RankId};

use crate::State;
use crate::leader::cluster::memory_admission::{arrange, fill_vacancies, largest_share};
use crate::leader::job::{Notices, Ranks, Topic};
use crate::leader::{Registry, Turn};
use crate::state::{Job, JobOp, Rollback};

/// Replaces the ranks that are `lost`, or are on `unfit` machines. A rank's place goes to its own
/// machine's new worker, or else to a spare or an idle worker. If there is none, the job shrinks.
///
/// Returns `None` if the workers that are left could not hold the job's state.
pub fn plan_rollback(
    ranks: &Ranks,
    lost: &BTreeMap<RankId, String>,
    unfit: &BTreeMap<MachineName, String>,
    turn: &Turn,
) -> Option<Rollback> {
    let Turn { state, job, ref registry, .. } = *turn;
    let suits = |machine: &_| !unfit.contains_key(machine) && !job.unlike.contains_key(machine);
    let is_fit = |it: &&WorkerInfo| {
        suits(&it.name.machine) && !state.excluded.contains_key(&it.name.machine)
    };
    // A rank that is leaving is freed only by a commit or by this rollback, so it is not idle yet.
    let leavers = job.allocation.iter().filter(|(_, rank)| rank.left.is_some());
    let leavers = leavers.filter_map(|(_, rank)| registry.usable(&rank.info.name));
    let others = registry.replacements(job, state).chain(leavers).filter(is_fit).collect();
    // For each rank that goes, the successor is its machine's new worker, if there is one.
    let (mut gone, mut kept, mut successors) = (BTreeSet::new(), Vec::new(), Vec::new());
    for (id, worker) in job.allocation.staying() {
        // A drained machine is sound, so it keeps its ranks until a patch moves them.
        let machine = &worker.name.machine;
        let may_stay = is_fit(&worker) || (suits(machine) && state.is_drained(machine));
        if lost.contains_key(&id) || !may_stay {
            let successor = registry.usable(&worker.name).filter(is_fit);
            gone.insert(id);
            kept.extend(successor);
            successors.push(successor.cloned());
        } else {
            kept.push(worker);
        }
    }
    let vacancies = successors.iter().filter(|it| it.is_none()).count();
    let share = largest_share(job, ranks, &gone);
    let others = fill_vacancies(job, &kept, others, vacancies, share)?;
    let has_ranks = !kept.is_empty() || !others.is_empty();
    let fits = others.len() >= vacancies
        || job.would_hold_lists(kept.iter().copied().chain(&others), ranks.state_bytes());
    let mut others = others.into_iter();
    let successors = successors.into_iter().filter_map(|own| own.or_else(|| others.next()));
    let mut new_workers = Vec::from_iter(successors);
    new_workers.extend(others);
    // Lost ranks are named first, since other faults tend to follow from them.
    let fault = ranks.fault().filter(|_| lost.is_empty());
    let mut reason = fault.map_or_else(|| list(BTreeSet::from_iter(lost.values())), str::to_owned);
    for (machine, why) in unfit {
        reason += &format!("; {machine} is quarantined, since {why}");
    }
    (has_ranks && fits).then_some(Rollback { lost: gone, new_workers, reason })
}

/// Whether a job that lacks workers might have enough if no machine were quarantined, and the
/// `yielding` jobs gave theirs up. Its ranks have `reported` so many bytes.
pub fn could_go_on(
    state: &State,
    job: &Job,
    reported: u64,
    registry: &Registry,
    yielding: &[JobId],
) -> bool {
    let is_available = |it: &&WorkerInfo| {
        job.allocation.holds(&it.name)
            || (state.holder(&it.name).is_none_or(|holder| yielding.contains(&holder.id))
                && !state.is_drained(&it.name.machine))
    };
    let suits = |it: &&WorkerInfo| !job.unlike.contains_key(&it.name.machine);
    let available = || registry.all_usable().filter(is_available);
    let mut workers = Vec::from_iter(available().filter(suits));
    if !job.is_running() {
        let total = registry.undrained(state).len();
        let all = Vec::from_iter(available().cloned());
        let wanted = job.spec.workers.map_or(all.len(), |n| total.min(n as usize));
        // The queue may start it on unlike machines too, and it then does without those.
        let kept = wanted.min(workers.len()).max(1);
        return arrange(job, &all, wanted).is_some()
            && arrange(job, &Vec::from_iter(workers.into_iter().cloned()), kept).is_some();
    }
    // A rollback keeps the ranks that are left, and adds no more than the job may have.
    workers.sort_by_key(|it| (job.allocation.id_of(&it.name).is_none(), Reverse(it.memory_bytes)));
    workers.truncate(job.spec.workers.map_or(usize::MAX, |n| n as usize));
    (workers.len() >= job.allocation.staying().count()
        || job.would_hold_lists(workers.iter().copied(), reported))
        && job.would_fit(workers.into_iter())
}

/// Tells the driver that the job lacks workers, or fails the job if no machine suits its kernels.
pub fn wait_for_workers(ranks: &mut Ranks, notices: &mut Notices, turn: &mut Turn) {
    let Turn { job, now, .. } = *turn;
    // A new leader has not heard of a machine that is down, but that one may return.
    let (unlike, held) = (&job.unlike, job.allocation.iter().map(|(_, it)| &it.info.name.machine));
    if let Some(failure) = unlike.values().next().filter(|_| now.has_heard_all())
        && turn.registry.machines().chain(held).all(|it| unlike.contains_key(it))
    {
        return ranks.await_change(turn.out.propose_for_job(job, JobOp::Fail(failure.clone())));
    }
    let mut text =
        "the job waits for workers, since too few are left to hold it; add a machine".to_owned();
    if !unlike.is_empty() {
        text += &format!(" that is like the driver's, unlike {}", list(unlike.keys()));
    }
    notices.set(Topic::Workers, now.has_heard_all().then_some(&text));
}
