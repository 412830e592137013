//! Finds a library's file as the dynamic linker would, and tells the user's own from installed ones.

use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use regex::bytes::Regex;

use super::elf::Elf;

/// The driver decides what to ship by the same list.
const INSTALLED: &str = include_str!("../../../../python/stencil/_libraries/installed.txt");

/// The folders that are searched for the libraries that one file asks for.
#[derive(Clone, Default)]
pub struct Search {
    /// Its `DT_RPATH`, and those of the files that have loaded it.
    inherited: Vec<PathBuf>,
    /// Its `DT_RUNPATH`, which overrides those.
    own: Option<Vec<PathBuf>>,
    /// Its own folder, if it was not shipped.
    origin: Option<String>,
}

impl Search {
    /// That of a file in the folder `origin`, which this one loads.
    pub fn of(&self, elf: &Elf, origin: Option<&Path>) -> Self {
        let new = Self { origin: origin.and_then(Path::to_str).map(Into::into), ..Self::default() };
        let folders = |list: &String| Vec::from_iter(std::env::split_paths(&new.expand(list)));
        let rpath = elf.rpath.iter().filter(|_| elf.runpath.is_none()).flat_map(folders);
        let inherited = rpath.chain(self.inherited.iter().cloned()).collect();
        Self { inherited, own: elf.runpath.as_ref().map(folders), ..new }
    }

    /// Puts the file's own folder in the place of `$ORIGIN`.
    pub fn expand(&self, text: &str) -> String {
        let origin = self.origin.as_deref().unwrap_or("$ORIGIN");
        text.replace("${ORIGIN}", origin).replace("$ORIGIN", origin)
    }

    pub fn find(&self, name: &str) -> Option<PathBuf> {
        let found = if name.contains('/') { Some(name.into()) } else { self.look_for(name) };
        std::path::absolute(found?).ok()
    }

    fn look_for(&self, name: &str) -> Option<PathBuf> {
        let first = self.inherited.iter().filter(|_| self.own.is_none()).cloned();
        let variable = std::env::var_os("LD_LIBRARY_PATH").filter(|it| !it.is_empty());
        let folders = first
            .chain(variable.iter().flat_map(std::env::split_paths))
            .chain(self.own.iter().flatten().cloned());
        folders.map(|it| it.join(name)).find(|it| it.is_file()).or_else(|| in_cache(name))
    }
}

/// The linker's cache holds each path as a C string.
fn in_cache(name: &str) -> Option<PathBuf> {
    static PATHS: LazyLock<Vec<PathBuf>> = LazyLock::new(|| {
        let cache = std::fs::read("/etc/ld.so.cache").unwrap_or_default();
        let strings = cache.split(|&byte| byte == 0).flat_map(str::from_utf8);
        strings.filter(|it| it.starts_with('/')).map(PathBuf::from).collect()
    });
    PATHS.iter().find(|path| path.ends_with(name)).cloned()
}

fn pattern(key: &str) -> Regex {
    let pattern = INSTALLED.lines().find_map(|line| line.strip_prefix(key)?.strip_prefix(" = "));
    Regex::new(&format!("(?-u)^(?:{})", pattern.expect("the list has it"))).expect("it is valid")
}

pub fn is_of_system(path: &Path) -> bool {
    static FOLDERS: LazyLock<Regex> = LazyLock::new(|| pattern("system"));
    path.canonicalize().is_ok_and(|it| FOLDERS.is_match(it.as_os_str().as_encoded_bytes()))
}

/// Whether the library at `path` is a language's, a vendor's or the system's, and so is not copied.
pub fn is_installed(path: &Path) -> bool {
    static NAMES: LazyLock<[Regex; 2]> = LazyLock::new(|| ["runtimes", "vendors"].map(pattern));
    let name = path.file_name().unwrap_or_default().as_encoded_bytes();
    NAMES.iter().any(|pattern| pattern.is_match(name)) || is_of_system(path)
}
