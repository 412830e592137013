"""Branches, breaks and histories give what plain Python would, or are refused."""

import json
import os
import signal
from contextlib import ExitStack
from types import SimpleNamespace

import numpy as np
import pytest
from branching_job import in_numpy, on_workers
from support import HERE, finish, run, start, wait_for

import stencil
from stencil import out, write

SCRIPT = HERE / "branching_job.py"


def add(u, amount):
    u += amount


@pytest.mark.filterwarnings("error")
def test_a_model_that_takes_every_way_matches_numpy(job, tmp_path):
    wanted, ways = in_numpy(60)
    assert min(ways) >= 5
    assert on_workers(job, 60, tmp_path) == wanted


def test_and_through_a_killed_worker_a_move_a_killed_driver_and_an_export(own_cluster, tmp_path):
    cluster, steps = own_cluster, 600

    def drive(*options):
        where = ["--cluster", cluster.folder, "--name", "model"]
        return start("run", SCRIPT, *where, *options, "--", tmp_path, steps)

    def await_checkpoints():
        wait_for(lambda: cluster.job("model"))
        saved = len(cluster.events("model", "checkpoint_saved"))
        wait_for(lambda: len(cluster.events("model", "checkpoint_saved")) > saved + 1)

    (tmp_path / ".stencil-slow").touch()
    driver = drive()
    await_checkpoints()
    os.kill(*cluster.pids("worker", machine="m1"), signal.SIGKILL)
    wait_for(lambda: cluster.events("model", "resumed"))
    cluster.run("move", "model", "--count", 2)
    await_checkpoints()
    driver.kill()
    driver.communicate()
    driver = drive()
    await_checkpoints()
    exported = json.loads(cluster.run("export", "model", tmp_path / "exports", "--json")[0])
    (tmp_path / ".stencil-slow").unlink()
    wanted = in_numpy(steps)[0]
    assert finish(driver)[0].strip() == wanted
    assert finish(drive("--resume-from", exported["folder"]))[0].strip() == wanted


def test_the_model_passes_the_check(tmp_path):
    run("run", SCRIPT, "--check", "--", tmp_path, 6)


@pytest.mark.parametrize("condition", [0, -1, 2, 0.0, -0.0, 0.5, np.nan, False, True])
def test_a_condition_is_true_as_in_python(job, condition):
    u = job.grid((2,), (2,)).field("u")
    for given in (condition, job.variable(condition)):
        with job.when(given) as branch:
            job.launch(add, write(u), 1)
        with branch.otherwise():
            job.launch(add, write(u), 10)
    assert u.fetch().tolist() == [2 if condition else 20] * 2


def test_otherwise_is_skipped_although_the_branch_made_its_condition_false(job):
    job.graph(1)
    left = job.variable(1)
    with job.when(left) as branch:
        left -= 1
    with branch.otherwise():
        left += 100
    assert int(left) == 0


def test_a_while_loop_may_have_no_rounds(job):
    u = job.grid((2,), (2,)).field("u")
    for wanted in ([1, 2, 3], []):
        with job.repeat() as loop:
            loop.break_if(u.max() >= 3)
            job.launch(add, write(u), 1)
            tops = loop.record(u.max())
        assert tops.fetch().tolist() == wanted


def test_a_history_that_lacked_room_says_so(job):
    job.graph(1)
    count = job.variable(0)
    with job.repeat() as loop:
        count += 1
        short, exact = loop.record(count, limit=4), loop.record(count, limit=5)
        loop.until(count == 5)
    assert exact.fetch().tolist() == [1, 2, 3, 4, 5] and exact.fetch().dtype == int
    with pytest.raises(stencil.BadInput, match=r"5 values .* all but the first 4 were dropped"):
        short.fetch()


def test_a_loop_whose_break_never_comes_fails_the_job(venue):
    with pytest.raises(stencil.JobFailed, match="after 4 rounds"), stencil.Job(**venue) as job:
        u = job.grid((2,), (2,)).field("u")
        with job.repeat(4) as loop:
            loop.break_if(u.max() > 0)


def test_skipped_launches_take_no_random_numbers(job):
    def draw(u, noise):
        u += noise

    grid = job.grid((4,), (2,))
    fields = [grid.field(name) for name in "ab"]
    with job.when(fields[0].max() > 0):
        job.launch(draw, write(fields[0]), stencil.noise(fields[0], seed=1))
    job.launch(draw, write(fields[0]), stencil.noise(fields[0], seed=1))
    with stencil.Job(reference=True) as plain:
        u = plain.grid((4,), (2,)).field("a")
        plain.launch(draw, write(u), stencil.noise(u, seed=1))
        assert u.fetch().tolist() == fields[0].fetch().tolist()


def test_scratch_that_only_a_branch_overwrote_is_refused_after_it():
    with stencil.Job(reference=True) as job:
        work = job.grid((2,), (2,)).field("work", scratch=True)
        with job.when(True):
            job.launch(add, out(work), 1)
            job.launch(add, write(work), work.sum())
        for mistake in (work.sum, work.fetch, lambda: job.launch(add, write(work), 1)):
            with pytest.raises(stencil.BadInput, match="`work` is a scratch field"):
                mistake()
        job.launch(add, out(work), 1)
        with job.when(True):
            job.launch(add, out(work), 2)
        assert work.fetch().tolist() == [2, 2]


BODIES = {
    "k = 1": "`k`",
    "k += 1": "`k`",
    "a, b = b, a": "job.swap",
    "total = earlier": "`total`",
    "total = a.sum()": "this value was made in a branch",
    "total += 1": "`total`|this value was made in a branch",
    "count = job.variable(5)": "`count`",
    "captured = 2": "`captured`",
    "set_level()": "`LEVEL`",
    "options.rate = 2.0": "`options.rate`",
    "options.total = a.sum()": "`options.total`|this value was made in a branch",
    "table['hit'] = True": "`table`",
    "rows.append(a.sum())": "`rows`",
    "weights[0] = 2": "`weights`",
    "job.launch(add, write(a), chance.random())": "`chance`",
    "float(a.sum())": "inside a repeat loop or a branch",
    "break": r"`break` on line \d+.*break_if",
    "count += a.sum()": None,
    "unused = step + 5; job.launch(add, write(a), unused)": None,
    "for unused in range(step + 1): job.launch(add, write(a), unused)": None,
    "for unused in range(3): break": None,
    "job.swap(a, b)": None,
    "fresh = job.variable(1); count += fresh": None,
}
SCOPES = {
    "branch": "with job.when(a.sum() >= 0):\n        BODY",
    "loop": "with job.repeat() as loop:\n        loop.break_if(a.sum() >= 0)\n        BODY",
}
SETUP = """
grid = job.grid((2,), (2,))
a, b, count, k, captured, unused = grid.field("a"), grid.field("b"), job.variable(0), 0, 1, 0
total, earlier, table, rows, weights = a.sum(), b.sum(), {}, [], np.ones(2)
options, chance = SimpleNamespace(rate=1.0, total=total), np.random.default_rng(0)
def kernel(u): u += captured
for step in range(2):
    SCOPE
    job.launch(kernel, write(a))
    job.launch(add, write(b), total + count + k + options.total)
"""
LEVEL = 0


def run_script(source, path, **names):
    """The source is put in a file, since `break` is found there."""
    path.write_text(source)
    exec(compile(source, str(path), "exec"), {**globals(), **names})


@pytest.mark.parametrize("in_function", [False, True])
@pytest.mark.parametrize("scope", SCOPES)
@pytest.mark.parametrize("body", BODIES)
def test_python_state_that_the_workers_may_skip_is_refused(body, scope, in_function, tmp_path):
    source = SETUP.replace("SCOPE", SCOPES[scope]).replace("BODY", body)
    if in_function:
        source = "def main():" + source.replace("\n", "\n    ") + "\nmain()"
    source = "def set_level():\n    global LEVEL\n    LEVEL = 1\n" + source
    with stencil.Job(reference=True) as job, ExitStack() as stack:
        if BODIES[body]:
            stack.enter_context(pytest.raises(stencil.BadInput, match=BODIES[body]))
        run_script(source, tmp_path / "script.py", job=job, SimpleNamespace=SimpleNamespace)


@pytest.mark.parametrize(
    ("body", "later"),
    [
        ("dt = dt / 2", "job.launch(add, write(u), dt)"),
        ("dt = 2.0", "job.launch(lambda u: add(u, dt), write(u))"),
        ("dt = 2.0", "print(f'{dt}')"),
        ("blew_up = True", "if blew_up: pass"),
        ("when = step", "when is None"),
        ("dt = step / 2; job.launch(add, write(u), dt)", None),
    ],
)
def test_a_later_cell_cannot_read_what_a_branch_assigned(body, later, tmp_path):
    loop = f"for step in range(3):\n with job.when(u.max() > 0):\n  {body}"
    with stencil.Job(reference=True) as job, ExitStack() as stack:
        u = job.grid((2,), (2,)).field("u")
        space = {**globals(), "job": job, "u": u, "dt": 1.0, "blew_up": False, "when": None}
        if later:
            stack.enter_context(pytest.raises(stencil.BadInput, match=f"`{body.split()[0]}` chang"))
        for number, cell in enumerate([loop, later or loop]):
            (path := tmp_path / f"{number}.py").write_text(cell)
            exec(compile(cell, str(path), "exec"), space)


@pytest.mark.parametrize("jump", ["continue", "return"])
def test_a_branch_cannot_be_left_in_python(jump, tmp_path):
    source = f"def main():\n  for _ in 'ab':\n    with job.when(False):\n      {jump}\nmain()"
    with stencil.Job(reference=True) as job, pytest.raises(stencil.BadInput, match=f"`{jump}` on"):
        run_script(source, tmp_path / "script.py", job=job)


def test_a_name_must_be_at_each_break_what_it_is_at_the_end():
    with stencil.Job(reference=True) as job:
        u, phase = job.grid((2,), (2,)).field("u"), 0
        with job.repeat() as loop:
            top = u.max()
            loop.break_if(top > 2)
            job.launch(add, write(u), 1)
        assert float(top) == 3
        with pytest.raises(stencil.BadInput, match="`phase` changes after a break_if"):
            with job.repeat() as loop:
                phase = 1
                loop.break_if(u.max() > 2)
                phase = 0
            print(phase)
        with pytest.raises(stencil.BadInput, match="`best` changes after a break_if"):
            best = u.min()
            with job.repeat() as loop:
                top = u.max()
                loop.break_if(top > 2)
                best = top
            print(best)


def test_until_in_a_branch_is_refused():
    with stencil.Job(reference=True) as job, pytest.raises(stencil.BadInput, match="break_if"):
        done = job.variable(True)
        with job.repeat() as loop, job.when(False):
            loop.until(done)
