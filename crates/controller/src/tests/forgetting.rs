//! A job that has ended is forgotten only once nobody needs it.

use stencil_model::{Answer, FieldId, Selection, Statement};
use stencil_protocol::client::{Exporting, FromDriver, Outcome, Refusal, Reply};
use stencil_protocol::node::{DriverEnd, FromNode};
use stencil_protocol::status::{JobState, ScriptState};

use super::*;

fn end_many_others(world: &mut World) {
    for name in (0..130).map(|number| format!("other-{number}")) {
        let driver = Default::default();
        world.order(|key| Request::Submit { key, spec: spec(&name), driver }).unwrap();
        world.order(|key| Request::Cancel(key, name)).unwrap();
    }
}

fn remembered(world: &mut World) -> usize {
    let Reply::Status(status) = world.ask(Request::Status) else { panic!() };
    status.jobs.len()
}

#[test]
fn a_failed_job_can_be_exported_for_as_long_as_its_checkpoint_is_kept() {
    let (mut world, mut driver) = running(3, |_| ());
    driver.say(&mut world, FromDriver::Fail("a mistake".into()));
    end_many_others(&mut world);
    let (name, folder) = ("job".into(), "/x".into());
    world
        .order(|key| Request::Export { key, name, folder, how: Exporting::Once, umask: None })
        .unwrap();
    assert_eq!(remembered(&mut world), 129);
}

#[test]
fn the_script_of_a_finished_job_is_left_to_write_its_results() {
    let (mut world, mut driver) = submitted(3);
    driver.finish(&mut world);
    end_many_others(&mut world);
    world.fail_over();
    world.machines[0].is_up = false;
    world.run(100_000);
    world.machines[0].is_up = true;
    world.run(100_000);
    assert!(world.machines[0].drivers.remove(&JobId(0)));

    world.node_says(0, FromNode::DriverEnded(JobId(0), DriverEnd::Exited(0, String::new())));
    world.run(5000);
    assert_eq!(world.job("job").script, Some(ScriptState::Succeeded));
    world.run(60_000);
    assert_eq!(remembered(&mut world), 128);
}

#[test]
fn a_script_whose_machine_is_lost_after_its_job_is_run_again_from_the_record() {
    let mut world = World::new(4);
    let spec = JobSpec {
        record_page_bytes: 256,
        has_epilogue: true,
        driver_grace_ms: None,
        ..spec("job")
    };
    let on = |index| JobSpec {
        submission: Some((JobId(0), fixtures::machine_name(index))),
        ..spec.clone()
    };
    let driver = Default::default();
    world.order(|key| Request::Submit { key, spec: spec.clone(), driver }).unwrap();
    world.run(1000);
    let mut first = Driver::open(&mut world, on(0), 6);
    for _ in 0..10 {
        first.run(&mut world, 200);
        world.run_store_requests();
    }
    first.finish(&mut world);
    let pages = |world: &World| world.machines[1..].iter().map(|it| it.packs.len()).sum::<usize>();
    end_many_others(&mut world);
    world.fail_over();
    world.run(100_000);
    let hosts = |world: &World| {
        (1..4).filter(|&it| !world.machines[it].drivers.is_empty()).collect::<Vec<_>>()
    };
    assert!(hosts(&world).is_empty());

    world.machines[0].is_up = false;
    world.run(100_000);
    let [host] = hosts(&world)[..] else { panic!("the script is to run on one machine") };
    assert!(pages(&world) > 0);
    assert_eq!(world.job("job").script, Some(ScriptState::Running));
    let refused = |world: &mut World, index| world.order(|key| Request::Open(key, on(index))).err();
    assert_eq!(refused(&mut world, 0), Some(Refusal::Replaced("job".into()).to_string()));

    world.machines[host].drivers.clear();
    world.node_says(host, FromNode::DriverEnded(JobId(0), DriverEnd::Exited(0, String::new())));
    world.run(5000);
    assert_eq!(world.job("job").script, Some(ScriptState::Succeeded));
    assert_eq!(refused(&mut world, host as u32), Some(Refusal::Ended("job".into()).to_string()));
    world.run(100_000);
    assert_eq!((hosts(&world), pages(&world), remembered(&mut world)), (vec![], 0, 128));
}

#[test]
fn the_record_of_a_finished_job_is_kept_until_its_reader_has_been_gone_for_its_grace() {
    let spec = JobSpec { record_page_bytes: 256, driver_grace_ms: None, ..spec("job") };
    let mut world = World::new(3);
    let mut first = Driver::open(&mut world, spec.clone(), 6);
    for _ in 0..10 {
        first.run(&mut world, 200);
        world.run_store_requests();
    }
    world.stall_worker(1);
    first.iterate(&mut world, 1);
    first.issue(&mut world, vec![Statement::Finish]);
    let mut second = Driver::open(&mut world, spec, 6);
    world.machines[1].worker.is_instant = true;
    world.run(2000);
    assert_eq!(world.job("job").state, JobState::Ended(Outcome::Finished));
    let pages = world.machines[0].packs.clone();
    assert!(!pages.is_empty());

    end_many_others(&mut world);
    world.fail_over();
    world.run(30_000);
    assert_eq!(world.machines[0].packs, pages);
    second.connect(&mut world);
    assert_eq!(second.refusal, None);

    world.fail_over();
    world.run(65_000);
    assert!(world.machines[0].packs.is_empty());
    second.connect(&mut world);
    assert_eq!(second.refusal, Some(Refusal::Ended("job".into())));
}

#[test]
fn a_job_whose_last_answer_is_not_stored_frees_its_workers_and_ends_with_its_script() {
    for is_killed in [false, true] {
        let (mut world, spec) = (World::new(3), JobSpec { has_epilogue: true, ..spec("job") });
        let submission = Some((JobId(0), fixtures::machine_name(0)));
        let submitted = JobSpec { submission, ..spec.clone() };
        world.order(|key| Request::Submit { key, spec, driver: <_>::default() }).unwrap();
        world.run(1000);
        let mut driver = Driver::open(&mut world, submitted.clone(), 6);
        driver.iterate(&mut world, 3);
        world.run(2000);
        let selection = Selection { field: FieldId(0), partitions: None, indices: Vec::new() };
        let answer = Answer::Withheld { selection, bytes: 2 << 20, digest: 0 };
        driver.issue(&mut world, vec![Statement::Fetched(answer)]);
        driver.issue(&mut world, vec![Statement::Finish]);
        world.run(2000);
        driver.listen(&mut world);
        assert_eq!(driver.outcome, Some(Outcome::Finished));
        world.fail_over();
        world.run(100_000);
        let status = world.job("job");
        assert_eq!((status.state, status.workers.len()), (JobState::Suspended, 0));

        world.machines[0].drivers.clear();
        let end = if is_killed { DriverEnd::Killed } else { DriverEnd::Exited(0, String::new()) };
        world.node_says(0, FromNode::DriverEnded(JobId(0), end));
        world.run(10_000);
        assert_eq!(world.machines[0].drivers.len(), usize::from(is_killed));
        if is_killed {
            Driver::open(&mut world, submitted, 6);
            world.run(2000);
        }
        let wanted = if is_killed { JobState::Running } else { JobState::Ended(Outcome::Finished) };
        assert_eq!(world.job("job").state, wanted);
    }
}

#[test]
fn a_script_whose_success_a_dead_leader_missed_is_not_run_again() {
    let (mut world, spec) = (World::new(3), JobSpec { has_epilogue: true, ..spec("job") });
    world
        .order(|key| Request::Submit { key, spec: spec.clone(), driver: Default::default() })
        .unwrap();
    world.run(1000);
    let submission = Some((JobId(0), fixtures::machine_name(0)));
    let mut driver = Driver::open(&mut world, JobSpec { submission, ..spec }, 6);
    world.node_says(0, FromNode::DriverSucceeded(JobId(0)));
    driver.finish(&mut world);
    assert_eq!(world.job("job").script, Some(ScriptState::Running));

    world.machines[0].drivers.clear();
    world.fail_over();
    world.run(20);
    world.node_says(0, FromNode::DriverSucceeded(JobId(0)));
    world.run(20_000);
    assert_eq!(world.job("job").script, Some(ScriptState::Succeeded));
    assert!(world.machines.iter().all(|it| it.drivers.is_empty()));
}
