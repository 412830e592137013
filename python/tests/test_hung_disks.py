"""A node's disk hangs under a submitted script. A pipe with no reader stands in for it."""

import os
import signal
from pathlib import Path

import pytest
from support import Cluster, wait_for

SCRIPT = 'if [ -e "$0/pid" ]; then seq 100000; touch "$0/done"; else echo $$ > "$0/pid"; fi'


@pytest.mark.parametrize("file", ["output.log", "cluster/controllers"])
def test_a_submitted_script_runs_although_a_write_of_its_node_hangs(
    file: str, tmp_path: Path
) -> None:
    note = tmp_path / "pid"
    with Cluster(tmp_path / "cluster", machines=2, cores=1) as cluster:
        cluster.run("submit", "--name", "j", "--", "sh", "-c", f"{SCRIPT}; sleep 300", tmp_path)
        pid = int(wait_for(lambda: note.exists() and note.read_text()))
        hung = Path(f"/proc/{pid}/cwd").resolve().parent / file
        hung.unlink(missing_ok=True)
        os.mkfifo(hung)
        os.kill(pid, signal.SIGKILL)
        wait_for((tmp_path / "done").exists)
