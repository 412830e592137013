"""A field that is declared before its grid has names is exported under the default names."""

import json, subprocess, sys, tempfile

import numpy as np
import xarray as xr

import stencil

with tempfile.TemporaryDirectory() as folder:
    def command(verb, *words):
        line = [sys.executable, "-m", "stencil", verb, "--cluster", f"{folder}/c", *words]
        return subprocess.run(line, capture_output=True, text=True, check=True, timeout=120).stdout

    given = xr.DataArray(np.arange(16.0).reshape(4, 4), dims=("x", "y"))
    command("up", "--machines", "3", "--cores", "1")
    try:
        with stencil.Job("names", cluster=f"{folder}/c") as job:
            job.grid((4, 4), (2, 2)).field("u").upload(given)
            job.launch(lambda: None)
            job.end_iteration()
            job.wait()
            export = json.loads(command("export", "names", f"{folder}/e", "--json"))["folder"]
        got = xr.open_zarr(export).u.load()
    finally:
        command("down")
is_right = not {"x", "y"} <= set(got.dims) or np.array_equal(got.transpose("x", "y"), given)
print(f"{'HELD' if is_right else 'BROKEN'}: axes {given.dims} were exported as {got.dims}")
sys.exit(not is_right)
