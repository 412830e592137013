//! What an ordinary account may do with files can be undone, whatever their modes.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use crate::files::run;
use crate::job::Job;
use crate::{Functions, named};

pub const TESTS: Functions = named![
    a_read_only_file_that_is_held_for_writing_is_opened_again,
    another_accounts_files_can_be_removed_and_come_back,
    a_file_in_a_drop_box_is_saved,
    a_folders_mode_is_put_back_after_its_contents,
];

fn a_read_only_file_that_is_held_for_writing_is_opened_again() {
    let mut job = Job::new();
    let image = run(&mut job, &["hold log", "add", "chmod log"]).unwrap().save();
    for _ in 0..2 {
        job.roll_back(1).unwrap();
        let mut rank = job.start_rank(0, Some(&image)).unwrap();
        rank.ask("epoch 1").and_then(|_| rank.ask("add")).unwrap();
        assert_eq!(fs::read(job.path("log")).unwrap(), b"++");
        assert_eq!(job.path("log").metadata().unwrap().permissions().mode() & 0o777, 0o400);
    }
}

fn another_accounts_files_can_be_removed_and_come_back() {
    let mut job = Job::new();
    ["one", "two"].into_iter().for_each(|it| fs::write(job.path(it), it).unwrap());
    std::os::unix::fs::symlink("one", job.path("link")).unwrap();
    let before = job.tree();
    run(&mut job, &["remove link", "remove one", "rename two three"]).unwrap();
    job.roll_back(0).unwrap();
    assert_eq!(job.tree(), before);
}

fn a_file_in_a_drop_box_is_saved() {
    let mut job = Job::new();
    let folder = job.path("drop");
    let set_mode = |mode| fs::set_permissions(&folder, Permissions::from_mode(mode)).unwrap();
    fs::create_dir(&folder).unwrap();
    set_mode(0o1333);
    let mut rank = run(&mut job, &["write drop/saved 1"]).unwrap();
    rank.save();
    rank.ask("epoch 1").and_then(|_| rank.ask("write drop/lost 1")).unwrap();
    job.roll_back(1).unwrap();
    set_mode(0o755);
    assert!(folder.join("saved").exists() && !folder.join("lost").exists());
}

fn a_folders_mode_is_put_back_after_its_contents() {
    let mut job = Job::new();
    job.ask("mkdir out").and_then(|_| job.ask("fchmod out 555")).unwrap();
    let before = job.tree();
    run(&mut job, &["fchmod out 755", "write out/new 1", "fchmod out 500"]).unwrap();
    job.roll_back(0).unwrap();
    assert_eq!(job.tree(), before);
}
