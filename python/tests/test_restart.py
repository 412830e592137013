"""Drivers that are run again, and exports that are resumed, edited, read and damaged."""

import csv
import functools
import hashlib
import io
import itertools
import json
import linecache
import lzma
import os
import shutil
import signal
import sys
import threading
import warnings
import zlib
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext, redirect_stderr, suppress
from time import sleep
from types import SimpleNamespace

import numba
import numpy as np
import pytest
import xarray
from restartable_job import in_numpy, start
from support import HERE, Cluster, finish, run, wait_for
from support import start as start_command
from test_earlier_exports import SAME

import stencil
from stencil import write
from stencil._state import saved_code
from stencil.state import _Pacer

SCRIPT, STEPS, HOLD = HERE / "restartable_job.py", 1000, 120


def where(cluster, name):
    return "--cluster", cluster.folder, "--name", name


def held_driver(cluster, name, folder, *options, hold=HOLD, resume=()):
    """Starts a driver, and returns once it has come to the step `hold`."""
    (folder / "held").unlink(missing_ok=True)
    words = [*where(cluster, name), *resume, "--", folder, STEPS, f"hold={hold}", *options]
    driver = start_command("run", SCRIPT, *words)
    wait_for(lambda: (folder / "held").exists() or driver.poll() is not None)
    assert driver.poll() is None, driver.communicate()
    return driver


def abandon(job):
    """Leaves a job as if its driver had died."""
    job._is_open = False
    job._native.leave(None)


def export(cluster, name, folder, driver):
    """Exports a job and ends it. Returns the iteration, and the export's own folder."""
    done = json.loads(cluster.run("export", name, folder / "exports", "--json")[0])
    cluster.run("cancel", name)
    finish(driver, code=1)
    return done["iteration"], done["folder"]


@pytest.mark.parametrize("options", [["declared"], []])
def test_a_killed_driver_and_leader_then_the_loss_of_the_whole_cluster(cluster, tmp_path, options):
    with Cluster(tmp_path / "first", machines=4, cores=1) as first:
        held_driver(first, "job", tmp_path, *options).kill()
        os.kill(*wait_for(lambda: first.pids("controller", leader=True)), signal.SIGKILL)
        driver = held_driver(first, "job", tmp_path, *options, hold=2 * HOLD)
        first.run("export", "job", tmp_path / "exports", "--every", 0)
        wait_for(lambda: len(first.events("job", "exported")) > 1)
        for pid in [driver.pid, *first.pids("node"), *first.pids("controller")]:
            os.kill(pid, signal.SIGKILL)
        assert ("step 10\n" in driver.communicate()[1]) != bool(options)
    # The resumed job is exported in its turn, and its driver dies too.
    name, resume = f"moved{len(options)}", ("--resume-from", tmp_path / "exports")
    held_driver(cluster, name, tmp_path, *options, hold=3 * HOLD, resume=resume).kill()
    driver = held_driver(cluster, name, tmp_path, *options, hold=4 * HOLD, resume=resume)
    iteration, folder = export(cluster, name, tmp_path, driver)
    assert iteration >= 3 * HOLD
    words = [*where(cluster, name), "--resume-from", folder, "--", tmp_path, iteration + 20]
    out, errors = run("run", SCRIPT, *words, *options)
    assert out.strip() == in_numpy(iteration + 20)
    assert "differs" not in errors and "Warning" not in errors
    assert ("step 10\n" in errors) != bool(options)
    assert cluster.events(name, "committed")[0]["iteration"] >= iteration


def test_an_edited_script_goes_on_with_other_tiles_and_says_what_changed(cluster, tmp_path):
    driver = held_driver(cluster, "edited", tmp_path, "declared")
    iteration, folder = export(cluster, "edited", tmp_path, driver)
    words = [*where(cluster, "edited"), "--resume-from", folder, "--", tmp_path, iteration + 20]
    out, errors = run("run", SCRIPT, *words, "declared", "edited", "tiles=2x5")
    assert out.strip() == in_numpy(iteration + 20, edited=iteration)
    for change in ("`edited_mix` is new", "`extra` is new", "[2, 5] tiles, and had [3, 2]"):
        assert change in errors
    # Without its state, the script would run from the start, on fields that were never loaded.
    assert "declare the state" in run("run", SCRIPT, *words, code=2)[1]


def test_an_edited_script_that_declares_nothing_goes_on_too(cluster, tmp_path):
    driver = held_driver(cluster, "plain", tmp_path)
    iteration, folder = export(cluster, "plain", tmp_path, driver)
    words = [*where(cluster, "plain"), "--resume-from", folder, "--", tmp_path, iteration + 20]
    out, errors = run("run", SCRIPT, *words, "edited")
    # The export may lie inside an iteration, after its launch of the kernel.
    assert out.strip() in [in_numpy(iteration + 20, edited=iteration + late) for late in (0, 1)]
    assert "`edited_mix` is new" in errors


def test_a_driver_that_has_fetched_more_than_the_controllers_hold_is_run_again(cluster, tmp_path):
    def add(u, amount):
        u += amount

    def drive(stop):
        job = stencil.Job("fetcher", cluster=cluster.folder)
        u, seen = job.grid((1440, 1080), (4, 3)).field("u"), []
        for step in job.steps(stop):
            job.launch(add, write(u), step + (seen[-1] if seen else 0))
            seen.append(u.fetch().mean())
        job.wait()
        return job, seen

    job, _ = drive(8)
    done = json.loads(cluster.run("export", "fetcher", tmp_path, "--json")[0])
    abandon(job)
    expected = [2.0 ** (step + 1) - step - 2 for step in range(9)]
    for is_resumed in (False, True):
        if is_resumed:
            cluster.run("resume", done["folder"])
        job, seen = drive(9)
        job.finish()
        assert seen == expected


SEA = np.array([[True, False], [True, True], [True, True]])


def declare_every_layout(job):
    grid = job.grid((23, 17), (3, 2), mask=SEA)
    uneven, levels = grid.field("u", start()), grid.field("x", dtype=np.int32, extra=(2,))
    levels.upload(np.arange(23 * 17 * 2, dtype=np.int32).reshape(levels.shape))
    even = job.grid((6, 4), (3, 2), mask=SEA).field("a/b", np.ones((6, 4), np.float32))
    grid.field("never written")
    ranks, lists = job.array("ranks", 3), job.list("lists", np.int64)
    ranks.upload({each: np.full(3, each / 2) for each in job.partitions})
    lists.upload({each: np.arange(each) for each in job.partitions})
    return uneven, levels, even, ranks, lists


def check_every_layout(folder):
    export = xarray.open_zarr(folder, chunks=None).load()
    land = np.zeros((23, 17), bool)
    land[:7, 8:] = True
    assert export.attrs["iteration"] >= 3 and export["u"].ndim == 2
    np.testing.assert_array_equal(export["u"], np.where(land, np.nan, start()))
    levels = np.arange(23 * 17 * 2).reshape(23, 17, 2)
    np.testing.assert_array_equal(export["x"], np.where(land[..., None], 0, levels))
    assert np.nansum(export["field_2"]) == 20 and export["field_2"].stencil_field == "a/b"
    assert not export["never written"].any()
    assert export["ranks"].sel(partition=4).values.tolist() == [2, 2, 2]
    assert export["lists_count"].values.tolist() == export["partition"].values.tolist()
    assert export["lists"].values.tolist() == [n for p in (2, 3, 4, 5) for n in range(p)]


def test_an_export_opens_in_xarray_and_damage_is_noticed(cluster, tmp_path):
    with stencil.Job("layouts", cluster=cluster.folder) as job:
        declare_every_layout(job)
        for _ in job.steps(3):
            job.wait()
        job.wait()
        folder = json.loads(cluster.run("export", "layouts", tmp_path, "--json")[0])["folder"]
    check_every_layout(folder)
    with open(f"{folder}/u/c.1.1", "r+b") as chunk:
        chunk.write(b"rot")
    with pytest.raises(Exception, match="checksum"):
        check_every_layout(folder)
    os.remove(f"{folder}/u/c.1.1")
    assert "is damaged" in cluster.run("resume", folder, code=2)[1]


@pytest.mark.parametrize("kind", ["declared", "undeclared"])
def test_an_export_in_the_first_format_still_loads(cluster, tmp_path, kind):
    """These were written by the release that introduced the format. Never write them again."""
    folder = shutil.copytree(HERE / "exports" / f"format-1-{kind}", tmp_path / "export")
    steps = xarray.open_zarr(folder).attrs["iteration"] + 20
    words = [*where(cluster, kind), "--resume-from", folder, *SAME, "--", tmp_path, steps, kind]
    assert run("run", SCRIPT, *words)[0].strip() == in_numpy(steps)


def test_every_layout_and_an_edited_graph_come_back_from_an_export(cluster, tmp_path):
    def grow(items, ranks):
        items.items = np.append(items.items, 7)
        ranks += 1

    def drive(steps):
        with stencil.Job("graph", cluster=cluster.folder) as job:
            *tiled, ranks, lists = declare_every_layout(job)
            graph = job.graph()
            for step in job.steps(steps, stencil.State()):
                if step == 1:
                    graph.edit(remove=[2], add=[9], connect=[(9, 0)])
                job.launch(grow, write(lists), write(ranks))
                sleep(0.02)
                if (tmp_path / "exported").exists() and steps is None:
                    break
            return step, [it.fetch() for it in tiled], ranks.fetch(), lists.fetch()

    def export_soon():
        try:
            wait_for(lambda: first.done() or cluster.job("graph").get("iteration", 0) > 3)
            cluster.run("export", "graph", tmp_path)
        finally:
            (tmp_path / "exported").touch()

    with ThreadPoolExecutor() as pool:
        first = pool.submit(drive, None)
        export_soon()
        first = first.result()
    cluster.run("resume", tmp_path)
    np.testing.assert_equal(drive(first[0] + 1), first)


clock = 0


class Model:
    count = 0

    def __init__(self):
        self.history = []


def rebinds(job):
    total = 0
    for step in job.steps(3, stencil.State()):
        total += step


def reuses_the_name_in_a_comprehension(job):
    t = 0.0
    for _ in job.steps(3, stencil.State()):
        print([t for t in job.partitions], {k: t for k, t in enumerate("ab")})
        t += 1.0


def reuses_a_global_name_in_a_comprehension(job):
    global clock
    for _ in job.steps(3, stencil.State()):
        clock += len([clock for clock in "ab"])


def assigns_now_and_then(job):
    for step in job.steps(3, stencil.State()):
        if step == 0:
            first = step
    return first


def mutates(job):
    model = Model()
    for step in job.steps(3, stencil.State()):
        model.history.append(step)


def mutates_a_class(job):
    for _ in job.steps(3, stencil.State()):
        Model.count += 1


def mutates_an_array_through_a_closure(job):
    seen = np.zeros(100_000)

    def note(step):
        seen[step] = 1

    for step in job.steps(3, stencil.State()):
        note(step)


def mutates_its_callers(job):
    def loop(notes):
        for step in job.steps(3, stencil.State()):
            notes.add(step)

    loop(set())


def draws(job):
    rng = np.random.default_rng(0)
    for _ in job.steps(3, stencil.State()):
        rng.random()


shared_rng, PHASES = np.random.default_rng(0), {"spin-up": {"rate": 1}, "run": {"rate": 2}}


class Ocean:
    steps = 0

    def __init__(self):
        self.rng, self.phase = shared_rng, None

    def tick(self):
        global clock
        clock += 1

    def count(self):
        type(self).steps += 1

    def draw(self):
        self.phase = self.phase or PHASES["run"]
        return shared_rng.random(), self.rng.random(), self.phase is PHASES["run"]


class Sea(Ocean):
    pass


def ticks_in_a_declared_model(job):
    model = Ocean()
    for _ in job.steps(3, stencil.State(model=model)):
        model.tick()


class Decorated:
    @np.errstate(all="ignore")
    def tick(self):
        Ocean.tick(None)


def ticks_in_a_decorated_method(job):
    model = Decorated()
    for _ in job.steps(3, stencil.State(model=model)):
        model.tick()


def counts_in_the_class_of_a_component(job):
    state = stencil.State(parts={"sea": [Sea()]})
    for _ in job.steps(3, state):
        state.parts["sea"][0].count()


def tick():
    Ocean.tick(None)


def ticks_in_a_declared_function(job):
    state = stencil.State(hook=functools.partial(tick))
    for _ in job.steps(3, state):
        state.hook()


def sets_a_variable(job):
    time = job.variable(0)
    for _ in job.steps(3, stencil.State()):
        time += 1


def consumes(job):
    forcing = (day for day in range(9))
    for _ in job.steps(3, stencil.State()):
        next(forcing)


def changes_a_setting(job):
    with np.errstate():
        for _ in job.steps(3, stencil.State()):
            np.seterr(all="raise")


def imports_a_module(job):
    sys.modules.pop("restartable_job")
    for _ in job.steps(3, stencil.State()):
        import restartable_job  # noqa: F401


def caches_a_reading(job):
    u = job.grid((4,), (2,)).field("u")
    first = functools.cache(lambda: float(u.sum()))
    for _ in job.steps(3, stencil.State()):
        first()


def ticks_through_a_dispatcher(job):
    advance = functools.singledispatch(print)
    advance.register(int, lambda _: tick())
    for step in job.steps(3, stencil.State()):
        advance(step)


class Forgiving:
    def __enter__(self):
        pass

    def __exit__(self, kind, *_):
        return kind is KeyError


@contextmanager
def forgiving():
    try:
        yield
    except KeyError:
        print("no change")


def assigns_under(manager):
    def script(job):
        rate = 0.0
        for step in job.steps(3, stencil.State()):
            with manager():
                rate = {0: 1.0}[step]
            print(rate)

    return script


def suppresses(job):
    rate = 0.0
    for step in job.steps(3, stencil.State()):
        with np.errstate(), suppress(KeyError):
            rate = {0: 1.0}[step]
        print(rate)


def advances(make, advance=next):
    def script(job):
        thing = make()
        for _ in job.steps(3, stencil.State()):
            advance(thing)

    return script


def enumerates(job):
    for _ in enumerate(job.steps(3, stencil.State())):
        pass


@pytest.mark.parametrize(
    ("script", "named"),
    [
        (rebinds, "`total`"),
        (reuses_the_name_in_a_comprehension, "`t`"),
        (reuses_a_global_name_in_a_comprehension, "`clock`"),
        (assigns_now_and_then, "`first`"),
        (mutates, "`model.history`"),
        (mutates_a_class, "`Model.count`"),
        (mutates_an_array_through_a_closure, "`note.<variable seen>`"),
        (mutates_its_callers, "`notes`"),
        (draws, "`rng"),
        (ticks_in_a_declared_model, "`clock`"),
        (ticks_in_a_decorated_method, "`clock`"),
        (counts_in_the_class_of_a_component, "`Sea.*steps`"),
        (ticks_in_a_declared_function, "`clock`"),
        (sets_a_variable, "`time`"),
        (consumes, "`forcing"),
        (changes_a_setting, "a setting of"),
        (imports_a_module, "`restartable_job`"),
        (caches_a_reading, "`first`"),
        (ticks_through_a_dispatcher, "`clock`"),
        (suppresses, "`rate`"),
        (assigns_under(Forgiving), "`rate`"),
        (assigns_under(forgiving), "`rate`"),
        (advances(lambda: csv.reader(["1"] * 9)), "`thing"),
        (advances(lambda: csv.DictReader(["1"] * 9)), "`thing"),
        (advances(lambda: itertools.pairwise([0.0] * 9)), "`thing"),
        (advances(lambda: np.nditer(np.zeros(9))), "`thing"),
        (advances(lambda: np.ndindex(3, 3)), "`thing"),
        (advances(lambda: np.zeros(9).flat), "`thing"),
        (advances(lambda: np.random.default_rng(0).normal, lambda it: it()), "`thing"),
        (advances(hashlib.sha256, lambda it: it.update(b"1")), "`thing"),
        (advances(hashlib.shake_128, lambda it: it.update(b"1")), "`thing"),
        (advances(zlib.compressobj, lambda it: it.compress(b"1")), "`thing"),
        (advances(zlib.decompressobj, lambda it: it.decompress(b"")), "`thing"),
        (advances(lzma.LZMACompressor, lambda it: it.compress(b"1")), "`thing"),
        (enumerates, "another iterator"),
    ],
)
def test_a_variable_that_is_not_declared_is_named(script, named):
    with stencil.Job(reference=True) as job, pytest.warns(UserWarning, match=named):
        script(job)


def test_temporaries_and_constants_need_no_declaring():
    with stencil.Job(reference=True) as job, warnings.catch_warnings():
        warnings.simplefilter("error")
        u, table, step, peak = job.grid((4,), (2,)).field("u"), np.arange(9.0), None, None
        for step in job.steps(3, stencil.State()):
            peak = u.max() + table[step] + np.random.random()
            print([float(peak) for _ in range(2)], file=sys.stderr)
        assert peak is not None


def test_nor_do_those_of_a_with_block_or_things_that_stay_as_they_are():
    with stencil.Job(reference=True) as job, warnings.catch_warnings(action="error"):
        idle = csv.reader(["1"]), hashlib.md5(), {"a": 1}.keys(), itertools.pairwise("ab")
        for step in job.steps(3, stencil.State()):
            with np.errstate(), redirect_stderr(None):
                rate = step + len(idle)
            with suppress(KeyError):
                print({}[rate])


@contextmanager
def announcing():
    try:
        yield
    except KeyError:
        print("it failed")
        raise


class Delegating:
    def __enter__(self):
        self.inner = nullcontext()

    def __exit__(self, *error):
        return self.inner.__exit__(*error)


def test_nor_do_those_of_a_block_that_passes_errors_on():
    with stencil.Job(reference=True) as job, warnings.catch_warnings(action="error"):
        with suppress(KeyboardInterrupt), Delegating():
            for step in job.steps(3, stencil.State()):
                with announcing():
                    rate = step / 2
                peak = rate
        assert peak == 1


def test_an_opened_archive_may_be_read(tmp_path):
    np.savez_compressed(tmp_path / "winds.npz", east=np.ones(3))
    with stencil.Job(reference=True) as job, warnings.catch_warnings(action="error"):
        winds, idle = np.load(tmp_path / "winds.npz"), zlib.compressobj()
        for step in job.steps(3, stencil.State()):
            assert winds["east"][step] and idle


@pytest.mark.parametrize(
    "line",
    [
        "sst += 1",
        "sst[0] = 1",
        "sst.values[0] = 1",
        "sst.attrs['n'] = 1",
        "sst.load()",
        "sst[0].item",
    ],
)
def test_an_opened_dataset_may_be_read_and_not_changed(tmp_path, line):
    xarray.Dataset({"sst": (("y", "x"), [[0.0, np.nan], [2.0, 3.0]])}).to_netcdf(
        tmp_path / "sst.nc"
    )
    with stencil.Job(reference=True) as job, warnings.catch_warnings(record=True) as said:
        warnings.simplefilter("always", UserWarning)
        sst = xarray.open_dataset(tmp_path / "sst.nc").sst
        for _ in job.steps(3, stencil.State()):
            exec_in(line, sst=sst)
    assert any("`sst`" in str(it.message) for it in said) == ("=" in line)


def exec_in(line, **names):
    exec(line, names)


def test_a_driver_never_skips_steps_that_changed_an_undeclared_variable(cluster):
    def drive(steps):
        job = stencil.Job("undeclared", cluster=cluster.folder)
        u, late = job.grid((4,), (2,)).field("u", 1.0), 0.0
        for step in job.steps(steps, stencil.State()):
            if step >= 5:
                late += float(u.sum())
            sleep(0.05)
        job.wait()
        return job, late

    with pytest.warns(UserWarning, match="`late`"):
        abandon(drive(40)[0])
        job, late = drive(42)
    job.finish()
    assert late == 4 * 37


class Simulation:
    def __init__(self, job):
        self.job, self.grid = job, job.grid((4,), (2,))
        self.u, self.time, self.draws = self.grid.field("u", 1.0), job.variable(0), []

    def step(self):
        self.time += self.u.sum()
        self.draws.append(np.random.random())


def test_a_model_object_and_the_global_generator_are_restored_in_place(cluster):
    def drive(steps):
        np.random.seed(3)
        job = stencil.Job("object", cluster=cluster.folder)
        model = Simulation(job)
        state = stencil.State(model=model, driver=os.urandom(8))
        own = state.driver
        for _ in job.steps(steps, state):
            model.step()
        job.wait()
        return job, model, state.driver != own

    with warnings.catch_warnings():
        warnings.simplefilter("error")
        abandon(drive(30)[0])
        job, model, has_skipped = drive(40)
    assert has_skipped and float(model.time) == 160
    assert model.draws == np.random.RandomState(3).random(40).tolist()
    job.finish()


def run_twice(cluster, name, loop):
    """Abandons a driver after 30 steps, and returns what its successor has after 40."""
    for steps in (30, 40):
        job = stencil.Job(name, cluster=cluster.folder)
        job.grid((4,), (2,)).field("u")
        result = loop(job, steps)
        job.wait()
        abandon(job) if steps == 30 else job.finish()
    return result


def test_what_the_state_holds_keeps_its_other_names_and_its_views(cluster):
    def loop(job, steps):
        model, settings = Model(), {"gain": 1}
        model.settings, model.levels, history = settings, np.zeros(3), model.history
        model.surface = model.levels[:1]
        for step in job.steps(steps, stencil.State(model=model)):
            settings["gain"] += step == 35
            model.levels += model.settings["gain"]
            model.history.append(model.surface[0])
        return history

    with warnings.catch_warnings():
        warnings.simplefilter("error")
        assert run_twice(cluster, "aliases", loop) == [*range(1, 36), *range(37, 46, 2)]


@pytest.fixture
def every_step_is_saved(monkeypatch):
    monkeypatch.setattr(_Pacer, "is_due", lambda *_: True)


class Series(list):
    __slots__ = ("__dict__", "count")

    def __init__(self):
        self.lock, self.count, self.total = threading.Lock(), 0, 0.0

    def add(self, x):
        self.append(x)
        self.count, self.total = self.count + 1, self.total + x


def test_generators_and_subclasses_come_back_whole(cluster, every_step_is_saved):
    def loop(job, steps):
        rng, seeds, series = np.random.default_rng(1), np.random.SeedSequence(2), Series()
        late = np.ma.zeros(1)
        state = stencil.State(rng=rng, seeds=seeds, series=series, held={"late": late})
        for step in job.steps(steps, state):
            series.add(rng.spawn(1)[0].random() + state.seeds.spawn(1)[0].spawn_key[0])
            state.held["late"] += step > 35
        return series, series.count, series.total, seeds.n_children_spawned, late[0]

    with stencil.Job(reference=True) as job, warnings.catch_warnings(action="ignore"):
        wanted = loop(job, 40)
        assert run_twice(cluster, "whole", loop) == wanted


TABLE = np.arange(400.0).reshape(100, 4)
FORMS = {
    "row": lambda step: TABLE[step],
    "column": lambda step: np.asfortranarray(TABLE * step)[::-2, 1],
    "trimmed": lambda step: np.convolve(TABLE[step], [0.2, 0.5, 0.3])[1:-1],
    "real": lambda step: np.fft.fft(TABLE[step]).real,
    "broadcast": lambda step: np.broadcast_to(TABLE[step], (3, 4)),
    "large base": lambda step: (np.arange(400_000.0) + step)[:150_000],
    "masked": lambda step: np.ma.array(TABLE[step].copy(), mask=[0, 1, 0, 0]),
}


@pytest.mark.parametrize("form", FORMS)
def test_a_kernel_may_capture_any_form_of_array_in_the_state(cluster, monkeypatch, form):
    def drive(job, shift=0):
        u, state = job.grid((4,), (2,)).field("u"), stencil.State(profile=None)
        for step in job.steps(8, state):
            if step in (1, 6):
                state.profile = FORMS[form](step + shift)
            if step:
                job.launch(lambda u: add(u, state.profile.sum()), write(u))
        return u.fetch()[0]

    monkeypatch.setattr(_Pacer, "is_due", lambda _, step: step == 3)
    expected = drive(job := stencil.Job(f"form {form}", cluster=cluster.folder))
    job.wait()
    abandon(job)
    refusal = pytest.raises(stencil.Error, match="in iteration 6")
    with refusal, stencil.Job(f"form {form}", cluster=cluster.folder) as job:
        drive(job, shift=1)
    with stencil.Job(f"form {form}", cluster=cluster.folder) as job:
        assert drive(job) == expected


def test_a_view_of_a_locked_array_stays_writable(cluster, every_step_is_saved):
    def loop(job, steps):
        state = stencil.State(row=None)
        for step in job.steps(steps, state):
            if not step:
                state.row = (table := np.zeros((2, 4)))[1]
                table.setflags(write=False)
                del table
            state.row += 1
        return state.row.tolist()

    assert run_twice(cluster, "locked base", loop) == [40] * 4


@pytest.mark.parametrize(
    "rows, index", [(40_000, 1), (4, np.s_[::-1, 2]), (4, np.s_[:])], ids=["row", "column", "all"]
)
def test_a_view_stays_tied_to_the_scripts_array(cluster, every_step_is_saved, request, rows, index):
    def loop(job, steps):
        model = SimpleNamespace(table=np.arange(rows * 4.0).reshape(rows, 4))
        state = stencil.State(view=None, again=None)
        for step in job.steps(steps, state):
            if not step:
                state.view = state.again = model.table[index]
            if step == 35:
                state.view += 1
            if step == 37:
                model.table *= 2
        return model.table[1, 2], state.view.sum(), state.view is state.again

    # If `request` were read later, each point would compare all of pytest's objects.
    name = f"tied {request.node.callspec.id}"
    with stencil.Job(reference=True) as job, warnings.catch_warnings(action="ignore"):
        wanted = loop(job, 40)
        assert run_twice(cluster, name, loop) == wanted


def test_a_closure_over_the_loops_variable_is_no_second_name(cluster, every_step_is_saved):
    def loop(job, steps):
        heat, salt = np.ones((2, 2)), np.ones((2, 2))

        def mix():
            heat[...] += salt

        state = stencil.State(row=None, driver=steps)
        for step in job.steps(steps, state):
            if not step:
                state.row, state.driver = heat[0], steps
            if step == 35:
                mix()
        return state.row[0], state.driver

    with warnings.catch_warnings(action="ignore"):
        assert run_twice(cluster, "own closure", loop) == (2, 30)


def test_nor_are_steps_skipped_that_exchanged_equal_arrays(cluster, every_step_is_saved):
    def loop(job, steps):
        tables = [heat := np.zeros(4), np.zeros(4)]
        state = stencil.State(view=None)
        for step in job.steps(steps, state):
            if not step:
                tables.reverse()
            if step == 35:
                state.view = heat[:1]
                tables[0] += 1
        return np.any(state.view)

    with pytest.warns(UserWarning, match=r"changes `tables\[0\]`"):
        assert not run_twice(cluster, "reversed", loop)


def test_but_a_state_may_share_labels_and_what_cannot_change(every_step_is_saved):
    lat, locked = np.arange(3.0), np.ones((2, 3))
    locked.setflags(write=False)
    sst = xarray.DataArray(np.ones(3), coords={"lat": lat})
    table = sst.expand_dims(day=2).to_series()
    state = stencil.State(mean=xarray.zeros_like(sst), table=table * 0)
    with stencil.Job(reference=True) as job, warnings.catch_warnings(action="error"):
        for _ in job.steps(3, state):
            state.mean, state.row = state.mean + sst * lat, locked[0]
            state.table += table


def test_and_may_swap_buffers_and_hold_lists_of_arrays(every_step_is_saved):
    monthly = [np.full(3, month) for month in range(12)]
    first, levels = monthly[0], [np.zeros(3) for _ in range(2)]
    work, spare = stencil.scratch(np.zeros(3)), stencil.scratch(np.zeros(3))
    state = stencil.State(a=np.zeros(3), b=np.zeros(3), levels=levels, seen=[])
    with stencil.Job(reference=True) as job, warnings.catch_warnings(action="error"):
        for step in job.steps(4, state):
            state.a, state.b, work, spare = state.b, state.a, spare, work
            levels.reverse()
            state.a += monthly[step] - first
            state.seen.append([monthly[step].copy(), levels[0]])


def test_a_power_in_the_state_is_read_as_before(cluster, every_step_is_saved):
    def loop(job, steps):
        state = stencil.State(root=None)
        for step in job.steps(steps, state):
            if step == 1:
                state.root = job.variable(number) ** 0.5
        return float(state.root)

    number = next((x for x in map(float, range(10**5)) if x**0.5 != np.sqrt(x)), 2.0)
    assert run_twice(cluster, "power", loop) == number**0.5


def test_a_later_cell_finds_what_skipped_steps_assigned(cluster, every_step_is_saved):
    def loop(job, steps):
        space = {"job": job, "stencil": stencil, "day": None, "row": [], "other": []}
        stencil.scratch(space)
        text = f"for n in job.steps({steps}, stencil.State()):\n if n == 3: day, row = n, [n]"
        cell = f"<cell {steps}>"
        linecache.cache[cell] = 0, None, text.splitlines(True), cell
        exec(compile(text, cell, "exec"), space)
        return space

    space = run_twice(cluster, "cells", loop)
    assert (space["day"], space["other"], space["n"]) == (3, [], 39)
    with pytest.raises(stencil.BadInput, match="`row` was assigned in steps"):
        print(space["row"])


@pytest.mark.parametrize(("steps", "size"), [(2, 3), (9, 4)])
def test_a_rerun_with_a_wrong_argument_leaves_the_job_unharmed(
    cluster, every_step_is_saved, steps, size
):
    def drive(steps, size):
        with stencil.Job(name, cluster=cluster.folder) as job:
            job.grid((4,), (2,)).field("u")
            done = loop(job, steps, size)
            if steps == 6:
                job.wait()
                abandon(job)
        return done

    def loop(job, steps, size):
        done = []
        stencil.scratch(done)
        for step in job.steps(steps, stencil.State(profile=np.zeros(size))):
            done.append(step)
        return done

    name = f"wrong argument {size}"
    drive(6, 3)
    with pytest.raises(stencil.BadInput):
        drive(steps, size)
    assert drive(7, 3) == [5, 6]


def add(u, amount):
    u += amount


def test_an_object_of_the_script_that_the_loop_puts_in_the_state_keeps_its_identity(cluster):
    def loop(job, steps):
        phases = {"spin-up": Model(), "run": Model()}
        batch, state = [], stencil.State(phase=None, batch=None)
        for step in job.steps(steps, state):
            if step == 0:
                batch.append(7)
                state.phase, state.batch, batch = phases["run"], batch, []
        return state.phase is phases["run"], state.batch

    assert run_twice(cluster, "identity", loop) == (True, [7])


def test_globals_that_a_declared_model_shares_with_its_methods_keep_their_identity(cluster):
    def loop(job, steps):
        global shared_rng
        shared_rng = np.random.default_rng(0)
        state = stencil.State(model=Ocean())
        for _ in job.steps(steps, state):
            last = state.model.draw()
            sleep(0.02)
        return last

    with warnings.catch_warnings(action="error"):
        last = run_twice(cluster, "methods", loop)
    assert last == (*np.random.default_rng(0).random(80)[-2:], True)


STAMP = """#include "stencil.h"
int first(stencil_task *t) { stencil_contribute(t, 0, VERSION); return STENCIL_OK; }
int second(stencil_task *t) { stencil_contribute(t, 0, 10 * VERSION); return STENCIL_OK; }
"""


def resumed_with_other_code(cluster, name, folder, loop):
    """Exports `loop` after 3 steps of version 1, and returns what version 2 has after 5."""
    job = stencil.Job(name, cluster=cluster.folder)
    job.grid((1,), (1,)).field("u")
    loop(job, 3, 1)
    job.wait()
    abandon(job)
    cluster.run("export", name, folder)
    cluster.run("cancel", name)
    cluster.run("resume", folder)
    with stencil.Job(name, cluster=cluster.folder) as job:
        job.grid((1,), (1,)).field("u")
        return loop(job, 5, 2)


@pytest.mark.parametrize("is_saved_whole", [False, True])
def test_a_resumed_job_runs_the_new_scripts_compiled_code(
    cluster, tmp_path, monkeypatch, capfd, is_saved_whole
):
    def loop(job, steps, version):
        def build(scale):
            return stencil.build(tmp_path / "stamp.c", flags=[f"-DVERSION={version * scale}"])

        model, later = Model(), build(3)
        model.part = SimpleNamespace(kernels=build(1))
        model.stages = [build(2).second, model.part.kernels.first]
        state = stencil.State(model=model, chosen=later.first)
        with monkeypatch.context() as patch:
            if is_saved_whole and version == 1:
                # That is how earlier releases have saved it.
                patch.setattr(saved_code.ScriptsCode, "reference", lambda *_: None)
                patch.setattr(saved_code, "MARK", "unmarked")
            elif not is_saved_whole:
                model.jitted = numba.njit(lambda: version * 7)
            for step in job.steps(steps, state):
                if step == 0 and not is_saved_whole:
                    state.chosen = later.second
                    model.stages.reverse()
        if version == 1:
            return None
        kernels = model.part.kernels.first, *model.stages, state.chosen
        jitted = [] if is_saved_whole else [model.jitted()]
        return [float(job.launch(it, reduce="max")) for it in kernels] + jitted

    stencil.scratch(capfd)
    (tmp_path / "stamp.c").write_text(STAMP)
    monkeypatch.setattr(_Pacer, "is_due", lambda *_: True)
    got = resumed_with_other_code(cluster, f"rebuilt{is_saved_whole}", tmp_path / "exports", loop)
    assert got == ([2, 40, 2, 6] if is_saved_whole else [2, 2, 40, 60, 14])
    assert "as it was saved" not in capfd.readouterr().err


def test_a_library_that_the_loop_has_built_comes_back_with_a_notice(
    cluster, tmp_path, monkeypatch, capfd
):
    def loop(job, steps, version):
        state = stencil.State(kernels=stencil.build(tmp_path / "stamp.c", flags=["-DVERSION=1"]))
        for step in job.steps(steps, state):
            if step == 0:
                state.kernels = stencil.build(tmp_path / "stamp.c", flags=["-DVERSION=5"])
        return version == 2 and float(job.launch(state.kernels.first, reduce="max"))

    stencil.scratch(capfd)
    (tmp_path / "stamp.c").write_text(STAMP)
    monkeypatch.setattr(_Pacer, "is_due", lambda *_: True)
    assert resumed_with_other_code(cluster, "built late", tmp_path / "exports", loop) == 5
    assert "as it was saved" in capfd.readouterr().err


def test_a_driver_that_skips_steps_says_which_parameters_have_changed(cluster):
    def loop(job, steps):
        options, state = {"dt": steps / 10, "same": 1}, stencil.State(viscosity=steps, time=0)
        for _ in job.steps(steps, state):
            state.time += options["dt"]

    with redirect_stderr(io.StringIO()) as errors:
        run_twice(cluster, "parameters", loop)
    said = errors.getvalue()
    assert "`options['dt']` is 4.0, and was 3.0" in said and "same" not in said
    assert "`state.viscosity` is 40, and was 30, but the saved value stands" in said


def test_a_loop_that_ends_before_its_saved_step_is_refused(cluster, tmp_path):
    folder = shutil.copytree(HERE / "exports" / "format-1-declared", tmp_path / "export")
    words = [
        *where(cluster, "short"),
        "--resume-from",
        folder,
        *SAME,
        "--",
        tmp_path,
        1,
        "declared",
    ]
    assert "the loop has 1 steps" in run("run", SCRIPT, *words, code=2)[1]
