"""A resume knows a task's file under the name of a link too."""

from pathlib import Path

import pytest
from support import Cluster
from test_driver_files import drive  # noqa: F401
from test_resumed_results import Run, move_on, run, with_state  # noqa: F401

READ_THROUGH_A_LINK = {
    "set_up": "os.path.lexists('latest') or os.symlink('restart', 'latest')",
    "kernel": "Path('latest').read_text() if step % 2 else Path('restart').write_text(str(step))",
    "answer": "Path('restart').read_text()",
}


@with_state
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Link to a task's file")
def test_tasks_may_read_their_file_through_a_link(
    run: Run,  # noqa: F811
    cluster: Cluster,
    tmp_path: Path,
) -> None:
    run(READ_THROUGH_A_LINK, "die3", code=9)
    move_on(cluster, tmp_path)
    assert run(READ_THROUGH_A_LINK)[0] == "4"
