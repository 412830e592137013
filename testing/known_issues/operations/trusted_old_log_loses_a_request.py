"""A request is accepted while c1 is down. An operator then vouches for a log that lacks it.

Give `recover` to recover from c1, or `trust` for `--trust-disk` on it and a backup of c0.
With --control the request is accepted before c1 goes, and before the backup.
"""

import sys

from kit import CONTROL, main, need, until
from lab import Lab


def case() -> str | None:
    lab = Lab().up()
    submission = "submit", "--name", "sea", "--", "sleep", "1000"
    if CONTROL:
        lab.run(*submission).checked()
    lab.back_up("c0")
    lab.kill("c1")
    if not CONTROL:
        need(until(lambda: lab.status()["leader"], 120), "no controller leads")
        lab.run(*submission).checked()
    lab.kill("c0", "c2", *lab.nodes)
    if "recover" in sys.argv:
        lab.wipe("c0", "c2")
        lab.run("recover", "--data", lab.data_of("c1")).checked()
        lab.boot(*lab.controllers)
    else:
        lab.restore("c0")
        lab.boot("c0", "c1", options=["--trust-disk"])
    status = need(until(lambda: (it := lab.status())["leader"] and it, 120), lab.remarks())
    return None if status["jobs"] else "the accepted submission is gone"


main(case)
