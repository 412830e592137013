//! Aims a patch at where costs are going, since it lands late and must then last a while.

use std::collections::BTreeMap;

use stencil_model::PartitionId;

use super::model::Item;
use crate::graph::Graph;

/// Changes must follow on from those before them this closely to count as a drift. Noise does the
/// opposite: what it adds to one measurement, the next one takes back.
const CORRELATION_MIN: f64 = 0.3;
/// No cost is expected to change by more than this share.
const CHANGE_MAX: f64 = 0.25;
/// Nor to go on changing for more than this many times as long as it has been seen to.
const REACH_MAX: f64 = 3.0;

#[derive(Default)]
pub(super) struct Drift {
    surveyed_ms: u64,
    /// Each partition's cost in the last survey, and how much it had changed since the one before.
    last: BTreeMap<PartitionId, (f64, f64)>,
}

impl Drift {
    /// Takes a survey, and changes `items` to what they should cost `ahead_ms` from now.
    pub fn project(&mut self, now_ms: u64, ahead_ms: f64, graph: &Graph, items: &mut [Item]) {
        let since_ms = now_ms.saturating_sub(std::mem::replace(&mut self.surveyed_ms, now_ms));
        let (mut agreement, mut size, mut size_before) = (0.0, 0.0, 0.0);
        let mut changes = Vec::with_capacity(items.len());
        for (partition, item) in graph.partitions.iter().zip(&*items) {
            let (ns, before) = self.last.get(partition).copied().unwrap_or((item.ns, 0.0));
            let change = item.ns - ns;
            agreement += change * before;
            (size, size_before) = (size + change * change, size_before + before * before);
            changes.push(change);
        }
        let seen = items.iter().zip(&changes).map(|(item, &change)| (item.ns, change));
        self.last = graph.partitions.iter().copied().zip(seen).collect();

        let correlation = agreement / f64::sqrt(size * size_before).max(1.0);
        if correlation > CORRELATION_MIN {
            let reach = correlation * (ahead_ms / since_ms.max(1) as f64).min(REACH_MAX);
            for (item, change) in items.iter_mut().zip(changes) {
                item.ns *= 1.0 + (reach * change / item.ns).clamp(-CHANGE_MAX, CHANGE_MAX);
            }
        }
    }
}
