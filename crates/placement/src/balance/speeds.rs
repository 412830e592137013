//! Tells a slow machine from costly partitions.
//!
//! The proof is that a partition's cost changes when it moves. Until a member has been part of a
//! move there is a hint: costs jump along its whole border, which hot spots seldom follow.

use std::collections::BTreeMap;

use stencil_model::PartitionId;

use super::model::Item;
use super::quantile;
use crate::graph::Graph;
use crate::{MemberId, Placement};

/// The jump at its border that makes a member suspect.
const JUMP_MIN: f64 = 1.6;
/// A smaller fall in a slow member's costs is taken for noise.
const RECOVERY_RATIO: f64 = 0.8;
/// A member that holds nothing cannot show that it has recovered, so it is tried again.
const PAROLE_MS: u64 = 300_000;

#[derive(Default)]
pub(super) struct Speeds {
    beliefs: BTreeMap<MemberId, Belief>,
    /// Where each partition was at the last survey, and what it cost there.
    last_seen: BTreeMap<PartitionId, (MemberId, f64)>,
    /// Whether a slow member has got faster since the last patch.
    pub has_recovery: bool,
}

struct Belief {
    slowness: f64,
    since_ms: u64,
}

impl Speeds {
    /// How many times longer than usual a task takes on `member`.
    pub fn slowness(&self, member: MemberId) -> f64 {
        self.beliefs.get(&member).map_or(1.0, |belief| belief.slowness)
    }

    /// Takes it that `member` has become slower by this factor, for good.
    pub fn on_slowing(&mut self, now_ms: u64, member: MemberId, slowing: f64) {
        let slowness = self.slowness(member) * slowing;
        self.beliefs.insert(member, Belief { slowness, since_ms: now_ms });
    }

    /// A clause about the slowest member, if any is slow.
    pub fn remark(&self) -> String {
        match self.beliefs.values().map(|belief| belief.slowness).fold(1.0, f64::max) {
            slowness @ 1.25.. => format!(", and one runs at {:.0}% speed", 100.0 / slowness),
            _ => String::new(),
        }
    }

    /// Takes a survey of `members`, whose `items` hold times as they were measured.
    pub fn learn(
        &mut self,
        now_ms: u64,
        graph: &Graph,
        items: &[Item],
        members: &[MemberId],
        placement: &Placement,
    ) {
        self.beliefs.retain(|&member, belief| {
            let idle = placement.partitions(member).is_empty();
            placement.contains(member) && !(idle && now_ms > belief.since_ms + PAROLE_MS)
        });
        let seen = graph.partitions.iter().zip(items);
        let seen = seen.map(|(&partition, item)| (partition, (members[item.home], item.ns)));
        let before = std::mem::replace(&mut self.last_seen, seen.collect());
        self.learn_from_moves(now_ms, &before);
        self.guess_from_borders(now_ms, graph, items, members);
    }

    fn learn_from_moves(&mut self, now_ms: u64, before: &BTreeMap<PartitionId, (MemberId, f64)>) {
        let changes = self.last_seen.iter().filter_map(|(partition, &(to, ns))| {
            before.get(partition).map(|&(from, ns_before)| (from, to, ns / ns_before))
        });
        let (mut stayed, mut moved) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (from, to, ratio) in changes {
            if from == to {
                stayed.entry(to).or_default().push(ratio);
            } else {
                moved.push((from, to, ratio));
            }
        }
        let trend = quantile(stayed.values().flatten().copied().collect(), 0.5).unwrap_or(1.0);
        for (&member, belief) in self.beliefs.iter_mut().filter(|(_, b)| b.slowness > 1.0) {
            // When a slow member's partitions all get cheaper, it is likelier to have recovered.
            let own = stayed.get(&member).and_then(|ratios| quantile(ratios.clone(), 0.75));
            if let Some(ratio) = own.map(|own| own / trend).filter(|&ratio| ratio < RECOVERY_RATIO)
            {
                belief.slowness = (belief.slowness * ratio).max(1.0);
                self.has_recovery = true;
            }
        }
        let mut ratios = BTreeMap::<_, Vec<_>>::new();
        for (from, to, ratio) in moved {
            ratios.entry(to).or_default().push((from, ratio / trend));
            ratios.entry(from).or_default().push((to, trend / ratio));
        }
        // A ratio cannot say which end is odd. It is the one that differs from more of the others.
        let mut ratios: Vec<_> = ratios.into_iter().collect();
        ratios.sort_by_key(|(_, ratios)| std::cmp::Reverse(ratios.len()));
        for (member, ratios) in ratios {
            let doubt = 1.1 + 0.5 / ratios.len() as f64;
            let implied = ratios.iter().map(|&(other, ratio)| self.slowness(other) * ratio);
            let (held, Some(implied)) = (self.slowness(member), quantile(implied.collect(), 0.5))
            else {
                continue;
            };
            let agrees = |slowness: f64| (1.0 / doubt..doubt).contains(&(implied / slowness));
            let slowness = [held, 1.0].into_iter().find(|&s| agrees(s)).unwrap_or(implied);
            self.beliefs.insert(member, Belief { slowness, since_ms: now_ms });
        }
    }

    fn guess_from_borders(
        &mut self,
        now_ms: u64,
        graph: &Graph,
        items: &[Item],
        members: &[MemberId],
    ) {
        let mut jumps = vec![Vec::new(); members.len()];
        for (vertex, item) in items.iter().enumerate() {
            for other in graph.neighbours(vertex).map(|other| &items[other]) {
                if other.home != item.home {
                    jumps[item.home].push(item.ns / other.ns * self.slowness(members[other.home]));
                }
            }
        }
        for (&member, jumps) in members.iter().zip(jumps).filter(|(_, jumps)| jumps.len() >= 3) {
            let all_along = quantile(jumps.clone(), 0.25).is_some_and(|jump| jump >= JUMP_MIN);
            if let Some(slowness) = quantile(jumps, 0.5).filter(|_| all_along) {
                self.beliefs.entry(member).or_insert(Belief { slowness, since_ms: now_ms });
            }
        }
    }
}
