"""The first mean in a folder that a resume begins claims a longer time than it covers."""

import os, subprocess, sys, tempfile
from pathlib import Path

import xarray

MODEL = """import os, sys, stencil
def add(u): u += 1
with stencil.Job(workers=1) as job:
    u = job.grid((2,), (2,)).field("u")
    mean = job.output(sys.argv[1], u, mean=True)
    for step in job.steps(16, stencil.State() if "state" in sys.argv else None):
        job.wait()
        if step == 9 and sys.argv[1] == "first":
            os._exit(9)
        job.launch(add, stencil.write(u))
        mean.sample()
        if step % 4 == 3:
            mean.write(step + 1)
"""
with tempfile.TemporaryDirectory() as folder:
    def stencil(*words):
        variables = os.environ | {"STENCIL_CLUSTER": f"{folder}/cluster"}
        return subprocess.run([sys.executable, "-m", "stencil", *words], cwd=folder, env=variables, capture_output=True, text=True, timeout=120)

    Path(folder, "model.py").write_text(MODEL)
    stencil("up", "--machines", "3", "--cores", "1", "--controllers", "1").check_returncode()
    try:
        stencil("run", "model.py", "--name", "job", "--", "first", *sys.argv[1:])
        stencil("export", "job", "exports").check_returncode()
        stencil("cancel", "job")
        resumed = stencil("run", "model.py", "--resume-from", "exports", "--", "second", *sys.argv[1:])
    finally:
        stencil("down")
    wrong = []
    if resumed.returncode == 0:
        output = xarray.open_zarr(f"{folder}/second", chunks=None)
        records = zip(output.u.values[:, 0].tolist(), output.time_bounds.values.tolist())
        wrong = [(mean, (first, last)) for mean, (first, last) in records if mean != (first + 1 + last) / 2]
print(f"BROKEN: these means are not of their bounds: {wrong}" if wrong else f"HELD: the resume exited with {resumed.returncode}")
sys.exit(bool(wrong))
