//! Files are as after a run with no fault.

use std::collections::BTreeMap;
use std::fs;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::time::Duration;

use rand::prelude::*;

use crate::job::{Job, Process, Tree};
use crate::operations::RANKS;
use crate::{Functions, named};

pub const TESTS: Functions = named![
    random_operations_survive_random_faults,
    a_rank_that_wakes_writes_nothing,
    an_append_copies_nothing,
    a_save_and_an_exit_sync_what_was_written,
    an_output_that_someone_has_shortened_fails_the_replay,
    a_changed_input_fails_the_replay,
    what_cannot_be_undone_is_refused,
    an_image_is_refused_if_the_files_are_from_before_it,
    files_on_another_file_system_are_undone_if_it_is_shared,
    old_exports_are_resumed_among_random_faults,
    a_resume_names_the_outputs_that_are_missing_or_changed,
    a_resume_is_refused_without_the_store,
    an_export_keeps_one_copy_until_it_is_replaced,
    an_export_is_refused_once_an_earlier_one_was_resumed,
];

const EPOCHS: u64 = 12;

/// The orders of one epoch. Those in one turn are carried out at the same time.
fn turns(seed: u64, epoch: u64) -> Vec<Vec<(usize, String)>> {
    let mut random = StdRng::seed_from_u64(seed * 1000 + epoch);
    let turn = |_| {
        let (rank, seed) = (random.random_range(0..=RANKS), random.random::<u64>());
        match rank {
            RANKS => Vec::from_iter((0..RANKS).map(|rank| (rank, format!("part {rank} {seed}")))),
            _ => vec![(rank, format!("random {rank} {seed}"))],
        }
    };
    (0..5).map(turn).collect()
}

fn job_with_old_files(seed: u64) -> Job {
    let job = Job::new();
    turns(seed, EPOCHS).concat().iter().for_each(|it| drop(job.ask(&it.1).unwrap()));
    job
}

/// A run of plain processes, which nothing watches.
struct Reference {
    /// Before each epoch, and after the ranks have ended.
    trees: Vec<Tree>,
    replies: Vec<Vec<String>>,
}

fn reference(seed: u64) -> Reference {
    let (job, mut trees, mut replies) = (job_with_old_files(seed), Vec::new(), Vec::new());
    let mut ranks = [(); RANKS].map(|()| Process::start(job.folder.path(), None));
    for epoch in 0..EPOCHS {
        trees.push(job.tree());
        let ask = |(rank, order): &(usize, String)| ranks[*rank].ask(order).unwrap();
        replies.push(turns(seed, epoch).concat().iter().map(ask).collect());
    }
    ranks.into_iter().for_each(|it| assert!(it.finish().success()));
    trees.push(job.tree());
    Reference { trees, replies }
}

struct FaultyRun {
    seed: u64,
    random: StdRng,
    wanted: Reference,
    ranks: Vec<Process>,
    /// Paused or cut-off processes of earlier attempts.
    stale: Vec<Process>,
    epoch: u64,
    saved: (u64, Vec<Vec<u8>>),
    has_exports: bool,
    /// By series, a checkpoint that was saved.
    exports: BTreeMap<u64, (u64, Vec<Vec<u8>>)>,
    job: Job,
}

impl FaultyRun {
    fn check(seed: u64, has_exports: bool) {
        let (job, wanted, random) =
            (job_with_old_files(seed), reference(seed), StdRng::seed_from_u64(seed));
        let (ranks, stale, epoch, saved, exports) = Default::default();
        let mut run =
            Self { seed, random, wanted, ranks, stale, epoch, saved, has_exports, exports, job };
        run.recover();
        while run.epoch < EPOCHS {
            if run.try_epoch() { run.between_epochs() } else { run.recover() }
        }
        run.ranks.drain(..).for_each(|it| assert!(it.finish().success()));
        run.stale.drain(..).for_each(|it| _ = it.finish());
        run.check_tree();
    }

    /// Epochs' numbers may have gaps, unless they are exported.
    fn stride(&self) -> u64 {
        if self.has_exports { 1 } else { 2 }
    }

    fn check_tree(&self) {
        let (seed, epoch) = (self.seed, self.epoch);
        assert_eq!(
            self.job.tree(),
            self.wanted.trees[epoch as usize],
            "seed {seed}, epoch {epoch}"
        );
    }

    /// Returns false if a fault strikes, while ranks are at work.
    fn try_epoch(&mut self) -> bool {
        let mut pruning = Process::start(self.job.folder.path(), None);
        pruning.ask("nothing").unwrap();
        pruning.tell(&self.job.release(self.saved.0 * self.stride()));
        if self.has_exports && self.random.random_bool(0.1) {
            self.lose(pruning);
            return false;
        }
        pruning.reply().unwrap();
        let begin = format!("epoch {}", self.epoch * self.stride());
        self.ranks.iter_mut().for_each(|it| drop(it.ask(&begin).unwrap()));
        let mut wanted = self.wanted.replies[self.epoch as usize].iter();
        for turn in turns(self.seed, self.epoch) {
            turn.iter().for_each(|(rank, order)| self.ranks[*rank].tell(order));
            if (self.job.attempt as u32) < 12 && self.random.random_bool(0.06) {
                return false;
            }
            self.stale.choose(&mut self.random).inspect(|it| it.signal(libc::SIGCONT));
            for (rank, order) in turn {
                let reply = self.ranks[rank].reply();
                assert_eq!(
                    reply.as_ref(),
                    Ok(wanted.next().unwrap()),
                    "seed {}: {order}",
                    self.seed
                );
            }
        }
        self.epoch += 1;
        true
    }

    /// Takes a checkpoint, which may never be saved, or moves a rank.
    fn between_epochs(&mut self) {
        if self.random.random_bool(0.4) {
            let rank = self.random.random_range(0..RANKS);
            let image = self.ranks[rank].save();
            self.ranks[rank] = self.job.start_rank(rank, Some(&image)).unwrap();
        }
        if self.random.random_bool(0.5) {
            let images = self.ranks.iter_mut().map(Process::save).collect();
            if self.random.random_bool(0.7) {
                self.saved = (self.epoch, images);
            }
        }
        if self.has_exports {
            self.export_or_resume();
        }
    }

    fn export_or_resume(&mut self) {
        let generation = self.job.attempt >> 32;
        // The reference has no tree from between the last epoch and the ranks' exits.
        if (1..EPOCHS).contains(&self.saved.0) && self.random.random_bool(0.25) {
            let (series, epoch) = (2 * generation + self.epoch % 2, self.saved.0);
            self.job.ask(&format!("export {} {series} {epoch}", self.job.id)).unwrap();
            self.exports.insert(series, self.saved.clone());
        }
        if let Some(export) = self.exports.values().choose(&mut self.random)
            && (self.epoch, generation < 2) == (EPOCHS, true)
        {
            self.saved = export.clone();
            self.exports.retain(|_, it| it.0 <= self.saved.0);
            self.job.begin_generation().unwrap();
            self.recover();
        }
    }

    /// Kills a process at some point in its work, or pauses it there, or lets it run on.
    fn lose(&mut self, process: Process) {
        std::thread::sleep(Duration::from_micros(1 << self.random.random_range(0..14)));
        match self.random.random_range(0..3) {
            0 => return drop(process),
            1 => process.signal(libc::SIGSTOP),
            _ => {}
        }
        self.stale.push(process);
    }

    fn recover(&mut self) {
        for (rank, mut process) in std::mem::take(&mut self.ranks).into_iter().enumerate() {
            // These differ from anything that a replay does, so any that takes effect shows.
            (0..4).for_each(|_| {
                process.tell(&format!("stray {rank} {}", self.random.random::<u64>()))
            });
            self.lose(process);
        }
        self.epoch = self.saved.0;
        while self.random.random_bool(0.4) {
            let interrupted = self.job.start_rollback(self.epoch * self.stride());
            self.lose(interrupted);
        }
        self.job
            .roll_back(self.epoch * self.stride())
            .unwrap_or_else(|why| panic!("seed {}: {why}", self.seed));
        self.check_tree();
        let start = |rank| self.job.start_rank(rank, self.saved.1.get(rank).map(Vec::as_slice));
        self.ranks = Result::from_iter((0..RANKS).map(start)).unwrap();
    }
}

/// `SEEDS=100..2000` gives others.
fn seeds(default: &str) -> std::ops::Range<u64> {
    let seeds = std::env::var("SEEDS").unwrap_or(default.into());
    let (first, end) = seeds.split_once("..").unwrap();
    first.parse().unwrap()..end.parse().unwrap()
}

fn random_operations_survive_random_faults() {
    seeds("0..12").for_each(|seed| FaultyRun::check(seed, false));
}

fn old_exports_are_resumed_among_random_faults() {
    seeds("0..4").for_each(|seed| FaultyRun::check(seed, true));
}

/// Starts an attempt of one rank, and gives it orders.
pub fn run(job: &mut Job, orders: &[&str]) -> Result<Process, String> {
    job.roll_back(0)?;
    let mut rank = job.start_rank(0, None)?;
    ["epoch 0"].iter().chain(orders).try_for_each(|it| rank.ask(it).map(drop))?;
    Ok(rank)
}

#[track_caller]
fn assert_says<T>(result: Result<T, String>, words: &str) {
    let why = result.err().expect(words);
    assert!(why.contains(words), "`{words}` is not in: {why}");
}

fn a_rank_that_wakes_writes_nothing() {
    for order in ["add", "write log 1", "write new 1", "rename log new", "mkdir new", "hold log"] {
        let mut job = Job::new();
        job.ask("write log 5").unwrap();
        let before = job.tree();
        let mut stale = run(&mut job, &["hold log", "add"]).unwrap();
        job.roll_back(0).unwrap();
        if order != "add" {
            assert_says(stale.ask(order), "this attempt is over");
        }
        _ = stale.ask("add");
        assert_eq!(job.tree(), before, "{order}");
        job.ask(&format!("forget {}", job.id)).unwrap();
        assert_says(job.roll_back(0), "this attempt is over");
    }
}

fn an_append_copies_nothing() {
    let mut job = Job::new();
    job.ask("write log 20000000").unwrap();
    let inode = job.path("log").metadata().unwrap().ino();
    let mut rank = run(&mut job, &["hold log", "add"]).unwrap();
    assert!(rank.bytes_moved() < 1_000_000);
    rank.save();
    rank.ask("epoch 1").and_then(|_| rank.ask("add")).unwrap();
    drop(rank);
    job.roll_back(1).unwrap();
    let status = job.path("log").metadata().unwrap();
    assert_eq!((status.ino(), status.len()), (inode, 20_000_001));
}

/// How many of a file's pages have yet to reach the disk, if the kernel can tell.
fn unsynced_pages(file: &fs::File) -> Option<u64> {
    const SYS_CACHESTAT: libc::c_long = 451;
    let (whole, mut counts) = ([0_u64; 2], [0_u64; 5]);
    // SAFETY: the arrays have the sizes of the call's structures.
    let result = unsafe { libc::syscall(SYS_CACHESTAT, file.as_raw_fd(), &whole, &mut counts, 0) };
    (result == 0).then_some(counts[1] + counts[2])
}

fn a_save_and_an_exit_sync_what_was_written() {
    let mut job = Job::new();
    let mut rank = run(&mut job, &["write a 9000", "rename a closed", "hold open", "add"]).unwrap();
    let check = |name| {
        let file = fs::File::open(job.path(name)).unwrap();
        let before = unsynced_pages(&file);
        file.sync_all().unwrap();
        assert_eq!(before, unsynced_pages(&file), "{name}");
    };
    rank.save();
    ["closed", "open"].into_iter().for_each(check);
    rank.ask("epoch 1").and_then(|_| rank.ask("add")).unwrap();
    assert!(rank.finish().success());
    check("open");
}

fn an_output_that_someone_has_shortened_fails_the_replay() {
    let mut job = Job::new();
    job.ask("write log 9").unwrap();
    run(&mut job, &["hold log", "add"]).unwrap();
    job.ask("write log 3").unwrap();
    assert_says(job.roll_back(0), "has shortened it");
}

fn a_changed_input_fails_the_replay() {
    for order in ["read input", "hold input"] {
        let mut job = Job::new();
        job.ask("write input 3").unwrap();
        let image = run(&mut job, &[order]).unwrap().save();
        fs::write(job.path("input"), "new").unwrap();
        assert_says(job.roll_back(0), "/input` has changed");
        assert_says(job.roll_back(0), "/input` has changed");
        // A file that was closed before the checkpoint is not read again.
        job.roll_back(1).unwrap();
        assert_eq!(job.start_rank(0, Some(&image)).is_ok(), order == "read input");
    }
}

fn an_image_is_refused_if_the_files_are_from_before_it() {
    let mut job = Job::new();
    let image = run(&mut job, &["write output 1"]).unwrap().save();
    job.roll_back(0).unwrap();
    assert_says(job.start_rank(0, Some(&image)), "put back to an earlier checkpoint");
}

fn what_cannot_be_undone_is_refused() {
    let mut job = Job::new();
    ["write one 1", "link one two", "mkdir folder"]
        .iter()
        .for_each(|it| drop(job.ask(it).unwrap()));
    let before = job.tree();
    assert_says(run(&mut job, &["link one three"]), "cannot make a hard link (it called `linkat`)");
    assert_says(run(&mut job, &["hold one", "add"]), "/one` could not be undone");
    assert_says(run(&mut job, &["write two 9"]), "it has a second name");
    assert_says(run(&mut job, &["rename folder other"]), "cannot rename a folder");
    assert_eq!(job.tree(), before);
}

fn files_on_another_file_system_are_undone_if_it_is_shared() {
    let (other, mut job) = (tempfile::tempdir_in("/dev/shm").unwrap(), Job::new());
    fs::set_permissions(&other, PermissionsExt::from_mode(0o777)).unwrap();
    std::os::unix::fs::symlink(&other, job.path("far")).unwrap();
    job.ask("write far/old 3").unwrap();
    run(&mut job, &["write far/old 9", "rename far/old far/new"]).unwrap();
    job.roll_back(0).unwrap();
    assert!(fs::read(job.path("far/old")).unwrap() == [1; 3] && !job.path("far/new").exists());

    run(&mut job, &["write far/old 9"]).unwrap();
    fs::remove_dir_all(format!("/dev/shm/.stencil-ranks-{:016x}", job.id)).unwrap();
    assert_says(job.roll_back(0), "not all machines share");
}

/// A job that was exported after each of its first two epochs, and has saved each of its ten.
fn exported_job() -> (Job, Tree) {
    let mut job = Job::new();
    let orders = ["mkdir out", "write out/small 3", "write out/large 2000000", "hold log", "add"];
    let (mut rank, exported) = (run(&mut job, &orders).unwrap(), job.tree());
    for epoch in 1..=10 {
        rank.save();
        if epoch <= 2 {
            job.ask(&format!("export {} {epoch} {epoch}", job.id)).unwrap();
        }
        job.ask(&job.release(epoch)).unwrap();
        for order in [&format!("epoch {epoch}"), "add", "write new 1000000", "rename new restart"] {
            rank.ask(order).unwrap();
        }
        ["read out/small", "read out/large"].iter().for_each(|it| drop(rank.ask(it).unwrap()));
    }
    (job, exported)
}

fn resume(job: &mut Job, epoch: u64) -> Result<String, String> {
    job.begin_generation()?;
    job.ask(&format!("descent {} 1 {epoch}", job.id)).and_then(|_| job.roll_back(epoch))
}

fn a_resume_names_the_outputs_that_are_missing_or_changed() {
    let (mut job, exported) = exported_job();
    for name in ["out/small", "out/large", "out"] {
        let (path, before) = (job.path(name), job.tree());
        fs::rename(&path, job.path("aside")).unwrap();
        assert_says(resume(&mut job, 1), &format!("/{name}` is missing"));
        fs::write(&path, vec![2; job.path("aside").metadata().unwrap().len() as usize]).unwrap();
        assert_says(resume(&mut job, 1), &format!("/{name}` has changed"));
        fs::remove_file(&path).and_then(|()| fs::rename(job.path("aside"), &path)).unwrap();
        assert_eq!(job.tree(), before, "a refused resume undoes nothing");
    }
    // The store has its own link to a file that the job went on to change.
    fs::remove_file(job.path("log")).unwrap();
    job.ask(&format!("forget {}", job.id)).unwrap();
    resume(&mut job, 1).unwrap();
    assert_eq!(job.tree(), exported);
}

fn a_resume_is_refused_without_the_store() {
    let mut job = Job::new();
    run(&mut job, &["write early 1"]).unwrap().save();
    job.ask(&format!("forget {}", job.id)).unwrap();
    assert_says(resume(&mut job, 1), &format!(".stencil-ranks-{:016x}` is missing", job.id));
}

fn an_export_keeps_one_copy_until_it_is_replaced() {
    let (mut job, _) = exported_job();
    let name = format!(".stencil-ranks-{:016x}", job.id);
    let store = job.folder.path().ancestors().map(|it| it.join(&name)).find(|it| it.exists());
    let restart_files = || {
        let inside = |it: &std::path::Path| it.read_dir().unwrap().map(|it| it.unwrap());
        let folders = inside(store.as_ref().unwrap()).filter(|it| it.file_type().unwrap().is_dir());
        let files = folders.flat_map(|it| inside(&it.path()));
        files.filter(|it| it.metadata().unwrap().len() == 1_000_000).count()
    };
    assert_eq!(restart_files(), 2, "one for the second export, and one for the saved checkpoint");
    job.ask(&format!("export {} 2 10", job.id)).and_then(|_| job.ask(&job.release(10))).unwrap();
    assert_eq!(restart_files(), 1);
    let before = job.tree();
    assert_says(resume(&mut job, 2), "a later one has replaced");
    assert_eq!(job.tree(), before);
}

fn an_export_is_refused_once_an_earlier_one_was_resumed() {
    let (mut job, _) = exported_job();
    resume(&mut job, 1).unwrap();
    assert_says(resume(&mut job, 2), "a resume from iteration 1 has undone");
}
