#!/usr/bin/env bash
# What faults cost, on a cluster of network namespaces on this host: three runs of each, as JSON lines.
# Tasks sleep, so the cores are emulated; the processes, disks and faults are real.
#
# usage: recovery.sh STENCIL_LAB SCRATCH_FOLDER > results/recovery.jsonl
# The last benchmark needs 16 GB in the scratch folder, and 6 GB of memory.
set -euo pipefail
audit=$1 scratch=$2

thrice() {
    for _ in 1 2 3; do
        "$audit" measure "$1" --partition-bytes "$2" --scratch "$scratch"
    done
}

for bytes in 8192 $((16 << 20)); do
    thrice killed-worker "$bytes"
    thrice silent-machine "$bytes"
done
thrice killed-leader 8192
thrice silent-leader 8192
thrice pauses 8192
thrice memory 125000000
