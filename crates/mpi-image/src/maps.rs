//! This process's mappings, as the kernel lists them.

use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result};

use crate::RESERVED;

pub const PAGE: usize = 4096;
/// The end of the addresses that Linux gives out unasked.
pub const ADDRESS_END: usize = (1 << 47) - PAGE;

pub struct Mapping<'a> {
    pub range: Range<usize>,
    pub protection: u8,
    pub is_shared: bool,
    pub offset: u64,
    inode: u64,
    pub name: &'a OsStr,
}

impl<'a> Mapping<'a> {
    fn parse(line: &'a [u8]) -> Option<Self> {
        let mut fields = line.splitn(6, |&byte| byte == b' ');
        let mut next = || str::from_utf8(fields.next()?).ok();
        let ((start, end), mode, offset) = (next()?.split_once('-')?, next()?, next()?);
        let (_device, inode) = (next()?, next()?.parse().ok()?);
        let address = |text| usize::from_str_radix(text, 16).ok();
        let allowed = mode.bytes().zip([libc::PROT_READ, libc::PROT_WRITE, libc::PROT_EXEC]);
        Some(Self {
            range: address(start)?..address(end)?,
            protection: allowed.filter(|it| it.0 != b'-').map(|it| it.1 as u8).sum(),
            is_shared: mode.ends_with('s'),
            offset: u64::from_str_radix(offset, 16).ok()?,
            inode,
            name: OsStr::from_bytes(fields.next().unwrap_or_default().trim_ascii_start()),
        })
    }

    /// Whether it is the vDSO, or the data that the vDSO reads.
    pub fn is_kernels(&self) -> bool {
        self.name.as_bytes().starts_with(b"[v")
    }

    /// Whether its untouched pages hold zeros.
    pub fn is_anonymous(&self) -> bool {
        self.inode == 0 && !self.is_kernels()
    }

    /// The path that leads to its file, unless that has been removed or replaced.
    pub fn path(&self) -> Option<&'a Path> {
        let is_it = |it: std::fs::Metadata| it.is_file() && it.ino() == self.inode;
        Some(Path::new(self.name)).filter(|it| it.is_absolute() && it.metadata().is_ok_and(is_it))
    }
}

/// Replaces `listing` by the kernel's list. It allocates nothing if there is room.
pub fn read(listing: &mut Vec<u8>) -> io::Result<()> {
    listing.clear();
    File::open("/proc/self/maps")?.read_to_end(listing).map(drop)
}

/// The mappings in a listing, in order, but for those that a restore leaves alone.
pub fn parse(listing: &[u8]) -> Result<Vec<Mapping<'_>>> {
    let lines = listing.split(|&byte| byte == b'\n').filter(|line| !line.is_empty());
    let all: Option<Vec<_>> = lines.map(Mapping::parse).collect();
    let mut all = all.context("`/proc/self/maps` has an unknown form")?;
    all.retain(|it| !RESERVED.contains(&it.range.start) && it.range.start < ADDRESS_END);
    Ok(all)
}

pub fn overlap(a: &Range<usize>, b: &Range<usize>) -> bool {
    a.start < b.end && b.start < a.end
}
