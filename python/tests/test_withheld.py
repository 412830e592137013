"""A task that reads an attribute which was not sent is refused, however it reads that."""

import copy
import importlib
import os
import sys
import threading

import pytest

import stencil

OCEAN = """
import threading
GRAVITY = 1.0
def by_type(model): return type(model.depth) is float
def by_identity(model): return model.depth is not None
def by_default(model): return getattr(model, "depth", 0)
def by_vars(model): return sum(it for it in vars(model).values() if isinstance(it, float))
def under_except(model):
    try: return model.depth
    except Exception: return 0

class Column:
    def __init__(self, *state): self.__setstate__(state)
    def __getstate__(self): return self.height, bool(self.lock)
    def __setstate__(self, state):
        self.height, self.pressure = state[0], GRAVITY * state[0]
        self.lock = state[1] and threading.Lock()
"""


@pytest.fixture
def ocean(tmp_path, monkeypatch):
    (installed := tmp_path / "site-packages").mkdir()
    (installed / "deep_ocean.py").write_text(OCEAN)
    (tmp_path / "own_options.py").write_text("")
    monkeypatch.syspath_prepend(installed)
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setenv("PYTHONPATH", str(installed), prepend=os.pathsep)
    yield importlib.import_module("deep_ocean")
    for name in "deep_ocean", "own_options":
        sys.modules.pop(name, None)


def launch(kernel):
    with stencil.Job(reference=True) as job:
        job.graph(1)
        return float(job.launch(kernel, reduce="max"))


@pytest.mark.parametrize("holder", ["object", "class", "module"])
@pytest.mark.parametrize("way", ["by_type", "by_identity", "by_default", "by_vars", "under_except"])
def test_a_package_reads_what_the_kernel_does_not_name(ocean, way, holder):
    class Model:
        pass

    def naming():
        _ = "depth"
        return read(model)

    holders = {"object": Model(), "class": Model, "module": importlib.import_module("own_options")}
    model, read = holders[holder], getattr(ocean, way)
    model.depth = 2.0
    assert model.depth
    with pytest.raises(stencil.JobFailed, match="add the line `_ = 'depth'`"):
        launch(lambda: read(model))
    assert launch(naming) == naming()


def test_an_object_may_be_copied_with_what_it_lacks_and_new_ones_have_their_own():
    class Model:
        def __init__(self):
            self.rate, self.lock = 2.0, threading.Lock()

    model = Model()
    assert launch(lambda: copy.copy(model).rate + Model().rate) == 4


def test_a_property_that_is_only_assigned_is_sent():
    class Angle:
        degrees = property(None, lambda self, value: setattr(self, "turns", value / 360))

    def kernel():
        (angle := Angle()).degrees = 90
        return angle.turns

    assert launch(kernel) == 0.25


@pytest.mark.parametrize("has_lock", [False, True])
def test_a_packages_object_is_refused_if_unpickling_changes_it(ocean, has_lock):
    column = ocean.Column(3.0, has_lock)
    assert launch(lambda: column.pressure + bool(column.lock)) == 3 + has_lock
    pressure = column.pressure = 7.0
    with pytest.raises(stencil.JobFailed, match="`pressure`; capture what the kernel needs"):
        launch(lambda: column.pressure)
    assert launch(lambda: pressure) == 7
