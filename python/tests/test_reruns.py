"""What a driver that is run again must remember, what it may change, and what it is refused for."""

import functools
import json
import os
import shutil
from time import sleep

import numpy as np
import pytest
import xarray
import xarray as xr
from support import Cluster, finish, run, start, wait_for
from test_restart import abandon

import stencil
from stencil import write
from stencil.launches import Launcher
from stencil.state import _Pacer


def add(u, amount):
    u += amount


@pytest.fixture(autouse=True)
def free_the_workers(cluster):
    """Jobs that a test has abandoned would hold up the next."""
    yield
    cluster.cancel_all()


def export(cluster, name, folder):
    return json.loads(cluster.run("export", name, folder, "--json")[0])["folder"]


def test_a_field_that_was_scratch_in_the_export_must_stay_so(cluster, tmp_path):
    def drive(steps, scratch):
        job = stencil.Job("was scratch", cluster=cluster.folder)
        grid = job.grid((4,), (2,))
        a, work = grid.field("a"), job.array("work", 1, scratch=scratch)
        for _ in job.steps(steps, stencil.State()):
            job.launch(lambda work, a: work.fill(a[0]), write(work), a)
        job.wait()
        return job

    abandon(drive(3, True))
    folder = export(cluster, "was scratch", tmp_path)
    cluster.run("cancel", "was scratch")
    cluster.run("resume", folder)
    with pytest.raises(stencil.BadInput, match="it leaves out `work`"):
        drive(4, False)
    abandon(drive(4, True))


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def test_an_earlier_versions_export_that_lacks_a_dead_buffer_is_continued(cluster, tmp_path, capfd):
    def drive(steps):
        job = stencil.Job("lacking", cluster=cluster.folder)
        grid = job.grid((4,), (2,))
        a, b = grid.field("a"), grid.field("b")
        for step in job.steps(steps, stencil.State()):
            job.launch(add, write(a), 1)
            if step == 3:
                job.launch(lambda b, a: add(b, a), stencil.out(b), a)
        job.wait()
        return job, b

    abandon(drive(3)[0])
    folder = export(cluster, "lacking", tmp_path)
    cluster.run("cancel", "lacking")
    (file,) = tmp_path.glob("*/stencil.json")
    old = json.loads(file.read_text())
    body = json.dumps({**old["description"], "left_out": ["b"]})
    head = f'"format": {old["format"]}, "crc32c": {crc32c(body.encode())}'
    file.write_text(f'{{{head}, "description": {body}}}\n')
    cluster.run("resume", folder)
    job, b = drive(4)
    assert b.fetch().tolist() == [4] * 4
    abandon(job)
    assert "the export lacks `b`" in capfd.readouterr().err


def as_an_argument(job, u, amount):
    job.launch(add, write(u), amount)


def as_a_captured_number(job, u, amount):
    job.launch(lambda u: add(u, amount), write(u))


def as_a_captured_array(job, u, amount):
    job.launch(functools.partial(add_first, np.full(2000, amount)), write(u))


def add_first(table, u):
    u += table[0]


def in_arithmetic(job, u, amount):
    job.launch(add, write(u), u.min() * 0 + amount)


def as_a_subset(job, u, amount):
    job.launch(add, write(u), amount, over=job.subset([0, 1]))
    job.launch(add, write(u), 0, over=job.subset([int(amount) % 2]))


def as_a_choice_of_kernel(job, u, amount):
    def one(u):
        u += 1

    def two(u):
        u += 2

    job.launch(one if amount == 1 else two, write(u))


@pytest.mark.parametrize(
    "use",
    [
        as_an_argument,
        as_a_captured_number,
        as_a_captured_array,
        in_arithmetic,
        as_a_subset,
        as_a_choice_of_kernel,
    ],
)
@pytest.mark.filterwarnings("ignore:the loop changes")
def test_a_driver_that_skips_steps_is_refused_if_it_then_strays(cluster, tmp_path, use):
    def drive(steps, amount):
        (tmp_path / "amount").write_text(str(amount))
        job = stencil.Job(use.__name__, cluster=cluster.folder)
        u, state, undeclared = job.grid((4,), (2,)).field("u"), stencil.State(total=0), []
        try:
            for step in job.steps(steps, state):
                amount = float((tmp_path / "amount").read_text())
                use(job, u, amount)
                state.total += amount
                if step >= 10:
                    undeclared.append(step)
                sleep(0.01)
            return (state.total, u.fetch()[0]) if steps == 30 else job.wait()
        finally:
            abandon(job)

    drive(20, 1)
    with pytest.raises(stencil.Error, match="diverged"):
        drive(30, 2)
    assert drive(30, 1) == (30, 30)


@pytest.mark.parametrize("is_declared", [True, False])
def test_a_driver_discards_the_arrays_that_earlier_ones_left(cluster, monkeypatch, is_declared):
    tables = [np.full(2000, float(at)) for at in range(9)]
    held = []

    def look(native):
        held.append([at for at, it in enumerate(tables) if native.has_piece(it.tobytes())])
        return Launcher(native)

    def drive(steps, unissued):
        job = stencil.Job(f"leftovers {is_declared}", cluster=cluster.folder)
        u = job.grid((4,), (2,)).field("u")
        job.launch(functools.partial(add_first, tables[8]), write(u))
        for step in job.steps(steps, *[stencil.State()] * is_declared):
            job.launch(functools.partial(add_first, tables[step]), write(u))
            job.launch(functools.partial(add_first, tables[4]), write(u))
        job.launch(functools.partial(add_first, tables[unissued]), write(u))
        job._native.wait_for_issued()
        return job, u

    monkeypatch.setattr("stencil.job.Launcher", look)
    monkeypatch.setattr(_Pacer, "is_due", lambda *_: True)
    abandon(drive(2, 5)[0])
    abandon(drive(3, 6)[0])
    job, u = drive(4, 7)
    with job:
        assert u.fetch().tolist() == [8 + 0 + 1 + 2 + 3 + 4 * 4 + 7] * 4
    assert held == [[], [0, 1, 4, 5, 8], [1, 2, 4, 6] if is_declared else [0, 1, 2, 4, 6, 8]]


def test_a_step_may_capture_more_than_a_message_holds(tmp_path):
    def drive(name="large step", dies=False, is_edited=False, waits=False):
        job = stencil.Job(name, cluster=cluster.folder)
        u = job.grid((4,), (2,)).field("u")
        for _ in job.steps(1, stencil.State()):
            if is_edited:
                job.launch(functools.partial(add_first, np.zeros(1)), write(u))
            for hour in range(7):
                table = np.arange(40 << 17) + hour / 8  # 40 MiB, with no piece like another.
                job.launch(functools.partial(add_first, table), write(u))
                if waits and hour == 3:
                    job.wait()
            first = np.arange(1 << 17, dtype=float).tobytes()
            assert is_edited or not job._native.has_piece(first)
            if dies:
                job._native.wait_for_issued()
                return abandon(job)
        with job:
            return u.fetch().tolist()

    cluster = Cluster(tmp_path / "cluster", machines=3, cores=1)
    cluster.size += ["--controllers", 1]
    with cluster:
        drive(dies=True)
        cluster.run("export", "large step", export := tmp_path / "export")
        assert drive() == [21 / 8] * 4
        # The export lies at the cut. Were that placed by counting, a launch would be repeated.
        cluster.run("resume", export, "--name", "resumed")
        with pytest.raises(stencil.Refused, match="in iteration 0"):
            drive("resumed", is_edited=True)
        # So it would if a wait after as many launches were taken for that cut.
        with pytest.raises(stencil.Refused, match="in iteration 0"):
            drive("resumed", is_edited=True, waits=True)
        assert drive("resumed") == [21 / 8] * 4
    shutil.rmtree(cluster.folder)


def test_a_resume_finds_the_cut_of_such_a_step_after_launches_that_write_nothing(tmp_path, capfd):
    def drive(job, amount=0.0, looks=True):
        u, tops = job.grid((4,), (2,)).field("u"), []
        for _ in job.steps(1, stencil.State()):
            for hour in range(7):
                table = np.arange(40 << 17) + hour / 8
                job.launch(functools.partial(add_first, table), write(u))
                job.launch(lambda u, amount: add_first([amount], u), write(u), amount)
                tops.append(u.max() + 1)
                if looks:
                    job.launch(lambda u, top: None, u, tops[-1])
                    with job.repeat(2) as loop:
                        job.launch(lambda u: None, u)
                        loop.until(tops[-1])
        job.wait()
        return [*map(float, tops)]

    stencil.scratch(capfd)
    cluster = Cluster(tmp_path / "cluster", machines=3, cores=1)
    cluster.size += ["--controllers", 1]
    with cluster:
        wanted = drive(job := stencil.Job("looks", cluster=cluster.folder))
        abandon(job)
        cluster.run("export", "looks", export := tmp_path / "export")
        cluster.run("cancel", "looks")
        for edit in ({}, {"amount": 1.0}, {"looks": False}):
            cluster.run("resume", export)
            with stencil.Job("looks", cluster=cluster.folder) as job:
                assert drive(job, **edit) == wanted
            assert ("arguments differ" in capfd.readouterr().err) == bool(edit)
    shutil.rmtree(cluster.folder)


@functools.cache
def daily(day):
    return np.full(3, day / 4)


class Forcing:
    def __init__(self):
        self.bias, self.rate, self.extra = np.zeros(700), np.float64(1), 5.0


def early(forcing):
    return forcing.extra


def late(forcing):
    return forcing.rate


@pytest.mark.filterwarnings("error:the loop changes", "ignore:the loop changes `undeclared`;")
def test_a_driver_that_skips_steps_is_not_refused_for_shipping_the_same_data_otherwise(
    cluster, tmp_path
):
    """Kernels are numbered, and captured data is encoded, by what the driver has shipped before."""

    def drive(steps, **venue):
        job = stencil.Job("faithful", **venue)
        u, weights, undeclared = job.grid((4,), (2,)).field("u"), np.arange(3.0), []
        state = stencil.State(forcing=Forcing(), time=0.0, recent=np.zeros(3), term=early)

        work, tides = stencil.scratch(np.zeros(2)), xr.open_dataset(tmp_path / "tides.nc")

        def from_file(u):
            u += np.load(path)

        def force(u):
            u += state.time + state.term(state.forcing) + state.forcing.bias[0] + daily(1)[0]
            u += state.recent @ weights
            u += np.add(u, tides.height.values[1], out=work)

        path = str(tmp_path / "input.npy")
        for step in job.steps(steps, state):
            job.launch(add, write(u), daily(step // 3)[0], over=job.subset([step % 2]))
            np.load(path)
            job.launch(force, write(u))
            job.launch(from_file, write(u))
            state.time += 0.5
            state.term = late if step > 4 else early
            state.recent = state.recent + 1
            state.forcing.bias[0] += step % 2
            state.forcing.rate += np.float64(1)
            if step == 3:
                work[:] = tides.height.values
            if step >= 25:
                undeclared.append(step)
            sleep(0.02)
        return job, u

    np.save(tmp_path / "input.npy", 1.0)
    xr.Dataset({"height": ("x", [1.0, 2.0])}).to_netcdf(tmp_path / "tides.nc")
    first, _ = drive(35, cluster=cluster.folder)
    first.wait()
    first._launcher.close()
    abandon(first)
    daily.cache_clear()
    results = []
    for venue in {"cluster": cluster.folder}, {"reference": True}:
        job, u = drive(40, **venue)
        with job:
            results.append(u.fetch().tolist())
    assert results[0] == results[1]


RETRIED = """
import sys
import numba
import stencil
{new_kernel}
class Model:
    gain = 1

@numba.njit
def twice(x):
    return 2 * x

def step(u):
    u += twice(Model.gain) / {divisor}

with stencil.Job(checkpoint_every=0.05) as job:
    u = job.grid((4,), (2,)).field("u")
    job.launch(step, stencil.write(u))
    for _ in job.steps(20, {state}):
        job.launch(step, stencil.write(u))
    job.wait()
    {ending}
"""
FAILING = "import time; time.sleep(1); u.misspelt()"
NEW_KERNEL = "\n# It lies above the others.\ndef double(u):\n    u *= 2\n"
FIXED = "job.launch(double, stencil.write(u)); print(u.fetch()[0])"


@pytest.mark.parametrize("state", ["None", "stencil.State()"])
def test_a_retried_script_may_gain_a_kernel_anywhere_but_not_change_its_past(
    cluster, tmp_path, state
):
    def attempt(code, new_kernel=NEW_KERNEL, ending=FIXED, divisor=2):
        text = RETRIED.format(new_kernel=new_kernel, state=state, ending=ending, divisor=divisor)
        (tmp_path / "model.py").write_text(text)
        where = "--cluster", cluster.folder, "--name", "retried"
        return run("run", tmp_path / "model.py", *where, code=code)

    attempt(1, "", FAILING)
    cluster.run("retry", "retried")
    assert "have other code" in attempt(3, divisor=4)[1]
    assert attempt(0)[0].strip() == "42.0"


FETCHER = """
import os, sys, time
import stencil

def add(u, amount):
    u += amount

with stencil.Job(checkpoint_every=0.2) as job:
    u = job.grid((512, 1024), (2, 2)).field("u", 1.0)
    amount = u.fetch()[0, 0]
    while job.is_catching_up or not os.path.exists(sys.argv[1]):
        job.launch(add, stencil.write(u), amount)
        job.end_iteration()
        time.sleep(0.01 * (not job.is_catching_up))
    print(u.fetch()[0, 0] - job.iteration)
"""


def pages(cluster):
    """The copies of pages in the stores. Their checkpoint's number is 2^63 or more."""
    packs = cluster.folder.glob("**/j*-c*.pack")
    return [it for it in packs if int(it.name.split("-")[1][1:]) >= 2**63]


def start_fetcher(cluster, folder):
    (folder / "model.py").write_text(FETCHER)
    where = "--cluster", cluster.folder, "--name", "job"
    return start("run", folder / "model.py", *where, "--", folder / "stop")


def test_pages_that_every_machine_has_lost_are_stored_again_from_the_driver(tmp_path):
    with Cluster(tmp_path / "cluster", machines=3, cores=1) as cluster:
        # The second driver has only read the pages that the first one wrote.
        for _ in range(2):
            driver, since = start_fetcher(cluster, tmp_path), cluster.job("job").get("iteration", 0)
            wait_for(lambda: len(pages(cluster)) == 15)
            wait_for(lambda: (cluster.job("job")["checkpoint"] or 0) > since + 100)  # noqa: B023
            for page in pages(cluster):
                os.remove(page)
            wait_for(lambda: len(pages(cluster)) == 15)
            driver.kill()
        export(cluster, "job", tmp_path / "exports")
        (tmp_path / "stop").touch()
        assert finish(start_fetcher(cluster, tmp_path))[0].strip() == "1.0"
        assert not cluster.events("job", "checkpoint_failed")


def lose_pages(cluster):
    """Call it again and again, since the cluster may repair one copy before the last is removed."""
    for page in pages(cluster):
        page.unlink(missing_ok=True)
    return cluster.events("job", "checkpoint_failed")


def test_no_checkpoint_counts_as_saved_while_the_record_is_lost(tmp_path):
    with Cluster(tmp_path / "cluster", machines=3, cores=1) as cluster:
        driver = start_fetcher(cluster, tmp_path)
        wait_for(lambda: len(pages(cluster)) == 15 and cluster.job("job")["checkpoint"])
        driver.kill()
        assert "no new driver" in wait_for(lambda: lose_pages(cluster))[0]["reason"]
        assert cluster.job("job")["checkpoint"] is None
        saves = len(cluster.events("job", "checkpoint_saved"))
        # Its fields can still be read, from a folder that no resume will choose.
        errors = cluster.run("export", "job", tmp_path / "exports", code=1)[1]
        (folder,) = (tmp_path / "exports").glob("fields-only/export-*")
        fields = xarray.open_zarr(folder)
        assert str(folder) in errors and (fields["u"] == fields.attrs["iteration"] + 1).all()
        assert len(cluster.events("job", "checkpoint_saved")) == saves
        assert "only the fields" in cluster.run("resume", folder, "--name", "other", code=3)[1]
