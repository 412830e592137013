//! Keeps a submitted job's driver running on some machine.

use std::collections::{BTreeMap, BTreeSet};

use stencil_model::Failure;
use stencil_protocol::MachineName;
use stencil_protocol::client::Outcome;
use stencil_protocol::node::{DriverEnd, ToNode};
use stencil_protocol::record::DIVERGED;
use stencil_protocol::status::ScriptState;

use crate::leader::{JobCoordinator, Proposal, Scene};
use crate::state::{JobOp, Op};

/// A driver that crashes this often without adding a statement will go on crashing. Kills from
/// outside never count, since a fault must not fail a job.
const FUTILE_RUNS_MAX: u32 = 10;
/// A driver that has moved to an unlike machine computes other bits, or ships other code, and so
/// diverges from its record. It is tried on this many machines before the script is blamed.
const DIVERGENT_HOSTS_MAX: usize = 16;
const RESTART_MS: u64 = 100;

#[derive(Default)]
pub struct Hosting {
    /// Whether another driver took over since the last start, so that an exit is no verdict.
    pub displaced: bool,
    proposal: Proposal,
    not_before_ms: u64,
    futile_runs: u32,
    /// How many statements were logged when the last run ended.
    logged: u64,
    /// When each machine last had no room for the driver. They are tried last, and in turn.
    crowded: BTreeMap<MachineName, u64>,
    /// The machines on which it has diverged from its record since it last got further.
    divergent: BTreeSet<MachineName>,
    must_move: bool,
}

/// The verdict on a driver that ended after its job's last statement. A kill from outside is none.
fn script_end(end: DriverEnd) -> Option<ScriptState> {
    let reason = match end {
        DriverEnd::Exited(0, _) => return Some(ScriptState::Succeeded),
        DriverEnd::Exited(code, output) => {
            format!("it exited with code {code} after finishing the job\n{}", output.trim_end())
        }
        DriverEnd::Crashed(how) => format!("it crashed after finishing the job ({how})"),
        DriverEnd::Killed | DriverEnd::NoRoom => return None,
    };
    Some(ScriptState::Failed { reason })
}

impl JobCoordinator {
    pub fn host_driver(&mut self, scene: &mut Scene) {
        let (job, now, hosting) = (scene.job, scene.now_ms, &mut self.hosting);
        let Some(submitted) = &job.submitted else { return };
        if job.history.finished
            || now < hosting.not_before_ms
            || !scene.out.is_applied(hosting.proposal)
        {
            return;
        }
        let stays =
            |host: &&MachineName| !hosting.must_move && !scene.registry.is_silent(host, now);
        let Some(host) = submitted.host.as_ref().filter(stays) else {
            let connected = scene.registry.nodes.iter().filter(|(_, node)| node.conn.is_some());
            let best = connected.min_by_key(|(name, node)| {
                (
                    hosting.divergent.contains(*name),
                    hosting.crowded.get(name).copied(),
                    scene.state.excluded.contains_key(name),
                    node.drivers.len(),
                    now - node.heard_ms > 500,
                )
            });
            if let Some((machine, _)) = best {
                (hosting.displaced, hosting.must_move) = (false, false);
                hosting.proposal =
                    scene.out.propose_for_job(job, JobOp::HostDriver(machine.clone()));
            }
            return;
        };
        // Someone has taken the job over by hand. It is theirs while they stay.
        if hosting.displaced && self.driver.is_some() {
            return;
        }
        if let Some(node) = scene.registry.nodes.get_mut(host)
            && let Some(conn) = node.conn
            && node.drivers.insert(job.id)
        {
            hosting.displaced = false;
            let start = ToNode::StartDriver {
                job: job.id,
                name: job.spec.name.clone(),
                driver: submitted.driver.clone(),
            };
            scene.out.tell_node(conn, start);
        }
    }

    pub fn on_driver_ended(&mut self, scene: &mut Scene, machine: &MachineName, end: DriverEnd) {
        let (job, hosting) = (scene.job, &mut self.hosting);
        let host = job.submitted.as_ref().and_then(|submitted| submitted.host.as_ref());
        if host != Some(machine) {
            return;
        }
        if job.history.finished || job.outcome.is_some() {
            if let Some(end) = script_end(end) {
                scene.out.propose(Op::ScriptEnded { job: job.id, end });
            }
            return;
        }
        let logged = job.history.head.statement.0;
        let futile = std::mem::replace(&mut hosting.logged, logged) == logged;
        let has_crashed = matches!(end, DriverEnd::Crashed(_));
        hosting.futile_runs = u32::from(has_crashed) + if futile { hosting.futile_runs } else { 0 };
        hosting.not_before_ms = scene.now_ms + (RESTART_MS << hosting.futile_runs.min(4));
        if !futile {
            hosting.divergent.clear();
        }
        if matches!(&end, DriverEnd::Exited(_, output) if output.contains(DIVERGED)) {
            hosting.divergent.insert(machine.clone());
            let mut others = scene.registry.nodes.iter().filter(|(_, node)| node.conn.is_some());
            if hosting.divergent.len() < DIVERGENT_HOSTS_MAX
                && others.any(|(name, _)| !hosting.divergent.contains(name))
            {
                hosting.must_move = true;
                return;
            }
        }
        let why = match end {
            DriverEnd::Exited(code, output) if !hosting.displaced => {
                format!("it exited with code {code} before finishing the job\n{output}")
            }
            DriverEnd::Crashed(how) if hosting.futile_runs >= FUTILE_RUNS_MAX => {
                format!("it crashed {FUTILE_RUNS_MAX} times without getting further ({how})")
            }
            DriverEnd::NoRoom => {
                hosting.must_move = true;
                hosting.crowded.insert(machine.clone(), scene.now_ms);
                return;
            }
            _ => return,
        };
        let failure = Failure::Driver(why.trim_end().into());
        hosting.proposal = scene.out.propose_for_job(job, JobOp::Fail(failure));
    }

    /// The driver of a job that has finished is left to write its results.
    pub fn stop_hosting(&mut self, scene: &mut Scene) {
        let job = scene.job;
        if job.outcome != Some(Outcome::Finished)
            && let Some(host) = job.submitted.as_ref().and_then(|submitted| submitted.host.as_ref())
            && let Some(node) = scene.registry.nodes.get_mut(host)
            && let Some(conn) = node.conn
        {
            // Its end is not reported, and it must not count as running if the job is retried.
            node.drivers.remove(&job.id);
            scene.out.tell_node(conn, ToNode::StopDriver(job.id));
        }
    }
}
