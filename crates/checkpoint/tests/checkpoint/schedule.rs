//! The interval, against a model of a job.

use stencil_checkpoint::{Demand, Load, SaveTimings, Schedule};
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
        priority: 0,
        has_epilogue: false,
        ghost_zones: None,
    }
}

fn new(spec: &JobSpec, age_ms: u64) -> Schedule {
    Schedule::new(spec, SaveTimings::default(), 0, age_ms)
}

fn load(machines: u32, bytes_each: u64) -> Load {
    let state_bytes = u64::from(machines) * bytes_each;
    let (cores, iterations) = (8 * machines, Iteration(0));
    Load {
        machines,
        cores,
        state_bytes,
        machine_bytes: bytes_each,
        iterations,
        lag_ms: 400,
        is_held: false,
        is_restoring: false,
    }
}

/// Runs for an hour, at half speed during checkpoints if `slowed`. Returns the greatest age of the
/// saved checkpoint, and the number saved.
fn run(schedule: &mut Schedule, mut load: Load, save_ms: u64, slowed: bool) -> (u64, u32) {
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
            schedule.on_saved(now_ms, false);
            (saved_ms, count) = (began_ms, count + 1);
        } else if schedule.is_due(now_ms) {
            // Every third takes 30% longer.
            let takes_ms = save_ms + load.lag_ms;
            schedule.begin(now_ms, false);
            schedule.on_unreached(now_ms + load.lag_ms);
            pending = Some((now_ms, now_ms + takes_ms * if count % 3 == 2 { 13 } else { 10 } / 10));
        }
    }
    (oldest_ms, count)
}

#[test]
fn the_saved_checkpoint_is_never_older_than_the_cap() {
    for (bytes_each, save_ms) in [(1 << 10, 50), (320 << 20, 3_000), (1_500_000_000, 15_000)] {
        let mut schedule = new(&spec(None, 60_000), 0);
        let (oldest_ms, _) = run(&mut schedule, load(8, bytes_each), save_ms, false);
        assert!((45_000..=60_000).contains(&oldest_ms), "{oldest_ms} with {bytes_each}");
    }
}

#[test]
fn an_impossible_cap_is_owned_up_to() {
    let mut schedule = new(&spec(None, 10_000), 0);
    run(&mut schedule, load(8, 1 << 30), 9_000, false);
    assert!(schedule.policy().reason.contains("way to keep within the 10 s"));
}

#[test]
fn the_interval_follows_the_measured_cost_and_the_failures() {
    let interval_ms = |slowed, rollbacks| {
        let mut schedule = new(&spec(None, 3_600_000), 0);
        run(&mut schedule, load(1200, 1 << 20), 4_000, slowed);
        (0..rollbacks).for_each(|_| schedule.on_rollback(3_600_000));
        // The first interval after a rollback has a rule of its own.
        schedule.on_withdrawn();
        schedule.on_saved(3_600_000, false);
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
    let mut schedule = new(&spec(None, 2_000), 0);
    for began_ms in [2_000, 7_000, 12_000] {
        assert!(schedule.is_due(began_ms));
        let is_paused = schedule.begin(began_ms, true);
        schedule.on_saved(began_ms + 3_000, is_paused);
        // The job ran beside the first save, so its cap is used up. It is paused for the others.
        assert_eq!(schedule.is_due(began_ms + 4_999), began_ms == 2_000);
    }
    assert!(schedule.is_due(17_000));
    schedule.on_rollback(15_500);
    assert!(!schedule.is_due(17_499) && schedule.is_due(17_500));
}

#[test]
fn one_early_failure_does_not_make_saves_run_back_to_back() {
    let mut schedule = new(&spec(None, 3_600_000), 0);
    schedule.observe(0, load(1200, 2_500_000_000));
    let before_ms = schedule.policy().interval_ms;
    schedule.on_rollback(10_000);
    assert!(schedule.cost_share() < 0.11, "even the first save after it is no burden");
    schedule.begin(80_000, false);
    schedule.on_saved(105_000, false);
    assert!((before_ms / 2..before_ms).contains(&schedule.policy().interval_ms));
}

#[test]
fn a_pause_begins_just_before_the_cap_runs_out_and_any_save_once_the_job_is_held() {
    let with_room = |ms| Demand { cap_room_ms: Some(ms), is_held: ms == 0, ..Demand::default() };
    for (bytes_each, expected) in
        [(800 << 20, [false, false, true]), (2400 << 20, [false, true, true])]
    {
        let mut schedule = new(&spec(None, 60_000), 0);
        schedule.observe(0, load(8, bytes_each));
        assert_eq!([2_000, 1_900, 0].map(|ms| schedule.should_begin(0, with_room(ms))), expected);
    }
}

#[test]
fn a_fixed_interval_is_kept() {
    let mut schedule = new(&spec(Some(100_000), 60_000), 0);
    assert_eq!(run(&mut schedule, load(8, 320 << 20), 1_000, false).1, 35);
    assert_eq!(schedule.policy().reason, "every 100 s, as the job asked");
}

#[test]
fn misses_are_retried_with_growing_rests_and_timeouts() {
    let mut schedule = new(&spec(None, 60_000), 59_000);
    assert!(schedule.is_due(0));
    schedule.begin(0, false);
    assert!(!schedule.is_due(31_000) && schedule.is_overdue(31_000));
    schedule.on_failed(31_000);
    assert!(!schedule.is_due(31_100) && schedule.is_due(31_500));
    schedule.begin(31_500, false);
    assert!(!schedule.is_overdue(70_000));
    schedule.on_failed(70_000);
    assert!(!schedule.is_due(70_500) && schedule.is_due(71_000));
}

#[test]
fn a_limit_that_the_user_did_not_set_costs_under_five_percent() {
    let unlimited = JobSpec { work_lost_max_ms: None, ..spec(None, 0) };
    for (bytes_each, save_ms) in [(320 << 20, 3_000), (2_500_000_000, 21_000)] {
        let mut schedule = new(&unlimited, 0);
        let (_, count) = run(&mut schedule, load(8, bytes_each), save_ms, true);
        let lost_ms = u64::from(count) * save_ms * 11 / 20;
        assert!(count > 0 && lost_ms < 3_600_000 / 20, "{count} checkpoints of {bytes_each}");
        assert_eq!(schedule.cost_warning(), None);
    }
    let mut schedule = new(&unlimited, 0);
    let (oldest_ms, _) = run(&mut schedule, load(8, 1 << 20), 500, true);
    assert!(oldest_ms <= 60_000, "a cheap checkpoint keeps within a minute, not {oldest_ms}");
}

#[test]
fn the_cost_of_a_limit_is_told_before_the_first_checkpoint_and_again_once_measured() {
    let mut schedule = new(&spec(None, 3_000), 0);
    schedule.observe(0, load(8, 1 << 20));
    assert_eq!(schedule.cost_warning(), None);
    let mut schedule = new(&spec(None, 60_000), 0);
    schedule.observe(0, load(8, 16 << 20));
    assert_eq!(schedule.cost_warning(), None);
    schedule.observe(0, load(8, 2_500_000_000));
    assert!(schedule.cost_warning().unwrap().contains("under 60 s is expected to cost about"));
    run(&mut schedule, load(8, 2_500_000_000), 21_000, true);
    assert!(schedule.cost_warning().unwrap().contains("under 60 s costs about"));
}

#[test]
fn a_rollback_starts_the_interval_afresh_and_repeated_ones_shorten_it() {
    let mut schedule = new(&spec(Some(100_000), 60_000), 0);
    for (at_ms, interval_ms) in [(90_000, 100_000), (180_000, 50_000), (220_000, 25_000)] {
        schedule.on_rollback(at_ms);
        assert!(!schedule.is_due(at_ms + interval_ms - 1) && schedule.is_due(at_ms + interval_ms));
    }
    schedule.begin(245_000, false);
    schedule.on_saved(246_000, false);
    assert!(!schedule.is_due(344_999));
}

#[test]
fn a_restart_for_a_patch_starts_the_interval_afresh_and_is_no_failure() {
    let mut schedule = new(&spec(None, 60_000), 0);
    schedule.observe(0, load(8, 2_500_000_000));
    [7_000, 21_000].into_iter().for_each(|at_ms| schedule.on_restart(at_ms));
    assert!(!schedule.is_due(80_999) && schedule.is_due(81_000));
}

/// What a save takes in a pause, what it takes beside the job, and the job's pace meanwhile in percent.
type Save = (u64, u64, u64);

/// Runs a capped job through so many saves, with a new leader after each if it `changes_leader`. Returns a
/// letter for each, `P` if it was paused and `b` if not, and the job's pace over all.
fn saves(
    cap_ms: u64,
    bytes_each: u64,
    changes_leader: bool,
    count: usize,
    save: impl Fn(usize) -> Save,
) -> (String, f64) {
    let (spec, mut load) = (spec(None, cap_ms), load(8, bytes_each));
    let (mut schedule, mut kinds) = (new(&spec, 0), String::new());
    let (mut now_ms, mut unsaved_ms) = (0, 0);
    while kinds.len() < count {
        let mut run = |schedule: &mut Schedule, now_ms: &mut u64, pace: u64| {
            *now_ms += TICK_MS;
            (load.is_held, load.iterations.0) = (pace == 0, load.iterations.0 + pace);
            schedule.observe(*now_ms, load);
        };
        let (ended_ms, demand) = (now_ms, |unsaved_ms| {
            let room_ms = cap_ms.saturating_sub(unsaved_ms);
            Demand { cap_room_ms: Some(room_ms), is_held: room_ms == 0, ..Demand::default() }
        });
        while !schedule.should_begin(now_ms, demand(unsaved_ms)) {
            run(&mut schedule, &mut now_ms, 100);
            unsaved_ms += TICK_MS;
        }
        let is_paused = schedule.begin(now_ms, true);
        let (paused_ms, beside_ms, pace) = save(kinds.len());
        let ran_ms = now_ms - ended_ms + 400;
        assert!(ran_ms > cap_ms / 40, "save {} follows the last at once", kinds.len());
        assert!(!(is_paused && kinds.ends_with('P')) || ran_ms > cap_ms * 19 / 20, "{kinds}");
        schedule.on_unreached(now_ms + 400);
        let (began_ms, room_ms) = (now_ms, cap_ms.saturating_sub(unsaved_ms));
        let (took_ms, running_ms, pace) =
            if is_paused { (paused_ms, 400, 100) } else { (beside_ms, room_ms, pace) };
        while now_ms < began_ms + 400 + took_ms {
            let pace = if now_ms - began_ms < running_ms { pace } else { 0 };
            run(&mut schedule, &mut now_ms, pace);
        }
        schedule.on_saved(now_ms, is_paused);
        unsaved_ms = if is_paused { 0 } else { running_ms.min(now_ms - began_ms) };
        kinds.push(if is_paused { 'P' } else { 'b' });
        if changes_leader {
            schedule = Schedule::new(&spec, schedule.timings(), now_ms, unsaved_ms);
            schedule.observe(now_ms, load);
        }
    }
    (kinds, (load.iterations.0 * TICK_MS) as f64 / 100.0 / now_ms as f64)
}

#[test]
fn a_job_whose_saves_are_slow_pauses_from_the_first_and_runs_for_its_cap_between_them() {
    // The second is as on 250 crowded machines, where a save takes longer than the cap.
    for (paused_ms, changes_leader) in [(27_000, false), (111_000, false), (27_000, true)] {
        let save = |_| (paused_ms, 2 * paused_ms, 30);
        let (kinds, pace) = saves(60_000, 2_500_000_000, changes_leader, 12, save);
        assert_eq!(kinds, "P".repeat(12));
        assert!(pace > 0.96 * 60_000.0 / (60_000 + paused_ms) as f64, "{pace}");
    }
}

#[test]
fn a_hiccup_in_any_save_costs_one_pause() {
    for (unlucky, hiccup_ms) in [0, 1, 5].into_iter().flat_map(|it| [(it, 2_000), (it, 20_000)]) {
        let save = |index| match index == unlucky {
            true => (2_500 + hiccup_ms, 2_800 + hiccup_ms, 50),
            false => (2_500, 2_800, 97),
        };
        let (kinds, _) = saves(10_000, 24 << 20, false, 12, save);
        assert_eq!(kinds.matches('P').count(), 1, "{kinds}");
    }
}

#[test]
fn trials_that_lose_grow_rare_whichever_way_is_cheaper() {
    let dear_beside = (8_000, 14_000, 30);
    let dear_pause = (9_000, 10_000, 55);
    for ((save, loser), changes_leader) in
        [(dear_beside, 'b'), (dear_pause, 'P')].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let (kinds, _) = saves(60_000, 800 << 20, changes_leader, 60, |_| save);
        assert!((2..=5).contains(&kinds.matches(loser).count()), "{kinds}");
    }
}

#[test]
fn the_choice_follows_the_machines_when_they_change() {
    let (quiet, crowded) = ((6_000, 7_000, 90), (8_000, 14_000, 20));
    let save = |index| if (10..20).contains(&index) { crowded } else { quiet };
    let (kinds, _) = saves(60_000, 800 << 20, false, 50, save);
    assert!(kinds[..10] == "b".repeat(10) && kinds[40..] == "b".repeat(10), "{kinds}");
    assert!(kinds[10..20].matches('P').count() >= 6, "{kinds}");
}

#[test]
fn the_wait_behind_a_long_kernel_is_not_taken_for_a_slow_save() {
    let mut schedule = new(&spec(None, 4_000), 0);
    assert!(!schedule.begin(3_000, true));
    schedule.on_unreached(50_000);
    schedule.on_saved(50_100, false);
    assert!(!schedule.begin(53_000, true));
}

#[test]
fn a_pause_wins_a_tie() {
    // Either way takes about an eighth of the job's time.
    let (kinds, _) = saves(60_000, 800 << 20, false, 40, |_| (8_000, 10_000, 50));
    assert!(kinds.matches('b').count() <= 5, "{kinds}");
}

#[test]
fn a_save_does_not_time_out_while_it_gets_on_and_all_its_time_is_measured() {
    let mut schedule = new(&spec(None, 60_000), 0);
    schedule.begin(0, true);
    for now_ms in (0..=100_000).step_by(500) {
        schedule.on_progress(now_ms);
        assert!(!schedule.is_overdue(now_ms));
    }
    assert!(!schedule.is_overdue(115_000) && schedule.is_overdue(115_001));
    schedule.on_saved(100_000, false);
    assert!(schedule.begin(160_000, true));
}

#[test]
fn slow_saves_do_not_make_one_due_straight_after_a_rollback() {
    let mut schedule = new(&spec(None, 60_000), 0);
    schedule.observe(0, load(8, 3_500_000_000));
    schedule.begin(60_000, false);
    schedule.on_saved(96_000, false);
    schedule.on_rollback(114_000);
    // No worker of the new attempt has reported its state yet.
    schedule.observe(114_100, load(8, 0));
    assert!(!schedule.is_due(134_000));
}

#[test]
fn a_slow_restore_leaves_half_an_interval_of_work_for_the_first_save() {
    let mut schedule = new(&spec(Some(10_000), 60_000), 0);
    schedule.on_rollback(0);
    schedule.observe(12_000, Load { is_restoring: true, ..load(8, 320 << 20) });
    schedule.observe(12_100, load(8, 320 << 20));
    assert!(!schedule.is_due(16_999) && schedule.is_due(17_000));
}

fn after_a_pause_of(ms: u64, bytes_each: u64) -> SaveTimings {
    let mut schedule = new(&spec(None, 60_000), 0);
    schedule.observe(0, load(8, 2400 << 20));
    assert!(schedule.begin(0, true));
    schedule.observe(ms, load(8, bytes_each));
    schedule.on_saved(ms, true);
    schedule.timings()
}

#[test]
fn a_job_with_slow_saves_pauses_sooner_in_a_wave_and_after_its_whole_cap_again_later() {
    let timings = after_a_pause_of(20_000, 2_400_000_000);
    let mut schedule = Schedule::new(&spec(None, 60_000), timings, 0, 0);
    (1..=6).for_each(|count| schedule.on_rollback(25_000 * count));
    let [in_wave_ms, later_ms] = [160_000, 330_000].map(|now_ms| {
        schedule.observe(now_ms, load(8, 2_400_000_000));
        schedule.policy().interval_ms
    });
    assert!(in_wave_ms < 25_000 && later_ms == 60_000, "{in_wave_ms}, {later_ms}");
}

#[test]
fn a_new_leader_goes_on_pausing_a_job_whose_saves_are_slow() {
    let timings = after_a_pause_of(41_000, 800 << 20);
    let mut schedule = Schedule::new(&spec(None, 60_000), timings, 0, 45_000);
    schedule.observe(0, load(300, 800 << 20));
    schedule.on_rollback(3_000);
    assert!(!schedule.is_due(62_000), "a save would halve the pace of the replay");
}

#[test]
fn a_new_leader_saves_early_only_for_rollbacks_since_the_last_save() {
    let first_due_ms = |it: &Schedule| (20_000..).step_by(100).find(|&ms| it.is_due(ms)).unwrap();
    for times_ms in [vec![18_000], vec![17_000, 18_000], vec![11_000, 18_000]] {
        let mut old = new(&spec(None, 60_000), 0);
        times_ms.iter().for_each(|&ms| old.on_rollback(ms));
        let mut next = Schedule::new(&spec(None, 60_000), old.timings(), 20_000, 20_000);
        next.recall_rollbacks(times_ms.iter().map(|ms| 20_000 - ms));
        let due_ms = first_due_ms(&next);
        assert!(due_ms <= 28_000 && due_ms.abs_diff(first_due_ms(&old)) <= 200, "{times_ms:?}");
    }
    let mut schedule = new(&spec(None, 60_000), 20_000);
    schedule.recall_rollbacks([25_000].into_iter());
    schedule.observe(0, load(8, 320 << 20));
    assert!(!schedule.is_due(10_000));
}

/// A job of 2.4 GB a machine, which takes 4 s to run again after a failure. Work is in milliseconds.
struct Model {
    schedule: Schedule,
    /// What a save takes.
    save_ms: u64,
    now_ms: u64,
    saved: u64,
    saves: u32,
    furthest: u64,
    /// When it last did anything new, and the longest that it has gone without.
    news_ms: u64,
    stall_ms: u64,
}

impl Model {
    fn new(work_lost_max_ms: Option<u64>, save_ms: u64) -> Self {
        let schedule = new(&JobSpec { work_lost_max_ms, ..spec(None, 0) }, 0);
        let (now_ms, saved, saves, furthest, news_ms, stall_ms) = Default::default();
        Self { schedule, save_ms, now_ms, saved, saves, furthest, news_ms, stall_ms }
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
                schedule.on_saved(now_ms, false);
                (self.saved, self.saves) = (at, self.saves + 1);
            } else if done > self.saved && schedule.is_due(now_ms) {
                schedule.begin(now_ms, false);
                pending = Some((done, now_ms + self.save_ms));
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

/// A wave begins at each of 50 moments, 3 s apart, which span three intervals.
/// `--nocapture` shows a row of `journal/churn.md`.
#[test]
fn a_calm_job_saves_seldom_and_its_replay_saves_on_the_way_through_a_wave() {
    let rows = [None, Some(60_000)].map(|cap_ms| {
        let stalls_s = |gaps: u64, gap_ms: u64| {
            let mut stalls_s = Vec::from_iter((0..50).map(|moment| {
                let mut job = Model::new(cap_ms, 3_000);
                job.attempt(200_000 + 3_000 * moment);
                (moment..moment + gaps).for_each(|n| job.attempt(gap_ms + n * 3_700 % 10_000));
                job.stall_ms / 1_000
            }));
            stalls_s.sort_unstable();
            [0, 25, 49].map(|rank| stalls_s[rank])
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
