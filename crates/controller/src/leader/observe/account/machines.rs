//! What each of a job's machines has done, second by second, and whose waiting it has caused.
//!
//! A sample costs a look-up, and a second a few passes over the machines. Each machine takes at
//! most about 50 kB, and almost nothing once it has been gone for [`SERIES_SECONDS`].

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use stencil_protocol::MachineName;
use stencil_protocol::account::{MachineAccount, SERIES_SECONDS, Usage};

use super::blame::{Waiter, trace};

/// A machine remembers this many of those that it has waited for longest, and an account names fewer.
const AWAITED_KEPT: usize = 16;
pub(super) const NAMED_MAX: usize = 3;
/// An account has the series of this many machines, in this many columns.
const SERIES_MAX: usize = 48;
const COLUMNS_MAX: u64 = 120;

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
    pub partitions: usize,
    /// The seconds that are over, by their numbers.
    series: VecDeque<(u64, Usage)>,
    /// For whom it has waited, the longest first.
    pub waited_for: Vec<(MachineName, u64)>,
    open: Usage,
    open_awaited: BTreeMap<MachineName, u64>,
}

impl Machine {
    /// Its usage in these seconds. It costs time for each second since the first of them.
    pub fn during(&self, seconds: RangeInclusive<u64>) -> Usage {
        let mut sum = Usage::default();
        let recent = self.series.iter().rev().take_while(|it| it.0 >= *seconds.start());
        recent.filter(|it| it.0 <= *seconds.end()).for_each(|it| sum += it.1);
        sum
    }

    fn note_wait(&mut self, name: &MachineName, us: u64) {
        match self.waited_for.iter_mut().find(|it| it.0 == *name) {
            Some(known) => known.1 = known.1.saturating_add(us),
            None => self.waited_for.push((name.clone(), us)),
        }
        self.waited_for.sort_by_key(|it| Reverse(it.1));
        self.waited_for.truncate(AWAITED_KEPT);
    }
}

impl Machines {
    pub fn all(&self) -> &BTreeMap<MachineName, Machine> {
        &self.all
    }

    /// Takes one worker's sample. `awaited` divides some of its waiting among machines.
    pub fn add<'a>(
        &mut self,
        (name, partitions): (&MachineName, usize),
        usage: Usage,
        awaited: impl Iterator<Item = (&'a MachineName, u64)>,
    ) {
        for (other, us) in awaited {
            self.all.entry(other.clone()).or_default();
            let waits = &mut self.all.entry(name.clone()).or_default().open_awaited;
            let sum = waits.entry(other.clone()).or_default();
            *sum = sum.saturating_add(us);
        }
        let machine = self.all.entry(name.clone()).or_default();
        machine.open += usage;
        machine.partitions = partitions;
    }

    /// Ends the second that is being counted, unless it is `second` or a later one.
    pub fn advance_to(&mut self, second: u64, is_stepping: bool) {
        if second <= self.second {
            return;
        }
        let (names, waiters) = (Vec::from_iter(self.all.keys().cloned()), self.take_waits());
        for (index, (machine, caused_us)) in self.all.values_mut().zip(trace(&waiters)).enumerate()
        {
            let usage = Usage { caused_us: caused_us as u64, ..std::mem::take(&mut machine.open) };
            waiters[index].awaited.iter().for_each(|it| machine.note_wait(&names[it.0], it.1));
            machine.total += usage;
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
        let mut waiters = Vec::from_iter(self.all.iter_mut().map(|(name, machine)| {
            let mut awaited = std::mem::take(&mut machine.open_awaited);
            let Usage { held_us, waiting_us, .. } = machine.open;
            let own_us = awaited.remove(name).unwrap_or(0);
            machine.note_wait(name, own_us);
            let index = |name| names.partition_point(|it| *it < name);
            let awaited = awaited.into_iter().map(|it| (index(it.0), it.1));
            let total_us = waiting_us.saturating_sub(own_us) as f64;
            Waiter { share: total_us / held_us.max(1) as f64, total_us, awaited: awaited.collect() }
        }));
        let heard = self.all.values().enumerate().filter(|it| it.1.open.held_us > 0);
        let least = heard.map(|it| (it.0, waiters[it.0].share)).min_by(|a, b| a.1.total_cmp(&b.1));
        let (least, share) = least.unwrap_or_default();
        for waiter in waiters.iter_mut().filter(|waiter| waiter.share > share) {
            let named_us: f64 = waiter.awaited.iter().map(|it| it.1 as f64).sum();
            waiter.awaited.push((least, (waiter.total_us - named_us) as u64));
        }
        waiters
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
