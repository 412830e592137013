"""An object that cannot be pickled is left behind in a package's list. The options are `set-up` and `replaced`.

It enters, under another name, a list that a set-up function reads, or it replaces one of its class.
"""
import os, subprocess, sys, tempfile
from pathlib import Path

OCEAN = """
import threading
class Scale:
    def __init__(self, by): self.by, self.lock = by, threading.Lock()
    def __call__(self, t): return self.by * t
STAGES = [Scale(1)]
class Model:
    def __init__(self): self.pipeline = STAGES
def step(t):
    for stage in STAGES:
        t = stage(t)
    return t
"""
MODEL = """
import ocean, stencil
%s
with stencil.Job() as job:
    job.graph(1)
    %s
    print(float(job.launch(lambda: ocean.step(1.0), reduce="max")))
"""
PARTS = {
    "set-up": ("ocean.Model().pipeline.append(ocean.Scale(2))", "job.setup(lambda: len(ocean.STAGES))"),
    "replaced": ("ocean.Model().pipeline[0] = ocean.Scale(2)", ""),
}
with tempfile.TemporaryDirectory() as folder:
    (packages := Path(folder, "site-packages")).mkdir()
    (packages / "ocean.py").write_text(OCEAN)
    Path(folder, "m.py").write_text(MODEL % PARTS[sys.argv[1]])
    line = [sys.executable, "-m", "stencil", "run", "m.py", "--reference"]
    done = subprocess.run(line, cwd=folder, env=os.environ | {"PYTHONPATH": str(packages)}, capture_output=True, text=True, timeout=240)
is_wrong = done.stdout == "1.0\n"
print("BROKEN: the kernel gave 1.0, and Python gives 2.0" if is_wrong else f"HELD: it exited with {done.returncode}")
sys.exit(is_wrong)
