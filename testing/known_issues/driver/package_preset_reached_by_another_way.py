"""Workers can mistake one of an installed package's objects for another."""

import os, subprocess, sys, tempfile
from pathlib import Path

PLANET = "class Planet:\n    def __init__(self, g): self.g = g\n"
CASES = {
    "ocean.body = ocean.PLANETS['mars']": PLANET
    + "PLANETS = {'earth': Planet(9.0), 'mars': Planet(4.0)}\nbody = PLANETS['earth']\ndef step(t): return t * body.g + PLANETS['earth'].g\n",
    "ocean.body = ocean.Planet(2.0)": PLANET + "body = earth = Planet(9.0)\ndef step(t, usual=earth): return t * body.g + usual.g\n",
    "ocean.scheme = ocean.Schemes.B": "class Schemes: A, B = object(), object()\nscheme = Schemes.A\ndef step(t): return t + (scheme is Schemes.B)\n",
    "key = 'b'; ocean.HOOKS[key] = ocean.Shift()": "class Shift:\n    def __call__(self, t): return t + 1\nHOOKS = {'a': Shift()}\n"
    "def step(t):\n    for hook in HOOKS.values(): t = hook(t)\n    return t\n",
}
MODEL = """import ocean, stencil
with stencil.Job(reference=True) as job:
    job.graph(2)
    def choose(): {}
    {}
    print(float(job.launch(lambda: ocean.step(2.0), reduce="max")) == ocean.step(2.0))
"""


def run(package, line, call):
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "site-packages").mkdir()
        Path(folder, "site-packages/ocean.py").write_text(package)
        Path(folder, "model.py").write_text(MODEL.format(line, call))
        variables = os.environ | {"PYTHONPATH": f"{folder}/site-packages"}
        done = subprocess.run([sys.executable, "model.py"], cwd=folder, env=variables, capture_output=True, text=True, timeout=120)
    assert done.returncode == 0 or "job.setup" in done.stderr, done
    return "False" not in done.stdout


print("Right with job.setup:", [run(package, line, "job.setup(choose)") for line, package in CASES.items()])
wrong = [line for line, package in CASES.items() if not run(package, line, "choose()")]
print(f"BROKEN: the answer was wrong after {wrong}" if wrong else "HELD: workers saw each choice")
sys.exit(bool(wrong))
