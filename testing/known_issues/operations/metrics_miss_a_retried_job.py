"""A job fails, a later one of its name is cancelled, and the first is retried. /metrics omits it.

With --control there is no later job.
"""

import http.client
import os
import re

from kit import CONTROL, main, need, until, up, write

MODEL = """
import os, sys, time
import stencil

with stencil.Job(checkpoint_every=1) as job:
    u = job.grid((8, 8), tiles=(2, 1)).field("u")
    for _ in job.steps(1_000_000):
        job.launch(lambda u: u.fill(1), stencil.write(u))
        float(u.max())
        assert not os.path.exists(sys.argv[1])
        time.sleep(0.1)
"""


def case() -> str | None:
    cluster, flag = up("--controllers", 1), os.path.abspath(".stencil-fail")
    submission = "submit", write("model.py", MODEL), "--name", "sea", "--", flag
    cluster.run(*submission).checked()
    need(until(lambda: cluster.job("sea").get("checkpoint"), 120), "the job saved nothing")
    write(flag, "")
    need(cluster.run("wait", "sea").code == 1, "the job did not fail")
    os.remove(flag)
    if not CONTROL:
        cluster.run(*submission).checked()
        cluster.run("cancel", "sea").checked()
    cluster.run("retry", "sea").checked()

    token = os.urandom(16).hex()
    os.chmod(write("token", token), 0o600)
    dashboard = cluster.start("dashboard", "--listen", "127.0.0.1:0", "--token-file", "token")
    address = until(lambda: re.search(r"//(127.0.0.1:\d+)/", "".join(dashboard.printed())), 60)
    host = need(address, dashboard.printed())[1]

    def states() -> list[str]:
        connection = http.client.HTTPConnection(host, timeout=60)
        connection.request("GET", "/metrics", headers={"Authorization": f"Bearer {token}"})
        text = connection.getresponse().read().decode()
        return re.findall(r'^stencil_job_state.*state="(\w+)"', text, re.MULTILINE)

    if need(until(states, 60), "there are no metrics") == ["cancelled"]:
        return "the metrics have only the cancelled job"
    return None


main(case)
