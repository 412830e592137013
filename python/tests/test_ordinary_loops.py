"""Locks, timers, pipes and loggers neither fail a resumable loop nor cost it its restart points."""

import pytest
from test_driver_files import drive  # noqa: F401
from test_skipped_effects import LOOP, WHOLE, Drive, after_the_job

TIMER = """
import threading

def arm(action):
    timer = threading.Timer(600, action)
    timer.daemon = True
    timer.start()
    return timer

def beat():
    arm(beat)

dogs = stencil.scratch([arm(os.abort)])
"""
ROTATES = """
import logging.handlers
handler = logging.handlers.RotatingFileHandler("log", maxBytes=%d, backupCount=9)
logging.basicConfig(handlers=[handler], format="%%(message)s")
"""
ROTATED = "[line for it in glob.glob('log*') for line in open(it)]"
SCIPY = """
from scipy.io import netcdf_file
with netcdf_file("a.nc", "w") as closed:
    closed.createDimension("t", 6)
    closed.createVariable("x", "i", ("t",))[:] = 0
file = stencil.scratch(netcdf_file("a.nc", "a", mmap=False))
"""
PIPE = """
line = "flock lock cat >>log"
cat = stencil.scratch(subprocess.Popen(line, shell=True, stdin=subprocess.PIPE, text=True))
"""
LOCK = """
import fcntl
lock = open("lock", "w")
fcntl.lockf(lock, fcntl.LOCK_EX)
"""
CASES = {
    "lock": (
        LOCK,
        "assert 'POSIX' in open(f'/proc/self/fdinfo/{lock.fileno()}').read()",
        "range(6)",
    ),
    "watchdog": (TIMER, "dogs.pop().cancel(); dogs.append(arm(os.abort))", "range(6)"),
    "heartbeat": (TIMER, "step or beat()", "range(6)"),
    "one rotation": (ROTATES % 7, "logging.error(step)", ROTATED),
    "many rotations": (ROTATES % 3, "logging.error(step)", ROTATED),
    "full log": (
        "import logging; logging.basicConfig(filename='/dev/full')",
        "logging.error(step)",
        "range(6)",
    ),
    "pipe": (PIPE, "print(step, file=cat.stdin)", "cat.communicate() and open('log')"),
}


@pytest.mark.parametrize("how", ["python", "run"])
@pytest.mark.parametrize("case", CASES)
def test_it_goes_on_from_its_newest_point(drive: Drive, how: str, case: str) -> None:  # noqa: F811
    script = after_the_job(LOOP.format(*CASES[case]))
    errors = drive(how, script, "die", code=9)[1]
    assert "must repeat" not in errors, errors
    assert drive(how, script)[0] == f"from 3 {WHOLE}"


def test_a_closed_dataset_is_not_flushed(drive: Drive) -> None:  # noqa: F811
    script = LOOP.format(SCIPY, "file.variables['x'][step] = step", "file.variables['x'][:]")
    assert drive("run", script)[0] == f"from 0 {WHOLE}"


RETRIES = """
import threading

def save(step):
    try:
        Path(f"{step}.out").touch()
    except OSError:
        threading.Timer(1, save, [step]).start()
"""


def test_a_timer_that_may_try_again_is_no_heartbeat(drive: Drive) -> None:  # noqa: F811
    body = "threading.Timer(600 * ('die' in sys.argv), save, [step]).start()"
    script = LOOP.format(RETRIES, body, "range(6)")
    assert "must repeat" in drive("run", script, "die", code=9)[1]
    assert drive("run", script)[0] == f"from 0 {WHOLE}"
