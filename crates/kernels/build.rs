//! Compiles the shim, which the crate then embeds.

use std::path::PathBuf;

const SOURCE: &str = "src/native/shim.c";

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed={SOURCE}");
    let output = PathBuf::from(std::env::var("OUT_DIR")?).join("libstencil_shim.so");
    // It is optimised in every profile, since its `dlopen` must end in a tail call.
    let mut compiler = cc::Build::new().opt_level(2).debug(false).try_get_compiler()?.to_command();
    compiler.args(["-std=gnu11", "-shared", SOURCE, "-o"]).arg(output);
    compiler.args(["-Wl,-Bsymbolic", "-ldl", "-lm"]);
    match compiler.status()?.success() {
        true => Ok(()),
        false => Err(format!("{compiler:?} failed").into()),
    }
}
