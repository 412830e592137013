//! Learns from each checkpoint how fast each machine sends its state.

use std::collections::BTreeMap;

use stencil_protocol::MachineName;

use super::Inventory;
use crate::{Copysets, Manifest};

/// The time that a smaller state takes is mostly latency.
const SAMPLE_BYTES_MIN: u64 = 32 << 20;

impl Inventory {
    /// The bytes of state that this machine last saved in a millisecond, when it sent each to two
    /// other machines. On separate machines this has differed threefold.
    pub fn send_rate(&self, machine: &MachineName) -> Option<u64> {
        self.send_rates.get(machine).copied()
    }

    /// Takes a sample from the pending checkpoint, which is complete. It costs O(packs).
    pub fn measure_send_rates(&mut self, manifest: &Manifest, copysets: &Copysets, began_ms: u64) {
        let mut sent = BTreeMap::<&MachineName, (u64, u64)>::new();
        for pack in manifest.written_packs() {
            if let Some((owner, entry)) = manifest.holders(pack).first().zip(self.copies.get(pack))
            {
                let (bytes, ended_ms) = sent.entry(owner).or_default();
                (*bytes, *ended_ms) =
                    (bytes.saturating_add(entry.bytes), entry.stored_ms.max(*ended_ms));
            }
        }
        for (owner, (bytes, ended_ms)) in
            sent.into_iter().filter(|(_, sent)| sent.0 >= SAMPLE_BYTES_MIN)
        {
            let sample = bytes / ended_ms.saturating_sub(began_ms).max(1);
            let rate = self.send_rates.entry(owner.clone()).or_default();
            // A machine that sent each byte once could have sent it twice at half the speed or more.
            *rate = if copysets.is_relayed(owner) { (sample / 2).max(*rate) } else { sample };
        }
    }
}
