//! A launch, built once from its arguments and issued many times.

use std::ops::Range;
use std::path::PathBuf;

use pyo3::prelude::*;
use stencil_client::{
    self as client, Captured, FieldRef, KernelRef, Param, SubsetRef, TopologyRef,
};
use stencil_kernels::{Argument, DriverContext, NativeConfig, SetupCall, Signature};
use stencil_model::{Distribution, Iteration, Reduce};
use xxhash_rust::xxh3::xxh3_64;

use crate::convert::{self, BadInput, Field, Subset, Topology};

/// Takes a kernel's arguments in order, and is then declared on its job.
#[pyclass]
#[derive(Default)]
pub struct Launch {
    pub signature: Signature,
    pub kernel: Option<KernelRef>,
    over: Option<SubsetRef>,
    reads: Vec<FieldRef>,
    writes: Vec<FieldRef>,
    outputs: Vec<FieldRef>,
    padded: Vec<FieldRef>,
    /// The fields that give noise its shape. Their tiles must line up with the others.
    shapes: Vec<FieldRef>,
    halos: Vec<(FieldRef, TopologyRef)>,
    /// For each parameter, whether it is an integer.
    integers: Vec<bool>,
    arrays: Vec<Range<usize>>,
    reductions: Vec<Reduce>,
    whole_tiles: bool,
    captured: Option<Captured>,
}

#[pymethods]
impl Launch {
    #[new]
    fn new() -> Self {
        Self::default()
    }

    fn reduce(&mut self, name: &str, bins: Option<usize>) -> PyResult<()> {
        self.reductions.extend(std::iter::repeat_n(convert::reduce(name)?, bins.unwrap_or(1)));
        self.signature.bins.push(bins);
        Ok(())
    }

    fn over(&mut self, subset: Subset) {
        self.over = Some(subset.0);
    }

    /// If `padded`, the kernel is shown the margins, which hold halos if they come `through` a grid.
    fn field(&mut self, field: Field, writes: bool, padded: bool, through: Option<Topology>) {
        match through {
            Some(grid) => _ = place(&mut self.halos, (field.0, grid.0)),
            None if padded => _ = place(&mut self.padded, field.0),
            None => {}
        }
        self.signature.arguments.push(if writes {
            self.writes.push(field.0);
            Argument::Write { index: self.writes.len() - 1, padded }
        } else {
            Argument::Read { index: place(&mut self.reads, field.0), padded }
        });
    }

    fn output(&mut self, field: Field, padded: bool) {
        self.outputs.push(field.0);
        self.field(field, true, padded, None);
    }

    /// Takes two parameters: a seed and a stream's number.
    fn random(&mut self, like: Option<Field>, is_normal: bool) {
        let index = self.integers.len();
        self.integers.extend([false; 2]);
        self.shapes.extend(like.map(|like| like.0));
        let distribution = if is_normal { Distribution::Normal } else { Distribution::Uniform };
        self.signature.arguments.push(match like {
            Some(like) => Argument::Noise { index, like: like.0.id(), distribution },
            None => Argument::Random { index },
        });
    }

    fn halos(&mut self, field: Field, through: Topology, dtype: &str) -> PyResult<()> {
        let index = place(&mut self.halos, (field.0, through.0));
        self.signature.arguments.push(Argument::Halos { index, dtype: convert::dtype(dtype)? });
        Ok(())
    }

    fn outbox(&mut self, field: Field, through: Topology, dtype: &str) -> PyResult<()> {
        let (index, topology, dtype) = (self.writes.len(), through.0.id(), convert::dtype(dtype)?);
        self.writes.push(field.0);
        self.signature.arguments.push(Argument::Outbox { index, topology, dtype });
        Ok(())
    }

    fn param(&mut self, integer: bool) {
        let index = self.integers.len();
        self.integers.push(integer);
        let argument = if integer { Argument::Integer { index } } else { Argument::Real { index } };
        self.signature.arguments.push(argument);
    }

    /// Takes a parameter for each item.
    fn array(&mut self, dtype: &str, lengths: Vec<usize>) -> PyResult<()> {
        let (index, dtype, axes) = (self.integers.len(), convert::dtype(dtype)?, lengths.len());
        let shape = std::array::from_fn(|axis| lengths.get(axis).copied().unwrap_or(0));
        self.integers.resize(index + lengths.iter().product::<usize>(), false);
        self.arrays.push(index..self.integers.len());
        self.signature.arguments.push(Argument::Array { index, dtype, axes, shape });
        Ok(())
    }

    /// Takes the digests of a Python kernel, and the last parameters, which encode what it captures.
    fn captured(&mut self, code: &[u8], data: &[u8], params: usize) {
        let (code, data) = (xxh3_64(code), xxh3_64(&[data, &self.signature.encode()].concat()));
        self.captured = Some(Captured { code, data, params });
        (0..params).for_each(|_| self.param(true));
    }

    fn task(&mut self, whole_tiles: bool) {
        self.whole_tiles |= whole_tiles;
        self.signature.arguments.push(Argument::Task);
    }
}

impl Launch {
    /// Whether its tasks draw random numbers by partition.
    pub fn has_generator(&self) -> bool {
        self.signature.arguments.iter().any(|argument| matches!(argument, Argument::Random { .. }))
    }

    pub fn with(&self, params: &[Bound<'_, PyAny>]) -> PyResult<client::Launch> {
        let params = params.iter().zip(&self.integers).map(|(param, &is_integer)| {
            if is_integer { integer(param) } else { convert::operand(param) }
        });
        let mut reads = self.reads.clone();
        for &field in self.shapes.iter().filter(|field| !self.writes.contains(field)) {
            place(&mut reads, field);
        }
        let mut padded = self.padded.clone();
        padded.retain(|field| self.halos.iter().all(|(exchanged, _)| exchanged != field));
        Ok(client::Launch {
            whole_tiles: self.whole_tiles,
            captured: self.captured,
            kernel: self.kernel.expect("a launch is declared before it is issued"),
            over: self.over,
            reads,
            outputs: self.outputs.clone(),
            writes: self.writes.clone(),
            halos: self.halos.clone(),
            padded,
            params: params.collect::<PyResult<_>>()?,
            arrays: self.arrays.clone(),
            reductions: self.reductions.clone(),
        })
    }
}

/// What a native kernel needs besides its arguments. `library.py` has the same three classes.
#[derive(FromPyObject)]
pub struct Preamble<'py> {
    context: Context,
    setups: Vec<Setup<'py>>,
    is_setup: bool,
}

#[derive(FromPyObject)]
struct Context {
    variables: Vec<(Vec<u8>, Vec<u8>)>,
    folder: Option<PathBuf>,
}

#[derive(FromPyObject)]
struct Setup<'py> {
    name: String,
    launch: Bound<'py, Launch>,
    numbers: Vec<Bound<'py, PyAny>>,
    iteration: u64,
    context: Context,
}

impl Preamble<'_> {
    pub fn config(self, signature: Signature) -> PyResult<NativeConfig> {
        let convert = |Context { variables, folder }| DriverContext { variables, folder };
        let context = convert(self.context);
        let call = |setup: Setup<'_>| {
            let number = |given| Ok(integer(given)?.literal().unwrap_or_default());
            Ok(SetupCall {
                name: setup.name,
                signature: setup.launch.borrow().signature.clone(),
                params: setup.numbers.iter().map(number).collect::<PyResult<_>>()?,
                iteration: Iteration(setup.iteration),
                context: Some(convert(setup.context)).filter(|own| *own != context),
            })
        };
        let setups = self.setups.into_iter().map(call).collect::<PyResult<_>>()?;
        Ok(NativeConfig { signature, context, setups, is_setup: self.is_setup })
    }
}

fn integer(param: &Bound<'_, PyAny>) -> PyResult<Param> {
    match convert::operand(param)? {
        Param::Literal(scalar) if scalar.has_overflowed() => {
            Err(BadInput::new_err(format!("{param} does not fit in a 64-bit integer")))
        }
        integer => Ok(integer),
    }
}

/// Where `item` is in `list`, to which it is added if need be.
fn place<T: PartialEq>(list: &mut Vec<T>, item: T) -> usize {
    list.iter().position(|listed| *listed == item).unwrap_or_else(|| {
        list.push(item);
        list.len() - 1
    })
}
