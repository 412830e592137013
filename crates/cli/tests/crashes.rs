//! Kernels that take their worker down. This program is its own cluster: it embeds the command
//! with kernels of its own, as a Rust user's would.

mod support;

use std::process::ExitCode;
use std::time::Duration;

use libtest_mimic::{Arguments, Trial};
use rustix::process::Signal;
use stencil_cli::{Program, Registry, Shape, TemporaryCluster};
use stencil_client::{Cluster, Error, Job, Launch, job_spec};
use stencil_model::{Dtype, Failure, Grid, Task};
use support::*;

const AS_STENCIL: &str = "as-stencil";

const DEATHS: [(&str, fn(), &str); 4] = [
    ("segfault", segfault, "segmentation fault"),
    ("abort", || std::process::abort(), "aborted"),
    ("exit", || std::process::exit(0), "exit code 0"),
    ("overflow", || recurse(0), "segmentation fault"),
];

fn main() -> ExitCode {
    if std::env::args().nth(1).as_deref() == Some(AS_STENCIL) {
        return stencil_cli::main_as(this_program(), std::env::args_os().skip(1), kernels()).into();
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
        trial("kills_from_outside_blame_no_kernel".into(), Box::new(kills_blame_no_kernel)),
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

fn recurse(depth: u64) {
    let frame = std::hint::black_box([depth; 512]);
    if frame[0] < u64::MAX {
        recurse(depth + 1);
    }
    std::hint::black_box(&frame);
}

fn kernels() -> Registry {
    let mut kernels = Registry::default();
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
    assert_eq!(lab.events("stall", "failed").len(), 0);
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
