"""A rerun under plain `python` rewrites an input while its predecessor's last launch has yet to read it, by a computed name."""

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

def force(u, is_late):
    while is_late and not os.path.exists("go"):
        open("late", "w").close()
        time.sleep(0.02)
    u += np.load("ypn.gnicrof"[::-1])

np.save("forcing.npy", 1.0)
if "again" in sys.argv:
    open("go", "w").close()
with stencil.Job("job") as job:
    u = job.grid((4,), (1,)).field("u")
    job.launch(force, stencil.write(u), False)
    job.wait()
    np.save("forcing.npy", 100.0)
    job.launch(force, stencil.write(u), True)
    print(u.fetch()[0])
'''

with cluster(SCRIPT):
    first = subprocess.Popen([sys.executable, "model.py"])
    while first.poll() is None and not os.path.exists("late"):
        time.sleep(0.1)
    first.kill()
    first.wait()
    done = subprocess.run([sys.executable, "model.py", "again"], capture_output=True, text=True, timeout=120)
said = done.stdout.strip()
verdict(said == "101.0" or "forcing.npy" in done.stderr and done.returncode, f"it gave {said}, and NumPy 101.0")
