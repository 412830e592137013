//! A launch, built once from its arguments and issued many times.

use std::path::PathBuf;

use pyo3::prelude::*;
use stencil_client::{self as client, Captured, FieldRef, KernelRef, Param};
use stencil_kernels::{Argument, DriverContext, NativeConfig, SetupCall, Signature};
use stencil_model::{Distribution, Iteration};
use xxhash_rust::xxh3::xxh3_64;

use crate::convert::{self, BadInput, Field, Subset, Topology};

/// Takes a kernel's arguments in order, and is then declared on its job.
#[pyclass]
#[derive(Default)]
pub struct Launch {
    pub signature: Signature,
    /// The config of a native kernel, if it has one.
    pub native_config: Option<NativeConfig>,
    /// All but its parameters.
    inner: client::Launch,
    /// The fields that give noise its shape. Their tiles must line up with the others.
    shapes: Vec<FieldRef>,
    /// For each parameter, whether it is an integer.
    integers: Vec<bool>,
}

#[pymethods]
impl Launch {
    #[new]
    fn new() -> Self {
        Self::default()
    }

    fn reduce(&mut self, name: &str, bins: Option<usize>) -> PyResult<()> {
        self.inner
            .reductions
            .extend(std::iter::repeat_n(convert::reduce(name)?, bins.unwrap_or(1)));
        self.signature.bins.push(bins);
        Ok(())
    }

    fn over(&mut self, subset: Subset) {
        self.inner.over = Some(subset.0);
    }

    /// If `padded`, the kernel is shown the margins, which hold halos if they come `through` a grid.
    fn field(&mut self, field: Field, writes: bool, padded: bool, through: Option<Topology>) {
        match through {
            Some(grid) => _ = place(&mut self.inner.halos, (field.0, grid.0)),
            None if padded => _ = place(&mut self.inner.padded, field.0),
            None => {}
        }
        self.signature.arguments.push(if writes {
            self.inner.writes.push(field.0);
            Argument::Write { index: self.inner.writes.len() - 1, padded }
        } else {
            Argument::Read { index: place(&mut self.inner.reads, field.0), padded }
        });
    }

    fn output(&mut self, field: Field, padded: bool) {
        self.inner.outputs.push(field.0);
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
        let index = place(&mut self.inner.halos, (field.0, through.0));
        self.signature.arguments.push(Argument::Halos { index, dtype: convert::dtype(dtype)? });
        Ok(())
    }

    fn outbox(&mut self, field: Field, through: Topology, dtype: &str) -> PyResult<()> {
        let (index, topology, dtype) =
            (self.inner.writes.len(), through.0.id(), convert::dtype(dtype)?);
        self.inner.writes.push(field.0);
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
        self.inner.arrays.push(index..self.integers.len());
        self.signature.arguments.push(Argument::Array { index, dtype, axes, shape });
        Ok(())
    }

    /// Takes the digests of a Python kernel, and the last parameters, which encode what it captures.
    /// The `uncompared` parameters before those are left out of its fingerprint too.
    fn captured(&mut self, code: &[u8], data: &[u8], params: usize, uncompared: usize) {
        let (code, data) = (xxh3_64(code), xxh3_64(&[data, &self.signature.encode()].concat()));
        self.inner.captured = Some(Captured { code, data, params: uncompared + params });
        (0..params).for_each(|_| self.param(true));
    }

    fn task(&mut self, whole_tiles: bool) {
        self.inner.whole_tiles |= whole_tiles;
        self.signature.arguments.push(Argument::Task);
    }

    /// Says, after its arguments, that its kernel is native and follows these set-up calls.
    fn native(&mut self, context: Context, setups: Vec<Setup>, is_setup: bool) {
        let context = DriverContext { variables: context.0, folder: context.1 };
        let mut setups = Vec::from_iter(setups.into_iter().map(|setup| setup.0));
        setups.iter_mut().for_each(|call| _ = call.context.take_if(|own| *own == context));
        let config = NativeConfig { signature: self.signature.clone(), context, setups, is_setup };
        self.native_config = Some(config);
    }
}

impl Launch {
    /// Completes it, once it has all its arguments.
    pub fn set_kernel(&mut self, kernel: KernelRef) {
        let client::Launch { reads, writes, halos, padded, .. } = &mut self.inner;
        for &field in self.shapes.iter().filter(|field| !writes.contains(field)) {
            place(reads, field);
        }
        padded.retain(|field| halos.iter().all(|(exchanged, _)| exchanged != field));
        self.inner.kernel = kernel;
    }

    /// Whether its tasks draw random numbers by partition.
    pub fn has_generator(&self) -> bool {
        self.signature.arguments.iter().any(|argument| matches!(argument, Argument::Random { .. }))
    }

    pub fn with(&self, params: &[Bound<'_, PyAny>]) -> PyResult<client::Launch> {
        let params = params.iter().zip(&self.integers).map(|(param, &is_integer)| {
            if is_integer { integer(param) } else { convert::operand(param) }
        });
        Ok(client::Launch { params: params.collect::<PyResult<_>>()?, ..self.inner.clone() })
    }
}

/// What a native kernel sees of the driver's process: its environment variables, and its folder.
type Context = (Vec<(Vec<u8>, Vec<u8>)>, Option<PathBuf>);

/// A launch with no fields, which every copy of its library repeats before later tasks.
#[pyclass(frozen, from_py_object)]
#[derive(Clone)]
pub struct Setup(SetupCall);

#[pymethods]
impl Setup {
    #[new]
    fn new(
        name: String,
        launch: &Launch,
        numbers: Vec<Bound<'_, PyAny>>,
        iteration: u64,
        context: Context,
    ) -> PyResult<Self> {
        let number = |given| Ok(integer(given)?.literal().unwrap_or_default());
        let params = numbers.iter().map(number).collect::<PyResult<_>>()?;
        let context = Some(DriverContext { variables: context.0, folder: context.1 });
        let (signature, iteration) = (launch.signature.clone(), Iteration(iteration));
        Ok(Self(SetupCall { name, signature, params, iteration, context }))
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
