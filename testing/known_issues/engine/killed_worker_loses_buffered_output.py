"""A C kernel keeps a file open that it has emptied. Its worker is killed after a checkpoint, and the next empties it again.

With the option `fortran`, a Fortran kernel does so. With `heap`, a C++ stream on the heap appends, and loses its buffer.
With `netcdf`, a C kernel writes through the NetCDF library, which loses its own.
With `ramfs`, a Python kernel empties a file on a file system without extended attributes. That needs root.
Add `control` to either of those to sync in each task, or to mount nothing.
"""

import json, os, signal, subprocess, sys, tempfile, time
from contextlib import ExitStack, contextmanager
from pathlib import Path


def stencil(*words, **options):
    line = [sys.executable, "-m", "stencil", *map(str, words)]
    return subprocess.run(line, capture_output=True, text=True, timeout=120, **options)


@contextmanager
def cluster(script, machines=3):
    with tempfile.TemporaryDirectory() as home:
        os.chdir(home)
        os.environ["STENCIL_CLUSTER"] = f"{home}/c"
        with open("model.py", "w") as file:
            file.write(script)
        stencil("up", "--cluster", "c", "--machines", machines, "--cores", 1, check=True)
        try:
            yield
        finally:
            stencil("down", "--cluster", "c")


def verdict(held, sentence):
    print(("HELD: " if held else "BROKEN: ") + " ".join(sentence.split()))
    sys.exit(0 if held else 1)


SCRIPT = r'''
import json, os, subprocess, sys, time
import numpy as np
import stencil

def kill_workers(job):
    ask = lambda *words: subprocess.check_output([sys.executable, "-m", "stencil", *words, "--json"], text=True)
    for each in json.loads(ask("status"))["processes"]:
        if each["role"] == "worker":
            hosts = subprocess.getoutput(f"cat /proc/{each['pid']}/task/*/children").split()
            os.kill(each["pid"], 19)
            for pid in [*hosts, each["pid"]]:
                os.kill(int(pid), 9)
    while "resumed" not in ask("events", job.name):
        time.sleep(0.1)

report = stencil.build(sys.argv[1]).report

with stencil.Job() as job:
    u = job.grid((4,), (1,)).field("u")
    for step in job.steps(6):
        job.launch(report, u)
        if step == 2:
            job.wait()
            kill_workers(job)
'''

SOURCES = {
    "c": ("k.c", """#include <stdio.h>
#include <stencil.h>
int report(stencil_task *task) {
  static FILE *series;
  if (!series) series = fopen("series.txt", "w");
  fprintf(series, "%ld ", (long)task->iteration);
  return STENCIL_OK;
}"""),
    "fortran": ("k.f90", """integer(c_int) function report(task) bind(c)
  use, intrinsic :: iso_c_binding
  use stencil
  type(stencil_task) :: task
  logical :: is_open
  inquire (20, opened=is_open)
  if (.not. is_open) open (20, file="series.txt", status="replace")
  write (20, *) task%iteration
  report = STENCIL_OK
end function
"""),
    "heap": ("k.cpp", """#include <fstream>
#include <stencil.h>
extern "C" int report(stencil_task *task) {
  static auto *series = new std::ofstream("series.txt", std::ios::app);
  *series << task->iteration << " ";
  return STENCIL_OK;
}"""),
    "netcdf": ("k.c", """#include <stddef.h>
#include <stencil.h>
int nc_open(const char *, int, int *), nc_put_var1_int(int, int, const size_t *, const int *), nc_sync(int);
int report(stencil_task *task) {
  static int series;
  if (!series && nc_open("series.nc", 1, &series)) return 1;
  size_t at = task->iteration;
  int step = at;
  return nc_put_var1_int(series, 0, &at, &step) || (step >= %d && nc_sync(series)) ? 1 : STENCIL_OK;
}""" % (0 if "control" in sys.argv else 5)),
    "ramfs": ("k.py", """import functools
series = functools.cache(lambda: open("ram/series.txt", "w"))
def report(u, task):
    print(task.iteration, file=series())
"""),
}

if "netcdf" in sys.argv:
    import netCDF4

    [library] = Path(netCDF4.__file__).parents[1].glob("net*4.libs/libnetcdf*")
    SCRIPT = SCRIPT.replace("argv[1])", f"argv[1], flags=['-Wl,--no-as-needed,-rpath,{library.parent}', '{library}'])")
if "ramfs" in sys.argv:
    SCRIPT = SCRIPT.replace("report = stencil.build(sys.argv[1]).report", "from k import report")
    SCRIPT = SCRIPT.replace("(report, u)", "(report, u, stencil.TASK)")

with cluster(SCRIPT), ExitStack() as cleanup:
    if "netcdf" in sys.argv:
        with netCDF4.Dataset("series.nc", "w", format="NETCDF3_CLASSIC") as series:
            series.createVariable("step", "i4", series.createDimension("time", 6))
    if "ramfs" in sys.argv:
        os.mkdir("ram")
        os.symlink("ram/series.txt", "series.txt")
        if "control" not in sys.argv:
            subprocess.run(["mount", "-t", "ramfs", "none", "ram"], check=True)
            cleanup.callback(subprocess.run, ["umount", "--lazy", "ram"])
    name, source = SOURCES[sys.argv[1] if sys.argv[1:] else "c"]
    with open(name, "w") as file:
        file.write(source)
    done = stencil("run", "model.py", "--", name)
    assert done.returncode == 0, done.stderr
    time.sleep(2)
    if "netcdf" in sys.argv:
        with netCDF4.Dataset("series.nc") as series:
            Path("series.txt").write_text(" ".join(map(str, series["step"][:].compressed())))
    try:
        with open("series.txt") as file:
            found = sorted({*file.read().split()})
    except Exception as error:
        found = repr(error)
verdict(found == [*"012345"], f"the job succeeded, and its file of steps 0 to 5 gave {found}")
