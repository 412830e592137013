//! Kernels that take their worker down. This program is its own cluster: it embeds the command
//! with kernels of its own, as a Rust user's would.

mod support;

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use libtest_mimic::{Arguments, Completion, Trial};
use rustix::process::{Pid, Signal, getpid, kill_process};
use stencil_cli::{Program, Registry, Shape, TemporaryCluster};
use stencil_client::protocol::client::JobSpec;
use stencil_client::{Cluster, Error, Job, Launch, job_spec};
use stencil_faults::faulty::{self, Fault};
use stencil_forensics::family;
use stencil_model::{Dtype, Failure, Grid, Iteration, PartitionId, Place, Task};
use support::*;

const AS_STENCIL: &str = "as-stencil";

/// The same, inside the control group that the next argument names.
const CONFINED: &str = "confined";
const MEMORY_LIMIT: usize = 512 << 20;

/// So many partitions that a core takes several of their tasks at a time.
const CROWD: u32 = 1200;

const OVERFLOW: &str = "segmentation fault\nThat is a stack overflow. Raise `ulimit -s` where the nodes \
    are started, or allocate large arrays.";

const DEATHS: [(&str, fn(), &str); 8] = [
    ("kill", || kill_self(Signal::KILL), "it sent itself signal 9"),
    ("raise", raise, "it sent itself signal 9"),
    ("terminate", || kill_self(Signal::TERM), "it sent itself signal 15"),
    ("kill_from_a_thread", kill_from_a_thread, "it sent itself signal 9"),
    ("segfault", segfault, "segmentation fault"),
    ("abort", || std::process::abort(), "aborted"),
    ("exit", || std::process::exit(0), "exit code 0"),
    ("overflow", || recurse(0), OVERFLOW),
];

fn main() -> ExitCode {
    if std::env::args().nth(1).as_deref() == Some(AS_STENCIL) {
        return stencil_cli::main_as(this_program(), std::env::args_os().skip(1), kernels()).into();
    }
    if let [_, mode, group, ..] = &std::env::args().collect::<Vec<_>>()[..]
        && mode == CONFINED
    {
        std::fs::write(Path::new(group).join("cgroup.procs"), "0").unwrap();
        let args = std::env::args_os().skip(2);
        return stencil_cli::main_as(confined(Path::new(group)), args, kernels()).into();
    }
    let trial = |name: String, test: Box<dyn FnOnce() + Send>| {
        Trial::test(name, || {
            test();
            Ok(())
        })
    };
    let named = DEATHS.map(|(kernel, _, how)| {
        trial(format!("{kernel}_fails_its_job_by_name"), Box::new(move || is_named(kernel, how)))
    });
    let others = [
        trial(
            "a_kernel_that_goes_wrong_fails_its_own_job_by_name".into(),
            Box::new(errors_are_named),
        ),
        trial("kills_from_outside_blame_no_kernel".into(), Box::new(kills_blame_no_kernel)),
        Trial::ignorable_test("running_out_of_memory_fails_the_job_by_name", || {
            Ok(hogs_are_named())
        }),
        trial("a_stuck_task_is_restarted".into(), Box::new(|| stuck_task_is_restarted(12))),
        trial(
            "a_stuck_task_is_told_from_the_rest_of_its_batch".into(),
            Box::new(|| stuck_task_is_restarted(1200)),
        ),
        trial("a_long_task_does_not_hold_up_its_batch".into(), Box::new(batch_is_not_held_up)),
        trial("a_frozen_process_is_restarted".into(), Box::new(frozen_process_is_restarted)),
        trial(
            "a_job_with_a_long_history_and_no_saved_checkpoint_survives_restarts".into(),
            Box::new(long_history_survives_restarts),
        ),
        trial("a_memory_watchdog_fails_a_hog_and_a_leak".into(), Box::new(watchdog_fails_jobs)),
        trial("what_a_kernel_prints_is_kept".into(), Box::new(printing_is_kept)),
    ];
    libtest_mimic::run(&Arguments::from_args(), named.into_iter().chain(others).collect())
        .exit_code()
}

#[allow(unsafe_code)]
fn segfault() {
    // SAFETY: none. Crashing is the point.
    unsafe { std::ptr::without_provenance_mut::<u64>(8).write_volatile(1) };
}

fn kill_self(signal: Signal) {
    kill_process(getpid(), signal).unwrap();
}

#[allow(unsafe_code)]
fn raise() {
    // SAFETY: it takes no pointers.
    unsafe { libc::raise(libc::SIGKILL) };
}

fn kill_from_a_thread() {
    // Every running task is suspected, so this lets the others get out of the way.
    std::thread::sleep(Duration::from_secs(2));
    std::thread::spawn(|| kill_self(Signal::KILL)).join().unwrap();
}

fn recurse(depth: u64) {
    let frame = std::hint::black_box([depth; 512]);
    if frame[0] < u64::MAX {
        recurse(depth + 1);
    }
    std::hint::black_box(&frame);
}

fn kernels() -> Registry {
    let mut kernels = Registry::default();
    faulty::register(&mut kernels);
    for (name, die, _) in DEATHS {
        kernels.add(name, move |task: &mut Task<'_>| {
            // Long enough that the other cores are in innocent tasks.
            std::thread::sleep(Duration::from_millis(5));
            if task.partition.0 == 5 && task.iteration.0 == 3 {
                die();
            }
            Ok(())
        });
    }
    for (name, stalls) in [("hog", false), ("hog_in_company", true)] {
        kernels.add(name, move |task: &mut Task<'_>| {
            match (task.partition.0, task.iteration.0) {
                (4, 3) if stalls => std::thread::sleep(Duration::from_secs(1000)),
                (5, 3) => {
                    std::thread::sleep(Duration::from_secs(1));
                    std::hint::black_box(vec![1_u8; 2 * MEMORY_LIMIT]);
                }
                _ => {}
            }
            Ok(())
        });
    }
    // The task in the middle of an iteration lasts until all the others have begun. That is so in
    // three iterations, which leaves one of the four cores free.
    let begun: [AtomicU32; 10] = Default::default();
    kernels.add("outlast", move |task: &mut Task<'_>| {
        let begun = &begun[task.iteration.0 as usize];
        if begun.fetch_add(1, Ordering::Relaxed) == CROWD / 2 && (3..6).contains(&task.iteration.0)
        {
            let since = Instant::now();
            while begun.load(Ordering::Relaxed) < CROWD {
                assert!(since.elapsed().as_secs() < 60, "tasks wait while cores are idle");
                std::thread::sleep(Duration::from_millis(5));
            }
        }
        Ok(())
    });
    kernels.add_configured("once", |config| {
        let marker = PathBuf::from(String::from_utf8_lossy(config).into_owned());
        Ok(move |task: &mut Task<'_>| {
            if (task.partition.0, task.iteration.0) == (5, 3)
                && std::fs::remove_file(&marker).is_ok()
            {
                let script =
                    if marker.ends_with("freeze") { "kill -STOP $$" } else { "sleep 1000" };
                std::process::Command::new("sh").args(["-c", script]).status().unwrap();
            }
            task.writes[0].as_mut_slice::<f64>()[0] += 1.0;
            Ok(())
        })
    });
    // One grows within a task, and the other a little in every task.
    for (name, rounds) in [("swell", 1000), ("leak", 1)] {
        kernels.add(name, move |task: &mut Task<'_>| {
            for _ in (0..rounds).filter(|_| task.partition.0 == 0) {
                std::hint::black_box(vec![1_u8; 8 << 20].leak());
                std::thread::sleep(Duration::from_millis(40));
            }
            Ok(())
        });
    }
    kernels.add("stall", |_: &mut Task<'_>| {
        println!(
            "stalling in {} as {}",
            std::env::var("STENCIL_WORKER").unwrap(),
            std::process::id()
        );
        std::thread::sleep(Duration::from_secs(1000));
        Ok(())
    });
    kernels
}

fn this_program() -> Program {
    Program::new([std::env::current_exe().unwrap(), AS_STENCIL.into()])
}

fn start(machines: u32) -> TemporaryCluster {
    TemporaryCluster::start(&this_program(), &Shape::new(machines, 1, 4)).unwrap()
}

fn issue(lab: Lab, kernel: &str, partitions: u32) -> Result<Job, Error> {
    let mut job = Cluster::connect(lab.0)?.open(job_spec(kernel))?;
    job.grid(Grid::new(&[partitions]))?;
    let field = job.array("x", Dtype::F64, &[1])?;
    let launch = Launch::new(job.builtin(kernel)?).writes(field);
    for _ in 0..10 {
        job.launch(&launch)?;
        job.end_iteration()?;
    }
    Ok(job)
}

fn is_named(kernel: &str, expected_how: &str) {
    let cluster = start(3);
    let lab = Lab(cluster.folder());
    let outcome = issue(lab, kernel, 12).and_then(|mut job| job.finish());
    let Err(Error::Failed(Failure::Crashes { place, times, how })) = outcome else {
        panic!("{outcome:?}");
    };
    assert_eq!(place.to_string(), format!("kernel `{kernel}` in partition 5 at iteration 3"));
    assert_eq!((times, how.as_str()), (3, expected_how));

    let next = "bench ring --grid 4x4 --steps 20 --task-us 10";
    assert_eq!(lab.start(next).digest(), reference(next));
}

fn errors_are_named() {
    let local = TemporaryCluster::start(&this_program(), &Shape::new(3, 1, 2)).unwrap();
    let cluster = Cluster::connect(local.folder()).unwrap().with_timeout(Duration::from_secs(600));
    let open = |name, workers| cluster.open(JobSpec { workers: Some(workers), ..job_spec(name) });
    let mut bystander = open("bystander", 1).unwrap();
    stencil_programs::Program::new(1).drive(&mut bystander, &mut |_| {}).unwrap();
    let (partition, iteration) = (PartitionId(5), Iteration(30));
    let faults =
        [(Fault::Error, "asked to fail"), (Fault::Panic, "panicked"), (Fault::NotANumber, "NaN")];
    for (fault, words) in faults {
        let mut job = open("faulty", 2).unwrap();
        job.grid(Grid::new(&[8])).unwrap();
        let launch = fault.at(&mut job, partition, iteration).unwrap();
        let issued =
            (0..100).try_for_each(|_| job.launch(&launch).and_then(|_| job.end_iteration()));
        let error = issued.and_then(|()| job.finish()).unwrap_err();
        let Error::Failed(Failure::Kernel { place, message }) = &error else { panic!("{error}") };
        let kernel = Fault::KERNEL.into();
        assert_eq!(*place, Place { kernel, partition: Some(partition), iteration });
        assert!(message.contains(words), "{message}");
        assert!(job.monitor().progress().iterations <= iteration);
        assert_eq!(cluster.wait("faulty", |_| {}).unwrap_err().to_string(), error.to_string());
    }
    bystander.finish().unwrap();
}

fn confined(group: &Path) -> Program {
    Program::new([std::env::current_exe().unwrap(), CONFINED.into(), group.into()])
}

/// A control group with little memory, inside this process's own.
struct MemoryGroup(PathBuf);

impl MemoryGroup {
    fn new() -> std::io::Result<Self> {
        let groups = std::fs::read_to_string("/proc/self/cgroup")?;
        let own = |kind: &str| groups.lines().find_map(|line| Some(line.split_once(kind)?.1));
        let (parent, limit) = match own(":memory:") {
            Some(own) => (format!("/sys/fs/cgroup/memory{own}"), "memory.limit_in_bytes"),
            None => (format!("/sys/fs/cgroup{}", own("0::").unwrap_or_default()), "memory.max"),
        };
        let path = Path::new(&parent).join(format!("stencil-test-{}", std::process::id()));
        std::fs::create_dir(&path)?;
        let group = Self(path);
        let set = |name: &str, value: usize| {
            let mut file = std::fs::File::options().write(true).open(group.0.join(name))?;
            std::io::Write::write_all(&mut file, value.to_string().as_bytes())
        };
        set(limit, MEMORY_LIMIT)?;
        set("memory.swap.max", 0).or_else(|_| set("memory.swappiness", 0))?;
        Ok(group)
    }
}

impl Drop for MemoryGroup {
    fn drop(&mut self) {
        eventually("the group is empty", || std::fs::remove_dir(&self.0).is_ok());
    }
}

fn hogs_are_named() -> Completion {
    let group = match MemoryGroup::new() {
        Ok(group) => group,
        Err(error) => return Completion::ignored_with(format!("no control group: {error}")),
    };
    let cluster = TemporaryCluster::start(&confined(&group.0), &Shape::new(1, 1, 4)).unwrap();
    for (kernel, partitions) in [("hog", &[5][..]), ("hog_in_company", &[4, 5])] {
        let outcome = issue(Lab(cluster.folder()), kernel, 12).and_then(|mut job| job.finish());
        let (places, how) = match outcome {
            Err(Error::Failed(Failure::Crashes { place, how, .. })) => (vec![place], how),
            Err(Error::Failed(Failure::CrashesAmong { places, how, .. })) => (places, how),
            other => panic!("{other:?}"),
        };
        let expected =
            partitions.iter().map(|p| format!("kernel `{kernel}` in partition {p} at iteration 3"));
        assert!(places.iter().map(ToString::to_string).eq(expected), "{places:?}");
        assert_eq!(how, "killed, probably for lack of memory");
    }
    Completion::Completed
}

fn await_print(lab: Lab, wanted: &str) {
    let has = |line: &serde_json::Value| line["text"].as_str().unwrap().contains(wanted);
    eventually(wanted, || lab.ask("logs stall").iter().any(has));
}

fn kills_blame_no_kernel() {
    let cluster = start(1);
    let lab = Lab(cluster.folder());
    let _job = issue(lab, "stall", 1).unwrap();
    let mut last = None;
    for _ in 0..4 {
        let worker = || lab.pids("worker").pop();
        eventually("there is a new worker", || worker().is_some_and(|pid| Some(pid) != last));
        last = worker();
        await_print(lab, &format!("as {}", last.unwrap()));
        signal(last.unwrap(), Signal::KILL);
    }
    eventually("the last kill is handled", || lab.events("stall", "resumed").len() >= 4);
    assert_eq!(lab.count_events("stall", "failed"), 0);
}

/// Runs a job in which one task misbehaves the first time, and returns why the job rolled back.
fn recover_from(misbehaviour: &str, partitions: u32) -> String {
    let cluster = start(3);
    let (lab, marker) = (Lab(cluster.folder()), cluster.folder().join(misbehaviour));
    std::fs::write(&marker, "").unwrap();
    let mut job = Cluster::connect(lab.0).unwrap().open(job_spec("once")).unwrap();
    job.grid(Grid::new(&[partitions])).unwrap();
    let field = job.array("x", Dtype::F64, &[1]).unwrap();
    let kernel = job.builtin_with("once", marker.display().to_string()).unwrap();
    for _ in 0..10 {
        job.launch(&Launch::new(kernel).writes(field)).unwrap();
        job.end_iteration().unwrap();
    }
    let pieces = job.fetch(field).unwrap();
    assert_eq!(pieces.len(), partitions as usize);
    assert!(pieces.iter().all(|piece| *piece.1 == 10_f64.to_le_bytes()));
    job.finish().unwrap();
    lab.events("once", "resumed").iter().map(|event| event["reason"].to_string()).collect()
}

fn stuck_task_is_restarted(partitions: u32) {
    let reason = recover_from("sleep", partitions);
    assert!(reason.contains("kernel `once` in partition 5 at iteration 3 had run for"), "{reason}");
}

fn batch_is_not_held_up() {
    let cluster = start(1);
    let lab = Lab(cluster.folder());
    issue(lab, "outlast", CROWD).and_then(|mut job| job.finish()).unwrap();
    assert_eq!(lab.count_events("outlast", "resumed"), 0);
}

fn frozen_process_is_restarted() {
    let reason = recover_from("freeze", 12);
    assert!(reason.contains("was frozen for"), "{reason}");
}

/// Two machines save no checkpoint, and the uploads are more than the controllers keep. The job must
/// still survive a worker that is restarted on suspicion, and then the loss of a whole machine.
fn long_history_survives_restarts() {
    const WORDS: u64 = 1 << 17;
    const UPLOADS: u8 = 54;
    let shape = Shape { controllers: Some(1), ..Shape::new(2, 1, 4) };
    let cluster = TemporaryCluster::start(&this_program(), &shape).unwrap();
    let (lab, marker) = (Lab(cluster.folder()), cluster.folder().join("freeze"));
    std::fs::write(&marker, "").unwrap();
    let mut job = Cluster::connect(lab.0).unwrap().open(job_spec("once")).unwrap();
    job.grid(Grid::new(&[12])).unwrap();
    let field = job.array("x", Dtype::F64, &[1]).unwrap();
    let bulk = job.array("bulk", Dtype::F64, &[WORDS]).unwrap();
    let piece = |upload| vec![upload; 8 * WORDS as usize];
    for upload in 1..=UPLOADS {
        job.upload(bulk, (0..12).map(|id| (PartitionId(id), piece(upload)))).unwrap();
    }
    let kernel = job.builtin_with("once", marker.display().to_string()).unwrap();
    for expected in [10_f64, 20.0] {
        for _ in 0..10 {
            job.launch(&Launch::new(kernel).writes(field)).unwrap();
            job.end_iteration().unwrap();
        }
        assert!(job.fetch(field).unwrap().iter().all(|it| *it.1 == expected.to_le_bytes()));
        assert!(lab.count_events("once", "resumed") > 0);
        for pid in lab.pids_where(|process| process["machine"] == "m1") {
            _ = kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::KILL);
        }
    }
    assert!(job.fetch(bulk).unwrap().iter().all(|it| it.1 == piece(UPLOADS)));
    assert_eq!(lab.ask("status")[0]["jobs"][0]["checkpoint"], serde_json::Value::Null);
    job.finish().unwrap();
    assert_eq!(lab.count_events("once", "checkpoint_saved"), 0);
}

/// This test stands in for `earlyoom`, which leaves no trace in the system's counters.
fn watchdog_fails_jobs() {
    let cluster = start(1);
    let lab = Lab(cluster.folder());
    for (kernel, expected) in [("swell", "kernel `swell` in partition 0"), ("leak", "memory")] {
        let mut job = Cluster::connect(lab.0).unwrap().open(job_spec(kernel)).unwrap();
        job.grid(Grid::new(&[2])).unwrap();
        let launch = Launch::new(job.builtin(kernel).unwrap());
        let outcome = std::thread::scope(|scope| {
            let driver = scope.spawn(|| {
                (0..1000)
                    .try_for_each(|_| job.launch(&launch).and_then(|_| job.end_iteration()))?;
                job.finish()
            });
            eventually("the job ends", || {
                let is_large = |&pid: &u32| family::private_bytes(pid) > Some(320 << 20);
                let hogs = lab.pids("worker").into_iter().filter(is_large);
                hogs.flat_map(|pid| Pid::from_raw(pid as i32))
                    .for_each(|pid| _ = kill_process(pid, Signal::TERM));
                driver.is_finished()
            });
            driver.join().unwrap()
        });
        let failure = outcome.unwrap_err().to_string();
        assert!(failure.contains(expected) && failure.contains("lack of memory"), "{failure}");
    }
}

fn printing_is_kept() {
    let cluster = start(1);
    let lab = Lab(cluster.folder());
    let job = issue(lab, "stall", 1).unwrap();
    let has = |text: &str| text.contains("stalling in m0/0");
    eventually("the driver hears", || job.monitor().take_notices().iter().any(|text| has(text)));
    let file = lab.0.join("m0/logs/worker-0.out");
    eventually("it is on disk", || std::fs::read_to_string(&file).is_ok_and(|text| has(&text)));
}
