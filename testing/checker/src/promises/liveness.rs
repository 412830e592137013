//! Promise 9: a job that is due gets further within a stated time.
//!
//! Only a commit beyond all earlier ones counts, or the job's end. So a job that keeps rolling back
//! and replaying fails this check, as does one that waits.

use std::collections::BTreeMap;

use stencil_model::Iteration;
use stencil_protocol::Attempt;
use stencil_protocol::status::EventKind;

use crate::{Fact, History, JobFact, Promise, Verdict};

#[derive(Default)]
struct Watch {
    furthest: Iteration,
    has_ended: bool,
    stall: Option<Stall>,
}

/// A time in which the job is due, and has not got further.
#[derive(Clone, Copy)]
struct Stall {
    since_us: u64,
    within_us: u64,
    /// How much of it the latest attempt has spent computing.
    computed: (Attempt, u64),
}

pub(super) fn check(history: &History, verdict: &mut Verdict) {
    let mut watches = BTreeMap::<&str, Watch>::new();
    let mut last_us = 0;
    // What is learnt only afterwards has no time.
    for (at_us, fact) in history.facts.iter().filter(|(at_us, _)| *at_us < u64::MAX) {
        last_us = *at_us;
        if let Fact::Job(job, fact) = fact {
            watches.entry(job).or_default().see(job, fact, *at_us, verdict);
        }
    }
    watches.into_iter().for_each(|(job, mut watch)| _ = watch.end_stall(job, last_us, verdict));
}

impl Watch {
    fn see(&mut self, job: &str, fact: &JobFact, at_us: u64, verdict: &mut Verdict) {
        let (reached, has_ended) = match fact {
            JobFact::Due { within_us } if !self.has_ended => {
                self.stall.get_or_insert(Stall::new(at_us, *within_us));
                return;
            }
            JobFact::Excused => {
                self.end_stall(job, at_us, verdict);
                return;
            }
            JobFact::Computed { attempt, us } => {
                return self.stall.iter_mut().for_each(|stall| stall.add_computed(*attempt, *us));
            }
            JobFact::Progress { iterations, .. } => (*iterations, false),
            JobFact::Event { event, .. } => match event.kind {
                EventKind::Committed => (event.iteration, false),
                EventKind::Finished | EventKind::Failed { .. } => (event.iteration, true),
                _ => return,
            },
            JobFact::Ended(_) => (self.furthest, true),
            _ => return,
        };
        if reached > self.furthest || has_ended {
            let ended = self.end_stall(job, at_us, verdict);
            (self.furthest, self.has_ended) = (reached, self.has_ended || has_ended);
            self.stall = ended.filter(|_| !has_ended).map(|last| Stall::new(at_us, last.within_us));
        }
    }

    fn end_stall(&mut self, job: &str, at_us: u64, verdict: &mut Verdict) -> Option<Stall> {
        let stall = self.stall.take()?;
        let stalled_us = at_us.saturating_sub(stall.since_us + stall.computed.1);
        verdict.require(Promise::Liveness, stalled_us <= stall.within_us, || {
            let [stalled, allowed, since] =
                [stalled_us, stall.within_us, stall.since_us].map(|us| us / 1_000_000);
            format!(
                "`{job}` stalled for {stalled} s at iteration {}, from {since} s on; {allowed} s \
                 are allowed",
                self.furthest
            )
        });
        Some(stall)
    }
}

impl Stall {
    fn new(since_us: u64, within_us: u64) -> Self {
        Self { since_us, within_us, computed: Default::default() }
    }

    fn add_computed(&mut self, attempt: Attempt, us: u64) {
        let earlier_us = if attempt == self.computed.0 { self.computed.1 } else { 0 };
        self.computed = (attempt, earlier_us + us);
    }
}
