//! Disks that forget, rot or fill up.

use rustix::process::Signal;
use stencil_checker::JobFact;
use stencil_client::protocol::MachineName;
use stencil_client::protocol::status::EventKind;
use stencil_faults::disks::Pack;
use stencil_faults::lab::{Shape, eventually};

use crate::audit::{Audit, LONG_JOB_ONLY};

fn long_job_on_five() -> Audit {
    Audit::saved(Shape::new(5, 1), &format!("{LONG_JOB_ONLY} --long-workers 4"))
}

/// Waits until the disks of the machines that are up have three sound copies of each pack.
fn await_rebuilt(audit: &Audit, packs: &[Pack]) {
    let copies = eventually("lost copies are rebuilt", || {
        let copies = packs.iter().map(|&pack| {
            let up = audit.holders(pack).into_iter().filter(|host| !audit.pids(host).is_empty());
            let up: Vec<_> = up.map(|machine| MachineName(machine.into())).collect();
            (up.len() >= 3).then(|| (pack.to_string(), up.into_iter().collect()))
        });
        copies.collect()
    });
    audit.about(audit.recording.long_job(), JobFact::Rebuilt(copies));
}

pub fn nodes_come_back_empty_or_old() {
    let audit = Audit::usual();
    let machine = audit.rank(0).machine.0;
    audit.roll_back(|| {
        audit.kill(&[&machine]);
        audit.back_up(&machine);
        audit.wipe(&machine);
        audit.restart(&machine);
    });
    audit.await_checkpoint();
    audit.await_whole();
    audit.kill(&[&machine]);
    audit.restore(&machine);
    audit.restart(&machine);
    audit.lose_rank(2);
    audit.await_checkpoint();
    audit.conclude();
}

/// The job stands still, so no later checkpoint can hide a loss, and nobody reads the copies.
pub fn corrupt_and_deleted_copies_are_rebuilt() {
    let audit = long_job_on_five();
    let packs = audit.hold_still();
    audit.corrupt("m0", &packs, 9);
    audit.delete("m1", &packs);
    await_rebuilt(&audit, &packs);
    audit.kill(&["m4"]);
    await_rebuilt(&audit, &packs);
    audit.recording.hold(false);
    audit.lose_rank(0);
    audit.await_checkpoint();
    audit.conclude();
}

/// Two copies of every pack are bad when every worker needs one.
pub fn corrupt_copies_are_never_loaded() {
    let audit = long_job_on_five();
    // The last byte of the data, and then a checksum.
    for (round, place) in [8, 0].into_iter().enumerate() {
        let packs = audit.hold_still();
        await_rebuilt(&audit, &packs);
        let worker = audit.rank(round);
        let holders: Vec<_> = packs.iter().map(|&pack| (pack, audit.holders(pack))).collect();
        audit.roll_back(|| {
            for machine in &audit.machines {
                let is_spared = |holders: &[&str]| holders[round] == machine;
                let doomed = holders.iter().filter(|(_, holders)| !is_spared(holders));
                audit.corrupt(machine, &doomed.map(|(pack, _)| *pack).collect::<Vec<_>>(), place);
            }
            audit.signal_worker(&worker, Signal::KILL);
        });
        audit.recording.hold(false);
        audit.await_checkpoint();
    }
    audit.conclude();
}

pub fn two_holders_are_destroyed_at_the_acknowledgement() {
    let audit = Audit::saved(Shape::new(6, 2), "--long-workers 5");
    let job = audit.long().id.0;
    let holders = eventually("a checkpoint is caught", || {
        let saved = audit.await_acknowledgement();
        let pack = audit.packs(job).into_iter().find(|pack| pack.checkpoint == saved)?;
        Some(audit.holders(pack)).filter(|holders| holders.len() >= 3)
    });
    audit.kill(&holders[..2]);
    holders[..2].iter().for_each(|machine| audit.wipe(machine));
    audit.lose_rank(0);
    audit.await_checkpoint();
    holders[..2].iter().for_each(|machine| audit.restart(machine));
    audit.conclude();
}

/// With three machines there is no other place for the third copy.
pub fn a_full_disk_fails_the_checkpoint_and_keeps_the_one_before() {
    let audit = Audit::saved(Shape { small_disks: true, ..Shape::new(3, 3) }, "--long-workers 4");
    let is_loud = |event: &EventKind| matches!(event, EventKind::CheckpointFailed { reason } if reason.contains("m1") && reason.contains("disk is full"));
    std::thread::scope(|scope| {
        let test = scope.spawn(|| {
            eventually("a checkpoint fails", || audit.events().iter().any(is_loud).then_some(()));
            audit.await_progress();
            // Its node has to start it again with no room for anything.
            audit.roll_back(|| {
                audit.signal("the workers of m1", &audit.pids_with("m1", "worker"), Signal::KILL);
                audit.signal_worker(&audit.rank(0), Signal::KILL);
            });
            audit.await_progress();
            audit.await_whole();
            // And so has the node itself, which holds copies that may be needed.
            audit.kill(&["m1"]);
            audit.restart("m1");
            audit.await_whole();
            audit.await_progress();
        });
        while !test.is_finished() {
            audit.fill("m1");
            std::thread::sleep(std::time::Duration::from_millis(5));
        }
    });
    audit.unfill("m1");
    audit.await_checkpoint();
    audit.conclude();
}

/// It must stop rather than acknowledge what it cannot keep.
pub fn the_leaders_disk_fills_up() {
    let audit = Audit::saved(Shape { small_disks: true, ..Shape::new(5, 2) }, "--ocean-workers 0");
    let leader = audit.leader();
    eventually("the controller stops", || {
        audit.fill(&leader);
        audit.dead().contains(&leader).then_some(())
    });
    audit.kill(&[&leader]);
    audit.await_checkpoint();
    audit.unfill(&leader);
    audit.restart(&leader);
    audit.await_whole();
    audit.kill(&[&audit.leader()]);
    audit.await_checkpoint();
    audit.conclude();
}

/// The third machine has no worker, so the job runs on while it is paused.
pub fn two_copies_are_not_acknowledged_while_the_third_is_late() {
    let shape = Shape { stores: 1, ..Shape::new(2, 2) };
    let audit = Audit::saved(shape, &format!("{LONG_JOB_ONLY} --long-workers 4"));
    for seconds in [2, 8] {
        audit.signal("m2", &audit.pids("m2"), Signal::STOP);
        std::thread::sleep(std::time::Duration::from_secs(seconds));
        audit.await_progress();
        audit.signal("m2", &audit.pids("m2"), Signal::CONT);
        audit.await_checkpoint();
    }
    audit.conclude();
}
