//! Compiles a program against Stencil's MPI library, for `stencil mpicc`, `stencil mpicxx` and `stencil mpif90`.
//!
//! The library and its headers are embedded here, and unpacked into a cache when first needed. The
//! library is linked statically, so the program needs nothing from that cache when it runs.

use std::ffi::OsString;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{fs, io};

use stencil_durable::Draft;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

macro_rules! embed {
    ($($name:literal),*) => {
        &[$(($name, include_bytes!(concat!(env!("OUT_DIR"), "/", $name)))),*]
    };
}

static FILES: &[(&str, &[u8])] =
    embed!("libstencil_mpi.a", "mpi.h", "mpif.h", "mpi.f90", "mpi_f08.f90");

/// The file in each folder of the cache that lists the others, and its last line.
const CHECKSUMS: &str = "checksums";
const LIST_END: &str = "end\n";

/// With these, no program is linked. A shared library gets MPI from the program that loads it.
const OPTIONS_WITHOUT_LIBRARY: &[&str] =
    &["-c", "-S", "-E", "-M", "-MM", "-fsyntax-only", "-shared"];
/// With these, the library would misread the program's integers.
const REFUSED_OPTIONS: &[&str] = &["-fdefault-integer-8", "-finteger-4-integer-8"];

/// The language of a program.
#[derive(Clone, Copy, PartialEq)]
pub enum Language {
    /// Compiled by `$STENCIL_CC`, or else `cc`.
    C,
    /// Compiled by `$STENCIL_CXX`, or else `c++`.
    Cxx,
    /// Compiled by `$STENCIL_FC`, or else `gfortran`.
    Fortran,
}

/// The system's compiler, with a folder that holds the library and the headers.
pub struct Compiler {
    language: Language,
    program: OsString,
    folder: PathBuf,
}

impl Compiler {
    /// Unpacks the library under `cache`, unless it is there whole. Many processes may do so
    /// at once.
    pub fn prepare(language: Language, cache: &Path) -> io::Result<Self> {
        let (variable, default) = match language {
            Language::C => ("STENCIL_CC", "cc"),
            Language::Cxx => ("STENCIL_CXX", "c++"),
            Language::Fortran => ("STENCIL_FC", "gfortran"),
        };
        let program = std::env::var_os(variable).unwrap_or_else(|| default.into());
        let mut hash = Xxh3::new();
        FILES.iter().for_each(|(_, content)| hash.update(content));
        if language == Language::Fortran {
            // A compiled module suits only the compiler that made it.
            hash.update(&output_of(Command::new(&program).arg("--version"))?);
        }
        let mut compiler = Self { language, program, folder: PathBuf::new() };
        // A damaged folder is passed over, since another process may be about to look at it.
        for number in 0.. {
            compiler.folder = cache.join(format!("{:016x}-{number}", hash.digest()));
            if !compiler.folder.exists() {
                compiler.unpack(tempfile::tempdir_in(cache)?.path())?;
                break;
            } else if is_whole(&compiler.folder) {
                break;
            }
        }
        Ok(compiler)
    }

    fn unpack(&self, draft: &Path) -> io::Result<()> {
        FILES.iter().try_for_each(|(name, content)| fs::write(draft.join(name), content))?;
        if self.language == Language::Fortran {
            let arguments = ["-c", "-O2", "-fPIC", "mpi.f90", "mpi_f08.f90"];
            output_of(Command::new(&self.program).args(arguments).current_dir(draft))?;
            let arguments = ["rsD", "libstencil_mpi.a", "mpi.o", "mpi_f08.o"];
            output_of(Command::new("ar").args(arguments).current_dir(draft))?;
        }
        let mut list = String::new();
        for entry in fs::read_dir(draft)? {
            let entry = entry?;
            fs::File::open(entry.path())?.sync_all()?;
            list += &line_for(draft, &entry.file_name().to_string_lossy())?;
        }
        let draft_list = Draft::new(&draft.join(CHECKSUMS), 0o666)?;
        draft_list.file().write_all((list + LIST_END).as_bytes())?;
        draft_list.create()?;
        fs::rename(draft, &self.folder)
            .or_else(|error| if self.folder.exists() { Ok(()) } else { Err(error) })
    }

    /// gfortran does from version 10 on, when it optimises.
    fn inlines_copies(&self) -> io::Result<bool> {
        let options = Command::new(&self.program).arg("--help=fortran").output()?.stdout;
        Ok(String::from_utf8_lossy(&options).contains("-finline-arg-packing"))
    }

    /// The folder of `mpi.h` and `mpif.h`.
    pub fn include_folder(&self) -> &Path {
        &self.folder
    }

    /// The compiler's command line for the user's `arguments`.
    pub fn command(&self, arguments: &[OsString]) -> io::Result<Command> {
        let find =
            |options: &'static [&str]| options.iter().find(|&it| arguments.contains(&it.into()));
        if let Some(option) = find(REFUSED_OPTIONS) {
            let why = format!("MPI's integers have four bytes, so build without {option}");
            return Err(io::Error::other(why));
        }
        let mut command = Command::new(&self.program);
        command.arg(format!("-I{}", self.folder.display()));
        // The library must see each copy of a section go back (`mpi-calls/src/section.rs`).
        if self.language == Language::Fortran && self.inlines_copies()? {
            command.arg("-fno-inline-arg-packing");
        }
        command.args(arguments);
        // A line such as `-v` has no input, and the library must not become one.
        let is_query = matches!(arguments, [only] if only.as_encoded_bytes().starts_with(b"-"));
        if find(OPTIONS_WITHOUT_LIBRARY).is_none() && !is_query {
            command.arg(format!("-L{}", self.folder.display()));
            // Binding at load time refuses a shared library's missing call before the program runs.
            command.args(["-lstencil_mpi", "-lpthread", "-ldl", "-Wl,-z,now"]);
            // It must also see a copy freed that has gone back in another way.
            command.args((self.language == Language::Fortran).then_some("-Wl,--wrap=free"));
        }
        Ok(command)
    }
}

fn line_for(folder: &Path, name: &str) -> io::Result<String> {
    Ok(format!("{name} {:016x}\n", xxh3_64(&fs::read(folder.join(name))?)))
}

/// Whether a folder of the cache still holds what was unpacked there.
fn is_whole(folder: &Path) -> bool {
    let is_same = |line: &str| {
        line.split_once(' ').is_some_and(|it| line_for(folder, it.0).is_ok_and(|it| it == line))
    };
    let list = fs::read_to_string(folder.join(CHECKSUMS)).unwrap_or_default();
    list.strip_suffix(LIST_END).is_some_and(|it| it.split_inclusive('\n').all(is_same))
}

fn output_of(command: &mut Command) -> io::Result<Vec<u8>> {
    let why = match command.output() {
        Ok(output) if output.status.success() => return Ok(output.stdout),
        Ok(output) => String::from_utf8_lossy(&output.stderr).into_owned(),
        Err(error) => error.to_string(),
    };
    Err(io::Error::other(format!("cannot run {}: {why}", command.get_program().display())))
}
