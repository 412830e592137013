//! Each check passes a sound history, and fails one that differs from it in one way.

use stencil_model::{Failure, Iteration, StatementId, ValueId};
use stencil_protocol::client::Outcome;
use stencil_protocol::status::{Event, EventKind};
use stencil_protocol::{Attempt, CheckpointId, MachineName};

use crate::Promise::{Checkpoints, Order, Patches, Requests, Results};
use crate::*;

fn job(fact: JobFact) -> Fact {
    Fact::Job("job".into(), fact)
}

fn event(index: u64, iteration: u64, kind: EventKind) -> Fact {
    let event = Event { index, time_ms: 0, iteration: Iteration(iteration), kind };
    job(JobFact::Event { client: 0, event })
}

fn saved(machines_min: u32) -> EventKind {
    let (checkpoint, policy) = (CheckpointId(1), String::new());
    EventKind::CheckpointSaved { checkpoint, machines_min, bytes: 0, policy, left_out: Vec::new() }
}

fn resumed() -> EventKind {
    EventKind::Resumed { attempt: Attempt(1), reason: String::new() }
}

fn machines<C: FromIterator<MachineName>>(letters: &str) -> C {
    letters.chars().map(|letter| MachineName(letter.into())).collect()
}

fn copies(letters: &str) -> Copies {
    [("part".to_owned(), machines(letters))].into()
}

fn progress(iterations: u64) -> Fact {
    job(JobFact::Progress { client: 0, iterations: Iteration(iterations) })
}

fn request(key: &str, answers: &[Answer], applied: u32) -> Vec<Fact> {
    let sending = |&answer| [Fact::Sent(key.into()), Fact::Answered(key.into(), answer)];
    answers.iter().flat_map(sending).chain([Fact::Applied(key.into(), applied)]).collect()
}

fn traffic(workers: u64, tasks_per_iteration: u64, bytes_per_iteration: f64) -> Fact {
    let (series, messages_per_iteration) = (String::new(), workers as f64);
    Fact::Traffic(Traffic {
        series,
        workers,
        tasks_per_iteration,
        messages_per_iteration,
        bytes_per_iteration,
    })
}

fn patch(partitions: u64, bytes: u64) -> Fact {
    Fact::Patch(PatchCost { series: String::new(), partitions, changed: 10, bytes })
}

fn unfinished() -> Vec<Fact> {
    let data = [("sea".to_owned(), 9)].into();
    vec![
        job(JobFact::Reference(Answers { values: vec![1.5.into()], data, fails: false })),
        job(JobFact::Issued(StatementId(4))),
        job(JobFact::Logged(StatementId(4))),
        progress(5),
        progress(5),
        event(0, 5, EventKind::Committed),
        event(1, 4, saved(3)),
        job(JobFact::Acknowledged(CheckpointId(1), copies("abc"))),
        job(JobFact::Value(ValueId(0), 1.5.into())),
        job(JobFact::Inputs { checked: 8, wrong: vec![] }),
        traffic(2, 10, 100.0),
        traffic(4, 1000, 220.0),
        patch(100, 500),
        patch(1000, 600),
    ]
}

fn finish() -> Vec<Fact> {
    vec![job(JobFact::Data("sea".into(), 9)), job(JobFact::Ended(Outcome::Finished))]
}

fn history(facts: impl IntoIterator<Item = Fact>) -> History {
    History { facts: facts.into_iter().map(|fact| (0, fact)).collect() }
}

/// The promises that these facts break, when they end the unfinished history.
fn broken_by_ending(facts: impl IntoIterator<Item = Fact>) -> Vec<Promise> {
    let verdict = check(&history(unfinished().into_iter().chain(facts)));
    let mut broken: Vec<_> = verdict.violations.iter().map(|v| v.promise).collect();
    broken.dedup();
    broken
}

fn broken_by(facts: impl IntoIterator<Item = Fact>) -> Vec<Promise> {
    broken_by_ending(facts.into_iter().chain(finish()))
}

#[test]
fn a_sound_history_passes() {
    let verdict = check(&history([unfinished(), finish()].concat()));
    assert!(verdict.is_ok() && verdict.checked.len() == 6, "{verdict}");
}

#[test]
fn results_must_be_the_references() {
    assert_eq!(broken_by([job(JobFact::Value(ValueId(1), 0.0.into()))]), [Results]);
    assert_eq!(
        broken_by_ending([job(JobFact::Data("sea".into(), 8)), finish().remove(1)]),
        [Results]
    );
    assert_eq!(broken_by([Fact::Job("other".into(), JobFact::Data("sea".into(), 9))]), [Results]);
}

#[test]
fn a_job_must_end_as_the_reference_does() {
    assert_eq!(broken_by_ending([]), [Results]);
    let failed = Outcome::Failed(Failure::Invalid(String::new()));
    for outcome in [Outcome::Finished, Outcome::Cancelled, failed] {
        assert_eq!(broken_by_ending([job(JobFact::Ended(outcome))]), [Results]);
    }
    let cancelled = [job(JobFact::Cancelled), job(JobFact::Ended(Outcome::Cancelled))];
    assert_eq!(broken_by_ending(cancelled), []);
}

#[test]
fn a_job_with_no_results_counts_as_no_comparison() {
    assert_eq!(check(&history([job(JobFact::Cancelled)])), Verdict::default());
}

#[test]
fn a_hang_or_a_surprise_is_a_failure() {
    let hung = || event(2, 5, EventKind::Hung { reason: String::new() });
    assert_eq!(broken_by([hung()]), [Results]);
    assert_eq!(broken_by([hung(), job(JobFact::Sabotaged)]), []);
    assert_eq!(broken_by([Fact::Surprise(String::new())]), [Requests]);
}

#[test]
fn a_copy_stays_sound_while_it_is_needed() {
    let released = |early| job(JobFact::Released("part".into(), machines(early)));
    assert_eq!(broken_by([released("")]), []);
    assert_eq!(broken_by([released("a")]), [Checkpoints]);
    assert_eq!(
        broken_by([job(JobFact::Torn("part".into(), MachineName("a".into())))]),
        [Checkpoints]
    );
}

#[test]
fn saved_means_three_machines() {
    let two = JobFact::Acknowledged(CheckpointId(2), copies("aba"));
    assert_eq!(broken_by([job(two)]), [Checkpoints]);
    assert_eq!(broken_by([job(JobFact::Rebuilt(copies("ab")))]), [Checkpoints]);
    assert_eq!(broken_by([event(2, 5, saved(2))]), [Checkpoints]);
}

#[test]
fn recovery_resumes_from_the_newest_checkpoint() {
    let ran = |iteration| job(JobFact::Ran(Attempt(1), Iteration(iteration)));
    assert_eq!(broken_by([event(2, 4, resumed()), ran(4)]), []);
    assert_eq!(broken_by([event(2, 4, resumed()), ran(3)]), [Checkpoints]);
    assert_eq!(broken_by([event(2, 5, saved(3)), event(3, 4, resumed())]), [Checkpoints]);
    assert_eq!(broken_by([event(2, 3, saved(3))]), [Checkpoints]);
}

#[test]
fn only_a_job_that_cannot_save_resumes_from_a_later_checkpoint() {
    let failed =
        |index, why: &str| event(index, 4, EventKind::CheckpointFailed { reason: why.into() });
    let (once, lasting) = ("checkpoint 2 was not saved", "no checkpoint can be saved");
    assert_eq!(broken_by([event(2, 5, resumed())]), [Checkpoints]);
    assert_eq!(broken_by([failed(2, once), event(3, 5, resumed())]), [Checkpoints]);
    assert_eq!(broken_by([failed(2, once), failed(3, once), event(4, 5, resumed())]), []);
    assert_eq!(broken_by([failed(2, lasting), event(3, 5, resumed())]), []);
    assert_eq!(broken_by([failed(2, lasting), event(3, 3, resumed())]), [Checkpoints]);
}

#[test]
fn a_job_waits_only_for_machines_that_it_needs() {
    let destroyed = || job(JobFact::Destroyed(machines("abc")));
    let waiting = |letters| job(JobFact::Waiting(machines(letters)));
    assert_eq!(broken_by_ending([destroyed(), waiting("abc")]), []);
    assert_eq!(broken_by_ending([destroyed(), waiting("d")]), [Checkpoints]);
    assert_eq!(broken_by_ending([waiting("abc")]), [Checkpoints]);
}

#[test]
fn nothing_seen_is_taken_back() {
    assert_eq!(broken_by([progress(4)]), [Order]);
    assert_eq!(broken_by([event(2, 5, EventKind::Committed)]), [Order]);
    assert_eq!(broken_by([event(1, 4, saved(3))]), [Order]);
    assert_eq!(broken_by([job(JobFact::Value(ValueId(0), 2.5.into()))]), [Results, Order]);
    assert_eq!(broken_by([job(JobFact::Data("sea".into(), 8))]), [Results, Order]);
    assert_eq!(
        broken_by([JobFact::Cancelled, JobFact::Ended(Outcome::Cancelled)].map(job)),
        [Order]
    );
    let event = Event { index: 0, time_ms: 0, iteration: Iteration(6), kind: EventKind::Committed };
    assert_eq!(broken_by([job(JobFact::Event { client: 1, event })]), [Order]);
}

#[test]
fn no_task_reads_wrong_inputs() {
    assert_eq!(broken_by([job(JobFact::Inputs { checked: 1, wrong: vec!["a".into()] })]), [Order]);
}

#[test]
fn requests_are_applied_as_answered() {
    use Answer::*;
    let allowed: [(&[Answer], &[u32]); 5] = [
        (&[Accepted], &[1]),
        (&[Refused], &[0]),
        (&[Unknown], &[0, 1]),
        (&[Unknown, Refused], &[0, 1]),
        (&[Refused, Unknown, Accepted], &[1]),
    ];
    for (answers, counts) in allowed {
        for applied in 0..3 {
            let expected = if counts.contains(&applied) { vec![] } else { vec![Requests] };
            assert_eq!(broken_by(request("key", answers, applied)), expected);
        }
    }
}

#[test]
fn nothing_is_accepted_without_a_leader() {
    let lost = || vec![Fact::Leaderless(true)];
    let accepted = || request("key", &[Answer::Accepted], 1);
    assert_eq!(broken_by([lost(), accepted()].concat()), [Requests]);
    assert_eq!(broken_by([vec![Fact::Sent("key".into())], lost(), accepted()].concat()), []);
    let statement = [JobFact::Issued, JobFact::Logged].map(|fact| job(fact(StatementId(5))));
    assert_eq!(broken_by(statement.clone()), []);
    assert_eq!(broken_by([lost(), statement.to_vec()].concat()), [Requests]);
}

#[test]
fn costs_do_not_grow_with_the_job() {
    assert_eq!(broken_by([traffic(4, 2000, 440.0)]), [Promise::Traffic]);
    assert_eq!(broken_by([patch(2000, 1000)]), [Patches]);
}

#[test]
fn a_job_that_is_due_must_get_further_in_time() {
    let due = || (0, job(JobFact::Due { within_us: 10 }));
    let computed = |at, attempt| (at, job(JobFact::Computed { attempt: Attempt(attempt), us: 5 }));
    let is_live = |facts: &[(u64, Fact)]| {
        let violations = check(&History { facts: facts.to_vec() }).violations;
        violations.iter().all(|violation| violation.promise != Promise::Liveness)
    };
    assert!(is_live(&[due(), (10, progress(1)), (20, progress(2))]));
    assert!(!is_live(&[due(), (10, progress(1)), (21, progress(2))]));
    assert!(!is_live(&[due(), (5, progress(1)), (10, progress(1)), (16, progress(1))]));
    assert!(is_live(&[due(), (9, job(JobFact::Excused)), (99, progress(1))]));
    assert!(is_live(&[due(), computed(5, 1), computed(10, 1), (20, progress(1))]));
    assert!(!is_live(&[due(), computed(5, 1), computed(10, 2), (20, progress(1))]));
}
