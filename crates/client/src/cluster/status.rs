//! One view of the cluster, merged from every controller's.

mod survival;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use stencil_protocol::MachineName;
use stencil_protocol::client::{Reply, Request};
use stencil_protocol::status::{ClusterStatus, DrainState, JobState, JobStatus, Process};
use tokio::time::{Instant, sleep, timeout};

use self::survival::Survival;
use super::leader::{Controllers, RETRY};
use crate::{Error, Result};

/// How long a silent controller may hold up what the others have said.
const ANSWER_MAX: Duration = Duration::from_secs(2);

/// The state of a cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// The leader's address, if one answered.
    pub leader: Option<String>,
    /// The CPU time that its process has used.
    pub leader_cpu: Option<Duration>,
    /// The controllers that answered, then the nodes and workers that the leader knows.
    pub processes: Vec<Process>,
    /// Live jobs, and the latest that ended. Empty without a leader, since any other controller
    /// may lag behind what clients have already been told.
    pub jobs: Vec<JobStatus>,
    /// Machines that get no work, and why. Empty without a leader.
    pub excluded: Vec<(MachineName, String)>,
    /// How far each drained machine is from being safe to remove.
    pub drains: BTreeMap<MachineName, DrainState>,
    /// The addresses of the controllers that did not answer.
    pub silent: Vec<String>,
    /// The addresses of the controllers that cannot vote or commit yet, and why.
    pub waiting: Vec<(String, String)>,
    /// The machines whose nodes are witnesses for the controllers' log, unless those are changing.
    pub witnesses: Vec<MachineName>,
    /// Which losses the cluster would survive. Empty without a leader.
    pub survival: Survival,
}

impl Status {
    /// The job that each name stands for, oldest first: the one that is live, or else the latest. A
    /// job that has been retried may be older than others of its name.
    pub fn named_jobs(&self) -> Vec<&JobStatus> {
        let mut jobs = Vec::from_iter(&self.jobs);
        jobs.sort_by_key(|job| (!matches!(job.state, JobState::Ended(_)), job.id));
        let by_name = BTreeMap::from_iter(jobs.into_iter().map(|job| (&job.name, job)));
        let mut jobs = Vec::from_iter(by_name.into_values());
        jobs.sort_by_key(|job| job.id);
        jobs
    }

    /// What is wrong with the controllers, in sentences.
    pub fn remarks(&self) -> Vec<String> {
        let no_leader = "No controller leads, so jobs wait and requests are refused.";
        let silent = format!("No answer from the controllers at {}.", self.silent.join(", "));
        let mut remarks = Vec::from_iter(self.leader.is_none().then(|| no_leader.to_owned()));
        remarks.extend((!self.silent.is_empty()).then_some(silent));
        let held_up = |(at, why): &(_, _)| format!("The controller at {at} is held up: {why}.");
        remarks.extend(self.waiting.iter().map(held_up));
        remarks
    }
}

/// Asks until some controller answers, and with `wants_leader` until one leads, or time is up.
pub(super) async fn gather(
    controllers: Arc<Controllers>,
    timeout: Duration,
    wants_leader: bool,
) -> Result<Status> {
    let start = Instant::now();
    loop {
        let addresses = controllers.addresses();
        let results = join_all(addresses.iter().map(|to| view_of(&controllers, to))).await;
        let failed = addresses
            .iter()
            .zip(&results)
            .filter_map(|(to, it)| Some((to.clone(), it.as_ref().err()?)));
        let (silent, errors): (Vec<_>, Vec<_>) = failed.unzip();
        let views: Vec<_> = results.iter().flatten().collect();
        // The leader may have replaced a controller since the addresses were written down.
        let has_answered = |leader: &String| views.iter().any(|v| v.controller.address == *leader);
        let mut unasked =
            views.iter().filter_map(|v| v.leader.clone()).filter(|l| !has_answered(l));
        if unasked.any(|leader| controllers.learn(leader)) {
            continue;
        }
        let is_late = start.elapsed() >= timeout;
        let why = errors.first().map_or("none is listed".into(), ToString::to_string);
        match merge(views, silent) {
            Some(status) if status.leader.is_some() || !wants_leader || is_late => {
                return Ok(status);
            }
            None if errors.iter().all(|it| it.is_misconfiguration()) => {
                return Err(Error::Misconfigured(why));
            }
            None if is_late => return Err(Error::Unreachable(why)),
            _ => sleep(RETRY).await,
        }
    }
}

async fn view_of(
    controllers: &Controllers,
    address: &str,
) -> Result<ClusterStatus, stencil_net::Error> {
    let mut connection = controllers.dial(address, ANSWER_MAX).await?;
    connection.send(&Request::Status).await?;
    match timeout(ANSWER_MAX, connection.recv()).await {
        Ok(Ok(Reply::Status(view))) => Ok(*view),
        Ok(Ok(reply)) => Err(stencil_net::Error::Garbage(format!("{reply:?} is no status"))),
        Ok(Err(error)) => Err(error),
        Err(_) => Err(stencil_net::Error::TimedOut(ANSWER_MAX)),
    }
}

/// Says whether this controller's log is the one to recover from. An older one would undo more.
fn which_log_to_recover(view: &ClusterStatus, views: &[&ClusterStatus]) -> String {
    match views.iter().filter(|it| it.log_end > view.log_end).max_by_key(|it| it.log_end) {
        Some(newest) => {
            format!(
                "; do not recover from this log, since that of {} is newer",
                newest.controller.address
            )
        }
        None if view.log_end.is_some() => {
            "; no controller that answers has a newer log than this one".into()
        }
        None => String::new(),
    }
}

/// Believes the leader that most controllers point to, since a deposed one may not know it yet.
fn merge(mut views: Vec<&ClusterStatus>, silent: Vec<String>) -> Option<Status> {
    // One controller may have answered under two names.
    views.sort_by(|a, b| a.controller.address.cmp(&b.controller.address));
    views.dedup_by(|a, b| a.controller.address == b.controller.address);
    let followers = |of: &Process| {
        views.iter().filter(|view| view.leader.as_ref() == Some(&of.address)).count()
    };
    let best =
        views.iter().max_by_key(|view| (view.controller.leader, followers(&view.controller)))?;
    let leader = best.controller.leader.then(|| best.controller.address.clone());
    let controller = |view: &&ClusterStatus| Process {
        leader: leader.as_ref() == Some(&view.controller.address),
        ..view.controller.clone()
    };
    let processes = views.iter().map(controller).chain(best.processes.iter().cloned()).collect();
    let waits = |view: &&ClusterStatus| {
        let mut reason = view.waiting.clone()?;
        if view.may_need_recovery {
            reason += &which_log_to_recover(view, &views);
        }
        Some((view.controller.address.clone(), reason))
    };
    let leading = Some(best).filter(|view| view.controller.leader);
    let mut status = Status {
        leader_cpu: leader.as_ref().map(|_| Duration::from_millis(best.cpu_ms)),
        leader,
        processes,
        jobs: leading.map_or_else(Vec::new, |view| view.jobs.clone()),
        excluded: leading.map_or_else(Vec::new, |view| view.excluded.clone()),
        drains: best.drains.iter().cloned().collect(),
        witnesses: best.witnesses.clone(),
        silent,
        waiting: views.iter().filter_map(waits).collect(),
        survival: Survival::default(),
    };
    if let Some(view) = leading {
        status.survival = Survival::of(&status, &view.copies, view.witness_quorum);
    }
    Some(status)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_newest_log_is_offered_for_recovery() {
        let ends =
            [("a:1", (7, 2, 90)), ("b:1", (7, 3, 40)), ("c:1", (7, 3, 39)), ("d:1", (0, 9, 99))];
        let views = ends.map(|(address, end)| {
            let mut view = ClusterStatus { log_end: Some(end), ..Default::default() };
            view.controller.address = address.into();
            ClusterStatus { waiting: Some("it waits".into()), may_need_recovery: true, ..view }
        });
        for (address, said) in merge(views.iter().collect(), Vec::new()).unwrap().waiting {
            let is_warned = said.contains("do not recover from this log, since that of b:1");
            assert_eq!(is_warned, address != "b:1", "{said}");
        }
    }
}
