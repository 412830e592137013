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
from stencil._driver import saved_code
from stencil._lints.carried import Surroundings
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


def keeps_views(job):
    state = stencil.State()
    for _ in job.steps(3, state):
        state.levels = np.zeros(3)
        state.surface = state.levels[:1]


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
        (mutates, "`model`"),
        (mutates_a_class, "`Model`"),
        (mutates_an_array_through_a_closure, "`note`"),
        (mutates_its_callers, "`notes`"),
        (draws, "`rng`"),
        (ticks_in_a_declared_model, "`clock`"),
        (ticks_in_a_decorated_method, "`Decorated`"),
        (counts_in_the_class_of_a_component, "`Sea`"),
        (ticks_in_a_declared_function, "`tick`"),
        (sets_a_variable, "`time`"),
        (consumes, "`forcing`"),
        (changes_a_setting, "the settings of numpy"),
        (imports_a_module, "`restartable_job`"),
        (keeps_views, "views of one array"),
        (caches_a_reading, "`first`"),
        (ticks_through_a_dispatcher, "`advance`"),
        (suppresses, "`rate`"),
        (assigns_under(Forgiving), "`rate`"),
        (assigns_under(forgiving), "`rate`"),
        (advances(lambda: csv.reader(["1"] * 9)), "`thing`"),
        (advances(lambda: csv.DictReader(["1"] * 9)), "`thing`"),
        (advances(lambda: itertools.pairwise([0.0] * 9)), "`thing`"),
        (advances(lambda: np.nditer(np.zeros(9))), "`thing`"),
        (advances(lambda: np.ndindex(3, 3)), "`thing`"),
        (advances(lambda: np.zeros(9).flat), "`thing`"),
        (advances(lambda: np.random.default_rng(0).normal, lambda it: it()), "`thing`"),
        (advances(hashlib.sha256, lambda it: it.update(b"1")), "`thing`"),
        (advances(hashlib.shake_128, lambda it: it.update(b"1")), "`thing`"),
        (advances(zlib.compressobj, lambda it: it.compress(b"1")), "`thing`"),
        (advances(zlib.decompressobj, lambda it: it.decompress(b"")), "`thing`"),
        (advances(lzma.LZMACompressor, lambda it: it.compress(b"1")), "`thing`"),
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


def test_a_view_is_not_tied_to_an_equal_array_through_a_closure(cluster, every_step_is_saved):
    def closed_over(table):
        return lambda: table

    def loop(job, steps):
        class Tables:
            heat, salt = np.ones((2, 2)), np.ones((2, 2))
            heat.flags.writeable = salt.flags.writeable = False

        # A set may give either first.
        first = closed_over(Tables.salt if steps == 40 else Tables.heat)
        state = stencil.State(row=None)
        for step in job.steps(steps, state):
            assert first().size
            if not step:
                state.row = Tables.heat[0]
            if step == 35:
                Tables.salt.setflags(write=True)
                Tables.salt[0] = 7
        return state.row[0]

    with warnings.catch_warnings(action="ignore"):
        assert run_twice(cluster, "equal closure", loop) == 1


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


def test_a_view_that_is_saved_by_name_does_not_pay_for_its_base(cluster, monkeypatch):
    def drive(job):
        u = job.grid((4,), (2,)).field("u")
        # Either base would fit in the allowance, but not both.
        state = stencil.State(declared=np.zeros(1 << 17)[:1], profile=None)
        for step in job.steps(6, state):
            if not step:
                state.profile = np.arange(8.0)[1:3]
            job.launch(lambda u, profile=state.profile: add(u, profile.sum()), write(u))
        return u.fetch()[0]

    monkeypatch.setattr(_Pacer, "is_due", lambda _, step: step == 3)
    drive(job := stencil.Job("view by name", cluster=cluster.folder))
    abandon(job)
    with stencil.Job("view by name", cluster=cluster.folder) as job:
        assert drive(job) == 18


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

    with stencil.Job(reference=True) as job, warnings.catch_warnings(action="ignore"):
        wanted = loop(job, 40)
        assert run_twice(cluster, f"tied {request.node.callspec.id}", loop) == wanted


@pytest.mark.parametrize("edit", ["items", "shape", "kind"])
def test_but_keeps_its_items_if_that_array_differs(cluster, every_step_is_saved, edit, capsys):
    def loop(job, steps):
        table = np.ones((2, 4))
        if steps == 40:
            table = {"items": table * 2, "shape": table[:1].copy(), "kind": [[1]]}[edit]
        state = stencil.State(row=None)
        for step in job.steps(steps, state):
            if not step:
                state.row = table[1]
        return state.row.tolist(), table[0][0]

    stencil.scratch(capsys)
    assert run_twice(cluster, f"untied {edit}", loop) == ([1] * 4, 1 + (edit == "items"))
    assert "no longer reaches the other" in capsys.readouterr().err


@pytest.mark.parametrize("index", [None, 0], ids=["whole", "view"])
@pytest.mark.parametrize("form", ["list", "shapes", "numbers", "aliases", "reversed", "names"])
def test_arrays_that_change_places_are_not_mistaken(cluster, every_step_is_saved, form, index):
    def loop(job, steps):
        # A set may give them in either order.
        names = ["heat", "salt"][:: -1 if steps == 40 and form != "reversed" else 1]
        tables = [np.zeros((2 + (form == "shapes" and it == "salt"), 4)) for it in names]
        keys = {name: name if form in ("aliases", "names") else n for n, name in enumerate(names)}
        first = tables[0] if form in ("aliases", "reversed") else None
        if form in ("numbers", "aliases", "names"):
            tables = dict(zip(keys.values(), tables, strict=True))
        state = stencil.State(held=None, driver=steps)
        for step in job.steps(steps, state):
            if not step:
                state.held = tables[keys["heat"]] if index is None else tables[keys["heat"]][index]
                if form == "reversed":
                    tables.reverse()
                state.driver = steps
            if step == 35:
                tables[keys["salt"]] += 1
        return state.held.max(), state.driver == 30, first

    with warnings.catch_warnings(action="ignore"):
        held, has_skipped, _ = run_twice(cluster, f"exchanged {form} {index}", loop)
    assert (held, has_skipped) == (form == "reversed", form in ("names", "shapes"))


@pytest.mark.parametrize("case", ["shifts", "in_a_list", "unequal"])
@pytest.mark.parametrize(
    "form", ["class", "default", "closure", "cache", "partial", "module", "array"]
)
def test_nor_is_one_that_code_holds(cluster, every_step_is_saved, form, case):
    def holder():
        tables = {"heat": np.ones((2, 2)), "salt": np.ones((2, 2)) + (case == "unequal")}
        if form == "class":
            return functools.partial(getattr, type("Tables", (), tables))
        if form == "module":
            vars(module := type(sys)("tables")).update(tables, __file__=__file__)
            return functools.partial(getattr, module)
        if form == "cache":
            cached = functools.cache(tables.pop)
            cached("heat"), cached("salt")
            return cached
        objects = np.array(tables)
        return {
            "default": lambda name, held=tables: held[name],
            "closure": lambda name: tables[name],
            "partial": functools.partial(dict.get, tables),
            "array": lambda name, held=objects: held.item()[name],
        }[form]

    def loop(job, steps):
        table = holder()
        first = table("salt" if steps == 40 and case != "unequal" else "heat")
        first = [first] if case == "in_a_list" else first
        state = stencil.State(row=None, driver=steps)
        for step in job.steps(steps, state):
            if not step:
                state.row, state.driver = table("heat")[0], steps
            if step == 35:
                table("salt")[0] = 7
        return state.row[0], state.driver == 30, len(first)

    with warnings.catch_warnings(action="ignore"):
        assert run_twice(cluster, f"shifting {form} {case}", loop)[:2] == (1, case == "unequal")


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


def test_more_modules_make_no_more_walks(cluster, every_step_is_saved, monkeypatch):
    walks, explore = stencil.scratch([]), Surroundings.explore
    monkeypatch.setattr(Surroundings, "explore", lambda *args: walks.append(0) or explore(*args))

    def count_walks(count):
        modules = [type(sys)(f"part{index}") for index in range(count)]
        for module in modules:
            module.__file__ = __file__

        def loop(job, steps):
            table, state = np.arange(4.0), stencil.State(row=None, driver=steps)
            for step in job.steps(steps, state):
                if not step:
                    state.row, state.driver = table[bool(modules) :], steps
            return state.driver

        walks.clear()
        assert run_twice(cluster, f"{count} modules", loop) == 30
        return len(walks)

    assert count_walks(1) == count_walks(3)


def test_a_declared_list_in_another_order_is_refused(cluster, every_step_is_saved, capsys):
    def drive(steps, names, probed=0):
        with stencil.Job("another order", cluster=cluster.folder) as job:
            job.grid((4,), (2,)).field("u")
            budgets = {name: np.zeros(2) for name in names}
            state = stencil.State(budgets=[*budgets.values()], first=steps)
            probe = state.budgets[probed]
            for _ in job.steps(steps, state):
                budgets["heat"] += 1
            if steps == 6:
                job.wait()
                abandon(job)
        return budgets["heat"][0], probe[0], state.first

    stencil.scratch(capsys)
    drive(6, ["heat", "salt"])
    with pytest.raises(stencil.BadInput, match="each other's contents"):
        drive(8, ["salt", "heat"])
    assert drive(8, ["heat", "salt"], probed=1) == (8, 0, 6)
    assert "`probe` is `state.budgets[1]`, and was" in capsys.readouterr().err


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

    with pytest.warns(UserWarning, match="which of `heat`, .* are one object"):
        assert not run_twice(cluster, "reversed", loop)


HIDDEN = {
    "function": ("def get(): return table", "get()[0]", "get()"),
    "closure": ("get = (lambda it: lambda: it)(table)", "get()[0]", "get()"),
    "whole": ("def get(): return table", "get()", "get()"),
    "list": ("rows = [table[0, 0]]\ndef get(): return rows", "get()", "get()[0]"),
    "xarray": ("data = xarray.DataArray(table)", "data[0]", "data.values"),
    "masked": ("", "np.ma.array(table[0])", "table"),
    "buffer": ("raw = bytearray(table)", "np.frombuffer(raw)", "np.frombuffer(raw)"),
    "scratch": ("stencil.scratch(table)", "table[0]; table[...] = 2", "table"),
    "locked": ("state.table = table", "np.broadcast_to(table[0], 4)", "state.table"),
    "locked early": (
        "state.table, state.held = table, np.broadcast_to(table[0], 4)",
        "state.held",
        "state.table",
    ),
    "late": ("state.many = [[] for _ in range(2000)]", "[[table[0]]]", "table"),
}


@pytest.mark.parametrize("form", HIDDEN)
def test_nothing_comes_back_apart_from_what_it_shares(cluster, every_step_is_saved, form):
    before, held, written = HIDDEN[form]
    written += "" if form == "list" else "[...]"
    script = f"""table, state = np.ones((2, 4)), stencil.State(held=None, first=None)\n{before}
for step in job.steps(steps, state):
    if not step:
        state.first = steps
        state.held = {held}
    if step == 35:
        {written} += 1
got.append((np.max(np.asarray(state.held)), state.first == 30))"""

    def loop(job, steps):
        names = {"np": np, "xarray": xarray, "stencil": stencil, "job": job, "got": got}
        exec(compile(script, __file__, "exec"), {"__name__": "model", "steps": steps, **names})

    got = []
    with warnings.catch_warnings(action="ignore"):
        run_twice(cluster, f"hidden {form}", loop)
    assert got[1] == (2 + (form == "scratch"), form == "function")


MASKED = "np.ma.array(np.ones((2, 2)), mask=np.eye(2), fill_value=1e20)"
LABELLED = """xarray.Dataset(
    {"sst": (("day", "x"), np.ones((2, 2)), {"range": np.zeros(2)})},
    {"depth": 5.0, "lat": ("x", [1.0, 2.0]), "name": ("x", np.array(["1", "2"], object)),
     "noon": ("day", np.array([0, 1], "M8[s]")), "x": ("x", [0, 1], {"range": np.zeros(2)})})"""
WINDS = "{it: np.full(2, len(it)) for it in ['n', 'sw'][:: -1 if steps == 40 else 1]}"
CLOSED = "(lambda it: lambda: it)(%s)"
SHARED = {
    "fill": (MASKED, "state.held + data[1] * step", "data.fill_value = 7", "held.fill_value"),
    "fills": (
        f"dict(a=(it := {MASKED}), b=it * 2, c={MASKED})",
        "state.held + data['b']",
        "data['a'].fill_value = 7",
        "held.fill_value",
    ),
    "mask": (MASKED, "-data", "data[0, 1] = np.ma.masked", "held.count() + 6"),
    "scalar": (LABELLED, "state.held + data.sst[1]", "data.depth.data[...] = 7", "held.depth"),
    "coordinate": (LABELLED, "state.held + data", "data.lat.data[1] = 7", "held.lat[1]"),
    "name": (LABELLED, "data.sst[0, 1:] * 2", "data.name.data[1] = '7'", "held['name'][0]"),
    "part": (LABELLED, "data.sst[0, 1:] * 2", "data.lat.data[1] = 7", "held.lat[0]"),
    "locked": (
        "np.ones((2, 2)); data.setflags(write=False); state.held = data[:1]",
        "state.held",
        "data.setflags(write=True); data[0] = 7",
        "held[0, 0]",
    ),
    "depth": (
        "np.ones((2, 2)); state.held = {0.5: data[0]}",
        "state.held",
        "data[0] = 7",
        "held[0.5][0]",
    ),
    "beside a set": (
        "np.ones((2, 2)); state.seen = {(it,) for it in range(1001)}",
        "[[data[0]]]",
        "data[0] = 7",
        "held[0][0][0]",
    ),
    "library": ("[array.array('d', [1]), 0][0]", "data", "data[0] = 7", "held[0]"),
    "library twins": (
        "dict(a=array.array('d', [1]), b=array.array('d', [1]))",
        "data['b']",
        "data['b'][0] = 7",
        "held[0]",
    ),
    "argument": (CLOSED % "[1] * 23", "partial(max, data())", "data()[0] = 7", "held()"),
    "scheme": (
        "[partial(abs, 6), partial(abs, 7)]",
        "data[1]",
        "pass",
        "held()",
    ),
    "attribute": (
        "xarray.DataArray([1.0], attrs={'levels': [1, 2]})",
        "data.copy(False, [2.0])",
        "data.levels[0] = 7",
        "held.levels[0]",
    ),
    "locked in a closure": (
        CLOSED % "np.ones((2, 2))" + "; data().setflags(write=False)",
        "data()[1]",
        "data().setflags(write=True); data()[1] = 7",
        "held[0]",
    ),
    "locked in a list": (
        f"[it.setflags(write=False) or it for it in {WINDS}.values()]",
        "max(data, key=sum)",
        "max(data, key=sum).setflags(write=True); max(data, key=sum)[0] = 7",
        "held[0]",
    ),
    "locked beside a twin": (
        "[np.ones(2), np.ones(2)]; data[1].setflags(write=False)",
        "data[1]",
        "data[1].setflags(write=True); data[1][0] = 7",
        "held[0]",
    ),
    "missing": ("[np.ma.masked, 7]", "data[0]", "pass", "held is data[0] and data[1]"),
    "equal attributes": (
        f"[xarray.DataArray(it, attrs=dict(levels=[1])) for it in {WINDS}.values()]",
        "max(data, key=sum).copy(False, [2, 2])",
        "max(data, key=sum).levels[0] = 7",
        "held.levels[0]",
    ),
    "item": (f"[*{WINDS}.values()]", "max(data, key=sum)", "max(data, key=sum)[0] = 7", "held[0]"),
    "view": (
        f"[*{WINDS}.values()]",
        "max(data, key=sum)[1:]",
        "max(data, key=sum)[1] = 7",
        "held[0]",
    ),
}


@pytest.mark.parametrize("form", SHARED)
def test_steps_are_skipped_and_what_is_shared_stays_so(cluster, every_step_is_saved, form, capfd):
    data, held, write, answer = SHARED[form]
    script = f"""import array; from functools import partial
state = stencil.State(held=0, first=None)
data = {data}
for step in job.steps(steps, state):
    state.first = state.first or steps
    if step < 5:
        state.held = {held}
    if step == 39:
        {write}
got.append((float(state.{answer}), state.first))"""

    def loop(job, steps):
        names = {"np": np, "xarray": xarray, "stencil": stencil, "job": job, "got": got}
        exec(compile(script, __file__, "exec"), {"__name__": "model", "steps": steps, **names})

    got = []
    stencil.scratch(capfd)
    with warnings.catch_warnings(action="error", category=UserWarning):
        run_twice(cluster, f"shared {form}", loop)
    assert got[1] == (7, 30)
    assert "the state held" not in capfd.readouterr().err


@pytest.mark.parametrize("form", ["fill", "coordinate", "alias", "locked"])
def test_nor_is_it_tied_to_an_equal_part_of_other_data(cluster, every_step_is_saved, form):
    def make():
        if form == "fill":
            return np.ma.array([1.0], fill_value=5)
        if form == "locked":
            (made := np.full(1, 5.0)).setflags(write=False)
            return made
        return xarray.DataArray([1.0], {"depth": 5.0}, "x")

    def loop(job, steps):
        # A set may give them in either order.
        names = ["heat", "salt"][:: -1 if steps == 40 else 1]
        data = {it: make() for it in names} if form == "alias" else [make() for _ in names]
        heat, salt = ("heat", "salt") if form == "alias" else map(names.index, ("heat", "salt"))
        first = data[names[0]] if form == "alias" else None
        state = stencil.State(held=None)
        for step in job.steps(steps, state):
            if not step:
                state.held = data[heat] if form == "locked" else data[heat] * 2
            if step == 35 and form == "fill":
                data[salt].fill_value = 7
            elif step == 35 and form == "locked":
                data[salt].setflags(write=True)
                data[salt][0] = 7
            elif step == 35:
                data[salt].depth.data[...] = 7
        return state.held, first

    with warnings.catch_warnings(action="ignore"):
        held, _ = run_twice(cluster, f"equal part {form}", loop)
    assert (held.fill_value if form == "fill" else held if form == "locked" else held.depth) == 5


@pytest.mark.parametrize("make", ["array.array('d', [1])", "np.ones(1)"])
def test_equal_objects_that_may_change_later_are_not_copied(cluster, every_step_is_saved, make):
    script = f"""import array
def lock(it, is_locked): return type(it) is np.ndarray and it.setflags(write=not is_locked) or it
data, state = [lock({make}, True) for _ in range(2)], stencil.State(held=None)
for step in job.steps(steps, state):
    state.held = state.held if step else data[1]
    if step == 39:
        lock(data[1], False)[0] = 7
got.append(state.held[0])"""
    with pytest.warns(UserWarning, match="would be restored apart"):
        assert run_text(cluster, f"equal {make[:2]}", script) == 7


@pytest.mark.parametrize("form", ["slot", "edit"])
def test_nor_is_an_item_of_a_list_taken_for_another(cluster, every_step_is_saved, form):
    def loop(job, steps):
        # A set may give them in either order.
        names = ["heat", "salt"][:: -1 if steps == 40 and form == "slot" else 1]
        items = [{"name": name, "slot": at} for at, name in enumerate(names)]
        if form == "edit":
            items = [{"dt": dt * (1 + (steps == 40))} for dt in (2, 1)]
        state = stencil.State(held=None)
        for step in job.steps(steps, state):
            if not step:
                state.held = items[names.index("heat")]
        return names[items.index(state.held)]

    with warnings.catch_warnings(action="ignore"):
        assert run_twice(cluster, f"another item {form}", loop) == "heat"


SHIFTED = {
    "library": ("array.array('d', [it])", "data[0]", "[0]"),
    "fill": ("np.ma.array([it], fill_value=1)", "data[0] * 2", ".fill_value"),
    "locked": ("lock(np.full(1, it))", "data[0]", "[0]"),
    "callable": ("functools.partial(dict, dt=it)", "data[0]", ".keywords['dt']"),
    "attribute": (
        "xarray.DataArray([it], attrs={'at': [1]})",
        "data[0].copy(False, [2])",
        ".at[0]",
    ),
}


@pytest.mark.parametrize("form", SHIFTED)
def test_nor_is_one_that_has_anothers_old_contents(cluster, every_step_is_saved, form):
    make, held, part = SHIFTED[form]
    script = f"""import array, functools, xarray
def lock(it): return it.setflags(write=False) or it
data = [{make} for it in ((1, 2) if steps == 30 else (0, 1))]
state = stencil.State(held=None)
for step in job.steps(steps, state):
    state.held = state.held if step else {held}
    if step == 39:
        {"data[1].setflags(write=True)" * (form == "locked")}
        data[1]{part} = 7
got.append(state.held{part})"""
    with warnings.catch_warnings(action="ignore"):
        assert run_text(cluster, f"old contents {form}", script) != 7


@pytest.mark.parametrize("form", ["other items", "equal items", "masked", "scratch"])
def test_nor_is_a_selection_taken_from_another_row(cluster, every_step_is_saved, form):
    rows = "[[0.0], [0.0]]" if form == "equal items" else "[[float(it == 'salt')] for it in names]"
    make, held = "xarray.DataArray(rows, {'name': names}, ('name', 'x'))", "data.sel(name='heat')"
    if form == "masked":
        make, held = "np.ma.array(rows)", "data[names.index('heat')]"
    if form == "scratch":
        make, held = "xarray.DataArray(rows[0]); stencil.scratch(rows)", "data; rows[0] = 0"
    script = f"""import xarray
names = ['heat', 'salt'][:: -1 if steps == 40 else 1]  # A set may give them in either order.
rows, state = np.array({rows}), stencil.State(held=None)
data = {make}
for step in job.steps(steps, state):
    if not step:
        state.held = {held}
    if step == 39 and {form != "scratch"}:
        rows[names.index('salt')] = 7
got.append(float(state.held[0]))"""
    with warnings.catch_warnings(action="ignore"):
        assert run_text(cluster, f"another row {form}", script) == 0


FIRST = {
    "key": ("np.ones((2, 2))", "{0.5: data()[0]}", "data()[0] = 7", "held[0.5][0]"),
    "list": ("[1]", "{0.5: [data()]}", "data()[0] = 7", "held[0.5][0][0]"),
    "set": ("Slotted()", "{data(), 'a', 'b'}", "data().count = 7", "held.pop().count"),
}


@pytest.mark.parametrize("form", FIRST)
def test_nor_is_what_the_first_state_shares(cluster, form):
    data, held, write, answer = FIRST[form]
    script = f"""data = {CLOSED % data}
state = stencil.State(held={held})
for step in job.steps(steps, state):
    if step == 39:
        {write}
        {"state.held -= {'a', 'b'}" * (form == "set")}
got.append(state.{answer})"""
    with warnings.catch_warnings(action="ignore"):
        assert run_text(cluster, f"first {form}", script) == 7


@pytest.mark.parametrize("form", ["closure", "name", "library"])
def test_nor_is_an_object_taken_for_its_twin_in_a_cache(cluster, every_step_is_saved, form):
    make, _, part = SHIFTED[form if form in SHIFTED else "locked"]
    script = f"""import array, functools
def lock(it): return it.setflags(write=False) or it
table = functools.lru_cache({8 if form == "name" else None})(lambda name, it=1: [{make}])
first = table("heat" if steps == 30 else "salt")[0]
first = {"first" if form == "name" else CLOSED % "first"}
state = stencil.State(held=None)
for step in job.steps(steps, state):
    state.held = state.held if step else table("heat")[0]{"[:1]" * (form == "closure")}
    assert first is not None
    if step == 39:
        {"table('salt')[0].setflags(write=True)" * (form not in SHIFTED)}
        table("salt")[0]{part} = 7
got.append(state.held{part})"""
    with warnings.catch_warnings(action="ignore"):
        assert run_text(cluster, f"cached twin {form}", script) == 1


def test_nor_are_equal_members_of_its_set_exchanged(cluster):
    script = """pair = [*{Slotted(), Slotted()}]
data = (lambda it: lambda: it)(pair)
state = stencil.State(held={*pair}, one=pair[steps == 40])
for step in job.steps(steps, state):
    assert data()
got.append((len(state.held), state.one is pair[steps == 40]))"""
    with warnings.catch_warnings(action="ignore"):
        assert run_text(cluster, "equal members", script) == (2, True)


def run_text(cluster, name, script):
    """Like `run_twice`, for a script that gives its answer to `got.append`."""

    def loop(job, steps):
        got = []
        stencil.scratch(got)
        names = {"np": np, "stencil": stencil, "Slotted": Slotted, "job": job, "got": got}
        exec(compile(script, __file__, "exec"), {"__name__": "model", "steps": steps, **names})
        return got[0]

    return run_twice(cluster, name, loop)


class Slotted:
    __slots__ = ("count",)

    def __init__(self):
        self.count = 0


@pytest.mark.parametrize("form", ["slots", "set", "depth", "bytes", "iterator"])
def test_nor_does_an_object_to_which_no_path_leads(cluster, every_step_is_saved, form):
    def loop(job, steps):
        makers = {"depth": list, "bytes": bytearray, "iterator": range(9).__iter__}
        get = (lambda it: lambda: it)(makers.get(form, Slotted)())
        state = stencil.State(held=None)
        for step in job.steps(steps, state):
            if not step:
                state.held = {get()} if form == "set" else {0.5 if form == "depth" else 0: get()}
        return next(iter(state.held if form == "set" else state.held.values())) is get()

    with pytest.warns(UserWarning, match="would be restored apart"):
        assert run_twice(cluster, f"pathless {form}", loop)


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
        exec(f"for n in job.steps({steps}, stencil.State()):\n if n == 3: day, row = n, [n]", space)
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


def blow(u, folder):
    u += np.load(f"{folder}/wind.npy")


def add(u, amount):
    u += amount


def test_a_rerun_may_fill_a_cache_from_a_file_between_two_launches(
    cluster, tmp_path, every_step_is_saved
):
    def drive(steps):
        rate = functools.cache(lambda: float(np.load(tmp_path / "wind.npy")))
        job = stencil.Job("cached", cluster=cluster.folder)
        u = job.grid((4,), (2,)).field("u")
        for _ in job.steps(steps, stencil.State()):
            job.launch(functools.partial(blow, folder=str(tmp_path)), write(u))
            job.launch(add, write(u), rate())
            job.wait()
        job.wait()
        return job, u

    np.save(tmp_path / "wind.npy", 2.0)
    abandon(job := drive(4)[0])
    job._launcher.close()
    job, u = drive(6)
    assert u.fetch()[0] == 24
    job.finish()


FORCING = """import functools, numpy as np
_load = functools.cache(lambda path: float(np.load(path)))
def load(path):
    return _load(path)
"""
OWN_CACHE = """import numpy as np
_loaded = {}
def load(path):
    if path not in _loaded:
        _loaded[path] = float(np.load(path))
    return _loaded[path]
"""


def test_or_the_dictionary_of_an_installed_package(
    cluster, tmp_path, every_step_is_saved, monkeypatch
):
    def drive(steps):
        job = stencil.Job("kept by a package", cluster=cluster.folder)
        u = job.grid((4,), (2,)).field("u")
        for _ in job.steps(steps, stencil.State()):
            job.launch(functools.partial(blow, folder=str(tmp_path)), write(u))
            job.launch(add, write(u), winds.load(tmp_path / "wind.npy"))
            job.wait()
        job.wait()
        return job, u

    (tmp_path / "site-packages").mkdir()
    (tmp_path / "site-packages/kept_winds.py").write_text(OWN_CACHE)
    monkeypatch.syspath_prepend(tmp_path / "site-packages")
    winds = __import__("kept_winds")
    np.save(tmp_path / "wind.npy", 2.0)
    abandon(job := drive(4)[0])
    job._launcher.close()
    winds._loaded.clear()
    job, u = drive(6)
    assert u.fetch()[0] == 24
    job.finish()


def test_or_the_cache_of_an_installed_package(cluster, tmp_path, every_step_is_saved, monkeypatch):
    def drive(steps):
        job = stencil.Job("cached by a package", cluster=cluster.folder)
        u = job.grid((4,), (2,)).field("u")
        for _ in job.steps(steps, stencil.State()):
            job.launch(functools.partial(blow, folder=str(tmp_path)), write(u))
            job.launch(add, write(u), winds.load(tmp_path / "wind.npy"))
            job.wait()
        job.wait()
        return job, u

    (tmp_path / "site-packages").mkdir()
    (tmp_path / "site-packages/cached_winds.py").write_text(FORCING)
    monkeypatch.syspath_prepend(tmp_path / "site-packages")
    winds = __import__("cached_winds")
    np.save(tmp_path / "wind.npy", 2.0)
    try:
        abandon(job := drive(4)[0])
        job._launcher.close()
        sys.modules["cached_winds"]._load.cache_clear()
        job, u = drive(6)
    finally:
        del sys.modules["cached_winds"]
    assert u.fetch()[0] == 24
    job.finish()


@pytest.mark.parametrize("form", ["rerun", "whole", "partial", "last"])
def test_or_a_cache_of_the_standard_library(cluster, tmp_path, monkeypatch, form):
    def drive(steps, amount=1.0, dies=False):
        linecache.clearcache()
        job = stencil.Job(name, cluster=folder)
        u = job.grid((4,), (2,)).field("u")
        for step in job.steps(steps, stencil.State()):
            job.launch(lambda u: add(u, np.loadtxt(path)), write(u))
            job.launch(add, write(u), 2.0 if form == "last" else float(linecache.getline(path, 1)))
            job.launch(add, write(u), amount)
            linecache.getline(path, 1)
            if form in ("rerun", "partial"):
                job.wait()
            if dies and step == 2:
                break
        return job, u

    name, folder, path = f"unseen cache {form}", cluster.folder, str(tmp_path / "wind.txt")
    np.savetxt(path, [2.0])
    monkeypatch.setattr(_Pacer, "is_due", lambda _, step: step == 2)
    monkeypatch.setattr(Surroundings, "has_caches", lambda _: False)
    job, _ = drive(4, dies=form == "partial")
    job.wait()
    abandon(job)
    job._launcher.close()
    if form != "rerun":
        cluster.run("export", name, tmp_path / "export")
        cluster.run("cancel", name)
        cluster.run("resume", tmp_path / "export")
    with pytest.raises(stencil.Error, match="diverged"):
        drive(4, 3.0)[0].wait()
    job, u = drive(4)
    with job:
        assert u.fetch()[0] == 20


def test_a_rerun_that_does_not_wait_where_its_record_ends_knows_that_it_has_caught_up(cluster):
    def begin(waits):
        job = stencil.Job("no last wait", cluster=cluster.folder)
        u = job.grid((4,), (2,)).field("u")
        for _ in job.steps(1, stencil.State()):
            job.launch(add, write(u), 1.0)
            if waits:
                job.wait()
            # Outputs ask this before their launches, which would really run.
            return job, u, job._native.is_next_recorded()

    abandon(begin(waits=True)[0])
    job, u, is_next_recorded = begin(waits=False)
    with job:
        assert (is_next_recorded, u.fetch()[0]) == (False, 1)


def test_a_read_may_lie_at_an_export_before_which_a_launch_has_moved(
    cluster, tmp_path, monkeypatch
):
    def begin(is_moved):
        job = stencil.Job("moved launch", cluster=cluster.folder)
        u = job.grid((4,), (2,)).field("u")
        for _ in job.steps(1, stencil.State()):
            for _ in range(1 + is_moved):
                job.launch(add, write(u), 1.0)
            job.wait()
            job.launch(lambda u: add(u, np.loadtxt(path)), write(u))
            if is_moved:
                np.loadtxt(path)
            job.launch(add, write(u), 1.0)
            job.wait()
            return job, u

    np.savetxt(path := str(tmp_path / "wind.txt"), [2.0])
    monkeypatch.setattr(Surroundings, "has_caches", lambda _: False)
    abandon(job := begin(is_moved=False)[0])
    job._launcher.close()
    cluster.run("export", "moved launch", tmp_path / "export")
    cluster.run("cancel", "moved launch")
    cluster.run("resume", tmp_path / "export")
    job, u = begin(is_moved=True)
    with job:
        assert u.fetch()[0] == 5


BLOW = """#include <stdio.h>
#include "stencil.h"
int blow(stencil_task *task) {
  double wind, *u = stencil_write(task, 0, STENCIL_F64, 1).data;
  FILE *file = fopen("%s", "r");
  if (fscanf(file, "%%lf", &wind) == 1) u[0] += wind;
  fclose(file);
  return STENCIL_OK;
}
"""


@pytest.mark.parametrize("is_filled_first", [False, True])
def test_or_after_the_launch_of_a_library_that_names_the_file(
    cluster, tmp_path, every_step_is_saved, is_filled_first
):
    def drive(steps):
        rate = functools.cache(lambda: float(path.read_text()))
        job = stencil.Job(f"library {is_filled_first}", cluster=cluster.folder)
        u = job.grid((4,), (2,)).field("u")
        for step in job.steps(steps, stencil.State()):
            if is_filled_first and step == 0:
                rate()
            job.launch(blow, write(u))
            job.launch(add, write(u), rate())
            job.wait()
        job.wait()
        return job, u

    (path := tmp_path / "wind.txt").write_text("2")
    (tmp_path / "blow.c").write_text(BLOW % path)
    blow = stencil.build(tmp_path / "blow.c").blow
    abandon(job := drive(4)[0])
    job._launcher.close()
    job, u = drive(6)
    assert u.fetch()[0] == 24
    job.finish()


def test_an_export_inside_an_iteration_needs_the_same_launches_before_its_wait(cluster, tmp_path):
    def drive(job, waits_early):
        u = job.grid((4,), (2,)).field("u")
        job.end_iteration()
        job.launch(add, write(u), 1.0)
        if waits_early:
            job.wait()
        job.launch(add, write(u), 2.0)
        job.wait()
        return u

    drive(job := stencil.Job("inside", cluster=cluster.folder), False)
    abandon(job)
    cluster.run("export", "inside", tmp_path)
    cluster.run("cancel", "inside")
    cluster.run("resume", tmp_path)
    refusal = pytest.raises(stencil.Error, match="waits after another number of launches")
    with refusal, stencil.Job("inside", cluster=cluster.folder) as job:
        drive(job, True)
    with stencil.Job("inside", cluster=cluster.folder) as job:
        assert drive(job, False).fetch()[0] == 3


def exported(cluster, name, folder, drive):
    """Makes the next job of that name resume from where `drive` has left this one."""
    drive(job := stencil.Job(name, cluster=cluster.folder))
    job.wait()
    abandon(job)
    cluster.run("export", name, folder)
    cluster.run("cancel", name)
    cluster.run("resume", folder)


@pytest.mark.parametrize("period", [1, 3, 100])
def test_a_resume_may_read_values_at_other_steps(cluster, tmp_path, capfd, period):
    def drive(job, period=2, stop=None):
        u, seen = job.grid((4,), (2,)).field("u"), []
        for step in job.steps(10):
            for amount in (1.0, 2.0)[: 1 if step == 6 else 2]:
                job.launch(add, write(u), amount)
                top = u.max()
                if step % period == 0:
                    seen.append(float(top))
            if step == stop:
                break
        return u.fetch()[0] if stop is None else None, seen

    exported(cluster, f"reads{period}", tmp_path, functools.partial(drive, stop=6))
    with stencil.Job(reference=True) as job:
        expected = drive(job, period)
    with stencil.Job(f"reads{period}", cluster=cluster.folder) as job:
        assert drive(job, period) == expected
    assert "differs" not in capfd.readouterr().err


@pytest.mark.parametrize("period", [1, 3, 100])
def test_and_may_change_its_parameters_too(cluster, tmp_path, capfd, period):
    def drive(job, period=2, steps=6, amount=1.0):
        u, seen = job.grid((4,), (2,)).field("u"), {}
        for step in job.steps(steps):
            job.launch(add, write(u), amount)
            top, total = u.max(), u.sum()
            if step % period == 0:
                seen[step] = float(top), float(total)
            job.launch(lambda u: add(u, amount), write(u))
        return u, seen

    exported(cluster, f"parameters{period}", tmp_path, drive)
    with stencil.Job(f"parameters{period}", cluster=cluster.folder) as job:
        u, seen = drive(job, period, 10, 5.0)
        assert u.fetch()[0] == 12 + 40
    tops = {step: 2 * step + 1 if step < 6 else 10 * step - 43 for step in range(0, 10, period)}
    assert seen == {step: (top, 4 * top) for step, top in tops.items()}
    assert "their arguments differ, first in iteration 0" in capfd.readouterr().err


def test_though_not_those_of_a_launch_that_reduces(cluster, tmp_path):
    def drive(job, powers=(1, 2), reads=True):
        u = job.grid((4,), (2,)).field("u", 2.0)
        for _ in job.steps(3):
            for power in powers:
                moment = job.launch(lambda u, power: u**power, u, power, reduce="sum")
                if reads:
                    float(moment)

    exported(cluster, "moments", tmp_path, drive)
    refusal = pytest.raises(stencil.Error, match="diverged")
    with refusal, stencil.Job("moments", cluster=cluster.folder) as job:
        drive(job, (2, 1), reads=False)
    with stencil.Job("moments", cluster=cluster.folder) as job:
        drive(job, reads=False)


@pytest.mark.parametrize(
    "before, after",
    [
        ("max! sum!", "sum max"),
        ("max sum", "sum! max!"),
        ("min! max sum", "min sum max"),
    ],
)
def test_but_it_may_not_swap_its_reductions_as_well(cluster, tmp_path, before, after):
    def drive(job, reductions=before):
        u = job.grid((4,), (2,)).field("u")
        for _ in job.steps(3):
            job.launch(add, write(u), 1.0)
            for word in reductions.split():
                value = getattr(u, word[:3])()
                if word.endswith("!"):
                    float(value)

    exported(cluster, name := f"swapped {len(before)}", tmp_path, drive)
    refusal = pytest.raises(stencil.Error, match="diverged")
    with refusal, stencil.Job(name, cluster=cluster.folder) as job:
        drive(job, after)
    with stencil.Job(name, cluster=cluster.folder) as job:
        drive(job)


def test_a_resume_still_reports_a_further_launch_and_refuses_a_further_wait(
    cluster, tmp_path, capfd
):
    def drive(job, steps=3, amounts=(1.0,), waits_twice=False):
        u = job.grid((4,), (2,)).field("u")
        for _ in job.steps(steps):
            for amount in amounts:
                job.launch(add, write(u), amount)
                if waits_twice:
                    job.wait()
            job.wait()
        return u

    exported(cluster, "further", tmp_path, drive)
    refusal = pytest.raises(stencil.Error, match="diverged")
    with refusal, stencil.Job("further", cluster=cluster.folder) as job:
        drive(job, 4, (1.0, 10.0), waits_twice=True)
    with stencil.Job("further", cluster=cluster.folder) as job:
        assert drive(job, 4, (1.0, 10.0)).fetch()[0] == 14
    assert "differs from the exported one: it makes more launches" in capfd.readouterr().err


@pytest.mark.parametrize(
    "before, after, last",
    [
        ("1 max! sum", "1 max 2 ! sum", 5),  # A launch comes between a reduction and its reading.
        ("1 " * 1025 + "sum", "1 " * 1024 + "2 sum", 3076),  # A parameter beyond a full block.
        ("1 wait 2", "1", 7),
        ("1 wait 2 wait 4", "1 4", None),
        ("1 wait 2", "2 1", None),
        ("1 wait 2 sum", "1 sum", None),
    ],
    ids=["added", "full", "last dropped", "middle dropped", "swapped", "dropped before a sum"],
)
def test_other_launches_are_reported_or_refused(
    cluster, tmp_path, capfd, request, before, after, last
):
    def drive(job, words=before, steps=2):
        u = job.grid((4,), (2,)).field("u")
        for _ in job.steps(steps):
            for word in words.replace("!", " !").split():
                if word in ("max", "sum"):
                    value = getattr(u, word)()
                elif word == "!":
                    float(value)
                elif word == "wait":
                    job.wait()
                else:
                    job.launch(add, write(u), float(word))
        return u

    exported(cluster, name := f"other launches {request.node.callspec.id}", tmp_path, drive)
    outcome = nullcontext() if last else pytest.raises(stencil.Error, match="diverged")
    with outcome, stencil.Job(name, cluster=cluster.folder) as job:
        assert drive(job, after, 3).fetch()[0] == last
    if last:
        assert "differs from the exported one" in capfd.readouterr().err
    else:
        cluster.run("cancel", name)


@pytest.mark.parametrize("waits", [False, True])
def test_a_resume_may_discard_captured_data_at_other_steps(cluster, tmp_path, monkeypatch, waits):
    def add_first(table, u):
        u += table[0]

    def drive(job, steps=9, spare=40_000):
        monkeypatch.setattr("stencil._shipping.snapshots._SPARE_BYTES", spare)
        u = job.grid((4,), (2,)).field("u")
        for step in job.steps(steps):
            job.launch(add, write(u), 1.0)
            job.launch(functools.partial(add_first, np.full(2000, step + 0.5)), write(u))
            if waits:
                job.wait()
        return u

    exported(cluster, f"discards{waits}", tmp_path, drive)
    with stencil.Job(f"discards{waits}", cluster=cluster.folder) as job:
        assert drive(job, 12, 20_000).fetch()[0] == 84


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
