//! Keyed requests, sent with a short timeout and often twice, and what came of each.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::sleep;
use std::time::Duration;

use stencil_checker::{Answer, Fact};
use stencil_client::protocol::client::{JobSpec, Moves, Outcome, RetryKey};
use stencil_client::protocol::node::Driver;
use stencil_client::protocol::status::{Event, EventKind, JobState};
use stencil_client::{Cluster, Error, Key, Result, job_spec};

use super::Recorder;
use super::observer::Observer;

/// Shorter than an election, so that refusals and unknown outcomes are common.
const TIMEOUT: Duration = Duration::from_millis(250);
const REST: Duration = Duration::from_millis(200);

/// One request to move partitions.
pub(super) struct Move {
    label: String,
    /// Differs from its neighbours', which tells their events apart.
    count: u32,
    answer: Answer,
}

pub(super) fn make_moves(recorder: &Recorder, job: &str) -> Vec<Move> {
    let goes_on = |_: &u32| recorder.makes_moves.load(Ordering::SeqCst) && !recorder.is_stopping();
    let numbers = (0..).take_while(goes_on);
    let make = |number: u32| {
        sleep(2 * REST);
        let (label, count) = (format!("move {number} of {job}"), 1 + number % 5);
        let request =
            |cluster: &Cluster, key| cluster.move_partitions(job, Moves::Count(count), key);
        Move { answer: settle(recorder, &label, number.is_multiple_of(3), request), label, count }
    };
    numbers.map(make).collect()
}

/// Moves the partitions of the jobs that have large ones. These jobs may end at any moment, so only their answers are checked.
pub(super) fn move_large_partitions(recorder: &Recorder) {
    let cluster = recorder.briefly();
    for count in [1, 2].into_iter().cycle().take_while(|_| !recorder.is_stopping()) {
        sleep(5 * REST);
        let jobs = cluster.status().unwrap_or_default().jobs;
        for job in jobs.iter().filter(|job| job.state == JobState::Running) {
            if job.name.starts_with("ocean-") || job.name.starts_with("model-") {
                let _ = cluster.move_partitions(&job.name, Moves::Count(count), Key::default());
            }
        }
    }
}

/// Moves were made one at a time, so their events must come in the same order.
pub(super) fn count_moves(recorder: &Recorder, moves: &[Move], events: &[Event]) {
    let (mut times, mut next) = (vec![0; moves.len()], 0);
    for event in events {
        let EventKind::Patched { partitions, reason, .. } = &event.kind else { continue };
        if !reason.contains("a user asked") {
            continue;
        }
        let due = (next..moves.len()).find(|&index| moves[index].answer != Answer::Refused);
        let fits = |&index: &usize| u64::from(moves[index].count) == *partitions;
        match (0..due.map_or(moves.len(), |due| due + 1)).rev().find(fits) {
            Some(index) => (times[index], next) = (times[index] + 1, next.max(index + 1)),
            None => recorder.note(Fact::Surprise(format!("nobody asked for {event:?}"))),
        }
    }
    for (made, times) in moves.iter().zip(times) {
        recorder.note(Fact::Applied(made.label.clone(), times));
    }
}

/// Submits jobs that ask for more workers than there are, and cancels them. A submission that was
/// applied again after the cancellation would show as a second job of its name.
pub(super) fn submit_and_cancel(recorder: &Recorder) {
    let is_done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let observer = scope.spawn(|| {
            let mut observer = Observer::new(recorder);
            loop {
                let is_last = is_done.load(Ordering::SeqCst);
                if observer.look() && is_last || recorder.is_out_of_time() {
                    return observer;
                }
                sleep(REST / 2);
            }
        });
        let numbers = (0..).take_while(|_| !recorder.is_stopping());
        let names = numbers.map(|number| format!("queued-{}.{number}", recorder.load.seed));
        let names: Vec<_> = names.inspect(|name| submit_one(recorder, name)).collect();
        is_done.store(true, Ordering::SeqCst);
        let observer = observer.join().expect("it does not panic");
        for name in names {
            let cancelled = JobState::Ended(Outcome::Cancelled);
            let ended = observer.jobs_named(&name).filter(|job| job.state == cancelled).count();
            let made = observer.jobs_named(&name).count();
            recorder.note(Fact::Applied(format!("submit {name}"), made as u32));
            recorder.note(Fact::Applied(format!("cancel {name}"), ended as u32));
        }
    });
}

fn submit_one(recorder: &Recorder, name: &str) {
    sleep(REST);
    let submit = |cluster: &Cluster, key| {
        let driver = Driver { files: Vec::new(), command: vec!["sleep".into(), "600".into()] };
        cluster.submit(JobSpec { workers: Some(1 << 30), ..job_spec(name) }, driver, key)
    };
    let mut submission = Request::new(recorder, format!("submit {name}"), submit);
    if submission.settle() != Answer::Accepted {
        return;
    }
    let cancel = |cluster: &Cluster, key| cluster.cancel(name, key);
    // A refused cancellation is followed by another, under a new key and the same label.
    while settle(recorder, &format!("cancel {name}"), true, cancel) == Answer::Refused {
        if recorder.is_out_of_time() {
            return;
        }
        sleep(REST);
    }
    submission.settle();
}

fn settle(
    recorder: &Recorder,
    label: &str,
    twice: bool,
    send: impl Fn(&Cluster, Key) -> Result<()>,
) -> Answer {
    let mut request = Request::new(recorder, label.to_owned(), send);
    let answer = request.settle();
    if twice && answer == Answer::Accepted {
        request.settle();
    }
    answer
}

struct Request<'a, F> {
    recorder: &'a Recorder,
    label: String,
    send: F,
    key: RetryKey,
    sendings: u32,
    was_accepted: bool,
}

impl<'a, F: Fn(&Cluster, Key) -> Result<()>> Request<'a, F> {
    fn new(recorder: &'a Recorder, label: String, send: F) -> Self {
        let key = RetryKey(rand::random());
        Self { recorder, label, send, key, sendings: 0, was_accepted: false }
    }

    /// Sends it until it is accepted or refused, or time runs out.
    fn settle(&mut self) -> Answer {
        loop {
            let answer = self.send_once();
            if answer != Answer::Unknown || self.recorder.is_out_of_time() {
                return answer;
            }
        }
    }

    fn send_once(&mut self) -> Answer {
        let (recorder, label) = (self.recorder, &self.label);
        let key = if self.sendings == 0 { Key::First(self.key) } else { Key::Again(self.key) };
        self.sendings += 1;
        recorder.note(Fact::Sent(label.clone()));
        let answer = match (self.send)(&recorder.cluster.clone().with_timeout(TIMEOUT), key) {
            Ok(()) => Answer::Accepted,
            Err(Error::Refused(_) | Error::Unreachable(_)) if !self.was_accepted => Answer::Refused,
            Err(Error::Unknown { .. } | Error::Interrupted) => Answer::Unknown,
            Err(error) => {
                recorder.note(Fact::Surprise(format!("`{label}` got: {error}")));
                return Answer::Refused;
            }
        };
        self.was_accepted |= answer == Answer::Accepted;
        // The client refuses a repeated key only when no sending of it can ever be applied.
        let sendings = if answer == Answer::Refused { self.sendings } else { 1 };
        (0..sendings).for_each(|_| recorder.note(Fact::Answered(label.clone(), answer)));
        answer
    }
}
