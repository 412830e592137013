//! The interval, against a model of a job.

use stencil_checkpoint::{Demand, Load, Schedule};
use stencil_model::Iteration;
use stencil_protocol::client::JobSpec;

const TICK_MS: u64 = 20;

fn spec(checkpoint_every_ms: Option<u64>, work_lost_max_ms: u64) -> JobSpec {
    JobSpec {
        name: "job".into(),
        workers: None,
        spares: 0,
        iterations: None,
        checkpoint_every_ms,
        work_lost_max_ms: Some(work_lost_max_ms),
        umask: None,
        templates: true,
        balance: false,
        placement: Default::default(),
        driver_grace_ms: None,
        debug_folder: None,
        record_page_bytes: stencil_protocol::record::PAGE_BYTES,
        submission: None,
        is_rerun: false,
        number_in_script: None,
        name_in_script: None,
        is_named_as_first: false,
        is_cap_firm: true,
        is_opened_in_loop: false,
        has_epilogue: false,
        ghost_zones: None,
    }
}

fn load(machines: u32, bytes_each: u64) -> Load {
    let state_bytes = u64::from(machines) * bytes_each;
    let (cores, iterations) = (8 * machines, Iteration(0));
    Load {
        machines,
        cores,
        state_bytes,
        machine_bytes_max: bytes_each,
        iterations,
        lag_ms: 400,
        is_held: false,
        is_restoring: false,
    }
}

/// Runs for an hour, at half speed during checkpoints if `slowed`. Returns the greatest age of the
/// saved checkpoint, and the number saved.
fn run(schedule: &mut Schedule, mut load: Load, unpaced_ms: u64, slowed: bool) -> (u64, u32) {
    let (mut saved_ms, mut oldest_ms, mut count) = (0, 0, 0);
    let mut pending = None;
    for now_ms in (0..3_600_000).step_by(TICK_MS as usize) {
        if !(slowed && pending.is_some() && now_ms % (2 * TICK_MS) == 0) {
            load.iterations = load.iterations.next();
            schedule.observe(now_ms, load);
        }
        oldest_ms = oldest_ms.max(now_ms - saved_ms);
        assert!(!schedule.is_overdue(now_ms));
        if let Some((began_ms, _)) = pending.take_if(|&mut (_, end_ms)| now_ms >= end_ms) {
            schedule.on_saved(now_ms);
            (saved_ms, count) = (began_ms, count + 1);
        } else if schedule.is_due(now_ms) {
            // Every third takes 30% longer.
            let takes_ms = u64::from(schedule.begin(now_ms)).max(unpaced_ms) + load.lag_ms;
            pending = Some((now_ms, now_ms + takes_ms * if count % 3 == 2 { 13 } else { 10 } / 10));
        }
    }
    (oldest_ms, count)
}

#[test]
fn the_saved_checkpoint_is_never_older_than_the_cap() {
    for (bytes_each, unpaced_ms) in [(1 << 10, 50), (320 << 20, 3_000), (2_500_000_000, 21_000)] {
        let mut schedule = Schedule::new(&spec(None, 60_000), 0, 0);
        let (oldest_ms, _) = run(&mut schedule, load(8, bytes_each), unpaced_ms, false);
        assert!((45_000..=60_000).contains(&oldest_ms), "{oldest_ms} with {bytes_each}");
    }
}

#[test]
fn an_impossible_cap_is_owned_up_to() {
    let mut schedule = Schedule::new(&spec(None, 10_000), 0, 0);
    run(&mut schedule, load(8, 1 << 30), 9_000, false);
    assert!(schedule.policy().reason.contains("held back to keep within the 10 s"));
}

#[test]
fn the_interval_follows_the_measured_cost_and_the_failures() {
    let interval_ms = |slowed, rollbacks| {
        let mut schedule = Schedule::new(&spec(None, 3_600_000), 0, 0);
        run(&mut schedule, load(1200, 1 << 20), 4_000, slowed);
        (0..rollbacks).for_each(|_| schedule.on_rollback(3_600_000));
        // The first interval after a rollback has a rule of its own.
        schedule.on_withdrawn();
        schedule.on_saved(3_600_000);
        assert!(schedule.policy().reason.contains("the Young/Daly interval"));
        schedule.policy().interval_ms
    };
    // A failure every 2,160 s. The cost is 50 ms at least, and about 2.4 s when slowed.
    assert!((14_000..15_500).contains(&interval_ms(false, 0)));
    assert!((90_000..110_000).contains(&interval_ms(true, 0)));
    assert!((25_000..33_000).contains(&interval_ms(true, 18)));
}

#[test]
fn saves_longer_than_the_cap_earn_a_rest_which_a_rollback_does_not_prolong() {
    let mut schedule = Schedule::new(&spec(None, 2_000), 0, 0);
    for began_ms in [2_000, 7_000, 12_000] {
        assert!(schedule.is_due(began_ms));
        schedule.begin(began_ms);
        schedule.on_saved(began_ms + 3_000);
        // The job ran beside the first save, so its cap is used up. It is paused for the others.
        assert_eq!(schedule.is_due(began_ms + 4_999), began_ms == 2_000);
    }
    assert!(schedule.is_due(17_000));
    schedule.on_rollback(15_500);
    assert!(!schedule.is_due(17_499) && schedule.is_due(17_500));
}

#[test]
fn one_early_failure_does_not_make_saves_run_back_to_back() {
    let mut schedule = Schedule::new(&spec(None, 3_600_000), 0, 0);
    schedule.observe(0, load(1200, 2_500_000_000));
    let before_ms = schedule.policy().interval_ms;
    schedule.on_rollback(10_000);
    assert!(schedule.cost_share() < 0.11, "even the first save after it is no burden");
    schedule.begin(80_000);
    schedule.on_saved(105_000);
    assert!((before_ms / 2..before_ms).contains(&schedule.policy().interval_ms));
}

#[test]
fn a_save_hurries_as_the_cap_runs_out_and_begins_once_the_job_is_held() {
    let mut schedule = Schedule::new(&spec(None, 60_000), 0, 0);
    schedule.observe(0, load(8, 800 << 20));
    let with_room = |ms| Demand { cap_room_ms: Some(ms), is_held: ms == 0, ..Demand::default() };
    assert!(!schedule.should_begin(0, with_room(1)) && schedule.should_begin(0, with_room(0)));
    assert_eq!(schedule.begin_for(0, with_room(60_000)), 0, "the first goes at full speed");
    schedule.on_saved(15_000);
    assert_eq!(
        [60_000, 6_000, 0].map(|ms| schedule.begin_for(15_000, with_room(ms))),
        [24_000, 5_000, 0]
    );
}

#[test]
fn a_fixed_interval_is_kept() {
    let mut schedule = Schedule::new(&spec(Some(100_000), 60_000), 0, 0);
    assert_eq!(run(&mut schedule, load(8, 320 << 20), 1_000, false).1, 35);
    assert_eq!(schedule.policy().reason, "every 100 s, as the job asked");
}

#[test]
fn misses_are_retried_with_growing_rests_and_timeouts() {
    let mut schedule = Schedule::new(&spec(None, 60_000), 0, 59_000);
    assert!(schedule.is_due(0));
    schedule.begin(0);
    assert!(!schedule.is_due(31_000) && schedule.is_overdue(31_000));
    schedule.on_failed(31_000);
    assert!(!schedule.is_due(31_100) && schedule.is_due(31_500));
    schedule.begin(31_500);
    assert!(!schedule.is_overdue(70_000));
    schedule.on_failed(70_000);
    assert!(!schedule.is_due(70_500) && schedule.is_due(71_000));
}

#[test]
fn a_limit_that_the_user_did_not_set_costs_under_five_percent() {
    let unlimited = JobSpec { work_lost_max_ms: None, ..spec(None, 0) };
    for (bytes_each, unpaced_ms) in [(320 << 20, 3_000), (2_500_000_000, 21_000)] {
        let mut schedule = Schedule::new(&unlimited, 0, 0);
        let (_, count) = run(&mut schedule, load(8, bytes_each), unpaced_ms, true);
        let lost_ms = u64::from(count) * u64::from(schedule.begin(0)).max(unpaced_ms) * 11 / 20;
        assert!(count > 0 && lost_ms < 3_600_000 / 20, "{count} checkpoints of {bytes_each}");
        assert_eq!(schedule.cost_warning(), None);
    }
    let mut schedule = Schedule::new(&unlimited, 0, 0);
    let (oldest_ms, _) = run(&mut schedule, load(8, 1 << 20), 500, true);
    assert!(oldest_ms <= 60_000, "a cheap checkpoint keeps within a minute, not {oldest_ms}");
}

#[test]
fn the_cost_of_a_limit_is_told_before_the_first_checkpoint_and_again_once_measured() {
    let mut schedule = Schedule::new(&spec(None, 60_000), 0, 0);
    schedule.observe(0, load(8, 16 << 20));
    assert_eq!(schedule.cost_warning(), None);
    schedule.observe(0, load(8, 2_500_000_000));
    assert!(schedule.cost_warning().unwrap().contains("under 60 s is expected to cost about"));
    run(&mut schedule, load(8, 2_500_000_000), 21_000, true);
    assert!(schedule.cost_warning().unwrap().contains("under 60 s costs about"));
}

#[test]
fn a_rollback_starts_the_interval_afresh_and_repeated_ones_shorten_it() {
    let mut schedule = Schedule::new(&spec(Some(100_000), 60_000), 0, 0);
    for (at_ms, interval_ms) in [(90_000, 100_000), (180_000, 50_000), (220_000, 25_000)] {
        schedule.on_rollback(at_ms);
        assert!(!schedule.is_due(at_ms + interval_ms - 1) && schedule.is_due(at_ms + interval_ms));
    }
    schedule.begin(245_000);
    schedule.on_saved(246_000);
    assert!(!schedule.is_due(344_999));
}

#[test]
fn a_job_pauses_for_its_saves_only_while_that_is_faster() {
    let mut schedule = Schedule::new(&spec(None, 60_000), 0, 0);
    schedule.observe(0, load(8, 2_500_000_000));
    let mut now_ms = 0;
    let mut pauses_after = |duration_ms| {
        now_ms = (now_ms..).step_by(100).find(|&ms| schedule.is_due(ms)).unwrap();
        schedule.begin(now_ms);
        now_ms += duration_ms;
        schedule.on_saved(now_ms);
        assert!(schedule.cost_share() < 0.4, "{}", schedule.cost_share());
        schedule.policy().reason.contains("paused for each save")
    };
    let pauses = [22_000, 45_000, 35_000].map(&mut pauses_after);
    assert_eq!(pauses, [false, true, true]);
    // The state shrinks, so that a save beside the job is short again.
    schedule.observe(now_ms, load(8, 100_000_000));
    schedule.begin(now_ms);
    schedule.on_saved(now_ms + 1_000);
    assert!(!schedule.policy().reason.contains("paused for each save"));
}

#[test]
fn slow_saves_do_not_make_one_due_straight_after_a_rollback() {
    let mut schedule = Schedule::new(&spec(None, 60_000), 0, 0);
    schedule.observe(0, load(8, 3_500_000_000));
    schedule.begin(60_000);
    schedule.on_saved(96_000);
    schedule.on_rollback(114_000);
    // No worker of the new attempt has reported its state yet.
    schedule.observe(114_100, load(8, 0));
    assert!(!schedule.is_due(134_000));
}

#[test]
fn a_slow_restore_leaves_half_an_interval_of_work_for_the_first_save() {
    let mut schedule = Schedule::new(&spec(Some(10_000), 60_000), 0, 0);
    schedule.on_rollback(0);
    schedule.observe(12_000, Load { is_restoring: true, ..load(8, 320 << 20) });
    schedule.observe(12_100, load(8, 320 << 20));
    assert!(!schedule.is_due(16_999) && schedule.is_due(17_000));
}

#[test]
fn a_job_with_slow_saves_pauses_for_them_again_two_minutes_after_a_wave() {
    let mut schedule = Schedule::new(&spec(None, 60_000), 0, 0);
    schedule.recall_save(41_000);
    (1..=6).for_each(|count| schedule.on_rollback(25_000 * count));
    let pauses = [200_000, 275_000].map(|now_ms| {
        schedule.observe(now_ms, load(8, 2_400_000_000));
        schedule.policy().reason.contains("paused for each save")
    });
    assert_eq!(pauses, [false, true]);
}

#[test]
fn a_new_leader_goes_on_pausing_a_job_whose_saves_are_slow() {
    let mut schedule = Schedule::new(&spec(None, 60_000), 0, 45_000);
    schedule.recall_save(41_000);
    schedule.observe(0, load(300, 800 << 20));
    schedule.on_rollback(3_000);
    assert!(!schedule.is_due(62_000), "a save would halve the pace of the replay");
}

/// A job of 2.4 GB a machine, which takes 4 s to run again after a failure. Work is in milliseconds.
struct Model {
    schedule: Schedule,
    /// What a save takes at full speed.
    unpaced_ms: u64,
    now_ms: u64,
    saved: u64,
    saves: u32,
    furthest: u64,
    /// When it last did anything new, and the longest that it has gone without.
    news_ms: u64,
    stall_ms: u64,
}

impl Model {
    fn new(work_lost_max_ms: Option<u64>, unpaced_ms: u64) -> Self {
        let schedule = Schedule::new(&JobSpec { work_lost_max_ms, ..spec(None, 0) }, 0, 0);
        let (now_ms, saved, saves, furthest, news_ms, stall_ms) = Default::default();
        Self { schedule, unpaced_ms, now_ms, saved, saves, furthest, news_ms, stall_ms }
    }

    /// Runs from the saved checkpoint for so long, and then fails.
    fn attempt(&mut self, length_ms: u64) {
        let (mut done, mut pending, began_ms) = (self.saved, None, self.now_ms);
        while self.now_ms < began_ms + length_ms {
            self.now_ms += TICK_MS;
            let (schedule, now_ms) = (&mut self.schedule, self.now_ms);
            schedule.observe(
                now_ms,
                Load {
                    iterations: Iteration(done),
                    is_restoring: done == self.saved,
                    ..load(8, 2_400_000_000)
                },
            );
            done += if now_ms > began_ms + 4_000 { TICK_MS } else { 0 };
            if done > self.furthest {
                (self.furthest, self.news_ms) = (done, now_ms);
            }
            self.stall_ms = self.stall_ms.max(now_ms - self.news_ms);
            if let Some((at, _)) = pending.take_if(|&mut (_, end_ms)| now_ms >= end_ms) {
                schedule.on_saved(now_ms);
                (self.saved, self.saves) = (at, self.saves + 1);
            } else if done > self.saved && schedule.is_due(now_ms) {
                let takes_ms = u64::from(schedule.begin(now_ms)).max(self.unpaced_ms);
                pending = Some((done, now_ms + takes_ms));
            }
        }
        self.schedule.on_rollback(self.now_ms);
    }
}

/// It fails every 20 to 30 s for ten minutes, and is judged from its third failure on.
#[test]
fn a_large_job_keeps_half_its_pace_under_churn_with_or_without_a_cap() {
    for cap_ms in [None, Some(60_000)] {
        let (mut job, mut start) = (Model::new(cap_ms, 3_000), (0, 0));
        job.attempt(0);
        for count in 0..24 {
            if count == 2 {
                (start, job.news_ms, job.stall_ms) = ((job.now_ms, job.furthest), job.now_ms, 0);
            }
            job.attempt(20_000 + count * 3_700 % 10_000);
        }
        let pace = (job.furthest - start.1) as f64 / (job.now_ms - start.0) as f64;
        assert!(
            pace >= 0.5 && job.stall_ms < 30_000,
            "a pace of {pace}, and a stall of {} ms",
            job.stall_ms
        );
    }
}

/// A wave begins at each of 40 moments, 3 s apart. `--nocapture` shows a row of `journal/churn.md`.
#[test]
fn a_calm_job_saves_seldom_and_its_replay_saves_on_the_way_through_a_wave() {
    let rows = [None, Some(60_000)].map(|cap_ms| {
        let stalls_s = |gaps: u64, gap_ms: u64| {
            let mut stalls_s = Vec::from_iter((0..40).map(|moment| {
                let mut job = Model::new(cap_ms, 3_000);
                job.attempt(200_000 + 3_000 * moment);
                (moment..moment + gaps).for_each(|n| job.attempt(gap_ms + n * 3_700 % 10_000));
                job.stall_ms / 1_000
            }));
            stalls_s.sort_unstable();
            [0, 20, 39].map(|rank| stalls_s[rank])
        };
        let mut calm = Model::new(cap_ms, 3_000);
        calm.attempt(600_000);
        (calm.saves, stalls_s(1, 90_000), stalls_s(8, 20_000))
    });
    println!("saves in ten calm minutes; stalls after one failure; after a wave: {rows:?}");
    for (saves, [_, median_s, longest_s], wave_s) in rows {
        assert!(saves <= 12 && median_s < 35 && longest_s <= 60);
        assert!(wave_s[0] < 15 && wave_s[1] < 62 && wave_s[2] < 105);
    }
}

#[test]
fn saves_hurry_after_a_rollback_follow_the_failures_and_calm_down_again() {
    let mut schedule = Schedule::new(&JobSpec { work_lost_max_ms: None, ..spec(None, 0) }, 0, 0);
    let save = |schedule: &mut Schedule, now_ms| {
        schedule.observe(now_ms, load(8, 800 << 20));
        let deadline_ms = schedule.begin(now_ms);
        // At full speed it takes 4 s, once the workers have reached it.
        schedule.on_saved(now_ms + 400 + u64::from(deadline_ms).max(4_000));
        deadline_ms
    };
    assert_eq!([30_000, 60_000].map(|ms| save(&mut schedule, ms)), [0, 8_000]);
    // Two rollbacks in a row are one failure, which says nothing of a rate.
    [100_000, 102_000].into_iter().for_each(|now_ms| schedule.on_rollback(now_ms));
    assert_eq!([110_000, 115_000].map(|ms| save(&mut schedule, ms)), [0, 8_000]);
    schedule.on_rollback(125_000);
    let deadlines = [130_000, 140_000, 175_000, 500_000].map(|ms| save(&mut schedule, ms));
    assert_eq!(deadlines, [0, 2_500, 5_000, 8_000]);

    let mut successor = Schedule::new(&spec(None, 60_000), 0, 0);
    successor.recall_save(4_000);
    successor.recall_rollbacks([3_600_000, 30_000, 5_000].into_iter());
    assert_eq!(save(&mut successor, 0), 2_500);
}
