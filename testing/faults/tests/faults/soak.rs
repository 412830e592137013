//! Random faults, several at once. A seed decides which and when, though not what they run into.
//!
//! `STENCIL_SOAK_SEED` and `STENCIL_SOAK_FAULTS` give other runs. With `STENCIL_SOAK_CONTROLLERS`,
//! `STENCIL_SOAK_MACHINES` and `STENCIL_SOAK_SHARED=1`, the first soak has another shape, and with
//! `STENCIL_SOAK_HEARTBEAT_MS` and `STENCIL_SOAK_FAILURE_MS`, other timeouts.

use std::thread::sleep;
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus as Random;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rustix::process::Signal;
use stencil_client::protocol::status::EventKind;
use stencil_faults::disks::listed;
use stencil_faults::lab::{Loss, Shape, eventually};

use crate::audit::Audit;

/// Only these ever lose data: two of three copies, and a minority of controllers.
const FORGETFUL: [&str; 3] = ["m0", "m3", "c1"];
/// The seed, and how many faults.
const USUAL: (u64, u64) = (1, 48);
const AT_ONCE: u64 = 3;
/// How many lone kills follow the random ones.
const DIRECTED: usize = 3;

pub fn three_controllers() {
    let machines = setting("STENCIL_SOAK_MACHINES", 7) as u32;
    let timeouts_ms =
        (setting("STENCIL_SOAK_HEARTBEAT_MS", 0), setting("STENCIL_SOAK_FAILURE_MS", 0));
    soak(Shape {
        timeouts_ms: Some(timeouts_ms).filter(|&given| given != (0, 0)),
        controllers: setting("STENCIL_SOAK_CONTROLLERS", 3) as u32,
        shares_machines: setting("STENCIL_SOAK_SHARED", 0) == 1,
        ..Shape::new(machines, 14_u32.div_ceil(machines))
    });
}

pub fn five_controllers() {
    soak(Shape { controllers: 5, ..Shape::new(7, 2) });
}

/// Many cores send on one link at once, while another reads its connection.
pub fn many_cores_on_loopback() {
    soak(Shape { cores: 6, loopback: true, ..Shape::new(7, 2) });
}

fn setting(name: &str, usual: u64) -> u64 {
    std::env::var(name).map_or(usual, |text| text.parse().expect("it is a number"))
}

fn seed_and_faults() -> (u64, u64) {
    (setting("STENCIL_SOAK_SEED", USUAL.0), setting("STENCIL_SOAK_FAULTS", USUAL.1))
}

fn soak(shape: Shape) {
    let (seed, faults) = seed_and_faults();
    let audit = Audit::saved(shape, &format!("--seed {seed}"));
    let hosts: Vec<_> = audit.hosts().map(Mutex::new).collect();
    std::thread::scope(|scope| {
        for lane in 0..AT_ONCE {
            let mut random =
                Random::seed_from_u64((seed * AT_ONCE + lane) * 8 + u64::from(shape.controllers));
            let (audit, hosts) = (&audit, &hosts);
            scope.spawn(move || {
                for _ in 0..faults / AT_ONCE {
                    sleep(Duration::from_millis(random.random_range(0..4000)));
                    strike(audit, &hosts.choose(&mut random).unwrap().lock(), &mut random);
                }
            });
        }
    });
    audit.note("calm");
    audit.await_whole();
    audit.await_checkpoint();
    eprintln!("seed {seed}");
    reach_the_rest(&audit);
    let can_cut = audit.can_cut();
    let counts = audit.conclude().counts;
    let saw = |what: &str| counts.keys().any(|counted| counted.starts_with(what));
    let mut wanted =
        vec!["first tasks after", "long jobs: patched, a user", "events: LeaderChanged"];
    // The seed alone decides these, and another may leave one out.
    if (seed, faults) == USUAL {
        wanted.extend(["faults: kill", "faults: restart", "faults: pause", "faults: damage"]);
        wanted.extend(can_cut.then_some("faults: cut"));
    }
    wanted.into_iter().for_each(|what| assert!(saw(what), "the soak had no `{what}`"));
}

/// Chance decides whom the faults hit. This does whatever they left out, which is seldom anything.
fn reach_the_rest(audit: &Audit) {
    if audit.long().attempt.0 == 0 {
        audit.lose_every_worker();
    }
    if !audit.events().iter().any(|event| matches!(event, EventKind::LeaderChanged { .. })) {
        let leader = audit.leader();
        audit.kill(&[&leader]);
        audit.await_checkpoint();
        audit.restart(&leader);
    }
    let is_move = |event: &EventKind| matches!(event, EventKind::Patched { reason, .. } if reason.starts_with("a user asked"));
    eventually("a move is made", || audit.events().iter().any(is_move).then_some(()));
    audit.await_whole();
    audit.await_checkpoint();
}

/// Does one fault to a host, and undoes it.
fn strike(audit: &Audit, host: &str, random: &mut Random) {
    let spell =
        Duration::from_millis(*[0, 50, 300, 1000, 2900, 3300, 5000].choose(random).unwrap());
    let (kind, choice) = (random.random_range(0..10), random.random::<u64>());
    let pids = audit.pids(host);
    let one = [pids[choice as usize % pids.len()]];
    let pause = |pids: &[u32]| {
        audit.signal(&format!("{pids:?} on {host}"), pids, Signal::STOP);
        sleep(spell);
        audit.signal(&format!("{pids:?} on {host}"), pids, Signal::CONT);
    };
    let outage = |meanwhile: &dyn Fn()| {
        audit.kill(&[host]);
        meanwhile();
        sleep(spell);
        audit.restart(host);
    };
    let (forgets, packs) = (FORGETFUL.contains(&host), Vec::from_iter(listed(&audit.data(host))));
    match kind {
        0 if forgets => outage(&|| audit.wipe(host)),
        1 if forgets => {
            outage(&|| audit.back_up(host));
            sleep(spell);
            outage(&|| audit.restore(host));
        }
        2 if forgets && !packs.is_empty() => audit.corrupt(host, &packs, choice),
        3 if forgets && !packs.is_empty() => audit.delete(host, &packs),
        0 | 1 => outage(&|| ()),
        2 | 3 if one != pids[..1] => {
            audit.signal(&format!("a child of {host}"), &one, Signal::KILL)
        }
        4 | 5 if kind == 4 || !audit.can_cut() => pause(&one),
        5.. if audit.can_cut() && kind < 9 => {
            let mut others = audit.others(&[host]);
            others.retain(|_| choice % 2 == 0 || random.random());
            let losses = [Loss::All, Loss::All, Loss::OneWay, Loss::Workers, Loss::WorkersOneWay];
            let loss = *losses.choose(random).unwrap();
            if !others.is_empty() {
                let cut = audit.cut(&others, &[host], loss);
                sleep(spell * 3 / 2);
                audit.heal(cut);
            }
        }
        _ => pause(&pids),
    }
}

/// Workers die all the time, some during a replay.
pub fn workers_die_all_the_time() {
    let (seed, faults) = seed_and_faults();
    let audit = Audit::saved(Shape::new(7, 2), &format!("--seed {seed}"));
    let mut random = Random::seed_from_u64(seed);
    for _ in 0..faults {
        sleep(Duration::from_millis(*[50, 200, 500, 1000, 1500].choose(&mut random).unwrap()));
        let host = audit.machines.choose(&mut random).unwrap();
        let choice = random.random_range(0..12);
        let worker = format!("{host}/{}", choice % 2);
        match choice {
            0 => strike(&audit, &audit.leader(), &mut random),
            1 | 2 => strike(&audit, host, &mut random),
            _ => audit.signal(&worker, &audit.pids_with(host, &worker), Signal::KILL),
        }
    }
    audit.await_whole();
    audit.await_checkpoint();
    eprintln!("seed {seed}");
    // The random faults may never strike where an input monitor sees the replay: ocean jobs have none.
    audit.recording.end_moves();
    for which in 0..DIRECTED {
        audit.await_checkpoint();
        let before = audit.long().attempt;
        audit.lose_rank(which);
        audit.await_whole();
        audit.await_checkpoint();
        assert_eq!(audit.long().attempt, before.next(), "{:?}", audit.events());
    }
    let counts = audit.conclude().counts;
    assert!(counts["long jobs: recovered"] > DIRECTED as u64, "no random fault led to a rollback");
    assert!(counts.contains_key("first tasks after a rollback"));
}
