#!/usr/bin/env bash
# Times the wheel's `stencil` command and the binary in turn, on work that is all overhead.
# Usage: wheel.sh BINARY INSTALLED-COMMAND [REPEATS]. It prints a line of JSON for each run.
set -euo pipefail

ring="bench ring --grid 16x16 --steps 3000 --task-us 0 --machines 3 --cores 2"
patch="bench patch --partitions 24000 --total-workers 1200 --move 300"
for _ in $(seq "${3:-5}"); do
    for words in "$ring" "$patch"; do
        # shellcheck disable=SC2086  # The words are several arguments.
        "$1" $words --json | sed 's/^{/{"build":"binary",/'
        # shellcheck disable=SC2086
        "$2" $words --json | sed 's/^{/{"build":"wheel",/'
    done
done
