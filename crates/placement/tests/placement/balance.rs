//! The balancer, on a model of a running job.

use std::collections::BTreeMap;

use stencil_placement::*;

use crate::jobs::Job;
use crate::network::Network;
use crate::run::Run;

fn slow(member: u32, slowness: f64) -> BTreeMap<MemberId, f64> {
    [(MemberId(member), slowness)].into()
}

#[test]
fn hot_spots_are_evened_out_at_once_and_then_left_alone() {
    for workers in [8, 56, 200] {
        let mut run = Run::ocean(workers);
        let cut = run.job.cut();
        assert!(run.until(4).imbalance < 1.035, "{} on {workers}", run.imbalance);
        assert!(run.moves * 5 < run.job.structure.partitions().len());
        assert!(run.job.cut() * 10 < cut * 16);
        let questions = run.until(30).questions;
        assert!(run.until(90).patches <= 2);
        assert!(run.questions - questions <= 2 * workers as usize);
    }
}

#[test]
fn an_even_job_is_asked_nothing_however_noisy() {
    for (workers, noise) in [(2, 0.02), (9, 0.02), (45, 0.1)] {
        let mut run = Run::of(Job::grid(&[30, 30], workers), 30);
        (run.heat, run.noise) = (1.0, noise);
        assert_eq!((run.until(60).patches, run.questions), (0, 0), "on {workers}");
    }
}

#[test]
fn what_cannot_be_mended_is_asked_about_ever_less() {
    let mut run = Run::of(Job::grid(&[7, 7], 3), 7);
    run.heat = 1.0;
    let questions = run.until(100).questions;
    assert!(run.until(400).questions <= questions + 2 * 3);
    assert_eq!(run.patches, 0);
}

#[test]
fn drifting_hot_spots_are_followed() {
    let mut run = Run::ocean(16);
    run.drift = 0.002;
    assert!(run.until(200).goodput() > 0.91, "{}", run.goodput());
}

#[test]
fn a_slow_machine_is_relieved_and_used_again_once_it_recovers() {
    let mut run = Run::ocean(16);
    run.until(100);
    run.slowness = slow(3, 3.0);
    assert!(run.until(115).imbalance < 1.05, "{}", run.imbalance);
    run.slowness.clear();
    assert!(run.until(200).imbalance < 1.04, "{}", run.imbalance);
}

#[test]
fn a_machine_too_slow_for_any_partition_is_emptied() {
    let mut run = Run::of(Job::grid(&[20, 20], 20), 20);
    (run.heat, run.slowness) = (1.0, slow(7, 10.0));
    run.until(30);
    assert!(run.job.placement.partitions(MemberId(7)).is_empty());
    assert!(run.patches <= 2);
}

#[test]
fn one_slow_machine_in_a_large_job_costs_a_small_survey() {
    let mut run = Run::of(Job::grid(&[120, 120], 120), 120);
    (run.heat, run.noise, run.slowness) = (1.0, 0.002, slow(50, 1.1));
    assert!(run.until(80).imbalance < 1.02, "{}", run.imbalance);
    assert!(run.questions < 60 * run.surveys, "{}", run.questions);
}

#[test]
fn moves_that_cannot_pay_before_the_end_are_not_made() {
    for (iterations_left, patched) in [(100, false), (300, false), (1000, true), (50_000, true)] {
        let mut run = Run::ocean(8);
        (run.partition_bytes, run.iterations_left) = (125 << 20, Some(iterations_left));
        assert_eq!(run.until(10).patches > 0, patched);
    }
}

#[test]
fn no_member_is_filled_beyond_its_memory() {
    let mut run = Run::ocean(16);
    (run.partition_bytes, run.iterations_left) = (375 << 20, Some(1 << 20));
    assert!(run.until(60).patches > 0);
    assert!(run.job.counts().1 <= 21);
}

/// A job on machines that have slow spells, and that checkpoints and cut links slow down.
fn on_shared_machines(mut run: Run) -> Run {
    (run.spell_share, run.saving_share, run.link_cost, run.noise) = (0.1, 0.3, 0.003, 0.04);
    run
}

fn ring(workers: u32) -> Run {
    let mut run = Run::of(Job::grid(&[workers / 2 * 4, 10], workers), 10);
    run.heat = 1.0;
    run
}

#[test]
fn passing_spells_and_checkpoints_leave_an_even_job_alone() {
    for (workers, machine_size) in [(8, 1), (56, 1), (80, 10)] {
        let mut run = on_shared_machines(ring(workers));
        run.machine_size = machine_size;
        let cut = run.job.cut();
        assert!(run.until(400).patches <= 2, "{} on {workers}", run.patches);
        assert!(run.job.cut() * 100 <= cut * 105);
    }
}

#[test]
fn a_spell_that_lasts_is_acted_on_and_undone_when_it_ends() {
    let mut run = ring(8);
    let (cut, first) = (run.job.cut(), run.job.placement.partitions(MemberId(3)).clone());
    run.slowness = slow(3, 1.5);
    assert_eq!(run.until(60).patches, 0);
    assert!(run.until(90).imbalance < 1.1, "{}", run.imbalance);
    run.slowness.clear();
    run.until(250);
    assert_eq!((run.job.cut(), run.job.placement.partitions(MemberId(3))), (cut, &first));
}

#[test]
fn a_patch_that_slows_the_job_is_undone_and_not_tried_again_soon() {
    let mut run = Run::ocean(16);
    let owners = |run: &Run| -> Vec<_> {
        run.job.structure.partitions().iter().map(|&p| run.job.placement.owner(p)).collect()
    };
    let (first, cut) = (owners(&run), run.job.cut());
    run.congestion = Some(cut);
    assert_eq!(run.until(30).patches, 2);
    assert_eq!(owners(&run), first);
    assert!(run.until(400).patches <= 6);
}

#[test]
fn a_patch_is_made_again_if_something_else_had_slowed_the_job() {
    let mut run = Run::ocean(16);
    while run.patches == 0 {
        run.advance();
    }
    run.slowness = (0..16).map(|member| (MemberId(member), 3.0)).collect();
    assert!(run.until(60).imbalance < 1.05, "{}", run.imbalance);
}

/// Prints the tables in the journal.
#[test]
#[ignore = "a study, not a check"]
fn study() {
    let words = |name, all: &str| std::env::var(name).unwrap_or(all.into());
    let cases = words("CASES", "still,creep,drift,slow,ring,ring+slow,noisy");
    let seconds: u32 = words("SECONDS_RUN", "60").parse().unwrap();
    println!(
        "case workers | goodput off, on | max/mean at 3 s, at the end | patches moved cut peers questions | by tasks: fast network, slow"
    );
    for case in cases.split(',') {
        for workers in words("WORKERS", "8,56,1200").split(',').map(|n| n.parse().unwrap()) {
            let (mut off, mut run) = (prepare(case, workers), prepare(case, workers));
            off.balancer = None;
            let (cut, partitions) = (run.job.cut(), run.job.structure.partitions().len());
            let early = run.until(3).imbalance;
            run.until(seconds);
            println!(
                "{case:16} {workers:4} | {:.3} {:.3} | {early:.3} {:.3} | {:2} {:4.0}% {:.2}x {:.1} {:.1} | {:.3} {:.3}",
                off.until(seconds).goodput(),
                run.goodput(),
                run.imbalance,
                run.patches,
                100.0 * run.moves as f64 / partitions as f64,
                run.job.cut() as f64 / cut as f64,
                run.job.peers(),
                run.questions as f64 / f64::from(workers),
                crate::dataflow::efficiency(&run, &Network::even(70, 0)),
                crate::dataflow::efficiency(&run, &Network::even(1500, 100)),
            );
        }
    }
}

/// The run that a case such as `ring+slow+shared` names.
fn prepare(case: &str, workers: u32) -> Run {
    let mut run = if case.starts_with("ring") { ring(workers) } else { Run::ocean(workers) };
    for word in case.split('+') {
        match word {
            "creep" => run.drift = 0.001,
            "drift" => run.drift = 0.005,
            "slow" => run.slowness = slow(3, 3.0),
            "noisy" => run.noise = 0.15,
            "big" => run.machine_size = 8,
            "shared" => run = on_shared_machines(run),
            _ => {}
        }
    }
    run
}
