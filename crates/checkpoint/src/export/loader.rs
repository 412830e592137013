//! The kernel with which each worker reads its own partitions from an export.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use stencil_model::{Buffer, Kernel, KernelError, Registry, Task};
use stencil_protocol::export::{Description, LOAD_KERNEL};

use super::arrays::{Array, Geometry};
use super::blocks::Region;
use super::files::{DESCRIPTION, read_description};
use super::{Result, damaged};

/// Fills each field that it writes from the array of the same name in an export.
///
/// It opens the export only when a task runs. Workers load every kernel again after each rollback,
/// and by then the user may have removed the export.
pub struct Loader {
    folder: PathBuf,
    opened: Mutex<Option<Arc<Opened>>>,
}

struct Opened {
    description: Description,
    /// By the field's place in the description.
    geometries: Vec<OnceLock<Geometry>>,
}

impl Loader {
    /// Adds the kernel, under the name [`LOAD_KERNEL`].
    pub fn register(registry: &mut Registry) {
        registry.add_configured(LOAD_KERNEL, |folder| {
            let folder = String::from_utf8_lossy(folder).into_owned().into();
            Ok(Self { folder, opened: Mutex::default() })
        });
    }

    fn open(&self) -> Result<Arc<Opened>> {
        let mut opened = self.opened.lock();
        if let Some(opened) = &*opened {
            return Ok(opened.clone());
        }
        let description = read_description(&self.folder.join(DESCRIPTION))?;
        let geometries = description.fields.iter().map(|_| OnceLock::new()).collect();
        Ok(opened.insert(Arc::new(Opened { description, geometries })).clone())
    }

    fn load(&self, task: &mut Task<'_>) -> Result<()> {
        let Opened { description, geometries } = &*self.open()?;
        for (&field, buffer) in task.launch.writes.iter().zip(&mut *task.writes) {
            let name = &task.schema.field(field).name;
            let index = description.fields.iter().position(|field| field.name == *name);
            let index = index.ok_or_else(|| damaged(&self.folder, format!("it lacks `{name}`")))?;
            let array = Array::new(&self.folder, description, index);
            let geometry = match geometries[index].get() {
                Some(geometry) => geometry,
                None => array.geometry().map(|found| geometries[index].get_or_init(|| found))?,
            };
            if let Some((tiled, _)) = task.schema.tiled(field)
                && let Some(tile) = task.schema.tile(field, task.partition)
            {
                let axes = array.field.split_axes().into_iter().zip(&tiled.shape);
                let spans = axes.zip(tiled.spans(&tile)).map(|((axis, &len), span)| {
                    let margin = if axis.tiles > 0 { tile.width as i64 } else { 0 };
                    let ghosts = i64::from(axis.ghosts);
                    let [start, end] = [span.start, span.end].map(|at| at as i64 + ghosts);
                    let [before, after] =
                        [span.start == 0, span.end == len as usize].map(i64::from);
                    (start - before * ghosts..end + after * ghosts, start - margin..end + margin)
                });
                let (state, stored): (Region, Region) = spans.unzip();
                array.read(geometry, &state, (buffer, &stored))?;
            } else if array.field.tiles.is_empty()
                && let Some((region, bytes)) = array.region_of(geometry, task.partition)
            {
                *buffer = Buffer::zeroed(bytes);
                array.read(geometry, &region, (buffer, &region))?;
            }
        }
        Ok(())
    }
}

impl Kernel for Loader {
    fn run(&self, task: &mut Task<'_>) -> Result<(), KernelError> {
        self.load(task).map_err(|error| error.to_string().into())
    }
}
