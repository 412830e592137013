"""What it costs to couple an ocean to an atmosphere, both ways in every step. Results are checked.

The grids have 180 by 360 and 94 by 192 cells, with conservative weights. --scale multiplies the
number of cells in both, and --levels gives their fields more.
"""

import json
import os
import tempfile
import time

import numpy as np
import psutil
import xarray
from lab_files import CLOCKS, timed_steps
from scipy import sparse
from support import cluster, command, options, report

import stencil
from stencil import halo, write

STEPS, WARM_UP = 200, 10


def conservative(target, source):
    """The share of each target cell that each source cell covers. The grids' seams are opposite."""
    axes = []
    for ours, theirs, shift in zip(target, source, (0, source[1] // 2), strict=True):
        a, b = np.arange(ours + 1) / ours, np.arange(theirs + 1) / theirs
        shared = np.minimum.outer(a[1:], b[1:]) - np.maximum.outer(a[:-1], b[:-1])
        axes.append(sparse.csr_matrix(np.roll(shared.clip(0) * ours, shift, 1)))
    return sparse.kron(*axes, "csr")


def mix(u, other):
    own = u[1:-1, 1:-1]
    around = u[:-2, 1:-1] + u[2:, 1:-1] + u[1:-1, :-2] + u[1:-1, 2:]
    own += 0.2 * (around - 4 * own) + 0.1 * (other - own)


def serial(state, seas, matrices):
    """Returns the final state, and the CPU seconds of a step."""
    start = time.process_time()
    for _ in range(STEPS + WARM_UP):
        state = [np.where(sea[..., None], it, 0) for sea, it in zip(seas, state, strict=True)]
        padded = [np.pad(it, [(1, 1), (1, 1), (0, 0)], "wrap") for it in state]
        for it, matrix, own, other in zip(padded, matrices, state, state[::-1], strict=True):
            mix(it, (matrix @ other.reshape(-1, other.shape[-1])).reshape(own.shape))
        state = [it[1:-1, 1:-1] for it in padded]
    return state, (time.process_time() - start) / (STEPS + WARM_UP)


def peaks_mib(args):
    """The greatest peak memory of each kind of process."""

    def peak(pid):
        with open(f"/proc/{pid}/status") as file:
            return int(file.read().split("VmHWM:")[1].split()[0]) // 1024

    status = json.loads(command("status", "--cluster", args.where, "--json"))
    pids = {"driver": [os.getpid()]}
    for it in [] if args.cluster else status["processes"]:
        pids.setdefault(it["role"], []).append(it["pid"])
    pids["host"] = [
        it.pid for pid in pids.get("worker", ()) for it in psutil.Process(pid).children()
    ]
    return {f"{role}_mib": max(map(peak, each), default=0) for role, each in pids.items()}


def couple(job, folder, args):
    shapes = [tuple(round(n * args.scale**0.5) for n in it) for it in ((180, 360), (94, 192))]
    seas = [np.ones(shape, bool) for shape in shapes]
    seas[0][: shapes[0][0] // 2, : shapes[0][1] // 3] = False
    first = [np.random.default_rng(0).random((*shape, args.levels)) for shape in shapes]
    grids = [job.grid(it.shape, args.tiles, periodic=True, mask=it) for it in seas]
    fields = [grid.field(*it) for grid, *it in zip(grids, "tq", first, strict=True)]
    seen = [it.grid.field(f"beside {it.name}", extra=(args.levels,)) for it in fields]
    matrices, regridders, set_up = [conservative(*shapes), conservative(*shapes[::-1])], [], 0.0
    for nth, it in enumerate(matrix.tocoo() for matrix in matrices):
        links = {"row": ("n_s", it.row + 1), "col": ("n_s", it.col + 1), "S": ("n_s", it.data)}
        xarray.Dataset(links).to_netcdf(path := os.path.join(folder, f"{nth}.nc"))
        job.wait()
        start = time.perf_counter()
        regridders.append(job.regridder(grids[1 - nth], grids[nth], weights=path, land=0))
        job.wait()
        set_up += time.perf_counter() - start

    def step(_):
        for nth, regrid in enumerate([] if args.uncoupled else regridders):
            regrid(fields[1 - nth], seen[nth])
        for field, other in zip(fields, seen, strict=True):
            job.launch(mix, write(halo(field)), other)

    seconds = timed_steps(job, args, STEPS + WARM_UP, WARM_UP, step, job.wait) / STEPS
    figures = dict(zip(("ms_a_step", *CLOCKS[1:]), (1e3 * seconds).tolist(), strict=True))
    figures |= {"weights": sum(it.nnz for it in matrices), "set_up_s": set_up} | peaks_mib(args)
    wanted, serial_s = serial(first, seas, [it * (not args.uncoupled) for it in matrices])
    for field, sea, it in zip(fields, seas, wanted, strict=True):
        assert np.array_equal(field.fetch()[sea], it[sea])
    return figures | {"serial_ms": 1e3 * serial_s}


def main():
    parser = options(__doc__, machines=4, cores=1)
    parser.add_argument("--scale", type=int, default=1)
    parser.add_argument("--levels", type=int, default=1)
    parser.add_argument("--tiles", type=int, nargs=2, default=(2, 4))
    parser.add_argument("--uncoupled", action="store_true", help="never call the regridders")
    args = parser.parse_args()
    with cluster(args) as args.where:
        for _ in range(args.repeats):
            with tempfile.TemporaryDirectory() as folder, stencil.Job(cluster=args.where) as job:
                figures = couple(job, folder, args)
            case = {it: getattr(args, it) for it in ("scale", "levels", "tiles", "uncoupled")}
            report(args, **case, **figures)


if __name__ == "__main__":
    main()
