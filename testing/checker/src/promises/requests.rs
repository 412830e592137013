//! Promise 4: accepted means applied once, refused means never, and only a leader accepts.

use std::collections::BTreeMap;

use stencil_model::StatementId;

use crate::{Answer, Fact, History, JobFact, Promise::Requests, Verdict};

#[derive(Default)]
struct Request {
    /// Sendings that were not refused: any of them may have been applied.
    unrefused: u32,
    accepted: bool,
    /// Whether every sending so far was in the present spell without a leader.
    only_leaderless: bool,
}

pub(super) fn check(history: &History, verdict: &mut Verdict) {
    let mut requests = BTreeMap::<&str, Request>::new();
    let mut leaderless = false;
    for (_, fact) in &history.facts {
        match fact {
            Fact::Leaderless(true) => leaderless = true,
            Fact::Leaderless(false) => {
                leaderless = false;
                requests.values_mut().for_each(|request| request.only_leaderless = false);
            }
            Fact::Surprise(what) => verdict.require(Requests, false, || what.clone()),
            Fact::Sent(key) => {
                let new = Request { only_leaderless: leaderless, ..Request::default() };
                requests.entry(key).or_insert(new).unrefused += 1;
            }
            Fact::Answered(key, Answer::Accepted) => {
                let request = requests.entry(key).or_default();
                request.accepted = true;
                verdict.require(Requests, !request.only_leaderless, || {
                    format!("`{key}` was sent and accepted while no controller could lead")
                });
            }
            Fact::Answered(key, Answer::Refused) => {
                let request = requests.entry(key).or_default();
                request.unrefused = request.unrefused.saturating_sub(1);
            }
            _ => {}
        }
    }
    for (_, fact) in &history.facts {
        if let Fact::Applied(key, times) = fact {
            let Request { unrefused, accepted, .. } = *requests.entry(key).or_default();
            let allowed = if accepted { 1..=1 } else { 0..=unrefused.min(1) };
            verdict.require(Requests, allowed.contains(times), || {
                format!("`{key}` was applied {times} times; its answers allow {allowed:?}")
            });
        }
    }
    check_statements(history, verdict);
}

/// Statements change templates, so none that is first sent while no controller leads is logged then.
fn check_statements(history: &History, verdict: &mut Verdict) {
    let mut issued = BTreeMap::<&str, StatementId>::new();
    let mut issued_when_lost = None;
    for (_, fact) in &history.facts {
        match fact {
            Fact::Leaderless(true) => _ = issued_when_lost.get_or_insert_with(|| issued.clone()),
            Fact::Leaderless(false) => issued_when_lost = None,
            Fact::Job(job, JobFact::Issued(count)) => {
                let most = issued.entry(job).or_default();
                *most = (*count).max(*most);
            }
            Fact::Job(job, JobFact::Logged(count)) => {
                let possible = issued_when_lost.as_ref().unwrap_or(&issued);
                let most = possible.get(job.as_str()).copied().unwrap_or_default();
                verdict.require(Requests, *count <= most, || {
                    format!(
                        "`{job}` has {count} statements logged, but a leader got at most {most}"
                    )
                });
            }
            _ => {}
        }
    }
}
