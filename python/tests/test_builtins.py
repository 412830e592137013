"""What the script puts in `builtins` reaches its kernels."""

import builtins
import ctypes
import sqlite3

import pytest


def test_what_a_builtin_holds_travels(job, monkeypatch):
    def kernel():
        return getattr(builtins, "GAIN", [0])[0]

    job.graph(1)
    assert float(job.launch(kernel, reduce="max")) == 0
    monkeypatch.setattr(builtins, "GAIN", [1], raising=False)
    for builtins.GAIN[0] in (1, 2):
        assert float(job.launch(kernel, reduce="max")) == kernel()


def test_a_replaced_builtin_travels(job, monkeypatch):
    job.graph(1)

    def kernel():
        return len(oct(8))

    assert float(job.launch(kernel, reduce="max")) == 4
    monkeypatch.setattr(builtins, "oct", lambda x: f"{x:o}")
    assert float(job.launch(kernel, reduce="max")) == 2


def test_what_a_set_up_function_opens_in_builtins_is_each_process_s_own(job, monkeypatch):
    for name in ("TABLES", "LIBS", "WEIGHTS"):
        monkeypatch.setattr(builtins, name, None, raising=False)

    def set_up():
        builtins.TABLES, builtins.LIBS = sqlite3.connect(":memory:"), [ctypes.CDLL(None)]
        builtins.WEIGHTS = [1]

    def kernel():
        return TABLES.execute("select 4").fetchone()[0] + LIBS[0].abs(-3) * WEIGHTS[0]  # noqa: F821

    job.graph(4)
    job.setup(set_up)
    for weight in (1, 2):
        builtins.WEIGHTS[0] = weight
        assert float(job.launch(kernel, reduce="max")) == kernel()
    builtins.TABLES.close()


def test_the_script_can_go_back_to_what_an_earlier_set_up_function_set(job, monkeypatch):
    monkeypatch.setattr(builtins, "LEVELS", None, raising=False)
    job.graph(1)
    job.setup(lambda: setattr(builtins, "LEVELS", 1))
    job.setup(lambda: setattr(builtins, "LEVELS", 2))
    for builtins.LEVELS in (1, 2, 1):
        assert float(job.launch(lambda: LEVELS, reduce="max")) == builtins.LEVELS  # noqa: F821


@pytest.mark.parametrize("mark", [True, [1]])
def test_a_set_up_function_does_not_find_its_own_builtin_already_there(job, monkeypatch, mark):
    for name in ("MARK", "LIBC"):
        monkeypatch.setattr(builtins, name, None, raising=False)

    def set_up():
        if not getattr(builtins, "MARK", None):
            builtins.MARK, builtins.LIBC = mark, ctypes.CDLL(None)

    job.graph(4)
    job.setup(set_up)
    assert float(job.launch(lambda: LIBC.abs(-3), reduce="max")) == 3  # noqa: F821
