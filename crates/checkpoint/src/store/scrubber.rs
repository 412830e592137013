//! Finding lost copies before a restore needs them.

use std::collections::BTreeSet;

use stencil_protocol::node::FromNode;
use stencil_protocol::{CheckpointId, ConfirmationId, JobId, PackId};

use super::{Listing, PackReader, Store, StoreError, read_header, set_aside};
use crate::pack::{CHUNK_BYTES, Damage, Decoder, file_name, parse_file_name};
use crate::{Disk, ReadBack};

/// To read this much takes about a quarter of a second, on the slowest disk that we advise.
const REREAD_BYTES_SMALL: u64 = 64 << 20;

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
    ///
    /// If they are large, those that this checkpoint has just written are not read a second time,
    /// provided that they were read behind their writer and are unchanged since.
    pub fn verify(&self, checkpoint: CheckpointId, packs: &[PackId]) {
        let bytes: u64 = packs.iter().filter_map(|&it| self.listing(it)).map(|it| it.bytes).sum();
        let is_vouched_for = |pack: PackId| {
            let read = self.listing(pack).and_then(|it| it.read_back);
            bytes > REREAD_BYTES_SMALL
                && pack.checkpoint == checkpoint
                && read.is_some_and(|it| self.disk.is_vouched_for(&file_name(pack), &it))
        };
        // These come first, or their evidence would grow old while the others are read.
        let (fresh, others): (Vec<_>, Vec<_>) = packs.iter().partition(|&&it| is_vouched_for(it));
        let read = others.into_iter().filter(|&it| is_vouched_for(it) || self.reread(it).is_ok());
        for pack in fresh.into_iter().chain(read) {
            self.report(FromNode::Verified { checkpoint, pack });
        }
    }

    /// Reads those of a pending checkpoint's new copies whose evidence will soon be too old, the oldest
    /// first, so that [`Self::verify`] need not. It does nothing while an earlier call is at work.
    pub fn renew(&self, job: JobId, checkpoint: CheckpointId) {
        let Some(_renewing) = self.renewing.try_lock() else { return };
        let packs = self.packs().into_iter().map(|it| it.0);
        let new = packs.filter(|it| (it.job, it.checkpoint) == (job, checkpoint));
        let aging = |pack| Some((self.listing(pack)?.read_back?.aging_since()?, pack));
        for (_, pack) in BTreeSet::from_iter(new.filter_map(aging)) {
            aging(pack).inspect(|_| drop(self.reread(pack)));
        }
    }

    /// Reads a copy from the medium, and renews its evidence. A read that fails reports the loss itself.
    fn reread(&self, pack: PackId) -> Result<(), StoreError> {
        let mut reader = self.read(pack, None)?;
        reader.evict();
        while reader.next_chunk()?.is_some() {}
        let mut state = self.state.lock();
        if let Some(it) = state.packs.get_mut(&pack).filter(|it| it.serial == reader.listing.serial)
        {
            it.read_back = it.read_back.map(ReadBack::renewed);
        }
        Ok(())
    }

    /// Reports `Present`, after whatever [`Self::check_presence`] finds.
    pub fn confirm(&self, id: ConfirmationId) {
        self.check_presence();
        self.report(FromNode::Present(id));
    }

    /// Reads the copies that are on the disk but not listed, as after a passing error, and reports
    /// those that are sound as `Stored`.
    pub fn find_unlisted(&self) {
        let names = self.disk.list().unwrap_or_default();
        let packs = names.iter().filter_map(|name| parse_file_name(name));
        for pack in packs.filter(|&pack| self.listing(pack).is_none()) {
            let checked = self.check_file(pack);
            let _naming = self.naming.lock();
            // It may have been stored again meanwhile, or deleted.
            if self.listing(pack).is_some() || self.disk.open(&file_name(pack)).is_err() {
                continue;
            }
            match checked {
                Ok(bytes) if self.disk.sync_folder().is_ok() => {
                    let mut state = self.state.lock();
                    state.packs.insert(pack, Listing::new(bytes, self.next_serial()));
                    state.report(FromNode::Stored(pack, bytes));
                }
                Err(why @ StoreError::Corrupt(_)) => set_aside(&self.disk, pack, &why),
                _ => {}
            }
        }
    }

    /// The size of a pack's file, if all of it is sound.
    fn check_file(&self, pack: PackId) -> Result<u64, StoreError> {
        let (file, header) = read_header(&self.disk, pack)?;
        self.check_contents(pack, file, header.pack_len()).map(|()| header.pack_len())
    }

    /// Reads the `len` bytes of a pack's file from the medium, and tests their checksums.
    pub(super) fn check_contents(
        &self,
        pack: PackId,
        mut file: D::File,
        len: u64,
    ) -> Result<(), StoreError> {
        self.disk.evict(&file);
        let (mut decoder, mut chunk) = (Decoder::new(pack), Vec::new());
        for offset in (0..len).step_by(CHUNK_BYTES) {
            chunk.resize((len - offset).min(CHUNK_BYTES as u64) as usize, 0);
            self.disk.read_at(&mut file, offset, &mut chunk)?;
            decoder.feed(&chunk)?;
        }
        Ok(())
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
