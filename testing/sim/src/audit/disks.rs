//! Looks at the disks, to see where a checkpoint's copies really are.

use std::collections::{BTreeMap, BTreeSet};

use stencil_checker::Copies;
use stencil_checkpoint::{Disk, MemoryDisk, pack};
use stencil_model::FieldId;
use stencil_protocol::{CheckpointId, JobId, MachineName, PackId};

use super::Audit;
use crate::{Host, World};

#[derive(Default)]
pub(super) struct Packs {
    /// Every pack that a worker has made, and the fields in it.
    written: BTreeMap<PackId, BTreeSet<FieldId>>,
    /// For each field, the newest acknowledged checkpoint that wrote it.
    saved: BTreeMap<(JobId, FieldId), CheckpointId>,
    /// The checkpoints that jobs have rolled back to, or would have, since they last saved. The next may
    /// inherit from a provisional one.
    bases: BTreeSet<(JobId, CheckpointId)>,
    /// The machines on which a fault destroyed a sound copy.
    destroyed: BTreeMap<PackId, BTreeSet<MachineName>>,
}

impl Packs {
    pub fn acknowledge(&mut self, job: JobId, checkpoint: CheckpointId, left_out: &[FieldId]) {
        self.bases.insert((job, checkpoint));
        let sources = BTreeSet::from_iter(self.bases.extract_if(.., |it| it.0 == job));
        for (pack, fields) in &self.written {
            if sources.contains(&(pack.job, pack.checkpoint)) {
                self.saved.extend(fields.iter().map(|&field| ((job, field), pack.checkpoint)));
            }
        }
        // The caller checks against the driver's script that these are dead.
        self.saved.retain(|(of, field), _| *of != job || !left_out.contains(field));
    }

    /// Notes the checkpoint to which a job would now roll back. Any later ones have been abandoned.
    pub fn note_base(&mut self, job: JobId, checkpoint: CheckpointId) {
        self.bases.retain(|it| it.0 != job || it.1 <= checkpoint);
        self.bases.insert((job, checkpoint));
    }

    fn is_saved(&self, pack: &PackId) -> bool {
        let mut fields = self.written.get(pack).into_iter().flatten();
        fields.any(|&field| self.saved.get(&(pack.job, field)) == Some(&pack.checkpoint))
    }
}

impl Audit {
    pub fn note_shard<'a>(&mut self, packs: impl Iterator<Item = &'a (PackId, pack::Contents)>) {
        self.packs
            .written
            .extend(packs.map(|(id, all)| (*id, all.iter().map(|it| it.1).collect())));
    }
}

/// The packs that would be sound after the worst loss of power.
fn durable_packs(disk: &MemoryDisk) -> BTreeSet<PackId> {
    let disk = disk.durable_copy();
    let sound = |name: String| {
        let id = pack::parse_file_name(&name)?;
        pack::decode(id, &disk.contents(&name)?).is_ok().then_some(id)
    };
    disk.list().unwrap_or_default().into_iter().filter_map(sound).collect()
}

fn is_page(pack: &PackId, job: JobId) -> bool {
    pack.job == job && pack.checkpoint.0 >= 1 << 63
}

impl World {
    /// For each pack of a job's saved checkpoint, the machines that hold a sound and synced copy.
    pub fn holders(&self, job: JobId) -> BTreeMap<PackId, Vec<Host>> {
        let disks: Vec<_> =
            self.machines.iter().map(|(&host, m)| (host, durable_packs(&m.disk))).collect();
        let holders =
            |pack| disks.iter().filter(|(_, all)| all.contains(pack)).map(|d| d.0).collect();
        let packs = &self.audit.packs;
        let saved = packs.written.keys().filter(|pack| pack.job == job && packs.is_saved(pack));
        saved.map(|pack| (*pack, holders(pack))).collect()
    }

    /// The same for the checker, with or without the copies that faults destroyed.
    pub(crate) fn copies(&self, job: JobId, with_destroyed: bool) -> Copies {
        let machines = |(pack, hosts): (PackId, Vec<Host>)| {
            let destroyed = self.audit.packs.destroyed.get(&pack).filter(|_| with_destroyed);
            let present = hosts.into_iter().map(Host::machine_name);
            (
                pack::file_name(pack),
                present.chain(destroyed.into_iter().flatten().cloned()).collect(),
            )
        };
        self.holders(job).into_iter().map(machines).collect()
    }

    /// The same for the pages of a job's record that some disk still lists. Deletions are not synced.
    pub(crate) fn page_copies(&self, job: JobId) -> Copies {
        let listed = self.machines.values().flat_map(|it| it.disk.list().unwrap_or_default());
        let (listed, mut copies) = (BTreeSet::from_iter(listed), Copies::new());
        for (host, machine) in &self.machines {
            for page in durable_packs(&machine.disk).into_iter().filter(|it| is_page(it, job)) {
                copies.entry(pack::file_name(page)).or_default().insert(host.machine_name());
            }
        }
        copies.retain(|name, _| listed.contains(name));
        copies
    }

    /// The machines that held the packs of which faults have destroyed every copy.
    pub(crate) fn last_holders(&self, job: JobId) -> BTreeSet<MachineName> {
        let gone = self.holders(job).into_iter().filter(|(_, hosts)| hosts.is_empty());
        let destroyed = gone.filter_map(|(pack, _)| self.audit.packs.destroyed.get(&pack));
        destroyed.filter(|machines| machines.len() >= 3).flatten().cloned().collect()
    }

    /// Whether faults have destroyed every copy of this page of a job's record, on three machines or
    /// more.
    pub(crate) fn is_page_destroyed(&self, job: JobId, number: u64) -> bool {
        let is_held =
            |page| self.machines.values().any(|it| durable_packs(&it.disk).contains(page));
        self.audit.packs.destroyed.iter().any(|(pack, machines)| {
            let is_it = is_page(pack, job) && u64::from(pack.field.0) == number;
            is_it && machines.len() >= 3 && !is_held(pack)
        })
    }

    /// Lets a fault change a disk, and notes which copies that destroys.
    pub(crate) fn damage_disk(&mut self, host: Host, damage: impl FnOnce(&mut MemoryDisk)) {
        let disk = &mut self.machine(host).disk;
        let before = durable_packs(disk);
        damage(disk);
        for &pack in before.difference(&durable_packs(disk)) {
            self.audit.packs.destroyed.entry(pack).or_default().insert(host.machine_name());
        }
    }

    pub(crate) fn audit_deletion(&mut self, packs: &[PackId]) {
        let is_needed =
            |pack: &&PackId| self.audit.packs.is_saved(pack) && self.audit.is_live(pack.job);
        if let Some(pack) = packs.iter().find(is_needed) {
            self.complain(format!("a node was told to delete {pack:?}, which is saved"));
        }
    }
}
