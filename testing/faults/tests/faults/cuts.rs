//! Networks that lose packets without a word.

use std::time::{Duration, Instant};

use rustix::process::Signal;
use stencil_checker::{Fact, JobFact};
use stencil_client::protocol::WorkerName;
use stencil_client::protocol::status::JobState;
use stencil_faults::lab::{CLIENTS, Loss, Shape, eventually, on_host};
use stencil_faults::record::Recording;

use crate::audit::{Audit, LONG_JOB_ONLY, load};

pub fn a_machine_is_cut_off_both_ways_and_each_way() {
    let audit = Audit::usual();
    for (round, loss) in [Loss::All, Loss::OneWay, Loss::OneWay].into_iter().enumerate() {
        let machine = audit.rank(2 * round).machine.0;
        let mut sides = [vec![machine.as_str()], audit.others(&[&machine])];
        sides.rotate_left(round % 2);
        let cut = audit.roll_back(|| audit.cut(&sides[0], &sides[1], loss));
        audit.await_checkpoint();
        audit.heal(cut);
        audit.await_whole();
    }
    audit.conclude();
}

/// Everyone still reaches the controllers, and the job must go on before any cut is healed.
pub fn workers_cannot_reach_each_other() {
    let audit = Audit::saved(Shape::new(6, 1), &format!("{LONG_JOB_ONLY} --long-workers 4"));
    for loss in [Loss::WorkersOneWay, Loss::Workers] {
        let machine = audit.rank(1).machine.0;
        let cut = audit.roll_back(|| audit.cut(&[&machine], &audit.others(&[&machine]), loss));
        audit.await_checkpoint();
        audit.heal(cut);
    }
    let [a, b] = [0, 1].map(|which| audit.rank(which).machine.0);
    let cut = audit.cut(&[&a], &[&b], Loss::All);
    audit.await_checkpoint();
    audit.await_checkpoint();
    audit.heal(cut);
    audit.conclude();
}

/// A machine is on their side too. That client has a history of its own, in which nobody leads.
pub fn the_leader_is_isolated_with_its_client() {
    let audit = Audit::saved(Shape::new(6, 2), "--long-workers 4 --ocean-workers 0");
    let (leader, machine) = (audit.leader(), audit.rank(0).machine.0);
    let options = load("--seed 2 --long-workers 3 --spares 0 --ocean-workers 0 --short-workers 0");
    let start = || Recording::start(&audit.cluster_folder(), &audit.audit_folder(), options);
    let isolated = on_host(&leader, start).unwrap();
    audit.await_job(isolated.long_job(), "saves", |job| job.checkpoint.is_some());
    let side = [leader.as_str(), &machine];
    let cut = audit.cut(&side, &audit.others(&side), Loss::All);
    isolated.note(Fact::Leaderless(true));
    audit.await_checkpoint();
    std::thread::sleep(Duration::from_secs(3));
    isolated.note(Fact::Leaderless(false));
    audit.heal(cut);
    audit.await_whole();
    isolated.finish();
    let counts = audit.conclude().counts;
    assert!(counts.contains_key("requests: Refused") || counts.contains_key("requests: Unknown"));
}

/// It keeps its workers and clients while it loses its followers, in all the ways that it can.
pub fn the_leader_is_partly_cut_off() {
    let audit = Audit::usual();
    for round in 0..4 {
        let leader = audit.leader();
        let followers = audit.followers_of(&leader);
        let cut = match round {
            0 => audit.cut(&[&leader], &followers, Loss::All),
            1 => audit.cut(&[&leader], &followers, Loss::OneWay),
            2 => audit.cut(&followers, &[&leader], Loss::OneWay),
            _ => audit.cut(&[&leader], &followers[..1], Loss::All),
        };
        audit.await_checkpoint();
        audit.await_checkpoint();
        audit.heal(cut);
        audit.await_whole();
    }
    audit.conclude();
}

pub fn every_holder_is_cut_off_while_an_older_checkpoint_is_not() {
    let audit = Audit::saved(Shape::new(7, 1), &format!("{LONG_JOB_ONLY} --long-workers 3"));
    let read = |pack| (pack, std::fs::read(audit.copy_of(pack, audit.holders(pack)[0])).unwrap());
    let older: Vec<_> = audit.hold_still().into_iter().map(read).collect();
    audit.recording.hold(false);
    audit.await_checkpoint();
    let newest = *audit.hold_still().last().unwrap();
    let (holders, ranks) = (audit.holders(newest), audit.long().workers);
    let is_idle = |m: &&String| ranks.iter().all(|rank| rank.0.machine.0 != **m);
    let mut idle = audit.machines.iter().filter(is_idle);
    let keeper = idle.find(|machine| !holders.contains(&machine.as_str())).unwrap();
    audit.kill(&[keeper]);
    audit.note(&format!("damage {keeper} by giving it an older checkpoint"));
    for (pack, bytes) in older.iter().filter(|(pack, _)| audit.holders(*pack).is_empty()) {
        let arriving = audit.data(keeper).join("arriving");
        std::fs::write(&arriving, bytes).unwrap();
        std::fs::rename(arriving, audit.copy_of(*pack, keeper)).unwrap();
    }
    let cut = audit.cut(&holders, &audit.others(&holders), Loss::All);
    audit.restart(keeper);
    audit.recording.hold(false);

    let is_waiting = |state: &JobState| matches!(state, JobState::WaitingForMachines(_));
    let waiting = audit.await_long("waits", |job| is_waiting(&job.state));
    std::thread::sleep(Duration::from_secs(5));
    let later = audit.long();
    assert_eq!((later.attempt, later.checkpoint), (waiting.attempt, waiting.checkpoint));
    let JobState::WaitingForMachines(named) = later.state else { panic!("{later:?}") };
    assert_eq!(named.iter().map(|name| name.0.as_str()).collect::<Vec<_>>(), holders);
    let name = audit.recording.long_job();
    assert!(audit.cluster.why(name).unwrap().contains(holders[0]));
    audit.about(name, JobFact::Destroyed(named.iter().cloned().collect()));

    // Any one of them will do.
    let rest = audit.cut(&holders[1..], &audit.others(&holders[1..]), Loss::All);
    audit.roll_back(|| {
        // If no worker of the job stayed cut off, it could go on without reading the checkpoint.
        let is_on = |worker: &WorkerName, hosts: &[&str]| hosts.contains(&&*worker.machine.0);
        let mut workers = later.workers.iter().map(|(worker, _)| worker);
        if !workers.clone().any(|worker| is_on(worker, &holders[1..])) {
            let reachable = workers.find(|worker| !is_on(worker, &holders)).unwrap();
            audit.signal_worker(reachable, Signal::KILL);
        }
        audit.heal(cut);
    });
    audit.await_checkpoint();
    audit.heal(rest);
    audit.conclude();
}

/// Two controllers commit while the third lags. One of the two then forgets, and the other is cut
/// off. The rest are a majority that knows nothing of those commits.
pub fn a_controller_with_an_old_disk_does_not_outvote_the_truth() {
    let audit = Audit::usual();
    let leader = audit.leader();
    let followers = audit.followers_of(&leader);
    let [forgetful, lagging] = followers[..] else { unreachable!() };
    audit.kill(&[forgetful]);
    audit.back_up(forgetful);
    audit.restart(forgetful);
    audit.await_whole();
    let lag = audit.cut(&[lagging], &[&leader, forgetful], Loss::All);
    audit.await_checkpoint();
    let isolation = audit.cut(&[&leader], &followers, Loss::All);
    audit.kill(&[forgetful]);
    audit.note("leaderless");
    audit.restore(forgetful);
    audit.restart(forgetful);
    audit.heal(lag);
    std::thread::sleep(Duration::from_secs(8));
    audit.note("led");
    audit.heal(isolation);
    audit.await_checkpoint();
    audit.conclude();
}

/// Its node still talks to the leader, so three machines are up.
pub fn two_copies_are_not_acknowledged_while_the_third_store_is_out_of_reach() {
    let shape = Shape { stores: 1, ..Shape::new(2, 2) };
    let audit = Audit::saved(shape, &format!("{LONG_JOB_ONLY} --long-workers 4"));
    let (job, cut) = (audit.long().id.0, audit.cut(&["m2"], &["m0", "m1"], Loss::Stores));
    let newest = audit.packs(job).pop().unwrap().checkpoint;
    eventually("the other two have a later checkpoint, or the one in progress", || {
        std::thread::sleep(Duration::from_secs(2));
        let pack = audit.packs(job).pop().filter(|pack| pack.checkpoint >= newest)?;
        (audit.holders(pack) == ["m0", "m1"]).then_some(())
    });
    std::thread::sleep(Duration::from_secs(2));
    audit.await_progress();
    audit.heal(cut);
    audit.await_checkpoint();
    audit.conclude();
}

/// Its workers reach everything else, so only their restores fail. The job must go on without them.
pub fn a_worker_cannot_reach_the_stores_that_it_must_restore_from() {
    let audit = Audit::saved(Shape::new(6, 1), &format!("{LONG_JOB_ONLY} --long-workers 5"));
    let (ranks, lost) = (audit.long().workers, audit.rank(0).machine.0);
    let is_idle = |m: &&String| ranks.iter().all(|rank| rank.0.machine.0 != **m);
    let replacement = audit.machines.iter().find(is_idle).unwrap();
    let cut = audit.cut(&[replacement], &audit.others(&[replacement]), Loss::Stores);
    audit.roll_back(|| {
        audit.kill(&[replacement, &lost]);
        audit.wipe(replacement);
        audit.restart(replacement);
    });
    audit.await_checkpoint();
    audit.heal(cut);
    audit.conclude();
}

/// It can open connections to the other controllers throughout, so Raft alone would keep it.
pub fn a_leader_that_cannot_be_reached_steps_down() {
    let audit = Audit::usual();
    let machines: Vec<_> = audit.machines.iter().map(String::as_str).collect();
    for round in 0..4 {
        let leader = audit.leader();
        let cut = match round {
            0 => audit.cut(&audit.others(&[&leader]), &[&leader], Loss::ToControllers),
            1 => audit.cut(&audit.others(&[&leader]), &[&leader], Loss::NewConnections),
            2 => audit.cut(&machines, &[&leader], Loss::All),
            _ => audit.cut(&[CLIENTS], &[&leader], Loss::All),
        };
        let began = Instant::now();
        eventually("another controller leads", || (audit.leader() != leader).then_some(()));
        audit.note(&format!("another led after {:.1} s", began.elapsed().as_secs_f64()));
        audit.await_checkpoint();
        audit.heal(cut);
        audit.await_whole();
    }
    audit.conclude();
}
