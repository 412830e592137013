//! Moves, drains, new machines, spares and changes of graph, while a job is held against the
//! reference run step by step.

use std::collections::BTreeMap;
use std::sync::Arc;

use rustix::process::Signal;
use stencil_client::model::{Dtype, Edge, Edit, PartitionId, Pieces};
use stencil_client::protocol::client::JobSpec;
use stencil_client::{FieldRef, Job, Launch, TopologyRef, job_spec};

use crate::Bed;
use crate::support::{eventually, fails, signal};

const PARTITIONS: u32 = 24;
/// Each partition holds 64 KiB.
const WORDS: u64 = 8192;

/// A ring of partitions, each reading the one before it.
struct Ring {
    job: Job,
    graph: TopologyRef,
    field: FieldRef,
    launch: Launch,
}

impl Ring {
    fn new(mut job: Job) -> Self {
        let graph = job.graph().unwrap();
        let add = (0..PARTITIONS).map(PartitionId).collect();
        let add_edges = (0..PARTITIONS).map(|p| edge(graph, p, (p + 1) % PARTITIONS)).collect();
        job.edit(Edit { add, add_edges, ..Edit::default() }).unwrap();
        let field = job.array("state", Dtype::U64, &[WORDS]).unwrap();
        let kernel = job.builtin(stencil_programs::BLEND).unwrap();
        Self { job, graph, field, launch: Launch::new(kernel).halos(field, graph).writes(field) }
    }

    fn step(&mut self) -> Pieces {
        for _ in 0..4 {
            self.job.launch(&self.launch.clone().param(self.job.iteration().0)).unwrap();
            self.job.end_iteration().unwrap();
        }
        self.job.fetch(self.field).unwrap()
    }
}

/// One program, issued both to a cluster and to the reference.
struct Twins {
    real: Ring,
    reference: Ring,
}

impl Twins {
    fn new(bed: &Bed, spec: JobSpec) -> Self {
        let reference = Ring::new(Job::reference(Arc::new(stencil_programs::kernels())));
        let mut twins = Self { real: Ring::new(bed.cluster.open(spec).unwrap()), reference };
        twins.step_and_compare();
        twins
    }

    fn step_and_compare(&mut self) {
        assert!(self.real.step() == self.reference.step(), "it differs from the reference run");
    }

    /// Puts a new partition in the place of `old`, which lies between `before` and `after`.
    fn replace(&mut self, [before, old, after]: [u32; 3], new: u32) {
        let edit = Edit {
            remove: vec![PartitionId(old)],
            add: vec![PartitionId(new)],
            add_edges: vec![edge(self.real.graph, before, new), edge(self.real.graph, new, after)],
            ..Edit::default()
        };
        self.edit(edit);
    }

    fn edit(&mut self, edit: Edit) {
        self.real.job.edit(edit.clone()).unwrap();
        self.reference.job.edit(edit).unwrap();
        self.step_and_compare();
    }
}

fn edge(graph: TopologyRef, from: u32, to: u32) -> Edge {
    Edge { topology: graph.id(), from: PartitionId(from), to: PartitionId(to) }
}

/// A job called `j` that only the test patches.
fn spec() -> JobSpec {
    JobSpec { balance: false, ..job_spec("j") }
}

/// How many partitions each machine holds, if any.
fn held(bed: &Bed) -> BTreeMap<String, u64> {
    let workers = bed.status("j").workers.into_iter().filter(|&(_, count)| count > 0);
    workers.map(|(worker, count)| (worker.machine.0, count)).collect()
}

fn rollbacks(bed: &Bed) -> usize {
    bed.lab().count_events("j", "resumed")
}

fn kill(bed: &Bed, role: &str, machine: &str) {
    let pids = bed.lab().pids_where(|p| p["role"] == role && p["machine"] == machine);
    signal(pids[0], Signal::KILL);
}

fn all_partitions() -> String {
    (0..PARTITIONS).map(|partition| partition.to_string()).collect::<Vec<_>>().join(",")
}

#[test]
fn named_partitions_go_where_they_are_sent_and_nothing_is_rolled_back_or_rebuilt() {
    let bed = Bed::new(3, 1);
    let mut twins = Twins::new(&bed, spec());
    let blocks_sent = twins.real.job.traffic().unwrap().blocks_sent;
    bed.lab().ask(&format!("move j --partitions {} --to m1/0", all_partitions()));
    twins.step_and_compare();
    assert_eq!(held(&bed), [("m1".into(), 24)].into());
    bed.lab().ask("move j --partitions 3,4,17 --to m2/0");
    bed.lab().ask("move j --partitions 9");
    twins.step_and_compare();
    assert_eq!(held(&bed), [("m0".into(), 1), ("m1".into(), 20), ("m2".into(), 3)].into());
    bed.lab().ask("move j --count 6");
    twins.step_and_compare();

    let patches = bed.lab().events("j", "patched");
    let moved: Vec<_> = patches.iter().rev().take(4).map(|e| e["partitions"].as_u64()).collect();
    assert_eq!(moved, [6, 1, 3, 16].map(Some));
    assert_eq!((rollbacks(&bed), twins.real.job.traffic().unwrap().blocks_sent), (0, blocks_sent));
}

#[test]
fn new_machines_take_a_fair_share_and_a_drained_one_can_be_switched_off() {
    let bed = Bed::new(3, 1);
    let mut twins = Twins::new(&bed, spec());
    bed.lab().ask("up --machines 6");
    eventually("all six work", || held(&bed).len() == 6);
    twins.step_and_compare();
    assert!(held(&bed).values().all(|count| (3..=5).contains(count)), "{:?}", held(&bed));

    bed.lab().ask("drain m0");
    eventually("m0 has left", || bed.status("j").workers.iter().all(|(w, _)| w.machine.0 != "m0"));
    twins.step_and_compare();
    kill(&bed, "node", "m0");
    eventually("m0 is missed", || {
        bed.lab().pids_where(|p| p["machine"] == "m0" && p["connected"] == true).is_empty()
    });
    twins.step_and_compare();
    assert_eq!((held(&bed).values().sum::<u64>(), rollbacks(&bed)), (24, 0));
}

#[test]
fn spares_take_over_whole_from_a_drained_and_from_a_dead_machine() {
    let bed = Bed::new(5, 1);
    let mut twins = Twins::new(&bed, JobSpec { workers: Some(3), spares: 2, ..spec() });
    let busy: Vec<_> = held(&bed).into_keys().collect();
    assert_eq!((busy.len(), bed.status("j").spares), (3, 2));
    bed.lab().ask(&format!("drain {}", busy[0]));
    eventually("the drained machine is idle", || !held(&bed).contains_key(&busy[0]));
    twins.step_and_compare();
    assert_eq!(rollbacks(&bed), 0);

    kill(&bed, "node", &busy[1]);
    eventually("the dead machine is replaced", || !held(&bed).contains_key(&busy[1]));
    twins.step_and_compare();
    assert_eq!(held(&bed).into_values().collect::<Vec<_>>(), [8, 8, 8]);
    assert_eq!(bed.status("j").spares, 0);
}

#[test]
fn a_drain_and_a_move_cross_edits_and_a_kill_and_give_the_same_answers() {
    let bed = Bed::new(5, 1);
    let spec = JobSpec { workers: Some(3), spares: 1, ..spec() };
    let mut twins = Twins::new(&bed, spec);
    let busy: Vec<_> = held(&bed).into_keys().collect();
    bed.lab().ask(&format!("drain {} --no-wait", busy[0]));
    twins.replace([4, 5, 6], 100);
    eventually("the drained machine is idle", || {
        twins.step_and_compare();
        !held(&bed).contains_key(&busy[0])
    });
    assert_eq!(rollbacks(&bed), 0);

    let most = Vec::from_iter((6..PARTITIONS).map(|p| p.to_string())).join(",");
    bed.lab().ask(&format!("move j --partitions {most} --to {}/0", busy[1]));
    twins.step_and_compare();
    kill(&bed, "worker", &busy[2]);
    eventually("it has rolled back", || rollbacks(&bed) == 1);
    twins.step_and_compare();
    assert!(held(&bed)[&busy[1]] >= 18, "the rollback lost moves: {:?}", held(&bed));
}

#[test]
fn bad_moves_and_drains_are_refused_with_the_reason_and_change_nothing() {
    let (bed, data) = (Bed::new(3, 1), tempfile::tempdir().unwrap());
    let lab = bed.lab();
    let options = "--machine small --cores 1 --memory 1M --quiet --data";
    let _small = lab.start(&format!("node {options} {}", data.path().display()));
    let mut twins = Twins::new(&bed, JobSpec { workers: Some(4), ..spec() });
    kill(&bed, "node", "m2");
    eventually("m2 is given up", || !held(&bed).contains_key("m2"));
    twins.step_and_compare();

    let state = || (bed.status("j").epoch, held(&bed), rollbacks(&bed));
    let before = state();
    let too_much = format!("move j --partitions {} --to small/0", all_partitions());
    for (request, reason) in [
        ("move j --partitions 1,99 --to m0/0", "no partition 99"),
        ("move j --partitions 1,1", "named twice"),
        ("move j --count 25", "only 24 partitions"),
        ("move j --partitions 1 --to m9/0", "m9/0 is not one of the job's workers"),
        ("move j --partitions 1 --to m2/0", "m2/0 is not one of the job's workers"),
        (&too_much, "has memory for"),
        ("move nobody --count 1", "no job called `nobody`"),
        ("drain m9", "no machine called `m9`"),
        ("drain m0", "checkpoints need three"),
    ] {
        fails(&mut lab.command(request), 3, reason);
    }
    twins.step_and_compare();
    assert_eq!(state(), before);
}

#[test]
fn a_rollback_crosses_changes_of_graph_and_moves() {
    let bed = Bed::new(4, 1);
    let hour = Some(3_600_000);
    let mut twins = Twins::new(&bed, JobSpec { checkpoint_every_ms: hour, ..spec() });
    twins.replace([4, 5, 6], 100);
    // An export takes a checkpoint at once.
    let folder = tempfile::tempdir().unwrap();
    bed.lab().ask(&format!("export j {}", folder.path().display()));
    let checkpoint = bed.status("j").checkpoint;

    twins.replace([4, 100, 6], 101);
    twins.replace([11, 12, 13], 100);
    bed.lab().ask("move j --partitions 100,101 --to m1/0");
    let (cut, shortcut) = (edge(twins.real.graph, 20, 21), edge(twins.real.graph, 2, 21));
    twins.edit(Edit { remove_edges: vec![cut], add_edges: vec![shortcut], ..Edit::default() });
    assert_eq!(rollbacks(&bed), 0);

    kill(&bed, "worker", "m1");
    twins.step_and_compare();
    let resumed = bed.lab().events("j", "resumed");
    assert_eq!(resumed[0]["iteration"].as_u64(), checkpoint.map(|iteration| iteration.0));
    twins.replace([11, 100, 13], 12);
    assert_eq!(held(&bed).values().sum::<u64>(), 24);
}

#[test]
fn the_balancer_relieves_a_hot_worker_and_says_why() {
    let bed = Bed::new(3, 2);
    let bench = "bench ring --grid 6x6 --steps 10000000 --task-us 5000 --kernel wait --name j";
    let _driver = bed.lab().start(bench);
    bed.lab().await_event("j", "committed");
    bed.lab().ask(&format!("move j --partitions {} --to m1/0", all_partitions()));
    let by_balancer = |event: &serde_json::Value| {
        event["reason"].as_str().unwrap().starts_with("balancing: the busiest worker had")
    };
    eventually("the balancer has acted", || {
        bed.lab().events("j", "patched").iter().any(by_balancer) && held(&bed)["m1"] < 18
    });
    assert_eq!(rollbacks(&bed), 0);
}

/// The sum of a figure over the lines in which the workers say that partitions have arrived.
fn arrived(bed: &Bed, figure: &str) -> u64 {
    let log = |machine| bed.local.folder().join(format!("m{machine}/logs/worker-0.log"));
    let text = String::from_iter((0..4).map(|it| std::fs::read_to_string(log(it)).unwrap()));
    let lines = text.lines().filter_map(|it| serde_json::from_str::<serde_json::Value>(it).ok());
    lines.filter_map(|line| line[figure].as_u64()).sum()
}

#[test]
fn saved_partitions_come_from_stores_and_from_their_owners_once_they_have_changed() {
    let bed = Bed::new(4, 1);
    let mut twins = Twins::new(&bed, JobSpec { checkpoint_every_ms: Some(3_600_000), ..spec() });
    let (folder, state) = (tempfile::tempdir().unwrap(), u64::from(PARTITIONS) * WORDS * 8);
    // An export takes a checkpoint at once.
    bed.lab().ask(&format!("export j {}", folder.path().display()));
    // The halos are stale at each move, and so are not sent.
    for states_sent in [0, 1] {
        bed.lab().ask(&format!("move j --count {PARTITIONS}"));
        twins.step_and_compare();
        let sent = || (arrived(&bed, "from_stores"), arrived(&bed, "from_old_owners") / state);
        eventually("they log it", || sent() == (state, states_sent));
    }
    assert_eq!(rollbacks(&bed), 0);
}
