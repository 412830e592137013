"""A driver that is run again must ship the very same bytes."""

import os
import subprocess
import sys

import pytest
from support import HERE

import stencil
from stencil._capture import origin
from stencil._shipping import snapshots

HELPER = """
import dataclasses, enum
SEAS = {"north", "irish", "baltic", "red", "dead"}
class Tide(enum.Enum):
    HIGH = 1
@dataclasses.dataclass
class Physics:
    rate: float = 0.5
def is_sea(name):
    return name in SEAS and name not in {"dead", "red", "dry"}
"""

SCRIPT = """
import hashlib, pickle, numba, numpy as np, helper, stencil
from helper import Physics
from stencil._shipping import pickler, snapshots
TABLE, physics = np.arange(3.0), Physics()
@numba.njit
def fast(x):
    return x + TABLE[1]
def kernel():
    return fast(physics.rate) + helper.is_sea("irish") + helper.Tide.HIGH.value
with stencil.Job(reference=True) as job:
    job.graph(1)
    assert job.launch(kernel, reduce="sum") == 3.5
library = stencil.build("kernels.c", "kernels.f90")
image, _ = snapshots.image_of("kernel", kernel, pickler.Reach(), lambda m: m.copy)
_folder, settings, objects, _ = pickle.loads(image.data)
print(hashlib.sha256(settings + objects + library.any.code).hexdigest())
"""


def test_code_is_the_same_in_any_process_and_folder(tmp_path):
    digests = set()
    runners = [[], ["-m", "stencil._driver.run"], []]
    for seed, (folder, runner) in enumerate(zip(["a", "b/deeper", "a"], runners, strict=True)):
        (tmp_path / folder).mkdir(parents=True, exist_ok=True)
        sources = {name: (HERE / name).read_text() for name in ("kernels.c", "kernels.f90")}
        for name, text in {"helper.py": HELPER, "main.py": SCRIPT, **sources}.items():
            # The third run finds the first one's compiled module.
            if not (tmp_path / folder / name).exists():
                (tmp_path / folder / name).write_text(text)
        options = {"cwd": tmp_path / folder, "env": {**os.environ, "PYTHONHASHSEED": str(seed)}}
        digests.add(subprocess.check_output([sys.executable, *runner, "main.py"], **options))
    assert len(digests) == 1


def test_code_from_another_python_is_refused(monkeypatch):
    monkeypatch.setattr(snapshots, "PYTHON", "2.7")
    refusal = pytest.raises(stencil.JobFailed, match=r"the driver runs Python 2\.7")
    with refusal, stencil.Job(reference=True) as job:
        job.graph(1)
        job.launch(print)


def test_a_package_that_pip_has_put_in_any_folder_is_not_the_users(tmp_path, monkeypatch):
    (tmp_path / "theirs-1.0.dist-info").mkdir()
    (tmp_path / "theirs-1.0.dist-info/RECORD").write_text("../../bin/x,,\ntheirs/core.py,,\n")
    monkeypatch.syspath_prepend(tmp_path)
    assert not origin.is_users_file(str(tmp_path / "theirs/core.py"))
    assert origin.is_users_file(str(tmp_path / "mine.py"))


def test_a_kernel_may_use_a_jitclass():
    import numba
    from numba.experimental import jitclass

    @jitclass([("factor", numba.f8)])
    class Scaler:
        def __init__(self, factor):
            self.factor = factor

    def kernel(u):
        u *= Scaler(2.0).factor

    with stencil.Job(reference=True) as job:
        u = job.grid((4,), (2,)).field("u", 1.0)
        job.launch(kernel, stencil.write(u))
        assert u.fetch()[0] == 2.0


def test_a_changing_number_beside_shared_tuples_needs_no_new_snapshot(monkeypatch):
    cells, rate, taken, take = [(i, 1) for i in range(50)], 0.5, [], snapshots.image_of
    numbers = {cell: cell for cell in cells}
    monkeypatch.setattr(snapshots, "image_of", lambda *given: taken.append(1) or take(*given))

    def kernel():
        return rate * (numbers[5, 1] is cells[5])

    with stencil.Job(reference=True) as job:
        job.graph(1)
        for _ in range(5):
            rate += 0.013
            assert job.launch(kernel, reduce="max") == rate
    assert len(taken) == 1
