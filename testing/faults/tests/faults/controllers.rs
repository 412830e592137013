//! Controllers that die, pause or forget.

use std::time::{Duration, Instant};

use rustix::process::Signal;
use stencil_checker::{Answers, JobFact, digest};
use stencil_client::job_spec;
use stencil_client::model::{Dtype, Grid, PartitionId};
use stencil_client::protocol::client::JobSpec;
use stencil_faults::lab::{Shape, eventually};

use crate::audit::Audit;

const BULKY: &str = "bulky";
const PIECE_BYTES: usize = 10 << 20;

pub fn leaders_are_killed_and_paused() {
    let audit = Audit::usual();
    for _ in 0..2 {
        let leader = audit.leader();
        audit.kill(&[&leader]);
        audit.await_checkpoint();
        audit.restart(&leader);
        audit.await_whole();

        let leader = audit.leader();
        audit.signal(&leader, &audit.pids(&leader), Signal::STOP);
        audit.await_checkpoint();
        audit.signal(&leader, &audit.pids(&leader), Signal::CONT);
        audit.await_whole();
    }
    assert!(audit.conclude().counts["events: LeaderChanged"] >= 4);
}

/// A worker dies too, so that the next leader must know which checkpoint is the saved one.
pub fn leaders_are_killed_as_they_acknowledge() {
    let audit = Audit::usual();
    for (round, is_after) in [false, true, false, true].into_iter().enumerate() {
        let (leader, job, rank) = (audit.leader(), audit.long().id.0, audit.rank(round));
        let pids = audit.pids(&leader);
        let saved = audit.await_acknowledgement();
        if !is_after {
            eventually("the next checkpoint reaches the disks", || {
                let newest = audit.packs(job).pop().filter(|pack| pack.checkpoint > saved)?;
                (audit.holders(newest).len() >= 2).then_some(())
            });
        }
        audit.signal(&leader, &pids, Signal::STOP);
        audit.kill(&[&leader]);
        audit.signal_worker(&rank, Signal::KILL);
        audit.await_checkpoint();
        audit.restart(&leader);
        audit.await_whole();
    }
    audit.conclude();
}

/// The leader itself stays up, and does not know at first.
pub fn nothing_is_accepted_without_a_quorum() {
    let audit = Audit::usual();
    let leader = audit.leader();
    let followers = audit.followers_of(&leader);
    audit.kill(&followers);
    audit.note("leaderless");
    let mut submit = audit.command("submit --name late -- sleep 600");
    let output = submit.output().unwrap();
    assert!(matches!(output.status.code(), Some(3 | 4)), "{output:?}");
    std::thread::sleep(Duration::from_secs(1));
    audit.note("led");
    followers.iter().for_each(|host| audit.restart(host));
    audit.await_checkpoint();
    let jobs = audit.await_status("a leader answers", |status| Some(status.jobs));
    assert!(output.status.code() == Some(4) || jobs.iter().all(|job| job.name != "late"));
    audit.conclude();
}

/// Each is then needed for a quorum, which shows that it has caught up.
pub fn disks_come_back_empty_or_old() {
    let audit = Audit::usual();
    for is_old in [false, true] {
        let victim = audit.leader();
        audit.signal(&victim, &audit.pids(&victim), Signal::STOP);
        audit.back_up(&victim);
        audit.signal(&victim, &audit.pids(&victim), Signal::CONT);
        audit.await_checkpoint();
        audit.kill(&[&victim]);
        if is_old {
            audit.restore(&victim)
        } else {
            audit.wipe(&victim)
        }
        audit.restart(&victim);
        audit.await_checkpoint();
        audit.await_whole();

        let leader = audit.leader();
        let other = if leader == victim { audit.followers_of(&leader)[0] } else { &leader };
        audit.kill(&[other]);
        audit.lose_rank(0);
        audit.await_checkpoint();
        audit.restart(other);
        audit.await_whole();
    }
    audit.conclude();
}

/// Uploads swell the log until it is compacted, so controllers must start from snapshots.
pub fn disks_are_wiped_after_the_log_was_compacted() {
    let audit = Audit::saved(Shape::new(5, 2), "--long-workers 4 --ocean-workers 0");
    let spec = JobSpec { workers: Some(2), checkpoint_every_ms: Some(300), ..job_spec(BULKY) };
    let mut job = audit.cluster.open(spec).unwrap();
    job.grid(Grid::new(&[2])).unwrap();
    let field = job.array("forcing", Dtype::U8, &[PIECE_BYTES as u64]).unwrap();
    let pieces =
        |round: u8| [0, 1].map(|id| (PartitionId(id), vec![round + id as u8; PIECE_BYTES]));
    // The log is kept back to the snapshot before the last, so it takes two to cut it.
    for round in 0..10 {
        job.upload(field, pieces(round)).unwrap();
        job.end_iteration().unwrap();
        job.wait().unwrap();
    }
    let right = pieces(9).map(|(partition, bytes)| (partition, bytes.into())).into();
    let data = [("forcing".into(), digest(&right))].into();
    audit.about(BULKY, JobFact::Reference(Answers { data, ..Answers::default() }));
    let hosts: Vec<_> = audit.hosts().collect();
    for host in &hosts[..3] {
        audit.kill(&[host]);
        audit.wipe(host);
        audit.restart(host);
        audit.await_whole();
        audit.await_progress();
    }
    audit.kill(&hosts);
    hosts.iter().for_each(|host| audit.restart(host));
    audit.about(BULKY, JobFact::Data("forcing".into(), digest(&job.fetch(field).unwrap())));
    job.finish().unwrap();
    audit.await_checkpoint();
    audit.conclude();
}

/// Waits for a commit of work that was issued after now, and prints how long that took.
pub fn await_commits(audit: &Audit) {
    let began = Instant::now();
    audit.await_progress();
    audit.note(&format!("commits resumed after {:.1} s", began.elapsed().as_secs_f64()));
}

/// The leader never returns, and nor does one machine.
pub fn the_power_fails_and_one_never_returns() {
    let audit = Audit::usual();
    let (leader, hosts) = (audit.leader(), audit.hosts().collect::<Vec<_>>());
    audit.kill(&hosts);
    hosts.iter().filter(|host| **host != leader && **host != "m4").for_each(|h| audit.restart(h));
    await_commits(&audit);
    audit.await_checkpoint();
    audit.conclude();
}

/// The last of the restarts is on an old disk, together with a witness on an old disk.
pub fn one_is_dead_and_the_others_restart() {
    let audit = Audit::usual();
    audit.kill(&["c1", "m0"]);
    ["c1", "m0"].into_iter().for_each(|host| audit.back_up(host));
    ["c1", "m0"].into_iter().for_each(|host| audit.restart(host));
    audit.await_whole();
    audit.kill(&["c0"]);
    for host in ["c1", "c2"] {
        audit.await_progress();
        audit.kill(&[host]);
        audit.restart(host);
        await_commits(&audit);
    }
    audit.kill(&["c1", "m0"]);
    ["c1", "m0"].into_iter().for_each(|host| audit.restore(host));
    ["c1", "m0"].into_iter().for_each(|host| audit.restart(host));
    await_commits(&audit);
    audit.await_checkpoint();
    audit.conclude();
}

/// One log is truncated while its controller is down, and one while it runs. Those two then have
/// to form the quorum.
pub fn truncated_logs_are_replaced() {
    let audit = Audit::usual();
    let is_set_aside = |host| audit.data(host).join("log.damaged-1").exists().then_some(());
    audit.kill(&["c0"]);
    audit.truncate_log("c0");
    audit.restart("c0");
    eventually("c0 sets its log aside", || is_set_aside("c0"));
    audit.await_whole();
    audit.truncate_log("c1");
    audit.await_checkpoint();
    assert_eq!(audit.dead(), [""; 0]);
    audit.kill(&["c1"]);
    audit.restart("c1");
    audit.await_whole();
    audit.kill(&["c2"]);
    await_commits(&audit);
    audit.conclude();
}

pub fn the_cluster_is_recovered_from_one_log() {
    let audit = Audit::usual();
    let leader = audit.leader();
    let lost = audit.followers_of(&leader);
    audit.kill(&[&leader, lost[0], lost[1]]);
    lost.iter().for_each(|host| audit.wipe(host));
    audit.controllers.iter().for_each(|host| audit.restart(host));
    eventually("the status names the command", || {
        let waiting = audit.cluster.status().ok()?.waiting;
        waiting.iter().any(|(_, why)| why.contains("stencil recover")).then_some(())
    });
    let recover = || audit.command("recover --data").arg(audit.data(&leader)).output().unwrap();
    assert_eq!(recover().status.code(), Some(2), "it must refuse while the controller runs");
    audit.kill(&[&leader]);
    assert!(recover().status.success());
    audit.restart(&leader);
    await_commits(&audit);
    audit.await_whole();
    audit.kill(&[&leader]);
    audit.lose_rank(0);
    audit.await_checkpoint();
    audit.conclude();
}
