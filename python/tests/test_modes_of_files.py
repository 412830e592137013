"""A user's files follow that user's umask, whatever the cluster's. Stencil's own are private."""

import os
from pathlib import Path

import pytest
from support import Cluster, finish, start, wait_for

import stencil

MODEL = """
import os, sys, time, stencil
folder = sys.argv[1]
def step(u):
    os.makedirs(f"{folder}/of_task", exist_ok=True)
    os.system(f"echo >{folder}/of_task/result")
with stencil.Job() as job:
    u = job.grid((4, 4), (2, 1)).field("u")
    job.launch(step, stencil.write(u), over=job.subset([0]))
    job.output(f"{folder}/out.zarr", u, dims=("y", "x")).write(time=0)
    while not os.path.exists(f"{folder}/../.stencil-exported"):
        for _ in job.steps(1):
            time.sleep(0.1)
"""
AUDITED = """
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
#include <stencil.h>
int step(stencil_task *task) {
  static volatile long work;
  char link[32], path[4096] = {0};
  struct stat status;
  work = task->iteration + 1;
  FILE *file = fopen("result", "w");
  sprintf(link, "/proc/self/fd/%d", fileno(file));
  char *copies = readlink(link, path, 4095) > 0 ? strstr(path, ".stencil-copies-") : NULL;
  if (copies) *strchr(copies, '/') = 0;
  if (copies && !stat(path, &status))
    mkdir(status.st_mode & 077 ? ".stencil-open" : ".stencil-own", 0700);
  return fclose(file) ? 1 : STENCIL_OK;
}
"""


@pytest.mark.parametrize("verb", ["run", "submit --wait"])
@pytest.mark.parametrize(("of_nodes", "of_user"), [(0o022, 0o077), (0o077, 0o027)], ids=oct)
def test_results_follow_the_users_umask(
    tmp_path: Path, verb: str, of_nodes: int, of_user: int
) -> None:
    (tmp_path / "model.py").write_text(MODEL)
    (results := tmp_path / "results").mkdir()
    cluster = Cluster(tmp_path / "cluster", machines=3, cores=1)
    cluster.run("up", *cluster.size, umask=of_nodes)
    try:
        line = *verb.split(), "--cluster", cluster.folder, "--name", "sea", "model.py"
        driver = start(*line, "--", results, cwd=tmp_path, umask=of_user)
        wait_for(lambda: (results / "out.zarr").exists() or driver.poll() is not None)
        cluster.run("export", "sea", results / "exports", umask=of_user)
        (tmp_path / ".stencil-exported").touch()
        finish(driver)
    finally:
        cluster.run("down")
    assert {it.name for it in results.iterdir()} == {"of_task", "out.zarr", "exports"}
    for path in results.rglob("*"):
        assert path.stat().st_mode & 0o777 == (0o777 if path.is_dir() else 0o666) & ~of_user, path


def test_an_audits_copies_are_private(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    Path("k.c").write_text(AUDITED)
    before = os.umask(0o022)
    try:
        with stencil.Job(reference=True) as job:
            job.launch(stencil.build("k.c").step, stencil.write(job.grid((1,), (1,)).field("u")))
    finally:
        os.umask(before)
    assert [it.name for it in tmp_path.glob(".stencil-o*")] == [".stencil-own"]
