//! Keeps a machine's passing slow spell from being taken for a change in the job.
//!
//! Shared machines lose part of their CPU now and then. Following that costs two stalls and frays
//! the placement, so a member whose partitions all got dearer at once, while those across its
//! border did not, is measured as if they had not, until that has lasted.

use std::collections::BTreeMap;

use stencil_model::PartitionId;

use super::model::Item;
use super::quantile;
use crate::graph::Graph;

/// A smaller rise is left to the allowance for noise.
const SLOWING_MIN: f64 = 1.03;
/// The step at the border must be this many times those between the member's own partitions.
const ROUGHNESS_TIMES: f64 = 2.0;
/// That step, and nearly every one of its partitions, must show this much of the member's rise.
const SHOWN_MIN: f64 = 0.6;
/// So many partitions seldom rise alike by chance, so less of their border need show a step.
const LARGE_GROUP: usize = 64;
/// A spell that is found in one round uncovers its neighbours' in the next.
const ROUNDS: usize = 3;

/// What each partition cost when it was last measured, on a machine of the usual speed.
#[derive(Default)]
pub(super) struct Baseline(BTreeMap<PartitionId, f64>);

/// One member's or machine's changes since the baseline, as logarithms.
#[derive(Clone, Default)]
struct Changes {
    /// Of each partition.
    rises: Vec<f64>,
    /// Of the difference along each link to another member.
    across: Vec<f64>,
    /// The same for links within it, without the sign.
    within: Vec<f64>,
}

impl Baseline {
    pub fn update(&mut self, graph: &Graph, items: &[Item], exists: impl Fn(PartitionId) -> bool) {
        self.0.retain(|&partition, _| exists(partition));
        self.0.extend(graph.partitions.iter().zip(items).map(|(&id, item)| (id, item.ns)));
    }

    /// How many times slower each bin has become, given its believed `slowness`. Mostly 1.
    /// Bins on one machine have the same number in `machines`.
    pub fn slowings(
        &self,
        graph: &Graph,
        items: &[Item],
        slowness: &[f64],
        machines: &[usize],
    ) -> Vec<f64> {
        let now = |vertex: usize| items[vertex].ns / slowness[items[vertex].home];
        let typical = quantile((0..items.len()).map(now).collect(), 0.5).unwrap_or(1.0);
        let rise = |(vertex, id)| (now(vertex) / self.0.get(id).unwrap_or(&typical)).ln();
        let mut rises: Vec<_> = graph.partitions.iter().enumerate().map(rise).collect();
        let trend = quantile(rises.clone(), 0.4).unwrap_or(0.0);
        rises.iter_mut().for_each(|rise| *rise -= trend);

        let bins = machines.len();
        let by_machine = shared_rises(graph, &rises, bins, |vertex| machines[items[vertex].home]);
        for (rise, item) in rises.iter_mut().zip(items) {
            *rise -= by_machine[machines[item.home]];
        }
        let by_bin = shared_rises(graph, &rises, bins, |vertex| items[vertex].home);
        (0..bins).map(|bin| (by_machine[machines[bin]] + by_bin[bin]).exp()).collect()
    }
}

/// For each of `groups` groups of vertices, the rise that is its own.
fn shared_rises(
    graph: &Graph,
    rises: &[f64],
    groups: usize,
    group: impl Fn(usize) -> usize,
) -> Vec<f64> {
    let mut found = vec![0.0; groups];
    for _ in 0..ROUNDS {
        let mut changes = vec![Changes::default(); groups];
        for (vertex, &rise) in rises.iter().enumerate() {
            let own = &mut changes[group(vertex)];
            own.rises.push(rise);
            for other in graph.neighbours(vertex) {
                if group(other) == group(vertex) {
                    own.within.push((rise - rises[other]).abs());
                } else {
                    own.across.push(rise - rises[other] + found[group(other)]);
                }
            }
        }
        let latest: Vec<_> =
            changes.into_iter().map(|own| own.shared_rise().unwrap_or(0.0)).collect();
        if std::mem::replace(&mut found, latest) == found {
            break;
        }
    }
    found
}

impl Changes {
    /// The rise that all of its partitions share and their neighbours do not, if there is one.
    fn shared_rise(self) -> Option<f64> {
        let sharp_share = if self.rises.len() >= LARGE_GROUP { 0.1 } else { 0.25 };
        let least = quantile(self.rises.clone(), 0.1)?;
        let rise = quantile(self.rises, 0.5)?;
        let roughness = quantile(self.within, 0.75).unwrap_or(0.0);
        // Most of its neighbours may be having spells of their own.
        let step = quantile(self.across, 1.0 - sharp_share).unwrap_or(rise);
        let is_sharp = step > ROUGHNESS_TIMES * roughness && step.min(least) > SHOWN_MIN * rise;
        (is_sharp && rise > SLOWING_MIN.ln()).then_some(rise)
    }
}
