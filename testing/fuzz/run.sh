#!/usr/bin/env bash
# Fuzzes each target named, or else all, side by side: testing/fuzz/run.sh SECONDS [TARGET...]
# It needs a nightly toolchain and `cargo install --locked cargo-fuzz`.
set -euo pipefail
cd "$(dirname "$0")/../.."
seconds=${1:?say for how many seconds}
shift
targets=("$@")
((${#targets[@]})) || mapfile -t targets < <(cargo fuzz list --fuzz-dir testing/fuzz)

packages=()
for module in $(find crates -name fuzzing.rs); do
    packages+=(-p "stencil-$(cut -d/ -f2 <<<"$module")")
done
STENCIL_CORPUS=$PWD/testing/fuzz/corpus cargo test -q "${packages[@]}" --lib fuzzing >/dev/null
# Panics and overflows are what we look for, and the address sanitizer would slow that severalfold.
cargo +nightly fuzz build --fuzz-dir testing/fuzz --sanitizer none
built=testing/fuzz/target/$(rustc +nightly --print host-tuple)/release

mkdir -p testing/fuzz/artifacts
pids=()
for target in "${targets[@]}"; do
    "$built/$target" "testing/fuzz/corpus/$target" -max_total_time="$seconds" -timeout=20 -malloc_limit_mb=512 \
        -artifact_prefix="testing/fuzz/artifacts/$target-" >"testing/fuzz/artifacts/$target.log" 2>&1 &
    pids+=($!)
done
status=0
for i in "${!pids[@]}"; do
    wait "${pids[i]}" || status=1
    echo "${targets[i]}: $(tail -n 1 "testing/fuzz/artifacts/${targets[i]}.log")"
done
exit $status
