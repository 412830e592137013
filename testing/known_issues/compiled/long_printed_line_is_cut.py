"""A Python kernel prints one line of 5,000 characters. With --control it has 3,000."""

from kit import CONTROL, main, up, write

SCRIPT = """
import sys, stencil

with stencil.Job() as job:
    job.grid((1,), (1,)).field("u")
    job.launch(lambda: print("#" * int(sys.argv[1])))
"""


def case():
    size = 3000 if CONTROL else 5000
    got = up().run("run", write("model.py", SCRIPT), "--", size).checked()
    if (lost := size - (got.out + got.errors).count("#")) > 0:
        return f"{lost} characters never reached the driver"


main(case)
