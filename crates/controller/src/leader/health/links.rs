//! Which machines to do without, so that no broken link is left between the others.
//!
//! That is a vertex cover. If the network is split in two, the smaller side is one, so a small
//! cover leaves at least as many machines as the larger side has, whichever links were tried.

use std::collections::{BTreeMap, BTreeSet};

use stencil_protocol::MachineName;

type Links = BTreeSet<(MachineName, MachineName)>;

/// A graph of machines, with an edge for each broken link.
#[derive(Clone, Default)]
pub(super) struct BrokenLinks<'a> {
    ends: BTreeMap<&'a MachineName, End<'a>>,
}

#[derive(Clone, Default)]
struct End<'a> {
    others: BTreeSet<&'a MachineName>,
    is_in_latest: bool,
    /// Whether it is to be left without work in any case.
    is_leaving: bool,
    /// How often it was the one that could not be reached.
    accusations: usize,
}

impl<'a> BrokenLinks<'a> {
    /// The links of these incidents that hang together with a machine that is in the last of them.
    /// Each link starts at the machine that complained.
    pub fn around_latest(incidents: impl ExactSizeIterator<Item = &'a Links>) -> Self {
        let (last, mut all) = (incidents.len().saturating_sub(1), BTreeMap::<_, End>::new());
        for (index, links) in incidents.enumerate() {
            for (from, to) in links {
                for (machine, other) in [(from, to), (to, from)] {
                    let end = all.entry(machine).or_default();
                    end.others.insert(other);
                    end.is_in_latest |= index == last;
                    end.accusations += usize::from(machine == to);
                }
            }
        }
        let mut next: Vec<_> =
            all.iter().filter(|(_, end)| end.is_in_latest).map(|(&m, _)| m).collect();
        let mut ends = BTreeMap::new();
        while let Some(machine) = next.pop() {
            if let Some(end) = all.remove(machine) {
                next.extend(&end.others);
                ends.insert(machine, end);
            }
        }
        Self { ends }
    }

    /// Notes the machines that are to be left without work in any case.
    pub fn with_leaving(mut self, is_leaving: impl Fn(&MachineName) -> bool) -> Self {
        self.ends.iter_mut().for_each(|(machine, end)| end.is_leaving = is_leaving(machine));
        self
    }

    pub fn machines(&self) -> impl Iterator<Item = &'a MachineName> {
        self.ends.keys().copied()
    }

    pub fn others(&self, machine: &'a MachineName) -> &BTreeSet<&'a MachineName> {
        &self.ends[machine].others
    }

    /// Few machines that touch every link, the worst first. It costs O(links) for each.
    pub fn cover(&self) -> Vec<&'a MachineName> {
        let (mut left, mut cover) = (self.clone(), Vec::new());
        while let Some(worst) = left.worst() {
            for other in left.ends.remove(worst).map(|end| end.others).unwrap_or_default() {
                left.ends.entry(other).and_modify(|end| _ = end.others.remove(worst));
            }
            cover.push(worst);
        }
        cover
    }

    /// The machine to leave out next. The criteria are, in order:
    ///
    /// 1. It is at the other end of some machine's only broken link. A smallest cover can include it.
    /// 2. It has the most broken links.
    /// 3. It is leaving anyway, and could never hand its partitions over across that link.
    /// 4. It was most often the one that could not be reached.
    fn worst(&self) -> Option<&'a MachineName> {
        let rank = |end: &End| {
            let is_sole_fault = end.others.iter().any(|other| self.ends[other].others.len() == 1);
            (is_sole_fault, end.others.len(), end.is_leaving, end.accusations)
        };
        let linked = self.ends.iter().filter(|(_, end)| !end.others.is_empty());
        linked.max_by_key(|(_, end)| rank(end)).map(|(&machine, _)| machine)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each incident is pairs of letters.
    fn cover(incidents: &[&str]) -> String {
        let pair = |pair: &str| (MachineName(pair[..1].into()), MachineName(pair[1..].into()));
        let links: Vec<Links> =
            incidents.iter().map(|i| i.split(' ').map(pair).collect()).collect();
        let cover = BTreeSet::from_iter(BrokenLinks::around_latest(links.iter()).cover());
        cover.into_iter().map(|machine| &*machine.0).collect()
    }

    #[test]
    fn the_first_break_condemns_one_machine_and_unrelated_ones_nobody() {
        assert_eq!(cover(&["ab ac"]), "a");
        assert_eq!(cover(&["ab", "cd"]), "d");
        assert_eq!(cover(&["ab", "cd", "cd"]), "d");
    }

    #[test]
    fn of_a_split_network_the_smaller_side_goes() {
        assert_eq!(cover(&["ax", "xb", "ay", "bz"]), "ab");
        assert_eq!(cover(&["ax ay az", "bx by bz"]), "ab");
    }
}
