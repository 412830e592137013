//! The instruction levels for which a library may be built (`journal/instruction-levels.md`).

/// Those above the baseline, narrowest first. `python/stencil/_libraries/levels.py` has their flags.
pub(super) const NAMES: [&str; 2] = ["x86-64-v3", "x86-64-v4"];

/// The levels that this process runs: its processor's, up to that in `STENCIL_LEVEL`.
pub fn instruction_levels() -> Vec<&'static str> {
    #[cfg(target_arch = "x86_64")]
    let present = [
        is_x86_feature_detected!("avx2"),
        is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512vl")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512bw"),
    ];
    #[cfg(not(target_arch = "x86_64"))]
    let present = [false; 2];
    let limit = std::env::var("STENCIL_LEVEL").ok();
    let is_allowed = |name: &str| limit.as_deref().is_none_or(|limit| name <= limit);
    let levels = NAMES.into_iter().zip(present);
    levels.filter(|&(name, is_present)| is_present && is_allowed(name)).map(|it| it.0).collect()
}
