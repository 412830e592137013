//! One job: its drivers, its reference run, and the clients that follow it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread::{Scope, sleep};
use std::time::Duration;

use stencil_checker::{Answers, Fact, JobFact};
use stencil_client::protocol::client::Outcome;
use stencil_client::protocol::status::{Event, JobState};
use stencil_client::{Error, Job, Monitor, Progress, Result};
use stencil_programs::{Program, WRONG_INPUT, dead_fields, record};

use super::Recorder;
use super::work::{Plan, Work};

/// How many iterations a driver issues beyond those committed, so that a long job can end soon.
pub const LEAD_MAX: u64 = 16;
const GLANCE: Duration = Duration::from_millis(20);

/// How many iterations the job's drivers have decided to run.
#[derive(Default)]
struct Length {
    so_far: AtomicU64,
    is_final: AtomicBool,
}

/// Runs a job to its end, and returns its events.
pub(super) fn run(recorder: &Recorder, plan: &Plan) -> Vec<Event> {
    let (name, length) = (&plan.spec.name, &Length::default());
    std::thread::scope(|scope| {
        scope.spawn(|| reference(recorder, plan, length));
        let (mut deaths, mut follower) = (plan.deaths.iter().copied(), None);
        let outcome = loop {
            let death = deaths.next();
            let outcome = recorder.cluster.open(plan.spec.clone()).and_then(|mut job| {
                recorder.about(name, JobFact::Id(job.id().expect("it is on a cluster")));
                follower.get_or_insert_with(|| scope.spawn(|| follow(recorder, name)));
                watch(scope, recorder, name, job.monitor());
                let outcome = drive(recorder, plan, &mut job, length, death);
                job.detach();
                outcome
            });
            if !matches!(outcome, Err(Error::Interrupted)) || recorder.is_out_of_time() {
                break outcome;
            }
            recorder.note(Fact::Fault(format!("driver of {name} dies")));
        };
        length.is_final.store(true, SeqCst);
        conclude(recorder, name, outcome);
        // One who comes late must be told the same.
        log_events(recorder, name, recorder.cluster.events(name, false).map_while(Result::ok));
        follower.map_or(Vec::new(), |follower| follower.join().expect("it does not panic"))
    })
}

fn drive(
    recorder: &Recorder,
    plan: &Plan,
    job: &mut Job,
    length: &Length,
    death: Option<u64>,
) -> Result<()> {
    let mut told = |answer| recorder.about(&plan.spec.name, answer);
    plan.work.drive(job, true, &mut told, &mut |job| {
        let (next, monitor) = (job.iteration().0, job.monitor());
        while recorder.is_held.load(SeqCst) {
            sleep(GLANCE);
        }
        let mut seen = monitor.progress();
        while next > seen.iterations.0 + LEAD_MAX && !seen.ended && !recorder.is_out_of_time() {
            seen = monitor.wait_for_change(&seen, GLANCE);
        }
        if death == Some(next) || recorder.is_out_of_time() {
            return Err(Error::Interrupted);
        }
        let goes_on = !recorder.is_stopping() || next < length.so_far.load(SeqCst).max(1);
        length.so_far.fetch_max(next + u64::from(goes_on), SeqCst);
        Ok(goes_on)
    })?;
    job.finish()
}

/// Follows the drivers, since only they know when the job ends.
fn reference(recorder: &Recorder, plan: &Plan, length: &Length) {
    let mut kernels = stencil_programs::kernels();
    stencil_workloads::register(&mut kernels);
    let mut answers = Answers::default();
    let mut told = |answer| match answer {
        JobFact::Value(id, value) => {
            answers.values.resize(answers.values.len().max(id.index() + 1), Default::default());
            answers.values[id.index()] = value;
        }
        JobFact::Data(label, digest) => _ = answers.data.insert(label, digest),
        _ => {}
    };
    let mut goes_on = |job: &mut Job| loop {
        let is_final = length.is_final.load(SeqCst);
        match job.iteration().0 < length.so_far.load(SeqCst) {
            false if !is_final => sleep(GLANCE),
            goes_on => return Ok(goes_on),
        }
    };
    let mut drive = |mut job: Job| plan.work.drive(&mut job, false, &mut told, &mut goes_on);
    let (name, kernels) = (&plan.spec.name, Arc::new(kernels));
    let outcome = match plan.work {
        Work::Random(Program { has_dead_fields: true, .. }) => record(kernels, drive)
            .map(|calls| recorder.about(name, JobFact::DeadFields(dead_fields(&calls)))),
        _ => drive(Job::reference(kernels)),
    };
    outcome.expect("the reference cannot fail");
    recorder.about(name, JobFact::Reference(answers));
}

fn conclude(recorder: &Recorder, name: &str, outcome: Result<()>) {
    let outcome = match outcome {
        Ok(()) => Outcome::Finished,
        Err(Error::Failed(failure)) => Outcome::Failed(failure),
        Err(Error::Cancelled) => Outcome::Cancelled,
        Err(Error::Interrupted) => return explain_wait(recorder, name),
        Err(error) => {
            // Its workers would be held for ever.
            let _ = recorder.cluster.cancel(name, Default::default());
            return recorder.note(Fact::Surprise(format!("the driver of `{name}` got: {error}")));
        }
    };
    recorder.about(name, JobFact::Ended(outcome));
}

pub(super) fn explain_wait(recorder: &Recorder, name: &str) {
    let jobs =
        recorder.briefly().status_with_leader().map(|status| status.jobs).unwrap_or_default();
    match jobs.into_iter().find(|job| job.name == name).map(|job| job.state) {
        Some(JobState::WaitingForMachines(machines)) => {
            recorder.about(name, JobFact::Waiting(machines));
        }
        state => {
            let why = recorder.briefly().why(name);
            recorder.note(Fact::Surprise(format!("`{name}` is stuck as {state:?}: {why:?}")));
        }
    }
}

fn watch<'a>(scope: &'a Scope<'a, '_>, recorder: &'a Recorder, name: &'a str, monitor: Monitor) {
    scope.spawn(move || {
        let (client, mut seen) = (recorder.new_client(), Progress::default());
        while !seen.ended {
            sleep(GLANCE);
            let before = std::mem::replace(&mut seen, monitor.progress());
            if seen != before {
                recorder.about(name, JobFact::Progress { client, iterations: seen.iterations });
            }
            let mut wrong = monitor.take_notices();
            wrong.retain(|notice| notice.contains(WRONG_INPUT));
            if !wrong.is_empty() {
                recorder.about(name, JobFact::Inputs { checked: 0, wrong });
            }
        }
    });
}

pub(super) fn follow(recorder: &Recorder, name: &str) -> Vec<Event> {
    let events = recorder.cluster.events(name, true).map_while(|event| {
        let complain = |error: &Error| match error {
            Error::Interrupted => {}
            _ => recorder.note(Fact::Surprise(format!("a follower of `{name}` got: {error}"))),
        };
        event.inspect_err(complain).ok()
    });
    log_events(recorder, name, events)
}

pub(super) fn log_events(
    recorder: &Recorder,
    name: &str,
    events: impl Iterator<Item = Event>,
) -> Vec<Event> {
    let client = recorder.new_client();
    let log = |event: &Event| recorder.about(name, JobFact::Event { client, event: event.clone() });
    events.inspect(log).collect()
}
