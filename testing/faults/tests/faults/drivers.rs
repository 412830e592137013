//! Drivers that are processes of their own, beside the usual load.

use std::process::{Child, Stdio};

use rustix::process::Signal;
use stencil_checker::{Answers, JobFact};
use stencil_client::protocol::status::JobState;
use stencil_faults::lab::{Shape, eventually};
use xxhash_rust::xxh3::xxh3_64;

use crate::audit::Audit;

const JOB: &str = "sea";
/// It reads a value at each step, so it cannot go far without its driver.
const OCEAN: &str = "bench ocean --grid 4x3 --steps 1200 --task-us 500 --kernel wait --read \
                     --state-mib 0.1 --json";
const OPTIONS: &str = "--name sea --use-workers 3 --checkpoint-every 0.3";

fn audit(small_disks: bool) -> Audit {
    let audit = Audit::saved(
        Shape { small_disks, ..Shape::new(5, 2) },
        "--long-workers 3 --ocean-workers 0",
    );
    let output =
        audit.command(&format!("{OCEAN} --reference")).env_remove("STENCIL_CLUSTER").output();
    let data =
        [("digest".into(), digest(&String::from_utf8_lossy(&output.unwrap().stdout)))].into();
    audit.about(JOB, JobFact::Reference(Answers { data, ..Answers::default() }));
    audit
}

fn digest(printed: &str) -> u64 {
    let report = printed.lines().rfind(|line| line.contains("digest")).expect(printed);
    let report: serde_json::Value = serde_json::from_str(report).expect(report);
    xxh3_64(report["digest"].as_str().unwrap().as_bytes())
}

fn await_steps(audit: &Audit, steps: u64) {
    let far = audit.await_job(JOB, "exists", |_| true).iteration.0 + steps;
    audit.await_job(JOB, "goes on", |job| job.iteration.0 > far);
}

fn conclude(audit: Audit, printed: &str) {
    let job = audit.await_job(JOB, "ends", |job| matches!(job.state, JobState::Ended(_)));
    audit.about(JOB, JobFact::Id(job.id));
    audit.about(JOB, JobFact::Data("digest".into(), digest(printed)));
    for event in audit.cluster.events(JOB, false) {
        audit.about(JOB, JobFact::Event { client: u32::MAX, event: event.unwrap() });
    }
    audit.conclude();
}

pub fn a_driver_is_killed_and_paused() {
    let audit = audit(false);
    let start = || -> Child {
        let mut command = audit.command(&format!("{OCEAN} {OPTIONS}"));
        let child = command.stdout(Stdio::piped()).spawn().unwrap();
        await_steps(&audit, 50);
        child
    };
    let mut killed = start();
    audit.signal("a driver", &[killed.id()], Signal::KILL);
    killed.wait().unwrap();
    // The job has to recover with no driver at all.
    let job = audit.await_job(JOB, "has workers", |job| !job.workers.is_empty());
    audit.signal_worker(&job.workers[0].0, Signal::KILL);
    audit.await_job(JOB, "rolls back", |now| now.attempt > job.attempt);

    let mut paused = start();
    audit.signal("a driver", &[paused.id()], Signal::STOP);
    let last = start();
    audit.signal("a driver", &[paused.id()], Signal::CONT);
    let exit = eventually("the replaced driver ends", || paused.try_wait().unwrap());
    assert_eq!(exit.code(), Some(3));

    audit.signal("a driver", &[last.id()], Signal::STOP);
    audit.kill(&[&audit.leader()]);
    audit.await_progress();
    audit.signal("a driver", &[last.id()], Signal::CONT);
    audit.await_job(JOB, "ends", |job| matches!(job.state, JobState::Ended(_)));
    conclude(audit, &String::from_utf8_lossy(&last.wait_with_output().unwrap().stdout));
}

pub fn a_submitted_driver_and_its_machine_are_killed() {
    let audit = audit(false);
    submit(&audit);
    let driver = || {
        await_steps(&audit, 50);
        eventually("a machine runs the driver", || {
            let on =
                |machine: &String| Some((machine.clone(), *audit.pids_with(machine, JOB).first()?));
            audit.machines.iter().find_map(on)
        })
    };
    audit.signal("a driver", &[driver().1], Signal::KILL);
    let (machine, _) = driver();
    audit.kill_node(&machine);
    let (paused, _) = driver();
    audit.restart(&machine);
    // It wakes to find that another machine runs the driver.
    audit.signal(&paused, &audit.pids(&paused), Signal::STOP);
    await_steps(&audit, 50);
    audit.signal(&paused, &audit.pids(&paused), Signal::CONT);
    await_steps(&audit, 50);
    let hosts: Vec<_> = audit.hosts().collect();
    audit.kill(&hosts);
    hosts.iter().for_each(|host| audit.restart(host));
    conclude_submitted(audit);
}

/// Only the last machine has room for the driver's files.
pub fn a_submitted_driver_finds_a_disk_with_room() {
    let audit = audit(true);
    let full = &audit.machines[..4];
    full.iter().for_each(|machine| audit.fill(machine));
    submit(&audit);
    eventually("the job starts", || {
        full.iter().for_each(|machine| audit.fill(machine));
        let job = audit.await_job(JOB, "is live", |job| !matches!(job.state, JobState::Ended(_)));
        (job.iteration.0 > 0).then_some(())
    });
    full.iter().for_each(|machine| audit.unfill(machine));
    conclude_submitted(audit);
}

fn submit(audit: &Audit) {
    let submit =
        audit.command(&format!("submit --workers 3 -- stencil {OCEAN} {OPTIONS}")).output();
    assert!(submit.as_ref().unwrap().status.success(), "{submit:?}");
}

fn conclude_submitted(audit: Audit) {
    audit.await_job(JOB, "ends", |job| matches!(job.state, JobState::Ended(_)));
    let printed = eventually("the driver's result is in the logs", || {
        let lines = audit.cluster.logs(JOB, 0).unwrap().into_iter().map(|entry| entry.text + "\n");
        Some(lines.collect::<String>()).filter(|printed| printed.contains("digest"))
    });
    conclude(audit, &printed);
}

/// While the job is suspended, everything restarts, and one machine comes back empty.
pub fn a_job_without_a_driver_is_suspended_and_resumed() {
    let audit = audit(false);
    let mut command = audit.command(&format!("{OCEAN} {OPTIONS} --driver-grace 1"));
    let mut killed = command.stdout(Stdio::piped()).spawn().unwrap();
    await_steps(&audit, 50);
    let machine = audit.await_job(JOB, "runs", |_| true).workers[0].0.machine.0.clone();
    audit.signal("a driver", &[killed.id()], Signal::KILL);
    killed.wait().unwrap();
    let job = audit.await_job(JOB, "is suspended", |job| job.state == JobState::Suspended);
    assert_eq!((job.workers.len(), job.checkpoint), (0, Some(job.iteration)));
    let hosts: Vec<_> = audit.hosts().collect();
    audit.kill(&hosts);
    audit.wipe(&machine);
    hosts.iter().for_each(|host| audit.restart(host));
    audit.await_checkpoint();
    let output = command.output().unwrap();
    conclude(audit, &String::from_utf8_lossy(&output.stdout));
}
