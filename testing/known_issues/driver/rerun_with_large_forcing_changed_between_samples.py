"""A rerun is accepted with other forcing of over 4 GiB that is in no local file, if it agrees where it is sampled."""

import subprocess, sys, tempfile
from pathlib import Path

import zarr

MODEL = """import os, sys, stencil, xarray as xr, zarr
class Server(zarr.storage.MemoryStore):
    "Like a store on a server, it only answers requests."
    def get(self, *given, **named): return zarr.storage.LocalStore("forcing.zarr").get(*given, **named)
    def list_dir(self, prefix): return zarr.storage.LocalStore("forcing.zarr").list_dir(prefix)
tau = xr.open_zarr(Server(read_only=True), chunks=None, consolidated=False).tau
def push(u): u += float(tau[10, 0])
job = stencil.Job()
u = job.grid((4,), (2,)).field("u")
for step in job.steps(int(sys.argv[1])):
    job.launch(push, stencil.write(u))
if sys.argv[1] == "6":
    print("total", u.fetch()[0], flush=True)
job.wait()
os._exit(0)
"""
with tempfile.TemporaryDirectory() as folder:
    def command(verb, *words):
        line = [sys.executable, "-m", "stencil", verb, "--cluster", f"{folder}/c", *words]
        return subprocess.run(line, cwd=folder, capture_output=True, text=True, timeout=200)

    Path(folder, "model.py").write_text(MODEL)
    tau = zarr.open_group(f"{folder}/forcing.zarr").create_array(
        "tau", shape=(5000, 1 << 17), chunks=(1, 1 << 17), dtype="f8", dimension_names=("time", "x")
    )
    command("up", "--machines", "1", "--cores", "1")
    try:
        for tau[10, 0], steps in (1.0, "3"), (100.0, "6"):
            done = command("run", "model.py", "--name", "job", "--", steps)
    finally:
        command("down")
is_broken = "total 303" in done.stdout
assert is_broken or "diverged" in done.stderr or "total 600" in done.stdout, done
print("BROKEN: the rerun gave 303, and neither 6 nor 600" if is_broken else "HELD: the runs were not mixed")
sys.exit(is_broken)
