"""Twelve workers print 28 KB each at once, which is within each one's limit. With --control they print 10 KB."""

from kit import CONTROL, main, need, up, write

SCRIPT = """
import sys, time, stencil

def talk():
    for _ in range(int(sys.argv[1]) // 2000):
        print("#" * 2000)

with stencil.Job(balance=False) as job:
    job.grid((12,), (12,)).field("u")
    for step in job.steps(20):
        job.launch(talk)
        job.wait()
        time.sleep(2.5)
"""


def case():
    size = 10_000 if CONTROL else 28_000
    got = up(machines=12).run("run", write("model.py", SCRIPT), "--", size)
    said = got.out + got.errors
    need(got.code == 0 and "cut short" not in said, said[-500:])
    if (lost := 20 * 12 * size - said.count("#")) > 0:
        return f"{lost} bytes never reached the driver"


main(case)
