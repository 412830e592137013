//! Keeps a submitted job's driver running on some machine.

use std::collections::{BTreeMap, BTreeSet};

use stencil_protocol::MachineName;
use stencil_protocol::client::{Outcome, RetryKey};
use stencil_protocol::environment::Variables;
use stencil_protocol::node::{DriverEnd, DriverRefusal, ToNode};
use stencil_protocol::status::ScriptState;

use super::Driver;
use crate::leader::{Clock, Output, Proposal, Registry, Turn};
use crate::state::{Job, JobOp, Op};

/// A driver that crashes this often without adding a statement will go on crashing. Kills from
/// outside never count, since a fault must not fail a job.
const FUTILE_RUNS_MAX: u32 = 10;
/// A driver that has moved to an unlike machine computes other bits, or ships other code, and so
/// diverges from its record. It is tried on this many machines before the script is blamed.
const DIVERGENT_HOSTS_MAX: usize = 16;
/// A finished job cannot be cancelled, so a script that is killed after it is not run again for ever.
const EPILOGUE_KILLS_MAX: u32 = 3;
const RESTART_MS: u64 = 100;

#[derive(Default)]
pub struct Hosting {
    /// The key of the job's driver when this leader last started the submitted one.
    started_after: Option<RetryKey>,
    proposal: Proposal,
    parking: Proposal,
    not_before_ms: u64,
    futile_runs: u32,
    /// How many statements were logged when the last run ended.
    logged: u64,
    /// When each machine last had no room for the driver. They are tried last, and in turn.
    crowded: BTreeMap<MachineName, u64>,
    /// The machines that lack its secrets, or on which it has diverged, since it last got further.
    divergent: BTreeSet<MachineName>,
    must_move: bool,
    /// Since when the script of a finished job has been missing, and how often it was killed.
    missing_since_ms: Option<u64>,
    epilogue_kills: u32,
}

/// The verdict on a driver that ended after its job's last statement. A kill from outside is none.
fn script_end(end: DriverEnd) -> Option<ScriptState> {
    let reason = match end {
        DriverEnd::Exited(0, _) => return Some(ScriptState::Succeeded),
        DriverEnd::Exited(code, output) | DriverEnd::Refused(_, code, output) => {
            format!("it exited with code {code} after finishing the job\n{}", output.trim_end())
        }
        DriverEnd::Crashed(how) => format!("it crashed after finishing the job ({how})"),
        DriverEnd::LacksSecret(name) => lack_of_secret(&name),
        DriverEnd::Killed | DriverEnd::NoRoom => return None,
    };
    Some(ScriptState::Failed { reason })
}

/// Whether the job's work is done, and its script would be run again if it were lost.
fn is_in_epilogue(job: &Job) -> bool {
    job.can_repeat_script() || job.is_parked()
}

fn lack_of_secret(name: &str) -> String {
    format!("no node has the value of the secret `{name}` with which it first ran")
}

/// Those of the job's first driver, if a node started it.
fn first_variables(job: &Job) -> Option<Variables> {
    let code = job.history.head_structure.schema().code.values();
    Variables::kept_in(code).filter(|it| it.is_submitted)
}

impl Hosting {
    /// Chooses a machine for the job's driver if it needs one, and has it started there.
    pub fn review(&mut self, driver: &Driver, turn: &mut Turn) {
        let Turn { state, job, now, ref mut registry, ref mut out, .. } = *turn;
        let submitted = job.drivers.submitted.as_ref().filter(|_| !job.exports.is_importing);
        let (Some(submitted), now_ms) = (submitted, now.ms) else { return };
        let is_finishing = match job.is_parked() {
            true => !self.has_lost_script(job, registry, now),
            false => job.history.finished && !job.can_repeat_script() && !job.was_parked(),
        };
        if is_finishing || now_ms < self.not_before_ms || !out.is_applied(self.proposal) {
            return;
        }
        let stays = |host: &&MachineName| !self.must_move && !registry.is_silent(host, now_ms);
        let Some(host) = job.drivers.host.as_ref().filter(stays) else {
            let best = registry.connected_nodes().min_by_key(|(name, node)| {
                (
                    self.divergent.contains(*name),
                    self.crowded.get(name).copied(),
                    state.excluded.contains_key(name),
                    node.drivers.len(),
                    now_ms - node.heard_ms > 500,
                )
            });
            if let Some((machine, _)) = best {
                self.must_move = false;
                self.proposal = out.propose_for_job(job, JobOp::HostDriver(machine.clone()));
            }
            return;
        };
        // Someone has taken the job over by hand. It is theirs while they stay.
        if job.drivers.is_by_hand() && (driver.conn().is_some() || !now.has_heard_all()) {
            return;
        }
        if let Some((conn, drivers)) = registry.drivers_on(host)
            && drivers.insert(job.id)
        {
            self.started_after = job.drivers.key;
            let start = stencil_protocol::node::DriverStart {
                job: job.id,
                incarnation: job.incarnation,
                name: job.spec.name.clone(),
                driver: submitted.clone(),
                has_finished: job.history.finished,
                umask: job.spec.umask.clone(),
                variables: first_variables(job),
            };
            out.tell_node(conn, ToNode::StartDriver(start));
        }
    }

    /// Call it before the driver's statements are logged, since the last may be among them.
    pub fn allow_parking(&mut self, job: &Job, out: &mut Output) {
        let is_due = job.outcome().is_none() && job.has_epilogue_ahead() && !job.drivers.may_park;
        if is_due && out.is_applied(self.parking) {
            self.parking = out.propose_for_job(job, JobOp::KeepForScript);
        }
    }

    /// Whether the script of a finished job is to be run again. Its node may first report its exit.
    pub fn has_lost_script(&mut self, job: &Job, registry: &Registry, now: Clock) -> bool {
        let is_missing = |host: &MachineName| match registry.node(host) {
            Some(node) if node.conn.is_some() => !node.drivers.contains(&job.id),
            _ => registry.is_silent(host, now.ms),
        };
        if !is_in_epilogue(job) || !job.drivers.host.as_ref().is_some_and(is_missing) {
            self.missing_since_ms = None;
            return false;
        }
        now.ms >= *self.missing_since_ms.get_or_insert(now.ms) + now.timeouts.suspicion_ms()
    }

    /// The driver has ended on the job's host.
    pub fn on_ended(&mut self, end: DriverEnd, driver: &Driver, turn: &mut Turn) {
        let Turn { job, now, ref mut out, .. } = *turn;
        let Some(machine) = job.drivers.host.as_ref() else { return };
        let logged = job.history.head.statement.0;
        let futile = std::mem::replace(&mut self.logged, logged) == logged;
        if !futile {
            self.divergent.clear();
        }
        let is_woken = job.was_parked() && !job.is_parked();
        let has_ended = (job.history.finished && !is_woken) || job.outcome().is_some();
        if (!has_ended || is_in_epilogue(job)) && self.tries_elsewhere(&end, machine, turn.registry)
        {
            return;
        }
        if has_ended {
            self.epilogue_kills += u32::from(is_in_epilogue(job));
            let too_often = (self.epilogue_kills > EPILOGUE_KILLS_MAX).then(|| {
                let reason = "it keeps being killed after finishing the job".into();
                ScriptState::Failed { reason }
            });
            if let Some(end) = script_end(end).or(too_often) {
                self.proposal = out.propose(Op::ScriptEnded { job: job.id, end });
            }
            return;
        }
        let has_crashed = matches!(end, DriverEnd::Crashed(_));
        let is_undone = matches!(end, DriverEnd::Refused(DriverRefusal::Undone, ..));
        self.futile_runs =
            u32::from(has_crashed || is_undone) + if futile { self.futile_runs } else { 0 };
        self.not_before_ms = now.ms + (RESTART_MS << self.futile_runs.min(4));
        // The end of a driver that has been replaced by hand is no verdict on the job.
        let key = job.drivers.key;
        let is_replaced =
            job.drivers.is_by_hand() && (key != self.started_after || driver.conn().is_some());
        let why = match end {
            // It was ahead of the log, which its next run will not be.
            _ if is_undone && self.futile_runs < FUTILE_RUNS_MAX => return,
            DriverEnd::Exited(code, output) | DriverEnd::Refused(_, code, output)
                if !is_replaced =>
            {
                format!("it exited with code {code} before finishing the job\n{output}")
            }
            DriverEnd::Crashed(how) if !is_replaced && self.futile_runs >= FUTILE_RUNS_MAX => {
                format!("it crashed {FUTILE_RUNS_MAX} times without getting further ({how})")
            }
            DriverEnd::LacksSecret(name) if !is_replaced => format!(
                "{}. Start a node with that value and run `stencil retry`, or export the job and \
                 resume it with another value",
                lack_of_secret(&name)
            ),
            DriverEnd::NoRoom => {
                self.must_move = true;
                self.crowded.insert(machine.clone(), now.ms);
                return;
            }
            _ => return,
        };
        let why = why.trim_end().into();
        self.proposal = out.propose_for_job(job, JobOp::DriverFailed { key, why });
    }

    /// The job's host says that its last run exited with 0, which may be old news.
    pub fn on_earlier_success(&mut self, job: &Job, out: &mut Output) {
        if is_in_epilogue(job) && out.is_applied(self.proposal) {
            self.proposal =
                out.propose(Op::ScriptEnded { job: job.id, end: ScriptState::Succeeded });
        }
    }

    /// Moves a driver that `machine` may not suit, unless every other has been tried.
    fn tries_elsewhere(
        &mut self,
        end: &DriverEnd,
        machine: &MachineName,
        registry: &Registry,
    ) -> bool {
        let hosts_max = match end {
            DriverEnd::Refused(DriverRefusal::Diverged, ..) => DIVERGENT_HOSTS_MAX,
            DriverEnd::LacksSecret(_) => usize::MAX,
            _ => return false,
        };
        self.divergent.insert(machine.clone());
        self.must_move = self.divergent.len() < hosts_max
            && registry.connected_nodes().any(|(name, _)| !self.divergent.contains(name));
        self.must_move
    }

    /// The driver of a job that has finished is left to write its results.
    pub fn stop(&self, job: &Job, registry: &mut Registry, out: &mut Output) {
        if job.outcome() != Some(&Outcome::Finished)
            && let Some((conn, drivers)) =
                job.drivers.host.as_ref().and_then(|it| registry.drivers_on(it))
        {
            // Its end is not reported, and it must not count as running if the job is retried.
            drivers.remove(&job.id);
            out.tell_node(conn, ToNode::StopDriver(job.id));
        }
    }
}
