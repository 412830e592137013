#!/bin/sh
# How many iterations a second three real controllers sustain, for 12,000 and for 1,200 workers that
# finish at once. Prints one JSON line for each run.
#
# usage: bench/control.sh STENCIL [RUNS]
set -eu
stencil=${1:?give the stencil binary}
for _ in $(seq "${2:-3}"); do
    for workers in 12000 1200; do
        "$stencil" bench control --total-workers "$workers" --json
    done
done
