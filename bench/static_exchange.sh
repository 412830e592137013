#!/usr/bin/env bash
# One machine's part in three runs of the hand-written ring, with 20 partitions of 2 ms tasks.
# Start it on every machine within a minute, with the same arguments but for its own address.
# The first host prints each run's efficiency and digest.
#
# usage: static_exchange.sh PROGRAM OWN_HOST PORT RXxRY HOST...
#   PROGRAM   static_exchange.c, compiled
#   PORT      the first of those that it uses: three for each host
#   RXxRY     how the hosts are laid out, row by row; 8x7 needs 56
# THREADS [8] and STEPS [300] may be set in the environment.
set -euo pipefail
(($# >= 5)) || { echo "usage: $0 PROGRAM OWN_HOST PORT RXxRY HOST..." >&2; exit 2; }
program=$1 own=$2 port=$3 layout=$4
hosts=("${@:5}")

rank=0
until [[ ${hosts[rank]} == "$own" ]]; do
    ((++rank < ${#hosts[@]})) || { echo "$own is not among the hosts" >&2; exit 2; }
done

for run in 0 1 2; do
    command=("$program" "$rank" $((port + run * ${#hosts[@]})) "$layout" 5x4
        "${THREADS:-8}" "${STEPS:-300}" 2000 "${hosts[@]}")
    if ((rank == 0)); then
        { "${command[@]}" | sha256sum; } 2>&1
    else
        "${command[@]}"
    fi
done
