//! Feeds proposals to Raft in order, in batches, and without gaps.

use std::time::Duration;

use openraft::errors::Fatal;
use openraft::impls::ProgressResponder;
use openraft::vote::leader_id_std::CommittedLeaderId;
use tokio::sync::mpsc;
use tokio::sync::oneshot::error::TryRecvError;

use crate::raft::leadership::Proposal;
use crate::raft::machine::Raft;
use crate::raft::types::Types;

const BATCH_ENTRIES: usize = 4096;
const RETRY: Duration = Duration::from_millis(5);

/// Runs until Raft stops.
pub(crate) async fn run(
    raft: &Raft,
    mut queue: mpsc::UnboundedReceiver<Proposal>,
) -> Result<(), Fatal<Types>> {
    let mut waiting = Vec::new();
    while queue.recv_many(&mut waiting, BATCH_ENTRIES).await > 0 {
        for batch in waiting.chunk_by(|a, b| a.raft_term == b.raft_term) {
            while !settle(raft, batch).await? {
                tokio::time::sleep(RETRY).await;
            }
        }
        waiting.clear();
    }
    Ok(())
}

/// Returns true once the batch is appended (not yet committed) or its Raft term is over.
///
/// A leader whose lease has run out refuses writes, and accepts them again when a quorum answers.
/// Moving on to the next batch without looking would then leave a gap.
async fn settle(raft: &Raft, batch: &[Proposal]) -> Result<bool, Fatal<Types>> {
    let raft_term = batch[0].raft_term;
    let (responder, mut outcome) = ProgressResponder::complete_only();
    let mut responder = Some(responder);
    let writes = batch.iter().map(|proposal| (proposal.record.clone(), responder.take()));
    raft.write_many(writes).with_leader(CommittedLeaderId::new(raft_term)).await?;
    // Raft takes requests in order, so a refusal has arrived by the time this returns.
    let vote = raft.with_raft_state(|state| *state.vote_ref()).await?;
    match outcome.try_recv() {
        Ok(Ok(_)) => Ok(true),
        Err(TryRecvError::Empty) => {
            tokio::spawn(outcome); // openraft logs a warning if nobody is listening.
            Ok(true)
        }
        Ok(Err(_)) => Ok(vote.leader_id.term != raft_term || !raft.is_leader()),
        // Raft is stopping, and the next call will say why.
        Err(TryRecvError::Closed) => Ok(true),
    }
}
