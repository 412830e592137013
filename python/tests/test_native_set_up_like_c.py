"""Constructors and set-up calls do what they do in a plain program."""

import ctypes
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest

import stencil

COMMON = """
#include <stdio.h>
#include <stdlib.h>
#include "stencil.h"
static double rate;
int add(stencil_task *t) {
  STENCIL_AT1(double, stencil_write(t, 0, STENCIL_F64, 1), 0) += rate;
  return STENCIL_OK;
}
"""
DRAWS = """
int seed(stencil_task *t) { SEED(stencil_integer(t, 0)); return STENCIL_OK; }
int draw(stencil_task *t) { rate += DRAW(); return STENCIL_OK; }
"""
CONSTRUCTOR = """
__attribute__((constructor)) static void begin(void) {
  FILE *file = fopen("rate.txt", "r");
  if (fscanf(file, "%lf", &rate) != 1) abort();
  fclose(file);
}
"""
LOGS = """
__attribute__((constructor)) static void greet(void) {
  FILE *file = fopen("model.log", "a");
  fputs("loaded\\n", file);
  fclose(file);
}
"""
MODEL = """
import sys, stencil
kernels = stencil.build("kernels.c")
for _ in range(5):
    with stencil.Job(cluster=sys.argv[1]) as job:
        u = job.grid((8,), tiles=(8,)).field("u")
        job.launch(kernels.add, stencil.write(u))
        assert u.fetch().tolist() == [3] * 8
"""


@pytest.mark.parametrize(("seed", "draw"), [("srand", "rand"), ("srand48", "lrand48")])
def test_set_up_calls_share_a_generator(
    job: stencil.Job, tmp_path: Path, seed: str, draw: str
) -> None:
    source = tmp_path / "kernels.c"
    source.write_text(COMMON + DRAWS.replace("SEED", seed).replace("DRAW", draw))
    kernels, libc = stencil.build(source), ctypes.CDLL(None)
    u = job.grid((9,), tiles=(9,)).field("u")
    job.launch(kernels.seed, 42)
    job.launch(kernels.draw)
    job.launch(kernels.draw)
    job.launch(kernels.add, stencil.write(u))
    libc[seed](ctypes.c_long(42))
    assert u.fetch().tolist() == [libc[draw]() + libc[draw]()] * 9


@pytest.mark.parametrize("logs", [False, True])
def test_a_constructor_may_open_a_file(own_cluster: Any, tmp_path: Path, logs: bool) -> None:
    (tmp_path / "kernels.c").write_text(COMMON + CONSTRUCTOR + LOGS * logs)
    (tmp_path / "rate.txt").write_text("3")
    (tmp_path / "model.py").write_text(MODEL)
    command = [sys.executable, "model.py", own_cluster.folder]
    subprocess.run(command, cwd=tmp_path, check=True, timeout=90)


def test_every_copys_constructor_finds_the_first_ones_file(
    cluster: Any, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    Path("kernels.c").write_text(COMMON + CONSTRUCTOR)
    Path("rate.txt").write_text("1")
    kernels = stencil.build("kernels.c")
    with stencil.Job(cluster=cluster.folder) as job:
        u = job.grid((1,), tiles=(1,)).field("u")
        job.launch(kernels.add, stencil.write(u))
        job.wait()
        subprocess.run("sh", input=b"echo 5 >rate.txt", check=True)  # The driver does not see this.
        # Audits of these load new copies.
        for _ in range(19):
            job.launch(kernels.add, stencil.write(u))
        assert u.fetch().tolist() == [20]
