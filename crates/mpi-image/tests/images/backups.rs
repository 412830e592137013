//! A store stays right when it, or its cluster, is put back from a backup.

use std::fs;
use std::process::Command;

use crate::files::run;
use crate::job::{Job, Tree};
use crate::{Functions, named};

pub const TESTS: Functions = named![
    a_job_goes_on_in_a_restored_folder,
    a_checkpoint_is_refused_after_a_rollback_to_before_it,
    an_export_that_no_driver_saw_outlasts_a_later_resume,
];

/// A job that has run three epochs, with its files after the first, and its image after the second.
fn job() -> (Job, Tree, Vec<u8>) {
    let mut job = Job::new();
    let mut rank = run(&mut job, &["write a 3", "write b 4", "hold log", "add"]).unwrap();
    let (first, mut image) = (job.tree(), Vec::new());
    for orders in [["epoch 1", "write a 5", "add"], ["epoch 2", "write b 6", "add"]] {
        image = rank.save();
        orders.iter().for_each(|it| drop(rank.ask(it).unwrap()));
    }
    (job, first, image)
}

fn a_job_goes_on_in_a_restored_folder() {
    for links in ["--preserve=links", "--no-preserve=links"] {
        let ((mut job, first, image), backup) = (job(), tempfile::tempdir().unwrap());
        let name = format!(".stencil-ranks-{:016x}", job.id);
        let outer = job.folder.path().ancestors().skip(1).map(|it| it.join(&name));
        let folders =
            Vec::from_iter(outer.filter(|it| it.exists()).chain([job.folder.path().into()]));
        let copied =
            Command::new("cp").args(["-a", links]).args(&folders).arg(backup.path()).status();
        assert!(copied.unwrap().success());
        for folder in &folders {
            fs::remove_dir_all(folder).unwrap();
            fs::rename(backup.path().join(folder.file_name().unwrap()), folder).unwrap();
        }
        job.roll_back(2).unwrap();
        let mut rank = job.start_rank(0, Some(&image)).unwrap();
        for order in ["epoch 2", "write a 7", "write b 8", "add"] {
            rank.ask(order).unwrap();
        }
        job.begin_generation().and_then(|_| job.roll_back(1)).unwrap();
        assert_eq!(job.tree(), first);
    }
}

fn a_checkpoint_is_refused_after_a_rollback_to_before_it() {
    let (mut job, ..) = job();
    job.roll_back(1).unwrap();
    job.ask(&format!("descent {} 1 1", job.id)).unwrap();
    let refusal = job.ask(&format!("descent {} 1 2", job.id)).unwrap_err();
    assert!(refusal.contains("gone back to iteration 1"), "{refusal}");
}

fn an_export_that_no_driver_saw_outlasts_a_later_resume() {
    let (mut job, first, _) = job();
    for epoch in [2, 1] {
        job.begin_generation().and_then(|_| job.roll_back(epoch)).unwrap();
        job.ask(&job.release(epoch)).unwrap();
    }
    assert_eq!(job.tree(), first);
}
