//! Where to read the saved checkpoint from.

use std::collections::{BTreeMap, BTreeSet};

use stencil_model::{FieldId, PartitionId};
use stencil_protocol::worker::PackRead;
use stencil_protocol::{MachineName, PackId};

use super::Inventory;
use crate::Manifest;
use crate::copysets::place;

/// A pack is read in at most so many streams, and in one for each so many bytes.
const STREAMS_MAX: usize = 4;
const STREAM_BYTES_MIN: u64 = 64 << 20;

/// How many partitions of each field a machine has been chosen to send to others. Those under no
/// field are a handicap, which counts for all.
type Queues<'a> = BTreeMap<(&'a MachineName, Option<FieldId>), usize>;

impl Inventory {
    /// What a worker on `reader` must read to restore these partitions, or else the machines to
    /// wait for. With no saved checkpoint there is nothing to read.
    pub fn plan_restore(
        &self,
        manifest: &Manifest,
        reader: &MachineName,
        partitions: &[PartitionId],
    ) -> Result<Vec<PackRead>, Vec<MachineName>> {
        let (reads, lost) = self.plan_reads(manifest, reader, partitions, &mut Queues::new());
        lost.is_empty().then_some(reads).ok_or_else(|| self.needed_for(manifest, lost.into_iter()))
    }

    /// The same for one of many readers, which share the holders evenly if they share `queues`. It gives
    /// the reads that are possible, and the packs that no machine has.
    pub fn plan_reads<'a>(
        &'a self,
        manifest: &Manifest,
        reader: &MachineName,
        partitions: &[PartitionId],
        queues: &mut Queues<'a>,
    ) -> (Vec<PackRead>, Vec<PackId>) {
        let mut wanted = BTreeMap::<PackId, Vec<PartitionId>>::new();
        for (&field, &checkpoint) in manifest.sources() {
            let cut = manifest.cut(checkpoint, field);
            for &partition in partitions {
                // A partition that the cut lacks was added later, and starts with no data.
                if let Some(shard) = cut.shard_of(partition) {
                    let pack = PackId { job: manifest.job(), checkpoint, shard, field };
                    wanted.entry(pack).or_default().push(partition);
                }
            }
        }
        let lost = wanted.extract_if(.., |&pack, _| self.copies.get(pack).is_none());
        let lost = lost.map(|it| it.0).collect();
        (wanted.iter().flat_map(|(&pack, it)| self.reads(pack, it, reader, queues)).collect(), lost)
    }

    /// The machines that may hold packs of the saved checkpoint which no connected machine has.
    /// Empty only if all of it can be read.
    pub fn needed(&self, manifest: &Manifest) -> Vec<MachineName> {
        self.needed_for(manifest, manifest.saved_packs())
    }

    /// Whether every part of the saved checkpoint is within reach. If not, a rollback would wait,
    /// perhaps for ever, so no mere suspicion may cause one. It costs O(packs).
    pub fn can_restore(&self, manifest: &Manifest) -> bool {
        self.needed(manifest).is_empty()
    }

    pub(crate) fn needed_for(
        &self,
        manifest: &Manifest,
        packs: impl Iterator<Item = PackId>,
    ) -> Vec<MachineName> {
        let missing: BTreeSet<_> = packs.filter(|&pack| self.copies.get(pack).is_none()).collect();
        let mut known: BTreeSet<_> = missing.iter().flat_map(|&p| manifest.holders(p)).collect();
        let seen_to_leave: BTreeSet<_> = self.copies.away_with(&missing).collect();
        known.extend(&seen_to_leave);
        // A machine that is here without the pack is no help. But the manifest also lists machines
        // that were only meant to get a copy, so being absent does not prove that one is better.
        if !seen_to_leave.is_empty() {
            known.retain(|name| !self.machines.contains_key(name));
        }
        known.into_iter().cloned().collect()
    }

    /// Reads from the reader's own machine, or else a part from each holder at once. A large pack is
    /// read in several parts even from one holder, since one stream is limited by one core.
    fn reads<'a>(
        &'a self,
        pack: PackId,
        wanted: &[PartitionId],
        reader: &MachineName,
        queues: &mut Queues<'a>,
    ) -> Vec<PackRead> {
        let mut names: Vec<_> = self.holders(pack).collect();
        let streams = self.copies.get(pack).map_or(0, |entry| entry.bytes / STREAM_BYTES_MIN);
        let streams = (streams as usize).clamp(1, STREAMS_MAX);
        let parts = streams.next_multiple_of(if names.contains(&reader) { 1 } else { names.len() });
        let first = ((place(reader).0 >> 32) + u64::from(pack.field.0)) % names.len() as u64;
        names.rotate_left(first as usize);
        let read = |part: &[PartitionId]| {
            let queue = |name| [None, Some(pack.field)].map(|it| queues.get(&(name, it)).copied());
            let queue = |name| queue(name).into_iter().flatten().sum::<usize>();
            names.sort_by_key(|&name| (self.is_stalled(name), name != reader, queue(name)));
            let is_first_own = names[0] == reader;
            if !is_first_own {
                *queues.entry((names[0], Some(pack.field))).or_default() += part.len();
            }
            let holders = names.iter().map(|&name| self.machines[name].store).collect();
            PackRead { pack, partitions: part.to_vec(), holders, is_first_own }
        };
        wanted.chunks(wanted.len().div_ceil(parts)).map(read).collect()
    }
}
