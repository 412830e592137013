"""Launches are slow if a kernel uses `is`, and captures many shared tuples and a changing number.

It compares the driver's processor time with that for the same kernel with `==`.
"""

from _kit import STENCIL, main

SCRIPT = """
import time, stencil

cells = [(i, j) for i in range(150) for j in range(150)]
numbers, dt = {cell: n for n, cell in enumerate(cells)}, 0.5

def same(a, b):
    return a TEST b

def kernel():
    return numbers[cells[5]] * dt + same(1, 2)

with stencil.Job() as job:
    job.graph(1)
    float(job.launch(kernel, reduce="max"))
    start = time.thread_time()
    for _ in range(5):
        dt += 0.013
        job.launch(kernel, reduce="max")
    print("ANSWER", time.thread_time() - start)
"""


def find(case):
    def seconds(test):
        script = case.write("model.py", SCRIPT.replace("TEST", test))
        return float(case.command(STENCIL, "run", script, "--reference").answer[0])

    slow, quick = seconds("is"), seconds("==")
    print(times := f"five launches took {slow:.2f} s with `is`, and {quick:.2f} s with `==`")
    return [times] if slow > 3 * quick else []


main(find)
