"""A driver that skips steps has the variables of an unbroken run."""

from pathlib import Path

import pytest
from support import Cluster
from test_driver_files import drive  # noqa: F401
from test_skipped_effects import Drive, export, go_on

LOOP = """
class Clock:
    def __init__(self, dt):
        self.dt, self.now = dt, 0

    def __reduce__(self):
        return Clock, (self.dt,)

u = begin()
heat = job.variable(0)
u.attrs["time"] = job.clock = 0
kept = stencil.State({})
for step in job.steps(6, kept):
    job.launch(lambda u: None, u)
    {}
    if step == 3:
        die()
print(int({}))
"""
CASES = {
    "vector": ("all=stencil.Vector([heat])", "kept.all[0].set(kept.all[0] + 1)", "heat"),
    "adopted": (
        "it=None",
        "kept.it = kept.it if step else heat; step > 3 and kept.it.set(kept.it + 3)",
        "heat",
    ),
    "attrs": ("", "u.attrs['time'] += 1", "u.attrs['time']"),
    "declared attrs": ("it=u.attrs", "u.attrs['time'] += 1", "u.attrs['time']"),
    "attribute": ("", "job.clock += 1", "job.clock"),
    "inexact": ("clock=Clock(1)", "kept.clock.now += 1", "kept.clock.now"),
}
WARNINGS = {"attrs": "`u.attrs`", "attribute": "`job.clock`", "inexact": "`now` of"}


@pytest.mark.parametrize("case", CASES)
def test_a_count_is_saved_or_repeated(drive: Drive, case: str) -> None:  # noqa: F811
    script = LOOP.format(*CASES[case])
    errors = drive("run", script, "die", code=9)[1]
    assert drive("run", script)[0] == "6"
    assert WARNINGS[case] in errors if case in WARNINGS else "must repeat" not in errors


ENDS = """
    u, peak, twice, items = begin(), 0, 0, [0]
    for step in job.steps(3 + 3 * ("die" in sys.argv), stencil.State()):
        if step == 3:
            die()
        peak = job.launch(lambda u: np.add(u, 1, out=u), write(u), reduce="max")
        twice, items = 2 * step, [step]
    print(step, float(peak), twice)
    try:
        print(items.copy())
    except stencil.BadInput as error:
        print(error)
"""


@pytest.mark.parametrize("around", ["if True:%s", "def main():%s\nmain()\n"])
def test_a_resume_with_no_step_left_has_what_the_last_one_assigned(
    drive: Drive,  # noqa: F811
    cluster: Cluster,
    tmp_path: Path,
    around: str,
) -> None:
    drive("run", around % ENDS, "die", code=9)
    numbers, rest = go_on(cluster, tmp_path, export(cluster, tmp_path), tmp_path).splitlines()
    assert numbers == "2 3.0 4" and "`items` was assigned in steps that were all skipped" in rest
