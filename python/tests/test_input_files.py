"""A script gives tasks their input files, and finds their results, whatever is run again later."""

import glob
import os
import shutil
import signal
import subprocess
from functools import partial
from pathlib import Path

import netCDF4
import numpy as np
import pytest
import scipy.ndimage
import xarray
import zarr
from support import finish, start, wait_for
from test_restart import abandon

import stencil
from stencil import write

READS_A_NUMBER = """
#include <stdio.h>
#include <stencil.h>
int force(stencil_task *task) {
  double number;
  FILE *file = fopen("number.txt", "r");
  if (!file || fscanf(file, "%lf", &number) != 1) return 1;
  fclose(file);
  *(double *)stencil_write(task, 0, STENCIL_F64, 1).data += number;
  return STENCIL_OK;
}
"""


def roll_back(cluster, name):
    before = len(cluster.events(name, "resumed"))
    os.kill(cluster.pids("worker", machine="m0")[0], signal.SIGKILL)
    wait_for(lambda: len(cluster.events(name, "resumed")) > before)


def save_unheard(path, number):
    """Nothing tells the driver's process which file this changes."""
    subprocess.run("sh", input=f"echo {number} >{path}".encode(), check=True)


@pytest.mark.parametrize("is_replayed", [False, True])
def test_an_input_that_a_program_has_changed_fails_the_job(own_cluster, tmp_path, is_replayed):
    def force(u):
        u += np.loadtxt(tmp_path / "forcing")

    refusal = pytest.raises(stencil.JobFailed, match="forcing`, which had other contents")
    with refusal, stencil.Job(cluster=own_cluster.folder, checkpoint_every=1e6) as job:
        u = job.grid((4,), (4,)).field("u")
        save_unheard(tmp_path / "forcing", 1)
        job.launch(force, write(u))
        save_unheard(tmp_path / "forcing", 10)
        roll_back(own_cluster, job.name) if is_replayed else job.launch(force, write(u))
        u.fetch()


def test_so_does_one_that_only_a_first_call_had_read(own_cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    once = READS_A_NUMBER.replace("double number;", "static double number;\n  if (!number) {")
    Path("k.c").write_text(once.replace("fclose(file);", "fclose(file); }"))
    force = stencil.build("k.c").force
    save_unheard("number.txt", 1)
    refusal = pytest.raises(stencil.JobFailed, match=r"had other contents|depends on state")
    with refusal, stencil.Job(cluster=own_cluster.folder, workers=4) as job:
        job.launch(force, write(u := job.grid((4,), (4,)).field("u")))
        job.end_iteration()
        job.wait()
        own_cluster.run("export", job.name, "export")
        save_unheard("number.txt", 5)
        roll_back(own_cluster, job.name)
        job.launch(force, write(u))
        u.fetch()


def test_every_kind_of_input_survives_a_rollback(own_cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "force.c").write_text(READS_A_NUMBER)
    library = stencil.build("force.c")

    def native(job, u, number):
        for _ in range(number):
            job.launch(library.force, write(u))

    def after_a_value(job, u, number):
        np.save(name := f"{number}.npy", number)
        float(job.launch(lambda u: u.__iadd__(np.load(name)).size, write(u), reduce="sum"))

    def read(job, u, number):
        np.save(name := f"whole{number}.npy", u.fetch() + number)
        u.read(name)

    save_unheard("number.txt", 1)
    for add in (native, after_a_value, read):
        with stencil.Job(cluster=own_cluster.folder, workers=4) as job:
            u = job.grid((4,), (4,)).field("u")
            for number in (1, 10, 100):
                add(job, u, number)
            roll_back(own_cluster, job.name)
            assert u.fetch().tolist() == [111] * 4, add


def test_a_job_that_reads_no_files_waits_for_no_checkpoint(cluster, tmp_path):
    def smooth(u):
        print("smoothing", os.getpid())
        u[...] = scipy.ndimage.uniform_filter(np.sin(u), 3)

    with stencil.Job(cluster=cluster.folder, checkpoint_every=1e6) as job:
        u = job.grid((8, 8), (2, 2)).field("u", 1.0)
        output = job.output(tmp_path / "out.zarr", u)
        for _ in job.steps(2):
            job.launch(smooth, write(u))
            u.map_overlap(np.cos)
            output.write()
            job.wait()
    assert not cluster.events(job.name, "checkpoint_saved")


@pytest.mark.parametrize("kind", ["mapped", "zarr"])
def test_each_step_may_open_a_file_of_its_own(job, tmp_path, kind):
    def emit(u, task):
        u += np.asarray(source)[task.index]

    u = job.grid((1024, 1024), (2, 1)).field("u")
    for step in job.steps(3):
        job.wait()
        new = np.zeros(u.shape)
        new[501, 300] = 10.0**step
        if kind == "mapped":
            np.save(tmp_path / "next.npy", new)
            os.replace(tmp_path / "next.npy", tmp_path / f"{step}.npy")
            source = np.load(tmp_path / f"{step}.npy", mmap_mode="r")
        else:
            where = {"store": tmp_path / f"{step}.zarr", "consolidated": False}
            xarray.Dataset({"s": (("y", "x"), new)}).to_zarr(**where, mode="w")
            source = xarray.open_zarr(**where, chunks=None).s
        job.launch(emit, write(u), stencil.TASK)
    assert u.fetch().sum() == 111


SETS_UP = {
    "k.c": """
#include <stdio.h>
#include <stencil.h>
static double rate, other;
static int load(const char *name, double *to) {
  FILE *file = fopen(name, "r");
  return !file || fscanf(file, "%lf", to) != 1 || fclose(file);
}
void stencil_init(void) { load("other.txt", &other); }
int setup(stencil_task *task) { return load("rate.txt", &rate) ? 1 : STENCIL_OK; }
int computed(stencil_task *task) {
  char name[32];
  sprintf(name, "table_%ld.txt", (long)task->iteration);
  return load(name, &rate) ? 1 : STENCIL_OK;
}
int step(stencil_task *task) {
  double now;
  if (load("rate.txt", &now)) return 1;
  *(double *)stencil_write(task, 0, STENCIL_F64, 1).data += rate + other + now;
  return STENCIL_OK;
}
""",
    "k.f90": """
module constants
  real(8) :: rate, other
end module
integer(c_int) function setup(task) bind(C)
  use stencil
  use constants
  type(stencil_task) :: task
  open(10, file="rate.txt")
  read(10, *) rate
  close(10)
  open(10, file="other.txt", status="old")
  read(10, *) other
  close(10)
  setup = STENCIL_OK
end function
integer(c_int) function step(task) bind(C)
  use stencil
  use constants
  type(stencil_task) :: task
  real(c_double), pointer :: u(:)
  real(8) :: now
  open(10, file="rate.txt", action="read")
  read(10, *) now
  close(10)
  call stencil_write(task, 1, u)
  u = u + rate + other + now
  step = STENCIL_OK
end function
""",
}


@pytest.mark.parametrize("source", SETS_UP)
def test_a_set_up_call_that_is_made_again_reads_its_files_again(
    own_cluster, tmp_path, monkeypatch, source
):
    monkeypatch.chdir(tmp_path)
    (tmp_path / source).write_text(SETS_UP[source])
    library = stencil.build(source)
    save_unheard("rate.txt", 1)
    save_unheard("other.txt", 10)
    with stencil.Job(cluster=own_cluster.folder, workers=4) as job:
        u = job.grid((4,), (4,)).field("u")
        job.launch(library.setup, 0)
        job.launch(library.step, write(u))
        job.wait()
        roll_back(own_cluster, job.name)
        job.launch(library.step, write(u))
        assert u.fetch().tolist() == [2 * 12] * 4


@pytest.mark.parametrize("is_saved", [False, True])
def test_a_rollback_finds_its_arrays_before_and_after_a_new_driver_discards_some(
    own_cluster, is_saved
):
    def force(table, u):
        u += table[-1]

    def drive(steps):
        job = stencil.Job("tables", cluster=own_cluster.folder, workers=4, checkpoint_every=3600)
        u = job.grid((4,), (4,)).field("u")
        for step in job.steps(steps, stencil.State()):
            for number in (step, 100):
                job.launch(partial(force, np.full(2000, float(number))), write(u))
        job.wait()
        return job, u

    abandon(drive(3)[0])
    job, u = drive(5)
    with job:
        if is_saved:
            own_cluster.run("export", job.name, own_cluster.folder.with_name("export"))
        assert (own_cluster.job(job.name)["checkpoint"] == 5) == is_saved
        roll_back(own_cluster, job.name)
        job.launch(partial(force, np.full(2000, 100.0)), write(u))
        assert u.fetch().tolist() == [10 + 600] * 4


@pytest.mark.parametrize("call", ['system("true")', 'scandir(".", &names, 0, 0)'])
def test_a_kernel_may_read_through_a_program_or_a_listing(tmp_path, call):
    (tmp_path / "k.c").write_text(
        "#include <dirent.h>\n#include <stdlib.h>\n#include <stencil.h>\n"
        f"int step(stencil_task *task) {{ struct dirent **names; return {call} < 0; }}"
    )
    assert stencil.build(tmp_path / "k.c").step.opens_files


PREPARED = """
import os, subprocess, sys
import numpy as np
import stencil
from stencil import state

def force(u):
    u += np.load("forcing.npy")[0]

state._Pacer.is_due = lambda *_: True
size = 100_000 if "large" in sys.argv else 1
np.save("forcing.npy", np.ones(size))
np.save("next.npy", np.full(size, 100.0))
with stencil.Job() as job:
    u = job.grid((4,), (4,)).field("u")
    for step in job.steps(6, stencil.State()):
        if step == 1:
            job.wait()
            if "unheard" in sys.argv:
                subprocess.run("sh", input=b"cp next.npy forcing.npy", check=True)
            else:
                np.save("forcing.npy", np.full(size, 100.0))
        if step >= 2:
            job.launch(force, stencil.write(u))
        job.wait()
        if step == 3 and "die" in sys.argv:
            os._exit(9)
    print(u.fetch().tolist())
"""


@pytest.mark.parametrize("how", ["heard", "unheard", "large"])
def test_a_skipped_step_has_changed_a_file_that_no_kernel_had_named(cluster, tmp_path, how):
    (tmp_path / "model.py").write_text(PREPARED)
    command = "run", "model.py", "--cluster", cluster.folder, "--name", tmp_path.name, "--", how
    finish(start(*command, "die", cwd=tmp_path), code=9)
    assert finish(start(*command, cwd=tmp_path))[0] == f"{[400.0] * 4}\n"


SAVES_A_TILE = """
#include <stdio.h>
#include <stencil.h>
int save(stencil_task *task) {
  char name[32];
  sprintf(name, "tile_%d.txt", (int)task->partition);
  FILE *file = fopen(name, "w");
  return !file || fputs("1", file) < 0 || fclose(file) ? 1 : STENCIL_OK;
}
"""


@pytest.mark.parametrize("ends_iteration", [False, True])
@pytest.mark.parametrize("how", ["glob", "listdir", "bare name", "c"])
def test_the_driver_waits_for_files_that_kernels_write(
    job, tmp_path, monkeypatch, how, ends_iteration
):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "k.c").write_text(SAVES_A_TILE)
    u = job.grid((4,), (4,)).field("u")
    if how == "c":
        job.launch(stencil.build("k.c").save, u)
    else:
        job.launch(lambda task: np.save(f"tile_{task.partition}", 1), stencil.TASK)
    if ends_iteration:
        job.end_iteration()
    found = {
        "glob": lambda: len(glob.glob("tile_*.npy")),
        "listdir": lambda: len(os.listdir()) - 1,
        "bare name": lambda: sum(np.load(f"tile_{tile}.npy") for tile in range(4)),
        "c": lambda: sum(int(Path(f"tile_{tile}.txt").read_text()) for tile in range(4)),
    }
    assert found[how]() == 4


def test_a_kernel_may_give_a_file_its_first_contents(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("log.txt").write_text("done")

    def report():
        with open("log.txt", "w") as log:
            log.write("done")

    with stencil.Job(cluster=cluster.folder) as job:
        job.graph(1)
        Path("log.txt").write_text("begun")
        job.launch(report)


def test_a_kernel_may_read_the_first_contents_that_another_has_put_back(
    cluster, tmp_path, monkeypatch
):
    monkeypatch.chdir(tmp_path)
    np.save("scale.npy", 1.0)
    with stencil.Job(cluster=cluster.folder) as job:
        u = job.grid((4,), (1,)).field("u")
        np.save("scale.npy", 100.0)
        job.launch(lambda: np.save("scale.npy", 1.0))
        job.launch(lambda u: np.add(u, np.load("scale.npy"), u).size, write(u), reduce="sum")
        assert u.fetch().tolist() == [1] * 4


READS_IN_SET_UP = """
#include <fstream>
#include <stdio.h>
#include <stencil.h>
static double total;
template <class Stream> void add(Stream &&stream) { for (double it; stream >> it;) total += it; }
extern "C" int setup(stencil_task *task) {
  char name[32];
  sprintf(name, "run_%ld.log", (long)task->iteration);
  FILE *log = fopen(name, "r");
  for (double it; fscanf(log, "%lf", &it) == 1;) total += it;
  add(std::ifstream("rate.txt"));
  add(std::ifstream(std::string("rate.txt")));
  add(std::fstream("rate.txt", std::ios::in));
  std::ifstream later;
  later.exceptions(std::ios::failbit);
  try { later.open("absent.txt"); } catch (std::exception &) { later.exceptions({}); }
  later.open("rate.txt");
  add(later);
  return fclose(log) ? 1 : STENCIL_OK;
}
extern "C" int step(stencil_task *task) {
  *(double *)stencil_write(task, 0, STENCIL_F64, 1).data += total;
  return STENCIL_OK;
}
"""


@pytest.mark.parametrize("changed", ["rate.txt", "run_0.log"])
@pytest.mark.parametrize("level", ["-O0", "-O2"])
def test_a_set_up_call_may_read_a_stream_or_a_log_that_grows(
    own_cluster, tmp_path, monkeypatch, level, changed
):
    monkeypatch.chdir(tmp_path)
    Path("k.cpp").write_text(READS_IN_SET_UP)
    library = stencil.build("k.cpp", flags=[level])
    save_unheard("rate.txt", 1)
    save_unheard("run_0.log", 10)
    with stencil.Job(cluster=own_cluster.folder, workers=4) as job:
        u = job.grid((4,), (4,)).field("u")
        job.launch(library.setup, 0)
        job.end_iteration(), job.wait()
        own_cluster.run("export", job.name, "export")
        save_unheard(f">{changed}", 1000)
        roll_back(own_cluster, job.name)
        job.launch(library.step, write(u))
        assert u.fetch().tolist() == [14] * 4


@pytest.mark.parametrize("how", ["exists", "path", "c", "netCDF4", "zarr"])
def test_the_driver_waits_although_python_announces_nothing(job, tmp_path, monkeypatch, how):
    monkeypatch.chdir(tmp_path)
    Path("k.c").write_text(SAVES_A_TILE)
    u = job.grid((4,), (4,)).field("u")
    store = zarr.create_array("all", shape=(4,), chunks=(1,), dtype=int)

    def save_netcdf(task):
        with netCDF4.Dataset(f"tile_{task.partition}.nc", "w") as dataset:
            dataset.number = 1

    def save_zarr(task):
        zarr.open_array("all")[task.partition] = 1

    if how == "c":
        job.launch(stencil.build("k.c").save, u)
    else:
        job.launch(save_zarr if how == "zarr" else save_netcdf, stencil.TASK)
    found = {
        "exists": lambda tile: os.path.exists(f"tile_{tile}.nc"),
        "path": lambda tile: Path(f"tile_{tile}.nc").is_file(),
        "c": lambda tile: os.path.getsize(f"tile_{tile}.txt"),
        "netCDF4": lambda tile: netCDF4.Dataset(f"tile_{tile}.nc").number,
        "zarr": lambda tile: store[tile],
    }
    assert sum(map(found[how], range(4))) == 4


def test_the_driver_runs_ahead_of_readers_while_it_keeps_a_log_and_looks_at_files(
    cluster, tmp_path, monkeypatch
):
    def read(u, step):
        wait_for(lambda: step < 5 or os.path.exists(".stencil-go"))
        u += np.loadtxt("in.txt")

    monkeypatch.chdir(tmp_path)
    Path("in.txt").write_text("1")
    with stencil.Job(cluster=cluster.folder, checkpoint_every=1e6) as job:
        u = job.grid((4,), (2,)).field("u")
        for step in job.steps(30):
            job.launch(read, write(u), step)
            os.makedirs("out", exist_ok=True)
            assert os.path.exists("in.txt") and not os.path.exists("STOP")
            with open("out/log", "a") as log:
                print(step, file=log)
        assert job.committed <= 5
        Path(".stencil-go").touch()
        assert u.fetch().tolist() == [30] * 4
    assert not cluster.events(job.name, "checkpoint_saved")


LOOKS = """
import os, sys
import numpy as np
import stencil

def advance(task, u):
    u += 1
    np.save(f"tile_{task.partition}", u)

with stencil.Job() as job:
    u = job.grid((4,), (2,)).field("u")
    for step in job.steps(6):
        if step == 4 and "die" in sys.argv:
            job.wait()
            os._exit(9)
        for half in "ab":
            job.launch(advance, stencil.TASK, stencil.write(u))
            if f"{step}{half}" in sys.argv:
                os.listdir()
    print(u.fetch().tolist())
"""


def test_a_rerun_may_look_at_files_at_other_times(cluster, tmp_path):
    (tmp_path / "model.py").write_text(LOOKS)
    command = "run", "model.py", "--cluster", cluster.folder, "--name", tmp_path.name, "--"
    finish(start(*command, "0a", "1b", "3a", "die", cwd=tmp_path), code=9)
    again = start(*command, "1a", "2b", "3a", "5a", cwd=tmp_path)
    assert finish(again)[0] == f"{[12.0] * 4}\n"


def test_an_export_from_before_these_waits_carries_on(cluster, tmp_path):
    """A release that did not wait for listings wrote it, with the arguments `0a 1b 3a 5a die`."""
    (tmp_path / "model.py").write_text(LOOKS)
    shutil.copytree(Path(__file__).with_name("exports") / "format-1-listing", tmp_path / "export")
    command = "run", "model.py", "--cluster", cluster.folder, "--name", tmp_path.name
    words = "--resume-from", "export", "--", "5a"
    assert finish(start(*command, *words, cwd=tmp_path))[0] == f"{[12.0] * 4}\n"


@pytest.mark.parametrize("how", ["large", "unheard"])
def test_a_skipped_file_may_lie_elsewhere_and_be_read_by_a_program(cluster, tmp_path, how):
    read = 'np.frombuffer(subprocess.check_output("tail -c8 ../forc*", shell=True))'
    script = PREPARED.replace('np.load("forcing.npy")', read)
    (folder := tmp_path / "run").mkdir()
    (folder / "model.py").write_text(script.replace("forcing.npy", "../forcing.npy"))
    command = "run", "model.py", "--cluster", cluster.folder, "--name", tmp_path.name, "--", how
    finish(start(*command, "die", cwd=folder), code=9)
    assert finish(start(*command, cwd=folder))[0] == f"{[400.0] * 4}\n"


NUMBERED = """
import os, time
import numpy as np
import stencil

def force(u, number):
    while not os.path.exists(".stencil-go"):
        open(".stencil-late", "w").close()
        time.sleep(0.02)
    u += np.load(f"forcing_{number}.npy")

np.save("forcing_1.npy", 1.0)
with stencil.Job() as job:
    u = job.grid((4,), (1,)).field("u")
    np.save("forcing_1.npy", 100.0)
    job.launch(force, stencil.write(u), 1)
    job.end_iteration()
    job.wait()
"""


def test_a_reset_input_is_named_although_its_name_has_a_number(cluster, tmp_path):
    (tmp_path / "model.py").write_text(NUMBERED)
    command = "run", "model.py", "--cluster", cluster.folder, "--name", tmp_path.name
    first = start(*command, cwd=tmp_path)
    wait_for((tmp_path / ".stencil-late").exists)
    first.kill()
    first.communicate()
    np.save(tmp_path / "forcing_1.npy", 1.0)
    (tmp_path / ".stencil-go").touch()
    assert "forcing_1.npy`, which had other" in cluster.run("wait", tmp_path.name, code=1)[1]


def test_stat_does_not_become_a_method_while_kernels_write(job, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    job.graph(1)
    job.launch(lambda: np.save("whole.npy", 1))
    disk = type("Disk", (), {"stat": (stat := os.stat)})()
    size = disk.stat("whole.npy").st_size
    assert int(job.launch(lambda: stat("whole.npy").st_size, reduce="sum")) == size


def test_stat_keeps_its_name_while_kernels_write(job, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    job.graph(1)
    job.launch(lambda: np.save("whole.npy", 1))
    assert os.stat.__name__ == "stat"
