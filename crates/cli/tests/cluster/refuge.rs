//! The checkpoint that a durable machine keeps while newer ones are saved without it.

use stencil_client::protocol::CorrelatedLoss;
use stencil_client::protocol::client::JobSpec;
use stencil_client::{Cluster, job_spec};
use stencil_model::{Dtype, Grid, Layout, PartitionId};

use crate::by_hand::Site;
use crate::support::*;

const JOB: &str = "bench ring --grid 2x2 --task-us 5000 --kernel wait";

#[test]
fn a_durable_machine_that_was_left_out_still_has_a_checkpoint_after_a_preemption() {
    let site = Site::new(1);
    let cluster = site.path("cluster");
    let lab = Lab(&cluster);
    let node = |n| site.start(&format!("node --data n{n} --machine n{n} --workers 1 --cores 1"));
    let (_controller, nodes) = (site.start("controller --data c"), [0, 1, 2].map(node));
    let _durable = site.start("node --data d --machine d --workers 0 --durable");
    site.await_connected(8);
    let driver = lab.start(&format!("{JOB} --steps 10000000 --name sea --checkpoint-every 1"));
    lab.await_event("sea", "checkpoint_saved");
    let export = || {
        let mut command = lab.command("export --older sea");
        command.arg(site.path("exports"));
        command
    };
    fails(&mut export(), 3, "keeps no older checkpoint");
    lab.ask("drain d");
    let saves = lab.count_events("sea", "checkpoint_saved");
    eventually("two are saved without it", || {
        lab.count_events("sea", "checkpoint_saved") > saves + 1
    });
    drop((driver, nodes));

    let iteration = json_lines(&mut export()).pop().unwrap()["iteration"].as_u64().unwrap();
    assert!(Some(iteration) < lab.ask("status")[0]["jobs"][0]["checkpoint"].as_u64());
    // An MPI job's driver learns from this how far its files must be able to go back.
    let snapshot = Cluster::connect(&cluster).unwrap().status_snapshot("sea", None).unwrap();
    assert_eq!(snapshot.older_checkpoints, [(CorrelatedLoss::Preemptible, iteration)]);
    lab.ask("cancel sea");
    let _nodes = [3, 4, 5].map(node);
    let job = format!("{JOB} --steps {}", iteration + 20);
    let resumed = lab.start(&format!("{job} --resume-from {}", site.path("exports").display()));
    assert_eq!(resumed.digest(), reference(&job));
}

fn await_saves(lab: &Lab, count: usize) {
    let wanted = lab.count_events("sea", "checkpoint_saved") + count;
    eventually("more are saved", || lab.count_events("sea", "checkpoint_saved") >= wanted);
}

fn export_older(site: &Site) -> u64 {
    let mut command = site.command("export --json --older sea exports");
    json_lines(&mut command).pop().unwrap()["iteration"].as_u64().unwrap()
}

#[test]
fn each_loss_has_its_own_older_checkpoint_and_a_drain_moves_the_last() {
    let site = Site::new(1);
    let cluster = site.path("cluster");
    let lab = Lab(&cluster);
    let node =
        |n, options| site.start(&format!("node --data {n} --machine {n} --cores 1 {options}"));
    let _controller = site.start("controller --data c");
    let nodes = ["n0", "n1", "n2"].map(|it| node(it, "--zone a"));
    let (far, durable) =
        (node("b", "--zone b --workers 0"), node("d", "--zone a --workers 0 --durable"));
    site.await_connected(9);
    let driver = lab.start(&format!("{JOB} --steps 10000000 --name sea --checkpoint-every 1"));
    lab.await_event("sea", "checkpoint_saved");
    lab.ask("drain b");
    drop(far);
    await_saves(&lab, 3);
    let on_durable = lab.ask("status")[0]["jobs"][0]["checkpoint"].as_u64().unwrap();
    lab.ask("drain d");
    await_saves(&lab, 2);
    drop((driver, nodes));

    let _nodes = ["n3", "n4", "n5"].map(|it| node(it, "--zone a --workers 0"));
    site.await_connected(5);
    assert!(export_older(&site) >= on_durable);
    lab.ask("drain d");
    drop(durable);
    std::fs::remove_dir_all(site.path("exports")).unwrap();
    assert!(export_older(&site) >= on_durable);
}

#[test]
fn a_durable_machine_keeps_what_a_repair_gave_it() {
    export_the_first_of_two_steps(true);
}

#[test]
fn an_older_checkpoint_keeps_the_page_that_was_open_then() {
    export_the_first_of_two_steps(false);
}

fn export_the_first_of_two_steps(is_durable_late: bool) {
    let site = Site::new(1);
    let cluster = site.path("cluster");
    let lab = Lab(&cluster);
    let node = |n| site.start(&format!("node --data n{n} --machine n{n} --workers 1 --cores 1"));
    let (_controller, nodes) = (site.start("controller --data c --durable"), [0, 1, 2].map(node));
    let durable = || site.start("node --data d --machine d --workers 0 --durable");
    let early = (!is_durable_late).then(durable);
    site.await_connected(8 - usize::from(is_durable_late));
    let spec = JobSpec {
        record_page_bytes: 1024,
        checkpoint_every_ms: Some(3_600_000),
        ..job_spec("sea")
    };
    let mut job = Cluster::connect(&cluster).unwrap().open(spec).unwrap();
    job.grid(Grid::new(&[1])).unwrap();
    let field = job.field("u", Layout::List(Dtype::U8)).unwrap();
    // It fills the record's open page, and some more.
    let mut step = |iteration: u64| {
        for number in 0..=255 {
            job.upload(field, [(PartitionId(0), vec![number])]).unwrap();
        }
        job.end_iteration().unwrap();
        job.wait().unwrap();
        let packs = || std::fs::read_dir(site.path("n0/checkpoints")).unwrap().count();
        eventually("pages are in the stores", || packs() as u64 > 2 * iteration);
        json_lines(&mut site.command("export --json sea newest"));
    };
    step(1);
    let late = is_durable_late.then(durable);
    site.await_connected(8);
    eventually("a repair has reached it", || {
        let said = site.command("status").output().unwrap().stdout;
        !String::from_utf8_lossy(&said).contains("would take every copy")
    });
    lab.ask("drain d");
    drop((early, late));
    step(2);
    // A driver could supply the page again.
    job.detach();
    drop(nodes);
    let _durable = durable();
    site.await_connected(2);
    assert_eq!(export_older(&site), 1);
}
