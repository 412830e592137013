//! Faults on real processes under load. Each scenario is a process of its own, in a sandbox, and
//! ends by holding its record against the promises. A failed one keeps its folder.

mod audit;
mod controllers;
mod cuts;
mod disks;
mod drivers;
mod kernels;
mod machines;
mod shapes;
mod soak;
mod stragglers;

use std::process::ExitCode;

use libtest_mimic::{Arguments, Trial};
use stencil_faults::lab::Sandbox;

/// Names the scenario that this process is.
const SCENARIO: &str = "STENCIL_SCENARIO";

type Scenario = (&'static str, fn());

macro_rules! scenarios {
    ($($module:ident::$name:ident),* $(,)?) => {
        &[$((concat!(stringify!($module), "::", stringify!($name)), $module::$name)),*]
    };
}

/// These cut the network or fill a disk.
const NEED_NAMESPACES: &[Scenario] = scenarios![
    cuts::a_machine_is_cut_off_both_ways_and_each_way,
    cuts::workers_cannot_reach_each_other,
    cuts::two_copies_are_not_acknowledged_while_the_third_store_is_out_of_reach,
    cuts::a_worker_cannot_reach_the_stores_that_it_must_restore_from,
    cuts::the_leader_is_isolated_with_its_client,
    cuts::the_leader_is_partly_cut_off,
    cuts::a_leader_that_cannot_be_reached_steps_down,
    cuts::every_holder_is_cut_off_while_an_older_checkpoint_is_not,
    cuts::a_controller_with_an_old_disk_does_not_outvote_the_truth,
    shapes::an_old_machine_of_three_does_not_outvote_the_truth,
    stragglers::a_link_that_keeps_stalling_loses_one_end_with_no_rollback,
    stragglers::a_link_that_is_mostly_down_counts_as_broken,
    stragglers::links_that_are_slow_reset_or_briefly_down_cost_no_rollback,
    stragglers::a_broken_link_costs_one_rollback_and_its_machine_returns,
    disks::a_full_disk_fails_the_checkpoint_and_keeps_the_one_before,
    disks::the_leaders_disk_fills_up,
    drivers::a_submitted_driver_finds_a_disk_with_room,
];

const OTHERS: &[Scenario] = scenarios![
    soak::three_controllers,
    soak::five_controllers,
    soak::workers_die_all_the_time,
    soak::many_cores_on_loopback,
    stragglers::a_stuttering_machine_is_evicted_and_returns,
    machines::workers_are_killed,
    machines::workers_that_branch_are_killed,
    machines::workers_with_every_layout_are_killed,
    machines::nodes_and_machines_are_killed,
    machines::paused_processes_wake_after_recovery,
    machines::everything_is_killed_at_once,
    machines::faults_strike_during_recovery,
    machines::faults_strike_during_patches,
    machines::a_flapping_machine_is_quarantined,
    machines::two_machines_save_nothing_and_still_recover,
    controllers::leaders_are_killed_and_paused,
    controllers::leaders_are_killed_as_they_acknowledge,
    controllers::nothing_is_accepted_without_a_quorum,
    controllers::disks_come_back_empty_or_old,
    controllers::disks_are_wiped_after_the_log_was_compacted,
    controllers::the_power_fails_and_one_never_returns,
    controllers::one_is_dead_and_the_others_restart,
    controllers::truncated_logs_are_replaced,
    controllers::the_cluster_is_recovered_from_one_log,
    shapes::one_of_three_machines_is_dead_and_the_others_restart,
    shapes::the_power_fails_and_one_of_four_machines_never_returns,
    shapes::the_power_fails_and_two_of_five_controllers_never_return,
    shapes::the_leader_and_two_of_four_machines_die_at_once,
    disks::nodes_come_back_empty_or_old,
    disks::corrupt_and_deleted_copies_are_rebuilt,
    disks::corrupt_copies_are_never_loaded,
    disks::two_copies_are_not_acknowledged_while_the_third_is_late,
    disks::two_holders_are_destroyed_at_the_acknowledgement,
    drivers::a_job_without_a_driver_is_suspended_and_resumed,
    drivers::a_driver_is_killed_and_paused,
    drivers::a_submitted_driver_and_its_machine_are_killed,
    kernels::one_that_crashes_fails_only_its_own_job,
    kernels::one_that_is_not_deterministic_is_named,
];

fn main() -> ExitCode {
    let all = || OTHERS.iter().chain(NEED_NAMESPACES);
    if let Ok(wanted) = std::env::var(SCENARIO) {
        all().find(|(name, _)| *name == wanted).expect("it is a scenario").1();
        return ExitCode::SUCCESS;
    }
    let sandbox = Sandbox::find();
    if !sandbox.has_namespaces() {
        eprintln!(
            "\nWARNING: NOT TESTING NETWORK CUTS OR FULL DISKS. They need iproute2, nftables, and \
             either root or user namespaces.\n"
        );
    }
    let trials = all().map(|&(name, _)| {
        let lacks = !sandbox.has_namespaces() && NEED_NAMESPACES.iter().any(|s| s.0 == name);
        let mut command = sandbox.command();
        let run = move || {
            let output = command.env(SCENARIO, name).output()?;
            let said = String::from_utf8_lossy(&output.stderr);
            if output.status.success() { Ok(()) } else { Err(said.into()) }
        };
        Trial::test(name, run).with_ignored_flag(lacks)
    });
    let mut arguments = Arguments::from_args();
    // Each is some twenty processes, which mostly sleep.
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    arguments.test_threads.get_or_insert((cores / 3).max(2));
    libtest_mimic::run(&arguments, trials.collect()).exit_code()
}
