"""An object that cannot be pickled is left behind if it enters, under another name, a package's list that a set-up function reads."""
import os, subprocess, sys, tempfile
from pathlib import Path

OCEAN = """
import threading
STAGES = []
class Double:
    def __init__(self): self.lock = threading.Lock()
    def __call__(self, t): return 2 * t
class Model:
    def __init__(self): self.pipeline = STAGES
def step(t):
    for stage in STAGES:
        t = stage(t)
    return t
"""
MODEL = """
import ocean, stencil
ocean.Model().pipeline.append(ocean.Double())
with stencil.Job() as job:
    job.graph(1)
    job.setup(lambda: len(ocean.STAGES))
    print(float(job.launch(lambda: ocean.step(1.0), reduce="max")))
"""
with tempfile.TemporaryDirectory() as folder:
    (packages := Path(folder, "site-packages")).mkdir()
    (packages / "ocean.py").write_text(OCEAN)
    Path(folder, "m.py").write_text(MODEL)
    line = [sys.executable, "-m", "stencil", "run", "m.py", "--reference"]
    done = subprocess.run(line, cwd=folder, env=os.environ | {"PYTHONPATH": str(packages)}, capture_output=True, text=True, timeout=240)
is_wrong = done.stdout == "1.0\n"
print("BROKEN: the kernel gave 1.0, and Python gives 2.0" if is_wrong else f"HELD: it exited with {done.returncode}")
sys.exit(is_wrong)
