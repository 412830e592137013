"""A node that runs part of a job gets SIGTERM while the controllers are paused.

Give `stopped` to kill them instead, and start them again. With --control they are left alone.
"""

import signal
import sys

from kit import CONTROL, main, need, send, until
from lab import Lab
from support import is_running


def case() -> str | None:
    lab = Lab().up()
    lab.start_saved_job()
    paused = [] if CONTROL else need(until(lambda: lab.pids("controller"), 60), "no status")
    (node,) = need(until(lambda: lab.pids("node", machine="m0"), 60), "m0 is away")
    before = len(lab.events("sea", "resumed"))
    stopped = lab.controllers if paused and "stopped" in sys.argv else ()
    send(paused, signal.SIGSTOP)
    lab.kill(*stopped)
    send([node], signal.SIGTERM)
    until(lambda: not is_running(node), 60)
    send([] if stopped else paused, signal.SIGCONT)
    lab.boot(*stopped)
    need(until(lambda: not is_running(node), 120), "m0 did not stop")
    if until(lambda: len(lab.events("sea", "resumed")) > before, 60):
        return "the job rolled back"
    return None


main(case)
