#!/bin/bash
# usage: compare.sh STENCIL one-host|delayed|kernels
# One round of the comparisons in journal/automatic-tiles.md, on a host of 32 CPUs.
# STENCIL is the installed package's command. Each run prints a line.
set -euo pipefail
stencil=$1 here=$(dirname "$0")
median_us=1150

ocean() { # TILES COMMAND...
  local options=(--tiles "$1")
  [[ $1 == fixed ]] && options=()
  "${@:2}" "${options[@]}" --json 2>/dev/null | python3 -c '
import json, sys
run = json.load(sys.stdin)
print(sys.argv[1], run["partitions"], "%.3f %.3f" % (run["efficiency"], run["goodput"]), run["digest"][:4])' "$1"
}

kernel() { # CPUS DELAY KERNEL CELLS
  local network=("$here/delayed.sh" "$2")
  [[ $2 == 0 ]] && network=()
  local workers=(--machines 4 --workers 1 --cores 2)
  [[ $3 == hot ]] && workers=(--machines 1 --workers 1 --cores 8)
  taskset -c "$1" "${network[@]}" "$stencil" run "${workers[@]}" \
    "$here/kernels.py" -- "$3" "$4" --rounds 1 2>/dev/null | python3 -c '
import json, sys
runs = [json.loads(line) for line in sys.stdin]
print(*sys.argv[1:], *("%s=%.2f" % (run["grain"], run["stage_ms"]) for run in runs), runs[-1]["tiles"])' "${@:2}"
}

case $2 in
one-host) # Real: 3 workers of 8 cores.
  for tiles in ${TILES-fixed auto 15x11}; do
    ocean "$tiles" "$stencil" bench ocean --grid 11x8 --steps 600 --warmup 200 --machines 3 --workers 1 --cores 8
  done ;;
delayed) # Emulated: 28 workers of 8 cores.
  for tiles in ${TILES-fixed 35x23 42x28 52x34 auto}; do
    ocean "$tiles" "$here/delayed.sh" $median_us "$stencil" bench ocean --grid 35x23 --steps 400 --warmup 200 \
      --kernel wait --machines 28 --workers 1 --cores 8
  done ;;
kernels) # Real: 8 cores, on ten CPUs with the control plane. Milliseconds a stage.
  for delay in 0 $median_us; do
    kernel 0-9 $delay c 512 &
    kernel 10-19 $delay numpy 2048 &
    { kernel 20-29 $delay c 192; kernel 20-29 $delay numpy 512; ((delay)) || kernel 20-29 0 hot 192; } &
    wait
  done ;;
esac
