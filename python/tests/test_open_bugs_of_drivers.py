"""What drivers still get wrong. `docs/known-issues.md` describes each."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from support import PATIENCE_S, Cluster, wait_for
from test_cleared_results import SCRIPT as CLEARS
from test_cleared_results import python
from test_driver_files import drive  # noqa: F401
from test_skipped_effects import Drive

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


def test_a_plain_rerun_with_other_arguments_cannot_remove_a_result(
    cluster: Cluster, tmp_path: Path
) -> None:
    (tmp_path / "model.py").write_text(CLEARS % "os.system('rm -rf out')")
    for word in "first", "again":
        python(cluster, tmp_path, "model.py", word)
    assert (tmp_path / "out/0.npy").exists()


def test_nor_can_the_compiled_code_of_a_replaced_plain_driver(
    cluster: Cluster, tmp_path: Path
) -> None:
    script = f"""
import ctypes, sys, stencil
with stencil.Job("{tmp_path.name}", workers=1):
    open("result", "w").close()
    if "old" in sys.argv:
        sys.stdin.read()
        ctypes.CDLL(None).unlink(b"result")
"""
    (tmp_path / "model.py").write_text(script)
    line, variables = [sys.executable, "model.py", "old"], {"STENCIL_CLUSTER": str(cluster.folder)}
    with subprocess.Popen(
        line, cwd=tmp_path, env=os.environ | variables, stdin=subprocess.PIPE
    ) as old:
        wait_for((tmp_path / "result").exists)
        python(cluster, tmp_path, "model.py").check_returncode()
        old.communicate(timeout=PATIENCE_S)
    assert (tmp_path / "result").exists()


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
