//! The kernel with which each worker reads its own partitions from an export.

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use stencil_model::messages::carrier_of;
use stencil_model::{Kernel, KernelError, Layout, Registry, Task, messages};
use stencil_protocol::export::{Description, LOAD_KERNEL, Pairing};
use stencil_zarr::Region;

use super::arrays::{Array, Geometry, Padded};
use super::checksums::Checksums;
use super::folders::{describe, read_checksums, read_from};
use super::meshed::{Places, numbers_of};
use super::{ExportError, Result, damaged};

/// Fills each field that it writes from the array of the same name in an export. One that the
/// exported job never wrote is cleared. For a field on a mesh, the launch reads its table of numbers.
///
/// It opens the export only when a task runs. Workers load every kernel again after each rollback,
/// and by then the user may have removed the export.
pub struct Loader {
    folder: PathBuf,
    /// The [`Description::state_name`] of the export that the job was resumed from, if that is known.
    state: Option<String>,
    opened: Mutex<Option<Arc<Opened>>>,
}

struct Opened {
    description: Description,
    checksums: Option<Checksums>,
    /// By the field's place in the description.
    geometries: Vec<OnceLock<Geometry>>,
    /// Likewise, for the fields that number the rows of a mesh.
    places: Vec<OnceLock<Places>>,
}

impl Loader {
    /// Adds the kernel, under the name [`LOAD_KERNEL`].
    pub fn register(registry: &mut Registry) {
        registry.add_configured(LOAD_KERNEL, |config| {
            let config = String::from_utf8_lossy(config);
            let mut parts = config.split('\0').map(String::from);
            let (folder, state) = (parts.next().unwrap_or_default().into(), parts.next());
            Ok(Self { folder, state, opened: Mutex::default() })
        });
    }

    fn open(&self, folder: &Path) -> Result<Arc<Opened>> {
        let mut opened = self.opened.lock();
        if let Some(opened) = &*opened {
            return Ok(opened.clone());
        }
        let description = describe(folder)?;
        if self.state.as_ref().is_some_and(|it| *it != description.state_name()) {
            return Err(ExportError::Replaced(folder.to_owned()));
        }
        let checksums = read_checksums(folder, &description)?;
        let geometries = description.fields.iter().map(|_| OnceLock::new()).collect();
        let places = description.fields.iter().map(|_| OnceLock::new()).collect();
        Ok(opened.insert(Arc::new(Opened { description, checksums, geometries, places })).clone())
    }

    fn load(&self, folder: &Path, task: &mut Task<'_>) -> Result<()> {
        let Opened { description, checksums, geometries, places } = &*self.open(folder)?;
        let array_at = |index| Array {
            checksums: checksums.as_ref(),
            ..Array::new(folder, description, index)
        };
        for (&field, buffer) in task.launch.writes.iter().zip(&mut *task.writes) {
            let name = &task.schema.field(field).name;
            let index = description.fields.iter().position(|field| field.name == *name);
            let index = index.ok_or_else(|| damaged(folder, format!("it lacks `{name}`")))?;
            let array = array_at(index);
            if !array.field.is_stored {
                *buffer = task.schema.initial(field, task.partition);
                continue;
            }
            let geometry = cached(&geometries[index], || array.geometry())?;
            if let Some((tiled, grid)) = task.schema.tiled(field)
                && let Some(tile) = task.schema.tile(field, task.partition)
            {
                // The export's indices count the ghost cells beyond a wall, which are state too.
                let spans = array.axes().zip(tiled.spans(&tile)).map(|((axis, len), span)| {
                    let ghosts = u64::from(axis.ghosts);
                    let [start, end] = [span.start, span.end].map(|at| at as u64 + ghosts);
                    let first = if start == ghosts { 0 } else { start };
                    (first..if end + ghosts == len { len } else { end }, start..end)
                });
                let ((state, interior), margins): ((Vec<_>, Vec<_>), _) =
                    (spans.unzip(), array.margins(tile.width as u32));
                let padded = Padded::new(interior.into_iter(), &margins);
                // What kernels left on land is no data, so cells that are sea now stay as set up.
                let land = description.graph.land_of(task.schema, field);
                let opened = tile.opened_bytes(grid, &land, tile.width);
                let set_up = Vec::from_iter(opened.iter().map(|run| buffer[run.clone()].to_vec()));
                array.read(geometry, &Region::new_with_ranges(&state), buffer, &padded)?;
                for (run, bytes) in opened.into_iter().zip(set_up) {
                    buffer[run].copy_from_slice(&bytes);
                }
            } else if let Some(piece) = task.schema.mesh_piece(field, task.partition) {
                let both = numbers_of(description, array.field).zip(task.reads.first());
                let (theirs, ours) =
                    both.ok_or_else(|| damaged(folder, "it lacks a mesh's numbers"))?;
                let read = || Places::read(&array_at(theirs));
                let numbers = &ours.as_slice()[..piece.rows(false)];
                cached(&places[theirs], read)?.load((&array, geometry), numbers, buffer)?;
            } else if array.field.tiles.is_empty()
                && let Some(region) = array.region_of(geometry, task.partition)
            {
                *buffer = array.read_region(geometry, &region)?;
            }
            let (declared, exported) = (task.schema.field(field), &description.graph.topologies);
            if let Some((_, carrier)) = carrier_of(declared, task.schema) {
                messages::renumber(buffer, |_| Some(carrier));
            } else if declared.layout == Layout::Messages && !exported.is_empty() {
                let Pairing { ids, is_ambiguous, .. } = Pairing::new(exported, task.schema);
                messages::renumber(buffer, |id| {
                    ids.get(&id).copied().or(is_ambiguous.then_some(id))
                });
            }
        }
        Ok(())
    }
}

fn cached<T>(cell: &OnceLock<T>, make: impl FnOnce() -> Result<T>) -> Result<&T> {
    cell.get().map_or_else(|| make().map(|made| cell.get_or_init(|| made)), Ok)
}

impl Kernel for Loader {
    fn run(&self, task: &mut Task<'_>) -> Result<(), KernelError> {
        let loaded = read_from(&self.folder, |folder| self.load(folder, task));
        loaded.map_err(|error| error.to_string().into())
    }
}
