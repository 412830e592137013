//! What can be said about the work of partitions before any task has run.

use std::collections::BTreeMap;

use stencil_model::{CHECKSUM_KERNEL, FieldId, KernelSource, PartitionId, Structure};

use crate::graph::{Graph, neighbours};

/// The weight of a partition of mean cost.
const MEAN_WEIGHT: f64 = 1024.0;
/// A partition weighs at least this share of the mean. Cheap partitions take memory too.
const SHARE_MIN: f64 = 0.25;
/// A graph has hubs if some partition has this many times the mean number of links.
const HUB_DEGREE: usize = 3;
/// A component has at least this many partitions for each rank, and this share of the job's.
const COMPONENT_PER_RANK_MIN: usize = 2;
const COMPONENT_SHARE_MIN: f64 = 0.1;
/// With fewer partitions for each rank than this, a scattered share is too poor a sample of a job.
pub const SCATTER_PARTITIONS_MIN: usize = 4;
/// A job is scattered on a guess only if the round trip between its machines is within this,
pub const SCATTER_ROUND_TRIP_US_MAX: u32 = 200;
/// and begins so only if its halos are within this.
const SCATTER_HALO_BYTES_MAX: usize = 16 << 10;

/// Whether cutting every link is likely to cost less than an uneven load would.
///
/// Any field may come to be exchanged, so the one with the largest halos counts. A job with a compiled
/// kernel never qualifies, since its tasks may take less time than even a small halo does. Nor does one
/// that is placed for an upload before its first launch, since its kernels and fields are still unknown.
pub fn is_worth_scattering(structure: &Structure, ranks: usize, round_trip_us: u32) -> bool {
    let (schema, partitions) = (structure.schema(), structure.partitions());
    let halo_bytes = |field| {
        let partition = *partitions.first()?;
        let rows = schema.mesh_piece(field, partition).map_or(0, |piece| piece.state_bytes());
        let interior = schema.tile(field, partition).map_or(rows, |tile| tile.interior_bytes());
        Some(schema.stored_bytes(field, partition)? - interior)
    };
    let largest = (0..schema.fields.len() as u32).map(FieldId).filter_map(halo_bytes).max();
    // Stencil adds the checksum kernel itself, at a fetch.
    let mut kernels = schema.kernels.iter().filter(|kernel| kernel.name != CHECKSUM_KERNEL);
    round_trip_us <= SCATTER_ROUND_TRIP_US_MAX
        && largest.unwrap_or(0) <= SCATTER_HALO_BYTES_MAX
        && partitions.len() >= SCATTER_PARTITIONS_MIN * ranks
        && kernels.clone().next().is_some()
        && kernels.all(|kernel| matches!(kernel.source, KernelSource::Python(_)))
}

/// A weight for each vertex, or `None` if they are all expected to cost the same.
///
/// The driver's hints come first. Without any, in a graph with hubs, half of the work is taken to
/// be in proportion to the links.
pub(super) fn weights(structure: &Structure, graph: &Graph) -> Option<Vec<u64>> {
    let hints: Vec<_> = graph.partitions.iter().map(|&p| structure.cost_hint(p)).collect();
    let (hinted, total) = (hints.iter().flatten().count(), hints.iter().flatten().sum::<f64>());
    let degrees = || (0..graph.len()).map(|vertex| graph.neighbours(vertex).len());
    let links: usize = degrees().sum();
    let shares: Vec<_> = if total > 0.0 {
        hints.iter().map(|hint| hint.map_or(1.0, |cost| cost * hinted as f64 / total)).collect()
    } else if degrees().any(|degree| degree * graph.len() > HUB_DEGREE * links) {
        degrees().map(|degree| 0.5 + 0.5 * (degree * graph.len()) as f64 / links as f64).collect()
    } else {
        return None;
    };
    Some(shares.iter().map(|share| (share.max(SHARE_MIN) * MEAN_WEIGHT) as u64).collect())
}

/// Splits the partitions into groups, each of which every rank should have its share of.
///
/// Launches over different subsets are different stages, and a rank that holds only one subset
/// would idle during the others. A *component* is a large group of partitions that are in the same
/// subsets and are linked mostly to each other.
pub(super) fn components(structure: &Structure, ranks: usize) -> Vec<Vec<PartitionId>> {
    let all = structure.partitions();
    let mut memberships: BTreeMap<_, _> = all.iter().map(|&p| (p, Vec::new())).collect();
    for (index, set) in structure.sets().iter().enumerate() {
        for partition in set.iter() {
            memberships.entry(*partition).and_modify(|sets| sets.push(index));
        }
    }
    let mut classes = BTreeMap::<_, Vec<_>>::new();
    memberships
        .iter()
        .for_each(|(&partition, sets)| classes.entry(sets).or_default().push(partition));
    let (mut groups, small): (Vec<_>, Vec<_>) =
        classes.into_values().partition(|class| is_component(structure, class, ranks));
    // The rest joins the largest component, since it would be cut badly by itself.
    groups.sort_by_key(Vec::len);
    let mut largest = groups.pop().unwrap_or_default();
    largest.extend(small.concat());
    largest.sort_unstable();
    groups.push(largest);
    groups
}

/// Whether `class`, which ascends, is large enough to be shared by all `ranks`, and is linked mostly
/// to itself.
pub(super) fn is_component(structure: &Structure, class: &[PartitionId], ranks: usize) -> bool {
    let size_min = (COMPONENT_SHARE_MIN * structure.partitions().len() as f64) as usize;
    let links = class.iter().flat_map(|&partition| neighbours(structure, partition));
    let surplus = links.map(|other| if class.binary_search(&other).is_ok() { 1 } else { -1 });
    class.len() >= size_min.max(COMPONENT_PER_RANK_MIN * ranks) && surplus.sum::<i64>() >= 0
}
