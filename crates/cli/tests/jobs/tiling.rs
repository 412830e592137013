//! Jobs whose tiles Stencil chooses.

use rustix::process::Signal;

use crate::Bed;
use crate::support::{reference, signal};

const OCEAN: &str = "bench ocean --grid 5x4 --state-mib 0.1 --kernel wait --task-us 1000";

#[test]
fn the_automatic_ocean_has_one_digest_on_any_tiles() {
    let (bed, bench) = (Bed::new(3, 2), format!("{OCEAN} --steps 70"));
    let right = reference(&format!("{bench} --tiles auto"));
    let mut partitions = Vec::new();
    // Too few tiles for the cores leave them waiting, so workers compute edges first.
    for tiles in ["auto", "auto --use-workers 1", "3x2", "13x7"] {
        let report = bed.lab().ask(&format!("{bench} --tiles {tiles}")).remove(0);
        assert_eq!(report["digest"], right, "on tiles {tiles}");
        partitions.push(report["partitions"].as_u64().unwrap());
    }
    assert!(partitions[0] >= 3 * 6 && partitions[1] < partitions[0], "{partitions:?}");
}

#[test]
fn a_driver_that_is_run_again_keeps_the_tiles_though_the_job_has_lost_workers() {
    let (bed, bench) = (Bed::new(4, 2), format!("{OCEAN} --steps 300 --read --tiles auto"));
    let first = bed.lab().start(&format!("{bench} --name sea"));
    bed.lab().await_event("sea", "committed");
    drop(first);
    bed.lab().ask("drain m2");
    let report = &bed.lab().ask(&format!("{bench} --name sea"))[0];
    assert_eq!((&report["digest"], &report["resumed"]), (&reference(&bench), &true.into()));
}

#[test]
fn an_export_keeps_its_tiles_on_a_cluster_of_another_size() {
    let (bed, folder) = (Bed::new(3, 2), tempfile::tempdir().unwrap());
    let (bench, export) = (format!("{OCEAN} --steps 600 --tiles auto"), folder.path().join("out"));
    let first = bed.lab().start(&format!("{bench} --name sea --checkpoint-every 0.2"));
    bed.lab().await_event("sea", "checkpoint_saved");
    bed.lab().ask(&format!("export sea {}", export.display()));
    drop((first, bed));
    let resume = format!("{bench} --name sea --resume-from {}", export.display());
    let report = &Bed::new(3, 3).lab().ask(&resume)[0];
    assert_eq!((&report["digest"], &report["resumed"]), (&reference(&bench), &true.into()));
}

#[test]
fn divided_launches_survive_moves_and_a_killed_worker() {
    // Nine tiles for sixteen cores, so that workers compute edges first.
    let (bed, bench) = (Bed::new(4, 4), format!("{OCEAN} --steps 800"));
    let run = bed.lab().start(&format!("{bench} --tiles 3x3 --name sea --checkpoint-every 0.3"));
    bed.lab().await_event("sea", "checkpoint_saved");
    bed.lab().ask("move sea --count 2");
    signal(bed.lab().pids("worker")[1], Signal::KILL);
    assert_eq!(run.digest(), reference(&format!("{bench} --tiles auto")));
    assert!(bed.lab().count_events("sea", "resumed") > 0);
}
