#!/usr/bin/env bash
# Runs what `cargo test --workspace` does, with most test programs side by side.
# It leaves the simulator to `make test-sim`. Given one of Cargo's target options, it runs only that.
set -euo pipefail
cd "$(dirname "$0")/.."

if [[ $# -gt 0 ]]; then
    code=0
    said=$(cargo test --workspace --locked --no-fail-fast --quiet "$1" 2>&1) || code=1
    printf '%s\ncargo test %s took %s s\n' "$said" "$1" $SECONDS
    exit $code
fi

list_programs='
import json, sys
targets = [it for package in json.load(sys.stdin)["packages"] for it in package["targets"]]
print(*sorted({"--test=" + it["name"] for it in targets if it["kind"] == ["test"]} - {"--test=sim"}))'
programs=$(cargo metadata --no-deps --format-version 1 | python3 -c "$list_programs")
code=0
side_by_side() { xargs --max-args 1 --max-procs $((($(nproc) + 3) / 4)) testing/rust-tests.sh <<<"$*" || code=1; }
# These run real processes against the clock, and each fills the machine.
timed=(--lib --test=cluster --test=crashes --test=jobs --test=requests --test=faults)
for program in "${timed[@]}"; do
    side_by_side "$program"
    programs=${programs/"$program"/}
done
side_by_side "$programs" --bins --doc
exit $code
