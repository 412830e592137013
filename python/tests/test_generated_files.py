"""Generated uses of files match plain Python or are refused, and the remedy then makes them match.

`GENERATED_FIRST` and `GENERATED_COUNT` choose the seeds. Programs that follow the guide share a
job, and may not be refused. In every third job they leave out the waits. A wholly careless program
has a job to itself, since a refusal ends that.
"""

import json
import os
import random
import subprocess
import sys
import tempfile
from contextlib import chdir, contextmanager
from functools import partial
from pathlib import Path

import file_programs as programs
import pytest
from support import HERE, PATIENCE_S, Cluster
from test_noted_paths import missed_paths, preloaded  # noqa: F401

import stencil

FIRST = int(os.environ.get("GENERATED_FIRST", 0))
COUNT = int(os.environ.get("GENERATED_COUNT", 60))
BATCH, TRACED_BATCH = 20, 100
REMEDIES = (
    "job.wait()",
    "partition in the file's name",
    "name of its own",
    "its own name",
    "by name",
)
RUN = ["-m", "stencil", "run"]
KILLED = 9
ONCE_WRONG = [160, 760, 1060, 1300, 1920, 2020, 2200, 2260, 2560, 3460, 4900]
ONCE_UNEXPLAINED = [2500, 2740, 3200, 3480, 3920, 4060]


@pytest.fixture(scope="module")
def harmed(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("cluster"), machines=3, cores=1)
    cluster.size += ["--controllers", 1]
    with cluster:
        yield cluster


@pytest.fixture(scope="module")
def fortran(tmp_path_factory):
    folder = tmp_path_factory.mktemp("fortran")
    sources = Path(stencil.include_folder(), "stencil.F90"), HERE / "file_actions.f90"
    subprocess.run(["gfortran", "-shared", "-fPIC", *sources, "-oact.so"], cwd=folder, check=True)
    return str(folder / "act.so")


@contextmanager
def prepared(parent, batch):
    with chdir(tempfile.mkdtemp(prefix="job", dir=parent)):
        for seed in batch:
            programs.prepare(seed)
        yield


def refusal(batch, faults, command, cluster, library, parent):
    """Runs the programs as one job, which must match plain Python unless this returns its error."""
    with prepared(parent, batch):
        wanted = {
            seed: (programs.run_plainly(steps, library), programs.files_of(seed))
            for seed, steps in batch.items()
        }
    with prepared(parent, batch):
        plan = {"programs": [*batch.values()], "faults": [*faults.items()], "library": library}
        Path("plan.json").write_text(json.dumps(plan, default=vars))
        line = [sys.executable, *command, HERE / "file_programs.py"]
        variables = os.environ | {
            "STENCIL_CLUSTER": str(cluster.folder),
            "OPENBLAS_NUM_THREADS": "1",
        }
        options = {"env": variables, "capture_output": True, "text": True, "timeout": PATIENCE_S}
        while (done := subprocess.run(line, **options)).returncode == KILLED:
            pass
        if done.returncode:
            # The job would keep its workers for a mended driver.
            cancel = [sys.executable, "-m", "stencil", "cancel", Path.cwd().name]
            subprocess.run(cancel, **options)
            return f"{done.stderr[-1500:]}\n{faults} {command}"
        for seed, sums in zip(batch, json.loads(done.stdout), strict=True):
            assert (sums, programs.files_of(seed)) == wanted[seed], (batch[seed], faults, command)
    return None


@pytest.mark.parametrize("first", range(FIRST, FIRST + COUNT, BATCH))
@pytest.mark.parametrize("is_alone", [False, True])
def test_programs_that_use_files(harmed, fortran, tmp_path, record_property, first, is_alone):
    draw, number = random.Random(f"{first} {not is_alone}"), first // BATCH
    kinds = ["worker", "workers", "driver"][: 2 + (number % 3 == 2)]
    faults = dict(zip(draw.sample(range(programs.STEPS), len(kinds)), kinds, strict=True))
    command = draw.choice([[], RUN])
    seeds = [first] if is_alone else range(first + 1, first + BATCH)

    def run(mend):
        batch = {it: mend(programs.generate(it)) for it in seeds}
        error = refusal(batch, faults, command, harmed, fortran, tmp_path)
        # Plain Python does not show the driver's Fortran and shells, so it allows no late writer.
        if error and not command and "Start the script with `stencil run`" in error:
            return refusal(batch, faults, RUN, harmed, fortran, tmp_path)
        return error

    if is_alone or number % 3 == 1:
        if not (error := run(list if is_alone else partial(programs.follow_guide, waits=False))):
            return
        record_property("refused", error)
        assert any(it in error for it in REMEDIES), error
    error = run(programs.follow_guide)
    assert not error, error


@pytest.mark.parametrize("seed", ONCE_WRONG + ONCE_UNEXPLAINED)
def test_a_program_that_once_failed(harmed, fortran, tmp_path, record_property, seed):
    test_programs_that_use_files(harmed, fortran, tmp_path, record_property, seed, is_alone=True)


@pytest.mark.parametrize("seed", sorted({*range(FIRST, FIRST + COUNT, BATCH), 540, 740}))
def test_a_driver_that_uses_files_of_its_own(harmed, fortran, tmp_path, record_property, seed):
    """No task uses them, so only the driver's marks can tell its rerun of their changes."""
    draw, steps = random.Random(seed), programs.generate_for_driver(seed)
    faults, command = {draw.randrange(2, programs.STEPS): "driver"}, draw.choice([[], RUN])
    # Under plain `python` a driver's Fortran is not seen, which is a known issue.
    if any(it.tool == "fortran" for it in steps):
        command = RUN
    launch = programs.Step((0,), "python", "look", f"{seed + 1}/a0.txt", "", 0, True)

    def run(steps, command):
        batch = {seed: steps, seed + 1: [launch] * programs.STEPS}
        return refusal(batch, faults, command, harmed, fortran, tmp_path)

    error = run(steps, command)
    if error and not command and "Start the script with `stencil run`" in error:
        error = run(steps, RUN)
    if error:
        record_property("refused", error)
        assert any(it in error for it in REMEDIES), error
        error = run(programs.follow_guide(steps), RUN)
    assert not error, error


@pytest.mark.parametrize("first", range(FIRST, FIRST + COUNT, 3 * BATCH))
def test_their_tasks_are_repeated(harmed, fortran, tmp_path, first):
    seeds, draw = range(first, first + BATCH), random.Random(first)
    batch = {it: programs.follow_guide(programs.generate(it)) for it in seeds}
    faults = dict.fromkeys(draw.sample(range(programs.STEPS), 3), "workers")
    error = refusal(batch, faults, RUN, harmed, fortran, tmp_path)
    assert not error, error


@pytest.mark.parametrize("first", range(FIRST, FIRST + COUNT, TRACED_BATCH))
def test_the_library_notes_their_paths(preloaded, fortran, tmp_path, first):  # noqa: F811
    seeds = range(first, min(first + TRACED_BATCH, FIRST + COUNT))
    script = (
        f"import sys; sys.path.append({str(HERE)!r}); import file_programs as it\n"
        f"for seed in {seeds}: it.run_plainly(it.generate(seed), {fortran!r})"
    )
    with prepared(tmp_path, seeds):
        assert not missed_paths(preloaded, [sys.executable, "-c", script], Path.cwd())
