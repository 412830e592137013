"""A rerun misjudges its inputs. The options are `touched` and `calls`.

It is refused because a file of over 4 GiB was only touched. It is accepted although one of over
100,000 cached calls has read other data.
"""

import os
import sys

import zarr
from _kit import NoCase, main

MODEL = """
import functools, os, sys, stencil, xarray as xr
%s
job = stencil.Job()
u = job.grid((4,), (2,)).field("u")
for step in job.steps(int(sys.argv[1]), stencil.State()):
    job.launch(push, stencil.write(u))
if sys.argv[1] == "6":
    print("ANSWER", u.fetch()[0], flush=True)
job.wait()
os._exit(0)
"""
DATASET = """tau = xr.open_dataset("forcing.zarr", engine="zarr", consolidated=False).tau
def push(u): u += float(tau[10, 0])"""
CALLS = """@functools.cache
def read(day): return 0.0 if day else float(open("tau.txt").read())
for day in range(100_001): read(day)
def push(u): u += read(0)"""


def find(case):
    option = sys.argv[1]
    script = case.write("model.py", MODEL % {"touched": DATASET, "calls": CALLS}[option])
    zarr.open_group(case.folder / "forcing.zarr").create_array(
        "tau", shape=(5000, 1 << 17), chunks=(1, 1 << 17), dtype="f8", dimension_names=("time", "x")
    )[10, 0] = 1.0
    case.write("tau.txt", "1")
    case.up("--machines", "1")
    if (first := case.run(script, "--name", "job", "--", 3, timeout=280)).code != 0:
        raise NoCase(first)
    os.utime(case.folder / "forcing.zarr/tau/c/10/0", (1, 1))
    case.write("tau.txt", "100")
    again = case.run(script, "--name", "job", "--", 6, timeout=280)
    print(again)
    found = {
        "touched": "diverged" in again.err and "the rerun was refused",
        "calls": again.answer == ["303.0"] and "the rerun gave 303",
    }[option]
    return [found] if found else []


main(find)
