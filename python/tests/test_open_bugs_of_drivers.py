"""What drivers still get wrong. `docs/known-issues.md` describes each."""

from pathlib import Path

import pytest
from support import Cluster
from test_cleared_results import SCRIPT as CLEARS
from test_cleared_results import python, survives_replaced_driver
from test_driver_files import HEAD, drive  # noqa: F401
from test_skipped_effects import Drive

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


def test_a_plain_rerun_of_an_edited_copy_cannot_remove_a_result(
    cluster: Cluster, tmp_path: Path
) -> None:
    for name in "model.py", "copy.py":
        (tmp_path / name).write_text(CLEARS % f"os.system('rm -rf out')  # {name}")
        python(cluster, tmp_path, name)
    assert (tmp_path / "out/0.npy").exists()


def test_nor_can_a_running_program_of_a_replaced_plain_driver(
    cluster: Cluster, tmp_path: Path
) -> None:
    program = "sh = subprocess.Popen('sh', stdin=subprocess.PIPE)", "sh.communicate(b'rm result')"
    assert survives_replaced_driver(cluster, tmp_path, *program)


LOOP = """
u = begin()
%s
kept = stencil.State(sums=[0, 0])
for step in job.steps(6, kept):
    job.launch(lambda u: None, u)
    for at, name in enumerate(names()):
        kept.sums[at] += name
    if step == 3:
        die()
print(sorted(kept.sums))
"""


def test_a_list_in_the_order_of_a_set_is_not_mixed(drive: Drive) -> None:  # noqa: F811
    """These two numbers collide, so their order is that in which they were added."""
    script = LOOP % "names = lambda: {*([0, 8] if 'die' in sys.argv else [8, 0])}"
    drive("run", script, "die", code=9)
    assert drive("run", script)[0] == "[0, 48]"
