//! Machines that fail together, and machines that get notice first.

use std::ops::Range;

use stencil_checker::Copies;
use stencil_node::Node;
use stencil_protocol::{CorrelatedLoss, FailureDomain};

use crate::run::FAULT_FREE_EVERY;
use crate::{Host, LONE_LOSS_SEEDS, MS, Micros, Role, SECOND, World};

/// With these seeds, machines have zones and some are durable. Storms then also cut the power of a
/// zone or of every preemptible machine, and send nodes SIGTERM.
pub const ZONE_SEEDS: Range<u64> = 50 * LONE_LOSS_SEEDS..51 * LONE_LOSS_SEEDS;

impl World {
    /// There are two or three zones, and every fifth machine is durable.
    pub(crate) fn domain_of(&self, host: Host) -> FailureDomain {
        let zone = Some(format!("z{}", u64::from(host.0) % (2 + self.setup.seed % 2)));
        let domain = FailureDomain { zone, is_durable: host.0.is_multiple_of(5) };
        if ZONE_SEEDS.contains(&self.setup.seed) { domain } else { FailureDomain::default() }
    }

    /// The machines that this loss would take.
    pub fn taken_by(&self, loss: &CorrelatedLoss) -> Vec<Host> {
        self.machines.keys().copied().filter(|&it| loss.takes(&self.domain_of(it))).collect()
    }

    /// A pack that one loss would take whole, although that loss would spare some machine. Only seeds
    /// without faults are judged, since a disk that has failed gets no copies for minutes.
    pub(crate) fn exposure(&self, copies: &Copies) -> Option<String> {
        let risks = self.machines.keys().flat_map(|&host| self.domain_of(host).risks());
        risks.filter(|_| self.setup.seed.is_multiple_of(FAULT_FREE_EVERY)).find_map(|loss| {
            let taken = Vec::from_iter(self.taken_by(&loss).into_iter().map(Host::machine_name));
            let (pack, _) = copies.iter().find(|it| it.1.iter().all(|it| taken.contains(it)))?;
            let is_avoidable = taken.len() < self.machines.len();
            is_avoidable.then(|| format!("the loss of {loss} would take every copy of {pack}"))
        })
    }

    /// Sends a machine's node SIGTERM.
    pub fn give_notice(&mut self, host: Host) {
        self.note_fault(format!("give h{host} notice"));
        if let Some(pid) = self.pids(Role::Node).into_iter().find(|&it| self.host_of(it) == host) {
            self.run_on(pid, move |world| world.tell_node(pid, Node::on_notice));
        }
    }

    /// Now and then, cuts the power of machines that fail together, with or without notice.
    pub(crate) fn strike_domains(&mut self) {
        let gap = self.dice.scale(SECOND..=20 * SECOND);
        self.after(gap, |world| {
            let host = world.dice.pick(world.machine_hosts());
            let Some(host) = host.filter(|_| world.is_stormy) else { return };
            let loss = world.dice.pick(Vec::from_iter(world.domain_of(host).risks()));
            let loss = loss.filter(|_| world.dice.one_in(2));
            let hosts = loss.map_or(vec![host], |loss| world.taken_by(&loss));
            let notice = if world.dice.one_in(3) { 0 } else { world.dice.scale(MS..=10 * SECOND) };
            world.count(if notice == 0 { "fault: lose a zone" } else { "fault: give notice" });
            hosts.into_iter().for_each(|host| world.preempt(host, notice));
            world.strike_domains();
        });
    }

    fn preempt(&mut self, host: Host, notice: Micros) {
        self.give_notice(host);
        let outage = self.dice.scale(100 * MS..=10 * SECOND);
        self.after(notice, move |world| {
            if world.is_stormy {
                world.power_cycle(host, outage);
            }
        });
    }
}
