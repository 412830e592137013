"""What breaks the rule for files is refused in a task's first run, before any harm. Its remedy,
and all that keeps the rule, gives plain Python's answer and files whatever is run again."""

import glob
import os
import shelve
import shutil
import signal
import sqlite3
import tempfile
from collections.abc import Callable
from contextlib import chdir, closing, suppress
from pathlib import Path
from typing import Any

import h5py
import matplotlib.figure
import netCDF4
import numpy as np
import pytest
import xarray
from support import Cluster
from test_task_files import harmed, in_own_folder, lose_workers  # noqa: F401

import stencil
from stencil import write

Deed = Callable[[int], object]
"""Takes the step. A number that it returns is added to a field."""

FORTRAN = """
integer(c_int) function dump(task) bind(C)
  use stencil
  type(stencil_task) :: task
  real(c_double), pointer :: u(:)
  logical :: exists
  integer :: n
  character(9) :: name
  call stencil_write(task, 1, u)
  write(name, "(A, I1)") "new", task%iteration
  inquire(file=name, exist=exists)
  if (.not. exists) u = u + 1
  open(10, file=name, status="new", form="unformatted")
  write(10) 7; rewind(10); read(10) n; close(10)
  open(10, file="count"); read(10, *) n; close(10)
  open(10, file="latest"); write(10, "(I1)") task%iteration; close(10)
  open(10, file="other", action="write"); write(10, "(I1)") n; close(10)
  open(10, file="stream", access="stream", status="replace"); write(10) "s"; close(10)
  dump = STENCIL_OK
end function
integer(c_int) function direct(task) bind(C)
  use stencil
  type(stencil_task) :: task
  open(10, file="count", access="direct", recl=4); write(10, rec=1) 9; close(10)
  direct = STENCIL_OK
end function
integer(c_int) function records(task) bind(C)
  use stencil
  type(stencil_task) :: task
  open(10, file="count", form="unformatted", position="append"); write(10) 9; close(10)
  records = STENCIL_OK
end function
"""


def get(name: object) -> int:
    return int(Path(str(name)).read_text())


def put(name: object, number: object, mode: str = "w") -> None:
    with open(str(name), mode) as file:
        file.write(f"{number}\n")


def shell(line: str) -> None:
    """It ignores the status, as scripts do."""
    os.system(f"exec 2>/dev/null; {line}")


def prepare() -> None:
    shell("echo 7 >count; echo 1 >log; mkdir old; echo 1 >old/a; ln -s count link")
    with netCDF4.Dataset("series.nc", "w") as file:
        file.createVariable("x", "i4", [file.createDimension("time").name])
    with closing(sqlite3.connect("old.db")) as database:
        database.execute("create table t (n)")
    np.save("array", [1])


def contents(*patterns: str) -> dict[str, object]:
    found = (Path(it) for each in patterns for it in glob.glob(each, recursive=True))
    return {str(it): it.is_file() and (it.read_bytes(), it.stat().st_mode) for it in found}


def add_record(step: int, name: str = "series.nc") -> None:
    with netCDF4.Dataset(name, "a") as file:
        file["x"][len(file["x"])] = step


def insert(step: int, name: str = "old.db") -> None:
    with closing(sqlite3.connect(name)) as database, database:
        database.execute("insert into t values (?)", [step])


def in_copy(deed: Callable[[int, str], None], name: str) -> Deed:
    return lambda step: deed(step, shutil.copy(name, f"{step}-{name}"))


def count_by_name(step: int) -> int:
    put(f"count{step + 1}", number := get(f"count{step or ''}") + 1)
    return number


READ, UPDATED = "which the job has read", "in place or renames it"
BREACHES: dict[str, tuple[Deed, str, Deed]] = {
    "counter": (lambda _: put("count", get("count") + 1), READ, count_by_name),
    "read earlier": (lambda it: put("count", 0) if it else get("count"), READ, count_by_name),
    "through a link": (lambda it: put("count", 0) if it else get("link"), READ, count_by_name),
    "shell's >>": (lambda _: shell("cat count >/dev/null; echo 1 >>count"), READ, count_by_name),
    "sed": (lambda _: shell("sed -i s/7/8/ count"), READ, lambda it: shell(f"sed p count >{it}")),
    "record": (add_record, UPDATED, in_copy(add_record, "series.nc")),
    "database": (insert, UPDATED, in_copy(insert, "old.db")),
    "mapping": (lambda _: np.load("array.npy", "r+").fill(2), UPDATED, count_by_name),
    "hard link": (
        lambda _: (os.link("count", "twin"), put("twin", 8, "r+")),
        UPDATED,
        lambda it: put(shutil.copy("count", f"twin{it}"), 8, "r+"),
    ),
    "rename": (lambda _: os.rename("count", "moved"), UPDATED, count_by_name),
    "signal": (lambda _: os.path.exists("count") and os.remove("count"), "removes", count_by_name),
    "folder": (lambda _: shutil.rmtree("old"), "removes", count_by_name),
    "listing": (
        lambda it: put(f"old/{it}", len(os.listdir("old"))),
        "the job has listed",
        lambda it: put(it, len(os.listdir("old"))),
    ),
}


def run(deed: Deed, fault: Callable[[stencil.Job, int], None] | None = None, **venue: Any) -> float:
    def kernel(u: Any, step: int) -> None:
        found = deed(step)
        u += found if isinstance(found, int) else 0

    with stencil.Job(checkpoint_every=3600, **venue) as job:
        u = job.grid((1,), (1,)).field("u")
        for step in job.steps(3):
            job.launch(kernel, write(u), step)
            if fault:
                fault(job, step)
        return float(u.fetch()[0])


@pytest.mark.parametrize("case", BREACHES)
def test_a_breach_is_refused_before_any_harm(venue: dict[str, Any], case: str) -> None:
    breach, words, remedy = BREACHES[case]
    prepare()
    before = contents("**", ".*")
    with pytest.raises(stencil.JobFailed, match=words):
        run(breach, **venue)
    assert contents("**", ".*") == before
    run(remedy, **venue)


def test_so_is_one_among_packages() -> None:
    os.makedirs("site-packages/model")
    put(path := os.path.abspath("site-packages/model/count"), 7)
    with pytest.raises(stencil.JobFailed, match=READ):
        run(lambda _: put(path, get(path) + 1), reference=True)
    assert get(path) == 7


@pytest.mark.parametrize("step_of_read", [0, 1])
def test_a_task_may_not_read_a_log(venue: dict[str, Any], step_of_read: int) -> None:
    def deed(step: int) -> object:
        return step or put("log", 1, "a"), step == step_of_read and get("log")

    with pytest.raises(stencil.JobFailed, match="log`, which is a log"):
        run(deed, **venue)


def test_nor_replace_one(venue: dict[str, Any]) -> None:
    with pytest.raises(stencil.JobFailed, match=r"replaces `.*log`, which is a log"):
        run(lambda step: put("log", step, "w" if step else "a"), **venue)
    assert get("log") == 0


@pytest.mark.parametrize("reader", ["script", "other partition"])
def test_nor_replace_what_another_process_has_read(venue: dict[str, Any], reader: str) -> None:
    put("count", 7)
    with pytest.raises(stencil.JobFailed, match=READ), stencil.Job(**venue) as job:
        job.graph(6)
        if reader == "script":
            get("count")
        else:
            job.launch(lambda: get("count") and None, over=job.subset([0]))
            job.wait()
        job.launch(lambda: put("count", 8), over=job.subset([5]))
    assert get("count") == 7


def marker(step: int) -> int:
    if is_new := step > 0 and not os.path.exists("marker"):
        Path("marker").touch(exist_ok=False)
    return 10 * is_new


def cache(_: int) -> int:
    os.path.exists("cache") or put("cache", 5)
    return get("cache")


def own_folder(step: int) -> int:
    os.mkdir(f"step{step}")
    put(f"step{step}/a", step)
    listed = os.listdir(f"step{step}")
    put(f"step{step}/b", listed)
    return len(listed)


def scratch_folder(step: int) -> int:
    os.mkdir("work")
    shell(f"cd work; echo {step} >a; echo 1 >>log; cat a log | wc -l >b; mv b ../count{step}")
    shutil.rmtree("work")
    return get(f"count{step}")


def renamed(step: int) -> None:
    folder = tempfile.mkdtemp(dir=".")
    put(f"{folder}/a", step), put("draft", step)
    os.rename(folder, f"done{step}"), os.replace("draft", "latest")


def replaced(step: int) -> None:
    shell(
        f"rm -f count; echo {step} >count; cp count copy; chmod 700 copy; ln -sfn count{step} now"
    )


def begun_as_log(step: int) -> None:
    put(step, 1, "a"), put(step, 2)


def datasets(step: int) -> int:
    data = xarray.Dataset({"u": ("x", [step])})
    data.to_netcdf(f"{step}.nc"), data.rename(u="v").to_netcdf(f"{step}.nc", mode="a")
    data.to_zarr(f"{step}.zarr", consolidated=False), data.to_netcdf("latest.nc")
    with h5py.File("latest.h5", "w") as file, shelve.open(f"{step}.shelf") as shelf:
        file["u"] = shelf["u"] = step
    return int(xarray.load_dataset(f"{step}.zarr", engine="zarr", consolidated=False).u[0])


def picture(step: int) -> None:
    figure = matplotlib.figure.Figure((1, 1))
    figure.text(0, 0, str(step)), figure.savefig("latest.png")


SOUND = [count_by_name, marker, cache, own_folder, scratch_folder, renamed, replaced]
SOUND += [begun_as_log, datasets, picture]


def comparable() -> dict[str, object]:
    """Libraries put times in some files."""
    timed = (".nc", ".h5", ".db")
    found = contents("**", ".stencil-draft*")
    return {name: name.endswith(timed) or it for name, it in found.items()}


@pytest.mark.parametrize("deed", SOUND)
def test_what_keeps_the_rule_is_repeated_exactly(harmed: Cluster, deed: Deed) -> None:  # noqa: F811
    """One rollback repeats committed tasks, and one a task that has published its files."""

    def die_once(step: int) -> None:
        if step == 2:
            with suppress(FileExistsError):
                os.mkdir("../.stencil-killed")
                os.kill(os.getppid(), signal.SIGKILL)

    def fault(job: stencil.Job, step: int) -> None:
        if step == 0:
            lose_workers(harmed, job)

    os.mkdir("plain"), os.mkdir("job")
    with chdir("plain"):
        prepare()
        wanted = sum(it for it in map(deed, range(3)) if isinstance(it, int)), comparable()
    with chdir("job"), stencil.Job(cluster=harmed.folder, checkpoint_every=3600) as job:
        prepare()
        u = job.grid((1,), (1,)).field("u")
        for step in job.steps(3):
            # The launches of a loop are committed together.
            for loop in job.repeat(1):
                job.launch(
                    lambda u, step: u.__iadd__(deed(step) or 0).size and None, write(u), step
                )
                job.launch(die_once, step)
                loop.until(u.max() >= 0)
            fault(job, step)
        total = u.fetch()[0]
    with chdir("job"):
        assert comparable() == wanted[1]
        assert total == wanted[0] and os.path.exists("../.stencil-killed")


def test_a_task_that_is_killed_leaves_no_part_of_a_file(harmed: Cluster) -> None:  # noqa: F811
    def deed(step: int) -> int:
        if not os.path.exists("cache"):
            with open("cache", "w") as file:
                print(1, end="", file=file, flush=True)
                with suppress(FileExistsError):
                    os.mkdir(".stencil-killed")
                    os.kill(os.getppid(), signal.SIGKILL), signal.pause()
                print(2, file=file)
        return get("cache")

    assert run(deed, cluster=harmed.folder) == 36
    assert sorted(os.listdir()) == [".stencil-killed", "cache"]


def test_a_replay_leaves_committed_files_to_the_script(harmed: Cluster) -> None:  # noqa: F811
    def fault(job: stencil.Job, step: int) -> None:
        if step == 1:
            shell("gzip out/0; rm -r out/1")
            lose_workers(harmed, job)

    def deed(step: int) -> None:
        step == 1 and os.mkdir("out/1")
        put(["out/0", "out/1/a", "out/2"][step], step)

    os.mkdir("out")
    run(deed, fault, cluster=harmed.folder)
    assert [str(it) for it in sorted(Path("out").rglob("*")) if it.is_file()] == [
        "out/0.gz",
        "out/2",
    ]
    assert not harmed.events(harmed.status()["jobs"][-1]["name"], "checkpoint_saved")


def test_a_file_that_something_else_has_changed_is_not_read(cluster: Cluster) -> None:
    def fault(_: stencil.Job, step: int) -> None:
        step == 0 and shell("echo 9 >count1")

    put("count", 7)
    with pytest.raises(stencil.JobFailed, match="count1`, which had other contents"):
        run(count_by_name, fault, cluster=cluster.folder)


@pytest.fixture(scope="module")
def fortran(tmp_path_factory: pytest.TempPathFactory) -> Any:
    (source := tmp_path_factory.mktemp("fortran") / "k.f90").write_text(FORTRAN)
    return stencil.build(source)


def test_fortran_may_open_files_in_its_default_way(harmed: Cluster, fortran: Any) -> None:  # noqa: F811
    shell("echo 7 >count; seq 9 | tee latest other >stream")
    with stencil.Job(cluster=harmed.folder, checkpoint_every=3600) as job:
        u = job.grid((1,), (1,)).field("u")
        for step in job.steps(3):
            job.launch(fortran.dump, write(u))
            step == 1 and lose_workers(harmed, job)
        assert u.fetch()[0] == 3
    assert [Path(it).read_text() for it in ("latest", "other", "stream")] == ["2\n", "7\n", "s"]


@pytest.mark.parametrize("kernel", ["direct", "records"])
def test_but_may_not_write_a_part_of_one(venue: dict[str, Any], fortran: Any, kernel: str) -> None:
    put("count", 7)
    with pytest.raises(stencil.JobFailed, match=UPDATED), stencil.Job(**venue) as job:
        job.launch(getattr(fortran, kernel), job.grid((1,), (1,)).field("u"))
    assert get("count") == 7
