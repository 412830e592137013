"""A repeat block looks with `in` for the result that its last round has put in a dictionary."""

from _kit import is_wrong, main

SCRIPT = """
import stencil

def add(u, x):
    u += x

with stencil.Job() as job:
    u, last = job.grid((4, 4), tiles=(2, 2)).field("u"), {}
    with job.repeat() as loop:
        job.launch(add, stencil.write(u), last["top"] if "top" in last else 1.0)
        last["top"] = u.max()
        loop.until(u.max() > 5)
    print("ANSWER", u.fetch().mean())
"""


def find(case):
    result = case.run(case.write("model.py", SCRIPT))
    is_broken = is_wrong(result, ["8.0"])
    return [f"it gave {result.answer}, and plain Python gives 8.0"] if is_broken else []


main(find)
