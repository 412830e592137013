//! Promise 3: nothing that a client saw is taken back, and no task reads mixed inputs.

use std::collections::BTreeMap;

use stencil_model::Iteration;
use stencil_protocol::status::{Event, EventKind};

use crate::{Client, JobFact, Promise::Order, Verdict};

pub(super) fn check(job: &str, facts: &[&JobFact], verdict: &mut Verdict) {
    let mut progress = BTreeMap::new();
    let mut values = BTreeMap::new();
    let mut data = BTreeMap::new();
    let mut outcome = None;
    let mut streams = Streams::default();
    for fact in facts {
        match fact {
            JobFact::Progress { client, iterations } => {
                let before = progress.insert(client, iterations).unwrap_or(iterations);
                verdict.require(Order, iterations >= before, || {
                    format!("client {client} saw `{job}` at iteration {before}, then {iterations}")
                });
            }
            JobFact::Value(id, value) => {
                let same = *values.entry(id).or_insert(value) == value;
                verdict.require(Order, same, || format!("value {id} of `{job}` changed"));
            }
            JobFact::Data(label, digest) => {
                let same = *data.entry(label).or_insert(digest) == digest;
                verdict.require(Order, same, || format!("the data `{label}` of `{job}` changed"));
            }
            JobFact::Ended(now) => {
                let first = *outcome.get_or_insert(now);
                verdict.require(Order, first == now, || {
                    format!("`{job}` ended as {first:?}, then as {now:?}")
                });
            }
            JobFact::Inputs { wrong, .. } => verdict.require(Order, wrong.is_empty(), || {
                format!("{} tasks of `{job}` read wrong inputs, first {}", wrong.len(), wrong[0])
            }),
            JobFact::Event { client, event } => streams.add(job, *client, event, verdict),
            _ => {}
        }
    }
}

#[derive(Default)]
struct Streams<'a> {
    events: BTreeMap<u64, &'a Event>,
    indexes: BTreeMap<Client, u64>,
    committed: BTreeMap<Client, Iteration>,
}

impl<'a> Streams<'a> {
    fn add(&mut self, job: &str, client: Client, event: &'a Event, verdict: &mut Verdict) {
        let (index, iteration) = (event.index, event.iteration);
        let first = *self.events.entry(index).or_insert(event);
        verdict.require(Order, first == event, || {
            format!("event {index} of `{job}` was {first:?}, then {event:?}")
        });
        let before = self.indexes.insert(client, index);
        verdict.require(Order, before < Some(index), || {
            format!("client {client} got event {index} of `{job}` after event {before:?}")
        });
        if event.kind == EventKind::Committed {
            let before = self.committed.insert(client, iteration);
            verdict.require(Order, before < Some(iteration), || {
                format!("`{job}` announced iteration {iteration} after {before:?}")
            });
        }
    }
}
