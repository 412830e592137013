//! What each machine held and when, from its log.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::path::Path;

use anyhow::Result;
use stencil_client::protocol::{MachineName, WorkerName};

use super::calendar::Calendar;
use crate::disks::{Pack, Sighting};
use crate::log;

/// One copy's time on one machine. The ends err on the long side.
pub(super) struct Stay {
    pub machine: String,
    pub from_us: u64,
    /// When it was last known to be there, and when it was first known to be gone.
    pub lost_us: Option<RangeInclusive<u64>>,
    /// When it was last known to be there, even if it was never seen to go.
    pub watched_us: u64,
}

#[derive(Default)]
pub(super) struct Machines {
    pub stays: BTreeMap<Pack, Vec<Stay>>,
    /// How many partitions each pack has, if any copy was read.
    pub partitions: BTreeMap<Pack, u32>,
    /// Likewise, its fields.
    pub fields: BTreeMap<Pack, BTreeSet<u32>>,
    /// The times that each machine's log covers.
    pub watched: BTreeMap<String, Vec<RangeInclusive<u64>>>,
    pub unsound: Vec<(String, Pack, RangeInclusive<u64>)>,
    pub printed: BTreeSet<(WorkerName, String)>,
    pub glimpsed: u64,
}

/// The reading of one log.
#[derive(Default)]
struct Reading {
    machine: String,
    watched_us: u64,
    /// Since when it has held each.
    held: BTreeMap<Pack, u64>,
    /// Those held before a gap in the log, and not yet seen after it.
    doubted: BTreeSet<Pack>,
}

impl Machines {
    pub fn add_file(&mut self, path: &Path, calendar: Calendar) -> Result<()> {
        let mut reading = Reading::default();
        for (at, mut sighting) in log::read(path)? {
            if let Sighting::Watched(at) | Sighting::Sound(_, at) | Sighting::Glimpsed(_, at) =
                &mut sighting
            {
                *at = calendar.correct(*at);
            }
            self.add(&mut reading, calendar.correct(at), sighting);
        }
        for (pack, from_us) in reading.held {
            let (machine, watched_us) = (reading.machine.clone(), reading.watched_us);
            let stay = Stay { machine, from_us, lost_us: None, watched_us };
            self.stays.entry(pack).or_default().push(stay);
        }
        Ok(())
    }

    pub fn was_watched(&self, machine: &str, at_us: u64) -> bool {
        self.watched.get(machine).is_some_and(|all| all.iter().any(|time| time.contains(&at_us)))
    }

    fn add(&mut self, reading: &mut Reading, at: u64, sighting: Sighting) {
        match sighting {
            Sighting::Began(machine) => {
                self.watched.entry(machine.clone()).or_default().push(at..=at);
                (reading.machine, reading.doubted) =
                    (machine, reading.held.keys().copied().collect());
            }
            Sighting::Watched(until) => {
                for pack in std::mem::take(&mut reading.doubted) {
                    self.lose(reading, pack, at);
                }
                reading.watched_us = until;
                if let Some(time) =
                    self.watched.get_mut(&reading.machine).and_then(|t| t.last_mut())
                {
                    *time = *time.start()..=until;
                }
            }
            Sighting::Sound(pack, from_us) | Sighting::Glimpsed(pack, from_us) => {
                self.glimpsed += u64::from(matches!(sighting, Sighting::Glimpsed(..)));
                reading.held.entry(pack).or_insert(from_us);
                reading.doubted.remove(&pack);
            }
            Sighting::Unsound(pack) => {
                self.unsound.push((reading.machine.clone(), pack, reading.watched_us..=at));
                self.lose(reading, pack, at);
            }
            Sighting::Bundles(pack, ref fields) => _ = self.fields.insert(pack, fields.clone()),
            Sighting::Holds(pack, count) => _ = self.partitions.insert(pack, count),
            Sighting::Gone(pack) => self.lose(reading, pack, at),
            Sighting::Printed(index, line) => {
                let machine = MachineName(reading.machine.clone());
                self.printed.insert((WorkerName { machine, index }, line));
            }
        }
    }

    fn lose(&mut self, reading: &mut Reading, pack: Pack, at: u64) {
        if let Some(from_us) = reading.held.remove(&pack) {
            let (machine, lost_us) = (reading.machine.clone(), Some(reading.watched_us..=at));
            let stay = Stay { machine, from_us, lost_us, watched_us: reading.watched_us };
            self.stays.entry(pack).or_default().push(stay);
        }
    }
}
