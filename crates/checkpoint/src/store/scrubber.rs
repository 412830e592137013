//! Finding lost copies before a restore needs them.

use stencil_protocol::node::FromNode;
use stencil_protocol::{CheckpointId, ConfirmationId, PackId};

use super::{PackReader, Store, StoreError};
use crate::Disk;
use crate::pack::{Damage, file_name};

/// One pass over a store's packs, in steps that the caller paces. Those of each job are read the
/// oldest first, since they have had the longest to rot.
pub struct Scrubber<'a, D: Disk> {
    store: &'a Store<D>,
    packs: std::vec::IntoIter<(PackId, u64)>,
    reader: Option<PackReader<'a, D>>,
}

impl<D: Disk> Store<D> {
    /// Starts a pass that reads every pack, and reports those that are corrupt as `Lost`.
    pub fn scrub(&self) -> Scrubber<'_, D> {
        Scrubber { store: self, packs: self.packs().into_iter(), reader: None }
    }

    /// Reads these copies from the medium, and reports each as `Verified` or `Lost`.
    pub fn verify(&self, checkpoint: CheckpointId, packs: &[PackId]) {
        let read = |pack| {
            let mut reader = self.read(pack, None)?;
            reader.evict();
            while reader.next_chunk()?.is_some() {}
            Ok::<_, StoreError>(())
        };
        // A read that fails reports the loss itself.
        for &pack in packs.iter().filter(|&&pack| read(pack).is_ok()) {
            self.state.lock().report(FromNode::Verified { checkpoint, pack });
        }
    }

    /// Reports `Present`, after whatever [`Self::check_presence`] finds.
    pub fn confirm(&self, id: ConfirmationId) {
        self.check_presence();
        self.report(FromNode::Present(id));
    }

    /// Reports packs whose files are gone or have changed length as `Lost`. It reads no data.
    pub fn check_presence(&self) {
        let packs = self.state.lock().packs.clone();
        for (pack, listing) in packs {
            match self.disk.open(&file_name(pack)) {
                Ok((_, len)) if len == listing.bytes => {}
                Ok(_) => self.report_lost(pack, listing, &Damage::Length.into()),
                Err(error) => self.report_lost(pack, listing, &error.into()),
            }
        }
    }
}

impl<D: Disk> Scrubber<'_, D> {
    /// Checks one chunk. Returns false once the pass is over.
    pub fn step(&mut self) -> bool {
        loop {
            if let Some(reader) = &mut self.reader {
                // The reader reports what it finds.
                if reader.is_listed() && matches!(reader.next_chunk(), Ok(Some(_))) {
                    return true;
                }
                reader.evict();
            }
            self.reader = None;
            let Some((pack, _)) = self.packs.next() else { return false };
            self.reader = self.store.read(pack, None).inspect(PackReader::evict).ok();
        }
    }
}
