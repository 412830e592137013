//! The bytes of an image. Numbers have 64 bits, least significant first.
//!
//! ```text
//! MAGIC, the layout in postcard, (address, length, pages)..., the xxh3 of all that
//! ```
//!
//! An image is restored only by the program that wrote it, so the format needs no migrations.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::maps::{ADDRESS_END, PAGE, overlap};
use crate::{Fingerprint, RESERVED, sentence};

pub const MAGIC: &[u8] = b"stencil rank 1\n";
pub const RUN_HEADER_BYTES: usize = 16;
const DAMAGED: &str = "its image is damaged";

/// Where a region's pages come from if the image does not hold them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Source {
    Zeros,
    /// Zeros, in a region that grows downwards.
    Stack,
    /// Zeros. They first came from something that a restore cannot map, such as a removed library.
    Lost,
    /// One of the fingerprint's files.
    File {
        index: usize,
        offset: u64,
        is_shared: bool,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Region {
    pub range: Range<usize>,
    pub protection: u8,
    pub source: Source,
}

/// All that a restore needs besides the pages.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Layout {
    pub fingerprint: Fingerprint,
    /// In order of address.
    pub regions: Vec<Region>,
    pub stack_pointer: usize,
    pub thread_pointer: usize,
    /// The bounds of the code, data, heap, stack, arguments and environment, as in `prctl_mm_map`.
    pub bounds: [usize; 11],
}

impl Layout {
    /// Decodes the start of an image, and leaves the rest.
    pub fn take(bytes: &mut &[u8]) -> Result<Self> {
        let encoded = bytes.strip_prefix(MAGIC).context("its image has an unknown format")?;
        let (layout, rest) = postcard::take_from_bytes::<Self>(encoded).ok().context(DAMAGED)?;
        ensure!(layout.is_sound(), DAMAGED);
        *bytes = rest;
        Ok(layout)
    }

    fn is_sound(&self) -> bool {
        let is_sound = |it: &Region| {
            let has_source = match it.source {
                Source::File { index, .. } => index < self.fingerprint.files.len(),
                _ => true,
            };
            has_source && is_pages(&it.range) && !overlap(&it.range, &RESERVED) && it.protection < 8
        };
        let is_mapped = |address| self.regions.iter().any(|it| it.range.contains(address));
        self.regions.iter().all(is_sound)
            && self.regions.is_sorted_by(|a, b| a.range.end <= b.range.start)
            && [self.stack_pointer, self.thread_pointer].iter().all(is_mapped)
    }
}

impl Fingerprint {
    /// Reads it from the start of an image.
    pub fn of_image(mut image: &[u8]) -> Result<Self, String> {
        Layout::take(&mut image).map(|it| it.fingerprint).map_err(sentence)
    }
}

fn is_pages(range: &Range<usize>) -> bool {
    (range.start | range.end).is_multiple_of(PAGE) && !range.is_empty() && range.end <= ADDRESS_END
}

/// Neighbouring pages, and where in the image they lie.
pub struct Pages {
    pub range: Range<usize>,
    pub offset: usize,
}

/// An image that has been checked.
pub struct Image {
    pub layout: Layout,
    /// Those of each region.
    pub pages: Vec<Vec<Pages>>,
}

impl Image {
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let (body, sum) = bytes.split_last_chunk().context(DAMAGED)?;
        ensure!(xxh3_64(body) == u64::from_le_bytes(*sum), DAMAGED);
        let mut rest = body;
        let layout = Layout::take(&mut rest)?;
        let mut pages = Vec::from_iter(layout.regions.iter().map(|_| Vec::new()));
        while !rest.is_empty() {
            let offset = body.len() - rest.len() + RUN_HEADER_BYTES;
            let range = take_run(&mut rest).filter(is_pages).context(DAMAGED)?;
            let index = layout.regions.partition_point(|it| it.range.end < range.end);
            let region = layout.regions.get(index).context(DAMAGED)?;
            let is_shared = matches!(region.source, Source::File { is_shared: true, .. });
            ensure!(region.range.start <= range.start && !is_shared, DAMAGED);
            pages[index].push(Pages { range, offset });
        }
        Ok(Self { layout, pages })
    }
}

fn take_run(bytes: &mut &[u8]) -> Option<Range<usize>> {
    let mut number = || Some(usize::from_le_bytes(bytes.split_off(..8)?.try_into().ok()?));
    let (start, len) = (number()?, number()?);
    bytes.split_off(..len)?;
    Some(start..start.checked_add(len)?)
}

pub fn run_header(range: &Range<usize>) -> [u8; RUN_HEADER_BYTES] {
    (range.start as u128 | (range.len() as u128) << 64).to_le_bytes()
}
