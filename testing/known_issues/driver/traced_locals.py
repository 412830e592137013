"""The trace of a repeat block refreshes the dictionary that `locals()` gave to a function."""

from _kit import STENCIL, main

SCRIPT = """
import types
import stencil

def add(u, x):
    u += x

def step(model, is_due, dt=2.0):
    given = locals()
    dt = dt / 2
    if is_due:
        model.dt = dt
    return model.dt + given["dt"]

with stencil.Job() as job:
    u, model = job.grid((4, 4), tiles=(2, 2)).field("u"), types.SimpleNamespace(dt=1.0)
    with job.repeat() as loop:
        job.launch(add, stencil.write(u), step(model, True))
        loop.until(u.max() > 7)
    print("ANSWER", u.fetch().mean())
"""


def find(case):
    result = case.command(STENCIL, "run", case.write("model.py", SCRIPT), "--reference")
    assert result.code == 0, result
    return (
        [] if result.answer == ["9.0"] else [f"it gave {result.answer}, and plain Python gives 9"]
    )


main(find)
