"""`--check` passes a minimum that comes from land, if all land is within a halo's reach of the sea."""

import subprocess, sys, tempfile
from pathlib import Path

SOURCE = """#include <stencil.h>
int coldest(stencil_task *task) {
  stencil_array t = stencil_read(task, 0, STENCIL_F64, 2);
  for (int64_t j = 0; j < t.shape[0]; j++)
    for (int64_t i = 0; i < t.shape[1]; i++) stencil_contribute(task, 0, STENCIL_AT2(double, t, j, i));
  return STENCIL_OK;
}
"""
MODEL = """import numpy as np, stencil
sea = np.ones((16, 16), bool)
sea[3:5, 2:13] = False
with stencil.Job() as job:
    t = job.grid(sea.shape, (2, 2), mask=sea).field("t", 5.0 * sea)
    print("minimum", float(job.launch(stencil.build("coldest.c").coldest, stencil.halo(t), reduce="min")))
"""
with tempfile.TemporaryDirectory() as folder:
    Path(folder, "coldest.c").write_text(SOURCE)
    Path(folder, "model.py").write_text(MODEL)
    line = [sys.executable, "-m", "stencil", "run", "model.py", "--check"]
    done = subprocess.run(line, cwd=folder, capture_output=True, text=True, timeout=240)
is_broken = done.returncode == 0 and "minimum 0.0" in done.stdout
assert is_broken or "land" in done.stdout + done.stderr or "minimum 5.0" in done.stdout, done
print("BROKEN: the check passed a minimum of 0, where the sea's is 5" if is_broken else "HELD: it was noticed")
sys.exit(is_broken)
