"""Only kernels read an object's cached property. The driver changes its input, and makes a new object."""

import subprocess, sys, tempfile
from pathlib import Path

SCRIPT = """
import functools
import numpy as np
import stencil

class Forcing:
    @functools.cached_property
    def value(self):
        return int(np.load("forcing.npy"))

found = []
with stencil.Job() as job:
    job.graph(1)
    for step in job.steps(3):
        np.save("forcing.npy", step)
        forcing = Forcing()
        found.append(int(job.launch(lambda: forcing.value, reduce="sum")))
np.savetxt("found.txt", found, "%d")
"""

with tempfile.TemporaryDirectory() as folder:
    Path(folder, "model.py").write_text(SCRIPT)
    command = [sys.executable, "-m", "stencil", "run", "model.py", "--reference"]
    subprocess.run(command, cwd=folder, check=True)
    found = Path(folder, "found.txt").read_text().split()
held = found == [*"012"]
print(f"{'HELD' if held else 'BROKEN'}: the job succeeded, and its inputs of 0 to 2 gave {found}")
sys.exit(0 if held else 1)
