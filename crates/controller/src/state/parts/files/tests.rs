use stencil_model::{PartitionId, Serial};
use stencil_protocol::client::ResultKind;
use stencil_protocol::encoded_len;

use super::paths::{BYTES_MAX, GROWTH_BYTES_MAX, REMEMBERED_BYTES, SUMMARIES_MAX};
use super::*;

fn contents(hash: u128) -> Option<Version> {
    Some(Version::Contents { len: 1, hash })
}

fn read(block: u64, partition: u32, path: &str, hash: u128) -> FileUse {
    FileUse {
        serial: Serial { block, launch: 0 },
        kernel: KernelId(0),
        partition: PartitionId(partition),
        path: path.into(),
        found: contents(hash),
        change: None,
        left: None,
        set_up: None,
        prior: None,
        is_write_once: true,
    }
}

fn written(block: u64, partition: u32, path: &str) -> FileUse {
    FileUse { found: None, change: Some(FileChange::Written), ..read(block, partition, path, 0) }
}

impl Ledger {
    fn task(&mut self, used: FileUse) -> Result<(), String> {
        self.tasks(vec![used], 0)
    }

    fn tasks(&mut self, uses: Vec<FileUse>, saved: u64) -> Result<(), String> {
        let until = uses[0].serial.block + 1;
        self.on_tasks(uses, (&[saved], until), &Schema::default())
    }

    fn driver(&mut self, place: u64, path: &str, how: DriverUse, known: u64) -> Result<(), String> {
        let note = FileNote::Used { path: path.into(), how, known, is_lasting: false };
        self.on_driver(vec![note], (0, place), place > 0)
    }
}

#[test]
fn an_earlier_logs_input_files_are_read_as_files() {
    for inputs in [InputFiles::Unchanged, InputFiles::Changing, InputFiles::AwaitDriver] {
        let bytes = postcard::to_allocvec(&(inputs, 77_u8)).unwrap();
        let (files, next): (Files, u8) = postcard::from_bytes(&bytes).unwrap();
        assert_eq!((files.inputs(), next), (inputs, 77));
    }
}

#[test]
fn an_input_changes_only_where_the_driver_says_and_a_replay_needs_the_old_one() {
    let mut ledger = Ledger::default();
    ledger.task(read(10, 0, "/in", 1)).unwrap();
    assert!(ledger.clone().task(read(20, 0, "/in", 2)).unwrap_err().contains("other contents"));
    assert!(ledger.can_repeat_from(10));
    ledger.driver(20, "/in", DriverUse::Written(contents(2)), 11).unwrap();
    assert!(ledger.clone().task(read(20, 0, "/in", 1)).is_err());
    ledger.task(read(20, 0, "/in", 2)).unwrap();
    assert!(ledger.clone().task(read(10, 0, "/in", 2)).is_err());
    ledger.task(read(10, 0, "/in", 1)).unwrap();
    assert!(!ledger.can_repeat_from(10) && ledger.can_repeat_from(20));
}

#[test]
fn tasks_can_be_repeated_after_the_driver_has_written_the_same_bytes_again() {
    let mut ledger = Ledger::default();
    ledger.task(read(10, 0, "/in", 1)).unwrap();
    ledger.driver(20, "/in", DriverUse::Written(contents(1)), 11).unwrap();
    assert!(ledger.can_repeat_from(10));
    ledger.driver(30, "/in", DriverUse::Written(contents(2)), 11).unwrap();
    ledger.task(read(30, 0, "/in", 2)).unwrap();
    ledger.driver(40, "/in", DriverUse::Written(contents(1)), 31).unwrap();
    assert!(!ledger.can_repeat_from(10));
}

#[test]
fn tasks_that_add_to_a_log_can_be_repeated_unless_one_reads_it() {
    let (mut ledger, change) = (Ledger::default(), Some(FileChange::Appended { len: 1 }));
    ledger.task(FileUse { change, ..written(10, 0, "/log") }).unwrap();
    ledger.driver(20, "/log", DriverUse::Added(None), 11).unwrap();
    assert!(ledger.can_repeat_from(10));
    ledger.task(read(20, 0, "/log", 1)).unwrap();
    assert!(!ledger.can_repeat_from(10));
}

#[test]
fn a_resumed_task_may_not_find_a_file_that_was_absent_at_the_export() {
    let (mut ledger, mut resumed) = (Ledger::default(), Ledger::default());
    let missed = FileUse { found: Some(Version::Absent), ..read(10, 0, "/flag", 0) };
    ledger.task(missed.clone()).unwrap();
    resumed.on_resumed(&ledger.carried_at(20));
    assert!(resumed.clone().task(read(10, 0, "/flag", 1)).unwrap_err().contains("the export"));
    resumed.task(missed).unwrap();
}

#[test]
fn a_race_is_found_whichever_side_is_heard_first() {
    let (mut one, mut other) = (Ledger::default(), Ledger::default());
    one.driver(20, "/out", DriverUse::Read, 0).unwrap();
    assert!(one.task(written(10, 0, "/out")).unwrap_err().contains("job.wait()"));
    other.task(written(10, 0, "/out")).unwrap();
    assert!(other.clone().driver(20, "/out", DriverUse::Read, 10).is_err());
    assert!(other.clone().driver(20, "/", DriverUse::Read, 10).is_err());
    other.driver(20, "/out", DriverUse::Read, 11).unwrap();
}

#[test]
fn a_lasting_use_races_with_every_task_until_it_is_ended() {
    let (mut ledger, how) = (Ledger::default(), DriverUse::Added(None));
    let note = FileNote::Used { path: "/log".into(), how, known: 0, is_lasting: true };
    ledger.on_driver(vec![note], (0, 10), false).unwrap();
    assert!(ledger.clone().task(read(500, 0, "/log", 1)).is_err());
    let mut taken_over = ledger.clone();
    taken_over.on_new_driver(500);
    taken_over.task(read(500, 0, "/log", 1)).unwrap();
    ledger.driver(500, "/log", how, 0).unwrap();
    assert!(ledger.clone().task(read(490, 0, "/log", 1)).is_err());
    ledger.task(read(500, 0, "/log", 1)).unwrap();
}

#[test]
fn partitions_pass_a_file_only_across_a_barrier() {
    let mut ledger = Ledger::default();
    ledger.task(written(10, 0, "/a")).unwrap();
    ledger.clone().task(read(20, 0, "/a", 1)).unwrap();
    assert!(ledger.clone().task(read(20, 1, "/a", 1)).is_err());
    ledger.on_barrier(20);
    ledger.task(read(20, 1, "/a", 1)).unwrap();
}

#[test]
fn an_unobserved_driver_allows_only_awaited_writes() {
    let mut ledger = Ledger::default();
    let unobserved = FileNote::Unobserved { known: 0, is_lasting: true };
    ledger
        .on_driver(vec![unobserved, FileNote::Awaited(vec![KernelId(0)])], (0, 10), false)
        .unwrap();
    ledger.task(written(10, 0, "/a")).unwrap();
    assert!(ledger.task(written(20, 0, "/b")).unwrap_err().contains("stencil run"));
}

#[test]
fn many_partitions_can_write_new_files_for_ever_and_none_is_left_unprotected() {
    let (mut ledger, mut saved) = (Ledger::default(), 0);
    ledger.driver(0, "/run/depth", DriverUse::Read, 0).unwrap();
    // Of the two layouts, one has a folder for each step, and one for each file.
    for step in 1..=24 {
        let path = |id| format!("/run/{step}/{id}{}", if id % 8 == 0 { "/tile" } else { "" });
        ledger.on_barrier(step);
        ledger.tasks((0..24_000).map(|id| written(step, id, &path(id))).collect(), saved).unwrap();
        if ledger.is_full(saved, step + 1) {
            assert!(encoded_len(&ledger) < REMEMBERED_BYTES + GROWTH_BYTES_MAX);
            saved = step + 1;
        }
    }
    let (news, results) = (ledger.news(None, 0).unwrap(), ledger.results(None));
    let forgotten = news.forgotten.unwrap();
    assert!(saved > 16 && news.paths.len() < 9 * 24_000 && forgotten.len() <= SUMMARIES_MAX);
    assert!(forgotten["/run/1"].is_written && !results.contains_key("/run/1/1"));
    assert_eq!(results["/run/1"], ResultKind::Forgotten);
    assert_eq!(results["/run/depth"], ResultKind::Exempt);
    assert!(ledger.clone().driver(30, "/run/1/8/tile", DriverUse::Read, 1).is_err());
    ledger.driver(30, "/run/depth", DriverUse::Read, 1).unwrap();
}

#[test]
fn a_file_of_the_set_up_is_not_forgotten() {
    let (mut files, folder) = (Files::default(), "a".repeat(1000));
    files.ledger_mut().task(written(0, 0, "/grid")).unwrap();
    files.end_set_up();
    for step in 1..=(REMEMBERED_BYTES / 1000) as u64 {
        files.ledger_mut().on_barrier(step);
        files
            .ledger_mut()
            .tasks(vec![written(step, 0, &format!("/{step}{folder}"))], step)
            .unwrap();
    }
    let paths = &files.ledger().paths;
    assert!(paths.get("/grid").is_some() && paths.get(&format!("/1{folder}")).is_none());
}

#[test]
fn a_job_that_cannot_save_fails_rather_than_forget_an_input() {
    let (mut ledger, folder) = (Ledger::default(), "a".repeat(1000));
    let mut reads =
        (1..).map(|day| (day, ledger.task(read(day, 0, &format!("/{day}{folder}"), 1))));
    let (days, refusal) = reads.find(|it| it.1.is_err()).unwrap();
    assert!(refusal.unwrap_err().contains("export") && days < BYTES_MAX as u64 / 1000);
    assert!(ledger.task(read(1, 0, &format!("/1{folder}"), 2)).unwrap_err().contains("contents"));
}
