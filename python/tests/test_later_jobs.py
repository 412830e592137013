"""The jobs that a script opens after its first: their names, reruns and cancellation."""

from pathlib import Path

import numpy as np
import pytest
import xarray
from support import Cluster, finish, start, wait_for

YEARS = """
import os, shutil, sys, time, numpy as np, stencil

here, *how = sys.argv[1:]

def tally(u, year):
    np.save(f"{here}/sum{int(year)}.npy", np.load(f"{here}/tally{int(year)}.npy") + u[1, 1])
    return u[1:-1, 1:-1]

def begin(u):
    np.save(f"{here}/tally2.npy", 100.0)
    return u[1:-1, 1:-1]

def reach(point):
    if f"kill {point}" in how and not os.path.exists(f"{here}/killed"):
        os.mkdir(f"{here}/killed")
        os.kill(os.getpid(), 9)
    if f"wait {point}" in how:
        open(f"{here}/waiting", "w").close()
        while not os.path.exists(f"{here}/go"):
            time.sleep(0.05)

data = np.zeros((8, 8))
for year in range(3):
    if f"clear {year}" in how:
        shutil.rmtree(f"{here}/year{year}", ignore_errors=True)
    with stencil.Job(workers=1) as job:
        u = job.grid((8, 8), tiles=(1, 1)).field("u", data)
        for _ in job.steps(5):
            u.map_overlap(lambda u: u[1:-1, 1:-1] + 1)
        job.wait()
        reach(year)
        if "tally" in how and f"skip {year}" not in how:
            u.map_overlap(tally, year)
        if f"begin {year}" in how:
            u.map_overlap(begin)
        if "output" in how:
            job.output(f"{here}/year{year}", u).write(time=1.0)
        data = u.fetch()
reach("end")
print("the answer is", data[0, 0])
"""


@pytest.fixture(autouse=True)
def folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    Path("model.py").write_text(YEARS)
    for year in range(3):
        np.save(f"tally{year}.npy", 0.0)


def submit(cluster: Cluster, *how: str) -> str:
    here = Path.cwd()
    cluster.run("submit", "model.py", "--name", here.name, "--workers", 1, "--", here, *how)
    return here.name


def jobs_of(cluster: Cluster, name: str) -> list[str]:
    return sorted(job["name"] for job in cluster.status()["jobs"] if job["name"].startswith(name))


def records() -> list[float]:
    return [xarray.open_zarr(f"year{year}", chunks=None).u.values[0, 0, 0] for year in range(3)]


repeated = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Submitted script with several jobs"
)


@repeated
@pytest.mark.parametrize("point", ["2", "end"])
def test_a_rerun_does_not_repeat_a_later_job_over_its_files(cluster: Cluster, point: str) -> None:
    name = submit(cluster, "tally", f"kill {point}")
    cluster.run("wait", name)
    assert Path("killed").exists()
    assert [np.load(f"sum{year}.npy") for year in range(3)] == [5, 10, 15]
    assert jobs_of(cluster, name) == [name, f"{name}-2", f"{name}-3"]


@pytest.mark.parametrize(
    "also", [*(pytest.param(it, marks=repeated) for it in ("", "clear 1")), "clear 2"]
)
def test_nor_over_its_output_which_it_cannot_clear(cluster: Cluster, also: str) -> None:
    """Before the last year, one that updates nothing is computed again."""
    how = ["skip 1", "clear 1"] * (also == "clear 2")
    cluster.run("wait", submit(cluster, "tally", "output", "kill end", also, *how))
    assert records() == [5, 10, 15]


def test_a_later_job_that_updated_no_file_is_computed_again(cluster: Cluster) -> None:
    name = submit(cluster, "kill 2")
    cluster.run("wait", name)
    assert "the answer is 15.0" in cluster.run("logs", name)[0]
    assert jobs_of(cluster, name).count(f"{name}-2") == 2


def test_and_so_are_the_next_whose_files_it_may_have_put_back(cluster: Cluster) -> None:
    cluster.run("wait", submit(cluster, "tally", "skip 1", "begin 1", "kill end"))
    assert np.load("sum2.npy") == 115


SHARING = """
import os, shutil, sys, numpy as np, stencil
here = sys.argv[1]
def work(u):
    np.save(f"{here}/last.npy", u[0])
def look(u):
    u += np.load(f"{here}/last.npy")
def go(kernel, start):
    with stencil.Job(workers=1) as job:
        u = job.grid((1,), (1,)).field("u", float(start))
        job.launch(kernel, stencil.write(u))
        return u.fetch()[0]
go(lambda u: None, 0)
seen = []
for year in 1, 2:
    %s
    go(work, year)
    %s
if not os.path.exists(f"{here}/.stencil-killed"):
    os.mkdir(f"{here}/.stencil-killed")
    os.kill(os.getpid(), 9)
print("seen", *seen)
"""


def test_one_that_reads_such_a_jobs_file_does_not_find_a_later_version(cluster: Cluster) -> None:
    Path("model.py").write_text(SHARING % ("", "seen.append(go(look, 0))"))
    cluster.run("wait", name := submit(cluster))
    assert "seen 1.0 2.0" in cluster.run("logs", name)[0]


def test_but_it_is_computed_again_if_there_is_none(cluster: Cluster) -> None:
    member = "go(lambda u: (look(u), np.save(f'{here}/own.npy', u[0]))[0], year)"
    archive = f"{member}; os.replace(here + '/own.npy', f'{{here}}/year{{year}}.npy')"
    script = (SHARING % ("year > 1 or go(work, 5)", archive)).replace("go(work, year)", "")
    Path("model.py").write_text(script)
    cluster.run("wait", submit(cluster))
    assert [np.load(f"{it}.npy") for it in ("year1", "year2")] == [6, 7]


@pytest.mark.parametrize("copy", ["shutil.copy(*{})", "os.system('cp %s %s' % {})"])
def test_nor_does_the_script_archive_one(cluster: Cluster, copy: str) -> None:
    names = "(f'{here}/last.npy', f'{here}/year{year}.npy')"
    Path("model.py").write_text(SHARING % ("", copy.format(names)))
    cluster.run("wait", submit(cluster))
    assert [np.load(f"year{year}.npy") for year in (1, 2)] == [1, 2]


@pytest.mark.parametrize("how", ["shutil.copy", "os.replace", "go(lambda u: None, 0); shutil.copy"])
def test_nor_one_that_a_job_with_no_record_has_written(cluster: Cluster, how: str) -> None:
    first = f"go(put, 7); {how}(here + '/last.npy', here + '/first.npy')"
    script = (SHARING % ("", "")).replace("go(lambda u: None, 0)", first).replace("(work,", "(put,")
    put = "def put(u): np.save(f'{here}/last.npy', u[0])\ndef look"
    Path("model.py").write_text(script.replace("def look", put))
    cluster.run("wait", submit(cluster), code=1)
    assert np.load("first.npy") == 7


LOGS = "def note(u): print(u[0], file=(f := open(f'{here}/log', 'a'))), f.close()\ndef look"


def test_nor_a_later_jobs_log(cluster: Cluster) -> None:
    first = "go(note, 7); os.replace(here + '/log', here + '/first')"
    script = (SHARING % ("", "")).replace("go(lambda u: None, 0)", first)
    Path("model.py").write_text(script.replace("(work,", "(note,").replace("def look", LOGS))
    cluster.run("wait", submit(cluster), code=1)
    assert Path("first").read_text() == "7.0\n"


def test_but_it_archives_what_a_job_has_written_again_or_left_alone(cluster: Cluster) -> None:
    put = "def put(u): np.save(f'{here}/last.npy', u[0])\n" + LOGS
    first = "go(lambda u: (put(u), note(u))[0], 7)"
    archive = "go(look, 0); shutil.copy(here + '/last.npy', f'{here}/year{year}.npy')"
    script = SHARING % ("seen.append(open(here + '/log').read().strip())", archive)
    script = script.replace("go(lambda u: None, 0)", first).replace("(work,", "(put,")
    Path("model.py").write_text(script.replace("def look", put))
    cluster.run("wait", name := submit(cluster))
    assert "seen 7.0 7.0" in cluster.run("logs", name)[0]
    assert [np.load(f"year{year}.npy") for year in (1, 2)] == [1, 2]


@pytest.mark.parametrize("kind", ["NETCDF3_CLASSIC", "NETCDF4"])
def test_a_job_that_makes_a_netcdf_file_has_updated_nothing(cluster: Cluster, kind: str) -> None:
    dump = f"""def dump(u):
    with netCDF4.Dataset(here + "/new.nc", "w", format="{kind}") as file:
        file.year = u[0]
def look"""
    script = SHARING % ("", "os.replace(here + '/new.nc', f'{here}/year{year}.nc')")
    script = script.replace("(work,", "(dump,").replace("def look", dump)
    Path("model.py").write_text(f"import netCDF4{script}")
    cluster.run("wait", submit(cluster))
    assert [xarray.load_dataset(f"year{year}.nc").year for year in (1, 2)] == [1, 2]


def test_a_new_submission_under_the_name_runs_all_its_jobs(cluster: Cluster) -> None:
    for _ in range(2):
        Path("sum2.npy").unlink(missing_ok=True)
        cluster.run("wait", submit(cluster, "tally"))
    assert [np.load(f"sum{year}.npy") for year in range(3)] == [5, 10, 15]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Cancel in a second job")
def test_a_submission_is_cancelled_by_its_name_during_a_later_job(cluster: Cluster) -> None:
    name = submit(cluster, "wait 1")
    wait_for(Path("waiting").exists)
    try:
        cluster.run("cancel", name)
    finally:
        Path("go").touch()
        errors = cluster.run("wait", name, code=1)[1]
    assert "cancelled" in errors
    assert cluster.job(f"{name}-2")["state"] == "cancelled"
    assert jobs_of(cluster, name) == [name, f"{name}-2"]


def test_a_later_job_does_not_take_over_another_run_that_has_its_name(cluster: Cluster) -> None:
    here = Path.cwd()
    run = "run", "model.py", "--cluster", cluster.folder, "--name"
    other = start(*run, f"{here.name}-2", "--", here, "wait 0")
    try:
        wait_for(Path("waiting").exists)
        errors = finish(start(*run, here.name, "--", here), code=3)[1]
    finally:
        Path("go").touch()
    assert "the answer is 15.0" in finish(other)[0]
    assert "the name of another run" in errors


INNER_JOBS = """
import os, stencil
from stencil.state import _Pacer

_Pacer.is_due = lambda *_: True

def add(u, x):
    u += x

def analyse(year):
    with stencil.Job(workers=1) as inner:
        v = inner.grid((4,), (1,)).field("v")
        inner.launch(add, stencil.write(v), year)
        total = float(v.sum())
        if year == 2 and not os.path.exists(".stencil-killed"):
            os.mkdir(".stencil-killed")
            os._exit(9)
        return inner.name, total

with stencil.Job(workers=1) as job:
    u = job.grid((4,), (1,)).field("u")
    state = stencil.State(results=[])
    for year in job.steps(4, state):
        job.launch(add, stencil.write(u), 1)
        job.wait()
        state.results.append(analyse(year))
print(state.results)
"""


def test_a_job_in_a_resumable_loop_keeps_its_name_when_steps_are_skipped(cluster: Cluster) -> None:
    Path("model.py").write_text(INNER_JOBS)
    run = "run", "model.py", "--name", (name := Path.cwd().name)
    cluster.run(*run, code=9)
    assert cluster.run(*run)[0] == f"{[(f'{name}-{it + 2}', 4.0 * it) for it in range(4)]}\n"
