"""What a kernel leaves in variables, settings and files, for other kernels and the driver."""

import os
import subprocess
from functools import partial

import numpy as np
import pytest
import xarray as xr
from support import run

import stencil
from stencil import write


def test_kernels_may_share_scratch_space(job):
    work = stencil.scratch(np.zeros(2))

    def triple(u):
        np.multiply(u, 2, out=work)
        u += work

    def add_one(u):
        work[:] = 1
        u += work

    u = job.grid((4,), (2,)).field("u", 1.0)
    job.launch(triple, write(u))
    job.launch(add_one, write(u))
    for stage in (triple, add_one):
        job.launch(stage, write(u))
    assert u.fetch().tolist() == [13] * 4


def test_but_not_pass_results_through_it():
    passed = np.zeros(2)

    def produce(u):
        passed[:] = 1

    def consume(u):
        np.add(u, passed, out=u)

    refusal = pytest.raises(stencil.JobFailed, match=r"`produce`.* changed `passed`")
    with refusal, stencil.Job(reference=True) as job:
        u = job.grid((4,), (2,)).field("u")
        job.launch(produce, u)
        job.launch(consume, write(u))


def test_not_even_under_other_names():
    def kernels(passed):
        return partial(np.copyto, passed), partial(np.add, passed)

    refusal = pytest.raises(stencil.JobFailed, match=r"`copyto`.* changed a captured `array`")
    with refusal, stencil.Job(reference=True) as job:
        u = job.grid((2,), (1,)).field("u", 1.0)
        for kernel, reduce in zip(kernels(np.zeros(2)), (None, "sum"), strict=True):
            job.launch(kernel, u, reduce=reduce)


def test_a_dataset_that_is_read_on_demand(job, tmp_path):
    xr.Dataset({"wind": ("x", np.arange(2.0))}).to_netcdf(tmp_path / "wind.nc")
    u = job.grid((4,), (2,)).field("u", 1.0)
    with xr.open_dataset(tmp_path / "wind.nc") as data:
        assert float(job.launch(lambda u: u * data.wind.values, u, reduce="sum")) == 2
        assert data.wind.size == 2


def is_division_an_error():
    try:
        return float(np.float64(1) / 0 < 0)
    except FloatingPointError:
        return 1.0


def test_a_kernel_may_silence_warnings(job):
    def invert(u):
        np.seterr(all="ignore")
        u[...] = np.minimum(1 / u, 9)

    u = job.grid((4,), (2,)).field("u", np.arange(4.0))
    for _ in job.steps(2):
        job.launch(invert, write(u))
        assert float(u.min()) > 0
    assert u.fetch().tolist() == [1 / 9, 1, 2, 3]


def test_a_kernel_with_scratch_is_called_once_for_each_task(job, tmp_path):
    squares = stencil.scratch(np.zeros(2))

    def report(u):
        squares[:] = u * u
        with open(tmp_path / "log.txt", "a") as log:
            log.write("open\n")
        subprocess.run(f"echo shell >> {tmp_path}/log.txt", shell=True, check=True)

    job.launch(report, job.grid((4,), (2,)).field("u", 2.0))
    job.finish()
    assert sorted((tmp_path / "log.txt").read_text().split()) == ["open"] * 2 + ["shell"] * 2


INHERITS = """
import subprocess, stencil
with stencil.Job() as job:
    job.graph(1)
    ask = lambda: float(subprocess.check_output("echo 0$SALINITY", shell=True))
    assert job.launch(ask, reduce="max") == 35
"""


def test_an_inherited_variable_that_no_python_code_reads(cluster, tmp_path):
    (tmp_path / "model.py").write_text(INHERITS)
    variables = {**os.environ, "SALINITY": "35"}
    run("run", tmp_path / "model.py", "--cluster", cluster.folder, env=variables)


def test_a_count_that_nothing_reads(job):
    calls = 0

    def step(u):
        nonlocal calls
        calls += 1
        u += 1

    stencil.scratch("calls")
    u = job.grid((4,), (2,)).field("u")
    for _ in job.steps(3):
        job.launch(step, write(u))
    assert u.fetch().tolist() == [3] * 4


def test_spawning_from_a_shared_seed_is_state():
    seeds = np.random.SeedSequence(1)
    refusal = pytest.raises(stencil.JobFailed, match="shared generator `seeds`")
    with refusal, stencil.Job(reference=True) as job:
        job.graph(2)
        job.launch(lambda: np.random.default_rng(seeds.spawn(1)[0]).random(), reduce="sum")


def test_arrays_keep_their_protection(job):
    base = np.ones(4)
    earlier, hard = base[1:], np.ma.array([1, 2], mask=[True, False], hard_mask=True)
    base.flags.writeable = False
    job.graph(1)
    kept = job.launch(
        lambda: [not base.flags.writeable, earlier.flags.writeable, hard.hardmask], reduce="sum"
    )
    assert int(kept) == 3


def test_kernels_that_take_turns_each_see_their_own_settings(job, monkeypatch):
    def gain():
        return float(os.environ["GAIN"]) + is_division_an_error()

    job.graph(4)
    got, wanted = [], []
    for step in range(12):
        monkeypatch.setenv("GAIN", str(step % 2 * 10))
        with np.errstate(divide="raise" if step % 3 else "ignore"):
            got += job.launch(gain, reduce="min"), job.launch(lambda: np.exp(0), reduce="min")
            wanted += gain(), 1
    assert list(map(float, got)) == wanted


def test_a_new_lambda_or_partial_at_each_step_is_its_own(job):
    def scaled(factor):
        return lambda: factor

    job.graph(1)
    got = []
    for step in range(3):
        kernels = (lambda: step, lambda n=step: n, scaled(step), partial(abs, step))  # noqa: B023
        got += (job.launch(kernel, reduce="sum") for kernel in kernels)
    assert list(map(int, got)) == [0] * 4 + [1] * 4 + [2] * 4


def test_a_compiled_function_freezes_only_the_entries_that_it_reads():
    import jax

    options = {"rate": 0.5, "step": 0}
    rate = jax.jit(lambda: options["rate"])
    with stencil.Job(reference=True) as job:
        job.graph(1)
        for step in range(2):
            options["step"] = step
            assert job.launch(lambda: float(rate()) + options["step"], reduce="sum") == step + 0.5
        options["rate"] = 2.0
        with pytest.raises(stencil.BadInput, match="has changed since it was compiled"):
            job.launch(lambda: float(rate()), reduce="sum")


class Model:
    def __init__(self, job):
        self.job, self.rate = job, 2.0
        self.grid = self.job.grid((4,), (2,))
        self.u = self.grid.field("u")
        self.u.upload(1.0)

    def grow(self, u):
        u *= self.rate


def test_a_method_of_a_model_that_holds_its_job_and_fields(job):
    model = Model(job)
    job.launch(model.grow, write(model.u))
    assert model.u.fetch().tolist() == [2] * 4


def test_partials_may_share_scratch_space(job):
    def scale(work, factor, u):
        np.multiply(u, factor, out=work)
        u[...] = work

    buffer, u = stencil.scratch(np.zeros(2)), job.grid((4,), (2,)).field("u", 1.0)
    for _ in job.steps(2):
        job.launch(partial(scale, buffer, 2), write(u))
        job.launch(partial(scale, buffer, 3), write(u))
    assert u.fetch().tolist() == [36] * 4
