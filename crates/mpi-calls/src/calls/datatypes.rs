//! Derived datatypes.

use super::prelude::*;
use crate::elements::ELEMENTS;
use crate::layout::Layout;

fn add(mpi: &mut Mpi, layout: Layout, newtype: Out<Datatype>) -> Result {
    newtype.set(mpi.datatypes.add(layout.into()));
    Ok(())
}

/// Makes a datatype of `count` blocks, each with an offset in bytes, a length and a datatype.
fn add_blocks(
    mpi: &mut Mpi,
    count: i32,
    newtype: Out<Datatype>,
    block: impl Fn(usize) -> (Aint, i32, Datatype),
) -> Result {
    let blocks = (0..natural(count)?).map(block).map(|(offset, length, datatype)| {
        Ok((offset, natural(length)?, &**mpi.datatypes.get(datatype)?))
    });
    add(mpi, Layout::of_blocks(blocks.collect::<Result<Vec<_>>>()?), newtype)
}

pub fn type_contiguous(mpi: &mut Mpi, count: i32, (oldtype, newtype): Derived) -> Result {
    add_blocks(mpi, 1, newtype, |_| (0, count, oldtype))
}

pub fn type_vector(mpi: &mut Mpi, blocks: Blocks, stride: i32, types: Derived) -> Result {
    let stride = stride as Aint * mpi.datatypes.get(types.0)?.extent;
    type_create_hvector(mpi, blocks, stride, types)
}

pub fn type_create_hvector(mpi: &mut Mpi, blocks: Blocks, stride: Aint, types: Derived) -> Result {
    let ((count, blocklength), (oldtype, newtype)) = (blocks, types);
    add_blocks(mpi, count, newtype, |it| (it as Aint * stride, blocklength, oldtype))
}

pub fn type_hvector(mpi: &mut Mpi, blocks: Blocks, stride: OldAint, types: Derived) -> Result {
    type_create_hvector(mpi, blocks, stride.0, types)
}

pub fn type_indexed(mpi: &mut Mpi, (count, lengths, starts): Indexed, types: Derived) -> Result {
    let extent = mpi.datatypes.get(types.0)?.extent;
    add_blocks(mpi, count, types.1, |it| {
        (starts.get(it) as Aint * extent, lengths.get(it), types.0)
    })
}

pub fn type_create_indexed_block(mpi: &mut Mpi, blocks: EvenBlocks, types: Derived) -> Result {
    let ((count, length, starts), extent) = (blocks, mpi.datatypes.get(types.0)?.extent);
    add_blocks(mpi, count, types.1, |it| (starts.get(it) as Aint * extent, length, types.0))
}

pub fn type_match_size(_: &mut Mpi, typeclass: i32, size: i32, datatype: Out<Datatype>) -> Result {
    let name = match typeclass {
        TYPECLASS_INTEGER => format!("INTEGER{size}"),
        TYPECLASS_REAL => format!("REAL{size}"),
        TYPECLASS_COMPLEX => format!("COMPLEX{size}"),
        _ => return Err(format!("there is no class {typeclass} of datatypes")),
    };
    let index = ELEMENTS.iter().position(|it| it.0 == name);
    index.map(|it| datatype.set(Datatype::new(it + 1))).ok_or(format!("there is no MPI_{name}"))
}

pub fn type_create_struct(mpi: &mut Mpi, fields: Fields, newtype: Out<Datatype>) -> Result {
    let (count, lengths, starts, types) = fields;
    add_blocks(mpi, count, newtype, |it| (starts.get(it), lengths.get(it), types.get(it)))
}

pub fn type_create_subarray(mpi: &mut Mpi, part: Subarray, types: Derived) -> Result {
    let ((ndims, sizes, lengths, starts, order), (oldtype, newtype)) = (part, types);
    let mut axes = Vec::from_iter(0..natural(ndims)?);
    match order {
        ORDER_FORTRAN => {}
        ORDER_C => axes.reverse(),
        _ => return Err(format!("there is no order {order}")),
    }
    let mut layout = Layout::clone(mpi.datatypes.get(oldtype)?);
    for axis in axes {
        let [size, length, start] = [sizes, lengths, starts].map(|it| it.get(axis) as Aint);
        let is_within = start >= 0 && length >= 0 && start + length <= size;
        ensure!(is_within, "{length} items from {start} are not within an axis of {size}");
        let block = Layout::of_blocks([(start * layout.extent, length as usize, &layout)]);
        layout = block.resized(0, size * layout.extent);
    }
    add(mpi, layout, newtype)
}

pub fn type_create_resized(mpi: &mut Mpi, bounds: Bounds, newtype: Out<Datatype>) -> Result {
    let (oldtype, lb, extent) = bounds;
    add(mpi, Layout::clone(mpi.datatypes.get(oldtype)?).resized(lb, extent), newtype)
}

/// A datatype is ready for use as soon as it is made.
pub fn type_commit(mpi: &mut Mpi, datatype: Out<Datatype>) -> Result {
    mpi.datatypes.get(datatype.get()).map(drop)
}

pub fn type_free(mpi: &mut Mpi, datatype: Out<Datatype>) -> Result {
    mpi.datatypes.remove(datatype.replace(DATATYPE_NULL)).map(drop)
}

pub fn type_size(mpi: &mut Mpi, datatype: Datatype, size: Out<i32>) -> Result {
    mpi.datatypes.get(datatype).map(|it| size.set(it.size.try_into().unwrap_or(UNDEFINED)))
}

pub fn type_get_extent(mpi: &mut Mpi, datatype: Datatype, (lb, extent): OutBounds) -> Result {
    let layout = mpi.datatypes.get(datatype)?;
    lb.set(layout.lower);
    extent.set(layout.extent);
    Ok(())
}

pub fn get_address(_: &mut Mpi, location: Choice, address: Out<Aint>) -> Result {
    location.address().map(|it| address.set(it.expose_provenance() as Aint))
}
