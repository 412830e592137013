//! Clusters of other shapes than three controllers on machines of their own.

use stencil_faults::lab::{Loss, Shape, eventually};

use crate::audit::{Audit, LONG_JOB_ONLY};
use crate::controllers::await_commits;

/// The first three machines each run a controller too.
fn shared(machines: u32) -> Audit {
    Audit::saved(Shape { shares_machines: true, ..Shape::new(machines, 3) }, LONG_JOB_ONLY)
}

/// The two hosts of the machine that runs this controller.
fn machine_of(controller: &str) -> [&str; 2] {
    let machines = [["c0", "m0"], ["c1", "m1"], ["c2", "m2"]];
    machines.into_iter().find(|[host, _]| *host == controller).unwrap()
}

/// The leader's machine dies. The others restart one by one, on an old disk, and together.
pub fn one_of_three_machines_is_dead_and_the_others_restart() {
    let audit = shared(3);
    let leader = audit.leader();
    let (dead, rest) = (machine_of(&leader), audit.followers_of(&leader));
    let [first, second] = [rest[0], rest[1]].map(machine_of);
    let restart = |hosts: &[&str], meanwhile: fn(&Audit, &str)| {
        audit.kill(hosts);
        hosts.iter().for_each(|host| meanwhile(&audit, host));
        hosts.iter().for_each(|host| audit.restart(host));
        await_commits(&audit);
    };
    audit.kill(&dead);
    await_commits(&audit);
    let has_excused = |host| {
        let log = std::fs::read_to_string(audit.data(host).join("logs/controller.log"));
        log.is_ok_and(|log| log.contains("vouch for each other"))
    };
    eventually("the dead one is excused", || rest.iter().any(|it| has_excused(it)).then_some(()));
    audit.await_progress();
    restart(&first, |audit, host| audit.back_up(host));
    restart(&second, |_, _| ());
    restart(&first, |audit, host| audit.restore(host));
    restart(&[first, second].concat(), |_, _| ());

    dead.iter().for_each(|host| audit.restart(host));
    audit.await_whole();
    audit.await_checkpoint();
    audit.kill(&first);
    await_commits(&audit);
    audit.conclude();
}

/// Two machines go on without the third, which then meets only one of them, on an old disk.
pub fn an_old_machine_of_three_does_not_outvote_the_truth() {
    let audit = shared(3);
    let [absent, old, holder] = ["c0", "c1", "c2"].map(machine_of);
    audit.kill(&old);
    old.iter().for_each(|host| audit.back_up(host));
    old.iter().for_each(|host| audit.restart(host));
    audit.await_whole();
    let cut = audit.cut(&absent, &audit.others(&absent), Loss::All);
    await_commits(&audit);
    audit.kill(&[old, holder].concat());
    audit.note("leaderless");
    audit.heal(cut);
    old.iter().for_each(|host| audit.restore(host));
    old.iter().for_each(|host| audit.restart(host));
    std::thread::sleep(std::time::Duration::from_secs(8));
    assert_eq!(audit.cluster.status().unwrap().leader, None);
    audit.note("led");
    holder.iter().for_each(|host| audit.restart(host));
    await_commits(&audit);
    audit.conclude();
}

pub fn the_power_fails_and_one_of_four_machines_never_returns() {
    let audit = shared(4);
    let (leader, hosts) = (audit.leader(), audit.hosts().collect::<Vec<_>>());
    audit.kill(&hosts);
    hosts.iter().filter(|it| !machine_of(&leader).contains(it)).for_each(|it| audit.restart(it));
    await_commits(&audit);
    audit.await_checkpoint();
    audit.conclude();
}

/// One of those that return has an old disk.
pub fn the_power_fails_and_two_of_five_controllers_never_return() {
    let audit = Audit::saved(Shape { controllers: 5, ..Shape::new(5, 1) }, LONG_JOB_ONLY);
    audit.kill(&["c4"]);
    audit.back_up("c4");
    audit.restart("c4");
    audit.await_whole();
    audit.kill(&["c0", "c1"]);
    await_commits(&audit);
    let hosts: Vec<_> = audit.hosts().skip(2).collect();
    audit.kill(&hosts);
    audit.restore("c4");
    hosts.iter().for_each(|host| audit.restart(host));
    await_commits(&audit);
    audit.await_checkpoint();
    audit.conclude();
}

/// As many machines die with the leader as a checkpoint can spare.
pub fn the_leader_and_two_of_four_machines_die_at_once() {
    let audit = Audit::saved(Shape::new(4, 2), LONG_JOB_ONLY);
    audit.kill(&[&audit.leader(), "m0", "m1"]);
    await_commits(&audit);
    audit.conclude();
}
