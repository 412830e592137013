//! The parts' own rules, with no job around them.

use stencil_model::{Failure, Iteration, Place, RestartPoint, Statement, StatementId};
use stencil_protocol::client::{Exporting, RetryKey};
use stencil_protocol::status::ScriptState;
use stencil_protocol::worker::WorkerInfo;
use stencil_protocol::{Attempt, CheckpointId, JobId, MachineName, Position, RankId};

use super::allocation::Allocation;
use super::blame::Blame;
use super::checkpoints::Checkpoints;
use super::drivers::Drivers;
use super::exports::Exports;
use super::history::History;
use super::record::Record;

#[test]
fn a_user_displaces_a_periodic_export_but_not_another_users() {
    let (mut exports, from) = (Exports::default(), StatementId(7));
    let want = |exports: &mut Exports, folder: &str, how| exports.want(folder.into(), how, from, 0);
    assert!(want(&mut exports, "relative", Exporting::Once).is_err());
    want(&mut exports, "/a", Exporting::Every(5)).unwrap();
    assert!(want(&mut exports, "/b", Exporting::Once).unwrap_err().contains("/a is under way"));
    assert!(!exports.end(None, None, 1), "it answers no request");
    assert!(exports.end(Some(1), Some(CheckpointId(3)), 2));

    exports.want_periodic(from, 0);
    assert!(!exports.clone().end(Some(2), None, 3), "nobody waits for it");
    want(&mut exports, "/b", Exporting::Once).unwrap();
    exports.want_periodic(from, 0);
    assert!(exports.end(Some(3), None, 4));
    assert_eq!((exports.exported, exports.last_ms), (Some(CheckpointId(3)), 2));

    want(&mut exports, "", Exporting::Stop).unwrap();
    exports.want_periodic(from, 0);
    assert!(exports.request.is_none());
}

#[test]
fn an_export_waits_for_a_good_cut_only_for_a_time_and_while_checkpoints_work() {
    let mut exports = Exports::default();
    assert!(!exports.may_wait(0));
    exports.want("/a".into(), Exporting::Once, StatementId(7), 1000).unwrap();
    assert_eq!(exports.wanted_from(), Some(StatementId(7)));
    assert!(exports.may_wait(30_999) && !exports.may_wait(31_000));
    exports.on_checkpoint_failed();
    assert!(exports.wanted_from().is_none() && !exports.may_wait(1000));
}

#[test]
fn only_a_streak_of_memory_kills_from_one_checkpoint_fails_a_job() {
    let fails = |kills: &[(u64, u32)]| {
        let mut blame = Blame::default();
        let mut kill = |&(at, attempt)| blame.on_memory_kill(StatementId(at), Attempt(attempt), "");
        kills.iter().position(|it| kill(it).is_some())
    };
    let attempts = |all: [u32; 7]| all.map(|attempt| (0, attempt));
    assert_eq!(fails(&attempts([0, 1, 3, 4, 5, 6, 7])), Some(5));
    assert_eq!(fails(&attempts([0, 0, 1, 2, 3, 4, 5])), Some(6), "an attempt counts once");
    assert_eq!(fails(&attempts([0, 1, 4, 5, 6, 7, 8])), None);
    assert_eq!(fails(&[(0, 0), (0, 1), (9, 2), (9, 3), (9, 4), (9, 5)]), None);
}

#[test]
fn a_crash_is_forgotten_once_its_iteration_is_committed() {
    let place = |at| Place { kernel: "k".into(), partition: None, iteration: Iteration(at) };
    let mut blame = Blame::default();
    let mut crash = |at, done| blame.on_crash(vec![place(at)], String::new(), Iteration(done));
    assert!([(4, 4), (4, 4), (4, 5), (5, 5), (5, 5)].iter().all(|it| crash(it.0, it.1).is_none()));
    assert!(matches!(crash(5, 5), Some(Failure::Crashes { .. })));
    assert!(!blame.has_crashed_at(&[place(4)]) && blame.suspects().eq([&place(5)]));
}

#[test]
fn a_reason_for_not_saving_is_news_once_and_lost_pages_come_first() {
    let mut checkpoints = Checkpoints::new(JobId(0), 0);
    assert!(!checkpoints.give_up(Some(CheckpointId(0)), "none is pending"));
    assert_eq!(checkpoints.why_not_saved(), None);
    assert!(checkpoints.give_up(None, "too few") && !checkpoints.give_up(None, "too few"));
    let lost = checkpoints.set_lost_pages(Some(1..=1));
    assert!(lost.is_some() && checkpoints.set_lost_pages(Some(1..=2)).is_none());
    assert_eq!(checkpoints.why_not_saved(), lost);
    assert_eq!(checkpoints.for_retry().not_saved, None);
    assert_eq!(checkpoints.set_lost_pages(None), None);
    assert_eq!(checkpoints.retire().why_not_saved(), Some("too few"));
}

#[test]
fn a_script_has_a_state_only_while_the_submitted_driver_has_the_job() {
    let host = MachineName("m".into());
    let mut own = Drivers::default();
    own.move_to(host.clone());
    assert_eq!(own.host, None);

    let mut drivers = Drivers::submitting(Default::default());
    drivers.move_to(host.clone());
    drivers.open(RetryKey(1), StatementId(3), true);
    drivers.end_script(ScriptState::Succeeded);
    assert_eq!(drivers.clone().retire(false).script, Some(ScriptState::Succeeded));
    drivers.open(RetryKey(2), StatementId(4), false);
    drivers.end_script(ScriptState::Succeeded);
    assert_eq!(drivers.script, None);
    let closed = drivers.closed();
    assert_eq!((closed.key, closed.inherited, &closed.host), (None, None, &Some(host)));
}

#[test]
fn drivers_are_numbered_across_a_retry_and_in_a_new_series_after_a_recovery() {
    let mut drivers = Drivers::default();
    drivers.open(RetryKey(9), StatementId(0), false);
    let first = drivers.newest.clone();
    let mut drivers = drivers.closed();
    drivers.open(RetryKey(1), StatementId(0), false);
    assert!(drivers.newest.series == first.series && drivers.newest.number > first.number);
    drivers.begin_series(stencil_protocol::Incarnation(7));
    assert_ne!(drivers.newest.series, first.series);
}

#[test]
fn an_allocation_counts_each_core_once_and_gives_no_id_twice() {
    let worker = |n: u32| WorkerInfo { cores: 1 << n, ..stencil_fixtures::worker(n, 0, 1) };
    let mut allocation = Allocation::default();
    allocation.start(vec![worker(0), worker(1)], vec![worker(1), worker(2), worker(3)]);
    assert_eq!((allocation.cores, allocation.spare_cores(), allocation.strength), (15, 12, 2));
    allocation.add(worker(2), Position(5));
    assert_eq!((allocation.cores, allocation.spare_cores()), (15, 8));
    allocation.remove(RankId(0));
    allocation.reserve(Vec::new());
    assert_eq!((allocation.cores, allocation.retire().cores), (6, 6));
    assert_eq!((allocation.emptied().cores, allocation.emptied().next), (0, RankId(3)));
}

#[test]
fn a_record_is_held_from_its_first_page_that_is_not_stored() {
    let mut record = Record::new(4, 2, b"abcdefghij");
    assert_eq!((record.len(), record.waiting_pages(), record.waiting_bytes()), (18, 2..4, 8));
    let read = |record: &Record| [7, 9, 13, 17].map(|at| record.read(at).unwrap_or_default());
    assert_eq!(read(&record), ["", "bcd", "fgh", "j"]);
    record.drop_pages(3);
    assert_eq!((record.stored_pages(), record.waiting_bytes()), (3, 4));
    record.drop_pages(9);
    assert_eq!(read(&record), ["", "", "", "j"]);
    assert_eq!((record.stored_pages(), record.len()), (4, 18));
}

#[test]
fn only_whole_pages_between_the_first_restart_point_and_the_saved_one_are_skipped() {
    let mut history = History::starting_at(Default::default(), Record::new(7, 0, &[]));
    let mut ends = Vec::new();
    for _ in 0..9 {
        let point = RestartPoint { data: "state".into(), ..RestartPoint::default() };
        history.append(Statement::RestartPoint(point)).unwrap();
        ends.push(history.head);
    }
    let (first, last) = (ends[0].record.div_ceil(7), ends[7].record / 7);
    assert!(first < last && history.skipped_pages().is_empty());
    assert!(history.skipped_pages_at(ends[1]).is_empty());
    assert_eq!(history.skipped_pages_at(ends[8]), first..last);
    history.advance_base(ends[8]);
    assert_eq!(history.skipped_pages(), first..last);
}
