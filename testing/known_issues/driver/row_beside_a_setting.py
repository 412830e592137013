"""A sound repeat block is refused, since it reads a container in which it also puts a row."""

from _kit import STENCIL, main

SCRIPT = """
import stencil

def add(u, x):
    u += x

with stencil.Job() as job:
    u = job.grid((4, 4), tiles=(2, 2)).field("u")
    run, pair = {"dt": 2.0, "row": None}, [2.0, None]
    with job.repeat() as loop:
        BODY
        job.launch(add, stencil.write(u), dt)
        loop.until(u.max() > 5)
    print("ANSWER", u.fetch().mean())
"""
BODIES = [
    "dt = run['dt']; run['row'] = (u.max(), 'top'); top = run['row'][0]",
    "dt = pair[0]; pair[1] = (u.max(), 'top')",
]


def find(case):
    broken = []
    for body in BODIES:
        script = case.write("model.py", SCRIPT.replace("BODY", body))
        result = case.command(STENCIL, "run", script, "--reference")
        assert result.answer == ["6.0"] or "changes inside a repeat loop" in result.err, result
        broken += [f"it was refused: `{body}`"] if result.code else []
    return broken


main(find)
