//! Reads what the dynamic linker reads of a 64-bit shared library, and redirects its links.

use std::ops::Range;

use object::elf::{self, ProgramHeader64};
use object::read::elf::{Dyn, ElfFile64, ElfSymbol64, ProgramHeader};
use object::{
    LittleEndian as LE, Object, ObjectSection, ObjectSymbol, Pod, SymbolKind, U16, U32, U64,
    bytes_of,
};

use super::openmp;

/// The largest page size of any supported system.
const PAGE_BYTES: usize = 64 << 10;

/// A shared library's file, and what Stencil needs to know of it.
pub struct Elf {
    /// The file, as it was given.
    pub bytes: Vec<u8>,
    /// The names of the libraries that it links to.
    pub needed: Vec<String>,
    /// Its own name for itself.
    pub soname: Option<String>,
    /// The folders in which it looks for libraries, before those of `LD_LIBRARY_PATH`.
    pub rpath: Option<String>,
    /// The same, after those.
    pub runpath: Option<String>,
    /// The names of the symbols that it takes from other libraries.
    pub imports: Vec<String>,
    /// The names of the symbols that it gives to others, if those can take [an alias](super::clashes).
    pub exports: Vec<String>,
    /// Whether it has an `operator new` of its own.
    pub defines_new: bool,
    /// Whether its code may ask OpenMP for the number of its thread.
    pub numbers_threads: bool,
    /// The size of the variables that each thread has to itself.
    pub thread_local_bytes: usize,
    /// Where its static variables are, counted from the address at which it is loaded.
    pub writable: Vec<Range<usize>>,
    /// The symbols that lie within `writable`. A stripped file has only those that it exports.
    pub variables: Vec<(String, Range<usize>)>,
}

impl Elf {
    /// `None` if the file is damaged, or is not a 64-bit shared library.
    pub fn parse(bytes: Vec<u8>) -> Option<Self> {
        let file = ElfFile64::<LE>::parse(&*bytes).ok()?;
        let (links, segments) = (file.elf_dynamic_table().ok()?, file.elf_program_headers());
        let needed = links.iter().filter(|entry| entry.tag == elf::DT_NEEDED);
        let needed =
            needed.map(|entry| Some(str::from_utf8(links.string(entry).ok()?).ok()?.into()));
        let needed = needed.collect::<Option<_>>()?;
        let [soname, rpath, runpath] =
            [elf::DT_SONAME, elf::DT_RPATH, elf::DT_RUNPATH].map(|tag| {
                let entry = links.iter().find(|entry| entry.tag == tag)?;
                Some(str::from_utf8(links.string(entry).ok()?).ok()?.to_owned())
            });
        let imports = file.dynamic_symbols().filter(|symbol| symbol.is_undefined());
        let imports: Vec<_> =
            imports.filter_map(|symbol| Some(symbol.name().ok()?.into())).collect();
        let mut defined = file.dynamic_symbols().filter(|symbol| !symbol.is_undefined());
        let defines_new = defined.any(|symbol| matches!(symbol.name(), Ok("_Znwm" | "_Znam")));
        let has_gnu_hash = links.iter().any(|entry| entry.tag == elf::DT_GNU_HASH);
        let exports = unversioned(&file).filter(|symbol| {
            has_gnu_hash
                && symbol.is_definition()
                && symbol.elf_symbol().st_bind() == elf::STB_GLOBAL
        });
        let exports = exports.filter_map(|symbol| Some(symbol.name().ok()?.into())).collect();
        let is_marked = file.dynamic_symbols().any(|symbol| symbol.name() == Ok(openmp::MARK));
        let numbers_threads = openmp::numbers_threads(&imports, is_marked);

        let of_kind = |kind| segments.iter().filter(move |segment| segment.p_type(LE) == kind);
        of_kind(elf::PT_DYNAMIC).next().filter(|_| !links.is_empty())?;
        // The dynamic linker makes this start of a writable segment read-only once it has filled it.
        let sealed = of_kind(elf::PT_GNU_RELRO).map(addresses).next().unwrap_or_default();
        // The table that follows it changes as functions are first called, if they are bound lazily.
        let lazy = file.section_by_name(".got.plt").map(|it| (it.address() as usize, it.size()));
        let lazy = lazy.filter(|it| it.0 <= sealed.end && !sealed.is_empty());
        let sealed =
            sealed.start..lazy.map_or(0, |it| it.0.saturating_add(it.1 as usize)).max(sealed.end);
        let writable = of_kind(elf::PT_LOAD).filter(|it| it.p_flags(LE).contains(elf::PF_W));
        let unsealed = |all: Range<usize>| match all.start == sealed.start {
            true => sealed.end.min(all.end)..all.end,
            false => all,
        };
        let writable: Vec<_> = writable.map(addresses).map(unsealed).collect();

        let symbols =
            if file.symbol_table().is_some() { file.symbols() } else { file.dynamic_symbols() };
        let variables = symbols.filter(|it| it.kind() == SymbolKind::Data).filter_map(|symbol| {
            let at =
                symbol.address() as usize..symbol.address().checked_add(symbol.size())? as usize;
            let is_writable = writable.iter().any(|it| it.start <= at.start && at.end <= it.end);
            is_writable.then_some((symbol.name().ok()?.to_owned(), at))
        });
        let variables = variables.collect();
        let thread_local_bytes = of_kind(elf::PT_TLS).next().map_or(0, |it| addresses(it).len());
        Some(Self {
            bytes,
            needed,
            soname,
            rpath,
            runpath,
            imports,
            exports,
            defines_new,
            numbers_threads,
            thread_local_bytes,
            writable,
            variables,
        })
    }

    /// A copy of the file that calls itself `own_path`, links to the paths that `path_of` gives for
    /// libraries' names, and calls the addresses that `address_of` gives for imported functions.
    /// No other library can replace those of its functions for which `is_own` holds. Symbols take
    /// the names that `alias_of` gives.
    ///
    /// The new names go in a segment that is added at the end, together with the longer table of
    /// segments. `None` if that is too far from the string table for a 32-bit offset.
    pub fn relinked<'a>(
        &self,
        own_path: &'a str,
        path_of: impl Fn(&str) -> Option<&'a str>,
        address_of: impl Fn(&str) -> Option<usize>,
        is_own: impl Fn(&str) -> bool,
        alias_of: impl Fn(&str) -> Option<Vec<u8>>,
    ) -> Option<Vec<u8>> {
        let file = ElfFile64::<LE>::parse(&*self.bytes).ok()?;
        let mut copy = Edited { original: &self.bytes, bytes: self.bytes.clone() };
        let aliased = unversioned(&file).filter_map(|it| Some((it, alias_of(it.name().ok()?)?)));
        let aliased = Vec::from_iter(aliased);
        let is_aliased = |index| aliased.iter().any(|(symbol, _)| symbol.index() == index);
        for symbol in file.dynamic_symbols().filter(|it| !is_aliased(it.index())) {
            let new = copy.of(symbol.elf_symbol())?;
            let is_import = symbol.is_undefined() && new.st_type() != elf::STT_TLS;
            if is_import && let Some(address) = address_of(symbol.name().ok()?) {
                new.set_st_info(elf::STB_LOCAL, elf::STT_FUNC);
                // Lazy binding looks only at this.
                new.st_other = elf::STV_HIDDEN.into();
                (new.st_shndx, new.st_value) =
                    (U16::new(LE, elf::SHN_ABS), U64::new(LE, address as u64));
            } else if new.st_bind() == elf::STB_GNU_UNIQUE {
                // GCC marks C++'s inline variables, and the statics of templates, as unique. A process
                // keeps one of each such name, so all copies would share it. Clang makes them weak.
                new.set_st_info(elf::STB_WEAK, new.st_type());
            } else if symbol.is_definition()
                && (new.st_bind(), new.st_type()) == (elf::STB_GLOBAL, elf::STT_FUNC)
                && is_own(symbol.name().ok()?)
            {
                new.st_other = elf::STV_PROTECTED.into();
            }
        }

        let (links, segments) = (file.elf_dynamic_table().ok()?, file.elf_program_headers());
        let offset = self.bytes.len().next_multiple_of(PAGE_BYTES);
        let address = segments
            .iter()
            .map(|it| addresses(it).end)
            .max()?
            .checked_next_multiple_of(PAGE_BYTES)?;
        let table_bytes = (segments.len() + 1) * size_of::<ProgramHeader64<LE>>();
        let strings = links.iter().find(|entry| entry.tag == elf::DT_STRTAB)?.val as usize;
        let mut names = Vec::<u8>::new();
        // Adds a name, and returns its offset from the string table.
        let mut add = |name: &[u8]| {
            let at = (address + table_bytes + names.len()).checked_sub(strings)?;
            names.extend(name.iter().chain(&[0]));
            u32::try_from(at).ok()
        };
        for (symbol, alias) in &aliased {
            copy.of(symbol.elf_symbol())?.st_name.set(LE, add(alias)?);
        }
        let renamed = |at: u32| path_of(str::from_utf8(links.strings().get(at).ok()?).ok()?);
        for entry in links.dynamics() {
            let name = match entry.d_tag(LE) {
                elf::DT_SONAME => Some(own_path),
                elf::DT_NEEDED => renamed(entry.val32(LE)?),
                _ => None,
            };
            if let Some(name) = name {
                copy.of(entry)?.d_val.set(LE, add(name.as_bytes())?.into());
            }
        }
        // The table of required symbol versions names the libraries once more.
        let versions = file.elf_section_table().gnu_verneed(LE, file.data()).ok()?;
        for (entry, _) in versions.into_iter().flat_map(|(table, _)| table).flatten() {
            if let Some(name) = renamed(entry.vn_file.get(LE)) {
                copy.of(entry)?.vn_file.set(LE, add(name.as_bytes())?);
            }
        }
        // gdb rejects a file whose table names a string outside the section of strings. The dynamic
        // linker reads no section headers, so that table can be hidden from gdb alone.
        for section in file.elf_section_table().iter() {
            if [elf::SHT_GNU_VERNEED, elf::SHT_GNU_VERSYM].contains(&section.sh_type.get(LE)) {
                copy.of(section)?.sh_type.set(LE, elf::SHT_PROGBITS);
            }
        }

        let header = copy.of(file.elf_header())?;
        header.e_phoff.set(LE, offset as u64);
        header.e_phnum.set(LE, segments.len() as u16 + 1);
        let added = |kind, len| read_only_segment(kind, offset, address, len);
        let moved = |it: &ProgramHeader64<LE>| match it.p_type(LE) {
            elf::PT_PHDR => added(elf::PT_PHDR, table_bytes),
            _ => *it,
        };
        copy.bytes.resize(offset, 0);
        for segment in
            segments.iter().map(moved).chain([added(elf::PT_LOAD, table_bytes + names.len())])
        {
            copy.bytes.extend(bytes_of(&segment));
        }
        copy.bytes.extend(names);
        Some(copy.bytes)
    }
}

/// A copy of a file, whose records are found by those of the original.
struct Edited<'a> {
    original: &'a [u8],
    bytes: Vec<u8>,
}

impl Edited<'_> {
    fn of<T: Pod>(&mut self, record: &T) -> Option<&mut T> {
        let at = bytes_of(record).as_ptr().addr() - self.original.as_ptr().addr();
        Some(object::from_bytes_mut(&mut self.bytes[at..]).ok()?.0)
    }
}

/// The dynamic symbols that have no version. An import with one was linked to a system's library.
fn unversioned<'a, 'b>(
    file: &'b ElfFile64<'a, LE>,
) -> impl Iterator<Item = ElfSymbol64<'a, 'b, LE>> {
    let table = file.elf_section_table().gnu_versym(LE, file.data()).ok().flatten();
    let versions = table.map_or(&[][..], |it| it.0);
    file.dynamic_symbols()
        .filter(|it| versions.get(it.index().0).is_none_or(|it| matches!(bytes_of(it), [0 | 1, 0])))
}

fn addresses(segment: &ProgramHeader64<LE>) -> Range<usize> {
    let start = segment.p_vaddr(LE) as usize;
    start..start.saturating_add(segment.p_memsz(LE) as usize)
}

fn read_only_segment(
    kind: elf::ProgramType,
    offset: usize,
    address: usize,
    len: usize,
) -> ProgramHeader64<LE> {
    let [p_offset, p_vaddr, p_paddr, p_filesz, p_memsz, p_align] =
        [offset, address, address, len, len, PAGE_BYTES].map(|number| U64::new(LE, number as u64));
    let (p_type, p_flags) = (U32::new(LE, kind), U32::new(LE, elf::PF_R));
    ProgramHeader64 { p_type, p_flags, p_offset, p_vaddr, p_paddr, p_filesz, p_memsz, p_align }
}
