//! The check must be able to fail: each test spoils one thing in the logs of a sound run.

use serde_json::json;
use stencil_checker::{Fact, JobFact};
use stencil_client::model::Iteration;
use stencil_client::protocol::status::{Event, EventKind};
use stencil_client::protocol::{Attempt, CheckpointId, JobId, MachineName};

use crate::disks::{Pack, Sighting};
use crate::record::END;

const SECOND: u64 = 1_000_000;
const JOB: &str = "long-7";

/// Checkpoints 1 and 2 are saved at 10 and 20 seconds, and the job rolls back at 30.
struct Logs {
    /// With times in seconds.
    disks: [Vec<(u64, Sighting)>; 3],
    faults: &'static str,
    wrong_days: bool,
    /// When a third checkpoint, which writes nothing, is saved.
    idle_save: Option<u64>,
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
            (31, Sighting::Printed(format!("FIRST TASK 7 200 {}", 31 * SECOND))),
            (99, Sighting::Watched(99 * SECOND)),
        ]
    };
    Logs { disks: ["m0", "m1", "m2"].map(disk), faults: "", wrong_days: false, idle_save: None }
}

fn history(idle_save: Option<u64>) -> Vec<(u64, Fact)> {
    let saved = |id| {
        let (checkpoint, policy) = (CheckpointId(id), String::new());
        EventKind::CheckpointSaved { checkpoint, machines_min: 3, bytes: 1, policy }
    };
    let resumed = EventKind::Resumed { attempt: Attempt(1), local: false, reason: String::new() };
    let events = [(10, 100, saved(1)), (20, 200, saved(2)), (30, 200, resumed)];
    let events = events.into_iter().chain(idle_save.map(|at| (at, 300, saved(3))));
    let events = events.map(|(at, iteration, kind)| {
        let event = Event { index: at, time_ms: at * 1000, iteration: Iteration(iteration), kind };
        (at, Fact::Job(JOB.into(), JobFact::Event { client: 0, event }))
    });
    let nodes = ["m0", "m1", "m2"].map(|name| MachineName(name.into())).into();
    let start = [(2, Fact::Connected(nodes)), (2, Fact::Job(JOB.into(), JobFact::Id(JobId(0))))];
    start.into_iter().chain(events).chain([(99, Fact::Fault(END.into()))]).collect()
}

/// The report on these logs. Each file ends in half a line.
fn judge(logs: &Logs) -> String {
    fn text<T: serde::Serialize>(entries: &[(u64, T)]) -> String {
        let lines = entries.iter().map(|(at, entry)| format!("{}\n", json!([at * SECOND, entry])));
        lines.collect::<String>() + "[41000"
    }
    let folder = tempfile::tempdir().unwrap();
    let write = |name: &str, text: &str| std::fs::write(folder.path().join(name), text).unwrap();
    write("history-1.jsonl", &text(&history(logs.idle_save)));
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
    expect("ran iteration 100", |logs| logs.disks[0][4].1 = Sighting::Printed(line));
    expect("wrong inputs", |logs| logs.disks[0][4].1 = Sighting::Printed("WRONG INPUT".into()));
}
