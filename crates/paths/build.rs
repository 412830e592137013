//! Compiles the preloaded library, which the crate then embeds.

use std::path::PathBuf;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=library");
    let mut sources = Vec::new();
    for entry in std::fs::read_dir("library")? {
        sources.extend(Some(entry?.path()).filter(|it| it.extension().is_some_and(|it| it == "c")));
    }
    sources.sort();
    let output = PathBuf::from(std::env::var("OUT_DIR")?).join("libstencil_paths.so");
    // It is optimised in every profile, since its `dlopen` must end in a tail call.
    let mut compiler = cc::Build::new().opt_level(2).debug(false).try_get_compiler()?.to_command();
    compiler.args(["-std=gnu11", "-shared", "-fvisibility=hidden", "-U_FORTIFY_SOURCE"]);
    compiler.args(sources).arg("-o").arg(output);
    compiler.args(["-Wl,-Bsymbolic", "-Wl,-z,now", "-Wl,--no-as-needed", "-ldl", "-lpthread"]);
    // Only `attach.c` refers to the list of replacements, and in a way that Zig's linker overlooks.
    compiler.arg("-Wl,--no-gc-sections");
    match compiler.status()?.success() {
        true => Ok(()),
        false => Err(format!("{compiler:?} failed").into()),
    }
}
