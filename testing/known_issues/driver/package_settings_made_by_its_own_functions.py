"""Some settings that an installed package's own functions make do not reach the workers."""

import os, subprocess, sys, tempfile
from pathlib import Path

FILES = {
    "site-packages/constants.py": "_order = 1\ndef use(n):\n    global _order\n    _order = n\ndef order(): return _order\n",
    "site-packages/ocean.py": """import constants, threading
HOOKS = {}
class Double:
    def __init__(self): self.lock = threading.Lock()
    def __call__(self, t): return 2 * t
def register(name, hook): HOOKS[name] = hook
def go_high_order(): constants.use(3)
def step(t):
    for hook in HOOKS.values(): t = hook(t)
    return t * constants.order()
""",
}
MODEL = """import ocean, stencil
{}
with stencil.Job(reference=True) as job:
    job.graph(2)
    print(float(job.launch(lambda: ocean.step(1.0), reduce="max")) == ocean.step(1.0))
"""
wrong = []
with tempfile.TemporaryDirectory() as folder:
    Path(folder, "site-packages").mkdir()
    for name, text in FILES.items():
        Path(folder, name).write_text(text)
    for line in "ocean.register('a', ocean.Double())", "ocean.go_high_order()":
        Path(folder, "model.py").write_text(MODEL.format(line))
        variables = os.environ | {"PYTHONPATH": f"{folder}/site-packages"}
        done = subprocess.run([sys.executable, "model.py"], cwd=folder, env=variables, capture_output=True, text=True, timeout=120)
        assert done.returncode == 0 or "job.setup" in done.stderr, done
        wrong += [line] * ("False" in done.stdout)
print(f"BROKEN: workers missed {wrong}" if wrong else "HELD: workers saw both")
sys.exit(bool(wrong))
