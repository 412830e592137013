"""A job is cancelled in a long built-in task. Its worker is given the next job, and then ends itself.

With --control the next job begins ten seconds later.
"""

import time

from kit import CONTROL, main, need, until
from lab import Lab

LONG_TASK = "--grid", "2x2", "--task-us", "1000000000", "--kernel", "wait"


def case() -> str | None:
    lab = Lab(nodes=3).up()
    lab.start("bench", "ring", *LONG_TASK, "--name", "old")
    need(until(lambda: lab.job("old").get("state") == "running", 120), "the job did not begin")
    time.sleep(5)
    if not CONTROL:
        lab.start_job()
        need(until(lambda: lab.job("sea"), 120), "the next job was not queued")
    lab.run("cancel", "old").checked()
    if CONTROL:
        time.sleep(10)
        lab.start_job()
    if until(lambda: lab.job("sea") and lab.events("sea", "resumed"), 40):
        return "the next job rolled back"
    return None


main(case)
