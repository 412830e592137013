//! Describes what a kernel's results depend on in the machine that runs it.
//!
//! Only what the kernel uses is described, so one that uses nothing but exact operations runs
//! anywhere. The C library's functions are described by what they return, not by their version:
//! it picks code by the processor, and most of its updates change nothing (`journal/unlike-machines.md`).
#![allow(unsafe_code)]

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{CStr, c_int, c_void};
use std::path::PathBuf;
use std::sync::LazyLock;

use libloading::os::unix::Library;
use serde::{Deserialize, Serialize};
use stencil_model::KernelError;
use xxhash_rust::xxh3::xxh3_64;

use crate::float_modes::StartingModes;
use crate::native::elf::Elf;
use crate::time_zone;

/// With and without fused multiply-adds, `exp` differs for about one argument in two thousand.
const SAMPLES: usize = 50_000;

/// The functions of the maths library whose results IEEE 754 fixes, named for `double`.
const EXACT: &str = "sqrt fabs floor ceil trunc round lround llround rint lrint llrint nearbyint \
    roundeven fmod remainder remquo fma fmin fmax fdim copysign nextafter frexp ldexp scalbn logb \
    ilogb modf nan isnan isinf finite __fpclassify";
const UNARY: &str = "exp exp2 exp10 expm1 log log2 log10 log1p sin cos tan asin acos atan sinh cosh \
    tanh asinh acosh atanh cbrt erf erfc tgamma lgamma j0 j1 y0 y1";
const BINARY: &str = "pow atan2 hypot";
/// Functions that are not sampled themselves, such as the complex ones, are built on these.
const BASIC: &str = "exp log sin cos atan2 pow hypot";

/// Facts about a machine, by a name that a person can read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Platform(BTreeMap<String, u64>);

impl Platform {
    /// What matters to a library that imports these symbols, and links to these libraries.
    pub fn of_library(imports: &BTreeSet<String>, linked: &BTreeMap<String, PathBuf>) -> Self {
        let mut platform = Self::default();
        // SAFETY: the maths library is loaded already.
        if let Ok(maths) = unsafe { Library::new("libm.so.6") } {
            StartingModes::default()
                .isolated(|| imports.iter().for_each(|name| platform.add(&maths, name)));
        }
        let needs_zone = |name: &String| time_zone::matters_to(name);
        let mut has_zone = imports.iter().any(needs_zone);
        for (name, path) in linked {
            let contents = std::fs::read(path).unwrap_or_default();
            platform.0.insert(format!("the version of {name}"), xxh3_64(&contents));
            has_zone |= Elf::parse(contents).is_some_and(|elf| elf.imports.iter().any(needs_zone));
        }
        if has_zone {
            platform.0.insert("the time zone (`TZ`)".into(), time_zone::sample());
        }
        // Linear algebra and Fourier transforms pick their code by the processor.
        if !linked.is_empty() || imports.iter().any(|name| name.starts_with("_gfortran_matmul_")) {
            platform.0.insert("the processor's vector instructions".into(), vector_instructions());
        }
        platform
    }

    /// Describes the function of the C maths library that is called `name`, in one number.
    pub fn sample_maths(name: &str) -> u64 {
        let names = [name.to_owned(), format!("{name}f")].into();
        Self::of_library(&names, &BTreeMap::new()).0.values().fold(0, |all, one| all ^ one)
    }

    /// Describes the time zone that this process has now, in one number.
    pub fn sample_time_zone() -> u64 {
        time_zone::sample()
    }

    /// The facts that come from the machine itself, and not from the version of a library.
    pub fn of_processor(&self) -> impl Iterator<Item = (String, u64)> {
        self.0.clone().into_iter().filter(|(name, _)| !name.starts_with("the version of lib"))
    }

    pub(crate) fn check_against(&self, drivers: &Self) -> Result<(), KernelError> {
        let differing = drivers.0.iter().filter(|&(name, fact)| self.0.get(name) != Some(fact));
        let differing: Vec<_> = differing.map(|(name, _)| &**name).collect();
        match differing.is_empty() {
            true => Ok(()),
            false => Err(KernelError::unlike_machine(differing.join(", "))),
        }
    }

    fn add(&mut self, maths: &Library, name: &str) {
        let is_in =
            |list| words(list).any(|word| word == name || name.strip_suffix('f') == Some(word));
        if is_in(UNARY) || is_in(BINARY) {
            let is_double = words(UNARY).chain(words(BINARY)).any(|word| word == name);
            let results = || sample(maths, name, is_double, is_in(BINARY)).unwrap_or_default();
            self.0.entry(format!("the results of `{name}`")).or_insert_with(results);
        } else if let Some(suffix) = name.strip_prefix("sincos").filter(|&suffix| suffix != "l") {
            ["sin", "cos"].iter().for_each(|part| self.add(maths, &format!("{part}{suffix}")));
        } else if name.starts_with("_ZGV")
            || !(is_in(EXACT) || name.starts_with("fe")) && is_maths(maths, name)
        {
            words(BASIC).for_each(|basic| self.add(maths, basic));
            // SAFETY: it returns a static C string.
            let version = unsafe { CStr::from_ptr(libc::gnu_get_libc_version()) };
            self.0.insert("the version of the C library".into(), xxh3_64(version.to_bytes()));
        }
    }

    /// How many shared libraries this process has loaded since it began.
    pub fn libraries_loaded() -> u64 {
        unsafe extern "C" fn first(
            info: *mut libc::dl_phdr_info,
            _: usize,
            to: *mut c_void,
        ) -> c_int {
            // SAFETY: the loader passes a valid description, and `to` is the count below.
            unsafe { *to.cast() = (*info).dlpi_adds };
            1
        }
        let mut count = 0_u64;
        // SAFETY: `count` outlives the call.
        unsafe { libc::dl_iterate_phdr(Some(first), (&raw mut count).cast()) };
        count
    }
}

fn words(list: &'static str) -> impl Iterator<Item = &'static str> {
    list.split_whitespace()
}

/// Whether `name` is in the maths library itself. A lookup also searches the C library.
fn is_maths(maths: &Library, name: &str) -> bool {
    // SAFETY: the C library is loaded already, and no symbol is used.
    unsafe {
        let is_in = |library: &Library| library.get::<*const ()>(name).is_ok();
        is_in(maths) && !Library::new("libc.so.6").is_ok_and(|c| is_in(&c))
    }
}

static ARGUMENTS: LazyLock<Vec<(f64, f64)>> = LazyLock::new(|| {
    let argument = |number: usize| {
        let bits = xxh3_64(&number.to_le_bytes());
        let scale = [1.0, 1.0, 1.0, -1.0, 0.01, 4.0, -4.0, 60.0][bits as usize % 8];
        (bits >> 11) as f64 / (1_u64 << 52) as f64 * scale
    };
    (0..SAMPLES).map(|n| (argument(n), argument(n + SAMPLES))).collect()
});

/// A hash of what the function called `name` returns for many arguments of many sizes.
fn sample(maths: &Library, name: &str, is_double: bool, is_binary: bool) -> Option<u64> {
    type Unary<T> = extern "C" fn(T) -> T;
    type Binary<T> = extern "C" fn(T, T) -> T;
    // Kernels bind to the process's first definition, which may be one in `LD_PRELOAD`.
    let process = Library::this();
    // SAFETY: the symbol is not used.
    let library = if unsafe { process.get::<*const ()>(name) }.is_ok() { &process } else { maths };
    // SAFETY: the C standard gives these functions these types.
    let function: Box<dyn Fn(f64, f64) -> f64> = unsafe {
        match (is_double, is_binary) {
            (true, false) => {
                let f = *library.get::<Unary<f64>>(name).ok()?;
                Box::new(move |x, _| f(x))
            }
            (true, true) => {
                let f = *library.get::<Binary<f64>>(name).ok()?;
                Box::new(move |x, y| f(x, y))
            }
            (false, false) => {
                let f = *library.get::<Unary<f32>>(name).ok()?;
                Box::new(move |x, _| f(x as f32).into())
            }
            (false, true) => {
                let f = *library.get::<Binary<f32>>(name).ok()?;
                Box::new(move |x, y| f(x as f32, y as f32).into())
            }
        }
    };
    let results = ARGUMENTS.iter().map(|&(x, y)| function(x, y)).filter(|result| !result.is_nan());
    Some(xxh3_64(Vec::from_iter(results.map(f64::to_le_bytes)).as_flattened()))
}

/// One bit for each set of instructions that numerical libraries choose their code by.
fn vector_instructions() -> u64 {
    #[cfg(target_arch = "x86_64")]
    let present = [
        is_x86_feature_detected!("avx"),
        is_x86_feature_detected!("avx2"),
        is_x86_feature_detected!("fma"),
        is_x86_feature_detected!("avx512f"),
        // Only AMD's processors have this, and some libraries choose by the maker.
        is_x86_feature_detected!("sse4a"),
    ];
    #[cfg(target_arch = "aarch64")]
    let present = [std::arch::is_aarch64_feature_detected!("sve")];
    #[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
    let present = [false];
    present.into_iter().fold(0, |bits, is_present| bits << 1 | u64::from(is_present))
}
