//! Gathers the evidence that a pending checkpoint may be called saved.

use stencil_checkpoint::{ConfirmationStatus, Inventory, Manifest, ReplicaConfirmation, Safety};
use stencil_protocol::node::ToNode;
use stencil_protocol::{CheckpointId, ConfirmationId, PackId};

use crate::leader::{Output, Registry};

/// The evidence comes in three steps. Every pack is reported by three machines, the inherited ones
/// are read again, and then the holders confirm that they are still there. A step that a failure
/// undoes is taken again.
///
/// The packs are walked only when a step ends. A poll that finds a step unfinished does not walk them.
#[derive(Default)]
pub(super) struct Proof {
    checkpoint: Option<CheckpointId>,
    /// The inherited packs that are being read again. Only the last is watched.
    unverified: Vec<PackId>,
    confirmation: Option<ReplicaConfirmation>,
    /// How many machines have yet to answer the confirmation.
    unheard: usize,
}

impl Proof {
    /// Whether this was the last answer to this proof's confirmation.
    pub fn count_answer(&mut self, id: ConfirmationId) -> bool {
        let is_ours = self.confirmation.as_ref().is_some_and(|call| call.id == id);
        self.unheard = self.unheard.saturating_sub(is_ours.into());
        is_ours && self.unheard == 0
    }

    /// Takes the next step if it can, and is `None` until the evidence is complete.
    pub fn poll(
        &mut self,
        manifest: &Manifest,
        inventory: &mut Inventory,
        registry: &Registry,
        out: &mut Output,
    ) -> Option<Safety> {
        if self.checkpoint != manifest.pending() {
            *self = Self { checkpoint: manifest.pending(), ..Self::default() };
        }
        while self.unverified.pop_if(|pack| inventory.is_verified(manifest, *pack)).is_some() {}
        if let Some(&pack) = self.unverified.last() {
            // It may have a new holder since the first request.
            registry.tell_nodes(out, inventory.request_verification(manifest, &[pack]));
            return None;
        }
        let status = self.confirmation.as_ref().map(|call| inventory.confirmation_status(call));
        if status == Some(ConfirmationStatus::Waiting) {
            return None;
        }
        // Unless the evidence is complete now, a copy may be younger than this confirmation.
        self.confirmation = None;
        let safety = inventory.safety(manifest)?;
        self.unverified = inventory.unverified(manifest);
        if !self.unverified.is_empty() {
            registry.tell_nodes(out, inventory.request_verification(manifest, &self.unverified));
        } else if let Some(ConfirmationStatus::Enough(present)) = status {
            return Some(Safety { machines_min: safety.machines_min.min(present), ..safety });
        } else {
            let call = inventory.begin_confirmation(manifest);
            let ask = ToNode::ReplicaConfirmation(call.id);
            registry.tell_nodes(out, call.machines().map(|machine| (machine.clone(), ask.clone())));
            (self.unheard, self.confirmation) = (call.machines().count(), Some(call));
        }
        None
    }
}
