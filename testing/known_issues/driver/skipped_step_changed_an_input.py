"""A rerun's set-up rewrites a large input that kernels read through another program, and it then skips the step that changed that file.

With the option `outside`, a small input is outside the working directory, and another program changes it.
Add `control` to keep that file inside.
"""

import json, os, signal, subprocess, sys, tempfile, time
from contextlib import contextmanager


def stencil(*words, **options):
    line = [sys.executable, "-m", "stencil", *map(str, words)]
    return subprocess.run(line, capture_output=True, text=True, timeout=120, **options)


@contextmanager
def cluster(script, machines=3):
    with tempfile.TemporaryDirectory() as home:
        os.chdir(home)
        os.environ["STENCIL_CLUSTER"] = f"{home}/c"
        with open("model.py", "w") as file:
            file.write(script)
        stencil("up", "--cluster", "c", "--machines", machines, "--cores", 1, check=True)
        try:
            yield
        finally:
            stencil("down", "--cluster", "c")


def verdict(held, sentence):
    print(("HELD: " if held else "BROKEN: ") + " ".join(sentence.split()))
    sys.exit(0 if held else 1)


SCRIPT = r'''
import functools, json, os, subprocess, sys, time
import numpy as np
import stencil

def force(u):
    u += float(os.popen("head -n 1 forcing.*").read())

np.savetxt("forcing.txt", np.ones(100_000))
with stencil.Job() as job:
    u = job.grid((4,), (4,)).field("u")
    for step in job.steps(8, stencil.State()):
        if step == 1:
            job.wait()
            np.savetxt("forcing.txt", np.full(100_000, 100.0))
        if step >= 2:
            job.launch(force, stencil.write(u))
        job.wait()
        time.sleep(0.5)
        if step == 5 and "die" in sys.argv:
            os._exit(9)
    print(u.fetch()[0])
'''

if "outside" in sys.argv:
    path = "forcing.txt" if "control" in sys.argv else "../forcing.txt"
    SCRIPT = SCRIPT.replace('float(os.popen("head -n 1 forcing.*").read())', f'np.loadtxt("{path}")')
    SCRIPT = SCRIPT.replace('np.savetxt("forcing.txt", np.ones(100_000))', f'os.makedirs("run", exist_ok=True)\nos.chdir("run")\nnp.savetxt("{path}", [1])')
    SCRIPT = SCRIPT.replace('np.savetxt("forcing.txt", np.full(100_000, 100.0))', f'os.system("echo 100 > {path}")')

with cluster(SCRIPT):
    stencil("run", "model.py", "--name", "job", "--", "die")
    done = stencil("run", "model.py", "--name", "job")
said = done.stdout.strip()
verdict(said == "600.0" or "forcing.npy" in done.stderr and done.returncode, f"it gave {said}, and NumPy 600.0")
