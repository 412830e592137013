"""A kernel keeps a file open that it has emptied. A number that it captures changes, so it opens the file again."""

import subprocess, sys, tempfile
from pathlib import Path

SCRIPT = """
import functools
import stencil

series = functools.cache(lambda: open("series.txt", "w"))

def report():
    print(time, file=series())

with stencil.Job() as job:
    job.graph(1)
    for time in job.steps(3):
        job.launch(report)
"""

with tempfile.TemporaryDirectory() as folder:
    Path(folder, "model.py").write_text(SCRIPT)
    command = [sys.executable, "-m", "stencil", "run", "model.py", "--reference"]
    subprocess.run(command, cwd=folder, check=True)
    found = Path(folder, "series.txt").read_text().split()
held = found == [*"012"]
print(f"{'HELD' if held else 'BROKEN'}: the job succeeded, and its file of steps 0 to 2 gave {found}")
sys.exit(0 if held else 1)
