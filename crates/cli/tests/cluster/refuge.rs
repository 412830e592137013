//! The checkpoint that a durable machine keeps while newer ones are saved without it.

use stencil_client::Cluster;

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
    assert_eq!(snapshot.older_checkpoint, Some(iteration));
    lab.ask("cancel sea");
    let _nodes = [3, 4, 5].map(node);
    let job = format!("{JOB} --steps {}", iteration + 20);
    let resumed = lab.start(&format!("{job} --resume-from {}", site.path("exports").display()));
    assert_eq!(resumed.digest(), reference(&job));
}
