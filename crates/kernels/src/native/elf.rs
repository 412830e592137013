//! Reads what the dynamic linker reads of a 64-bit shared library, and redirects its links.

use std::ffi::CStr;
use std::ops::Range;

const MAGIC: &[u8] = b"\x7fELF\x02\x01";
const SEGMENT_TABLE_AT: usize = 32;
const SEGMENT_COUNT_AT: usize = 56;
const SEGMENT_BYTES: usize = 56;
const SECTION_TABLE_AT: usize = 40;
const SECTION_COUNT_AT: usize = 60;
const SECTION_BYTES: usize = 64;
const SYMBOL_BYTES: usize = 24;
const RELOCATION_BYTES: usize = 24;
/// The largest page size of any supported system.
const PAGE_BYTES: usize = 64 << 10;

const DT_NEEDED: usize = 1;
const DT_PLTRELSZ: usize = 2;
const DT_STRTAB: usize = 5;
const DT_SYMTAB: usize = 6;
const DT_RELA: usize = 7;
const DT_RELASZ: usize = 8;
const DT_SONAME: usize = 14;
const DT_JMPREL: usize = 23;
const DT_VERNEED: usize = 0x6fff_fffe;
const DT_VERNEEDNUM: usize = 0x6fff_ffff;
const SHT_SYMTAB: usize = 2;
const SHT_DYNSYM: usize = 11;
const STT_OBJECT: usize = 1;
const SHN_ABS: usize = 0xfff1;
/// A symbol's `st_info`, for a function that is bound locally.
const LOCAL_FUNCTION: usize = 2;

/// A program header.
#[derive(Clone, Copy)]
struct Segment {
    kind: u32,
    flags: u32,
    offset: usize,
    address: usize,
    file_bytes: usize,
    memory_bytes: usize,
    alignment: usize,
}

impl Segment {
    fn end(&self) -> usize {
        self.address.saturating_add(self.memory_bytes)
    }

    fn encode(&self, out: &mut Vec<u8>) {
        let Self { kind, flags, offset, address, file_bytes, memory_bytes, alignment } = *self;
        out.extend([kind, flags].into_iter().flat_map(u32::to_le_bytes));
        let words = [offset, address, address, file_bytes, memory_bytes, alignment];
        out.extend(words.into_iter().flat_map(usize::to_le_bytes));
    }
}

/// A number in the file that gives the name of a library, as an offset from the string table.
struct Reference {
    name: String,
    at: usize,
    width: usize,
}

/// A shared library's file, and where in it the links to other libraries are.
pub struct Elf {
    bytes: Vec<u8>,
    segments: Vec<Segment>,
    /// The address of the string table.
    strings: usize,
    /// Where the library gives its own name.
    own_name_at: Option<usize>,
    needed: Vec<Reference>,
    /// The symbols that it takes from other libraries, and where each is in the symbol table.
    imports: Vec<(String, usize)>,
    variables: Vec<(String, Range<usize>)>,
}

impl Elf {
    /// `None` if the file is damaged, or is not a 64-bit shared library.
    pub fn parse(bytes: Vec<u8>) -> Option<Self> {
        let file = &bytes[..];
        file.starts_with(MAGIC).then_some(())?;
        let segments = read_segments(file)?;
        let offset_of = |address: usize| {
            let holds =
                |s: &&Segment| s.kind == libc::PT_LOAD && (s.address..s.end()).contains(&address);
            let segment = segments.iter().find(holds)?;
            segment.offset.checked_add(address - segment.address).filter(|&at| at < file.len())
        };
        let dynamic = segments.iter().find(|segment| segment.kind == libc::PT_DYNAMIC)?;
        let entries = (dynamic.offset..file.len()).step_by(16);
        let entries =
            entries.map_while(|at| Some((read(file, at, 8).filter(|&tag| tag != 0)?, at + 8)));
        let entries: Vec<_> = entries.collect();
        let places = |wanted| entries.iter().filter(move |(tag, _)| *tag == wanted).map(|e| e.1);
        let value = |tag| read(file, places(tag).next()?, 8);

        let strings = value(DT_STRTAB)?;
        let name_at = |at, width| {
            let start = offset_of(strings.checked_add(read(file, at, width)?)?)?;
            Some(CStr::from_bytes_until_nul(&file[start..]).ok()?.to_string_lossy().into_owned())
        };
        let reference = |at, width| Some(Reference { name: name_at(at, width)?, at, width });
        let mut needed: Vec<_> =
            places(DT_NEEDED).map(|at| reference(at, 8)).collect::<Option<_>>()?;
        // The table of required symbol versions names the libraries once more.
        if let Some(mut at) = value(DT_VERNEED).and_then(offset_of) {
            for _ in 0..value(DT_VERNEEDNUM)?.min(entries.len()) {
                needed.push(reference(at + 4, 4)?);
                at += read(file, at + 12, 4)?;
            }
        }

        let (symbols, mut imports) = (offset_of(value(DT_SYMTAB)?)?, Vec::new());
        for (table, size) in [(DT_RELA, DT_RELASZ), (DT_JMPREL, DT_PLTRELSZ)] {
            let Some(start) = value(table).and_then(offset_of) else { continue };
            for at in (start..start.checked_add(value(size)?)?).step_by(RELOCATION_BYTES) {
                let symbol = symbols + read(file, at + 12, 4)? * SYMBOL_BYTES;
                file.get(symbol..symbol + SYMBOL_BYTES)?;
                if symbol != symbols && read(file, symbol + 6, 2)? == 0 {
                    imports.push((name_at(symbol, 4)?, symbol));
                }
            }
        }
        let own_name_at = places(DT_SONAME).next();
        let mut variables = read_objects(file).unwrap_or_default();
        let elf =
            Self { bytes, segments, strings, own_name_at, needed, imports, variables: vec![] };
        variables
            .retain(|(_, at)| elf.writable().any(|it| it.start <= at.start && at.end <= it.end));
        Some(Self { variables, ..elf })
    }

    /// The file, as it was given.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// The names of the libraries that it links to. Some come twice.
    pub fn needed(&self) -> impl Iterator<Item = &str> {
        self.needed.iter().map(|reference| &*reference.name)
    }

    /// The names of the symbols that it takes from other libraries.
    pub fn imports(&self) -> impl Iterator<Item = &str> {
        self.imports.iter().map(|(name, _)| &**name)
    }

    /// Whether it has thread-local variables.
    pub fn has_thread_locals(&self) -> bool {
        self.segments.iter().any(|segment| segment.kind == libc::PT_TLS)
    }

    /// Where its static variables are, counted from the address at which it is loaded.
    pub fn writable(&self) -> impl Iterator<Item = Range<usize>> {
        let sealed = self.segments.iter().find(|segment| segment.kind == libc::PT_GNU_RELRO);
        let is_writable = |s: &&Segment| s.kind == libc::PT_LOAD && s.flags & libc::PF_W != 0;
        self.segments.iter().filter(is_writable).map(move |segment| {
            let sealed = sealed.filter(|sealed| sealed.address == segment.address);
            sealed.map_or(segment.address, Segment::end).min(segment.end())..segment.end()
        })
    }

    /// The symbols that lie within [`Self::writable`]. A stripped file has only those that it exports.
    pub fn variables(&self) -> &[(String, Range<usize>)] {
        &self.variables
    }

    /// A copy of the file that calls itself `own_path`, links to the paths that `path_of` gives for
    /// libraries' names, and calls the addresses that `address_of` gives for imported functions.
    ///
    /// The new names go in a segment that is added at the end, together with the longer table of
    /// segments. `None` if that is too far from the string table for a 32-bit offset.
    pub fn relinked<'a>(
        &self,
        own_path: &'a str,
        path_of: impl Fn(&str) -> Option<&'a str>,
        address_of: impl Fn(&str) -> Option<usize>,
    ) -> Option<Vec<u8>> {
        let mut file = self.bytes.clone();
        for (name, symbol) in &self.imports {
            if let Some(address) = address_of(name) {
                write(&mut file, symbol + 4, 1, LOCAL_FUNCTION)?;
                write(&mut file, symbol + 6, 2, SHN_ABS)?;
                write(&mut file, symbol + 8, 8, address)?;
            }
        }
        let offset = file.len().next_multiple_of(PAGE_BYTES);
        let address =
            self.segments.iter().map(Segment::end).max()?.checked_next_multiple_of(PAGE_BYTES)?;
        let table_bytes = (self.segments.len() + 1) * SEGMENT_BYTES;
        let renamed = self.needed.iter().filter_map(|r| Some((path_of(&r.name)?, r.at, r.width)));
        let mut names = Vec::new();
        for (path, at, width) in renamed.chain(self.own_name_at.map(|at| (own_path, at, 8))) {
            write(&mut file, at, width, address + table_bytes + names.len() - self.strings)?;
            names.extend(path.bytes().chain([0]));
        }
        write(&mut file, SEGMENT_TABLE_AT, 8, offset)?;
        write(&mut file, SEGMENT_COUNT_AT, 2, self.segments.len() + 1)?;
        file.resize(offset, 0);
        let added = |kind, bytes| Segment {
            kind,
            flags: libc::PF_R,
            offset,
            address,
            file_bytes: bytes,
            memory_bytes: bytes,
            alignment: PAGE_BYTES,
        };
        for &segment in &self.segments {
            let is_table = segment.kind == libc::PT_PHDR;
            (if is_table { added(libc::PT_PHDR, table_bytes) } else { segment }).encode(&mut file);
        }
        added(libc::PT_LOAD, table_bytes + names.len()).encode(&mut file);
        file.extend(names);
        Some(file)
    }
}

fn read_segments(file: &[u8]) -> Option<Vec<Segment>> {
    let table = file.get(read(file, SEGMENT_TABLE_AT, 8)?..)?;
    let segment = |index: usize| {
        let field = |at, width| read(table, index * SEGMENT_BYTES + at, width);
        let segment = Segment {
            kind: field(0, 4)? as u32,
            flags: field(4, 4)? as u32,
            offset: field(8, 8)?,
            address: field(16, 8)?,
            file_bytes: field(32, 8)?,
            memory_bytes: field(40, 8)?,
            alignment: field(48, 8)?,
        };
        (segment.offset.checked_add(segment.file_bytes)? <= file.len()).then_some(segment)
    };
    (0..read(file, SEGMENT_COUNT_AT, 2)?).map(segment).collect()
}

/// The names and addresses of the data in the file's fullest symbol table.
fn read_objects(file: &[u8]) -> Option<Vec<(String, Range<usize>)>> {
    let sections = file.get(read(file, SECTION_TABLE_AT, 8)?..)?;
    let field = |section: usize, at, width| read(sections, section * SECTION_BYTES + at, width);
    let contents = |section| file.get(field(section, 24, 8)?..)?.get(..field(section, 32, 8)?);
    let find =
        |kind| (0..read(file, SECTION_COUNT_AT, 2)?).find(|&it| field(it, 4, 4) == Some(kind));
    let table = find(SHT_SYMTAB).or_else(|| find(SHT_DYNSYM))?;
    let names = contents(field(table, 40, 4)?)?;
    let object = |symbol: &[u8]| {
        (read(symbol, 4, 1)? & 0xf == STT_OBJECT).then_some(())?;
        let name = CStr::from_bytes_until_nul(names.get(read(symbol, 0, 4)?..)?).ok()?;
        let start = read(symbol, 8, 8)?;
        Some((name.to_string_lossy().into_owned(), start..start.checked_add(read(symbol, 16, 8)?)?))
    };
    Some(contents(table)?.chunks(SYMBOL_BYTES).filter_map(object).collect())
}

/// The little-endian number of `width` bytes at `at`.
fn read(file: &[u8], at: usize, width: usize) -> Option<usize> {
    let mut number = [0; 8];
    number[..width].copy_from_slice(file.get(at..)?.get(..width)?);
    Some(usize::from_le_bytes(number))
}

/// Undoes [`read`], if `number` fits.
fn write(file: &mut [u8], at: usize, width: usize, number: usize) -> Option<()> {
    file.get_mut(at..)?.get_mut(..width)?.copy_from_slice(&number.to_le_bytes()[..width]);
    (read(file, at, width)? == number).then_some(())
}
