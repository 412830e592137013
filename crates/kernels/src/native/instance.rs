//! Loads a library many times in one process, each time with static variables of its own.
//!
//! The dynamic linker loads a file once, so each instance has its own files, in memory. They are
//! edited to link to each other by path (`journal/native-state.md`).
#![allow(unsafe_code)]

use std::collections::{BTreeMap, BTreeSet};
use std::error::Error;
use std::ffi::{c_int, c_void};
use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use libloading::os::unix::{Library, RTLD_LOCAL, RTLD_NOW};
use stencil_forensics::backtrace;
use stencil_model::{KernelError, Task};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::allocations::{self, Allocations};
use super::bundle::{self, Bundle, FORTRAN_RUNTIME};
use super::calls::{self, Entry, INTERFACE_VERSION};
use super::context::Environment;
use super::elf::Elf;
use super::generators::{FortranSeed, Generators, RandomSeed};
use super::linker::{self, locate, path};
use super::memory::{Reached, SNAPSHOT_BYTES_MAX, Snapshot};
use super::openmp::{self, Threads};
use super::plugins::{Links, Plugins};
use super::redirect::{self, OwnVariables};
use super::shim::Shim;
use super::statics::{self, Statics, is_on_heap};
use super::stops;
use super::turns::{Entered, Phase};
use super::units::{self, Units};
use super::{clashes, printing, reads, restorable};
use crate::Signature;
use crate::files::{self, Occasion};
use crate::float_modes::StartingModes;
use crate::platform::Platform;

fn is_random(function: &str) -> bool {
    function.starts_with("_gfortran_") && function.contains("rand")
}

/// The files from which instances are made.
pub struct Image {
    /// The one with the kernels is first.
    files: Vec<(String, Elf)>,
    /// What the user's own files take from others.
    imports: BTreeSet<String>,
    /// The other libraries that they link to, which all instances share.
    compared: Vec<String>,
    /// Whether a file that this process has loaded itself, as with `ctypes`, is used and not copied.
    uses_loaded_files: bool,
    /// The names that take [aliases](clashes).
    clashes: BTreeSet<String>,
    /// The hash of the file with the kernels.
    hash: u64,
    /// What constructors and `stencil_init` see, whichever launch needs the copy.
    environment: Environment,
}

impl Image {
    pub fn new(
        bundle: &Bundle,
        environment: Environment,
        uses_loaded_files: bool,
    ) -> Result<Self, KernelError> {
        print_by_line();
        let mut files = bundle.parse()?;
        let imports = bundle::imports(&files);
        let is_shipped = |name: &str| files.iter().any(|(shipped, _)| shipped == name);
        let runtime = files
            .iter()
            .flat_map(|(_, elf)| &elf.needed)
            .find(|name| name.starts_with(FORTRAN_RUNTIME) && !is_shipped(name));
        let runtime = runtime.and_then(|name| {
            let (_, path) = locate(name, 0)?;
            Some((name.to_owned(), Elf::parse(std::fs::read(path).ok()?)?))
        });
        files.extend(runtime);
        let hash = files.first().map_or(0, |(_, elf)| xxh3_64(&elf.bytes));
        let own = files.iter().filter(|(name, _)| !name.starts_with(FORTRAN_RUNTIME));
        let (clashes, compared) = (clashes::among(own.map(|it| &it.1)), bundle.compared.clone());
        Ok(Self { files, imports, compared, uses_loaded_files, clashes, hash, environment })
    }

    /// Whether its kernels can keep state that is not in static variables, where it would be seen.
    pub fn has_hidden_state(&self) -> bool {
        let is_hidden = |name: &String| {
            is_random(name)
                || bundle::is_about_files(name)
                || ["setenv", "putenv"].contains(&&**name)
        };
        self.imports.iter().any(is_hidden) || !self.compared.is_empty() || self.has_thread_locals()
    }

    /// Whether a call can change what neither an instance's memory nor its units show.
    fn reaches_unseen_state(&self) -> bool {
        let moves = |name: &str| name.contains("rand") || name.contains("lseek") || name == "read";
        self.links_to_installed() || self.user_imports().any(moves)
    }

    /// Whether putting an instance's [memory](super::memory) back is safe, and undoes a task.
    pub fn can_be_restored(&self) -> bool {
        self.keeps_its_blocks() && restorable::are_all(self.user_imports())
    }

    /// Whether its own code has only system calls whose refusal, on read-only memory, would be noted.
    pub fn shows_refusals(&self) -> bool {
        restorable::are_all(self.user_imports())
            && !self.user_imports().any(|it| it.starts_with("stat"))
    }

    fn user_imports(&self) -> impl Iterator<Item = &str> {
        self.user_files().flat_map(|(_, elf)| &elf.imports).map(String::as_str)
    }

    /// Whether it uses libraries that all instances share, besides those of its languages.
    pub fn links_to_installed(&self) -> bool {
        !self.compared.is_empty()
    }

    /// Whether its own files may open others.
    pub fn opens_files(&self) -> bool {
        self.imports.iter().any(|name| bundle::is_about_files(name))
    }

    /// Whether an instance has variables for each thread, and so must stay on the one that set it up.
    pub fn has_thread_locals(&self) -> bool {
        self.user_files().any(|(_, elf)| elf.thread_local_bytes > 0)
    }

    /// Fills in the files that were too large to ship, and returns whether there were any. An instance
    /// must be loaded.
    pub fn complete(bundle: &mut Bundle) -> Result<bool, KernelError> {
        let mut has_any = false;
        for (name, bytes) in bundle.files.iter_mut().filter(|it| it.1.is_empty()) {
            let (_, path) = locate(name, libc::RTLD_NOLOAD).unwrap_or_default();
            (*bytes, has_any) = (std::fs::read(path).map_err(|error| cannot_load(&error))?, true);
        }
        Ok(has_any)
    }

    /// This machine's side of the comparison with the driver's. An instance must be loaded.
    pub fn platform(&self) -> Platform {
        let path = |name| locate(name, libc::RTLD_NOLOAD).unwrap_or_default().1;
        let paths = self.compared.iter().map(|name| (name.clone(), path(name))).collect();
        Platform::of_library(&self.imports, &paths)
    }

    /// The user's own files, with their indexes. The Fortran run-time library is left out.
    fn user_files(&self) -> impl Iterator<Item = (usize, &Elf)> {
        let files = self.files.iter().enumerate();
        files.filter(|(_, (name, _))| !name.starts_with(FORTRAN_RUNTIME)).map(|(i, f)| (i, &f.1))
    }

    /// Code that numbers its threads might do only a part of its work with fewer than it asks for.
    fn numbers_threads(&self) -> bool {
        self.user_files().any(|(_, elf)| elf.numbers_threads)
    }

    fn starts_threads(&self) -> bool {
        self.imports.iter().any(|name| bundle::starts_threads(name))
    }

    /// Whether what an instance allocates can be known only to its own files, and so goes with them.
    fn keeps_its_blocks(&self) -> bool {
        self.compared.is_empty() && self.can_track_blocks()
    }

    fn can_track_blocks(&self) -> bool {
        !self.uses_loaded_files
            // The C++ library frees some of what such an operator allocates.
            && !self.files.iter().any(|(_, elf)| elf.defines_new)
            && !self.imports.iter().any(|name| allocations::may_take_blocks(name))
    }

    fn write_files(&self, voice: Voice) -> Result<Copies, Box<dyn Error>> {
        let create = |_| linker::new_file();
        let mut files: Vec<File> = self.files.iter().map(create).collect::<Result<_, _>>()?;
        let mut is_copied = vec![true; files.len()];
        for (index, elf) in self.user_files().filter(|_| self.uses_loaded_files) {
            if let Some(original) = mapped_file(&elf.bytes) {
                (files[index], is_copied[index]) = (original, false);
            }
        }
        let are_all_copied = !is_copied.contains(&false);
        let alias_of =
            |name: &str| clashes::alias(self.clashes.get(name).filter(|_| are_all_copied)?);
        let needs_shim = are_all_copied && self.imports.iter().any(|it| Shim::is_needed_for(it));
        let mut shim = needs_shim.then(Shim::load).transpose()?;
        let of_shim = shim.as_ref().map(Shim::addresses).unwrap_or_default();
        let is_tracked = self.can_track_blocks();
        let with_new = !self.imports.iter().any(|name| allocations::may_delete(name));
        let names = self.files.iter().map(|(name, _)| &**name);
        let paths: BTreeMap<&str, String> = names.zip(files.iter().map(path)).collect();
        for (((_, elf), mut file), _) in
            self.files.iter().zip(&files).zip(is_copied).filter(|it| it.1)
        {
            let own_path = path(file);
            let path_of = |name: &str| paths.get(name).map(String::as_str);
            let address_of = |name: &str| {
                redirect::address_of(name)
                    .or_else(|| openmp::address_of(name, self.numbers_threads()))
                    .or_else(|| reads::address_of(name))
                    .or_else(|| allocations::address_of(name, with_new).filter(|_| is_tracked))
                    .or_else(|| of_shim.get(name).copied())
                    .or_else(|| voice.address_of(name))
            };
            // In a plain program, its own `gamma` or `step` would come before the C library's.
            let is_own = |name: &str| {
                std::ptr::eq(elf, &self.files[0].1) && !allocations::is_of_allocator(name)
            };
            let relinked = elf.relinked(&own_path, path_of, address_of, is_own, alias_of);
            file.write_all(&relinked.ok_or("it has over 4 GiB of static variables")?)?;
        }
        if let Some(shim) = &mut shim {
            // The driver sends only the variables that the linked files ask for.
            let address_of = Box::new(move |name: &str| {
                redirect::address_of(name)
                    .filter(|_| !name.ends_with("env"))
                    .or_else(|| reads::address_of(name))
                    .or_else(|| of_shim.get(name).copied())
                    .or_else(|| voice.address_of(name))
            });
            let (clashes, uses_loaded_files) = (self.clashes.clone(), self.uses_loaded_files);
            let linked = self.files.iter().zip(&files).map(|(it, file)| (&*it.0, &it.1, file));
            shim.serve(Plugins::new(Links { address_of, clashes, uses_loaded_files }, linked));
        }
        Ok(Copies { files, shim })
    }

    /// OpenMP's idle threads would crash if its library went with the last instance.
    fn keep_openmp_loaded(&self) {
        let needed = self.files.iter().flat_map(|(_, elf)| &elf.needed);
        for name in needed.filter(|name| name.contains("omp")) {
            locate(name, libc::RTLD_NOLOAD | libc::RTLD_NODELETE);
        }
    }
}

/// One instance's copies of an image's files, and what they are linked to.
#[derive(Default)]
struct Copies {
    files: Vec<File>,
    shim: Option<Shim>,
}

impl Copies {
    fn plugins(&self) -> Option<&Plugins> {
        self.shim.as_ref()?.plugins()
    }
}

/// A kernel's function, as a distance from the address at which its library is loaded.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Function(usize);

/// Whether what an instance prints and writes reaches the user.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Voice {
    Heard,
    /// For tasks that [are muted](Task::is_muted). Only what it prints or logs is discarded.
    Quiet,
    Muted,
}

impl Voice {
    fn address_of(self, name: &str) -> Option<usize> {
        match self {
            Self::Heard => printing::address_of::<false>(name),
            Self::Quiet | Self::Muted => printing::address_of::<true>(name),
        }
    }
}

/// What would belong to the whole process if the library had one to itself.
struct ProcessState {
    /// Tells its open files from those of other instances.
    owner: u64,
    voice: Voice,
    modes: StartingModes,
    variables: OwnVariables,
    allocations: Allocations,
    /// Those that its constructors, `stencil_init` and set-up calls share. Every instance runs these in
    /// the same order, so each may go on from the last, as in a plain program.
    generators: Generators,
    /// Where they have left Fortran's generator, if the library uses that.
    fortran_seed: Option<(RandomSeed, FortranSeed)>,
}

impl ProcessState {
    fn new(voice: Voice) -> Self {
        static OWNERS: AtomicU64 = AtomicU64::new(1);
        let (modes, variables, allocations, generators) = Default::default();
        Self {
            owner: OWNERS.fetch_add(1, Relaxed),
            voice,
            modes,
            variables,
            allocations,
            generators,
            fortran_seed: None,
        }
    }

    /// Also returns whether `action` drew from a generator that it had not seeded.
    fn run<T>(
        &mut self,
        environment: Environment,
        is_set_up: bool,
        action: impl FnOnce() -> T,
    ) -> (T, bool) {
        let action = || files::thread::run_native(self.owner, self.voice == Voice::Muted, action);
        // Noting each block would slow the job's own tasks.
        let action = || self.allocations.during(is_set_up || self.voice == Voice::Muted, action);
        self.modes.isolated(|| redirect::with(environment, &mut self.variables, action))
    }

    /// Runs code that every instance runs once, and in the same order.
    fn prepare<T>(&mut self, environment: Environment, action: impl FnOnce() -> T) -> T {
        let mut generators = std::mem::take(&mut self.generators);
        self.fortran_seed.inspect(|(generator, seed)| generator.put(*seed));
        let (result, _) = self.run(environment, true, || generators.during(action));
        self.fortran_seed.iter_mut().for_each(|(generator, seed)| *seed = generator.get());
        self.generators = generators;
        result
    }

    /// Like [`Self::prepare`], but later code starts in the floating-point modes that `action` leaves.
    fn set_up<T>(&mut self, environment: Environment, action: impl FnOnce() -> T) -> T {
        let (result, modes) =
            self.prepare(environment, || (action(), StartingModes::of_this_thread()));
        self.modes = modes;
        result
    }
}

/// One loaded copy of an [`Image`]. It runs one task at a time.
pub struct Instance {
    /// `None` once it is unloaded.
    library: Option<Library>,
    /// The address at which the file with the kernels is loaded.
    base: usize,
    copies: Copies,
    /// Where its static variables are.
    segments: Vec<Range<usize>>,
    /// The static variables that have symbols, with their addresses.
    variables: Vec<(String, Range<usize>)>,
    /// Whether the library starts threads. It is then never unloaded, since they may still run its
    /// code.
    is_permanent: bool,
    /// Whether reloading may leak memory that no static variable points to. That is so if the
    /// library has thread-local variables, or the dynamic linker would not unload the previous
    /// copy.
    leaks_unseen: bool,
    /// Whether the pages of its blocks go back to the system when it is unloaded.
    discards_blocks: bool,
    reaches_unseen_state: bool,
    links_to_installed: bool,
    /// `None` unless it reads any.
    units: Option<Units>,
    threads: Threads,
    /// The dynamic linker's number for each file with thread-local variables, and their size.
    thread_locals: Vec<(usize, usize)>,
    image_hash: u64,
    /// Whether its last task or set-up call ended with a log open.
    pub has_open_log: bool,
    process: ProcessState,
}

impl Instance {
    /// Loads a copy, and runs its constructors and its `stencil_init`.
    pub fn load(image: &Image, voice: Voice) -> Result<Self, KernelError> {
        let files = image.write_files(voice).map_err(|error| cannot_load(&*error))?;
        Self::open(image, files, voice)
    }

    /// Unloads it and loads it again, which resets all of its variables.
    pub fn reload(mut self, image: &Image) -> Result<Self, KernelError> {
        if let Some(files) = self.unload() {
            return Self::open(image, files, self.process.voice);
        }
        let mut another = Self::load(image, self.process.voice)?;
        another.leaks_unseen = true;
        Ok(another)
    }

    fn open(image: &Image, copies: Copies, voice: Voice) -> Result<Self, KernelError> {
        let _turn = image.links_to_installed().then(|| Phase::SetUp.enter());
        let files = &copies.files;
        let (mut process, environment) = (ProcessState::new(voice), image.environment);
        // SAFETY: running the user's code, constructors included, is the purpose.
        let open = || unsafe { Library::open(Some(path(&files[0])), RTLD_NOW | RTLD_LOCAL) };
        let mut library = None;
        // Constructors find their files as the first copy's did, under another key than `stencil_init`.
        let set_up = files::thread::set_up(!image.hash, Occasion::Copy, || {
            library = Some(process.prepare(environment, open));
            Ok(true)
        });
        let library = library.expect("the call was made").map_err(|error| cannot_load(&error))?;
        image.keep_openmp_loaded();
        if image.user_imports().any(is_random) {
            // SAFETY: the symbol has this type, and is used only while the library is loaded.
            let generator = unsafe { library.get::<RandomSeed>(RandomSeed::SYMBOL) }.ok();
            process.fortran_seed = generator.map(|it| (*it, it.get()));
        }
        if !image.uses_loaded_files && (image.opens_files() || !image.compared.is_empty()) {
            stencil_paths::attach().map_err(|error| cannot_load(&error))?;
        }
        let base = |index: usize| Some(locate(&path(&files[index]), libc::RTLD_NOLOAD)?.0);
        let loaded = image.user_files().filter_map(|(index, elf)| Some((base(index)?, elf)));
        let (mut segments, mut variables) = (Vec::new(), Vec::new());
        for (base, elf) in loaded {
            let shifted = |range: &Range<usize>| base + range.start..base + range.end;
            segments.extend(elf.writable.iter().map(shifted));
            variables.extend(elf.variables.iter().map(|(name, at)| (name.clone(), shifted(at))));
        }
        let with_locals = image.user_files().filter(|(_, elf)| elf.thread_local_bytes > 0);
        let thread_locals = with_locals
            .filter_map(|(index, elf)| Some((module_id(&files[index])?, elf.thread_local_bytes)));
        let takes_inquiries = image.files.iter().any(|it| units::takes_inquiries(&it.0));
        // SAFETY: only addresses are taken, and they are used only while the files are loaded.
        let units = unsafe { Units::of(|name| Some(*library.get(name).ok()?), takes_inquiries) };
        let mut instance = Self {
            base: base(0).unwrap_or_default(),
            segments,
            variables,
            is_permanent: image.starts_threads(),
            leaks_unseen: image.has_thread_locals(),
            discards_blocks: voice == Voice::Muted && image.keeps_its_blocks(),
            reaches_unseen_state: image.reaches_unseen_state(),
            links_to_installed: image.links_to_installed(),
            units: units.filter(|_| image.user_imports().any(|name| name == "_gfortran_st_read")),
            threads: Threads::of(&library),
            thread_locals: thread_locals.collect(),
            library: Some(library),
            copies,
            image_hash: image.hash,
            has_open_log: false,
            process,
        };
        set_up?;
        instance.check_version()?;
        if let Some(init) = instance.own_symbol("stencil_init") {
            // SAFETY: `stencil.h` gives it this type.
            let init = unsafe { std::mem::transmute::<usize, unsafe extern "C" fn()>(init) };
            // SAFETY: it is the user's code.
            let call = || flushed(instance.threads.hold(|| unsafe { stops::catch(|| init()) }));
            let set_up = || instance.process.set_up(environment, call).map(|_| true);
            files::thread::set_up(image.hash, Occasion::Copy, set_up)
                .map_err(|why| format!("its library's `stencil_init` failed: {why}"))?;
        }
        Ok(instance)
    }

    fn check_version(&self) -> Result<(), KernelError> {
        let version = self.own_symbol("stencil_interface_version").ok_or(
            "its library has no interface version; include stencil.h, or link the Fortran module",
        )?;
        // SAFETY: `stencil.h` gives this symbol this type in every version of the interface.
        let built_for =
            unsafe { std::mem::transmute::<usize, extern "C" fn() -> c_int>(version) }();
        if (1..=INTERFACE_VERSION).contains(&built_for) {
            return Ok(());
        }
        Err(format!(
            "its library was built for interface version {built_for}, and this worker has version \
             {INTERFACE_VERSION}; rebuild it with this release's stencil.h"
        )
        .into())
    }

    /// The kernel called `name`, which is valid for every instance of the same image.
    pub fn find(&self, name: &str) -> Result<Function, KernelError> {
        let address = self.own_symbol(name).ok_or_else(|| {
            format!(
                "its library has no symbol `{name}`; check the spelling, and use extern \"C\" in \
                 C++, or bind(C) in Fortran, which makes the name lower case"
            )
        })?;
        Ok(Function(address - self.base))
    }

    /// Finds a symbol in the library itself. `dlsym` also searches its dependencies, and the C
    /// library has functions called `step` and `advance`.
    fn own_symbol(&self, name: &str) -> Option<usize> {
        [Some(name.into()), clashes::alias(name)].into_iter().flatten().find_map(|name| {
            // SAFETY: only the address is taken.
            let address =
                *unsafe { self.library.as_ref()?.get::<*const c_void>(&name[..]) }.ok()?;
            (backtrace::locate(address as usize)?.base == self.base).then_some(address as usize)
        })
    }

    /// Waits until no instance is in the other phase, if they may share an installed library.
    pub fn enter(&self, phase: Phase) -> Option<Entered> {
        self.links_to_installed.then(|| phase.enter())
    }

    /// Runs one task.
    pub fn run(
        &mut self,
        function: Function,
        signature: &Signature,
        environment: Environment,
        task: &mut Task<'_>,
    ) -> Result<(), KernelError> {
        let (entry, _turn) = (self.entry(function), self.enter(Phase::Task));
        let call = || flushed(self.threads.hold(|| calls::call(entry, signature, task)));
        let (outcome, drew_unseeded) = self.process.run(environment, false, call);
        self.has_open_log = outcome?;
        if drew_unseeded {
            return Err("it drew from `rand` or a relative without seeding it first, so the \
                numbers would depend on earlier tasks; seed it in every task, from the partition \
                and the iteration"
                .into());
        }
        Ok(())
    }

    /// Makes a [set-up call](super::setup).
    pub fn set_up(
        &mut self,
        function: Function,
        signature: &Signature,
        environment: Environment,
        task: &mut Task<'_>,
    ) -> Result<(), KernelError> {
        let entry = self.entry(function);
        let call = || flushed(self.threads.hold(|| calls::call(entry, signature, task)));
        self.process.set_up(environment, call).map(|it| self.has_open_log = it)
    }

    /// The key under which the job keeps the files of the last of the set-up calls with these hashes.
    pub fn set_up_key(&self, calls: &[u64]) -> u64 {
        calls.iter().fold(self.image_hash, |key, call| xxh3_64_with_seed(&call.to_le_bytes(), key))
    }

    fn entry(&self, function: Function) -> Entry {
        // SAFETY: the user named this symbol as a kernel, and the interface gives kernels this type.
        unsafe { std::mem::transmute::<usize, Entry>(self.base + function.0) }
    }

    /// Starts to watch its static variables. The watch must not outlive the instance.
    pub fn watch(&self) -> Statics {
        // SAFETY: they are mapped for as long as the instance is loaded.
        unsafe { Statics::new(&self.segments, &self.variables) }
    }

    /// Its variables, with this thread's, and what they lead to.
    fn memory(&self, task: &Task<'_>) -> (Vec<Range<usize>>, Reached) {
        let variables = self.segments_with_thread_locals();
        // SAFETY: the variables are mapped for as long as the instance is loaded.
        let reached =
            unsafe { Reached::from(&variables, &self.process.allocations, task, |_| true) };
        (variables, reached)
    }

    /// A hash of each part of that memory.
    pub fn hash_memory(&self, task: &Task<'_>) -> Vec<u64> {
        let (variables, reached) = self.memory(task);
        // SAFETY: it was mapped a moment ago, and the instance is not running.
        unsafe { statics::hashes(&[variables, reached.blocks].concat()) }
    }

    /// Whether it holds something whose changes those hashes may miss.
    pub fn may_hide_changes(&self, task: &Task<'_>) -> bool {
        self.has_allocated() && (self.reaches_unseen_state || self.memory(task).1.has_foreign)
    }

    /// The number and the position of each Fortran unit that it has opened, if it reads any.
    pub fn units(&self) -> Vec<(c_int, i64)> {
        self.units.as_ref().map(Units::positions).unwrap_or_default()
    }

    /// Whether it holds too many blocks for a snapshot.
    pub fn is_large(&self) -> bool {
        self.process.allocations.bytes() > SNAPSHOT_BYTES_MAX
    }

    /// A copy of its memory, if one can be made. It must not outlive the instance or the thread.
    pub fn snapshot(&self, task: &Task<'_>) -> Option<Snapshot> {
        // A unit would go on from where the last task left it.
        if !self.units().is_empty() {
            return None;
        }
        // SAFETY: the variables are mapped for as long as the instance is loaded and the thread lives.
        unsafe {
            Snapshot::new(&self.segments_with_thread_locals(), &self.process.allocations, task)
        }
    }

    fn segments_with_thread_locals(&self) -> Vec<Range<usize>> {
        unsafe extern "C" {
            fn __tls_get_addr(module_and_offset: &[usize; 2]) -> usize;
        }
        let own = self.thread_locals.iter().map(|&(module, bytes)| {
            // SAFETY: the module is loaded. This is how its own code finds these variables.
            let start = unsafe { __tls_get_addr(&[module, 0]) };
            start..start + bytes
        });
        let plugins = self.copies.plugins().into_iter().flat_map(Plugins::segments);
        self.segments.iter().cloned().chain(own).chain(plugins).collect()
    }

    /// Whether a variable seems to point to something that it has allocated.
    pub fn has_allocated(&self) -> bool {
        // SAFETY: the variables are mapped for as long as the instance is loaded.
        unsafe { statics::any_word(&self.segments_with_thread_locals(), is_on_heap) }
    }

    /// Whether reloading it may leak memory.
    pub fn may_leak(&self) -> bool {
        self.is_permanent || self.leaks_unseen || self.has_allocated()
    }

    /// Returns the files, unless the dynamic linker still knows a library by one of their paths.
    /// Those must stay open for good, so that no later file is mistaken for one of them.
    fn unload(&mut self) -> Option<Copies> {
        let (library, copies) = (self.library.take()?, std::mem::take(&mut self.copies));
        let starts_threads =
            self.is_permanent || copies.plugins().is_some_and(Plugins::start_threads);
        let have_plugins_gone = if starts_threads {
            std::mem::forget(library);
            false
        } else {
            let close = || {
                drop(library);
                // SAFETY: the other files have just been closed.
                copies.plugins().is_none_or(|it| unsafe { it.unload() })
            };
            self.process.modes.isolated(|| match self.process.voice {
                Voice::Heard => close(),
                Voice::Quiet | Voice::Muted => {
                    files::thread::run_native(self.process.owner, true, close)
                }
            })
        };
        let is_loaded =
            !have_plugins_gone || copies.files.iter().any(|file| linker::is_loaded(&path(file)));
        // SAFETY: blocks are discarded only if no code but its own files knows of them.
        unsafe { self.process.allocations.close(self.discards_blocks && !is_loaded) };
        if is_loaded {
            std::mem::forget(copies);
            return None;
        }
        Some(copies)
    }
}

impl Drop for Instance {
    fn drop(&mut self) {
        self.unload();
    }
}

/// Writes out the logs that code has left open. Its process may be killed at any time, and a task
/// that a checkpoint holds is never run again. Code that has failed may still hold a file's lock.
/// Returns whether there are any.
fn flushed<E>(outcome: Result<(), E>) -> Result<bool, E> {
    outcome.map(|()| stencil_paths::report_open_files() > 0)
}

/// A file with these contents that this process has mapped.
fn mapped_file(contents: &[u8]) -> Option<File> {
    let maps = std::fs::read_to_string("/proc/self/maps").ok()?;
    let mut paths = maps.lines().filter_map(|line| line.get(line.find('/')?..));
    let is_as_long =
        |path| std::fs::metadata(path).is_ok_and(|it| it.len() == contents.len() as u64);
    let is_same = |path| is_as_long(path) && std::fs::read(path).is_ok_and(|it| it == contents);
    File::open(paths.find(|&path| is_same(path))?).ok()
}

fn cannot_load(error: &dyn Error) -> KernelError {
    format!("its library cannot be loaded on this machine: {}", error.source().unwrap_or(error))
        .into()
}

/// The number by which the dynamic linker knows the thread-local variables of a loaded file.
fn module_id(file: &File) -> Option<usize> {
    let (handle, mut id) = (linker::handle(Some(&path(file)))?, 0_usize);
    // SAFETY: the file is loaded, and the answer to that request is a `size_t`.
    unsafe { libc::dlinfo(handle as _, libc::RTLD_DI_TLS_MODID, (&raw mut id).cast()) };
    (id > 0).then_some(id)
}

/// Makes C print each line at once. A worker's output is a pipe, which C would otherwise buffer.
fn print_by_line() {
    unsafe extern "C" {
        static stdout: *mut libc::FILE;
    }
    // SAFETY: the C library's own stream, which keeps its own buffer.
    unsafe { libc::setvbuf(stdout, std::ptr::null_mut(), libc::_IOLBF, 0) };
}
