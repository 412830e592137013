//! What a cluster would survive without an operator, going by where things are now.

use std::collections::{BTreeMap, BTreeSet};

use stencil_protocol::status::{CopyStatus, Process, Role};
use stencil_protocol::words::{count, list};
use stencil_protocol::{CorrelatedLoss, FailureDomain, JobId, MachineName};

use super::Status;

/// Which losses the saved work and the controllers would survive.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Survival {
    /// The fewest machines that hold any part of the saved work, if there is any.
    pub copies_min: Option<u32>,
    /// The fewest file systems that do.
    pub disks_min: Option<u32>,
    /// The loss of each zone, and of the preemptible machines if some are durable; and what an
    /// operator would be needed for after it, if anything.
    pub losses: BTreeMap<CorrelatedLoss, Vec<&'static str>>,
    /// The jobs of other logs of which the stores still hold checkpoints.
    pub unknown_jobs: BTreeSet<JobId>,
    /// The names of the failed jobs whose checkpoints are kept.
    pub failed_jobs: Vec<String>,
    /// The jobs that keep an older checkpoint, since only that has a durable or second-zone copy; and its iteration.
    pub older_checkpoints: Vec<(String, u64)>,
}

impl Survival {
    /// `witness_quorum` of the witnesses must answer while a controller is away.
    pub(super) fn of(status: &Status, copies: &CopyStatus, witness_quorum: usize) -> Self {
        let with_role = |role| status.processes.iter().filter(move |it| it.role == role);
        let nodes: BTreeMap<&MachineName, _> =
            with_role(Role::Node).map(|it| (&it.machine, &it.domain)).collect();
        // A controller that was told nothing shares the fate of a node on its machine.
        let domain_of = |it: &Process| match nodes.get(&it.machine) {
            Some(&domain) if it.domain == FailureDomain::default() => domain.clone(),
            _ => it.domain.clone(),
        };
        let controllers = Vec::from_iter(with_role(Role::Controller).map(domain_of));
        let members = controllers.len() + status.silent.len();
        let all = || controllers.iter().chain(nodes.values().copied());
        let mut losses = BTreeSet::from_iter(all().flat_map(FailureDomain::risks));
        if !all().any(|it| it.is_durable) {
            losses.remove(&CorrelatedLoss::Preemptible);
        }
        let harms = |loss: &CorrelatedLoss| {
            let left = controllers.iter().filter(|it| !loss.takes(it)).count();
            let witnesses = status.witnesses.iter().filter_map(|it| nodes.get(it));
            let lacks_witnesses = witnesses.filter(|it| !loss.takes(it)).count() < witness_quorum;
            let harms = [
                (copies.fatal_losses.contains(loss), "every copy of some saved work"),
                (2 * left <= members, "too many controllers"),
                (left < members && lacks_witnesses, "too many witnesses"),
            ];
            harms.into_iter().filter_map(|(is_so, harm)| is_so.then_some(harm)).collect()
        };
        let losses = losses.iter().map(|loss| (loss.clone(), harms(loss))).collect();
        let CopyStatus {
            copies_min, disks_min, unknown_jobs, failed_jobs, older_checkpoints, ..
        } = copies.clone();
        Self { copies_min, disks_min, losses, unknown_jobs, failed_jobs, older_checkpoints }
    }

    /// The same in sentences.
    pub fn remarks(&self) -> Vec<String> {
        let mut remarks = Vec::from_iter(self.copies_min.map(|copies| match copies {
            0 => "A part of the saved work is on no connected machine.".to_owned(),
            1 => "A part of the saved work is on only one machine.".to_owned(),
            _ if let Some(disks) = self.disks_min.filter(|&disks| disks < copies) => format!(
                "Machines share a file system, so the loss of {} can take every copy of some saved work.",
                count(disks, "disk")
            ),
            _ => format!("Saved work survives the loss of any {}.", count(copies - 1, "machine")),
        }));
        let is_zone = |loss: &CorrelatedLoss| matches!(loss, CorrelatedLoss::Zone(_));
        let survives_zones = self.losses.iter().all(|it| !is_zone(it.0) || it.1.is_empty());
        let mut by_harm = BTreeMap::<_, BTreeSet<_>>::new();
        for (loss, harms) in &self.losses {
            let is_any = survives_zones && is_zone(loss);
            let name = if is_any { "any one zone".to_owned() } else { loss.to_string() };
            by_harm.entry(harms).or_default().insert(name);
        }
        remarks.extend(by_harm.into_iter().map(|(harms, losses)| {
            let losses = Vec::from_iter(losses).join(", or of ");
            match harms.is_empty() {
                true => format!("The cluster survives the loss of {losses}."),
                false => format!(
                    "The cluster would not survive the loss of {losses}, which would take {}.",
                    list(harms)
                ),
            }
        }));
        remarks.extend(self.older_checkpoints.iter().map(|(name, iteration)| {
            format!(
                "The last checkpoint of {name} with a durable or second-zone copy is of iteration \
                 {iteration}. That copy is kept, and `stencil export --older` writes it."
            )
        }));
        if !self.failed_jobs.is_empty() {
            remarks.push(format!(
                "These failed or interrupted jobs keep their checkpoints until `stencil cancel` frees them: {}.",
                self.failed_jobs.join(", ")
            ));
        }
        if !self.unknown_jobs.is_empty() {
            let files = self.unknown_jobs.iter().map(|id| format!("checkpoints/j{id}-*"));
            remarks.push(format!(
                "The stores keep checkpoints of another log's jobs, in case that log returns. To free \
                 them, delete {} in every node's folder.",
                Vec::from_iter(files).join(" ")
            ));
        }
        remarks
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Six nodes in zones a, b, c, a, b, c, of which the first three are durable.
    fn survival(controllers: [usize; 3], witnesses: &[usize], copies: &CopyStatus) -> Vec<String> {
        let name = |index: usize| MachineName(format!("m{index}"));
        let node = |index: usize| {
            let zone = Some(["a", "b", "c"][index % 3].to_owned());
            let domain = FailureDomain { zone, is_durable: index < 3 };
            Process { role: Role::Node, machine: name(index), domain, ..Process::default() }
        };
        let controllers = controllers.map(|it| Process { machine: name(it), ..Process::default() });
        let processes = (0..6).map(node).chain(controllers).collect();
        let witnesses = Vec::from_iter(witnesses.iter().map(|&it| name(it)));
        let quorum = witnesses.len().div_ceil(2);
        Survival::of(&Status { processes, witnesses, ..Status::default() }, copies, quorum)
            .remarks()
    }

    #[test]
    fn a_loss_is_survived_only_if_copies_controllers_and_witnesses_all_survive_it() {
        let mut copies = CopyStatus::default();
        assert_eq!(
            survival([0, 1, 2], &[3, 4, 5], &copies),
            ["The cluster survives the loss of any one zone, or of every preemptible machine."]
        );
        let last = |all: Vec<String>| all.last().unwrap().clone();
        let said = last(survival([0, 1, 3], &[0, 1, 2], &copies));
        assert!(said.ends_with("of zone a, which would take too many controllers."), "{said}");
        let said = last(survival([0, 1, 2], &[0, 1, 3], &copies));
        assert!(said.ends_with("of zone a, which would take too many witnesses."), "{said}");
        copies.fatal_losses.insert(CorrelatedLoss::Preemptible);
        let said = last(survival([0, 1, 2], &[0, 1, 2], &copies));
        assert!(said.contains("preemptible machine, which would take every copy"), "{said}");
    }
}
