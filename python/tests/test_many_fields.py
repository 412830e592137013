"""A model with many fields, on a cluster that may open few files."""

import os
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
from support import Cluster, wait_for

import stencil
from stencil import write


def stir(*fields: np.ndarray) -> None:
    for field in fields:
        field += 1


def test_many_fields_share_packs_within_the_fewest_files_that_a_node_accepts(
    tmp_path: Path,
) -> None:
    cluster = Cluster(tmp_path / "cluster", machines=3, cores=1, options=["--workers", 4])
    line = 'ulimit -n 352 && exec "$0" -m stencil up --cluster "$@"'
    words = [sys.executable, cluster.folder, *cluster.size]
    subprocess.run(["sh", "-c", line, *map(str, words)], check=True)
    first = np.random.default_rng(1).integers(0, 1000, (61, 512, 512)).astype(float)
    try:
        with stencil.Job("many", cluster=cluster.folder, checkpoint_every=1) as job:
            grid = job.grid(first.shape[1:], tiles=(6, 4))
            fields = [grid.field(f"f{nth}", values) for nth, values in enumerate(first)]
            saved = lambda: cluster.events("many", "checkpoint_saved")  # noqa: E731
            # In the second round, most fields of each bundle stay as they are.
            for iteration, written in [(8, fields[1:]), (16, fields[7::20])]:
                for _ in job.steps(8):
                    job.launch(stir, *map(write, written))
                job.wait()
                wait_for(lambda end=iteration: any(it["iteration"] >= end for it in saved()))
            first[1:] += 8
            first[7::20] += 8
            names = {path.name for path in cluster.folder.rglob("*.pack")}
            assert len(names) < 12 * len(fields) / 3
            os.kill(cluster.pids("worker")[0], signal.SIGKILL)
            wait_for(lambda: cluster.events("many", "resumed"))
            assert np.array_equal([field.fetch() for field in fields], first)
            cluster.run("export", "many", tmp_path / "export")
            export = stencil.open_checkpoint(tmp_path / "export")
            assert np.array_equal([export[f"f{nth}"] for nth in range(len(first))], first)
        assert not any("open files" in it.read_text() for it in cluster.folder.rglob("*.log"))
    finally:
        cluster.run("down")
