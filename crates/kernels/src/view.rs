//! A stored field seen as an N-dimensional array.

use stencil_model::{
    Buffer, Distribution, Dtype, FieldId, KernelError, Layout, Meshed, Task, Tiled,
};

use crate::signature::{AXES_MAX, Argument};

type PerAxis = [usize; AXES_MAX];

/// A row-major array inside margins. Everything is counted in items.
#[derive(Clone, Debug)]
pub struct View {
    pub dtype: Dtype,
    pub axes: usize,
    /// Without margins.
    pub shape: PerAxis,
    pub margin: PerAxis,
    /// The global index of the first interior item.
    pub origin: PerAxis,
    /// A bit for each axis that is a grid's.
    pub split: u8,
}

impl View {
    /// `bytes` of items in a row.
    pub fn flat(dtype: Dtype, bytes: usize) -> Self {
        let [mut shape, margin, origin] = [PerAxis::default(); 3];
        shape[0] = bytes / dtype.bytes();
        Self { dtype, axes: 1, shape, margin, origin, split: 0 }
    }

    /// The view of `field`, which is stored in `bytes` bytes in the task's partition. A mesh has
    /// no margins: if the kernel is shown the field `padded`, the rows of its halo follow its own.
    pub fn of(
        task: &Task<'_>,
        field: FieldId,
        bytes: usize,
        padded: bool,
    ) -> Result<Self, KernelError> {
        let declared = task.schema.field(field);
        let (dtype, shape) = match &declared.layout {
            Layout::List(dtype) => return Ok(Self::flat(*dtype, bytes)),
            Layout::Messages => return Ok(Self::flat(Dtype::U8, bytes)),
            Layout::Array { dtype, shape }
            | Layout::Tiled(Tiled { dtype, shape, .. })
            | Layout::Meshed(Meshed { dtype, shape, .. }) => (*dtype, shape),
        };
        if shape.len() > AXES_MAX {
            return Err(format!("`{}` has more than {AXES_MAX} axes", declared.name).into());
        }
        let mut view = Self { axes: shape.len(), ..Self::flat(dtype, 0) };
        for (axis, &len) in shape.iter().enumerate() {
            view.shape[axis] = len as usize;
        }
        if let Layout::Tiled(tiled) = &declared.layout {
            let off_grid = || format!("this partition is not on the grid of `{}`", declared.name);
            let tile = task.tile(field).ok_or_else(off_grid)?;
            for (axis, span) in tiled.spans(&tile).enumerate() {
                (view.origin[axis], view.shape[axis]) = (span.start, span.len());
            }
            for axis in tiled.split() {
                (view.margin[axis], view.split) = (tile.width, view.split | 1 << axis);
            }
        } else if let Layout::Meshed(_) = declared.layout {
            let off_mesh = || format!("this partition is not on the mesh of `{}`", declared.name);
            let piece = task.schema.mesh_piece(field, task.partition).ok_or_else(off_mesh)?;
            view.shape[0] = piece.rows(padded);
        }
        Ok(view)
    }

    /// The view of a halo of `bytes` bytes, from the task's channel at `index`.
    pub fn of_halo(task: &Task<'_>, index: usize, dtype: Dtype, bytes: usize) -> Self {
        let field = task.launch.halos[index].field;
        let is_array = matches!(task.schema.field(field).layout, Layout::Array { .. });
        let whole = is_array.then(|| Self::of(task, field, bytes, false).ok()).flatten();
        whole.unwrap_or_else(|| Self::flat(dtype, bytes))
    }

    /// Makes the array of an argument that no field stores: noise, or an array of parameters.
    pub fn made_for(task: &Task<'_>, argument: Argument) -> Result<(Self, Buffer), KernelError> {
        match argument {
            Argument::Noise { index, like, distribution } => {
                Self::of_noise(task, index, like, distribution)
            }
            Argument::Array { index, dtype, axes, shape } => {
                let mut items = Buffer::default();
                for item in &task.params[index..][..shape[..axes].iter().product()] {
                    let bits = match dtype {
                        Dtype::F64 => item.f64().to_bits(),
                        Dtype::F32 => (item.f64() as f32).to_bits().into(),
                        _ => item.u64(),
                    };
                    items.append(&bits.to_le_bytes()[..dtype.bytes()]);
                }
                Ok((Self { axes, shape, ..Self::flat(dtype, 0) }, items))
            }
            _ => unreachable!("{argument:?} is not made for each task"),
        }
    }

    fn of_noise(
        task: &Task<'_>,
        index: usize,
        like: FieldId,
        distribution: Distribution,
    ) -> Result<(Self, Buffer), KernelError> {
        let view = Self {
            dtype: Dtype::F64,
            margin: PerAxis::default(),
            ..Self::of(task, like, 0, false)?
        };
        let (Some(tiled), Some(tile)) = (task.schema.tiled(like), task.tile(like)) else {
            return Err("noise takes its shape from a tiled field".into());
        };
        let mut draws =
            Buffer::zeroed(view.shape[..view.axes].iter().product::<usize>() * size_of::<f64>());
        task.random(index).fill_tile(distribution, tiled, &tile.cells(), draws.as_mut_slice());
        Ok((view, draws))
    }

    /// The length of `axis` with its margins.
    pub fn padded(&self, axis: usize) -> usize {
        self.shape[axis] + 2 * self.margin[axis]
    }

    pub fn strides(&self) -> PerAxis {
        let (mut strides, mut stride) = (PerAxis::default(), 1);
        for axis in (0..self.axes).rev() {
            strides[axis] = stride;
            stride *= self.padded(axis);
        }
        strides
    }

    /// How many bytes are stored before the first interior item.
    pub fn interior_offset(&self) -> usize {
        let items =
            (0..self.axes).fold(0, |before, axis| before * self.padded(axis) + self.margin[axis]);
        items * self.dtype.bytes()
    }
}
