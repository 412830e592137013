//! What planning may cost the leader.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use stencil_balancer::{Advice, Balancer, Planner, Situation};
use stencil_model::{PartitionId, Structure, Topology};
use stencil_placement::{Capacity, Placement, RankId, neighbours};
use stencil_protocol::worker::{Loads, PartitionLoad, Report};
use stencil_protocol::{Assignment, Attempt, JobId, Position};

use crate::world::structure;

/// A ring on two ranks, in which the first rank's partitions take five times as long. An iteration
/// takes as long as that rank does.
struct Ring {
    structure: Arc<Structure>,
    placement: Placement,
    balancer: Balancer,
    iterations: u64,
}

impl Ring {
    fn new(count: u32) -> Self {
        let edges = (0..count).map(|it| (it, (it + 1) % count)).collect();
        let structure = Arc::new(structure(Topology::Graph, count, &edges));
        let capacity = |machine| Capacity { cores: 1, memory_bytes: 1 << 40, machine };
        let ranks = [(RankId(0), capacity(0)), (RankId(1), capacity(1))].into();
        let mut placement = Placement::default();
        placement.restart(&structure, &BTreeSet::new(), &ranks).unwrap();
        Self { structure, placement, balancer: Balancer::default(), iterations: 0 }
    }

    /// Those at the border are all cheap, so the first rank does not look like a slow machine.
    fn cost_us(&self, partition: PartitionId) -> u64 {
        let is_first = |it| self.placement.owner(it) == Some(RankId(0));
        let nearby = neighbours(&self.structure, partition);
        if nearby.flat_map(|it| neighbours(&self.structure, it)).all(is_first) { 50 } else { 10 }
    }

    fn load_us(&self, rank: RankId) -> u64 {
        self.placement.partitions(rank).len() as u64 * if rank == RankId(0) { 50 } else { 10 }
    }

    fn loads(&self, rank: RankId) -> Loads {
        let load = |&partition| {
            let iteration_ns = 1000 * self.cost_us(partition);
            PartitionLoad { partition, iteration_ns, state_bytes: 8 }
        };
        let mut partitions = Vec::from_iter(self.placement.partitions(rank).iter().map(load));
        partitions.sort_by_key(|load| Reverse(load.iteration_ns));
        Loads { partitions, exchanges_per_mille: 1000, ..Loads::default() }
    }

    fn poll(&mut self) -> Option<Advice> {
        self.balancer.poll(&Situation {
            time_ms: (self.iterations * self.load_us(RankId(0))) as f64 / 1e3,
            structure: &self.structure,
            state_bytes: 0,
            placement: &self.placement,
            committed: Position(self.iterations),
            placed_at: 0,
            iterations: self.iterations,
            iterations_left: None,
            is_steady: true,
            is_style_free: false,
            round_trip_ms: 0.0,
            age_ms: None,
            is_saving: false,
            is_paused: false,
            sickness: &|_| 0.0,
        })
    }

    /// Runs for at most this many iterations, until the balancer hands out a planner.
    fn planner_within(&mut self, iterations: u64) -> Option<Planner> {
        (0..iterations).find_map(|_| {
            for rank in self.placement.ranks() {
                let report = Report {
                    assignment: Assignment { job: JobId(0), attempt: Attempt(0), rank, origin: 0 },
                    done: Position(self.iterations + 1),
                    values: Vec::new(),
                    busy_us: (self.iterations + 1) * self.load_us(rank),
                    ungranted_us: 0,
                    state_bytes: 0,
                    histories: None,
                    files: Vec::new(),
                };
                self.balancer.on_report(&report, Position(self.iterations));
            }
            self.iterations += 1;
            assert!(matches!(self.poll()?, Advice::Sample));
            for rank in self.placement.ranks() {
                self.balancer.on_loads(rank, &self.loads(rank));
            }
            let Some(Advice::Plan(planner)) = self.poll() else { panic!("no planner came") };
            Some(planner)
        })
    }
}

#[test]
fn no_planner_starts_until_the_last_has_ended() {
    let mut ring = Ring::new(4000);
    let slow = ring.planner_within(100).unwrap();
    assert!(ring.planner_within(1000).is_none(), "one started when the sample was dropped");
    ring.balancer.on_rollback(false);
    assert!(ring.planner_within(1000).is_none(), "one started after a rollback");
    slow.run();
    ring.planner_within(100).unwrap().run();
    assert!(matches!(ring.poll(), Some(Advice::Rearrange { .. })));
}

/// To score the whole share for each move would take 28 billion steps here.
#[test]
fn very_large_shares_are_evened_out_and_stay_compact() {
    let mut ring = Ring::new(600_000);
    ring.planner_within(100).unwrap().run();
    let Some(Advice::Rearrange { plan, .. }) = ring.poll() else { panic!("no patch came") };
    assert!((117_000..=120_000).contains(&plan.moves.len()), "{} moves", plan.moves.len());
    let moved = BTreeSet::from_iter(plan.moves.iter().map(|it| it.partition));
    let nearby = moved.iter().flat_map(|&it| neighbours(&ring.structure, it));
    assert!(nearby.filter(|it| !moved.contains(it)).count() <= 4, "they form over two arcs");
}
