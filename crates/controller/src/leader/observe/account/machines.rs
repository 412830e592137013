//! What each of a job's machines has done, second by second, and whose waiting it has caused.
//!
//! A sample costs a look-up, and a second a few passes over the machines. Each machine takes at
//! most about 50 kB, and almost nothing once it has been gone for [`SERIES_SECONDS`].

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::mem::take;
use std::ops::RangeInclusive;

use stencil_protocol::MachineName;
use stencil_protocol::account::{MachineAccount, SERIES_SECONDS, Usage};

use super::blame::{Waiter, trace};
use super::sickness::Sickness;

/// A machine remembers this many of those that it has waited for longest, and an account names fewer.
const AWAITED_KEPT: usize = 16;
pub(super) const NAMED_MAX: usize = 3;
/// An account has the series of this many machines, in this many columns.
const SERIES_MAX: usize = 48;
const COLUMNS_MAX: u64 = 120;

/// For whom a machine has waited and for how long, the longest first.
pub type Waits = Vec<(MachineName, u64)>;

#[derive(Default)]
pub struct Machines {
    all: BTreeMap<MachineName, Machine>,
    /// The number of the second that is being counted.
    second: u64,
}

#[derive(Default)]
pub struct Machine {
    pub total: Usage,
    /// The part of that in which the job was neither recovering nor paused for a save.
    pub stepping: Usage,
    /// As of its latest sample.
    pub partitions: u64,
    pub sickness: Sickness,
    /// The seconds that are over, by their numbers.
    series: VecDeque<(u64, Usage)>,
    pub waited_for: Waits,
    open: Usage,
    open_awaited: Waits,
}

impl Machine {
    /// Its usage in these seconds. It costs time for each second since the first of them.
    pub fn during(&self, seconds: RangeInclusive<u64>) -> Usage {
        let mut sum = Usage::default();
        let recent = self.series.iter().rev().take_while(|it| it.0 >= *seconds.start());
        recent.filter(|it| it.0 <= *seconds.end()).for_each(|it| sum += it.1);
        sum
    }
}

fn add_wait(waits: &mut Waits, (name, us): (MachineName, u64)) {
    let before = waits.extract_if(.., |it| it.0 == name).next().map_or(0, |it| it.1);
    waits.push((name, before.saturating_add(us)));
    waits.sort_by_key(|it| Reverse(it.1));
    waits.truncate(AWAITED_KEPT);
}

impl Machines {
    pub fn all(&self) -> &BTreeMap<MachineName, Machine> {
        &self.all
    }

    /// Takes one worker's sample. `awaited` divides some of its waiting among machines.
    pub fn add(&mut self, name: &MachineName, partitions: u64, usage: Usage, awaited: Waits) {
        awaited.iter().for_each(|(other, _)| _ = self.all.entry(other.clone()).or_default());
        let machine = self.all.entry(name.clone()).or_default();
        awaited.into_iter().for_each(|wait| add_wait(&mut machine.open_awaited, wait));
        machine.open += usage;
        machine.partitions = partitions;
    }

    /// Ends the second that is being counted, unless it is `second` or a later one.
    pub fn advance_to(&mut self, second: u64, is_stepping: bool, is_saving: bool) {
        if second <= self.second {
            return;
        }
        let caused = trace(&self.take_waits());
        let held_us: u64 = self.all.values().map(|it| it.open.held_us).sum();
        for (machine, caused_us) in self.all.values_mut().zip(caused) {
            let usage = Usage { caused_us: caused_us as u64, ..take(&mut machine.open) };
            machine.total += usage;
            let has_work = machine.partitions > 0;
            let caused = (is_stepping && has_work).then(|| caused_us / held_us as f64);
            if usage.held_us > 0 {
                machine.sickness.add(usage.share(usage.stolen_us), has_work || is_saving, caused);
            }
            machine.stepping += if is_stepping { usage } else { Usage::default() };
            machine.series.extend((usage != Usage::default()).then_some((self.second, usage)));
            while machine.series.pop_front_if(|it| it.0 + SERIES_SECONDS < second).is_some() {}
            machine.series.shrink_to(2 * machine.series.len());
        }
        self.second = second;
    }

    /// Who waited for whom in the open second. A wait for the whole job is taken to be for the
    /// machine that waited least, if that waited less than the waiter.
    fn take_waits(&mut self) -> Vec<Waiter> {
        let names = Vec::from_iter(self.all.keys().cloned());
        let total_us = |name: &MachineName, machine: &Machine| {
            let own = machine.open_awaited.iter().find(|it| it.0 == *name);
            machine.open.waiting_us.saturating_sub(own.map_or(0, |it| it.1))
        };
        let heard = self.all.iter().filter(|it| it.1.open.held_us > 0);
        let shares = heard.map(|(name, it)| (name.clone(), it.open.share(total_us(name, it))));
        let (least, least_share) = shares.min_by(|a, b| a.1.total_cmp(&b.1)).unwrap_or_default();
        Vec::from_iter(self.all.iter_mut().map(|(name, machine)| {
            let total_us = total_us(name, machine);
            let (share, mut waits) =
                (machine.open.share(total_us), take(&mut machine.open_awaited));
            let rest_us =
                waits.iter().fold(machine.open.waiting_us, |us, it| us.saturating_sub(it.1));
            waits.extend((share > least_share).then(|| (least.clone(), rest_us)));
            waits.iter().for_each(|wait| add_wait(&mut machine.waited_for, wait.clone()));
            let others = waits.iter().filter(|it| it.0 != *name);
            let awaited = others.map(|it| (names.partition_point(|name| *name < it.0), it.1));
            Waiter { share, total_us: total_us as f64, awaited: awaited.collect() }
        }))
    }

    /// All the machines, the sickest first.
    pub fn describe(&self) -> Vec<MachineAccount> {
        let mut ranked = Vec::from_iter(&self.all);
        ranked.sort_by_key(|(_, machine)| Reverse(machine.total.caused_us));
        let seconds = self.second.min(SERIES_SECONDS);
        let (first, columns) = (self.second - seconds, seconds.min(COLUMNS_MAX));
        let describe = |(place, (name, machine)): (usize, (&MachineName, &Machine))| {
            let mut series =
                vec![Usage::default(); usize::from(place < SERIES_MAX) * columns as usize];
            for &(second, usage) in machine.series.iter().take_while(|_| place < SERIES_MAX) {
                series[((second - first) * columns / seconds) as usize] += usage;
            }
            let waited_for = machine
                .waited_for
                .iter()
                .filter(|it| it.1 > machine.total.held_us / 100)
                .take(NAMED_MAX);
            let waited_for = waited_for.cloned().collect();
            MachineAccount { name: name.clone(), usage: machine.total, waited_for, series }
        };
        ranked.into_iter().enumerate().map(describe).collect()
    }
}
