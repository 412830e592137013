//! The memory that one worker's ranks share in one attempt.
#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::sync::atomic::AtomicU64;

use memmap2::MmapRaw;
use rustix::fs::{MemfdFlags, memfd_create};
use stencil_mpi_rank::shared::Segment;

use crate::Program;

/// What all the ranks on one worker have in common.
pub struct Host {
    pub program: Program,
    pub file: File,
    /// By rank, about how large its image would be.
    pub image_bytes: Vec<AtomicU64>,
    mapping: MmapRaw,
}

pub fn memory_file(name: &str) -> io::Result<File> {
    Ok(memfd_create(name, MemfdFlags::CLOEXEC)?.into())
}

impl Host {
    pub fn new(program: Program) -> io::Result<Self> {
        let file = memory_file("stencil-mpi-rings")?;
        file.set_len(Segment::bytes(program.ranks) as u64)?;
        let mapping = MmapRaw::map_raw(&file)?;
        mapping.advise(memmap2::Advice::DontDump)?;
        let image_bytes = (0..program.ranks).map(|_| AtomicU64::new(0)).collect();
        Ok(Self { program, file, image_bytes, mapping })
    }

    pub fn segment(&self) -> Segment<'_> {
        // SAFETY: the mapping has that size, lasts as long as `self`, and has no other use.
        unsafe { Segment::at(self.mapping.as_mut_ptr(), self.program.ranks) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_jobs_rings_fit_below_the_variables() {
        let (room, variables) = (stencil_mpi_image::RESERVED.len(), 512 << 30);
        assert!(Segment::bytes(crate::RANKS_MAX) + variables <= room);
    }
}
