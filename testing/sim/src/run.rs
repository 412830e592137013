//! One seed: a random cluster, random jobs, a storm, and then the calm in which all must finish.

use stencil_client::job_spec;
use stencil_model::Iteration;
use stencil_programs::{Call, Program};
use stencil_protocol::client::{JobSpec, Request};

use crate::faults::Storm;
use crate::{
    BRANCH_SEEDS, DEAD_FIELD_SEEDS, DEFAULT_POLICY_SEEDS, GHOST_ZONE_SEEDS, GRAY_SEEDS,
    LAYOUT_SEEDS, LONE_LOSS_SEEDS, MS, PIECE_SEEDS, Rates, Report, SECOND, Setup, World,
    ZONE_SEEDS,
};

/// One seed in this many has no faults, and only operators who shuffle the placement.
pub(crate) const FAULT_FREE_EVERY: u64 = 8;

/// One in this many has short tasks, so that the network and the log are what is slow; and one in
/// that many has enough workers for a deep reduction tree.
const HASTY_EVERY: u64 = 5;
const LARGE_EVERY: u64 = 97;

/// One in this many has leases that run out far too soon, so that recalls meet every other event.
const RECALLS_EVERY: u64 = 7;

/// How long a lasting fault is left in place, if the jobs need that long.
const SETTLED_MAX: crate::Micros = 200 * SECOND;

/// Runs one seed.
pub fn run(setup: Setup) -> Report {
    run_jobs(setup, None)
}

/// Runs one seed, with these calls in place of its random programs.
pub fn run_program(setup: Setup, calls: &[Call]) -> Report {
    run_jobs(setup, Some(calls))
}

fn run_jobs(mut setup: Setup, calls: Option<&[Call]>) -> Report {
    let has_faults = !setup.seed.is_multiple_of(FAULT_FREE_EVERY);
    let is_gray = setup.seed >= GRAY_SEEDS && has_faults;
    let haste = if setup.seed % HASTY_EVERY == 1 { 30 } else { 1 };
    if setup.seed % LARGE_EVERY == 1 || setup.relay_from.is_some() && setup.seed % 9 == 1 {
        (setup.machines, setup.workers_max) = (12, 6);
    }
    let is_in_pieces = PIECE_SEEDS.contains(&setup.seed);
    if is_in_pieces {
        setup.machines += (setup.seed % 3 * 2) as u32;
        setup.reported_state_bytes = Some(8 << (20 + setup.seed % 4));
    }
    let mut world = World::new(setup);
    for host in world.machine_hosts().into_iter().filter(|_| is_in_pieces) {
        let [link, disk] = [(); 2].map(|()| world.dice.scale(10..=10 * MS));
        world.set_rates(host, Rates { link, disk });
    }
    world.trace(crate::Pid(0), format_args!("{:?}", world.setup));
    if world.setup.seed % RECALLS_EVERY == 3 {
        world.lease_clock_rate = 200;
    }
    let start = world.dice.within(0..=2 * SECOND);
    world.run_for(start);
    let names = if world.dice.one_in(4) { &["a", "b"][..] } else { &["a"] };
    names.iter().for_each(|name| world.add_random_job(name, calls));
    if names.len() > 1 && world.dice.one_in(3) {
        let delay = world.dice.within(0..=8 * SECOND);
        world.after(delay, |world| world.request(|key| Request::Cancel(key, "b".into())));
    }

    // Tasks take as long as makes the jobs last through several faults.
    let length = world.dice.scale(SECOND..=12 * SECOND) / haste * if is_gray { 4 } else { 1 };
    let cores: u32 = world.machines.values().map(|machine| machine.workers * machine.cores).sum();
    let tasks = world.audit.input_monitor.learned().max(1);
    world.setup.task_time = (length * u64::from(cores.min(6)) / tasks).clamp(20, 100 * MS);

    let mut storm = Storm::new(&mut world.dice, has_faults, is_gray, haste);
    world.is_stormy = has_faults;
    if has_faults && world.setup.seed / LONE_LOSS_SEEDS % 2 == 1 && world.dice.one_in(2) {
        world.pick_off_workers();
    }
    if has_faults && ZONE_SEEDS.contains(&world.setup.seed) {
        world.strike_domains();
    }
    let settles = is_gray && world.dice.one_in(2);
    let duration = match settles {
        true => world.dice.within(0..=length / 2),
        false => world.dice.within(length..=4 * length + 60 * SECOND),
    };
    world.run_until(duration, |world| {
        storm.rage(world);
        world.has_done_its_work()
    });
    if settles {
        world.settle();
        let until = world.now + SETTLED_MAX;
        while world.now < until && !world.has_done_its_work() {
            world.run_calmly(SECOND);
        }
    }
    let mut report = world.conclude();
    if !has_faults && report.counts.keys().any(|path| path.starts_with("a rollback")) {
        report.problems.push("a job rolled back though nothing failed".into());
    }
    // The partition is then sent whole, which would hide a bug.
    report
}

impl World {
    fn has_done_its_work(&self) -> bool {
        self.jobs.iter().all(|(name, job)| job.has_reached_hold || self.audit.is_over(name))
    }

    fn add_random_job(&mut self, name: &str, calls: Option<&[Call]>) {
        let dice = &mut self.dice;
        let has_auto_tiles = GHOST_ZONE_SEEDS.contains(&(self.setup.seed % LONE_LOSS_SEEDS));
        let program = Program {
            iterations: dice.scale(8..=100),
            partitions_max: dice.scale(4..=24) as u32,
            has_dead_fields: self.setup.seed % LONE_LOSS_SEEDS >= DEAD_FIELD_SEEDS,
            has_branches: self.setup.seed % LONE_LOSS_SEEDS >= BRANCH_SEEDS,
            has_layouts: self.setup.seed % LONE_LOSS_SEEDS >= LAYOUT_SEEDS,
            has_auto_tiles,
            ..Program::new(dice.any())
        };
        let all: u64 = self.machines.values().map(|machine| u64::from(machine.workers)).sum();
        let workers = dice.one_in(2).then(|| dice.within(1..=all));
        let mut spec = JobSpec {
            workers: workers.map(|count| count as u32),
            spares: dice.within(0..=(all - workers.unwrap_or(1)).min(2)) as u32,
            iterations: dice.one_in(2).then_some(Iteration(program.iterations)),
            checkpoint_every_ms: (!dice.one_in(4)).then(|| dice.scale(100..=2000)),
            work_lost_max_ms: Some(dice.scale(1000..=20_000)),
            templates: !dice.one_in(8),
            balance: !dice.one_in(4),
            // These jobs are small, so only small pages ever move to the stores.
            record_page_bytes: 1024 << (program.seed % 6),
            ghost_zones: program.ghost_zones(),
            ..job_spec(name)
        };
        let (is_submitted, is_held) = (dice.one_in(3), dice.one_in(3));
        if self.setup.seed % 100_000 >= DEFAULT_POLICY_SEEDS && dice.one_in(2) {
            (spec.checkpoint_every_ms, spec.work_lost_max_ms) = (None, None);
            self.count("a job has the default checkpoint policy");
        }
        self.trace(crate::Pid(0), format_args!("{program:?} {spec:?}"));
        let random = || program.script().expect("a random program is valid");
        let mut calls = calls.map_or_else(random, <[_]>::to_vec);
        if let period @ 1..=5 = program.seed % 11 {
            calls = crate::with_restart_points(calls, period as usize);
        }
        self.add_job(spec, calls, is_submitted);
        self.hold(name, is_held);
    }
}
