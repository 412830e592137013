//! Finds the stretches of a template. Every rank finds the same ones.

use std::collections::BTreeSet;
use std::ops::Range;

use stencil_model::{Channel, FieldId, Launch, Schema, Topology};
use stencil_protocol::worker::GhostZones;
use stencil_template::{Halos, Step};

/// Steps with no jump into or out of them, whose exchanges need not cross the network.
pub struct Stretch {
    /// From the send of its first exchange to the receive of its last.
    pub steps: Range<usize>,
    /// The steps that send and receive each exchange that lies within it.
    pub exchanges: Vec<[usize; 2]>,
    /// The halos that copies may read, and that were sent before the stretch.
    pub earlier_halos: BTreeSet<Channel>,
    /// The fields that copies may need from their owners.
    pub fields: BTreeSet<FieldId>,
}

/// The stretches of `steps`, in order.
pub fn find(steps: &[Step], zones: &GhostZones, schema: &Schema) -> Vec<Stretch> {
    let targets = BTreeSet::from_iter(steps.iter().filter_map(|step| match *step {
        Step::Until { start: to, .. } | Step::Break { to, .. } => Some(to as usize),
        _ => None,
    }));
    let (mut found, mut start) = (Vec::new(), 0);
    while start < steps.len() {
        let end = targets.range(start + 1..).next().map_or(steps.len(), |&target| target);
        let stretch = longest_from(&steps[..end], start, zones, schema);
        start = stretch.as_ref().map_or(start + 1, |stretch| stretch.steps.end);
        found.extend(stretch);
    }
    found
}

/// The longest stretch that begins at `start`, unless it would save no wait.
fn longest_from(
    steps: &[Step],
    start: usize,
    zones: &GhostZones,
    schema: &Schema,
) -> Option<Stretch> {
    let is_plain = |Halos { channel, readers }: &Halos| {
        let is_grid = matches!(schema.topology(channel.topology), Topology::Grid(_));
        readers.is_none() && is_grid && schema.tiled(channel.field).is_some()
    };
    let Step::Send(_) = steps[start] else { return None };
    let (mut in_flight, mut exchanges) = (Vec::new(), Vec::new());
    // An exchange that is sent after another was received is one more wait in a row.
    let (mut waits, mut waits_max) = (0, u32::MAX);
    for (index, step) in steps.iter().enumerate().skip(start) {
        match step {
            Step::Send(halos) if is_plain(halos) && waits < waits_max => {
                in_flight.push((halos, index, waits + 1))
            }
            Step::Receive(halos) if is_plain(halos) => {
                for (_, send, wait) in in_flight.extract_if(.., |sent| sent.0 == halos) {
                    exchanges.push([send, index]);
                    waits = waits.max(wait);
                }
            }
            Step::Launch(launch) if launch.over.is_some() => break,
            Step::Launch(launch) if !launch.whole_tiles && launch.writes.is_empty() => {}
            Step::Launch(launch) if can_run_on_copies(launch, zones) => {
                waits_max = waits_max.min(zones.launches(launch.kernel))
            }
            Step::Compute(_) => {}
            _ => break,
        }
    }
    let end = exchanges.last().filter(|_| waits > 1)?[1] + 1;
    let (mut fields, mut earlier_halos, mut renewed) = Default::default();
    for (index, step) in steps.iter().enumerate().take(end).skip(start) {
        match step {
            Step::Receive(halos) if exchanges.iter().any(|it| it[1] == index) => {
                BTreeSet::insert(&mut fields, halos.channel.field);
                BTreeSet::insert(&mut renewed, halos.channel);
            }
            Step::Launch(launch) if !launch.writes.is_empty() => {
                fields.extend(launch.inputs());
                let earlier = launch.halos.iter().filter(|channel| !renewed.contains(channel));
                BTreeSet::extend(&mut earlier_halos, earlier.copied());
            }
            _ => {}
        }
    }
    Some(Stretch { steps: start..end, exchanges, earlier_halos, fields })
}

fn can_run_on_copies(launch: &Launch, zones: &GhostZones) -> bool {
    !launch.whole_tiles && launch.reductions.is_empty() && zones.launches(launch.kernel) > 1
}
