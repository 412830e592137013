"""A request is accepted, and the cluster then leads with no node up that has recorded it.

Give `few` for one node of four and backups of the controllers, `empty` for controllers on empty
folders beside a new node, or `rack` for an old majority that is apart from a recovered cluster.
"""

import sys

from kit import main, need, until
from lab import Lab


def await_leader(lab: Lab) -> dict:
    return need(until(lambda: (it := lab.status())["leader"] and it, 120), "no controller leads")


def case() -> str | None:
    lab = Lab().up()
    lab.kill(*lab.nodes)
    lab.back_up(*lab.controllers)
    lab.kill(*lab.controllers)
    accepting, surviving = [*lab.controllers, "m0"], lab.nodes[1:]
    if "empty" in sys.argv:
        lab.wipe(*lab.controllers)
        accepting = [*lab.controllers, "m4"]
    elif "rack" in sys.argv:
        lab.wipe("c0", "c1")
        lab.run("recover", "--accept-loss", "--data", lab.data_of("c2")).checked()
        lab.boot(*lab.controllers, "m4")
        await_leader(lab)
        lab.kill("m4", *lab.controllers)
        for name in lab.controllers:
            recovered = lab.data_of(name).rename(lab.data_of("recovered"))
            lab.data_of(f"{name}.copy").rename(lab.data_of(name))
            recovered.rename(lab.data_of(f"{name}.copy"))
        accepting, surviving = ["c0", "c1", *lab.nodes], ["m4"]
    # As if the cluster's folder were read-only.
    (lab.folder / "founded").unlink(missing_ok=True)
    lab.boot(*accepting)
    submission = "submit", "--name", "sea", "--key", "K", "--", "sleep", "1000"
    need(until(lambda: lab.run(*submission).code == 0, 120), "the submission was refused")
    lab.kill(*accepting)
    lab.restore(*lab.controllers)
    lab.boot(*lab.controllers, *surviving)
    return None if await_leader(lab)["jobs"] else "the accepted submission is gone"


main(case)
