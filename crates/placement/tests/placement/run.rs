//! A small model of a running job, to try the balancer on.
//!
//! An iteration takes as long as the busiest member or the costliest partition. A patch stalls the
//! job for as long as the busiest member's transfers take.

use std::collections::BTreeMap;

use stencil_model::PartitionId;
use stencil_placement::*;

use crate::jobs::Job;

const GRANT_ITERATIONS: u64 = 4;
const BYTES_PER_MS: f64 = 150e3;

pub struct Run {
    pub job: Job,
    side: u32,
    /// The task time of the calmest partitions in an iteration.
    pub calm_ms: f64,
    /// How much costlier than the calmest a partition at the middle of a hot spot is.
    pub heat: f64,
    /// How far the hot spots go in a second, as a share of the grid's side.
    pub drift: f64,
    /// The most that a measurement is off by, as a share.
    pub noise: f64,
    pub slowness: BTreeMap<MemberId, f64>,
    /// The share of the time in which each machine loses 10 to 40% of its CPU, for 5 to 60 s.
    pub spell_share: f64,
    /// Checkpoints take this share of every 10 s, and slow members by up to a fifth.
    pub saving_share: f64,
    /// The share of a member's time that each of its cut links takes.
    pub link_cost: f64,
    /// With more cut links than this, the network triples the time of an iteration.
    pub congestion: Option<usize>,
    /// How many members share a machine, and its spells.
    pub machine_size: u32,
    pub partition_bytes: u64,
    pub iterations_left: Option<u64>,
    pub balancer: Option<Balancer>,
    pub now_ms: f64,
    /// How long the iterations so far would have taken, if work could be divided at will.
    pub ideal_ms: f64,
    /// The latest iteration's time, over its ideal.
    pub imbalance: f64,
    pub patches: usize,
    pub moves: usize,
    /// How many times a member was asked for its costs.
    pub questions: usize,
    pub surveys: usize,
    iterations: u64,
    busy_us: BTreeMap<MemberId, f64>,
    dice: u64,
}

impl Run {
    /// A sea with one continent, and about twenty partitions for each of `workers`.
    pub fn ocean(workers: u32) -> Self {
        let side = (f64::from(workers) * 20.0 / 0.72).sqrt().round() as u32;
        let wet = |partition: &PartitionId| distance(side, *partition, (0.6, 0.45)) > 0.3;
        Self::of(Job::sea(&[side, side], workers, wet), side)
    }

    pub fn of(job: Job, side: u32) -> Self {
        Self {
            job,
            side,
            calm_ms: 4.0,
            heat: 4.0,
            drift: 0.0,
            noise: 0.02,
            slowness: BTreeMap::new(),
            spell_share: 0.0,
            saving_share: 0.0,
            link_cost: 0.0,
            congestion: None,
            machine_size: 1,
            partition_bytes: 16 << 20,
            iterations_left: None,
            balancer: Some(Balancer::default()),
            now_ms: 0.0,
            ideal_ms: 0.0,
            imbalance: 1.0,
            patches: 0,
            moves: 0,
            questions: 0,
            surveys: 0,
            iterations: 0,
            busy_us: BTreeMap::new(),
            dice: 1,
        }
    }

    pub fn until(&mut self, seconds: u32) -> &Self {
        while self.now_ms < f64::from(seconds) * 1e3 {
            self.advance();
        }
        self
    }

    pub fn advance(&mut self) {
        self.grant();
        self.consult();
    }

    /// The share of the best possible throughput so far.
    pub fn goodput(&self) -> f64 {
        self.ideal_ms / self.now_ms
    }

    /// The task time of `partition` in an iteration, at the usual speed.
    pub fn cost_ms(&self, partition: PartitionId) -> f64 {
        let shift = self.drift * self.now_ms / 1e3;
        let warmth = [(0.15, 0.2), (0.25, 0.8), (0.85, 0.9)].map(|(row, column)| {
            let reach = distance(self.side, partition, (row, (column + shift) % 1.0)) / 0.15;
            1.45 / (1.0 + reach * reach).powi(2)
        });
        self.calm_ms * (1.0 + (self.heat - 1.0) * warmth.iter().sum::<f64>().min(1.0))
    }

    fn slowness(&self, member: MemberId) -> f64 {
        let lasting = self.slowness.get(&member).copied().unwrap_or(1.0);
        let member = MemberId(member.0 / self.machine_size);
        let saving =
            if self.is_saving() { 0.2 * chance(member, self.now_ms / 1e4, 0) } else { 0.0 };
        let at_ms = self.now_ms + 60e3 * chance(member, 0.0, 1);
        let draw = |what| chance(member, at_ms / 60e3, what);
        let is_spell =
            draw(2) < self.spell_share * 60.0 / 32.5 && at_ms % 60e3 < 5e3 + 55e3 * draw(3);
        let stolen = if is_spell { 0.1 + 0.3 * draw(4) } else { 0.0 };
        lasting * (1.0 + saving) / (1.0 - stolen)
    }

    fn is_saving(&self) -> bool {
        (self.now_ms / 1e4).fract() > 1.0 - self.saving_share
    }

    fn blur(&mut self) -> f64 {
        self.dice = self.dice.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        1.0 + self.noise * ((self.dice >> 40) as f64 / f64::from(1 << 23) - 1.0)
    }

    fn grant(&mut self) {
        let (mut longest_ms, mut work_ms, mut power) = (0.0f64, 0.0, 0.0);
        let members: Vec<_> = self.job.placement.members().collect();
        for &member in &members {
            let costs = self.job.placement.partitions(member).iter().map(|&p| self.cost_ms(p));
            let (sum, most) = costs.fold((0.0, 0.0), |(sum, most), ms| (sum + ms, ms.max(most)));
            let slowness = self.slowness(member);
            let links = if self.link_cost > 0.0 { self.job.border(member) } else { 0 };
            let sending = 1.0 + self.link_cost * links as f64;
            longest_ms = longest_ms.max(slowness * most.max(sum * sending / 8.0));
            (work_ms, power) = (work_ms + sum, power + 8.0 / slowness);
            let busy_us = sum * slowness * self.blur() * 1e3 * GRANT_ITERATIONS as f64;
            *self.busy_us.entry(member).or_default() += busy_us;
        }
        if self.congestion.is_some_and(|cut_max| self.job.cut() > cut_max) {
            longest_ms *= 3.0;
        }
        self.imbalance = longest_ms / (work_ms / power);
        self.now_ms += longest_ms * GRANT_ITERATIONS as f64;
        self.ideal_ms += work_ms / power * GRANT_ITERATIONS as f64;
        self.iterations += GRANT_ITERATIONS;
        if let Some(balancer) = &mut self.balancer {
            for member in members {
                balancer.on_report(self.now_ms as u64, member, self.busy_us[&member] as u64);
            }
        }
    }

    fn consult(&mut self) {
        let Some(mut balancer) = self.balancer.take() else { return };
        let (iterations, iterations_left) = (self.iterations, self.iterations_left);
        let pace = Pace { iterations, iterations_left, settled: true, saving: self.is_saving() };
        match balancer.poll(self.now_ms as u64, pace, &self.job.placement, &self.job.structure) {
            None => {}
            Some(Advice::Measure(members)) => {
                (self.questions, self.surveys) = (self.questions + members.len(), self.surveys + 1);
                members.into_iter().for_each(|member| {
                    balancer.on_loads(
                        member,
                        &(member.0 / self.machine_size).to_string(),
                        self.costs(member),
                    )
                });
            }
            Some(Advice::Rearrange { plan, .. }) => {
                let patches = self.job.apply(&plan);
                let most = patches.values().map(|p| p.arrivals.len().max(p.departures.len())).max();
                self.now_ms += most.unwrap() as f64 * self.partition_bytes as f64 / BYTES_PER_MS;
                (self.patches, self.moves) = (self.patches + 1, self.moves + plan.moves.len());
                self.grant();
            }
        }
        self.balancer = Some(balancer);
    }

    fn costs(&mut self, member: MemberId) -> Vec<Cost> {
        let slowness = self.slowness(member) * self.blur();
        let partitions = self.job.placement.partitions(member).clone().into_iter();
        let cost = |partition| {
            let iteration_ns = (self.cost_ms(partition) * slowness * self.blur() * 1e6) as u64;
            Cost { partition, iteration_ns, state_bytes: self.partition_bytes }
        };
        partitions.map(cost).collect()
    }
}

/// A fixed draw from 0 to 1 for a member, in a whole period.
pub fn chance(member: MemberId, period: f64, what: u64) -> f64 {
    let mix = |x: u64| (x ^ x >> 31).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    let key = (u64::from(member.0) << 32 | (period as u64) << 8 | what) + 1;
    (mix(mix(mix(key))) >> 40) as f64 / f64::from(1 << 24)
}

/// How far `partition` is from a point of the unit square, whose columns wrap around.
fn distance(side: u32, partition: PartitionId, (row, column): (f64, f64)) -> f64 {
    let at = |index: u32| (f64::from(index) + 0.5) / f64::from(side);
    let across = (at(partition.0 % side) - column).abs();
    ((at(partition.0 / side) - row).powi(2) + across.min(1.0 - across).powi(2)).sqrt()
}
