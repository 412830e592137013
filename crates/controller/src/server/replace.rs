//! Giving one controller's voting slot to another. It concerns the log alone, so the state never hears of it.

use stencil_consensus::{Log, ReplaceError};
use stencil_net::Frame;
use stencil_protocol::client::{Refusal, Reply};

use super::connections::Instruction;

/// The answer to the operator. If the voting slot may have moved, that is a hang-up: an unknown outcome.
pub(super) async fn replace(log: &Log, old: &str, new: &str) -> Instruction {
    let reply = match log.replace(old, new).await {
        Ok(()) => Reply::Accepted,
        Err(ReplaceError::NotLeading) => return Instruction::Close,
        Err(error) => Reply::Refused(Refusal::Invalid(error.to_string())),
    };
    Frame::encode(&reply).map_or(Instruction::Close, Instruction::Send)
}
