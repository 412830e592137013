//! Saves the inputs of tasks that go wrong, and runs a saved task again (`journal/blow-ups.md`).
//!
//! A kernel changes its fields in place, so its inputs are gone by the time it fails. A job that is
//! being debugged therefore copies what each task writes before the task runs.
//!
//! Each file's name stands for one way to go wrong, and the first task to go wrong in that way keeps
//! it. A task saves before its halos leave, so the one that made a NaN comes before all that it spread to.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stencil_model::files::FileUse;
use stencil_model::*;

/// The extension of a saved task's file.
pub const TASK_EXTENSION: &str = "task";

/// All that one task needs, its code included.
#[derive(Serialize, Deserialize)]
pub struct SavedTask {
    partition: PartitionId,
    part: Option<Rectangle>,
    iteration: Iteration,
    params: Vec<Scalar>,
    reads: Vec<Arc<Buffer>>,
    writes: Vec<Buffer>,
    halos: Vec<Vec<Halo>>,
    links: Vec<Vec<Link>>,
    launch: Launch,
    schema: Schema,
}

impl SavedTask {
    /// Reads one that this release has saved.
    pub fn read(path: &Path) -> io::Result<Self> {
        postcard::from_bytes(&std::fs::read(path)?).map_err(io::Error::other)
    }

    /// Its kernel.
    pub fn kernel(&self) -> &KernelSpec {
        self.schema.kernel(self.launch.kernel)
    }

    /// Runs it in this thread. Returns its place, and each field that it has made NaN or infinite.
    pub fn run(&self, loader: &dyn KernelLoader) -> Result<(Place, Vec<String>), Failure> {
        let reductions = self.launch.reductions.iter().map(|it| Accumulator::new(it.0));
        let mut task = Task {
            partition: self.partition,
            part: self.part.as_ref(),
            is_in_place: false,
            is_muted: false,
            iteration: self.iteration,
            lineage: None,
            params: &self.params,
            reads: &self.reads,
            writes: &mut self.writes.clone(),
            halos: &self.halos,
            reductions: &mut Vec::from_iter(reductions),
            links: &self.links,
            launch: &self.launch,
            schema: &self.schema,
        };
        let outcome = loader.load(self.kernel(), &self.schema).and_then(|it| task.run(&*it));
        outcome.map_err(|error| error.at(place(&task)))?;
        Ok((place(&task), made_non_finite(&task, &self.writes).map(|it| it.1).collect()))
    }
}

/// Loads kernels that save the tasks which go wrong.
pub struct DebugLoader {
    /// Loads the kernels themselves.
    pub inner: Arc<dyn KernelLoader>,
    /// What to save, and where.
    pub debugging: Debugging,
}

impl KernelLoader for DebugLoader {
    fn load(&self, spec: &KernelSpec, schema: &Schema) -> Result<Arc<dyn Kernel>, KernelError> {
        let (kernel, debugging) = (self.inner.load(spec, schema)?, self.debugging.clone());
        Ok(Arc::new(Watched { kernel, debugging }))
    }

    fn builtins(&self) -> Vec<String> {
        self.inner.builtins()
    }
}

struct Watched {
    kernel: Arc<dyn Kernel>,
    debugging: Debugging,
}

impl Kernel for Watched {
    fn run(&self, task: &mut Task<'_>) -> Result<(), KernelError> {
        watch(task, &*self.kernel, &self.debugging)
    }

    fn take_files(&self) -> Vec<FileUse> {
        self.kernel.take_files()
    }
}

fn watch(task: &mut Task<'_>, kernel: &dyn Kernel, how: &Debugging) -> Result<(), KernelError> {
    let file = |name: &str| -> PathBuf { format!("{}/{name}.{TASK_EXTENSION}", how.folder).into() };
    let (before, place) = (task.writes.to_vec(), place(task));
    if how.suspects.contains(&place) {
        // A kernel may be launched several times in an iteration, and the last is the one that crashes.
        _ = std::fs::remove_file(file("crashed"));
        eprintln!("{place} may crash. {}", save(task, &before, &file("crashed")));
    }
    let outcome = kernel.run(task).and_then(|()| task.check_terms());
    if let Err(error) = &outcome
        && !(error.is_machine_unlike || error.is_ambiguous)
        && error.message != crate::python::JOB_LEFT
    {
        return Err(format!("{error}\n{}", save(task, &before, &file("failed"))).into());
    }
    // Stencil's own launches on whole tiles read files and write output, where NaN means no data.
    for (name, found) in made_non_finite(task, &before).filter(|_| !task.launch.whole_tiles) {
        let file = file(&format!("nan-in-{}", name.replace('/', "-")));
        if !file.exists() {
            eprintln!("After {place}, {found}. {}", save(task, &before, &file));
        }
    }
    outcome
}

/// The name of each field in which `task` has made a finite item NaN or infinite, and where.
fn made_non_finite<'a>(
    task: &'a Task<'_>,
    before: &'a [Buffer],
) -> impl Iterator<Item = (&'a str, String)> {
    let written = task.launch.writes.iter().zip(task.writes.iter().zip(before));
    written.filter_map(|(&field, (now, before))| {
        Some((&*task.schema.field(field).name, task.first_non_finite(field, now, Some(before))?))
    })
}

/// Saves `task` with the `writes` that it began with, unless the file exists. The file appears whole
/// or not at all. Returns a sentence for the user.
fn save(task: &Task<'_>, writes: &[Buffer], path: &Path) -> String {
    let saved = SavedTask {
        partition: task.partition,
        part: task.part.cloned(),
        iteration: task.iteration,
        params: task.params.to_vec(),
        reads: task.reads.to_vec(),
        writes: writes.to_vec(),
        halos: task.halos.to_vec(),
        links: task.links.to_vec(),
        launch: task.launch.clone(),
        schema: task.schema.clone(),
    };
    let write = || -> io::Result<()> {
        let draft = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(path))?;
        std::fs::write(&draft, postcard::to_stdvec(&saved).map_err(io::Error::other)?)?;
        Ok(draft.persist_noclobber(path).map(drop)?)
    };
    let command = format!("stencil debug {}", path.display());
    match if path.exists() { Err(io::ErrorKind::AlreadyExists.into()) } else { write() } {
        Ok(()) => format!("To run this task in a debugger: {command}"),
        Err(_) if path.exists() => format!("To debug another that did so first: {command}"),
        Err(error) => format!("It cannot be saved as {}: {error}", path.display()),
    }
}

fn place(task: &Task<'_>) -> Place {
    let kernel = task.schema.kernel(task.launch.kernel).name.clone();
    Place { kernel, partition: Some(task.partition), iteration: task.iteration }
}
