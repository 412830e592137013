"""A repeat block reads, through a function, the row of results that its last round has stored."""

from _kit import is_wrong, main

SCRIPT = """
import stencil

def add(u, x):
    u += x

def previous(rows):
    return rows[0][0] if rows[0] else 1.0

with stencil.Job() as job:
    u, last = job.grid((4, 4), tiles=(2, 2)).field("u"), [None]
    with job.repeat() as loop:
        job.launch(add, stencil.write(u), previous(last))
        last[0] = (u.max(), "top")
        loop.until(u.max() > 5)
    print("ANSWER", u.fetch().mean())
"""


def find(case):
    result = case.run(case.write("model.py", SCRIPT))
    is_broken = is_wrong(result, ["8.0"])
    return [f"it gave {result.answer}, and plain Python gives 8.0"] if is_broken else []


main(find)
