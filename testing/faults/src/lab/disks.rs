//! What can be done to a lab's disks.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use super::Lab;
use super::sandbox::shell;
use crate::disks::{Pack, listed};

impl Lab {
    /// A host's data folder.
    pub fn data(&self, host: &str) -> PathBuf {
        self.disk(host).join("data")
    }

    /// Where a machine keeps its copy of a pack.
    pub fn copy_of(&self, pack: Pack, machine: &str) -> PathBuf {
        self.data(machine).join("checkpoints").join(pack.to_string())
    }

    /// The machines whose disks have a sound copy now.
    pub fn holders(&self, pack: Pack) -> Vec<&str> {
        let holds = |m: &&str| fs::read(self.copy_of(pack, m)).is_ok_and(|b| pack.is_sound(&b));
        self.machines.iter().map(String::as_str).filter(holds).collect()
    }

    /// The packs of one job that any disk has now, oldest checkpoint first.
    pub fn packs(&self, job: u64) -> Vec<Pack> {
        let all = self.machines.iter().flat_map(|machine| listed(&self.data(machine)));
        Vec::from_iter(
            all.filter(|pack| pack.job == job).collect::<std::collections::BTreeSet<_>>(),
        )
    }

    /// Empties the disk of a host that is down.
    pub fn wipe(&self, host: &str) {
        self.note(&format!("damage {host} by wiping it"));
        self.assert_no_crash(host);
        fs::remove_dir_all(self.data(host)).unwrap();
        fs::create_dir(self.data(host)).unwrap();
    }

    /// Cuts off the second half of a controller's log file.
    pub fn truncate_log(&self, host: &str) {
        self.note(&format!("damage {host} by truncating its log"));
        let file = File::options().write(true).open(self.data(host).join("log/log.redb")).unwrap();
        file.set_len(file.metadata().unwrap().len() / 2).unwrap();
    }

    /// Copies the disk of a host that is down or paused.
    pub fn back_up(&self, host: &str) {
        let disk = self.disk(host);
        shell(&format!("cd '{}'; rm -rf backup; cp -a data backup", disk.display()));
    }

    /// Gives a host that is down its backup.
    pub fn restore(&self, host: &str) {
        self.note(&format!("damage {host} by restoring an old disk"));
        self.assert_no_crash(host);
        let disk = self.disk(host);
        shell(&format!("cd '{}'; rm -rf data; cp -a backup copy; mv copy data", disk.display()));
    }

    /// Flips one bit in each of these copies that is there. `place` picks which.
    pub fn corrupt(&self, machine: &str, packs: &[Pack], place: u64) {
        self.await_sightings(machine, packs);
        self.note(&format!("damage {machine} by corrupting {} copies", packs.len()));
        for &pack in packs {
            let file = File::options().read(true).write(true).open(self.copy_of(pack, machine));
            let Ok(file) = file else { continue };
            let (length, mut byte) = (file.metadata().unwrap().len(), [0]);
            let offset = length - 1 - place % length;
            file.read_exact_at(&mut byte, offset).unwrap();
            file.write_all_at(&[byte[0] ^ 4], offset).unwrap();
        }
    }

    /// Deletes those of these copies that are there.
    pub fn delete(&self, machine: &str, packs: &[Pack]) {
        self.note(&format!("damage {machine} by deleting {} copies", packs.len()));
        packs.iter().for_each(|&pack| drop(fs::remove_file(self.copy_of(pack, machine))));
    }

    /// Takes all the room that there is now on a small disk.
    pub fn fill(&self, host: &str) {
        assert!(self.shape.small_disks);
        let path = self.disk(host).join("filler");
        if !path.exists() {
            self.note(&format!("fill the disk of {host}"));
        }
        let mut file = File::options().create(true).append(true).open(path).unwrap();
        while file.write_all(&[1; 1 << 16]).is_ok() {}
    }

    /// Gives the room back.
    pub fn unfill(&self, host: &str) {
        self.note(&format!("heal the full disk of {host}"));
        fs::remove_file(self.disk(host).join("filler")).unwrap();
    }

    /// Gives the machine's watcher time to read copies that have only just been written. If it first
    /// saw one after the damage, the check could not tell that it had ever been sound.
    fn await_sightings(&self, machine: &str, packs: &[Pack]) {
        let path = self.audit_folder().join(format!("disks-{machine}.jsonl"));
        // The watcher may be down or paused.
        for _ in 0..100 {
            let log = fs::read_to_string(&path).unwrap_or_default();
            if packs.iter().all(|pack| log.contains(&serde_json::to_string(pack).unwrap())) {
                return;
            }
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
    }

    pub(super) fn make_disk(&self, host: &str) {
        fs::create_dir_all(self.disk(host)).unwrap();
        if self.shape.small_disks {
            shell(&format!("mount -t tmpfs -o size=96m none '{}'", self.disk(host).display()));
        }
    }

    fn disk(&self, host: &str) -> PathBuf {
        self.folder.join(host)
    }
}
