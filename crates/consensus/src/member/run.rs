//! Starts Raft once the member is admitted, and runs the tasks beside it.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use openraft::LogIdOptionExt;
use tokio::sync::{mpsc, watch};
use tokio::time::sleep;

use crate::error::Fault;
use crate::member::certify::Certifier;
use crate::member::network::Network;
use crate::member::peer_liveness::PeerLiveness;
use crate::member::{Member, admit, distance, recover, selection};
use crate::raft::leadership::{Proposal, Sighting};
use crate::raft::machine::{Machine, Raft, metrics};
use crate::raft::messages::Request;
use crate::raft::proposer;
use crate::rejoin::History;
use crate::{LogId, RunId};

/// How often leadership, catching up and compaction are looked at.
const TICK: Duration = Duration::from_millis(20);

/// Runs until something fails.
pub(crate) async fn run(
    member: &Arc<Member>,
    certifier: &Arc<Certifier>,
    proposals: mpsc::UnboundedReceiver<Proposal>,
) -> Result<(), Fault> {
    let Member { store, leadership, snapshots, applied, .. } = &**member;
    store.flush().await?;
    let machine = Machine::start(leadership.clone(), snapshots.clone(), applied.clone()).await;
    let (recorded, released) = watch::channel(None);
    let machine = machine.holding_lone_commits(released);
    let snapshot = snapshots.meta().last_log_id;
    if !member.newborn && !recover::carry_out(member).await? {
        admit::readmit(member).await?;
    }
    let settings = Arc::new(member.config.timing.raft_config().validate()?);
    let network = Network(member.clone(), certifier.clone());
    let raft = Raft::new(member.id(), settings, network, store.clone(), machine).await?;
    let (raft, peer_liveness) = (member.raft.get_or_init(|| raft), PeerLiveness::default());
    tokio::select! {
        outcome = follow_raft(member, raft, snapshot) => outcome,
        outcome = admit::maintain(member, raft) => outcome,
        outcome = proposer::run(raft, proposals) => Ok(outcome?),
        never = certifier.keep_recording(recorded) => match never {},
        never = keep_commits_on_disk(member) => match never {},
        never = peer_liveness.run(member) => match never {},
        never = selection::keep_listed(member, &peer_liveness) => match never {},
        never = keep_leader_reachable(member, raft) => match never {},
        never = distance::keep_measuring(member, raft) => match never {},
    }
}

/// Tells the owner who leads, and compacts the log. `snapshot` is where the newest one ends.
async fn follow_raft(
    member: &Member,
    raft: &Raft,
    mut snapshot: Option<LogId>,
) -> Result<(), Fault> {
    loop {
        let metrics = metrics(raft);
        metrics.running_state.clone()?;
        member.check_memory(&History::default())?;
        if !raft.runtime_config().is_elect_enabled() && member.reached_catch_up_point() {
            raft.runtime_config().elect(true);
        }
        member.leadership.observe(member.sighting(&metrics)).await;
        // A trigger fails only if Raft has stopped, which the next metrics will show.
        if metrics.snapshot > snapshot
            && let Some(previous) = std::mem::replace(&mut snapshot, metrics.snapshot)
        {
            let _ = raft.trigger().purge_log(previous.index()).await;
        }
        let entries = metrics.last_applied.next_index().saturating_sub(snapshot.next_index());
        let snapshot_bytes = member.snapshots.newest().map_or(0, |it| it.snapshot.state.len());
        let bytes = member.applied.bytes_since_snapshot.load(Ordering::Relaxed);
        if member.config.compaction.is_due(entries, bytes, snapshot_bytes as u64) {
            // Ignored while one is being built.
            let _ = raft.trigger().snapshot().await;
        }
        sleep(TICK).await;
    }
}

/// Notes on the disk how far the log is committed, whenever no further entry comes to do that.
async fn keep_commits_on_disk(member: &Member) -> Infallible {
    loop {
        let committed = member.store.committed();
        sleep(member.config.timing.lease / 2).await;
        if member.store.committed() == committed {
            member.store.write_committed();
        }
    }
}

/// As a follower, dials the leader from time to time. As the leader, weighs the complaints.
async fn keep_leader_reachable(member: &Member, raft: &Raft) -> Infallible {
    let (timing, transfer) = (member.config.timing, &member.transfer);
    let (mut dialled, mut led_since) = (None, None);
    loop {
        match member.current_sighting() {
            Sighting::Other(Some(leader)) => {
                led_since = None;
                if dialled.replace(leader.clone()).as_ref() != Some(&leader) {
                    transfer.lock().on_dial(false);
                }
                let answer = member.dialer.link(&leader).call::<RunId>(&Request::Run).await;
                let is_same = member.current_sighting() == Sighting::Other(Some(leader));
                transfer.lock().on_dial(answer.is_err() && is_same);
            }
            Sighting::Me { has_quorum: true, .. } => {
                dialled = None;
                transfer.lock().on_dial(false);
                // A new leader is busy, and its nodes are still on their way.
                let grace = transfer.lock().grace(timing);
                if led_since.get_or_insert_with(Instant::now).elapsed() >= grace
                    && let Some(successor) =
                        { transfer.lock().choose(&member.membership(), timing) }
                    && raft.trigger().transfer_leader(successor).await.is_ok()
                {
                    led_since = None;
                }
            }
            _ => led_since = None,
        }
        sleep(timing.lease).await;
    }
}
