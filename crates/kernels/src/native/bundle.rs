//! What the driver ships for a library of kernels.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use stencil_model::KernelError;

use super::elf::Elf;
use super::level::{self, instruction_levels};
use crate::platform::Platform;

/// Fortran's run-time library holds the open units and the random generator. Each instance gets a
/// copy of the machine's own, so that two cores can both read a namelist from unit 10.
pub(super) const FORTRAN_RUNTIME: &str = "libgfortran";

/// A library, the user's other libraries that it links to, and what it needs of a machine.
#[derive(Serialize, Deserialize)]
pub struct Bundle {
    /// Each file under the name by which the others link to it. The one with the kernels is first.
    /// Its builds for wider instruction levels follow it. Each is named after the level that it needs.
    /// An empty one was too large to ship, and stands for each machine's own file.
    pub(super) files: Vec<(String, Vec<u8>)>,
    /// The names of the libraries that are compared with each machine's own, and not shipped.
    pub(super) compared: Vec<String>,
    /// The driver's, unless the user has turned the comparison off.
    pub(super) platform: Option<Platform>,
}

impl Bundle {
    /// Packs `files`. `compared` gives the paths of the other libraries whose version matters.
    pub fn new(
        files: Vec<(String, Vec<u8>)>,
        compared: BTreeMap<String, PathBuf>,
        compares_machines: bool,
    ) -> Result<Self, KernelError> {
        let mut bundle =
            Self { files, compared: compared.keys().cloned().collect(), platform: None };
        let imports = imports(&bundle.parse()?);
        bundle.platform = compares_machines.then(|| Platform::of_library(&imports, &compared));
        Ok(bundle)
    }

    /// The code to ship.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a bundle always encodes")
    }

    /// What the results of the bundle in `code` depend on in the processor and the C library.
    pub fn facts_of(code: &[u8]) -> BTreeMap<String, String> {
        let Ok(Self { platform: Some(platform), .. }) = Self::decode(code) else {
            return BTreeMap::new();
        };
        platform.of_processor().map(|(name, value)| (name, format!("{value:x}"))).collect()
    }

    /// Keeps only the widest build of the kernels that this machine runs.
    pub(super) fn for_this_machine(mut self) -> Self {
        let runnable = instruction_levels();
        let wider = self.files[1..].iter().take_while(|(name, _)| is_level(name)).count();
        let best = self.files.drain(1..=wider).rfind(|(name, _)| runnable.contains(&&**name));
        if let Some((_, build)) = best.filter(|it| !it.1.is_empty()) {
            self.files[0].1 = build;
        }
        self
    }

    /// Whether any of the files asks for environment variables.
    pub fn reads_environment(&self) -> bool {
        let reads = |name: &String| name.contains("getenv") || name.contains("get_environment");
        self.parse().is_ok_and(|files| imports(&files).iter().any(reads))
    }

    /// Whether it may open files, and so depends on the working directory.
    pub fn opens_files(&self) -> bool {
        let opens = |name: &String| is_about_files(name);
        !self.compared.is_empty()
            || self.parse().is_ok_and(|files| imports(&files).iter().any(opens))
    }

    pub(super) fn decode(code: &[u8]) -> Result<Self, KernelError> {
        let bundle = postcard::from_bytes(code)
            .ok()
            .filter(|bundle: &Self| bundle.files.first().is_some_and(|it| !it.1.is_empty()));
        bundle.ok_or_else(|| "its library was shipped by another release of Stencil".into())
    }

    pub(super) fn parse(&self) -> Result<Vec<(String, Elf)>, KernelError> {
        let parse = |(name, bytes): &(String, Vec<u8>)| match Elf::parse(bytes.clone()) {
            Some(elf) => Ok((name.clone(), elf)),
            None => Err(format!("{name} is damaged, or is not a 64-bit shared library").into()),
        };
        self.files.iter().filter(|it| !it.1.is_empty()).map(parse).collect()
    }
}

fn is_level(name: &str) -> bool {
    level::NAMES.contains(&name)
}

pub(super) fn starts_threads(function: &str) -> bool {
    function == "pthread_create" || function.contains("_M_start_thread")
}

/// Whether a function of this name may take the path of a file. It errs towards yes.
pub(super) fn is_about_files(function: &str) -> bool {
    const PARTS: &[&str] = &[
        "open",
        "fstream",
        "filebuf",
        "filesystem",
        "inquire",
        "access",
        "getcwd",
        "realpath",
        "glob",
        "scandir",
        "link",
        "rename",
        "mkdir",
        "rmdir",
        "chdir",
        "chmod",
        "mkdtemp",
        "mkstemp",
        "mkostemp",
    ];
    const NAMES: &[&str] = &[
        "creat",
        "remove",
        "truncate",
        "ftw",
        "nftw",
        "statx",
        "fstatat",
        "wordexp",
        "system",
        "fork",
        "vfork",
        "posix_spawn",
        "posix_spawnp",
        "syscall",
        "_gfortran_system_sub",
        "_gfortran_system",
    ];
    const FORTRAN: [&str; 3] = ["execute_command_line", "stat_i", "lstat_i"];
    let is_fortrans = |name: &str| FORTRAN.iter().any(|start| name.starts_with(start));
    PARTS.iter().any(|part| function.contains(part))
        || function.trim_end_matches("64").ends_with("stat")
        || NAMES.contains(&function.trim_end_matches("64"))
        || function.strip_prefix("_gfortran_").is_some_and(is_fortrans)
        // Fortran opens the file `fort.N` by itself.
        || matches!(function, "_gfortran_st_read" | "_gfortran_st_close")
}

/// The symbols that any of `files` takes from another library.
pub(super) fn imports(files: &[(String, Elf)]) -> BTreeSet<String> {
    files.iter().flat_map(|(_, elf)| elf.imports.clone()).collect()
}
