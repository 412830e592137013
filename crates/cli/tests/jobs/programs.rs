//! Random programs on random placements. `stencil bench random --seed N --count K` runs more.

use stencil_client::protocol::client::{JobSpec, Moves};
use stencil_client::{Error, Key, job_spec};
use stencil_programs::Program;

use crate::Bed;

#[test]
fn random_programs_match_the_reference_on_any_number_of_workers() {
    let bed = Bed::new(4, 2);
    for seed in 0..48 {
        let program =
            Program { iterations: 12, sleep_us_max: seed % 3 * 100, ..Program::new(seed) };
        let (workers, templates) = (Some(1 + seed as u32 % 4), seed % 7 != 0);
        let job = bed.cluster.open(JobSpec { workers, templates, ..job_spec("random") }).unwrap();
        let answers = program.run(job).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        assert_eq!(answers, program.reference().unwrap(), "seed {seed}");
    }
}

#[test]
fn random_programs_with_ghost_zones_match_the_reference() {
    let bed = Bed::new(4, 2);
    for seed in 0..16 {
        let program = Program { iterations: 12, has_auto_tiles: true, ..Program::new(seed) };
        let (workers, ghost_zones) = (Some(2 + seed as u32 % 3), program.ghost_zones());
        let job = bed.cluster.open(JobSpec { workers, ghost_zones, ..job_spec("random") }).unwrap();
        let answers = program.run(job).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        assert_eq!(answers, program.reference().unwrap(), "seed {seed}");
    }
}

#[test]
fn random_programs_with_branches_match_the_reference() {
    let bed = Bed::new(4, 2);
    for seed in 0..24 {
        let flags = Program { has_branches: true, has_dead_fields: true, ..Program::new(seed) };
        let program = Program { iterations: 12, ..flags };
        let (workers, templates) = (Some(1 + seed as u32 % 4), seed % 7 != 0);
        let job = bed.cluster.open(JobSpec { workers, templates, ..job_spec("random") }).unwrap();
        let answers = program.run(job).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        assert_eq!(answers, program.reference().unwrap(), "seed {seed}");
    }
}

#[test]
fn random_programs_match_the_reference_while_partitions_move_and_checkpoints_are_cut() {
    let (bed, mut moves) = (Bed::new(3, 2), 0);
    for seed in 100..112 {
        let program = Program { sleep_us_max: 500, ..Program::new(seed) };
        let spec = JobSpec { checkpoint_every_ms: Some(50), ..job_spec("moving") };
        let job = bed.cluster.open(spec).unwrap();
        let driver = std::thread::spawn(move || program.run(job));
        for count in (1..4).cycle().take_while(|_| !driver.is_finished()) {
            match bed.cluster.move_partitions("moving", Moves::Count(count), Key::Fresh) {
                Ok(()) => moves += 1,
                // It has too few partitions, or none on workers.
                Err(Error::Refused(_)) => {}
                Err(error) => panic!("seed {seed}: {error}"),
            }
        }
        let answers = driver.join().unwrap().unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        assert_eq!(answers, program.reference().unwrap(), "seed {seed}");
    }
    assert!(moves > 0);
}

#[test]
fn the_benchmarks_match_the_reference_and_print_their_measures() {
    let bed = Bed::new(3, 2);
    let ocean = "ocean --grid 6x4 --steps 200 --state-mib 0.1";
    for bench in ["ring --grid 3x2 --steps 5", ocean, &format!("{ocean} --read --no-templates")] {
        let report = &bed.lab().ask(&format!("bench {bench} --task-us 20 --check"))[0];
        assert_eq!((&report["matches_reference"], &report["cores"]), (&true.into(), &6.into()));
        for share in ["efficiency", "goodput"].map(|name| report[name].as_f64().unwrap()) {
            assert!(share > 0.0 && share <= 1.0, "{report}");
        }
        assert!(report["controller_bytes_per_iteration"].as_f64() > Some(0.0), "{report}");
    }
}
