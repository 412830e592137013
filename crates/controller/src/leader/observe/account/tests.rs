//! Samples and finishes that are made up, with no clock.

use stencil_protocol::CheckpointId;
use stencil_protocol::account::SERIES_SECONDS;

use super::*;

fn name(machine: usize) -> MachineName {
    MachineName(format!("m{machine}"))
}

/// One second of one core, which computes for so many percent and waits for the rest.
fn busy(percent: u64) -> Usage {
    let computing_us = percent * SECOND_US / 100;
    let waiting_us = SECOND_US - computing_us;
    Usage { held_us: SECOND_US, computing_us, waiting_us, ..Usage::default() }
}

/// Each of `count` machines does the same in every second, and waits equally for those listed.
fn run(count: usize, seconds: u64, does: impl Fn(usize) -> (Usage, Vec<usize>)) -> Machines {
    let mut machines = Machines::default();
    for second in 1..=seconds {
        for (machine, (usage, awaited)) in (0..count).map(|it| (it, does(it))) {
            let each_us = usage.waiting_us / awaited.len().max(1) as u64;
            let awaited = awaited.into_iter().map(|it| (name(it), each_us));
            machines.add(&name(machine), 20, usage, awaited.collect());
        }
        machines.advance_to(second, true, false);
    }
    machines
}

/// The sickest machine, and its share of all the waiting that there was.
fn sickest(machines: &Machines) -> (MachineName, f64) {
    let all = machines.describe();
    let waiting_us: u64 = all.iter().map(|it| it.usage.waiting_us).sum();
    (all[0].name.clone(), all[0].usage.caused_us as f64 / waiting_us as f64)
}

#[test]
fn blame_passes_along_a_chain_to_the_slow_machine() {
    for slow in 0..12 {
        let machines = run(12, 3, |it| match it.cmp(&slow) {
            std::cmp::Ordering::Equal => (busy(100), vec![]),
            std::cmp::Ordering::Less => (busy(33), vec![it + 1]),
            std::cmp::Ordering::Greater => (busy(33), vec![it - 1]),
        });
        let (first, share) = sickest(&machines);
        assert!(first == name(slow) && share > 0.99, "{first} caused {share}");
    }
}

#[test]
fn the_root_of_a_reduction_is_not_blamed_for_the_child_that_it_waits_for() {
    let machines = run(32, 3, |it| match it {
        7 => (busy(100), vec![]),
        0 => (busy(80), vec![7]),
        _ => (busy(80), vec![0]),
    });
    let (first, share) = sickest(&machines);
    assert!(first == name(7) && share > 0.99, "{first} caused {share}");
}

#[test]
fn waits_for_the_whole_job_are_for_the_machine_that_waits_least() {
    let machines = run(4, 3, |it| (busy(if it == 2 { 100 } else { 33 }), vec![]));
    assert_eq!(sickest(&machines), (name(2), 1.0));
    assert_eq!(machines.describe()[1].waited_for, [(name(2), 3 * 670_000)]);
}

#[test]
fn no_machine_is_blamed_for_a_slow_driver_or_for_its_own_tasks() {
    assert_eq!(sickest(&run(4, 3, |_| (busy(10), vec![]))).1, 0.0);
    assert_eq!(sickest(&run(4, 3, |it| (busy(10 * it as u64), vec![it]))).1, 0.0);
}

#[test]
fn a_machine_behind_a_slow_link_comes_first_although_it_waits_as_much_as_any() {
    let machines = run(9, 3, |it| match it {
        4 => (busy(20), vec![1, 3, 5, 7]),
        1 | 3 | 5 | 7 => (busy(20), vec![4]),
        0 | 6 => (busy(20), vec![it + 1]),
        _ => (busy(20), vec![it - 1]),
    });
    let (first, share) = sickest(&machines);
    assert!(first == name(4) && share > 0.49, "{first} caused {share}");
}

#[test]
fn a_machine_that_is_awaited_and_silent_comes_first() {
    assert_eq!(sickest(&run(3, 3, |_| (busy(0), vec![3]))), (name(3), 1.0));
}

#[test]
fn a_long_job_keeps_its_totals_and_only_the_end_of_its_series() {
    let machines = run(50, 2 * SERIES_SECONDS, |it| (busy(50 + it as u64), vec![]));
    let all = machines.describe();
    assert_eq!(all[0].usage.held_us, 2 * SERIES_SECONDS * SECOND_US);
    assert_eq!(Vec::from_iter(all[0].series.iter().map(|it| it.held_us)), [5 * SECOND_US; 120]);
    assert_eq!(all.iter().filter(|it| it.series.is_empty()).count(), 2);
    let kept = machines.all()[&name(0)].during(0..=u64::MAX);
    assert_eq!(kept.held_us, SERIES_SECONDS * SECOND_US);
}

/// Ten machines store a megabyte each, and `m0` does so last, after 10 s.
fn save(machines: &Machines, last_bytes: u64) -> Phase {
    let mut timing = Timing::new(PhaseKind::Save, Goal::Saved(CheckpointId(1)), 0);
    for machine in (0..10).rev() {
        let bytes = if machine == 0 { last_bytes } else { 1 << 20 };
        timing.on_finished(&name(machine), bytes, (10 - machine as u64) * SECOND_US);
    }
    timing.describe(machines)
}

#[test]
fn a_phase_has_its_percentiles_and_the_usage_until_most_had_finished() {
    let phase = save(&run(10, 20, |_| (busy(0), vec![])), 1 << 20);
    assert_eq!([phase.half_us, phase.most_us, phase.last_us], [5, 9, 10].map(|s| s * SECOND_US));
    assert_eq!((phase.bytes, phase.usage.held_us), (10 << 20, 10 * 10 * SECOND_US));
    assert_eq!(phase.last, [0, 1, 2].map(|it| (name(it), String::new())));
}

#[test]
fn the_last_machine_is_last_for_its_own_reason_or_for_anothers() {
    let robbed = Usage { stolen_us: 500_000, waiting_us: 500_000, ..busy(0) };
    let with = |sick| run(10, 20, move |it| (if it == sick { robbed } else { busy(0) }, vec![]));
    let stolen = "its CPU was stolen for 50% of the time, against 0%";
    assert_eq!(save(&with(0), 1 << 20).last[0].1, format!("{stolen}; m0 caused the most waiting"));
    assert_eq!(save(&with(6), 1 << 20).last[0].1, "m6 caused the most waiting");
    let both = "it stored 2.00 MiB, against 1.00 MiB; m6 caused the most waiting";
    assert_eq!(save(&with(6), 2 << 20).last[0].1, both);
}

#[test]
fn a_machine_that_others_wait_for_is_sick_only_if_it_loses_time_or_is_late() {
    let sickness = |stolen_percent: u64, is_late| {
        let stolen_us = stolen_percent * SECOND_US / 100;
        let awaited = Usage { stolen_us, ..busy(100) };
        let machines =
            run(4, 10, |it| if it == 0 { (awaited, vec![]) } else { (busy(20), vec![0]) });
        (100.0 * machines.all()[&name(0)].sickness.estimate(is_late)).round()
    };
    assert_eq!([sickness(0, false), sickness(10, false), sickness(0, true)], [0.0, 20.0, 60.0]);
}

#[test]
fn an_emptied_machine_is_trusted_again_sooner_if_it_is_well_under_load() {
    let after_a_minute = |is_loaded| {
        let mut machine = sickness::Sickness::default();
        (0..60).for_each(|_| machine.add(0.5, true, None));
        (0..60).for_each(|_| machine.add(0.0, is_loaded, None));
        machine.estimate(false)
    };
    assert!(after_a_minute(false) > 0.35);
    // The whole run still counts.
    assert!((0.1..0.12).contains(&after_a_minute(true)));
}
