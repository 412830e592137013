//! Which nodes are witnesses, and how many of them make a quorum.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use stencil_protocol::FailureDomain;

use crate::rejoin::CatchUpPoint;
use crate::{LogId, MemberId, WitnessId};

/// The records that witnesses have given in answer to one query.
pub type WitnessReplies = BTreeMap<WitnessId, CatchUpPoint>;

/// Who vouches for a commit: either some nodes, with their machines' names,
/// or all the voters that are not excused.
#[readonly::make]
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WitnessList {
    pub machines: BTreeMap<WitnessId, String>,
    /// How many witnesses must record a mark.
    pub write_quorum: usize,
    /// If there are any, no commit may leave out another voter.
    pub excused: BTreeSet<MemberId>,
}

impl WitnessList {
    /// Every witness syncs a record for every commit.
    pub const SIZE_MAX: usize = 7;
    /// A list of this size can afford to assume that any one witness has an old disk.
    const SIZE_TO_DISTRUST_ONE: usize = 5;
    /// With fewer nodes, one of which shares its machine, a restarted controller has no read quorum.
    const SIZE_TO_DO_WITHOUT_ONE: usize = 3;

    /// The quorum for writes is chosen for availability alone, since that for reads follows from it.
    /// `own_machine` is the leader's. If that runs a node, the other controllers' machines probably
    /// do too, and a reader must be able to do without both its own node and a dead controller's.
    pub fn new(machines: BTreeMap<WitnessId, String>, own_machine: &str) -> Self {
        let shares_machines = machines.values().any(|machine| machine == own_machine);
        let write_quorum = match machines.len() {
            4 if shares_machines => 3,
            size => size.div_ceil(2),
        };
        Self { machines, write_quorum, excused: BTreeSet::new() }
    }

    /// Chooses the nodes for a list. Where it can, it leaves a write quorum outside every zone. Within
    /// that limit it prefers durable nodes, then those of zones with few, and then the earlier ones.
    pub fn choose(mut nodes: Vec<(WitnessId, &FailureDomain)>) -> Vec<WitnessId> {
        let (mut chosen, mut in_zones) = (Vec::new(), BTreeMap::<&String, usize>::new());
        while chosen.len() < Self::SIZE_MAX {
            let rank = |&index: &usize| {
                let FailureDomain { zone, is_durable } = nodes[index].1;
                let beside = zone.as_ref().and_then(|it| in_zones.get(it)).copied().unwrap_or(0);
                (beside >= Self::SIZE_MAX / 2, !is_durable, beside)
            };
            let Some(best) = (0..nodes.len()).min_by_key(rank) else { break };
            let (id, domain) = nodes.remove(best);
            domain.zone.iter().for_each(|zone| *in_zones.entry(zone).or_default() += 1);
            chosen.push(id);
        }
        chosen
    }

    /// The other voters are each other's witnesses.
    pub fn excusing(excused: BTreeSet<MemberId>) -> Self {
        Self { excused, ..Self::default() }
    }

    /// The voters that the next list should excuse. `machines` has the nodes that could be listed
    /// instead, `gone` the voters that are dead, and `is_back` tells those that answer again.
    ///
    /// Voters are excused only if the nodes could not vouch for a restart of one of the others. The
    /// others must be a bare majority, so that every commit needs them all in any case.
    pub fn to_excuse(
        &self,
        voters: &BTreeSet<MemberId>,
        gone: &BTreeSet<MemberId>,
        is_back: impl Fn(MemberId) -> bool,
        (machines, own_machine): (&[&String], &String),
    ) -> BTreeSet<MemberId> {
        // An excuse outlasts a change of leader, and the restart of the leader's own node.
        let mut excused = &self.excused & voters;
        excused.retain(|&id| !is_back(id));
        if machines.contains(&own_machine) {
            excused.extend(gone & voters);
        }
        let is_bare_majority = excused.len() == (voters.len() - 1) / 2;
        excused.retain(|_| machines.len() < Self::SIZE_TO_DO_WITHOUT_ONE && is_bare_majority);
        excused
    }

    /// Whether nobody vouches for anything.
    pub fn is_empty(&self) -> bool {
        self.machines.is_empty() && self.excused.is_empty()
    }

    fn excuses_all(&self, voters: &[MemberId]) -> bool {
        voters.iter().all(|id| self.excused.contains(id))
    }

    pub fn ids(&self) -> impl Iterator<Item = WitnessId> {
        self.machines.keys().copied()
    }

    /// Whether a mark is recorded once those for whom `has_it` holds have it.
    pub fn is_write_quorum(&self, has_it: impl Fn(WitnessId) -> bool) -> bool {
        self.ids().filter(|&id| has_it(id)).count() >= self.write_quorum
    }

    /// Whether every recorded mark must show in `witness_replies`, or in the reports of all but the
    /// `absent` voters. The witness on `own_machine` may have been restored together with the
    /// reader's disk. In a large list, so may any other one.
    fn is_read_quorum(
        &self,
        witness_replies: &WitnessReplies,
        absent: &[MemberId],
        own_machine: &str,
    ) -> bool {
        if !self.excused.is_empty() {
            return self.excuses_all(absent);
        }
        let answered = self.machines.iter().filter(|(id, _)| witness_replies.contains_key(id));
        let elsewhere = answered.clone().filter(|(_, machine)| *machine != own_machine).count();
        let distrusted = usize::from(self.machines.len() >= Self::SIZE_TO_DISTRUST_ONE);
        let trusted = elsewhere.min(answered.count().saturating_sub(distrusted));
        trusted + self.write_quorum > self.machines.len()
    }
}

/// The witnesses according to one log. Like Raft's membership, an entry takes effect as soon as it
/// is appended, and a change takes two entries, the first of which names both lists.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WitnessLists {
    /// The entry that set them, once it has been appended.
    pub log_id: Option<LogId>,
    pub current: WitnessList,
    pub next: Option<WitnessList>,
}

impl WitnessLists {
    /// The same with the ids that nodes give. Entries from before format 4 name the files alone.
    pub(crate) fn with_ids_on_machines(mut self) -> Self {
        for list in [&mut self.current].into_iter().chain(&mut self.next) {
            let machines = std::mem::take(&mut list.machines).into_iter();
            list.machines = machines.map(|(id, machine)| (id.on(&machine), machine)).collect();
        }
        self
    }

    fn lists(&self) -> impl Iterator<Item = &WitnessList> {
        [&self.current].into_iter().chain(&self.next)
    }

    pub fn ids(&self) -> Vec<WitnessId> {
        self.lists().flat_map(WitnessList::ids).collect()
    }

    /// With no witnesses, a restarted member needs all the others' reports.
    pub fn is_empty(&self) -> bool {
        self.lists().all(WitnessList::is_empty)
    }

    /// Whether a promise that the `lagging` voters have not made may be recorded at all.
    pub fn may_leave_out(&self, lagging: &[MemberId]) -> bool {
        self.lists().all(|list| list.excused.is_empty() || list.excuses_all(lagging))
    }

    pub fn is_write_quorum(&self, has_it: impl Fn(WitnessId) -> bool) -> bool {
        self.lists().all(|list| list.is_write_quorum(&has_it))
    }

    pub fn is_read_quorum(
        &self,
        witness_replies: &WitnessReplies,
        absent: &[MemberId],
        own_machine: &str,
    ) -> bool {
        self.lists().all(|list| list.is_read_quorum(witness_replies, absent, own_machine))
    }

    /// The members that are excused by either list.
    pub fn excused(&self) -> impl Iterator<Item = MemberId> {
        self.lists().flat_map(|list| &list.excused).copied()
    }

    /// The witnesses' machines, unless a change is under way.
    pub fn settled_machines(&self) -> Vec<String> {
        self.absent_machines(|_| self.next.is_some())
    }

    /// The machines of the witnesses for whom `is_present` does not hold, in order.
    pub fn absent_machines(&self, is_present: impl Fn(WitnessId) -> bool) -> Vec<String> {
        let all = self.lists().flat_map(|list| &list.machines);
        let mut absent: Vec<_> =
            all.filter(|(id, _)| !is_present(**id)).map(|(_, name)| name.clone()).collect();
        absent.sort();
        absent.dedup();
        absent
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many witnesses each group of like nodes gets.
    fn chosen(groups: &[(&str, bool, u64)]) -> Vec<usize> {
        let domains = Vec::from_iter(groups.iter().map(|&(zone, is_durable, _)| FailureDomain {
            zone: Some(zone.to_owned()).filter(|it| !it.is_empty()),
            is_durable,
        }));
        let of_group = |group: usize| {
            let domain = &domains[group];
            (0..groups[group].2).map(move |it| (WitnessId(100 * group as u64 + it), domain))
        };
        let ids = WitnessList::choose((0..groups.len()).flat_map(of_group).collect());
        (0..groups.len())
            .map(|it| of_group(it).filter(|(id, _)| ids.contains(id)).count())
            .collect()
    }

    #[test]
    fn witnesses_span_zones_and_are_durable_where_they_can_be() {
        assert_eq!(chosen(&[("a", false, 40), ("b", false, 5), ("c", false, 2)]), [3, 2, 2]);
        assert_eq!(chosen(&[("", false, 40), ("", true, 5)]), [2, 5]);
        assert_eq!(chosen(&[("a", true, 9), ("b", false, 9), ("c", true, 1)]), [3, 3, 1]);
    }
}
