"""A script that is run again does not begin a new job unawares, if its last one has failed."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from support import Cluster, wait_for
from test_driver_files import drive  # noqa: F401

SCRIPT = """
def read(u):
    u += np.loadtxt("rate")

class Slow:
    '''Has the job fail at the last moment before it is opened.'''

    def __init__(self, *words):
        self.real = connect(*words)

    def __getattr__(self, name):
        return getattr(self.real, name)

    def open(self, *words):
        open(".stencil-opening", "w").close()
        while not os.path.exists(".stencil-failed"):
            time.sleep(0.02)
        return self.real.open(*words)

if "slow" in sys.argv:
    from stencil._driver import venue
    connect, venue.cluster = venue.cluster, Slow
u = begin(checkpoint_every=3600, driver_grace=3600)
job.launch(read, write(u))
total = int(u.fetch()[0])
# It stands for somebody's edit.
with stencil._shipping.files.unobserved():
    %s
if "die" in sys.argv:
    os._exit(9)
print(total)
"""
UPDATE = SCRIPT % "open('rate', 'r+').write('195')"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """With one machine it saves no checkpoint, so a rollback repeats every launch."""
    with Cluster(tmp_path_factory.mktemp("cluster"), machines=1, cores=1) as cluster:
        yield cluster


@pytest.fixture(autouse=True)
def rate(tmp_path):
    (tmp_path / "rate").write_text("100")
    return tmp_path / "rate"


def fail_by_rollback(cluster, name):
    os.kill(cluster.pids("worker")[0], signal.SIGKILL)
    wait_for(lambda: cluster.job(name)["state"] == "failed")


def test_a_job_fails_just_as_its_rerun_opens_it(drive, cluster, tmp_path, rate):  # noqa: F811
    drive("run", UPDATE, "die", code=9)
    with ThreadPoolExecutor() as pool:
        rerun = pool.submit(drive, "run", UPDATE, "slow", code=3)
        wait_for((tmp_path / ".stencil-opening").exists)
        fail_by_rollback(cluster, tmp_path.name)
        (tmp_path / ".stencil-failed").touch()
    assert "had other contents" in rerun.result()[1]
    rate.write_text("100")
    assert drive("run", UPDATE)[0] == "100"


@pytest.mark.parametrize(("mode", "text"), [("w", "195"), ("r+", "bad")])
def test_any_change_and_any_failure_count(drive, cluster, tmp_path, rate, mode, text):  # noqa: F811
    script = SCRIPT % f"open('rate', '{mode}').write('{text}')"
    drive("run", script, "die", code=9)
    fail_by_rollback(cluster, tmp_path.name)
    assert "has failed since" in drive("run", script, code=3)[1]
    rate.write_text("100")
    assert drive("run", script)[0] == "100"


def test_a_user_who_cancels_the_job_needs_no_telling(drive, cluster, tmp_path):  # noqa: F811
    drive("run", UPDATE, "die", code=9)
    cluster.run("cancel", tmp_path.name)
    assert drive("run", UPDATE)[0] == "195"
