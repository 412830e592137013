"""Under plain `python`, a kernel captures a key whose own `__getstate__` keeps a string's hash."""

import os
import subprocess
import sys

from _kit import main

MODEL = """
import stencil

class Unit:
    def __init__(self, name): self.name, self._hash = name, hash(name)
    def __eq__(self, other): return self.name == other.name
    def __hash__(self): return self._hash
    def __getstate__(self): return self.name, self._hash
    def __setstate__(self, state): self.name, self._hash = state

table = {Unit("metre"): 7}

def look_up():
    return table.get(Unit("metre"), 0)

with stencil.Job(reference=True) as job:
    job.graph(1)
    print(int(job.launch(look_up, reduce="max")), look_up())
"""


def find(case):
    command = [sys.executable, case.folder / case.write("model.py", MODEL)]
    variables = os.environ | {"PYTHONHASHSEED": "77"}
    found, wanted = subprocess.check_output(command, env=variables, text=True).split()
    return [f"it gave {found}, and plain Python gives {wanted}"] if found != wanted else []


main(find)
