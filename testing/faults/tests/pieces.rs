//! States that are large enough to be saved in pieces, on real processes.
//!
//! The driver itself does the harm, between two steps, so the job can neither end before it nor
//! outrun it.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use stencil_client::protocol::client::JobSpec;
use stencil_client::protocol::status::EventKind;
use stencil_client::{Job, job_spec};
use stencil_faults::disks::{Pack, listed};
use stencil_faults::lab::{Lab, Shape, eventually};
use stencil_workloads::{Burn, Ocean, Pace, Size, Workload};

const NAME: &str = "sea";
const WORKERS: u32 = 3;
const STEPS: u64 = 12;

/// Runs an ocean with some 20 MiB a worker on seven machines, and compares it with the reference.
/// `harm` is told each number of steps, once those are finished.
fn run(folder: &str, harm: impl Fn(&Lab, u64)) {
    let folder = Path::new(env!("CARGO_TARGET_TMPDIR")).join("pieces").join(folder);
    let shape = Shape { stores: 7 - WORKERS, ..Shape::new(WORKERS, 1) };
    let lab = Lab::start(env!("CARGO_BIN_EXE_stencil-lab").as_ref(), &folder, shape);
    let mut ocean = Ocean::new(Size { x: 6, y: 4 }, 1);
    ocean.state_mib = 4.0;
    let mut pace = Pace::default();
    (pace.task_us, pace.burn) = (0.0, Burn::Wait);
    let spec = JobSpec {
        workers: Some(WORKERS),
        checkpoint_every_ms: Some(300),
        balance: false,
        ..job_spec(NAME)
    };
    let (mut job, mut steps) = (lab.cluster.open(spec).unwrap(), 0..);
    let digest = ocean.drive(&mut job, pace, STEPS, &mut |job| {
        job.wait()?;
        harm(&lab, steps.next().unwrap());
        Ok(true)
    });
    job.finish().unwrap();
    let mut kernels = Default::default();
    stencil_workloads::register(&mut kernels);
    let mut reference = Job::reference(Arc::new(kernels));
    let wanted = ocean.drive(&mut reference, pace, STEPS, &mut |_| Ok(true));
    assert_eq!(digest.unwrap(), wanted.unwrap());
    assert!(events(&lab).iter().any(|it| matches!(it, EventKind::Resumed { .. })));
    lab.hosts().for_each(|host| lab.assert_no_crash(host));
    drop(lab);
    std::fs::remove_dir_all(folder).unwrap();
}

fn events(lab: &Lab) -> Vec<EventKind> {
    lab.cluster.events(NAME, false).map(|event| event.unwrap().kind).collect()
}

/// Waits until all the job's work is saved, and returns the newest packs of each field.
fn await_saved(lab: &Lab) -> Vec<Pack> {
    let job = lab.await_job(NAME, "is all saved", |job| job.checkpoint == Some(job.iteration));
    let saved = events(lab).into_iter().filter_map(|event| match event {
        EventKind::CheckpointSaved { checkpoint, .. } => Some(checkpoint.0),
        _ => None,
    });
    let saved = BTreeSet::from_iter(saved);
    let mut packs = lab.packs(job.id.0);
    packs.retain(|it| saved.contains(&it.checkpoint));
    let newest = BTreeMap::from_iter(packs.iter().map(|it| (it.field, it.checkpoint)));
    packs.retain(|it| newest[&it.field] == it.checkpoint);
    let shards = BTreeSet::from_iter(packs.iter().map(|it| it.shard));
    assert!(shards.len() > WORKERS as usize, "it was not saved in pieces: {packs:?}");
    packs
}

fn kill_every_worker(lab: &Lab) {
    let all = lab.machines.iter().flat_map(|machine| lab.pids_with(machine, "worker"));
    lab.signal("every worker", &Vec::from_iter(all), Signal::KILL);
}

#[test]
fn a_checkpoint_in_pieces_is_restored_after_two_holders_are_destroyed() {
    run("holders", |lab, steps| {
        if steps != 4 {
            return;
        }
        let packs = await_saved(lab);
        let holders = Vec::from_iter(packs.iter().map(|&pack| lab.holders(pack)));
        assert!(holders.iter().all(|it| it.len() >= 3), "{packs:?} are on {holders:?}");
        let doomed = &holders.last().unwrap()[..2];
        lab.kill(doomed);
        kill_every_worker(lab);
        for machine in doomed {
            lab.wipe(machine);
            lab.restart(machine);
        }
    });
}

#[test]
fn a_save_in_pieces_goes_round_a_paused_store_and_outlives_its_leader() {
    run("leader", |lab, steps| {
        if steps != 4 && steps != 8 {
            return;
        }
        let store = lab.pids("m6");
        if steps == 4 {
            await_saved(lab);
            return lab.signal("m6", &store, Signal::STOP);
        }
        let leader = lab.leader();
        lab.kill(&[&leader]);
        let packs = await_saved(lab);
        let paused = listed(&lab.data("m6"));
        for pack in packs.into_iter().filter(|it| !paused.contains(it)) {
            assert!(lab.holders(pack).len() >= 3, "{pack} is on {:?}", lab.holders(pack));
        }
        kill_every_worker(lab);
        lab.signal("m6", &store, Signal::CONT);
        lab.restart(&leader);
        eventually("m6 is back", || lab.cluster.status().ok().filter(|it| it.silent.is_empty()));
    });
}

/// Calls `cut` in five saves: at the first copy, after one, two and three quarters of them, and at the last.
/// On a busy host it may come later. Each rollback must go to the newest checkpoint that was acknowledged.
fn cut_at_each_stage(folder: &str, cut: impl Fn(&Lab, usize)) {
    let earlier = Cell::new((0, 0));
    run(folder, |lab, steps| {
        if steps % 2 == 1 {
            lab.await_whole();
            let packs = await_saved(lab);
            let newest = packs.iter().map(|it| it.checkpoint).max().unwrap();
            earlier.set((newest, 3 * packs.iter().filter(|it| it.checkpoint == newest).count()));
            let mut saved = Default::default();
            for event in lab.cluster.events(NAME, false).map(Result::unwrap) {
                match event.kind {
                    EventKind::CheckpointSaved { .. } => saved = event.iteration,
                    EventKind::Resumed { .. } => assert_eq!(event.iteration, saved),
                    _ => {}
                }
            }
        } else if (2..=10).contains(&steps) {
            let ((newest, copies), quarters) = (earlier.get(), steps as usize / 2 - 1);
            let all = || lab.machines.iter().flat_map(|it| listed(&lab.data(it)));
            // The next may have fewer packs, so the wait has an end.
            let end = Instant::now() + Duration::from_secs(5);
            while all().filter(|it| it.checkpoint > newest).count() < (copies * quarters / 4).max(1)
                && Instant::now() < end
            {
                std::thread::yield_now();
            }
            cut(lab, quarters);
        }
    });
}

#[test]
fn a_workers_machine_is_destroyed_at_each_stage_of_a_save() {
    cut_at_each_stage("destroyed", |lab, stage| {
        let machine = &lab.machines[stage % WORKERS as usize];
        lab.kill(&[machine]);
        lab.wipe(machine);
        lab.restart(machine);
    });
}

#[test]
fn every_host_loses_power_at_each_stage_of_a_save() {
    cut_at_each_stage("power", |lab, _| {
        lab.kill(&Vec::from_iter(lab.hosts()));
        lab.hosts().for_each(|host| lab.restart(host));
    });
}
