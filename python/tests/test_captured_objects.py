"""Objects whose identity, memory or class a plain copy would not keep."""

import numpy as np
import pytest
from numpy.lib import stride_tricks
from support import run

import stencil

RESIZES = """
import numpy as np, stencil
record, rate = np.zeros(5_000_000), 1.0
with stencil.Job() as job:
    job.graph(1)
    for rate, sizes in enumerate([(), (6_000_000,), (10,), (5_000_000, 10), (5_000_000,), (1,)]):
        for size in sizes:
            record.resize(size, refcheck=False)
        record[-1] = rate
        assert job.launch(lambda: record[-1] + len(record), reduce="max") == rate + len(record)
"""


def test_a_captured_array_may_be_resized(tmp_path):
    (tmp_path / "model.py").write_text(RESIZES)
    run("run", "model.py", "--reference", cwd=tmp_path)


def assert_like_plain_python(kernel):
    with stencil.Job(reference=True) as job:
        job.graph(1)
        assert job.launch(kernel, reduce="max") == kernel()


class Solver:
    def __init__(self, view):
        self.work = np.zeros((3, 3))
        self.view = view(self.work)


class Labelled(np.ndarray):
    unit = 1


def labelled(work):
    view = work.view(Labelled)
    view.unit = 2
    return view


VIEWS = {
    "window": (lambda w: stride_tricks.sliding_window_view(w, (2, 2)), np.sum),
    "strided": (lambda w: stride_tricks.as_strided(w[1:], (2,), (32,)), np.sum),
    "masked": (lambda w: np.ma.array(w, mask=np.eye(3), fill_value=7), lambda v: v.filled().sum()),
    "part of masked": (lambda w: np.ma.array(w, mask=np.eye(3))[1:], np.sum),
    "no mask": (np.ma.array, np.sum),
    "mask": (lambda w: np.ma.array(np.ones(72), mask=w.ravel().view(bool)), np.ma.count),
    "records": (lambda w: w.view("f8,f8,f8").view(np.recarray), lambda v: v.f1.sum()),
    "subclass": (labelled, lambda v: float(v.sum()) * v.unit),
    "buffer": (lambda w: np.frombuffer(memoryview(w)), np.sum),
    "memoryview": (memoryview, lambda v: v[1, 1]),
}


@pytest.mark.parametrize("is_held", [False, True])
@pytest.mark.parametrize("kind", VIEWS)
def test_a_view_of_scratch_stays_a_view(kind, is_held):
    def kernel():
        solver.work[...] = np.arange(9.0).reshape(3, 3)
        return float(read(solver.view))

    view, read = VIEWS[kind]
    solver = Solver(view)
    stencil.scratch(solver if is_held else solver.work)
    assert_like_plain_python(kernel)


def test_a_kernel_may_write_scratch_through_a_masked_view():
    def kernel():
        sea[1:] = 2.0
        return work.sum()

    work = stencil.scratch(np.zeros(4))
    sea = np.ma.array(work, mask=[1, 0, 0, 0])
    assert_like_plain_python(kernel)
