"""A repeat block looks for its last round's result in a copy, or after a long loop of its own."""

from _kit import is_wrong, main

SCRIPT = """
import stencil

def add(u, x):
    u += x

with stencil.Job() as job:
    u, last = job.grid((4, 4), tiles=(2, 2)).field("u"), {}
    with job.repeat() as loop:
        known = LOOK
        job.launch(add, stencil.write(u), known["top"] if "top" in known else 1.0)
        last["top"] = u.max()
        loop.until(u.max() > 5)
    print("ANSWER", u.fetch().mean())
"""


def find(case):
    broken = []
    for look in ("dict(last)", "[last for _ in range(10**4)][0]"):
        result = case.run(case.write("model.py", SCRIPT.replace("LOOK", look)))
        if is_wrong(result, ["8.0"]):
            broken.append(f"`{look}` gave {result.answer}, and plain Python gives 8.0")
    return broken


main(find)
