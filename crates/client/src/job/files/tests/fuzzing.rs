//! Fuzz targets. None may panic, whatever its input.

use std::fs;

use stencil_model::Iteration;

use super::access::FileAccess::{Add, Look, Read, Remove, Replace, Update};
use super::marks::{Mark, Stores};
use super::trail::Trail;
use super::trail::TrailUse::{Creation, Of, Question, Touch};

const STEPS: usize = 8;

/// A rerun's steps with one file, and then the marks that it finds for that file and for programs.
pub fn marks(input: &[u8]) {
    let Some((steps, stored)) = input.split_first_chunk::<STEPS>() else { return };
    let folder = tempfile::tempdir().unwrap();
    let path = format!("{}/file", folder.path().display());
    let links = folder.path().join("links");
    let stores = Stores { job: 1, exported: vec![0], find: |it| Some(it.join(".stencil")), links };
    let (own, lasting) = (stores.file_for(&path).unwrap(), stores.lasting_file_for(&path).unwrap());
    stores.save(&Mark::default(), &own).unwrap();
    stores.save_for_resumes(&path, &Mark::default(), None).unwrap();
    // Its length says which of these a mark is sound as.
    let programs = folder.path().join("trail.programs");
    let places = [if steps[0] < 128 { own } else { programs }, lasting];
    places.iter().for_each(|place| fs::write(place, stored).unwrap());

    let trail = Trail::default();
    trail.open(folder.path().join("trail"), stores, true, (steps[1] >= 128).then_some(u64::MAX));
    let uses = [Look, Read, Update, Add, Replace, Remove].map(Of);
    for step in steps.map(|it| usize::from(it % 16)) {
        match step {
            0..6 => trail.before_use(&path, uses[step]),
            6..9 => trail.before_use(&path, [Question, Touch, Creation][step - 6]),
            9 => trail.on_op(),
            10 => trail.on_iteration(Iteration(1)),
            11 => _ = trail.before_unobserved_program(),
            12 => trail.after_change(&path),
            _ => fs::write(&path, [step as u8]).unwrap(),
        }
    }
    trail.compare_repeated(true);
    trail.close();
}

#[test]
fn damaged_marks_cause_no_panic() {
    let mut seeds = Vec::new();
    for (access, fill) in (0..9).flat_map(|access| [0, 1, 0xff].map(|fill| (access, fill))) {
        for (first, words) in [(13, 6), (13, 9), (128 + 11, 6)] {
            let steps: [u8; STEPS] = [first, access, 9, 14, 1, 10, access, 12];
            seeds.push([&steps[..], &vec![fill; 8 * words]].concat());
        }
    }
    stencil_mangle::check("marks", marks, &seeds, 1000);
}
