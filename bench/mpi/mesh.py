"""Times `examples/mesh` under Stencil and under MPI in turn, on this host's allowed CPUs."""

import argparse
import hashlib
import json
import os
import re
import runpy
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np

import stencil

EXAMPLE = Path(__file__).resolve().parents[2] / "examples/mesh"
STENCIL = sys.executable, "-m", "stencil"


def run(*words: object) -> str:
    done = subprocess.run([*map(str, words)], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return done.stdout + done.stderr


def seconds(printed: str) -> float:
    return float(re.findall(r"took (\S+) s", printed)[0])


def save_mesh(path: Path, rows: int, ranks: int) -> None:
    """Gives the MPI program its own parts from METIS, one for each rank."""
    triangles, *_ = runpy.run_path(str(EXAMPLE / "world.py"))["triangulate"](rows)
    with stencil.Job(reference=True) as job:
        mesh = job.mesh(triangles, ranks)
        rank, near = mesh.field("rank", on="nodes"), mesh.connectivity("nodes", "nodes")
        job.launch(lambda task, it: it.fill(task.partition), stencil.TASK, stencil.out(rank))
        items = np.concatenate([near.shape, near.ravel(), rank.fetch()])
    items.astype(np.int32).tofile(path)


def main(args: argparse.Namespace, folder: Path) -> None:
    cores, rival = len(os.sched_getaffinity(0)), folder / "rival"
    run(
        "mpicc",
        "-O3",
        "-march=native",
        "-ffp-contract=off",
        EXAMPLE / "mpi_diffusion.c",
        "-o",
        rival,
    )
    save_mesh(folder / "mesh", args.rows, cores)
    mpirun = ["mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none"]
    mpirun += ["--mca", "pml", "ob1", "--mca", "btl", f"self,{args.transport}"]
    line = [rival, folder / "mesh", args.levels, args.steps, folder / "result"]
    ranks = [
        it for cpu in os.sched_getaffinity(0) for it in (":", "-n", 1, "taskset", "-c", cpu, *line)
    ]
    cluster = "--cluster", folder / "cluster"
    size = "--rows", args.rows, "--levels", args.levels, "--steps", args.steps
    run(*STENCIL, "up", *cluster, "--machines", args.machines, "--cores", cores // args.machines)
    try:
        for _ in range(args.repeats):
            ours = run(*STENCIL, "run", *cluster, EXAMPLE / "diffusion.py", "--", *size)
            theirs = run(*mpirun, *ranks[1:])
            assert hashlib.sha256((folder / "result").read_bytes()).hexdigest() in ours
            times = {"stencil_s": seconds(ours), "mpi_s": seconds(theirs)}
            print(json.dumps(vars(args) | times), flush=True)
    finally:
        run(*STENCIL, "down", *cluster)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {
        "rows": 280,
        "levels": 47,
        "steps": 1000,
        "machines": 4,
        "repeats": 3,
    }.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--transport", choices=["tcp", "vader"], default="tcp", help="MPI's")
    with tempfile.TemporaryDirectory() as temporary:
        main(parser.parse_args(), Path(temporary))
