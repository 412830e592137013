"""What private copies and audits cost a native kernel, and what checksums cost a driver.

Run it with each release's Python in turn. It prints a line of JSON for each case. Workers have one
core each, so that a release whose cores share static variables gives the right answer too.
"""

import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np

import stencil
from stencil import write

WORKERS = 6
SOURCE = """module scratch
  real(8) :: work(SIDE, SIDE)
end module
integer(c_int) function step(task) bind(C)
  use stencil
  use scratch
  type(stencil_task) :: task
  real(c_double), pointer :: u(:, :)
  integer :: round
  call stencil_write(task, 1, u)
  do round = 1, ROUNDS
    BODY
  end do
  step = STENCIL_OK
end function
"""
IN_PLACE, THROUGH_SCRATCH = "u = u + 1", "work = u + 1; u = work"
# The body, the side of a tile, the rounds in a task, and the steps.
KERNELS = {
    "tiny": (IN_PLACE, 8, 1, 100_000),
    "compute": (IN_PLACE, 64, 200, 3000),
    "compute with scratch": (THROUGH_SCRATCH, 64, 120, 3000),
    "memory-bound with scratch": (THROUGH_SCRATCH, 1024, 1, 500),
}


def report(case: str, job: stencil.Job, steps: int, step: Callable[[], object]) -> None:
    step()
    job.wait()
    began = time.perf_counter()
    for _ in job.steps(steps):
        step()
    job.wait()
    step_us = round((time.perf_counter() - began) / steps * 1e6, 1)
    print(json.dumps({"case": case, "step_us": step_us}), flush=True)


def time_kernel(case: str, folder: Path) -> None:
    body, side, rounds, steps = KERNELS[case]
    source = SOURCE.replace("SIDE", str(side)).replace("ROUNDS", str(rounds))
    (folder / "k.f90").write_text(source.replace("BODY", body))
    kernel = stencil.build(folder / "k.f90").step
    with stencil.Job(cluster=folder / "cluster") as job:
        u = job.grid((side * WORKERS, side * 4), (WORKERS, 4)).field("u")
        report(case, job, steps, lambda: job.launch(kernel, write(u)))
        assert float(u.min()) == float(u.max()) == (steps + 1) * rounds


def time_data(folder: Path) -> None:
    np.save(folder / "forcing.npy", np.ones((384, 256)))
    with stencil.Job(cluster=folder / "cluster") as job:
        u = job.grid((384, 256), (WORKERS, 4)).field("u")
        report("read", job, 200, lambda: u.read(folder / "forcing.npy"))
        report("read and fetch", job, 50, lambda: (u.read(folder / "forcing.npy"), u.fetch()))


def main() -> None:
    with tempfile.TemporaryDirectory() as name:
        command, where = [sys.executable, "-m", "stencil"], ["--cluster", f"{name}/cluster"]
        size = ["--machines", str(WORKERS), "--cores", "1"]
        subprocess.run([*command, "up", *where, *size], check=True, capture_output=True)
        try:
            for case in KERNELS:
                time_kernel(case, Path(name))
            time_data(Path(name))
        finally:
            subprocess.run([*command, "down", *where], capture_output=True)


if __name__ == "__main__":
    main()
