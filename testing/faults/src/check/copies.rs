//! Compares a job's events with the disks.

use std::collections::{BTreeMap, BTreeSet};

use stencil_checker::{Copies, JobFact};
use stencil_client::model::{FieldId, Iteration};
use stencil_client::protocol::status::{Event, EventKind};
use stencil_client::protocol::{CheckpointId, JobId, MachineName};

use super::faults::Faults;
use super::machines::{Machines, Stay};
use crate::disks::Pack;

/// How long a leader may go on counting the copies of a machine that has died.
const NOTICE_US: u64 = 6_000_000;
/// How long a copy that the test destroyed goes on counting. By then it must have been rebuilt.
const REBUILD_US: u64 = 30_000_000;

pub(super) struct Evidence<'a> {
    pub machines: &'a Machines,
    pub faults: &'a Faults,
    /// The nodes that a leader listed, from each time on.
    pub connected: Vec<(u64, &'a BTreeSet<MachineName>)>,
    pub skew_us: u64,
    /// How many packs had three copies only if an unwatched machine held one.
    pub trusted: u64,
}

impl Evidence<'_> {
    /// What the disks say about each checkpoint in `events`, which are in order. A field that a
    /// checkpoint leaves out still needs its copies, unless the reference run found it `dead` there.
    pub fn testify(
        &mut self,
        job: JobId,
        dead: &BTreeSet<(Iteration, FieldId)>,
        events: &[Event],
    ) -> Vec<JobFact> {
        let (mut facts, mut fields) = (Vec::new(), BTreeMap::<u32, Vec<Pack>>::new());
        for event in events {
            let at = event.time_ms * 1000;
            match event.kind {
                EventKind::CheckpointSaved { checkpoint, bytes, ref left_out, .. } => {
                    let written = self.written(job, checkpoint);
                    let dead = left_out.iter().filter(|it| dead.contains(&(event.iteration, **it)));
                    let dead = dead.map(|field| &field.0);
                    let replaced = written.keys().chain(dead).filter_map(|it| fields.remove(it));
                    facts.extend(replaced.flatten().map(|pack| self.kept(pack, at)));
                    fields.extend(written);
                    // If it has bytes it has a pack, even if no disk was ever seen to hold one.
                    let unseen = Pack { job: job.0, checkpoint: checkpoint.0, shard: 0, field: 0 };
                    let unseen = (bytes > 0 && fields.is_empty()).then_some(&unseen);
                    let packs = fields.values().flatten().chain(unseen);
                    let copies: Copies =
                        packs.map(|&pack| (pack.to_string(), self.holders(pack, at))).collect();
                    facts.push(JobFact::Acknowledged(checkpoint, copies));
                }
                EventKind::Finished | EventKind::Failed { .. } => {
                    let packs = std::mem::take(&mut fields).into_values().flatten();
                    facts.extend(packs.map(|pack| self.kept(pack, at)));
                }
                _ => {}
            }
        }
        facts
    }

    /// By field. Each has its own number of shards, but all have the same partitions. So one with fewer
    /// partitions than another has a further pack, which no disk was seen to hold.
    fn written(&self, job: JobId, checkpoint: CheckpointId) -> BTreeMap<u32, Vec<Pack>> {
        let pack = |shard, field| Pack { job: job.0, checkpoint: checkpoint.0, shard, field };
        let mut fields = BTreeMap::<u32, Vec<Pack>>::new();
        for (seen, _) in self.machines.stays.range(pack(0, 0)..=pack(u32::MAX, u32::MAX)) {
            let packs = fields.entry(seen.field).or_default();
            packs.extend((packs.len() as u32..=seen.shard).map(|shard| pack(shard, seen.field)));
        }
        let count = |pack: &Pack| self.machines.partitions.get(pack);
        let most = fields.values().map(|packs| packs.iter().filter_map(count).sum::<u32>()).max();
        for (&field, packs) in &mut fields {
            let total: Option<u32> = packs.iter().map(count).sum();
            if total.is_some() && total < most {
                packs.push(pack(packs.len() as u32, field));
            }
        }
        // The other fields of a bundle are in the packs that bear its first field's name.
        for packs in fields.clone().into_values() {
            let bundled = packs.iter().filter_map(|it| self.machines.fields.get(it)).flatten();
            fields.extend(bundled.map(|&field| (field, packs.clone())));
        }
        fields
    }

    fn stays(&self, pack: Pack) -> impl Iterator<Item = &Stay> {
        self.machines.stays.get(&pack).into_iter().flatten()
    }

    fn was_damaged(&self, stay: &Stay) -> bool {
        stay.lost_us.as_ref().is_some_and(|lost| {
            self.faults.damaged(&stay.machine, *lost.start(), lost.end() + self.skew_us)
        })
    }

    fn holders(&mut self, pack: Pack, at: u64) -> BTreeSet<MachineName> {
        let counts = |stay: &&Stay| {
            let is_there = match &stay.lost_us {
                Some(lost) if self.was_damaged(stay) => lost.end() + REBUILD_US >= at,
                Some(lost) => lost.end() + self.skew_us >= at,
                // A destroyed machine's log just stops.
                None => !self.faults.damaged(
                    &stay.machine,
                    stay.watched_us,
                    at.saturating_sub(REBUILD_US),
                ),
            };
            stay.from_us <= at + self.skew_us && is_there
        };
        let seen = self.stays(pack).filter(counts);
        let mut holders: BTreeSet<_> = seen.map(|stay| MachineName(stay.machine.clone())).collect();
        if holders.len() < 3 {
            holders.extend(self.unwatched(at));
            self.trusted += u64::from(holders.len() >= 3);
        }
        holders
    }

    /// How many packs got a new copy after the test had destroyed one.
    pub fn rebuilt(&self, job: JobId) -> u64 {
        let was_rebuilt = |stays: &[Stay]| {
            let mut lost = stays.iter().filter(|stay| self.was_damaged(stay));
            lost.any(|lost| stays.iter().any(|new| new.from_us > lost.watched_us))
        };
        let first = |job| Pack { job, checkpoint: 0, shard: 0, field: 0 };
        let packs = self.machines.stays.range(first(job.0)..first(job.0 + 1));
        packs.filter(|(_, stays)| was_rebuilt(stays)).count() as u64
    }

    /// The machines that may have been up at this time, and whose logs do not cover it.
    fn unwatched(&self, at: u64) -> impl Iterator<Item = MachineName> {
        let first = self.connected.partition_point(|(from, _)| from + NOTICE_US < at);
        let lists = self.connected[first.saturating_sub(1)..].iter();
        let lists = lists.take_while(move |(from, _)| *from < at + NOTICE_US);
        let is_watched = move |name: &MachineName| self.machines.was_watched(&name.0, at);
        lists.flat_map(|(_, names)| *names).filter(move |name| !is_watched(name)).cloned()
    }

    /// The pack was needed until this time.
    fn kept(&self, pack: Pack, until_us: u64) -> JobFact {
        let is_early = |stay: &&Stay| {
            stay.lost_us.as_ref().is_some_and(|lost| lost.end() + self.skew_us < until_us)
                && !self.was_damaged(stay)
        };
        let early = self.stays(pack).filter(is_early).map(|stay| MachineName(stay.machine.clone()));
        JobFact::Released(pack.to_string(), early.collect())
    }
}
