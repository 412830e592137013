//! `--cpu`: holds a Python driver to the instructions of an older processor.
//!
//! A job's answer is that of its driver's machine, so machines with fewer instructions are left out.
//! Libraries choose their code as they are loaded, so only the command that starts Python can do this.

use std::process::Command;

use crate::{Error, Result};

#[derive(clap::Args)]
pub(super) struct CpuArg {
    /// Compute as a processor of this level would, so that all machines of that level or higher can run the kernels
    #[arg(long, value_name = "LEVEL")]
    cpu: Option<Level>,
}

/// The levels of the x86-64 architecture.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Level {
    /// SSE4.2
    #[value(name = "x86-64-v2")]
    V2,
    /// AVX2 and FMA
    #[value(name = "x86-64-v3")]
    V3,
    /// AVX-512
    #[value(name = "x86-64-v4")]
    V4,
}

/// NumPy's names, before and since 2.4, for what the next level adds to each. It ignores unknown names.
const NUMPY_FEATURES_ABOVE: [&str; 3] = [
    "AVX F16C FMA3 AVX2 X86_V3",
    "AVX512F AVX512CD AVX512_SKX X86_V4",
    "AVX512_KNL AVX512_KNM AVX512_CLX AVX512_CNL AVX512_ICL AVX512_SPR",
];
const WITHOUT_FMA: &str = "glibc.cpu.hwcaps=-AVX2,-FMA,-FMA4,-AVX2_Usable,-FMA_Usable,-FMA4_Usable";

impl Level {
    /// What LLVM, OpenBLAS and XLA call it.
    fn names(self) -> [&'static str; 3] {
        match self {
            Self::V2 => ["x86-64-v2", "Nehalem", "SSE4_2"],
            Self::V3 => ["x86-64-v3", "Haswell", "AVX2"],
            Self::V4 => ["x86-64-v4", "SkylakeX", "AVX512"],
        }
    }

    #[cfg(target_arch = "x86_64")]
    fn is_available(self) -> bool {
        match self {
            Self::V2 => is_x86_feature_detected!("sse4.2"),
            Self::V3 => is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma"),
            Self::V4 => is_x86_feature_detected!("avx512vl"),
        }
    }

    #[cfg(not(target_arch = "x86_64"))]
    fn is_available(self) -> bool {
        false
    }
}

impl CpuArg {
    /// The option, as it is passed on to `stencil run`.
    pub fn word(&self) -> Option<String> {
        self.cpu.map(|level| format!("--cpu={}", level.names()[0]))
    }

    /// Holds NumPy, OpenBLAS, the C library, Numba, JAX and `stencil.build` in `python` to the level, if there is one.
    pub fn apply(&self, python: &mut Command) -> Result<()> {
        let Some(level) = self.cpu else { return Ok(()) };
        let [name, blas, xla] = level.names();
        if !level.is_available() {
            return Err(Error::bad_input(format!(
                "this machine's processor lacks the instructions of {name}; give --cpu a lower level"
            )));
        }
        let xla_flags = std::env::var("XLA_FLAGS").unwrap_or_default();
        // A submitted driver that is run again inherits the flags of its first run.
        let others = xla_flags.split_whitespace().filter(|it| !it.starts_with("--xla_cpu_max_isa"));
        let limit = format!("--xla_cpu_max_isa={xla}");
        python.env("XLA_FLAGS", Vec::from_iter(others.chain([&*limit])).join(" "));
        python.env("NPY_DISABLE_CPU_FEATURES", NUMPY_FEATURES_ABOVE[level as usize..].join(" "));
        python.env_remove("NPY_ENABLE_CPU_FEATURES").env("OPENBLAS_CORETYPE", blas);
        python.envs((level == Level::V2).then_some(("GLIBC_TUNABLES", WITHOUT_FMA)));
        python.envs([
            ("NUMBA_CPU_NAME", name),
            ("NUMBA_CPU_FEATURES", ""),
            ("STENCIL_LEVEL", name),
        ]);
        Ok(())
    }
}
