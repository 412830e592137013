"""A rerun is refused for an edit to a setting that is in no fingerprint, and for nothing else."""

import importlib.util
import os
import subprocess
import sys

import pytest

import stencil

MODEL = """
import calendar, locale, os, shutil, sys
import numpy as np, pandas as pd, stencil
import choices
locale.setlocale(locale.LC_NUMERIC, "")
np.set_printoptions(formatter={{"float": {formatter}}})

def force(u):
    u += calendar.firstweekday() + len(str(np.ones(1))) + pd.Series([0]).sum()

with stencil.Job("{name}", cluster=sys.argv[1]) as job:
    u = job.grid((4,), (2,)).field("u")
    for step in job.steps(6):
        calendar.setfirstweekday(choices.DAY if step >= {start} else 0)
        job.launch(force, stencil.write(u))
        pd.set_option("display.width", shutil.get_terminal_size().columns)
        job.wait()
        if step == int(sys.stdin.readline()):
            os._exit(9)
    print(u.fetch()[0])
"""


@pytest.fixture
def drive(cluster, tmp_path):
    def run(last=-1, day=1, formatter='"{:.1f}".format', start=1, prefix="", **variables):
        text = MODEL.format(name=tmp_path.name[-20:], formatter=formatter, start=start)
        (tmp_path / "model.py").write_text(prefix + text)
        (tmp_path / "choices.py").write_text(f"DAY = {day}")
        command = [sys.executable, "-B", "model.py", cluster.folder]
        environment = os.environ | {"LC_ALL": "C", "COLUMNS": "80"} | variables
        options = {"cwd": tmp_path, "env": environment, "capture_output": True, "text": True}
        ran = subprocess.run(command, input=f"{last}\n" * 6, timeout=300, **options)
        assert ran.returncode in (0, 9) or "other code or settings" in ran.stderr, ran.stderr
        return {0: ran.stdout.strip(), 9: "died"}.get(ran.returncode, "refused")

    return run


def test_an_edited_one_is_refused(drive):
    assert drive(2) == "died"
    for edit in ({"day": 2}, {"day": 2}, {"start": 2}):
        assert drive(**edit) == "refused"
    assert drive(formatter='"{:.2f}".format') == "refused"
    assert drive() == "35.0"


def test_another_terminal_or_another_edit_is_not(drive):
    same = {"formatter": 'lambda x: f"{x:.1f}"'}
    assert drive(1, **same) == "died"
    assert drive(2, COLUMNS="132", LC_ALL="C.UTF-8", **same) == "died"
    assert drive(3, prefix="# It's a comment\n\n", COLUMNS="90", **same) == "died"
    assert drive(4, prefix="unused = '#'\n", **same) == "died"
    assert drive(prefix="unused = '#'  # A comment\n", COLUMNS="100", **same) == "35.0"


def test_nor_is_one_that_is_edited_on_resuming(drive, cluster, tmp_path):
    assert drive(2) == "died"
    cluster.run("export", tmp_path.name[-20:], tmp_path / "export")
    cluster.run("cancel", tmp_path.name[-20:])
    cluster.run("resume", tmp_path / "export")
    assert drive(4, day=2) == "died"
    assert drive(day=3) == "refused"
    assert drive(day=2) == "38.0"


def test_a_lazy_module_is_not_loaded(tmp_path, monkeypatch):
    (tmp_path / "window.py").write_text("raise RuntimeError('there is no display')")
    spec = importlib.util.spec_from_file_location("window", tmp_path / "window.py")
    module = importlib.util.module_from_spec(spec)
    monkeypatch.setitem(sys.modules, "window", module)
    importlib.util.LazyLoader(spec.loader).exec_module(module)
    with stencil.Job(reference=True) as job:
        job.graph(1)
        assert float(job.launch(lambda: 1, reduce="max")) == 1
