//! A controller that starts on an empty folder, beside nodes that hold another log's checkpoints.

use crate::by_hand::Site;
use crate::support::*;
use crate::{ENDLESS_JOB, SHORT_JOB};

#[test]
fn an_empty_controller_waits_and_even_a_fresh_start_keeps_the_earlier_logs_checkpoints() {
    let site = Site::new(1);
    let cluster = site.path("cluster");
    let lab = Lab(&cluster);
    let status = || String::from_utf8(lab.command("status").output().unwrap().stdout).unwrap();
    let node = |n| site.start(&format!("node --data n{n} --machine n{n} --workers 1 --cores 1"));
    let (controller, _nodes) = (site.start("controller --data c"), [0, 1, 2].map(node));
    site.await_connected(7);
    let driver = lab.start(&format!("{ENDLESS_JOB} --name sea --checkpoint-every 1"));
    lab.await_event("sea", "checkpoint_saved");
    let id = lab.ask("status")[0]["jobs"][0]["id"].clone();
    drop((driver, controller));

    let controller = site.start("controller --data empty");
    eventually("it waits", || {
        ["--start-afresh", "another log"].iter().any(|it| status().contains(it))
    });
    drop(controller);

    let controller = site.start("controller --data fresh --start-afresh");
    site.await_connected(7);
    assert_eq!(lab.start(SHORT_JOB).digest(), reference(SHORT_JOB));
    let text = String::from_utf8(site.command("status").output().unwrap().stdout).unwrap();
    assert!(text.contains(&format!("delete checkpoints/j{id}-* in")), "{text}");
    drop(controller);

    json_lines(&mut site.command("recover --accept-loss --json --data c"));
    let _controller = site.start("controller --data c");
    site.await_connected(7);
    json_lines(lab.command("export sea").arg(site.path("exports")));
}
