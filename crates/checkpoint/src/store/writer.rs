//! Storing packs: write, sync, rename, sync the folder, and only then report.

use stencil_protocol::PackId;
use stencil_protocol::node::FromNode;

use super::{Listing, Store, StoreError, TEMP_SUFFIX};
use crate::disk::{BLOCK_BYTES, Disk};
use crate::pack::{Damage, Decoder, file_name};

/// A store leaves this fraction of its disk free, up to so many bytes. A controller may share the disk,
/// and stops if that is full. Only a leader could then have packs deleted.
const RESERVE_DIVISOR: u64 = 8;
const RESERVE_BYTES_MAX: u64 = 256 << 20;

pub(super) fn reserve_bytes(disk_bytes: u64) -> u64 {
    RESERVE_BYTES_MAX.min(disk_bytes / RESERVE_DIVISOR)
}

/// A pack on its way into a [`Store`]. Dropping it before it is committed removes it.
pub struct PackWriter<'a, D: Disk> {
    store: &'a Store<D>,
    pack: PackId,
    listing: Listing,
    /// The file's name until it is committed.
    temp: Option<String>,
    file: D::File,
    decoder: Decoder,
    has_failed: bool,
    is_repair: bool,
}

impl<D: Disk> Store<D> {
    /// Starts to store a pack. Any failure from here to [`Store::commit`] is reported as `NotStored`.
    pub fn write(&self, pack: PackId) -> Result<PackWriter<'_, D>, StoreError> {
        let listing = Listing::new(0, self.next_serial());
        let temp = format!("{}.{}{TEMP_SUFFIX}", file_name(pack), listing.serial);
        let file = self.disk.create(&temp).map_err(StoreError::from);
        let file = file.inspect_err(|why| self.report_not_stored(pack, why))?;
        let (temp, decoder) = (Some(temp), Decoder::new(pack));
        Ok(PackWriter {
            store: self,
            pack,
            listing,
            temp,
            file,
            decoder,
            has_failed: false,
            is_repair: false,
        })
    }

    /// The same for a copy that replaces a lost one. No checkpoint may ever ask for it to be read, so
    /// it is read back before it counts.
    pub fn write_repair(&self, pack: PackId) -> Result<PackWriter<'_, D>, StoreError> {
        let mut writer = self.write(pack)?;
        writer.is_repair = true;
        Ok(writer)
    }

    /// Makes whole packs durable, with one sync of the folder for all, and reports them `Stored`.
    pub fn commit(&self, mut writers: Vec<PackWriter<'_, D>>) -> Result<(), StoreError> {
        self.try_commit(&mut writers).inspect_err(|why| {
            writers.iter().for_each(|writer| self.report_not_stored(writer.pack, why));
        })
    }

    fn try_commit(&self, writers: &mut [PackWriter<'_, D>]) -> Result<(), StoreError> {
        for writer in &mut *writers {
            if !writer.is_whole() {
                return Err(Damage::Length.into());
            }
            self.disk.sync(&mut writer.file)?;
            writer.listing.read_back = self.disk.read_back(&mut writer.file);
            if writer.is_repair
                && writer.listing.read_back.is_none()
                && let Some(temp) = &writer.temp
            {
                self.check_contents(writer.pack, self.disk.open(temp)?.0, writer.listing.bytes)?;
            }
        }
        let _naming = self.naming.lock();
        if let Err(why) = self.name_durably(writers) {
            // Nobody will hear of these, so nobody would order them deleted.
            for writer in writers.iter().filter(|writer| self.listing(writer.pack).is_none()) {
                let _ = self.disk.remove(&file_name(writer.pack));
            }
            return Err(why);
        }
        let mut state = self.state.lock();
        for writer in writers {
            state.packs.insert(writer.pack, writer.listing);
            state.report(FromNode::Stored(writer.pack, writer.listing.bytes));
        }
        Ok(())
    }

    fn name_durably(&self, writers: &mut [PackWriter<'_, D>]) -> Result<(), StoreError> {
        for writer in writers {
            if let Some(temp) = &writer.temp {
                self.disk.rename(temp, &file_name(writer.pack))?;
            }
            writer.temp = None;
        }
        Ok(self.disk.sync_folder()?)
    }
}

impl<D: Disk> PackWriter<'_, D> {
    /// Checks and writes the pack's next bytes.
    pub fn append(&mut self, bytes: &[u8]) -> Result<(), StoreError> {
        self.try_append(bytes).inspect_err(|why| {
            self.has_failed = true;
            self.store.report_not_stored(self.pack, why);
        })
    }

    /// Whether all of the pack is written.
    pub fn is_whole(&self) -> bool {
        self.decoder.is_whole() && !self.has_failed
    }

    /// A lower bound on how much of the pack is still to come.
    pub fn bytes_to_come(&self) -> u64 {
        self.decoder.bytes_to_come()
    }

    fn try_append(&mut self, bytes: &[u8]) -> Result<(), StoreError> {
        self.decoder.feed(bytes)?;
        // On NFS, each look at the free space is a request to the server. A file grows only when
        // one of its blocks is full, or at its end.
        let (written, block) = (self.listing.bytes, BLOCK_BYTES as u64);
        let fills_block = written % block + bytes.len() as u64 >= block;
        if (written == 0 || fills_block || self.decoder.is_whole())
            && let Some((free, total)) = self.store.disk.space()
            && free < bytes.len() as u64 + reserve_bytes(total)
        {
            return Err(StoreError::Full);
        }
        self.store.disk.append(&mut self.file, bytes)?;
        self.listing.bytes += bytes.len() as u64;
        if self.decoder.is_whole() {
            self.store.disk.end_writing(&mut self.file)?;
        }
        Ok(())
    }
}

impl<D: Disk> Drop for PackWriter<'_, D> {
    fn drop(&mut self) {
        if let Some(temp) = &self.temp {
            // If this fails, the next start removes it.
            let _ = self.store.disk.remove(temp);
        }
    }
}
