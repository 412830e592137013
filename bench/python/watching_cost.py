"""What `--debug` costs a memory-bound C kernel, and what a notebook's short run-ahead costs.

It prints the milliseconds that a step takes in each setting, in turn.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

import nbformat
from nbclient import NotebookClient

KERNEL = """
#include <stencil.h>
int smooth(stencil_task *task) {
  stencil_array new = stencil_write(task, 0, STENCIL_F64, 2);
  stencil_array u = stencil_read(task, 1, STENCIL_F64, 2);
  for (int64_t i = 0; i < new.shape[0]; i++)
    for (int64_t j = 0; j < new.shape[1]; j++)
      STENCIL_AT2(double, new, i, j) =
          (STENCIL_AT2(double, u, i - 1, j) + STENCIL_AT2(double, u, i + 1, j)) / 2;
  return STENCIL_OK;
}
"""
DRIVER = """
import os, time, stencil
os.environ["STENCIL_SHAPE"] = "3,3,1,2"
smooth = stencil.build("smooth.c").smooth
with stencil.Job() as job:
    grid = job.grid(({cells}, {cells}), (4, 3), periodic=True)
    u, new = grid.field("u", 1.0), grid.field("new")
    job.wait()
    began = time.monotonic()
    for _ in job.steps({steps}):
        job.launch(smooth, stencil.write(new), stencil.halo(u))
        u, new = new, u
    job.wait()
    print(1000 * (time.monotonic() - began) / {steps})
    assert u.min() == u.max() == 1
"""


def step_ms(setting, driver, folder):
    if setting == "notebook":
        notebook = nbformat.v4.new_notebook(cells=[nbformat.v4.new_code_cell(driver)])
        NotebookClient(notebook).execute(cwd=folder)
        return next(
            float(it.text) for it in notebook.cells[0].outputs if it.get("name") == "stdout"
        )
    Path(folder, "driver.py").write_text(driver)
    options = ["--debug"] if setting == "debug" else []
    command = [sys.executable, "-m", "stencil", "run", "driver.py", *options]
    return float(subprocess.check_output(command, cwd=folder))


with tempfile.TemporaryDirectory() as folder:
    Path(folder, "smooth.c").write_text(KERNEL)
    for cells, steps in [(3000, 200), (120, 20000)] * 3:
        for setting in "script", "notebook", "debug":
            ms = step_ms(setting, DRIVER.format(cells=cells, steps=steps), folder)
            print(json.dumps({"setting": setting, "cells": cells, "step_ms": round(ms, 4)}))
