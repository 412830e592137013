//! Promise 2: saved means synced on three machines, and recovery never goes further back.

use std::collections::{BTreeMap, BTreeSet};

use stencil_model::Iteration;
use stencil_protocol::MachineName;
use stencil_protocol::status::{Event, EventKind};

use crate::{Copies, JobFact, Promise::Checkpoints, Verdict};

const MACHINES_MIN: usize = 3;
/// After so many failed saves in a row, a job counts as unable to save.
const FAILURES_LASTING: u32 = 2;

pub(super) fn check(job: &str, facts: &[&JobFact], verdict: &mut Verdict) {
    let mut events = BTreeMap::new();
    let mut needed = BTreeSet::<&MachineName>::new();
    for fact in facts {
        match fact {
            JobFact::Event { event, .. } => _ = events.insert(event.index, event),
            JobFact::Acknowledged(id, copies) => {
                check_copies(copies, &format!("when `{job}` saved checkpoint {id}"), verdict);
            }
            JobFact::Rebuilt(copies) => {
                check_copies(copies, &format!("after `{job}` healed"), verdict)
            }
            JobFact::Released(part, early) => {
                verdict.require(Checkpoints, early.is_empty(), || {
                    format!("{early:?} dropped {part} while `{job}` still needed it")
                })
            }
            JobFact::Torn(part, machine) => verdict
                .require(Checkpoints, false, || format!("{machine} kept {part} of `{job}` torn")),
            JobFact::Destroyed(machines) => needed.extend(machines),
            _ => {}
        }
    }
    check_resumes(job, events.into_values(), facts, verdict);
    for fact in facts {
        if let JobFact::Waiting(named) = fact {
            verdict.require(Checkpoints, named.iter().any(|name| needed.contains(name)), || {
                format!("`{job}` waits for {named:?}, but the copies destroyed were on {needed:?}")
            });
        }
    }
}

fn check_copies(copies: &Copies, when: &str, verdict: &mut Verdict) {
    for (part, machines) in copies {
        verdict.require(Checkpoints, machines.len() >= MACHINES_MIN, || {
            format!("{when}, {part} was synced only on {machines:?}")
        });
    }
}

fn check_resumes<'a>(
    job: &str,
    events: impl Iterator<Item = &'a Event>,
    facts: &[&JobFact],
    verdict: &mut Verdict,
) {
    let (mut saved, mut failures) = (Iteration(0), 0);
    for &Event { iteration, ref kind, .. } in events {
        match *kind {
            EventKind::CheckpointSaved { machines_min, .. } => {
                verdict.require(Checkpoints, machines_min as usize >= MACHINES_MIN, || {
                    format!("`{job}` saved iteration {iteration} on {machines_min} machines")
                });
                verdict.require(Checkpoints, iteration >= saved, || {
                    format!("`{job}` saved iteration {iteration} after iteration {saved}")
                });
                (saved, failures) = (iteration, 0);
            }
            EventKind::CheckpointFailed { ref reason } => {
                let is_lasting = reason.starts_with("no checkpoint can be saved");
                failures += if is_lasting { FAILURES_LASTING } else { 1 };
            }
            EventKind::Resumed { attempt, .. } => {
                // A job that has said it cannot save may have a provisional checkpoint, which has no event.
                let is_later = failures >= FAILURES_LASTING && iteration > saved;
                verdict.require(Checkpoints, iteration == saved || is_later, || {
                    format!("`{job}` resumed from iteration {iteration}, but had saved {saved}")
                });
                let ran = facts.iter().filter_map(|fact| match fact {
                    JobFact::Ran(of, ran) if *of == attempt => Some(*ran),
                    _ => None,
                });
                if let Some(ran) = ran.min() {
                    verdict.require(Checkpoints, ran >= saved.max(iteration), || {
                        format!("attempt {attempt} of `{job}` ran iteration {ran}, but {saved} was saved")
                    });
                }
            }
            _ => {}
        }
    }
}
