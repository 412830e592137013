//! Gives an instance its own copy of each of the user's libraries that it loads with `dlopen`.
//!
//! One that is loaded with `RTLD_GLOBAL` offers its symbols to the whole process, so it can have only
//! one copy. Tasks then [take turns](super::turns).

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{CString, c_char, c_int};
use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::elf::Elf;
use super::search::{self, Search};
use super::{bundle, clashes, linker, turns};

/// Each copy holds a descriptor. Any more plugins are shared.
const COPIES_MAX: usize = 128;

/// What tells one library's file from another.
#[derive(PartialEq)]
enum Identity {
    /// The hash of a file that the instance was made from.
    Linked(u64),
    /// The device, the inode, the length and the time of a plugin's original.
    Plugin(u64, u64, u64, Option<std::time::SystemTime>),
}

/// One of an instance's files.
struct Known {
    /// The name by which it was first asked for, and its own name for itself.
    names: Vec<String>,
    identity: Identity,
    path: String,
    search: Search,
    /// The names or the paths of the files that it links to.
    needed: Vec<String>,
    /// The names that it exports under [aliases](clashes).
    aliased: Vec<String>,
    /// Whether it has been asked for with `RTLD_GLOBAL`, so that later plugins may use its symbols.
    is_global: bool,
    plugin: Option<Plugin>,
}

impl Known {
    /// The address at which it is loaded.
    fn base(&self) -> Option<usize> {
        Some(linker::locate(&self.path, libc::RTLD_NOLOAD)?.0)
    }
}

struct Plugin {
    _file: File,
    original: String,
    /// Where its static variables are, counted from the address at which it is loaded.
    writable: Vec<Range<usize>>,
    starts_threads: bool,
    /// How often `dlopen` has been asked for it.
    requests: u64,
}

/// Gives the replacement for an imported symbol.
type AddressOf = dyn Fn(&str) -> Option<usize> + Send + Sync;

/// How a plugin's copy is linked.
pub struct Links {
    pub address_of: Box<AddressOf>,
    /// The names that have [aliases](clashes) in the instance's other files.
    pub clashes: BTreeSet<String>,
    /// Whether a file that this process has loaded itself is used and not copied.
    pub uses_loaded_files: bool,
}

impl Links {
    fn aliased_in(&self, elf: &Elf) -> Vec<String> {
        elf.exports.iter().filter(|it| self.clashes.contains(*it)).cloned().collect()
    }
}

/// The names whose aliases a plugin can find. Those of a file that no plugin links to are out of its reach.
fn aliased_for_plugins(known: &[Known]) -> BTreeSet<String> {
    let is_plugin = |it: &&Known| matches!(it.identity, Identity::Plugin(..));
    let (mut unread, mut others): (Vec<_>, Vec<_>) = known.iter().partition(is_plugin);
    let mut names = BTreeSet::new();
    while let Some(Known { needed, aliased, .. }) = unread.pop() {
        names.extend(aliased.iter().cloned());
        let is_needed =
            |it: &mut &Known| it.names.iter().chain([&it.path]).any(|name| needed.contains(name));
        unread.extend(others.extract_if(.., is_needed));
    }
    names
}

/// The files of one instance.
pub struct Plugins {
    links: Links,
    /// Each comes before those that it has loaded.
    known: Mutex<Vec<Known>>,
    /// The strings that the linker or the instance's code has been given.
    offered: Mutex<BTreeSet<CString>>,
}

impl Plugins {
    /// `linked` has the name, the contents and the copy of each file that the instance is made from.
    pub fn new<'a>(
        links: Links,
        linked: impl Iterator<Item = (&'a str, &'a Elf, &'a File)>,
    ) -> Self {
        let mut known = Vec::<Known>::new();
        for (name, elf, file) in linked {
            let loader = known.first().map(|it| it.search.clone()).unwrap_or_default();
            known.push(Known {
                names: vec![name.into()],
                identity: Identity::Linked(xxh3_64(&elf.bytes)),
                path: linker::path(file),
                search: loader.of(elf, None),
                needed: elf.needed.clone(),
                aliased: links.aliased_in(elf),
                is_global: false,
                plugin: None,
            });
        }
        Self { links, known: known.into(), offered: Mutex::default() }
    }

    /// The path to load when the file that is loaded at `caller` asks for `name`, unless that is
    /// loaded as it is.
    pub fn substitute(
        &self,
        name: &str,
        flags: c_int,
        caller: Option<usize>,
    ) -> Option<*const c_char> {
        let mut known = self.known.lock();
        let is_caller = |it: &&Known| it.base().is_some_and(|base| Some(base) == caller);
        let search = known.iter().find(is_caller).unwrap_or(&known[0]).search.clone();
        let (count, may_copy) = (known.len(), flags & libc::RTLD_GLOBAL == 0);
        let Some(path) = self.path_for(&mut known, name, &search, may_copy) else {
            known.truncate(count);
            drop(known);
            turns::begin();
            return None;
        };
        let copy = known.iter_mut().find(|it| it.path == path)?;
        copy.is_global |= !may_copy;
        copy.plugin.iter_mut().for_each(|it| it.requests += 1);
        self.offer(path)
    }

    /// The handle and the name with which `dlsym` finds what a plain program would for these, if they
    /// differ. A name may have an alias, and the process does not know the symbols of global copies.
    ///
    /// # Safety
    /// `handle` must be one that `dlsym` takes.
    #[allow(unsafe_code)]
    pub unsafe fn redirect(&self, handle: usize, name: &str) -> Option<(usize, *const c_char)> {
        if handle == libc::RTLD_NEXT as usize {
            return None;
        }
        let is_everywhere =
            handle == libc::RTLD_DEFAULT as usize || Some(handle) == linker::handle(None);
        let known = self.known.lock();
        if self.links.clashes.contains(name) {
            let handle = if is_everywhere { linker::handle(Some(&known[0].path))? } else { handle };
            let alias = CString::new(clashes::alias(name)?).ok()?;
            // SAFETY: the caller vouches for its own handle, and the other has just been found.
            let is_found = unsafe { linker::has_symbol(handle, &alias) };
            return Some((handle, self.offer(alias)?)).filter(|_| is_found);
        }
        let mut globals = known.iter().filter(|it| is_everywhere && it.is_global);
        let owner = globals.find(|it| linker::private_symbol(&it.path, name).is_some())?;
        linker::handle(Some(&owner.path)).zip(self.offer(name))
    }

    /// The path of the plugin whose copy is at `path`. It may look for other files beside that.
    pub fn original(&self, path: &str) -> Option<*const c_char> {
        let known = self.known.lock();
        self.offer(&*known.iter().find(|it| it.path == path)?.plugin.as_ref()?.original)
    }

    /// A C string that lasts as long as this does.
    fn offer(&self, text: impl Into<Vec<u8>>) -> Option<*const c_char> {
        let (text, mut offered) = (CString::new(text).ok()?, self.offered.lock());
        offered.insert(text.clone());
        offered.get(&text).map(|it| it.as_ptr())
    }

    /// The path of a copy, or else what the linker should be given. `None` if the library is the
    /// user's, and cannot be copied.
    fn path_for(
        &self,
        known: &mut Vec<Known>,
        name: &str,
        search: &Search,
        may_copy: bool,
    ) -> Option<String> {
        let name = &*search.expand(name);
        let is_called = |it: &&Known| it.path == name || it.names.iter().any(|it| it == name);
        // Once a plugin has been unloaded, its name may lead to another file.
        let is_there = |it: &&Known| it.plugin.is_none() || linker::is_loaded(&it.path);
        if let Some(copy) = known.iter().filter(is_called).find(is_there) {
            return Some(copy.path.clone());
        }
        let Some(original) = search.find(name) else { return Some(name.into()) };
        let Ok(status) = original.metadata() else { return Some(name.into()) };
        let text = original.to_str()?;
        if !name.starts_with(bundle::FORTRAN_RUNTIME) && search::is_installed(&original)
            || self.links.uses_loaded_files && linker::is_loaded(text)
        {
            // A copy's `$ORIGIN` leads nowhere, so the linker might not find it by its name.
            let is_found = search::is_of_system(&original) || linker::is_loaded(name);
            return Some(if is_found { name } else { text }.into());
        }
        let identity =
            Identity::Plugin(status.dev(), status.ino(), status.len(), status.modified().ok());
        if let Some(copy) = known.iter().find(|it| it.identity == identity) {
            return (may_copy || linker::is_loaded(&copy.path)).then(|| copy.path.clone());
        }
        let Some(elf) = std::fs::read(&original).ok().and_then(Elf::parse) else {
            return Some(name.into());
        };
        let linked = Identity::Linked(xxh3_64(&elf.bytes));
        let is_named = |it: &Known| {
            original.ends_with(&it.names[0]) || elf.soname.as_ref() == Some(&it.names[0])
        };
        if let Some(copy) = known.iter().find(|it| it.identity == linked && is_named(it)) {
            return Some(copy.path.clone());
        }
        if !may_copy || known.len() >= COPIES_MAX {
            return None;
        }
        self.copy(known, (name, text), identity, &elf, search.of(&elf, original.parent()))
    }

    fn copy(
        &self,
        known: &mut Vec<Known>,
        (name, original): (&str, &str),
        identity: Identity,
        elf: &Elf,
        search: Search,
    ) -> Option<String> {
        let mut file = linker::new_file().ok()?;
        let path = linker::path(&file);
        let (index, names) = (known.len(), [name.into()].into_iter().chain(elf.soname.clone()));
        known.push(Known {
            names: names.collect(),
            identity,
            path: path.clone(),
            search: search.clone(),
            needed: elf.needed.clone(),
            aliased: self.links.aliased_in(elf),
            is_global: false,
            plugin: None,
        });
        let needed = elf.needed.iter();
        let paths = needed.map(|it| Some((&**it, self.path_for(known, it, &search, true)?)));
        let paths: BTreeMap<&str, String> = paths.collect::<Option<_>>()?;
        let path_of = |name: &str| paths.get(name).map(String::as_str);
        known[index].needed.extend(paths.values().cloned());
        let aliased = aliased_for_plugins(known);
        let alias_of = |name: &str| clashes::alias(aliased.get(name)?);
        let address_of = |name: &str| {
            let mut globals = known.iter().filter(|it| it.is_global);
            (self.links.address_of)(name)
                .or_else(|| globals.find_map(|it| linker::private_symbol(&it.path, name)))
        };
        let relinked = elf.relinked(&path, path_of, address_of, |_| false, alias_of)?;
        file.write_all(&relinked).ok()?;
        let is_runtime = name.starts_with(bundle::FORTRAN_RUNTIME);
        known[index].plugin = Some(Plugin {
            _file: file,
            original: original.into(),
            writable: if is_runtime { Vec::new() } else { elf.writable.clone() },
            starts_threads: !is_runtime
                && elf.imports.iter().any(|name| bundle::starts_threads(name)),
            requests: 0,
        });
        Some(path)
    }

    /// Where the static variables of the loaded plugins are.
    pub fn segments(&self) -> Vec<Range<usize>> {
        let of = |known: &Known| {
            let writable = known.plugin.as_ref()?.writable.clone();
            let base = known.base()?;
            Some(writable.into_iter().map(move |it| base + it.start..base + it.end))
        };
        self.known.lock().iter().filter_map(of).flatten().collect()
    }

    /// Whether threads may still run a plugin's code, so that the instance must never be unloaded.
    pub fn start_threads(&self) -> bool {
        self.known.lock().iter().flat_map(|it| &it.plugin).any(|it| it.starts_threads)
    }

    /// Unloads those that the instance's code has left open. Returns whether all have gone.
    ///
    /// # Safety
    /// The instance's other files must have been closed.
    #[allow(unsafe_code)]
    pub unsafe fn unload(&self) -> bool {
        let requests = |it: &Known| Some((it.path.clone(), it.plugin.as_ref()?.requests));
        // Their destructors may call `dlopen`, so the lock is not held.
        let opened = Vec::from_iter(self.known.lock().iter().filter_map(requests));
        // SAFETY: only the instance's code has these handles.
        opened.iter().for_each(|(path, requests)| unsafe { linker::close(path, *requests) });
        let mut known = self.known.lock();
        known.retain(|it| it.plugin.is_none() || linker::is_loaded(&it.path));
        known.iter_mut().for_each(|it| it.is_global = false);
        known.iter().all(|it| it.plugin.is_none())
    }
}
