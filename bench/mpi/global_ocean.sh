#!/usr/bin/env bash
# Times the global ocean under a plain MPI driver, a tuned one and Stencil in turn, on all the cores
# of this host. Each run prints a line of JSON. Runs of one size must have one digest.
#
#     bench/mpi/global_ocean.sh [TURNS] [DEGREES:STEPS]...
set -euo pipefail
job=$(dirname "$0")/../python/global_ocean.py
cores=$(nproc) turns=${1:-3} sizes=("${@:2}")
[ ${#sizes[@]} -gt 0 ] || sizes=(1:300 0.5:150 0.25:100)
export OMPI_MCA_hwloc_base_binding_policy=core
cluster=$(mktemp -d)/cluster
trap 'stencil down --cluster "$cluster" >/dev/null; rm -r "$(dirname "$cluster")"' EXIT
stencil up --cluster "$cluster" --machines 1 --cores "$cores" >/dev/null 2>&1

for _ in $(seq "$turns"); do
  for size in "${sizes[@]}"; do
    options=(--degrees "${size%:*}" --steps "${size#*:}" --warmup 20)
    python "$job" "${options[@]}" --mpi "$cores"
    python "$job" "${options[@]}" --mpi "$cores" --tuned
    python "$job" "${options[@]}" --cluster "$cluster" 2>/dev/null
  done
done
