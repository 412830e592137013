"""Heat spreads over a mesh of triangles, in C. `mpi_diffusion.c` is the same model under MPI."""

import argparse
import hashlib
import sys
import time
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from world import triangulate

import stencil
from stencil import halo, write


def warm(t: NDArray[np.float64], numbers: NDArray[np.int32]) -> None:
    t[...] = numbers[:, None] % 31 + np.arange(t.shape[1])


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--rows", type=int, default=60, help="circles of latitude")
parser.add_argument("--levels", type=int, default=47)
parser.add_argument("--steps", type=int, default=100)
parser.add_argument("--output", help="a UGRID file (.nc) or Zarr store for the result")
args = parser.parse_args()

triangles, lon, lat = triangulate(args.rows)
kernels = stencil.build(Path(__file__).with_name("kernels.c"))

with stencil.Job() as job:
    mesh = job.mesh(triangles, coords={"nodes": {"lon": lon, "lat": lat}})
    near = mesh.table("nodes", "nodes")
    t, new = (
        mesh.field(name, on="nodes", dims=("node", "level"), extra=(args.levels,))
        for name in ("t", "new")
    )
    job.launch(warm, write(t), mesh.numbers("nodes"))
    heat = float(t.sum())
    began = time.perf_counter()
    for _ in job.steps(args.steps):
        job.launch(kernels.diffuse, write(new), halo(t), near)
        job.launch(kernels.diffuse, write(t), halo(new), near)
    job.wait()
    print(f"{args.steps} steps took {time.perf_counter() - began:.3f} s", file=sys.stderr)
    if args.output:
        job.output(args.output, t).write()
    assert abs(float(t.sum()) / heat - 1) < 1e-12, "heat was lost"
    print(f"{mesh.counts['nodes']} nodes, of which the warmest has {float(t.max()):.4f}")
    print("digest", hashlib.sha256(t.fetch()).hexdigest())
