"""An installed package's tuple loses its identity if only a helper compares it with `is`."""

from _kit import STENCIL, main

SCRIPT = """
import pickle, stencil

def same(first, second):
    return first is second

given = pickle.bytes_types
kernel = lambda: same(given, pickle.bytes_types)

with stencil.Job() as job:
    job.graph(1)
    print("ANSWER", float(job.launch(kernel, reduce="max")), float(kernel()))
"""


def find(case):
    script = case.write("model.py", SCRIPT)
    got, wanted = case.command(STENCIL, "run", script, "--reference").answer[0].split()
    return [] if got == wanted else [f"the kernel gave {got}, and plain Python gives {wanted}"]


main(find)
