//! Runs a world task by task, with the real balancer in the loop.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::sync::Arc;

use stencil_balancer::{Advice, Balancer, Situation};
use stencil_model::{PartitionId, Structure};
use stencil_placement::{Capacity, Placement, RankId, neighbours};
use stencil_protocol::worker::{Loads, PartitionLoad, Report};
use stencil_protocol::{Assignment, Attempt, JobId, Position};

use crate::world::{STAGES, World, chance};

/// Workers' task times are compared over this many iterations.
const COMPARED: u64 = 8;
const TICK_MS: f64 = 10.0;
/// How long a stolen CPU stays away.
const STALL_MS: f64 = 9.0;
/// How long a job takes to join its workers again and fill its fields.
const RESTART_MS: f64 = 200.0;

#[derive(Default)]
struct Partition {
    id: PartitionId,
    neighbours: Vec<usize>,
    worker: usize,
    /// Its next task: the iteration times the number of stages, plus the stage.
    step: u64,
    /// The halos that have come for an even step, and for an odd one.
    halos: [usize; 2],
    is_taken: bool,
    average_ms: [f64; STAGES],
    last_run: [u64; STAGES],
    gaps: [u64; STAGES],
    runs: [u32; STAGES],
}

#[derive(Clone, Default)]
struct Worker {
    /// By step, then long tasks first.
    ready: BinaryHeap<Reverse<(u64, bool, usize)>>,
    running: u32,
    /// For the first worker of a machine: until when that is sending partitions, and receiving them.
    transferring_until_ms: [f64; 2],
    /// When it last began a packet for each peer.
    packets: BTreeMap<usize, f64>,
    busy_ms: f64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Finished(usize),
    CoreFree(usize),
    Halo(usize, u64),
    Arrived(usize),
    Tick,
}

/// A running job, and what has been seen of it.
pub struct Run {
    pub world: World,
    pub placement: Placement,
    pub balancer: Balancer,
    pub is_balanced: bool,
    /// Whether the balancer is told how sick the machines are.
    pub knows_sickness: bool,
    /// For each worker, the sickness that it has shown in each second from the third, and the weight of that.
    shown: Vec<Vec<(f64, f64)>>,
    estimates: Vec<f64>,
    /// The iterations and the declared task time that the last pause saved.
    saved: Option<(u64, f64)>,
    /// When the present attempt began.
    began_ms: f64,
    /// When the job pauses next, or has paused.
    pause_ms: f64,
    /// When the last commit was made, and for how long the workers have stood in a pause since.
    committed_ms: f64,
    ungranted_ms: f64,
    /// Whether the latest patch takes its partitions from the stores, at no cost to their old owners.
    is_from_stores: bool,
    pub now_ms: f64,
    pub committed: u64,
    /// The time in seconds, the number of moves and the reason of each patch.
    pub patches: Vec<(f64, usize, String)>,
    /// How many of them started the job again.
    pub restarts: usize,
    /// The iterations that were committed soon after the ones before, and the time that they took.
    pub stepping: (u64, f64),
    /// How many partitions' costs have been sent to the leader.
    pub surveyed: usize,
    /// The world's, in the form that the balancer can keep.
    structure: Arc<Structure>,
    partitions: Vec<Partition>,
    /// The worker on which each of them began.
    homes: Vec<usize>,
    workers: Vec<Worker>,
    events: BinaryHeap<Reverse<(u64, Event)>>,
    /// The iteration at which the latest patch takes effect.
    pub patched: u64,
    /// The iterations before this may run.
    granted: u64,
    grant: u64,
    /// How many partitions have finished each step that is not over, and how many steps are over.
    finished: BTreeMap<u64, usize>,
    steps_over: u64,
    /// Each worker's task time in each iteration that is not committed.
    busy_ms: BTreeMap<u64, Vec<f64>>,
    /// Each worker's task time up to the last multiple of [`COMPARED`] iterations.
    compared_ms: Vec<f64>,
    work_ms: f64,
    /// The sums over the grants of the mean and of the highest task time of a worker.
    mean_and_peak_ms: (f64, f64),
}

impl Run {
    pub fn new(world: World) -> Self {
        Self::on(world.workers, world)
    }

    /// A job that begins on only so many of the world's workers.
    pub fn on(workers: u32, world: World) -> Self {
        let capacity = |id: u32| Capacity {
            cores: world.cores,
            memory_bytes: world.memory_bytes,
            machine: world.machine_of(id as usize) as u64,
        };
        let ranks = (0..workers).map(|id| (RankId(id), capacity(id))).collect();
        let mut placement =
            if world.begins_scattered { Placement::scattered() } else { Placement::default() };
        placement.restart(&world.structure, &BTreeSet::new(), &ranks).unwrap();
        let ids = Vec::from_iter(world.structure.partitions().iter().copied());
        let partition = |&id: &PartitionId| {
            let index = |other| ids.binary_search(&other).unwrap();
            let neighbours: Vec<_> = neighbours(&world.structure, id).map(index).collect();
            let (worker, halos) = (placement.owner(id).unwrap().index(), [neighbours.len(), 0]);
            Partition { id, neighbours, worker, halos, ..Partition::default() }
        };
        let mut run = Self {
            partitions: world.structure.partitions().iter().map(partition).collect(),
            structure: Arc::new(world.structure.clone()),
            homes: ids.iter().map(|&id| placement.owner(id).unwrap().index()).collect(),
            workers: vec![Worker::default(); world.workers as usize],
            events: [Reverse((0, Event::Tick))].into(),
            balancer: Balancer::default(),
            is_balanced: true,
            knows_sickness: true,
            pause_ms: if world.pause_s > 0.0 { 60e3 } else { f64::MAX },
            shown: vec![Vec::new(); world.workers as usize],
            estimates: vec![0.0; world.workers as usize],
            saved: None,
            began_ms: 0.0,
            is_from_stores: false,
            committed_ms: 0.0,
            ungranted_ms: 0.0,
            now_ms: 0.0,
            committed: 0,
            patches: Vec::new(),
            restarts: 0,
            surveyed: 0,
            stepping: (0, 0.0),
            patched: 0,
            grant: world.grants[0],
            granted: world.grants_ahead * world.grants[0],
            finished: BTreeMap::new(),
            steps_over: 0,
            busy_ms: BTreeMap::new(),
            compared_ms: vec![0.0; world.workers as usize],
            work_ms: 0.0,
            mean_and_peak_ms: (0.0, 0.0),
            placement,
            world,
        };
        run.offer_all();
        run
    }

    /// Runs until this many iterations are committed.
    pub fn until(&mut self, iterations: u64) -> &mut Self {
        while self.committed < iterations {
            let Reverse((at_us, event)) = self.events.pop().unwrap();
            self.now_ms = at_us as f64 / 1e3;
            match event {
                Event::Finished(p) => self.on_finished(p),
                Event::CoreFree(worker) => {
                    self.workers[worker].running -= 1;
                    self.dispatch(worker);
                }
                Event::Halo(p, step) => {
                    self.partitions[p].halos[step as usize % 2] += 1;
                    self.offer(p);
                }
                Event::Arrived(p) => {
                    self.partitions[p].is_taken = false;
                    self.offer(p);
                }
                Event::Tick => self.on_tick(),
            }
        }
        self
    }

    /// Lets the rest of the world's workers join.
    pub fn admit_all(&mut self) {
        let (first, capacity) =
            (self.placement.ranks().len() as u32, self.placement.capacity(RankId(0)));
        let joining = (first..self.world.workers)
            .map(|id| (RankId(id), Capacity { machine: id.into(), ..capacity }));
        let planner = self.placement.planner(&self.structure, &|_| 0);
        let plan = planner.grow_by_cost(&joining.collect()).unwrap();
        self.placement.rearrange(&self.structure, &plan).unwrap();
        self.patched = self.granted;
    }

    pub fn finish(&mut self) -> &mut Self {
        self.until(self.world.iterations)
    }

    /// Declared task time over the time of all cores.
    pub fn goodput(&self) -> f64 {
        self.work_ms / (self.now_ms * f64::from(self.world.cores * self.world.workers))
    }

    /// The share of the cores' time that was lost because one worker had more to do in a grant.
    pub fn imbalance(&self) -> f64 {
        (self.mean_and_peak_ms.1 - self.mean_and_peak_ms.0)
            / f64::from(self.world.cores)
            / self.now_ms
    }

    pub fn moves(&self) -> usize {
        self.patches.iter().map(|patch| patch.1).sum()
    }

    /// The number of links between workers, for each worker.
    pub fn border(&self) -> f64 {
        let cut = |p: &Partition| {
            p.neighbours.iter().filter(|&&q| self.partitions[q].worker != p.worker).count()
        };
        self.partitions.iter().map(cut).sum::<usize>() as f64 / self.workers.len() as f64
    }

    /// The share of all links that join two machines.
    pub fn remote_links(&self) -> f64 {
        let machine = |p: &Partition| self.world.machine_of(p.worker);
        let links = self.partitions.iter().flat_map(|p| p.neighbours.iter().map(move |&q| (p, q)));
        let remote = links.clone().filter(|&(p, q)| machine(p) != machine(&self.partitions[q]));
        remote.count() as f64 / links.count() as f64
    }

    /// Runs on to this many iterations, and returns the goodput of those alone.
    pub fn efficiency_until(&mut self, iterations: u64) -> f64 {
        let (work_ms, since_ms) = (self.work_ms, self.now_ms);
        let elapsed_ms = self.until(iterations).now_ms - since_ms;
        (self.work_ms - work_ms) / (elapsed_ms * f64::from(self.world.cores * self.world.workers))
    }

    fn at(&mut self, time_ms: f64, event: Event) {
        self.events.push(Reverse(((time_ms * 1e3).round() as u64, event)));
    }

    fn offer_all(&mut self) {
        (0..self.partitions.len()).for_each(|p| self.offer(p));
    }

    /// Starts the next step of `p` if nothing holds it back.
    fn offer(&mut self, p: usize) {
        let partition = &mut self.partitions[p];
        let (step, iteration) = (partition.step, partition.step / STAGES as u64);
        if partition.is_taken
            || partition.halos[step as usize % 2] < partition.neighbours.len()
            || iteration >= self.granted
            || iteration - self.steps_over / STAGES as u64 >= self.world.lag
            || (self.world.has_barriers && step > self.steps_over)
        {
            return;
        }
        partition.is_taken = true;
        let (from, to) = (partition.worker, self.placement.owner(partition.id).unwrap().index());
        if from != to && iteration >= self.patched {
            (partition.worker, partition.runs) = (to, [0; STAGES]);
            let transfer_ms = self.world.partition_bytes as f64 / self.world.transfer_bytes_per_ms;
            let ends_ms = [(from, 0), (to, 1)].map(|(worker, way)| {
                if way == 0 && self.is_from_stores {
                    return 0.0;
                }
                let left = 1.0 - self.world.sickness(worker, self.now_ms / 1e3);
                let transfer_ms = transfer_ms / (left * left);
                let first = worker - worker % self.world.workers_per_machine as usize;
                let until_ms = &mut self.workers[first].transferring_until_ms[way];
                *until_ms = until_ms.max(self.now_ms) + transfer_ms;
                *until_ms
            });
            return self.at(ends_ms[0].max(ends_ms[1]), Event::Arrived(p));
        }
        partition.halos[step as usize % 2] = 0;
        let is_short = partition.average_ms[step as usize % STAGES] < 3.1 * self.world.task_scale;
        self.workers[from].ready.push(Reverse((step, is_short, p)));
        self.dispatch(from);
    }

    fn dispatch(&mut self, worker: usize) {
        while self.workers[worker].running < self.world.cores
            && let Some(Reverse((step, _, p))) = self.workers[worker].ready.pop()
        {
            self.workers[worker].running += 1;
            let (iteration, stage, seconds) =
                (step / STAGES as u64, step as usize % STAGES, self.now_ms / 1e3);
            let declared_ms = self.world.task_scale
                * (self.world.work)(self.partitions[p].id.index(), iteration, stage);
            let draw = |what| chance(&[self.world.seed, what, p as u64, step]);
            let own_ms =
                declared_ms * (self.world.slowness)(worker, seconds) * (1.0 + 0.03 * draw(20));
            let own_ms =
                own_ms * if worker == self.homes[p] { 1.0 } else { self.world.slowness_away };
            let stolen = self.world.stolen(worker, seconds).0;
            // A little stolen time only slows a task. The rest comes in stalls.
            let (lost_ms, smooth_ms) =
                (own_ms * stolen / (1.0 - stolen), own_ms * stolen.min(0.03));
            let stalls = ((lost_ms - smooth_ms) / STALL_MS + draw(21)).floor();
            let task_ms = own_ms + smooth_ms + stalls * STALL_MS;
            self.work_ms += declared_ms;
            let workers = self.workers.len();
            self.busy_ms.entry(iteration).or_insert_with(|| vec![0.0; workers])[worker] += task_ms;
            if declared_ms > 0.0 {
                let Partition { average_ms, runs, last_run, gaps, .. } = &mut self.partitions[p];
                average_ms[stage] +=
                    (task_ms - average_ms[stage]) / f64::from(runs[stage].clamp(1, 6));
                (gaps[stage], last_run[stage]) = (iteration - last_run[stage], iteration);
                runs[stage] += 1;
            }
            self.at(self.now_ms + task_ms, Event::Finished(p));
        }
    }

    fn on_finished(&mut self, p: usize) {
        let (worker, step) = (self.partitions[p].worker, self.partitions[p].step + 1);
        (self.partitions[p].step, self.partitions[p].is_taken) = (step, false);
        let (halo_ms, packet_ms) = if self.world.is_remote { (0.06, 0.18) } else { (0.005, 0.01) };
        let mut sending_ms = 0.0;
        for index in 0..self.partitions[p].neighbours.len() {
            let other = self.partitions[p].neighbours[index];
            let peer = self.partitions[other].worker;
            if peer == worker {
                self.partitions[other].halos[step as usize % 2] += 1;
                self.offer(other);
                continue;
            }
            // Halos for one peer share a packet for a while, and what a worker sends at about one
            // time is delayed alike. The sender pays for both ends.
            let began_ms = self.workers[worker].packets.entry(peer).or_insert(f64::MIN);
            if self.now_ms > *began_ms + 1.5 {
                (*began_ms, sending_ms) = (self.now_ms, sending_ms + packet_ms);
            }
            sending_ms += halo_ms + self.world.hidden_link_ms;
            let draw = chance(&[self.world.seed, 22, worker as u64, (self.now_ms / 5.0) as u64]);
            // A halo is later by the sicker of its machines, and may find the receiver's CPU away.
            let sickness = [worker, peer].map(|it| self.world.sickness(it, self.now_ms / 1e3));
            let is_away =
                chance(&[self.world.seed, 26, peer as u64, (self.now_ms / STALL_MS) as u64])
                    < sickness[1];
            let delay_ms = self.world.delay_ms(draw) * (1.0 + 5.0 * sickness[0].max(sickness[1]));
            self.at(
                self.now_ms + delay_ms + f64::from(is_away) * STALL_MS,
                Event::Halo(other, step),
            );
        }
        self.at(self.now_ms + sending_ms, Event::CoreFree(worker));
        self.offer(p);
        let count = self.finished.entry(step).or_default();
        *count += 1;
        if *count == self.partitions.len() {
            (self.steps_over, _) = (step, self.finished.remove(&step));
            let ends_grant = step.is_multiple_of(self.grant * STAGES as u64);
            if ends_grant {
                self.commit(step / STAGES as u64);
                let is_short = self.is_balanced && self.balancer.expects_patch();
                self.grant = self.world.grants[usize::from(!is_short)];
                self.extend_grants();
            }
            let ends_lag = self.world.lag < u64::MAX && step.is_multiple_of(STAGES as u64);
            if ends_grant || ends_lag || self.world.has_barriers {
                self.offer_all();
            }
        }
    }

    fn extend_grants(&mut self) {
        if self.now_ms < self.pause_ms {
            self.granted = self.granted.max(self.committed + self.world.grants_ahead * self.grant);
        }
    }

    fn commit(&mut self, until: u64) {
        for _ in self.committed..until {
            let (_, busy_ms) = self.busy_ms.pop_first().unwrap();
            self.workers.iter_mut().zip(busy_ms).for_each(|(worker, ms)| worker.busy_ms += ms);
        }
        if until.is_multiple_of(COMPARED) {
            let totals = self.workers.iter().zip(&mut self.compared_ms);
            let spent =
                totals.map(|(it, before)| it.busy_ms - std::mem::replace(before, it.busy_ms));
            let spent: Vec<_> = spent.collect();
            self.mean_and_peak_ms.0 += spent.iter().sum::<f64>() / spent.len() as f64;
            self.mean_and_peak_ms.1 += spent.iter().copied().fold(0.0, f64::max);
        }
        for (id, worker) in (0..).zip(&self.workers) {
            let report = Report {
                assignment: Assignment {
                    job: JobId(0),
                    attempt: Attempt(0),
                    rank: RankId(id),
                    origin: 0,
                },
                done: Position(until),
                values: Vec::new(),
                busy_us: (worker.busy_ms * 1e3) as u64,
                ungranted_us: (self.ungranted_ms * 1e3) as u64,
                state_bytes: 0,
                histories: None,
                files: Vec::new(),
            };
            self.balancer.on_report(&report, Position(self.committed));
        }
        let took_ms = self.now_ms - self.committed_ms;
        if took_ms < self.world.pause_s * 1e3 / 5.0 && self.committed > self.patched {
            self.stepping = (self.stepping.0 + until - self.committed, self.stepping.1 + took_ms);
        }
        (self.committed, self.committed_ms, self.ungranted_ms) = (until, self.now_ms, 0.0);
    }

    fn on_tick(&mut self) {
        self.at(self.now_ms + TICK_MS, Event::Tick);
        if self.now_ms / 1e3 >= (3 + self.shown[0].len()) as f64 {
            self.estimate_sickness();
        }
        if self.now_ms / 1e3 >= self.world.loss_s && self.now_ms < self.pause_ms {
            return self.lose_a_worker();
        }
        // An owner sends its state once, and the mean machine sends two shares.
        let ends_pause = self.now_ms >= self.pause_ms
            && self.now_ms - self.pause_ms
                >= self.world.pause_s * 1e3 * (self.fullest() / 2.0).max(1.0);
        if self.is_balanced {
            self.balance(ends_pause);
        }
        if ends_pause {
            self.saved = Some((self.committed, self.work_ms));
            (self.pause_ms, self.ungranted_ms) =
                (self.now_ms + 60e3, self.now_ms - self.committed_ms);
            self.extend_grants();
            self.offer_all();
        }
    }

    /// This stands in for the leader's account: a mean that favours the last 20 s.
    fn estimate_sickness(&mut self) {
        for (worker, shown) in self.shown.iter_mut().enumerate() {
            let sickness = self.world.reported_sickness(worker, (3 + shown.len()) as f64);
            let is_idle = self.placement.partitions(RankId(worker as u32)).is_empty()
                && self.now_ms < self.pause_ms
                && self.world.idle_sickness_share < 1.0;
            let (share, weight) =
                if is_idle { (self.world.idle_sickness_share, 0.125) } else { (1.0, 1.0) };
            shown.push((share * sickness, weight));
            let mean = |seconds: f64| {
                let (mut sum, mut all) = (0.0, 0.0);
                for &(value, weight) in shown.iter().rev() {
                    let weight = weight.min(seconds - all);
                    (sum, all) = (sum + weight * value, all + weight);
                }
                sum / all
            };
            self.estimates[worker] = 0.6 * mean(20.0) + 0.4 * mean(f64::MAX);
        }
    }

    /// The most partitions that a worker has, over the mean.
    pub fn fullest(&self) -> f64 {
        let counts = self.placement.ranks().map(|it| self.placement.partitions(it).len());
        (counts.max().unwrap() * self.placement.ranks().len()) as f64 / self.partitions.len() as f64
    }

    fn lose_a_worker(&mut self) {
        let has_work = |&it: &RankId| !self.placement.partitions(it).is_empty();
        let working = Vec::from_iter(self.placement.ranks().filter(has_work));
        let lost = working[self.world.seed as usize * 7 % working.len()];
        self.placement.restart(&self.structure, &[lost].into(), &BTreeMap::new()).unwrap();
        (self.world.loss_s, self.pause_ms) = (f64::MAX, self.now_ms + 66e3);
        self.go_back(false, 6e3);
    }

    fn balance(&mut self, ends_pause: bool) {
        let sickness = |rank: RankId| f64::from(self.knows_sickness) * self.estimates[rank.index()];
        let is_paused = self.now_ms >= self.pause_ms;
        let may_start_again =
            self.world.may_start_again && (self.world.pause_s == 0.0 || self.now_ms < 60e3);
        let now = Situation {
            time_ms: self.now_ms,
            structure: &self.structure,
            state_bytes: self.partitions.len() as u64 * self.world.partition_bytes,
            placement: &self.placement,
            committed: Position(self.committed),
            placed_at: self.patched,
            iterations: self.committed,
            iterations_left: self.world.iterations.checked_sub(self.committed),
            is_steady: true,
            is_style_free: true,
            round_trip_ms: if self.world.is_remote { 1.3 } else { 0.02 },
            age_ms: Some(self.now_ms - self.began_ms + RESTART_MS).filter(|_| may_start_again),
            is_saving: is_paused || self.world.is_saving(self.now_ms / 1e3),
            is_paused,
            sickness: &sickness,
        };
        let poll = if ends_pause { Balancer::on_end_of_pause } else { Balancer::poll };
        match poll(&mut self.balancer, &now) {
            None => {}
            Some(Advice::Sample) => {
                for rank in self.placement.ranks() {
                    let loads = self.loads(rank);
                    self.surveyed += loads.partitions.len();
                    self.balancer.on_loads(rank, &loads);
                }
            }
            Some(Advice::Plan(planner)) => planner.run(),
            Some(Advice::Rearrange { plan, restarts, reason }) => {
                self.placement.rearrange(&self.world.structure, &plan).unwrap();
                assert_eq!(is_paused, ends_pause, "a patch would delay the checkpoint");
                (self.patched, self.is_from_stores) = (self.granted, ends_pause);
                self.patches.push((self.now_ms / 1e3, plan.moves.len(), reason));
                if restarts {
                    self.restarts += 1;
                    self.go_back(true, RESTART_MS);
                }
            }
        }
    }

    /// Drops all the unsaved work, and goes on under the present placement after `wait_ms`.
    fn go_back(&mut self, is_for_patch: bool, wait_ms: f64) {
        let (iterations, work_ms) = self.saved.unwrap_or_default();
        let step = iterations * STAGES as u64;
        for partition in &mut self.partitions {
            let (id, neighbours) = (partition.id, std::mem::take(&mut partition.neighbours));
            let worker = self.placement.owner(id).unwrap().index();
            let halos = [neighbours.len(), 0];
            *partition = Partition {
                id,
                neighbours,
                worker,
                halos,
                step,
                is_taken: true,
                ..Partition::default()
            };
        }
        self.workers.fill(Worker::default());
        self.compared_ms.fill(0.0);
        (self.finished, self.busy_ms, self.events, self.mean_and_peak_ms) = Default::default();
        (self.committed, self.patched, self.steps_over) = (iterations, iterations, step);
        self.stepping = if is_for_patch { (0, 0.0) } else { self.stepping };
        (self.work_ms, self.began_ms) = (work_ms, self.now_ms);
        self.grant = self.world.grants[0];
        self.granted = iterations + self.world.grants_ahead * self.grant;
        self.balancer.on_rollback(is_for_patch);
        self.at(self.now_ms + TICK_MS, Event::Tick);
        (0..self.partitions.len()).for_each(|p| self.at(self.now_ms + wait_ms, Event::Arrived(p)));
    }

    fn loads(&self, rank: RankId) -> Loads {
        let index = |id| self.partitions.binary_search_by_key(&id, |p| p.id).unwrap();
        let held =
            || self.placement.partitions(rank).iter().map(|&id| (id, &self.partitions[index(id)]));
        let ns =
            |p: &Partition, stage: usize| (p.average_ms[stage] * 1e6) as u64 / p.gaps[stage].max(1);
        let load = |(partition, p)| PartitionLoad {
            partition,
            iteration_ns: (0..STAGES).map(|stage| ns(p, stage)).sum(),
            state_bytes: self.world.partition_bytes,
        };
        let mut partitions = Vec::from_iter(held().map(load));
        partitions.sort_by_key(|load| Reverse(load.iteration_ns));
        Loads {
            partitions,
            exchanges_per_mille: 1000 * STAGES as u32,
            exchange_bytes: self.world.exchange_bytes,
            ..Loads::default()
        }
    }
}
