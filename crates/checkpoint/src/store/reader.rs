//! Reading packs, or parts of them, and checking every byte on the way.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use stencil_model::PartitionId;
use stencil_protocol::PackId;

use super::{Listing, Store, StoreError};
use crate::Disk;
use crate::pack::{CHUNK_BYTES, Damage, Decoder, Entry, Header, file_name};

/// A pack on its way out of a [`Store`]. A corrupt copy never comes out whole: it is removed and
/// reported `Lost` instead.
pub struct PackReader<'a, D: Disk> {
    store: &'a Store<D>,
    pack: PackId,
    pub(super) listing: Listing,
    file: D::File,
    /// The header that comes out first.
    header: Option<Vec<u8>>,
    /// The parts of the file that follow it.
    extents: VecDeque<Range<u64>>,
    chunk: Vec<u8>,
    decoder: Decoder,
}

/// Opens a pack's file, and checks its header and its length.
pub fn read_header<D: Disk>(disk: &D, pack: PackId) -> Result<(D::File, Header), StoreError> {
    let (mut file, file_len) = disk.open(&file_name(pack))?;
    let mut bytes = vec![0; Header::PREFIX_BYTES];
    disk.read_at(&mut file, 0, &mut bytes)?;
    let header_len = Header::len_from_prefix(pack, &bytes)?;
    if header_len as u64 > file_len {
        return Err(Damage::Length.into());
    }
    bytes.resize(header_len, 0);
    disk.read_at(&mut file, 0, &mut bytes)?;
    let header = Header::decode(pack, &bytes)?;
    if header.pack_len() != file_len {
        return Err(Damage::Length.into());
    }
    Ok((file, header))
}

impl<D: Disk> Store<D> {
    /// Starts to read a pack of these partitions, or else the whole pack.
    pub fn read(
        &self,
        pack: PackId,
        wanted: Option<&[PartitionId]>,
    ) -> Result<PackReader<'_, D>, StoreError> {
        let (listing, (file, mut header)) =
            self.open_copy(pack, || read_header(&self.disk, pack))?;
        let wanted: Option<BTreeSet<_>> = wanted.map(|wanted| wanted.iter().copied().collect());
        let is_wanted = |partition| wanted.as_ref().is_none_or(|all| all.contains(&partition));
        let mut extents = VecDeque::<Range<u64>>::new();
        for (_, extent) in header.extents().filter(|(entry, _)| is_wanted(entry.0)) {
            match extents.back_mut() {
                Some(last) if last.end == extent.start => last.end = extent.end,
                _ => extents.push_back(extent),
            }
        }
        header.entries.retain(|it| is_wanted(it.0));
        let found: BTreeSet<_> = header.entries.iter().map(|it| it.0).collect();
        if let Some(&absent) = wanted.iter().flatten().find(|wanted| !found.contains(wanted)) {
            return Err(StoreError::NoPartition(absent));
        }
        let (header, decoder) = (Some(header.encode()), Decoder::new(pack));
        Ok(PackReader { store: self, pack, listing, file, header, extents, chunk: vec![], decoder })
    }

    /// What a pack holds.
    pub(crate) fn header(&self, pack: PackId) -> Result<Header, StoreError> {
        Ok(self.open_copy(pack, || read_header(&self.disk, pack))?.1.1)
    }

    /// Starts to read a pack of one of [`Header::extents`]. Also returns where its bytes begin in that.
    pub(crate) fn read_one(
        &self,
        pack: PackId,
        (entry, extent): (Entry, Range<u64>),
    ) -> Result<(PackReader<'_, D>, u64), StoreError> {
        let (listing, file) = self.open_copy(pack, || Ok(self.disk.open(&file_name(pack))?.0))?;
        let header = Header { id: pack, entries: vec![entry] }.encode();
        let (start, header) = (header.len() as u64, Some(header));
        let (extents, chunk, decoder) = ([extent].into(), vec![], Decoder::new(pack));
        Ok((
            PackReader { store: self, pack, listing, file, header, extents, chunk, decoder },
            start,
        ))
    }

    fn open_copy<T>(
        &self,
        pack: PackId,
        open: impl FnOnce() -> Result<T, StoreError>,
    ) -> Result<(Listing, T), StoreError> {
        let listing = self.listing(pack).ok_or(StoreError::Missing)?;
        Ok((listing, open().inspect_err(|why| self.report_lost(pack, listing, why))?))
    }
}

impl<D: Disk> PackReader<'_, D> {
    /// The pack's next bytes, until there are none.
    pub fn next_chunk(&mut self) -> Result<Option<&[u8]>, StoreError> {
        self.fill().inspect_err(|why| self.store.report_lost(self.pack, self.listing, why))?;
        Ok(Some(&self.chunk[..]).filter(|chunk| !chunk.is_empty()))
    }

    /// Makes the rest come from the medium, and not from a cache.
    pub(super) fn evict(&self) {
        self.store.disk.evict(&self.file);
    }

    /// Whether the copy being read is still the store's.
    pub(super) fn is_listed(&self) -> bool {
        self.store.lists(self.pack, self.listing)
    }

    fn fill(&mut self) -> Result<(), StoreError> {
        let mut len = 0;
        if let Some(header) = self.header.take() {
            len = header.len();
            self.chunk = header;
        }
        while len < CHUNK_BYTES
            && let Some(extent) = self.extents.front_mut()
        {
            let count = (extent.end - extent.start).min((CHUNK_BYTES - len) as u64);
            let end = len + count as usize;
            self.chunk.resize(end.max(self.chunk.len()), 0);
            self.store.disk.read_at(&mut self.file, extent.start, &mut self.chunk[len..end])?;
            (len, extent.start) = (end, extent.start + count);
            self.extents.pop_front_if(|extent| extent.is_empty());
        }
        self.chunk.truncate(len);
        Ok(self.decoder.feed(&self.chunk)?)
    }
}
