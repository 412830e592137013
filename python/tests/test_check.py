"""`stencil run --check` names each kind of breach, and passes scripts that keep the contract."""

import json
import os
import textwrap

import numpy as np
import pytest
from support import HERE, run

HEADER = """
import ctypes, functools, mimetypes, os, subprocess, sys, threading, time
from pathlib import Path
import numpy as np
import stencil
from stencil import TASK, halo, write

START = np.random.default_rng(1).random((8, 8))
SEA = np.ones((8, 8), bool)
SEA[:2, 4:6] = False

def field(job, tiles=(2, 2), initial=START, **options):
    return job.grid((8, 8), tiles, **options).field("u", initial)

def c_source(top, **kernels):
    '''Kernels that run a statement for the first item `x` of their tile.'''
    functions = (
        f"int {name}(stencil_task *task) {{"
        f"double *x = stencil_write(task, 0, STENCIL_F64, 2).data; {body}; return STENCIL_OK; }}"
        for name, body in kernels.items()
    )
    includes = ["#include <stdio.h>", "#include <stencil.h>"]
    Path("k.c").write_text("\\n".join([*includes, top, *functions]))
    return "k.c"

def steps(kernel, count, *arguments, **options):
    with stencil.Job() as job:
        u = field(job, **options)
        for _ in job.steps(count):
            job.launch(kernel, write(u), *arguments)
"""


@pytest.fixture
def check(tmp_path):
    """Checks a script, and returns the events that are printed."""

    def check(script, *arguments, code, error=""):
        (tmp_path / "script.py").write_text(HEADER + textwrap.dedent(script))
        words = ("run", "script.py", "--check", "--json", "--", *arguments)
        events, errors = run(*words, code=code, cwd=tmp_path)
        assert error in errors
        return [*map(json.loads, events.splitlines())]

    return check


@pytest.fixture
def breach(check):
    """Checks a script, and asserts that its breach has these details."""

    def breach(script, **wanted):
        found = check(script, code=1)[-1]
        assert {key: found.get(key) for key in ("event", *wanted)} == {"event": "breach", **wanted}
        return found["message"]

    return breach


def runs(events):
    return [each["run"] for each in events if each["event"] == "run"]


def changes(events):
    return {each["variable"] for each in events if each["event"] == "changed"}


def test_a_work_array_that_only_one_edge_reads_before_writing(breach):
    """Serial order and a fresh copy agree here. A core that runs two eastern tiles does not."""
    script = '''
        Path("model.f90").write_text("""module model
          use stencil
          real(c_double), allocatable :: flux(:, :)
        contains
          integer(c_int) function step(task) bind(C)
            type(stencil_task) :: task
            real(c_double), pointer :: t(:, :)
            integer :: n, last
            call stencil_write(task, 1, t)
            n = size(t, 1)
            last = merge(n, n + 1, stencil_origin(task, 1, 1) + n == 8)
            if (allocated(flux)) then
              if (size(flux, 1) /= last) deallocate(flux)
            end if
            if (.not. allocated(flux)) allocate(flux(last, size(t, 2)), source=0d0)
            flux(1:last - 1, :) = t(1:last - 1, :)
            t = t + flux(1:n, :)
            flux(last, :) = t(n, :)
            step = STENCIL_OK
          end function
        end module""")
        steps(stencil.build("model.f90").step, 2)
    '''
    variables = ["`flux` of module `model`"]
    breach(script, kernel="step", tile=[0, 1], iteration=0, field="u", variables=variables)


def test_state_that_passes_between_tiles_that_never_meet_in_serial_order(breach):
    script = """
        body = "if (task->partition == 0 && last == 2) *x = 0; last = task->partition"
        steps(stencil.build(c_source("static int last;", step=body)).step, 12)
    """
    breach(script, run="shuffled", kernel="step", partition=0, variables=["`last`"])


def test_scratch_that_the_driver_resets_without_a_trace(breach):
    script = """
        kept = None
        @stencil.scratch
        def step(u, month):
            global kept
            u += (kept := kept or month)
        with stencil.Job() as job:
            u = field(job)
            for month in range(1, 12):
                kept = None
                job.launch(step, write(u), month)
    """
    breach(script, run="lasting", kernel="step", variables=["`kept`"])


def test_a_switch_that_is_set_late_in_a_run(breach):
    script = """
        body = "*x += kept; if (task->iteration >= 30) kept = 1"
        steps(stencil.build(c_source("static double kept;", late=body)).late, 33)
    """
    breach(script, run="isolated", kernel="late", iteration=30, partition=1, variables=["`kept`"])


def test_a_native_counter_is_listed_and_is_a_breach_once_it_matters(check, breach):
    script = """
        body = "static int calls; if (++calls > 21) *x = 0"
        steps(stencil.build(c_source("", count=body)).count, {})
    """
    assert changes(check(script.format(2), code=0)) == {"`calls`"}
    breach(script.format(6), kernel="count", iteration=5, partition=1, variables=["`calls`"])


@pytest.mark.parametrize("has_threads", [False, True])
def test_state_in_scratch(breach, has_threads):
    script = f"""
        peak = stencil.scratch({{}})

        def start_thread():
            threading.Thread(target=time.sleep, args=[999], daemon=True).start()

        def grow(u, task):
            peak[task.partition] = np.maximum(peak.get(task.partition, u), u)
            u[...] = peak[task.partition] if task.iteration == 1 else u / 2

        with stencil.Job() as job:
            if {has_threads}:
                job.setup(start_thread)
            u = field(job, (2, 1))
            for _ in job.steps(2):
                job.launch(grow, write(u), TASK)
    """
    breach(script, run="isolated", kernel="grow", iteration=1, tile=[0, 0], variables=["`peak`"])


def test_state_in_scratch_within_a_repeat_loop(breach):
    script = """
        last = stencil.scratch([0.0])

        def relax(u):
            u += last[0]
            last[0] = 1.0
            return 0

        with stencil.Job() as job:
            u = field(job)
            with job.repeat(1) as loop:
                loop.until(job.launch(relax, write(u), reduce="sum") == 0)
    """
    breach(script, run="isolated", kernel="relax", partition=1, variables=["`last`"])


def test_scratch_that_two_kernels_share_within_a_repeat_loop(breach):
    script = """
        flux = stencil.scratch({})

        def find(task, u):
            flux[task.partition] = share

        def advance(task, u):
            u += flux.get(task.partition, 0.0)

        with stencil.Job() as job:
            u = field(job)
            for loop in job.repeat(1):
                share = 1.0
                job.launch(find, stencil.TASK, u)
                share = 0.0
                job.launch(advance, stencil.TASK, write(u))
                loop.until(job.variable(True))
    """
    breach(script, run="isolated", kernel="advance", partition=0, variables=["`flux`"])


@pytest.mark.parametrize("held", ["[1.0]", "{0: 1.0}", "np.ones(1)", "array.array('d', [1])"])
def test_even_if_the_block_then_changes_an_object_that_one_has_captured(breach, held):
    script = f"""
        import array
        from types import SimpleNamespace
        flux = stencil.scratch({{}})

        def find(task, u):
            flux[task.partition] = stage.shares[0] * stage.weight

        def advance(task, u):
            u += flux.get(task.partition, 0.0)

        with stencil.Job() as job:
            u = field(job)
            for loop in job.repeat(1):
                stage = SimpleNamespace(shares={held}, weight=1.0)
                job.launch(find, stencil.TASK, u)
                stage.shares[0] = stage.weight = stage.added = 0.0
                job.launch(advance, stencil.TASK, write(u))
                loop.until(job.variable(True))
    """
    breach(script, run="isolated", kernel="advance", partition=0, variables=["`flux`"])


def test_a_block_may_change_what_its_kernels_capture_and_they_may_fill_scratch(check):
    script = """
        import threading
        work = stencil.scratch({})

        def scale(u, by):
            work["lock"] = threading.Lock()
            u *= by.real

        with stencil.Job() as job:
            u = field(job)
            for _ in job.steps(2):
                with job.repeat(1) as loop:
                    row = np.ones(1)
                    for stage in (1.0, 2.0):
                        job.launch(lambda u: u.__iadd__(stage)[:0].fill(0), write(u))
                        job.launch(lambda u: u.__iadd__(row[0])[:0].fill(0), write(u))
                        row *= 2
                    job.launch(scale, write(u), 3 + 0j)
                    loop.until(job.variable(True))
    """
    check(script, code=0)


def test_and_scratch_may_refer_to_an_object_that_cannot_be_put_back(check):
    script = """
        import array
        work, share = stencil.scratch({}), array.array("d", [0.5])

        def add(u):
            u += work.setdefault("share", share)[0]

        with stencil.Job() as job:
            u = field(job)
            for loop in job.repeat(1):
                for stage in (0.25, 0.75):
                    share[0] = stage
                    job.launch(add, write(u))
                share[0] = 0.5
                loop.until(job.variable(True))
    """
    check(script, code=0)


def test_a_block_that_cannot_be_run_serially_does_not_pass(check):
    script = """
        class Stage:
            weight = 0.0

        with stencil.Job() as job:
            u = field(job)
            with job.repeat(1) as loop:
                Stage.weight = 1.0
                job.launch(lambda u, weight: u.fill(WEIGHT), write(u), Stage.weight)
                Stage.weight = 0.0
                loop.until(job.variable(True))
    """
    check(script.replace("WEIGHT", "Stage.weight"), code=2, error="pass what changes as an")
    check(script.replace("WEIGHT", "weight"), code=0)


def test_state_in_a_library_of_python(breach):
    script = """
        def mark(u):
            u += mimetypes.guess_type("a.tile")[0] is None
            mimetypes.add_type("text/tile", ".tile")

        steps(mark, 1)
    """
    breach(script, run="isolated", kernel="mark", partition=1, field="u")


def test_a_change_that_is_not_declared(breach):
    assert "`seen`" in breach("seen = []\nsteps(lambda u: seen.append(1), 1)", run="isolated")


def test_a_cache_that_a_kernel_filled_before_the_driver_changed_its_source(breach):
    script = """
        @functools.cache
        def factor():
            return rate

        def scale(u):
            u *= factor()

        with stencil.Job() as job:
            u = field(job)
            for rate in (2.0, 3.0):
                job.launch(scale, write(u))
                job.end_iteration()
    """
    breach(script, kernel="scale", iteration=1, partition=0, variables=["the cache of `factor`"])


def test_a_driver_that_reads_a_kernels_setting(breach):
    script = """
        def choose(u):
            os.environ["GAIN"] = "2"

        with stencil.Job() as job:
            u = field(job)
            job.launch(choose, u)
            job.wait()
            u.upload(float(os.environ.get("GAIN", 1)))
    """
    message = breach(script, run="isolated")
    assert "`choose`" in message and "`GAIN`" in message


def test_the_order_of_a_set_of_strings(breach):
    script = """
        def digits(u):
            for name in {"salt", "heat", "age", "oxygen", "iron", "nitrate"}:
                u[...] = u * 10 + len(name)

        steps(digits, 1)
    """
    assert "order of a set" in breach(script, run="isolated", kernel="digits", partition=0)


def test_kernels_and_the_driver_may_exchange_files(check, tmp_path):
    script = """
        def save(u, task, step):
            u += float(Path(f"gain{step}").read_text())
            np.save(f"{step}-{task.partition}", u)

        with stencil.Job() as job:
            u = field(job, initial=0.0)
            for step in job.steps(4, stencil.State()):
                Path(f"gain{step}").write_text(str(step))
                for loop in job.repeat(1):
                    job.launch(save, write(u), TASK, step)
                    loop.until(u.max() >= 0)
                assert np.load(f"{step}-3.npy").max() == sum(range(step + 1))
    """
    assert "restarted" in runs(check(script, code=0))
    assert os.listdir(tmp_path) == ["script.py"]


def test_tiles_that_write_one_file(breach):
    assert "last.npy" in breach("steps(lambda u: np.save('last', u), 1)", run="lasting")


def test_an_installed_package_that_the_driver_has_changed(check, breach, tmp_path, monkeypatch):
    (site := tmp_path.parent / f"{tmp_path.name}-lib/site-packages").mkdir(parents=True)
    (site / "seawater.py").write_text(
        "GAIN, seen = 1.0, []\n"
        "def scale(u): u *= GAIN\n"
        "def count(u): seen.append(1); u += len(seen)\n"
    )
    monkeypatch.setenv("PYTHONPATH", str(site), prepend=os.pathsep)
    check("import seawater\nseawater.GAIN = 2.0\nsteps(seawater.scale, 2)", code=0)
    script = "import seawater\nstencil.scratch(seawater)\nsteps(seawater.count, 1)"
    breach(script, run="isolated", kernel="count", partition=1)


@pytest.mark.parametrize("kernel", ["scale", "stencil.Library('k.so').scale"])
def test_a_library_that_the_driver_configures_through_ctypes(breach, kernel):
    script = f"""
        source = c_source("int gain = 1;", scale="*x *= gain")
        build = ["cc", "-shared", "-fPIC", f"-I{{stencil.include_folder()}}", source, "-o", "k.so"]
        subprocess.run(build, check=True)

        def gain():
            return ctypes.c_int.in_dll(ctypes.CDLL("./k.so"), "gain")

        def scale(u):
            u *= gain().value

        gain().value = 2
        steps({kernel}, 1)
    """
    breach(script, run="isolated", kernel="scale", partition=0, field="u")


def test_a_kernel_that_depends_on_its_automatic_tile_at_a_rare_step(breach):
    script = """
        def centre(u, task):
            u -= u.mean() if task.iteration == 7 else 1

        with stencil.Job() as job:
            u = job.grid((32, 32), "auto").field("u", np.arange(1024.0).reshape(32, 32))
            for _ in job.steps(9):
                job.launch(centre, write(u), TASK)
    """
    breach(script, run="retiled", kernel="centre", iteration=7, partition=0, field="u")


@pytest.mark.parametrize("kernel", ["lambda u, task: u.size", "library.count"])
def test_land_in_a_count(breach, kernel):
    script = f"""
        u = "stencil_array u = stencil_write(task, 0, STENCIL_F64, 2);"
        body = u + "stencil_contribute(task, 0, u.shape[0] * u.shape[1])"
        library = stencil.build(c_source("", count=body))
        with stencil.Job() as job:
            u = field(job, initial=START * SEA, mask=SEA)
            job.launch({kernel}, write(u), TASK, reduce="sum")
    """
    assert "not 64" in breach(script, run="retiled", iteration=0)


@pytest.mark.parametrize(
    ("subtotal", "reduce"),
    [("u.min()", "min"), ("u[u < 0.5]", "min"), ("((u + 1) * START[task.index]).sum()", "sum")],
)
def test_land_in_a_subtotal_of_a_kernel_that_takes_its_task(breach, subtotal, reduce):
    script = f"""
        def total(u, task):
            return stencil.subtotal({subtotal})

        with stencil.Job() as job:
            job.launch(total, field(job, initial=START * SEA, mask=SEA), TASK, reduce="{reduce}")
    """
    message = breach(script, run="isolated")
    assert "`total` in partition 1" in message and "includes land" in message


@pytest.mark.parametrize("dims", [("z", "y", "x"), ("y", "z", "x"), ("y", "x", "z")], ids="".join)
def test_land_in_a_minimum_over_levels_in_any_order(breach, dims):
    script = f"""
        with stencil.Job() as job:
            grid = job.grid(SEA.shape, (2, 2), mask=SEA, dims=("y", "x"))
            levels = np.stack([(1 + abs(START)) * SEA] * 23, axis={dims.index("z")})
            t = grid.field("t", levels, dims={dims})
            job.launch(lambda t, task: stencil.subtotal(t.min()), t, TASK, reduce="min")
    """
    assert "includes land" in breach(script, run="isolated")


@pytest.mark.parametrize(("levels", "weights"), [("1", "np.ones(3)"), ("len(SEA) // 2", "1")])
def test_land_in_a_minimum_beside_an_array_or_on_a_cubic_tile(breach, levels, weights):
    script = f"""
        with stencil.Job() as job:
            grid = job.grid(SEA.shape, (2, 2), mask=SEA, dims=("y", "x"))
            t = grid.field("t", np.stack([5.0 * SEA] * ({levels})), dims=("z", "y", "x"))
            coldest = lambda t, task, w: stencil.subtotal(t.min() * np.max(w))
            job.launch(coldest, t, TASK, {weights}, reduce="min")
    """
    assert "includes land" in breach(script, run="isolated")


@pytest.mark.parametrize("skips_land", [False, True])
def test_land_in_a_native_minimum_that_is_given_cell_by_cell(check, skips_land):
    script = f"""
        body = (
            "stencil_array u = stencil_write(task, 0, STENCIL_F64, 2);"
            "for (int j = 0; j < u.shape[0]; j++) for (int i = 0; i < u.shape[1]; i++) {{"
            "  double own = STENCIL_AT2(double, u, j, i);"
            "  if (own || !{int(skips_land)})"
            "    stencil_subtotal(task), stencil_contribute(task, 0, own); }}"
        )
        library = stencil.build(c_source("", coldest=body))
        with stencil.Job() as job:
            u = field(job, initial=(1 + abs(START)) * SEA, mask=SEA)
            job.launch(library.coldest, write(u), reduce="min")
    """
    verdict = check(script, code=int(not skips_land))[-1]
    assert skips_land or "gives to the min includes land" in verdict["message"]


@pytest.mark.parametrize(
    ("given", "term", "counts"),
    [
        ("halo(u)", "AT(j, i)", "1"),
        (
            "u.grid.field('v', 5.0 * faces, staggered=1)",
            "AT(j, i)",
            "1",
        ),
        # These read land from the sea, which they know by its values or by its place.
        ("halo(u)", "AT(j, i + 1)", "AT(j, i)"),
        ("halo(u)", "AT(j, i + 1)", "j < 2 || j > 6 || i < 2 || i > 6"),
    ],
)
def test_land_in_a_native_minimum_of_a_field_with_halos_or_faces(check, given, term, counts):
    script = f"""
        body = (
            "stencil_array u = stencil_write(task, 0, STENCIL_F64, 2);"
            "for (int j = 0; j < u.shape[0]; j++) for (int i = 0; i < u.shape[1]; i++)"
            "  if ({counts}) stencil_subtotal(task), stencil_contribute(task, 0, {term});"
        ).replace("AT(", "STENCIL_AT2(double, u, ")
        library = stencil.build(c_source("", coldest=body))
        sea = np.ones((9, 9), bool)
        sea[2:7, 2:7] = False
        faces = np.c_[sea, sea[:, :1]] | np.c_[sea[:, :1], sea]
        ghosts = {"staggered" in given}
        with stencil.Job() as job:
            grid = job.grid(sea.shape, (1, 1), mask=sea, periodic=True, ghosts=ghosts)
            u = grid.field("u", 5.0 * sea)
            job.launch(library.coldest, write({given}), u.grid.field("sea", sea), reduce="min")
    """
    verdict = check(script, code=int(counts == "1"))[-1]
    assert counts != "1" or "gives to the min includes land" in verdict["message"]


@pytest.mark.parametrize("cells", ["...", "sea[task.index]"])
def test_land_in_a_python_minimum_of_a_field_with_halos(check, cells):
    script = f"""
        sea = np.ones((9, 9), bool)
        sea[2:7, 2:7] = False
        with stencil.Job() as job:
            u = job.grid(sea.shape, (1, 1), mask=sea, periodic=True).field("u", 5.0 * sea)
            coldest = lambda u, task: stencil.subtotal(u[1:-1, 2:][{cells}].min())
            job.launch(coldest, halo(u), TASK, reduce="min")
    """
    verdict = check(script, code=int(cells == "..."))[-1]
    assert cells != "..." or "gives to the min includes land" in verdict["message"]


def test_subtotals_that_leave_land_out_may_round_differently_on_other_tiles(check):
    script = """
        def totals(u, sea, task):
            chosen = u[task.sea].sum(), u[SEA[task.index]].sum(), (u * sea).sum()
            extremes = abs(u).max(), np.where(u > 0, u, np.inf).min()
            return *chosen, *map(stencil.subtotal, extremes)

        def shift(u, by):
            u -= by

        with stencil.Job() as job:
            u = field(job, initial=(START * SEA).astype("float32"), mask=SEA)
            sea = u.grid.field("sea", SEA * 1.0)
            total, *_ = job.launch(totals, u, sea, TASK, reduce=("sum",) * 3 + ("max", "min"))
            job.launch(shift, write(u), total)
            u.sum()
    """
    assert "retiled" in runs(check(script, code=0))


def test_transposed_terms_need_a_label_which_every_run_follows(check, breach):
    script = """
        sea = np.triu(np.ones((4, 4), bool))
        with stencil.Job() as job:
            u = job.grid(sea.shape, (1, 1), mask=sea).field("u", 5.0 * sea)
            assert float(job.launch(lambda by, u: {}, 2, u, reduce="sum")) {}
    """
    assert "stencil.terms" in breach(script.format("(by * u).T", ""), run="lasting")
    assert "stencil.terms(array" in str(check(script.format("(by * u).T", "== 100"), code=1))
    check(script.format("stencil.terms((by * u).T, (1, 0))", "== 100"), code=0)


def test_state_of_the_driver_that_a_restart_loses(check, breach):
    script = """
        def add(u, amount):
            u += amount

        @functools.cache
        def scheme(name):
            return [name]

        state = stencil.State(scheme=None)
        with stencil.Job() as job:
            u = field(job)
            for step in job.steps(6, state):
                {}
                job.launch(add, write(u), float({}))
    """
    shared = 'state.scheme = state.scheme or scheme("upwind")', 'state.scheme is scheme("upwind")'
    check(script.format(*shared), code=3, error="copy.deepcopy")
    unseen = script.format("", "ctypes.CDLL(None).rand()")
    breach(unseen, run="restarted", kernel="add", iteration=3, partition=0, field="u")


@pytest.mark.parametrize(
    ("script", "kernel"),
    [
        ("steps(lambda u: None, 1, initial=np.random.rand(8, 8))", "upload"),
        ("def stamp(u):\n    u += time.time()\nsteps(stamp, 1)", "stamp"),
    ],
)
def test_a_script_that_is_not_deterministic(breach, script, kernel):
    assert "not deterministic" in breach(script, run="serial", kernel=kernel, field="u")


def test_a_script_with_files_output_arguments_and_state_passes_and_leaves_no_trace(
    check, tmp_path, tmp_path_factory
):
    script = """
        import xarray as xr

        work = stencil.scratch(np.empty((8, 8)))

        def advance(u, task, rate):
            assert type(rate) is np.float32
            part = work[: u.shape[0], : u.shape[1]]
            u += np.multiply(u, rate, out=part)
            print("tile", task.partition)
            with open("results/log", "a") as log:
                log.write("ran")

        os.makedirs("results", exist_ok=True)
        state = stencil.State(total=0.0)
        with stencil.Job() as job:
            u = field(job, mask=SEA)
            u.read(f"../{sys.argv[1]}/start.npy")
            outputs = [job.output(path, u) for path in ("out.zarr", sys.argv[2])]
            for step in job.steps(4, state):
                job.launch(advance, write(u), TASK, np.float32(1 + state.total / 1e3))
                state.total += float(u.sum())
                for output in outputs:
                    output.write()
            last = u.fetch()
        print("took", time.time())
        for output in outputs:
            records = xr.open_zarr(output.path, consolidated=False).u
            assert len(records) == 4 and np.array_equal(records[-1], last, equal_nan=True)
    """
    shared = tmp_path_factory.mktemp("shared")
    np.save(shared / "start.npy", np.arange(64.0).reshape(8, 8))
    events = check(script, shared.name, shared / "out.zarr", code=0)
    on_one_tiling = ["serial", "isolated", "repeated", "shuffled", "lasting"]
    assert runs(events) == [*on_one_tiling, "retiled", "restarted"]
    assert [each["event"] for each in events if each["event"] != "run"] == [
        "folder",
        "changed",
        "passed",
    ]
    assert changes(events) == {"`work`"}
    assert os.listdir(tmp_path) == ["script.py"]


def test_no_run_finds_the_files_of_another(check, tmp_path):
    script = """
        os.mkdir("results")
        count = Path(__file__).with_name("inputs") / "count"
        print(1, file=count.open("a"))
        steps(lambda u: None, 1, initial=float(count.stat().st_size))
    """
    (tmp_path / "inputs").mkdir()
    (tmp_path / "inputs/count").write_text("1")
    check(script, code=0)
    assert (tmp_path / "inputs/count").read_text() == "1"


def test_what_the_runs_share_is_named(check, tmp_path):
    with open(tmp_path / "large.nc", "wb") as file:
        file.truncate(1 << 30)
    first = check("assert Path('large.nc').stat().st_size\nsteps(lambda u: None, 1)", code=0)[0]
    assert first["links"] == ["large.nc"] and "large.nc" in first["message"]


@pytest.mark.parametrize(("script", "code"), [("1 / 0", 1), ("sys.exit(7)", 7), ("", 2)])
def test_a_script_that_fails_or_launches_nothing_does_not_pass(check, script, code):
    assert check(script, code=code)[-1]["event"] == "failed"


def test_the_ocean_passes_and_prints_once(tmp_path):
    script, options = HERE / "../../examples/ocean/ocean.py", ("--degrees", 2, "--hours", 4)
    out, _ = run("run", script, "--check", "--", *options, "--output", "o.zarr", cwd=tmp_path)
    assert out.count("digest") == 1 and "restarted run" in out and "No breach" in out
