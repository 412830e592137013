"""Two kernels share scratch in a block that goes on to change an opaque object that one has captured."""

from _kit import STENCIL, is_wrong, main

SCRIPT = """
import array
import stencil

flux = stencil.scratch({})

def find_flux(task, u):
    flux[task.partition] = u * share[0]

def advance(task, u):
    u -= flux.get(task.partition, 0.0)

with stencil.Job() as job:
    u = job.grid((8, 8), tiles=(2, 2)).field("u", 8.0)
    with job.repeat() as loop:
        share = array.array("d", [0.5])
        job.launch(find_flux, stencil.TASK, u)
        job.launch(advance, stencil.TASK, stencil.write(u))
        share[0] = 0.0
        loop.until(job.variable(True))
    print("ANSWER", u.fetch().mean())
"""


def find(case):
    script = case.write("model.py", SCRIPT)
    result, check = case.run(script), case.command(STENCIL, "run", script, "--check")
    print(f"plain Python gives 4.0; Stencil gives {result}; --check exits with {check.code}")
    is_missed = is_wrong(result, ["4.0"]) and check.code == 0
    return [f"it gave {result.answer}, not 4.0, and --check passed"] if is_missed else []


main(find)
