//! The check must be able to fail: each test spoils one thing in the logs of a sound run.

use serde_json::json;
use stencil_checker::{Fact, JobFact};
use stencil_client::model::{FieldId, Iteration};
use stencil_client::protocol::status::{Event, EventKind};
use stencil_client::protocol::{Attempt, CheckpointId, JobId, MachineName, WorkerName};

use crate::disks::{Pack, Sighting};
use crate::record::END;

const JOB: &str = "long-7";
const SECOND: u64 = 1_000_000;

/// Checkpoints 1 and 2 are saved at 10 and 20 seconds, and the job recovers at 15 and 30.
struct Logs {
    /// With times in seconds.
    disks: [Vec<(u64, Sighting)>; 3],
    faults: &'static str,
    wrong_days: bool,
    /// When a third checkpoint, which writes nothing, is saved.
    idle_save: Option<u64>,
    /// The fields that it says it leaves out. If there are any, a fourth follows 10 seconds later.
    left_out: Vec<FieldId>,
    /// The field that the reference run found dead, and in which iteration.
    dead: Option<(Iteration, FieldId)>,
    /// The count of recoveries, and the machines whose workers the leader listed.
    lists: Vec<(u32, &'static str)>,
}

fn pack(checkpoint: u64) -> Pack {
    Pack { job: 0, checkpoint, shard: 0, field: 0 }
}

fn sound() -> Logs {
    let disk = |machine: &str| {
        vec![
            (1, Sighting::Began(machine.into())),
            (9, Sighting::Sound(pack(1), 9 * SECOND)),
            (19, Sighting::Sound(pack(2), 19 * SECOND)),
            (21, Sighting::Gone(pack(1))),
            (31, Sighting::Printed(0, format!("FIRST TASK 7 200 {}", 31 * SECOND))),
            (99, Sighting::Watched(99 * SECOND)),
        ]
    };
    Logs {
        disks: ["m0", "m1", "m2"].map(disk),
        faults: "",
        wrong_days: false,
        idle_save: None,
        left_out: Vec::new(),
        dead: None,
        lists: Vec::new(),
    }
}

fn history(logs: &Logs) -> Vec<(u64, Fact)> {
    let saved = |id| {
        let (checkpoint, policy) = (CheckpointId(id), String::new());
        EventKind::CheckpointSaved {
            checkpoint,
            machines_min: 3,
            bytes: 1,
            policy,
            left_out: if id == 3 { logs.left_out.clone() } else { Vec::new() },
        }
    };
    let resumed = |attempt| EventKind::Resumed { attempt: Attempt(attempt), reason: String::new() };
    let events =
        [(10, 100, saved(1)), (15, 100, resumed(1)), (20, 200, saved(2)), (30, 200, resumed(2))];
    let later =
        logs.idle_save.filter(|_| !logs.left_out.is_empty()).map(|at| (at + 10, 400, saved(4)));
    let events =
        events.into_iter().chain(logs.idle_save.map(|at| (at, 300, saved(3)))).chain(later);
    let events = events.map(|(at, iteration, kind)| {
        let event = Event { index: at, time_ms: at * 1000, iteration: Iteration(iteration), kind };
        (at, Fact::Job(JOB.into(), JobFact::Event { client: 0, event }))
    });
    let nodes = ["m0", "m1", "m2"].map(|name| MachineName(name.into())).into();
    let start = [(2, Fact::Connected(nodes)), (2, Fact::Job(JOB.into(), JobFact::Id(JobId(0))))];
    let lists = logs.lists.iter().map(|(count, machines)| {
        let worker = |name: &str| WorkerName { machine: MachineName(name.into()), index: 0 };
        let workers = JobFact::Workers(*count, machines.split(' ').map(worker).collect());
        (98, Fact::Job(JOB.into(), workers))
    });
    let dead = (2, Fact::Job(JOB.into(), JobFact::DeadFields(logs.dead.into_iter().collect())));
    start
        .into_iter()
        .chain([dead])
        .chain(events)
        .chain(lists)
        .chain([(99, Fact::Fault(END.into()))])
        .collect()
}

/// The report on these logs. Each file ends in half a line.
fn judge(logs: &Logs) -> String {
    fn text<T: serde::Serialize>(entries: &[(u64, T)]) -> String {
        let lines = entries.iter().map(|(at, entry)| format!("{}\n", json!([at * SECOND, entry])));
        lines.collect::<String>() + "[41000"
    }
    let folder = tempfile::tempdir().unwrap();
    let write = |name: &str, text: &str| std::fs::write(folder.path().join(name), text).unwrap();
    write("history-1.jsonl", &text(&history(logs)));
    write("faults.log", logs.faults);
    (0..3).for_each(|n| write(&format!("disks-m{n}.jsonl"), &text(&logs.disks[n])));
    let clocks = super::Clocks { skew_us: SECOND / 10, wrong_days: logs.wrong_days };
    super::check(&[folder.path().into()], clocks).unwrap().to_string()
}

#[track_caller]
fn expect(words: &str, spoil: impl FnOnce(&mut Logs)) {
    let mut logs = sound();
    spoil(&mut logs);
    let report = judge(&logs);
    assert!(report.contains(words), "{report}");
}

#[test]
fn a_sound_run_passes() {
    expect("\n0 violations", |_| {});
}

#[test]
fn a_third_copy_that_comes_late_is_caught() {
    expect("synced only on", |logs| logs.disks[2][1].1 = Sighting::Sound(pack(1), 11 * SECOND));
}

#[test]
fn a_copy_that_goes_early_is_caught_unless_the_test_took_it() {
    let drop_early = |logs: &mut Logs| logs.disks[2].insert(2, (15, Sighting::Gone(pack(1))));
    expect("still needed it", drop_early);
    expect("\n0 violations", |logs| {
        drop_early(logs);
        logs.faults = "14.5 damage m2";
    });
}

#[test]
fn a_copy_that_power_loss_takes_or_tears_is_caught() {
    let restart = [(15, Sighting::Began("m2".into())), (15, Sighting::Watched(15 * SECOND))];
    expect("still needed it", |logs| drop(logs.disks[2].splice(2..2, restart)));
    expect("torn", |logs| logs.disks[2].insert(2, (15, Sighting::Unsound(pack(1)))));
}

#[test]
fn a_destroyed_copy_must_be_rebuilt_in_time() {
    for (idle_save, words) in [(50, "\n0 violations"), (90, "synced only on")] {
        expect(words, |logs| {
            logs.disks[2].insert(5, (35, Sighting::Gone(pack(2))));
            (logs.faults, logs.idle_save) = ("34 damage m2", Some(idle_save));
        });
    }
}

#[test]
fn a_checkpoint_may_leave_out_only_a_field_that_it_names_and_that_the_reference_found_dead() {
    for (dead, field, words) in [
        (Some((300, 0)), 0, "\n0 violations"),
        (Some((300, 0)), 1, "synced only on"),
        (Some((300, 1)), 0, "synced only on"),
        (Some((299, 0)), 0, "synced only on"),
        (None, 0, "synced only on"),
    ] {
        expect(words, |logs| {
            (logs.idle_save, logs.left_out) = (Some(40), vec![FieldId(field)]);
            logs.dead = dead.map(|(iteration, field)| (Iteration(iteration), FieldId(field)));
            let other = Pack { field: 2, ..pack(3) };
            for disk in &mut logs.disks {
                disk.insert(5, (39, Sighting::Sound(other, 39 * SECOND)));
                disk.insert(6, (41, Sighting::Gone(pack(2))));
            }
        });
    }
}

#[test]
fn fields_may_have_different_shards_but_none_may_lack_one() {
    // Each is a field, a shard and its number of partitions.
    let packs = [(0, 0, 3), (0, 1, 3), (1, 0, 2), (1, 1, 2), (1, 2, 2)];
    for (missing, words) in [
        (5, "\n0 violations"),
        (1, "s1-f0.pack was synced only on {}"),
        (3, "s1-f1.pack was synced only on {}"),
        (4, "s2-f1.pack was synced only on {}"),
    ] {
        expect(words, |logs| {
            for (_, (field, shard, count)) in (0..).zip(packs).filter(|it| it.0 != missing) {
                let pack = Pack { field, shard, ..pack(2) };
                let seen = [Sighting::Sound(pack, 19 * SECOND), Sighting::Holds(pack, count)];
                for disk in &mut logs.disks {
                    disk.splice(3..3, seen.clone().map(|it| (19, it)));
                }
            }
        });
    }
}

#[test]
fn a_clock_that_is_a_day_ahead_hides_nothing() {
    const DAY: u64 = 86_400;
    for (copied, words) in [(9, "\n0 violations"), (11, "synced only on")] {
        expect(words, |logs| {
            logs.disks[2][1] = (DAY + copied, Sighting::Sound(pack(1), (DAY + copied) * SECOND));
            logs.wrong_days = true;
        });
    }
}

#[test]
fn a_machine_with_no_log_is_trusted_and_counted() {
    expect("2  packs with a copy taken on trust", |logs| logs.disks[2].clear());
}

#[test]
fn what_kernels_saw_is_heard() {
    let line = format!("FIRST TASK 7 100 {}", 31 * SECOND);
    expect("ran iteration 100", |logs| logs.disks[0][4].1 = Sighting::Printed(0, line));
    expect("wrong inputs", |logs| logs.disks[0][4].1 = Sighting::Printed(0, "WRONG INPUT".into()));
}

#[test]
fn a_checkpoint_that_reached_no_disk_is_caught() {
    let is_copy = |sighting: &Sighting| matches!(sighting, Sighting::Sound(..));
    expect("synced only on {}", |logs| {
        logs.disks.iter_mut().for_each(|disk| disk.retain(|(_, sighting)| !is_copy(sighting)));
    });
}

/// The worker of `m0` runs these first tasks, as seconds and iterations.
#[track_caller]
fn expect_of_m0(words: &str, lists: &[(u32, &'static str)], tasks: &[(u64, u64)]) {
    let line = |&(at, iteration): &(u64, u64)| {
        (at, Sighting::Printed(0, format!("FIRST TASK 7 {iteration} {}", at * SECOND)))
    };

    expect(words, |logs| {
        logs.lists = lists.to_vec();
        logs.disks[0].splice(4..5, tasks.iter().map(line));
    });
}

const REPLACED: [(u32, &str); 3] = [(0, "m0 m1"), (1, "m1 m2"), (2, "m1 m2")];
const BACK: [(u32, &str); 4] = [REPLACED[0], REPLACED[1], REPLACED[2], (2, "m0 m1")];

#[test]
fn a_worker_that_slept_through_a_recovery_answers_to_the_one_that_replaced_it() {
    expect_of_m0("\n0 violations", &REPLACED, &[(31, 110)]);
    expect_of_m0("\n0 violations", &BACK, &[(31, 110), (32, 210)]);
    expect_of_m0("ran iteration 90, but 100", &REPLACED, &[(31, 90)]);
}

#[test]
fn any_other_answers_to_the_latest() {
    let (blamed, late) = ("ran iteration 110, but 200", &[(31, 110)]);
    let [first, second, third] = REPLACED;
    // It was never listed; nothing was, after the latest; it was drained; the latest replaced it.
    expect_of_m0(blamed, &[], late);
    expect_of_m0(blamed, &[first, second], late);
    expect_of_m0(blamed, &[first, (0, "m1"), second, third], late);
    expect_of_m0(blamed, &[first, (1, "m0 m1"), third], late);
    // It is a replacement in the latest; it came back; it has straggled already.
    expect_of_m0(blamed, &[first, second, (2, "m0 m1")], &[(31, 110), (32, 210)]);
    expect_of_m0(blamed, &BACK, late);
    expect_of_m0(blamed, &REPLACED, &[(16, 105), (31, 110)]);
    // It did not stall, so it must have come back and gone again between two lists.
    expect_of_m0(blamed, &REPLACED, &[(3, 0), (31, 110)]);
    // It came back twice; it may have come back unseen.
    expect_of_m0(blamed, &[&BACK[..], &BACK[2..]].concat(), &[(31, 110), (32, 210)]);
    expect_of_m0(blamed, &[first, second, third, (3, "m0 m1")], late);
}
