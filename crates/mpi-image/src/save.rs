//! Writes an image.
//!
//! The process reads its own memory, so nothing that outlives [`save`] may change between the first
//! page and the last. In particular, nothing is allocated or freed meanwhile.

use std::fs::{self, File};
use std::hint::black_box;
use std::io::{self, Write};
use std::ops::Range;
use std::os::fd::RawFd;
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result, bail, ensure};
use memmap2::MmapMut;
use xxhash_rust::xxh3::Xxh3Default;

use crate::attributes::{self, Attributes};
use crate::fingerprint::{Fingerprint, MappedFile};
use crate::format::{self, Layout, RUN_HEADER_BYTES, Region, Source};
use crate::maps::{self, Mapping, PAGE};
use crate::restore::Handover;
use crate::{Saved, descriptors, machine, vdso};

/// Small enough to stay in a core's cache while it is filled, hashed and written.
const BUFFER_BYTES: usize = 256 << 10;
/// Bits of `/proc/self/pagemap`.
const PRESENT_OR_SWAPPED: u64 = 0b11 << 62;
const FILES_OWN: u64 = 1 << 61;

pub fn save(fd: RawFd) -> Result<Saved> {
    attributes::check_support()?;
    let _blocked = stencil_mpi_files::BlockedSignals::default();
    // While this is locked, the calls that write the image are not taken for the model's.
    let mut recorder = stencil_mpi_files::recorder();
    attributes::check_is_alone()?;
    let open_files = descriptors::Table::note(fd)?;
    recorder.as_mut().map_or(Ok(()), |it| it.end_period(Some(&open_files.paths())))?;
    let (attributes, entries) = (Attributes::note()?, vdso::entries()?);
    let (mut survey, mut outcome) = (Survey::default(), Ok(()));
    let handover = machine::suspend(&mut |stack_pointer| {
        outcome = survey.take(stack_pointer).and_then(|()| {
            // A restored process drops the survey, so all of it must be in memory by now.
            black_box(&mut survey).write(&descriptors::borrow(fd)).context("writing its image")
        });
    });
    if handover == 0 {
        return outcome.map(|()| Saved::Written);
    }
    // SAFETY: `restore` has passed this address.
    let new_entries = unsafe { Handover::receive(handover) };
    vdso::redirect(entries, new_entries)?;
    attributes.put_back()?;
    open_files.keep_until_reopened();
    Ok(Saved::Restored)
}

/// A description of the address space that holds this very description.
#[derive(Default)]
struct Survey {
    listings: [Vec<u8>; 2],
    encoded: Vec<u8>,
    regions: Vec<Region>,
}

impl Survey {
    /// Describing the mappings may change them, so it repeats until it does not.
    fn take(&mut self, stack_pointer: usize) -> Result<()> {
        for _ in 0..100 {
            maps::read(&mut self.listings[0])?;
            let layout = describe(&self.listings[0], stack_pointer)?;
            self.encoded.clear();
            self.encoded.extend(format::MAGIC);
            postcard::to_io(&layout, &mut self.encoded)?;
            self.regions.clone_from(&layout.regions);
            let noted_end = layout.bounds[HEAP_END];
            drop(layout);
            self.listings[1].clear();
            self.listings[1].reserve(self.listings[0].len() + PAGE);
            maps::read(&mut self.listings[1])?;
            if self.listings[0] == self.listings[1] && noted_end == heap_end() {
                return Ok(());
            }
        }
        bail!("its mappings keep changing")
    }

    fn write(&self, sink: &File) -> io::Result<()> {
        let mut writer = Writer {
            sink,
            hasher: Xxh3Default::new(),
            buffer: MmapMut::map_anon(BUFFER_BYTES)?,
            run: 0..0,
            run_offset: 0,
            filled: 0,
            memory: File::open("/proc/self/mem")?,
        };
        writer.hasher.update(&self.encoded);
        writer.sink.write_all(&self.encoded)?;
        let (pagemap, mut entries) = (File::open("/proc/self/pagemap")?, [[0; 8]; 512]);
        for region in &self.regions {
            for start in region.range.clone().step_by(entries.len() * PAGE) {
                let count = entries.len().min((region.range.end - start) / PAGE);
                let entries = &mut entries[..count];
                pagemap.read_exact_at(entries.as_flattened_mut(), (start / PAGE * 8) as u64)?;
                for (index, entry) in entries.iter().enumerate() {
                    if may_differ(region.source, u64::from_ne_bytes(*entry)) {
                        writer.add(region, start + index * PAGE)?;
                    }
                }
            }
        }
        writer.flush()?;
        writer.sink.write_all(&writer.hasher.digest().to_le_bytes())
    }
}

/// Whether a page may differ from what a restore would find there unaided.
fn may_differ(source: Source, entry: u64) -> bool {
    match source {
        Source::Lost => true,
        Source::Zeros | Source::Stack => entry & PRESENT_OR_SWAPPED != 0,
        Source::File { is_shared, .. } => {
            !is_shared && entry & PRESENT_OR_SWAPPED != 0 && entry & FILES_OWN == 0
        }
    }
}

fn describe(listing: &[u8], stack_pointer: usize) -> Result<Layout> {
    // It is read before anything is allocated, so that it agrees with the listing.
    let heap_end = heap_end();
    let (mut files, mut regions) = (Vec::new(), Vec::new());
    for it in maps::parse(listing)?.iter().filter(|it| !it.is_kernels() || it.name == "[vdso]") {
        let source = source_of(it, &mut files)?;
        regions.push(Region { range: it.range.clone(), protection: it.protection, source });
    }
    Ok(Layout {
        fingerprint: Fingerprint { processor: machine::processor(), files },
        regions,
        stack_pointer,
        thread_pointer: machine::thread_pointer(),
        bounds: bounds(heap_end).context("`/proc/self/stat` cannot be read")?,
    })
}

fn source_of(mapping: &Mapping, files: &mut Vec<MappedFile>) -> Result<Source> {
    let (&Mapping { is_shared, offset, name, .. }, path) = (mapping, mapping.path());
    let is_writable = i32::from(mapping.protection) & libc::PROT_WRITE != 0;
    ensure!(
        !is_shared || (path.is_some() && !is_writable),
        "it has a shared, writable mapping of `{}`, which an image cannot hold",
        name.display()
    );
    let Some(path) = path else {
        return Ok(match mapping.is_anonymous() {
            true if name == "[stack]" => Source::Stack,
            true => Source::Zeros,
            false => Source::Lost,
        });
    };
    let index = files.iter().rposition(|it| it.path == name).unwrap_or(files.len());
    if index == files.len() {
        files.push(MappedFile::new(path)?);
    }
    Ok(Source::File { index, offset, is_shared })
}

/// The place of the heap's end in [`Layout::bounds`].
const HEAP_END: usize = 5;

fn heap_end() -> usize {
    // SAFETY: with this argument, it only asks.
    unsafe { libc::syscall(libc::SYS_brk, 0_usize) as usize }
}

fn bounds(heap_end: usize) -> Option<[usize; 11]> {
    let status = fs::read("/proc/self/stat").ok()?;
    let after_name = str::from_utf8(status.rsplit(|&byte| byte == b')').next()?).ok()?;
    let fields = Vec::from_iter(after_name.split_ascii_whitespace());
    // These are the fields' numbers in proc(5), where the name is the second.
    let mut bounds = [26, 27, 45, 46, 47, 47, 28, 48, 49, 50, 51];
    for bound in &mut bounds {
        *bound = fields.get(*bound - 3_usize)?.parse().ok()?;
    }
    bounds[HEAP_END] = heap_end;
    Some(bounds)
}

/// Copies pages before it hashes and writes them, since its own stack is among them.
struct Writer<'a> {
    sink: &'a File,
    hasher: Xxh3Default,
    buffer: MmapMut,
    /// The addresses of the last run in the buffer, and where its header lies.
    run: Range<usize>,
    run_offset: usize,
    filled: usize,
    memory: File,
}

impl Writer<'_> {
    fn add(&mut self, region: &Region, address: usize) -> io::Result<()> {
        if self.filled + RUN_HEADER_BYTES + PAGE > BUFFER_BYTES {
            self.flush()?;
        }
        let starts_run =
            self.filled == 0 || self.run.end != address || address == region.range.start;
        let offset = self.filled + if starts_run { RUN_HEADER_BYTES } else { 0 };
        let page = &mut self.buffer[offset..offset + PAGE];
        if i32::from(region.protection) & libc::PROT_READ != 0 && region.source != Source::Lost {
            // SAFETY: the page is mapped and readable, and the buffer is in no region.
            unsafe { page.as_mut_ptr().copy_from_nonoverlapping(address as *const u8, PAGE) };
        } else if let Err(error) = self.memory.read_exact_at(page, address as u64) {
            // A mapping may reach beyond the end of its file, where there are no pages.
            let is_absent =
                region.source == Source::Lost && error.raw_os_error() == Some(libc::EIO);
            return if is_absent { Ok(()) } else { Err(error) };
        }
        if !matches!(region.source, Source::File { .. }) && *page == [0; PAGE] {
            return Ok(());
        }
        if starts_run {
            (self.run.start, self.run_offset) = (address, self.filled);
        }
        (self.run.end, self.filled) = (address + PAGE, offset + PAGE);
        let header = format::run_header(&self.run);
        self.buffer[self.run_offset..][..RUN_HEADER_BYTES].copy_from_slice(&header);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        let bytes = &self.buffer[..std::mem::take(&mut self.filled)];
        self.hasher.update(bytes);
        self.sink.write_all(bytes)
    }
}
